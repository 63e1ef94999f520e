//! Building the files of a run in memory.

use bytes::Bytes;
use logkv_log::record::TransactionView;
use logkv_protocol::{HashRange, TenantHash, Txid};
use logkv_storage::envelope::Stored;
use xxhash_rust::xxh3::xxh3_64;

use super::block::BlockBuilder;
use super::entry::{Entry, Extent, SortKey, ValueLocation, compute_value_checksum, parse_sort_key};
use super::filter::Filter;
use super::key_file::{BlockMeta, KeyFileIndex};
use super::run::{SourceChunk, SourceDirectory};
use crate::IndexConfig;
use crate::manifest::{KeyFileMeta, ObjectMeta, RunMeta, SourceMeta};

/// The unit in which a replay reads a tenant's transactions.
const SOURCE_CHUNK_BYTES: usize = 256 << 10;

/// A file that is built and not yet uploaded.
pub(crate) struct NewFile {
    pub name: String,
    pub bytes: Bytes,
}

/// Names and collects the files of one flush or compaction.
pub(crate) struct FileSink {
    name_prefix: String,
    file_count: u64,
    pub files: Vec<NewFile>,
}

impl FileSink {
    pub fn new(name_prefix: String) -> Self {
        Self { name_prefix, file_count: 0, files: Vec::new() }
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
            self.first_tenant_hash = parse_sort_key(entry.sort_key).0.hash;
        }
        if self.entry_count == 0 || *self.last_key != *entry.sort_key {
            self.key_hashes.push(xxh3_64(entry.sort_key));
            self.last_key.assign(entry.sort_key);
        }
        (self.last_txid, self.entry_count) = (entry.txid, self.entry_count + 1);
        run.digest = run.digest.wrapping_add(entry.compute_digest());
        self.block.add_entry(entry);
        if self.block.get_size() >= config.block_size_bytes {
            self.finish_block();
        }
        if self.entry_count >= config.key_file_entry_count
            || self.bytes.len() + self.last_keys.len() * 16 >= config.file_size_bytes
        {
            self.finish_file(run, sink);
        }
    }

    fn finish_block(&mut self) {
        let (compressed, key_start) = (self.block.finish(), self.last_keys.len() as u32);
        self.last_keys.extend_from_slice(&self.last_key);
        self.blocks.push(BlockMeta {
            last_tenant_hash: parse_sort_key(&self.last_key).0.hash.0,
            last_key: (key_start, self.last_keys.len() as u32),
            last_txid: self.last_txid,
            offset: self.bytes.len() as u32,
            length: compressed.len() as u32,
            checksum: xxh3_64(&compressed),
        });
        self.bytes.extend(compressed);
    }

    /// Ends the current file, if it has an entry.
    pub fn finish_file(&mut self, run: &mut RunMeta, sink: &mut FileSink) {
        if self.block.get_size() > 0 {
            self.finish_block();
        }
        let Self {
            bytes,
            blocks,
            last_keys,
            key_hashes,
            entry_count,
            first_tenant_hash,
            last_key,
            last_txid,
            ..
        } = std::mem::take(self);
        if entry_count == 0 {
            return;
        }
        let object = sink.add_file("keys", bytes, |name| {
            let (filter, pinned_blocks) = (Filter::build(&key_hashes), Box::default());
            KeyFileIndex {
                object_name: name.into(),
                blocks,
                last_keys: last_keys.into(),
                filter,
                pinned_blocks,
            }
            .encode()
        });
        run.key_files.push(KeyFileMeta {
            object,
            tenants: HashRange { first: first_tenant_hash, last: parse_sort_key(&last_key).0.hash },
            last_entry: (Bytes::copy_from_slice(&last_key), last_txid),
            entry_count: entry_count as u64,
        });
    }
}

/// Adds the files of `transactions` to `run`, whose txid range is set.
pub(crate) fn build_delta(
    transactions: Vec<TransactionView<'_>>,
    file_size_bytes: usize,
    config: &IndexConfig,
    run: &mut RunMeta,
    sink: &mut FileSink,
) {
    let mut transactions: Vec<_> = transactions
        .into_iter()
        .map(|view| ((view.get_tenant_hash(), view.get_txid()), view))
        .collect();
    run.first_commit_time =
        transactions.iter().map(|(_, view)| view.get_commit_time()).min().unwrap_or_default();
    transactions.sort_unstable_by_key(|(order, _)| *order);
    let (mut source, mut keys) = (SourceBuilder::default(), KeyFileBuilder::default());
    let mut remaining_bytes: usize =
        transactions.iter().map(|(_, view)| view.as_bytes().len()).sum();
    let mut changes = Vec::new();
    for group in transactions.chunk_by(|a, b| a.0.0 == b.0.0) {
        for (_, view) in group {
            if source.bytes.is_empty() {
                source.bytes.reserve(remaining_bytes.min(file_size_bytes) + SOURCE_CHUNK_BYTES);
            }
            let (source_index, transaction) =
                (run.sources.len() as u32, source.add_transaction(*view));
            let tenant = view.get_tenant();
            changes.extend(view.iterate_changes().map(|change| {
                let value = locate_value(change.value, *view, transaction, config);
                (
                    (tenant, change.key),
                    Entry {
                        sort_key: &[],
                        txid: view.get_txid(),
                        source_index,
                        transaction,
                        value,
                    },
                )
            }));
            remaining_bytes -= view.as_bytes().len();
            if source.bytes.len() >= file_size_bytes {
                source.finish_file(run, sink);
            }
        }
        changes.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(b.1.txid.cmp(&a.1.txid)));
        for ((tenant, key), entry) in changes.drain(..) {
            keys.add_entry(
                &Entry { sort_key: &SortKey::new(tenant, key), ..entry },
                config,
                run,
                sink,
            );
        }
    }
    source.finish_file(run, sink);
    keys.finish_file(run, sink);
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

#[derive(Default)]
struct SourceBuilder {
    bytes: Vec<u8>,
    chunks: Vec<SourceChunk>,
}

impl SourceBuilder {
    fn add_transaction(&mut self, view: TransactionView<'_>) -> Extent {
        let (tenant_hash, txid) = (view.get_tenant_hash(), view.get_txid());
        let extent =
            Extent { offset: self.bytes.len() as u32, length: view.as_bytes().len() as u32 };
        match self.chunks.last_mut() {
            Some(chunk)
                if chunk.tenant_hash == tenant_hash
                    && (chunk.length as usize) < SOURCE_CHUNK_BYTES =>
            {
                (chunk.last_txid, chunk.length) =
                    (chunk.last_txid.max(txid), chunk.length + extent.length);
            }
            _ => {
                self.finish_chunk();
                self.chunks.push(SourceChunk {
                    tenant_hash,
                    last_txid: txid,
                    offset: extent.offset,
                    length: extent.length,
                    checksum: 0,
                });
            }
        }
        self.bytes.extend_from_slice(view.as_bytes());
        extent
    }

    fn finish_chunk(&mut self) {
        if let Some(chunk) = self.chunks.last_mut() {
            chunk.checksum = compute_value_checksum(&self.bytes[chunk.offset as usize..]);
        }
    }

    fn finish_file(&mut self, run: &mut RunMeta, sink: &mut FileSink) {
        self.finish_chunk();
        let Self { bytes, chunks } = std::mem::take(self);
        let (Some(first), Some(last)) = (chunks.first(), chunks.last()) else { return };
        let tenants = HashRange { first: first.tenant_hash, last: last.tenant_hash };
        let object = sink.add_file("transactions", bytes, |name| {
            SourceDirectory { object_name: name.into(), chunks }.encode()
        });
        run.sources.push(SourceMeta { object, tenants, through_txid: run.through_txid });
    }
}
