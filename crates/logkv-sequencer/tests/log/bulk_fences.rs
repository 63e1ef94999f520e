//! A fence of bulk transactions binds every later sequencer.

use futures::future::join_all;
use logkv_feed::{ReadSet, WriteOutcome};
use logkv_log::record::TENANT_DELETION_KEY;
use logkv_log::state::{BulkFence, SettingsChange};
use logkv_protocol::v1::TenantLimits;
use logkv_protocol::{ErrorCode, TenantHash, Timestamp};

use crate::support::{Node, Store, get_error_code, get_txid, sleep_ms};

#[tokio::test(start_paused = true)]
async fn fenced_transaction_commits_after_a_restart_only_with_the_new_version() {
    let store = Store::new(1);
    let (active, node) = (store.start_sequencer("a"), store.start_node("node").await);
    let tenant_hash = TenantHash::from_name(b"acme");
    let fence = BulkFence { tenant_hash, prefix: "row/".into(), writer: "admin".into() };
    let version = node.client.commit_bulk_fence(fence).await.unwrap();
    // A checkpoint then covers the fence.
    node.put_keys("key", 1500).await;
    active.host.kill_process();
    let _restarted = store.start_sequencer("a");
    sleep_ms(5000).await;
    let create_read_set =
        |version| Some(ReadSet { fence_version: Some(version), ..ReadSet::default() });
    for (tenant, key, is_fenced) in
        [("acme", "row/1", true), ("acme", "rows", false), ("other", "row/1", false)]
    {
        let mut write = node.create_write(tenant, key);
        write.read_set = create_read_set(Timestamp(version.0 - 1));
        if is_fenced {
            let outcome = node.submit_write(&write).await;
            let WriteOutcome::Failed(error) = outcome else { panic!("{outcome:?} is no refusal") };
            assert_eq!(error.fence_version, Some(version.0));
            write.read_set = create_read_set(version);
        }
        get_txid(node.submit_write(&write).await);
    }
    get_txid(node.submit_write(&node.create_write("acme", "row/2")).await);
}

#[tokio::test(start_paused = true)]
async fn fence_outlasts_the_request_ids_the_retention_and_a_restart() {
    for retention_s in [10, 86_400] {
        let mut store = Store::new(1);
        store.config.retention = std::time::Duration::from_secs(retention_s);
        let (active, node) = (store.start_sequencer("a"), store.start_node("node").await);
        let fence_prefix = |tenant: &str| {
            let tenant_hash = TenantHash::from_name(tenant.as_bytes());
            let (prefix, writer) = ("row/".into(), "admin".into());
            node.client.commit_bulk_fence(BulkFence { tenant_hash, prefix, writer })
        };
        let version = fence_prefix("acme").await.unwrap();
        node.put_key("key").await;
        sleep_ms(100_000).await;
        let other_version = fence_prefix("other").await.unwrap();
        active.host.kill_process();
        let _restarted = store.start_sequencer("a");
        sleep_ms(5000).await;
        let mut write = node.create_write("acme", "row/1");
        let fence_version = Some(Timestamp(version.0 - 1));
        write.read_set = Some(ReadSet { fence_version, ..ReadSet::default() });
        let outcome = node.submit_write(&write).await;
        let WriteOutcome::Failed(error) = outcome else { panic!("{outcome:?} is no refusal") };
        assert_eq!(error.fence_version, Some(other_version.0));
        write.read_set = Some(ReadSet { fence_version: Some(version), ..ReadSet::default() });
        get_txid(node.submit_write(&write).await);
    }
}

async fn fence_rows(node: &Node, tenant: &str) -> Timestamp {
    let tenant_hash = TenantHash::from_name(tenant.as_bytes());
    let fence = BulkFence { tenant_hash, prefix: "row/".into(), writer: "admin".into() };
    node.client.commit_bulk_fence(fence).await.unwrap()
}

async fn put_fenced_key(node: &Node, tenant: &str, key: &str, version: Timestamp) -> WriteOutcome {
    let mut write = node.create_write(tenant, key);
    write.read_set = Some(ReadSet { fence_version: Some(version), ..ReadSet::default() });
    node.submit_write(&write).await
}

#[tokio::test(start_paused = true)]
async fn write_limit_precedes_the_search_of_fences() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    fence_rows(&node, "acme").await;
    let limits = TenantLimits { writes_per_s: Some(0), ..Default::default() };
    let change = SettingsChange::SetTenantLimits { tenant: "acme".into(), limits };
    node.client.change_settings(change).await.unwrap();
    let outcome = put_fenced_key(&node, "acme", "row/1", Timestamp(1)).await;
    assert_eq!(get_error_code(&outcome), Some(ErrorCode::Throttled));
}

#[tokio::test(start_paused = true)]
async fn refusals_by_fences_are_bounded_without_a_write_limit() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let version = fence_rows(&node, "acme").await;
    fence_rows(&node, "other").await;
    let tenants = ["acme"; 10_000].into_iter().chain(["other"]);
    let puts = tenants.map(|tenant| put_fenced_key(&node, tenant, "row/1", Timestamp(1)));
    let mut codes = Vec::from_iter(join_all(puts).await.iter().map(get_error_code));
    assert_eq!(codes.pop().unwrap(), Some(ErrorCode::ConditionFailed));
    let count_code = |code| codes.iter().filter(|each| **each == Some(code)).count();
    let counts = [ErrorCode::ConditionFailed, ErrorCode::Throttled].map(count_code);
    assert!(counts.iter().all(|count| *count > 1000), "{counts:?}");
    sleep_ms(1000).await;
    get_txid(put_fenced_key(&node, "acme", "row/1", version).await);
}

#[tokio::test(start_paused = true)]
async fn refusals_of_many_tokens_are_bounded_but_one_token_leaves_a_budget_for_the_others() {
    for (token_count, expected) in [(1, ErrorCode::ConditionFailed), (100, ErrorCode::Throttled)] {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        fence_rows(&node, "acme").await;
        fence_rows(&node, "other").await;
        let submit_put = |(tenant, writer)| {
            let mut write = node.create_write(tenant, "row/1");
            let read_set = ReadSet { fence_version: Some(Timestamp(1)), ..ReadSet::default() };
            (write.writer, write.read_set) = (writer, Some(read_set));
            node.submit_write(&write)
        };
        let senders = (0..40_000).map(|index| ("acme", format!("{}", index % token_count)));
        let senders = senders.chain(["acme", "other"].map(|tenant| (tenant, "last".into())));
        let outcomes = join_all(senders.map(submit_put)).await;
        let codes = Vec::from_iter(outcomes[40_000..].iter().flat_map(get_error_code));
        assert_eq!(codes, [expected, ErrorCode::ConditionFailed], "{token_count} tokens");
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn next_tenant_cannot_observe_the_fences_of_a_deleted_one() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let old_version = Timestamp(fence_rows(&node, "acme").await.0 - 1);
    node.put_key(TENANT_DELETION_KEY).await;
    let outcome = put_fenced_key(&node, "acme.1", "row/1", old_version).await;
    assert_eq!(put_fenced_key(&node, "acme.1", "other/1", old_version).await, outcome);
    let WriteOutcome::Failed(error) = outcome else { panic!("{outcome:?} is no refusal") };
    assert!(!error.message.contains("row/"), "{error}");
    let version = Timestamp(error.fence_version.unwrap());
    get_txid(put_fenced_key(&node, "acme.1", "row/1", version).await);

    let next_version = fence_rows(&node, "acme").await;
    let outcome = put_fenced_key(&node, "acme.1", "row/1", version).await;
    assert_eq!(get_error_code(&outcome), Some(ErrorCode::ConditionFailed));
    get_txid(put_fenced_key(&node, "acme.1", "row/1", next_version).await);
}
