//! Recognizes the recurrence of an error of the bucket's clock. It does no I/O.
//!
//! Each error that the commit clock follows and then undoes delays every expiry by its size. A *deviation* of the
//! bucket's clock from the monotonic one is known to be an error once it ends, since a stop of the monotonic clock
//! is never undone. See journal/bugs/NC4-bucket-clock-jitter.md.

use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_runtime::Instant;

use super::{BucketClock, CLOCK_TOLERANCE};

/// A longer deviation is taken for a permanent step.
const MAX_DEVIATION_DURATION: Duration = Duration::from_secs(300);
/// An error is forgotten this long after the last one has ended.
const MAX_ERROR_INTERVAL: Duration = Duration::from_secs(3600);
/// A recurrence may last this many times as long as the longest error.
const DURATION_FACTOR: u32 = 2;

#[derive(Clone, Copy, Debug)]
struct Deviation {
    start: Instant,
    size: Duration,
}

/// The maxima of the deviations that have ended.
#[derive(Clone, Copy, Debug, Default)]
struct KnownErrors {
    size: Duration,
    duration: Duration,
    end: Instant,
}

#[derive(Debug)]
pub struct RecurrenceFilter {
    /// The time at the origin of the monotonic clock, from before `deviation`.
    reference_time: Timestamp,
    deviation: Option<Deviation>,
    errors: Option<KnownErrors>,
}

impl RecurrenceFilter {
    pub fn new(now: Instant, time: Timestamp) -> Self {
        Self { reference_time: time - now.since_origin(), deviation: None, errors: None }
    }

    /// Measures later deviations from `time`, unless one is in progress.
    pub fn set_reference(&mut self, now: Instant, time: Timestamp) {
        if self.deviation.is_none() {
            self.reference_time = time - now.since_origin();
        }
    }

    /// Returns whether `bucket` deviates by at most `max_size`, and no more than in its recent errors. After a
    /// permanent step, `commit_time` becomes the reference.
    pub fn record_clock(
        &mut self,
        bucket: &BucketClock,
        now: Instant,
        commit_time: Timestamp,
        max_size: Duration,
    ) -> bool {
        self.errors.take_if(|errors| now - errors.end > MAX_ERROR_INTERVAL);
        if self.deviation.is_some_and(|deviation| now - deviation.start > MAX_DEVIATION_DURATION) {
            *self = Self::new(now, commit_time);
        }
        let (time, bucket_time) = (self.reference_time + now.since_origin(), bucket.get_time(now));
        if bucket.get_possible_times(now).contains(&time) {
            if let Some(Deviation { start, size }) =
                self.deviation.take_if(|_| !bucket.is_inconclusive())
            {
                let errors = self.errors.unwrap_or_default();
                let (size, duration) = (errors.size.max(size), errors.duration.max(now - start));
                self.errors = Some(KnownErrors { size, duration, end: now });
            }
            return false;
        }
        let deviation =
            self.deviation.get_or_insert(Deviation { start: now, size: Duration::ZERO });
        deviation.size = deviation.size.max(bucket_time - time).max(time - bucket_time);
        self.errors.is_some_and(|errors| {
            deviation.size <= max_size.min(errors.size + CLOCK_TOLERANCE)
                && now - deviation.start <= errors.duration * DURATION_FACTOR
        })
    }
}
