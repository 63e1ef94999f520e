//! An estimate of the bucket's clock. It does no I/O.
//!
//! The clock is read from the modification time of a new object, and extrapolated on the monotonic clock.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_runtime::Instant;

/// The bucket truncates times to seconds.
const BUCKET_CLOCK_RESOLUTION: Duration = Duration::from_secs(1);
/// Clocks that differ by no more than this agree.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(2);

/// Returns by how much the modification `time` may precede the creation of its object.
pub fn get_truncation_bound(time: Timestamp) -> Duration {
    let is_truncated = time.0.is_multiple_of(BUCKET_CLOCK_RESOLUTION.as_micros() as u64);
    if is_truncated { BUCKET_CLOCK_RESOLUTION } else { Duration::from_millis(1) }
}

#[derive(Clone, Copy, Debug)]
pub struct BucketClock {
    /// The bucket's clock had reached this time at `anchor_instant`.
    anchor_time: Timestamp,
    anchor_instant: Instant,
    /// How far the bucket's clock may be ahead of that, which is long if the process was paused.
    pub uncertainty: Duration,
}

impl BucketClock {
    /// Starts from the modification `time` of an object that was created during `interval`.
    pub fn new(time: Timestamp, interval: Range<Instant>) -> Self {
        Self {
            anchor_time: time,
            anchor_instant: interval.end,
            uncertainty: interval.end - interval.start,
        }
    }

    /// Corrects the clock with the modification `time` of an object that was created during `interval`.
    /// A slow request says little, so the clock changes only as far as the reading contradicts it.
    pub fn record_reading(&mut self, time: Timestamp, interval: Range<Instant>) {
        let latest_time = time + (interval.end - interval.start) + BUCKET_CLOCK_RESOLUTION;
        let estimate = self.get_time(interval.end);
        let is_consistent = (time..latest_time).contains(&estimate);
        *self = if is_consistent {
            let uncertainty =
                self.uncertainty.min(latest_time - BUCKET_CLOCK_RESOLUTION - estimate);
            Self { anchor_time: estimate, anchor_instant: interval.end, uncertainty }
        } else {
            Self::new(time, interval)
        };
    }

    /// Returns the bucket's time, erring on the early side.
    pub fn get_time(&self, now: Instant) -> Timestamp {
        self.anchor_time + (now - self.anchor_instant)
    }

    /// Returns the times that the readings do not contradict.
    pub fn get_possible_times(&self, now: Instant) -> RangeInclusive<Timestamp> {
        let time = self.get_time(now);
        time - CLOCK_TOLERANCE..=time + self.uncertainty + BUCKET_CLOCK_RESOLUTION + CLOCK_TOLERANCE
    }

    /// Returns whether the readings were too slow to confirm any time.
    pub fn is_inconclusive(&self) -> bool {
        self.uncertainty > CLOCK_TOLERANCE
    }

    /// Returns `wall_time` if the readings confirm it, or else `current_time` unless they contradict it,
    /// or else the bucket's time. The second range is wider, so that jitter causes no corrections.
    pub fn choose_time(
        &self,
        now: Instant,
        wall_time: Timestamp,
        current_time: Timestamp,
    ) -> Timestamp {
        if self.confirms_time(now, wall_time) {
            wall_time
        } else if self.get_possible_times(now).contains(&current_time) {
            current_time
        } else {
            self.get_time(now)
        }
    }

    fn confirms_time(&self, now: Instant, time: Timestamp) -> bool {
        let earliest_time = self.get_time(now) - BUCKET_CLOCK_RESOLUTION;
        let latest_time = self.get_time(now) + self.uncertainty + CLOCK_TOLERANCE;
        !self.is_inconclusive() && (earliest_time..=latest_time).contains(&time)
    }
}
