//! The order in which a process downloads whole objects (journal/download-queue.md).
//!
//! One task starts the next piece whenever the download window has capacity. The reads decide what is hot: it
//! first takes the surroundings of the latest refused miss, and otherwise the first gap of the most urgent object.
//! In a slow load it takes the oldest refused miss instead, in the smallest piece, so that its retry succeeds.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use logkv_runtime::Instant;
use tokio::sync::watch;

use super::ObjectCache;
use super::partial_copy::PartialCopy;
use crate::download_window::{self, DownloadPermit, Lane};

/// No piece of a prefetch starts while a slow disk has more than this to store.
const MAX_UNSTORED_BYTES: usize = 64 << 20;
/// The refused misses that are remembered, and those of them that count unless the load is slow.
const MAX_REFUSED_MISSES: usize = 16_384;
const RECENT_REFUSED_MISS_COUNT: usize = 256;
/// A load that takes longer is *slow*: a read would time out before it ends.
pub(super) const MAX_PREFETCH_WAIT: Duration = Duration::from_secs(10);
/// The piece around a refused miss is this fraction of the window. Smaller ones have fewer cold bytes.
const HOT_PIECES_PER_WINDOW: u64 = 32;

/// Why an object is prefetched. The most urgent sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// The tail is trimmed once it has arrived.
    Flush,
    /// A read has missed it.
    Read,
    /// It replaces deltas of a warm replica, each of which slows its reads.
    Merge,
    /// Its shard has no warm replica.
    Unserved,
    /// It replaces the image or the state runs of a warm replica.
    Rewrite,
    /// Its shard has a warm replica on another node.
    Replication,
}

/// An urgency, and the sequence number of a [`PartialCopy`].
pub(super) type Rank = (Urgency, u64);

#[derive(Default)]
pub(super) struct DownloadQueue {
    /// The prefetches that may have bytes to request.
    copies: BTreeMap<Rank, Weak<PartialCopy>>,
    /// Each with its offset, the latest last.
    refused_misses: VecDeque<(Weak<PartialCopy>, u64)>,
    /// Since when the task has been running, while it is.
    start_instant: Option<Instant>,
    next_sequence_number: u64,
}

impl DownloadQueue {
    pub fn create_sequence_number(&mut self) -> u64 {
        self.next_sequence_number += 1;
        self.next_sequence_number
    }

    pub fn get_start_instant(&self) -> Option<Instant> {
        self.start_instant
    }

    pub fn record_refused_miss(&mut self, copy: &Arc<PartialCopy>, offset: u64) {
        if self.refused_misses.len() == MAX_REFUSED_MISSES {
            self.refused_misses.pop_front();
        }
        self.refused_misses.push_back((Arc::downgrade(copy), offset));
    }

    fn take_refused_miss(&mut self, is_load_slow: bool) -> Option<(Weak<PartialCopy>, u64)> {
        let misses = &mut self.refused_misses;
        if is_load_slow {
            return misses.pop_front();
        }
        misses.drain(..misses.len().saturating_sub(RECENT_REFUSED_MISS_COUNT));
        misses.pop_back()
    }

    pub fn remove_copy(&mut self, rank: Rank) {
        self.copies.remove(&rank);
    }

    /// Returns the size of the queued objects, up to that of the largest window.
    fn measure_backlog(&self) -> u64 {
        let mut sizes = self.copies.values().filter_map(Weak::upgrade).map(|copy| copy.size_bytes);
        let add_size = |sum, size| Some(sum + size).filter(|sum| *sum < download_window::MAX_BYTES);
        sizes.try_fold(0, add_size).unwrap_or(download_window::MAX_BYTES)
    }
}

/// The bytes of the pieces that have arrived and wait to be stored.
#[derive(Default)]
pub(super) struct UnstoredBytes(watch::Sender<usize>);

impl UnstoredBytes {
    /// Counts `size_bytes` until the result is dropped.
    pub fn count_piece(&self, size_bytes: usize) -> impl Drop {
        self.0.send_modify(|sum| *sum += size_bytes);
        scopeguard::guard((), move |()| self.0.send_modify(|sum| *sum -= size_bytes))
    }
}

impl ObjectCache {
    /// Returns the bytes per second at which downloads last saturated the link, or 0 if they never have.
    pub fn get_download_rate(&self) -> u64 {
        self.bucket.download_window.get_link_rate() as u64
    }

    /// Returns whether the link is known to need over [`MAX_PREFETCH_WAIT`] for the queued objects.
    pub(super) fn is_load_slow(&self) -> bool {
        let size_bytes = self.get_download_rate().saturating_mul(MAX_PREFETCH_WAIT.as_secs());
        (1..download_window::MAX_BYTES).contains(&size_bytes)
            && self.downloads.queue.lock().measure_backlog() > size_bytes
    }

    pub(super) fn enqueue_copy(self: &Arc<Self>, rank: Rank, copy: &Arc<PartialCopy>) {
        let mut queue = self.downloads.queue.lock();
        queue.copies.insert(rank, Arc::downgrade(copy));
        if queue.start_instant.is_none() {
            queue.start_instant = Some(self.get_instant());
            self.environment.spawn(self.clone().run_download_queue());
        }
    }

    /// Runs until the queue is empty.
    async fn run_download_queue(self: Arc<Self>) {
        let mut next_start = self.get_instant();
        let mut unstored_bytes = self.downloads.unstored_bytes.0.subscribe();
        loop {
            drop(unstored_bytes.wait_for(|size_bytes| *size_bytes <= MAX_UNSTORED_BYTES).await);
            let permit = self.bucket.download_window.acquire_permit(Lane::Prefetch, 0).await;
            let Some(size_bytes) = self.start_next_piece(permit) else { return };
            let (backlog_bytes, now) =
                (self.downloads.queue.lock().measure_backlog(), self.get_instant());
            next_start =
                next_start.max(now) + self.bucket.get_download_spacing(size_bytes, backlog_bytes);
            // A timer takes at least a millisecond.
            if (next_start - now).as_millis() > 0 {
                self.environment.sleep_until(next_start).await;
            }
        }
    }

    /// Returns the size of the piece, or `None` once the queue is empty.
    fn start_next_piece(self: &Arc<Self>, permit: DownloadPermit) -> Option<u64> {
        let is_slow = self.is_load_slow();
        let hot_piece_bytes = if is_slow {
            0
        } else {
            self.bucket.download_window.get_limit() / HOT_PIECES_PER_WINDOW
        };
        let mut permit = Some(permit);
        loop {
            let mut queue = self.downloads.queue.lock();
            let (copy, offset) =
                match (queue.take_refused_miss(is_slow), queue.copies.first_entry()) {
                    (Some((copy, offset)), _) => (copy, Some(offset)),
                    (None, Some(entry)) if entry.get().strong_count() == 0 => {
                        (entry.remove(), None)
                    }
                    (None, Some(entry)) => (entry.get().clone(), None),
                    (None, None) => {
                        queue.start_instant = None;
                        return None;
                    }
                };
            drop(queue);
            let Some(copy) = copy.upgrade() else { continue };
            let size_bytes = match offset {
                Some(offset) => copy.request_hot_piece(self, offset, hot_piece_bytes, &mut permit),
                None => copy.request_next_piece(self, &mut permit),
            };
            if size_bytes.is_some() {
                return size_bytes;
            }
        }
    }
}
