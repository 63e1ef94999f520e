//! The times at which a store's source may have committed writes that the store lacks.
//!
//! They lie between the last copied segment and the first segment of the copy's own sequencer, which has the record
//! `OpenCopy`. Only a promotion that has kept the whole log of a fenced source has no such times.
//! The commit time of a segment that `--through` has cut is lost too, since discarded writes had it.

use logkv_log::format::{EpochClaim, Position};
use logkv_log::state::{Checkpoint, ControlRecord, TimeEntry};
use logkv_protocol::Timestamp;
use logkv_storage::{BucketError, allow_absence};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;

use crate::commit::TxidRange;
use crate::process::Process;

const MAX_CACHED_INTERVALS: usize = 4096;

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
        Some(header) => Ok(header.control_records.contains(&ControlRecord::CUT_MARKER)),
        // A segment is deleted once it is the retention floor.
        None => Ok(find_promoted_copy(process, position).await?.is_some()),
    }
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
        if header.control_records.contains(&ControlRecord::LOSS_MARKER) {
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

/// Returns whether another tool has copied the log of `state`, and no sequencer has extended it since.
///
/// The gap before an epoch's first write records the modification time of its claim, which a copy through the S3 API
/// cannot keep. A copy that keeps it, or whose last epoch has no write, passes for its original.
pub async fn is_rewritten_copy(process: &Process, state: &Checkpoint) -> Result<bool, BucketError> {
    let (bucket, epoch) = (&process.bucket, state.head.end.epoch);
    let Some(gap) = state.control.settings.find_preceding_gap(state.head.last_txid) else {
        return Ok(false);
    };
    let name = EpochClaim::get_object_name(epoch);
    match futures::try_join!(EpochClaim::read(bucket, epoch), bucket.head(&name)) {
        Ok((claim, object)) => Ok(claim.claimant_id as u64 == gap.claimant_id
            && TxidRange::contradicts_claim_time(gap, object.last_modified.into())),
        // The recovery needs no earlier claim.
        Err(BucketError::NotFound(_) | BucketError::Corrupt { .. }) => Ok(false),
        Err(error) => Err(error),
    }
}
