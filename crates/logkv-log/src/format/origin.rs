//! Tells a store from a copy that has lost its records (journal/promotion.md).
//!
//! Without its records, a copy is a subset of its source. So a root counts as a store only while it has an object
//! that no unopened copy has. A deletion can remove such evidence, but never adds any.
//!
//! In a store that was created without [`ORIGIN_MARKER_NAME`], all of those objects may be derived. So its root needs
//! the evidence only if it has an object of a copy, such as the [`COPY_MARKER_NAME`] that each `logkv backup` adds.

use bytes::Bytes;
use logkv_storage::{BucketClient, BucketError, allow_absence};

use super::{
    BOUNDARY_PREFIX, CHECKPOINT_PREFIX, Epoch, EpochClaim, LOG_PREFIX, Position, StoreDescriptor,
    WATERMARK_PREFIX, find_log_object, is_log_object,
};
use crate::copy::{COPY_BASE_PREFIX, CopyBase, CopyRecord};

/// The empty object that precedes the descriptor of a new store. `logkv backup` omits it.
pub const ORIGIN_MARKER_NAME: &str = "origin";
/// The empty object that `logkv backup` adds to a copy of a store that was created without the origin marker. It is
/// outside `copy/` and last in a listing, so it outlasts the records when the root is emptied.
pub const COPY_MARKER_NAME: &str = "written-as-copy";
/// The high 48 bits of the ID of a store that was created with the origin marker.
const ID_TAG: u128 = u128::from_be_bytes(*b"origin\0\0\0\0\0\0\0\0\0\0");
const ID_RANDOM_MASK: u128 = u128::MAX >> 48;

/// Returns whether the store `store_id` was created with the origin marker.
fn has_origin_tag(store_id: u128) -> bool {
    store_id & !ID_RANDOM_MASK == ID_TAG
}

/// Returns the error for a root that [`is_store`] rejects.
pub fn create_partial_root_refusal() -> BucketError {
    BucketError::Refused(
        "the root may hold a partly deleted copy: it lacks claims, or its newest objects under \
         copy/records/. Restore them, empty the root, or restore its data with `logkv backup` to an \
         empty root"
            .into(),
    )
}

/// Creates the marker of a new store, and returns an ID for its descriptor.
pub(super) async fn create_origin_marker(bucket: &BucketClient) -> Result<u128, BucketError> {
    let store_id = ID_TAG | bucket.get_environment().get_random_u128() & ID_RANDOM_MASK;
    bucket.create(ORIGIN_MARKER_NAME, Bytes::new()).await?;
    Ok(store_id)
}

/// Adds the copy's marker to a copy of the store `store_id`, if that needs one.
pub async fn mark_copy(bucket: &BucketClient, store_id: u128) -> Result<(), BucketError> {
    if !has_origin_tag(store_id) && !bucket.has_object(COPY_MARKER_NAME).await? {
        bucket.create(COPY_MARKER_NAME, Bytes::new()).await?;
    }
    Ok(())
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
    Ok(has_store_evidence(bucket, record, claim).await?
        || record.is_none() && is_unmarked_store(bucket, claim).await?)
}

/// Returns whether `bucket`, which has no record, may be an intact store that was created without the marker.
async fn is_unmarked_store(
    bucket: &BucketClient,
    claim: Option<&EpochClaim>,
) -> Result<bool, BucketError> {
    let descriptor = allow_absence(StoreDescriptor::read(bucket).await)?;
    if descriptor.is_none_or(|each| has_origin_tag(each.store_id)) {
        return Ok(false);
    }
    let has_lost_objects = match claim {
        Some(claim) if claim.is_terminal() => return Ok(true),
        // A promoted store has a record.
        Some(claim) => claim.promotion_epoch > Epoch(0),
        // The first sequencer may have claimed since the caller's read.
        None => {
            find_log_object(bucket).await?.is_some()
                && EpochClaim::find_newest(bucket, Epoch(0)).await?.is_none()
        }
    };
    if has_lost_objects {
        return Ok(false);
    }
    let (base, is_copy) = futures::try_join!(
        bucket.find_first(COPY_BASE_PREFIX, "", CopyBase::is_object_name),
        bucket.has_object(COPY_MARKER_NAME),
    )?;
    Ok(base.is_none() && !is_copy)
}

/// Like [`is_store`], but it accepts no root that a deletion can make of a copy.
pub async fn has_store_evidence(
    bucket: &BucketClient,
    record: Option<&CopyRecord>,
    claim: Option<&EpochClaim>,
) -> Result<bool, BucketError> {
    if record.is_some_and(CopyRecord::awaits_promotion) {
        return Ok(false);
    }
    let Some(claim) = claim else { return bucket.has_object(ORIGIN_MARKER_NAME).await };
    // Release 0.5 has made copies of fenced stores, so a terminal claim outdates all earlier evidence.
    let is_current = async |evidence_epoch| {
        let is_terminal = EpochClaim::is_terminal;
        let search =
            EpochClaim::find_promotion(bucket, evidence_epoch, claim.promotion_epoch, is_terminal);
        match search.await {
            Err(error) if error.get_damaged_name().is_some() => Ok(false),
            outcome => Ok(outcome?.is_none_or(|fence| fence == *claim)),
        }
    };
    let evidence_epoch = match record {
        // An interrupted run of release 0.4 may have copied its source's terminal claims beyond `head`.
        Some(record) if record.promoted_log.is_none() => {
            Some(record.head.end.max(record.source_head.end).epoch)
        }
        Some(record) => Some(record.head.end.epoch),
        None => bucket.has_object(ORIGIN_MARKER_NAME).await?.then_some(Epoch(0)),
    };
    if let Some(epoch) = evidence_epoch
        && is_current(epoch).await?
    {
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
