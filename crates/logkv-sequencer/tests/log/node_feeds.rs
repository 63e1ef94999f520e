//! The one feed that carries all of a node's shards.

use std::time::Duration;

use logkv_protocol::{HashRange, Txid};
use logkv_storage::envelope::FormatVersion;
use metrics_exporter_prometheus::PrometheusBuilder;

use crate::support::{Node, Replica, Store, read_counter, sleep_ms, wait_until};

/// Subscribes to one shard in each `interval_ms`.
async fn start_replicas(node: &Node, interval_ms: u64) -> Vec<(Replica, HashRange)> {
    node.client.request_barrier().await;
    let (routes, mut replicas) = (node.client.get_view().shards.clone(), Vec::new());
    for route in routes {
        replicas.push((Replica::start(node, route.id), route.range));
        sleep_ms(interval_ms).await;
    }
    replicas
}

async fn assert_rows(store: &Store, replicas: &[(Replica, HashRange)], txid: Txid) {
    let log = store.read_log().await;
    for (replica, range) in replicas {
        wait_until(5, || replica.get_committed_txid() == txid).await;
        let expected_rows = log.iter().filter(|row| range.contains(row.tenant_hash));
        assert_eq!(replica.get_committed_rows(), expected_rows.cloned().collect::<Vec<_>>());
        assert_eq!(replica.inspect_contents(|contents| contents.reset_count), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn messages_of_a_commit_do_not_grow_with_the_shard_count() {
    let recorder = PrometheusBuilder::new().build_recorder();
    let _guard = metrics::set_default_local_recorder(&recorder);
    let mut store = Store::new(1);
    store.config.shard_count = 512;
    let (_active, _standby, node) = store.start_cluster().await;
    let replicas = start_replicas(&node, 0).await;
    assert_rows(&store, &replicas, node.put_key("first").await).await;
    let initial_count = read_counter(&recorder, "logkv_feed_messages_total");
    assert_rows(&store, &replicas, node.put_key("second").await).await;
    // The slice, and a mark for its cut and for its commit.
    assert_eq!(read_counter(&recorder, "logkv_feed_messages_total") - initial_count, 3);
}

#[tokio::test(start_paused = true)]
async fn shards_join_and_leave_a_busy_feed_without_losing_a_row() {
    let mut store = Store::new(2);
    store.config.shard_count = 64;
    let (_active, _standby, node) = store.start_cluster().await;
    let replace_replicas = async {
        let mut replicas = start_replicas(&node, 13).await;
        replicas.extend(start_replicas(&node, 17).await);
        replicas.drain(..32);
        replicas
    };
    let (_, replicas) = futures::join!(node.put_keys("k", 600), replace_replicas);
    assert_rows(&store, &replicas, node.put_key("last").await).await;
}

#[tokio::test(start_paused = true)]
async fn shards_of_a_lagging_feed_catch_up_and_rejoin_it() {
    for version in [FormatVersion::V5, FormatVersion::V6] {
        assert_catch_ups(version).await;
    }
}

async fn assert_catch_ups(version: FormatVersion) {
    let recorder = PrometheusBuilder::new().build_recorder();
    let _guard = metrics::set_default_local_recorder(&recorder);
    let mut store = Store::new(3);
    store.config.shard_count = 4;
    store.create_in_format(version).await;
    let (active, standby, node) = store.start_cluster().await;
    let lagging_node = store.start_node("lagging").await;
    let replicas = start_replicas(&lagging_node, 100).await;
    // The pause is shorter than the silence timeout, and the writes fill the connection's queue.
    lagging_node.host.pause_process();
    for _ in 0..60 {
        let mut write = node.create_write("acme", "large");
        write.value = vec![0; 1 << 20];
        drop(node.submit_write(&write));
        sleep_ms(50).await;
    }
    lagging_node.host.resume_process(Duration::ZERO);
    for key in ["during-catch-up", "after-catch-up"] {
        assert_rows(&store, &replicas, node.put_key(key).await).await;
    }
    assert!(read_counter(&recorder, "logkv_feed_catch_ups_total") >= 8);
    [active.host, standby.host, node.host, lagging_node.host]
        .iter()
        .for_each(|it| it.kill_process());
}
