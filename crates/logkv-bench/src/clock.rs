//! The monotonic clock of a run.

use std::time::{Duration, Instant};

pub const SECOND_US: u64 = 1_000_000;

/// Counts microseconds from its creation. Every thread has a copy.
#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn get_time_us(self) -> u64 {
        convert_to_us(self.0.elapsed())
    }

    pub async fn sleep_until(self, time_us: u64) {
        tokio::time::sleep_until((self.0 + Duration::from_micros(time_us)).into()).await;
    }
}

pub fn convert_to_us(duration: Duration) -> u64 {
    duration.as_secs().saturating_mul(SECOND_US).saturating_add(duration.subsec_micros().into())
}
