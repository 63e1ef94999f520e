//! The times at which a store's source may have committed writes that the store lacks.
//!
//! They lie between the last copied segment and the first segment of the copy's own sequencer, which has the record
//! `OpenCopy`. Only a promotion that has kept the whole log of a fenced source has no such times.

use logkv_log::format::{EpochClaim, Position};
use logkv_log::state::{ControlRecord, TimeEntry};
use logkv_storage::{BucketError, allow_absence};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;

use crate::process::Process;

const MAX_CACHED_INTERVALS: usize = 4096;

/// Whether the interval before an epoch's first segment is lost, by that segment's position.
pub(super) struct LostTimes(Mutex<Cache<Position, bool>>);

impl Default for LostTimes {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(MAX_CACHED_INTERVALS)))
    }
}

impl LostTimes {
    /// Returns whether the times strictly between two consecutive segments are lost.
    pub async fn is_lost(
        &self,
        process: &Process,
        previous: TimeEntry,
        next: TimeEntry,
    ) -> Result<bool, BucketError> {
        if next.position.slot > 0 || previous == TimeEntry::default() {
            return Ok(false);
        }
        if let Some(is_lost) = self.0.lock().get(&next.position) {
            return Ok(*is_lost);
        }
        let is_lost = read_loss(process, previous.position, next.position).await?;
        self.0.lock().insert(next.position, is_lost);
        Ok(is_lost)
    }
}

async fn read_loss(
    Process { bucket, reader, .. }: &Process,
    previous: Position,
    next: Position,
) -> Result<bool, BucketError> {
    let records = &reader.read_header(next).await?.control_records;
    let is_opening = |record: &ControlRecord| {
        matches!(record, ControlRecord::OpenCopy(_)) && *record != ControlRecord::LOSS_MARKER
    };
    if !records.iter().any(is_opening) {
        return Ok(false);
    }
    if EpochClaim::read(bucket, previous.epoch).await?.promotion_epoch != previous.epoch {
        return Ok(true);
    }
    // The promotion's segment is deleted once it is the retention floor.
    let header = allow_absence(reader.read_header(previous).await)?;
    Ok(header.is_none_or(|header| header.control_records.contains(&ControlRecord::LOSS_MARKER)))
}
