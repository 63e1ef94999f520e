//! One page of a prefix scan.

use logkv_protocol::limits::PAGE_SIZE_BYTES;
use logkv_protocol::v1::Entry;
use logkv_protocol::{Result, Txid};

use super::merge::{KeyMerger, RangeQuery, Row, Step, convert_key, read_values};
use crate::ShardIndex;
use crate::view::ReadError;

/// Above every byte of UTF-8, so a prefix followed by it is above all the prefix's keys.
const PREFIX_END: u8 = 0xff;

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
            let (key, txid, value) = match merger.next_row().await? {
                Step::Row(Row { key, txid, value: Some(value) }) => (key, txid, value),
                Step::Row(_) => continue,
                Step::Pause(key) => break Some(key),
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
            page.items.push(Entry { key, txid: txid.0, ..Entry::default() });
            if !keys_only {
                size_bytes += value.get_length();
                values.push(value);
            }
        };
        for (item, value) in page.items.iter_mut().zip(read_values(values).await?) {
            item.value = value;
        }
        Ok(page)
    }
}
