//! Exponential backoff with jitter.

use std::time::Duration;

use crate::Environment;

/// The delays of one retry loop. Each is uniform between half and all of a limit that doubles.
#[derive(Clone, Debug)]
pub struct Backoff {
    initial_delay: Duration,
    max_delay: Duration,
    delay_limit: Duration,
}

impl Backoff {
    /// Starts the limit at `initial_delay` and stops doubling it at `max_delay`.
    pub const fn new(initial_delay: Duration, max_delay: Duration) -> Self {
        Self { initial_delay, max_delay, delay_limit: initial_delay }
    }

    /// Returns the next delay and doubles the limit.
    pub fn take_delay(&mut self, environment: &Environment) -> Duration {
        let delay = self.delay_limit.mul_f64(0.5 + environment.get_random_fraction() / 2.0);
        self.delay_limit = self.delay_limit.saturating_mul(2).min(self.max_delay);
        delay
    }

    /// Sleeps for the next delay.
    pub async fn wait_for_delay(&mut self, environment: &Environment) {
        environment.sleep(self.take_delay(environment)).await;
    }

    /// Returns to the initial delay, after a success.
    pub fn reset(&mut self) {
        self.delay_limit = self.initial_delay;
    }
}
