//! Gets, batch gets, scans and diffs.

use std::collections::BTreeSet;

use anyhow::ensure;
use futures::TryStreamExt;
use logkv_check::{BatchGet, Get, KeyValue, Operation, Scan};
use logkv_client::v1::{
    BatchGetRequest, BatchGetResponse, DiffRequest, Difference, Entry, GetRequest, GetResponse,
    ScanRequest, ScanResponse,
};
use logkv_client::{Client, Result, Txid};

use super::history::Invocation;
use super::{Snapshot, Workload, compute_digest};

const PAGE_ROW_COUNTS: [u32; 3] = [2, 10, 100];

impl Workload {
    /// Reads `key` at `snapshot`.
    pub async fn get_value(
        &self,
        client: &Client,
        tenant: &str,
        key: &str,
        snapshot: Snapshot,
    ) -> Result<GetResponse> {
        let invocation = self.create_invocation();
        let request =
            GetRequest { tenant: tenant.into(), key: key.into(), as_of: snapshot.to_point() };
        let response = client
            .get(request)
            .await
            .inspect_err(|error| self.check_error(tenant, invocation, [snapshot], error))?;
        let GetResponse { txid, read_txid, .. } = response;
        self.check_snapshot(snapshot, read_txid);
        self.count_event(if snapshot == Snapshot::Latest { "latest gets" } else { "as-of gets" });
        let get = Get {
            key: key.into(),
            as_of_txid: snapshot.get_recorded_txid(read_txid),
            value_hash: response.value.as_deref().map(compute_digest),
            read_txid: Some(read_txid),
        };
        self.add_record(tenant, invocation, Operation::Get(get), None);
        let (tenant, key) = (tenant.to_owned(), key.to_owned());
        if snapshot == Snapshot::Latest {
            self.versions.lock().insert((tenant.clone(), key.clone()), txid);
        }
        self.defer_check(move |log| {
            let expected = log
                .collect_state(&tenant, &key, read_txid)
                .get(&key)
                .map_or(0, |version| version.txid);
            ensure!(
                txid == expected,
                "{tenant} {key} at {read_txid} has version {txid}; expected {expected}"
            );
            Ok(())
        });
        Ok(response)
    }

    /// Reads random keys, which may repeat, at `snapshot`.
    pub(super) async fn get_batch(
        &self,
        client: &Client,
        tenant: &str,
        snapshot: Snapshot,
    ) -> Result<()> {
        let invocation = self.create_invocation();
        let keys: Vec<_> = (0..=self.random.draw_index(20)).map(|_| self.choose_key()).collect();
        let request = BatchGetRequest {
            tenant: tenant.into(),
            keys: keys.clone(),
            as_of: snapshot.to_point(),
        };
        let BatchGetResponse { read_txid, items } = client
            .batch_get(request)
            .await
            .inspect_err(|error| self.check_error(tenant, invocation, [snapshot], error))?;
        self.check_snapshot(snapshot, read_txid);
        self.count_event("batch gets");
        let (rows, as_of_txid) = (convert_items(&items), snapshot.get_recorded_txid(read_txid));
        let batch = BatchGet { keys, rows, as_of_txid, read_txid: Some(read_txid) };
        self.add_record(tenant, invocation, Operation::BatchGet(batch), None);
        Ok(())
    }

    /// Reads every page of `prefix` at `snapshot`, and returns the number of rows.
    pub async fn scan_prefix(
        &self,
        client: &Client,
        tenant: &str,
        prefix: &str,
        snapshot: Snapshot,
    ) -> Result<usize> {
        let scan = Scan { prefix: prefix.into(), ..Scan::default() };
        self.record_scan(client, tenant, scan, snapshot).await
    }

    /// Like [`Self::scan_prefix`], with random bounds, and mostly in reverse.
    pub(super) async fn scan_range(
        &self,
        client: &Client,
        tenant: &str,
        prefix: &str,
        snapshot: Snapshot,
    ) -> Result<usize> {
        let [start_after, end_before] =
            [(); 2].map(|()| self.random.draw_bool(0.4).then(|| self.choose_key()));
        let reverse = self.random.draw_bool(0.75);
        let scan =
            Scan { prefix: prefix.into(), start_after, end_before, reverse, ..Scan::default() };
        self.record_scan(client, tenant, scan, snapshot).await
    }

    /// Sends the request that `scan` describes, and records it with its result.
    async fn record_scan(
        &self,
        client: &Client,
        tenant: &str,
        scan: Scan,
        snapshot: Snapshot,
    ) -> Result<usize> {
        let invocation = self.create_invocation();
        let request = ScanRequest {
            tenant: tenant.into(),
            prefix: scan.prefix.clone(),
            start_after: scan.start_after.clone().unwrap_or_default(),
            end_before: scan.end_before.clone().unwrap_or_default(),
            reverse: scan.reverse,
            ..Default::default()
        };
        let ScanResponse { read_txid, items, .. } =
            self.read_pages(client, invocation, snapshot, request).await?;
        let scan = Scan {
            as_of_txid: snapshot.get_recorded_txid(read_txid),
            rows: convert_items(&items),
            has_more: Some(false),
            read_txid: Some(read_txid),
            ..scan
        };
        self.add_record(tenant, invocation, Operation::Scan(scan), None);
        Ok(items.len())
    }

    pub(super) async fn scan_with_delimiter(
        &self,
        client: &Client,
        tenant: &str,
        snapshot: Snapshot,
    ) -> Result<()> {
        let tenant = tenant.to_owned();
        let request =
            ScanRequest { tenant: tenant.clone(), delimiter: "/".into(), ..Default::default() };
        let ScanResponse { read_txid, prefixes, .. } =
            self.read_pages(client, self.create_invocation(), snapshot, request).await?;
        self.defer_check(move |log| {
            let keys = log.collect_state(&tenant, "", read_txid).into_keys();
            let mut expected: Vec<_> =
                keys.filter_map(|key| Some(key[..=key.find('/')?].to_owned())).collect();
            expected.dedup();
            ensure!(
                prefixes == expected,
                "{tenant} at {read_txid} has prefixes {prefixes:?}; expected {expected:?}"
            );
            Ok(())
        });
        Ok(())
    }

    /// Returns the concatenation of a scan's pages.
    async fn read_pages(
        &self,
        client: &Client,
        invocation: Invocation,
        snapshot: Snapshot,
        request: ScanRequest,
    ) -> Result<ScanResponse> {
        let limit = Some(self.random.choose_item(&PAGE_ROW_COUNTS));
        let tenant = &request.tenant.clone();
        let pages = client.scan_all(ScanRequest { as_of: snapshot.to_point(), limit, ..request });
        let pages: Vec<_> = pages
            .try_collect()
            .await
            .inspect_err(|error| self.check_error(tenant, invocation, [snapshot], error))?;
        self.check_snapshot(snapshot, pages[0].read_txid);
        self.count_event("scans");
        if !pages[0].next_cursor.is_empty() {
            self.lineage.record_cursor(pages[0].read_txid, tenant, &pages[0].next_cursor);
        }
        Ok(ScanResponse {
            read_txid: pages[0].read_txid,
            items: pages.iter().flat_map(|page| page.items.clone()).collect(),
            prefixes: pages.iter().flat_map(|page| page.prefixes.clone()).collect(),
            next_cursor: String::new(),
        })
    }

    pub(super) async fn diff_prefix(
        &self,
        client: &Client,
        tenant: &str,
        prefix: &str,
    ) -> Result<()> {
        let (invocation, tenant, prefix) =
            (self.create_invocation(), tenant.to_owned(), prefix.to_owned());
        let to_txid = invocation.committed_txid.saturating_sub(self.random.draw_integer(0..=20));
        let from_txid = to_txid.saturating_sub(self.random.draw_integer(0..=100));
        let pages = client.diff_all(DiffRequest {
            tenant: tenant.clone(),
            prefix: prefix.clone(),
            from: Some(Txid(from_txid).into()),
            to: Some(Txid(to_txid).into()),
            limit: Some(self.random.choose_item(&PAGE_ROW_COUNTS)),
            cursor: String::new(),
            with_ttl: true,
        });
        let items = pages.map_ok(|page| page.items).try_concat().await;
        let items = items.inspect_err(|error| {
            self.check_error(&tenant, invocation, [from_txid, to_txid].map(Snapshot::Txid), error)
        })?;
        self.count_event("diffs");
        [from_txid, to_txid].into_iter().for_each(|txid| self.observe_txid(txid));
        self.defer_check(move |log| {
            let [from, to] = [from_txid, to_txid].map(|txid| log.collect_state(&tenant, &prefix, txid));
            let create_difference = |key: &String| Difference { key: key.clone(), from: from.get(key).cloned(), to: to.get(key).cloned() };
            let keys: BTreeSet<_> = from.keys().chain(to.keys()).collect();
            let differs = |key: &&String| from.get(*key).map(|old| (&old.value, old.ttl_ms)) != to.get(*key).map(|new| (&new.value, new.ttl_ms));
            let expected: Vec<_> = keys.into_iter().filter(differs).map(create_difference).collect();
            ensure!(items == expected, "the diff of {tenant} {prefix:?} from {from_txid} to {to_txid} is {items:?}; expected {expected:?}");
            Ok(())
        });
        Ok(())
    }
}

fn convert_items(items: &[Entry]) -> Vec<KeyValue> {
    let convert_item = |item: &Entry| KeyValue {
        key: item.key.clone(),
        value_hash: Some(compute_digest(&item.value)),
    };
    items.iter().map(convert_item).collect()
}
