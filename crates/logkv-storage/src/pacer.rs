//! The spacing of a node's bulk transfers in one direction.
//!
//! A flush, a prefetch or a replay starts many requests at once. Together they fill the link, and reads
//! and barriers then wait behind them. So while small messages show queueing delay, a backlog of
//! transfers is spread over a time in proportion to that delay. The rate follows the backlog, so no
//! link's speed is assumed, and no transfer waits for long (journal/transfer-pacing.md).

use std::time::Duration;

use logkv_runtime::{Environment, Instant};
use parking_lot::Mutex;

use crate::client::TRANSFER_BYTES_PER_S;

/// A smaller transfer is a few packets, and a flush or a read often waits for it.
const MIN_PACED_BYTES: u64 = 256 << 10;
/// The time over which a backlog is spread, for each unit of queueing delay.
const SPREAD_PER_DELAY: u32 = 100;
/// A fraction of the time between two flushes, since the tail grows meanwhile.
const MAX_SPREAD: Duration = Duration::from_secs(1);
/// Longer than the time between two flushes, so that the next one is still paced.
const SPREAD_HALF_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
struct PacerState {
    /// The last increase of the spread, and its value then.
    spread: (Instant, Duration),
    waiting_bytes: u64,
    /// The highest `waiting_bytes` since it was 0.
    backlog_bytes: u64,
    /// When the previous transfer started, and its size.
    previous_transfer: (Instant, u64),
}

impl PacerState {
    fn get_spread(&self, now: Instant) -> Duration {
        let (instant, spread) = self.spread;
        spread.mul_f64((-(now - instant).div_duration_f64(SPREAD_HALF_LIFE)).exp2())
    }

    /// Returns the time from a transfer of `size_bytes` to the next. The rate is at least that of one connection.
    fn get_spacing(&self, size_bytes: u64, backlog_bytes: u64, now: Instant) -> Duration {
        let bytes_per_s = backlog_bytes as f64 / self.get_spread(now).as_secs_f64();
        Duration::from_secs_f64(size_bytes as f64 / bytes_per_s.max(TRANSFER_BYTES_PER_S))
    }

    fn get_next_start(&self, now: Instant) -> Instant {
        let (start, size_bytes) = self.previous_transfer;
        start + self.get_spacing(size_bytes, self.backlog_bytes, now)
    }
}

#[derive(Default)]
pub(crate) struct TransferPacer {
    state: Mutex<PacerState>,
    /// Held by the transfer that starts next. It is granted in the order of arrival.
    turn: tokio::sync::Mutex<()>,
}

/// Counts a transfer's size in [`PacerState::waiting_bytes`], also if its caller is cancelled.
struct WaitingTransfer<'a>(&'a TransferPacer, u64);

impl Drop for WaitingTransfer<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.waiting_bytes -= self.1;
        if state.waiting_bytes == 0 {
            state.backlog_bytes = 0;
        }
    }
}

impl TransferPacer {
    pub fn record_queue_delay(&self, delay: Duration, now: Instant) {
        let (mut state, spread) = (self.state.lock(), MAX_SPREAD.min(delay * SPREAD_PER_DELAY));
        if spread > state.get_spread(now) {
            state.spread = (now, spread);
        }
    }

    /// For a caller that has its own queue of `backlog_bytes`.
    pub fn get_spacing(&self, size_bytes: u64, backlog_bytes: u64, now: Instant) -> Duration {
        self.state.lock().get_spacing(size_bytes, backlog_bytes, now)
    }

    /// Waits until a transfer of `size_bytes` may start.
    pub async fn wait_for_start(&self, environment: &Environment, size_bytes: u64) {
        if size_bytes < MIN_PACED_BYTES {
            return;
        }
        let _waiting = {
            let mut state = self.state.lock();
            state.waiting_bytes += size_bytes;
            state.backlog_bytes = state.backlog_bytes.max(state.waiting_bytes);
            WaitingTransfer(self, size_bytes)
        };
        let _turn = self.turn.lock().await;
        let now = environment.get_instant();
        let start = self.state.lock().get_next_start(now);
        if start > now {
            environment.sleep_until(start).await;
        }
        self.state.lock().previous_transfer = (start.max(now), size_bytes);
    }
}
