//! Reads of one object through the cache.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Shared, try_join_all};
use logkv_runtime::{ThreadPool, prefetch_memory, prefetch_value};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::ObjectCache;
use super::file::CacheFile;
use crate::{BucketError, Priority};

/// The size of one request when a whole object is fetched.
const PREFETCH_RANGE_BYTES: u64 = 8 << 20;

/// A budget that makes only smaller requests cheap has enough requests for chunks.
const MIN_WHOLE_FETCH_LIMIT_BYTES: u64 = 1 << 20;

/// A miss of up to this many chunks fetches each by itself, and so shares the requests of concurrent
/// misses next to it, such as those of a scan's pages.
const MAX_SEPARATE_CHUNKS: usize = 2;

/// More than one tenant's replay causes in one object.
const MAX_RANGE_MISSES: u64 = 8;

type FetchResult = Result<Option<Bytes>, BucketError>;

/// The outcome of a fetch, and its priority.
type Fetch = (Shared<oneshot::Receiver<FetchResult>>, watch::Sender<Priority>);

/// The handle of an immutable object, which stays valid when its bytes are evicted.
pub struct CachedObject {
    cache: Weak<ObjectCache>,
    name: String,
    size_bytes: u64,
    chunk_size_bytes: u64,
    /// The whole object, if it is in memory.
    memory: ArcSwapOption<Bytes>,
    file: ArcSwapOption<CacheFile>,
    /// Serializes changes of `file` and of the cache's size.
    write_lock: Mutex<()>,
    /// The fetches in flight, by their first and end chunk.
    fetches: Mutex<BTreeMap<(usize, usize), Fetch>>,
    /// Cancels the other fetches when one has completed the object.
    completion: Notify,
    is_resident: AtomicBool,
    is_obsolete: AtomicBool,
    /// Set by a read, and moved into `last_use_ms` by an eviction pass.
    is_used: AtomicBool,
    /// In milliseconds of the monotonic clock.
    last_use_ms: AtomicU64,
    /// The misses that might have started a prefetch.
    range_miss_count: AtomicU64,
}

impl CachedObject {
    pub(super) fn new(cache: &Arc<ObjectCache>, name: &str, size_bytes: u64) -> Self {
        Self {
            cache: Arc::downgrade(cache),
            name: name.to_owned(),
            size_bytes,
            chunk_size_bytes: cache.config.chunk_size_bytes,
            memory: ArcSwapOption::empty(),
            file: ArcSwapOption::empty(),
            write_lock: Mutex::default(),
            fetches: Mutex::default(),
            completion: Notify::new(),
            is_resident: false.into(),
            is_obsolete: false.into(),
            is_used: true.into(),
            last_use_ms: 0.into(),
            range_miss_count: 0.into(),
        }
    }

    /// Returns the object's name.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns the object's length.
    pub fn get_size(&self) -> u64 {
        self.size_bytes
    }

    /// Returns whether every byte is cached.
    pub fn is_complete(&self) -> bool {
        self.get_cached_size() == self.size_bytes
    }

    /// Marks the object as part of a replica's current state, which is evicted last.
    pub fn set_resident(&self, is_resident: bool) {
        self.is_resident.store(is_resident, Relaxed);
        self.is_obsolete.store(false, Relaxed);
    }

    /// Marks the object as unlikely to be read again, so that it is evicted with its last handle.
    pub fn set_obsolete(&self) {
        self.is_resident.store(false, Relaxed);
        self.is_obsolete.store(true, Relaxed);
    }

    /// Reads `range` and returns what `decode` makes of it. `decode` returns `None` for bytes that
    /// fail their checksum. The future is ready at once if the bytes are in memory or the page cache.
    pub async fn read<T>(
        self: &Arc<Self>,
        range: Range<u64>,
        priority: Priority,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, BucketError> {
        match self.read_cached(&range).and_then(&decode) {
            Some(value) => Ok(value),
            None => Box::pin(self.read_slowly(range, priority, decode)).await,
        }
    }

    /// Like [`Self::read`], but a miss fetches exactly `range` and evicts nothing. Many misses
    /// in the current state, as when watches resume on a new replica, share its prefetch instead.
    pub async fn read_once<T>(
        self: &Arc<Self>,
        range: Range<u64>,
        priority: Priority,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, BucketError> {
        if let Some(value) = self.read_cached(&range).and_then(&decode) {
            return Ok(value);
        }
        let cache = self.get_cache()?;
        let is_popular = self.range_miss_count.fetch_add(1, Relaxed) >= MAX_RANGE_MISSES;
        if is_popular && self.is_resident() && cache.has_capacity(self.size_bytes)
            || self.is_fetched_whole(&cache)
        {
            self.prefetch_object(priority).await?;
        }
        if self.is_complete() {
            return self.read_slowly(range, priority, decode).await;
        }
        let bucket = cache.bucket.with_priority(priority);
        let bytes = bucket.get_range(&self.name, range.clone()).await?;
        decode(bytes).ok_or_else(|| self.describe_corruption(&range))
    }

    /// Caches the whole object.
    pub async fn prefetch_object(self: &Arc<Self>, priority: Priority) -> Result<(), BucketError> {
        let chunk_count = self.get_chunks(&(0..self.size_bytes)).end;
        if self.is_complete() {
            return Ok(());
        }
        let fits_in_memory = self.get_cache()?.fits_in_memory(self.size_bytes);
        let range_bytes = if fits_in_memory { self.size_bytes } else { PREFETCH_RANGE_BYTES };
        let step = range_bytes.div_ceil(self.chunk_size_bytes) as usize;
        let ranges =
            (0..chunk_count).step_by(step).map(|first| first..chunk_count.min(first + step));
        let missing = ranges.filter(|chunks| self.find_file(chunks.clone()).is_none());
        try_join_all(missing.map(|chunks| self.fetch_chunks(chunks, priority, true)))
            .await
            .map(drop)
    }

    /// Caches an object that this process is uploading. Blocks.
    pub fn insert(&self, payload: &Bytes) {
        assert_eq!(payload.len() as u64, self.size_bytes, "payload must be the whole object");
        self.store_chunks(0, payload);
    }

    fn read_cached(&self, range: &Range<u64>) -> Option<Bytes> {
        if range.end > self.size_bytes {
            return None;
        }
        // Reading first keeps the cache line shared between the threads that use this object.
        if !self.is_used.load(Relaxed) {
            self.is_used.store(true, Relaxed);
        }
        self.read_memory(range).or_else(|| {
            let file = self.file.load();
            let file = file.as_ref().filter(|file| file.has_chunks(self.get_chunks(range)))?;
            file.read_without_waiting(range.clone())
        })
    }

    /// Starts loading what [`Self::prefetch_range`] reads into the processor's cache.
    pub fn prefetch_handle(&self) {
        self.memory.load().iter().for_each(|bytes| prefetch_value(&**bytes));
    }

    /// Starts loading `range` into the processor's cache, if the object is in memory.
    pub fn prefetch_range(&self, range: Range<u64>) {
        if let Some(bytes) = &*self.memory.load() {
            let start = bytes.as_ptr().wrapping_add(range.start as usize);
            prefetch_memory(start, (range.end - range.start) as usize);
        }
    }

    fn read_memory(&self, range: &Range<u64>) -> Option<Bytes> {
        Some(self.memory.load().as_ref()?.slice(range.start as usize..range.end as usize))
    }

    async fn read_slowly<T>(
        self: &Arc<Self>,
        range: Range<u64>,
        priority: Priority,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, BucketError> {
        if range.end > self.size_bytes || self.size_bytes == 0 {
            return Err(self.describe_corruption(&range));
        }
        let cache = self.get_cache()?;
        loop {
            if let Some(bytes) = self.read_memory(&range) {
                if let Some(value) = decode(bytes) {
                    return Ok(value);
                }
                self.discard_memory();
            }
            if let Some(file) = self.find_file(self.get_chunks(&range)) {
                let (environment, file_range) = (cache.bucket.get_environment(), range.clone());
                let read = environment.run_blocking(move || file.read(file_range));
                if let Some(value) = read.await.ok().and_then(&decode) {
                    return Ok(value);
                }
                tracing::warn!(self.name, "discarding a corrupt cache file");
                self.discard_file();
            }
            if let Some(bytes) = self.fetch_range(&cache, &range, priority).await? {
                return decode(bytes).ok_or_else(|| self.describe_corruption(&range));
            }
        }
    }

    /// Returns `range` from the bucket, or `None` if other fetches have completed the object first.
    async fn fetch_range(
        self: &Arc<Self>,
        cache: &ObjectCache,
        range: &Range<u64>,
        priority: Priority,
    ) -> Result<Option<Bytes>, BucketError> {
        let is_whole = self.is_fetched_whole(cache) || self.should_join_prefetch(cache);
        let chunks = self.get_chunks(&if is_whole { 0..self.size_bytes } else { range.clone() });
        let offset = chunks.start as u64 * self.chunk_size_bytes;
        let bytes = if !is_whole && (2..=MAX_SEPARATE_CHUNKS).contains(&chunks.len()) {
            let fetches = chunks.map(|chunk| self.fetch_chunks(chunk..chunk + 1, priority, false));
            let parts: Option<Vec<_>> = try_join_all(fetches).await?.into_iter().collect();
            parts.map(|parts| parts.concat().into())
        } else {
            self.fetch_chunks(chunks, priority, is_whole).await?
        };
        cache.miss_count.fetch_add(1, Relaxed);
        // A copy, so that a small value does not keep its chunks in memory.
        let range = (range.start - offset) as usize..(range.end - offset) as usize;
        Ok(bytes.map(|bytes| Bytes::copy_from_slice(&bytes[range])))
    }

    /// Returns whether a miss joins or starts the object's prefetch because of the other misses. A cold
    /// replica under load would otherwise spend its request budget on every chunk of its shard, and of
    /// the recent history.
    fn should_join_prefetch(&self, cache: &ObjectCache) -> bool {
        let downloads = &cache.downloads;
        if !downloads.are_misses_congested() || !cache.fits_in_memory(self.size_bytes) {
            return false;
        }
        let (is_prefetching, fetch_count) = {
            let fetches = self.fetches.lock();
            (fetches.contains_key(&(0, self.get_chunks(&(0..self.size_bytes)).end)), fetches.len())
        };
        let should_start = || match self.is_resident() {
            // `has_capacity` visits every object, so only some misses call it.
            true => {
                self.range_miss_count.fetch_add(1, Relaxed) % MAX_RANGE_MISSES == 1
                    && cache.has_capacity(self.size_bytes)
            }
            false => downloads.are_misses_queued() && fetch_count as u64 >= MAX_RANGE_MISSES,
        };
        is_prefetching || downloads.has_prefetch_capacity(self.size_bytes) && should_start()
    }

    /// Returns whether a miss shares the request of the object's prefetch. A node of a large cluster has
    /// so few requests a second that fetching chunks would delay the prefetch by minutes.
    fn is_fetched_whole(&self, cache: &ObjectCache) -> bool {
        let cheap_size_bytes = cache.bucket.get_cheap_size();
        self.is_resident()
            && cheap_size_bytes > MIN_WHOLE_FETCH_LIMIT_BYTES
            && self.size_bytes <= cheap_size_bytes
            && (self.size_bytes <= PREFETCH_RANGE_BYTES || cache.fits_in_memory(self.size_bytes))
            && cache.has_capacity(self.size_bytes)
    }

    /// Joins or starts the fetch of `chunks`, which completes even if every waiter is cancelled. Returns
    /// `None` if other fetches complete the object first.
    async fn fetch_chunks(
        self: &Arc<Self>,
        chunks: Range<usize>,
        priority: Priority,
        is_prefetch: bool,
    ) -> FetchResult {
        let (cache, key) = (self.get_cache()?, (chunks.start, chunks.end));
        let start = chunks.start as u64 * self.chunk_size_bytes;
        let end = self.size_bytes.min(chunks.end as u64 * self.chunk_size_bytes);
        // Only its own task polls the download. Storing it may start a thread, which would stall a
        // request thread for as long as other threads are in page faults.
        let start_fetch = || {
            let environment = cache.bucket.get_environment().with_pool(ThreadPool::Stream);
            let (object, (sender, outcome)) = (self.clone(), oneshot::channel());
            let (priority_sender, priorities) = watch::channel(priority);
            environment.spawn(async move {
                let result =
                    object.download_range(&cache, start..end, priorities, is_prefetch).await;
                object.fetches.lock().remove(&key);
                drop(sender.send(result));
            });
            (outcome.shared(), priority_sender)
        };
        let outcome = {
            let mut fetches = self.fetches.lock();
            let (outcome, priorities) = fetches.entry(key).or_insert_with(start_fetch);
            // With a lower priority it may wait for as long as higher ones use the budget.
            priorities.send_if_modified(|current| {
                std::mem::replace(current, priority.min(*current)) > priority
            });
            outcome.clone()
        };
        outcome.await.unwrap_or_else(|_| Err(BucketError::Transient("the cache is closed".into())))
    }

    async fn download_range(
        self: &Arc<Self>,
        cache: &ObjectCache,
        range: Range<u64>,
        priorities: watch::Receiver<Priority>,
        is_prefetch: bool,
    ) -> FetchResult {
        let (offset, size_bytes) = (range.start, range.end - range.start);
        let download = async {
            let permit = cache.downloads.acquire_permit(size_bytes, is_prefetch).await;
            (cache.bucket.get_shared_range(&self.name, range, priorities).await, permit)
        };
        let completion = self.completion.notified();
        if self.is_complete() {
            return Ok(None);
        }
        let (bytes, _permit) = tokio::select! {
            biased;
            () = completion => return Ok(None),
            (bytes, permit) = download => (bytes?, permit),
        };
        if bytes.len() as u64 != size_bytes {
            return Err(BucketError::corrupt(&self.name, "it is truncated"));
        }
        let (object, payload) = (self.clone(), bytes.clone());
        let store = move || object.store_chunks(offset, &payload);
        let _store_permit = cache.downloads.stores.acquire().await;
        cache.bucket.get_environment().run_blocking(store).await;
        if self.is_complete() {
            self.completion.notify_waiters();
        }
        Ok(Some(bytes))
    }

    fn store_chunks(&self, offset: u64, bytes: &Bytes) {
        let Ok(cache) = self.get_cache() else { return };
        let size_bytes = bytes.len() as u64;
        let is_in_memory = size_bytes == self.size_bytes && cache.fits_in_memory(size_bytes);
        if is_in_memory {
            // Adding first keeps the counter from going below zero.
            cache.memory_size_bytes.fetch_add(size_bytes, Relaxed);
            if self.memory.swap(Some(Arc::new(bytes.clone()))).is_some() {
                cache.memory_size_bytes.fetch_sub(size_bytes, Relaxed);
            }
        }
        self.is_used.store(true, Relaxed);
        let is_written = !is_in_memory || cache.take_write_budget(size_bytes);
        if is_written && self.write_chunks(&cache, offset, bytes).is_err_and(is_disk_full) {
            cache.free_disk_space();
        } else if cache.is_over_limit() {
            cache.evict_objects();
        }
    }

    fn write_chunks(&self, cache: &ObjectCache, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        let file = self.file.load_full().map_or_else(|| self.open_file(cache, None), Ok);
        let outcome = file.and_then(|file| file.write_chunks(offset, bytes, self.chunk_size_bytes));
        let added_bytes = outcome.inspect_err(|error| {
            tracing::debug!(self.name, %error, "cannot write to the cache");
            metrics::counter!("logkv_cache_write_errors_total").increment(1);
        })?;
        cache.size_bytes.fetch_add(added_bytes, Relaxed);
        Ok(())
    }

    /// Removes the object from memory. With `keeps_copy`, it is written to disk first. Blocks.
    pub(super) fn evict_from_memory(&self, cache: &ObjectCache, keeps_copy: bool) {
        if let Some(bytes) = self.memory.load_full()
            && keeps_copy
            && self.get_file_size() < self.size_bytes
        {
            // After a failure, the next read is a miss.
            drop(self.write_chunks(cache, 0, &bytes));
        }
        self.discard_memory();
    }

    pub(super) fn discard_memory(&self) {
        if let (Some(_), Ok(cache)) = (self.memory.swap(None), self.get_cache()) {
            cache.memory_size_bytes.fetch_sub(self.size_bytes, Relaxed);
        }
    }

    fn open_file(&self, cache: &ObjectCache, size: Option<u64>) -> io::Result<Arc<CacheFile>> {
        let chunk_count = self.get_chunks(&(0..self.size_bytes)).end;
        let file =
            Arc::new(CacheFile::open(&cache.config.directory, &self.name, chunk_count, size)?);
        self.file.store(Some(file.clone()));
        cache.file_count.fetch_add(1, Relaxed);
        Ok(file)
    }

    pub(super) fn adopt_file(&self) {
        if let Ok(cache) = self.get_cache()
            && self.open_file(&cache, Some(self.size_bytes)).is_ok()
        {
            cache.size_bytes.fetch_add(self.size_bytes, Relaxed);
        }
    }

    pub(super) fn discard_file(&self) {
        let _guard = self.write_lock.lock();
        if let (Some(file), Ok(cache)) = (self.file.swap(None), self.get_cache()) {
            cache.size_bytes.fetch_sub(file.cached_size_bytes.load(Relaxed), Relaxed);
            cache.file_count.fetch_sub(1, Relaxed);
            file.remove();
        }
    }

    pub(super) fn has_file(&self) -> bool {
        self.file.load().is_some()
    }

    /// Returns whether a read needs no system call.
    pub fn is_in_memory(&self) -> bool {
        self.memory.load().is_some()
    }

    pub(super) fn is_resident(&self) -> bool {
        self.is_resident.load(Relaxed)
    }

    pub(super) fn is_obsolete(&self) -> bool {
        self.is_obsolete.load(Relaxed)
    }

    pub(super) fn get_cached_size(&self) -> u64 {
        if self.is_in_memory() { self.size_bytes } else { self.get_file_size() }
    }

    fn get_file_size(&self) -> u64 {
        self.file.load().as_ref().map_or(0, |file| file.cached_size_bytes.load(Relaxed))
    }

    /// The object with the lowest rank is evicted first.
    pub(super) fn get_eviction_rank(&self, now_ms: u64) -> (bool, u64) {
        if self.is_used.swap(false, Relaxed) {
            self.last_use_ms.store(now_ms, Relaxed);
        }
        (self.is_resident(), self.last_use_ms.load(Relaxed))
    }

    fn find_file(&self, chunks: Range<usize>) -> Option<Arc<CacheFile>> {
        self.file.load_full().filter(|file| file.has_chunks(chunks))
    }

    fn get_chunks(&self, range: &Range<u64>) -> Range<usize> {
        let size_bytes = self.chunk_size_bytes;
        (range.start / size_bytes) as usize..range.end.div_ceil(size_bytes) as usize
    }

    fn get_cache(&self) -> Result<Arc<ObjectCache>, BucketError> {
        self.cache.upgrade().ok_or_else(|| BucketError::Transient("the cache is closed".into()))
    }

    fn describe_corruption(&self, range: &Range<u64>) -> BucketError {
        BucketError::corrupt(&self.name, format!("bytes {range:?} do not match their checksum"))
    }
}

fn is_disk_full(error: io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
