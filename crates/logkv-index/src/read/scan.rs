//! One page of a prefix scan.

use logkv_protocol::limits::PAGE_SIZE_BYTES;
use logkv_protocol::v1::Entry;
use logkv_protocol::{Result, Txid};

use super::PREFIX_END;
use super::merge::{KeyMerger, RangeQuery, Row, Step, convert_key, read_values};
use crate::ShardIndex;
use crate::shard::ReadError;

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
        let live_start = self.contents.read().tail.skip_dead_keys(query.tenant, start, at);
        let query = RangeQuery { start: live_start.as_deref().unwrap_or(start), ..query };
        self.retry_read(|| self.scan_page(query, at, delimiter, keys_only)).await
    }

    async fn scan_page(
        &self,
        query: RangeQuery<'_>,
        at: Txid,
        delimiter: &str,
        keys_only: bool,
    ) -> Result<ScanPage, ReadError> {
        let tail_row_count =
            if delimiter.is_empty() { query.limit.saturating_add(1) } else { usize::MAX };
        let mut snapshot = self.take_snapshot(&query, at, tail_row_count).await?;
        let mut merger =
            KeyMerger::open(&mut snapshot, &query, self.context.config.page_work_limit).await?;
        let (mut page, mut values, mut size_bytes) = (ScanPage::default(), Vec::new(), 0);
        page.next_start = loop {
            let (step, delete_count) = merger.next_live_row().await?;
            if size_bytes == 0 {
                self.record_dead_range(&query, at, &step, delete_count);
            }
            let (key, txid, value) = match step {
                Step::Row(Row { key, txid, value: Some(value) }) => (key, txid, value),
                Step::Row(Row { key, .. }) | Step::Pause(key) => break Some(key),
                Step::End => break None,
            };
            if page.items.len() + page.prefixes.len() == query.limit
                || size_bytes >= PAGE_SIZE_BYTES
            {
                break Some(key);
            }
            size_bytes += key.len();
            let mut key = convert_key(key);
            let suffix = key.get(query.prefix.len()..).filter(|_| !delimiter.is_empty());
            if let Some(index) = suffix.and_then(|suffix| suffix.find(delimiter)) {
                key.truncate(query.prefix.len() + index + delimiter.len());
                merger.seek(&[key.as_bytes(), &[PREFIX_END]].concat()).await?;
                page.prefixes.push(key);
                continue;
            }
            if !keys_only {
                size_bytes += value.get_length();
                values.push(self.substitute_cached_value(
                    (query.tenant, key.as_bytes()),
                    txid,
                    value,
                ));
            }
            page.items.push(Entry { key, txid: txid.0, ..Entry::default() });
        };
        for (item, value) in page.items.iter_mut().zip(read_values(values).await?) {
            item.value = value;
        }
        Ok(page)
    }

    /// Records that the page has only deletes up to `step`.
    fn record_dead_range(
        &self,
        query: &RangeQuery<'_>,
        at: Txid,
        step: &Step<'_>,
        delete_count: usize,
    ) {
        if delete_count >= (self.context.config.page_work_limit / 8).clamp(1, MIN_DEAD_RANGE_KEYS) {
            let prefix_end = [query.prefix, &[PREFIX_END]].concat();
            let (keys, mut contents) =
                (query.start..step.get_key().unwrap_or(&prefix_end), self.contents.write());
            let watermark =
                contents.view.as_ref().map_or(Txid::MAX, |view| view.manifest.get_watermark());
            contents.tail.record_dead_keys(query.tenant, keys, at, watermark);
        }
    }
}
