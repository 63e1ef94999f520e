//! Round trips on the idle socket of a member's control connection.
//!
//! They show a partition that the relay hides, and whether a long delay through the relay is its own. If members left
//! their relays because the sequencer's link is congested, their packets would keep it congested.

use std::time::Duration;

use logkv_log::wire::Sender;
use logkv_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::state::LogClientState;

/// Without another cause, all members together check 100 sockets a second.
const INTERVAL_PER_NODE: Duration = Duration::from_millis(10);
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// A relay can have failed once a round trip through it takes this long. Its member's heartbeats then resume on their
/// own socket, before either side's silence timeout.
const MAX_RELAY_DELAY: Duration = Duration::from_millis(300);
/// The round trips of a congested link differ by less.
const FAILURE_RATIO: u32 = 4;

#[derive(Clone, Copy, Default)]
struct SocketCheck {
    start: Instant,
    round_trip: Duration,
}

impl SocketCheck {
    /// Returns whether the socket was much faster during a round trip of `relay_delay` that ends at `now`.
    fn shows_relay_failure(self, relay_delay: Duration, now: Instant) -> bool {
        relay_delay >= MAX_RELAY_DELAY.max(self.round_trip * FAILURE_RATIO)
            && now - self.start <= relay_delay
    }
}

#[derive(Default)]
pub(super) struct SocketChecks {
    last: Mutex<Option<SocketCheck>>,
    demand: Notify,
}

impl LogClientState {
    /// Returns whether to leave a relay with a round trip of `delay`. For a long one it also starts a check, by which a
    /// later call decides.
    pub(super) fn has_relay_failed(&self, delay: Duration) -> bool {
        let (checks, now) = (&self.relays.socket_checks, self.environment.get_instant());
        if delay >= MAX_RELAY_DELAY / 2 {
            checks.demand.notify_one();
        }
        checks.last.lock().is_some_and(|check| check.shows_relay_failure(delay, now))
    }

    /// Checks the socket of `sender`, and returns once it has not answered within the silence timeout.
    ///
    /// A member with such a socket could not catch up or change its relay, and would count for the sequencer's side of
    /// a partition. The loss of another node may be a sign of one, so it causes a check.
    pub(crate) async fn wait_for_socket_failure<T>(&self, sender: &Sender<T>) {
        let (environment, checks) = (&self.environment, &self.relays.socket_checks);
        let (mut views, count_nodes) =
            (self.view_changes.subscribe(), || self.view.load().nodes.len() as u32);
        loop {
            let node_count = count_nodes();
            let interval = (INTERVAL_PER_NODE * node_count).max(MIN_INTERVAL);
            let node_loss = async { drop(views.wait_for(|()| count_nodes() < node_count).await) };
            let is_demanded = tokio::select! {
                biased;
                () = checks.demand.notified() => true,
                () = node_loss => false,
                () = environment.sleep(interval) => false,
            };
            if !self.has_relays() || !is_demanded && sender.get_relay_id().is_none() {
                continue;
            }
            let start = environment.get_instant();
            if environment.timeout(self.get_silence_timeout(), sender.check_socket()).await.is_err()
            {
                return;
            }
            let round_trip = environment.get_instant() - start;
            *checks.last.lock() = Some(SocketCheck { start, round_trip });
            // On a congested link, the checks are then further apart.
            environment.sleep(round_trip).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relay_has_failed_only_if_the_socket_was_much_faster_meanwhile() {
        let from_ms = Duration::from_millis;
        let has_failed = |(start_ms, round_trip_ms, relay_delay_ms)| {
            let start = Instant::from_origin(from_ms(start_ms));
            SocketCheck { start, round_trip: from_ms(round_trip_ms) }
                .shows_relay_failure(from_ms(relay_delay_ms), Instant::from_origin(from_ms(5000)))
        };
        let cases =
            [(4900, 5, 300), (4900, 5, 299), (4000, 5, 300), (4500, 400, 700), (4500, 400, 1600)];
        assert_eq!(cases.map(has_failed), [true, false, false, false, true]);
    }
}
