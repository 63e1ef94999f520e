//! Commit times and the retention floor while wall clocks step.

use std::time::Duration;

use logkv_feed::{Commit, WriteOutcome};
use logkv_log::state::SettingsChange;
use logkv_protocol::{ErrorCode, RequestId, Txid};

use crate::support::{Node, Sequencer, Store, sleep_ms, wait_until};

/// Writes with a request ID on the store's clock, as the clients do.
async fn commit_write(store: &Store, node: &Node) -> Commit {
    let mut write = node.create_write("acme", "k");
    write.request_id =
        RequestId::new(node.client.get_store_time(), store.environment.get_random_u128());
    let outcome = node.submit_write(&write).await;
    let WriteOutcome::Committed(commit) = outcome else { panic!("{outcome:?}") };
    commit
}

/// Asserts by how much a new write's commit time is ahead of the node's wall clock.
async fn assert_commit_offset(store: &Store, node: &Node, expected_s: i64) {
    let offset_us = commit_write(store, node).await.time.0 as i64 - node.get_time().0 as i64;
    assert!((offset_us - expected_s * 1_000_000).abs() < 3_000_000, "the offset is {offset_us} µs");
}

/// Commits a write with a retention of 600 s, and 300 s later moves to a new host after a day's downtime.
async fn restart_after_downtime() -> (Store, Sequencer, Node, Txid) {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(600);
    let (active, standby, node) = store.start_cluster().await;
    let txid = node.put_key("k").await;
    sleep_ms(300_000).await;
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    let successor = store.start_sequencer("c");
    [&store.host, &successor.host, &node.host].iter().for_each(|host| host.set_wall_offset(86_400));
    node.client.request_barrier().await;
    assert_commit_offset(&store, &node, 0).await;
    sleep_ms(3000).await;
    assert!(node.has_problem("history expires up to 864").await);
    (store, successor, node, txid)
}

#[tokio::test(start_paused = true)]
async fn downtime_adds_nothing_to_the_age_of_history() {
    let (_store, _sequencer, node, txid) = restart_after_downtime().await;
    sleep_ms(280_000).await;
    assert_eq!(node.client.get_floor_txid(), Txid::ZERO);
    wait_until(50, || node.client.get_floor_txid() == txid).await;
    // The write after the downtime expires on time.
    wait_until(310, || node.client.get_floor_txid() > txid).await;
    assert!(!node.has_problem("history expires").await);
}

#[tokio::test(start_paused = true)]
async fn shorter_retention_counts_a_downtime_only_while_the_clocks_agree() {
    for (offset_s, is_expired) in [(86_400, true), (0, false)] {
        let (store, sequencer, node, txid) = restart_after_downtime().await;
        [&store.host, &sequencer.host].iter().for_each(|host| host.set_wall_offset(offset_s));
        let change = SettingsChange::SetRetention(Duration::from_secs(590));
        node.client.change_settings(change).await.unwrap();
        sleep_ms(10_000).await;
        assert_eq!(node.client.get_floor_txid() == txid, is_expired);
        [sequencer.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn persistent_step_is_reported_then_followed_and_slewed_back_after_its_correction() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    [&store.host, &active.host].iter().for_each(|host| host.set_wall_offset(300));
    sleep_ms(4000).await;
    assert_commit_offset(&store, &node, 0).await;
    assert!(node.has_problem("stepped forward").await);
    let outcome = node.client.resolve_time(node.get_time() + Duration::from_secs(299)).await;
    assert_eq!(outcome.unwrap_err().get_code(), ErrorCode::Unavailable);
    sleep_ms(40_000).await;
    assert_commit_offset(&store, &node, 300).await;
    assert!(!node.has_problem("clock").await);
    [&store.host, &active.host].iter().for_each(|host| host.set_wall_offset(0));
    node.client.request_handoff().await.unwrap();
    for expected_s in [300, 150] {
        assert_commit_offset(&store, &node, expected_s).await;
        assert!(node.has_problem("ahead of the bucket's clock").await);
        sleep_ms(1_500_000).await;
    }
    assert_commit_offset(&store, &node, 0).await;
    assert!(!node.has_problem("clock").await);
}

/// A node subtracts the offset from the commit clock to find the timers that are due.
#[tokio::test(start_paused = true)]
async fn connected_node_learns_the_offset_of_a_step() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    sleep_ms(30_000).await;
    let get_offset = || node.client.get_view().settings.clock_offset;
    let previous_offset = get_offset();
    [&store.host, &active.host].iter().for_each(|host| host.set_wall_offset(30));
    wait_until(5, || get_offset() >= previous_offset + Duration::from_secs(28)).await;
}

#[tokio::test(start_paused = true)]
async fn writes_succeed_after_the_bucket_clock_steps_forward_and_back() {
    for (max_step_s, is_followed) in [(60, false), (3600, true)] {
        let mut store = Store::new(1);
        store.config.max_clock_step = Duration::from_secs(max_step_s);
        let (active, standby, node) = store.start_cluster().await;
        for offset_s in [600, 0, 0] {
            store.host.set_wall_offset(offset_s);
            // A takeover reads the bucket's clock.
            node.client.request_handoff().await.unwrap();
            sleep_ms(3000).await;
            let lead_s = (commit_write(&store, &node).await.time - node.get_time()).as_secs();
            assert!(if is_followed { lead_s > 500 } else { lead_s < 3 }, "the lead is {lead_s} s");
        }
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn max_clock_step_decides_whether_a_restart_follows_a_step() {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(600);
    let (mut sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.put_key("k").await;
    for (max_step_s, expected_s) in [(60, 0), (90_000, 86_400)] {
        sequencer.host.kill_process();
        sleep_ms(1000).await;
        store.config.max_clock_step = Duration::from_secs(max_step_s);
        sequencer = store.start_sequencer("a");
        [&store.host, &sequencer.host].iter().for_each(|host| host.set_wall_offset(86_400));
        sleep_ms(10_000).await;
        assert_commit_offset(&store, &node, expected_s).await;
        assert_eq!(node.client.get_floor_txid(), Txid::ZERO);
    }
}

#[tokio::test(start_paused = true)]
async fn present_time_resolves_on_a_sequencer_whose_clock_is_behind() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let txid = node.put_key("k").await;
    for offset_s in [-600, -3, -2, -1] {
        active.host.set_wall_offset(offset_s);
        sleep_ms(5000).await;
        assert_eq!(node.client.resolve_time(node.get_time()).await, Ok(txid), "at {offset_s} s");
    }
}
