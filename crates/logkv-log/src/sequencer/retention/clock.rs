//! The clock that commit times and the retention floor come from.
//!
//! The host's wall clock may jump, and a jump forward would expire history. So it is trusted only
//! within a margin of the bucket's clock, which is read from the modification time of a new object and
//! extrapolated on the monotonic clock.

use std::ops::Range;
use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_runtime::Instant;

/// The bucket truncates times to seconds, and stamps an object before its PUT returns.
const BUCKET_CLOCK_MARGIN: Duration = Duration::from_secs(2);
const BUCKET_CLOCK_RESOLUTION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct CommitClock {
    /// The bucket's clock had reached this time at `anchor_instant`.
    anchor_time: Timestamp,
    anchor_instant: Instant,
    /// How far the bucket's clock may be ahead of that, which is long if the process was paused.
    uncertainty: Duration,
}

impl CommitClock {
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
        let estimate = self.get_bucket_time(interval.end);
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
    pub fn get_bucket_time(&self, now: Instant) -> Timestamp {
        self.anchor_time + (now - self.anchor_instant)
    }

    /// Returns `wall_time`, limited to the margin around the bucket's time.
    pub fn get_time(&self, now: Instant, wall_time: Timestamp) -> Timestamp {
        let bucket_time = self.get_bucket_time(now);
        // A commit time that is too early would let the transaction expire too early.
        let latest_time = bucket_time + self.uncertainty + BUCKET_CLOCK_MARGIN;
        wall_time.clamp(bucket_time - BUCKET_CLOCK_MARGIN, latest_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_during_a_reading_does_not_hold_commit_times_back() {
        let get_instant = |seconds| Instant::from_origin(Duration::from_secs(seconds));
        let get_time = |seconds: u64| Timestamp(0) + Duration::from_secs(1000 + seconds);
        let mut clock = CommitClock::new(get_time(0), get_instant(0)..get_instant(30));
        assert_eq!(clock.get_time(get_instant(30), get_time(30)), get_time(30));
        assert_eq!(clock.get_bucket_time(get_instant(30)), get_time(0));
        clock.record_reading(get_time(31), get_instant(31)..get_instant(31));
        assert_eq!(clock.get_time(get_instant(31), get_time(500)), get_time(33));
    }
}
