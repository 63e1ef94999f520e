//! The bucket loses a successor's seals, while its claim stays and the predecessor still uploads.

use std::time::Duration;

use logkv_feed::WriteOutcome;
use logkv_log::format::SEAL;
use logkv_storage::Bucket;
use logkv_storage::testing::{Fault, Request};

use crate::support::{Node, Sequencer, Store, sleep_ms};

async fn start_cluster(store: &Store) -> (Sequencer, Sequencer, Node) {
    let (active, standby, node) = store.start_cluster().await;
    [&active, &standby].iter().for_each(|sequencer| sequencer.bucket.disable_latency());
    node.put_key("first").await;
    sleep_ms(1000).await;
    (active, standby, node)
}

/// Waits for the first segment of epoch 2, which fixes the end of epoch 1, and deletes the seals of epoch 1.
async fn delete_seals(store: &Store) {
    while store.list_names("log/0000000002/").await.is_empty() {
        sleep_ms(1).await;
    }
    let objects = store.objects.list("log/0000000001/", "", usize::MAX).await.unwrap();
    let seals = objects.into_iter().filter(|object| object.size_bytes == SEAL.len() as u64);
    let names = Vec::from_iter(seals.map(|object| object.name));
    assert!(!names.is_empty(), "epoch 1 has no seal");
    store.objects.delete(&names).await.unwrap();
}

async fn assert_commit_is_in_log(store: &Store, outcome: WriteOutcome, key: &str) {
    let WriteOutcome::Committed(commit) = outcome else { panic!("{outcome:?} is not a commit") };
    let rows = store.read_log().await;
    assert!(rows.iter().any(|row| (row.txid, &*row.key) == (commit.txid, key)), "{key} is lost");
}

fn create_delay(request: &Request, method: &str, prefix: &str, delay_ms: u64) -> Option<Fault> {
    request.matches(method, prefix).then_some(Fault::Delay(Duration::from_millis(delay_ms)))
}

#[tokio::test(start_paused = true)]
async fn predecessor_with_slow_probes_acknowledges_no_write_in_the_slot_of_a_lost_seal() {
    let store = Store::new(1);
    let (active, _standby, node) = start_cluster(&store).await;
    active.bucket.set_faults(|request| create_delay(request, "GET", "epochs/", 1500));
    store.network.partition_hosts("a", "b");
    delete_seals(&store).await;
    let outcome = node.submit_write(&node.create_write("acme", "later")).await;
    assert_commit_is_in_log(&store, outcome, "later").await;
}

#[tokio::test(start_paused = true)]
async fn late_upload_of_a_handoff_is_not_acknowledged_in_the_slot_of_a_lost_seal() {
    let store = Store::new(1);
    let (active, _standby, node) = start_cluster(&store).await;
    active.bucket.set_faults(|request| create_delay(request, "PUT", "log/", 800));
    // The successor must not reach the node before the upload has landed.
    store.network.partition_hosts("node", "b");
    let write = node.submit_write(&node.create_write("acme", "late"));
    sleep_ms(20).await;
    active.shutdown.cancel();
    delete_seals(&store).await;
    sleep_ms(500).await;
    store.network.heal_partitions();
    assert_commit_is_in_log(&store, write.await, "late").await;
}

/// The holder of a handoff ignores the claim, and here it never learns that its standby has stopped waiting.
#[tokio::test(start_paused = true)]
async fn holder_that_offers_its_epoch_acknowledges_no_write_in_the_slot_of_a_lost_seal() {
    let store = Store::new(1);
    let (active, standby, node) = start_cluster(&store).await;
    standby.bucket.set_faults(|request| create_delay(request, "PUT", "epochs/", 50));
    active.shutdown.cancel();
    sleep_ms(20).await;
    store.network.partition_hosts("a", "b");
    delete_seals(&store).await;
    let outcome = node.submit_write(&node.create_write("acme", "later")).await;
    assert_commit_is_in_log(&store, outcome, "later").await;
}
