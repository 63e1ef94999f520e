//! The table of the blocks that misses have fetched, and its admission and eviction. It does no I/O.
//!
//! Once the table is full, a block is admitted at its second recent miss, so a pass over cold data
//! writes little to the disk. It replaces a block that is idle, or else the least recently used one of the
//! tenant that has the most. History goes first, and replaces no block of the current state.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use logkv_runtime::Instant;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::requester::Requester;

/// A block that was not read for this long no longer counts as part of its tenant's share.
const IDLE_TIME: Duration = Duration::from_secs(300);

/// The hash of an object's name, and the index of a block in it.
pub(super) type BlockKey = (u64, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Owner {
    pub is_history: bool,
    pub requester: Requester,
}

struct Block<T> {
    location: T,
    owner: Owner,
    /// Invariant: no two blocks have the same.
    last_use: Instant,
}

pub(super) struct BlockTable<T> {
    max_block_count: usize,
    /// Invariant: at most `max_block_count`.
    block_limit: usize,
    blocks: BTreeMap<BlockKey, Block<T>>,
    /// The blocks by whether they are history and by their last use.
    uses: BTreeMap<(bool, Instant), BlockKey>,
    /// The last uses of each owner's blocks.
    owner_uses: BTreeMap<Owner, BTreeSet<Instant>>,
    /// Whether each owner is history, and its number of blocks. The last one is evicted from.
    owner_ranks: BTreeSet<(bool, usize, Requester)>,
    newest_use: Instant,
    /// A direct-mapped table of the hashes of the blocks that were refused.
    refused_hashes: Vec<u32>,
}

impl<T: Clone> BlockTable<T> {
    pub fn new(max_block_count: usize) -> Self {
        let (blocks, uses, owner_uses, owner_ranks, newest_use, refused_hashes) = <_>::default();
        Self {
            max_block_count,
            block_limit: max_block_count,
            blocks,
            uses,
            owner_uses,
            owner_ranks,
            newest_use,
            refused_hashes,
        }
    }

    pub fn raise_max_block_count(&mut self, block_count: usize) {
        self.max_block_count = self.max_block_count.max(block_count);
        self.block_limit = self.max_block_count;
    }

    /// Evicts the blocks beyond `block_limit`, and makes the table full at that many.
    pub fn set_block_limit(&mut self, block_limit: usize) {
        self.block_limit = block_limit.min(self.max_block_count);
        while self.blocks.len() > self.block_limit
            && let Some(victim) = self.select_victim(Owner { is_history: false, requester: None })
        {
            self.remove_block(victim);
        }
    }

    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    pub fn iterate_blocks(&self) -> impl Iterator<Item = (BlockKey, Owner, &T)> {
        self.blocks.iter().map(|(key, block)| (*key, block.owner, &block.location))
    }

    /// Returns the blocks of an object with `indexes` if all are present, and marks them as used.
    pub fn use_blocks(&mut self, object: u64, indexes: Range<u64>, now: Instant) -> Option<Vec<T>> {
        let use_block = |index| {
            let last_use = self.take_use_instant(now);
            let block = self.blocks.get_mut(&(object, index))?;
            let previous_use = std::mem::replace(&mut block.last_use, last_use);
            self.uses.remove(&(block.owner.is_history, previous_use));
            self.uses.insert((block.owner.is_history, last_use), (object, index));
            let owner_uses = self.owner_uses.get_mut(&block.owner)?;
            owner_uses.remove(&previous_use);
            owner_uses.insert(last_use);
            Some(block.location.clone())
        };
        indexes.map(use_block).collect()
    }

    fn take_use_instant(&mut self, now: Instant) -> Instant {
        self.newest_use = now.max(self.newest_use + Duration::from_nanos(1));
        self.newest_use
    }

    pub fn contains_object(&self, object: u64) -> bool {
        self.blocks.range((object, 0)..(object, u64::MAX)).next().is_some()
    }

    pub fn contains_block(&self, key: BlockKey) -> bool {
        self.blocks.contains_key(&key)
    }

    /// Records a miss of the blocks of `object` with `indexes`, and returns whether they are worth storing.
    /// Without `has_locality`, they are only if each has been missed before, even if they would take free space.
    pub fn admit_blocks(
        &mut self,
        object: u64,
        indexes: Range<u64>,
        owner: Owner,
        has_locality: bool,
    ) -> bool {
        let has_space = self.blocks.len() < self.block_limit;
        let min_count = if has_locality { 1 } else { (indexes.end - indexes.start) as usize };
        has_space && has_locality
            || (has_space || self.select_victim(owner).is_some())
                && indexes.filter(|index| self.record_miss((object, *index))).count() >= min_count
    }

    /// Evicts until one more block of `owner` fits, and returns whether it does.
    pub fn evict_for_block(&mut self, owner: Owner) -> bool {
        while self.blocks.len() >= self.block_limit {
            let Some(victim) = self.select_victim(owner) else { return false };
            self.remove_block(victim);
        }
        true
    }

    /// Returns whether `key` was recorded recently.
    fn record_miss(&mut self, (object, index): BlockKey) -> bool {
        self.refused_hashes.resize(self.max_block_count, 0);
        let hash = xxh3_64_with_seed(&index.to_le_bytes(), object);
        let entry = &mut self.refused_hashes[(hash >> 32) as usize % self.max_block_count];
        std::mem::replace(entry, hash as u32) == hash as u32
    }

    fn select_victim(&self, new_owner: Owner) -> Option<BlockKey> {
        let &(is_history, _, requester) = self.owner_ranks.last()?;
        let (&(_, oldest_use), _) = self.uses.range((is_history, Instant::default())..).next()?;
        let last_use = match self.newest_use - oldest_use > IDLE_TIME {
            true => oldest_use,
            false => *self.owner_uses.get(&Owner { is_history, requester })?.first()?,
        };
        self.uses
            .get(&(is_history, last_use))
            .copied()
            .filter(|_| is_history || !new_owner.is_history)
    }

    pub fn insert_block(&mut self, key: BlockKey, owner: Owner, location: T, now: Instant) {
        self.remove_block(key);
        let last_use = self.take_use_instant(now);
        self.blocks.insert(key, Block { location, owner, last_use });
        self.uses.insert((owner.is_history, last_use), key);
        self.update_owner(owner, |uses| uses.insert(last_use));
    }

    pub fn remove_blocks(&mut self, object: u64, indexes: Range<u64>) {
        let keys = (object, indexes.start)..(object, indexes.end);
        while let Some((&key, _)) = self.blocks.range(keys.clone()).next() {
            self.remove_block(key);
        }
    }

    fn remove_block(&mut self, key: BlockKey) {
        if let Some(Block { owner, last_use, .. }) = self.blocks.remove(&key) {
            self.uses.remove(&(owner.is_history, last_use));
            self.update_owner(owner, |uses| uses.remove(&last_use));
        }
    }

    fn update_owner(&mut self, owner: Owner, update: impl FnOnce(&mut BTreeSet<Instant>) -> bool) {
        let mut uses = self.owner_uses.remove(&owner).unwrap_or_default();
        self.owner_ranks.remove(&(owner.is_history, uses.len(), owner.requester));
        update(&mut uses);
        if !uses.is_empty() {
            self.owner_ranks.insert((owner.is_history, uses.len(), owner.requester));
            self.owner_uses.insert(owner, uses);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Misses each of `indexes` in the object of `tenant`, and returns how many were admitted.
    fn miss_blocks(
        table: &mut BlockTable<()>,
        (tenant, is_history): (u64, bool),
        indexes: impl Iterator<Item = u64>,
        now: Instant,
    ) -> usize {
        let owner = Owner { is_history, requester: Some(tenant) };
        let miss_block = |index: &u64| {
            let is_admitted = table.admit_blocks(tenant, *index..index + 1, owner, true)
                && table.evict_for_block(owner);
            is_admitted.then(|| table.insert_block((tenant, *index), owner, (), now)).is_some()
        };
        indexes.filter(miss_block).count()
    }

    #[test]
    fn full_table_admits_second_misses_at_the_cost_of_history_and_of_the_largest_tenant() {
        let (mut table, now) = (BlockTable::new(100), Instant::default());
        let repeat_each = |indexes: Range<u64>| indexes.flat_map(|index| [index; 2]);
        let count_blocks = |table: &BlockTable<()>| {
            [1, 2, 3].map(|id| table.iterate_blocks().filter(|(key, ..)| key.0 == id).count())
        };
        assert_eq!(miss_blocks(&mut table, (1, false), 0..20, now), 20);
        assert_eq!(miss_blocks(&mut table, (2, true), 0..1000, now), 80);
        assert_eq!(miss_blocks(&mut table, (3, false), repeat_each(0..1000), now), 1000);
        assert_eq!(count_blocks(&table), [20, 0, 80]);
        assert_eq!(miss_blocks(&mut table, (2, true), repeat_each(0..1000), now), 0);
        miss_blocks(&mut table, (3, false), repeat_each(0..200), now + 2 * IDLE_TIME);
        assert_eq!(count_blocks(&table), [0, 0, 100]);
    }
}
