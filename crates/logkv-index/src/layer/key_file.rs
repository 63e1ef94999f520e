//! A key file: compressed blocks of entries, then an envelope with their index and a filter.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use logkv_protocol::{TenantHash, Txid};
use logkv_runtime::{prefetch_value, search_cold_items, wait_for_value};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketError, CachedObject, Priority, READ_AHEAD_BYTES};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Block;
use super::entry::{Extent, compare_positions, parse_tenant_hash};
use super::filter::Filter;
use super::footer::diagnose_footer;
use crate::manifest::KeyFileMeta;
use crate::memory::{FileId, Part, Shortcut};
use crate::{Direction, IndexContext};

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
pub(crate) struct KeyFileIndex {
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
    shortcuts: Vec<Shortcut<Block>>,
}

fn get_last_key(last_keys: &[u8], extent: Extent) -> &[u8] {
    let Range { start, end } = extent.get_range();
    last_keys.get(start as usize..end as usize).unwrap_or_default()
}

impl Stored for KeyFileIndex {
    const MAGIC: [u8; 4] = *b"LKKF";
}

impl KeyFileIndex {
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

    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    /// Returns the index of the first block whose last entry is not before `position`.
    pub(super) async fn find_block(&self, position: (&[u8], Txid)) -> usize {
        let (hashes, hash) = (&self.last_tenant_hashes, parse_tenant_hash(position.0));
        let start = search_cold_items(hashes, prefetch_value, |last_hash| *last_hash < hash).await;
        if hashes.get(start) != Some(&hash) {
            return start;
        }
        // Most tenants end within a few blocks, so doubling the distance stays in the same cache lines.
        let mut ends = (0..).map(|exponent| hashes.len().min(start + (1 << exponent)));
        let end = ends.find(|end| hashes.get(*end) != Some(&hash)).unwrap_or(hashes.len());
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

    /// Returns the number of entries before a block.
    pub(super) fn get_start_rank(&self, block_index: usize) -> u64 {
        self.blocks[..block_index].last().map_or(0, |block| block.end_rank.into())
    }
}

pub(super) struct KeyFile {
    pub id: FileId,
    pub object: Arc<CachedObject>,
    /// The tenant of its last entry, which decides most searches among a run's files.
    pub last_tenant_hash: TenantHash,
    footer_offset: u64,
    index: Shortcut<KeyFileIndex>,
    pub context: Arc<IndexContext>,
}

impl KeyFile {
    pub fn open(
        context: &Arc<IndexContext>,
        KeyFileMeta { object, last_entry, .. }: &KeyFileMeta,
    ) -> Self {
        Self {
            last_tenant_hash: parse_tenant_hash(&last_entry.0),
            id: FileId::from_name(&object.name),
            object: context.get_object(&object.name, object.size_bytes),
            footer_offset: object.footer_offset,
            index: Shortcut::default(),
            context: context.clone(),
        }
    }

    pub fn get_footer_size(&self) -> u64 {
        self.object.get_size().saturating_sub(self.footer_offset)
    }

    pub async fn load_index(&self, priority: Priority) -> Result<Arc<KeyFileIndex>, BucketError> {
        let look_up = || match self.context.parts.find_footer(self.id)? {
            Part::Index(index) => Some(index),
            _ => None,
        };
        match self.index.find_part(look_up).await {
            Some(index) => Ok(index),
            None => Box::pin(self.read_index(priority)).await,
        }
    }

    /// Foreground reads share one copy: tens of thousands may wait for a cold file, and each holds the
    /// index while it waits for its block. They do not wait for a read of a lower priority.
    async fn read_index(&self, priority: Priority) -> Result<Arc<KeyFileIndex>, BucketError> {
        let (name, parts) = (self.object.get_name(), &self.context.parts);
        let decode =
            |bytes: Bytes| KeyFileIndex::parse(name, &bytes).map(Arc::new).map(Part::Index);
        let read = self.object.read(self.footer_offset..self.object.get_size(), priority, decode);
        let read = read.or_else(|error| {
            diagnose_footer::<KeyFileIndex, _>(
                &self.context.bucket,
                name,
                self.footer_offset,
                error,
            )
        });
        let footer = match priority {
            Priority::Foreground => parts.load_footer(self.id, read).await?,
            _ => read.await.inspect(|footer| parts.insert_footer(self.id, footer.clone()))?,
        };
        match footer {
            Part::Index(index) => Ok(index),
            _ => Err(BucketError::corrupt(name, "the manifest also lists it as a source file")),
        }
    }

    /// Loads a block. Only one that a foreground read needs is kept in memory.
    pub async fn load_block(
        &self,
        index: &KeyFileIndex,
        block_index: usize,
        priority: Priority,
    ) -> Result<Arc<Block>, BucketError> {
        let look_up = || self.context.parts.find_block(self.id, block_index);
        if let Some(shortcut) = index.shortcuts.get(block_index)
            && let Some(block) = shortcut.find_part(look_up).await
        {
            return Ok(block);
        }
        Box::pin(self.read_block(index, block_index, priority)).await
    }

    /// Starts fetching the blocks from `block_index` on in `direction`, unless that one is cached.
    pub fn start_read_ahead(&self, index: &KeyFileIndex, block_index: usize, direction: Direction) {
        if !self.object.is_complete()
            && self.context.parts.find_block(self.id, block_index).is_none()
            && let Some(meta) = index.blocks.get(block_index)
        {
            let Range { start, end } = meta.extent.get_range();
            match direction {
                Direction::Forward => self.object.start_read_ahead(start..end, READ_AHEAD_BYTES),
                // With an aligned start, the ranges of the next blocks are within this one.
                Direction::Reverse => {
                    self.object.start_read_ahead(start - start % READ_AHEAD_BYTES..end, 0)
                }
            }
        }
    }

    async fn read_block(
        &self,
        index: &KeyFileIndex,
        block_index: usize,
        priority: Priority,
    ) -> Result<Arc<Block>, BucketError> {
        let meta = index.blocks.get(block_index).ok_or_else(|| {
            BucketError::corrupt(self.object.get_name(), "its index does not match the manifest")
        })?;
        let look_up = || self.context.parts.find_block(self.id, block_index);
        // Of the reads that waited for the bucket, only the first decodes the block.
        let decode = |bytes: Bytes| {
            let is_valid = || xxh3_64(&bytes) == meta.checksum;
            look_up().or_else(|| is_valid().then(|| Block::decode(&bytes))?.map(Arc::new))
        };
        let block = self.object.read(meta.extent.get_range(), priority, decode).await?;
        if priority == Priority::Foreground {
            self.context.parts.insert_block(self.id, block_index, block.clone());
        }
        Ok(block)
    }
}
