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
