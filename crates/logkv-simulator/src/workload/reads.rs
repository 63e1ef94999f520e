//! Gets, scans and diffs.

use std::collections::BTreeSet;

use anyhow::ensure;
use futures::TryStreamExt;
use logkv_check::{Get, KeyValue, Operation, Scan};
use logkv_client::v1::{
    DiffRequest, Difference, GetRequest, GetResponse, ScanRequest, ScanResponse,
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
            .inspect_err(|error| self.check_error(tenant, invocation, snapshot, error))?;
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

    /// Reads every page of `prefix` at `snapshot`, and returns the number of rows.
    pub async fn scan_prefix(
        &self,
        client: &Client,
        tenant: &str,
        prefix: &str,
        snapshot: Snapshot,
    ) -> Result<usize> {
        let invocation = self.create_invocation();
        let request =
            ScanRequest { tenant: tenant.into(), prefix: prefix.into(), ..Default::default() };
        let ScanResponse { read_txid, items, .. } =
            self.read_pages(client, invocation, snapshot, request).await?;
        let rows = items.iter().map(|item| KeyValue {
            key: item.key.clone(),
            value_hash: Some(compute_digest(&item.value)),
        });
        let scan = Scan {
            prefix: prefix.into(),
            as_of_txid: snapshot.get_recorded_txid(read_txid),
            rows: rows.collect(),
            has_more: Some(false),
            read_txid: Some(read_txid),
            ..Scan::default()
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
            .inspect_err(|error| self.check_error(tenant, invocation, snapshot, error))?;
        self.check_snapshot(snapshot, pages[0].read_txid);
        self.count_event("scans");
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
        });
        let items = pages.map_ok(|page| page.items).try_concat().await;
        let items = items.inspect_err(|error| {
            self.check_error(&tenant, invocation, Snapshot::Txid(from_txid), error)
        })?;
        self.count_event("diffs");
        self.defer_check(move |log| {
            let [from, to] = [from_txid, to_txid].map(|txid| log.collect_state(&tenant, &prefix, txid));
            let create_difference = |key: &String| Difference { key: key.clone(), from: from.get(key).cloned(), to: to.get(key).cloned() };
            let keys: BTreeSet<_> = from.keys().chain(to.keys()).collect();
            let differs = |key: &&String| from.get(*key).map(|old| &old.value) != to.get(*key).map(|new| &new.value);
            let expected: Vec<_> = keys.into_iter().filter(differs).map(create_difference).collect();
            ensure!(items == expected, "the diff of {tenant} {prefix:?} from {from_txid} to {to_txid} is {items:?}; expected {expected:?}");
            Ok(())
        });
        Ok(())
    }
}
