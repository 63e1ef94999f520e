//! Reads a run's entries in a key range once, with concurrent requests and whatever the size of any cache.

use std::ops::Range;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use logkv_protocol::Txid;
use logkv_storage::{BucketError, Priority};

use super::key_file::KeyFile;
use super::{Block, Entry, KeyFileIndex, KeyRange, Run};

/// One request reads the compressed blocks that start in an aligned range of this size.
const BATCH_BYTES: u64 = 1 << 20;

/// Consecutive blocks of one key file.
struct Batch {
    file: Arc<KeyFile>,
    index: Arc<KeyFileIndex>,
    /// Invariant: not empty.
    block_indexes: Range<usize>,
}

impl Batch {
    async fn list_batches(file: KeyFile, keys: KeyRange) -> Result<Vec<Self>, BucketError> {
        let index = file.load_index_once().await?;
        let (file, block_indexes) =
            (Arc::new(file), Vec::from_iter(keys.find_blocks(&index).await));
        let get_batch_index =
            |block_index: &usize| Some(index.get_block_range(*block_index)?.start / BATCH_BYTES);
        let create_batch = |block_indexes: &[usize]| Self {
            file: file.clone(),
            index: index.clone(),
            block_indexes: block_indexes[0]..block_indexes[0] + block_indexes.len(),
        };
        let batches = block_indexes.chunk_by(|a, b| get_batch_index(a) == get_batch_index(b));
        Ok(batches.map(create_batch).collect())
    }

    /// Returns an iterator that decodes each verified block.
    async fn read_blocks(
        self,
    ) -> Result<impl Iterator<Item = Result<Block, BucketError>>, BucketError> {
        let Self { file, index, block_indexes } = self;
        let range = file.locate_blocks(&index, &block_indexes)?;
        let verify = |bytes| index.verify_blocks(block_indexes.clone(), &bytes);
        let blocks = file.object.read_once(range, Priority::Background, verify).await?;
        Ok(blocks.into_iter().map(move |bytes| file.decode_block(&bytes)))
    }
}

pub(super) struct RunReader<'a> {
    pub run: &'a Run,
    keys: KeyRange,
    next_blocks: BoxStream<'a, Result<Block, BucketError>>,
    /// `None` before the first [`Self::advance_position`], and at the end.
    block: Option<Block>,
    entry_index: usize,
}

impl<'a> RunReader<'a> {
    /// Creates a reader with up to `request_count` footers, and as many batches, in flight.
    pub fn new(run: &'a Run, keys: &KeyRange, request_count: usize) -> Self {
        let file_keys = keys.clone();
        let footers = keys.find_files(&run.meta).map(move |index| {
            let (file, meta) = (&run.key_files[index], &run.meta.key_files[index]);
            let list = Batch::list_batches(KeyFile::open(&file.context, meta), file_keys.clone());
            file.context.environment.spawn_background_task(list)
        });
        let start_read = |batch: Batch| {
            let context = batch.file.context.clone();
            Ok(context.environment.spawn_background_task(batch.read_blocks()))
        };
        let next_blocks = stream::iter(footers)
            .buffered(request_count)
            .map_ok(move |batches| stream::iter(batches).map(start_read))
            .try_flatten()
            .try_buffered(request_count)
            .map_ok(stream::iter)
            .try_flatten()
            .boxed();
        Self { run, keys: keys.clone(), next_blocks, block: None, entry_index: 0 }
    }

    pub fn get_entry(&self) -> Option<Entry<'_>> {
        Some(self.block.as_ref()?.get_entry(self.entry_index))
    }

    pub fn get_position(&self) -> Option<(&[u8], Txid)> {
        Some(self.block.as_ref()?.get_position(self.entry_index))
    }

    pub async fn advance_position(&mut self) -> Result<(), BucketError> {
        loop {
            self.entry_index += 1;
            if self.block.as_ref().is_none_or(|block| self.entry_index == block.get_entry_count()) {
                (self.block, self.entry_index) = (self.next_blocks.try_next().await?, 0);
            }
            match self.get_position() {
                Some((sort_key, _)) if self.keys.starts_after(sort_key) => continue,
                Some((sort_key, _)) if self.keys.ends_before(sort_key) => self.block = None,
                _ => {}
            }
            return Ok(());
        }
    }
}
