//! One page of a prefix scan.

use logkv_protocol::limits::{DEFAULT_PAGE_ROWS, PAGE_SIZE_BYTES};
use logkv_protocol::v1::Entry;
use logkv_protocol::{Result, Txid};

use super::PREFIX_END;
use super::merge::{Deletes, KeyMerger, RangeQuery, Row, Snapshot, Step, convert_key, read_values};
use crate::ShardIndex;
use crate::layer::{SortKey, parse_sort_key};
use crate::shard::{DeadRange, ReadError};

/// A page that starts with this many deletes records them as a dead range. Fewer suffice if the
/// work limit is small.
const MIN_DEAD_RANGE_KEYS: usize = 32;

/// The result of [`ShardIndex::scan`].
#[derive(Debug, Default, PartialEq)]
pub struct ScanPage {
    /// In key order.
    pub items: Vec<Entry>,
    /// The distinct prefixes that end with the delimiter.
    pub prefixes: Vec<String>,
    /// The `start` of the next page, or `None` at the end.
    pub next_start: Option<Vec<u8>>,
}

/// A page that is being filled.
#[derive(Default)]
struct PartialPage {
    page: ScanPage,
    size_bytes: usize,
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
        let start = query.start.max(query.prefix);
        let find_range = || {
            self.partitions.get_partition(query.tenant.hash).read().tail.find_dead_range(
                query.tenant,
                start,
                at,
            )
        };
        let (mut range, mut _guard) = (find_range(), None);
        if range.as_ref().is_some_and(|range| range.is_unfinished) {
            let guard = self.dead_range_lock.lock().await;
            range = find_range();
            _guard = range.as_ref().is_some_and(|range| range.is_unfinished).then_some(guard);
        }
        let start = range.as_ref().map_or(start, |range| parse_sort_key(&range.end).1);
        let query = RangeQuery { start, ..query };
        self.retry_read(|| self.scan_page(query, at, (delimiter, keys_only))).await
    }

    async fn scan_page(
        &self,
        query: RangeQuery<'_>,
        at: Txid,
        options: (&str, bool),
    ) -> Result<ScanPage, ReadError> {
        let mut partial = PartialPage::default();
        // Few of a page's rows are usually in the tail, so the first pass copies only some from it.
        let tail_row_count = if options.0.is_empty() { query.limit / 3 + 2 } else { usize::MAX };
        let snapshot = self.take_snapshot(&query, at, tail_row_count).await?;
        let tail_end = snapshot.find_row_limit_end();
        self.extend_page(&mut partial, snapshot, query, options).await?;
        if let Some(start) = tail_end.filter(|end| {
            partial.page.next_start.as_ref() == Some(end) && !partial.is_full(query.limit)
        }) {
            let query = RangeQuery { start: &start, ..query };
            let snapshot = self
                .take_snapshot(
                    &query,
                    at,
                    (query.limit - partial.get_row_count()).saturating_add(1),
                )
                .await?;
            Box::pin(self.extend_page(&mut partial, snapshot, query, options)).await?;
        }
        Ok(partial.page)
    }

    async fn extend_page(
        &self,
        partial: &mut PartialPage,
        mut snapshot: Snapshot,
        query: RangeQuery<'_>,
        (delimiter, keys_only): (&str, bool),
    ) -> Result<(), ReadError> {
        let (at, previous_count) = (snapshot.at, partial.page.items.len());
        let mut merger =
            KeyMerger::open(&mut snapshot, &query, self.context.config.page_work_limit).await?;
        let mut values = Vec::with_capacity(query.limit.min(DEFAULT_PAGE_ROWS as usize));
        partial.page.items.reserve(values.capacity());
        partial.page.next_start = loop {
            let (step, deletes) = merger.next_live_row().await?;
            if partial.get_row_count() == 0 {
                self.record_dead_range(&query, at, &step, deletes);
            }
            let (key, txid, value) = match step {
                Step::Row(Row { key, txid, value: Some(value) })
                    if !partial.is_full(query.limit) =>
                {
                    (key, txid, value)
                }
                Step::Row(Row { key, .. }) | Step::Pause(key) => break Some(key),
                Step::End => break None,
            };
            partial.size_bytes += key.len();
            let mut key = convert_key(key);
            let suffix = key.get(query.prefix.len()..).filter(|_| !delimiter.is_empty());
            if let Some(index) = suffix.and_then(|suffix| suffix.find(delimiter)) {
                key.truncate(query.prefix.len() + index + delimiter.len());
                merger.seek(&[key.as_bytes(), &[PREFIX_END]].concat()).await?;
                partial.page.prefixes.push(key);
                continue;
            }
            if !keys_only {
                partial.size_bytes += value.get_length();
                values.push(self.substitute_cached_value(
                    (query.tenant, key.as_bytes()),
                    txid,
                    value,
                ));
            }
            partial.page.items.push(Entry { key, txid: txid.0, ..Entry::default() });
        };
        let values = read_values(values).await?;
        partial.page.items[previous_count..]
            .iter_mut()
            .zip(values)
            .for_each(|(item, value)| item.value = value);
        Ok(())
    }

    /// Records that the page has only deletes up to `step`.
    fn record_dead_range(
        &self,
        query: &RangeQuery<'_>,
        at: Txid,
        step: &Step<'_>,
        deletes: Deletes,
    ) {
        if deletes.count < (self.context.config.page_work_limit / 8).clamp(1, MIN_DEAD_RANGE_KEYS) {
            return;
        }
        let prefix_end = [query.prefix, &[PREFIX_END]].concat();
        let (end, mut contents) = (
            SortKey::new(query.tenant, step.get_key().unwrap_or(&prefix_end)),
            self.partitions.get_partition(query.tenant.hash).write(),
        );
        // Only from the watermark on does the tail show every later put.
        let Some(view) = contents.view.clone().filter(|view| view.manifest.get_watermark() <= at)
        else {
            return;
        };
        let txid = deletes.max_txid.max(view.manifest.get_image_txid());
        let range = DeadRange { end, txid, is_unfinished: matches!(step, Step::Pause(_)) };
        contents.tail.record_dead_range(
            query.tenant,
            query.start,
            range,
            view.manifest.get_watermark(),
        );
    }
}
