//! Reads the pages of a command whose own conditions can use up its tenant's `reads_per_s`.

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use logkv_client::{Client, Result, v1};

use super::writer::retry_request;

/// Like [`Client::diff_all`], but a diff that has both of its snapshots waits while it is throttled.
pub fn read_diff_pages(
    client: &Client,
    request: v1::DiffRequest,
) -> BoxStream<'static, Result<v1::DiffResponse>> {
    let (client, has_snapshots) = (client.clone(), request.to.is_some());
    stream_pages(request, has_snapshots, move |request| {
        let (client, create_next_request) = (client.clone(), request.prepare_next_request());
        async move { client.diff(request).await }
            .map_ok(|page| (create_next_request(&page.next_cursor), page))
    })
}

/// Like [`Client::scan_all`], but each page after the first waits while it is throttled.
pub fn read_scan_pages(
    client: &Client,
    request: v1::ScanRequest,
) -> BoxStream<'static, Result<v1::ScanResponse>> {
    let client = client.clone();
    stream_pages(request, false, move |request| {
        let (client, create_next_request) = (client.clone(), request.prepare_next_request());
        async move { client.scan(request).await }
            .map_ok(|page| (create_next_request(&page.next_cursor), page))
    })
}

/// `read_page` returns the next request, if there is one, and a page. Until the command `has_started`, a failure
/// leaves nothing incomplete, so it is not retried.
fn stream_pages<R, P, F>(
    first_request: R,
    has_started: bool,
    read_page: impl Fn(R) -> F + Clone + Send + Sync + 'static,
) -> BoxStream<'static, Result<P>>
where
    R: Clone + Send + Sync + 'static,
    P: Send + 'static,
    F: Future<Output = Result<(Option<R>, P)>> + Send,
{
    let read_next_page = move |(request, has_started): (Option<R>, bool)| {
        let read_page = read_page.clone();
        async move {
            let Some(request) = request else { return Ok(None) };
            let (next_request, page) = match has_started {
                true => retry_request(|| read_page(request.clone())).await?,
                false => read_page(request).await?,
            };
            Ok(Some((page, (next_request, true))))
        }
    };
    stream::try_unfold((Some(first_request), has_started), read_next_page).boxed()
}
