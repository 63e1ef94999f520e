//! Downloads for misses, and the start of prefetches. Concurrent readers share them.
//!
//! A miss in a pinned object fetches a piece of its [`PartialCopy`], and so may one in history (see `history`).
//! Any other fetches blocks.
//!
//! Misses of the current state and of history each wait in a [`FairQueue`], and prefetches in neither.
//! A queue admits only as many as the request budget starts in about one request's time, which keeps them
//! out of the bucket client's queue, where the order is that of arrival.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, OptionFuture, Shared, WeakShared};
use logkv_runtime::{Environment, Instant, ThreadPool};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use super::blocks::Owner;
use super::disk::{Allocation, BackgroundCause, extract_range};
use super::download_queue::{DownloadQueue, MAX_PREFETCH_WAIT, UnstoredBytes, Urgency};
use super::fair_queue::{FairQueue, Ticket};
use super::history::HistoryLimits;
use super::miss_limit::MissLimit;
use super::partial_copy::{Admission, PartialCopy};
use super::requester::{get_requester, is_read_refusable};
use super::{CachedObject, ObjectCache, Residency};
use crate::download_window::DownloadPermit;
use crate::{BucketClient, BucketError, Priority};

/// The size of a sequential reader's requests. It adds 3 ms to a request that takes 20 to 200 ms.
pub const READ_AHEAD_BYTES: u64 = 256 << 10;
/// Twice the mean time of a small GET, so that the misses in flight can use the whole request budget.
const MISS_TIME: Duration = Duration::from_millis(150);
/// Lets a cold read fetch from all its layers at once, however small the budget.
const MIN_CONCURRENT_MISSES: usize = 32;
/// A request up to this size takes about as long as the smallest.
const MAX_SMALL_REQUEST_BYTES: u64 = 1 << 20;
/// The time that the download window takes to measure the link.
const RATE_MEASUREMENT_TIME: Duration = Duration::from_secs(1);
/// More small reads than one replay has in one object.
const MAX_SMALL_CATCH_UPS: u64 = 8;
/// A burst of downloads would otherwise start a thread for each.
const MAX_CONCURRENT_STORES: usize = 4;
/// Blocks that arrive while this many bytes wait for the disk are not stored.
const MAX_UNWRITTEN_BLOCK_BYTES: usize = 32 << 20;

/// `None` if the reader must look in the cache again.
pub(super) type FetchResult = Result<Option<Bytes>, BucketError>;
pub(super) type Outcome = Shared<oneshot::Receiver<FetchResult>>;
type CatchUpFetch = BoxFuture<'static, Result<Bytes, BucketError>>;

#[derive(Default)]
pub(super) struct Fetches {
    /// Those of blocks, by the first and the end offset.
    in_flight: BTreeMap<(u64, u64), Fetch>,
    /// By the first and the end offset. Each is driven by its readers, and is cancelled with the last.
    catch_ups: BTreeMap<(u64, u64), WeakShared<CatchUpFetch>>,
    partial_copy: Option<Arc<PartialCopy>>,
    /// Whether the last partial copy had no space. Only [`CachedObject::reopen_partial_copy`] then starts another.
    lacks_space: bool,
    small_catch_up_count: u64,
}

impl Fetches {
    /// Returns a fetch of blocks that covers `range`, and its first offset.
    fn find_block_fetch(&self, cache: &ObjectCache, range: &Range<u64>) -> Option<(u64, &Fetch)> {
        let distance_bytes = READ_AHEAD_BYTES + cache.block_size_bytes;
        let earlier = (range.start.saturating_sub(distance_bytes), 0)..=(range.start, u64::MAX);
        let (key, fetch) = self.in_flight.range(earlier).find(|(key, _)| key.1 >= range.end)?;
        Some((key.0, fetch))
    }
}

/// The side of a fetch that its readers join.
pub(super) struct Fetch {
    outcome: Outcome,
    priorities: watch::Sender<Priority>,
}

impl Fetch {
    pub fn new(priority: Priority) -> (Self, Download) {
        let ((sender, outcome), (priority_sender, priorities)) =
            (oneshot::channel(), watch::channel(priority));
        let fetch = Self { outcome: outcome.shared(), priorities: priority_sender };
        (fetch, Download { sender, priorities })
    }

    /// Raises the fetch to `priority`. With a lower one, it may wait for as long as higher ones use the budget.
    pub fn join(&self, priority: Priority) -> Outcome {
        self.priorities.send_if_modified(|current| {
            std::mem::replace(current, priority.min(*current)) > priority
        });
        self.outcome.clone()
    }
}

/// The side of a fetch that its task holds. It completes even if every reader is cancelled.
pub(super) struct Download {
    pub sender: oneshot::Sender<FetchResult>,
    pub priorities: watch::Receiver<Priority>,
}

pub(super) async fn wait_for_outcome(outcome: Outcome) -> FetchResult {
    outcome.await.unwrap_or_else(|_| Err(BucketError::Transient("the cache is closed".into())))
}

pub(super) struct DownloadLimits {
    current_misses: Arc<FairQueue>,
    history_misses: Arc<FairQueue>,
    history_miss_limit: Mutex<MissLimit>,
    pub queue: Mutex<DownloadQueue>,
    pub history: HistoryLimits,
    pub unstored_bytes: UnstoredBytes,
    pub unwritten_block_bytes: Semaphore,
    /// Held while a partial copy gets its space.
    pub allocations: Semaphore,
    /// One permit for each thread that stores a piece of a prefetch.
    pub object_stores: Semaphore,
    /// One permit for each thread that stores what a miss or a flush has fetched.
    pub block_stores: Semaphore,
    /// Held while an object is read from the disk into memory.
    pub promotions: Semaphore,
}

impl DownloadLimits {
    pub fn new(environment: &Environment) -> Self {
        let create_queue =
            |tier| FairQueue::new(environment, tier, MIN_CONCURRENT_MISSES, MISS_TIME);
        Self {
            // These misses end once the replica has loaded, so a retry is useful.
            current_misses: create_queue(("bucket", false)),
            history_misses: create_queue(("history", true)),
            history_miss_limit: Mutex::default(),
            queue: Mutex::default(),
            history: HistoryLimits::default(),
            unstored_bytes: UnstoredBytes::default(),
            unwritten_block_bytes: Semaphore::new(MAX_UNWRITTEN_BLOCK_BYTES),
            allocations: Semaphore::new(1),
            object_stores: Semaphore::new(MAX_CONCURRENT_STORES),
            block_stores: Semaphore::new(MAX_CONCURRENT_STORES),
            promotions: Semaphore::new(1),
        }
    }
}

impl ObjectCache {
    /// Returns the bytes that [`CachedObject::start_read_ahead`] can hold until they are read.
    pub fn get_read_ahead_capacity(&self) -> u64 {
        self.get_block_capacity(0) / 2
    }

    pub(super) fn get_block_indexes(&self, range: &Range<u64>) -> Range<u64> {
        range.start / self.block_size_bytes..range.end.div_ceil(self.block_size_bytes)
    }

    /// Returns the size below which no piece is worth a request. A node of a large cluster has few a second.
    fn get_min_piece_size(&self) -> u64 {
        Some(self.bucket.get_cheap_size())
            .filter(|size| *size > MAX_SMALL_REQUEST_BYTES)
            .unwrap_or(1)
    }

    pub(super) fn get_bulk_piece_size(&self) -> u64 {
        let size_bytes = self.bucket.download_window.get_request_size();
        self.disk.align_up(size_bytes.max(self.get_min_piece_size()))
    }

    /// Misses of this size load an object at the link's rate, and so do the pieces that fill the gaps between them.
    pub(super) fn get_miss_piece_size(&self) -> u64 {
        let size_bytes = self.bucket.get_saturating_size().min(MAX_SMALL_REQUEST_BYTES);
        self.disk.align_up(size_bytes.max(self.get_min_piece_size()).next_power_of_two())
    }

    fn enqueue_miss(&self, owner: Owner, is_refusable: bool) -> Result<Ticket, BucketError> {
        let DownloadLimits { current_misses, history_misses, .. } = &self.downloads;
        let queue = if owner.is_history { history_misses } else { current_misses };
        let mut permit_count = self.bucket.get_request_concurrency(MISS_TIME);
        if owner.is_history {
            let mut limit = self.downloads.history_miss_limit.lock();
            let measure_load = || (self.environment.get_busy_time(), queue.get_held_count());
            permit_count = limit.update_limit(self.get_instant(), permit_count, measure_load);
        }
        queue.set_permit_count(permit_count.max(MIN_CONCURRENT_MISSES));
        queue.take_ticket(is_refusable)
    }

    pub(super) fn enqueue_history_miss(&self) -> Result<Ticket, BucketError> {
        self.bucket.record_demand();
        self.enqueue_miss(
            Owner { is_history: true, requester: get_requester() },
            is_read_refusable(),
        )
    }
}

impl CachedObject {
    /// Queues the download of the whole object, or changes its urgency. The future ends once the object is cached or
    /// is found to have no space. Dropping the future cancels nothing, but lowering the residency does.
    pub fn prefetch_object(
        self: &Arc<Self>,
        urgency: Urgency,
    ) -> impl Future<Output = Result<(), BucketError>> + use<> {
        let outcome = self.get_cache().map(|cache| {
            self.reopen_partial_copy(&cache)?.start_prefetch(&cache, urgency, self.get_residency())
        });
        async { OptionFuture::from(outcome?.map(wait_for_outcome)).await.transpose().map(drop) }
    }

    /// Returns the bytes of its whole or partial copy.
    pub fn get_cached_size(&self) -> u64 {
        let partial_bytes = self.get_partial_copy().map_or(0, |copy| copy.get_stored_size());
        if self.is_complete() { self.get_size() } else { partial_bytes }
    }

    /// Returns whether its whole or partial copy has `range`.
    pub fn is_range_cached(&self, range: &Range<u64>) -> bool {
        self.is_complete() || self.find_piece(range).is_some()
    }

    pub(super) fn get_partial_copy(&self) -> Option<Arc<PartialCopy>> {
        self.state.fetches.lock().partial_copy.clone()
    }

    /// Returns or creates the partial copy, unless the object is complete or lacks space.
    pub(super) fn open_partial_copy(
        self: &Arc<Self>,
        cache: &ObjectCache,
    ) -> Option<Arc<PartialCopy>> {
        let fetches = &mut *self.state.fetches.lock();
        let is_needed = !self.is_complete() && !fetches.lacks_space && self.get_size() > 0;
        let create_copy = || PartialCopy::new(cache, self);
        is_needed.then(|| fetches.partial_copy.get_or_insert_with(create_copy).clone())
    }

    /// Like [`Self::open_partial_copy`], even if the last one had no space.
    pub(super) fn reopen_partial_copy(
        self: &Arc<Self>,
        cache: &ObjectCache,
    ) -> Option<Arc<PartialCopy>> {
        self.state.fetches.lock().lacks_space = false;
        self.open_partial_copy(cache)
    }

    /// Returns whether there was one.
    pub(super) fn close_partial_copy(&self, cache: &ObjectCache) -> bool {
        let copy = self.state.fetches.lock().partial_copy.take();
        copy.inspect(|copy| copy.close(cache)).is_some()
    }

    pub(super) fn record_lack_of_space(&self, cache: &ObjectCache) {
        self.state.fetches.lock().lacks_space = true;
        self.close_partial_copy(cache);
    }

    /// Returns the allocation of the partial copy, if that has `range`.
    pub(super) fn find_piece(&self, range: &Range<u64>) -> Option<Arc<Allocation>> {
        self.get_partial_copy().filter(|copy| copy.contains_range(range))?.get_allocation().cloned()
    }

    /// Starts fetching at least `size_bytes` from the start of `range` for a sequential reader, unless
    /// `range` is cached.
    pub fn start_read_ahead(self: &Arc<Self>, range: Range<u64>, size_bytes: u64) {
        let range = range.start..range.end.min(self.get_size());
        if !range.is_empty()
            && !self.is_complete()
            && let Ok(cache) = self.get_cache()
            && cache.get_read_ahead_capacity() >= READ_AHEAD_BYTES
            && self.locate_on_disk(&cache, &range).is_none()
        {
            // After a refusal, the reader's own miss reports it.
            let Some(copy) = self.select_partial_copy(&cache) else {
                return drop(self.start_block_fetch(
                    &cache,
                    &range,
                    Some(size_bytes),
                    Priority::Foreground,
                ));
            };
            let unit_bytes = cache.get_miss_piece_size().max(size_bytes.next_power_of_two());
            drop(
                self.fetch_pieces(&cache, &copy, &range, Priority::Foreground, unit_bytes)
                    .now_or_never(),
            );
        }
    }

    /// Returns `range` from the bucket, or `None` if the cache may have it by now.
    pub(super) async fn fetch_range(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        range: &Range<u64>,
        priority: Priority,
        stores_blocks: bool,
    ) -> FetchResult {
        let bytes = if let Some(result) = self.fetch_pinned_range(cache, range, priority).await {
            result?
        } else if self.is_complete()
            || priority == Priority::CatchUp && self.fetch_for_catch_ups(cache, range).await
        {
            None
        } else if self.is_history_request(priority)
            && !self.has_block_fetch(cache, range)
            && let Some(result) = self.fetch_history_range(cache, range).await
        {
            result?
        } else if stores_blocks {
            let (offset, outcome) = self.start_block_fetch(cache, range, None, priority)?;
            let bytes = wait_for_outcome(outcome).await?;
            bytes.map(|bytes| extract_range(&bytes, range.start - offset..range.end - offset))
        } else if priority == Priority::CatchUp {
            Some(self.join_catch_up(cache, range.clone()).await?)
        } else {
            Some(self.download_uncached_range(cache, range.clone(), priority).await?)
        };
        cache.miss_count.fetch_add(stores_blocks.into(), Relaxed);
        Ok(bytes)
    }

    fn has_block_fetch(&self, cache: &ObjectCache, range: &Range<u64>) -> bool {
        self.state.fetches.lock().find_block_fetch(cache, range).is_some()
    }

    /// Downloads the whole object, once, if many catch-ups read small parts of it, and returns whether it is cached.
    /// Thousands of watches that resume together would otherwise need a request each for every object.
    async fn fetch_for_catch_ups(
        self: &Arc<Self>,
        cache: &ObjectCache,
        range: &Range<u64>,
    ) -> bool {
        let is_small = (range.end - range.start) * 4 * MAX_SMALL_CATCH_UPS <= self.get_size();
        let is_link_slow = (1..self.get_size()).contains(&cache.get_download_rate());
        if !is_small || is_link_slow || self.get_residency() != Residency::History {
            return false;
        }
        let is_due = {
            let fetches = &mut *self.state.fetches.lock();
            let is_new = !fetches.catch_ups.contains_key(&(range.start, range.end));
            fetches.small_catch_up_count += u64::from(is_new);
            is_new && fetches.small_catch_up_count == MAX_SMALL_CATCH_UPS + 1
        };
        let is_due = is_due || self.get_partial_copy().is_some_and(|copy| copy.has_prefetch());
        is_due && self.prefetch_object(Urgency::Read).await.is_ok() && self.is_complete()
    }

    /// Returns the partial copy, if misses fetch its pieces.
    fn select_partial_copy(self: &Arc<Self>, cache: &ObjectCache) -> Option<Arc<PartialCopy>> {
        let is_usable = self.get_residency() == Residency::Pinned;
        let copy = is_usable.then(|| self.open_partial_copy(cache))??;
        copy.get_allocation().is_none_or(|allocation| allocation.is_readable()).then_some(copy)
    }

    /// Returns `None` if the partial copy does not provide `range`.
    async fn fetch_pinned_range(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        range: &Range<u64>,
        priority: Priority,
    ) -> Option<FetchResult> {
        let copy = self.select_partial_copy(cache)?;
        if let Some(bytes) = copy.read_memory(range) {
            return Some(Ok(Some(bytes)));
        }
        if let Some(deadline) = self.find_prefetch_deadline(cache) {
            let wait = cache.environment.timeout_at(deadline, self.prefetch_object(Urgency::Read));
            return Some(wait.await.unwrap_or(Ok(())).map(|()| None));
        }
        let unit_bytes = match priority {
            Priority::Foreground => cache.get_miss_piece_size(),
            _ => cache.get_bulk_piece_size().next_power_of_two(),
        };
        self.fetch_pieces(cache, &copy, range, priority, unit_bytes).await
    }

    async fn fetch_pieces(
        &self,
        cache: &Arc<ObjectCache>,
        copy: &Arc<PartialCopy>,
        range: &Range<u64>,
        priority: Priority,
        unit_bytes: u64,
    ) -> Option<FetchResult> {
        let admit_piece = |_| {
            if priority != Priority::Foreground || self.get_size() < cache.get_min_piece_size() {
                return Ok(Some(Admission::Immediate));
            }
            let owner = Owner { is_history: false, requester: get_requester() };
            cache.enqueue_miss(owner, is_read_refusable()).map(Admission::Miss).map(Some)
        };
        copy.fetch_range(cache, range, (priority, unit_bytes), admit_piece).await
    }

    /// Returns until when a miss waits for the whole object. A state that fits in memory loads in seconds, and
    /// thousands of misses or refusals would take the processors from that.
    fn find_prefetch_deadline(&self, cache: &ObjectCache) -> Option<Instant> {
        let (limits, now) = (&cache.downloads, cache.get_instant());
        if !cache.fits_in_memory(self)
            || limits.current_misses.get_held_count() < MIN_CONCURRENT_MISSES
            || !cache.has_state_in_memory()
            || cache.is_load_slow()
        {
            return None;
        }
        let deadline = limits.queue.lock().get_start_instant().unwrap_or(now) + MAX_PREFETCH_WAIT;
        // The wait is decided again once the link's rate is known.
        let is_measured = cache.get_download_rate() > 0;
        let end = if is_measured { deadline } else { deadline.min(now + RATE_MEASUREMENT_TIME) };
        (now < deadline).then_some(end)
    }

    fn download_uncached_range(
        &self,
        cache: &ObjectCache,
        range: Range<u64>,
        priority: Priority,
    ) -> impl Future<Output = Result<Bytes, BucketError>> + use<> {
        let (bucket, name) = (cache.bucket.clone(), self.get_name().to_owned());
        async move {
            let (_, mut priorities) = watch::channel(priority);
            bucket.get_shared_range(&name, range, &mut priorities, None).await
        }
    }

    /// Joins or starts the download of `range`. Watches that resume together read the same pages.
    fn join_catch_up(&self, cache: &ObjectCache, range: Range<u64>) -> Shared<CatchUpFetch> {
        let (catch_ups, key) = (&mut self.state.fetches.lock().catch_ups, (range.start, range.end));
        catch_ups.retain(|_, fetch| fetch.upgrade().is_some_and(|fetch| fetch.peek().is_none()));
        if let Some(fetch) = catch_ups.get(&key).and_then(WeakShared::upgrade) {
            return fetch;
        }
        let fetch = self.download_uncached_range(cache, range, Priority::CatchUp).boxed().shared();
        catch_ups.extend(fetch.downgrade().map(|weak_fetch| (key, weak_fetch)));
        fetch
    }

    /// Joins a fetch that covers `range`, or starts one of the blocks of `range` and of `read_ahead_bytes` from its start.
    /// If those would not be stored, it fetches only `range`. Returns the offset of its bytes too.
    fn start_block_fetch(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        range: &Range<u64>,
        read_ahead_bytes: Option<u64>,
        priority: Priority,
    ) -> Result<(u64, Outcome), BucketError> {
        let mut fetches = self.state.fetches.lock();
        if let Some((offset, fetch)) = fetches.find_block_fetch(cache, range) {
            return Ok((offset, fetch.join(priority)));
        }
        let residency = self.get_residency();
        let owner =
            Owner { is_history: residency < Residency::Current, requester: get_requester() };
        let enqueue = || {
            cache.bucket.record_demand();
            cache.enqueue_miss(owner, is_read_refusable())
        };
        let ticket = (priority == Priority::Foreground).then(enqueue).transpose()?;
        let fetch_end = range.end.max(range.start + read_ahead_bytes.unwrap_or(0));
        let indexes = cache.get_block_indexes(&(range.start..fetch_end.min(self.get_size())));
        let has_locality = !(owner.is_history && self.is_scattered());
        // Whole blocks would take the bandwidth of an overdue prefetch.
        let is_admitted = read_ahead_bytes.is_some()
            || fetches.partial_copy.is_none()
                && cache.blocks.lock().admit_blocks(self.id, indexes.clone(), owner, has_locality);
        let get_offset = |index| self.get_size().min(index * cache.block_size_bytes);
        let [start, end] = match is_admitted {
            true => [indexes.start, indexes.end].map(get_offset),
            false => [range.start, range.end],
        };
        let (fetch, mut download) = Fetch::new(priority);
        let outcome = fetch.join(priority);
        fetches.in_flight.insert((start, end), fetch);
        let (object, task_cache) = (self.clone(), cache.clone());
        let is_history = self.is_history_request(priority);
        // The stream threads apply the feed, and a small miss would wake them twice.
        let pool = match is_history && read_ahead_bytes.is_none() {
            true => ThreadPool::Request,
            false => ThreadPool::Stream,
        };
        cache.environment.with_pool(pool).spawn(async move {
            let bucket = task_cache.select_bucket(is_history);
            let result = object.download_blocks(bucket, start..end, &mut download, ticket).await;
            let end_fetch =
                move |object: &Self| object.state.fetches.lock().in_flight.remove(&(start, end));
            if is_admitted && let Ok(Some(bytes)) = result.clone() {
                // Until the blocks are stored, further readers get the same result.
                drop(download.sender.send(result));
                task_cache.clone().environment.spawn(async move {
                    object.store_blocks(&task_cache, indexes, bytes, owner).await;
                    end_fetch(&object);
                });
            } else {
                end_fetch(&object);
                drop(download.sender.send(result));
            }
        });
        Ok((start, outcome))
    }

    async fn download_blocks(
        &self,
        bucket: &BucketClient,
        range: Range<u64>,
        download: &mut Download,
        ticket: Option<Ticket>,
    ) -> FetchResult {
        let download = async {
            let _permit =
                OptionFuture::from(ticket.map(Ticket::wait_for_permit)).await.transpose()?;
            self.download_range(bucket, range, &mut download.priorities, None).await
        };
        let completion = self.state.completion.notified();
        if self.is_complete() {
            return Ok(None);
        }
        tokio::select! {
            biased;
            () = completion => Ok(None),
            bytes = download => bytes.map(Some),
        }
    }

    /// See [`BucketClient::get_shared_range`].
    pub(super) async fn download_range(
        &self,
        bucket: &BucketClient,
        range: Range<u64>,
        priorities: &mut watch::Receiver<Priority>,
        permit: Option<DownloadPermit>,
    ) -> Result<Bytes, BucketError> {
        let (name, size_bytes) = (self.get_name(), range.end - range.start);
        let bytes = bucket.get_shared_range(name, range, priorities, permit).await?;
        match bytes.len() as u64 == size_bytes {
            true => Ok(bytes),
            false => Err(BucketError::corrupt(name, "it is truncated")),
        }
    }

    /// Stores those of the blocks with `indexes`, which are `bytes`, that are missing.
    async fn store_blocks(
        &self,
        cache: &Arc<ObjectCache>,
        indexes: Range<u64>,
        bytes: Bytes,
        owner: Owner,
    ) {
        let (limits, id) = (&cache.downloads, self.id);
        let permit = limits.unwritten_block_bytes.try_acquire_many(bytes.len() as u32);
        if permit.is_err() || cache.disk.get_usable_size() == 0 {
            return;
        }
        cache.limit_blocks(0);
        let get_block = |index: u64| {
            let start = ((index - indexes.start) * cache.block_size_bytes) as usize;
            (index, bytes.slice(start..bytes.len().min(start + cache.block_size_bytes as usize)))
        };
        let is_missing = |index: &u64| !cache.blocks.lock().contains_block((id, *index));
        let blocks: Vec<_> = indexes.clone().filter(is_missing).map(get_block).collect();
        if blocks.is_empty() {
            return;
        }
        let _store_permit = limits.block_stores.acquire().await;
        let target = cache.clone();
        let store = move || {
            for (index, block) in blocks {
                if !target.blocks.lock().evict_for_block(owner) {
                    return;
                }
                let allocation = target.disk.allocate_bytes(target.block_size_bytes);
                if let Some(copy) = allocation
                    .and_then(|space| target.disk.write_bytes(space, block, BackgroundCause::Write))
                {
                    let now = target.get_instant();
                    target.blocks.lock().insert_block((id, index), owner, copy, now);
                }
                target.disk_changes.notify_one();
            }
        };
        cache.environment.run_blocking(store).await;
    }
}
