//! The footer of a state run's key file, which takes about 20 bytes of memory for each block.
//!
//! Such a file has one version of each key and holds the values, so it has many blocks for its keys. Each
//! block therefore ends in its own checksum, and the footer has only a *separator* for it: the shortest
//! prefix of its first key that is above the previous block's keys.

use std::ops::Range;

use bytes::{Buf, BufMut};
use logkv_protocol::Txid;
use logkv_storage::envelope::{FormatVersion, Stored};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SortKey;
use super::filter::Filter;
use super::liveness::Liveness;

/// A search decodes up to this many separators.
const GROUP_BLOCK_COUNT: usize = 16;

/// Consecutive blocks, of which the first has its whole separator.
#[derive(Serialize, Deserialize)]
struct BlockGroup {
    separator_offset: u32,
    max_txid: Txid,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StateIndex {
    object_name: String,
    /// Differs between files, so that another file's block fails verification.
    checksum_seed: u64,
    /// The end offset of each block, and the number of entries up to its end.
    block_ends: Vec<(u32, u32)>,
    groups: Vec<BlockGroup>,
    /// For each block: `length shared with the previous separator u16 | suffix length u16 | suffix`.
    separators: bytes::Bytes,
    pub(super) filter: Filter,
    #[serde(skip)]
    pub(super) liveness: Liveness,
}

impl Stored for StateIndex {
    const MAGIC: [u8; 4] = *b"LKSF";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn check_invariants(&self) -> Result<(), String> {
        let is_valid = self.groups.len() == self.block_ends.len().div_ceil(GROUP_BLOCK_COUNT)
            && self.block_ends.is_sorted_by(|a, b| a.0 < b.0 && a.1 < b.1);
        is_valid.then_some(()).ok_or_else(|| "its blocks are inconsistent".into())
    }

    fn matches_name(&self, name: &str) -> bool {
        self.object_name == name
    }
}

fn count_shared_bytes(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

impl StateIndex {
    pub fn get_size(&self) -> usize {
        self.block_ends.capacity() * size_of::<(u32, u32)>()
            + self.groups.capacity() * size_of::<BlockGroup>()
            + self.separators.len()
            + self.filter.get_size()
    }

    pub fn get_block_count(&self) -> usize {
        self.block_ends.len()
    }

    /// Returns the shared length and the suffix of each of the separators of `group`.
    fn iterate_separators(&self, group: &BlockGroup) -> impl Iterator<Item = (usize, &[u8])> {
        let mut bytes = self.separators.get(group.separator_offset as usize..).unwrap_or_default();
        let decode_separator = move || {
            let (shared_length, length) =
                (bytes.try_get_u16_le().ok()?, bytes.try_get_u16_le().ok()?);
            Some((shared_length.into(), bytes.split_off(..usize::from(length))?))
        };
        std::iter::from_fn(decode_separator).take(GROUP_BLOCK_COUNT)
    }

    /// Returns the index of the only block that may have `sort_key`.
    pub fn find_block(&self, sort_key: &[u8]) -> usize {
        let group_count = self.groups.partition_point(|group| {
            self.iterate_separators(group).next().is_some_and(|(_, first)| first <= sort_key)
        });
        let Some(group_index) = group_count.checked_sub(1) else { return 0 };
        let mut separator = SortKey::default();
        let is_reached = |(shared_length, suffix): &(usize, &[u8])| {
            separator.replace_suffix(*shared_length, suffix);
            *separator <= *sort_key
        };
        let reached = self.iterate_separators(&self.groups[group_index]).take_while(is_reached);
        group_index * GROUP_BLOCK_COUNT + reached.count().saturating_sub(1)
    }

    pub fn find_block_by_rank(&self, rank: u64) -> usize {
        self.block_ends.partition_point(|(_, end_rank)| u64::from(*end_rank) <= rank)
    }

    /// Returns a block's offset, and the number of entries before it.
    pub fn get_block_start(&self, block_index: usize) -> (u32, u32) {
        self.block_ends[..block_index.min(self.block_ends.len())]
            .last()
            .copied()
            .unwrap_or_default()
    }

    pub fn get_block_range(&self, block_index: usize) -> Option<Range<u64>> {
        Some(self.get_block_start(block_index).0.into()..self.block_ends.get(block_index)?.0.into())
    }

    /// Returns the blocks of the group of a block, and their highest txid.
    pub fn get_group(&self, block_index: usize) -> (Range<usize>, Txid) {
        let start = block_index - block_index % GROUP_BLOCK_COUNT;
        let end = self.block_ends.len().min(start + GROUP_BLOCK_COUNT);
        (start..end, self.groups[block_index / GROUP_BLOCK_COUNT].max_txid)
    }

    fn compute_checksum(&self, block_index: usize, compressed: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(compressed, self.checksum_seed ^ block_index as u64).to_le_bytes()
    }

    /// Returns a block without its checksum, if that matches.
    pub fn verify_block<'a>(&self, block_index: usize, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (compressed, checksum) = bytes.split_last_chunk()?;
        (self.compute_checksum(block_index, compressed) == *checksum).then_some(compressed)
    }
}

#[derive(Default)]
pub(super) struct StateIndexBuilder {
    index: StateIndex,
    separators: Vec<u8>,
    last_separator: SortKey,
}

impl StateIndexBuilder {
    /// Starts a block at `first_key`. `previous_key` precedes it in the file, or is empty.
    pub fn start_block(&mut self, previous_key: &[u8], first_key: &[u8]) {
        assert!(previous_key < first_key, "the keys of a state run must be distinct and ascending");
        let separator = &first_key[..=count_shared_bytes(previous_key, first_key)];
        if self.index.block_ends.len().is_multiple_of(GROUP_BLOCK_COUNT) {
            let separator_offset = self.separators.len() as u32;
            self.index.groups.push(BlockGroup { separator_offset, max_txid: Txid::ZERO });
            self.last_separator.assign_bytes(&[]);
        }
        let shared_length = count_shared_bytes(&self.last_separator, separator);
        self.separators.put_u16_le(shared_length as u16);
        self.separators.put_u16_le((separator.len() - shared_length) as u16);
        self.separators.put_slice(&separator[shared_length..]);
        self.last_separator.assign_bytes(separator);
    }

    /// Appends the started block to `file`, which then has `end_rank` entries. All blocks of a file have one
    /// `checksum_seed`.
    pub fn finish_block(
        &mut self,
        file: &mut Vec<u8>,
        compressed: &[u8],
        (end_rank, max_txid): (u32, Txid),
        checksum_seed: u64,
    ) {
        let index = &mut self.index;
        index.checksum_seed = checksum_seed;
        file.put_slice(compressed);
        file.put_slice(&index.compute_checksum(index.block_ends.len(), compressed));
        index.block_ends.push((file.len() as u32, end_rank));
        let group = index.groups.last_mut().expect("the block must have been started");
        group.max_txid = group.max_txid.max(max_txid);
    }

    pub fn get_separator_size(&self) -> usize {
        self.separators.len()
    }

    pub fn encode_footer(self, name: &str, filter: Filter) -> Vec<u8> {
        let separators = self.separators.into();
        StateIndex { object_name: name.into(), separators, filter, ..self.index }.encode()
    }
}
