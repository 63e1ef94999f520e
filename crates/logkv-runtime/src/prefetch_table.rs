//! A hash table in which the address of an item follows from its hash, so that a batch can prefetch it.
//!
//! `hashbrown` loads a control byte and then the item, and exposes neither address. This table uses linear
//! probing, and a removal moves the following items back, so it has no tombstones.

use crate::prefetch_value;

const MIN_SLOT_COUNT: usize = 8;
/// The table doubles before more than this many eighths of its slots are in use.
const MAX_LOAD_EIGHTHS: usize = 5;

/// Items with their hashes, which the caller computes with a random seed. Several may have the same hash.
pub struct PrefetchTable<T> {
    /// Invariant: the length is a power of two, and no slot is free from an item's home slot up to its own.
    slots: Box<[Option<(u64, T)>]>,
    item_count: usize,
}

/// The position of an item, until the next insertion or removal.
#[derive(Clone, Copy)]
pub struct SlotIndex(usize);

impl<T> Default for PrefetchTable<T> {
    fn default() -> Self {
        Self { slots: Box::new([None]), item_count: 0 }
    }
}

impl<T> PrefetchTable<T> {
    /// Returns whether it has no item.
    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }

    /// Returns the items and their hashes, in no particular order.
    pub fn iterate_items(&self) -> impl Iterator<Item = &(u64, T)> {
        self.slots.iter().flatten()
    }

    #[inline]
    fn wrap_index(&self, index: usize) -> usize {
        index & (self.slots.len() - 1)
    }

    /// Starts loading the first two slots that a search for `hash` examines.
    #[inline]
    pub fn prefetch_slots(&self, hash: u64) {
        let index = self.wrap_index(hash as usize);
        prefetch_value(&self.slots[index..self.slots.len().min(index + 2)]);
    }

    /// Returns the index of the first item with `hash` that `is_match`, or else that of the next free slot.
    #[inline]
    fn search_slots(&self, hash: u64, is_match: impl Fn(&T) -> bool) -> Result<usize, usize> {
        let mut index = self.wrap_index(hash as usize);
        while let Some((other_hash, item)) = &self.slots[index] {
            if *other_hash == hash && is_match(item) {
                return Ok(index);
            }
            index = self.wrap_index(index + 1);
        }
        Err(index)
    }

    /// Returns the position of an item with `hash` that `is_match`.
    #[inline]
    pub fn find_index(&self, hash: u64, is_match: impl Fn(&T) -> bool) -> Option<SlotIndex> {
        self.search_slots(hash, is_match).ok().map(SlotIndex)
    }

    /// Returns an item with `hash` that `is_match`.
    #[inline]
    pub fn find_item(&self, hash: u64, is_match: impl Fn(&T) -> bool) -> Option<&T> {
        self.slots[self.search_slots(hash, is_match).ok()?].as_ref().map(|(_, item)| item)
    }

    /// Returns the item at `index`.
    #[inline]
    pub fn get_item_mut(&mut self, SlotIndex(index): SlotIndex) -> &mut T {
        &mut self.slots[index].as_mut().expect("a SlotIndex must not outlast a removal").1
    }

    /// Like [`Self::find_item`], and inserts the result of `create_item` if there is none.
    #[inline]
    pub fn find_or_insert_item(
        &mut self,
        hash: u64,
        is_match: impl Fn(&T) -> bool,
        create_item: impl FnOnce() -> T,
    ) -> &mut T {
        let index = self.search_slots(hash, is_match).unwrap_or_else(|_| {
            self.item_count += 1;
            if self.item_count * 8 > self.slots.len() * MAX_LOAD_EIGHTHS {
                self.double_slots();
            }
            self.insert_entry((hash, create_item()))
        });
        self.get_item_mut(SlotIndex(index))
    }

    fn insert_entry(&mut self, entry: (u64, T)) -> usize {
        let (Ok(index) | Err(index)) = self.search_slots(entry.0, |_| false);
        self.slots[index] = Some(entry);
        index
    }

    #[cold]
    fn double_slots(&mut self) {
        let slots = (0..MIN_SLOT_COUNT.max(2 * self.slots.len())).map(|_| None).collect();
        for entry in std::mem::replace(&mut self.slots, slots).into_iter().flatten() {
            self.insert_entry(entry);
        }
    }

    /// Removes and returns the item at `index`.
    pub fn remove_item(&mut self, SlotIndex(mut free_index): SlotIndex) -> T {
        let entry = self.slots[free_index].take().expect("a SlotIndex must not outlast a removal");
        self.item_count -= 1;
        let mut index = self.wrap_index(free_index + 1);
        while let Some((hash, _)) = &self.slots[index] {
            let get_distance = |start: usize| self.wrap_index(index.wrapping_sub(start));
            if get_distance(*hash as usize) >= get_distance(free_index) {
                self.slots.swap(free_index, index);
                free_index = index;
            }
            index = self.wrap_index(index + 1);
        }
        entry.1
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn table_agrees_with_a_set_also_if_hashes_collide_and_wrap_around() {
        let hash_functions: [fn(u64) -> u64; 3] = [
            |key| key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 7,
            |key| u64::MAX - key % 5,
            |key| key / 2,
        ];
        for (seed, compute_hash) in hash_functions.into_iter().enumerate() {
            let mut random = StdRng::seed_from_u64(seed as u64);
            let (mut table, mut expected) = (PrefetchTable::default(), BTreeSet::new());
            for step in 0..3000 {
                let key = random.random_range(0..=step / 40);
                let hash = compute_hash(key);
                if random.random_bool(0.6) {
                    assert_eq!(*table.find_or_insert_item(hash, |item| *item == key, || key), key);
                    expected.insert(key);
                } else {
                    let index = table.find_index(hash, |item| *item == key);
                    assert_eq!(index.map(|index| table.remove_item(index)), expected.take(&key));
                }
                for key in 0..80 {
                    let item = table.find_item(compute_hash(key), |item| *item == key);
                    assert_eq!(item, expected.get(&key), "seed {seed}, step {step}");
                }
                assert_eq!(table.iterate_items().count(), expected.len());
                assert_eq!(table.is_empty(), expected.is_empty());
            }
        }
    }
}
