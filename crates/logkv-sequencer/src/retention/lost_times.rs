//! The times at which a store's source may have committed writes that the store lacks.
//!
//! They lie between the last copied segment and the first segment of the copy's own sequencer, which has the record
//! `OpenCopy`. Only a promotion that has kept the whole log of a fenced source has no such times.
//! The commit time of a segment that `--through` has cut is lost too, since discarded writes had it.

use std::time::Duration;

use futures::future::try_join_all;
use logkv_log::discarded_segment::DiscardedSegment;
use logkv_log::fast_log::EndRecord;
use logkv_log::format::{Epoch, EpochClaim, Position, SegmentHeader};
use logkv_log::state::{Checkpoint, ControlRecord, TimeEntry};
use logkv_protocol::Timestamp;
use logkv_storage::{BucketError, allow_absence, allow_damage};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;

use crate::clock::CLOCK_TOLERANCE;
use crate::commit::TxidRange;
use crate::process::Process;

const MAX_CACHED_INTERVALS: usize = 4096;
const VERSION_LISTING_TIMEOUT: Duration = Duration::from_secs(10);
/// The precision of an object's modification time.
const MODIFICATION_TIME_UNIT: Duration = Duration::from_secs(1);

/// The times that the first segment of an epoch may mark as lost.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Interval {
    /// Its own commit time.
    At(Position),
    /// Strictly between the previous segment and it.
    Between(Position, Position),
}

/// Whether each interval is lost.
pub(super) struct LostTimes(Mutex<Cache<Interval, bool>>);

impl Default for LostTimes {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(MAX_CACHED_INTERVALS)))
    }
}

impl LostTimes {
    /// Returns whether `time` is lost. It is from the time of `previous` on, and before that of the `next` segment.
    pub async fn is_lost(
        &self,
        process: &Process,
        time: Timestamp,
        previous: TimeEntry,
        next: TimeEntry,
    ) -> Result<bool, BucketError> {
        let (interval, marking_position) = match time == previous.commit_time {
            true => (Interval::At(previous.position), previous.position),
            false => (Interval::Between(previous.position, next.position), next.position),
        };
        if marking_position.slot > 0 || previous == TimeEntry::default() {
            return Ok(false);
        }
        if let Some(is_lost) = self.0.lock().get(&interval) {
            return Ok(*is_lost);
        }
        let is_lost = match interval {
            Interval::At(position) => is_segment_cut(process, position).await?,
            Interval::Between(previous, next) => read_loss(process, previous, next).await?,
        };
        self.0.lock().insert(interval, is_lost);
        Ok(is_lost)
    }
}

/// Returns the ID of the promoted copy, if `logkv promote` has written the segment at `position`.
async fn find_promoted_copy(
    process: &Process,
    position: Position,
) -> Result<Option<u128>, BucketError> {
    let claim = EpochClaim::read(&process.bucket, position.epoch).await?;
    Ok((claim.promotion_epoch == position.epoch).then_some(claim.claimant_id))
}

async fn is_segment_cut(process: &Process, position: Position) -> Result<bool, BucketError> {
    match allow_absence(process.reader.read_header(position).await)? {
        Some(header) if header.control_records.contains(&ControlRecord::CUT_MARKER) => Ok(true),
        // Release 0.4 writes no marker.
        Some(header) if has_transactions(&header) => {
            let last_txid = header.get_link().last_txid;
            Ok(find_promoted_copy(process, position).await?.is_some()
                && DiscardedSegment::find_in_bucket(&process.bucket, &header)
                    .await?
                    .is_some_and(|original| original.last_txid > last_txid))
        }
        Some(_) => Ok(false),
        // A segment is deleted once it is the retention floor.
        None => Ok(find_promoted_copy(process, position).await?.is_some()),
    }
}

fn has_transactions(header: &SegmentHeader) -> bool {
    header.get_link().last_txid > header.previous.last_txid
}

async fn read_loss(
    process: &Process,
    mut previous: Position,
    next: Position,
) -> Result<bool, BucketError> {
    let records = &process.reader.read_header(next).await?.control_records;
    let Some(copy_id) = records.iter().find_map(ControlRecord::get_opened_copy_id) else {
        return Ok(false);
    };
    // A backup of a promoted store that has not started ends with the segment of that other copy's promotion.
    if find_promoted_copy(process, previous).await? != Some(copy_id) {
        return Ok(true);
    }
    // The source of a promotion may be a promoted store that has not started.
    loop {
        // The promotion's segment is deleted once it is the retention floor.
        let Some(header) = allow_absence(process.reader.read_header(previous).await)? else {
            return Ok(true);
        };
        // Release 0.4 writes no marker, but its `--through` leaves one of the other two signs.
        if header.control_records.contains(&ControlRecord::LOSS_MARKER)
            || has_transactions(&header)
            || DiscardedSegment::find_in_bucket(&process.bucket, &header).await?.is_some()
        {
            return Ok(true);
        }
        match header.previous.end.get_previous().filter(|position| position.slot == 0) {
            Some(position) if find_promoted_copy(process, position).await?.is_some() => {
                previous = position
            }
            _ => return Ok(false),
        }
    }
}

/// Returns whether another tool has restored the log of `state`, which the claim of `own_epoch` follows.
pub async fn is_restored(
    process: &Process,
    state: &Checkpoint,
    own_epoch: Epoch,
) -> Result<bool, BucketError> {
    let (is_rewritten, is_truncated) = futures::join!(
        is_rewritten_copy(process, state),
        Box::pin(has_deleted_continuation(process, state, own_epoch)),
    );
    Ok(is_rewritten? || is_truncated)
}

/// Returns whether another tool has copied the log of `state`, and no sequencer has extended it since.
///
/// A copy through the S3 API cannot keep the modification times of the claims. The gap before an epoch's first write
/// records that of its claim, and the commit clock of each epoch starts from it. A copy that keeps them passes for
/// its original.
async fn is_rewritten_copy(process: &Process, state: &Checkpoint) -> Result<bool, BucketError> {
    let (bucket, epoch) = (&process.bucket, state.head.end.epoch);
    if state.control.shards.is_empty() {
        return Ok(false);
    }
    let read_claim_time = async |epoch| {
        let object = allow_absence(bucket.head(&EpochClaim::get_object_name(epoch)).await)?;
        Ok::<_, BucketError>(object.map(|object| Timestamp::from(object.last_modified)))
    };
    // The recovery needs neither an earlier claim nor this segment.
    let (claim, claim_time, first_header) = futures::try_join!(
        async { allow_damage(EpochClaim::read(bucket, epoch).await) },
        read_claim_time(epoch),
        async { allow_damage(process.reader.read_header(epoch.get_position(0)).await) },
    )?;
    let Some((claim, claim_time)) = claim.zip(claim_time) else { return Ok(false) };
    let gap = state.control.settings.find_preceding_gap(state.head.last_txid);
    let gap = gap.filter(|gap| gap.claim_time_s > 0);
    if let Some(gap) = gap.filter(|gap| gap.claimant_id == claim.claimant_id as u64) {
        return Ok(TxidRange::contradicts_claim_time(gap, claim_time));
    }
    let start_time = first_header.map_or(state.head.commit_time, |header| header.commit_time);
    if claim_time <= start_time + CLOCK_TOLERANCE {
        return Ok(false);
    }
    // A forward step of the bucket's clock looks the same, but does not change the claim of the last write.
    let Some(gap) = gap else { return Ok(true) };
    let (claim, _) = EpochClaim::find_by_claimant(bucket, epoch, Some(gap.claimant_id)).await?;
    let Some(claim) = claim else { return Ok(true) };
    let claim_time = read_claim_time(claim.epoch).await?;
    Ok(claim_time.is_none_or(|time| TxidRange::contradicts_claim_time(gap, time)))
}

/// Returns whether a versioned bucket shows that the log has continued between `state` and the claim of `own_epoch`,
/// and that those objects were deleted.
async fn has_deleted_continuation(process: &Process, state: &Checkpoint, own_epoch: Epoch) -> bool {
    let (bucket, end) = (&process.bucket, state.head.end);
    if !bucket.get_bucket().is_versioned() || state.control.shards.is_empty() {
        return false;
    }
    let check_markers = async {
        // The restore may have kept a seal at `end`, and the claim of the epoch whose segments it has deleted.
        let epochs = (end.epoch.0 + 1..own_epoch.0).map(Epoch);
        let positions = [end].into_iter().chain(epochs.map(|epoch| epoch.get_position(0)));
        let mut names = Vec::from_iter(positions.map(|position| position.get_object_name()));
        if state.control.fast_epochs.contains_key(&end.epoch) {
            names.push(EndRecord::get_object_name(end.epoch));
        }
        let lookups = names.into_iter().map(async |name| bucket.find_deletion_time(&name).await);
        let times = try_join_all(lookups).await?;
        let Some(deletion_time) = times.into_iter().flatten().max() else { return Ok(false) };
        // An earlier marker is from an earlier restore, or from another store in this root.
        let claim = bucket.head(&EpochClaim::get_object_name(end.epoch)).await?;
        Ok::<_, BucketError>(deletion_time >= claim.last_modified + MODIFICATION_TIME_UNIT)
    };
    let outcome = process.environment.timeout(VERSION_LISTING_TIMEOUT, check_markers).await;
    // Not every server has this request, and the policy for an earlier release does not allow it.
    let outcome = outcome.unwrap_or_else(|error| Err(BucketError::Transient(error.to_string())));
    outcome.unwrap_or_else(|error| {
        let is_refused = matches!(error, BucketError::Refused(_));
        let advice = if is_refused { "; it needs s3:ListBucketVersions" } else { "" };
        tracing::warn!(%error, "cannot check for a restore by deletions{advice}");
        false
    })
}
