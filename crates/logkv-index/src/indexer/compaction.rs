//! Merges and images. Each reads every entry of its inputs, and checks their digests.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logkv_log::record::iterate_transactions;
use logkv_protocol::{HashRange, Txid};
use logkv_runtime::Task;
use logkv_storage::{BucketError, Priority};

use super::upload_file;
use crate::IndexContext;
use crate::layer::{
    Entry, Extent, FileSink, KeyFileBuilder, Run, RunCursor, SortKey, ValueLocation, build_delta,
    compare_positions, parse_sort_key,
};
use crate::manifest::{RunMeta, SourceMeta};

const PRIORITY: Priority = Priority::Background;
const MAX_CONCURRENT_UPLOADS: usize = 4;
/// Lets other compactions share the thread, and lets this one be cancelled.
const ENTRIES_PER_YIELD: u64 = 4096;

/// Every entry of several runs, in order.
struct EntryMerger<'a> {
    cursors: Vec<RunCursor<'a>>,
    /// The indexes of the unfinished cursors, by position descending.
    order: Vec<usize>,
    /// What the digests of the entries that remain must add up to.
    remaining_digest: u64,
    entry_count: u64,
}

impl<'a> EntryMerger<'a> {
    async fn open(runs: &'a [Run]) -> Result<Self, BucketError> {
        let remaining_digest = runs.iter().fold(0u64, |sum, run| sum.wrapping_add(run.meta.digest));
        let mut merger =
            Self { cursors: Vec::new(), order: Vec::new(), remaining_digest, entry_count: 0 };
        for (index, run) in runs.iter().enumerate() {
            merger.cursors.push(RunCursor::open(run, (&[], Txid::MAX), PRIORITY).await?);
            merger.enqueue_cursor(index);
        }
        Ok(merger)
    }

    fn enqueue_cursor(&mut self, index: usize) {
        let Some(position) = self.cursors[index].get_position() else { return };
        let is_later = |other: &usize| {
            self.cursors[*other]
                .get_position()
                .is_some_and(|other| compare_positions(other, position).is_gt())
        };
        // The same run often has the next entry too, so the search starts from the end.
        let rank = self.order.iter().rposition(is_later).map_or(0, |rank| rank + 1);
        self.order.insert(rank, index);
    }

    /// Returns the lowest entry and the index of its run.
    fn get_entry(&self) -> Option<(usize, Entry<'_>)> {
        let index = *self.order.last()?;
        Some((index, self.cursors[index].get_entry()?))
    }

    async fn advance(&mut self) -> Result<(), BucketError> {
        let Some((index, digest)) =
            self.get_entry().map(|(index, entry)| (index, entry.compute_digest()))
        else {
            return Ok(());
        };
        self.remaining_digest = self.remaining_digest.wrapping_sub(digest);
        self.order.pop();
        self.cursors[index].advance().await?;
        self.enqueue_cursor(index);
        self.entry_count += 1;
        if self.entry_count.is_multiple_of(ENTRIES_PER_YIELD) {
            tokio::task::yield_now().await;
        }
        if self.order.is_empty() && self.remaining_digest != 0 {
            let name = &self.cursors[index].run.meta.key_files[0].object.name;
            return Err(BucketError::corrupt(
                name,
                "the entries of this run or its neighbors do not match their digests",
            ));
        }
        Ok(())
    }
}

/// One compaction's inputs and output.
pub(super) struct Compaction {
    context: Arc<IndexContext>,
    /// Entries of other tenants, which a split left behind, are dropped.
    range: HashRange,
    sink: FileSink,
    output: RunMeta,
    uploads: FuturesUnordered<Task>,
}

impl Compaction {
    pub fn new(context: Arc<IndexContext>, range: HashRange, sink: FileSink) -> Self {
        Self { context, range, sink, output: RunMeta::default(), uploads: FuturesUnordered::new() }
    }

    /// Merges neighboring deltas into one.
    pub async fn merge_deltas(
        mut self,
        deltas: Vec<RunMeta>,
        rewrites_sources: bool,
    ) -> Result<RunMeta, BucketError> {
        self.output = RunMeta {
            after_txid: deltas[0].after_txid,
            through_txid: deltas[deltas.len() - 1].through_txid,
            first_commit_time: deltas
                .iter()
                .find(|delta| !delta.key_files.is_empty())
                .map(|delta| delta.first_commit_time)
                .unwrap_or_default(),
            flush_count: deltas.iter().map(|delta| delta.flush_count).sum(),
            ..RunMeta::default()
        };
        let runs = self.open_runs(deltas);
        if rewrites_sources {
            self.rewrite_sources(&runs).await?
        } else {
            self.merge_entries(&runs).await?
        }
        Ok(self.finish().await)
    }

    async fn merge_entries(&mut self, runs: &[Run]) -> Result<(), BucketError> {
        let mut source_offsets = Vec::new();
        for run in runs {
            source_offsets.push(self.output.sources.len() as u32);
            self.output.sources.extend_from_slice(&run.meta.sources);
        }
        let (mut merger, mut keys) = (EntryMerger::open(runs).await?, KeyFileBuilder::default());
        while let Some((run_index, entry)) = merger.get_entry() {
            if self.range.contains(parse_sort_key(entry.sort_key).0.hash) {
                let entry =
                    Entry { source_index: entry.source_index + source_offsets[run_index], ..entry };
                keys.add_entry(&entry, &self.context.config, &mut self.output, &mut self.sink);
                self.start_uploads().await;
            }
            merger.advance().await?;
        }
        keys.finish_file(&mut self.output, &mut self.sink);
        Ok(())
    }

    async fn rewrite_sources(&mut self, runs: &[Run]) -> Result<(), BucketError> {
        let range = self.range;
        let sources = runs.iter().flat_map(|run| &run.sources);
        let reads: Vec<_> = sources
            .map(async |source| {
                source.read_chunks(source.load_chunks(range, PRIORITY).await?, PRIORITY).await
            })
            .collect();
        let slices = futures::future::try_join_all(reads).await?;
        let transactions =
            slices.iter().flat_map(|slice| iterate_transactions(slice).flatten()).collect();
        let config = &self.context.config;
        build_delta(transactions, config.file_size_bytes, config, &mut self.output, &mut self.sink);
        Ok(())
    }

    /// Builds the state at the end of `runs`, which are an image and all its deltas.
    pub async fn build_image(mut self, runs: Vec<RunMeta>) -> Result<RunMeta, BucketError> {
        self.output.through_txid = runs[runs.len() - 1].through_txid;
        let runs = self.open_runs(runs);
        let (mut merger, mut keys) = (EntryMerger::open(&runs).await?, KeyFileBuilder::default());
        let (mut previous_key, mut values, mut tenants) =
            (SortKey::default(), Vec::new(), self.range);
        while let Some((run_index, mut entry)) = merger.get_entry() {
            let tenant_hash = parse_sort_key(entry.sort_key).0.hash;
            let is_newest = *previous_key != *entry.sort_key;
            if is_newest {
                previous_key.assign(entry.sort_key);
            }
            if is_newest && !entry.is_deleted() && self.range.contains(tenant_hash) {
                if let ValueLocation::Source { extent, checksum } = entry.value {
                    let value = runs[run_index]
                        .read_value(entry.source_index, entry.value, PRIORITY)
                        .await?;
                    if values.is_empty() {
                        values.reserve(self.context.config.file_size_bytes + (1 << 20));
                        tenants.first = tenant_hash;
                    }
                    entry.value = ValueLocation::Source {
                        extent: Extent { offset: values.len() as u32, ..extent },
                        checksum,
                    };
                    values.extend_from_slice(&value.unwrap_or_default());
                    tenants.last = tenant_hash;
                }
                let entry = Entry {
                    source_index: self.output.sources.len() as u32,
                    transaction: Extent::default(),
                    ..entry
                };
                keys.add_entry(&entry, &self.context.config, &mut self.output, &mut self.sink);
                if values.len() >= self.context.config.file_size_bytes {
                    self.add_value_file(std::mem::take(&mut values), tenants);
                }
                self.start_uploads().await;
            }
            merger.advance().await?;
        }
        self.add_value_file(values, tenants);
        keys.finish_file(&mut self.output, &mut self.sink);
        Ok(self.finish().await)
    }

    fn add_value_file(&mut self, values: Vec<u8>, tenants: HashRange) {
        if !values.is_empty() {
            let object = self.sink.add_file("values", values, |_| Vec::new());
            self.output.sources.push(SourceMeta {
                object,
                tenants,
                through_txid: self.output.through_txid,
            });
        }
    }

    fn open_runs(&self, runs: Vec<RunMeta>) -> Vec<Run> {
        runs.into_iter().map(|meta| Run::open(&self.context, meta, false)).collect()
    }

    async fn start_uploads(&mut self) {
        while let Some(file) = self.sink.files.pop() {
            if self.uploads.len() == MAX_CONCURRENT_UPLOADS {
                self.uploads.next().await;
            }
            self.uploads.push(self.context.environment.spawn_task(upload_file(
                self.context.clone(),
                file,
                PRIORITY,
            )));
        }
    }

    async fn finish(mut self) -> RunMeta {
        self.start_uploads().await;
        while self.uploads.next().await.is_some() {}
        self.output
    }
}
