//! The clock that commit times, the age of request IDs and the retention floor come from. It does no I/O.
//!
//! Commit times never decrease, so following a wrong forward step cannot be undone. The clock therefore
//! has a *reference time*, which advances on the monotonic clock and converges on the bucket's:
//!
//! - If the bucket's clock is behind, the reference runs slower, but never stops.
//! - If it is ahead, the reference steps forward, once the step has persisted for a time that grows with
//!   its size. The [`ClockRecord`] lists the step, so that it adds nothing to the age of history.
//!
//! The host's wall clock is more precise than the bucket's, and is used while it agrees with the reference.
//! See journal/clock-steps.md.

mod bucket;

use std::ops::Range;
use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_protocol::limits::MAX_REQUEST_ID_LEAD;
use logkv_runtime::Instant;

use self::bucket::BUCKET_CLOCK_RESOLUTION;
pub use self::bucket::BucketClock;
use crate::state::{Checkpoint, ClockRecord};

/// The bucket truncates times to seconds, and stamps an object before its PUT returns.
pub const WALL_CLOCK_MARGIN: Duration = Duration::from_secs(2);
/// A reference that is ahead loses at most one second in this many, which outweighs the 5% by which a
/// monotonic clock may be fast.
const SLEW_DIVISOR: u32 = 10;
/// Each second for which a step persists adds this many to the size of the step that is followed.
const STEP_CONFIRMATION_FACTOR: u32 = 20;

/// What a process knows of the time when its epoch starts.
pub struct ClockSources {
    pub instant: Instant,
    pub wall_time: Timestamp,
    pub bucket: BucketClock,
    pub boot_id: Option<String>,
    /// An earlier epoch's reference time at the origin of this process's monotonic clock.
    pub inherited_origin_time: Option<Timestamp>,
}

#[derive(Debug)]
pub struct CommitClock {
    pub bucket: BucketClock,
    /// The reference time at `anchor_instant`.
    anchor_time: Timestamp,
    anchor_instant: Instant,
    /// The largest forward step that is followed at once.
    max_step: Duration,
    /// Since when every reading of the bucket's clock has been too far ahead to follow.
    step_instant: Option<Instant>,
    /// This host's origin as of `record`. Invariant: at `anchor_instant`, it agrees with the reference
    /// within the resolution of the bucket's clock.
    origin_time: Timestamp,
    pub record: ClockRecord,
}

impl CommitClock {
    /// Continues the clock of the log in `committed`.
    pub fn new(sources: ClockSources, committed: &Checkpoint, max_step: Duration) -> Self {
        let ClockSources { instant, wall_time, bucket, boot_id, inherited_origin_time } = sources;
        let (bucket_time, uptime) = (bucket.get_time(instant), instant.since_origin());
        let is_new_store = committed.control.shards.is_empty();
        let commit_time = if is_new_store { bucket_time } else { committed.head.commit_time };
        let mut record = committed.control.clock.clone().unwrap_or_else(|| {
            ClockRecord::infer_from_log(committed, bucket_time.min(wall_time) + WALL_CLOCK_MARGIN)
        });
        let recorded_time = boot_id.as_ref().and_then(|id| record.find_origin(id)).map(|origin| {
            // Clones of a virtual machine share a boot ID, so a plausible bucket time limits this one.
            let time = origin + uptime;
            if bucket_time >= commit_time { time.min(bucket_time) } else { time }
        });
        let measured_time = inherited_origin_time.map(|time| time + uptime).or(recorded_time);
        let anchor_time =
            measured_time.map_or(commit_time, |time| time.max(commit_time - WALL_CLOCK_MARGIN));
        let origin_time = anchor_time - uptime;
        boot_id.into_iter().for_each(|id| record.set_origin(id, origin_time));
        // A downtime that no monotonic clock measured may have had any length.
        let is_followed = measured_time.is_none() || bucket_time - anchor_time <= max_step;
        let anchor_time = if is_followed { anchor_time.max(bucket_time) } else { anchor_time };
        let step_instant = (!is_followed).then_some(instant);
        let mut clock = Self {
            bucket,
            anchor_time,
            anchor_instant: instant,
            max_step,
            step_instant,
            origin_time,
            record,
        };
        clock.update_record();
        clock
    }

    /// Corrects the clock with the modification `time` of an object that was created during `interval`.
    /// Returns whether `record` changed. It must then be logged no later than the next commit.
    pub fn record_reading(
        &mut self,
        time: Timestamp,
        interval: Range<Instant>,
        now: Instant,
    ) -> bool {
        (self.anchor_time, self.anchor_instant) = (self.get_reference_time(now), now);
        // A pause after the object's creation confirms nothing.
        let max_step = self.get_max_step(interval.start);
        self.bucket.record_reading(time, interval);
        let step = self.bucket.get_time(now) - self.anchor_time;
        if step <= max_step {
            (self.anchor_time, self.step_instant) = (self.anchor_time + step, None);
        } else {
            self.step_instant.get_or_insert(now);
        }
        self.update_record()
    }

    /// Returns the reference time, which errs on the early side.
    pub fn get_reference_time(&self, now: Instant) -> Timestamp {
        let elapsed = now - self.anchor_instant;
        let time = self.anchor_time + elapsed;
        self.bucket.get_time(now).clamp(time - elapsed / SLEW_DIVISOR, time)
    }

    /// Returns `wall_time` if it agrees with the reference time, and otherwise that.
    pub fn get_time(&self, now: Instant, wall_time: Timestamp) -> Timestamp {
        let time = self.get_reference_time(now);
        // A commit time that is too early would let the transaction expire too early.
        let latest_time = time + self.bucket.uncertainty + WALL_CLOCK_MARGIN;
        if (time - WALL_CLOCK_MARGIN..=latest_time).contains(&wall_time) { wall_time } else { time }
    }

    /// Describes a difference between the clocks that is too large for a request ID.
    pub fn describe_offset(&self, now: Instant, wall_time: Timestamp) -> Option<String> {
        let (time, bucket_time) = (self.get_reference_time(now), self.bucket.get_time(now));
        let earliest_time = bucket_time - MAX_REQUEST_ID_LEAD;
        let latest_time = bucket_time + self.bucket.uncertainty + MAX_REQUEST_ID_LEAD;
        if time < earliest_time {
            let step = bucket_time - time;
            let delay = step.saturating_sub(self.get_max_step(now)) / STEP_CONFIRMATION_FACTOR;
            Some(format!(
                "the bucket's clock stepped forward by {} s, to {bucket_time}; commit times follow it \
                 in {} s unless it is corrected, or at once on a sequencer with a larger --max-clock-step",
                step.as_secs(),
                delay.as_secs()
            ))
        } else if time > latest_time {
            Some(format!(
                "commit times are {} s ahead of the bucket's clock, which reads {bucket_time}; they \
                 advance {}% slower until the two agree",
                (time - bucket_time).as_secs(),
                100 / SLEW_DIVISOR
            ))
        } else {
            (!(earliest_time..=latest_time).contains(&wall_time)).then(|| {
                format!(
                    "the sequencer's wall clock reads {wall_time}; commit times follow the bucket's, \
                     which reads {bucket_time}"
                )
            })
        }
    }

    fn get_max_step(&self, now: Instant) -> Duration {
        let step_age = now - self.step_instant.unwrap_or(now);
        self.max_step.saturating_add(step_age * STEP_CONFIRMATION_FACTOR)
    }

    /// Restores the invariant of `origin_time`, and returns whether that changed `record`.
    fn update_record(&mut self) -> bool {
        let origin_time = self.anchor_time - self.anchor_instant.since_origin();
        let (step, slew) = (origin_time - self.origin_time, self.origin_time - origin_time);
        if step.max(slew) <= BUCKET_CLOCK_RESOLUTION {
            return false;
        }
        self.record.add_step(self.anchor_time, step);
        self.record.shift_origins(step, slew);
        self.origin_time = origin_time;
        true
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::Txid;

    use super::*;
    use crate::state::ControlRecord;

    const DAY_S: u64 = 86_400;
    const RETENTION: Duration = Duration::from_secs(90 * DAY_S);

    fn get_instant(seconds: u64) -> Instant {
        Instant::from_origin(Duration::from_secs(seconds))
    }

    fn get_time(seconds: u64) -> Timestamp {
        Timestamp(0) + Duration::from_secs(1000 * DAY_S + seconds)
    }

    /// Starts at the time 0 on a new host, with a log that has no clock record.
    fn create_clock(commit_time_s: u64, reading_duration_s: u64) -> CommitClock {
        let (mut committed, instant) = (Checkpoint::default(), get_instant(reading_duration_s));
        let record = ControlRecord::CreateStore { shard_count: 1, retention: RETENTION };
        committed.control.apply_record(&record, Timestamp(0), Txid::ZERO).unwrap();
        committed.head.commit_time = get_time(commit_time_s);
        let sources = ClockSources {
            instant,
            wall_time: get_time(reading_duration_s),
            bucket: BucketClock::new(get_time(0), get_instant(0)..instant),
            boot_id: None,
            inherited_origin_time: None,
        };
        CommitClock::new(sources, &committed, Duration::from_secs(60))
    }

    #[test]
    fn pause_during_a_reading_does_not_hold_commit_times_back() {
        let mut clock = create_clock(0, 30);
        assert_eq!(clock.get_time(get_instant(30), get_time(30)), get_time(30));
        assert_eq!(clock.get_reference_time(get_instant(30)), get_time(0));
        clock.record_reading(get_time(31), get_instant(31)..get_instant(31), get_instant(31));
        for (wall_time_s, expected_s) in [(33, 33), (34, 31), (500, 31)] {
            assert_eq!(
                clock.get_time(get_instant(31), get_time(wall_time_s)),
                get_time(expected_s)
            );
        }
    }

    #[test]
    fn unrecorded_step_in_the_log_expires_nothing() {
        let clock = create_clock(100 * DAY_S, 0);
        let now = clock.get_reference_time(get_instant(0));
        assert_eq!(now, get_time(100 * DAY_S));
        assert_eq!(clock.record.get_expiry_time(now, RETENTION), get_time(2) - RETENTION);
    }
}
