//! Opens the killed stores and the backups that `create_release_fixture.py` wrote with the releases' binaries.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use logkv_compute::{Node, Session};
use logkv_protocol::{ErrorCode, RequestId, Result, Txid, v1};
use logkv_runtime::testing::TestHost;
use logkv_storage::envelope::FormatVersion;
use serde::Deserialize;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{ADMIN_TOKEN, Cluster};
use crate::earlier_tokens::assert_token_needs_replacement;
use crate::fixture::{Objects, read_expected, read_objects};
use crate::{Snapshot, read_snapshot};

/// The fixture and the root of each store. Release 0.1 has no `backup`.
const STORES: [(&str, &str); 9] = [
    ("release-0.1", "killed"),
    ("release-0.2", "killed"),
    ("release-0.2", "backup"),
    ("release-0.3", "killed"),
    ("release-0.3", "backup"),
    ("release-0.3-format-1", "killed"),
    ("release-0.3-format-1", "backup"),
    ("release-0.3-format-2", "killed"),
    ("release-0.3-format-2", "backup"),
];
/// The wall time of a simulated host at the start of its network.
pub const SIMULATED_START_TIME_S: i64 = 1_800_000_060;

/// A put, or a delete if it has no value.
#[derive(Clone, Debug, PartialEq, Deserialize)]
struct Commit {
    key: String,
    value: Option<String>,
    txid: u64,
}

#[derive(Deserialize)]
struct Expected {
    format_version: u32,
    commits: Vec<Commit>,
    commit_after_backup: Commit,
    committed_request_id: String,
    refused_request_id: String,
    valid_token: String,
    end_time_s: i64,
}

struct Store {
    objects: Objects,
    expected: Expected,
    /// Those of `expected` that this store has.
    commits: Vec<Commit>,
    cluster: Cluster,
}

impl Store {
    async fn open_fixture(fixture: &str, root: &str) -> Self {
        eprintln!("opening {fixture}/{root}");
        let (objects, expected): (_, Expected) =
            (read_objects(fixture, root), read_expected(fixture));
        let mut commits = expected.commits.clone();
        commits.extend((root == "killed").then(|| expected.commit_after_backup.clone()));
        let cluster =
            Cluster::create(&objects, expected.end_time_s + 1 - SIMULATED_START_TIME_S).await;
        Self { objects, expected, commits, cluster }
    }

    /// Upgrades the store, and replaces its sequencer by one that starts from a checkpoint of format 5.
    async fn upgrade_and_restart(&self) -> (TestHost, Node, Session) {
        let (sequencer, _) = self.cluster.start_sequencer("sequencer");
        let (node, admin) = self.cluster.start_ready_node().await;
        sequencer.kill_process();
        let objects = self.cluster.read_objects().await;
        let (_, checkpoint) =
            objects.iter().find(|(name, _)| name.starts_with("checkpoints/state/")).unwrap();
        assert!(checkpoint.starts_with(b"LKCP\x05"));
        let (successor, _) = self.cluster.start_sequencer("successor");
        let status = admin.get_status(v1::GetStatusRequest {}).await.unwrap();
        assert_eq!(status.format_version, FormatVersion::V5.0);
        (successor, node, admin)
    }

    async fn assert_lost_txid_is_refused(&self, admin: &Session) {
        let lost_txid = Txid(self.expected.commit_after_backup.txid);
        let error = read_snapshot(admin, "acme", lost_txid.into()).await.unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::HistoryExpired, "{error}");
    }

    async fn check_snapshots(&self, admin: &Session) {
        let mut snapshot = Snapshot::new();
        for Commit { key, value, txid } in self.commits.clone() {
            match value {
                Some(value) => snapshot.insert(key, (value, txid)),
                None => snapshot.remove(&key),
            };
            assert_eq!(read_snapshot(admin, "acme", Txid(txid).into()).await.unwrap(), snapshot);
        }
    }
}

fn create_put(key: &str, value: &'static str) -> v1::TransactRequest {
    let (tenant, mutations) = ("acme".into(), vec![v1::Mutation::put(key, value)]);
    v1::TransactRequest { tenant, mutations, ..<_>::default() }
}

async fn list_keys(session: &Session, tenant: &str) -> Result<Vec<String>> {
    let response =
        session.scan(v1::ScanRequest { tenant: tenant.into(), ..<_>::default() }).await?;
    Ok(response.items.into_iter().map(|item| item.key).collect())
}

#[tokio::test(start_paused = true)]
async fn upgrade_keeps_the_history_and_the_settings() {
    for (fixture, root) in STORES {
        let store = Store::open_fixture(fixture, root).await;
        let (_sequencer, node, admin) = store.upgrade_and_restart().await;
        store.check_snapshots(&admin).await;
        let txid = admin.transact(create_put("new", "value")).await.unwrap().txid;
        let request = v1::HistoryRequest { tenant: "acme".into(), ..<_>::default() };
        let batches: Vec<_> = admin.history(request).await.unwrap().try_collect().await.unwrap();
        let transactions = batches.into_iter().flat_map(|batch| batch.decode_batch().transactions);
        let expected_txids = store.commits.iter().map(|commit| commit.txid).chain([txid]);
        assert_eq!(
            Vec::from_iter(transactions.map(|each| each.txid)),
            Vec::from_iter(expected_txids)
        );

        let status = admin.get_status(v1::GetStatusRequest {}).await.unwrap();
        assert_eq!(status.retention_ms, 401_000);
        let request = v1::GetTenantLimitsRequest { tenant: "acme".into() };
        let limits = admin.get_tenant_limits(request).await.unwrap();
        assert_eq!(
            [limits.writes_per_s, limits.reads_per_s, limits.watch_count],
            [Some(500), None, Some(7)]
        );
        if store.expected.format_version >= 2 {
            let request = v1::GetTenantRetentionRequest { tenant: "other".into() };
            assert_eq!(admin.get_tenant_retention(request).await.unwrap().retention_ms, 300_000);
            assert_eq!(list_keys(&admin, "deleted").await.unwrap(), [""; 0]);
        }
        assert_token_needs_replacement(&node, &store.expected.valid_token).await;
        assert_eq!(store.cluster.list_problems().await, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn idle_tenant_is_measured_after_the_upgrade() {
    let store = Store::open_fixture("release-0.3", "killed").await;
    let (_sequencer, _node, admin) = store.upgrade_and_restart().await;
    let summaries = admin.list_tenants(<_>::default()).await.unwrap().tenants.into_iter();
    let expected =
        summaries.filter(|each| each.size_bytes > 0).map(|each| (each.tenant, each.size_bytes));
    let expected = BTreeMap::from_iter(expected);
    assert!(expected.contains_key("acme"));
    sleep(Duration::from_secs(30)).await;
    let rows = admin.get_usage(<_>::default()).await.unwrap().tenants.into_iter();
    assert_eq!(BTreeMap::from_iter(rows.map(|row| (row.tenant, row.size_bytes))), expected);
}

#[tokio::test(start_paused = true)]
async fn upgrade_keeps_the_outcomes_of_request_ids() {
    for (fixture, root) in STORES {
        let store = Store::open_fixture(fixture, root).await;
        let ((_sequencer, _node, admin), expected) =
            (store.upgrade_and_restart().await, &store.expected);
        let parse_id = |text: &str| text.parse::<RequestId>().unwrap().to_bytes();
        let request_id = parse_id(&expected.committed_request_id);
        let response =
            admin.transact(v1::TransactRequest { request_id, ..create_put("balance", "50") });
        assert_eq!(response.await.unwrap().txid, expected.commits.last().unwrap().txid);
        // Earlier releases did not log a refusal.
        if fixture.starts_with("release-0.3") {
            let request = v1::TransactRequest {
                request_id: parse_id(&expected.refused_request_id),
                conditions: vec![v1::Condition::has_version("lock", 0)],
                ..create_put("lock", "refused")
            };
            let error = admin.transact(request).await.unwrap_err();
            assert_eq!(error.get_code(), ErrorCode::ConditionFailed, "{error}");
        }
    }
}

/// The first writes, one of which lives for 120 s, were about 20 s before the end. The clock then stepped by 200 s.
/// The retention is 401 s.
#[tokio::test(start_paused = true)]
async fn clock_step_before_the_upgrade_shortens_no_time_to_live_and_no_retention() {
    for (fixture, root) in STORES {
        let (store, start) = (Store::open_fixture(fixture, root).await, Instant::now());
        let (sequencer, _node, admin) = store.upgrade_and_restart().await;
        for (age_s, is_alive) in [(80, store.expected.format_version >= 2), (140, false)] {
            sleep_until(start + Duration::from_secs(age_s)).await;
            let keys = list_keys(&admin, "acme").await.unwrap();
            assert_eq!(keys.contains(&"session".into()), is_alive, "after {age_s} s");
        }
        for (age_s, expected_code) in [(360, None), (470, Some(ErrorCode::HistoryExpired))] {
            sleep_until(start + Duration::from_secs(age_s)).await;
            let outcome = read_snapshot(&admin, "acme", Txid(store.commits[0].txid).into()).await;
            assert_eq!(
                outcome.err().map(|error| error.get_code()),
                expected_code,
                "after {age_s} s"
            );
        }
        sequencer.kill_process();
    }
}

#[tokio::test(start_paused = true)]
async fn write_that_precedes_the_first_commit_on_a_backup_gets_no_txid_of_the_original() {
    for (fixture, root) in STORES.into_iter().filter(|(_, root)| *root == "backup") {
        let mut store = Store::open_fixture(fixture, root).await;
        store.cluster.segment_upload_delay = Duration::from_secs(2);
        let _sequencer = store.cluster.start_sequencer("sequencer");
        let node = store.cluster.start_node().await.unwrap();
        let admin = node.open_session(ADMIN_TOKEN).unwrap();
        let txid = admin.transact(create_put("balance", "restored")).await.unwrap().txid;
        let lost_txid = store.expected.commit_after_backup.txid;
        assert!(txid > lost_txid, "txid is {txid}; expected over {lost_txid}");
        store.assert_lost_txid_is_refused(&admin).await;
    }
}

#[tokio::test(start_paused = true)]
async fn expiry_on_a_backup_gets_no_txid_of_the_original() {
    for fixture in ["release-0.2", "release-0.3-format-2", "release-0.3"] {
        let store = Store::open_fixture(fixture, "backup").await;
        let (sequencer, _) = store.cluster.start_sequencer("sequencer");
        let (_node, admin) = store.cluster.start_ready_node().await;
        sleep(Duration::from_secs(140)).await;
        assert_eq!(list_keys(&admin, "acme").await.unwrap(), ["balance"]);
        store.assert_lost_txid_is_refused(&admin).await;
        sequencer.kill_process();
    }
}

#[tokio::test(start_paused = true)]
async fn verification_backup_and_node_without_sequencer_read_a_store_without_changing_it() {
    for (fixture, root) in STORES {
        let store = Store::open_fixture(fixture, root).await;
        assert_eq!(store.cluster.list_problems().await, [""; 0]);
        let copy = store.cluster.create_backup().await;
        let node = store.cluster.start_node().await.unwrap();
        sleep(Duration::from_secs(5)).await;
        store.check_snapshots(&node.open_session(ADMIN_TOKEN).unwrap()).await;
        assert!(store.cluster.read_objects().await == store.objects, "the bucket changed");
        let _sequencer = copy.start_sequencer("sequencer");
        let (_node, admin) = copy.start_ready_node().await;
        store.check_snapshots(&admin).await;
    }
}
