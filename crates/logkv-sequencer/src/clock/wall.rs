//! Tells the steps of the host's wall clock from its drift. It does no I/O.

use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_protocol::limits::MAX_CLOCK_DRIFT_PERCENT;
use logkv_runtime::Instant;

use super::MIN_CORRECTION;

/// A step is ignored for this long. Following one that is then undone would delay every expiry.
const SETTLING_TIME: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub struct WallClock {
    last_instant: Instant,
    last_time: Timestamp,
    step_instant: Option<Instant>,
}

impl WallClock {
    pub fn new(now: Instant, time: Timestamp) -> Self {
        Self { last_instant: now, last_time: time, step_instant: None }
    }

    pub fn record_reading(&mut self, now: Instant, time: Timestamp) {
        let elapsed = now - self.last_instant;
        let expected_time = self.last_time + elapsed;
        let max_drift = elapsed.mul_f64(MAX_CLOCK_DRIFT_PERCENT as f64 / 100.0) + MIN_CORRECTION;
        if (time - expected_time).max(expected_time - time) > max_drift {
            self.step_instant = Some(now);
        }
        (self.last_instant, self.last_time) = (now, time);
    }

    pub fn has_stepped_recently(&self, now: Instant) -> bool {
        self.step_instant.is_some_and(|instant| now - instant < SETTLING_TIME)
    }
}
