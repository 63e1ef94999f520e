//! Shows before the fence that the copy's state can be read.
//!
//! A planned move reads every retained segment, layer and time chunk, while the source still serves. A forced run may be all
//! that ends an outage, so it reads only what a starting cluster does, and looks up the layers of the newest state.

use std::future::ready;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::{EpochClaim, StoreDescriptor};
use logkv_log::shard::ShardState;
use logkv_log::state::Checkpoint;
use logkv_log::usage::UsageTotals;
use logkv_protocol::{Timestamp, Txid};
use logkv_storage::{BucketClient, BucketError, Priority};
use tokio::sync::Notify;

use super::end::find_base;
use super::{PromotionOptions, reread_record};
use crate::IndexContext;
use crate::maintenance::verify::{CONCURRENT_SHARDS, verify_state};
use crate::maintenance::{
    CopyError, Part, Progress, Verification, VerifyState, find_lost_segment_if_listable,
};
use crate::manifest::Manifest;

const MAX_CHECK_ATTEMPTS: usize = 40;
const CONCURRENT_OBJECT_CHECKS: usize = 32;

/// Fails if an object of the state that the copy `copy_id` would be promoted at is missing or corrupt. It notifies
/// `expiry` and starts again if a follower has deleted the objects that it was reading.
pub(super) async fn require_intact_copy(
    copy: &Arc<IndexContext>,
    copy_id: u128,
    options: &PromotionOptions,
    expiry: &Notify,
    progress: Progress<'_>,
) -> Result<(), CopyError> {
    let verification = Arc::new(Verification::new(Part::WHOLE, VerifyState::default()));
    let (mut record, mut previous_problems) = (reread_record(&copy.bucket, copy_id).await?, vec![]);
    for _ in 0..MAX_CHECK_ATTEMPTS {
        let problems = match list_problems(copy, &record, options, &verification, progress).await {
            Err(CopyError::Bucket(error)) if error.get_damaged_name().is_some() => {
                vec![error.to_string()]
            }
            outcome => outcome?,
        };
        if problems.is_empty() {
            return Ok(());
        }
        // A follower records that it gives up a base before it deletes objects, and no later base needs those.
        let newest = reread_record(&copy.bucket, copy_id).await?;
        let is_damage = |problem: &&String| {
            newest.oldest_index == record.oldest_index || previous_problems.contains(*problem)
        };
        if let Some(problem) = problems.iter().find(is_damage) {
            return Err(CopyError::Refused(format!(
                "the copy is damaged: {problem}; promote a new copy in an empty root"
            )));
        }
        if newest.status == CopyStatus::Following {
            expiry.notify_one();
        }
        (record, previous_problems) = (newest, problems);
    }
    Err(CopyError::Refused(format!(
        "the follower deleted the copy's objects before they were read, in each of \
         {MAX_CHECK_ATTEMPTS} attempts; stop it or raise its --deletion-delay, and repeat the command"
    )))
}

async fn list_problems(
    copy: &Arc<IndexContext>,
    record: &CopyRecord,
    options: &PromotionOptions,
    verification: &Arc<Verification>,
    progress: Progress<'_>,
) -> Result<Vec<String>, CopyError> {
    let bucket = &copy.bucket.with_priority(Priority::Foreground);
    let base_name = match options.through_txid {
        Some(txid) => find_base(bucket, record, txid).await?.name,
        None => record.require_base()?.name.clone(),
    };
    let base: Checkpoint = bucket.get_stored(&base_name).await?;
    check_start(bucket, record, &base, options.through_txid).await?;
    if options.is_forced {
        return Ok(Vec::new());
    }
    let log = RetainedLog::new(bucket.with_priority(Priority::CatchUp), record.store_id);
    let (errors, time_errors, report) = futures::try_join!(
        log.find_corrupt_metadata(),
        log.find_time_index_damage(&base),
        verify_state(copy, &log, &base, verification, progress)
    )?;
    Ok(errors.iter().chain(&time_errors).map(ToString::to_string).chain(report.problems).collect())
}

/// Reads what a cluster does that starts at `base`, and continues to `through_txid` or the head of `record`.
async fn check_start(
    bucket: &BucketClient,
    record: &CopyRecord,
    base: &Checkpoint,
    through_txid: Option<Txid>,
) -> Result<(), BucketError> {
    let log = RetainedLog::new(bucket.clone(), record.store_id);
    let reader = log.get_reader();
    let read_segment = async |position| Ok(reader.read_segment_at(position).await?.header);
    let read_tail = stream::iter(base.list_required_segments(Timestamp(u64::MAX)))
        .map(read_segment)
        .buffer_unordered(CONCURRENT_OBJECT_CHECKS)
        .try_for_each(|_| ready(Ok(())));
    let recover_state = async {
        let mut state = reader.restore_state(base.clone(), true).await?;
        let positions = reader.list_positions(base.head.end, record.head.end).await?;
        let mut headers =
            stream::iter(positions).map(read_segment).buffered(CONCURRENT_OBJECT_CHECKS);
        while through_txid.is_none_or(|txid| state.committed.head.last_txid < txid)
            && let Some(header) = headers.try_next().await?
        {
            state.apply_segment(&header)?;
        }
        Ok::<_, BucketError>(())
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
        // Without it, the promotion would claim an epoch that has segments.
        EpochClaim::read(bucket, record.head.end.epoch),
        log.read_start(base),
        read_tail,
        recover_state,
        check_usage,
        check_shards,
    )?;
    loss.map_or(Ok(()), Err)
}

async fn check_shard(bucket: &BucketClient, shard: &ShardState) -> Result<(), BucketError> {
    let manifest = Manifest::read(bucket, shard.manifest_name.as_deref(), None).await?;
    let closed_names = manifest.closed_windows.iter().map(|closed| &closed.name);
    let names = Vec::from_iter(manifest.open_window.iterate_object_names().chain(closed_names));
    let checks = stream::iter(names).map(async |name| bucket.head(name).await.map(drop));
    checks.buffer_unordered(CONCURRENT_OBJECT_CHECKS).try_collect().await
}
