//! Building the files of a state run: `large values | blocks | footer`.
//!
//! A disk reads whole pages, so a block crosses a page boundary only if it has a single entry. A get then reads
//! only the pages of its own row. A file refers to no other, so a replica can replace a run file by file.

use std::collections::VecDeque;

use bytes::Bytes;
use logkv_protocol::{HashRange, TenantHash, Txid};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::block::BlockBuilder;
use super::builder::{FileSink, STATE_FILE_KIND};
use super::filter::{BITS_PER_KEY, Filter};
use super::state_index::{BLOCK_TRAILER_BYTES, StateIndexBuilder};
use super::{Entry, Extent, SortKey, ValueLocation, compute_value_checksum, parse_tenant_hash};
use crate::IndexConfig;
use crate::manifest::{KeyFileMeta, RunMeta};

/// A base's filter saves only the reads of absent keys.
const BASE_FILTER_BITS_PER_KEY: usize = 8;
/// Up to this share of a page is padding, which costs about as much as another block.
const MAX_PADDING_DIVISOR: usize = 32;
/// A block is at most this many pages before compression, which bounds the time to decode it.
const MAX_DECODED_PAGE_COUNT: usize = 4;

#[derive(Default)]
struct OpenFile {
    values: Vec<u8>,
    blocks: Vec<u8>,
    index: StateIndexBuilder,
    key_hashes: Vec<u64>,
    first_tenant_hash: TenantHash,
    /// The last entry in `blocks`.
    last_entry: (SortKey, Txid),
    max_txid: Txid,
}

/// Turns entries, which arrive in key order, into files.
pub(crate) struct StateFileBuilder {
    page_bytes: usize,
    inline_value_bytes: usize,
    file_size_bytes: usize,
    file_entry_count: usize,
    filter_bits_per_key: usize,
    file: OpenFile,
    /// The encoded entries that are in no block yet, and the length of each.
    pending_bytes: Vec<u8>,
    pending_lengths: VecDeque<usize>,
    block: BlockBuilder,
    /// Decaying sums of the recent blocks' sizes, before and after compression.
    recent_sizes: (usize, usize),
}

impl StateFileBuilder {
    pub fn new(config: &IndexConfig, file_size_bytes: usize, is_base: bool) -> Self {
        Self {
            page_bytes: config.state_block_size_bytes,
            inline_value_bytes: config.state_inline_value_bytes,
            file_size_bytes,
            file_entry_count: config.key_file_entry_count,
            filter_bits_per_key: if is_base { BASE_FILTER_BITS_PER_KEY } else { BITS_PER_KEY },
            file: OpenFile::default(),
            pending_bytes: Vec::new(),
            pending_lengths: VecDeque::new(),
            block: BlockBuilder::default(),
            recent_sizes: (1, 1),
        }
    }

    /// Adds a key's version, whose `value` is `None` for a delete.
    pub fn add_row(
        &mut self,
        (sort_key, txid): (&[u8], Txid),
        value: Option<&[u8]>,
        run: &mut RunMeta,
        sink: &mut FileSink,
    ) {
        let file = &mut self.file;
        let value = match value {
            None => ValueLocation::Deleted,
            Some(value) if value.len() <= self.inline_value_bytes => ValueLocation::Inline(value),
            Some(value) => {
                let extent =
                    Extent { offset: file.values.len() as u32, length: value.len() as u32 };
                file.values.extend_from_slice(value);
                ValueLocation::Source { extent, checksum: compute_value_checksum(value) }
            }
        };
        let entry =
            Entry { sort_key, txid, source_index: 0, transaction: Extent::default(), value };
        run.digest = run.digest.wrapping_add(entry.compute_digest());
        if file.key_hashes.is_empty() {
            file.first_tenant_hash = parse_tenant_hash(sort_key);
        }
        file.key_hashes.push(xxh3_64(sort_key));
        let start = self.pending_bytes.len();
        entry.encode(&mut self.pending_bytes);
        self.pending_lengths.push_back(self.pending_bytes.len() - start);
        while self.pending_bytes.len() > MAX_DECODED_PAGE_COUNT * self.page_bytes {
            self.finish_block(run, sink);
        }
        let OpenFile { values, blocks, index, key_hashes, .. } = &self.file;
        // Long keys end a file early, so that its footer stays a small part of a cold read.
        if key_hashes.len() >= self.file_entry_count
            || values.len() + blocks.len() + index.get_separator_size() * 64 >= self.file_size_bytes
        {
            self.finish_file(run, sink);
        }
    }

    /// Returns how many of the pending entries one block of `size_bytes` before compression has.
    fn count_entries(&self, size_bytes: usize) -> usize {
        let (limit_bytes, mut total_bytes) =
            (size_bytes.min(MAX_DECODED_PAGE_COUNT * self.page_bytes), 0);
        let lengths = self.pending_lengths.iter().take(u8::MAX.into()).take_while(|length| {
            total_bytes += **length;
            total_bytes <= limit_bytes
        });
        lengths.count().max(1)
    }

    /// Returns the block that fills most of `free_bytes` or has one entry, and its entry count.
    fn compress_entries(&mut self, free_bytes: usize) -> (Vec<u8>, usize) {
        let (recent_plain_bytes, recent_compressed_bytes) = self.recent_sizes;
        // Aiming at the middle of the allowed padding makes a second attempt rare.
        let target_bytes = free_bytes.saturating_sub(self.page_bytes / MAX_PADDING_DIVISOR / 4);
        let mut entry_count =
            self.count_entries(target_bytes * recent_plain_bytes / recent_compressed_bytes);
        loop {
            let mut plain_bytes = 0;
            for length in self.pending_lengths.range(..entry_count) {
                self.block.add_encoded_entry(&self.pending_bytes[plain_bytes..][..*length]);
                plain_bytes += length;
            }
            let compressed = self.block.finish_block();
            if compressed.len() <= free_bytes || entry_count == 1 {
                self.recent_sizes = (
                    recent_plain_bytes / 2 + plain_bytes,
                    recent_compressed_bytes / 2 + compressed.len(),
                );
                return (compressed, entry_count);
            }
            let fitting_count = self.count_entries(target_bytes * plain_bytes / compressed.len());
            entry_count = fitting_count.min(entry_count - 1);
        }
    }

    /// Moves the first pending entries into a block.
    fn finish_block(&mut self, run: &RunMeta, sink: &FileSink) {
        let (page_bytes, offset) = (self.page_bytes, self.file.blocks.len());
        let free_bytes = (page_bytes - offset % page_bytes).saturating_sub(BLOCK_TRAILER_BYTES);
        let (compressed, entry_count) = self.compress_entries(free_bytes);
        let end = offset + compressed.len() + BLOCK_TRAILER_BYTES;
        let padding_bytes = u8::try_from(end.next_multiple_of(page_bytes) - end).ok();
        let padding_bytes =
            padding_bytes.filter(|bytes| usize::from(*bytes) <= page_bytes / MAX_PADDING_DIVISOR);
        let (file, mut plain_bytes, mut max_txid) = (&mut self.file, 0, Txid::ZERO);
        for (index, length) in self.pending_lengths.drain(..entry_count).enumerate() {
            let (sort_key, txid) = Entry::decode_position(&mut &self.pending_bytes[plain_bytes..])
                .expect("an encoded entry must decode");
            (plain_bytes, max_txid) = (plain_bytes + length, max_txid.max(txid));
            if index == 0 {
                file.index.start_block(&file.last_entry.0, sort_key);
            }
            if index + 1 == entry_count {
                file.last_entry.0.assign_bytes(sort_key);
                file.last_entry.1 = txid;
            }
        }
        self.pending_bytes.drain(..plain_bytes);
        // Doubling would copy a large file twice more.
        if file.blocks.capacity() - file.blocks.len() < compressed.len()
            && offset >= self.file_size_bytes / 8
        {
            file.blocks.reserve_exact((self.file_size_bytes / 16 * 17).saturating_sub(offset));
        }
        file.max_txid = file.max_txid.max(max_txid);
        file.index.finish_block(
            &mut file.blocks,
            (&compressed, padding_bytes.unwrap_or(0)),
            (entry_count as u8, max_txid),
            xxh3_64_with_seed(sink.name_prefix.as_bytes(), run.key_files.len() as u64),
        );
    }

    /// Ends the current file, if it has an entry.
    pub fn finish_file(&mut self, run: &mut RunMeta, sink: &mut FileSink) {
        while !self.pending_lengths.is_empty() {
            self.finish_block(run, sink);
        }
        let file = std::mem::take(&mut self.file);
        if file.key_hashes.is_empty() {
            return;
        }
        let offset = file.values.len().next_multiple_of(self.page_bytes);
        let (mut values, mut bytes) = (file.values, file.blocks);
        values.resize(offset, 0);
        bytes.splice(..0, values);
        let filter = Filter::build(&file.key_hashes, self.filter_bits_per_key);
        let create_footer = |name: &str| file.index.encode_footer(name, offset, filter);
        let (last_key, last_txid) = file.last_entry;
        run.key_files.push(KeyFileMeta {
            object: sink.add_file(STATE_FILE_KIND, bytes, create_footer),
            tenants: HashRange {
                first: file.first_tenant_hash,
                last: parse_tenant_hash(&last_key),
            },
            last_entry: (Bytes::copy_from_slice(&last_key), last_txid),
            entry_count: file.key_hashes.len() as u64,
            max_txid: file.max_txid,
        });
    }
}
