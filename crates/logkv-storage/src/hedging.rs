//! When a request is slow enough to be sent again. It does no I/O (journal/commit-hedging.md).

use std::collections::VecDeque;
use std::time::Duration;

use logkv_runtime::Instant;

/// About two seconds of a busy log's uploads.
const SAMPLE_COUNT: usize = 256;
/// At most one operation in this many is hedged, whatever the bucket's latencies. A saturated link
/// raises the quantile, so duplicates do not keep it saturated.
const OPERATIONS_PER_HEDGE: usize = 25;
/// With this margin above the quantile, a bucket without a long tail sees almost no duplicates.
const QUANTILE_FACTOR: f64 = 1.1;
/// Until an operation has finished.
const INITIAL_DELAY: Duration = Duration::from_millis(500);
/// A thread can wait this long for a core, which no duplicate shortens.
pub(crate) const MIN_DELAY: Duration = Duration::from_millis(25);
/// A zonal bucket votes in slot order, so one slow request delays several commits, and a duplicate costs little.
pub(crate) const MIN_ZONAL_DELAY: Duration = Duration::from_millis(8);
/// The rate of a link that has proven none: 1 Mbit/s.
const MIN_BYTES_PER_S: f64 = 125e3;
const PROVEN_RATE_RETENTION: Duration = Duration::from_secs(10);

/// The latencies of the recent operations of one kind.
#[derive(Default)]
pub(crate) struct LatencyWindow {
    /// Oldest first.
    samples: VecDeque<Duration>,
    /// The same, shortest first.
    sorted_samples: Vec<Duration>,
}

impl LatencyWindow {
    pub fn record_latency(&mut self, latency: Duration) {
        let Self { samples, sorted_samples } = self;
        if samples.len() == SAMPLE_COUNT
            && let Some(oldest) = samples.pop_front()
        {
            sorted_samples.remove(sorted_samples.partition_point(|other| *other < oldest));
        }
        samples.push_back(latency);
        sorted_samples.insert(sorted_samples.partition_point(|other| *other < latency), latency);
    }

    pub fn get_hedge_delay(&self, min_delay: Duration) -> Duration {
        let sample_count = self.samples.len();
        let Some(quantile) =
            self.sorted_samples.iter().nth_back(sample_count / OPERATIONS_PER_HEDGE)
        else {
            return INITIAL_DELAY;
        };
        // The longest of a few samples is below the quantile.
        min_delay.max(quantile.mul_f64(QUANTILE_FACTOR + 2.0 / sample_count as f64))
    }
}

/// The highest rate of a recent upload, which is a lower bound on the link's.
///
/// The latency of small uploads says nothing of a large one's. If the link is its limit, each duplicate
/// delays it by its whole duration.
#[derive(Default)]
pub(crate) struct ProvenRate {
    bytes_per_s: f64,
    expiry: Instant,
}

impl ProvenRate {
    pub fn record_upload(&mut self, size_bytes: u64, start: Instant, end: Instant) {
        let bytes_per_s = size_bytes as f64 / (end - start).as_secs_f64();
        if bytes_per_s >= self.get_rate(end) {
            *self = Self { bytes_per_s, expiry: end + PROVEN_RATE_RETENTION };
        }
    }

    /// Returns the time within which the link is known to carry `size_bytes`.
    pub fn compute_transfer_time(&self, size_bytes: u64, now: Instant) -> Duration {
        Duration::from_secs_f64(size_bytes as f64 / self.get_rate(now).max(MIN_BYTES_PER_S))
    }

    fn get_rate(&self, now: Instant) -> f64 {
        if now < self.expiry { self.bytes_per_s } else { 0.0 }
    }
}
