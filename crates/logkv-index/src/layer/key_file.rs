//! A key file: compressed blocks of entries, then an envelope with their index and a filter.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use logkv_protocol::Txid;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketError, CachedObject, Priority};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Block;
use super::entry::{Extent, compare_positions};
use super::filter::Filter;
use crate::IndexContext;
use crate::manifest::KeyFileMeta;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct BlockMeta {
    /// The first 8 bytes of the last key, so that most of a search does not leave this array.
    pub last_tenant_hash: u64,
    /// The range of the last key in `last_keys`.
    pub last_key: (u32, u32),
    pub last_txid: Txid,
    pub offset: u32,
    pub length: u32,
    pub checksum: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct KeyFileIndex {
    /// Binds the footer to its object, so that another file's bytes fail verification.
    pub(super) object_name: String,
    pub(super) blocks: Vec<BlockMeta>,
    pub(super) last_keys: Bytes,
    pub(super) filter: Filter,
    /// The decoded blocks that are pinned. Empty unless this index is pinned itself.
    #[serde(skip)]
    pub(super) pinned_blocks: Box<[OnceLock<Arc<Block>>]>,
}

impl Stored for KeyFileIndex {
    const MAGIC: [u8; 4] = *b"LKKF";
}

impl KeyFileIndex {
    pub fn get_size(&self) -> u64 {
        (self.blocks.len() * (size_of::<BlockMeta>() + 16)
            + self.last_keys.len()
            + self.filter.get_size()) as u64
    }

    /// Returns the index of the first block whose last entry is not before `position`.
    pub(super) fn find_block(&self, position: (&[u8], Txid)) -> usize {
        let tenant_hash = position.0.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes));
        self.blocks.partition_point(|block| {
            let get_last_key = || {
                self.last_keys
                    .get(block.last_key.0 as usize..block.last_key.1 as usize)
                    .unwrap_or_default()
            };
            block
                .last_tenant_hash
                .cmp(&tenant_hash)
                .then_with(|| compare_positions((get_last_key(), block.last_txid), position))
                .is_lt()
        })
    }
}

/// A value that is either borrowed from a pin, which costs no reference count, or shared with a cache.
pub(super) enum Loaded<'a, T> {
    Pinned(&'a T),
    Shared(Arc<T>),
}

impl<T> std::ops::Deref for Loaded<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        match self {
            Self::Pinned(value) => value,
            Self::Shared(value) => value,
        }
    }
}

impl<T> Clone for Loaded<'_, T> {
    fn clone(&self) -> Self {
        match self {
            Self::Pinned(value) => Self::Pinned(value),
            Self::Shared(value) => Self::Shared(value.clone()),
        }
    }
}

pub(super) struct KeyFile {
    pub meta: KeyFileMeta,
    pub object: Arc<CachedObject>,
    context: Arc<IndexContext>,
    id: u64,
    /// Only files of the current state are pinned.
    may_pin: bool,
    pinned_index: OnceLock<KeyFileIndex>,
    pinned_size_bytes: AtomicU64,
}

impl Drop for KeyFile {
    fn drop(&mut self) {
        self.context.unpin(*self.pinned_size_bytes.get_mut());
    }
}

impl KeyFile {
    pub fn open(context: &Arc<IndexContext>, meta: &KeyFileMeta, may_pin: bool) -> Self {
        Self {
            object: context.cache.get_object(&meta.object.name, meta.object.size_bytes),
            meta: meta.clone(),
            context: context.clone(),
            id: context.take_file_id(),
            may_pin,
            pinned_index: OnceLock::new(),
            pinned_size_bytes: 0.into(),
        }
    }

    fn try_pin(&self, size_bytes: u64, is_block: bool) -> bool {
        let is_pinned = self.may_pin && self.context.try_pin(size_bytes, is_block);
        self.pinned_size_bytes.fetch_add(if is_pinned { size_bytes } else { 0 }, Relaxed);
        is_pinned
    }

    pub async fn load_index(
        &self,
        priority: Priority,
    ) -> Result<Loaded<'_, KeyFileIndex>, BucketError> {
        if let Some(index) = self.pinned_index.get() {
            return Ok(Loaded::Pinned(index));
        }
        if let Some(index) = self.context.file_indexes.get(&self.id) {
            return Ok(Loaded::Shared(index));
        }
        let name = self.object.get_name();
        let decode = |bytes: Bytes| {
            KeyFileIndex::decode(name, &bytes).ok().filter(|index| index.object_name == name)
        };
        let mut index = self
            .object
            .read(self.meta.object.footer_offset..self.meta.object.size_bytes, priority, decode)
            .await?;
        if self.try_pin(index.get_size(), false) {
            index.pinned_blocks = index.blocks.iter().map(|_| OnceLock::new()).collect();
            return Ok(Loaded::Pinned(self.pinned_index.get_or_init(|| index)));
        }
        let index = Arc::new(index);
        self.context.file_indexes.insert(self.id, index.clone());
        Ok(Loaded::Shared(index))
    }

    /// Loads a block. One that only background work needs is not kept in memory.
    pub async fn load_block(
        &self,
        index: &KeyFileIndex,
        block_index: usize,
        priority: Priority,
    ) -> Result<Loaded<'_, Block>, BucketError> {
        let pin = self.pinned_index.get().and_then(|index| index.pinned_blocks.get(block_index));
        if let Some(block) = pin.and_then(OnceLock::get) {
            return Ok(Loaded::Pinned(block));
        }
        let cache_key = (self.id, block_index as u32);
        if let Some(block) = self.context.blocks.get(&cache_key) {
            return Ok(Loaded::Shared(block));
        }
        let meta = index.blocks.get(block_index);
        let meta = meta.ok_or_else(|| {
            BucketError::corrupt(self.object.get_name(), "its index does not match the manifest")
        })?;
        let decode =
            |bytes: Bytes| (xxh3_64(&bytes) == meta.checksum).then(|| Block::decode(&bytes))?;
        let range = Extent { offset: meta.offset, length: meta.length }.get_range();
        let block = Arc::new(self.object.read(range, priority, decode).await?);
        match pin {
            _ if priority == Priority::Background => {}
            Some(pin) if self.try_pin(block.get_size() as u64, true) => {
                return Ok(Loaded::Pinned(pin.get_or_init(|| block)));
            }
            _ => self.context.blocks.insert(cache_key, block.clone()),
        }
        Ok(Loaded::Shared(block))
    }
}
