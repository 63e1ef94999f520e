//! A key file: compressed blocks of entries, then an envelope with their index and a filter.

use std::ops::Range;
use std::sync::Arc;

use arc_swap::Guard;
use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use logkv_runtime::{prefetch_value, wait_for_value};
use logkv_storage::{BucketError, CachedObject, Priority, READ_AHEAD_BYTES};
use xxhash_rust::xxh3::xxh3_64;

use super::builder::STATE_FILE_KIND;
use super::footer::diagnose_footer;
use super::version_index::VersionIndex;
use super::{Block, KeyFileIndex};
use crate::manifest::KeyFileMeta;
use crate::memory::{FileId, FooterSlot, Part};
use crate::{Direction, IndexContext};

pub(super) struct KeyFile {
    pub id: FileId,
    pub object: Arc<CachedObject>,

    footer_offset: u64,
    footer: Arc<FooterSlot>,
    pub context: Arc<IndexContext>,
}

impl KeyFile {
    pub fn open(context: &Arc<IndexContext>, KeyFileMeta { object, .. }: &KeyFileMeta) -> Self {
        Self {
            id: FileId::from_name(&object.name),
            object: context.get_object(&object.name, object.size_bytes),
            footer_offset: object.footer_offset,
            footer: Arc::default(),
            context: context.clone(),
        }
    }

    /// See [`crate::memory::PartCache::find_index`].
    #[inline]
    pub fn find_cached_index(&self) -> Guard<Option<Arc<KeyFileIndex>>> {
        self.context.parts.find_index(self.id, &self.footer)
    }

    /// Speeds up [`Self::find_cached_index`].
    pub fn prefetch_footer_slot(&self) {
        prefetch_value(&*self.footer);
    }

    pub async fn load_index(&self, priority: Priority) -> Result<Arc<KeyFileIndex>, BucketError> {
        wait_for_value(&*self.footer).await;
        match Guard::into_inner(self.find_cached_index()) {
            Some(index) => Ok(index),
            None => self.read_index(priority).boxed().await,
        }
    }

    /// Like [`Self::load_index`] for a single pass over the file, which takes no memory from rows.
    pub async fn load_index_once(&self) -> Result<Arc<KeyFileIndex>, BucketError> {
        match self.context.parts.is_memory_scarce() {
            true => self.decode_index(Priority::Background).await,
            false => self.load_index(Priority::Background).await,
        }
    }

    async fn decode_index(&self, priority: Priority) -> Result<Arc<KeyFileIndex>, BucketError> {
        let name = self.object.get_name();
        let is_state_file = name.ends_with(STATE_FILE_KIND);
        let decode = |bytes: Bytes| KeyFileIndex::decode(name, &bytes).map(Arc::new);
        let (bucket, offset) = (&self.context.bucket, self.footer_offset);
        let read = self.object.read(offset..self.object.get_size(), priority, decode);
        read.or_else(|error| async move {
            match is_state_file {
                // Its version may be the damage, and any unreadable state run is bypassed and replaced.
                true => Err(error),
                false => diagnose_footer::<VersionIndex, _>(bucket, name, offset, error).await,
            }
        })
        .await
    }

    /// Foreground reads share one copy: tens of thousands may wait for a cold file, and each holds the
    /// index while it waits for its block. They do not wait for a read of a lower priority.
    async fn read_index(&self, priority: Priority) -> Result<Arc<KeyFileIndex>, BucketError> {
        let (name, parts) = (self.object.get_name(), &self.context.parts);
        let read = self.decode_index(priority).map_ok(Part::Index);
        let footer = match priority {
            Priority::Foreground => parts.load_footer(self.id, read).await?,
            _ => read.await.inspect(|footer| parts.insert_footer(self.id, footer.clone()))?,
        };
        match footer {
            Part::Index(index) => Ok(index),
            _ => Err(BucketError::corrupt(name, "the manifest also lists it as a source file")),
        }
    }

    /// Like [`Self::find_cached_block`], through the block's shortcut if it has one.
    pub async fn find_loaded_block(
        &self,
        index: &KeyFileIndex,
        block_index: usize,
    ) -> Option<Arc<Block>> {
        let look_up = || self.find_cached_block(block_index);
        match index {
            KeyFileIndex::Versions(versions) if block_index < versions.shortcuts.len() => {
                versions.shortcuts[block_index].find_part(look_up).await
            }
            _ => look_up(),
        }
    }

    pub async fn load_block(
        &self,
        index: &KeyFileIndex,
        block_index: usize,
        priority: Priority,
    ) -> Result<Arc<Block>, BucketError> {
        match self.find_loaded_block(index, block_index).await {
            Some(block) => Ok(block),
            None => Box::pin(self.read_block(index, block_index, priority)).await,
        }
    }

    /// Loads one of the blocks of survivors, which are cached under the indexes after those of the other blocks.
    pub async fn load_survivor_block(
        &self,
        index: &KeyFileIndex,
        block_index: usize,
        priority: Priority,
    ) -> Result<Arc<Block>, BucketError> {
        let (parts, part_index) = (&self.context.parts, index.get_block_count() + block_index);
        if let Some(block) = parts.find_block(self.id, part_index) {
            return Ok(block);
        }
        let (extent, checksum) = index.get_liveness().survivor_blocks[block_index];
        let decode = |bytes: Bytes| (xxh3_64(&bytes) == checksum).then(|| Block::decode(&bytes))?;
        let block = Arc::new(self.object.read(extent.get_range(), priority, decode).await?);
        if priority == Priority::Foreground {
            parts.insert_block(self.id, part_index, block.clone());
        }
        Ok(block)
    }

    pub fn find_cached_block(&self, block_index: usize) -> Option<Arc<Block>> {
        self.context.parts.find_block(self.id, block_index)
    }

    /// Keeps a block in memory, if a foreground read has needed it. A file in memory holds it in a third of
    /// the size.
    pub fn cache_block(&self, block_index: usize, block: &Arc<Block>, priority: Priority) {
        let is_redundant =
            self.context.parts.is_memory_scarce() && self.object.get_memory_size() > 0;
        if priority == Priority::Foreground && !is_redundant {
            self.context.parts.insert_block(self.id, block_index, block.clone());
        }
    }

    /// Returns the offsets of one or more consecutive blocks.
    pub fn locate_blocks(
        &self,
        index: &KeyFileIndex,
        block_indexes: &Range<usize>,
    ) -> Result<Range<u64>, BucketError> {
        index.get_byte_range(block_indexes).ok_or_else(|| {
            BucketError::corrupt(self.object.get_name(), "its index does not match the manifest")
        })
    }

    /// Decodes a verified block.
    pub fn decode_block(&self, compressed: &[u8]) -> Result<Block, BucketError> {
        Block::decode(compressed)
            .ok_or_else(|| BucketError::corrupt(self.object.get_name(), "a block does not decode"))
    }

    /// Starts fetching the blocks from `block_index` on in `direction`, unless that one is cached. A state run's
    /// cursor reads ahead by itself.
    pub fn start_read_ahead(&self, index: &KeyFileIndex, block_index: usize, direction: Direction) {
        if matches!(index, KeyFileIndex::Versions(_))
            && !self.object.is_complete()
            && self.context.parts.find_block(self.id, block_index).is_none()
            && let Some(Range { start, end }) = index.get_block_range(block_index)
        {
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
        let range = self.locate_blocks(index, &(block_index..block_index + 1))?;
        // Of the reads that waited for the bucket, only the first decodes the block.
        let decode = |bytes: Bytes| {
            (self.find_cached_block(block_index))
                .or_else(|| self.accept_block(index, block_index, &bytes, priority))
        };
        self.object.read(range, priority, decode).await
    }

    /// Verifies and decodes the `bytes` of a block that was read alone, and caches it if it is worth its memory.
    fn accept_block(
        &self,
        index: &KeyFileIndex,
        block_index: usize,
        bytes: &[u8],
        priority: Priority,
    ) -> Option<Arc<Block>> {
        let block = Arc::new(index.decode_block(block_index, bytes)?);
        if index.is_block_cacheable(block_index) {
            self.cache_block(block_index, &block, priority);
        }
        Some(block)
    }
}
