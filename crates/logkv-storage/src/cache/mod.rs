//! A bounded cache of immutable bucket objects on local disk.
//!
//! Each object is a sparse file that is filled in chunks. A hit is one `pread` of exactly the bytes
//! that the caller needs. Whole objects are evicted, least recently used first, and objects that a
//! replica marks as resident go last.
//!
//! The cache does not trust its disk and has no checksums of its own: every read passes a verifier,
//! and bytes that fail it are fetched again. A disk error only turns hits into misses.

mod file;
mod object;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

pub use self::object::CachedObject;
use crate::BucketClient;

/// Each cached object holds a file descriptor.
const MAX_CACHED_OBJECTS: usize = 8192;

/// The location and the limits of an [`ObjectCache`].
#[derive(Clone, Debug)]
pub struct CacheConfig {
    /// Used by one process and one store. The cache deletes `*.partial` and `*.object` files in it.
    pub directory: PathBuf,
    /// The limit on cached bytes.
    pub capacity_bytes: u64,
    /// The unit in which a miss is fetched.
    pub chunk_size_bytes: u64,
}

/// Counters since the start of the process.
#[derive(Clone, Copy, Debug)]
pub struct CacheStatistics {
    /// Bytes on disk.
    pub size_bytes: u64,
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
    /// Advances with each eviction pass; an object records it when it is read.
    clock: AtomicU64,
}

impl ObjectCache {
    /// Opens the cache, and adopts the complete objects of an earlier process.
    pub fn open(bucket: BucketClient, config: CacheConfig) -> Arc<Self> {
        let (objects, size_bytes, file_count, miss_count, clock) = Default::default();
        let cache =
            Arc::new(Self { config, bucket, objects, size_bytes, file_count, miss_count, clock });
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
        CacheStatistics { size_bytes, miss_count }
    }

    /// Returns whether prefetching `size_bytes` leaves room for the misses of reads.
    pub fn has_room(&self, size_bytes: u64) -> bool {
        let objects = self.objects.lock();
        let resident = objects.values().filter(|object| object.is_resident());
        let resident_bytes: u64 = resident.map(|object| object.get_cached_size()).sum();
        resident_bytes + size_bytes <= self.config.capacity_bytes / 10 * 8
    }

    /// Forgets unused objects, and discards files until the cache is within its limits. Blocks.
    pub fn evict_objects(&self) {
        self.evict_down_to(self.config.capacity_bytes, false);
    }

    /// The margins make one eviction pass serve many writes.
    fn is_over_limit(&self) -> bool {
        self.size_bytes.load(Relaxed) > self.config.capacity_bytes + self.config.capacity_bytes / 50
            || self.file_count.load(Relaxed) > MAX_CACHED_OBJECTS + MAX_CACHED_OBJECTS / 50
    }

    /// Makes room on a disk that is full below the capacity. Other programs may be filling it, so the
    /// current state stays.
    fn free_disk_space(&self) {
        self.evict_down_to(self.size_bytes.load(Relaxed) / 10 * 9, true);
    }

    fn evict_down_to(&self, limit_bytes: u64, keeps_resident: bool) {
        self.clock.fetch_add(1, Relaxed);
        let (mut candidates, mut unused) = (Vec::new(), Vec::new());
        self.objects.lock().retain(|_, object| {
            let is_held = Arc::strong_count(object) > 1;
            if object.has_file() && !is_held && object.is_obsolete() {
                unused.push(object.clone());
            } else if object.has_file() {
                candidates.push(object.clone());
            }
            is_held || object.has_file()
        });
        unused.iter().for_each(|object| object.discard_file());
        candidates.sort_by_cached_key(|object| std::cmp::Reverse(object.get_eviction_rank()));
        while (self.size_bytes.load(Relaxed) > limit_bytes || candidates.len() > MAX_CACHED_OBJECTS)
            && let Some(object) = candidates.pop()
            && !(keeps_resident && object.is_resident())
        {
            object.discard_file();
        }
    }
}
