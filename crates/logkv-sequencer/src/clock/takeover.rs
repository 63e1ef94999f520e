//! Where the commit clock of a new epoch starts, and how much of the time since the last commit is age.

use std::time::Duration;

use logkv_log::state::{Checkpoint, ClockRecord};
use logkv_protocol::Timestamp;
use logkv_runtime::Instant;

use super::bucket::{CLOCK_TOLERANCE, get_truncation_bound};
use super::{BucketClock, CommitClock, RecurrenceFilter, WallClock};

/// An inherited origin of this age has drifted by at most 1.5 s, so it holds even if the bucket's clock has stepped back.
const MAX_INHERITED_ORIGIN_AGE: Duration = Duration::from_secs(30);

/// What a process knows of the time when its epoch starts.
pub struct ClockSources {
    pub instant: Instant,
    pub wall_time: Timestamp,
    pub bucket: BucketClock,
    pub boot_id: String,
    /// An earlier epoch's time at the origin of this process's monotonic clock, and when it was recorded. It may
    /// include a step that is not in the log, so it measures no age.
    pub inherited_origin_time: Option<(Timestamp, Instant)>,
    pub segment_time: SegmentTime,
    /// When this process first knew of the last segment's commit, if it did before its takeover.
    pub receipt_instant: Option<Instant>,
}

/// When the last segment was created.
pub enum SegmentTime {
    Unknown,
    /// The predecessor had this process's monotonic clock, or has just measured it against its own.
    CommitTime,
    /// On the bucket's clock. It is after the commit time if the predecessor's clock lost time.
    ModificationTime(Timestamp),
}

impl CommitClock {
    /// Continues the clock of the log in `committed`.
    pub fn new(sources: ClockSources, committed: &Checkpoint, max_step: Duration) -> Self {
        let ClockSources { instant, wall_time, bucket, boot_id, .. } = sources;
        let (uptime, bucket_time) = (instant.since_origin(), bucket.get_time(instant));
        let commit_time = committed.head.commit_time;
        let mut record = match &committed.control.clock {
            Some(record) => record.clone(),
            None => {
                ClockRecord::infer_from_log(committed, bucket_time.min(wall_time) + CLOCK_TOLERANCE)
            }
        };
        // A monotonic clock that has not reached the last commit has stood still, or is another one.
        let measure_time = |origin_time: Option<Timestamp>| {
            Some(origin_time? + uptime).filter(|time| *time + CLOCK_TOLERANCE >= commit_time)
        };
        let recorded_time = measure_time(record.find_origin(&boot_id));
        let inherited_time = measure_time(sources.inherited_origin_time.map(|(time, _)| time));
        let measured_time = recorded_time.max(inherited_time);
        let target_time =
            bucket.choose_time(instant, wall_time, measured_time.unwrap_or(wall_time));
        let is_ahead = commit_time > *bucket.get_possible_times(instant).end();
        // A downtime that no monotonic clock measured may have had any length.
        let held_time = measured_time.filter(|time| is_ahead || target_time - *time > max_step);
        let time = held_time.unwrap_or(target_time).max(commit_time);
        let agrees_with = |time: Timestamp| {
            recorded_time.filter(|other| (time - *other).max(*other - time) <= CLOCK_TOLERANCE)
        };
        // Hosts may share a boot ID, and a wall clock may step, so an age needs both clocks.
        let age = match (agrees_with(target_time), sources.segment_time) {
            (Some(end_time), SegmentTime::CommitTime) => end_time.min(time) - commit_time,
            (Some(end_time), SegmentTime::ModificationTime(start_time)) => {
                // The predecessor's clock may have lost time, so the commit time gives only an upper bound.
                let bucket_age = bucket_time - (start_time + get_truncation_bound(start_time));
                let receipt_age = sources.receipt_instant.map(|receipt| instant - receipt);
                bucket_age
                    .max(receipt_age.unwrap_or_default())
                    .min(end_time.min(time) - commit_time)
            }
            _ => Duration::ZERO,
        };
        // Callers have read the predecessor's clock since its last commit, and their request IDs must not lead
        // this one. The difference adds no age. A recorded origin does not count, since it may have drifted for long.
        let possible_times = bucket.get_possible_times(instant);
        let is_recent = (sources.inherited_origin_time)
            .is_some_and(|(_, receipt)| instant - receipt <= MAX_INHERITED_ORIGIN_AGE);
        let inherited_time =
            inherited_time.filter(|time| is_recent || possible_times.contains(time));
        let time = time.max(inherited_time.unwrap_or(time));
        if !committed.control.shards.is_empty() {
            record.add_step(time, time - commit_time - age);
        }
        match agrees_with(time) {
            Some(recorded_time) => record.lower_origins(recorded_time - time),
            // The clock has gained or lost an unknown time against the other hosts.
            None => record.remove_origins(),
        }
        record.set_origin(boot_id.clone(), time - uptime);
        Self {
            bucket,
            wall: WallClock::new(instant, wall_time),
            recurrences: RecurrenceFilter::new(instant, time),
            origin_time: time - uptime,
            slew: Duration::ZERO,
            slew_instant: instant,
            max_step,
            step_interval: None,
            boot_id,
            record,
        }
    }
}
