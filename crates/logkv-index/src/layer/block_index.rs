//! The footer of a key file of either kind, which locates and verifies its blocks.

use std::ops::Range;

use bytes::Bytes;
use logkv_protocol::Txid;
use logkv_storage::envelope::{Preamble, Stored};
use xxhash_rust::xxh3::xxh3_64;

use super::builder::STATE_FILE_KIND;
use super::filter::Filter;
use super::liveness::Liveness;
use super::state_index::StateIndex;
use super::version_index::VersionIndex;

/// A state run's block with larger entries is mostly values. Rows cache those in less memory.
const MAX_CACHED_STATE_ENTRY_BYTES: u64 = 256;

pub(crate) enum KeyFileIndex {
    /// Of a delta or an image.
    Versions(VersionIndex),
    /// Of a state run.
    State(StateIndex),
}

/// Returns how many of the sorted `items`, none of which is below `item`, equal it. Most tenants end within a few
/// blocks, so doubling the distance stays in the same cache lines.
pub(super) fn count_equal_items<T: Eq>(items: &[T], item: &T) -> usize {
    let mut ends = (0..).map(|exponent| items.len().min((1 << exponent) - 1));
    let end = ends.find(|end| items.get(*end) != Some(item)).unwrap_or(items.len());
    items[..end].partition_point(|other| other == item)
}

/// Decodes the envelope that follows one of type `T` in `footer`, if there is one.
fn decode_liveness<T: Stored>(name: &str, footer: &[u8]) -> Option<Liveness> {
    match footer.get(Preamble::parse::<T>(name, footer).ok()?.size_bytes..)? {
        [] => Some(Liveness::default()),
        bytes => Liveness::decode(name, bytes).ok(),
    }
}

impl KeyFileIndex {
    /// Decodes the footer of the object `name`.
    pub(super) fn decode(name: &str, footer: &[u8]) -> Option<Self> {
        if name.ends_with(STATE_FILE_KIND) {
            let mut index = StateIndex::parse(name, footer)?;
            index.liveness = decode_liveness::<StateIndex>(name, footer)?;
            return Some(Self::State(index));
        }
        let mut index = VersionIndex::parse(name, footer)?;
        index.liveness = decode_liveness::<VersionIndex>(name, footer)?;
        Some(Self::Versions(index))
    }

    pub fn get_size(&self) -> usize {
        let size_bytes = match self {
            Self::Versions(index) => index.get_size(),
            Self::State(index) => index.get_size(),
        };
        size_bytes + self.get_liveness().get_size()
    }

    pub(super) fn get_liveness(&self) -> &Liveness {
        match self {
            Self::Versions(index) => &index.liveness,
            Self::State(index) => &index.liveness,
        }
    }

    /// Returns the indexes of the blocks that may have one of `sort_keys`.
    pub(super) async fn find_blocks(&self, sort_keys: Range<&[u8]>) -> Range<usize> {
        let end = self.find_block((sort_keys.end, Txid::MAX)).await + 1;
        self.find_block((sort_keys.start, Txid::MAX)).await..end.min(self.get_block_count())
    }

    pub fn get_block_count(&self) -> usize {
        match self {
            Self::Versions(index) => index.blocks.len(),
            Self::State(index) => index.get_block_count(),
        }
    }

    pub(super) fn get_filter(&self) -> &Filter {
        match self {
            Self::Versions(index) => &index.filter,
            Self::State(index) => &index.filter,
        }
    }

    /// Returns the index of the block with the first entry that is not before `position`. In a state run,
    /// that entry may instead start the next block, if it has another key.
    pub(super) async fn find_block(&self, position: (&[u8], Txid)) -> usize {
        match self {
            Self::Versions(index) => index.find_block(position).await,
            Self::State(index) => index.find_block(position.0).await,
        }
    }

    /// Returns the index of the block with the entry that follows `rank` others, or else the block count.
    pub(super) fn find_block_by_rank(&self, rank: u64) -> usize {
        match self {
            Self::Versions(index) => {
                index.blocks.partition_point(|block| u64::from(block.end_rank) <= rank)
            }
            Self::State(index) => index.find_block_by_rank(rank),
        }
    }

    /// Returns the number of entries before a block.
    pub(super) fn get_start_rank(&self, block_index: usize) -> u64 {
        match self {
            Self::Versions(index) => {
                index.blocks[..block_index].last().map_or(0, |block| block.end_rank.into())
            }
            Self::State(index) => index.get_block_start(block_index).1,
        }
    }

    /// Returns the fewest blocks around one whose highest txid is recorded, and that txid.
    pub(super) fn get_max_txid(&self, block_index: usize) -> (Range<usize>, Txid) {
        match self {
            Self::Versions(index) => {
                (block_index..block_index + 1, index.blocks[block_index].max_txid)
            }
            Self::State(index) => index.get_group(block_index),
        }
    }

    /// Returns the offsets of a block in its file.
    pub(super) fn get_block_range(&self, block_index: usize) -> Option<Range<u64>> {
        match self {
            Self::Versions(index) => Some(index.blocks.get(block_index)?.extent.get_range()),
            Self::State(index) => index.get_block_range(block_index),
        }
    }

    /// Returns the offsets of one or more consecutive blocks.
    pub(super) fn get_byte_range(&self, block_indexes: &Range<usize>) -> Option<Range<u64>> {
        let last = self.get_block_range(block_indexes.end.checked_sub(1)?)?;
        Some(self.get_block_range(block_indexes.start)?.start..last.end)
    }

    /// Returns whether a decoded block is worth its memory after a single read.
    pub(super) fn is_block_cacheable(&self, block_index: usize) -> bool {
        let Self::State(index) = self else { return true };
        index.get_block_size(block_index).is_some_and(|(length, entry_count)| {
            length <= entry_count * MAX_CACHED_STATE_ENTRY_BYTES
        })
    }

    /// Returns the input of [`super::Block::decode`], if `bytes` match the block's checksum.
    pub(super) fn verify_block<'a>(&self, block_index: usize, bytes: &'a [u8]) -> Option<&'a [u8]> {
        match self {
            Self::Versions(index) => {
                (xxh3_64(bytes) == index.blocks.get(block_index)?.checksum).then_some(bytes)
            }
            Self::State(index) => index.verify_block(block_index, bytes),
        }
    }

    /// Verifies and decodes the `bytes` of a block.
    pub(super) fn decode_block(&self, block_index: usize, bytes: &[u8]) -> Option<super::Block> {
        super::Block::decode(self.verify_block(block_index, bytes)?)
    }

    /// Like [`Self::verify_block`], for the `bytes` at [`Self::get_byte_range`].
    pub(super) fn verify_blocks(
        &self,
        block_indexes: Range<usize>,
        bytes: &Bytes,
    ) -> Option<Vec<Bytes>> {
        let offset = self.get_block_range(block_indexes.start)?.start;
        let verify_block = |block_index| {
            let Range { start, end } = self.get_block_range(block_index)?;
            let range = start.checked_sub(offset)? as usize..(end - offset) as usize;
            Some(bytes.slice_ref(self.verify_block(block_index, bytes.get(range)?)?))
        };
        block_indexes.map(verify_block).collect()
    }
}
