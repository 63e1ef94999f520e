//! The footer of a state run's file, which takes about 8 bytes of memory for each block.
//!
//! Such a file has one version of each key and holds the values, so it has many blocks for its keys. Each
//! block therefore ends in its own checksum, and the footer has only a *separator* for it: the shortest
//! prefix of its first key that is above the previous block's keys.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::{BufMut, Bytes};
use logkv_protocol::Txid;
use logkv_runtime::{
    prefetch_memory, prefetch_value, search_cold_items, wait_for_prefetches, wait_for_value,
};
use logkv_storage::envelope::{FormatVersion, Stored};
use prost::encoding::{decode_varint, encode_varint};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SortKey;
use super::block_index::count_equal_items;
use super::filter::Filter;
use super::liveness::Liveness;

/// A search decodes up to this many separators.
const GROUP_BLOCK_COUNT: usize = 32;
/// What follows a compressed block and its padding: `padding length u8 | checksum u64`.
pub(super) const BLOCK_TRAILER_BYTES: usize = 9;

/// Consecutive blocks, of which the first has its whole separator.
#[derive(Default, Serialize, Deserialize)]
struct BlockGroup {
    separator_offset: u32,
    /// The offset of its first block, and the number of entries before that.
    start: (u32, u32),
    max_txid: Txid,
    /// Of each block, or 0 after the file's last.
    lengths: [u16; GROUP_BLOCK_COUNT],
    entry_counts: [u8; GROUP_BLOCK_COUNT],
}

impl BlockGroup {
    /// Returns the offset and the rank after its first `block_count` blocks.
    fn get_end(&self, block_count: usize) -> (u64, u64) {
        let length: u32 = self.lengths[..block_count].iter().copied().map(u32::from).sum();
        let count: u32 = self.entry_counts[..block_count].iter().copied().map(u32::from).sum();
        (u64::from(self.start.0) + u64::from(length), u64::from(self.start.1) + u64::from(count))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StateIndex {
    object_name: String,
    /// Differs between files, so that another file's block fails verification.
    checksum_seed: u64,
    block_count: usize,
    groups: Vec<BlockGroup>,
    /// For each block: `length shared with the previous separator | suffix length | suffix`, with varints.
    separators: Bytes,
    pub(super) filter: Filter,
    #[serde(skip)]
    pub(super) liveness: Liveness,
    /// The start of each group's first separator, so that most of a search stays in a few cache lines.
    #[serde(skip)]
    group_heads: Box<[u64]>,
    /// A dense copy of each group's `separator_offset`, for the same reason.
    #[serde(skip)]
    separator_offsets: Box<[u32]>,
}

impl Stored for StateIndex {
    const MAGIC: [u8; 4] = *b"LKSF";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn check_invariants(&self) -> Result<(), String> {
        let entry_counts = self.groups.iter().flat_map(|group| group.entry_counts);
        let is_valid = self.groups.len() == self.block_count.div_ceil(GROUP_BLOCK_COUNT)
            && entry_counts
                .enumerate()
                .all(|(index, count)| (count > 0) == (index < self.block_count))
            && self.groups.is_sorted_by(|a, b| a.get_end(GROUP_BLOCK_COUNT) == b.get_end(0));
        is_valid.then_some(()).ok_or_else(|| "its blocks are inconsistent".into())
    }

    fn matches_name(&self, name: &str) -> bool {
        self.object_name == name
    }
}

fn count_shared_bytes(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// Returns the first 8 bytes of `key`, padded with zeros. Different results are in the order of their keys.
fn get_head(key: &[u8]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)))
}

impl StateIndex {
    /// Decodes the footer of the object `name`.
    pub(super) fn parse(name: &str, bytes: &[u8]) -> Option<Self> {
        let index = Self::decode(name, bytes).ok()?;
        let separator_offsets: Box<_> =
            index.groups.iter().map(|group| group.separator_offset).collect();
        let get_group_head =
            |offset: &u32| Some(get_head(index.iterate_separators(*offset).next()?.1));
        let group_heads = separator_offsets.iter().map(get_group_head).collect::<Option<_>>()?;
        Some(Self { group_heads, separator_offsets, ..index })
    }

    pub fn get_size(&self) -> usize {
        self.groups.capacity() * size_of::<BlockGroup>()
            + size_of_val(&*self.group_heads)
            + size_of_val(&*self.separator_offsets)
            + self.separators.len()
            + self.filter.get_size()
    }

    pub fn get_block_count(&self) -> usize {
        self.block_count
    }

    /// Returns the shared length and the suffix of each of the separators of the group at `offset`.
    fn iterate_separators(&self, offset: u32) -> impl Iterator<Item = (usize, &[u8])> {
        let mut bytes = self.separators.get(offset as usize..).unwrap_or_default();
        let decode_separator = move || {
            let (shared_length, length) =
                (decode_varint(&mut bytes).ok()?, decode_varint(&mut bytes).ok()?);
            Some((shared_length as usize, bytes.split_off(..length as usize)?))
        };
        std::iter::from_fn(decode_separator).take(GROUP_BLOCK_COUNT)
    }

    /// Returns the index of the only block that may have `sort_key`.
    pub async fn find_block(&self, sort_key: &[u8]) -> usize {
        let (heads, offsets, head) =
            (&self.group_heads, &self.separator_offsets, get_head(sort_key));
        let start = search_cold_items(heads, prefetch_value, |other| *other < head).await;
        let equal_offsets = &offsets[start..start + count_equal_items(&heads[start..], &head)];
        let get_address = |offset: u32| self.separators.as_ptr().wrapping_add(offset as usize);
        let is_reached = |offset: &u32| {
            self.iterate_separators(*offset).next().is_some_and(|(_, first)| first <= sort_key)
        };
        wait_for_value(&offsets[start.saturating_sub(1)..offsets.len().min(start + 1)]).await;
        let prefetch_first = |offset: &u32| prefetch_memory(get_address(*offset), sort_key.len());
        let group_count =
            start + search_cold_items(equal_offsets, prefetch_first, is_reached).await;
        let Some(group_index) = group_count.checked_sub(1) else { return 0 };
        let end_offset =
            offsets.get(group_count).map_or(self.separators.len(), |end| *end as usize);
        let separators = self.separators.get(offsets[group_index] as usize..end_offset);
        wait_for_prefetches(|| {
            prefetch_value(&self.groups[group_index]);
            prefetch_value(separators.unwrap_or_default());
        })
        .await;
        // The bytes that the previous separator shares with `sort_key`.
        let mut matched_length = 0;
        let is_reached = |(shared_length, suffix): &(usize, &[u8])| {
            let remainder = &sort_key[matched_length..];
            match shared_length.cmp(&matched_length) {
                Ordering::Equal => {
                    let length = count_shared_bytes(suffix, remainder);
                    matched_length += length;
                    suffix.get(length) <= remainder.get(length)
                }
                order => order.is_gt(),
            }
        };
        let reached = self.iterate_separators(offsets[group_index]).take_while(is_reached);
        group_index * GROUP_BLOCK_COUNT + reached.count().saturating_sub(1)
    }

    /// Returns a key that is above those before a block, or `None` after the last block.
    pub fn get_separator(&self, block_index: usize) -> Option<SortKey> {
        let (group, mut separator) = (self.find_group(block_index)?, SortKey::default());
        let separators = self
            .iterate_separators(group.separator_offset)
            .take(block_index % GROUP_BLOCK_COUNT + 1);
        separators.for_each(|(length, suffix)| separator.replace_suffix(length, suffix));
        Some(separator)
    }

    pub fn find_block_by_rank(&self, rank: u64) -> usize {
        let group_count = self.groups.partition_point(|group| u64::from(group.start.1) <= rank);
        let Some(group_index) = group_count.checked_sub(1) else { return 0 };
        let group = &self.groups[group_index];
        let mut end_rank = u64::from(group.start.1);
        let passed = group.entry_counts.iter().take_while(|count| {
            end_rank += u64::from(**count);
            end_rank <= rank
        });
        self.block_count.min(group_index * GROUP_BLOCK_COUNT + passed.count())
    }

    fn find_group(&self, block_index: usize) -> Option<&BlockGroup> {
        (block_index < self.block_count).then(|| &self.groups[block_index / GROUP_BLOCK_COUNT])
    }

    /// Returns a block's offset, and the number of entries before it.
    pub fn get_block_start(&self, block_index: usize) -> (u64, u64) {
        match self.find_group(block_index) {
            Some(group) => group.get_end(block_index % GROUP_BLOCK_COUNT),
            None => self.groups.last().map_or((0, 0), |group| group.get_end(GROUP_BLOCK_COUNT)),
        }
    }

    /// Returns a block's length and its number of entries.
    pub fn get_block_size(&self, block_index: usize) -> Option<(u64, u64)> {
        let (group, index) = (self.find_group(block_index)?, block_index % GROUP_BLOCK_COUNT);
        Some((group.lengths[index].into(), group.entry_counts[index].into()))
    }

    pub fn get_block_range(&self, block_index: usize) -> Option<Range<u64>> {
        let (start, _) = self.get_block_start(block_index);
        Some(start..start + self.get_block_size(block_index)?.0)
    }

    /// Returns the blocks of the group of a block, and their highest txid.
    pub fn get_group(&self, block_index: usize) -> (Range<usize>, Txid) {
        let start = block_index - block_index % GROUP_BLOCK_COUNT;
        let end = self.block_count.min(start + GROUP_BLOCK_COUNT);
        (start..end, self.groups[block_index / GROUP_BLOCK_COUNT].max_txid)
    }

    fn compute_checksum(&self, block_index: usize, bytes: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(bytes, self.checksum_seed ^ block_index as u64).to_le_bytes()
    }

    /// Returns a block without its padding and its trailer, if its checksum matches.
    pub fn verify_block<'a>(&self, block_index: usize, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (bytes, checksum) = bytes.split_last_chunk()?;
        let (padding_bytes, padded) = bytes.split_last()?;
        let compressed = &padded[..padded.len().checked_sub((*padding_bytes).into())?];
        (self.compute_checksum(block_index, bytes) == *checksum).then_some(compressed)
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
        if self.index.block_count.is_multiple_of(GROUP_BLOCK_COUNT) {
            let (offset, rank) = self.index.get_block_start(self.index.block_count);
            self.index.groups.push(BlockGroup {
                separator_offset: self.separators.len() as u32,
                start: (offset as u32, rank as u32),
                ..BlockGroup::default()
            });
            self.last_separator.assign_bytes(&[]);
        }
        let shared_length = count_shared_bytes(&self.last_separator, separator);
        encode_varint(shared_length as u64, &mut self.separators);
        encode_varint((separator.len() - shared_length) as u64, &mut self.separators);
        self.separators.put_slice(&separator[shared_length..]);
        self.last_separator.assign_bytes(separator);
    }

    /// Appends the started block to `blocks`. All blocks of a file have one `checksum_seed`.
    pub fn finish_block(
        &mut self,
        blocks: &mut Vec<u8>,
        (compressed, padding_bytes): (&[u8], u8),
        (entry_count, max_txid): (u8, Txid),
        checksum_seed: u64,
    ) {
        let (index, start) = (&mut self.index, blocks.len());
        index.checksum_seed = checksum_seed;
        blocks.put_slice(compressed);
        blocks.put_bytes(0, padding_bytes.into());
        blocks.put_u8(padding_bytes);
        blocks.put_slice(&index.compute_checksum(index.block_count, &blocks[start..]));
        let group = index.groups.last_mut().expect("the block must have been started");
        let length = u16::try_from(blocks.len() - start).expect("a block must be below 64 KiB");
        group.lengths[index.block_count % GROUP_BLOCK_COUNT] = length;
        group.entry_counts[index.block_count % GROUP_BLOCK_COUNT] = entry_count;
        group.max_txid = group.max_txid.max(max_txid);
        index.block_count += 1;
    }

    pub fn get_separator_size(&self) -> usize {
        self.separators.len()
    }

    /// Returns the footer of the file `name`, whose blocks start at `offset`.
    pub fn encode_footer(mut self, name: &str, offset: usize, filter: Filter) -> Vec<u8> {
        self.index.groups.iter_mut().for_each(|group| group.start.0 += offset as u32);
        let separators = self.separators.into();
        StateIndex { object_name: name.into(), separators, filter, ..self.index }.encode()
    }
}
