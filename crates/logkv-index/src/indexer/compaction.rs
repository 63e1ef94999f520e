//! Merges, images and state runs. Each streams its inputs, so its memory does not depend on their size.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use logkv_protocol::limits::MAX_VALUE_BYTES;
use logkv_protocol::{HashRange, TenantHash, Txid};
use logkv_runtime::Task;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketError, Priority};

use super::delta_values::DeltaValues;
use super::live_size::RowSampler;
use super::median::MedianFinder;
use super::state_planner::get_file_size;
use super::{CompactedSizes, LayerWriter};
use crate::layer::{
    Entry, EntryMerger, Extent, ExtentRead, FileSink, KeyFileBuilder, NewFile, Run, SourceBuilder,
    StateFileBuilder, StoredValue, ValueLocation, compute_value_checksum, gather_extents,
    parse_tenant_hash, read_extents,
};
use crate::manifest::{RunMeta, STATE_RUN_KIND, SourceMeta};
use crate::read::add_liveness;

const PRIORITY: Priority = Priority::Background;
/// The uploads in flight. Within these limits, there are as many as fit in [`UPLOAD_WINDOW_BYTES`].
const UPLOAD_COUNT_LIMITS: (usize, usize) = (4, 12);
const UPLOAD_WINDOW_BYTES: usize = 96 << 20;
/// How long the older runs may be read for the ranges that one key file shadows.
const SHADOW_SEARCH_TIMEOUT: Duration = Duration::from_secs(10);
/// The values or chunks that are read together, which lets neighbors share a request.
const READ_BATCH_BYTES: usize = 2 << 20;

/// Where the bytes of an input source are in the output, from `old_offset` up to the next move.
#[derive(Clone, Copy, Default)]
struct Move {
    old_offset: u32,
    source_index: u32,
    new_offset: u32,
}

/// Points `entry` at the output's sources. `moves` are those of its source, in offset order.
fn relocate_entry<'a>(mut entry: Entry<'a>, moves: &[Move]) -> Option<Entry<'a>> {
    let count = moves.partition_point(|item| item.old_offset <= entry.transaction.offset);
    let Move { old_offset, source_index, new_offset } = *moves[..count].last()?;
    let shift = |extent: &mut Extent| {
        extent.offset = extent.offset.wrapping_sub(old_offset).wrapping_add(new_offset)
    };
    entry.source_index = source_index;
    shift(&mut entry.transaction);
    if let ValueLocation::Source { extent, .. } = &mut entry.value {
        shift(extent);
    }
    Some(entry)
}

/// The value file that an image is filling.
#[derive(Default)]
struct ValueFile {
    bytes: Vec<u8>,
    tenants: Option<HashRange>,
}

/// Entries whose values are read together.
#[derive(Default)]
struct EntryBatch<'a> {
    encoded_entries: Vec<u8>,
    entry_ends: Vec<usize>,
    /// One for each entry whose value is in a source.
    reads: Vec<ExtentRead<'a>>,
    read_size_bytes: usize,
}

/// One compaction's output.
pub(super) struct Compaction {
    writer: LayerWriter,
    sink: FileSink,
    /// Whether the output will be part of the current state. History is not added to the cache.
    is_current: bool,
    keys: KeyFileBuilder,
    values: ValueFile,
    /// Takes the place of `keys` and `values` in a state run.
    rows: Option<(StateFileBuilder, RowSampler)>,
    output: RunMeta,
    /// The window that ends where a delta or an overlay starts. Empty for an image or a base.
    older_runs: Vec<Arc<RunMeta>>,
    uploads: FuturesUnordered<Task>,
}

impl Compaction {
    /// `writer` has a scope of its own, and `name_prefix` is a result of [`LayerWriter::create_name`].
    pub fn new(writer: &LayerWriter, name_prefix: String, is_current: bool) -> Self {
        let (keys, values, output, older_runs, uploads) = Default::default();
        let sink = FileSink::new(name_prefix);
        Self {
            writer: writer.clone(),
            sink,
            is_current,
            keys,
            values,
            rows: None,
            output,
            older_runs,
            uploads,
        }
    }

    /// Makes the output record what it shadows of `older_runs`.
    pub fn with_older_runs(self, older_runs: Vec<Arc<RunMeta>>) -> Self {
        Self { older_runs, ..self }
    }

    /// Merges neighboring deltas into one.
    pub async fn merge_deltas(
        mut self,
        deltas: Vec<Arc<RunMeta>>,
        rewrites_sources: bool,
    ) -> Result<Arc<RunMeta>, BucketError> {
        self.output = RunMeta {
            after_txid: deltas[0].after_txid,
            through_txid: deltas[deltas.len() - 1].through_txid,
            first_commit_time: deltas[0].first_commit_time,
            flush_count: deltas.iter().map(|delta| delta.flush_count).sum(),
            ..RunMeta::default()
        };
        let outcome = self.merge_entries(&self.open_runs(&deltas), rewrites_sources).await;
        let is_large =
            self.output.get_file_count() > self.writer.context.config.max_inline_file_count;
        self.finish_output(outcome, is_large.then_some("run")).await
    }

    /// Builds the state at the end of `runs`, which are an image and the deltas that follow it. Also returns
    /// the hash that divides it evenly.
    pub async fn build_image(
        mut self,
        runs: Vec<Arc<RunMeta>>,
    ) -> Result<(Arc<RunMeta>, Option<TenantHash>), BucketError> {
        let context = self.writer.context.clone();
        let _permit = context.image_permits.acquire().await;
        self.output.through_txid = runs[runs.len() - 1].through_txid;
        let mut median = MedianFinder::default();
        let observe_row = |hash, size_bytes| median.add_entry(hash, size_bytes);
        let outcome = self.copy_newest_entries(&self.open_runs(&runs), observe_row).await;
        Ok((self.finish_output(outcome, Some("snapshot")).await?, median.find_median_hash()))
    }

    /// Builds the state run that replaces `runs`, which are consecutive in the current state.
    pub async fn build_state_run(
        mut self,
        runs: Vec<Arc<RunMeta>>,
    ) -> Result<Arc<RunMeta>, BucketError> {
        self.output.after_txid = runs[0].after_txid;
        self.output.through_txid = runs[runs.len() - 1].through_txid;
        let size_bytes = runs.iter().map(|run| run.get_size(self.writer.range)).sum();
        let (config, is_base) = (&self.writer.context.config, runs[0].after_txid == Txid::ZERO);
        self.rows = Some((
            StateFileBuilder::new(config, get_file_size(size_bytes, config), is_base),
            RowSampler::default(),
        ));
        let outcome = self.copy_newest_entries(&self.open_runs(&runs), |_, _| {}).await;
        self.finish_output(outcome, Some(STATE_RUN_KIND)).await
    }

    fn open_runs(&self, runs: &[Arc<RunMeta>]) -> Vec<Run> {
        runs.iter().map(|meta| Run::open(&self.writer.context, meta)).collect()
    }

    async fn merge_entries(
        &mut self,
        runs: &[Run],
        rewrites_sources: bool,
    ) -> Result<(), BucketError> {
        let moves =
            if rewrites_sources { self.copy_sources(runs).await? } else { self.keep_sources(runs) };
        let mut merger = EntryMerger::open(runs, self.writer.range).await?;
        while let Some((run_index, entry)) = merger.next_entry().await? {
            let moves = moves[run_index].get(entry.source_index as usize);
            let entry = moves.and_then(|moves| relocate_entry(entry, moves));
            let entry = entry.ok_or_else(|| {
                runs[run_index].meta.describe_corruption("an entry is outside its run's sources")
            })?;
            self.add_entry(&entry).await;
        }
        self.keys.finish_file(&mut self.output, &mut self.sink);
        Ok(())
    }

    /// Lists the shard's part of the inputs' sources in the output. Returns the moves by run and source.
    fn keep_sources(&mut self, runs: &[Run]) -> Vec<Vec<Vec<Move>>> {
        let mut keep_source = |source: &SourceMeta| {
            let source_index = self.output.sources.len() as u32;
            if !source.tenants.overlaps(self.writer.range) {
                return Vec::new();
            }
            self.output.sources.push(source.clone());
            vec![Move { source_index, ..Move::default() }]
        };
        runs.iter().map(|run| run.meta.sources.iter().map(&mut keep_source).collect()).collect()
    }

    /// Copies the inputs' chunks into (tenant hash, txid) order. Returns the moves by run and source.
    async fn copy_sources(&mut self, runs: &[Run]) -> Result<Vec<Vec<Vec<Move>>>, BucketError> {
        let (mut chunks, mut moves) = (Vec::new(), Vec::new());
        for (run_index, run) in runs.iter().enumerate() {
            let loads: Vec<_> = run
                .sources
                .iter()
                .map(|source| source.load_chunks(self.writer.range, PRIORITY))
                .collect();
            for (source_index, directory) in try_join_all(loads).await?.into_iter().enumerate() {
                chunks.extend(directory.into_iter().map(|chunk| (chunk, run_index, source_index)));
            }
            moves.push(vec![Vec::new(); run.sources.len()]);
        }
        chunks.sort_unstable_by_key(|(chunk, ..)| (chunk.tenant_hash, chunk.last_txid));
        let size_bytes: usize = chunks.iter().map(|(chunk, ..)| chunk.extent.length as usize).sum();
        let mut builder =
            SourceBuilder::new(size_bytes, self.writer.context.config.file_size_bytes);
        let mut remaining = &chunks[..];
        while !remaining.is_empty() {
            let (mut reads, mut batch_bytes) = (Vec::new(), 0);
            while let Some((chunk, run_index, source_index)) =
                remaining.get(reads.len()).filter(|_| batch_bytes < 4 * READ_BATCH_BYTES)
            {
                reads.push(runs[*run_index].sources[*source_index].locate_chunk(chunk));
                batch_bytes += chunk.extent.length as usize;
            }
            let batch = remaining.split_off(..reads.len()).unwrap_or_default();
            for (bytes, (chunk, run_index, old_index)) in
                read_extents(reads, PRIORITY).await?.into_iter().zip(batch)
            {
                let order = (chunk.tenant_hash, chunk.last_txid);
                let (source_index, extent) =
                    builder.add_transactions(order, &bytes, &mut self.output, &mut self.sink);
                moves[*run_index][*old_index].push(Move {
                    old_offset: chunk.extent.offset,
                    source_index,
                    new_offset: extent.offset,
                });
            }
            self.start_uploads().await;
            tokio::task::yield_now().await;
        }
        builder.finish_file(&mut self.output, &mut self.sink);
        Ok(moves)
    }

    /// Copies the newest version of each key, and passes its tenant and size to `observe_row`. Only an overlay
    /// keeps deletes.
    async fn copy_newest_entries(
        &mut self,
        runs: &[Run],
        mut observe_row: impl FnMut(TenantHash, usize),
    ) -> Result<(), BucketError> {
        let (range, keeps_deletes) = (self.writer.range, self.output.after_txid > Txid::ZERO);
        // An image has deltas among its inputs only while they are mostly in memory.
        let is_gathered = |run: &Run| self.rows.is_some() && run.meta.flush_count > 0;
        let first_gathered_index = runs.partition_point(|run| !is_gathered(run));
        let mut delta_values = DeltaValues::open(&runs[first_gathered_index..], range).await?;
        let mut merger = EntryMerger::open(runs, range).await?;
        let mut batch = EntryBatch::default();
        let mut sizes = (!keeps_deletes).then(|| CompactedSizes::new(self.output.through_txid));
        while let Some((run_index, entry)) = merger.next_newest_entry(keeps_deletes).await? {
            let value_bytes = match entry.value {
                ValueLocation::Deleted => 0,
                ValueLocation::Inline(value) => value.len(),
                ValueLocation::Source { extent, .. } => extent.length as usize,
            };
            observe_row(parse_tenant_hash(entry.sort_key), entry.sort_key.len() + value_bytes);
            sizes.iter_mut().for_each(|sizes| sizes.add_row(entry.sort_key, value_bytes));
            let mut gathered_value = None;
            if let ValueLocation::Source { .. } = entry.value
                && let Some(StoredValue::InSource(read)) = runs[run_index].locate_value(&entry)?
            {
                if run_index >= first_gathered_index {
                    gathered_value = Some(delta_values.take_value(read).await?);
                } else {
                    batch.reads.push(read);
                    batch.read_size_bytes += value_bytes;
                }
            }
            let value = gathered_value.as_deref().map_or(entry.value, ValueLocation::Inline);
            Entry { value, ..entry }.encode(&mut batch.encoded_entries);
            batch.entry_ends.push(batch.encoded_entries.len());
            if batch.encoded_entries.len() + batch.read_size_bytes >= READ_BATCH_BYTES {
                self.add_batch(std::mem::take(&mut batch)).await?;
            }
        }
        self.add_batch(batch).await?;
        if sizes.is_some() {
            *self.writer.compacted_sizes.lock() = sizes;
        }
        if let Some((rows, _)) = &mut self.rows {
            rows.finish_file(&mut self.output, &mut self.sink);
        }
        self.keys.finish_file(&mut self.output, &mut self.sink);
        self.finish_value_file();
        Ok(())
    }

    async fn add_batch(&mut self, batch: EntryBatch<'_>) -> Result<(), BucketError> {
        let inline_value_bytes = self.writer.context.config.inline_value_bytes;
        let values = gather_extents(batch.reads).await?;
        let (mut values, mut start) = (values.iter(), 0);
        for end in batch.entry_ends {
            let bytes = &batch.encoded_entries[std::mem::replace(&mut start, end)..end];
            let entry = Entry::decode(bytes).expect("an encoded entry must decode");
            let source_index = self.output.sources.len() as u32;
            let value = match entry.value {
                ValueLocation::Deleted => None,
                ValueLocation::Inline(value) => Some((value, None)),
                ValueLocation::Source { checksum, .. } => Some((
                    &values.next().expect("each source value must have a read")[..],
                    Some(checksum),
                )),
            };
            if let Some((rows, sampler)) = &mut self.rows {
                let value = value.map(|(value, _)| value);
                sampler.add_row(entry.sort_key, value);
                rows.add_row((entry.sort_key, entry.txid), value, &mut self.output, &mut self.sink);
                self.start_uploads().await;
                continue;
            }
            let value = match value {
                None => ValueLocation::Deleted,
                Some((value, _)) if value.len() <= inline_value_bytes => {
                    ValueLocation::Inline(value)
                }
                Some((value, checksum)) => ValueLocation::Source {
                    extent: self.add_value(parse_tenant_hash(entry.sort_key), value),
                    checksum: checksum.unwrap_or_else(|| compute_value_checksum(value)),
                },
            };
            self.add_entry(&Entry { source_index, transaction: Extent::default(), value, ..entry })
                .await;
        }
        Ok(())
    }

    fn add_value(&mut self, hash: TenantHash, value: &[u8]) -> Extent {
        let file_size_bytes = self.writer.context.config.file_size_bytes;
        let ValueFile { bytes, tenants } = &mut self.values;
        let extent = Extent { offset: bytes.len() as u32, length: value.len() as u32 };
        if bytes.len() >= READ_BATCH_BYTES {
            bytes.reserve_exact(file_size_bytes + MAX_VALUE_BYTES - bytes.len());
        }
        bytes.extend_from_slice(value);
        tenants.get_or_insert(HashRange { first: hash, last: hash }).last = hash;
        if bytes.len() >= file_size_bytes {
            self.finish_value_file();
        }
        extent
    }

    fn finish_value_file(&mut self) {
        if let ValueFile { bytes, tenants: Some(tenants) } = std::mem::take(&mut self.values) {
            let object = self.sink.add_file("values", bytes, |_| Vec::new());
            let through_txid = self.output.through_txid;
            self.output.sources.push(SourceMeta { object, tenants, through_txid });
        }
    }

    async fn add_entry(&mut self, entry: &Entry<'_>) {
        self.keys.add_entry(entry, &self.writer.context.config, &mut self.output, &mut self.sink);
        self.start_uploads().await;
    }

    async fn start_uploads(&mut self) {
        if !self.sink.files.is_empty() && !self.older_runs.is_empty() {
            let (context, output) =
                (&self.writer.context, (&mut self.sink.files[..], &mut self.output));
            Box::pin(add_liveness(context, output, &self.older_runs, SHADOW_SEARCH_TIMEOUT)).await;
        }
        while let Some(file) = self.sink.files.pop() {
            let upload_count = UPLOAD_WINDOW_BYTES / file.bytes.len().max(1);
            while self.uploads.len()
                >= upload_count.clamp(UPLOAD_COUNT_LIMITS.0, UPLOAD_COUNT_LIMITS.1)
            {
                self.uploads.next().await;
            }
            let (writer, is_current) = (self.writer.clone(), self.is_current);
            let upload = async move {
                match is_current {
                    true => writer.upload_file(file, PRIORITY).await,
                    false => writer.upload_uncached(file, PRIORITY).await,
                }
            };
            self.uploads.push(self.writer.context.environment.spawn_task(upload));
        }
    }

    /// Completes the uploads, with a description of the run if it has a `description_kind`. After a
    /// failure it deletes them instead, which is safe because no commit has named them.
    async fn finish_output(
        mut self,
        outcome: Result<(), BucketError>,
        description_kind: Option<&str>,
    ) -> Result<Arc<RunMeta>, BucketError> {
        self.start_uploads().await;
        self.output.description_name =
            description_kind.map(|kind| self.sink.get_description_name(kind));
        if let Some(name) = self.output.description_name.clone().filter(|_| outcome.is_ok()) {
            let mut bytes = self.output.encode();
            bytes.extend(self.rows.iter().flat_map(|(_, sampler)| sampler.encode_samples()));
            self.writer.upload_uncached(NewFile { name, bytes: bytes.into() }, PRIORITY).await;
        }
        while self.uploads.next().await.is_some() {}
        if outcome.is_err() {
            self.writer.delete_uploads().await;
        }
        outcome.map(|()| Arc::new(self.output))
    }
}
