//! Partitions in which the two sequencers reach only the bucket.

use logkv_log::format::Epoch;
use logkv_storage::testing::Fault;

use crate::support::{Store, sleep_ms, wait_until};

#[tokio::test(start_paused = true)]
async fn nodes_that_start_in_a_partition_find_the_standby() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    node.put_key("before").await;
    let names = ["new-1", "new-2", "new-3"];
    for name in names.into_iter().chain(["b"]) {
        store.network.partition_hosts(name, "a");
        store.network.partition_hosts(name, "node");
    }
    sleep_ms(5000).await;
    assert_eq!(store.get_newest_epoch().await, Epoch(1));
    let nodes = futures::future::join_all(names.map(|name| store.start_node(name))).await;
    wait_until(30, || nodes.iter().all(|node| node.client.is_connected())).await;
    nodes[0].put_key("after").await;
}

#[tokio::test(start_paused = true)]
async fn holder_keeps_its_epoch_while_deletions_fail() {
    let store = Store::new(2);
    let (active, standby, node) = store.start_cluster().await;
    for sequencer in [&active, &standby] {
        sequencer.bucket.set_faults(|request| (request.method == "DELETE").then_some(Fault::Fail));
    }
    store.network.partition_hosts("b", "a");
    store.network.partition_hosts("b", "node");
    sleep_ms(60_000).await;
    assert_eq!(store.get_newest_epoch().await, Epoch(1));
    node.put_key("key").await;
    active.bucket.set_faults(|_| None);
    sleep_ms(60_000).await;
    assert!(store.list_names("checkpoints/probes/challenge").await.len() <= 2);
    active.host.kill_process();
    sleep_ms(5000).await;
    assert_eq!(store.get_newest_epoch().await, Epoch(2));
}

/// A standby of release 0.1 or 0.2 knows only the first challenge's name, and no answer.
#[tokio::test(start_paused = true)]
async fn holder_deletes_the_challenges_of_an_earlier_release_after_a_slow_deletion() {
    for address in ["", "standby-of-this-release"] {
        let store = Store::new(3);
        let (active, node) = (store.start_sequencer("a"), store.start_node("node").await);
        node.put_key("key").await;
        let (bucket, name) = (store.get_client(), "checkpoints/probes/challenge-0000000001");
        let delay = Fault::Delay(std::time::Duration::from_millis(600));
        active.bucket.set_faults(move |request| (request.method == "DELETE").then_some(delay));
        for address in [address, "", ""] {
            let challenge = [&[0; 17], address.as_bytes()].concat();
            bucket.create(name, challenge.into()).await.unwrap();
            sleep_ms(3000).await;
            assert!(bucket.head(name).await.is_err());
        }
    }
}
