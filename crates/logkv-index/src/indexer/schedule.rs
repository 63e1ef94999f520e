//! When the passes that erase deleted data run: every 1% of the retention, within limits.

use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_runtime::{Backoff, Instant};

use crate::IndexContext;

const INTERVAL_SHARE_OF_RETENTION: f64 = 0.01;
const MAX_INTERVAL: Duration = Duration::from_secs(6 * 3600);
/// Each attempt reads the description of every window.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

/// One pass in each period of the wall clock. A timer would start again whenever the task does, and
/// might then never fire.
pub struct PassSchedule {
    phase: f64,
    /// The start of the last pass, or of the schedule.
    last_time: Timestamp,
    /// Set after a pass has failed.
    retry_instant: Option<Instant>,
    backoff: Backoff,
}

impl PassSchedule {
    /// Starts in the current period. `phase` offsets the periods by that share of their length.
    pub fn new(context: &IndexContext, phase: f64) -> Self {
        let last_time = context.environment.get_wall_time().into();
        let backoff = Backoff::new(context.config.deletion_delay, MAX_RETRY_DELAY);
        Self { phase, last_time, retry_instant: None, backoff }
    }

    /// Returns whether a pass is due, and if so records its start.
    pub fn start_due_pass(&mut self, context: &IndexContext, retention: Duration) -> bool {
        let interval = retention.mul_f64(INTERVAL_SHARE_OF_RETENTION).min(MAX_INTERVAL);
        let interval = interval.max(2 * context.config.deletion_delay);
        let get_period = |time: Timestamp| {
            u128::from((time + interval.mul_f64(self.phase)).0) / interval.as_micros().max(1)
        };
        let now = context.environment.get_wall_time().into();
        let is_due = get_period(now) != get_period(self.last_time)
            || self.retry_instant.is_some_and(|retry| retry <= context.environment.get_instant());
        if is_due {
            (self.last_time, self.retry_instant) = (now, None);
        }
        is_due
    }

    /// Schedules another attempt unless `is_success`.
    pub fn complete_pass(&mut self, context: &IndexContext, is_success: bool) {
        let environment = &context.environment;
        if is_success {
            self.backoff.reset();
        } else {
            let delay = self.backoff.take_delay(environment);
            self.retry_instant = Some(environment.get_instant() + delay);
        }
    }
}
