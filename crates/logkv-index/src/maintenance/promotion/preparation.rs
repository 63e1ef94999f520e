//! What a promotion does before the fence, which cannot be undone: it shows that a cluster can start on the copy.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::{StoreDescriptor, find_bucket_defect};
use logkv_log::shard::ShardState;
use logkv_log::state::Checkpoint;
use logkv_log::usage::UsageTotals;
use logkv_protocol::Txid;
use logkv_storage::{BucketClient, BucketError, Priority};

use super::end::{check_through_txid, find_base};
use super::source::Source;
use super::transfer::LogTransfer;
use super::{PromotionOptions, advance_status, reread_record};
use crate::IndexContext;
use crate::maintenance::verify::CONCURRENT_SHARDS;
use crate::maintenance::{
    CopyError, CopyMode, CopyOptions, Progress, copy_store, find_lost_segment_if_listable,
};
use crate::manifest::Manifest;

/// A copy whose base is older gets a new one, so that its cluster need not index that part of the log.
const MAX_BASE_AGE: Duration = Duration::from_secs(30);
/// A promotion leaves the copy's expired objects to its cluster.
const UNLIMITED_DELAY: Duration = Duration::from_secs(u32::MAX as u64);
/// The source's writes of about this time remain to be copied after the fence.
const MAX_FINAL_ROUND_DURATION: Duration = Duration::from_secs(10);
/// On a link that is slower than the source's writes, only the fence lets the copy catch up.
const MAX_ROUND_COUNT: usize = 5;
const MAX_CHECK_ATTEMPTS: usize = 4;
const CONCURRENT_OBJECT_CHECKS: usize = 32;

/// Brings the copy of `record` up to date while the source still serves, and fails if no cluster could start on it.
pub(super) async fn prepare_copy(
    source: &mut Source<'_>,
    transfer: &mut LogTransfer<'_>,
    copy: &Arc<IndexContext>,
    record: &CopyRecord,
    options: &PromotionOptions,
    progress: Progress<'_>,
) -> Result<(), CopyError> {
    let (destination, through_txid) = (&copy.bucket, options.through_txid);
    if let Some(defect) = find_bucket_defect(destination).await? {
        return Err(CopyError::Refused(format!("no sequencer can use the destination: {defect}")));
    }
    let is_started = record.status == CopyStatus::Promoting;
    if through_txid.is_none()
        && !is_started
        && let Some(head) = source.read_head().await?
        && head.commit_time - record.require_base()?.head.commit_time > MAX_BASE_AGE
    {
        replace_base(source, copy, options, progress).await?;
    }
    // Without a fence, even a damaged copy is the best that remains.
    if source.needs_fence() && !is_started {
        require_complete_copy(destination, record.copy_id, through_txid).await?;
    }
    for _ in 0..MAX_ROUND_COUNT {
        let start = destination.get_environment().get_instant();
        let record = reread_record(destination, record.copy_id).await?;
        if record.promoted_log.is_some() {
            break;
        }
        transfer.apply_record(&record);
        if through_txid.is_none_or(|txid| txid > transfer.head.last_txid) {
            let source_head = source.read_head().await?;
            transfer.extend_log(&mut source.access, source_head).await?;
        }
        if let Some(txid) = through_txid {
            let head = transfer.head;
            if txid > head.last_txid {
                return Err(CopyError::Refused(format!(
                    "--through {txid} is above the source's last readable txid {}",
                    head.last_txid
                )));
            }
            check_through_txid(destination, &CopyRecord { head, ..record.clone() }, txid).await?;
        }
        // A sequencer would otherwise open a backup as a store of its own, after the fence too.
        advance_status(destination, record.copy_id, CopyStatus::Following).await?;
        // A round with a failure of the source was long because of its timeouts.
        if through_txid.is_some()
            || source.access.error.is_some()
            || destination.get_environment().get_instant() - start < MAX_FINAL_ROUND_DURATION
        {
            break;
        }
    }
    Ok(())
}

async fn replace_base(
    source: &Source<'_>,
    copy: &Arc<IndexContext>,
    options: &PromotionOptions,
    progress: Progress<'_>,
) -> Result<(), CopyError> {
    let copy_options = CopyOptions {
        mode: CopyMode::Incremental,
        source: options.source.clone(),
        deletion_delay: UNLIMITED_DELAY,
        cluster_secrets: None,
    };
    let Some(bucket) = source.access.get_bucket() else { return Ok(()) };
    match copy_store(bucket, copy, &copy_options, progress).await {
        Err(error) if !options.is_forced => Err(error),
        // The log alone has every write, so a forced run still uses a source whose index is damaged.
        _ => Ok(()),
    }
}

/// Fails if the copy lacks an object that its cluster needs to start and to serve the newest state.
async fn require_complete_copy(
    bucket: &BucketClient,
    copy_id: u128,
    through_txid: Option<Txid>,
) -> Result<(), CopyError> {
    let (mut record, mut attempt_count) = (reread_record(bucket, copy_id).await?, 1);
    loop {
        let error = match check_objects(bucket, &record, through_txid).await {
            Err(CopyError::Bucket(error)) if error.get_damaged_name().is_some() => error,
            outcome => return outcome,
        };
        // A follower may have replaced the base, and deleted its objects.
        let newest = reread_record(bucket, copy_id).await?;
        if newest.oldest_index == record.oldest_index || attempt_count == MAX_CHECK_ATTEMPTS {
            return Err(CopyError::Refused(format!(
                "the copy is damaged: {error}; promote a new copy in an empty root"
            )));
        }
        (record, attempt_count) = (newest, attempt_count + 1);
    }
}

async fn check_objects(
    bucket: &BucketClient,
    record: &CopyRecord,
    through_txid: Option<Txid>,
) -> Result<(), CopyError> {
    let bucket = &bucket.with_priority(Priority::Foreground);
    let (base_name, end) = match through_txid {
        // `check_through_txid` reads the segments from this base on.
        Some(txid) => {
            find_base(bucket, record, txid).await.map(|base| (base.name, base.head.end))?
        }
        None => (record.require_base()?.name.clone(), record.head.end),
    };
    let (base, log): (Checkpoint, _) =
        (bucket.get_stored(&base_name).await?, RetainedLog::new(bucket.clone(), record.store_id));
    let recover_state = async {
        let mut state = log.get_reader().restore_state(base.clone(), true).await?;
        log.get_reader().advance_state(&mut state, end).await
    };
    let check_usage = async {
        match base.control.usage.archive {
            Some(end) => UsageTotals::read(bucket, end).await.map(drop),
            None => Ok(()),
        }
    };
    let check_shards = stream::iter(base.control.shards.iter().map(Ok))
        .try_for_each_concurrent(CONCURRENT_SHARDS, |shard| check_shard(bucket, shard));
    let (loss, ..) = futures::try_join!(
        find_lost_segment_if_listable(bucket),
        StoreDescriptor::read(bucket),
        log.read_start(&base),
        recover_state,
        check_usage,
        check_shards,
    )?;
    Ok(loss.map_or(Ok(()), Err)?)
}

async fn check_shard(bucket: &BucketClient, shard: &ShardState) -> Result<(), BucketError> {
    let manifest = Manifest::read(bucket, shard.manifest_name.as_deref(), None).await?;
    let closed_names = manifest.closed_windows.iter().map(|closed| &closed.name);
    let names = Vec::from_iter(manifest.open_window.iterate_object_names().chain(closed_names));
    let checks = stream::iter(names).map(async |name| bucket.head(name).await.map(drop));
    checks.buffer_unordered(CONCURRENT_OBJECT_CHECKS).try_collect().await
}
