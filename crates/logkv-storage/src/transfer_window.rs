//! The limit on the bytes of bulk transfers in flight in one direction, which follows the rate at which they end.
//!
//! Transfers share the link, and accumulate at the slowest of the bucket's servers. With too many at once
//! each times out, and its repetition transfers the same bytes again (journal/two-billion-keys.md).

use std::pin::pin;
use std::time::Duration;

use logkv_runtime::{Environment, Instant};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::client::TRANSFER_BYTES_PER_S;

/// Holds the largest layer file.
const MIN_BYTES: usize = 32 << 20;
const INITIAL_BYTES: usize = 128 << 20;
pub(super) const MAX_BYTES: usize = 512 << 20;
/// A transfer is slow if it takes this much longer than one connection needs. It is several
/// times a request's latency, and a fraction of its timeout.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// Once a transfer has been slow, the window grows by this share of each fast one.
const GROWTH_DIVISOR: usize = 8;

struct WindowState {
    /// Invariant: from [`MIN_BYTES`] to [`MAX_BYTES`].
    size_bytes: usize,
    /// The permits of the semaphore, held or not. They exceed `size_bytes` until transfers return them.
    permit_count: usize,
    decrease_instant: Option<Instant>,
}

/// Limits the bytes of the transfers that run through it.
pub struct TransferWindow {
    environment: Environment,
    free_bytes: Semaphore,
    state: Mutex<WindowState>,
}

impl TransferWindow {
    pub(super) fn new(environment: &Environment) -> Self {
        Self::with_size(environment, INITIAL_BYTES)
    }

    /// Starts at the minimum, for a caller that fills the window at once, on a link of unknown rate.
    pub fn with_minimum_size(environment: &Environment) -> Self {
        Self::with_size(environment, MIN_BYTES)
    }

    fn with_size(environment: &Environment, size_bytes: usize) -> Self {
        let permit_count = size_bytes;
        Self {
            environment: environment.clone(),
            free_bytes: Semaphore::new(permit_count),
            state: WindowState { size_bytes, permit_count, decrease_instant: None }.into(),
        }
    }

    /// Runs `transfer` once the window has `counted_bytes` free.
    pub async fn run_transfer<F: Future>(&self, counted_bytes: usize, transfer: F) -> F::Output {
        let (counted_bytes, mut transfer) = (counted_bytes.min(MIN_BYTES), pin!(transfer));
        if counted_bytes == 0 {
            return transfer.await;
        }
        let permit = self.free_bytes.acquire_many(counted_bytes as u32).await;
        let mut permit = permit.expect("the semaphore is never closed");
        let transfer_time = Duration::from_secs_f64(counted_bytes as f64 / TRANSFER_BYTES_PER_S);
        let start = self.environment.get_instant();
        let outcome = self.environment.timeout(transfer_time + MAX_DELAY, &mut transfer).await;
        self.resize_window(counted_bytes, start, outcome.is_err());
        let output = if let Ok(output) = outcome { output } else { transfer.await };
        let mut state = self.state.lock();
        if let Some(excess) = permit.split(counted_bytes.min(state.permit_count - state.size_bytes))
        {
            state.permit_count -= excess.num_permits();
            excess.forget();
        }
        output
    }

    /// Of the transfers that were in flight together, only the first slow one halves the window.
    fn resize_window(&self, counted_bytes: usize, start: Instant, is_slow: bool) {
        let mut state = self.state.lock();
        if !is_slow {
            let divisor = state.decrease_instant.map_or(1, |_| GROWTH_DIVISOR);
            state.size_bytes = MAX_BYTES.min(state.size_bytes + counted_bytes / divisor);
        } else if state.decrease_instant <= Some(start) {
            state.size_bytes = MIN_BYTES.max(state.size_bytes / 2);
            state.decrease_instant = Some(self.environment.get_instant());
        }
        self.free_bytes.add_permits(state.size_bytes.saturating_sub(state.permit_count));
        state.permit_count = state.permit_count.max(state.size_bytes);
        state.permit_count -= self.free_bytes.forget_permits(state.permit_count - state.size_bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use logkv_runtime::testing::TestNetwork;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn transfers_use_a_link_of_any_rate_without_nearing_their_timeout() {
        const FILE_BYTES: usize = 6_000_000;
        let environment = TestNetwork::new(1).create_host("node").get_environment();
        for link_bytes_per_ms in [35_000, 200_000, 1_000_000] {
            let (window, transfer_count) = (TransferWindow::new(&environment), Cell::new(0));
            let transfer_file = async || {
                let (start, mut received_bytes) = (environment.get_instant(), 0);
                environment.sleep(Duration::from_millis(100)).await;
                transfer_count.update(|count| count + 1);
                while received_bytes < FILE_BYTES {
                    environment.sleep(Duration::from_millis(10)).await;
                    received_bytes += 10 * (link_bytes_per_ms / transfer_count.get()).min(80_000);
                }
                transfer_count.update(|count| count - 1);
                environment.get_instant() - start
            };
            let start = environment.get_instant();
            let transfers = (0..1000).map(|_| window.run_transfer(FILE_BYTES, transfer_file()));
            let max_duration = join_all(transfers).await.into_iter().max().unwrap();
            assert!(max_duration < Duration::from_secs(4), "{max_duration:?}");
            let duration_ms = (environment.get_instant() - start).as_millis() as usize;
            // Transfers that end together leave the fastest link idle for a fifth of their time.
            assert!(duration_ms < 1300 * FILE_BYTES / link_bytes_per_ms, "{duration_ms} ms");
        }
    }
}
