//! Reads a large snapshot in several key ranges at once (journal/bulk-commands.md).
//!
//! A page's cursor arrives only with the page, so a plain scan waits for one thread of one node, or
//! for one bucket request, at a time. Here a scan without values runs ahead of all pages but the first.
//! Its keys are divided into
//! ranges of about one page, whose values are read concurrently.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use logkv_client::{Client, Result, Txid, v1};
use logkv_protocol::limits::{MAX_PAGE_ROWS, PAGE_SIZE_BYTES};

use super::read_retry::ReadRetrier;
use super::read_window::ReadWindow;
use super::{prefetch_items, prefetch_many_items};
use crate::commands::parameters::get_page_limit;

/// At a bucket latency of 0.1 s, this allows 240 MiB/s.
const CONCURRENT_RANGE_COUNT: usize = 32;
/// Less than a page, so that most ranges take one request.
const RANGE_SIZE_BYTES: usize = PAGE_SIZE_BYTES * 3 / 4;

type Pages = BoxStream<'static, Result<v1::ScanResponse>>;

/// The number of rows in the next range, which follows the size of the rows that arrived last.
#[derive(Clone)]
struct RangeLength(Arc<AtomicUsize>);

impl RangeLength {
    /// Starts with the share of a full page's `rows` that a range should have.
    fn from_page(rows: &[v1::Entry]) -> Self {
        Self(Arc::new((rows.len() * RANGE_SIZE_BYTES / PAGE_SIZE_BYTES).max(1).into()))
    }

    fn get_row_count(&self) -> usize {
        self.0.load(Relaxed)
    }

    fn observe_rows(&self, rows: &[v1::Entry]) {
        let size_bytes: usize = rows.iter().map(|row| row.key.len() + row.value.len()).sum();
        if let Some(row_count) = (rows.len() * RANGE_SIZE_BYTES).checked_div(size_bytes) {
            // It at most doubles, because one small value does not show that the next are small.
            self.0.store(row_count.clamp(1, 2 * self.get_row_count()), Relaxed);
        }
    }
}

/// What the concurrent requests of one snapshot share.
struct PageReader {
    client: Client,
    window: ReadWindow,
    retrier: ReadRetrier,
}

impl PageReader {
    async fn read_page(&self, request: &v1::ScanRequest) -> Result<v1::ScanResponse> {
        self.retrier.retry_read(|| self.client.scan(request.clone())).await
    }
}

/// Reads all pages of `request`, without their values.
fn read_key_pages(reader: Arc<PageReader>, request: v1::ScanRequest) -> Pages {
    let read_page = move |request: Option<v1::ScanRequest>| {
        let reader = reader.clone();
        async move {
            let Some(request) = request else { return Ok(None) };
            let page = reader.read_page(&request).await?;
            let next_request = request.prepare_next_request()(&page.next_cursor);
            Ok(Some((page, next_request)))
        }
    };
    let request =
        v1::ScanRequest { keys_only: true, with_ttl: false, limit: Some(MAX_PAGE_ROWS), ..request };
    stream::try_unfold(Some(request), read_page).boxed()
}

/// Returns the pages of `request` in key order. There is at least one, and their cursors are unusable.
pub fn read_pages(client: &Client, request: v1::ScanRequest) -> Pages {
    let (window, retrier) =
        (ReadWindow::new(client.get_config().timeout), ReadRetrier::for_client(client));
    let reader = Arc::new(PageReader { client: client.clone(), window, retrier });
    // Each request is billed, so a snapshot that fits a page takes one.
    let read_first_page = async move {
        let first_request = v1::ScanRequest { limit: Some(MAX_PAGE_ROWS), ..request.clone() };
        let page = reader.window.read_page(1, reader.read_page(&first_request)).await?;
        let later_pages = (!page.next_cursor.is_empty()).then(|| {
            let (mut request, length) = (request, RangeLength::from_page(&page.items));
            request.as_of = Some(Txid(page.read_txid).into());
            if let Some(entry) = page.items.last() {
                request.start_after = entry.key.clone();
            }
            read_ranges(reader, request, length)
        });
        Ok::<_, logkv_client::Error>(
            stream::iter([Ok(page)]).chain(stream::iter(later_pages).flatten()),
        )
    };
    stream::once(read_first_page).try_flatten().boxed()
}

/// Returns the pages of `request`, which it reads in concurrent ranges.
fn read_ranges(reader: Arc<PageReader>, request: v1::ScanRequest, length: RangeLength) -> Pages {
    let key_pages = prefetch_items(read_key_pages(reader.clone(), request.clone()));
    let mut next_request = request;
    let divide_page = move |key_page: v1::ScanResponse| {
        let Some(last_entry) = key_page.items.last() else {
            let pages: Pages = stream::iter([Ok(key_page)]).boxed();
            return stream::iter([pages]).boxed();
        };
        let request = next_request.clone();
        next_request.start_after = last_entry.key.clone();
        let ranges = start_ranges(reader.clone(), request, key_page.items, length.clone());
        stream::iter(ranges).boxed()
    };
    let ranges: BoxStream<Result<Pages>> =
        key_pages.map_ok(divide_page).map_ok(|ranges| ranges.map(Ok)).try_flatten().boxed();
    prefetch_many_items(ranges, CONCURRENT_RANGE_COUNT).try_flatten().boxed()
}

/// Divides `keys`, the first rows of `request`, into ranges. Each starts when it is taken.
fn start_ranges(
    reader: Arc<PageReader>,
    mut request: v1::ScanRequest,
    keys: Vec<v1::Entry>,
    length: RangeLength,
) -> impl Iterator<Item = Pages> {
    let mut keys = keys.into_iter();
    std::iter::from_fn(move || {
        let row_count = length.get_row_count().min(keys.len());
        let last_key = keys.nth(row_count.checked_sub(1)?)?.key;
        let (pages, length) =
            (read_range(reader.clone(), request.clone(), row_count), length.clone());
        request.start_after = last_key;
        Some(prefetch_items(pages.inspect_ok(move |page| length.observe_rows(&page.items)).boxed()))
    })
}

/// Reads the first `row_count` rows of `request`.
fn read_range(reader: Arc<PageReader>, request: v1::ScanRequest, row_count: usize) -> Pages {
    let read_page = move |(cursor, remaining_count): (Option<String>, usize)| {
        let (reader, request) = (reader.clone(), request.clone());
        async move {
            let Some(cursor) = cursor.filter(|_| remaining_count > 0) else { return Ok(None) };
            let limit = get_page_limit(remaining_count as u64);
            let request = v1::ScanRequest { cursor, limit, ..request };
            let page = reader.window.read_page(remaining_count, reader.read_page(&request)).await?;
            let next_cursor = Some(page.next_cursor.clone()).filter(|cursor| !cursor.is_empty());
            let remaining_count = remaining_count - page.items.len();
            Ok(Some((page, (next_cursor, remaining_count))))
        }
    };
    stream::try_unfold((Some(String::new()), row_count), read_page).boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_holds_about_one_page_of_the_latest_rows() {
        let length = RangeLength::from_page(&[]);
        for (size_bytes, expected) in [(1023, 768), (PAGE_SIZE_BYTES, 1), (127, 6144)] {
            let row = v1::Entry {
                key: "k".into(),
                value: vec![0; size_bytes].into(),
                txid: 1,
                ttl_ms: 0,
            };
            (0..16).for_each(|_| length.observe_rows(&[row.clone(), row.clone()]));
            length.observe_rows(&[]);
            assert_eq!(length.get_row_count(), expected);
        }
    }

    #[test]
    fn one_small_row_does_not_make_a_long_range() {
        let length = RangeLength::from_page(&[]);
        length.observe_rows(&[v1::Entry { key: "k".into(), ..Default::default() }]);
        assert_eq!(length.get_row_count(), 2);
    }
}
