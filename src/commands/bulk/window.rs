//! Flow control for bulk writes.
//!
//! The window bounds the bytes in flight. With each round of prompt commits it grows to what the
//! observed rate would commit in [`MAX_BACKPRESSURE_DELAY`], and it halves with each round of slow ones.
//! A commit is slow under backpressure, over a tenant's limit and on a slow link, and in each case more
//! requests in flight would only be sent again or time out.

use std::time::Duration;

use logkv_protocol::limits::MAX_BACKPRESSURE_DELAY;

/// What a small batch counts as, which bounds the number of batches in flight. Twice as many keys
/// in flight outrun the indexer and cause backpressure (journal/bulk-commands.md).
const MIN_BATCH_BYTES: usize = 512 << 10;
const INITIAL_WINDOW_BYTES: usize = 4 << 20;
/// At a commit latency of 0.2 s, this allows 640,000 keys/s or 320 MiB/s.
const MAX_WINDOW_BYTES: usize = 64 << 20;
/// A very short latency shows little of the rate, since buffers and a tenant's burst absorb a round.
const MAX_GROWTH_FACTOR: f64 = 5.0;

pub struct SendWindow {
    /// Invariant: positive, so that an empty window is never full.
    size_bytes: usize,
    used_bytes: usize,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self { size_bytes: INITIAL_WINDOW_BYTES, used_bytes: 0 }
    }
}

impl SendWindow {
    pub fn is_full(&self) -> bool {
        self.used_bytes >= self.size_bytes
    }

    pub fn add_batch(&mut self, size_bytes: usize) {
        self.used_bytes += size_bytes.max(MIN_BATCH_BYTES);
    }

    /// Releases a batch that took `latency` to commit, retries included.
    pub fn remove_batch(&mut self, size_bytes: usize, latency: Duration) {
        let size_bytes = size_bytes.max(MIN_BATCH_BYTES);
        self.used_bytes -= size_bytes;
        self.size_bytes = if latency < MAX_BACKPRESSURE_DELAY {
            let factor = MAX_BACKPRESSURE_DELAY.div_duration_f64(latency).min(MAX_GROWTH_FACTOR);
            MAX_WINDOW_BYTES.min(self.size_bytes + (size_bytes as f64 * (factor - 1.0)) as usize)
        } else {
            MIN_BATCH_BYTES.max(self.size_bytes.saturating_sub(size_bytes / 2))
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the window, commits every batch after `latency_ms`, and returns their number.
    fn run_round(window: &mut SendWindow, latency_ms: u64) -> usize {
        let mut batch_count = 0;
        while !window.is_full() {
            window.add_batch(1);
            batch_count += 1;
        }
        (0..batch_count).for_each(|_| window.remove_batch(1, Duration::from_millis(latency_ms)));
        batch_count
    }

    #[test]
    fn window_grows_by_the_headroom_of_the_latency_and_halves_when_slow() {
        let window = &mut SendWindow::default();
        assert_eq!([500; 2].map(|latency| run_round(window, latency)), [8, 16]);
        let window = &mut SendWindow::default();
        assert_eq!([200, 0, 200].map(|latency| run_round(window, latency)), [8, 40, 128]);
        let slow_rounds = [3000; 9].map(|latency| run_round(window, latency));
        assert_eq!(slow_rounds, [128, 64, 32, 16, 8, 4, 2, 1, 1]);
    }
}
