//! Tells a store from a copy that has lost its records (journal/promotion.md).
//!
//! Without its records, a copy is a subset of its source. So a root counts as a store only while it has an object
//! that no unopened copy has. A deletion can remove such evidence, but never adds any.

use bytes::Bytes;
use logkv_storage::envelope::FormatVersion;
use logkv_storage::{BucketClient, BucketError};

use super::{
    BOUNDARY_PREFIX, CHECKPOINT_PREFIX, Epoch, EpochClaim, LOG_PREFIX, Position, WATERMARK_PREFIX,
    is_log_object,
};
use crate::copy::CopyRecord;

/// The empty object that precedes the descriptor of a new store. `logkv backup` omits it.
pub const ORIGIN_MARKER_NAME: &str = "origin";

/// Returns the error for a root that [`is_store`] rejects.
pub fn create_partial_root_refusal() -> BucketError {
    BucketError::Refused(
        "the root may hold a partly deleted copy: it lacks claims, or its newest objects under \
         copy/records/. Restore them, empty the root, or restore its data with `logkv backup` to an \
         empty root"
            .into(),
    )
}

pub(super) async fn create_origin_marker(bucket: &BucketClient) -> Result<(), BucketError> {
    bucket.create(ORIGIN_MARKER_NAME, Bytes::new()).await.map(drop)
}

/// Returns whether `claim` precedes the first format that has continuous copies.
pub(super) fn precedes_copies(claim: &EpochClaim) -> bool {
    claim.format_version < FormatVersion::V4
}

/// Returns whether an epoch after `epoch` has a segment or a seal.
pub async fn has_later_log(bucket: &BucketClient, epoch: Epoch) -> Result<bool, BucketError> {
    let start_after = epoch.get_next().get_log_prefix();
    Ok(bucket.find_first(LOG_PREFIX, &start_after, is_log_object).await?.is_some())
}

/// Returns whether `bucket`, whose newest record and claim are `record` and `claim`, holds a store or a backup.
/// A fenced store counts until it has a claim of its successor, since the caller obeys a terminal `claim`.
pub async fn is_store(
    bucket: &BucketClient,
    record: Option<&CopyRecord>,
    claim: Option<&EpochClaim>,
) -> Result<bool, BucketError> {
    if record.is_some_and(CopyRecord::awaits_promotion) {
        return Ok(false);
    }
    let Some(claim) = claim else { return bucket.has_object(ORIGIN_MARKER_NAME).await };
    // A store becomes a copy only after a terminal claim, which outdates all earlier evidence.
    let is_current = async |evidence_epoch| {
        let is_terminal = EpochClaim::is_terminal;
        let search =
            EpochClaim::find_promotion(bucket, evidence_epoch, claim.promotion_epoch, is_terminal);
        match search.await {
            Err(error) if error.get_damaged_name().is_some() => Ok(false),
            outcome => Ok(outcome?.is_none_or(|fence| fence == *claim)),
        }
    };
    let has_evidence = record.is_some()
        || bucket.has_object(ORIGIN_MARKER_NAME).await?
        || precedes_copies(claim) && !has_later_log(bucket, claim.epoch).await?;
    if has_evidence && is_current(record.map_or(Epoch(0), |record| record.head.end.epoch)).await? {
        return Ok(true);
    }
    // Only a bucket's own sequencers write under these prefixes.
    for prefix in [CHECKPOINT_PREFIX, BOUNDARY_PREFIX, WATERMARK_PREFIX] {
        if let Some(object) = bucket.find_first(prefix, "", is_log_object).await?
            && let Some(position) = Position::parse_descending_name(&object.name, prefix)
            && is_current(position.epoch).await?
        {
            return Ok(true);
        }
    }
    Ok(false)
}
