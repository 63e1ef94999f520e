//! A random one wins among the writes that require the same version.

use logkv_feed::WriteOutcome;
use logkv_protocol::Txid;

use crate::support::{Node, Store, get_txid, sleep_ms};

/// Returns the txid of the winner, and whether that is the write which was sent `lag_ms` later.
async fn race_writes(node: &Node, key: &str, required_txid: Txid, lag_ms: u64) -> (Txid, bool) {
    let snapshot_txid = node.client.request_barrier().await;
    let submit_after = async |delay_ms| {
        sleep_ms(delay_ms).await;
        let write = node.create_write("acme", key).with_condition(required_txid, snapshot_txid);
        node.submit_write(&write).await
    };
    match tokio::join!(submit_after(0), submit_after(lag_ms)) {
        (WriteOutcome::Committed(commit), WriteOutcome::Failed(_)) => (commit.txid, false),
        (WriteOutcome::Failed(_), WriteOutcome::Committed(commit)) => (commit.txid, true),
        outcomes => panic!("the outcomes are {outcomes:?}; expected one commit"),
    }
}

#[tokio::test(start_paused = true)]
async fn client_with_5_ms_more_latency_wins_some_new_keys() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let mut win_count = 0;
    for index in 0..200 {
        win_count += u32::from(race_writes(&node, &format!("job/{index}"), Txid::ZERO, 5).await.1);
    }
    assert!(win_count >= 30, "it won {win_count} of 200 keys");
}

#[tokio::test(start_paused = true)]
async fn client_with_30_ms_more_latency_wins_some_versions_of_a_contended_key() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let (mut txid, mut win_count) = (Txid::ZERO, 0);
    for _ in 0..200 {
        let (new_txid, is_won) = race_writes(&node, "lock", txid, 30).await;
        (txid, win_count) = (new_txid, win_count + u32::from(is_won));
    }
    assert!(win_count >= 20, "it won {win_count} of 200 versions");
}

#[tokio::test(start_paused = true)]
async fn client_with_30_ms_more_latency_wins_some_new_keys_and_later_writes_wait_no_longer() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let mut win_count = 0;
    for index in 0..200 {
        win_count += u32::from(race_writes(&node, &format!("job/{index}"), Txid::ZERO, 30).await.1);
    }
    assert!(win_count >= 20, "it won {win_count} of 200 keys");

    let measure_creations = async |tenant: &str, count: u32| {
        let start = tokio::time::Instant::now();
        for index in 0..count {
            let snapshot_txid = node.client.request_barrier().await;
            let write = node.create_write(tenant, &format!("{count}/{index}"));
            get_txid(node.submit_write(&write.with_condition(Txid::ZERO, snapshot_txid)).await);
        }
        start.elapsed() / count
    };
    measure_creations("acme", 8).await;
    let durations = [measure_creations("acme", 100).await, measure_creations("other", 100).await];
    assert!(durations[0].abs_diff(durations[1]).as_millis() < 10, "{durations:?}");
}
