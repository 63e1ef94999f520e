//! Shows before the fence that the copy's state can be read.
//!
//! A planned move reads every retained segment, layer and time chunk, while the source still serves. A forced run may be all
//! that ends an outage, so it reads only what a starting cluster does, and looks up the layers of the newest state.

use std::future::ready;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_index::{
    IndexContext, Part, Progress, Verification, VerifyState, find_lost_segment_if_listable,
    verify_state,
};
use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::{EpochClaim, Position, SegmentLink, StoreDescriptor, has_later_log};
use logkv_log::reader::LogReader;
use logkv_log::state::Checkpoint;
use logkv_log::usage::UsageTotals;
use logkv_protocol::{Timestamp, Txid};
use logkv_storage::{BucketClient, BucketError, Priority, allow_damage};
use tokio::sync::Notify;

use super::end::{find_base, list_positions_through};
use super::{PromotionOptions, reread_record};
use crate::CopyError;
use crate::copy::check_layers;

const MAX_CHECK_ATTEMPTS: usize = 40;
const CONCURRENT_OBJECT_CHECKS: usize = 32;
/// An archive of the usage has a row for each tenant.
const CONCURRENT_ARCHIVE_CHECKS: usize = 8;

/// The objects that a check reads.
#[derive(Clone, Copy, PartialEq)]
enum Scope {
    /// Those without which no sequencer starts, and the unindexed transactions that `--through` can discard.
    Recovery,
    /// The manifests of the newest state, a lookup of their layers, and the other unindexed transactions.
    Layers,
    /// Those of the newest state, or all of them in a planned move.
    State,
}

/// Fails if an object of the state that the copy `copy_id` would be promoted at is missing or corrupt. It notifies
/// `expiry` and starts again if a follower has deleted the objects that it was reading.
pub(super) async fn require_intact_copy(
    source: Option<&BucketClient>,
    copy: &Arc<IndexContext>,
    copy_id: u128,
    options: &PromotionOptions,
    expiry: &Notify,
    progress: Progress<'_>,
) -> Result<(), CopyError> {
    match find_damage(source, copy, copy_id, Scope::State, options, expiry, progress).await? {
        Some(problem) => Err(CopyError::Refused(format!(
            "the copy is damaged: {problem}; promote a new copy in an empty root"
        ))),
        None => Ok(()),
    }
}

/// Like [`require_intact_copy`], for a copy without a source, which is the best that remains. It fails only if no
/// sequencer could start, or if a shard would be unreadable because of a transaction that `--through` can discard.
/// The promotion would exclude that remedy.
pub(super) async fn find_tolerable_damage(
    copy: &Arc<IndexContext>,
    copy_id: u128,
    options: &PromotionOptions,
    progress: Progress<'_>,
) -> Result<Option<String>, CopyError> {
    let expiry = Notify::new();
    let find_damage = |scope| find_damage(None, copy, copy_id, scope, options, &expiry, progress);
    let (problem, damage) =
        futures::try_join!(find_damage(Scope::Recovery), find_damage(Scope::Layers))?;
    match problem {
        Some(problem) => Err(create_replay_error(&problem)),
        None => Ok(damage),
    }
}

fn create_replay_error(problem: &str) -> CopyError {
    CopyError::Refused(format!(
        "the copy is damaged, so that no cluster can replay its log: {problem}; restore that \
         object, or pass --through with an earlier txid"
    ))
}

/// Verifies the segments that the copy of `record` has after `head`, up to `through_txid`, and returns the link of the
/// last. A follower records its segments after their upload, and a promotion keeps the unrecorded ones too.
pub(super) async fn verify_unrecorded_log(
    bucket: &BucketClient,
    record: &CopyRecord,
    mut head: SegmentLink,
    through_txid: Option<Txid>,
) -> Result<SegmentLink, CopyError> {
    let mut last_epoch = head.end.epoch;
    while has_later_log(bucket, last_epoch).await? {
        let claim = allow_damage(EpochClaim::read(bucket, last_epoch.get_next()).await)?;
        if claim.is_some_and(|claim| claim.claimant_id == record.copy_id) {
            break;
        }
        last_epoch = last_epoch.get_next();
    }
    let reader = LogReader::new(bucket.clone(), record.store_id);
    let end = reader.find_durable_end(head.end, last_epoch).await?;
    let advance_head = async {
        let positions =
            list_positions_through(bucket, record.store_id, head, end, through_txid).await?;
        let reads = stream::iter(positions).map(|position| reader.read_segment_at(position));
        let mut segments = reads.buffered(CONCURRENT_OBJECT_CHECKS);
        while through_txid.is_none_or(|txid| head.last_txid < txid)
            && let Some(outcome) = segments.next().await
        {
            let header = outcome.map_err(|error| add_previous_txid(error, head.last_txid))?.header;
            if header.previous != head {
                let cause = format!("it follows {:?}; expected {head:?}", header.previous);
                return Err(BucketError::corrupt(&header.position.get_object_name(), cause));
            }
            head = header.get_link();
        }
        Ok(head)
    };
    advance_head.await.map_err(|error| match error.get_damaged_name() {
        Some(_) => create_replay_error(&error.to_string()),
        None => error.into(),
    })
}

async fn find_damage(
    source: Option<&BucketClient>,
    copy: &Arc<IndexContext>,
    copy_id: u128,
    scope: Scope,
    options: &PromotionOptions,
    expiry: &Notify,
    progress: Progress<'_>,
) -> Result<Option<String>, CopyError> {
    let verification = Arc::new(Verification::new(Part::WHOLE, VerifyState::default()));
    let (mut record, mut previous_problems) =
        (reread_record(copy.get_bucket(), copy_id).await?, vec![]);
    for _ in 0..MAX_CHECK_ATTEMPTS {
        let problems =
            match list_problems(source, copy, &record, scope, options, &verification, progress)
                .await
            {
                Err(CopyError::Bucket(error)) if error.get_damaged_name().is_some() => {
                    vec![error.to_string()]
                }
                outcome => outcome?,
            };
        if problems.is_empty() {
            return Ok(None);
        }
        // A follower records that it gives up a base before it deletes objects, and no later base needs those.
        let newest = reread_record(copy.get_bucket(), copy_id).await?;
        let is_damage = |problem: &&String| {
            newest.oldest_index == record.oldest_index || previous_problems.contains(*problem)
        };
        if let Some(problem) = problems.iter().find(is_damage) {
            return Ok(Some(problem.clone()));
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
    source: Option<&BucketClient>,
    copy: &Arc<IndexContext>,
    record: &CopyRecord,
    scope: Scope,
    options: &PromotionOptions,
    verification: &Arc<Verification>,
    progress: Progress<'_>,
) -> Result<Vec<String>, CopyError> {
    let bucket = &copy.get_bucket().with_priority(Priority::Foreground);
    let base_name = match options.through_txid {
        Some(txid) => find_base(bucket, record, txid).await?.name,
        None => record.require_base()?.name.clone(),
    };
    let base: Checkpoint = bucket.get_stored(&base_name).await?;
    let check_tail = |is_discardable| check_tail(bucket, record, &base, is_discardable);
    match scope {
        Scope::Recovery => {
            let check_recovery = check_recovery(bucket, record, &base, options.through_txid);
            futures::try_join!(check_recovery, check_tail(true))?;
        }
        Scope::Layers => {
            futures::try_join!(check_layers(bucket, &base), check_tail(false))?;
        }
        Scope::State => check_start(bucket, record, &base, options.through_txid).await?,
    }
    if options.is_forced {
        return Ok(Vec::new());
    }
    let log = RetainedLog::new(bucket.with_priority(Priority::CatchUp), record.store_id);
    let (errors, time_errors, report, ()) = futures::try_join!(
        log.find_corrupt_metadata(),
        log.find_time_index_damage(&base),
        verify_state(copy, &log, &base, verification, progress),
        check_hour_archives(source, bucket, &base),
    )?;
    Ok(errors.iter().chain(&time_errors).map(ToString::to_string).chain(report.problems).collect())
}

/// Fails if an hour's archive of the usage of `base` is damaged in `bucket`, unless it is damaged in `source` too. No
/// new copy would have that one.
async fn check_hour_archives(
    source: Option<&BucketClient>,
    bucket: &BucketClient,
    base: &Checkpoint,
) -> Result<(), BucketError> {
    let (Some(source), Some(end)) = (source, base.control.usage.archive) else { return Ok(()) };
    let check_hour = async |end| match UsageTotals::read(bucket, end).await {
        Err(error) if error.get_damaged_name().is_some() => {
            allow_damage(UsageTotals::read(source, end).await)?.map_or(Ok(()), |_| Err(error))
        }
        outcome => outcome.map(drop),
    };
    let hour_ends = UsageTotals::read(bucket, end).await?.hour_ends.into_values();
    let checks = stream::iter(hour_ends).map(check_hour);
    checks.buffer_unordered(CONCURRENT_ARCHIVE_CHECKS).try_collect().await
}

/// Recovers the state from `base` as a sequencer does, and verifies the transactions above `base`.
async fn check_recovery(
    bucket: &BucketClient,
    record: &CopyRecord,
    base: &Checkpoint,
    through_txid: Option<Txid>,
) -> Result<(), BucketError> {
    let reader = LogReader::new(bucket.clone(), record.store_id);
    let read_segment = |position| reader.read_segment_at(position);
    let (_, mut state, positions) = futures::try_join!(
        StoreDescriptor::read(bucket),
        reader.restore_state(base.clone(), true),
        list_positions_through(bucket, record.store_id, base.head, record.head.end, through_txid),
    )?;
    let mut segments = stream::iter(positions).map(read_segment).buffered(CONCURRENT_OBJECT_CHECKS);
    while through_txid.is_none_or(|txid| state.committed.head.last_txid < txid)
        && let Some(segment) = segments
            .try_next()
            .await
            .map_err(|error| add_previous_txid(error, state.committed.head.last_txid))?
    {
        state.apply_segment(&segment.header)?;
    }
    Ok(())
}

/// Adds `txid`, the last one before a corrupt segment, to the `error` of that segment.
fn add_previous_txid(error: BucketError, txid: Txid) -> BucketError {
    match error {
        BucketError::Corrupt { name, cause } => {
            BucketError::corrupt(&name, format!("{cause}; the log before it ends at txid {txid}"))
        }
        error => error,
    }
}

/// Verifies the transactions of `base` that its index lacks. `is_discardable` selects the segments that follow the
/// oldest retained base, or else the others.
async fn check_tail(
    bucket: &BucketClient,
    record: &CopyRecord,
    base: &Checkpoint,
    is_discardable: bool,
) -> Result<(), BucketError> {
    let reader = LogReader::new(bucket.clone(), record.store_id);
    let oldest_base = allow_damage(record.find_recovery_point(bucket, Txid(0)).await)?;
    let oldest_end = oldest_base.map_or(base.head.end, |oldest| oldest.head.end);
    let check_segment = async |position: Position| {
        match reader.read_segment_at(position).await {
            Err(BucketError::Corrupt { .. }) => {}
            outcome => return outcome.map(drop),
        }
        // No node reads the slice of a shard whose index covers the segment.
        let header = reader.read_header(position).await?;
        for shard in base.control.shards.iter() {
            if shard.watermark < header.get_link().last_txid
                && !header.find_slice(shard.range).is_empty()
            {
                let outcome = reader.read_slice(&header, shard.range).await;
                outcome.map_err(|error| add_previous_txid(error, header.previous.last_txid))?;
            }
        }
        Ok(())
    };
    let mut positions = base.list_required_segments(Timestamp(u64::MAX));
    positions.retain(|position| (*position >= oldest_end) == is_discardable);
    stream::iter(positions)
        .map(check_segment)
        .buffered(CONCURRENT_OBJECT_CHECKS)
        .try_collect()
        .await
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
    let check_usage = async {
        match base.control.usage.archive {
            Some(end) => UsageTotals::read(bucket, end).await.map(drop),
            None => Ok(()),
        }
    };
    let (loss, ..) = futures::try_join!(
        find_lost_segment_if_listable(bucket),
        // Without it, the promotion would claim an epoch that has segments.
        EpochClaim::read(bucket, record.head.end.epoch),
        log.read_start(base),
        read_tail,
        check_recovery(bucket, record, base, through_txid),
        check_usage,
        check_layers(bucket, base),
    )?;
    loss.map_or(Ok(()), Err)
}
