//! The number of reads that one process keeps in a device. It does no I/O.
//!
//! More than the device serves at once only wait inside it, where no tenant can overtake another. So after each
//! round of reads, the depth moves toward `depth × target / latency + QUEUED_READ_COUNT`, as in FAST TCP. All
//! processes on a device see the same latency, so their depths converge on equal shares.

use std::time::Duration;

/// Three processes with this many get 89% of a local disk's rate.
const MIN_DEPTH: f64 = 16.0;
/// 256,000 reads a second at 1 ms each.
pub(super) const MAX_DEPTH: usize = 256;
const QUEUED_READ_COUNT: f64 = 8.0;
/// The target is twice the latency of the idle device, plus this.
const TARGET_MARGIN: Duration = Duration::from_micros(700);
/// The same for the latency above which the device is congested.
const CONGESTION_MARGIN: Duration = Duration::from_micros(300);
const CONGESTION_READ_COUNT: usize = 4;
const MIN_ROUND_READS: usize = 32;
/// The weight of each round in the moving averages.
const ROUND_WEIGHT: f64 = 1.0 / 16.0;

pub(super) struct DepthController {
    depth: f64,
    /// The latency of the device without a queue.
    idle_latency_s: f64,
    mean_latency_s: f64,
    /// The last reads that were all above the latency of a congested device.
    slow_read_count: usize,
    /// Those of the current round.
    latencies: Vec<Duration>,
    /// Whether this process had too few reads in flight during the round to cause a queue.
    is_round_shallow: bool,
}

impl Default for DepthController {
    fn default() -> Self {
        Self {
            depth: 2.0 * MIN_DEPTH,
            idle_latency_s: f64::INFINITY,
            mean_latency_s: 1e-3,
            slow_read_count: 0,
            latencies: Vec::new(),
            is_round_shallow: true,
        }
    }
}

impl DepthController {
    pub fn get_depth(&self) -> f64 {
        self.depth
    }

    /// Returns the reads that complete in a second while the whole depth is in use.
    pub fn get_read_rate(&self) -> f64 {
        self.depth / self.mean_latency_s
    }

    /// Returns whether the last reads have waited in the device.
    pub fn is_congested(&self) -> bool {
        self.slow_read_count >= CONGESTION_READ_COUNT
    }

    /// Records a read that has completed while `read_count` were in flight.
    pub fn record_latency(&mut self, latency: Duration, read_count: f64) {
        let is_slow =
            latency.as_secs_f64() > 2.0 * self.idle_latency_s + CONGESTION_MARGIN.as_secs_f64();
        self.slow_read_count = if is_slow { self.slow_read_count + 1 } else { 0 };
        self.latencies.push(latency);
        self.is_round_shallow &= read_count <= QUEUED_READ_COUNT;
        if self.latencies.len() >= MIN_ROUND_READS.max(read_count as usize) {
            self.finish_round();
        }
    }

    fn finish_round(&mut self) {
        let read_count = self.latencies.len();
        let mean_s = self.latencies.iter().sum::<Duration>().as_secs_f64() / read_count as f64;
        self.mean_latency_s += (mean_s - self.mean_latency_s) * ROUND_WEIGHT;
        // A busy thread notices some completions late. The lower quartile shows the device's own queue.
        let latency_s = self.latencies.select_nth_unstable(read_count / 4).1.as_secs_f64();
        self.idle_latency_s = self.idle_latency_s.min(latency_s);
        if self.is_round_shallow {
            self.idle_latency_s += (latency_s - self.idle_latency_s) * ROUND_WEIGHT;
        }
        let target_s = 2.0 * self.idle_latency_s + TARGET_MARGIN.as_secs_f64();
        let goal = self.depth * (target_s / latency_s).min(2.0) + QUEUED_READ_COUNT;
        self.depth = self.depth.midpoint(goal).clamp(MIN_DEPTH, MAX_DEPTH as f64);
        self.is_round_shallow = true;
        self.latencies.clear();
    }
}
