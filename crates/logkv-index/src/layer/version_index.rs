//! The footer of a key file of a delta or an image, which has each block's last entry and checksum.

use std::ops::Range;

use bytes::Bytes;
use logkv_protocol::{TenantHash, Txid};
use logkv_runtime::{prefetch_value, search_cold_items, wait_for_value};
use logkv_storage::envelope::Stored;
use serde::{Deserialize, Serialize};

use super::Block;
use super::block_index::count_equal_items;
use super::entry::{Extent, compare_positions, parse_tenant_hash};
use super::filter::Filter;
use super::liveness::Liveness;
use crate::memory::Shortcut;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct BlockMeta {
    /// Within `last_keys`.
    pub last_key: Extent,
    pub last_txid: Txid,
    pub max_txid: Txid,
    /// The number of entries in this block and the file's earlier ones.
    pub end_rank: u32,
    pub extent: Extent,
    pub checksum: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VersionIndex {
    /// Binds the footer to its object, so that another file's bytes fail verification.
    object_name: String,
    pub(super) blocks: Vec<BlockMeta>,
    last_keys: Bytes,
    pub(super) filter: Filter,
    /// The tenant of each block's last key, so that most of a search stays in a few cache lines.
    #[serde(skip)]
    last_tenant_hashes: Vec<TenantHash>,
    /// A dense copy of each block's `last_key`, for the same reason.
    #[serde(skip)]
    last_key_extents: Vec<Extent>,
    /// Parallel to `blocks`.
    #[serde(skip)]
    pub(super) shortcuts: Vec<Shortcut<Block>>,
    #[serde(skip)]
    pub(super) liveness: Liveness,
}

fn get_last_key(last_keys: &[u8], extent: Extent) -> &[u8] {
    let Range { start, end } = extent.get_range();
    last_keys.get(start as usize..end as usize).unwrap_or_default()
}

impl Stored for VersionIndex {
    const MAGIC: [u8; 4] = *b"LKKF";
}

impl VersionIndex {
    pub(super) fn new(
        name: &str,
        blocks: Vec<BlockMeta>,
        last_keys: Bytes,
        filter: Filter,
    ) -> Self {
        let (last_tenant_hashes, last_key_extents, shortcuts) = Default::default();
        Self {
            object_name: name.into(),
            blocks,
            last_keys,
            filter,
            last_tenant_hashes,
            last_key_extents,
            shortcuts,
            liveness: Liveness::default(),
        }
    }

    /// Decodes the footer of the object `name`.
    pub(super) fn parse(name: &str, bytes: &[u8]) -> Option<Self> {
        let mut index = Self::decode(name, bytes).ok().filter(|index| index.object_name == name)?;
        index.last_key_extents = index.blocks.iter().map(|block| block.last_key).collect();
        let keys = index.last_key_extents.iter().map(|key| get_last_key(&index.last_keys, *key));
        let hashes = keys.map(parse_tenant_hash);
        index.last_tenant_hashes = hashes.collect();
        index.shortcuts.resize_with(index.blocks.len(), Shortcut::default);
        index.last_tenant_hashes.is_sorted().then_some(index)
    }

    pub fn get_size(&self) -> usize {
        self.blocks.len()
            * (size_of::<BlockMeta>()
                + size_of::<(TenantHash, Extent)>()
                + size_of::<Shortcut<Block>>())
            + self.last_keys.len()
            + self.filter.get_size()
    }

    pub(super) fn get_last_key(&self, block_index: usize) -> &[u8] {
        get_last_key(&self.last_keys, self.last_key_extents[block_index])
    }

    /// Returns the index of the first block whose last entry is not before `position`.
    pub(super) async fn find_block(&self, position: (&[u8], Txid)) -> usize {
        let (hashes, hash) = (&self.last_tenant_hashes, parse_tenant_hash(position.0));
        let start = search_cold_items(hashes, prefetch_value, |last_hash| *last_hash < hash).await;
        let end = start + count_equal_items(&hashes[start..], &hash);
        if start == end {
            return start;
        }
        let keys = &self.last_key_extents[start..end];
        wait_for_value(keys).await;
        let get_key = |extent: &Extent| get_last_key(&self.last_keys, *extent);
        let is_before = |extent: &Extent| get_key(extent) < position.0;
        let first =
            search_cold_items(keys, |extent| prefetch_value(get_key(extent)), is_before).await;
        if keys.get(first).is_none_or(|extent| get_key(extent) != position.0) {
            return start + first;
        }
        // The key's versions may fill many blocks.
        let is_before = |block: &BlockMeta| {
            compare_positions((get_key(&block.last_key), block.last_txid), position).is_lt()
        };
        start + first + self.blocks[start + first..end].partition_point(is_before)
    }
}
