//! Downloads of blocks and of whole objects. Concurrent readers share them.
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
use logkv_runtime::Environment;
use tokio::sync::{Semaphore, watch};

use super::blocks::Owner;
use super::disk::extract_range;
use super::fair_queue::{FairQueue, Ticket, get_requester, is_read_refusable};
use super::{CachedObject, ObjectCache, Residency};
use crate::transfer_window::{self, TransferWindow};
use crate::{BucketError, Priority};

/// The size of a sequential reader's requests. It adds 3 ms to a request that takes 20 to 200 ms.
pub const READ_AHEAD_BYTES: u64 = 256 << 10;
/// Twice the mean time of a small GET, so that the misses in flight can use the whole request budget.
const MISS_TIME: Duration = Duration::from_millis(150);
/// Lets a cold read fetch from all its layers at once, however small the budget.
const MIN_CONCURRENT_MISSES: usize = 32;
/// A prefetch up to this size is as cheap as a miss, so it does not wait behind the large ones.
const MAX_SMALL_PREFETCH_BYTES: u64 = 1 << 20;
/// More misses than one reader causes in one object.
const MAX_RANGE_MISSES: u64 = 8;
/// A burst of downloads would otherwise start a thread for each.
const MAX_CONCURRENT_STORES: usize = 4;
/// Blocks that arrive while this many bytes wait for the disk are not stored.
const MAX_UNWRITTEN_BLOCK_BYTES: usize = 32 << 20;

/// `None` if the fetch was not needed or its object has no space, so that a reader starts again.
type FetchResult = Result<Option<Bytes>, BucketError>;
type Outcome = Shared<oneshot::Receiver<FetchResult>>;
type CatchUpFetch = BoxFuture<'static, Result<Bytes, BucketError>>;

/// The key of the fetch of a whole object.
const WHOLE_OBJECT: (u64, u64) = (0, u64::MAX);

#[derive(Default)]
pub(super) struct Fetches {
    /// The outcome and the priority of each, by its first and its end offset.
    in_flight: BTreeMap<(u64, u64), (Outcome, watch::Sender<Priority>)>,
    /// By the first and the end offset. Each is driven by its readers, and is cancelled with the last.
    catch_ups: BTreeMap<(u64, u64), WeakShared<CatchUpFetch>>,
    miss_count: u64,
}

impl Fetches {
    /// Raises the fetch with `key` to `priority`. With a lower one, it may wait for as long as higher
    /// ones use the budget.
    fn join_fetch(&self, key: (u64, u64), priority: Priority) -> Option<Outcome> {
        let (outcome, priorities) = self.in_flight.get(&key)?;
        priorities.send_if_modified(|current| {
            std::mem::replace(current, priority.min(*current)) > priority
        });
        Some(outcome.clone())
    }

    fn add_fetch(&mut self, key: (u64, u64), priority: Priority) -> (Download, Outcome) {
        let ((sender, outcome), (priority_sender, priorities)) =
            (oneshot::channel(), watch::channel(priority));
        let outcome = outcome.shared();
        self.in_flight.insert(key, (outcome.clone(), priority_sender));
        (Download { key, sender, priorities }, outcome)
    }
}

/// The side of a fetch that its task holds. It completes even if every reader is cancelled.
struct Download {
    key: (u64, u64),
    sender: oneshot::Sender<FetchResult>,
    priorities: watch::Receiver<Priority>,
}

async fn wait_for_outcome(outcome: Outcome) -> FetchResult {
    outcome.await.unwrap_or_else(|_| Err(BucketError::Transient("the cache is closed".into())))
}

pub(super) struct DownloadLimits {
    current_misses: Arc<FairQueue>,
    history_misses: Arc<FairQueue>,
    /// Counts every download of a whole object until it is stored.
    prefetch_bytes: Semaphore,
    /// Omits the files of a flush, for which the tail waits.
    bulk_window: TransferWindow,
    /// Makes the pages of replays complete one after another, if the link is slow.
    catch_up_window: Arc<TransferWindow>,
    unwritten_block_bytes: Semaphore,
    /// One permit for each thread that stores an object.
    object_stores: Semaphore,
    /// One permit for each thread that stores blocks.
    block_stores: Semaphore,
    /// Held while an object is read from the disk into memory.
    pub promotions: Semaphore,
}

impl DownloadLimits {
    pub fn new(environment: &Environment) -> Self {
        let create_queue =
            |tier| FairQueue::new(environment, tier, MIN_CONCURRENT_MISSES, MISS_TIME);
        Self {
            current_misses: create_queue("bucket"),
            history_misses: create_queue("history"),
            prefetch_bytes: Semaphore::new(transfer_window::MAX_BYTES),
            bulk_window: TransferWindow::new(environment),
            catch_up_window: Arc::new(TransferWindow::new(environment)),
            unwritten_block_bytes: Semaphore::new(MAX_UNWRITTEN_BLOCK_BYTES),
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

    fn enqueue_miss(&self, owner: Owner, is_refusable: bool) -> Result<Ticket, BucketError> {
        let DownloadLimits { current_misses, history_misses, .. } = &self.downloads;
        let queue = if owner.is_history { history_misses } else { current_misses };
        let permit_count = self.bucket.get_request_concurrency(MISS_TIME);
        queue.set_permit_count(permit_count.max(MIN_CONCURRENT_MISSES));
        queue.take_ticket(owner.requester, is_refusable, |permit| permit)
    }
}

impl CachedObject {
    /// Caches the whole object. It downloads nothing if there is no space for it.
    pub async fn prefetch_object(self: &Arc<Self>, priority: Priority) -> Result<(), BucketError> {
        if !self.is_complete() {
            self.fetch_object(&self.get_cache()?, priority).await?;
        }
        Ok(())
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
            drop(self.start_block_fetch(&cache, &range, Some(size_bytes), Priority::Foreground));
        }
    }

    /// Returns `range` from the bucket, or `None` if the whole object has arrived first.
    pub(super) async fn fetch_range(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        range: &Range<u64>,
        priority: Priority,
        stores_blocks: bool,
    ) -> FetchResult {
        let (offset, bytes) = if self.should_fetch_whole(cache, stores_blocks)
            && let Some(bytes) = self.fetch_object(cache, priority).await?
        {
            (0, Some(bytes))
        } else if stores_blocks {
            let (offset, outcome) = self.start_block_fetch(cache, range, None, priority)?;
            (offset, wait_for_outcome(outcome).await?)
        } else if priority == Priority::CatchUp {
            return self.join_catch_up(cache, range.clone()).await.map(Some);
        } else {
            let bucket = cache.bucket.with_priority(priority);
            return bucket.get_range(self.get_name(), range.clone()).await.map(Some);
        };
        cache.miss_count.fetch_add(stores_blocks.into(), Relaxed);
        Ok(bytes.map(|bytes| extract_range(&bytes, range.start - offset..range.end - offset)))
    }

    /// Joins or starts the download of `range`. Watches that resume together read the same pages.
    fn join_catch_up(&self, cache: &ObjectCache, range: Range<u64>) -> Shared<CatchUpFetch> {
        let (catch_ups, key) = (&mut self.state.fetches.lock().catch_ups, (range.start, range.end));
        catch_ups.retain(|_, fetch| fetch.upgrade().is_some_and(|fetch| fetch.peek().is_none()));
        if let Some(fetch) = catch_ups.get(&key).and_then(WeakShared::upgrade) {
            return fetch;
        }
        let (bucket, name) =
            (cache.bucket.with_priority(Priority::CatchUp), self.get_name().to_owned());
        let (window, size_bytes) =
            (cache.downloads.catch_up_window.clone(), range.end - range.start);
        let download = async move {
            window.run_transfer(size_bytes as usize, bucket.get_range(&name, range)).await
        };
        let fetch = download.boxed().shared();
        catch_ups.extend(fetch.downgrade().map(|weak_fetch| (key, weak_fetch)));
        fetch
    }

    /// Returns whether a miss joins or starts the prefetch of a pinned object. A cold replica under load
    /// would otherwise spend its request budget on every block of its shard, and a node of a large
    /// cluster has so few requests a second that any blocks would delay the prefetch by minutes.
    fn should_fetch_whole(&self, cache: &ObjectCache, stores_blocks: bool) -> bool {
        if self.get_residency() != Residency::Pinned {
            return false;
        }
        let cheap_size_bytes = cache.bucket.get_cheap_size();
        let is_cheap = cheap_size_bytes > MAX_SMALL_PREFETCH_BYTES.max(self.get_size());
        let is_congested = self.is_prefetch_imminent(cache)
            && cache.downloads.current_misses.get_held_count() >= MIN_CONCURRENT_MISSES;
        let mut fetches = self.state.fetches.lock();
        fetches.miss_count += 1;
        is_cheap || if stores_blocks { is_congested } else { fetches.miss_count > MAX_RANGE_MISSES }
    }

    async fn fetch_object(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        priority: Priority,
    ) -> FetchResult {
        let outcome = {
            let mut fetches = self.state.fetches.lock();
            fetches.join_fetch(WHOLE_OBJECT, priority).unwrap_or_else(|| {
                let (download, outcome) = fetches.add_fetch(WHOLE_OBJECT, priority);
                let (object, task_cache) = (self.clone(), cache.clone());
                cache.environment.spawn(async move {
                    let bulk_bytes =
                        if priority == Priority::Flush { 0 } else { object.get_counted_size() };
                    let transfer = object.download_object(&task_cache, download.priorities);
                    let window = &task_cache.downloads.bulk_window;
                    let result = window.run_transfer(bulk_bytes, transfer).await;
                    object.state.fetches.lock().in_flight.remove(&download.key);
                    drop(download.sender.send(result));
                });
                outcome
            })
        };
        wait_for_outcome(outcome).await
    }

    /// Returns what the download of the whole object takes of the limits on bytes in flight.
    fn get_counted_size(&self) -> usize {
        match self.get_size() {
            ..=MAX_SMALL_PREFETCH_BYTES => 0,
            size_bytes => transfer_window::MAX_BYTES.min(size_bytes as usize),
        }
    }

    async fn download_object(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        priorities: watch::Receiver<Priority>,
    ) -> FetchResult {
        let (size_bytes, limits) = (self.get_size(), &cache.downloads);
        let _permit = limits.prefetch_bytes.acquire_many(self.get_counted_size() as u32).await;
        if self.is_complete() {
            return Ok(None);
        }
        let mut allocation = None;
        if !cache.fits_in_memory(self) {
            let _permit = limits.object_stores.acquire().await;
            let (target, residency) = (cache.clone(), self.get_residency());
            let allocate = move || target.allocate_disk_space(size_bytes, residency);
            allocation = cache.environment.run_blocking(allocate).await;
            if allocation.is_none() {
                return Ok(None);
            }
        }
        let bytes = self.download_range(cache, 0..size_bytes, priorities).await?;
        let _permit = limits.object_stores.acquire().await;
        let (target, object, payload) = (cache.clone(), self.clone(), bytes.clone());
        let store = move || target.store_object(&object, &payload, allocation);
        cache.environment.run_blocking(store).await;
        if self.is_complete() {
            self.state.completion.notify_waiters();
        }
        Ok(Some(bytes))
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
        let distance_bytes = READ_AHEAD_BYTES + cache.block_size_bytes;
        let earlier = (range.start.saturating_sub(distance_bytes), 0)..=(range.start, u64::MAX);
        let mut keys = fetches.in_flight.range(earlier).map(|(key, _)| *key);
        if let Some(key) = keys.find(|key| *key != WHOLE_OBJECT && key.1 >= range.end)
            && let Some(outcome) = fetches.join_fetch(key, priority)
        {
            return Ok((key.0, outcome));
        }
        let residency = self.get_residency();
        let owner =
            Owner { is_history: residency < Residency::Current, requester: get_requester() };
        let is_imminent = self.is_prefetch_imminent(cache);
        let enqueue = || {
            // More requests for a cold replica would take the processors from its prefetch.
            if residency != Residency::Pinned {
                cache.bucket.record_demand();
            }
            cache.enqueue_miss(owner, !is_imminent && is_read_refusable())
        };
        let ticket = (priority == Priority::Foreground).then(enqueue).transpose()?;
        let fetch_end = range.end.max(range.start + read_ahead_bytes.unwrap_or(0));
        let indexes = cache.get_block_indexes(&(range.start..fetch_end.min(self.get_size())));
        // Whole blocks would take the bandwidth of an overdue prefetch.
        let is_admitted = read_ahead_bytes.is_some()
            || match residency {
                Residency::Pinned => is_imminent,
                _ => cache.blocks.lock().admit_blocks(self.id, indexes.clone(), owner),
            };
        let get_offset = |index| self.get_size().min(index * cache.block_size_bytes);
        let [start, end] = match is_admitted {
            true => [indexes.start, indexes.end].map(get_offset),
            false => [range.start, range.end],
        };
        let (download, outcome) = fetches.add_fetch((start, end), priority);
        let (object, task_cache) = (self.clone(), cache.clone());
        cache.environment.spawn(async move {
            let Download { key, sender, priorities } = download;
            let result = object.download_blocks(&task_cache, start..end, priorities, ticket).await;
            let end_fetch = || object.state.fetches.lock().in_flight.remove(&key);
            if is_admitted && let Ok(Some(bytes)) = result.clone() {
                // Until the blocks are stored, further readers get the same result.
                drop(sender.send(result));
                object.store_blocks(&task_cache, indexes, bytes, owner).await;
                end_fetch();
            } else {
                end_fetch();
                drop(sender.send(result));
            }
        });
        Ok((start, outcome))
    }

    async fn download_blocks(
        &self,
        cache: &ObjectCache,
        range: Range<u64>,
        priorities: watch::Receiver<Priority>,
        ticket: Option<Ticket>,
    ) -> FetchResult {
        let download = async {
            let _permit =
                OptionFuture::from(ticket.map(Ticket::wait_for_permit)).await.transpose()?;
            self.download_range(cache, range, priorities).await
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

    async fn download_range(
        &self,
        cache: &ObjectCache,
        range: Range<u64>,
        priorities: watch::Receiver<Priority>,
    ) -> Result<Bytes, BucketError> {
        let (name, size_bytes) = (self.get_name(), range.end - range.start);
        let bytes = cache.bucket.get_shared_range(name, range, priorities).await?;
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
                if let Some(copy) =
                    allocation.and_then(|space| target.disk.write_bytes(space, &block))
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
