//! The lease of a node that has no sequencer, while its first reading of the log takes minutes.

use std::time::Duration;

use logkv_log::state::SettingsChange;
use logkv_storage::testing::Fault;

use crate::support::{Store, sleep_ms};

/// Returns for how many of 40 s a node that is cut off keeps its lease, if it misses a write and perhaps a revocation.
async fn count_leased_seconds(has_revocation: bool) -> usize {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let cut_off = store.start_node("cut-off").await;
    node.put_key("first").await;
    let old_segments = store.list_names("log/").await;
    node.put_key("second").await;
    cut_off.client.request_barrier().await;
    cut_off.bucket.set_faults(move |request| {
        old_segments.contains(&request.name).then_some(Fault::Delay(Duration::from_secs(120)))
    });
    ["a", "b"].iter().for_each(|name| store.network.partition_hosts("cut-off", name));
    node.put_key("third").await;
    if has_revocation {
        let expiry_time = node.get_time() + Duration::from_secs(3600);
        let change = SettingsChange::RevokeToken { token_id: "token".into(), expiry_time };
        node.client.change_settings(change).await.unwrap();
    }
    let mut leased_count = 0;
    for _ in 0..40 {
        cut_off.client.request_log_reading();
        sleep_ms(1000).await;
        let now = cut_off.host.get_environment().get_instant();
        leased_count += usize::from(cut_off.client.check_view_lease(now).is_ok());
    }
    leased_count
}

#[tokio::test(start_paused = true)]
async fn newest_segments_renew_the_lease_unless_they_change_the_settings() {
    assert_eq!(count_leased_seconds(false).await, 40);
    assert!(count_leased_seconds(true).await < 20);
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
