//! The allocator of the data file's bytes. It does no I/O.
//!
//! A request takes the smallest free range that holds it, or else several of the largest. So it succeeds
//! whenever enough bytes are free, and nothing is ever moved.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use smallvec::SmallVec;

/// Ranges of the data file, in the order of the bytes that they hold.
pub(crate) type Extents = Vec<Range<u64>>;

#[derive(Default)]
pub(super) struct Space {
    /// The end of each free range, by its start. Invariant: no two are adjacent.
    free_ends: BTreeMap<u64, u64>,
    /// The length and the start of the same ranges.
    free_lengths: BTreeSet<(u64, u64)>,
    free_bytes: u64,
    size_bytes: u64,
}

impl Space {
    pub fn get_size(&self) -> u64 {
        self.size_bytes
    }

    pub fn get_used_size(&self) -> u64 {
        self.size_bytes - self.free_bytes
    }

    /// Adds the bytes up to `size_bytes` as free.
    pub fn extend_to(&mut self, size_bytes: u64) {
        self.release_range(self.size_bytes..size_bytes);
        self.size_bytes = size_bytes;
    }

    pub fn allocate_extents(&mut self, mut size_bytes: u64) -> Option<Extents> {
        let mut extents = (size_bytes <= self.free_bytes).then(|| Vec::with_capacity(1))?;
        while size_bytes > 0 {
            let best_fit = self.free_lengths.range((size_bytes, 0)..).next();
            let &(length, start) = best_fit.or(self.free_lengths.last())?;
            let extent = start..start + length.min(size_bytes);
            size_bytes -= extent.end - start;
            assert!(self.claim_range(extent.clone()), "{extent:?} must be in both free lists");
            extents.push(extent);
        }
        Some(extents)
    }

    /// Returns the first free bytes from `offset` on.
    pub fn find_free_range(&self, offset: u64) -> Option<Range<u64>> {
        let current = self.free_ends.range(..=offset).next_back().filter(|(_, end)| offset < **end);
        let (start, end) = current.or_else(|| self.free_ends.range(offset..).next())?;
        Some(offset.max(*start)..*end)
    }

    /// Allocates exactly `range`. Returns false if it is empty or not wholly free.
    pub fn claim_range(&mut self, range: Range<u64>) -> bool {
        match self.free_ends.range(..=range.start).next_back() {
            Some((&start, &end)) if !range.is_empty() && range.end <= end => {
                self.remove_free_range(start..end);
                self.insert_free_range(start..range.start);
                self.insert_free_range(range.end..end);
                true
            }
            _ => false,
        }
    }

    pub fn release_range(&mut self, mut range: Range<u64>) {
        if let Some((&start, &end)) = self.free_ends.range(..range.start).next_back()
            && end == range.start
        {
            self.remove_free_range(start..end);
            range.start = start;
        }
        if let Some(&end) = self.free_ends.get(&range.end) {
            self.remove_free_range(range.end..end);
            range.end = end;
        }
        self.insert_free_range(range);
    }

    fn insert_free_range(&mut self, Range { start, end }: Range<u64>) {
        if start < end {
            self.free_ends.insert(start, end);
            self.free_lengths.insert((end - start, start));
            self.free_bytes += end - start;
        }
    }

    fn remove_free_range(&mut self, Range { start, end }: Range<u64>) {
        self.free_ends.remove(&start);
        self.free_lengths.remove(&(end - start, start));
        self.free_bytes -= end - start;
    }
}

/// Returns where `range` of the bytes in `extents` is, in pieces of at most `max_piece_bytes`.
pub(super) fn locate_range<'a>(
    extents: impl IntoIterator<Item = &'a Range<u64>>,
    range: Range<u64>,
    max_piece_bytes: u64,
) -> SmallVec<[Range<u64>; 1]> {
    let (mut pieces, mut offset) = (SmallVec::<[Range<u64>; 1]>::new(), 0);
    for extent in extents {
        let mut start = extent.start + range.start.saturating_sub(offset);
        let end = extent.end.min(extent.start + range.end.saturating_sub(offset));
        offset += extent.end - extent.start;
        while start < end {
            let is_open =
                |last: &Range<u64>| last.end == start && last.end - last.start < max_piece_bytes;
            let open_piece = pieces.last().is_some_and(is_open).then(|| pieces.pop()).flatten();
            let piece_start = open_piece.map_or(start, |last| last.start);
            start = end.min(piece_start + max_piece_bytes);
            pieces.push(piece_start..start);
        }
    }
    pieces
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn allocations_never_overlap_and_fail_only_without_free_bytes() {
        let (mut space, mut live, mut is_used) = (Space::default(), Vec::new(), [false; 1000]);
        space.extend_to(1000);
        for step in 0u32..10_000 {
            let random = xxh3_64(&step.to_le_bytes());
            let (size_bytes, used_bytes) = (1 + random % 100, space.get_used_size());
            assert_eq!(is_used.iter().filter(|is_used| **is_used).count() as u64, used_bytes);
            let extents = space.allocate_extents(size_bytes);
            assert_eq!(extents.is_some(), used_bytes + size_bytes <= 1000);
            if let Some(extents) = extents {
                for offset in extents.iter().cloned().flatten() {
                    assert!(!std::mem::replace(&mut is_used[offset as usize], true));
                }
                live.push(extents);
                continue;
            }
            for extent in live.swap_remove((random >> 32) as usize % live.len()) {
                extent.clone().for_each(|offset| is_used[offset as usize] = false);
                space.release_range(extent);
            }
        }
        live.into_iter().flatten().for_each(|extent| space.release_range(extent));
        assert!(space.claim_range(0..1000) && !space.claim_range(5..6));
    }

    #[test]
    fn range_is_located_in_bounded_pieces_that_join_adjacent_extents() {
        let pieces = locate_range(&[100..110, 110..120, 0..50], 5..55, 20);
        assert_eq!(pieces[..], [105..120, 0..20, 20..35]);
    }
}
