//! A block of entries: `entry... | start offset u32 per entry | entry_count u32`, compressed with LZ4.
//!
//! Keys are stored whole, because LZ4 removes their shared prefixes and a decompressed block can then
//! be searched in place.

use std::ops::Range;

use bytes::{BufMut, Bytes};
use logkv_protocol::Txid;
use logkv_runtime::{prefetch_memory, prefetch_value, search_cold_items, wait_for_value};

use super::entry::{Entry, compare_positions};
use crate::Direction;

const OFFSET_BYTES: usize = 4;
/// The limit of the LZ4 format, which bounds the allocation for a malformed size.
const MAX_COMPRESSION_RATIO: usize = 256;
/// A value keeps at most this many times its own size in memory.
const MAX_SHARED_SIZE_FACTOR: usize = 8;

/// Invariant: it has at least one entry, and every entry decodes.
pub(crate) struct Block {
    /// The decompressed bytes, which start with the entries.
    entries: Bytes,
    /// The start of each entry, then the end of the last.
    offsets: Box<[u32]>,
}

impl Block {
    /// Decodes bytes whose checksum has been verified.
    pub fn decode(compressed: &[u8]) -> Option<Self> {
        let (size_bytes, body) = lz4_flex::block::uncompressed_size(compressed).ok()?;
        if size_bytes > body.len() * MAX_COMPRESSION_RATIO {
            return None;
        }
        let bytes = lz4_flex::decompress(body, size_bytes).ok()?;
        let (rest, count) = bytes.split_last_chunk::<OFFSET_BYTES>()?;
        let entries_length =
            rest.len().checked_sub(u32::from_le_bytes(*count) as usize * OFFSET_BYTES)?;
        let starts =
            rest[entries_length..].as_chunks().0.iter().map(|start| u32::from_le_bytes(*start));
        let offsets: Box<[u32]> = starts.chain([entries_length as u32]).collect();
        let is_valid = |pair: &[u32]| {
            rest[..entries_length]
                .get(pair[0] as usize..pair[1] as usize)
                .and_then(Entry::decode)
                .is_some()
        };
        let is_valid = offsets.len() > 1 && offsets.windows(2).all(is_valid);
        is_valid.then(|| Self { entries: bytes.into(), offsets })
    }

    pub fn get_size(&self) -> usize {
        self.entries.len() + self.offsets.len() * OFFSET_BYTES + 96
    }

    pub fn get_entry_count(&self) -> usize {
        self.offsets.len() - 1
    }

    pub fn get_entry(&self, index: usize) -> Entry<'_> {
        let bytes = &self.entries[self.offsets[index] as usize..self.offsets[index + 1] as usize];
        Entry::decode(bytes).expect("a block's entries are validated when it is decoded")
    }

    /// Returns `value`, which is in this block. A small one is copied, so that it does not keep the block in memory.
    pub fn share_value(&self, value: &[u8]) -> Bytes {
        match value.len() * MAX_SHARED_SIZE_FACTOR >= self.entries.len() {
            true => self.entries.slice_ref(value),
            false => Bytes::copy_from_slice(value),
        }
    }

    pub fn get_position(&self, index: usize) -> (&[u8], Txid) {
        self.decode_position(self.offsets[index])
    }

    /// Returns the first of `indexes` whose entry is not before `position`, or else their end.
    pub fn find_entry(&self, indexes: Range<usize>, position: (&[u8], Txid)) -> usize {
        let starts = &self.offsets[indexes.clone()];
        indexes.start
            + starts.partition_point(|offset| {
                compare_positions(self.decode_position(*offset), position).is_lt()
            })
    }

    /// Like [`Self::find_entry`] in all of a block that is probably not in the processor's cache.
    pub async fn find_first_entry(&self, position: (&[u8], Txid)) -> usize {
        wait_for_value(&*self.offsets).await;
        // A position is the key's length, the key and the txid. Other keys have about this length.
        let size_bytes = position.0.len() + size_of::<u16>() + size_of::<Txid>();
        let get_address = |offset: u32| self.entries.as_ptr().wrapping_add(offset as usize);
        let search = search_cold_items(
            &self.offsets[..self.get_entry_count()],
            |offset| prefetch_memory(get_address(*offset), size_bytes),
            |offset| compare_positions(self.decode_position(*offset), position).is_lt(),
        );
        search.await
    }

    /// Starts loading up to `count` entries from `index` on into the processor's cache.
    pub fn prefetch_entries(&self, index: usize, count: usize, direction: Direction) {
        let (start, end) = match direction {
            Direction::Forward => (index, self.get_entry_count().min(index + count)),
            Direction::Reverse => ((index + 1).saturating_sub(count), index + 1),
        };
        prefetch_value(&self.entries[self.offsets[start] as usize..self.offsets[end] as usize]);
    }

    fn decode_position(&self, offset: u32) -> (&[u8], Txid) {
        Entry::decode_position(&mut &self.entries[offset as usize..]).unwrap_or_default()
    }
}

#[derive(Default)]
pub(super) struct BlockBuilder {
    bytes: Vec<u8>,
    offsets: Vec<u32>,
}

impl BlockBuilder {
    pub fn add_entry(&mut self, entry: &Entry<'_>) {
        self.offsets.push(self.bytes.len() as u32);
        entry.encode(&mut self.bytes);
    }

    pub fn add_encoded_entry(&mut self, entry: &[u8]) {
        self.offsets.push(self.bytes.len() as u32);
        self.bytes.extend_from_slice(entry);
    }

    pub fn get_size(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the compressed block, and starts the next.
    pub fn finish_block(&mut self) -> Vec<u8> {
        let entry_count = self.offsets.len() as u32;
        self.offsets.drain(..).chain([entry_count]).for_each(|field| self.bytes.put_u32_le(field));
        let compressed = lz4_flex::compress_prepend_size(&self.bytes);
        self.bytes.clear();
        compressed
    }
}
