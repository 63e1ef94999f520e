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
