//! The spacing of small messages between the sequencer and its nodes. It does no I/O.
//!
//! A link or a processor carries a limited number of packets a second, however small they are, and
//! hundreds of nodes can exceed it. The queue that then forms lengthens the round trip of heartbeats.
//! So barriers, writes, acknowledgements and feed updates each wait for a multiple of that queue delay,
//! and share fewer packets (journal/sequencer-link.md).

use std::time::Duration;

use logkv_runtime::Instant;

use crate::feed::MIN_MESSAGE_INTERVAL;

/// The queue delay is the mean of the samples of this long.
const WINDOW: Duration = Duration::from_millis(250);
/// Threads that wait for a core cause this much delay on a link that is not full.
const TOLERATED_DELAY: Duration = Duration::from_millis(2);
/// Bounds the weight of one paused node or one retransmission.
const MAX_SAMPLE: Duration = Duration::from_millis(100);
/// The message interval for each unit of delay beyond [`TOLERATED_DELAY`].
const GAIN: u32 = 8;
/// Samples are up to a second old, so a faster decrease would refill the queue before it is noticed.
const DECREASE_FACTOR: f64 = 0.95;
/// All nodes together may always send one message of each kind in this time. A queue that remains at
/// that rate consists of bulk data, and spacing would only add latency.
const MAX_GAP: Duration = Duration::from_micros(200);

pub struct MessageRate {
    min_gap: Duration,
    interval: Duration,
    window_start: Instant,
    delay_sum: Duration,
    sample_count: u32,
}

impl MessageRate {
    pub fn new(max_messages_per_s: u32) -> Self {
        let (interval, window_start, delay_sum, sample_count) = Default::default();
        let min_gap = Duration::from_secs(1) / max_messages_per_s;
        Self { min_gap, interval, window_start, delay_sum, sample_count }
    }

    /// Records by how much a heartbeat's round trip exceeded its connection's shortest.
    pub fn record_delay(&mut self, queue_delay: Duration, node_count: usize, now: Instant) {
        self.delay_sum += queue_delay.min(MAX_SAMPLE);
        self.sample_count += 1;
        if now - self.window_start < WINDOW {
            return;
        }
        let target = (self.delay_sum / self.sample_count).saturating_sub(TOLERATED_DELAY) * GAIN;
        let [min, max] = [self.min_gap, MAX_GAP].map(|gap| gap * node_count as u32);
        self.interval = target.max(self.interval.mul_f64(DECREASE_FACTOR)).min(max).max(min);
        (self.window_start, self.delay_sum, self.sample_count) = (now, Duration::ZERO, 0);
    }

    /// Returns the least time between two messages of one kind, to or from one node.
    pub fn get_interval(&self) -> Duration {
        if self.interval < MIN_MESSAGE_INTERVAL { Duration::ZERO } else { self.interval }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs nodes that each offer 100 messages a second over a link with a queue of up to 1 s, and whose
    /// samples arrive 1 s late. Returns the last interval and the longest delay after the first 10 s.
    fn simulate_link(node_count: usize, get_capacity_per_s: fn(usize) -> f64) -> (u128, u128) {
        const STEP: Duration = Duration::from_millis(10);
        let (mut rate, mut delays_s) = (MessageRate::new(200_000), vec![0.0; 100]);
        for step in 0..6000 {
            let offered_per_s = node_count as f64 / rate.get_interval().max(STEP).as_secs_f64();
            let growth_s = (offered_per_s / get_capacity_per_s(step) - 1.0) * STEP.as_secs_f64();
            delays_s.push((delays_s[step + 99] + growth_s).clamp(0.0, 1.0));
            let now = Instant::from_origin(STEP * step as u32);
            rate.record_delay(Duration::from_secs_f64(delays_s[step]), node_count, now);
        }
        let max_delay_s = delays_s[1000..].iter().copied().fold(0.0, f64::max);
        (rate.get_interval().as_millis(), Duration::from_secs_f64(max_delay_s).as_millis())
    }

    #[test]
    fn interval_keeps_the_queue_of_a_slow_link_far_below_the_silence_timeout() {
        let (interval_ms, max_delay_ms) = simulate_link(500, |_| 8000.0);
        assert!(interval_ms >= 40 && max_delay_ms < 400, "{interval_ms} ms, {max_delay_ms} ms");
    }

    #[test]
    fn interval_returns_to_its_minimum_once_the_link_is_fast() {
        assert_eq!(simulate_link(500, |step| if step < 500 { 8000.0 } else { 1e6 }), (2, 0));
    }

    #[test]
    fn few_nodes_are_never_paced() {
        assert_eq!(simulate_link(4, |_| 100.0).0, 0);
    }
}
