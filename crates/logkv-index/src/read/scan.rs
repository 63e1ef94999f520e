//! One page of a scan, in either direction.
//!
//! A page that is [not cached](super::cached_scan) is merged in *passes*. Each starts after the dead range that holds its first key, and ends at
//! the next dead range or where its copy of the tail ends.

use futures::FutureExt;
use logkv_protocol::limits::{DEFAULT_PAGE_ROWS, PAGE_SIZE_BYTES};
use logkv_protocol::v1::Entry;
use logkv_protocol::{Result, Tenant, Txid};
use logkv_runtime::prefetch_value;
use tokio::sync::MutexGuard;

use super::merge::{
    KeyMerger, MergeOptions, PageDeadline, RangeQuery, Row, Snapshot, Step, convert_key,
    create_key_collapser, is_worth_caching, read_values,
};
use super::past::needs_own_request;
use crate::layer::{SortKey, StoredValue, parse_sort_key, prefetch_extents};
use crate::shard::{DeadRange, LiveSpan, ReadError};
use crate::{Direction, ShardIndex};

/// A pass that starts with this many deletes records them as a dead range. Fewer suffice if the work limit is small.
const MIN_DEAD_RANGE_KEYS: usize = 32;
/// A range after a row needs this many times as many, because it costs each later scan another pass.
const INNER_DEAD_RANGE_FACTOR: usize = 32;
/// Each pass opens a cursor on every run.
const MAX_PASSES_PER_PAGE: usize = 16;

/// The result of [`ShardIndex::scan`].
#[derive(Debug, Default, PartialEq)]
pub struct ScanPage {
    /// In the order of the scan.
    pub items: Vec<Entry>,
    /// The distinct prefixes that end with the delimiter.
    pub prefixes: Vec<String>,
    /// The `start` of the next page, or `None` at the end.
    pub next_start: Option<Vec<u8>>,
}

/// What is known of a page once its keys are merged, and before its last values are read.
pub(super) struct MergedPage<'a> {
    pub next_start: Option<&'a [u8]>,
    pub size_bytes: usize,
    pub values: &'a [StoredValue<'a>],
}

/// A page that is being filled.
#[derive(Default)]
struct PartialPage {
    page: ScanPage,
    size_bytes: usize,
    /// The keys that its passes have examined.
    work: usize,
}

impl PartialPage {
    fn get_row_count(&self) -> usize {
        self.page.items.len() + self.page.prefixes.len()
    }

    fn is_full(&self, limit: usize) -> bool {
        self.get_row_count() == limit || self.size_bytes >= PAGE_SIZE_BYTES
    }
}

impl ShardIndex {
    /// Returns the keys at `at`. Those with `delimiter` after the prefix are collapsed, unless it is empty.
    pub async fn scan(
        &self,
        query: RangeQuery<'_>,
        at: Txid,
        delimiter: &str,
        keys_only: bool,
    ) -> Result<ScanPage> {
        let start = query.clamp_start();
        let query = RangeQuery { start: &start, ..query };
        if delimiter.is_empty()
            && let Some(page) = self.scan_leaves(&query, at, keys_only).await?
        {
            return Ok(page);
        }
        // Erasing the type keeps the callers' futures small, and within the compiler's recursion limit.
        let page = self.merge_page(query, at, (delimiter, keys_only), None).boxed().await?;
        if delimiter.is_empty() && !keys_only {
            self.offer_page(&query, at, &page);
        }
        Ok(page)
    }

    /// Like [`Self::scan`], without the leaves. A page that is read ahead has `observe_merge`, which each attempt calls before it
    /// waits for its last values.
    pub(super) async fn merge_page(
        &self,
        query: RangeQuery<'_>,
        at: Txid,
        options: (&str, bool),
        observe_merge: Option<&(dyn Fn(MergedPage<'_>) + Sync)>,
    ) -> Result<ScanPage> {
        let start = query.clamp_start();
        let query = RangeQuery { start: &start, ..query };
        self.retry_read(|| self.scan_page(query, at, options, observe_merge)).await
    }

    async fn scan_page(
        &self,
        query: RangeQuery<'_>,
        at: Txid,
        options: (&str, bool),
        observe_merge: Option<&(dyn Fn(MergedPage<'_>) + Sync)>,
    ) -> Result<ScanPage, ReadError> {
        let (mut partial, mut guard) = (PartialPage::default(), None);
        let deadline = PageDeadline::start(&self.context.environment);
        // Few of a page's rows are usually in the tail, so the first pass copies only some from it.
        let mut tail_row_count = query.limit / 3 + 2;
        for pass_count in 1..=MAX_PASSES_PER_PAGE {
            let resumed_start = partial.page.next_start.take();
            let start = resumed_start.as_deref().unwrap_or(query.start);
            let LiveSpan { start: live_start, end, .. } =
                self.find_live_span(&RangeQuery { start, ..query }, at, &mut guard).await;
            let start = live_start.as_ref().map_or(start, |start| parse_sort_key(start).1);
            let end = end.as_ref().map(|end| parse_sort_key(end).1);
            let (query, end) =
                (RangeQuery { start, ..query }, end.filter(|end| query.crosses_boundary(end)));
            let row_count = if options.0.is_empty() { tail_row_count } else { usize::MAX };
            let mut snapshot = self.take_snapshot_until(&query, end, at, row_count).await?;
            let scanned_row_count = if observe_merge.is_none() && options.0.is_empty() {
                query.limit
            } else {
                usize::MAX
            };
            let sort_key = SortKey::new(query.tenant, start);
            snapshot.window = snapshot.window.select_for_scan(&sort_key, scanned_row_count).await;
            let values = self
                .merge_rows(&mut partial, &mut snapshot, (query, end), options, deadline)
                .await?;
            let is_last = partial.page.next_start.is_none()
                || partial.is_full(query.limit)
                || partial.work >= self.context.config.page_work_limit
                || pass_count == MAX_PASSES_PER_PAGE
                || deadline.has_passed();
            if is_last && let Some(observe_merge) = observe_merge {
                let (next_start, size_bytes) =
                    (partial.page.next_start.as_deref(), partial.size_bytes);
                observe_merge(MergedPage { next_start, size_bytes, values: &values });
            }
            self.fill_values((query.tenant, at), &mut partial.page.items, values).await?;
            if is_last {
                break;
            }
            tail_row_count = (query.limit - partial.get_row_count()).saturating_add(1);
        }
        Ok(partial.page)
    }

    /// Reads `values`, which belong to the last of `items`, and offers the costly ones to the current rows, or else to the
    /// past rows.
    async fn fill_values(
        &self,
        (tenant, at): (Tenant<'_>, Txid),
        items: &mut [Entry],
        mut values: Vec<StoredValue<'_>>,
    ) -> Result<(), ReadError> {
        let first_index = items.len() - values.len();
        let items = &mut items[first_index..];
        if values.iter().any(needs_own_request) {
            self.substitute_current_values((tenant, at), items, &mut values).boxed().await?;
        }
        let offered_indexes: Vec<_> =
            (0..values.len()).filter(|index| is_worth_caching(&values[*index])).collect();
        let values = read_values(values).await?;
        items.iter_mut().zip(values).for_each(|(item, value)| item.value = value);
        for item in offered_indexes.into_iter().map(|index| &items[index]) {
            let (key, txid) = (self.create_row_key(tenant, item.key.as_bytes()), Txid(item.txid));
            let version = (txid, Some(item.value.clone()));
            if !self.offer_version(&key, tenant, &version, at) {
                self.context.past_rows.insert_past_version(&key, &version, at);
            }
        }
        Ok(())
    }

    /// Only the scan that holds `guard` extends an unfinished dead range. The others wait, and then
    /// skip what it has crossed.
    async fn find_live_span<'a>(
        &'a self,
        query: &RangeQuery<'_>,
        at: Txid,
        guard: &mut Option<MutexGuard<'a, ()>>,
    ) -> LiveSpan {
        let find_span = || async {
            let contents = self.read_partition(query.tenant).await;
            contents.tail.dead_ranges.find_live_span(query.tenant, query.start, query.direction, at)
        };
        let mut span = find_span().await;
        if guard.is_none() && span.is_unfinished {
            let lock = self.dead_range_lock.lock().await;
            span = find_span().await;
            *guard = span.is_unfinished.then_some(lock);
        }
        span
    }

    /// Adds the rows of one pass to `partial`, and returns their values, which are not read yet.
    async fn merge_rows<'a>(
        &self,
        partial: &mut PartialPage,
        snapshot: &'a mut Snapshot,
        (query, dead_range_start): (RangeQuery<'a>, Option<&[u8]>),
        (delimiter, keys_only): (&'a str, bool),
        deadline: PageDeadline<'a>,
    ) -> Result<Vec<StoredValue<'a>>, ReadError> {
        let (at, direction) = (snapshot.at, query.direction);
        let base_txid = snapshot.window.runs[0].meta.through_txid;
        let (work_limit, first_row_index) =
            (self.context.config.page_work_limit, partial.get_row_count());
        let min_delete_count = (work_limit / 8).clamp(1, MIN_DEAD_RANGE_KEYS);
        let options =
            MergeOptions { delimiter, ..MergeOptions::new(work_limit - partial.work, deadline) };
        let mut merger = KeyMerger::open(snapshot, &query, options).await?;
        let collapse_key = create_key_collapser(query.prefix.len(), delimiter);
        let mut values = Vec::with_capacity(query.limit.min(DEFAULT_PAGE_ROWS as usize));
        partial.page.items.reserve(values.capacity());
        partial.page.next_start = loop {
            let (step, deletes) = merger.next_live_row().await?;
            let is_first = partial.get_row_count() == first_row_index;
            // A gap before a dead range is recorded however short it is, so that the two are joined.
            let is_gap =
                is_first && matches!(&step, Step::Pause(end) if dead_range_start == Some(end));
            let factor = if is_first { 1 } else { INNER_DEAD_RANGE_FACTOR.min(min_delete_count) };
            if is_gap || deletes.count >= min_delete_count * factor {
                let first_delete =
                    direction.get_boundary_before(parse_sort_key(&deletes.first_key).1.to_vec());
                let start = if is_first { query.start } else { &first_delete };
                self.record_dead_range(
                    &RangeQuery { start, ..query },
                    at,
                    &step,
                    (deletes.count, deletes.max_txid.max(base_txid)),
                );
            }
            let (key, txid, value) = match step {
                Step::Row(Row { key, txid, value: Some(value) })
                    if !partial.is_full(query.limit) =>
                {
                    (key, txid, value)
                }
                Step::Row(Row { key, .. }) => break Some(direction.get_boundary_before(key)),
                Step::Pause(boundary) => break Some(boundary),
                Step::End => break None,
            };
            partial.size_bytes += key.len();
            let mut key = convert_key(key);
            if let Some(prefix) = collapse_key(key.as_bytes()) {
                key.truncate(prefix.len());
                merger.seek_to(&direction.get_prefix_end(key.as_bytes())).await?;
                partial.page.prefixes.push(key);
                continue;
            }
            if !keys_only {
                partial.size_bytes += value.get_length();
                if let StoredValue::Loaded(bytes) = &value {
                    prefetch_value(&**bytes);
                }
                values.push(value);
            }
            partial.page.items.push(Entry { key, txid: txid.0, ..Entry::default() });
        };
        partial.work = work_limit - merger.get_remaining_work();
        prefetch_extents(values.iter().filter_map(StoredValue::get_read)).await;
        for (value, item) in values.iter_mut().rev().zip(partial.page.items.iter().rev()) {
            self.substitute_cached_value(
                (query.tenant, item.key.as_bytes()),
                Txid(item.txid),
                value,
            );
        }
        Ok(values)
    }

    /// Records that there are only deletes from `query.start` up to `step`, the last at or below `delete_txid`.
    fn record_dead_range(
        &self,
        query: &RangeQuery<'_>,
        at: Txid,
        step: &Step<'_>,
        (key_count, delete_txid): (usize, Txid),
    ) {
        let RangeQuery { tenant, direction, .. } = *query;
        let boundary = match step {
            Step::Row(row) => direction.get_boundary_before(row.key.clone()),
            Step::Pause(boundary) => boundary.clone(),
            Step::End => direction.get_prefix_end(query.prefix),
        };
        let end = direction.select_first(&boundary, query.end.unwrap_or(&boundary));
        let (low, high) = (query.start.min(end), query.start.max(end));
        let mut contents = self.partitions.get_partition(tenant.hash).write();
        // Only from the watermark on does the tail show every later put.
        let Some(view) = contents.view.clone().filter(|view| view.manifest.get_watermark() <= at)
        else {
            return;
        };
        let txid = delete_txid.max(view.manifest.get_image_txid());
        let is_unfinished = direction == Direction::Forward && matches!(step, Step::Pause(_));
        let range = DeadRange {
            end: SortKey::new(tenant, high),
            txid,
            min_txid: txid,
            is_unfinished,
            key_count,
        };
        contents.tail.record_dead_range(tenant, low, range, view.manifest.get_watermark());
    }
}
