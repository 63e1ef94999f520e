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
pub(super) struct CommitClock {
    /// The bucket's clock had reached this time at `anchor_instant`.
    anchor_time: Timestamp,
    anchor_instant: Instant,
}

impl CommitClock {
    pub fn new(anchor_time: Timestamp, anchor_instant: Instant) -> Self {
        Self { anchor_time, anchor_instant }
    }

    /// Corrects the clock with the modification `time` of an object that was created during `interval`.
    /// A slow request says little, so the clock changes only as far as the reading contradicts it.
    pub fn record_reading(&mut self, time: Timestamp, interval: Range<Instant>) {
        let latest_time = time + (interval.end - interval.start) + BUCKET_CLOCK_RESOLUTION;
        let estimate = self.get_bucket_time(interval.end);
        let is_consistent = (time..latest_time).contains(&estimate);
        *self = Self::new(if is_consistent { estimate } else { time }, interval.end);
    }

    /// Returns the bucket's time, erring on the early side.
    pub fn get_bucket_time(&self, now: Instant) -> Timestamp {
        self.anchor_time + (now - self.anchor_instant)
    }

    /// Returns `wall_time`, limited to the margin around the bucket's time.
    pub fn get_time(&self, now: Instant, wall_time: Timestamp) -> Timestamp {
        let bucket_time = self.get_bucket_time(now);
        wall_time.clamp(bucket_time - BUCKET_CLOCK_MARGIN, bucket_time + BUCKET_CLOCK_MARGIN)
    }
}
