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
use super::range_plan::RangePlan;
use super::{CompactedSizes, LayerWriter};
use crate::layer::{
    Entry, EntryMerger, Extent, ExtentRead, FileSink, KeyFileBuilder, KeyRange, NewFile, Run,
    SourceBuilder, StateFileBuilder, StoredValue, ValueLocation, compute_value_checksum,
    gather_extents, parse_tenant_hash, read_extents,
};
use crate::manifest::{RunMeta, SourceMeta};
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
    /// Its index among the image's sources and its tenants, unless it is empty.
    source: Option<(usize, HashRange)>,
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

/// What one key range adds to an image or a state run.
pub(super) struct RangeOutput {
    pub run: RunMeta,
    pub sampler: RowSampler,
    pub sizes: CompactedSizes,
    /// The wrapping sum of the digests of the entries that were read from each input.
    pub input_digests: Vec<u64>,
}

/// The output of one compaction, or of one of its key ranges.
pub(super) struct Compaction {
    pub writer: LayerWriter,
    sink: FileSink,
    /// Whether the output will be part of the current state. History is not added to the cache.
    is_current: bool,
    keys: KeyFileBuilder,
    values: ValueFile,
    /// Takes the place of `keys` and `values` in a state run.
    rows: Option<StateFileBuilder>,
    /// Follows the description of a state run.
    pub sampler: Option<RowSampler>,
    pub output: RunMeta,
    /// The window that ends where a delta or an overlay starts. Empty for an image or a base.
    pub older_runs: Vec<Arc<RunMeta>>,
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
            sampler: None,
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

    /// Returns the compaction of the key range with `range_index`.
    pub fn start_range(&self, range_index: usize) -> Self {
        let RunMeta { after_txid, through_txid, .. } = self.output;
        Self {
            sink: self.sink.start_range(range_index),
            output: RunMeta { after_txid, through_txid, ..RunMeta::default() },
            older_runs: self.older_runs.clone(),
            ..Self::new(&self.writer, String::new(), self.is_current)
        }
    }

    /// Builds and uploads the files with `keys`, which are one range of `plan`.
    pub async fn copy_range(
        mut self,
        plan: &RangePlan,
        keys: &KeyRange,
    ) -> Result<RangeOutput, BucketError> {
        let (config, is_base) = (&self.writer.context.config, self.output.after_txid == Txid::ZERO);
        self.rows = (plan.state_file_size_bytes)
            .map(|size_bytes| StateFileBuilder::new(config, size_bytes, is_base));
        let outcome = self.copy_newest_entries(plan, keys).await;
        self.start_uploads().await;
        while self.uploads.next().await.is_some() {}
        outcome.map(|output| RangeOutput { run: self.output, ..output })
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

    /// Copies the newest version of each of `keys`. Only an overlay keeps deletes. The result lacks its run, whose
    /// uploads still change it.
    async fn copy_newest_entries(
        &mut self,
        plan: &RangePlan,
        keys: &KeyRange,
    ) -> Result<RangeOutput, BucketError> {
        let (runs, range) = (&plan.inputs[..], self.writer.range);
        let keeps_deletes = self.output.after_txid > Txid::ZERO;
        // An image has deltas among its inputs only while they are mostly in memory.
        let is_gathered = |run: &Run| self.rows.is_some() && run.meta.flush_count > 0;
        let first_gathered_index = runs.partition_point(|run| !is_gathered(run));
        let max_entry_count = self.writer.context.config.key_file_entry_count;
        let mut unchanged_files = plan.list_unchanged_files(keys, max_entry_count).await?;
        let deleted_tenant = plan.find_deleted_tenant(keys).await?;
        let mut delta_values =
            DeltaValues::open(&runs[first_gathered_index..], range, keys).await?;
        let mut merger = EntryMerger::open_key_range(runs, range, keys, deleted_tenant).await?;
        let (mut batch, mut sampler, mut unchanged_count) =
            (EntryBatch::default(), RowSampler::default(), 0);
        let mut sizes = CompactedSizes::new(self.output.through_txid);
        while let Some((run_index, entry)) = merger.next_newest_entry(keeps_deletes).await? {
            let value_bytes = match entry.value {
                ValueLocation::Deleted => 0,
                ValueLocation::Inline(value) => value.len(),
                ValueLocation::Source { extent, .. } => extent.length as usize,
            };
            sampler.add_row(entry.sort_key, (!entry.is_deleted()).then_some(value_bytes));
            sizes.add_row(entry.sort_key, value_bytes);
            if plan.is_committed(entry.sort_key) {
                continue;
            }
            if let Some((file_keys, file)) = unchanged_files.front()
                && !file_keys.starts_after(entry.sort_key)
                && !file_keys.ends_before(entry.sort_key)
            {
                if unchanged_count == 0 {
                    self.add_batch(std::mem::take(&mut batch), plan).await?;
                    self.finish_files(plan);
                    self.output.key_files.push(file.clone());
                }
                self.output.digest = self.output.digest.wrapping_add(entry.compute_digest());
                unchanged_count += 1;
                if unchanged_count == file.entry_count {
                    unchanged_files.pop_front();
                    unchanged_count = 0;
                }
                continue;
            }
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
                self.add_batch(std::mem::take(&mut batch), plan).await?;
            }
        }
        if let Some((_, file)) = unchanged_files.front() {
            let cause = format!("it has {unchanged_count} rows; expected {}", file.entry_count);
            return Err(BucketError::corrupt(&file.object.name, cause));
        }
        self.add_batch(batch, plan).await?;
        self.finish_files(plan);
        Ok(RangeOutput { run: RunMeta::default(), sampler, sizes, input_digests: merger.digests })
    }

    fn finish_files(&mut self, plan: &RangePlan) {
        if let Some(rows) = &mut self.rows {
            rows.finish_file(&mut self.output, &mut self.sink);
        }
        self.keys.finish_file(&mut self.output, &mut self.sink);
        self.finish_value_file(plan);
    }

    async fn add_batch(
        &mut self,
        batch: EntryBatch<'_>,
        plan: &RangePlan,
    ) -> Result<(), BucketError> {
        let inline_value_bytes = self.writer.context.config.inline_value_bytes;
        let values = gather_extents(batch.reads).await?;
        let (mut values, mut start) = (values.iter(), 0);
        for end in batch.entry_ends {
            let bytes = &batch.encoded_entries[std::mem::replace(&mut start, end)..end];
            let entry = Entry::decode(bytes).expect("an encoded entry must decode");
            let value = match entry.value {
                ValueLocation::Deleted => None,
                ValueLocation::Inline(value) => Some((value, None)),
                ValueLocation::Source { checksum, .. } => Some((
                    &values.next().expect("each source value must have a read")[..],
                    Some(checksum),
                )),
            };
            if let Some(rows) = &mut self.rows {
                let value = value.map(|(value, _)| value);
                rows.add_row((entry.sort_key, entry.txid), value, &mut self.output, &mut self.sink);
                self.start_uploads().await;
                continue;
            }
            let (source_index, value) = match value {
                None => (0, ValueLocation::Deleted),
                Some((value, _)) if value.len() <= inline_value_bytes => {
                    (0, ValueLocation::Inline(value))
                }
                Some((value, checksum)) => {
                    let (source_index, extent) =
                        self.add_value(parse_tenant_hash(entry.sort_key), value, plan);
                    let checksum = checksum.unwrap_or_else(|| compute_value_checksum(value));
                    (source_index, ValueLocation::Source { extent, checksum })
                }
            };
            self.add_entry(&Entry { source_index, transaction: Extent::default(), value, ..entry })
                .await;
        }
        Ok(())
    }

    /// Returns the index of the value's file among the image's sources, and its extent.
    fn add_value(&mut self, hash: TenantHash, value: &[u8], plan: &RangePlan) -> (u32, Extent) {
        let file_size_bytes = self.writer.context.config.file_size_bytes;
        let ValueFile { bytes, source } = &mut self.values;
        let extent = Extent { offset: bytes.len() as u32, length: value.len() as u32 };
        if bytes.len() >= READ_BATCH_BYTES {
            bytes.reserve_exact(file_size_bytes + MAX_VALUE_BYTES - bytes.len());
        }
        bytes.extend_from_slice(value);
        let (source_index, tenants) = source.get_or_insert_with(|| {
            let mut files = plan.value_files.lock();
            files.push(None);
            (files.len() - 1, HashRange { first: hash, last: hash })
        });
        tenants.last = hash;
        let source_index = *source_index as u32;
        if bytes.len() >= file_size_bytes {
            self.finish_value_file(plan);
        }
        (source_index, extent)
    }

    fn finish_value_file(&mut self, plan: &RangePlan) {
        if let ValueFile { bytes, source: Some((index, tenants)) } =
            std::mem::take(&mut self.values)
        {
            let object = self.sink.add_file("values", bytes, |_| Vec::new());
            let through_txid = self.output.through_txid;
            plan.value_files.lock()[index] = Some(SourceMeta { object, tenants, through_txid });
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
    pub async fn finish_output(
        mut self,
        outcome: Result<(), BucketError>,
        description_kind: Option<&str>,
    ) -> Result<Arc<RunMeta>, BucketError> {
        self.start_uploads().await;
        self.output.description_name =
            description_kind.map(|kind| self.sink.get_description_name(kind));
        if let Some(name) = self.output.description_name.clone().filter(|_| outcome.is_ok()) {
            let mut bytes = self.output.encode();
            bytes.extend(self.sampler.iter().flat_map(RowSampler::encode_samples));
            self.writer.upload_uncached(NewFile { name, bytes: bytes.into() }, PRIORITY).await;
        }
        while self.uploads.next().await.is_some() {}
        if outcome.is_err() {
            self.writer.delete_uploads().await;
        }
        outcome.map(|()| Arc::new(self.output))
    }
}
