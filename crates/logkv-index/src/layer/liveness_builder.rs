//! Adding the [`Liveness`] to a key file that is built and not yet uploaded.

use std::ops::Range;

use itertools::Itertools;
use logkv_protocol::Txid;
use logkv_storage::envelope::Stored;
use prost::encoding::encode_varint;
use xxhash_rust::xxh3::xxh3_64;

use super::block::BlockBuilder;
use super::liveness::{Liveness, ShadowedRange};
use super::{Block, Entry, Extent, KeyFileIndex, NewFile, SortKey, ValueLocation, parse_sort_key};
use crate::IndexConfig;
use crate::manifest::ObjectMeta;

/// A group has as many keys as a block with entries of this size.
const BLOCK_BYTES_PER_GROUP_KEY: usize = 64;
/// A group is kept if at least one in this many keys of a full group is deleted.
const MAX_KEYS_PER_DELETED_KEY: usize = 4;
/// Lets other tasks share the thread.
const BLOCKS_PER_YIELD: usize = 16;

/// Consecutive keys of one tenant, of which so many have a delete that they may form a shadowed range.
#[derive(Default)]
pub(crate) struct KeyGroup {
    pub sort_keys: Range<SortKey>,
    /// In ascending order, each with the txid of its oldest entry in the file.
    pub deleted_keys: Vec<(SortKey, Txid)>,
}

pub(crate) fn get_group_key_count(config: &IndexConfig) -> usize {
    config.block_size_bytes.div_ceil(BLOCK_BYTES_PER_GROUP_KEY)
}

/// Divides a file's entries into groups.
#[derive(Default)]
struct GroupBuilder {
    max_key_count: usize,
    groups: Vec<KeyGroup>,
    group: KeyGroup,
    key_count: usize,
    /// The length of the part before the key in the sort keys of `group`.
    key_offset: usize,
}

impl GroupBuilder {
    /// `previous_key` is that of the file's previous entry.
    fn add_entry(&mut self, entry: &Entry<'_>, previous_key: &[u8]) {
        if previous_key != entry.sort_key {
            if !entry.sort_key.starts_with(&previous_key[..self.key_offset]) {
                self.finish_group(&[previous_key, &[0]]);
            } else if self.key_count == self.max_key_count {
                self.finish_group(&[entry.sort_key]);
            }
            if self.key_count == 0 {
                self.group.sort_keys.start.assign_bytes(entry.sort_key);
                self.key_offset = entry.sort_key.len() - parse_sort_key(entry.sort_key).1.len();
            }
            self.key_count += 1;
        }
        match self.group.deleted_keys.last_mut() {
            Some((key, txid)) if **key == *entry.sort_key => *txid = entry.txid,
            _ if entry.is_deleted() => {
                let mut key = SortKey::default();
                key.assign_bytes(entry.sort_key);
                self.group.deleted_keys.push((key, entry.txid));
            }
            _ => {}
        }
    }

    /// Ends the group at the concatenation of `end_parts`.
    fn finish_group(&mut self, end_parts: &[&[u8]]) {
        if self.group.deleted_keys.len() * MAX_KEYS_PER_DELETED_KEY >= self.max_key_count {
            self.group.sort_keys.end.assign_bytes(&end_parts.concat());
            self.groups.push(std::mem::take(&mut self.group));
        }
        self.group.deleted_keys.clear();
        self.key_count = 0;
    }
}

/// Appends the union of `lifetimes` to `bytes`.
fn encode_lifetimes(lifetimes: &mut [Range<Txid>], after_txid: Txid, bytes: &mut Vec<u8>) {
    lifetimes.sort_unstable_by_key(|lifetime| lifetime.start);
    let union = lifetimes.iter().cloned().coalesce(|a, b| {
        if b.start <= a.end { Ok(a.start..a.end.max(b.end)) } else { Err((a, b)) }
    });
    let bounds = union.flat_map(|lifetime| [lifetime.start, lifetime.end]);
    let mut previous = after_txid;
    for bound in bounds.filter(|bound| *bound != Txid::MAX) {
        // Only the delta after a watermark inside a segment has an earlier txid, at which it is never read.
        let bound = bound.max(after_txid);
        encode_varint(bound.0 - std::mem::replace(&mut previous, bound).0, bytes);
    }
}

#[derive(Default)]
pub(crate) struct LivenessBuilder {
    liveness: Liveness,
    sort_keys: Vec<u8>,
    /// Where the file's blocks end.
    footer_offset: usize,
    block_size_bytes: usize,
    survivor_block: BlockBuilder,
    /// The finished blocks of survivors.
    survivor_bytes: Vec<u8>,
}

impl LivenessBuilder {
    /// Computes the lifetimes of `file`, whose run starts at `after_txid`. Also returns its groups.
    pub async fn analyze_file(
        file: &NewFile,
        (footer_offset, after_txid): (usize, Txid),
        config: &IndexConfig,
    ) -> (Self, Vec<KeyGroup>) {
        let index = KeyFileIndex::decode(&file.name, &file.bytes[footer_offset..])
            .expect("a new file's footer must decode");
        let decode_block = |block_index| {
            let Range { start, end } = index.get_block_range(block_index)?;
            Block::decode(
                index.verify_block(block_index, &file.bytes[start as usize..end as usize])?,
            )
        };
        let mut groups =
            GroupBuilder { max_key_count: get_group_key_count(config), ..GroupBuilder::default() };
        let (mut previous_key, mut previous_txid) = (SortKey::default(), Txid::MAX);
        let (mut lifetimes, mut lifetime_bytes, mut lifetime_ends) =
            (Vec::new(), Vec::new(), Vec::new());
        for block_index in 0..index.get_block_count() {
            let block = decode_block(block_index).expect("a new file's blocks must decode");
            for entry in (0..block.get_entry_count()).map(|index| block.get_entry(index)) {
                groups.add_entry(&entry, &previous_key);
                if *previous_key != *entry.sort_key {
                    previous_key.assign_bytes(entry.sort_key);
                    previous_txid = Txid::MAX;
                }
                lifetimes.extend((!entry.is_deleted()).then_some(entry.txid..previous_txid));
                previous_txid = entry.txid;
            }
            encode_lifetimes(&mut lifetimes, after_txid, &mut lifetime_bytes);
            lifetime_ends.push(lifetime_bytes.len() as u32);
            lifetimes.clear();
            if (block_index + 1).is_multiple_of(BLOCKS_PER_YIELD) {
                tokio::task::yield_now().await;
            }
        }
        groups.finish_group(&[&previous_key, &[0]]);
        let liveness = Liveness {
            object_name: file.name.clone(),
            after_txid,
            lifetimes: lifetime_bytes.into(),
            lifetime_ends,
            ..Liveness::default()
        };
        let block_size_bytes = config.block_size_bytes;
        (Self { liveness, footer_offset, block_size_bytes, ..Self::default() }, groups.groups)
    }

    /// Adds a range above the earlier ones. `survivors` are ascending, each with the txid of its version.
    pub fn add_shadowed_range(
        &mut self,
        sort_keys: &Range<SortKey>,
        txid: Txid,
        survivors: &[(SortKey, Txid)],
    ) {
        let [start, end] = [&sort_keys.start, &sort_keys.end].map(|key| {
            if !self.sort_keys.ends_with(key) {
                self.sort_keys.extend_from_slice(key);
            }
            Extent { offset: (self.sort_keys.len() - key.len()) as u32, length: key.len() as u32 }
        });
        let survivor_block_index =
            (!survivors.is_empty()).then_some(self.liveness.survivor_blocks.len() as u32);
        self.liveness.shadowed_ranges.push(ShadowedRange {
            start,
            end,
            txid,
            survivor_block_index,
        });
        for (sort_key, txid) in survivors {
            self.survivor_block.add_entry(&Entry {
                sort_key,
                txid: *txid,
                source_index: 0,
                transaction: Extent::default(),
                value: ValueLocation::Inline(&[]),
            });
        }
        if self.survivor_block.get_size() >= self.block_size_bytes {
            self.finish_survivor_block();
        }
    }

    fn finish_survivor_block(&mut self) {
        let compressed = self.survivor_block.finish_block();
        let offset = (self.footer_offset + self.survivor_bytes.len()) as u32;
        let extent = Extent { offset, length: compressed.len() as u32 };
        self.liveness.survivor_blocks.push((extent, xxh3_64(&compressed)));
        self.survivor_bytes.extend(compressed);
    }

    /// Adds the survivors and the envelope to the analyzed `file`, which `meta` describes.
    pub fn extend_file(mut self, file: &mut NewFile, meta: &mut ObjectMeta) {
        if self.survivor_block.get_size() > 0 {
            self.finish_survivor_block();
        }
        let envelope = Liveness { sort_keys: self.sort_keys.into(), ..self.liveness }.encode();
        let (blocks, footer) = file.bytes.split_at(self.footer_offset);
        file.bytes = [blocks, &self.survivor_bytes, footer, &envelope].concat().into();
        meta.footer_offset += self.survivor_bytes.len() as u64;
        meta.size_bytes = file.bytes.len() as u64;
    }
}
