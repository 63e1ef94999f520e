//! A set-associative hash table of rows, which grows and shrinks by one set at a time (linear hashing).
//!
//! Invariant: a row is in the set of its hash. `set_count` changes only while both sets that this affects
//! are locked, so a lookup that holds a lock knows whether it has the right set.

use std::sync::atomic::{AtomicUsize, Ordering::Acquire, Ordering::Release};

use logkv_runtime::prefetch_value;
use parking_lot::{Mutex, MutexGuard};

use super::lazy_array::LazyArray;
use super::row::Row;
use super::usage::Usage;
use crate::memory::RowKey;

/// A set then fills a pair of cache lines.
const WAY_COUNT: usize = 10;

/// What eviction and the sweep know of a row without loading it.
#[derive(Clone, Copy, Default)]
pub(super) struct RowSummary {
    /// The low byte of the row's hash.
    pub tag: u8,
    pub size_score: u8,
    pub usage: Usage,
}

/// The summaries share a cache line with the lock.
#[derive(Default)]
#[repr(C)]
pub(super) struct Ways {
    pub summaries: [RowSummary; WAY_COUNT],
    pub rows: [Option<Row>; WAY_COUNT],
}

impl Ways {
    /// Returns the rows that may have `hash`, without touching them.
    pub fn iterate_candidates(&self, hash: u64) -> impl Iterator<Item = (usize, &Row)> {
        // A branch for each way would be mispredicted.
        let get_bit = |way: usize| u32::from(self.summaries[way].tag == hash as u8) << way;
        let mut mask: u32 = (0..WAY_COUNT).map(get_bit).sum();
        let ways = std::iter::from_fn(move || {
            let way = mask.trailing_zeros() as usize;
            mask &= mask.checked_sub(1)?;
            Some(way)
        });
        ways.filter_map(|way| Some((way, self.rows[way].as_ref()?)))
    }

    pub fn find_row(
        &self,
        key: &RowKey<'_>,
        is_selected: impl Fn(&Row) -> bool,
    ) -> Option<(usize, &Row)> {
        self.iterate_candidates(key.hash).find(|(_, row)| is_selected(row) && row.matches(key))
    }

    /// Returns the ways that have a row.
    pub fn iterate_summaries(&mut self) -> impl Iterator<Item = (usize, &mut RowSummary)> {
        self.summaries.iter_mut().enumerate().filter(|(way, _)| self.rows[*way].is_some())
    }

    pub fn find_free_way(&self) -> Option<usize> {
        self.rows.iter().position(Option::is_none)
    }

    pub fn take_row(&mut self, way: usize) -> Option<(Row, RowSummary)> {
        Some((self.rows[way].take()?, self.summaries[way]))
    }

    pub fn set_row(&mut self, way: usize, row: Row, summary: RowSummary) {
        assert!(self.rows[way].is_none(), "way {way} must be free");
        (self.rows[way], self.summaries[way]) = (Some(row), summary);
    }

    /// Moves each row that `is_moved` to `target`, while that has a free way.
    fn move_rows(&mut self, target: &mut Self, is_moved: impl Fn(&Row) -> bool) {
        for (row, summary) in self.rows.iter_mut().zip(self.summaries) {
            if let Some(way) = target.find_free_way()
                && let Some(row) = row.take_if(|row| is_moved(row))
            {
                target.set_row(way, row, summary);
            }
        }
    }
}

#[derive(Default)]
#[repr(align(128))]
struct Set(Mutex<Ways>);

const _: () = assert!(size_of::<Set>() == 128);

fn compute_set_index(hash: u64, set_count: usize) -> usize {
    let mask = usize::MAX >> set_count.leading_zeros();
    let index = (hash >> u8::BITS) as usize & mask;
    std::hint::select_unpredictable(index < set_count, index, index & (mask >> 1))
}

/// Returns the index of the set from which the one at `index` is split.
fn get_parent_index(index: usize) -> usize {
    index - (1 << index.ilog2())
}

pub(super) struct RowTable {
    sets: LazyArray<Set>,
    /// Invariant: from 1 to `max_set_count`.
    set_count: AtomicUsize,
    max_set_count: usize,
}

impl RowTable {
    pub fn new(max_size_bytes: u64) -> Self {
        let max_set_count = max_size_bytes as usize / size_of::<Set>() + 1;
        Self { sets: LazyArray::new(max_set_count), set_count: 1.into(), max_set_count }
    }

    /// Returns the memory of the sets, which does not shrink with their number.
    pub fn get_size(&self) -> u64 {
        self.sets.get_size()
    }

    pub fn get_set_count(&self) -> usize {
        self.set_count.load(Acquire)
    }

    pub fn lock_set_at(&self, index: usize) -> MutexGuard<'_, Ways> {
        self.sets.allocate_item(index).0.lock()
    }

    /// Locks the set of `hash`.
    pub fn lock_set(&self, hash: u64) -> MutexGuard<'_, Ways> {
        loop {
            let set_count = self.get_set_count();
            let ways = self.lock_set_at(compute_set_index(hash, set_count));
            if self.get_set_count() == set_count {
                return ways;
            }
        }
    }

    pub fn prefetch_set_at(&self, index: usize) {
        self.sets.find_item(index).inspect(|set| prefetch_value(*set));
    }

    pub fn prefetch_set(&self, hash: u64) {
        self.prefetch_set_at(compute_set_index(hash, self.get_set_count()));
    }

    /// Adds a set, unless the table has its largest size. Only one thread at a time may resize it.
    pub fn add_set(&self) {
        let index = self.get_set_count();
        if index < self.max_set_count {
            let mut added = self.lock_set_at(index);
            let mut parent = self.lock_set_at(get_parent_index(index));
            parent.rows.iter().flatten().for_each(|row| row.prefetch_bytes(1));
            parent
                .move_rows(&mut added, |row| compute_set_index(row.get_hash(), index + 1) == index);
            self.set_count.store(index + 1, Release);
        }
    }

    /// Removes one of at least two sets, and returns the rows for which no way was free.
    pub fn remove_set(&self) -> Vec<(Row, RowSummary)> {
        let index = self.get_set_count() - 1;
        let mut removed = self.lock_set_at(index);
        let mut parent = self.lock_set_at(get_parent_index(index));
        removed.move_rows(&mut parent, |_| true);
        self.set_count.store(index, Release);
        (0..WAY_COUNT).filter_map(|way| removed.take_row(way)).collect()
    }
}
