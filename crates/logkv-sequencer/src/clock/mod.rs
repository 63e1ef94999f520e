//! The clock that commit times, the age of request IDs and the retention floor come from. It does no I/O.
//!
//! It advances on the monotonic clock, and is corrected toward a *target*: the host's wall clock while the
//! bucket's confirms it, since that is more precise, and otherwise the bucket's.
//!
//! - If the target is behind, the clock runs slower, but never stops.
//! - If it is ahead, the clock steps forward. Commit times never decrease, so that cannot be undone, and a
//!   large step must first persist for a time that grows with its size.
//! - It is not corrected while the bucket's clock repeats an error that it has recently undone.
//!
//! Invariant: the [`ClockRecord`] lists every step, however small, so the clock less its steps never
//! advances faster than monotonic time. Every age is measured on that. See journal/clock-steps.md.

mod bucket;
mod recurrence;
mod takeover;
#[cfg(test)]
mod tests;
mod wall;

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use logkv_log::state::ClockRecord;
use logkv_protocol::Timestamp;
use logkv_protocol::limits::MAX_REQUEST_ID_LEAD;
use logkv_runtime::Instant;

pub use self::bucket::{BucketClock, CLOCK_TOLERANCE, get_truncation_bound};
use self::recurrence::RecurrenceFilter;
pub use self::takeover::{ClockSources, SegmentTime};
use self::wall::WallClock;

/// A clock that is ahead loses at most one second in this many, which outweighs the 5% by which a
/// monotonic clock may be fast.
const SLEW_DIVISOR: u32 = 10;
/// The largest backward correction in progress. It takes longer than the interval between corrections.
const MAX_SLEW: Duration = Duration::from_millis(400);
/// A smaller difference is the noise of reading two clocks.
const MIN_CORRECTION: Duration = Duration::from_millis(1);
/// Each second for which a step persists adds this many to the size of the step that is followed.
const STEP_CONFIRMATION_FACTOR: u32 = 20;
/// A standby's origin is recorded this much too early, so that a drift makes it too late only slowly.
const ORIGIN_MARGIN: Duration = Duration::from_millis(10);
/// A standby's origin that is earlier by more than this is recorded again.
const MAX_ORIGIN_ERROR: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub struct CommitClock {
    pub bucket: BucketClock,
    wall: WallClock,
    recurrences: RecurrenceFilter,
    /// The time at the origin of the monotonic clock, once `slew` is lost. `record` has the same value.
    origin_time: Timestamp,
    /// What remained of a backward correction at `slew_instant`.
    slew: Duration,
    slew_instant: Instant,
    /// The largest forward step that is followed at once.
    max_step: Duration,
    /// From the detection of a larger step to the start of the last reading that confirmed it.
    step_interval: Option<Range<Instant>>,
    boot_id: String,
    pub record: ClockRecord,
}

impl CommitClock {
    pub fn get_time(&self, now: Instant) -> Timestamp {
        let slew = self.slew.saturating_sub((now - self.slew_instant) / SLEW_DIVISOR);
        self.origin_time + now.since_origin() + slew
    }

    /// Returns a lower bound on the time at the origin of the monotonic clock.
    pub fn get_origin_time(&self) -> Timestamp {
        self.origin_time
    }

    /// Like [`Self::get_origin_time`], but includes what remains of a backward correction at `now`.
    pub fn get_current_origin_time(&self, now: Instant) -> Timestamp {
        self.get_time(now) - now.since_origin()
    }

    /// Records the modification `time` of an object that was created during `interval`.
    pub fn record_reading(&mut self, time: Timestamp, interval: Range<Instant>) {
        if let Some(step_interval) = &mut self.step_interval {
            // A pause after the object's creation confirms nothing.
            step_interval.end = interval.start;
        }
        self.bucket.record_reading(time, interval);
    }

    /// Corrects the clock toward its target. Returns whether `record` changed. It must then be logged no
    /// later than the next commit.
    pub fn correct_time(&mut self, now: Instant, wall_time: Timestamp) -> bool {
        let time = self.get_time(now);
        self.wall.record_reading(now, wall_time);
        let possible_times = self.bucket.get_possible_times(now);
        let is_recurrence = self.recurrences.record_clock(&self.bucket, now, time, self.max_step)
            && !possible_times.contains(&wall_time);
        let is_wall_step = possible_times.contains(&time) && self.wall.has_stepped_recently(now);
        let target_time = match is_recurrence || is_wall_step {
            true => time,
            false => self.bucket.choose_time(now, wall_time, time),
        };
        let (step, slew) = (target_time - time, (time - target_time).min(MAX_SLEW));
        if slew < MAX_SLEW {
            self.recurrences.set_reference(now, target_time);
        }
        if step > self.get_max_step() {
            self.step_interval.get_or_insert(now..now);
            return false;
        }
        self.step_interval = None;
        let origin_time = time + step - slew - now.since_origin();
        if (origin_time - self.origin_time).max(self.origin_time - origin_time) < MIN_CORRECTION {
            return false;
        }
        self.record.add_step(target_time, step);
        self.record.lower_origins(self.origin_time - origin_time);
        self.record.set_origin(self.boot_id.clone(), origin_time);
        (self.origin_time, self.slew, self.slew_instant) = (origin_time, slew, now);
        true
    }

    /// Records that the time at the origin of the monotonic clock of `boot_id` is within `origin_times`.
    /// Returns whether `record` changed.
    pub fn record_standby_origin(
        &mut self,
        boot_id: String,
        origin_times: RangeInclusive<Timestamp>,
    ) -> bool {
        let valid_times = *origin_times.start() - MAX_ORIGIN_ERROR..=*origin_times.end();
        let recorded_time = self.record.find_origin(&boot_id);
        if boot_id == self.boot_id || recorded_time.is_some_and(|time| valid_times.contains(&time))
        {
            return false;
        }
        self.record.set_origin(boot_id, *origin_times.start() - ORIGIN_MARGIN);
        // The sequencer's own origin stays first.
        self.record.set_origin(self.boot_id.clone(), self.origin_time);
        true
    }

    /// Describes a difference between the clocks that is too large for a request ID.
    pub fn describe_offset(&self, now: Instant, wall_time: Timestamp) -> Option<String> {
        let (time, bucket_time) = (self.get_time(now), self.bucket.get_time(now));
        let earliest_time = bucket_time - MAX_REQUEST_ID_LEAD;
        let latest_time = bucket_time + self.bucket.uncertainty + MAX_REQUEST_ID_LEAD;
        if time < earliest_time {
            let step = bucket_time - time;
            let delay = step.saturating_sub(self.get_max_step()) / STEP_CONFIRMATION_FACTOR;
            let delay = delay.saturating_sub(
                self.step_interval.as_ref().map_or(Duration::ZERO, |interval| now - interval.end),
            );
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

    fn get_max_step(&self) -> Duration {
        let step_age = self.step_interval.as_ref().map(|interval| interval.end - interval.start);
        self.max_step.saturating_add(step_age.unwrap_or_default() * STEP_CONFIRMATION_FACTOR)
    }
}
