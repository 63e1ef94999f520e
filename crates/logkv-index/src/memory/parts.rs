//! The decoded parts of layer files.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use arc_swap::{ArcSwapOption, Guard};
use foldhash::fast::FixedState;
use futures::TryFutureExt;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};

use super::budget::DivisionTrigger;
use crate::layer::{Block, KeyFileIndex, SourceDirectory};

const TYPICAL_BLOCK_BYTES: u64 = 8 << 10;
const TYPICAL_FOOTER_BYTES: u64 = 64 << 10;
/// A cache has a shard for this much of the index's memory, so that the largest part fits in one.
const MEMORY_BYTES_PER_SHARD: u64 = 48 << 20;
const MAX_SHARD_COUNT: u64 = 256;
/// The cache remembers one read of a range of blocks for this much of the index's memory.
const MEMORY_BYTES_PER_RANGE_READ: u64 = 16 << 10;
const MAX_RANGE_READ_COUNT: u64 = 1 << 16;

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

impl Part {
    fn get_weight(&self) -> u64 {
        let size_bytes = match self {
            Self::Block(block) => block.get_size(),
            Self::Index(index) => index.get_size(),
            Self::Directory(directory) => size_of_val(&directory.chunks[..]),
        };
        size_bytes as u64 + 128
    }
}

/// An open key file's reference to its footer, while that is cached. A get checks a footer of each run, so a use
/// writes nothing that threads share.
#[derive(Default)]
pub(crate) struct FooterSlot {
    index: ArcSwapOption<KeyFileIndex>,
    /// The [`PartCache::footer_generation`] in which the cache last recorded a use.
    generation: AtomicU64,
}

struct CachedPart {
    part: Part,
    /// Whether it was inserted or found since the last [`PartTable::remove_idle_parts`].
    is_used: AtomicBool,
    /// Invariant: it has every slot that refers to `part`.
    slots: Mutex<Vec<Weak<FooterSlot>>>,
}

impl Drop for CachedPart {
    fn drop(&mut self) {
        let slots = self.slots.get_mut().iter().filter_map(Weak::upgrade);
        slots.for_each(|slot| slot.index.store(None));
    }
}

impl CachedPart {
    fn use_part(&self) -> Part {
        self.is_used.store(true, Relaxed);
        self.part.clone()
    }
}

#[derive(Clone)]
struct PartWeighter;

/// A file, and the index of a block in it, or 0 for its footer.
type PartKey = (FileId, u32);

impl Weighter<PartKey, Arc<CachedPart>> for PartWeighter {
    fn weight(&self, _: &PartKey, cached: &Arc<CachedPart>) -> u64 {
        cached.part.get_weight()
    }
}

pub(super) struct PartTable(Cache<PartKey, Arc<CachedPart>, PartWeighter, FixedState>);

impl PartTable {
    fn new(memory_size_bytes: u64, typical_part_bytes: u64) -> Self {
        let shard_count = (memory_size_bytes / MEMORY_BYTES_PER_SHARD).clamp(1, MAX_SHARD_COUNT);
        let options = OptionsBuilder::new()
            .shards(1 << shard_count.ilog2())
            .estimated_items_capacity((memory_size_bytes / typical_part_bytes).max(1) as usize)
            .weight_capacity(memory_size_bytes)
            .build()
            .expect("both capacities are set");
        // A fixed hasher makes evictions a function of the operations, as the simulator requires.
        Self(Cache::with_options(options, PartWeighter, FixedState::default(), <_>::default()))
    }

    /// Ignores a small change, since the library rounds its share of hot items down at each call.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        if self.0.capacity().abs_diff(capacity_bytes) > capacity_bytes / 16 {
            self.0.set_capacity(capacity_bytes);
        }
    }

    pub fn get_size(&self) -> u64 {
        self.0.weight()
    }

    /// Removes the parts that were not used since the previous call.
    pub fn remove_idle_parts(&self) {
        self.0.retain(|_, cached| cached.is_used.swap(false, Relaxed));
    }

    fn find_part(&self, key: PartKey) -> Option<Part> {
        Some(self.0.get(&key)?.use_part())
    }
}

pub(crate) struct PartCache {
    pub(super) footers: PartTable,
    /// Rises whenever the table of footers may have forgotten which were used.
    footer_generation: AtomicU64,
    pub(super) blocks: PartTable,
    is_memory_scarce: AtomicBool,
    /// A direct-mapped table of the hashes of the ranges that were read, which depend on `range_seed`.
    range_tags: Box<[AtomicU16]>,
    range_seed: AtomicU64,
    trigger: Arc<DivisionTrigger>,
}

impl PartCache {
    pub fn new(memory_size_bytes: u64, trigger: Arc<DivisionTrigger>) -> Self {
        let range_count =
            (memory_size_bytes / MEMORY_BYTES_PER_RANGE_READ).clamp(1, MAX_RANGE_READ_COUNT);
        Self {
            range_tags: (0..range_count).map(|_| 0.into()).collect(),
            range_seed: 0.into(),
            footers: PartTable::new(memory_size_bytes, TYPICAL_FOOTER_BYTES),
            footer_generation: 0.into(),
            blocks: PartTable::new(memory_size_bytes, TYPICAL_BLOCK_BYTES),
            is_memory_scarce: false.into(),
            trigger,
        }
    }

    pub(super) fn set_memory_scarce(&self, is_scarce: bool) {
        self.is_memory_scarce.store(is_scarce, Relaxed);
    }

    /// Returns whether a part takes the memory of rows that would save disk reads.
    pub fn is_memory_scarce(&self) -> bool {
        self.is_memory_scarce.load(Relaxed)
    }

    /// Returns whether a footer is worth loading before a read needs it.
    pub fn has_capacity(&self) -> bool {
        !self.is_memory_scarce() && self.footers.get_size() < self.footers.0.capacity() / 10 * 9
    }

    fn offer_part(&self, part: Part) -> Arc<CachedPart> {
        self.trigger.record_offer(part.get_weight());
        Arc::new(CachedPart { part, is_used: true.into(), slots: Mutex::default() })
    }

    pub fn find_block(&self, file: FileId, block_index: usize) -> Option<Arc<Block>> {
        match self.blocks.find_part((file, block_index as u32))? {
            Part::Block(block) => Some(block),
            _ => None,
        }
    }

    pub fn insert_block(&self, file: FileId, block_index: usize, block: Arc<Block>) {
        self.blocks.0.insert((file, block_index as u32), self.offer_part(Part::Block(block)));
    }

    /// Records a read of consecutive blocks from `block_index` on, and returns whether it repeats a recent one.
    pub fn record_range_read(&self, file: FileId, block_index: usize) -> bool {
        let hash =
            FixedState::with_seed(self.range_seed.load(Relaxed)).hash_one((file, block_index));
        let tag = &self.range_tags[(hash >> u16::BITS) as usize % self.range_tags.len()];
        tag.swap(hash as u16, Relaxed) == hash as u16
    }

    /// Removes the blocks that were not used since the previous call, and forgets the reads of ranges.
    pub(super) fn remove_idle_blocks(&self) {
        self.blocks.remove_idle_parts();
        self.range_seed.fetch_add(1, Relaxed);
    }

    /// Removes the footers that were not used since the previous call.
    pub(super) fn remove_idle_footers(&self) {
        self.footers.remove_idle_parts();
        self.footer_generation.fetch_add(1, Relaxed);
    }

    /// Returns the footer of the key file that has `slot`. A thread has few guards, so it must not hold one for long.
    #[inline]
    pub fn find_index(
        &self,
        file: FileId,
        slot: &Arc<FooterSlot>,
    ) -> Guard<Option<Arc<KeyFileIndex>>> {
        let (index, generation) = (slot.index.load(), self.footer_generation.load(Relaxed));
        if index.is_some() && slot.generation.load(Relaxed) == generation {
            return index;
        }
        slot.generation.store(generation, Relaxed);
        Guard::from_inner(self.fill_slot(file, slot))
    }

    fn fill_slot(&self, file: FileId, slot: &Arc<FooterSlot>) -> Option<Arc<KeyFileIndex>> {
        let cached = self.footers.0.get(&(file, 0))?;
        let Part::Index(index) = cached.use_part() else { return None };
        if slot.index.load().is_none() {
            let mut slots = cached.slots.lock();
            slots.retain(|other| other.strong_count() > 0 && other.as_ptr() != Arc::as_ptr(slot));
            slots.push(Arc::downgrade(slot));
            slot.index.store(Some(index.clone()));
        }
        Some(index)
    }

    fn offer_footer(&self, footer: Part) -> Arc<CachedPart> {
        self.footer_generation.fetch_add(1, Relaxed);
        self.offer_part(footer)
    }

    pub fn insert_footer(&self, file: FileId, footer: Part) {
        self.footers.0.insert((file, 0), self.offer_footer(footer));
    }

    /// Returns a footer. Concurrent misses share one `load`.
    pub async fn load_footer<E>(
        &self,
        file: FileId,
        load: impl Future<Output = Result<Part, E>>,
    ) -> Result<Part, E> {
        let load = load.map_ok(|footer| self.offer_footer(footer));
        let cached = self.footers.0.get_or_insert_async(&(file, 0), load).await?;
        Ok(cached.use_part())
    }

    /// Frees the parts of a file that was replaced.
    pub fn remove_file(&self, file: FileId) {
        if let Some((_, footer)) = self.footers.0.remove(&(file, 0))
            && let Part::Index(index) = &footer.part
        {
            for block_index in 0..index.get_block_count() as u32 {
                self.blocks.0.remove(&(file, block_index));
            }
        }
    }
}
