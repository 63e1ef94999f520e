//! The latency of a device's foreground reads. It paces the background and estimates a queue's delay, but never
//! limits the foreground: a late thread or a slow device looks the same as a queue (journal/disk-depth.md).

use std::time::Duration;

/// A read is slow above twice the latency of the idle device, plus this.
const CONGESTION_MARGIN: Duration = Duration::from_micros(300);
const CONGESTION_READ_COUNT: usize = 4;
const ROUND_READ_COUNT: usize = 32;
/// This many reads in flight cause no queue in a device.
const MAX_SHALLOW_READ_COUNT: f64 = 8.0;
/// The weight of each round in the moving averages.
const ROUND_WEIGHT: f64 = 1.0 / 16.0;

pub(super) struct LatencyMeter {
    /// The latency of the device without a queue.
    idle_latency_s: f64,
    mean_latency_s: f64,
    /// The number of consecutive slow reads, up to the last one.
    slow_read_count: usize,
    /// Those of the current round.
    latencies: Vec<Duration>,
    /// Whether this process had too few reads in flight during the round to cause a queue.
    is_round_shallow: bool,
}

impl Default for LatencyMeter {
    fn default() -> Self {
        Self {
            idle_latency_s: f64::INFINITY,
            mean_latency_s: 1e-3,
            slow_read_count: 0,
            latencies: Vec::new(),
            is_round_shallow: true,
        }
    }
}

impl LatencyMeter {
    pub fn get_mean_latency_s(&self) -> f64 {
        self.mean_latency_s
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
        self.is_round_shallow &= read_count <= MAX_SHALLOW_READ_COUNT;
        if self.latencies.len() == ROUND_READ_COUNT {
            self.finish_round();
        }
    }

    fn finish_round(&mut self) {
        let mean_s =
            self.latencies.iter().sum::<Duration>().as_secs_f64() / ROUND_READ_COUNT as f64;
        self.mean_latency_s += (mean_s - self.mean_latency_s) * ROUND_WEIGHT;
        // A busy thread notices some completions late. The lower quartile shows the device's own queue.
        let latency_s = self.latencies.select_nth_unstable(ROUND_READ_COUNT / 4).1.as_secs_f64();
        self.idle_latency_s = self.idle_latency_s.min(latency_s);
        if self.is_round_shallow {
            self.idle_latency_s += (latency_s - self.idle_latency_s) * ROUND_WEIGHT;
        }
        self.is_round_shallow = true;
        self.latencies.clear();
    }
}
