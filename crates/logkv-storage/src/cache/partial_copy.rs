//! An object that is being downloaded in *pieces*, each of which serves reads as soon as it has arrived.
//!
//! The pieces of its prefetch and those of its misses go to the same copy, so no byte is requested twice.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{OptionFuture, try_join_all};
use logkv_runtime::Instant;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use rangemap::RangeSet;
use tokio::sync::{Notify, OnceCell};

use super::disk::{Allocation, BackgroundCause, extract_range};
use super::download_queue::{Rank, Urgency};
use super::fair_queue::Ticket;
use super::fetch::{Download, Fetch, FetchResult, Outcome, wait_for_outcome};
use super::history::HistoryPermits;
use super::{CachedObject, ObjectCache, Residency};
use crate::download_window::DownloadPermit;
use crate::{BucketError, Priority};

/// A piece of a prefetch or of history that takes this long has a faulty connection, so no read waits for it any longer.
const PIECE_TIMEOUT: Duration = Duration::from_millis(2500);
/// A read that spans a stored piece and a downloaded one waits this long for the disk, and then asks the bucket.
const STORE_TIMEOUT: Duration = Duration::from_millis(100);
/// The writes of pieces wait for the erasure of at most this many bytes. It is a multiple of every alignment.
const ERASURE_BYTES: u64 = 1 << 20;

enum Storage {
    /// Empty before the first piece, and once the object is complete.
    Memory(Mutex<Vec<u8>>),
    Disk(Arc<Allocation>),
}

/// A piece that is requested and not yet stored.
struct Piece {
    end: u64,
    fetch: Fetch,
    /// See [`PIECE_TIMEOUT`]. A small piece that a read has requested has none.
    deadline: Option<Instant>,
}

/// What a piece waits for, or holds, besides the bucket client's limits.
pub(super) enum Admission {
    Immediate,
    Miss(Ticket),
    Prefetch(DownloadPermit),
    History(Ticket, HistoryPermits),
}

struct Prefetch {
    rank: Rank,
    /// The prefetch is cancelled if the object's residency falls below this.
    residency: Residency,
    sender: oneshot::Sender<FetchResult>,
    outcome: Outcome,
}

#[derive(Default)]
struct CopyState {
    stored: RangeSet<u64>,
    /// Invariant: the union of `stored` and `pieces`, which are disjoint.
    requested: RangeSet<u64>,
    /// By first offset.
    pieces: BTreeMap<u64, Piece>,
    prefetch: Option<Prefetch>,
    has_miss: bool,
    /// Whether a warm replica has started its prefetch.
    is_update: bool,
    /// Whether it is no longer its object's copy.
    is_closed: bool,
}

pub(super) struct PartialCopy {
    object: Weak<CachedObject>,
    pub size_bytes: u64,
    sequence_number: u64,
    /// Holds `None` if the cache has no space.
    storage: OnceCell<Option<Storage>>,
    state: Mutex<CopyState>,
    store_signal: Notify,
    /// Whether the gaps of the allocation hold zeros. The writes of pieces share it, so that none is overwritten.
    has_erased_gaps: RwLock<bool>,
}

/// Returns `range`, extended to multiples of `unit_bytes`.
fn align_range(range: &Range<u64>, unit_bytes: u64) -> Range<u64> {
    range.start - range.start % unit_bytes..range.end.next_multiple_of(unit_bytes)
}

impl PartialCopy {
    pub fn new(cache: &ObjectCache, object: &Arc<CachedObject>) -> Arc<Self> {
        Arc::new(Self {
            object: Arc::downgrade(object),
            size_bytes: object.get_size(),
            sequence_number: cache.downloads.queue.lock().create_sequence_number(),
            storage: OnceCell::new(),
            state: Mutex::default(),
            store_signal: Notify::new(),
            has_erased_gaps: RwLock::default(),
        })
    }

    /// Adopts the `ranges` that an earlier process has stored in `allocation`.
    pub fn adopt_ranges(&self, allocation: Allocation, ranges: Vec<Range<u64>>) {
        if self.storage.set(Some(Storage::Disk(Arc::new(allocation)))).is_err() {
            return;
        }
        let state = &mut *self.state.lock();
        state.stored.extend(ranges.into_iter().filter(|range| !range.is_empty()));
        state.requested = state.stored.clone();
    }

    pub fn get_allocation(&self) -> Option<&Arc<Allocation>> {
        let Some(Storage::Disk(allocation)) = self.storage.get()? else { return None };
        Some(allocation)
    }

    pub fn list_stored_ranges(&self) -> Vec<Range<u64>> {
        self.state.lock().stored.iter().cloned().collect()
    }

    pub fn get_stored_size(&self) -> u64 {
        self.state.lock().stored.iter().map(|range| range.end - range.start).sum()
    }

    pub fn contains_range(&self, range: &Range<u64>) -> bool {
        self.state.lock().stored.gaps(range).next().is_none()
    }

    pub fn is_range_requested(&self, range: &Range<u64>) -> bool {
        self.state.lock().requested.gaps(range).next().is_none()
    }

    pub fn has_prefetch(&self) -> bool {
        self.state.lock().prefetch.is_some()
    }

    /// Overwrites what earlier objects have left in the parts of the allocation that are not stored. Blocks.
    pub fn erase_gaps(&self, cache: &ObjectCache) -> std::io::Result<()> {
        let Some(allocation) = self.get_allocation() else { return Ok(()) };
        let mut offset = 0;
        loop {
            let mut has_erased_gaps = self.has_erased_gaps.write();
            let gap = self.state.lock().stored.gaps(&(offset..self.size_bytes)).next();
            let Some(gap) = gap.filter(|_| !*has_erased_gaps) else {
                *has_erased_gaps = true;
                return Ok(());
            };
            offset = gap.end.min(gap.start + ERASURE_BYTES);
            // Zeros whose write has stalled may still replace a later piece.
            if let Err(error) = allocation.erase_range(gap.start..offset) {
                self.object.upgrade().inspect(|object| object.record_lack_of_space(cache));
                return Err(error);
            }
            RwLockWriteGuard::unlock_fair(has_erased_gaps);
        }
    }

    /// Queues the missing bytes, or changes their urgency. Returns `None` if the copy is closed.
    pub fn start_prefetch(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        urgency: Urgency,
        residency: Residency,
    ) -> Option<Outcome> {
        let state = &mut *self.state.lock();
        if state.is_closed {
            return None;
        }
        let prefetch = state.prefetch.get_or_insert_with(|| {
            let (sender, outcome) = oneshot::channel();
            let rank = (urgency, self.sequence_number);
            Prefetch { rank, residency, sender, outcome: outcome.shared() }
        });
        let outcome = prefetch.outcome.clone();
        state.is_update |= matches!(urgency, Urgency::Flush | Urgency::Merge | Urgency::Rewrite);
        // One request gets only its share of a link that the queue fills.
        let is_queue_faster = self.size_bytes > cache.bucket.download_window.get_limit()
            && cache.downloads.queue.lock().get_start_instant().is_some();
        if urgency == Urgency::Flush && !is_queue_faster {
            for range in Vec::from_iter(state.requested.gaps(&(0..self.size_bytes))) {
                self.start_piece(cache, state, range, Priority::Flush, Admission::Immediate);
            }
        }
        self.enqueue_prefetch(cache, state, Some(urgency));
        Some(outcome)
    }

    /// Puts the prefetch, if there is one, in the queue with `urgency` or else with its previous one.
    fn enqueue_prefetch(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        state: &mut CopyState,
        urgency: Option<Urgency>,
    ) {
        let Some(Prefetch { rank, .. }) = &mut state.prefetch else { return };
        cache.downloads.queue.lock().remove_copy(*rank);
        rank.0 = urgency.unwrap_or(rank.0);
        if state.has_miss {
            rank.0 = rank.0.min(Urgency::Read);
        }
        if state.requested.gaps(&(0..self.size_bytes)).next().is_some() {
            cache.enqueue_copy(*rank, self);
        }
    }

    fn end_prefetch(cache: &ObjectCache, state: &mut CopyState, result: FetchResult) {
        if let Some(Prefetch { rank, sender, .. }) = state.prefetch.take() {
            cache.downloads.queue.lock().remove_copy(rank);
            drop(sender.send(result));
        }
    }

    /// Ends the prefetch. The pieces in flight still answer their reads.
    pub fn close(&self, cache: &ObjectCache) {
        let state = &mut *self.state.lock();
        state.is_closed = true;
        self.store_signal.notify_waiters();
        Self::end_prefetch(cache, state, Ok(None));
    }

    /// Requests the start of the first gap with `permit`, and returns its size. Otherwise leaves the queue.
    pub fn request_next_piece(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        permit: &mut Option<DownloadPermit>,
    ) -> Option<u64> {
        let residency = self.object.upgrade().map(|object| object.get_residency());
        let state = &mut *self.state.lock();
        let prefetch = state.prefetch.as_ref()?;
        if residency < Some(prefetch.residency) {
            let error = BucketError::Transient("the object is no longer pinned".into());
            Self::end_prefetch(cache, state, Err(error));
            return None;
        }
        let Some(mut range) = state.requested.gaps(&(0..self.size_bytes)).next() else {
            cache.downloads.queue.lock().remove_copy(prefetch.rank);
            return None;
        };
        let request_bytes = cache.get_bulk_piece_size();
        // The last piece of a gap has at least half of that size.
        if range.end - range.start > request_bytes + request_bytes / 2 {
            range.end = range.start + request_bytes;
        }
        self.start_queued_piece(cache, state, range, permit)
    }

    /// Requests about `size_bytes` around `offset` with `permit`, unless that is requested. Returns their number.
    pub fn request_hot_piece(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        offset: u64,
        size_bytes: u64,
        permit: &mut Option<DownloadPermit>,
    ) -> Option<u64> {
        let state = &mut *self.state.lock();
        state.prefetch.as_ref()?;
        let unit_bytes = cache.get_miss_piece_size().max(1 << size_bytes.max(1).ilog2());
        let range = self.list_gaps(state, &(offset..offset + 1), unit_bytes).pop()?;
        self.start_queued_piece(cache, state, range, permit)
    }

    fn start_queued_piece(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        state: &mut CopyState,
        range: Range<u64>,
        permit: &mut Option<DownloadPermit>,
    ) -> Option<u64> {
        let (mut permit, size_bytes) = (permit.take()?, range.end - range.start);
        permit.set_size(size_bytes);
        let is_flush =
            state.prefetch.as_ref().is_some_and(|prefetch| prefetch.rank.0 == Urgency::Flush);
        let priority = if is_flush { Priority::Flush } else { Priority::Background };
        self.start_piece(cache, state, range, priority, Admission::Prefetch(permit));
        Some(size_bytes)
    }

    /// Returns the parts of `range` that are not requested, each extended as far as multiples of `unit_bytes`.
    fn list_gaps(&self, state: &CopyState, range: &Range<u64>, unit_bytes: u64) -> Vec<Range<u64>> {
        let Range { start, end } = align_range(range, unit_bytes);
        let units = start..end.min(self.size_bytes);
        let gaps = state.requested.gaps(&units);
        gaps.filter(|gap| gap.start < range.end && range.start < gap.end).collect()
    }

    /// Requests what `range` lacks, in units of `unit_bytes` and under the results of `admit_piece`, and waits for it.
    /// That gets the size of each piece, and may decline it. Returns `None` if the reader must fetch its bytes itself.
    pub async fn fetch_range(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        range: &Range<u64>,
        (priority, unit_bytes): (Priority, u64),
        mut admit_piece: impl FnMut(u64) -> Result<Option<Admission>, BucketError>,
    ) -> Option<FetchResult> {
        let (outcomes, deadline, offset) = {
            let state = &mut *self.state.lock();
            if state.is_closed {
                return None;
            }
            if priority < Priority::Background && !std::mem::replace(&mut state.has_miss, true) {
                self.enqueue_prefetch(cache, state, None);
            }
            for gap in self.list_gaps(state, range, unit_bytes) {
                // More requests for a cold replica would take the processors from its prefetch.
                if state.is_update && priority == Priority::Foreground {
                    cache.bucket.record_demand();
                }
                match admit_piece(gap.end - gap.start) {
                    Ok(admission) => self.start_piece(cache, state, gap, priority, admission?),
                    Err(error) => {
                        let offset = gap.start.max(range.start);
                        cache.downloads.queue.lock().record_refused_miss(self, offset);
                        return Some(Err(error));
                    }
                }
            }
            let pieces = state.pieces.range(..range.end).rev();
            let mut pieces =
                Vec::from_iter(pieces.take_while(|(_, piece)| piece.end > range.start));
            // The reader has not found the stored bytes, so it would not find them again.
            pieces.first()?;
            pieces.reverse();
            let outcomes =
                pieces.iter().map(|(_, piece)| wait_for_outcome(piece.fetch.join(priority)));
            let deadline = pieces.iter().filter_map(|(_, piece)| piece.deadline).min();
            let is_covered = !state.stored.overlaps(range);
            let offset = pieces.first().filter(|_| is_covered).map(|(start, _)| **start);
            (try_join_all(outcomes.collect::<Vec<_>>()), deadline, offset)
        };
        // It may hold permits that no piece has taken.
        drop(admit_piece);
        let outcomes = match deadline.filter(|_| priority == Priority::Foreground) {
            Some(deadline) => cache.environment.timeout_at(deadline, outcomes).await.ok()?,
            None => outcomes.await,
        };
        let pieces = match outcomes {
            Ok(pieces) => pieces.into_iter().collect::<Option<Vec<_>>>()?,
            Err(error) => return Some(Err(error)),
        };
        if let Some(offset) = offset {
            return Some(Ok(Some(join_pieces(&pieces, offset, range))));
        }
        match priority {
            Priority::Foreground => {
                cache.environment.timeout(STORE_TIMEOUT, self.wait_for_store(range)).await.ok()?
            }
            _ => self.wait_for_store(range).await,
        }
        Some(Ok(self.read_memory(range)))
    }

    /// Waits until the downloaded pieces of `range` are stored, or the copy is closed.
    async fn wait_for_store(&self, range: &Range<u64>) {
        loop {
            let change = self.store_signal.notified();
            if self.contains_range(range) || self.state.lock().is_closed {
                return;
            }
            change.await;
        }
    }

    pub fn read_memory(&self, range: &Range<u64>) -> Option<Bytes> {
        let Some(Storage::Memory(buffer)) = self.storage.get()? else { return None };
        let indexes =
            self.contains_range(range).then_some(range.start as usize..range.end as usize)?;
        buffer.lock().get(indexes).map(Bytes::copy_from_slice)
    }

    fn start_piece(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        state: &mut CopyState,
        range: Range<u64>,
        priority: Priority,
        admission: Admission,
    ) {
        assert!(!state.requested.overlaps(&range), "the bytes {range:?} must not be requested");
        let (fetch, download) = Fetch::new(priority);
        let is_large = matches!(admission, Admission::Prefetch(_) | Admission::History(..));
        let deadline = is_large.then(|| cache.get_instant() + PIECE_TIMEOUT);
        state.requested.insert(range.clone());
        state.pieces.insert(range.start, Piece { end: range.end, fetch, deadline });
        cache.environment.spawn(self.clone().run_piece(cache.clone(), range, download, admission));
    }

    async fn run_piece(
        self: Arc<Self>,
        cache: Arc<ObjectCache>,
        range: Range<u64>,
        Download { sender, mut priorities }: Download,
        admission: Admission,
    ) {
        let Some(object) = self.object.upgrade() else { return };
        let limits = &cache.downloads;
        let (ticket, permit, history_permit) = match admission {
            Admission::Immediate => (None, None, None),
            Admission::Miss(ticket) => (Some(ticket), None, None),
            Admission::Prefetch(permit) => (None, Some(permit), None),
            Admission::History(ticket, HistoryPermits { download, store }) => {
                (Some(ticket), Some(download), Some(store))
            }
        };
        // A piece of history has its own limits, and takes none of those that the current state waits for.
        let is_history = history_permit.is_some();
        let stores = match *priorities.borrow() {
            _ if is_history => &limits.history.stores,
            // Neither a miss nor a flush waits for the stores of a large prefetch.
            priority if priority <= Priority::Foreground => &limits.block_stores,
            _ => &limits.object_stores,
        };
        let create = || create_storage(&cache, &object, range.start == 0, is_history);
        let has_space = async || self.storage.get_or_init(create).await.is_some();
        if (ticket.is_none() || is_history) && !has_space().await {
            object.record_lack_of_space(&cache);
            return drop(sender.send(Ok(None)));
        }
        // A busy disk stores a rewrite far more slowly than the link delivers it, so its pieces count from their start.
        let count_piece = || limits.unstored_bytes.count_piece((range.end - range.start) as usize);
        let is_paced =
            self.get_allocation().is_some() && self.get_write_cause() == BackgroundCause::Rewrite;
        let unstored = is_paced.then(count_piece);
        let download = async {
            let miss_permit =
                OptionFuture::from(ticket.map(Ticket::wait_for_permit)).await.transpose()?;
            let bucket = cache.select_bucket(is_history);
            let bytes = object.download_range(bucket, range.clone(), &mut priorities, permit);
            Ok((miss_permit, bytes.await?))
        };
        let (miss_permit, bytes) = match download.await {
            Ok(output) => output,
            Err(error) => {
                self.remove_piece(&cache, range.clone(), &error);
                return drop(sender.send(Err(error)));
            }
        };
        // Until the piece is stored, further readers get the same result.
        drop(sender.send(Ok(Some(bytes.clone()))));
        let _buffer_permit = miss_permit.filter(|_| !is_history).map(|permit| {
            limits.unwritten_block_bytes.try_acquire_many(bytes.len() as u32).map_err(|_| permit)
        });
        let _unstored = (!is_history).then(|| unstored.unwrap_or_else(count_piece));
        if !has_space().await {
            return object.record_lack_of_space(&cache);
        }
        let _store_permit = stores.acquire().await;
        let (copy, target, object, offset) =
            (self.clone(), cache.clone(), object.clone(), range.start);
        let cause = if is_history { BackgroundCause::Replay } else { self.get_write_cause() };
        let store = move || copy.store_piece(&target, &object, (offset, bytes), cause);
        cache.environment.run_blocking(store).await;
        metrics::counter!("logkv_cache_history_bytes_total").increment(if is_history {
            range.end - offset
        } else {
            0
        });
    }

    fn get_write_cause(&self) -> BackgroundCause {
        match self.state.lock().prefetch {
            Some(Prefetch { rank: (Urgency::Rewrite, _), .. }) => BackgroundCause::Rewrite,
            _ => BackgroundCause::Write,
        }
    }

    fn remove_piece(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        range: Range<u64>,
        error: &BucketError,
    ) {
        let state = &mut *self.state.lock();
        state.pieces.remove(&range.start);
        state.requested.remove(range);
        match error {
            BucketError::QueueFull(_) => self.enqueue_prefetch(cache, state, None),
            _ => Self::end_prefetch(cache, state, Err(error.clone())),
        }
    }

    /// Stores `bytes` at `offset`. The last piece makes this the object's whole copy. Blocks.
    fn store_piece(
        &self,
        cache: &ObjectCache,
        object: &Arc<CachedObject>,
        (offset, bytes): (u64, Bytes),
        cause: BackgroundCause,
    ) {
        let storage = self.storage.get().and_then(Option::as_ref);
        let storage = storage.expect("a piece is downloaded only once it has storage");
        let (is_whole, end) = (bytes.len() as u64 == self.size_bytes, offset + bytes.len() as u64);
        let erasure_guard = self.has_erased_gaps.read();
        match storage {
            Storage::Memory(_) if is_whole => {}
            Storage::Memory(buffer) => {
                let mut buffer = buffer.lock();
                if buffer.is_empty() {
                    *buffer = vec![0; self.size_bytes as usize];
                }
                buffer[offset as usize..end as usize].copy_from_slice(&bytes);
            }
            Storage::Disk(allocation) => {
                let is_written = cache.disk.write_at(allocation, offset, bytes.clone(), cause);
                cache.disk_changes.notify_one();
                if !is_written {
                    return object.record_lack_of_space(cache);
                }
            }
        }
        let mut state = self.state.lock();
        state.pieces.remove(&offset);
        state.stored.insert(offset..end);
        drop(erasure_guard);
        self.store_signal.notify_waiters();
        if state.is_closed || state.stored.gaps(&(0..self.size_bytes)).next().is_some() {
            return;
        }
        // Under the lock, so that a read finds the bytes in one of the two copies.
        match storage {
            Storage::Memory(buffer) => {
                let bytes =
                    if is_whole { bytes } else { std::mem::take(&mut *buffer.lock()).into() };
                cache.store_in_memory(object, &bytes);
            }
            Storage::Disk(allocation) => object.disk_copy.store(Some(allocation.clone())),
        }
        drop(state);
        cache.finish_store(object);
    }
}

/// Pieces in any order would start every object of a large state, so those are assembled on the disk.
async fn create_storage(
    cache: &Arc<ObjectCache>,
    object: &Arc<CachedObject>,
    is_sequential: bool,
    is_history: bool,
) -> Option<Storage> {
    let memory =
        (!is_history && cache.fits_in_memory(object)).then(|| Storage::Memory(Mutex::default()));
    if memory.is_some() && (is_sequential || cache.has_state_in_memory()) {
        return memory;
    }
    let _permit = cache.downloads.allocations.acquire().await;
    let (target, object) = (cache.clone(), object.clone());
    let allocate = move || match object.get_residency() {
        Residency::History if is_history => target.allocate_history_space(&object),
        residency => target.allocate_disk_space(&object, residency),
    };
    cache.environment.run_blocking(allocate).await.map(Arc::new).map(Storage::Disk).or(memory)
}

/// Returns `range` of the consecutive `pieces`, which start at `offset`.
fn join_pieces(pieces: &[Bytes], mut offset: u64, range: &Range<u64>) -> Bytes {
    if let [piece] = pieces {
        return extract_range(piece, range.start - offset..range.end - offset);
    }
    let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
    for piece in pieces {
        let end = piece.len().min((range.end - offset) as usize);
        bytes.extend_from_slice(&piece[range.start.saturating_sub(offset) as usize..end]);
        offset += piece.len() as u64;
    }
    bytes.into()
}
