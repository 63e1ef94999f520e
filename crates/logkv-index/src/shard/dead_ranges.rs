//! Key ranges that scans found to hold only deletes.
//!
//! The head of a queue lies behind every key that was consumed since the last image. A scan that
//! crosses those keys records "no key from A to B has a value from T on", and a later scan from A, at
//! T or above, starts at B. The tail keeps that true by cutting each key that is put out of its range.

use std::collections::BTreeMap;

use logkv_protocol::{Tenant, Txid};

use crate::layer::SortKey;

const MAX_RANGE_COUNT: usize = 1024;

#[derive(Clone)]
pub(crate) struct DeadRange {
    /// Exclusive.
    pub end: SortKey,
    pub txid: Txid,
    /// Whether the scan stopped at its work limit, so that more deletes probably follow.
    pub is_unfinished: bool,
}

/// Invariant: disjoint and not empty. By the first sort key.
#[derive(Default)]
pub(super) struct DeadRanges(BTreeMap<SortKey, DeadRange>);

impl DeadRanges {
    fn find_range(&self, position: &SortKey) -> Option<(&SortKey, &DeadRange)> {
        self.0
            .range::<SortKey, _>(..=position)
            .next_back()
            .filter(|(_, range)| *position < range.end)
    }

    /// Returns the last of the adjacent ranges that hold or end at `start`, for a scan at `at`.
    pub fn find_last_range(
        &self,
        tenant: Tenant<'_>,
        start: &[u8],
        at: Txid,
    ) -> Option<&DeadRange> {
        let position = (!self.0.is_empty()).then(|| SortKey::new(tenant, start))?;
        let (_, first) = self.0.range::<SortKey, _>(..=&position).next_back()?;
        let first = Some(first).filter(|range| position <= range.end && range.txid <= at);
        let find_next = |range: &&DeadRange| self.0.get(&range.end).filter(|next| next.txid <= at);
        std::iter::successors(first, find_next).last()
    }

    /// Records the keys from `start` to `end`, or to the next range, unless `start` is in one.
    ///
    /// Neighbors are joined once both are at or below `joined_txid`. Joining them at once would make
    /// the whole range useless to a concurrent scan at a slightly lower txid.
    pub fn insert_range(&mut self, start: SortKey, range: DeadRange, joined_txid: Txid) {
        let next_start =
            self.0.range::<SortKey, _>(&start..).next().map(|(next_start, _)| next_start);
        let end =
            next_start.filter(|next_start| **next_start < range.end).unwrap_or(&range.end).clone();
        if start < end && self.find_range(&start).is_none() {
            self.0.insert(start, DeadRange { end, ..range });
        }
        self.join_ranges(if self.0.len() > MAX_RANGE_COUNT { Txid::MAX } else { joined_txid });
        while self.0.len() > MAX_RANGE_COUNT {
            let oldest =
                self.0.iter().min_by_key(|(_, range)| range.txid).map(|(start, _)| start.clone());
            self.0.remove(&oldest.unwrap_or_default());
        }
    }

    fn join_ranges(&mut self, joined_txid: Txid) {
        let mut previous: Option<&mut DeadRange> = None;
        for (start, range) in &mut self.0 {
            match &mut previous {
                Some(previous)
                    if previous.end == *start && previous.txid.max(range.txid) <= joined_txid =>
                {
                    previous.is_unfinished = range.is_unfinished;
                    (previous.end, previous.txid) =
                        (std::mem::take(&mut range.end), previous.txid.max(range.txid));
                }
                _ => previous = Some(range),
            }
        }
        self.0.retain(|_, range| !range.end.is_empty());
    }

    /// Cuts a key that is put out of its range.
    pub fn remove_key(&mut self, tenant: Tenant<'_>, key: &[u8]) {
        if self.0.is_empty() {
            return;
        }
        let position = SortKey::new(tenant, key);
        let Some((start, range)) = self.find_range(&position) else { return };
        let (start, range, mut successor) = (start.clone(), range.clone(), position.clone());
        successor.replace_suffix(position.len(), &[0]);
        self.0.remove(&start);
        if start < position {
            self.0
                .insert(start, DeadRange { end: position, txid: range.txid, is_unfinished: false });
        }
        if successor < range.end && self.0.len() < MAX_RANGE_COUNT {
            self.0.insert(successor, range);
        }
    }
}
