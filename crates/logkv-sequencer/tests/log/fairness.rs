//! A random one wins among the writes that require the same version.

use std::time::Duration;

use logkv_feed::WriteOutcome;
use logkv_log::wire::KeyRule;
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
    for is_bucket_fast in [false, true] {
        let store = Store::new(1);
        let (active, _standby, node) = store.start_cluster().await;
        if is_bucket_fast {
            active.bucket.disable_latency();
        }
        let (mut txid, mut win_count) = (Txid::ZERO, 0);
        for _ in 0..200 {
            let (new_txid, is_won) = race_writes(&node, "lock", txid, 30).await;
            (txid, win_count) = (new_txid, win_count + u32::from(is_won));
        }
        assert!(win_count >= 20, "it won {win_count} of 200 versions; fast: {is_bucket_fast}");
    }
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

/// Returns the mean duration of 100 writes of one key, each with a condition on the previous one if `has_condition`.
/// With `has_rival`, a condition fails on each version first.
async fn measure_updates(node: &Node, key: &str, has_condition: bool, has_rival: bool) -> Duration {
    let (mut txid, mut duration) = (Txid::ZERO, Duration::ZERO);
    for _ in 0..100 {
        let snapshot_txid = node.client.request_barrier().await;
        if has_rival && txid > Txid::ZERO {
            let mut rival = node.create_write("acme", key).with_condition(txid, snapshot_txid);
            rival.read_set.as_mut().unwrap().reads[0].rule = KeyRule::Condition(Txid::ZERO);
            assert!(matches!(node.submit_write(&rival).await, WriteOutcome::Failed(_)));
        }
        sleep_ms(50).await;
        let write = node.create_write("acme", key);
        let write = if has_condition { write.with_condition(txid, snapshot_txid) } else { write };
        let start = tokio::time::Instant::now();
        txid = get_txid(node.submit_write(&write).await);
        duration += start.elapsed() / 100;
    }
    duration
}

#[tokio::test(start_paused = true)]
async fn only_contended_conditions_wait() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    active.bucket.disable_latency();
    measure_updates(&node, "warm-up", true, false).await;
    let plain = measure_updates(&node, "plain", false, false).await;
    let conditional = measure_updates(&node, "conditional", true, false).await;
    let contended = measure_updates(&node, "contended", true, true).await;
    println!("plain {plain:?}, conditional {conditional:?}, contended {contended:?}");
    assert!(conditional.abs_diff(plain) < Duration::from_millis(1));
    assert!((40..60).contains(&(contended - plain).as_millis()));
}
