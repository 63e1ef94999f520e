//! An open run, and the lookup of one key in it.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use logkv_protocol::{HashRange, TenantHash, Txid};
use logkv_runtime::{prefetch_value, wait_for_prefetches};
use logkv_storage::{BucketError, CachedObject, Priority, Residency};

use super::Block;
use super::entry::{Entry, Extent, ValueLocation, compare_positions, parse_tenant_hash};
use super::key_file::KeyFile;
use super::source::{Check, ExtentRead, SourceFile};
use crate::IndexContext;
use crate::manifest::{KeyFileMeta, RunMeta, SourceMeta};

/// A search of more files loads fewer cache lines by itself.
const MAX_PREFETCHED_FILES: usize = 64;

/// A value that may not have been read yet.
pub(crate) enum StoredValue<'a> {
    Loaded(Bytes),
    InSource(ExtentRead<'a>),
}

/// A version whose value may not have been read yet.
pub(crate) type StoredVersion<'a> = (Txid, Option<StoredValue<'a>>);

impl<'a> StoredValue<'a> {
    pub fn get_read(&self) -> Option<ExtentRead<'a>> {
        if let Self::InSource(read) = self { Some(*read) } else { None }
    }

    pub fn get_length(&self) -> usize {
        match self {
            Self::Loaded(value) => value.len(),
            Self::InSource(read) => read.extent.length as usize,
        }
    }
}

fn is_download_pending(object: &CachedObject) -> bool {
    !object.is_complete() && object.get_residency() == Residency::Pinned
}

pub(crate) struct Run {
    pub meta: Arc<RunMeta>,
    /// A copy from `meta`, which a read then does not load.
    after_txid: Txid,
    pub is_state_run: bool,
    /// Parallel to `meta.key_files`.
    pub(super) key_files: Vec<KeyFile>,
    /// The tenant of each key file's last entry, which decides most searches among them.
    last_tenant_hashes: Vec<TenantHash>,
    pub sources: Vec<SourceFile>,
    /// In a state run, the same objects as `key_files`, each of which holds its own large values.
    value_files: Vec<SourceFile>,
    /// Of a state run. Every scan that starts below the run's keys needs it.
    pub(super) first_block: OnceLock<Arc<Block>>,
}

impl Run {
    /// Opens the files without reading them.
    pub fn open(context: &Arc<IndexContext>, meta: &Arc<RunMeta>) -> Self {
        let (is_state_run, through_txid) = (meta.is_state_run(), meta.through_txid);
        let open_values = |KeyFileMeta { object, tenants, .. }: &KeyFileMeta| {
            let source = SourceMeta { object: object.clone(), tenants: *tenants, through_txid };
            SourceFile::open(context, &source).without_transactions()
        };
        Self {
            key_files: meta.key_files.iter().map(|file| KeyFile::open(context, file)).collect(),
            last_tenant_hashes: meta
                .key_files
                .iter()
                .map(|file| parse_tenant_hash(&file.last_entry.0))
                .collect(),
            sources: meta.sources.iter().map(|source| SourceFile::open(context, source)).collect(),
            value_files: meta.key_files.iter().filter(|_| is_state_run).map(open_values).collect(),
            meta: meta.clone(),
            after_txid: meta.after_txid,
            is_state_run,
            first_block: OnceLock::new(),
        }
    }

    /// Returns the part of a state run that is in the files with `file_indexes`.
    pub fn select_files(self: &Arc<Self>, file_indexes: Range<usize>) -> Arc<Self> {
        assert!(self.is_state_run, "only the files of a state run are independent");
        if file_indexes.len() == self.key_files.len() {
            return self.clone();
        }
        let meta = RunMeta {
            key_files: self.meta.key_files[file_indexes].to_vec(),
            sources: Vec::new(),
            description_name: self.meta.description_name.clone(),
            ..*self.meta
        };
        Arc::new(Self::open(&self.key_files[0].context, &Arc::new(meta)))
    }

    /// Returns how many of the first key files need no download for reads of `range`.
    pub fn count_loaded_files(&self, range: HashRange) -> usize {
        let files = self.key_files.iter().zip(&self.meta.key_files);
        files
            .take_while(|(file, meta)| {
                !is_download_pending(&file.object) || !meta.tenants.overlaps(range)
            })
            .count()
    }

    /// Returns whether it may have a version at or below `at`.
    pub fn is_visible(&self, at: Txid) -> bool {
        self.after_txid < at && !self.key_files.is_empty()
    }

    fn iterate_key_files(&self, range: HashRange) -> impl Iterator<Item = &KeyFile> {
        let files = self.key_files.iter().zip(&self.meta.key_files);
        files.filter(move |(_, meta)| meta.tenants.overlaps(range)).map(|(file, _)| file)
    }

    pub fn iterate_key_objects(
        &self,
        range: HashRange,
    ) -> impl Iterator<Item = &Arc<CachedObject>> {
        self.iterate_key_files(range).map(|file| &file.object)
    }

    pub fn iterate_sources(&self, range: HashRange) -> impl Iterator<Item = &SourceFile> {
        self.sources.iter().filter(move |source| source.tenants.overlaps(range))
    }

    /// Returns the objects that hold a tenant of `range`.
    pub fn iterate_objects(&self, range: HashRange) -> impl Iterator<Item = &Arc<CachedObject>> {
        self.iterate_key_objects(range).chain(self.iterate_sources(range).map(|file| &file.object))
    }

    /// Returns the size of its pinned files that are not cached.
    pub fn get_missing_size(&self, range: HashRange) -> u64 {
        self.iterate_objects(range)
            .filter(|object| is_download_pending(object))
            .map(|object| object.get_size())
            .sum()
    }

    /// Decodes the filters and block indexes of the cached files, so that no read has to.
    pub async fn load_indexes(&self, range: HashRange) -> Result<(), BucketError> {
        let files: Vec<_> = self.iterate_key_files(range).collect();
        for file in files {
            if file.object.is_complete() {
                file.load_index(Priority::Background).await?;
            }
        }
        Ok(())
    }

    /// Frees the memory of the key files, apart from their blocks with the tenants in `range`.
    pub async fn trim_key_files(&self, range: HashRange) {
        for file in &self.key_files {
            // A read that needs a damaged footer reports it.
            if file.object.is_in_memory()
                && let Ok(index) = file.load_index(Priority::Background).await
            {
                // A tenant's name follows its hash, and is ASCII.
                let (start, end) = (
                    range.first.0.to_be_bytes(),
                    [&range.last.0.to_be_bytes()[..], &[u8::MAX]].concat(),
                );
                let block_indexes = Some(index.find_blocks(&start[..]..&end).await)
                    .filter(|indexes| !indexes.is_empty());
                let offsets = block_indexes
                    .and_then(|indexes| index.get_byte_range(&indexes))
                    .unwrap_or_default();
                let object = file.object.clone();
                file.context
                    .environment
                    .run_blocking(move || object.trim_memory_copy(offsets))
                    .await;
            }
        }
    }

    /// Returns the index of the first key file whose last entry is not before `position`.
    pub(super) async fn find_key_file(&self, position: (&[u8], Txid)) -> usize {
        if self.key_files.len() <= MAX_PREFETCHED_FILES {
            wait_for_prefetches(|| {
                self.key_files.first().inspect(|file| prefetch_value(*file));
                self.prefetch_file_bounds();
            })
            .await;
        }
        self.search_key_files(position)
    }

    /// Speeds up [`Self::search_key_files`].
    pub(super) fn prefetch_file_bounds(&self) {
        let hashes = &*self.last_tenant_hashes;
        prefetch_value(if hashes.len() <= MAX_PREFETCHED_FILES {
            hashes
        } else {
            &hashes[hashes.len() / 2..][..1]
        });
    }

    /// Like [`Self::find_key_file`], without a prefetch.
    pub(super) fn search_key_files(&self, position: (&[u8], Txid)) -> usize {
        let hash = parse_tenant_hash(position.0);
        let start = self.last_tenant_hashes.partition_point(|last_hash| *last_hash < hash);
        let count =
            self.last_tenant_hashes[start..].partition_point(|last_hash| *last_hash == hash);
        if count == 0 {
            return start;
        }
        let is_before = |file: &KeyFileMeta| {
            compare_positions((&file.last_entry.0, file.last_entry.1), position).is_lt()
        };
        start + self.meta.key_files[start..start + count].partition_point(is_before)
    }

    /// Returns whether a lookup of `position` needs no request to the bucket, and may find an entry.
    pub async fn has_cached_key_file(&self, position: (&[u8], Txid)) -> bool {
        let file = self.key_files.get(self.find_key_file(position).await);
        file.is_some_and(|file| file.object.is_complete())
    }

    /// Returns the estimated size of `entry_count` entries from `position` on, or 0 if its key file is cached.
    pub async fn estimate_download_size(&self, position: (&[u8], Txid), entry_count: u64) -> u64 {
        let file_index =
            self.find_key_file(position).await.min(self.key_files.len().saturating_sub(1));
        let file = self.key_files.get(file_index).filter(|file| !file.object.is_complete());
        file.map_or(0, |file| {
            let file_entry_count = self.meta.key_files[file_index].entry_count;
            file.object.get_size() * entry_count.min(file_entry_count) / file_entry_count
        })
    }

    /// Returns the number of entries in the blocks between those of two sort keys. It reads only footers.
    pub async fn count_inner_entries(&self, start: &[u8], end: &[u8]) -> Result<u64, BucketError> {
        Ok(self
            .find_block_rank(end, 0)
            .await?
            .saturating_sub(self.find_block_rank(start, 1).await?))
    }

    /// Returns the number of entries before the block that is `block_count` after that of `sort_key`.
    async fn find_block_rank(
        &self,
        sort_key: &[u8],
        block_count: usize,
    ) -> Result<u64, BucketError> {
        let file_index = self.find_key_file((sort_key, Txid::MAX)).await;
        let rank = self.meta.key_files[..file_index].iter().map(|file| file.entry_count).sum();
        let Some(file) = self.key_files.get(file_index) else { return Ok(rank) };
        let index = file.load_index(Priority::CatchUp).await?;
        Ok(rank + index.get_start_rank(index.find_block((sort_key, Txid::MAX)).await + block_count))
    }

    /// Returns false if no version of a key is at or below a txid.
    pub async fn may_contain(
        &self,
        position: (&[u8], Txid),
        key_hash: u64,
        priority: Priority,
    ) -> Result<bool, BucketError> {
        let Some(file) = self.key_files.get(self.find_key_file(position).await) else {
            return Ok(false);
        };
        let index = file.load_index(priority).await?;
        wait_for_prefetches(|| index.get_filter().prefetch_group(key_hash)).await;
        Ok(index.get_filter().may_contain(key_hash))
    }

    /// Returns the txid and the value of the newest version of a key at or below a txid. The value
    /// is `None` for a delete.
    pub async fn find_version(
        &self,
        position: (&[u8], Txid),
        key_hash: u64,
    ) -> Result<Option<StoredVersion<'_>>, BucketError> {
        let Some(file) = self.key_files.get(self.find_key_file(position).await) else {
            return Ok(None);
        };
        let index = file.load_index(Priority::Foreground).await?;
        if !index.get_filter().may_contain(key_hash) {
            return Ok(None);
        }
        let block =
            file.load_block(&index, index.find_block(position).await, Priority::Foreground).await?;
        self.read_version(&block, block.find_first_entry(position).await, position)
    }

    /// Like [`Self::find_version`], given the first entry of `block` that is not before `position`.
    pub(super) fn read_version(
        &self,
        block: &Block,
        entry_index: usize,
        position: (&[u8], Txid),
    ) -> Result<Option<StoredVersion<'_>>, BucketError> {
        let entry = block.get_entry(entry_index.min(block.get_entry_count() - 1));
        if entry.sort_key != position.0 || entry.txid > position.1 {
            return Ok(None);
        }
        Ok(Some((entry.txid, self.locate_block_value(block, &entry)?)))
    }

    /// Like [`Self::locate_value`] for an entry of `block`, whose bytes the value may then share.
    pub(super) fn locate_block_value(
        &self,
        block: &Block,
        entry: &Entry<'_>,
    ) -> Result<Option<StoredValue<'_>>, BucketError> {
        match entry.value {
            ValueLocation::Inline(value) => Ok(Some(StoredValue::Loaded(block.share_value(value)))),
            _ => self.locate_value(entry),
        }
    }

    /// Returns an entry's value, or `None` for a delete.
    pub fn locate_value(&self, entry: &Entry<'_>) -> Result<Option<StoredValue<'_>>, BucketError> {
        Ok(match entry.value {
            ValueLocation::Deleted => None,
            ValueLocation::Inline(value) => {
                Some(StoredValue::Loaded(Bytes::copy_from_slice(value)))
            }
            ValueLocation::Source { extent, checksum } => {
                let read = self.locate_extent(entry, extent, Check::Checksum(checksum))?;
                Some(StoredValue::InSource(read))
            }
        })
    }

    /// Returns the transaction of a delta's entry.
    pub fn locate_transaction(&self, entry: &Entry<'_>) -> Result<ExtentRead<'_>, BucketError> {
        self.locate_extent(entry, entry.transaction, Check::Transaction(entry.txid))
    }

    fn locate_extent(
        &self,
        Entry { sort_key, source_index, .. }: &Entry<'_>,
        extent: Extent,
        check: Check,
    ) -> Result<ExtentRead<'_>, BucketError> {
        let is_before = |file: &KeyFileMeta| *file.last_entry.0 < **sort_key;
        let source = match self.is_state_run {
            true => self.value_files.get(self.meta.key_files.partition_point(is_before)),
            false => self.sources.get(*source_index as usize),
        };
        let source = source.ok_or_else(|| {
            self.meta.describe_corruption(format!("source {source_index} is not in the manifest"))
        })?;
        Ok(ExtentRead { source, extent, check })
    }
}
