//! A fence of bulk transactions binds every later sequencer.

use logkv_feed::{ReadSet, WriteOutcome};
use logkv_log::state::BulkFence;
use logkv_protocol::{TenantHash, Timestamp};

use crate::support::{Store, get_txid, sleep_ms};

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
