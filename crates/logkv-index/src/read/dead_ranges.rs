//! Key ranges that scans found to hold only deletes.
//!
//! The head of a queue lies behind every key that was ever consumed, until an image drops them. A scan
//! that crosses those keys records "no key from A to B had a value at T". A later scan from A, at T or
//! above, starts the runs that end at or below T at B, and reads only the newer runs from A.

use std::collections::BTreeMap;

use logkv_protocol::Txid;
use parking_lot::RwLock;

use crate::layer::SortKey;

const MAX_RANGE_COUNT: usize = 256;

#[derive(Clone)]
pub(super) struct DeadRange {
    /// Exclusive.
    pub end: SortKey,
    pub txid: Txid,
}

/// By the first sort key. Each entry is true by itself, so they may overlap.
#[derive(Default)]
pub(crate) struct DeadRanges(RwLock<BTreeMap<SortKey, DeadRange>>);

impl DeadRanges {
    /// Returns a range that holds `start` and that a scan at `at` may use.
    pub(super) fn find_range(&self, start: &SortKey, at: Txid) -> Option<DeadRange> {
        let ranges = self.0.read();
        let (_, range) = ranges.range::<SortKey, _>(..=start).next_back()?;
        (*start < range.end && range.txid <= at).then(|| range.clone())
    }

    pub(super) fn insert_range(&self, mut start: SortKey, range: DeadRange) {
        let mut ranges = self.0.write();
        // The pages of one scan have one txid, so their ranges join.
        if let Some((previous_start, previous)) = ranges.range::<SortKey, _>(..&start).next_back()
            && (&previous.end, previous.txid) == (&start, range.txid)
        {
            start = previous_start.clone();
        }
        let replaced = ranges.extract_if(&start..&range.end, |_, _| true).last();
        if let Some((_, remainder)) = replaced.filter(|(_, replaced)| replaced.end > range.end) {
            ranges.insert(range.end.clone(), remainder);
        }
        ranges.insert(start, range);
        while ranges.len() > MAX_RANGE_COUNT {
            let oldest =
                ranges.iter().min_by_key(|(_, range)| range.txid).map(|(start, _)| start.clone());
            ranges.remove(&oldest.unwrap_or_default());
        }
    }
}
