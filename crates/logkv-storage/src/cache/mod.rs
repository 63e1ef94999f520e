//! A bounded cache of immutable bucket objects, in memory and on local disk.
//!
//! A whole object enters the memory tier as the buffer that was uploaded or downloaded, and a hit is
//! a slice of it. It is also written to disk while that stays below a modest rate, and otherwise only
//! if it is evicted from memory while it is in use. So a layer that compaction soon replaces costs no
//! copy and no disk write.
//!
//! On disk an object is a sparse file that is filled in chunks, and a hit is one `pread`. Both tiers
//! evict whole objects, least recently used first, and objects that a replica marks as resident last.
//!
//! The cache does not trust its disk and has no checksums of its own: every read passes a verifier,
//! and bytes that fail it are fetched again. A disk error only turns hits into misses.

mod downloads;
mod file;
mod object;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use logkv_runtime::Instant;
use parking_lot::Mutex;

use self::downloads::DownloadLimits;
pub use self::object::CachedObject;
use crate::BucketClient;

/// Each cached object holds a file descriptor.
const MAX_CACHED_OBJECTS: usize = 8192;
/// An object that is larger than this share of the memory tier goes to disk.
const MIN_OBJECTS_IN_MEMORY: u64 = 8;
/// The rate at which objects in memory are copied to disk for the next process.
const WRITE_THROUGH_BYTES_PER_S: f64 = 16e6;
const WRITE_THROUGH_BURST: Duration = Duration::from_secs(8);
/// History that was not read for this long is dropped from memory without a copy on disk.
const IDLE_TIME: Duration = Duration::from_secs(2);

/// The location and the limits of an [`ObjectCache`].
#[derive(Clone, Debug)]
pub struct CacheConfig {
    /// Used by one process and one store. The cache deletes `*.partial` and `*.object` files in it.
    pub directory: PathBuf,
    /// The limit on bytes on disk.
    pub capacity_bytes: u64,
    /// The limit on bytes in memory.
    pub memory_capacity_bytes: u64,
    /// The unit in which a miss is fetched.
    pub chunk_size_bytes: u64,
}

/// Counters since the start of the process.
#[derive(Clone, Copy, Debug)]
pub struct CacheStatistics {
    /// Bytes on disk.
    pub size_bytes: u64,
    /// Bytes in memory.
    pub memory_size_bytes: u64,
    /// Reads that waited for the bucket.
    pub miss_count: u64,
}

/// The cache of one process.
pub struct ObjectCache {
    config: CacheConfig,
    bucket: BucketClient,
    /// Every object that has a handle or a file.
    objects: Mutex<BTreeMap<String, Arc<CachedObject>>>,
    size_bytes: AtomicU64,
    file_count: AtomicUsize,
    miss_count: AtomicU64,
    memory_size_bytes: AtomicU64,
    /// Invariant: at most `config.memory_capacity_bytes`.
    memory_limit_bytes: AtomicU64,
    /// In milliseconds. See [`Self::set_idle_timeout`].
    idle_timeout_ms: AtomicU64,
    downloads: DownloadLimits,
    /// When the copies to disk so far would end at their rate.
    write_schedule: Mutex<Instant>,
    /// Concurrent passes would each evict the same excess.
    eviction_lock: Mutex<()>,
}

impl ObjectCache {
    /// Opens the cache, and adopts the complete objects of an earlier process.
    pub fn open(bucket: BucketClient, config: CacheConfig) -> Arc<Self> {
        let (objects, size_bytes, memory_size_bytes, file_count, miss_count) = Default::default();
        let (write_schedule, eviction_lock) = Default::default();
        let cache = Arc::new(Self {
            memory_limit_bytes: config.memory_capacity_bytes.into(),
            idle_timeout_ms: u64::MAX.into(),
            downloads: DownloadLimits::new(),
            config,
            bucket,
            objects,
            size_bytes,
            memory_size_bytes,
            file_count,
            miss_count,
            write_schedule,
            eviction_lock,
        });
        match file::list_complete_files(&cache.config.directory) {
            Ok(files) => {
                for (name, size_bytes) in files.into_iter() {
                    cache.get_object(&name, size_bytes).adopt_file();
                }
            }
            Err(error) => tracing::warn!(%error, ?cache.config.directory, "cannot use the cache"),
        }
        cache.evict_objects();
        cache
    }

    /// Returns the handle of an object, which is `size_bytes` long.
    pub fn get_object(self: &Arc<Self>, name: &str, size_bytes: u64) -> Arc<CachedObject> {
        let mut objects = self.objects.lock();
        match objects.get(name) {
            Some(object) if object.get_size() == size_bytes => return object.clone(),
            // An adopted file was truncated.
            Some(object) => object.discard_file(),
            None => {}
        }
        let object = Arc::new(CachedObject::new(self, name, size_bytes));
        objects.insert(name.to_owned(), object.clone());
        object
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> CacheStatistics {
        let (size_bytes, miss_count) =
            (self.size_bytes.load(Relaxed), self.miss_count.load(Relaxed));
        CacheStatistics {
            size_bytes,
            memory_size_bytes: self.memory_size_bytes.load(Relaxed),
            miss_count,
        }
    }

    /// Returns whether prefetching `size_bytes` leaves capacity for the misses of reads.
    pub fn has_capacity(&self, size_bytes: u64) -> bool {
        let objects = self.objects.lock();
        let resident = objects.values().filter(|object| object.is_resident());
        let file_count = resident.clone().filter(|object| object.has_file()).count();
        let resident_bytes: u64 = resident.map(|object| object.get_cached_size()).sum();
        file_count < MAX_CACHED_OBJECTS / 10 * 8
            && resident_bytes + size_bytes
                <= self.config.capacity_bytes.max(self.config.memory_capacity_bytes) / 10 * 8
    }

    /// Limits the memory tier to `limit_bytes` or its capacity, whichever is lower. Blocks.
    pub fn set_memory_limit(&self, limit_bytes: u64) {
        self.memory_limit_bytes.store(limit_bytes.min(self.config.memory_capacity_bytes), Relaxed);
        if self.is_over_limit() {
            self.evict_objects();
        }
    }

    /// Makes eviction discard the objects that have no handle and were not read for `timeout`. Nothing
    /// else tells the cache that the layers of a shard that has moved to another node were deleted.
    pub fn set_idle_timeout(&self, timeout: Duration) {
        self.idle_timeout_ms.store(timeout.as_millis() as u64, Relaxed);
    }

    /// Forgets unused objects, and discards files until the cache is within its limits. Blocks.
    pub fn evict_objects(&self) {
        self.evict_down_to(self.config.capacity_bytes, false);
    }

    /// The margins make one eviction pass serve many writes.
    fn is_over_limit(&self) -> bool {
        let is_over = |size: &AtomicU64, limit: u64| size.load(Relaxed) > limit + limit / 50;
        is_over(&self.size_bytes, self.config.capacity_bytes)
            || is_over(&self.memory_size_bytes, self.memory_limit_bytes.load(Relaxed))
            || self.file_count.load(Relaxed) > MAX_CACHED_OBJECTS + MAX_CACHED_OBJECTS / 50
    }

    /// Frees space on a disk that is full below the capacity. Other programs may be filling it, so the
    /// current state stays.
    fn free_disk_space(&self) {
        self.evict_down_to(self.size_bytes.load(Relaxed) / 10 * 9, true);
    }

    fn evict_down_to(&self, limit_bytes: u64, keeps_resident: bool) {
        let _guard = self.eviction_lock.lock();
        let now_ms = self.get_instant().since_origin().as_millis() as u64;
        let mut candidates = self.remove_unused_objects(now_ms);
        candidates.sort_by_cached_key(|object| std::cmp::Reverse(object.get_eviction_rank(now_ms)));
        for object in candidates.iter().rev() {
            if self.memory_size_bytes.load(Relaxed) <= self.memory_limit_bytes.load(Relaxed) {
                break;
            }
            let (is_resident, last_use_ms) = object.get_eviction_rank(now_ms);
            let is_in_use = now_ms - last_use_ms < IDLE_TIME.as_millis() as u64;
            object.evict_from_memory(self, is_resident || is_in_use);
        }
        candidates.retain(|object| object.has_file());
        while (self.size_bytes.load(Relaxed) > limit_bytes || candidates.len() > MAX_CACHED_OBJECTS)
            && let Some(object) = candidates.pop()
            && !(keeps_resident && object.is_resident())
        {
            object.discard_file();
        }
    }

    /// Discards the obsolete and the idle objects that have no handle, and returns the other cached ones.
    fn remove_unused_objects(&self, now_ms: u64) -> Vec<Arc<CachedObject>> {
        let is_idle = |object: &CachedObject| {
            now_ms - object.get_eviction_rank(now_ms).1 > self.idle_timeout_ms.load(Relaxed)
        };
        let (mut cached, mut unused) = (Vec::new(), Vec::new());
        self.objects.lock().retain(|_, object| {
            let is_held = Arc::strong_count(object) > 1;
            let is_cached = object.has_file() || object.is_in_memory();
            if is_cached && !is_held && (object.is_obsolete() || is_idle(object)) {
                unused.push(object.clone());
            } else if is_cached {
                cached.push(object.clone());
            }
            is_held || is_cached
        });
        for object in unused {
            object.discard_memory();
            object.discard_file();
        }
        cached
    }

    fn fits_in_memory(&self, size_bytes: u64) -> bool {
        size_bytes <= self.config.memory_capacity_bytes / MIN_OBJECTS_IN_MEMORY
    }

    fn get_instant(&self) -> Instant {
        self.bucket.get_environment().get_instant()
    }

    /// Returns whether an object in memory may be written to disk too.
    fn take_write_budget(&self, size_bytes: u64) -> bool {
        let (now, mut schedule) = (self.get_instant(), self.write_schedule.lock());
        let is_allowed = *schedule - now < WRITE_THROUGH_BURST;
        if is_allowed {
            let duration = Duration::from_secs_f64(size_bytes as f64 / WRITE_THROUGH_BYTES_PER_S);
            *schedule = now.max(*schedule) + duration;
        }
        is_allowed
    }
}
