//! The conversion of a fenced source to a copy of its successor.

use futures::{StreamExt, TryStreamExt, stream};
use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyBase, CopyRecord, CopyStatus};
use logkv_log::format::{Epoch, EpochClaim, ORIGIN_MARKER_NAME, StoreDescriptor};
use logkv_log::reader::LogReader;
use logkv_log::state::Checkpoint;
use logkv_protocol::Timestamp;
use logkv_storage::{BucketClient, BucketError, allow_absence};

use super::delete_earlier_checkpoints;
use super::source::seal_source;
use crate::indexer::{MANIFEST_PREFIX, is_manifest_name};
use crate::maintenance::CopyError;
use crate::manifest::Manifest;

const CONCURRENT_MANIFEST_READS: usize = 64;

/// Makes `bucket`, whose newest record is `record`, a copy of `successor`, if a promotion has fenced it. Returns
/// whether it has, and fails unless the log of `successor` continues its whole log.
pub(in crate::maintenance) async fn convert_fenced_source(
    successor: &BucketClient,
    bucket: &BucketClient,
    record: Option<&CopyRecord>,
) -> Result<bool, CopyError> {
    let claim = EpochClaim::find_newest(bucket, Epoch(0)).await?;
    let Some(claim) = claim.filter(EpochClaim::is_terminal) else { return Ok(false) };
    let is_store = record.is_none_or(|record| record.status == CopyStatus::Opened);
    if is_store {
        let store_id = StoreDescriptor::read(bucket).await?.store_id;
        let reader = LogReader::new(successor.clone(), store_id);
        let head = seal_source(bucket, store_id, claim.epoch, None).await?;
        let is_successor =
            EpochClaim::read_claimant_id(successor, claim.epoch).await? == Some(claim.claimant_id);
        if !is_successor
            || allow_absence(reader.read_header(claim.epoch.get_position(0)).await)?
                .is_none_or(|header| header.previous != head)
        {
            return Err(CopyError::Refused(format!(
                "the destination was fenced after txid {}, and the source's retained log does not \
                 continue from there, as after a promotion with --force or --through; expected an \
                 empty root",
                head.last_txid
            )));
        }
        let state = RetainedLog::new(bucket.clone(), store_id).update_state(None).await?;
        if let Some(record) = record.filter(|record| record.promoted_log.is_some()) {
            delete_discarded_manifests(bucket, record, &state.committed).await?;
        }
        let copy_id = bucket.get_environment().get_random_u128();
        let base =
            CopyBase::store(bucket, state.create_checkpoint(), copy_id, Timestamp::default());
        let claim_object = bucket.head(&EpochClaim::get_object_name(claim.epoch)).await?;
        let converted = CopyRecord {
            index: record.map_or(0, |record| record.index + 1),
            copy_id,
            store_id,
            status: CopyStatus::Following,
            head,
            // The commit clock may lead the bucket's, and a forced promotion may precede the claim.
            complete_time: head.commit_time.min(claim_object.last_modified.into()),
            base: Some(base.await?),
            oldest_index: record.map_or(0, |record| record.index + 1),
            ..CopyRecord::default()
        };
        converted.append(bucket).await?;
    }
    bucket.delete(&[ORIGIN_MARKER_NAME.into()]).await?;
    delete_earlier_checkpoints(bucket, claim.epoch).await?;
    Ok(is_store)
}

/// Deletes the manifests that `logkv promote --through` has left outside the log of `state`. Only `record` explains
/// them, so under the record of a copy they would prove lost segments.
async fn delete_discarded_manifests(
    bucket: &BucketClient,
    record: &CopyRecord,
    state: &Checkpoint,
) -> Result<(), BucketError> {
    let select_name = async |name: String| {
        let txid = match Manifest::read(bucket, Some(&name), None).await {
            Err(error) if error.get_damaged_name().is_some() => return Ok(None),
            outcome => outcome?.get_watermark(),
        };
        let is_in_log =
            txid <= state.head.last_txid && state.control.settings.require_own_txid(txid).is_ok();
        Ok::<_, BucketError>((!is_in_log).then_some(name))
    };
    let names = bucket.list_names(MANIFEST_PREFIX, "", is_manifest_name).await?;
    let reads = stream::iter(names).map(select_name).buffered(CONCURRENT_MANIFEST_READS);
    let names: Vec<_> = reads.try_filter_map(async |name| Ok(name)).try_collect().await?;
    // After another run's conversion, the listing may have manifests of the successor.
    if CopyRecord::read_newest(bucket).await?.as_ref() == Some(record) {
        bucket.delete(&names).await?;
    }
    Ok(())
}
