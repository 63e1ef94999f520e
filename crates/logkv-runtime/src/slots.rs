//! A table of values by index, whose slots can be prefetched.
//!
//! The `slab` crate reads a slot before it returns its address, and keeps its free list in the slots. So
//! each insertion and each lookup waits for a cache miss (journal/cpu-per-request.md).

use std::cmp::Reverse;
use std::ops::Index;

use crate::prefetch_value;

/// The insertions that hide the latency of a slot's prefetch.
const PREFETCH_DISTANCE: usize = 4;

/// Values whose indexes are reused, most recently freed first.
pub struct SlotTable<T> {
    slots: Vec<Option<T>>,
    free_indexes: Vec<usize>,
}

impl<T> Default for SlotTable<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), free_indexes: Vec::new() }
    }
}

impl<T> SlotTable<T> {
    /// Returns whether there is no value.
    pub fn is_empty(&self) -> bool {
        self.slots.len() == self.free_indexes.len()
    }

    /// Returns the index that the next insertion gets.
    pub fn get_next_index(&self) -> usize {
        self.free_indexes.last().copied().unwrap_or(self.slots.len())
    }

    /// Returns the index of `value`.
    #[inline]
    pub fn insert(&mut self, value: T) -> usize {
        let Some(index) = self.free_indexes.pop() else {
            self.slots.push(Some(value));
            return self.slots.len() - 1;
        };
        let next_index =
            self.free_indexes.get(self.free_indexes.len().saturating_sub(PREFETCH_DISTANCE));
        next_index.inspect(|index| self.prefetch_slot(**index));
        // The slot is empty. Dropping it would read it.
        std::mem::forget(self.slots[index].replace(value));
        index
    }

    /// Starts loading a slot into the processor's cache.
    #[inline]
    pub fn prefetch_slot(&self, index: usize) {
        self.slots.get(index).inspect(|slot| prefetch_value(*slot));
    }

    /// Returns the value at `index`.
    pub fn get(&self, index: usize) -> Option<&T> {
        self.slots.get(index)?.as_ref()
    }

    /// Removes the value at `index`.
    #[inline]
    pub fn remove(&mut self, index: usize) -> Option<T> {
        let value = self.slots.get_mut(index)?.take()?;
        self.free_indexes.push(index);
        Some(value)
    }

    /// Returns each value with its index.
    pub fn iterate_values(&self) -> impl Iterator<Item = (usize, &T)> {
        self.slots.iter().enumerate().filter_map(|(index, slot)| Some((index, slot.as_ref()?)))
    }

    /// Frees the slots after the last value, if most slots are free, and makes the lowest the next to be
    /// used. The rest are then freed by a later call.
    pub fn release_slots(&mut self) {
        const MIN_SLOT_COUNT: usize = 1024;
        let value_count = self.slots.len() - self.free_indexes.len();
        if self.slots.len() > MIN_SLOT_COUNT.max(8 * value_count) {
            while self.slots.pop_if(|slot| slot.is_none()).is_some() {}
            self.slots.shrink_to_fit();
            // Reading the slots instead would take milliseconds for the backlog of an outage.
            self.free_indexes.retain(|index| *index < self.slots.len());
            self.free_indexes.sort_by_key(|index| Reverse(*index));
            self.free_indexes.shrink_to(self.slots.len());
        }
    }
}

impl<T> Index<usize> for SlotTable<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        self.get(index).expect("the slot has a value")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_keep_their_indexes_while_slots_are_reused_and_released() {
        let mut table = SlotTable::default();
        assert!((0..5000).all(|value| table.insert(value) == value));
        assert!(
            (0..5000).filter(|index| *index != 70).all(|index| table.remove(index) == Some(index))
        );
        assert_eq!(
            (table.remove(3), table.remove(9000), table.get_next_index()),
            (None, None, 4999)
        );
        table.release_slots();
        assert_eq!((table.slots.len(), table.insert(7), table.insert(8)), (71, 0, 1));
        assert!(table.iterate_values().eq([(0, &7), (1, &8), (70, &70)]));
        assert!([0, 1, 70].iter().all(|index| !table.is_empty() && table.remove(*index).is_some()));
        assert!(table.is_empty());
    }
}
