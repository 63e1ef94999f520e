//! Streams that follow page cursors.

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use logkv_protocol::{KeySelector, Result, Txid, v1};

use crate::Client;

/// The rows in each page of [`Client::snapshot_then_follow`].
const SNAPSHOT_PAGE_ROWS: u32 = 1000;

/// An item of [`Client::snapshot_then_follow`].
#[derive(Clone, Debug, PartialEq)]
pub enum FollowEvent {
    /// A page of the snapshot. The last page has an empty `next_cursor`.
    Snapshot(v1::ScanResponse),
    /// Transactions after the snapshot.
    Changes(v1::ChangeBatch),
}

impl Client {
    /// Reads all pages of a scan, from one snapshot. `limit` is the size of a page.
    pub fn scan_all(
        &self,
        request: v1::ScanRequest,
    ) -> BoxStream<'static, Result<v1::ScanResponse>> {
        self.stream_pages(request, |client, request| async move {
            let create_next_request = request.prepare_next_request();
            let page = client.scan(request).await?;
            let next_request = create_next_request(&page.next_cursor);
            Ok((page, next_request))
        })
    }

    /// Reads all pages of a diff, between one pair of snapshots. `limit` is the size of a page.
    pub fn diff_all(
        &self,
        request: v1::DiffRequest,
    ) -> BoxStream<'static, Result<v1::DiffResponse>> {
        self.stream_pages(request, |client, request| async move {
            let create_next_request = request.prepare_next_request();
            let page = client.diff(request).await?;
            let next_request = create_next_request(&page.next_cursor);
            Ok((page, next_request))
        })
    }

    /// Returns the totals of all pages of an aggregate, from one snapshot.
    pub async fn aggregate_all(
        &self,
        request: v1::AggregateRequest,
    ) -> Result<v1::AggregateResponse> {
        let tenant = request.tenant.clone();
        let mut total = self.aggregate(request).await?;
        while !total.next_cursor.is_empty() {
            let (tenant, cursor) = (tenant.clone(), total.next_cursor.clone());
            let request = v1::AggregateRequest { tenant, cursor, ..Default::default() };
            total.add_page(self.aggregate(request).await?)?;
        }
        Ok(total)
    }

    /// Reads the pages of a txid range, newest first, up to `max_count` transactions or else all. The `limit` of
    /// `request` is ignored.
    pub fn reverse_history_all(
        &self,
        request: v1::ReverseHistoryRequest,
        max_count: Option<u64>,
    ) -> BoxStream<'static, Result<v1::ReverseHistoryResponse>> {
        let first = (request, max_count.unwrap_or(u64::MAX));
        self.stream_pages(first, |client, (request, remaining_count)| async move {
            let request = request.with_remaining_count(remaining_count);
            let page = client.reverse_history(request.clone()).await?;
            let remaining_count = remaining_count.saturating_sub(page.transactions.len() as u64);
            let next_request = request.into_next_request(&page).filter(|_| remaining_count > 0);
            Ok((page, next_request.map(|request| (request, remaining_count))))
        })
    }

    /// Reads the keys under `prefix` at the latest txid, then follows every change after that
    /// txid, so that no change is missed or repeated. An error ends the stream.
    pub fn snapshot_then_follow(
        &self,
        tenant: impl Into<String>,
        prefix: impl Into<String>,
    ) -> BoxStream<'static, Result<FollowEvent>> {
        let (client, tenant, prefix) = (self.clone(), tenant.into(), prefix.into());
        let pages = self.scan_all(v1::ScanRequest {
            tenant: tenant.clone(),
            prefix: prefix.clone(),
            limit: Some(SNAPSHOT_PAGE_ROWS),
            ..Default::default()
        });
        let convert_page = move |page: v1::ScanResponse| {
            let changes = page.next_cursor.is_empty().then(|| {
                client.watch(v1::WatchRequest {
                    tenant: tenant.clone(),
                    selector: Some(KeySelector::Prefix(prefix.clone()).into()),
                    after: Some(Txid(page.read_txid).into()),
                })
            });
            let changes = stream::iter(changes).flatten().map_ok(FollowEvent::Changes);
            stream::iter([Ok(FollowEvent::Snapshot(page))]).chain(changes)
        };
        pages.map_ok(convert_page).try_flatten().boxed()
    }

    /// `read_page` returns a page, and the request for the next page if there is one.
    fn stream_pages<R, P, F>(
        &self,
        first_request: R,
        read_page: fn(Client, R) -> F,
    ) -> BoxStream<'static, Result<P>>
    where
        R: Send + 'static,
        P: 'static,
        F: Future<Output = Result<(P, Option<R>)>> + Send + 'static,
    {
        let client = self.clone();
        stream::try_unfold(Some(first_request), move |request| {
            let page = request.map(|request| read_page(client.clone(), request));
            async move { futures::future::OptionFuture::from(page).await.transpose() }
        })
        .fuse()
        .boxed()
    }
}
