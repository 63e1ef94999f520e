//! The settings and the caches that all shards of a node share.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::fast::FixedState;
use logkv_runtime::Environment;
use logkv_storage::{BucketClient, ObjectCache};
use quick_cache::{OptionsBuilder, Weighter};

use crate::layer::{Block, KeyFileIndex};

/// The settings of the index. The defaults suit S3; tests shrink the sizes.
#[derive(Clone, Debug)]
pub struct IndexConfig {
    /// The memory for decoded blocks, block indexes and filters.
    pub memory_size_bytes: u64,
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
    /// A shard flushes when it holds its share, by hash range, of this many records.
    pub flush_record_count: u64,
    /// The same, in bytes.
    pub flush_size_bytes: u64,
    /// A shard with a smaller tail flushes after this time.
    pub flush_interval: Duration,
    /// A window with fewer bytes of deltas gets no image, unless retention needs one.
    pub min_window_size_bytes: u64,
    /// The least time from a transaction to the snapshot that lets its segment be deleted.
    pub min_snapshot_interval: Duration,
    /// How long a replaced object stays for readers that have not seen the new manifest.
    pub deletion_delay: Duration,
    /// The entries that one page of a scan, diff or replay may examine.
    pub page_work_limit: usize,
    /// Whether a shard downloads its current state. Only a node that serves few reads turns it off.
    pub prefetches_current_state: bool,
}

impl Default for IndexConfig {
    fn default() -> Self {
        Self {
            memory_size_bytes: 1 << 30,
            block_size_bytes: 8 << 10,
            key_file_entry_count: 128 << 10,
            flush_file_size_bytes: 6 << 20,
            file_size_bytes: 32 << 20,
            inline_value_bytes: 64,
            flush_record_count: 400_000,
            flush_size_bytes: 512 << 20,
            flush_interval: Duration::from_secs(5),
            min_window_size_bytes: 256 << 20,
            min_snapshot_interval: Duration::from_secs(24),
            deletion_delay: Duration::from_secs(5),
            page_work_limit: 50_000,
            prefetches_current_state: true,
        }
    }
}

#[derive(Clone)]
pub(crate) struct SizeWeighter;

impl Weighter<(u64, u32), Arc<Block>> for SizeWeighter {
    fn weight(&self, _: &(u64, u32), block: &Arc<Block>) -> u64 {
        block.get_size() as u64
    }
}

impl Weighter<u64, Arc<KeyFileIndex>> for SizeWeighter {
    fn weight(&self, _: &u64, index: &Arc<KeyFileIndex>) -> u64 {
        index.get_size()
    }
}

type Cache<K, V> = quick_cache::sync::Cache<K, V, SizeWeighter, FixedState>;

/// The defaults are a random hasher and a shard count that depends on the machine. With those, a
/// simulation's evictions would differ between runs.
fn create_cache<K: Eq + Hash, V: Clone>(item_count: usize, capacity_bytes: u64) -> Cache<K, V>
where
    SizeWeighter: Weighter<K, V>,
{
    let mut options = OptionsBuilder::new();
    options.shards(128).estimated_items_capacity(item_count).weight_capacity(capacity_bytes);
    let options = options.build().expect("both capacities are set");
    Cache::with_options(options, SizeWeighter, FixedState::default(), Default::default())
}

/// What the shards of one node share.
pub struct IndexContext {
    pub(crate) environment: Environment,
    pub(crate) bucket: BucketClient,
    pub(crate) cache: Arc<ObjectCache>,
    pub(crate) config: IndexConfig,
    /// By key file ID and block index.
    pub(crate) blocks: Cache<(u64, u32), Arc<Block>>,
    /// By key file ID, for the files that do not fit in the pinned share.
    pub(crate) file_indexes: Cache<u64, Arc<KeyFileIndex>>,
    /// Bytes that key files hold directly, which saves a cache lookup per file on every read.
    pinned_size_bytes: AtomicU64,
    last_file_id: AtomicU64,
}

impl IndexContext {
    /// Creates the memory caches.
    pub fn new(bucket: BucketClient, cache: Arc<ObjectCache>, config: IndexConfig) -> Arc<Self> {
        let capacity_bytes = config.memory_size_bytes / 4;
        // Few items are reserved up front, so that an idle node stays small.
        Arc::new(Self {
            environment: bucket.get_environment().clone(),
            blocks: create_cache(16 << 10, capacity_bytes),
            file_indexes: create_cache(64, capacity_bytes),
            pinned_size_bytes: 0.into(),
            last_file_id: 0.into(),
            bucket,
            cache,
            config,
        })
    }

    /// Returns the memory that the caches use.
    pub fn get_memory_size(&self) -> u64 {
        self.blocks.weight() + self.file_indexes.weight() + self.pinned_size_bytes.load(Relaxed)
    }

    pub(crate) fn take_file_id(&self) -> u64 {
        self.last_file_id.fetch_add(1, Relaxed)
    }

    /// Reserves pinned memory. Blocks leave a part of it for file indexes, which every read needs.
    pub(crate) fn try_pin(&self, size_bytes: u64, is_block: bool) -> bool {
        let limit_bytes = self.config.memory_size_bytes / 8 * if is_block { 3 } else { 4 };
        let add = |pinned: u64| (pinned + size_bytes <= limit_bytes).then_some(pinned + size_bytes);
        self.pinned_size_bytes.fetch_update(Relaxed, Relaxed, add).is_ok()
    }

    pub(crate) fn unpin(&self, size_bytes: u64) {
        self.pinned_size_bytes.fetch_sub(size_bytes, Relaxed);
    }
}
