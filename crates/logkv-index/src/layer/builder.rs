//! Building the files of a run in memory.

use bytes::Bytes;
use logkv_log::record::{TransactionView, iterate_transactions};
use logkv_protocol::{HashRange, TenantHash, Txid};
use logkv_storage::envelope::Stored;
use xxhash_rust::xxh3::xxh3_64;

use super::block::BlockBuilder;
use super::entry::{
    Entry, Extent, SortKey, ValueLocation, compute_value_checksum, parse_tenant_hash,
};
use super::filter::{BITS_PER_KEY, Filter};
use super::source::{SourceChunk, SourceDirectory};
use super::version_index::{BlockMeta, VersionIndex};
use crate::IndexConfig;
use crate::manifest::{KeyFileMeta, ObjectMeta, RunMeta, SourceMeta};
use crate::read::iterate_timers;

/// The unit in which a replay reads a tenant's transactions.
const SOURCE_CHUNK_BYTES: usize = 256 << 10;

/// The end of the name of a key file of a delta or an image.
pub(crate) const KEY_FILE_KIND: &str = "keys";
/// The same for a state run.
pub(crate) const STATE_FILE_KIND: &str = "rows";
/// The same for a source file of a delta.
pub(crate) const SOURCE_FILE_KIND: &str = "transactions";

/// A file that is built and not yet uploaded.
pub(crate) struct NewFile {
    pub name: String,
    pub bytes: Bytes,
}

/// Names and collects the files of one flush or compaction.
pub(crate) struct FileSink {
    pub(super) name_prefix: String,
    file_count: u64,
    pub files: Vec<NewFile>,
}

impl FileSink {
    pub fn new(name_prefix: String) -> Self {
        Self { name_prefix, file_count: 0, files: Vec::new() }
    }

    /// Returns the sink of one key range, whose names have the same nonce.
    pub fn start_range(&self, range_index: usize) -> Self {
        Self::new(format!("{}-{range_index}", self.name_prefix))
    }

    /// Returns the name of the object that describes the run.
    pub fn get_description_name(&self, kind: &str) -> String {
        format!("{}-0.{kind}", self.name_prefix)
    }

    /// Adds the file with `bytes` and then the footer that `create_footer` makes for its name.
    pub fn add_file(
        &mut self,
        kind: &str,
        mut bytes: Vec<u8>,
        create_footer: impl FnOnce(&str) -> Vec<u8>,
    ) -> ObjectMeta {
        self.file_count += 1;
        let (name, footer_offset) =
            (format!("{}-{}.{kind}", self.name_prefix, self.file_count), bytes.len() as u64);
        bytes.extend(create_footer(&name));
        // The cache keeps this buffer and counts only its length. Shrinking in place may free nothing.
        if bytes.capacity() > bytes.len() + bytes.len() / 8 {
            bytes = bytes.clone();
        }
        let meta = ObjectMeta { name: name.clone(), size_bytes: bytes.len() as u64, footer_offset };
        self.files.push(NewFile { name, bytes: bytes.into() });
        meta
    }
}

/// Turns entries, which arrive in order, into key files.
#[derive(Default)]
pub(crate) struct KeyFileBuilder {
    block: BlockBuilder,
    bytes: Vec<u8>,
    blocks: Vec<BlockMeta>,
    last_keys: Vec<u8>,
    key_hashes: Vec<u64>,
    entry_count: usize,
    first_tenant_hash: TenantHash,
    last_key: SortKey,
    last_txid: Txid,
    /// Of the current block.
    max_txid: Txid,
    file_max_txid: Txid,
}

impl KeyFileBuilder {
    pub fn add_entry(
        &mut self,
        entry: &Entry<'_>,
        config: &IndexConfig,
        run: &mut RunMeta,
        sink: &mut FileSink,
    ) {
        if self.entry_count == 0 {
            self.first_tenant_hash = parse_tenant_hash(entry.sort_key);
        }
        if self.entry_count == 0 || *self.last_key != *entry.sort_key {
            self.key_hashes.push(xxh3_64(entry.sort_key));
            self.last_key.assign_bytes(entry.sort_key);
        }
        (self.last_txid, self.max_txid) = (entry.txid, self.max_txid.max(entry.txid));
        self.file_max_txid = self.file_max_txid.max(entry.txid);
        self.entry_count += 1;
        run.digest = run.digest.wrapping_add(entry.compute_digest());
        self.block.add_entry(entry);
        if self.block.get_size() >= config.block_size_bytes {
            self.finish_block();
        }
        // Long keys end a file early, so that its footer stays a small part of a cold read.
        if self.entry_count >= config.key_file_entry_count
            || self.bytes.len() + self.last_keys.len() * 64 >= config.file_size_bytes
        {
            self.finish_file(run, sink);
        }
    }

    fn finish_block(&mut self) {
        let compressed = self.block.finish_block();
        let (end_rank, max_txid) = (self.entry_count as u32, std::mem::take(&mut self.max_txid));
        let last_key =
            Extent { offset: self.last_keys.len() as u32, length: self.last_key.len() as u32 };
        self.last_keys.extend_from_slice(&self.last_key);
        self.blocks.push(BlockMeta {
            last_key,
            last_txid: self.last_txid,
            max_txid,
            end_rank,
            extent: Extent { offset: self.bytes.len() as u32, length: compressed.len() as u32 },
            checksum: xxh3_64(&compressed),
        });
        self.bytes.extend(compressed);
    }

    /// Ends the current file, if it has an entry.
    pub fn finish_file(&mut self, run: &mut RunMeta, sink: &mut FileSink) {
        if self.block.get_size() > 0 {
            self.finish_block();
        }
        let file = std::mem::take(self);
        if file.entry_count == 0 {
            return;
        }
        let filter = Filter::build(&file.key_hashes, BITS_PER_KEY);
        let object = sink.add_file(KEY_FILE_KIND, file.bytes, |name| {
            VersionIndex::new(name, file.blocks, file.last_keys.into(), filter).encode()
        });
        run.key_files.push(KeyFileMeta {
            object,
            tenants: HashRange {
                first: file.first_tenant_hash,
                last: parse_tenant_hash(&file.last_key),
            },
            last_entry: (Bytes::copy_from_slice(&file.last_key), file.last_txid),
            entry_count: file.entry_count as u64,
            max_txid: file.file_max_txid,
        });
    }
}

/// Adds the files of the transactions in `slices` to `run`, whose txid range is set. Returns the
/// wrapping sum of the transactions' checksums.
pub(crate) fn build_delta(
    slices: &[Bytes],
    config: &IndexConfig,
    run: &mut RunMeta,
    sink: &mut FileSink,
) -> u64 {
    let views = slices.iter().flat_map(|slice| iterate_transactions(slice).flatten());
    let mut transactions: Vec<_> =
        views.map(|view| ((view.get_tenant_hash(), view.get_txid()), view)).collect();
    transactions.sort_unstable_by_key(|(order, _)| *order);
    let size_bytes = slices.iter().map(Bytes::len).sum();
    let mut source = SourceBuilder::new(size_bytes, config.flush_file_size_bytes);
    let (mut keys, mut changes, mut checksum_sum) = (KeyFileBuilder::default(), Vec::new(), 0u64);
    let mut timers: Vec<(SortKey, Entry<'_>)> = Vec::new();
    for group in transactions.chunk_by(|a, b| a.0.0 == b.0.0) {
        for &(order, view) in group {
            let (source_index, transaction) =
                source.add_transactions(order, view.as_bytes(), run, sink);
            let (tenant, txid) = (view.get_tenant(), view.get_txid());
            checksum_sum = checksum_sum.wrapping_add(view.get_checksum());
            run.first_commit_time = run.first_commit_time.min(view.get_commit_time());
            let create_entry = |value| {
                let value = locate_value(value, view, transaction, config);
                Entry { sort_key: &[], txid, source_index, transaction, value }
            };
            let entries = view.iterate_changes();
            changes
                .extend(entries.map(|change| ((tenant, change.key), create_entry(change.value))));
            if view.has_timers() {
                timers.extend(iterate_timers(view).map(|(key, value)| (key, create_entry(value))));
            }
        }
        changes.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(b.1.txid.cmp(&a.1.txid)));
        timers.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(b.1.txid.cmp(&a.1.txid)));
        let mut timers = timers.drain(..).peekable();
        let mut add_entry = |sort_key: &SortKey, entry: Entry<'_>| {
            keys.add_entry(&Entry { sort_key, ..entry }, config, run, sink)
        };
        for ((tenant, key), entry) in changes.drain(..) {
            let sort_key = SortKey::new(tenant, key);
            while let Some((timer_key, timer)) = timers.next_if(|(key, _)| *key < sort_key) {
                add_entry(&timer_key, timer);
            }
            add_entry(&sort_key, entry);
        }
        timers.for_each(|(timer_key, timer)| add_entry(&timer_key, timer));
    }
    source.finish_file(run, sink);
    keys.finish_file(run, sink);
    checksum_sum
}

fn locate_value<'a>(
    value: Option<&'a [u8]>,
    view: TransactionView<'_>,
    transaction: Extent,
    config: &IndexConfig,
) -> ValueLocation<'a> {
    match value {
        None => ValueLocation::Deleted,
        Some(value) if value.len() <= config.inline_value_bytes => ValueLocation::Inline(value),
        Some(value) => {
            let offset = transaction.offset
                + (value.as_ptr().addr() - view.as_bytes().as_ptr().addr()) as u32;
            ValueLocation::Source {
                extent: Extent { offset, length: value.len() as u32 },
                checksum: compute_value_checksum(value),
            }
        }
    }
}

/// Turns transactions, which arrive in (tenant hash, txid) order, into source files.
#[derive(Default)]
pub(crate) struct SourceBuilder {
    bytes: Vec<u8>,
    chunks: Vec<SourceChunk>,
    /// The bytes that are still to be added, which saves growing a file's buffer.
    remaining_bytes: usize,
    file_size_bytes: usize,
}

impl SourceBuilder {
    pub fn new(total_size_bytes: usize, file_size_bytes: usize) -> Self {
        Self { remaining_bytes: total_size_bytes, file_size_bytes, ..Self::default() }
    }

    /// Adds transactions of one tenant hash, and returns the index of their file and their extent.
    pub fn add_transactions(
        &mut self,
        (tenant_hash, last_txid): (TenantHash, Txid),
        bytes: &[u8],
        run: &mut RunMeta,
        sink: &mut FileSink,
    ) -> (u32, Extent) {
        if self.bytes.is_empty() {
            self.bytes.reserve(self.remaining_bytes.min(self.file_size_bytes) + SOURCE_CHUNK_BYTES);
        }
        let extent = Extent { offset: self.bytes.len() as u32, length: bytes.len() as u32 };
        let has_capacity = |chunk: &&mut SourceChunk| {
            chunk.tenant_hash == tenant_hash && (chunk.extent.length as usize) < SOURCE_CHUNK_BYTES
        };
        if let Some(chunk) = self.chunks.last_mut().filter(has_capacity) {
            (chunk.last_txid, chunk.extent.length) =
                (last_txid, chunk.extent.length + extent.length);
        } else {
            self.finish_chunk();
            self.chunks.push(SourceChunk { tenant_hash, last_txid, extent, checksum: 0 });
        }
        self.bytes.extend_from_slice(bytes);
        self.remaining_bytes = self.remaining_bytes.saturating_sub(bytes.len());
        let source_index = run.sources.len() as u32;
        if self.bytes.len() >= self.file_size_bytes {
            self.finish_file(run, sink);
        }
        (source_index, extent)
    }

    fn finish_chunk(&mut self) {
        if let Some(chunk) = self.chunks.last_mut() {
            chunk.checksum = compute_value_checksum(&self.bytes[chunk.extent.offset as usize..]);
        }
    }

    /// Ends the current file, if it has a transaction.
    pub fn finish_file(&mut self, run: &mut RunMeta, sink: &mut FileSink) {
        self.finish_chunk();
        let (bytes, chunks) = (std::mem::take(&mut self.bytes), std::mem::take(&mut self.chunks));
        let (Some(first), Some(last)) = (chunks.first(), chunks.last()) else { return };
        let tenants = HashRange { first: first.tenant_hash, last: last.tenant_hash };
        let object = sink.add_file(SOURCE_FILE_KIND, bytes, |name| {
            SourceDirectory { object_name: name.into(), chunks }.encode()
        });
        run.sources.push(SourceMeta { object, tenants, through_txid: run.through_txid });
    }
}
