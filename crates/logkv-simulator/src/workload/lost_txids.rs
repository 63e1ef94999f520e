//! Requests that name a txid of a lost history, as a program sends them that has saved it. None may succeed.

use std::sync::Arc;

use anyhow::bail;
use futures::TryStreamExt;
use logkv_client::{Client, ErrorCode, KeySelector, Result, Txid, v1};

use super::Workload;
use super::lineage::SavedTxid;

const MAX_REQUEST_INTERVAL_MS: u64 = 200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum RequestKind {
    Get,
    BatchGet,
    Scan,
    Cursor,
    DiffFrom,
    DiffTo,
    ReplayAfter,
    ReplayThrough,
    Aggregate,
    ReverseHistory,
    Watch,
    Condition,
}

impl Workload {
    pub(super) async fn request_lost_txids(self: Arc<Self>) {
        use RequestKind::*;
        let random = self.random.create_child();
        let draw_interval = || random.draw_duration(0..=MAX_REQUEST_INTERVAL_MS);
        while self.stop.run_until_cancelled(self.world.sleep(draw_interval())).await.is_some() {
            let kind = random.choose_item(&[
                Get,
                BatchGet,
                Scan,
                Cursor,
                DiffFrom,
                DiffTo,
                ReplayAfter,
                ReplayThrough,
                Aggregate,
                ReverseHistory,
                Watch,
                Condition,
            ]);
            let mut candidates = self.lineage.list_lost_txids();
            candidates.retain(|(_, saved)| kind != Cursor || saved.cursor.is_some());
            let Some(last_index) = candidates.len().checked_sub(1) else { continue };
            let index = random.choose_item(&[0, last_index, random.draw_index(candidates.len())]);
            let ((txid, saved), workload) = (candidates.swap_remove(index), self.clone());
            let request = async move { workload.require_refusal(kind, txid, saved).await };
            self.world.spawn(self.request_tasks.track_future(request));
        }
    }

    async fn require_refusal(&self, kind: RequestKind, txid: u64, saved: SavedTxid) {
        let client = self.random.choose_item(&self.clients);
        match self.send_request(&client, kind, txid, saved).await.map_err(|error| error.get_code())
        {
            Ok(()) => {
                self.defer_check(move |_| bail!("{kind:?} succeeded at the lost txid {txid}"))
            }
            Err(ErrorCode::Unavailable | ErrorCode::Throttled | ErrorCode::OutcomeUnknown) => {}
            Err(_) => self.count_event(match kind {
                RequestKind::Cursor => "refused cursors at lost txids",
                RequestKind::Watch => "refused watches at lost txids",
                RequestKind::Condition => "refused conditions at lost txids",
                _ => "refused reads at lost txids",
            }),
        }
    }

    async fn send_request(
        &self,
        client: &Client,
        kind: RequestKind,
        txid: u64,
        saved: SavedTxid,
    ) -> Result<()> {
        let (tenant, key) =
            saved.key.unwrap_or_else(|| (self.choose_tenant().into(), self.choose_key()));
        let (point, selector) =
            (Some(Txid(txid).into()), Some(KeySelector::Key(key.clone()).into()));
        let committed_txid = self.get_committed_txid();
        match kind {
            RequestKind::Get => {
                client.get(v1::GetRequest { tenant, key, as_of: point }).await.map(drop)
            }
            RequestKind::BatchGet => {
                let request = v1::BatchGetRequest { tenant, keys: vec![key], as_of: point };
                client.batch_get(request).await.map(drop)
            }
            RequestKind::Scan => client
                .scan(v1::ScanRequest { tenant, as_of: point, ..<_>::default() })
                .await
                .map(drop),
            RequestKind::Cursor => {
                let (tenant, cursor) =
                    saved.cursor.expect("the caller selects a txid with a cursor");
                client.scan(v1::ScanRequest { tenant, cursor, ..<_>::default() }).await.map(drop)
            }
            RequestKind::DiffFrom => {
                let to = Some(Txid(committed_txid.max(txid)).into());
                client
                    .diff(v1::DiffRequest { tenant, from: point, to, ..<_>::default() })
                    .await
                    .map(drop)
            }
            RequestKind::DiffTo => {
                let from = Some(Txid(self.lineage.get_copied_txid_below(txid)).into());
                client
                    .diff(v1::DiffRequest { tenant, from, to: point, ..<_>::default() })
                    .await
                    .map(drop)
            }
            RequestKind::ReplayAfter | RequestKind::ReplayThrough => {
                let (after, through) =
                    if kind == RequestKind::ReplayAfter { (point, None) } else { (None, point) };
                let request = v1::HistoryRequest { tenant, selector, after, through, digest: None };
                client.history(request).try_next().await.map(drop)
            }
            RequestKind::Aggregate => {
                let request = v1::AggregateRequest { tenant, as_of: point, ..<_>::default() };
                client.aggregate(request).await.map(drop)
            }
            RequestKind::ReverseHistory => {
                let request =
                    v1::ReverseHistoryRequest { tenant, through: point, ..<_>::default() };
                client.reverse_history(request).await.map(drop)
            }
            RequestKind::Watch => {
                let request = v1::WatchRequest { tenant, selector, after: point };
                client.watch_once(request).try_next().await.map(drop)
            }
            RequestKind::Condition => {
                let mutations = vec![self.create_put(&key, 10)];
                let write = self.create_write(
                    client,
                    &tenant,
                    vec![v1::Condition::has_version(key, txid)],
                    mutations,
                );
                write.send(client).await.map(drop)
            }
        }
    }
}
