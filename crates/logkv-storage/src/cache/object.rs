//! Reads of one object through the cache.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use parking_lot::Mutex;

use super::ObjectCache;
use super::file::CacheFile;
use crate::{BucketError, Priority};

/// The size of one request when a whole object is fetched.
const PREFETCH_RANGE_BYTES: u64 = 8 << 20;

type Fetch = Shared<BoxFuture<'static, Result<Bytes, BucketError>>>;

/// The handle of an immutable object, which stays valid when its bytes are evicted.
pub struct CachedObject {
    cache: Weak<ObjectCache>,
    name: String,
    size_bytes: u64,
    chunk_size_bytes: u64,
    file: ArcSwapOption<CacheFile>,
    /// Serializes changes of `file` and of the cache's size.
    write_lock: Mutex<()>,
    /// The fetches in flight, by their first and end chunk and their priority.
    fetches: Mutex<BTreeMap<(usize, usize, Priority), Fetch>>,
    is_resident: AtomicBool,
    is_obsolete: AtomicBool,
    /// Set by a read, and moved into `last_use` by an eviction pass.
    is_used: AtomicBool,
    last_use: AtomicU64,
}

impl CachedObject {
    pub(super) fn new(cache: &Arc<ObjectCache>, name: &str, size_bytes: u64) -> Self {
        Self {
            cache: Arc::downgrade(cache),
            name: name.to_owned(),
            size_bytes,
            chunk_size_bytes: cache.config.chunk_size_bytes,
            file: ArcSwapOption::empty(),
            write_lock: Mutex::default(),
            fetches: Mutex::default(),
            is_resident: false.into(),
            is_obsolete: false.into(),
            is_used: true.into(),
            last_use: 0.into(),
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
    /// fail their checksum. The future is ready at once if the bytes are in the page cache.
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

    /// Like [`Self::read`], but a miss fetches exactly `range` and evicts nothing.
    pub async fn read_once<T>(
        &self,
        range: Range<u64>,
        priority: Priority,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, BucketError> {
        if let Some(value) = self.read_cached(&range).and_then(&decode) {
            return Ok(value);
        }
        let bucket = self.get_cache()?.bucket.with_priority(priority);
        let bytes = bucket.get_range(&self.name, range.clone()).await?;
        decode(bytes).ok_or_else(|| self.describe_corruption(&range))
    }

    /// Caches the whole object.
    pub async fn prefetch(self: &Arc<Self>, priority: Priority) -> Result<(), BucketError> {
        let chunk_count = self.get_chunks(&(0..self.size_bytes)).end;
        let step = PREFETCH_RANGE_BYTES.div_ceil(self.chunk_size_bytes) as usize;
        let ranges =
            (0..chunk_count).step_by(step).map(|first| first..chunk_count.min(first + step));
        let missing = ranges.filter(|chunks| self.find_file(chunks.clone()).is_none());
        try_join_all(missing.map(|chunks| self.fetch_chunks(chunks, priority))).await.map(drop)
    }

    /// Caches an object that this process is uploading. Blocks.
    pub fn insert(&self, payload: &[u8]) {
        assert_eq!(payload.len() as u64, self.size_bytes, "payload must be the whole object");
        self.store_chunks(0, payload);
    }

    fn read_cached(&self, range: &Range<u64>) -> Option<Bytes> {
        let file = self.file.load();
        let file = file.as_ref().filter(|_| range.end <= self.size_bytes)?;
        // Reading first keeps the cache line shared between the threads that use this object.
        if !self.is_used.load(Relaxed) {
            self.is_used.store(true, Relaxed);
        }
        file.has_chunks(self.get_chunks(range)).then(|| file.read_without_waiting(range.clone()))?
    }

    async fn read_slowly<T>(
        self: &Arc<Self>,
        range: Range<u64>,
        priority: Priority,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, BucketError> {
        if range.end > self.size_bytes {
            return Err(self.describe_corruption(&range));
        }
        let (cache, chunks) = (self.get_cache()?, self.get_chunks(&range));
        if let Some(file) = self.find_file(chunks.clone()) {
            let file_range = range.clone();
            let read = cache.bucket.get_environment().run_blocking(move || file.read(file_range));
            if let Some(value) = read.await.ok().and_then(&decode) {
                return Ok(value);
            }
            tracing::warn!(self.name, "discarding a corrupt cache file");
            self.discard_file();
        }
        let offset = chunks.start as u64 * self.chunk_size_bytes;
        let bytes = self.fetch_chunks(chunks, priority).await?;
        cache.miss_count.fetch_add(1, Relaxed);
        // A copy, so that a small value does not keep its chunks in memory.
        let bytes = &bytes[(range.start - offset) as usize..(range.end - offset) as usize];
        decode(Bytes::copy_from_slice(bytes)).ok_or_else(|| self.describe_corruption(&range))
    }

    /// Joins or starts the fetch of `chunks`, which completes even if every waiter is cancelled.
    async fn fetch_chunks(
        self: &Arc<Self>,
        chunks: Range<usize>,
        priority: Priority,
    ) -> Result<Bytes, BucketError> {
        let bucket = self.get_cache()?.bucket.with_priority(priority);
        let key = (chunks.start, chunks.end, priority);
        let start = chunks.start as u64 * self.chunk_size_bytes;
        let end = self.size_bytes.min(chunks.end as u64 * self.chunk_size_bytes);
        let start_fetch = || {
            let (object, environment) = (self.clone(), bucket.get_environment().clone());
            let fetch = async move {
                let mut outcome = bucket.get_range(&object.name, start..end).await;
                match outcome.clone() {
                    Ok(bytes) if bytes.len() as u64 == end - start => {
                        let object = object.clone();
                        let store = move || object.store_chunks(start, &bytes);
                        bucket.get_environment().run_blocking(store).await;
                    }
                    Ok(_) => outcome = Err(BucketError::corrupt(&object.name, "it is truncated")),
                    Err(_) => {}
                }
                object.fetches.lock().remove(&key);
                outcome
            };
            let fetch = fetch.boxed().shared();
            environment.spawn(fetch.clone().map(drop));
            fetch
        };
        let fetch = {
            // A fetch with a lower priority may wait for as long as higher ones use the budget.
            let mut fetches = self.fetches.lock();
            let urgent = fetches.range((key.0, key.1, Priority::Control)..=key).next();
            let joined = urgent.map(|(_, fetch)| fetch.clone());
            joined.unwrap_or_else(|| fetches.entry(key).or_insert_with(start_fetch).clone())
        };
        fetch.await
    }

    fn store_chunks(&self, offset: u64, bytes: &[u8]) {
        let Ok(cache) = self.get_cache() else { return };
        let guard = self.write_lock.lock();
        let file = self.file.load_full().map_or_else(|| self.open_file(&cache, None), Ok);
        let outcome = file.and_then(|file| file.write_chunks(offset, bytes, self.chunk_size_bytes));
        cache.size_bytes.fetch_add(*outcome.as_ref().unwrap_or(&0), Relaxed);
        drop(guard);
        self.is_used.store(true, Relaxed);
        match outcome {
            Ok(_) if cache.is_over_limit() => cache.evict_objects(),
            Ok(_) => {}
            Err(error) => {
                tracing::debug!(self.name, %error, "cannot write to the cache");
                metrics::counter!("logkv_cache_write_errors_total").increment(1);
                if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) {
                    cache.free_disk_space();
                }
            }
        }
    }

    fn open_file(&self, cache: &ObjectCache, size: Option<u64>) -> std::io::Result<Arc<CacheFile>> {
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

    pub(super) fn is_resident(&self) -> bool {
        self.is_resident.load(Relaxed)
    }

    pub(super) fn is_obsolete(&self) -> bool {
        self.is_obsolete.load(Relaxed)
    }

    pub(super) fn get_cached_size(&self) -> u64 {
        self.file.load().as_ref().map_or(0, |file| file.cached_size_bytes.load(Relaxed))
    }

    /// The object with the lowest rank is evicted first.
    pub(super) fn get_eviction_rank(&self) -> (bool, u64) {
        if self.is_used.swap(false, Relaxed)
            && let Ok(cache) = self.get_cache()
        {
            self.last_use.store(cache.clock.load(Relaxed), Relaxed);
        }
        (self.is_resident(), self.last_use.load(Relaxed))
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
