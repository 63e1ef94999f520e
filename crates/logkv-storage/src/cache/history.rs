//! History on the disk (journal/history-on-disk.md).
//!
//! A miss of an old snapshot fetches a *piece* of several MiB into the object's partial copy, if the link and the disk have
//! capacity that the current state does not need. So a node stores the parts that it is asked for, whichever
//! compaction has written them, and nothing while nobody reads the past. Any other miss fetches only its own bytes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use logkv_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::fetch::FetchResult;
use super::partial_copy::Admission;
use super::requester::{get_requester, has_old_snapshot};
use super::{CachedObject, ObjectCache, Residency};
use crate::download_window::DownloadPermit;
use crate::{BucketClient, Priority};

/// It adds 50 ms to its miss, on a connection of 80 MB/s.
const MAX_PIECE_BYTES: u64 = 4 << 20;
/// On a slow link, a piece has the bytes of this time.
const MAX_PIECE_TIME: Duration = Duration::from_millis(250);
/// Downloading and storing this much takes less CPU time than a request.
const CREDIT_BYTES_PER_READ: u64 = 64 << 10;
/// The initial credit too, which the first reads spend before they have earned any.
const MAX_CREDIT_BYTES: u64 = 1 << 30;
/// Reads at this interval cost a few dollars a month as misses.
const READ_INTERVAL: Duration = Duration::from_millis(250);
/// Pieces start once the reads are this far ahead of that interval. It exceeds the misses of a cold get.
const MIN_READ_EXCESS: u32 = 32;
/// The limit on the pieces that are requested and not yet stored.
const MAX_UNSTORED_PIECES: usize = 16;
/// History that was read within this time is *in use*. No piece replaces it, and none starts for as long after the
/// disk has lacked space for it.
pub(super) const HISTORY_IDLE_TIME: Duration = Duration::from_secs(30);

/// Decides whether the reads of the past justify another piece. It does no I/O.
struct HistoryBudget {
    credit_bytes: u64,
    /// When the reads so far would end at [`READ_INTERVAL`].
    schedule_end: Instant,
    pause_end: Instant,
}

impl HistoryBudget {
    fn record_read(&mut self, now: Instant) {
        self.credit_bytes = MAX_CREDIT_BYTES.min(self.credit_bytes + CREDIT_BYTES_PER_READ);
        self.schedule_end = (self.schedule_end.max(now) + READ_INTERVAL)
            .min(now + READ_INTERVAL * (2 * MIN_READ_EXCESS));
    }

    fn charge_piece(&mut self, size_bytes: u64) {
        self.credit_bytes = self.credit_bytes.saturating_sub(size_bytes);
    }

    fn allows_piece(&self, size_bytes: u64, now: Instant) -> bool {
        size_bytes <= self.credit_bytes
            && now >= self.pause_end
            && self.schedule_end - now > READ_INTERVAL * MIN_READ_EXCESS
    }
}

pub(super) struct HistoryLimits {
    budget: Mutex<HistoryBudget>,
    unstored_pieces: Arc<Semaphore>,
    /// Held while a piece is written. The stores of the current state have their own threads.
    pub stores: Semaphore,
}

impl Default for HistoryLimits {
    fn default() -> Self {
        let (schedule_end, pause_end) = Default::default();
        Self {
            budget: HistoryBudget { credit_bytes: MAX_CREDIT_BYTES, schedule_end, pause_end }
                .into(),
            unstored_pieces: Semaphore::new(MAX_UNSTORED_PIECES).into(),
            stores: Semaphore::new(1),
        }
    }
}

/// What a piece of history holds until it has arrived, and until it is stored.
pub(super) struct HistoryPermits {
    pub download: DownloadPermit,
    pub store: OwnedSemaphorePermit,
}

impl ObjectCache {
    /// Returns the client for a miss that [`CachedObject::is_history_request`], or for any other.
    pub(super) fn select_bucket(&self, is_history: bool) -> &BucketClient {
        if is_history { &self.history_bucket } else { &self.bucket }
    }

    /// Records a request's miss in history, or one that a piece has saved.
    pub(super) fn record_history_read(&self) {
        self.downloads.history.budget.lock().record_read(self.get_instant());
    }

    /// Called when the disk cannot hold the history in use, whose pieces would then only replace each other.
    pub(super) fn pause_history_pieces(&self) {
        self.downloads.history.budget.lock().pause_end = self.get_instant() + HISTORY_IDLE_TIME;
    }

    /// Returns the bytes that a read may download beyond its own, to save requests.
    pub fn get_spare_download_size(&self) -> u64 {
        self.bucket.download_window.get_spare_size()
    }

    fn get_history_piece_size(&self) -> u64 {
        let link_bytes = match self.get_download_rate() {
            0 => u64::MAX,
            rate => (rate as f64 * MAX_PIECE_TIME.as_secs_f64()) as u64,
        };
        let size_bytes =
            MAX_PIECE_BYTES.min(link_bytes).min(self.bucket.download_window.get_limit() / 2);
        self.disk.align_up(1 << size_bytes.max(1).ilog2())
    }

    /// Returns the size of the next piece of `object` and its permits, unless it is not justified, or would take
    /// the link, the disk or the memory from the current state.
    fn try_reserve_history_piece(&self, object: &CachedObject) -> Option<(u64, HistoryPermits)> {
        if self.disk.is_in_memory()
            || self.get_demanded_size() + object.get_size() > self.get_history_capacity()
            || self.downloads.queue.lock().get_start_instant().is_some()
        {
            return None;
        }
        let (limits, size_bytes) = (&self.downloads.history, self.get_history_piece_size());
        if !limits.budget.lock().allows_piece(size_bytes.min(object.get_size()), self.get_instant())
        {
            return None;
        }
        let store = limits.unstored_pieces.clone().try_acquire_owned().ok()?;
        let download = self.bucket.download_window.try_acquire_spare_permit()?;
        Some((size_bytes, HistoryPermits { download, store }))
    }
}

impl CachedObject {
    /// Returns whether a client waits for the task's read with `priority`, and the object is history.
    pub fn is_history_request(&self, priority: Priority) -> bool {
        priority == Priority::Foreground
            && get_requester().is_some()
            && self.get_residency() == Residency::History
    }

    /// Returns whether it is history of which misses have fetched pieces.
    pub(super) fn has_history_pieces(&self) -> bool {
        self.state.has_history_pieces.load(Relaxed) && self.get_residency() == Residency::History
    }

    /// Serves a request's miss from a new piece or from those in flight. Returns `None` if the reader must fetch its
    /// bytes itself.
    pub(super) async fn fetch_history_range(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        range: &Range<u64>,
    ) -> Option<FetchResult> {
        if !has_old_snapshot() {
            return None;
        }
        cache.record_history_read();
        let copy = self.get_partial_copy();
        if copy.as_ref().and_then(|copy| copy.get_allocation()).is_some_and(|a| !a.is_readable()) {
            return None;
        }
        if let Some(copy) = copy.filter(|copy| copy.is_range_requested(range)) {
            return copy.fetch_range(cache, range, (Priority::Foreground, 1), |_| Ok(None)).await;
        }
        let (size_bytes, permits) = cache.try_reserve_history_piece(self)?;
        let mut admission = match cache.enqueue_history_miss() {
            Ok(ticket) => Some((ticket, permits)),
            Err(error) => return Some(Err(error)),
        };
        let admit_piece = move |gap_bytes: u64| {
            let Some((ticket, mut permits)) = admission.take() else { return Ok(None) };
            permits.download.set_size(gap_bytes);
            cache.downloads.history.budget.lock().charge_piece(gap_bytes);
            Ok(Some(Admission::History(ticket, permits)))
        };
        self.state.has_history_pieces.store(true, Relaxed);
        let copy = self.reopen_partial_copy(cache)?;
        copy.fetch_range(cache, range, (Priority::Foreground, size_bytes), admit_piece).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_that_never_hit_a_piece_download_only_their_credit() {
        let mut budget = HistoryLimits::default().budget.into_inner();
        let (read_count, mut piece_bytes) = (100_000, 0);
        for index in 0..read_count {
            let now = Instant::from_origin(Duration::from_millis(index));
            budget.record_read(now);
            if budget.allows_piece(MAX_PIECE_BYTES, now) {
                budget.charge_piece(MAX_PIECE_BYTES);
                piece_bytes += MAX_PIECE_BYTES;
            }
        }
        let earned_bytes = read_count * CREDIT_BYTES_PER_READ;
        assert!((earned_bytes..=earned_bytes + MAX_CREDIT_BYTES).contains(&piece_bytes));
    }
}
