//! A key file: compressed blocks of entries, then an envelope with their index and a filter.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use logkv_protocol::{TenantHash, Txid};
use logkv_runtime::{prefetch_value, search_cold_items};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketError, CachedObject, Priority};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Block;
use super::entry::{Extent, compare_positions, parse_tenant_hash};
use super::filter::Filter;
use crate::IndexContext;
use crate::manifest::KeyFileMeta;
use crate::memory::{FileId, Part, Shortcut};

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
    /// Parallel to `blocks`.
    #[serde(skip)]
    shortcuts: Vec<Shortcut<Block>>,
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
        let (last_tenant_hashes, shortcuts) = Default::default();
        Self { object_name: name.into(), blocks, last_keys, filter, last_tenant_hashes, shortcuts }
    }

    /// Decodes the footer of the object `name`.
    pub(super) fn parse(name: &str, bytes: &[u8]) -> Option<Self> {
        let mut index = Self::decode(name, bytes).ok().filter(|index| index.object_name == name)?;
        let hashes = index.blocks.iter().map(|block| parse_tenant_hash(index.get_last_key(block)));
        index.last_tenant_hashes = hashes.collect();
        index.shortcuts.resize_with(index.blocks.len(), Shortcut::default);
        index.last_tenant_hashes.is_sorted().then_some(index)
    }

    pub fn get_size(&self) -> usize {
        self.blocks.len()
            * (size_of::<BlockMeta>() + size_of::<TenantHash>() + size_of::<Shortcut<Block>>())
            + self.last_keys.len()
            + self.filter.get_size()
    }

    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    fn get_last_key(&self, block: &BlockMeta) -> &[u8] {
        let Range { start, end } = block.last_key.get_range();
        self.last_keys.get(start as usize..end as usize).unwrap_or_default()
    }

    /// Returns the index of the first block whose last entry is not before `position`.
    pub(super) fn find_block(&self, position: (&[u8], Txid)) -> usize {
        let (hashes, hash) = (&self.last_tenant_hashes, parse_tenant_hash(position.0));
        let start = search_cold_items(hashes, |_| {}, |last_hash| *last_hash < hash);
        if hashes.get(start) != Some(&hash) {
            return start;
        }
        // Most tenants end within a few blocks, so doubling the distance stays in the same cache lines.
        let mut ends = (0..).map(|exponent| hashes.len().min(start + (1 << exponent)));
        let end = ends.find(|end| hashes.get(*end) != Some(&hash)).unwrap_or(hashes.len());
        let is_before = |block: &BlockMeta| {
            compare_positions((self.get_last_key(block), block.last_txid), position).is_lt()
        };
        let prefetch_key = |block: &BlockMeta| prefetch_value(self.get_last_key(block));
        start + search_cold_items(&self.blocks[start..end], prefetch_key, is_before)
    }

    /// Returns the number of entries before a block.
    pub(super) fn get_start_rank(&self, block_index: usize) -> u64 {
        self.blocks[..block_index].last().map_or(0, |block| block.end_rank.into())
    }
}

pub(super) struct KeyFile {
    pub id: FileId,
    pub object: Arc<CachedObject>,
    footer_offset: u64,
    index: Shortcut<KeyFileIndex>,
    context: Arc<IndexContext>,
}

impl KeyFile {
    pub fn open(context: &Arc<IndexContext>, KeyFileMeta { object, .. }: &KeyFileMeta) -> Self {
        Self {
            id: FileId::from_name(&object.name),
            object: context.cache.get_object(&object.name, object.size_bytes),
            footer_offset: object.footer_offset,
            index: Shortcut::default(),
            context: context.clone(),
        }
    }

    fn find_index(&self) -> Option<Arc<KeyFileIndex>> {
        self.index.find_part(|| match self.context.parts.find_footer(self.id)? {
            Part::Index(index) => Some(index),
            _ => None,
        })
    }

    pub async fn load_index(&self, priority: Priority) -> Result<Arc<KeyFileIndex>, BucketError> {
        if let Some(index) = self.find_index() {
            return Ok(index);
        }
        Box::pin(self.read_index(priority)).await
    }

    /// Foreground reads share one copy: tens of thousands may wait for a cold file, and each holds the
    /// index while it waits for its block. They do not wait for a read of a lower priority.
    async fn read_index(&self, priority: Priority) -> Result<Arc<KeyFileIndex>, BucketError> {
        let (name, parts) = (self.object.get_name(), &self.context.parts);
        let decode =
            |bytes: Bytes| KeyFileIndex::parse(name, &bytes).map(Arc::new).map(Part::Index);
        let read = self.object.read(self.footer_offset..self.object.get_size(), priority, decode);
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
        if let Some(block) =
            index.shortcuts.get(block_index).and_then(|shortcut| shortcut.find_part(look_up))
        {
            return Ok(block);
        }
        let meta = index.blocks.get(block_index).ok_or_else(|| {
            BucketError::corrupt(self.object.get_name(), "its index does not match the manifest")
        })?;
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
