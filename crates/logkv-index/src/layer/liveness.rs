//! The optional second envelope of a key file's footer, with which a scan skips keys that have no value at its txid.
//!
//! A put's *lifetime* is the txid range from the put to its key's next version in the file. A key of an older run
//! is *shadowed* once this run has a version of it. Without the envelope, every block is live at every txid and
//! nothing is known to be shadowed, which costs only time.

use std::ops::Range;

use bytes::Bytes;
use logkv_protocol::Txid;
use logkv_storage::envelope::{FormatVersion, Stored};
use prost::encoding::decode_varint;
use serde::{Deserialize, Serialize};

use super::Extent;

/// A key range in which, from `txid` on, the older runs provide no value except for the range's *survivors*.
#[derive(Serialize, Deserialize)]
pub(super) struct ShadowedRange {
    /// Within `sort_keys`.
    pub start: Extent,
    /// Within `sort_keys`. Exclusive.
    pub end: Extent,
    pub txid: Txid,
    /// The one of `survivor_blocks` that has all its survivors, if it has any.
    pub survivor_block_index: Option<u32>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Liveness {
    pub(super) object_name: String,
    /// The start of the run.
    pub(super) after_txid: Txid,
    /// For each block, the bounds of the union of its lifetimes in ascending order. Each is the varint of its
    /// distance from the previous one, or from `after_txid`. A last lifetime without an end has no second bound.
    pub(super) lifetimes: Bytes,
    /// The end of each block's part of `lifetimes`.
    pub(super) lifetime_ends: Vec<u32>,
    /// Invariant: disjoint and ascending.
    pub(super) shadowed_ranges: Vec<ShadowedRange>,
    pub(super) sort_keys: Bytes,
    /// The extent and the checksum of each. They follow the file's other blocks, and their entries have no values.
    pub(super) survivor_blocks: Vec<(Extent, u64)>,
}

impl Stored for Liveness {
    const MAGIC: [u8; 4] = *b"LKLV";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn check_invariants(&self) -> Result<(), String> {
        let is_valid_range = |range: &ShadowedRange| {
            [range.start, range.end]
                .iter()
                .all(|key| key.get_range().end <= self.sort_keys.len() as u64)
                && range
                    .survivor_block_index
                    .is_none_or(|index| (index as usize) < self.survivor_blocks.len())
        };
        let is_valid = self.lifetime_ends.is_sorted()
            && self.lifetime_ends.last().is_some_and(|end| *end as usize == self.lifetimes.len())
            && self.shadowed_ranges.iter().all(is_valid_range);
        is_valid.then_some(()).ok_or_else(|| "its liveness is inconsistent".into())
    }

    fn matches_name(&self, name: &str) -> bool {
        self.object_name == name
    }
}

impl Liveness {
    pub(super) fn get_size(&self) -> usize {
        self.lifetimes.len()
            + size_of_val(&self.lifetime_ends[..])
            + size_of_val(&self.shadowed_ranges[..])
            + self.sort_keys.len()
            + size_of_val(&self.survivor_blocks[..])
    }

    /// Returns whether the file has the envelope.
    pub(super) fn is_recorded(&self) -> bool {
        !self.lifetime_ends.is_empty()
    }

    /// Returns false if no put of a block is its key's newest version in the file at `at`.
    pub(super) fn is_block_live(&self, block_index: usize, at: Txid) -> bool {
        let Some(end) = self.lifetime_ends.get(block_index) else { return true };
        let start = self.lifetime_ends[..block_index].last().unwrap_or(&0);
        let mut bytes = &self.lifetimes[*start as usize..*end as usize];
        let (mut bound, mut is_live) = (self.after_txid.0, false);
        while !bytes.is_empty()
            && let Ok(distance) = decode_varint(&mut bytes)
        {
            // Release 0.4 stored a negative distance after a watermark inside a segment.
            bound = bound.wrapping_add(distance);
            if bound > at.0 {
                break;
            }
            is_live = !is_live;
        }
        is_live
    }

    pub(super) fn get_keys(&self, range: &ShadowedRange) -> Range<&[u8]> {
        let get_key = |key: Extent| &self.sort_keys[key.offset as usize..][..key.length as usize];
        get_key(range.start)..get_key(range.end)
    }

    /// Returns the shadowed ranges that overlap `keys`.
    pub(super) fn find_shadowed_ranges(&self, keys: &Range<&[u8]>) -> &[ShadowedRange] {
        let ranges = &self.shadowed_ranges;
        let ranges =
            &ranges[ranges.partition_point(|range| self.get_keys(range).end <= keys.start)..];
        &ranges[..ranges.partition_point(|range| self.get_keys(range).start < keys.end)]
    }
}
