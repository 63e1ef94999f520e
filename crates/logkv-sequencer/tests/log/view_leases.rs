//! The lease of a node that has no sequencer, while its first reading of the log takes minutes.

use std::time::Duration;

use logkv_log::record::TENANT_DELETION_KEY;
use logkv_log::state::SettingsChange;
use logkv_storage::testing::Fault;

use crate::support::{Node, Store, get_txid, sleep_ms, wait_until};

/// Returns a node that reaches no sequencer, and whose GETs of the tail's older segments never end in time.
async fn start_cut_off_node(store: &Store, node: &Node) -> Node {
    let cut_off = store.start_node("cut-off").await;
    node.put_key("first").await;
    let old_segments = store.list_names("log/").await;
    node.put_key("second").await;
    cut_off.client.request_barrier().await;
    cut_off.bucket.set_faults(move |request| {
        old_segments.contains(&request.name).then_some(Fault::Delay(Duration::from_secs(120)))
    });
    ["a", "b"].iter().for_each(|name| store.network.partition_hosts("cut-off", name));
    cut_off
}

async fn revoke_token(node: &Node, token_id: &str) {
    let expiry_time = node.get_time() + Duration::from_secs(3600);
    let change = SettingsChange::RevokeToken { token_id: token_id.into(), expiry_time };
    node.client.change_settings(change).await.unwrap();
}

async fn assert_lease(node: &Node, duration_s: u64) {
    for _ in 0..duration_s {
        node.client.request_log_reading();
        sleep_ms(1000).await;
        node.client.check_view_lease(node.host.get_environment().get_instant()).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn newest_segments_renew_the_lease_and_update_the_settings() {
    for has_changes in [false, true] {
        let store = Store::new(1);
        let (_active, _standby, node) = store.start_cluster().await;
        let cut_off = start_cut_off_node(&store, &node).await;
        node.put_key("third").await;
        if has_changes {
            revoke_token(&node, "token").await;
            get_txid(node.submit_write(&node.create_write("acme", TENANT_DELETION_KEY)).await);
        }
        // The changes must take effect within 20 s, and the lease must outlast them.
        for duration_s in [19, 21] {
            assert_lease(&cut_off, duration_s).await;
            assert_eq!(cut_off.client.get_view().settings, node.client.get_view().settings);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn newest_segments_renew_the_lease_and_raise_the_floor() {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(5);
    let (_active, _standby, node) = store.start_cluster().await;
    let cut_off = start_cut_off_node(&store, &node).await;
    let txid = node.put_key("third").await;
    let assert_floor = async {
        wait_until(20, || node.client.get_floor_txid() == txid).await;
        wait_until(19, || cut_off.client.get_floor_txid() == txid).await;
    };
    tokio::join!(assert_lease(&cut_off, 40), assert_floor);
    assert_eq!(cut_off.client.get_floor_txid(), txid);
}

#[tokio::test(start_paused = true)]
async fn slow_first_reading_undoes_no_later_revocation() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    // The reading then finds the log's end before it reads the slow segments.
    active
        .bucket
        .set_faults(|request| request.matches("PUT", "checkpoints/state/").then_some(Fault::Fail));
    let cut_off = store.start_node("cut-off").await;
    node.put_keys("key", 300).await;
    cut_off.client.request_barrier().await;
    ["a", "b"].iter().for_each(|name| store.network.partition_hosts("cut-off", name));
    cut_off.bucket_client.set_request_budget(8.0);
    for _ in 0..15 {
        cut_off.client.request_log_reading();
        sleep_ms(1000).await;
    }
    revoke_token(&node, "token").await;
    let is_revoked = || cut_off.client.get_view().settings.revoked_tokens.contains_key("token");
    wait_until(10, is_revoked).await;
    assert!(!cut_off.client.is_log_halted());
    wait_until(120, || {
        assert!(is_revoked());
        cut_off.client.is_log_halted()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn lease_ends_during_a_suspension_that_only_the_wall_clock_counts() {
    let store = Store::new(2);
    let (_active, _standby, node) = store.start_cluster().await;
    let has_lease =
        || node.client.check_view_lease(node.host.get_environment().get_instant()).is_ok();
    let earlier_barrier = node.client.request_barrier();
    sleep_ms(100).await;
    node.host.set_wall_offset(25);
    assert!(!has_lease());
    earlier_barrier.await;
    assert!(!has_lease());
    node.client.request_barrier().await;
    assert!(has_lease());
    // A step back must not hide a later suspension.
    node.host.set_wall_offset(-3600);
    assert!(has_lease());
    node.client.request_barrier().await;
    ["a", "b"].iter().for_each(|name| {
        store.network.partition_hosts(&node.host.get_environment().get_clock_id(), name)
    });
    node.host.set_wall_offset(-3575);
    assert!(!has_lease());
    for _ in 0..15 {
        node.client.request_log_reading();
        sleep_ms(1000).await;
    }
    assert!(has_lease());
}
