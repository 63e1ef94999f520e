//! The decoded parts of layer files.

use std::sync::Arc;

use foldhash::fast::FixedState;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};

use crate::layer::{Block, KeyFileIndex, SourceDirectory};

/// The block index that denotes a file's footer.
const FOOTER: u32 = u32::MAX;
const TYPICAL_PART_BYTES: u64 = 8 << 10;
/// A cache shard holds at least this much, so that the largest part fits in one.
const MIN_SHARD_BYTES: u64 = 16 << 20;
const MAX_SHARD_COUNT: u64 = 256;

/// The hash of an object's name, which is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct FileId(u64, u64);

impl FileId {
    pub fn from_name(name: &str) -> Self {
        let hash = xxhash_rust::xxh3::xxh3_128(name.as_bytes());
        Self((hash >> 64) as u64, hash as u64)
    }
}

#[derive(Clone)]
pub(crate) enum Part {
    Block(Arc<Block>),
    Index(Arc<KeyFileIndex>),
    Directory(Arc<SourceDirectory>),
}

#[derive(Clone)]
struct PartWeighter;

impl Weighter<(FileId, u32), Part> for PartWeighter {
    fn weight(&self, _: &(FileId, u32), part: &Part) -> u64 {
        let size_bytes = match part {
            Part::Block(block) => block.get_size(),
            Part::Index(index) => index.get_size(),
            Part::Directory(directory) => size_of_val(&directory.chunks[..]),
        };
        size_bytes as u64 + 128
    }
}

pub(crate) struct PartCache(Cache<(FileId, u32), Part, PartWeighter, FixedState>);

impl PartCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .shards(1 << (capacity_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARD_COUNT).ilog2())
            .estimated_items_capacity((capacity_bytes / TYPICAL_PART_BYTES).max(1) as usize)
            .weight_capacity(capacity_bytes)
            .build()
            .expect("both capacities are set");
        // A fixed hasher makes evictions a function of the operations, as the simulator requires.
        Self(Cache::with_options(options, PartWeighter, FixedState::default(), <_>::default()))
    }

    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.set_capacity(capacity_bytes);
    }

    pub fn get_size(&self) -> u64 {
        self.0.weight()
    }

    /// Returns whether an insertion is unlikely to evict anything.
    pub fn has_capacity(&self) -> bool {
        self.0.weight() < self.0.capacity() / 10 * 9
    }

    pub fn find_block(&self, file: FileId, block_index: usize) -> Option<Arc<Block>> {
        match self.0.get(&(file, block_index as u32))? {
            Part::Block(block) => Some(block),
            _ => None,
        }
    }

    pub fn insert_block(&self, file: FileId, block_index: usize, block: Arc<Block>) {
        self.0.insert((file, block_index as u32), Part::Block(block));
    }

    pub fn find_footer(&self, file: FileId) -> Option<Part> {
        self.0.get(&(file, FOOTER))
    }

    pub fn insert_footer(&self, file: FileId, footer: Part) {
        self.0.insert((file, FOOTER), footer);
    }

    /// Returns a footer. Concurrent misses share one `load`.
    pub async fn load_footer<E>(
        &self,
        file: FileId,
        load: impl Future<Output = Result<Part, E>>,
    ) -> Result<Part, E> {
        self.0.get_or_insert_async(&(file, FOOTER), load).await
    }

    /// Frees the parts of a file that was replaced.
    pub fn remove_file(&self, file: FileId) {
        if let Some((_, Part::Index(index))) = self.0.remove(&(file, FOOTER)) {
            for block_index in 0..index.get_block_count() as u32 {
                self.0.remove(&(file, block_index));
            }
        }
    }
}
