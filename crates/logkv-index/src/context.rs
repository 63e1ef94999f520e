//! The settings and the caches that all shards of a node share.

use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::{Environment, ThreadPool};
use logkv_storage::{BucketClient, CachedObject, ObjectCache};
use tokio::sync::Semaphore;

use crate::indexer::StateRunScheduler;
use crate::layer::{KEY_FILE_KIND, SOURCE_FILE_KIND};
use crate::memory::{LeafCache, MemoryBudget, PartCache, PastRowCache, RowCache};
use crate::read::ReadAheadTable;
use crate::shard::{BucketMonitor, StateLagTable};

/// More than one job has, so that a job whose requests stall does not stop the others.
const MAX_CONCURRENT_RANGES: usize = 6;

/// The settings of the index. The defaults suit S3; tests shrink the sizes.
#[derive(Clone, Debug)]
pub struct IndexConfig {
    /// The memory for recently read values, decoded blocks, block indexes and filters. If the state is on
    /// disk, they also get most of the object cache's memory.
    pub memory_size_bytes: u64,
    /// The bytes of tails that fit in the node's memory. The sequencer limits the store's tails to that.
    pub tail_capacity_bytes: Option<u64>,
    /// A block of entries ends at this size.
    pub block_size_bytes: usize,
    /// A key file ends at this many entries, which bounds its filter and block index.
    pub key_file_entry_count: usize,
    /// A flush is cut into files of this size, which upload in parallel.
    pub flush_file_size_bytes: usize,
    /// A file that compaction writes ends at this size.
    pub file_size_bytes: usize,
    /// A value up to this size is stored in its entry.
    pub inline_value_bytes: usize,
    /// The disk's page size. A block of a state run is within one page, unless it has a single entry.
    pub state_block_size_bytes: usize,
    /// A state run stores a value up to this size in its entry.
    pub state_inline_value_bytes: usize,
    /// No state run replaces fewer bytes than this.
    pub min_state_run_bytes: u64,
    /// An image or a state run has a key range for this many bytes of its inputs. They are built in parallel.
    pub key_range_bytes: u64,
    /// A shard flushes when it holds its share, by hash range, of this many records.
    pub flush_record_count: u64,
    /// The same, in bytes.
    pub flush_size_bytes: u64,
    /// The bytes of the tails that a node's flushes copy at once. One flush copies up to half of them.
    pub flush_memory_bytes: u32,
    /// A shard with a smaller tail flushes after this time.
    pub flush_interval: Duration,
    /// A window with fewer bytes of deltas gets no image, unless retention needs one.
    pub min_window_size_bytes: u64,
    /// That limit starts at this size, and grows with the shard's closed windows.
    pub first_window_size_bytes: u64,
    /// A manifest names a run with more files than this, instead of describing it.
    pub max_inline_file_count: usize,
    /// The closed windows, or lists of them, that are moved from a manifest into one list.
    pub window_list_length: usize,
    /// The least time from a transaction to the snapshot that lets its segment be deleted.
    pub min_snapshot_interval: Duration,
    /// How long a replaced object stays for readers that have not seen the new manifest.
    pub deletion_delay: Duration,
    /// The entries that one page of a scan, diff or replay may examine.
    pub page_work_limit: usize,
    /// A scan divides the keys that it caches into leaves of at most this many.
    pub leaf_key_count: usize,
    /// Whether a shard downloads its current state. Only a node that serves few reads turns it off.
    pub prefetches_current_state: bool,
}

impl Default for IndexConfig {
    fn default() -> Self {
        Self {
            memory_size_bytes: 1 << 30,
            tail_capacity_bytes: None,
            block_size_bytes: 8 << 10,
            key_file_entry_count: 128 << 10,
            flush_file_size_bytes: 6 << 20,
            // With its last value, a file nearly fills one of the allocator's chunks of 32 MiB.
            file_size_bytes: 30 << 20,
            inline_value_bytes: 64,
            state_block_size_bytes: 4 << 10,
            state_inline_value_bytes: 8 << 10,
            min_state_run_bytes: 4 << 20,
            key_range_bytes: 128 << 20,
            flush_record_count: 400_000,
            flush_size_bytes: 512 << 20,
            flush_memory_bytes: 512 << 20,
            flush_interval: Duration::from_secs(5),
            min_window_size_bytes: 256 << 20,
            // The image of a smaller window fits in the reserve of a full bucket.
            first_window_size_bytes: 2 << 20,
            max_inline_file_count: 64,
            window_list_length: 64,
            min_snapshot_interval: Duration::from_secs(40),
            deletion_delay: Duration::from_secs(5),
            page_work_limit: 50_000,
            leaf_key_count: 32,
            prefetches_current_state: true,
        }
    }
}

/// What the shards of one node share.
pub struct IndexContext {
    pub(crate) environment: Environment,
    pub(crate) bucket: BucketClient,
    pub(crate) cache: Arc<ObjectCache>,
    pub(crate) config: IndexConfig,
    pub(crate) parts: PartCache,
    /// The current version of each key.
    pub(crate) rows: RowCache,
    pub(crate) leaves: LeafCache,
    pub(crate) past_rows: PastRowCache,
    pub(crate) memory: MemoryBudget,
    pub(crate) bucket_monitor: BucketMonitor,
    pub(crate) read_aheads: ReadAheadTable,
    /// Limits the key ranges of images and state runs that are built at once, each of which buffers several files.
    pub(crate) range_permits: Semaphore,
    /// See [`IndexConfig::flush_memory_bytes`].
    pub(crate) flush_bytes: Semaphore,
    pub(crate) state_run_scheduler: StateRunScheduler,
    pub(crate) state_lags: StateLagTable,
}

impl IndexContext {
    /// Returns the bucket of the layers.
    pub fn get_bucket(&self) -> &BucketClient {
        &self.bucket
    }

    /// Creates the memory caches.
    pub fn new(bucket: BucketClient, cache: Arc<ObjectCache>, config: IndexConfig) -> Arc<Self> {
        let total_bytes = config.memory_size_bytes + cache.get_memory_capacity();
        let memory = MemoryBudget::new(total_bytes);
        let context = Arc::new(Self {
            environment: bucket.get_environment().with_pool(ThreadPool::Stream),
            bucket_monitor: BucketMonitor::default(),
            parts: PartCache::new(config.memory_size_bytes, memory.trigger.clone()),
            rows: RowCache::new(total_bytes),
            leaves: LeafCache::new(total_bytes, config.leaf_key_count),
            past_rows: PastRowCache::new(total_bytes, memory.trigger.clone()),
            memory,
            read_aheads: ReadAheadTable::new(config.memory_size_bytes),
            range_permits: Semaphore::new(MAX_CONCURRENT_RANGES),
            flush_bytes: Semaphore::new(config.flush_memory_bytes as usize),
            state_run_scheduler: StateRunScheduler::default(),
            state_lags: StateLagTable::default(),
            bucket,
            cache,
            config,
        });
        context.start_memory_division();
        context
    }

    /// See [`IndexConfig::tail_capacity_bytes`].
    pub fn get_tail_capacity(&self) -> Option<u64> {
        self.config.tail_capacity_bytes
    }

    /// Returns the cache's handle of a layer file.
    pub(crate) fn get_object(&self, name: &str, size_bytes: u64) -> Arc<CachedObject> {
        let object = self.cache.get_object(name, size_bytes);
        if name.ends_with(KEY_FILE_KIND) {
            object.mark_as_index();
        } else if name.ends_with(SOURCE_FILE_KIND) {
            object.mark_as_scattered();
        }
        object
    }

    /// Speeds up the next gets of a few dozen keys, given their [`crate::ShardIndex::compute_row_hash`].
    pub fn prefetch_rows(&self, hashes: &[u64]) {
        self.rows.prefetch_rows(hashes.iter().copied(), true);
    }

    /// Removes the cached rows and leaves of each tenant whose stored name `is_removed`. It visits every row.
    pub fn remove_tenant_rows(&self, is_removed: impl Fn(&str) -> bool) {
        self.rows.remove_tenants(&is_removed);
        self.leaves.remove_tenants(&is_removed);
        self.past_rows.rows.remove_tenants(is_removed);
    }
}
