//! The handle of one object, and its reads from memory and from the disk.

use std::cmp::Reverse;
use std::ops::Range;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use futures::FutureExt;
use logkv_runtime::{
    Instant, QueuedRequest, end_attempt, end_memory_attempt, prefetch_memory, prefetch_value,
    wait_for_prefetches, wait_for_value,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use xxhash_rust::xxh3::xxh3_64;

use super::ObjectCache;
use super::disk::{
    Allocation, BackgroundCause, Class, Disk, DiskError, DiskRange, OPERATION_COST_BYTES,
    PieceRead, ReadCounters, Refusal,
};
use super::fair_queue::record_refusal;
use super::fetch::Fetches;
use super::requester::{get_disk_request, is_read_refusable};
use crate::{BucketError, Priority, QueueRefusal};

/// An index is a small share of the bytes that it locates, and saves as many requests as all of those. So
/// it stays this many times longer after its last read.
const INDEX_LIFETIME_FACTOR: u32 = 16;

/// What an object is to the node. An object is evicted only for one of the same or a later variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Residency {
    /// Unlikely to be read again, and discarded with its last handle.
    Obsolete,
    /// Read only at past txids. A new handle starts as this.
    History,
    /// Part of a replica's current state beyond its [`super::CacheQuota`], or about to be part of it.
    Current,
    /// Part of a replica's current state that is prefetched and never evicted.
    Pinned,
}

/// The handle of an immutable object, which stays valid when its bytes are evicted.
pub struct CachedObject {
    /// The hash of its name. A collision makes bytes fail their verification, which is a miss.
    pub(super) id: u64,
    size_bytes: u64,
    pub(super) memory_copy: ArcSwapOption<Bytes>,
    pub(super) disk_copy: ArcSwapOption<Allocation>,
    disk: Arc<Disk>,
    /// Set by a read, and moved into `last_use` by an eviction pass.
    is_used: AtomicBool,
    /// What a hit does not need, so that prefetching the handle loads one or two cache lines.
    pub(super) state: Box<ObjectState>,
}

pub(super) struct ObjectState {
    cache: Weak<ObjectCache>,
    name: Arc<str>,
    residency: Mutex<Residency>,
    is_index: AtomicBool,
    is_scattered: AtomicBool,
    /// See [`CachedObject::has_history_pieces`].
    pub has_history_pieces: AtomicBool,
    /// The offset and the bytes that [`CachedObject::trim_memory_copy`] has left in place of `memory_copy`. Both change
    /// under the lock of the cache's `memory_objects`.
    pub memory_part: ArcSwapOption<(u64, Bytes)>,
    last_use: Mutex<Instant>,
    disk_read_count: AtomicU64,
    /// See [`CachedObject::set_shard_id`].
    pub shard_id: Mutex<Option<u64>>,
    disk_counters: Arc<ReadCounters>,
    pub fetches: Mutex<Fetches>,
    /// Cancels the fetches of blocks when the whole object has arrived.
    pub completion: Notify,
}

/// The read of [`CachedObject::start_disk_read`]. Its bytes are not verified. Without them, or if they fail their
/// verification, the caller continues with [`CachedObject::read`].
pub struct DiskRead {
    object: Arc<CachedObject>,
    /// No other object gets these bytes of the disk meanwhile.
    _location: DiskRange,
    piece: PieceRead,
}

impl Future for DiskRead {
    type Output = Result<Option<Bytes>, BucketError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Self { object, piece, .. } = self.get_mut();
        let outcome = ready!(object.disk.poll_piece(piece, &object.state.disk_counters, context));
        Poll::Ready(match outcome {
            Ok(bytes) => {
                object.count_foreground_read();
                Ok(Some(bytes))
            }
            Err(DiskError::Refused(refusal)) => convert_refusal(refusal).map(|()| None),
            Err(DiskError::Failed(_)) => Ok(None),
        })
    }
}

impl CachedObject {
    pub(super) fn new(cache: &Arc<ObjectCache>, name: Arc<str>, size_bytes: u64) -> Self {
        Self {
            id: xxh3_64(name.as_bytes()),
            size_bytes,
            memory_copy: ArcSwapOption::empty(),
            disk_copy: ArcSwapOption::empty(),
            disk: cache.disk.clone(),
            is_used: true.into(),
            state: Box::new(ObjectState {
                cache: Arc::downgrade(cache),
                disk_counters: cache.disk.counters.get_counters(&name),
                name,
                residency: Residency::History.into(),
                is_index: false.into(),
                is_scattered: false.into(),
                has_history_pieces: false.into(),
                memory_part: ArcSwapOption::empty(),
                last_use: Mutex::default(),
                disk_read_count: 0.into(),
                shard_id: Mutex::default(),
                fetches: Mutex::default(),
                completion: Notify::new(),
            }),
        }
    }

    /// Returns the object's name.
    pub fn get_name(&self) -> &str {
        &self.state.name
    }

    /// Returns the object's length.
    pub fn get_size(&self) -> u64 {
        self.size_bytes
    }

    /// Returns whether the whole object is in memory, or on a disk that is not stalled.
    pub fn is_complete(&self) -> bool {
        self.is_in_memory() || self.is_on_disk()
    }

    pub(super) fn is_on_disk(&self) -> bool {
        self.disk_copy.load().as_deref().is_some_and(Allocation::is_readable)
    }

    /// Returns how many of its bytes are in memory.
    pub fn get_memory_size(&self) -> u64 {
        match self.is_in_memory() {
            true => self.size_bytes,
            false => self.state.memory_part.load().as_ref().map_or(0, |part| part.1.len() as u64),
        }
    }

    /// Frees the memory outside `range`, if the whole object is in memory and the disk can hold it. Blocks.
    pub fn trim_memory_copy(&self, range: Range<u64>) {
        assert!(
            range.start <= range.end && range.end <= self.size_bytes,
            "{range:?} must be within the object"
        );
        if let Ok(cache) = self.get_cache() {
            cache.trim_memory_copy(self, range);
        }
    }

    /// Returns whether a read needs no system call.
    pub fn is_in_memory(&self) -> bool {
        self.memory_copy.load().is_some()
    }

    /// Returns what the object is to the node.
    pub fn get_residency(&self) -> Residency {
        *self.state.residency.lock()
    }

    /// Sets what the object is to the node.
    pub fn set_residency(&self, residency: Residency) {
        let previous = std::mem::replace(&mut *self.state.residency.lock(), residency);
        if residency < previous.min(Residency::Current)
            && let Ok(cache) = self.get_cache()
        {
            cache.blocks.lock().remove_blocks(self.id, 0..u64::MAX);
            if residency == Residency::Obsolete {
                cache.obsolete_names.lock().push(self.state.name.clone());
            }
        }
    }

    /// Marks the object as one that locates the data in others, so that it leaves memory last.
    pub fn mark_as_index(&self) {
        self.state.is_index.store(true, Relaxed);
    }

    /// Marks the object as one whose neighboring bytes are seldom read together once it is history.
    pub fn mark_as_scattered(&self) {
        self.state.is_scattered.store(true, Relaxed);
    }

    pub(super) fn is_scattered(&self) -> bool {
        self.state.is_scattered.load(Relaxed)
    }

    pub(super) fn is_index(&self) -> bool {
        self.state.is_index.load(Relaxed)
    }

    pub(super) fn is_current_index(&self) -> bool {
        self.is_index() && self.get_residency() >= Residency::Current
    }

    /// Caches an object that this process is uploading. Blocks.
    pub fn insert(self: &Arc<Self>, payload: &Bytes) {
        self.store_payload(payload, BackgroundCause::Write);
    }

    /// Like [`Self::insert`], in turn with the downloads of `priority`. An indexer thus produces no faster than its
    /// node stores what the other indexers produce.
    pub async fn insert_in_turn(self: &Arc<Self>, payload: Bytes, priority: Priority) {
        let Ok(cache) = self.get_cache() else { return };
        let (stores, cause) = match priority {
            Priority::Background => (&cache.downloads.object_stores, BackgroundCause::Rewrite),
            _ => (&cache.downloads.block_stores, BackgroundCause::Write),
        };
        let (_permit, object) = (stores.acquire().await, self.clone());
        cache.environment.run_blocking(move || object.store_payload(&payload, cause)).await;
    }

    fn store_payload(self: &Arc<Self>, payload: &Bytes, cause: BackgroundCause) {
        assert_eq!(payload.len() as u64, self.size_bytes, "payload must be the whole object");
        self.set_residency(self.get_residency().max(Residency::Current));
        if let Ok(cache) = self.get_cache() {
            cache.store_object(self, payload, cause);
        }
    }

    /// Reads `range` and returns what `decode` makes of it. `decode` returns `None` for bytes that
    /// fail their checksum. The future is ready at once if the object is in memory or on tmpfs.
    pub async fn read<T>(
        self: &Arc<Self>,
        range: Range<u64>,
        priority: Priority,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, BucketError> {
        if let Some(value) = self.read_without_waiting(&range).and_then(&decode) {
            return Ok(value);
        }
        end_memory_attempt().await;
        Box::pin(self.read_slowly(range, priority, true, decode)).await
    }

    /// Like [`Self::read`], but a miss fetches exactly `range` and evicts nothing.
    pub async fn read_once<T>(
        self: &Arc<Self>,
        range: Range<u64>,
        priority: Priority,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, BucketError> {
        match self.read_without_waiting(&range).and_then(&decode) {
            Some(value) => Ok(value),
            None => Box::pin(self.read_slowly(range, priority, false, decode)).await,
        }
    }

    /// Starts loading what [`Self::prefetch_range`] reads into the processor's cache.
    pub fn prefetch_handle(&self) {
        self.memory_copy.load().iter().for_each(|bytes| prefetch_value(&**bytes));
    }

    /// Loads what a read needs to find its bytes into the processor's cache. Each turn loads what the next one follows.
    pub async fn prefetch_location(&self) {
        wait_for_value(self).await;
        if !self.is_in_memory() {
            wait_for_prefetches(|| {
                prefetch_value(&self.state.memory_part);
                self.disk_copy.load().iter().for_each(|allocation| prefetch_value(&**allocation));
            })
            .await;
            let prefetch_extents =
                |allocation: &Arc<Allocation>| prefetch_value(&*allocation.extents);
            wait_for_prefetches(|| self.disk_copy.load().iter().for_each(prefetch_extents)).await;
        }
    }

    /// Starts loading `range` into the processor's cache, if the object is in memory.
    pub fn prefetch_range(&self, range: Range<u64>) {
        if let Some(bytes) = &*self.memory_copy.load() {
            let start = bytes.as_ptr().wrapping_add(range.start as usize);
            prefetch_memory(start, (range.end - range.start) as usize);
        }
    }

    /// Starts reading `range` for `request`, if that takes one transfer from the object's whole copy on a device.
    pub fn start_disk_read(
        self: &Arc<Self>,
        range: Range<u64>,
        request: Arc<QueuedRequest>,
    ) -> Option<DiskRead> {
        let allocation = self.disk_copy.load_full().filter(|_| range.end <= self.size_bytes)?;
        let location = Some(DiskRange::from_allocation(allocation, range))
            .filter(|location| !location.range.is_empty() && location.is_readable())?;
        let piece = self.disk.try_start_read(&location, Class::Foreground(request))?;
        Some(DiskRead { object: self.clone(), _location: location, piece })
    }

    /// Returns `range`, which is not verified, if it is in memory or on tmpfs.
    pub fn read_without_waiting(&self, range: &Range<u64>) -> Option<Bytes> {
        if range.start > range.end || range.end > self.size_bytes {
            return None;
        }
        self.record_use();
        self.read_memory(range).or_else(|| {
            self.disk.read_without_waiting(self.disk_copy.load().as_ref()?, range.clone())
        })
    }

    pub(super) fn read_memory(&self, range: &Range<u64>) -> Option<Bytes> {
        if let Some(bytes) = &*self.memory_copy.load() {
            return Some(bytes.slice(range.start as usize..range.end as usize));
        }
        let part = self.state.memory_part.load();
        let (offset, bytes) = part.as_deref()?;
        let (start, end) =
            (range.start.checked_sub(*offset)? as usize, (range.end - offset) as usize);
        (end <= bytes.len()).then(|| bytes.slice(start..end))
    }

    async fn read_slowly<T>(
        self: &Arc<Self>,
        range: Range<u64>,
        priority: Priority,
        stores_blocks: bool,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, BucketError> {
        let create_error = || {
            let cause = format!("bytes {range:?} do not match their checksum");
            BucketError::corrupt(self.get_name(), cause)
        };
        if range.start > range.end || range.end > self.size_bytes {
            return Err(create_error());
        }
        if range.is_empty() {
            return decode(Bytes::new()).ok_or_else(create_error);
        }
        let cache = self.get_cache()?;
        loop {
            if let Some(bytes) = self.read_memory(&range) {
                if let Some(value) = decode(bytes) {
                    return Ok(value);
                }
                cache.discard_memory_copy(self);
            }
            if let Some(location) = self.locate_on_disk(&cache, &range) {
                match self.read_disk(&cache, &location, priority).await.map(&decode) {
                    Ok(Some(value)) => return Ok(value),
                    Ok(None) => self.discard_corrupt_bytes(&cache, &location, &range),
                    Err(DiskError::Failed(error)) => {
                        tracing::warn!(%error, "cannot read the cache");
                        self.discard_corrupt_bytes(&cache, &location, &range);
                    }
                    Err(DiskError::Refused(refusal)) => convert_refusal(refusal)?,
                }
            }
            end_attempt().await;
            let fetch = self.fetch_range(&cache, &range, priority, stores_blocks).boxed();
            match fetch.await {
                Ok(Some(bytes)) => return decode(bytes).ok_or_else(create_error),
                Ok(None) => {}
                // It had joined the fetch of a read that may be refused.
                Err(BucketError::QueueFull(_)) if !is_read_refusable() => {}
                Err(error) => return Err(error),
            }
        }
    }

    pub(super) fn locate_on_disk(
        &self,
        cache: &ObjectCache,
        range: &Range<u64>,
    ) -> Option<DiskRange> {
        let whole_copy = self.disk_copy.load_full().filter(|allocation| allocation.is_readable());
        if let Some(allocation) = whole_copy.or_else(|| self.find_piece(range)) {
            let location = DiskRange::from_allocation(allocation, range.clone());
            return Some(location).filter(DiskRange::is_readable);
        }
        let (indexes, now) = (cache.get_block_indexes(range), cache.get_instant());
        let offset = indexes.start * cache.block_size_bytes;
        let allocations = cache.blocks.lock().use_blocks(self.id, indexes, now)?.into();
        Some(DiskRange { allocations, range: range.start - offset..range.end - offset })
            .filter(DiskRange::is_readable)
    }

    async fn read_disk(
        self: &Arc<Self>,
        cache: &Arc<ObjectCache>,
        location: &DiskRange,
        priority: Priority,
    ) -> Result<Bytes, DiskError> {
        let class = match priority {
            Priority::CatchUp => Class::Background(BackgroundCause::Replay),
            _ if priority > Priority::Foreground => Class::Background(BackgroundCause::Compaction),
            _ => Class::Foreground(get_disk_request(cache.get_instant())),
        };
        let bytes = self.disk.read_range(location, class, &self.state.disk_counters).await?;
        if priority <= Priority::Foreground {
            self.count_foreground_read();
        }
        Ok(bytes)
    }

    /// An object moves to memory once its reads from the disk have cost as much as reading all of it.
    fn count_foreground_read(self: &Arc<Self>) {
        if self.has_history_pieces()
            && let Ok(cache) = self.get_cache()
        {
            cache.record_history_read();
        }
        let read_count = self.state.disk_read_count.fetch_add(1, Relaxed) + 1;
        if read_count.is_multiple_of(self.size_bytes.div_ceil(OPERATION_COST_BYTES))
            && !self.disk.is_in_memory()
            && let Some(cache) = self.get_cache().ok().filter(|cache| cache.fits_in_memory(self))
        {
            cache.environment.spawn(self.clone().promote_to_memory(cache.clone()));
        }
    }

    /// Reads the object from the disk into memory, if it belongs there and has space.
    pub async fn load_into_memory(self: &Arc<Self>) {
        if let Some(cache) =
            self.get_cache().ok().filter(|cache| !self.is_in_memory() && cache.fits_in_memory(self))
        {
            self.clone().promote_to_memory(cache).await;
        }
    }

    async fn promote_to_memory(self: Arc<Self>, cache: Arc<ObjectCache>) {
        let _permit = cache.downloads.promotions.acquire().await;
        if let Some(allocation) = self.disk_copy.load_full()
            && !self.is_in_memory()
            && cache.can_promote(&self)
            && let location = DiskRange::from_allocation(allocation, 0..self.size_bytes)
            && let class = Class::Background(BackgroundCause::Promotion)
            && let Ok(bytes) =
                self.disk.read_range(&location, class, &self.state.disk_counters).await
        {
            let target = cache.clone();
            let store = move || {
                target.store_in_memory(&self, &bytes);
                target.evict_from_memory();
            };
            cache.environment.run_blocking(store).await;
        }
    }

    fn discard_corrupt_bytes(&self, cache: &ObjectCache, location: &DiskRange, range: &Range<u64>) {
        tracing::debug!(name = self.get_name(), "discarding cached bytes that fail verification");
        metrics::counter!("logkv_cache_corrupt_reads_total").increment(1);
        cache.discard_disk_copy(self);
        cache.blocks.lock().remove_blocks(self.id, cache.get_block_indexes(range));
        location.allocations.iter().for_each(|allocation| allocation.device.record_failed_read());
        cache.disk_changes.notify_one();
    }

    pub(super) fn record_use(&self) {
        // Reading first keeps the cache line shared between the threads that use this object.
        if !self.is_used.load(Relaxed) {
            self.is_used.store(true, Relaxed);
        }
    }

    /// Returns the time of the first call after the last read.
    pub(super) fn get_last_use(&self, now: Instant) -> Instant {
        let mut last_use = self.state.last_use.lock();
        if self.is_used.swap(false, Relaxed) {
            *last_use = now;
        }
        *last_use
    }

    /// Among objects with one residency, that with the lowest rank is evicted first.
    pub(super) fn get_eviction_rank(&self, now: Instant) -> (Reverse<Duration>, bool) {
        let divisor = if self.is_index() { INDEX_LIFETIME_FACTOR } else { 1 };
        (Reverse((now - self.get_last_use(now)) / divisor), self.is_index())
    }

    pub(super) fn get_cache(&self) -> Result<Arc<ObjectCache>, BucketError> {
        let cache = self.state.cache.upgrade();
        cache.ok_or_else(|| BucketError::Transient("the cache is closed".into()))
    }
}

/// Succeeds if the read continues with the bucket.
fn convert_refusal(refusal: Refusal) -> Result<(), BucketError> {
    if refusal == Refusal::Stalled {
        return Ok(());
    }
    let error = record_refusal(QueueRefusal::DISK_TIER, refusal == Refusal::Overloaded);
    Err(if refusal == Refusal::Unresponsive { BucketError::DiskUnresponsive } else { error })
}
