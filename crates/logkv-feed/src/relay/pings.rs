//! The round trip of a link or a trunk. It does no I/O.

use std::collections::VecDeque;
use std::time::Duration;

use logkv_runtime::Instant;

#[derive(Default)]
pub(super) struct Pings {
    /// When each unanswered ping was sent.
    send_instants: VecDeque<Instant>,
    last_round_trip: Duration,
}

impl Pings {
    pub fn record_ping(&mut self, now: Instant) {
        self.send_instants.push_back(now);
    }

    pub fn record_pong(&mut self, now: Instant) {
        if let Some(instant) = self.send_instants.pop_front() {
            self.last_round_trip = now - instant;
        }
    }

    /// Returns the last round trip, or the age of an unanswered ping if that is longer.
    pub fn get_delay(&self, now: Instant) -> Duration {
        self.last_round_trip.max(now - *self.send_instants.front().unwrap_or(&now))
    }
}
