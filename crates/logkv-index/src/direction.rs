//! The order in which a scan visits keys.
//!
//! A scan starts, pauses and ends at *boundaries*, which lie between keys. The boundary `b` has the
//! key `b` above it and all lower keys below it, in both directions. So a forward scan from `b`
//! returns `b` first, and a reverse scan from `b` returns the highest key below `b`.

use std::cmp::Ordering;
use std::iter::Rev;
use std::ops::Range;

use itertools::Either;

/// Above every byte of UTF-8, so a prefix followed by it is above all the prefix's keys.
pub const PREFIX_END: u8 = 0xff;

/// The order of a scan's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    /// Ascending.
    Forward,
    /// Descending.
    Reverse,
}

impl Direction {
    /// Orders two keys, or two boundaries, by which a scan reaches first.
    pub fn compare_keys(self, key: &[u8], other: &[u8]) -> Ordering {
        match self {
            Self::Forward => key.cmp(other),
            Self::Reverse => other.cmp(key),
        }
    }

    /// Yields ascending `items` in this direction.
    pub fn order_items<I: DoubleEndedIterator>(self, items: I) -> Either<I, Rev<I>> {
        match self {
            Self::Forward => Either::Left(items),
            Self::Reverse => Either::Right(items.rev()),
        }
    }

    /// Returns the boundary at which a scan enters `range`, and that at which it leaves it.
    pub(crate) fn order_boundaries(self, range: Range<&[u8]>) -> (&[u8], &[u8]) {
        match self {
            Self::Forward => (range.start, range.end),
            Self::Reverse => (range.end, range.start),
        }
    }

    /// Returns the one of two keys, or of two boundaries, that a scan reaches first.
    pub(crate) fn select_first<'a>(self, key: &'a [u8], other: &'a [u8]) -> &'a [u8] {
        if self.compare_keys(key, other).is_le() { key } else { other }
    }

    /// Returns the one that [`Self::select_first`] does not.
    pub(crate) fn select_last<'a>(self, key: &'a [u8], other: &'a [u8]) -> &'a [u8] {
        if self.compare_keys(key, other).is_le() { other } else { key }
    }

    /// Returns whether a scan reaches `key` before `boundary`.
    pub(crate) fn is_before(self, key: &[u8], boundary: &[u8]) -> bool {
        (key < boundary) == (self == Self::Forward)
    }

    /// Returns the boundary from which a scan returns `key` first.
    pub(crate) fn get_boundary_before(self, mut key: Vec<u8>) -> Vec<u8> {
        key.extend((self == Self::Reverse).then_some(0));
        key
    }

    /// Returns the boundary at which a scan has just returned `key`.
    pub(crate) fn get_boundary_after(self, mut key: Vec<u8>) -> Vec<u8> {
        key.extend((self == Self::Forward).then_some(0));
        key
    }

    /// Returns the boundary at which a scan leaves the keys under `prefix`.
    pub(crate) fn get_prefix_end(self, prefix: &[u8]) -> Vec<u8> {
        match self {
            Self::Forward => [prefix, &[PREFIX_END]].concat(),
            Self::Reverse => prefix.to_vec(),
        }
    }
}
