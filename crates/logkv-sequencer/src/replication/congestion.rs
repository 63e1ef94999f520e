//! Whether a feed's connection has room for the bytes of slices. It does no I/O.
//!
//! A write that its node has not shared costs the sequencer's link once for each replica. If that fills the link, the
//! marks and manifests queue behind the bytes, and the uploads slow down. So a connection whose ping is late carries
//! only orders and references, and its node fetches the slices from the segment servers (journal/catch-up.md).

use std::time::Duration;

use logkv_runtime::Instant;

/// Several times what a fetch takes. It is also the least time between two pings.
const MAX_DELAY: Duration = Duration::from_millis(250);
/// The bytes resume this long after the delay has ended. They then flow for up to twice [`MAX_DELAY`] before the next
/// ping is late, so a link that stays full is mostly without them.
const RECOVERY_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Congestion {
    /// The number of the last ping that measures the delay, counted from 1, and when it was sent.
    ping: Option<(u64, Instant)>,
    end: Instant,
}

impl Congestion {
    /// Returns whether bytes must be omitted at `now`, when the node has answered `answered_count` pings.
    pub fn is_congested(&mut self, answered_count: u64, now: Instant) -> bool {
        if let Some((number, instant)) = self.ping
            && answered_count < number
            && now - instant > MAX_DELAY
        {
            self.end = now + RECOVERY_TIME;
        }
        now < self.end
    }

    /// Returns whether a ping with `number` must be sent now.
    pub fn start_ping(&mut self, number: u64, answered_count: u64, now: Instant) -> bool {
        let is_due = self
            .ping
            .is_none_or(|(last, instant)| last <= answered_count && now - instant >= MAX_DELAY);
        if is_due {
            self.ping = Some((number, now));
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_ping_stops_the_bytes_for_the_recovery_time() {
        let get_instant = |time_ms| Instant::from_origin(Duration::from_millis(time_ms));
        let mut congestion = Congestion::default();
        let pings = [(1, 0, 0), (2, 1, 100), (2, 1, 1000), (3, 1, 2000)];
        let is_sent = pings.map(|(number, answered_count, time_ms)| {
            congestion.start_ping(number, answered_count, get_instant(time_ms))
        });
        assert_eq!(is_sent, [true, false, true, false]);
        let is_congested = [(1, 1200), (1, 1400), (2, 4300), (2, 4400)]
            .map(|(count, time_ms)| congestion.is_congested(count, get_instant(time_ms)));
        assert_eq!(is_congested, [false, true, true, false]);
    }
}
