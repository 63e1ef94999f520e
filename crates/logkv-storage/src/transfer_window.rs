//! The limit on the bytes in flight in one direction (journal/upload-progress.md).
//!
//! Transfers share the link, and with too many at once all of them finish late. So whenever a transfer has run
//! for a whole *period*, the limit falls to the bytes that the direction moved in it. Each faster transfer raises
//! the limit by its size.
//!
//! Only a slow link, not a slow bucket, takes the limit below [`MIN_BYTES`]. The link is slow if most of the
//! bytes in flight belong to incomplete bodies, and one of these advances after it has filled its send buffer.
//! Uploads far beyond the new limit are then preempted, so that the oldest finish first.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use logkv_runtime::{Environment, Instant};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::client::get_transfer_time;
use crate::progress::TransferProgress;
use crate::{BucketError, Priority};

/// Holds the largest layer file.
const MIN_BYTES: u64 = 32 << 20;
const INITIAL_BYTES: u64 = 128 << 20;
const MAX_BYTES: u64 = 512 << 20;
/// A period is this much longer than one fast connection needs. It is several times a request's latency, and a
/// fraction of its timeout.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// The periods of a slow link that uploads may occupy if no commit waits for them. It keeps them concurrent
/// where the rate is limited per connection.
const BULK_PERIOD_COUNT: u64 = 4;
/// An upload is preempted if the older ones of its priority exceed a slow link's limit by this factor.
const PREEMPTION_FACTOR: u64 = 3;

/// A transfer's priority and its sequence number.
type TransferId = (Priority, u64);

#[derive(Default)]
struct WindowState {
    limit_bytes: u64,
    /// The size and the progress of each transfer in flight.
    transfers: BTreeMap<TransferId, (u64, Arc<TransferProgress>)>,
    /// By [`Priority`], and then by sequence number.
    waiters: [BTreeMap<u64, Arc<Notify>>; Priority::Background as usize + 1],
    /// The end of the last period in which an upload advanced.
    progress_instant: Instant,
}

impl WindowState {
    fn sum_sizes(&self, ids: impl RangeBounds<TransferId>) -> u64 {
        self.transfers.range(ids).map(|(_, (size_bytes, _))| size_bytes).sum()
    }

    /// One slow connection does not stop the other transfers from sending their bodies.
    fn is_mostly_sending(&self) -> bool {
        let sending = self
            .transfers
            .values()
            .filter(|(size_bytes, progress)| progress.get_transferred_size() < *size_bytes);
        2 * sending.map(|(size_bytes, _)| size_bytes).sum::<u64>() > self.sum_sizes(..)
    }

    fn notify_first_waiters(&self) {
        let first_waiters = self.waiters.iter().filter_map(|queue| queue.values().next());
        first_waiters.for_each(|waiter| waiter.notify_one());
    }

    /// A transfer never waits for a lower priority, and each priority may always have one in flight.
    fn has_capacity(&self, priority: Priority, size_bytes: u64) -> bool {
        self.sum_sizes(..(priority, u64::MAX)) + size_bytes <= self.limit_bytes
            || self.sum_sizes((priority, 0)..(priority, u64::MAX)) == 0
    }
}

/// Limits the bytes of the transfers that run through it.
pub struct TransferWindow {
    environment: Environment,
    state: Mutex<WindowState>,
    progress: Arc<TransferProgress>,
    next_sequence_number: AtomicU64,
}

impl TransferWindow {
    pub(super) fn new(environment: &Environment) -> Self {
        Self::with_limit(environment, INITIAL_BYTES)
    }

    /// Starts at the minimum, for a caller that fills the window at once, on a link of unknown rate.
    pub fn with_minimum_size(environment: &Environment) -> Self {
        Self::with_limit(environment, MIN_BYTES)
    }

    fn with_limit(environment: &Environment, limit_bytes: u64) -> Self {
        let (progress, next_sequence_number) = Default::default();
        let state = WindowState { limit_bytes, ..<_>::default() }.into();
        Self { environment: environment.clone(), state, progress, next_sequence_number }
    }

    pub(crate) fn get_limit(&self) -> u64 {
        self.state.lock().limit_bytes
    }

    pub(crate) fn get_progress_instant(&self) -> Instant {
        self.state.lock().progress_instant
    }

    /// Returns `false` if the link is slow and has no capacity for a duplicate of `size_bytes`.
    pub(crate) fn allows_hedge(&self, priority: Priority, size_bytes: u64) -> bool {
        let state = self.state.lock();
        state.limit_bytes >= MIN_BYTES || state.has_capacity(priority, size_bytes)
    }

    /// Runs `transfer` once the window has `counted_bytes` free. They count as moved when it ends.
    pub async fn run_transfer<F: Future>(&self, counted_bytes: usize, transfer: F) -> F::Output {
        if counted_bytes == 0 {
            return transfer.await;
        }
        let id = self.create_id(Priority::Background);
        let permit = self.acquire_permit(id, counted_bytes as u64).await;
        let outcome = permit.run_transfer(false, pin!(transfer)).await;
        outcome.expect("only a transfer that reports its progress is preempted")
    }

    pub(crate) fn create_id(&self, priority: Priority) -> TransferId {
        (priority, self.next_sequence_number.fetch_add(1, Relaxed))
    }

    /// Grants permits in the order of `id`, so a retry with its first attempt's `id` precedes later transfers.
    pub(crate) async fn acquire_permit(&self, id: TransferId, size_bytes: u64) -> Permit<'_> {
        let ((priority, sequence_number), signal) = (id, Arc::<Notify>::default());
        self.state.lock().waiters[priority as usize].insert(sequence_number, signal.clone());
        let _waiter = Waiter(self, id);
        let can_start = |state: &WindowState| {
            state.waiters[priority as usize].keys().next() == Some(&sequence_number)
                && state.has_capacity(priority, size_bytes)
        };
        while !can_start(&self.state.lock()) {
            signal.notified().await;
        }
        self.create_permit(priority, size_bytes)
    }

    /// Returns a permit at once, even above the limit.
    pub(crate) fn create_permit(&self, priority: Priority, size_bytes: u64) -> Permit<'_> {
        let (id, progress) = (self.create_id(priority), self.progress.create_child());
        self.state.lock().transfers.insert(id, (size_bytes, progress.clone()));
        Permit { window: self, id, size_bytes, progress, limit_after_drop_bytes: u64::MAX }
    }
}

/// Keeps a transfer in [`WindowState::waiters`] until it is dropped.
struct Waiter<'a>(&'a TransferWindow, TransferId);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let (mut state, (priority, sequence_number)) = (self.0.state.lock(), self.1);
        state.waiters[priority as usize].remove(&sequence_number);
        state.notify_first_waiters();
    }
}

/// Counts a transfer as in flight until it is dropped.
pub(crate) struct Permit<'a> {
    window: &'a TransferWindow,
    id: TransferId,
    size_bytes: u64,
    pub progress: Arc<TransferProgress>,
    limit_after_drop_bytes: u64,
}

impl Permit<'_> {
    /// Runs `transfer` until it ends or is preempted.
    ///
    /// A body that fits in the send buffer never shows a slow link. So the link also counts as slow if a transfer
    /// that `follows_timeout` is abandoned too.
    pub async fn run_transfer<F: Future + Unpin>(
        mut self,
        follows_timeout: bool,
        mut transfer: F,
    ) -> Result<F::Output, BucketError> {
        let Self { window, id: id @ (priority, _), size_bytes, .. } = self;
        let period = get_transfer_time(size_bytes) + MAX_DELAY;
        let period_count = if priority == Priority::Control { 1 } else { BULK_PERIOD_COUNT };
        let (mut previous_sent_bytes, mut is_slow) = (None, false);
        let output = loop {
            let initial_bytes = window.progress.get_transferred_size();
            let sampled_transfer = async {
                let outcome = window.environment.timeout(period / 2, &mut transfer).await;
                // The first bytes fill the send buffer, even if the connection hangs.
                previous_sent_bytes.get_or_insert(self.progress.get_transferred_size());
                if let Ok(output) = outcome { output } else { (&mut transfer).await }
            };
            if let Ok(output) = window.environment.timeout(period, sampled_transfer).await {
                break output;
            }
            is_slow = true;
            let now = window.environment.get_instant();
            let moved_bytes = window.progress.get_transferred_size() - initial_bytes;
            let link_limit_bytes = period_count * moved_bytes;
            let (sent_bytes, mut state) =
                (self.progress.get_transferred_size(), window.state.lock());
            state.limit_bytes = state.limit_bytes.min(moved_bytes.max(MIN_BYTES));
            if previous_sent_bytes.replace(sent_bytes).is_some_and(|previous| previous < sent_bytes)
            {
                state.progress_instant = now;
            }
            if follows_timeout {
                self.limit_after_drop_bytes = moved_bytes;
            }
            let is_link_slow = now < state.progress_instant + period && state.is_mostly_sending();
            if is_link_slow && (1..size_bytes).contains(&sent_bytes) {
                state.limit_bytes = state.limit_bytes.min(link_limit_bytes);
                if state.sum_sizes((priority, 0)..id) > PREEMPTION_FACTOR * link_limit_bytes {
                    return Err(BucketError::Transient("preempted on a slow link".into()));
                }
            }
        };
        let uncounted_bytes = size_bytes.saturating_sub(self.progress.get_transferred_size());
        self.progress.record_bytes(uncounted_bytes as usize);
        self.limit_after_drop_bytes = MAX_BYTES;
        let mut state = window.state.lock();
        if !is_slow || state.limit_bytes < MIN_BYTES {
            state.limit_bytes += size_bytes;
        }
        Ok(output)
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.transfers.remove(&self.id).expect("a permit's transfer must be in flight");
        state.limit_bytes = state.limit_bytes.min(self.limit_after_drop_bytes);
        state.notify_first_waiters();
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
