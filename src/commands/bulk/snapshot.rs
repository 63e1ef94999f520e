//! Reads a large snapshot in several key ranges at once (journal/bulk-commands.md).
//!
//! A page's cursor arrives only with the page, so a plain scan keeps one thread of one node busy,
//! mostly with reading values. Here a scan without values runs ahead, and each of its pages becomes
//! a range whose values are read concurrently with those of the next ranges.

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use logkv_client::{Client, Result, Txid, v1};
use logkv_protocol::limits::MAX_PAGE_ROWS;

use super::prefetch_items;
use crate::commands::parameters::get_page_limit;

type Pages = BoxStream<'static, Result<v1::ScanResponse>>;

/// Returns the pages of `request` in key order. There is at least one, and their cursors are unusable.
pub fn read_pages(client: &Client, request: v1::ScanRequest) -> Pages {
    let keys_request =
        v1::ScanRequest { keys_only: true, limit: Some(MAX_PAGE_ROWS), ..request.clone() };
    let key_pages = client.scan_all(keys_request);
    let (client, mut next_request) = (client.clone(), request);
    let start_range = move |mut key_page: v1::ScanResponse| {
        let row_count = key_page.items.len();
        let Some(last_entry) = key_page.items.pop() else {
            return stream::iter([Ok(key_page)]).boxed();
        };
        next_request.as_of = Some(Txid(key_page.read_txid).into());
        let request = next_request.clone();
        next_request.start_after = last_entry.key;
        prefetch_items(read_range(client.clone(), request, row_count))
    };
    prefetch_items(key_pages.map_ok(start_range).boxed()).try_flatten().boxed()
}

/// Reads the first `row_count` rows of `request`.
fn read_range(client: Client, request: v1::ScanRequest, row_count: usize) -> Pages {
    let read_page = move |(cursor, remaining_count): (Option<String>, usize)| {
        let (client, request) = (client.clone(), request.clone());
        async move {
            let Some(cursor) = cursor.filter(|_| remaining_count > 0) else { return Ok(None) };
            let limit = get_page_limit(remaining_count as u64);
            let page = client.scan(v1::ScanRequest { cursor, limit, ..request }).await?;
            let next_cursor = Some(page.next_cursor.clone()).filter(|cursor| !cursor.is_empty());
            let remaining_count = remaining_count - page.items.len();
            Ok(Some((page, (next_cursor, remaining_count))))
        }
    };
    stream::try_unfold((Some(String::new()), row_count), read_page).boxed()
}
