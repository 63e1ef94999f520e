//! An open run, and the lookup of one key in it.

use std::sync::Arc;

use bytes::Bytes;
use logkv_protocol::{HashRange, TenantHash, Txid};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketError, CachedObject, Priority};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::entry::{Extent, ValueLocation, compare_positions, compute_value_checksum};
use super::key_file::KeyFile;
use crate::IndexContext;
use crate::manifest::{RunMeta, SourceMeta};

/// Consecutive transactions of one tenant hash in a source file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SourceChunk {
    pub tenant_hash: TenantHash,
    /// The highest txid in the chunk.
    pub last_txid: Txid,
    pub offset: u32,
    pub length: u32,
    pub checksum: u64,
}

/// The footer of a delta's source file.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SourceDirectory {
    pub object_name: String,
    /// In file order.
    pub chunks: Vec<SourceChunk>,
}

impl Stored for SourceDirectory {
    const MAGIC: [u8; 4] = *b"LKTX";
}

pub(crate) struct SourceFile {
    pub meta: SourceMeta,
    pub object: Arc<CachedObject>,
    directory: OnceCell<SourceDirectory>,
}

impl SourceFile {
    /// Returns the chunks of the tenants in `range`.
    pub async fn load_chunks(
        &self,
        range: HashRange,
        priority: Priority,
    ) -> Result<&[SourceChunk], BucketError> {
        let (name, meta) = (self.object.get_name(), &self.meta.object);
        let decode = |bytes: Bytes| {
            SourceDirectory::decode(name, &bytes)
                .ok()
                .filter(|directory| directory.object_name == name)
        };
        let read = || self.object.read_once(meta.footer_offset..meta.size_bytes, priority, decode);
        let chunks = &self.directory.get_or_try_init(read).await?.chunks;
        let start = chunks.partition_point(|chunk| chunk.tenant_hash < range.first);
        Ok(&chunks[start..chunks.partition_point(|chunk| chunk.tenant_hash <= range.last)])
    }

    /// Reads consecutive chunks with one request, which evicts nothing from the cache.
    pub async fn read_chunks(
        &self,
        chunks: &[SourceChunk],
        priority: Priority,
    ) -> Result<Bytes, BucketError> {
        let Some(first) = chunks.first() else { return Ok(Bytes::new()) };
        let extent =
            Extent { offset: first.offset, length: chunks.iter().map(|chunk| chunk.length).sum() };
        let verify = |bytes: Bytes| {
            let mut rest = &bytes[..];
            let is_valid = |chunk: &SourceChunk| {
                rest.split_off(..chunk.length as usize)
                    .is_some_and(|bytes| compute_value_checksum(bytes) == chunk.checksum)
            };
            chunks.iter().all(is_valid).then_some(bytes)
        };
        self.object.read_once(extent.get_range(), priority, verify).await
    }
}

pub(crate) struct Run {
    pub meta: RunMeta,
    pub(super) key_files: Vec<KeyFile>,
    pub sources: Vec<SourceFile>,
}

impl Run {
    /// Opens the files without reading them. `is_current` lets their blocks be pinned in memory.
    pub fn open(context: &Arc<IndexContext>, meta: RunMeta, is_current: bool) -> Self {
        let open_source = |source: &SourceMeta| SourceFile {
            object: context.cache.get_object(&source.object.name, source.object.size_bytes),
            meta: source.clone(),
            directory: OnceCell::new(),
        };
        Self {
            key_files: meta
                .key_files
                .iter()
                .map(|file| KeyFile::open(context, file, is_current))
                .collect(),
            sources: meta.sources.iter().map(open_source).collect(),
            meta,
        }
    }

    /// Returns the objects that hold a tenant of `range`, key files first.
    pub fn iterate_objects(&self, range: HashRange) -> impl Iterator<Item = &Arc<CachedObject>> {
        let key_files = self.key_files.iter().map(|file| (file.meta.tenants, &file.object));
        let files = key_files
            .chain(self.sources.iter().map(|source| (source.meta.tenants, &source.object)));
        files.filter(move |(tenants, _)| tenants.overlaps(range)).map(|(_, object)| object)
    }

    /// Decodes the filters and block indexes, so that no read has to.
    pub async fn load_indexes(&self, range: HashRange) -> Result<(), BucketError> {
        for file in self.key_files.iter().filter(|file| file.meta.tenants.overlaps(range)) {
            file.load_index(Priority::Background).await?;
        }
        Ok(())
    }

    /// Returns the index of the first key file whose last entry is not before `position`.
    pub(super) fn find_key_file(&self, position: (&[u8], Txid)) -> usize {
        self.key_files.partition_point(|file| {
            compare_positions((&file.meta.last_entry.0, file.meta.last_entry.1), position).is_lt()
        })
    }

    /// Returns the txid and the value of the newest version of a key at or below a txid. The value
    /// is `None` for a delete.
    pub async fn find_version(
        &self,
        position: (&[u8], Txid),
        key_hash: u64,
    ) -> Result<Option<(Txid, Option<Bytes>)>, BucketError> {
        let Some(file) = self.key_files.get(self.find_key_file(position)) else { return Ok(None) };
        let index = file.load_index(Priority::Foreground).await?;
        if !index.filter.may_contain(key_hash) {
            return Ok(None);
        }
        let block =
            file.load_block(&index, index.find_block(position), Priority::Foreground).await?;
        let entry = block.get_entry(block.find_entry(0, position).min(block.get_entry_count() - 1));
        if entry.sort_key != position.0 || entry.txid > position.1 {
            return Ok(None);
        }
        Ok(Some((
            entry.txid,
            self.read_value(entry.source_index, entry.value, Priority::Foreground).await?,
        )))
    }

    /// Returns an entry's value, or `None` for a delete.
    pub async fn read_value(
        &self,
        source_index: u32,
        value: ValueLocation<'_>,
        priority: Priority,
    ) -> Result<Option<Bytes>, BucketError> {
        match value {
            ValueLocation::Deleted => Ok(None),
            ValueLocation::Inline(value) => Ok(Some(Bytes::copy_from_slice(value))),
            ValueLocation::Source { extent, checksum } => {
                let verify =
                    |bytes: Bytes| (compute_value_checksum(&bytes) == checksum).then_some(bytes);
                self.get_source(source_index)?
                    .object
                    .read(extent.get_range(), priority, verify)
                    .await
                    .map(Some)
            }
        }
    }

    pub fn get_source(&self, index: u32) -> Result<&SourceFile, BucketError> {
        let create_error = || {
            BucketError::corrupt(
                self.key_files[0].object.get_name(),
                format!("source {index} is not in the manifest"),
            )
        };
        self.sources.get(index as usize).ok_or_else(create_error)
    }
}
