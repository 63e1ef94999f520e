//! How long one node takes to begin answering a batch of reads. It does no I/O.
//!
//! Any response to a batch ends the wait of that batch and of all earlier ones. So the delay includes the
//! queues of the network and the node, but not a read that misses the cache while others are answered.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use logkv_runtime::Instant;

/// The weight of a new sample in the mean is the inverse of this.
const AVERAGED_SAMPLE_COUNT: u64 = 8;
/// An older mean is ignored, since a node that gets no reads cannot correct it.
const MEAN_LIFETIME_US: u64 = 1_000_000;
const NOT_WAITING: u64 = u64::MAX;

/// What a node's pipeline driver publishes to the threads that route requests.
pub(crate) struct ReadDelay {
    /// When the oldest unanswered batch was sent, or [`NOT_WAITING`].
    wait_start_us: AtomicU64,
    mean_us: AtomicU64,
    /// `u64::MAX` until the first sample.
    min_us: AtomicU64,
    sample_time_us: AtomicU64,
}

impl Default for ReadDelay {
    fn default() -> Self {
        let (mean_us, sample_time_us) = Default::default();
        Self { wait_start_us: NOT_WAITING.into(), min_us: u64::MAX.into(), mean_us, sample_time_us }
    }
}

impl ReadDelay {
    /// Returns the age of the oldest unanswered batch.
    pub fn get_current_wait(&self, now: Instant) -> Duration {
        Duration::from_micros(convert_to_us(now).saturating_sub(self.wait_start_us.load(Relaxed)))
    }

    /// Returns the delay to expect for a batch that is sent `now`.
    pub fn estimate_delay(&self, now: Instant) -> Duration {
        let is_recent = convert_to_us(now) < self.sample_time_us.load(Relaxed) + MEAN_LIFETIME_US;
        let mean_us = if is_recent { self.mean_us.load(Relaxed) } else { 0 };
        self.get_current_wait(now).max(Duration::from_micros(mean_us))
    }

    /// Returns the shortest delay so far, which is about the network's round trip.
    pub fn get_min_delay(&self) -> Option<Duration> {
        let min_us = self.min_us.load(Relaxed);
        (min_us < u64::MAX).then(|| Duration::from_micros(min_us))
    }

    fn record_sample(&self, send_time_us: u64, now_us: u64) {
        let (sample_us, mean_us) =
            (now_us.saturating_sub(send_time_us), self.mean_us.load(Relaxed));
        let sum_us = mean_us * (AVERAGED_SAMPLE_COUNT - 1) + sample_us;
        self.mean_us.store(sum_us / AVERAGED_SAMPLE_COUNT, Relaxed);
        self.min_us.fetch_min(sample_us, Relaxed);
        self.sample_time_us.store(now_us, Relaxed);
    }
}

/// The batches with latest reads that no response has reached, oldest first. Each is the sequence
/// number of its first request, and its send time.
#[derive(Default)]
pub(crate) struct UnansweredBatches(VecDeque<(u32, u64)>);

impl UnansweredBatches {
    /// Counts the time until the first response of a new connection as a wait.
    pub fn record_connection(&mut self, delay: &ReadDelay, now: Instant) {
        self.0.clear();
        delay.wait_start_us.store(convert_to_us(now), Relaxed);
    }

    pub fn record_batch(&mut self, delay: &ReadDelay, first_sequence: u32, now: Instant) {
        self.0.push_back((first_sequence, convert_to_us(now)));
        delay.wait_start_us.fetch_min(convert_to_us(now), Relaxed);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Records one message, with responses to the requests with `sequences`. Returns the wait of the newest batch
    /// that it is the first to reach.
    pub fn record_responses(
        &mut self,
        delay: &ReadDelay,
        sequences: impl Iterator<Item = u32>,
        now: Instant,
    ) -> Option<Duration> {
        let mut newest_send_time_us = None;
        for sequence in sequences {
            let is_reached =
                |(first, _): &mut (u32, u64)| sequence.wrapping_sub(*first) as i32 >= 0;
            while let Some((_, send_time_us)) = self.0.pop_front_if(is_reached) {
                newest_send_time_us = Some(send_time_us);
            }
        }
        if let Some(send_time_us) = newest_send_time_us {
            delay.record_sample(send_time_us, convert_to_us(now));
        }
        delay.wait_start_us.store(self.0.front().map_or(NOT_WAITING, |batch| batch.1), Relaxed);
        newest_send_time_us
            .map(|time_us| now - Instant::from_origin(Duration::from_micros(time_us)))
    }

    /// Removes the batches, whose requests have all timed out or moved to another node.
    pub fn abandon_batches(&mut self, delay: &ReadDelay) {
        if !self.0.is_empty() {
            self.0.clear();
            delay.wait_start_us.store(NOT_WAITING, Relaxed);
        }
    }
}

fn convert_to_us(instant: Instant) -> u64 {
    instant.since_origin().as_micros() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_instant(time_ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(time_ms))
    }

    #[test]
    fn response_ends_the_wait_of_its_batch_and_of_earlier_ones_across_a_wraparound() {
        let (delay, mut batches) = (ReadDelay::default(), UnansweredBatches::default());
        for (first_sequence, time_ms) in [(u32::MAX - 10, 0), (u32::MAX, 10), (10, 20)] {
            batches.record_batch(&delay, first_sequence, create_instant(time_ms));
        }
        let now = create_instant(50);
        assert_eq!(delay.get_current_wait(now).as_millis(), 50);
        batches.record_responses(&delay, [3].into_iter(), now);
        assert_eq!(delay.get_current_wait(now).as_millis(), 30);
        assert_eq!(delay.get_min_delay(), Some(Duration::from_millis(40)));
        batches.abandon_batches(&delay);
        assert_eq!(delay.estimate_delay(now).as_millis(), 5);
        assert_eq!(delay.estimate_delay(create_instant(1050)), Duration::ZERO);
    }
}
