//! A failed condition is final for its request ID.

use logkv_log::record::TENANT_DELETION_KEY;
use logkv_protocol::{ErrorCode, Txid};
use logkv_storage::testing::Fault;

use crate::support::{Node, Store, Write, get_error_code, get_txid, sleep_ms};

/// Sends the attempt of `write` that has found its key absent at the latest txid.
pub async fn send_late_attempt(node: &Node, write: &Write) -> Option<ErrorCode> {
    loop {
        let snapshot_txid = node.client.request_barrier().await;
        let attempt = write.clone().with_condition(Txid::ZERO, snapshot_txid);
        match node.submit_write(&attempt).await {
            logkv_feed::WriteOutcome::StaleSnapshot => {}
            outcome => return get_error_code(&outcome),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn attempt_whose_condition_holds_again_is_refused_by_every_later_sequencer() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    let (write, snapshot_txid) =
        (node.create_write("acme", "lock"), node.client.request_barrier().await);
    get_txid(
        node.submit_write(
            &node.create_write("acme", "lock").with_condition(Txid::ZERO, snapshot_txid),
        )
        .await,
    );
    let repeat = node.submit_write(&write.clone().with_condition(Txid::ZERO, snapshot_txid)).await;
    assert_eq!(get_error_code(&repeat), Some(ErrorCode::ConditionFailed));
    active.host.kill_process();
    // The successor knows no write of the key, so the attempt's own read decides.
    assert_eq!(send_late_attempt(&node, &write).await, Some(ErrorCode::ConditionFailed));
    node.put_keys("key", 1500).await;
    standby.host.kill_process();
    let _restarted = store.start_sequencer("a");
    sleep_ms(5000).await;
    assert_eq!(send_late_attempt(&node, &write).await, Some(ErrorCode::ConditionFailed));
    let other_write = node.create_write("acme", "lock");
    assert_eq!(send_late_attempt(&node, &other_write).await, None);
}

#[tokio::test(start_paused = true)]
async fn deletion_is_not_refused_for_another_that_never_commits() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let other_node = store.start_node("other").await;
    other_node.client.request_barrier().await;
    sleep_ms(2000).await;
    let deletion = node.create_write("acme", TENANT_DELETION_KEY);
    sleep_ms(100).await;
    active.bucket.set_faults(|request| request.matches("PUT", "log/").then_some(Fault::Fail));
    let _lost = other_node.submit_write(&other_node.create_write("acme", TENANT_DELETION_KEY));
    sleep_ms(500).await;
    other_node.host.kill_process();
    let outcome = node.submit_write(&deletion);
    sleep_ms(500).await;
    active.host.kill_process();
    store.assert_log([(get_txid(outcome.await), TENANT_DELETION_KEY.into())]).await;
}
