//! A node that is paused over two takeovers, until the segments that link their epochs have expired.

use std::time::Duration;

use bytes::Bytes;
use logkv_log::audit::RetainedLog;
use logkv_log::format::{Position, SEAL};

use crate::support::{Store, sleep_ms, start_indexer};

/// Returns the damage that the node reports. The last segment that it has seen is lost before the takeovers
/// if `is_lost`. Otherwise its slot gets a paused claimant's seal, after it has expired.
async fn resume_node_after_expiry(is_lost: bool) -> Option<String> {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(5);
    let (first, paused) = (store.start_sequencer("a"), store.start_node("paused").await);
    paused.put_keys("old", 20).await;
    let prefix = store.get_newest_epoch().await.get_log_prefix();
    let list_names = async || store.list_names(&prefix).await;
    let checkpoint_names = store.list_names("checkpoints/").await;
    paused.put_key("last").await;
    paused.client.request_barrier().await;
    paused.host.pause_process();
    first.host.kill_process();
    let last_name = list_names().await.pop().unwrap();
    sleep_ms(1000).await;
    if is_lost {
        let mut names = list_names().await;
        names.retain(|name| *name >= last_name);
        names.extend(store.list_names("checkpoints/").await);
        names.retain(|name| !checkpoint_names.contains(name));
        store.get_client().delete(&names).await.unwrap();
    }
    let (second, node) = (store.start_sequencer("b"), store.start_node("node").await);
    node.put_key("second").await;
    second.host.kill_process();
    let _third = store.start_sequencer("c");
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    let next_start =
        Position::parse_object_name(&last_name).unwrap().epoch.get_next().get_position(0);
    while store.list_names("log/").await.contains(&next_start.get_object_name()) {
        node.put_key("third").await;
        sleep_ms(5000).await;
    }
    store.get_client().create(&last_name, Bytes::from_static(SEAL)).await.unwrap();
    paused.host.resume_process(Duration::ZERO);
    sleep_ms(15_000).await;
    let damage = paused.client.get_log_damage();
    assert_eq!(paused.client.is_connected(), damage.is_none());
    damage
}

#[tokio::test(start_paused = true)]
async fn late_seal_in_an_expired_slot_stops_no_node() {
    assert_eq!(resume_node_after_expiry(false).await, None);
}

#[tokio::test(start_paused = true)]
async fn loss_is_detected_after_the_later_epochs_have_expired() {
    assert!(resume_node_after_expiry(true).await.unwrap().contains("no longer holds"));
}

#[tokio::test(start_paused = true)]
async fn late_seal_in_an_expired_slot_does_not_end_the_log_of_a_copy() {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(5);
    let (_sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.put_key("copied").await;
    let (bucket, log) = (store.get_client(), RetainedLog::open(store.get_client()).await.unwrap());
    let head = log.read_head().await.unwrap();
    let name = head.end.get_previous().unwrap().get_object_name();
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    while bucket.has_object(&name).await.unwrap() {
        node.put_key("later").await;
        sleep_ms(5000).await;
    }
    bucket.create(&name, Bytes::from_static(SEAL)).await.unwrap();
    assert_eq!(log.has_prefix(head).await, Ok(true));
}
