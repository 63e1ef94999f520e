//! The read counts of keys without a row. A *ghost* takes two bytes: a tag of its key's hash, and the count.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use logkv_runtime::prefetch_value;
use parking_lot::{Mutex, MutexGuard};

use super::lazy_array::LazyArray;
use super::usage::MAX_READ_COUNT;

const GHOSTS_PER_SET: usize = 15;
const COUNT_MASK: u16 = MAX_READ_COUNT as u16;

#[derive(Default)]
struct Ghosts {
    /// The most recent first. One with a count of 0 is free.
    entries: [[u8; 2]; GHOSTS_PER_SET],
    /// The table's `halving_count` that the counts reflect.
    halving_count: u8,
}

#[derive(Default)]
#[repr(align(32))]
struct GhostSet(Mutex<Ghosts>);

const _: () = assert!(size_of::<GhostSet>() == 32);

fn encode_ghost(tag: u16, read_count: u8) -> [u8; 2] {
    (tag | u16::from(read_count)).to_ne_bytes()
}

fn decode_ghost(entry: [u8; 2]) -> (u16, u8) {
    let bits = u16::from_ne_bytes(entry);
    (bits & !COUNT_MASK, (bits & COUNT_MASK) as u8)
}

fn compute_tag(hash: u64) -> u16 {
    hash as u16 & !COUNT_MASK
}

pub(super) struct GhostTable {
    sets: LazyArray<GhostSet>,
    set_count: usize,
    /// Wraps around.
    halving_count: AtomicU8,
}

impl GhostTable {
    pub fn new(max_size_bytes: u64) -> Self {
        let set_count = max_size_bytes as usize / size_of::<GhostSet>() + 1;
        Self { sets: LazyArray::new(set_count), set_count, halving_count: 0.into() }
    }

    pub fn get_size(&self) -> u64 {
        self.sets.get_size()
    }

    /// Each set halves its own counts when it is next used.
    pub fn halve_counts(&self) {
        self.halving_count.fetch_add(1, Relaxed);
    }

    fn get_set_index(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.set_count as u128) >> 64) as usize
    }

    fn lock_set<'a>(&self, set: &'a GhostSet) -> MutexGuard<'a, Ghosts> {
        let mut ghosts = set.0.lock();
        let halving_count = self.halving_count.load(Relaxed);
        let shift = halving_count.wrapping_sub(ghosts.halving_count);
        if shift > 0 {
            let halve =
                |(tag, count): (u16, u8)| encode_ghost(tag, count.unbounded_shr(shift.into()));
            *ghosts =
                Ghosts { entries: ghosts.entries.map(decode_ghost).map(halve), halving_count };
        }
        ghosts
    }

    pub fn prefetch_ghost(&self, hash: u64) {
        self.sets.find_item(self.get_set_index(hash)).inspect(|set| prefetch_value(*set));
    }

    pub fn contains_ghost(&self, hash: u64) -> bool {
        self.use_ghost(hash, |_| {}).is_some()
    }

    /// Removes the ghost of `hash` and returns its count, or else 0.
    pub fn take_count(&self, hash: u64) -> u8 {
        self.use_ghost(hash, |entry| decode_ghost(std::mem::take(entry)).1).unwrap_or(0)
    }

    fn use_ghost<T>(&self, hash: u64, use_entry: impl FnOnce(&mut [u8; 2]) -> T) -> Option<T> {
        let mut ghosts = self.lock_set(self.sets.find_item(self.get_set_index(hash))?);
        let is_match = |(tag, count): (u16, u8)| tag == compute_tag(hash) && count > 0;
        ghosts.entries.iter_mut().find(|entry| is_match(decode_ghost(**entry))).map(use_entry)
    }

    /// Replaces the oldest of the set's ghosts with the lowest count.
    pub fn insert_ghost(&self, hash: u64, read_count: u8) {
        assert!(read_count <= MAX_READ_COUNT, "read_count is {read_count}");
        let entries = &mut self.lock_set(self.sets.allocate_item(self.get_set_index(hash))).entries;
        let indexes = (0..GHOSTS_PER_SET).rev();
        let index = indexes.min_by_key(|index| decode_ghost(entries[*index]).1).unwrap_or(0);
        entries.copy_within(..index, 1);
        entries[0] = encode_ghost(compute_tag(hash), read_count);
    }
}
