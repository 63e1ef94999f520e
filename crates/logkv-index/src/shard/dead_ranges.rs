//! Key ranges that scans found to hold only deletes.
//!
//! The head of a queue lies behind every key that was consumed since the last image. A scan that
//! crosses those keys records "no key from A to B has a value from T on", and a later scan from A, at
//! T or above, starts at B, and a reverse one from B starts at A. The tail keeps that true by
//! cutting each key that is put out of its range.
//!
//! A flush records such ranges in its key files, so these matter for the deletes in the tail, and in the files of
//! formats 1 to 3.

use std::collections::BTreeMap;
use std::ops::Bound;

use logkv_protocol::{Tenant, Txid};

use crate::Direction;
use crate::layer::{SortKey, parse_sort_key};

const MAX_RANGE_COUNT: usize = 1024;
/// A part of a range that has fewer keys saves a scan less than the pass that it costs.
const MIN_PART_KEY_COUNT: usize = 16;
/// A joined range is at least this many times as old as the span of its parts' txids. So a scan of the
/// past crosses deletes in proportion to its age, and a queue needs a logarithmic number of ranges.
const MIN_AGE_PER_SPAN: u64 = 4;

#[derive(Clone)]
pub(crate) struct DeadRange {
    /// Exclusive.
    pub end: SortKey,
    pub txid: Txid,
    /// The lowest `txid` of the ranges that were joined into this one.
    pub min_txid: Txid,
    /// Whether a forward scan stopped at its work limit, so that more deletes probably follow.
    pub is_unfinished: bool,
    /// The estimated number of keys that a scan would examine in it.
    pub key_count: usize,
}

/// The keys that a scan must examine next.
#[derive(Default)]
pub(crate) struct LiveSpan {
    /// The far side of the dead ranges at the scan's start, if there are any.
    pub start: Option<SortKey>,
    /// Whether `start` is the end of an unfinished range.
    pub is_unfinished: bool,
    /// The near side of the tenant's next dead range.
    pub end: Option<SortKey>,
}

#[derive(Default)]
pub(crate) struct DeadRanges {
    /// Invariant: disjoint and not empty. By the first sort key.
    ranges: BTreeMap<SortKey, DeadRange>,
}

impl DeadRanges {
    fn find_range(&self, position: &SortKey) -> Option<(&SortKey, &DeadRange)> {
        self.ranges
            .range::<SortKey, _>(..=position)
            .next_back()
            .filter(|(_, range)| *position < range.end)
    }

    /// Returns the keys from `start` on that may have a value at `at`, up to the next dead range.
    pub fn find_live_span(
        &self,
        tenant: Tenant<'_>,
        start: &[u8],
        direction: Direction,
        at: Txid,
    ) -> LiveSpan {
        if self.ranges.is_empty() {
            return LiveSpan::default();
        }
        let position = SortKey::new(tenant, start);
        let mut span = match direction {
            Direction::Forward => self.find_span_above(&position, at),
            Direction::Reverse => self.find_span_below(&position, at),
        };
        span.end.take_if(|end| parse_sort_key(end).0 != tenant);
        span
    }

    fn find_span_above(&self, position: &SortKey, at: Txid) -> LiveSpan {
        let first =
            self.ranges.range::<SortKey, _>(..=position).next_back().map(|(_, range)| range);
        let mut skipped = first.filter(|range| *position <= range.end && range.txid <= at);
        let later = self.ranges.range::<SortKey, _>((Bound::Excluded(position), Bound::Unbounded));
        let mut later = later.take_while(|(_, range)| range.txid <= at).peekable();
        while let Some(previous) = skipped
            && let Some((_, range)) = later.next_if(|(start, _)| **start == previous.end)
        {
            skipped = Some(range);
        }
        LiveSpan {
            start: skipped.map(|range| range.end.clone()),
            is_unfinished: skipped.is_some_and(|range| range.is_unfinished),
            end: later.next().map(|(start, _)| start.clone()),
        }
    }

    fn find_span_below(&self, position: &SortKey, at: Txid) -> LiveSpan {
        let mut span = LiveSpan::default();
        let earlier = self.ranges.range::<SortKey, _>(..position).rev();
        for (start, range) in earlier.take_while(|(_, range)| range.txid <= at) {
            if range.end < *span.start.as_ref().unwrap_or(position) {
                span.end = Some(range.end.clone());
                break;
            }
            span.start = Some(start.clone());
        }
        span
    }

    /// Records the keys from `start` to `end`, or to the next range, unless `start` is in one.
    ///
    /// Neighbors are joined once both are old, counted from `joined_txid`. Joining them at once would make
    /// the whole range useless to a scan at a lower txid.
    pub fn insert_range(&mut self, start: SortKey, range: DeadRange, joined_txid: Txid) {
        let next_start =
            self.ranges.range::<SortKey, _>(&start..).next().map(|(next_start, _)| next_start);
        let end =
            next_start.filter(|next_start| **next_start < range.end).unwrap_or(&range.end).clone();
        if start < end && self.find_range(&start).is_none() {
            self.ranges.insert(start, DeadRange { end, ..range });
        }
        let is_old = |min_txid: Txid, txid: Txid, now: Txid| {
            txid.0 + (txid.0 - min_txid.0) * MIN_AGE_PER_SPAN <= now.0
        };
        self.join_ranges(|min_txid, txid| is_old(min_txid, txid, joined_txid));
        if self.ranges.len() > MAX_RANGE_COUNT {
            self.join_ranges(|min_txid, txid| is_old(min_txid, txid, range.txid));
        }
        if self.ranges.len() > MAX_RANGE_COUNT {
            self.join_ranges(|_, _| true);
        }
        while self.ranges.len() > MAX_RANGE_COUNT {
            let oldest = self
                .ranges
                .iter()
                .min_by_key(|(_, range)| range.txid)
                .map(|(start, _)| start.clone());
            self.ranges.remove(&oldest.unwrap_or_default());
        }
    }

    /// Joins the neighbors for whose common `min_txid` and `txid` `should_join` holds.
    fn join_ranges(&mut self, should_join: impl Fn(Txid, Txid) -> bool) {
        let mut previous: Option<&mut DeadRange> = None;
        for (start, range) in &mut self.ranges {
            match &mut previous {
                Some(previous)
                    if should_join(
                        previous.min_txid.min(range.min_txid),
                        previous.txid.max(range.txid),
                    ) && previous.end == *start =>
                {
                    previous.min_txid = previous.min_txid.min(range.min_txid);
                    previous.key_count += range.key_count;
                    previous.is_unfinished = range.is_unfinished;
                    (previous.end, previous.txid) =
                        (std::mem::take(&mut range.end), previous.txid.max(range.txid));
                }
                _ => previous = Some(range),
            }
        }
        self.ranges.retain(|_, range| !range.end.is_empty());
    }

    /// Cuts a key that is put out of its range.
    pub fn remove_key(&mut self, tenant: Tenant<'_>, key: &[u8]) {
        if self.ranges.is_empty() {
            return;
        }
        let position = SortKey::new(tenant, key);
        let Some((start, range)) = self.find_range(&position) else { return };
        let (start, range, mut successor) = (start.clone(), range.clone(), position.clone());
        successor.replace_suffix(position.len(), &[0]);
        self.ranges.remove(&start);
        let range = DeadRange { key_count: range.key_count / 2, ..range };
        if range.key_count < MIN_PART_KEY_COUNT {
            return;
        }
        if start < position {
            self.ranges.insert(start, DeadRange { end: position, is_unfinished: false, ..range });
        }
        if successor < range.end && self.ranges.len() < MAX_RANGE_COUNT {
            self.ranges.insert(successor, range);
        }
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::TenantHash;

    use super::*;

    #[test]
    fn puts_divide_a_range_only_while_its_parts_are_worth_a_pass() {
        let (tenant, mut ranges) =
            (Tenant { hash: TenantHash(1), name: "acme" }, DeadRanges::default());
        let (end, txid) = (SortKey::new(tenant, &[200]), Txid(1));
        let range = DeadRange { end, txid, min_txid: txid, is_unfinished: false, key_count: 100 };
        ranges.insert_range(SortKey::new(tenant, &[]), range, txid);
        ranges.remove_key(tenant, &[100]);
        assert_eq!(ranges.ranges.len(), 2);
        (1..200).for_each(|key| ranges.remove_key(tenant, &[key]));
        assert!(ranges.ranges.len() <= 100 / MIN_PART_KEY_COUNT, "{} ranges", ranges.ranges.len());
    }

    #[test]
    fn scan_of_a_queue_in_the_past_crosses_deletes_in_proportion_to_its_age() {
        let (tenant, mut ranges) =
            (Tenant { hash: TenantHash(1), name: "acme" }, DeadRanges::default());
        let create_key = |index: u64| SortKey::new(tenant, &index.to_be_bytes());
        // Transaction N deletes key N - 1.
        for txid in (1..=10_000).map(Txid) {
            let range = DeadRange {
                end: create_key(txid.0),
                txid,
                min_txid: txid,
                is_unfinished: false,
                key_count: 1,
            };
            ranges.insert_range(create_key(txid.0 - 1), range, txid);
        }
        assert!(ranges.ranges.len() < 100, "{} ranges", ranges.ranges.len());
        for age in [0, 10, 100, 1000, 5000] {
            let span =
                ranges.find_live_span(tenant, &[0; 8], Direction::Forward, Txid(10_000 - age));
            let expected =
                create_key(10_000 - age - age / MIN_AGE_PER_SPAN)..=create_key(10_000 - age);
            assert!(span.start.is_some_and(|start| expected.contains(&start)), "age {age}");
        }
    }
}
