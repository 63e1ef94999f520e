//! Tells a lasting excess of requests from a burst or a stall, after which a retry is useful.

use std::time::Duration;

use crate::Instant;

const INTERVAL: Duration = Duration::from_millis(100);
/// Exceeds the time in which a node whose disk has become slow loses its reads to a peer.
const OVERLOAD_INTERVAL_COUNT: u32 = 12;
const RECOVERY_INTERVAL_COUNT: u32 = 5;
/// The retries of fewer refusals in an interval cost little, and let a client with a few large reads continue.
const MIN_REFUSAL_COUNT: u64 = 10;

#[derive(Default)]
pub(super) struct OverloadMeter {
    interval_start: Instant,
    /// Of the current interval.
    pub refused_request_count: u64,
    pub has_served_item: bool,
    /// Rises with each interval that has served items and refused requests, and falls with each other one.
    interval_count: u32,
}

impl OverloadMeter {
    pub fn advance_time(&mut self, now: Instant) {
        let elapsed = now - self.interval_start;
        if elapsed < INTERVAL {
            return;
        }
        let is_excess = self.has_served_item && self.refused_request_count >= MIN_REFUSAL_COUNT;
        let other_count = elapsed.div_duration_f64(INTERVAL) as u32 - u32::from(is_excess);
        let interval_count = (self.interval_count + u32::from(is_excess))
            .min(OVERLOAD_INTERVAL_COUNT + RECOVERY_INTERVAL_COUNT)
            .saturating_sub(other_count);
        *self = Self { interval_start: now, interval_count, ..Self::default() };
    }

    pub fn is_overloaded(&self) -> bool {
        self.interval_count >= OVERLOAD_INTERVAL_COUNT
    }
}
