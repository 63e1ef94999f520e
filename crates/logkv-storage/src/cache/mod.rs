//! A bounded cache of immutable bucket objects, in memory and in one file on each local disk.
//!
//! A whole object enters the memory tier as the buffer that was uploaded or downloaded, and a hit is
//! a slice of it. It is also written to disk, unless compaction replaces it first (see `write_back`).
//!
//! On disk a whole object is a few extents, so the memory that describes the disk follows the number of
//! objects and not of bytes. A hit reads only the pages that it needs. A miss fetches a piece of such a copy, or
//! else *blocks*, which have a share of the same file (journal/disk-cache.md).
//!
//! The cache does not trust its disk and has no checksums of its own: every read passes a verifier,
//! and bytes that fail it are fetched again. A disk error only turns hits into misses.

mod blocks;
mod catalog;
mod deletions;
mod disk;
mod download_queue;
mod fair_queue;
mod fetch;
mod history;
mod hot_keys;
mod miss_limit;
mod object;
mod partial_copy;
mod placement;
mod quota;
mod requester;
mod write_back;

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use logkv_runtime::{Environment, Instant, Task, ThreadPool};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::blocks::BlockTable;
pub use self::disk::batch_disk_reads;
use self::disk::{Allocation, Device, Disk};
pub use self::download_queue::Urgency;
pub use self::fair_queue::MAX_QUEUE_DELAY;
use self::fetch::DownloadLimits;
pub use self::fetch::READ_AHEAD_BYTES;
pub use self::object::{CachedObject, DiskRead, Residency};
pub use self::quota::CacheQuota;
pub use self::requester::{
    charge_read, charge_tenant, has_pending_disk_reads, mark_snapshot_as_old,
};
use crate::BucketClient;

/// This share of the disk is reserved for blocks. They also use what whole objects leave.
const BLOCK_SHARE_DIVISOR: u64 = 8;
/// The table takes about 250 bytes for a block, so it stays at 3% of the memory tier.
const MEMORY_BYTES_PER_BLOCK: u64 = 8 << 10;
const BLOCK_COUNT_LIMITS: (u64, u64) = (1 << 14, 1 << 18);

/// The directory of an [`ObjectCache`] on one device.
#[derive(Clone, Debug)]
pub struct CacheDirectory {
    /// Used by one store. Each process that shares it has its own `N.data` and `N.catalog`.
    pub path: PathBuf,
    /// The limit on its bytes.
    pub capacity_bytes: u64,
    /// Whether the directory's space is unknown. A larger data file then raises the capacity, and is not truncated.
    pub is_capacity_estimated: bool,
    /// The nodes that use its device, and divide that device's queue.
    pub node_count: NonZeroU64,
}

impl CacheDirectory {
    /// Creates one from any kind of path.
    pub fn new(path: impl Into<PathBuf>, capacity_bytes: u64) -> Self {
        Self {
            path: path.into(),
            capacity_bytes,
            is_capacity_estimated: false,
            node_count: NonZeroU64::MIN,
        }
    }
}

/// The location and the limits of an [`ObjectCache`].
#[derive(Clone, Debug)]
pub struct CacheConfig {
    /// One for each device.
    pub directories: Vec<CacheDirectory>,
    /// The limit on bytes in memory.
    pub memory_capacity_bytes: u64,
    /// The unit in which a miss is fetched, before it is rounded up to the disk's alignment.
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
    /// See [`BucketClient::with_history_bucket`].
    history_bucket: BucketClient,
    /// Downloads run in the stream pool. Storing one may start a thread, which would stall a request
    /// thread for as long as other threads are in page faults.
    environment: Environment,
    /// Every object that has a handle, a whole copy or a block.
    objects: Mutex<BTreeMap<Arc<str>, Arc<CachedObject>>>,
    /// The objects that are discarded once they have no handle.
    obsolete_names: Mutex<Vec<Arc<str>>>,
    /// See [`Self::set_idle_timeout`].
    idle_timeout: Mutex<Duration>,
    next_sweep: Mutex<Instant>,
    demands: Mutex<quota::Demands>,

    /// The objects with a copy in memory, by ID.
    memory_objects: Mutex<BTreeMap<u64, Weak<CachedObject>>>,
    memory_size_bytes: AtomicU64,
    /// Invariant: at most `config.memory_capacity_bytes`.
    memory_limit_bytes: AtomicU64,
    /// See [`Self::set_state_on_disk`].
    is_state_on_disk: AtomicBool,
    /// Concurrent passes would each evict the same excess.
    memory_eviction_lock: Mutex<()>,

    disk: Arc<Disk>,
    /// Keeps the space that an eviction frees for the allocation that needed it.
    disk_eviction_lock: Mutex<()>,
    write_budget: Mutex<write_back::WriteBudget>,
    /// Wakes the catalog's task after a write, an eviction or a failure.
    disk_changes: Arc<Notify>,
    disk_tasks: OnceLock<[Task; 2]>,

    blocks: Mutex<BlockTable<Arc<Allocation>>>,
    block_size_bytes: u64,
    block_capacity_bytes: AtomicU64,

    downloads: DownloadLimits,
    miss_count: AtomicU64,
}

impl ObjectCache {
    /// Opens the cache, and adopts what an earlier process left on the disk. Blocks, but continues without a disk
    /// that stalls.
    pub fn open(bucket: BucketClient, config: CacheConfig) -> Arc<Self> {
        Self::open_with_file(bucket, config, None)
    }

    /// Like [`Self::open`]. With `unlinked_file`, it stores nothing else, so it ends with the process.
    pub fn open_with_file(
        bucket: BucketClient,
        config: CacheConfig,
        unlinked_file: Option<std::fs::File>,
    ) -> Arc<Self> {
        let environment = bucket.get_environment().with_pool(ThreadPool::Stream);
        let disk = Disk::new(&environment, &config.directories, unlinked_file.is_some());
        let block_size_bytes = disk.align_up(config.chunk_size_bytes);
        let cache = Arc::new(Self {
            objects: Mutex::default(),
            obsolete_names: Mutex::default(),
            idle_timeout: Duration::MAX.into(),
            next_sweep: Mutex::default(),
            demands: Mutex::default(),
            memory_objects: Mutex::default(),
            memory_size_bytes: 0.into(),
            memory_limit_bytes: config.memory_capacity_bytes.into(),
            is_state_on_disk: false.into(),
            memory_eviction_lock: Mutex::default(),
            disk: Arc::new(disk),
            disk_eviction_lock: Mutex::default(),
            write_budget: Mutex::default(),
            disk_changes: Arc::default(),
            disk_tasks: OnceLock::new(),
            blocks: BlockTable::new(0).into(),
            block_size_bytes,
            block_capacity_bytes: 0.into(),
            downloads: DownloadLimits::new(&environment),
            miss_count: 0.into(),
            config,
            history_bucket: bucket.select_history_bucket(),
            bucket,
            environment,
        });
        cache.update_block_capacity();
        cache.open_devices(unlinked_file);
        let maintenance = catalog::maintain_disk(&cache);
        let write_back =
            write_back::run_write_back(Arc::downgrade(&cache), cache.environment.clone());
        cache.disk_tasks.get_or_init(|| {
            [cache.environment.spawn_task(maintenance), cache.environment.spawn_task(write_back)]
        });
        cache
    }

    /// Raises the capacity of each directory, in the order of the configuration, to that in `directories`.
    pub fn raise_capacities(&self, directories: &[CacheDirectory]) {
        for (device, directory) in self.disk.devices.iter().zip(directories) {
            if device.raise_capacity(directory.capacity_bytes) {
                self.update_block_capacity();
                self.limit_blocks(0);
                self.disk_changes.notify_one();
            }
        }
    }

    fn update_block_capacity(&self) {
        let capacity_bytes: u64 =
            self.disk.devices.iter().map(|device| device.get_capacity()).sum();
        let block_count = (self.config.memory_capacity_bytes / MEMORY_BYTES_PER_BLOCK)
            .clamp(BLOCK_COUNT_LIMITS.0, BLOCK_COUNT_LIMITS.1)
            .min(capacity_bytes / self.block_size_bytes);
        self.blocks.lock().raise_max_block_count(block_count as usize);
        self.block_capacity_bytes.fetch_max(block_count * self.block_size_bytes, Relaxed);
    }

    /// Returns the handle of an object, which is `size_bytes` long.
    pub fn get_object(self: &Arc<Self>, name: &str, size_bytes: u64) -> Arc<CachedObject> {
        let mut objects = self.objects.lock();
        match objects.get(name) {
            Some(object) if object.get_size() == size_bytes => return object.clone(),
            // The catalog describes another object of this name.
            Some(object) => self.discard_object(object),
            None => {}
        }
        let name = Arc::<str>::from(name);
        let object = Arc::new(CachedObject::new(self, name.clone(), size_bytes));
        objects.insert(name, object.clone());
        object
    }

    /// Evicts what is due, and erases what discarded objects and exited processes have left on disk. Blocks.
    pub fn erase_discarded_bytes(&self) -> std::io::Result<()> {
        self.evict_objects();
        let mut outcomes: Vec<_> = self.disk.devices.iter().map(Device::erase_free_bytes).collect();

        let copies = self.list_objects().into_iter().filter_map(|object| object.get_partial_copy());
        outcomes.extend(copies.map(|copy| copy.erase_gaps(self)));
        outcomes.into_iter().collect()
    }

    /// Reads each device once, ahead of its queue. It waits for as long as a device stalls, and cannot be cancelled.
    pub async fn probe_disk(&self) {
        self.disk.probe_devices().await;
    }

    /// Returns the reads that requests have asked of the disk, including those that are pending or were refused.
    pub fn get_disk_read_count(&self) -> u64 {
        self.disk.requested_read_count.load(Relaxed)
    }

    /// Returns how many of those reads the disk has refused.
    pub fn get_disk_refusal_count(&self) -> u64 {
        self.disk.refused_read_count.load(Relaxed)
    }

    /// Returns the time for which requests' reads have had a queue, as the mean of the devices.
    pub fn get_disk_busy_time(&self) -> Duration {
        self.disk.get_busy_time()
    }

    /// Returns the small reads that requests have in the devices at once.
    pub fn get_disk_depth(&self) -> f64 {
        self.disk.get_depth()
    }

    /// Returns whether a request's read would wait behind others, on any of the devices.
    pub fn is_disk_congested(&self) -> bool {
        self.disk.is_congested()
    }

    /// Sets how late the compactions are, from 0 to 1. The later, the more of a congested disk they take from requests.
    pub fn set_rewrite_urgency(&self, urgency: f64) {
        self.disk.set_rewrite_urgency(urgency);
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> CacheStatistics {
        CacheStatistics {
            size_bytes: self.disk.get_stored_size(),
            memory_size_bytes: self.memory_size_bytes.load(Relaxed),
            miss_count: self.miss_count.load(Relaxed),
        }
    }

    fn list_objects(&self) -> Vec<Arc<CachedObject>> {
        self.objects.lock().values().cloned().collect()
    }

    fn get_instant(&self) -> Instant {
        self.environment.get_instant()
    }
}
