//! One page of the count, the size and the sum of the keys under a prefix.
//!
//! The count and the size come from the lengths in the entries. Nothing that a page reads enters the row cache or
//! the cache of decoded blocks, and its reads of the disk and the bucket yield to those of gets and scans.

use std::sync::Arc;

use bytes::Bytes;
use logkv_protocol::limits::MAX_BATCH_GET_BYTES;
use logkv_protocol::{JsonPointer, Result, Sum, Txid};
use logkv_storage::{BucketError, Priority};

use super::merge::{KeyMerger, MergeOptions, PageDeadline, RangeQuery, Row, Snapshot, Step};
use crate::ShardIndex;
use crate::layer::{
    ExtentRead, MAX_UNCACHED_GAP_BYTES, Run, SortKey, StoredValue, prefetch_extents, read_extents,
};
use crate::shard::{ReadError, Window};

const PRIORITY: Priority = Priority::CatchUp;
/// A page ends once it has summed this many bytes of values.
const MAX_SUMMED_BYTES: usize = 32 << 20;
/// The values that are read at once: their number, their size, and the requests that they may need.
const MAX_BATCH_VALUES: usize = 4096;
const MAX_BATCH_BYTES: usize = MAX_BATCH_GET_BYTES;
const MAX_BATCH_REQUESTS: usize = 512;
/// Values in memory are read in batches that stay in the processor's cache.
const MAX_MEMORY_BATCH_VALUES: usize = 64;
/// A page yields its thread after this many bytes of parsing, in which a key counts as [`KEY_COST_BYTES`].
const POLL_COST_BYTES: usize = 128 << 10;
const KEY_COST_BYTES: usize = 64;
/// Reading this much of the state runs costs less than opening the history's files, which may be only in the bucket.
const MAX_COUNTED_STATE_BYTES: u64 = 16 << 20;

/// The result of [`ShardIndex::aggregate`].
#[derive(Debug, Default)]
pub struct AggregatePage {
    /// The keys that have a value.
    pub count: u64,
    /// The bytes of those keys and their values.
    pub size_bytes: u64,
    /// The numbers at the pointer.
    pub sum: Sum,
    /// The values without a number at the pointer.
    pub skipped_count: u64,
    /// The `start` of the next page, or `None` at the end.
    pub next_start: Option<Vec<u8>>,
}

/// A page that is being filled.
struct PartialPage<'a> {
    page: AggregatePage,
    pointer: Option<&'a JsonPointer>,
    deadline: PageDeadline<'a>,
    /// The keys that it may still examine.
    remaining_work: usize,
    /// The cost of its work since it last yielded.
    poll_cost_bytes: usize,
}

impl PartialPage<'_> {
    fn is_full(&self) -> bool {
        self.pointer.is_some() && self.page.size_bytes >= MAX_SUMMED_BYTES as u64
    }

    async fn add_cost(&mut self, cost_bytes: usize) {
        self.poll_cost_bytes += cost_bytes;
        if self.poll_cost_bytes >= POLL_COST_BYTES {
            self.poll_cost_bytes = 0;
            tokio::task::yield_now().await;
        }
    }

    async fn add_value(&mut self, value: &Bytes) {
        let text = self.pointer.and_then(|pointer| pointer.find_text(value));
        let is_added = text.is_some_and(|text| self.page.sum.add_number(text));
        self.page.skipped_count += u64::from(!is_added);
        self.add_cost(KEY_COST_BYTES + value.len()).await;
    }

    async fn add_batch(&mut self, batch: ValueBatch<'_>) -> Result<(), BucketError> {
        // Only a foreground read of memory needs no future of its own.
        let priority = if batch.request_count == 0 { Priority::Foreground } else { PRIORITY };
        prefetch_extents(batch.reads.iter().copied().take(MAX_MEMORY_BATCH_VALUES)).await;
        for value in read_extents(batch.reads, priority).await? {
            self.add_value(&value).await;
        }
        Ok(())
    }
}

/// Values that are not read yet.
#[derive(Default)]
struct ValueBatch<'a> {
    reads: Vec<ExtentRead<'a>>,
    size_bytes: usize,
    /// At least the requests to the disk or the bucket that `reads` need.
    request_count: usize,
}

impl<'a> ValueBatch<'a> {
    fn add_read(&mut self, read: ExtentRead<'a>) {
        let is_neighbor = self.reads.last().is_some_and(|last| {
            let gap_bytes = read.extent.get_range().start.abs_diff(last.extent.get_range().end);
            last.source.id == read.source.id && gap_bytes <= MAX_UNCACHED_GAP_BYTES
        });
        self.request_count += usize::from(!is_neighbor && !read.source.object.is_in_memory());
        self.size_bytes += read.extent.length as usize;
        self.reads.push(read);
    }

    fn is_full(&self) -> bool {
        self.reads.len()
            == if self.request_count == 0 { MAX_MEMORY_BATCH_VALUES } else { MAX_BATCH_VALUES }
            || self.size_bytes >= MAX_BATCH_BYTES
            || self.request_count == MAX_BATCH_REQUESTS
    }
}

impl ShardIndex {
    /// Counts at most `query.limit` keys at `at`, and sums the numbers at `pointer` in their values. `query` is
    /// forward, and its `start` is empty for the first page.
    pub async fn aggregate(
        &self,
        query: RangeQuery<'_>,
        at: Txid,
        pointer: Option<&JsonPointer>,
    ) -> Result<AggregatePage> {
        self.retry_read(|| self.aggregate_page(query, at, pointer)).await
    }

    /// A page has one pass for each part of the tail that it copies.
    async fn aggregate_page(
        &self,
        query: RangeQuery<'_>,
        at: Txid,
        pointer: Option<&JsonPointer>,
    ) -> Result<AggregatePage, ReadError> {
        let mut partial = PartialPage {
            page: AggregatePage::default(),
            pointer,
            deadline: PageDeadline::start(&self.context.environment),
            remaining_work: query.limit.min(self.context.config.page_work_limit),
            poll_cost_bytes: 0,
        };
        loop {
            let resumed_start = partial.page.next_start.take();
            let start = resumed_start.as_deref().unwrap_or(query.start);
            let pass = RangeQuery { start, limit: partial.remaining_work, ..query };
            let mut snapshot = self.take_snapshot(&pass, at, usize::MAX).await?;
            partial.add_cost(snapshot.tail_rows.len() * KEY_COST_BYTES).await;
            snapshot.window = match pointer {
                Some(_) => {
                    let sort_key = SortKey::new(pass.tenant, &pass.clamp_start());
                    snapshot.window.select_for_scan(&sort_key, pass.limit).await
                }
                None => select_for_count(snapshot.window, &pass).await?,
            };
            if !query.start.is_empty() {
                self.prefetch_next_blocks(&snapshot.window, &pass, at).await?;
            }
            merge_pass(&mut partial, &mut snapshot, &pass).await?;
            if partial.page.next_start.is_none()
                || partial.remaining_work == 0
                || partial.is_full()
                || partial.deadline.has_passed()
            {
                return Ok(partial.page);
            }
        }
    }
}

/// Adds the keys of one merge to `partial`, and sets its `next_start`.
async fn merge_pass(
    partial: &mut PartialPage<'_>,
    snapshot: &mut Snapshot,
    query: &RangeQuery<'_>,
) -> Result<(), BucketError> {
    let options = MergeOptions::new(partial.remaining_work, partial.deadline);
    let mut merger =
        KeyMerger::open(snapshot, query, MergeOptions { priority: PRIORITY, ..options }).await?;
    let (mut batch, mut is_late) = (ValueBatch::default(), false);
    partial.page.next_start = loop {
        let (step, deletes) = merger.next_live_row().await?;
        let (key, value) = match step {
            Step::Row(Row { key, value: Some(value), .. }) if !is_late && !partial.is_full() => {
                (key, value)
            }
            Step::Row(Row { key, .. }) | Step::Pause(key) => break Some(key),
            Step::End => break None,
        };
        partial.page.count += 1;
        partial.page.size_bytes += (key.len() + value.get_length()) as u64;
        partial.add_cost((1 + deletes.count) * KEY_COST_BYTES).await;
        match value {
            _ if partial.pointer.is_none() => {}
            StoredValue::Loaded(value) => partial.add_value(&value).await,
            StoredValue::InSource(read) => batch.add_read(read),
        }
        if batch.is_full() {
            partial.add_batch(std::mem::take(&mut batch)).await?;
            is_late = partial.deadline.has_passed();
        }
    };
    // A pass that examines no key counts too, so that a page has a bounded number of them.
    partial.remaining_work = merger.get_remaining_work().min(partial.remaining_work - 1);
    partial.add_batch(batch).await
}

/// A state run's blocks hold the values too. So a count of many keys merges the image and the deltas instead, if
/// their key files are smaller.
async fn select_for_count(
    window: Arc<Window>,
    query: &RangeQuery<'_>,
) -> Result<Arc<Window>, BucketError> {
    let get_key_file_size = |run: &Arc<Run>| -> u64 {
        run.meta.key_files.iter().map(|file| file.object.size_bytes).sum()
    };
    let [state_bytes, history_bytes] = [&window.runs[..], window.get_history()]
        .map(|runs| runs.iter().map(get_key_file_size).sum::<u64>());
    if state_bytes <= history_bytes {
        return Ok(window);
    }
    let [start, end] = [&query.clamp_start()[..], &query.get_end_boundary()]
        .map(|key| SortKey::new(query.tenant, key));
    let mut counted_bytes = 0;
    for run in window.runs.iter().filter(|run| run.is_state_run) {
        let entry_count: u64 = run.meta.key_files.iter().map(|file| file.entry_count).sum();
        let entry_size_bytes = get_key_file_size(run) / entry_count.max(1);
        counted_bytes += run.count_inner_entries(&start, &end).await? * entry_size_bytes;
    }
    let is_long = counted_bytes > MAX_COUNTED_STATE_BYTES;
    Ok(if is_long { Arc::new(Window::new(window.get_history().to_vec())) } else { window })
}
