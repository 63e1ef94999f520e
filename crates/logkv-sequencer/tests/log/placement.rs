//! The assignment of shards and indexers to nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use logkv_feed::{ClusterView, NodeReport, ShardReport};
use logkv_log::shard::{NodeId, ShardId};
use logkv_log::state::SettingsChange;
use logkv_runtime::testing::TestHost;

use crate::support::{Node, Replica, Store, sleep_ms, wait_until};

async fn start_nodes(store: &Store, node_count: usize, hot_rate: &Arc<AtomicU64>) -> Vec<Node> {
    let mut nodes = Vec::new();
    for index in 0..node_count {
        nodes.push(start_node(store, index, hot_rate.clone()).await);
    }
    nodes
}

/// Starts a node that reports its assigned shards as warm. The first shard has `hot_rate` in total,
/// and a node's capacity is 100,000 reads/s. With reads, each shard has 500 MB, so a node loads in about 15 s.
async fn start_node(store: &Store, index: usize, hot_rate: Arc<AtomicU64>) -> Node {
    let node = store.start_node(&format!("node{index}")).await;
    let client = node.client.clone();
    node.host.get_environment().spawn(async move {
        loop {
            let view = client.get_view().clone();
            let routes = view.shards.iter();
            let held = routes.filter(|route| route.assigned.contains(&client.get_node_id()));
            let shards = held.map(|route| {
                let rate = hot_rate.load(Relaxed) * u64::from(route.range.first.0 == 0);
                let requests_per_s = rate / route.assigned.len() as u64;
                let size_bytes = if hot_rate.load(Relaxed) > 0 { 500_000_000 } else { 0 };
                (
                    route.id,
                    ShardReport { is_warm: true, requests_per_s, size_bytes, ..<_>::default() },
                )
            });
            let shards: BTreeMap<_, _> = shards.collect();
            let requests_per_s: u64 = shards.values().map(|shard| shard.requests_per_s).sum();
            let busy_percent = (requests_per_s / 1000).min(100) as u8;
            client.report_status(NodeReport {
                shards,
                busy_percent,
                disk_capacity_bytes: 1 << 40,
                ..NodeReport::default()
            });
            sleep_ms(1000).await;
        }
    });
    node
}

fn count_replicas(view: &ClusterView) -> BTreeMap<NodeId, usize> {
    let mut counts = BTreeMap::new();
    let replicas = view.shards.iter().flat_map(|route| &route.assigned);
    replicas.for_each(|node| *counts.entry(*node).or_default() += 1);
    counts
}

/// Returns whether `node_count` nodes share two replicas of each shard evenly, and index them.
fn is_balanced(view: &ClusterView, node_count: usize) -> bool {
    let counts = count_replicas(view);
    let is_placed = |route: &logkv_feed::ShardRoute| {
        route.assigned.len() == 2
            && route.serving.len() == 2
            && route.indexer.is_some_and(|(node, _)| route.assigned.contains(&node))
    };
    counts.len() == node_count
        && counts.values().all(|count| count.abs_diff(2 * view.shards.len() / node_count) <= 1)
        && view.shards.iter().all(is_placed)
}

fn create_store() -> Store {
    let mut store = Store::new(1);
    store.config.shard_count = 16;
    store
}

#[tokio::test(start_paused = true)]
async fn shards_of_a_killed_node_move_to_the_others() {
    let store = create_store();
    let _active = store.start_sequencer("a");
    let nodes = start_nodes(&store, 4, &Arc::default()).await;
    wait_until(20, || is_balanced(&nodes[0].client.get_view(), 4)).await;
    nodes[3].host.kill_process();
    wait_until(10, || is_balanced(&nodes[0].client.get_view(), 3)).await;
}

#[tokio::test(start_paused = true)]
async fn restart_of_a_node_makes_no_other_node_load_a_shard() {
    let store = create_store();
    let _active = store.start_sequencer("a");
    let nodes = start_nodes(&store, 4, &Arc::default()).await;
    let get_view = || nodes[0].client.get_view();
    wait_until(20, || is_balanced(&get_view(), 4)).await;
    let mut expected_counts = count_replicas(&get_view());
    expected_counts.remove(&nodes[3].client.get_node_id());
    nodes[3].host.kill_process();
    sleep_ms(3000).await;
    assert_eq!(count_replicas(&get_view()), expected_counts);
    assert!(get_view().shards.iter().all(|route| !route.serving.is_empty()));
    let _restarted = start_node(&store, 4, Arc::default()).await;
    wait_until(5, || is_balanced(&get_view(), 4)).await;
}

#[tokio::test(start_paused = true)]
async fn hot_shard_gains_and_loses_replicas() {
    let (store, hot_rate) = (create_store(), Arc::new(AtomicU64::new(0)));
    let _active = store.start_sequencer("a");
    let nodes = start_nodes(&store, 8, &hot_rate).await;
    let get_view = || nodes[0].client.get_view();
    wait_until(20, || is_balanced(&get_view(), 8)).await;
    // The second rate is below `replica_requests_per_s`, so only the nodes' utilization adds replicas.
    for (rate, timeout_s, expected_count) in [(1_200_000, 5, 5), (240_000, 15, 4)] {
        hot_rate.store(rate, Relaxed);
        wait_until(timeout_s, || get_view().shards[0].serving.len() >= expected_count).await;
        hot_rate.store(0, Relaxed);
        wait_until(30, || is_balanced(&get_view(), 8)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn draining_node_serves_until_its_replacements_are_warm() {
    let store = create_store();
    let _active = store.start_sequencer("a");
    let nodes = start_nodes(&store, 4, &Arc::default()).await;
    let _observer = store.start_node("").await;
    let get_view = || nodes[0].client.get_view();
    wait_until(20, || is_balanced(&get_view(), 4)).await;
    assert_eq!(get_view().nodes.len(), 4);
    let check_routes = wait_until(10, || {
        assert!(get_view().shards.iter().all(|route| route.serving.len() >= 2));
        is_balanced(&get_view(), 3)
    });
    let change = SettingsChange::SetNodeDrain { url: "node3".into(), is_drained: true };
    futures::join!(nodes[3].client.change_settings(change), check_routes).0.unwrap();
    // The status follows the routes by a pass of the placement.
    sleep_ms(1000).await;
    assert!(nodes[0].client.get_status().await.unwrap().drains[0].is_complete);
    // The last nodes have no replacement to wait for.
    futures::future::join_all(nodes.iter().map(|node| node.client.wait_for_release())).await;
}

#[tokio::test(start_paused = true)]
async fn takeover_changes_no_route_even_briefly() {
    let store = create_store();
    let active = store.start_sequencer("a");
    let nodes = start_nodes(&store, 4, &Arc::default()).await;
    wait_until(20, || is_balanced(&nodes[0].client.get_view(), 4)).await;
    let _standby = store.start_sequencer("b");
    sleep_ms(3000).await;
    let get_routes = || {
        let mut routes = nodes[0].client.get_view().shards.clone();
        for route in &mut routes {
            route.serving.sort();
            route.assigned.sort();
        }
        routes
    };
    let expected = get_routes();
    active.host.kill_process();
    for _ in 0..500 {
        sleep_ms(10).await;
        assert_eq!(get_routes(), expected);
    }
    assert_eq!(nodes[0].client.get_view().epoch.0, 2);
}

#[tokio::test(start_paused = true)]
async fn many_nodes_split_the_shards_and_each_holds_one_replica() {
    let store = create_store();
    let _active = store.start_sequencer("a");
    let nodes = start_nodes(&store, 128, &Arc::default()).await;
    wait_until(20, || is_balanced(&nodes[0].client.get_view(), 128)).await;
    assert_eq!(nodes[0].client.get_view().shards.len(), 64);
}

#[tokio::test(start_paused = true)]
async fn partition_from_every_node_changes_no_assignment() {
    for has_takeover in [false, true] {
        let store = create_store();
        let mut active = store.start_sequencer("a");
        let nodes = start_nodes(&store, 4, &Arc::default()).await;
        wait_until(20, || is_balanced(&nodes[0].client.get_view(), 4)).await;
        sleep_ms(3000).await;
        let get_assignment = |node: &Node| -> Vec<_> {
            let view = node.client.get_view();
            let routes = view.shards.iter();
            routes
                .map(|route| (BTreeSet::from_iter(route.assigned.clone()), route.indexer))
                .collect()
        };
        let expected = get_assignment(&nodes[0]);
        for index in 0..nodes.len() {
            store.network.partition_hosts("a", &format!("node{index}"));
            sleep_ms(30).await;
        }
        if has_takeover {
            active.host.kill_process();
            active = store.start_sequencer("a");
        }
        sleep_ms(8000).await;
        store.network.heal_partitions();
        for _ in 0..600 {
            sleep_ms(10).await;
            nodes.iter().for_each(|node| assert_eq!(get_assignment(node), expected));
        }
        assert_eq!(nodes[0].client.get_status().await.unwrap().nodes.len(), 4);
        active.host.kill_process();
        nodes.iter().for_each(|node| node.host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn shards_of_a_silent_node_move_to_the_others() {
    let store = create_store();
    let _active = store.start_sequencer("a");
    let nodes = start_nodes(&store, 4, &Arc::default()).await;
    wait_until(20, || is_balanced(&nodes[0].client.get_view(), 4)).await;
    store.network.partition_hosts("a", "node3");
    wait_until(5, || is_balanced(&nodes[0].client.get_view(), 3)).await;
}

#[tokio::test(start_paused = true)]
async fn node_whose_request_threads_are_saturated_keeps_its_shards() {
    let store = create_store();
    let _active = store.start_sequencer("a");
    let nodes = start_nodes(&store, 4, &Arc::default()).await;
    sleep_ms(10_000).await;
    nodes[3].host.saturate_pools();
    for _ in 0..100 {
        sleep_ms(100).await;
        assert!(is_balanced(&nodes[0].client.get_view(), 4) && nodes[3].client.is_connected());
    }
}

#[tokio::test(start_paused = true)]
async fn busy_cluster_keeps_the_shards_of_silent_nodes_for_them_until_a_timeout() {
    let store = create_store();
    let _active = store.start_sequencer("a");
    let nodes = start_nodes(&store, 6, &Arc::new(AtomicU64::new(100_000))).await;
    let get_view = || nodes[0].client.get_view();
    sleep_ms(10_000).await;
    let list_shards = |node: &Node| -> Vec<_> {
        let is_held =
            |route: &&logkv_feed::ShardRoute| route.assigned.contains(&node.client.get_node_id());
        get_view().shards.iter().filter(is_held).map(|route| route.id).collect()
    };
    let expected: Vec<_> = nodes.iter().map(list_shards).collect();
    // The reads of the first shard need each of its replicas, so those are replaced at once.
    let hot_id = get_view().shards[0].id;
    let silent_index = (1..6).rfind(|index| !expected[*index].contains(&hot_id)).unwrap();
    let silent_name = format!("node{silent_index}");
    store.network.partition_hosts("a", &silent_name);
    sleep_ms(10_000).await;
    for index in (0..6).filter(|index| *index != silent_index) {
        assert_eq!(list_shards(&nodes[index]), expected[index]);
    }
    assert!(get_view().shards.iter().all(|route| !route.serving.is_empty()));
    store.network.heal_partitions();
    wait_until(5, || Vec::from_iter(nodes.iter().map(list_shards)) == expected).await;
    store.network.partition_hosts("a", &silent_name);
    sleep_ms(20_000).await;
    assert!(get_view().shards.iter().all(|route| route.serving.len() == 2));
}

#[tokio::test(start_paused = true)]
async fn no_node_gets_another_shard_when_the_sequencer_loses_most_nodes_or_is_replaced() {
    // Three nodes reach only the standby, or one reaches neither sequencer while the active one fails.
    let single_nodes = (0..3).map(|index| (index..index + 1, &["a", "b"][..]));
    for (lost_indexes, sequencers) in single_nodes.chain([(0..3, &["a"][..])]) {
        let store = create_store();
        let active = store.start_sequencer("a");
        let nodes = start_nodes(&store, 4, &Arc::new(AtomicU64::new(100_000))).await;
        // Otherwise `b` could claim the first epoch.
        nodes[0].client.request_barrier().await;
        let standby = store.start_sequencer("b");
        sleep_ms(10_000).await;
        // The reads of the hot shard need two replicas, so it alone gets another for one that is lost.
        let hot_nodes = nodes[3].client.get_view().shards[0].assigned.clone();
        let loses_hot_replica = lost_indexes.len() == 1
            && hot_nodes.contains(&nodes[lost_indexes.start].client.get_node_id());
        let list_replicas = || -> BTreeSet<_> {
            let routes = nodes[3].client.get_view().shards.clone().into_iter();
            let routes = routes.skip(loses_hot_replica.into());
            routes.flat_map(|route| std::iter::repeat(route.id).zip(route.assigned)).collect()
        };
        let expected = list_replicas();
        for sequencer in sequencers {
            lost_indexes.clone().for_each(|index| {
                store.network.partition_hosts(sequencer, &format!("node{index}"))
            });
        }
        if lost_indexes.len() == 1 {
            active.host.kill_process();
        }
        for _ in 0..1000 {
            sleep_ms(10).await;
            let new_replicas = &list_replicas() - &expected;
            assert!(new_replicas.is_empty(), "without nodes {lost_indexes:?}: {new_replicas:?}");
        }
        assert_eq!(nodes[3].client.get_view().epoch.0, 2);
        store.network.heal_partitions();
        // A third replica of the hot shard changes the weights, and so the balance.
        let has_all_nodes = || count_replicas(&nodes[3].client.get_view()).len() == nodes.len();
        wait_until(5, || has_all_nodes() && (loses_hot_replica || list_replicas() == expected))
            .await;
        let hosts = nodes.iter().map(|node| &node.host).chain([&active.host, &standby.host]);
        hosts.for_each(TestHost::kill_process);
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_restart_in_a_wave_get_their_previous_shards_and_no_others() {
    const CLUSTER_SIZE: usize = 120;
    let store = create_store();
    let _active = store.start_sequencer("a");
    let observer = store.start_node("").await;
    let nodes = start_nodes(&store, CLUSTER_SIZE, &Arc::default()).await;
    wait_until(20, || is_balanced(&observer.client.get_view(), CLUSTER_SIZE)).await;
    assert_eq!(observer.client.get_view().shards.len(), 64);
    let get_assignment = || -> Vec<Vec<_>> {
        let view = observer.client.get_view();
        let list_urls =
            |nodes: &[NodeId]| nodes.iter().map(|id| view.nodes[id].url.clone()).collect();
        view.shards.iter().map(|route| list_urls(&route.assigned)).collect()
    };
    let expected = get_assignment();
    nodes.iter().for_each(|node| node.host.kill_process());
    let mut restarted = Vec::new();
    for index in 0..1000 {
        if index < CLUSTER_SIZE {
            restarted.push(start_node(&store, index, Arc::default()).await);
        }
        sleep_ms(5).await;
        assert_eq!(get_assignment(), expected);
    }
    assert!(observer.client.get_view().nodes.contains_key(&restarted[0].client.get_node_id()));
}

#[tokio::test(start_paused = true)]
async fn status_has_the_url_of_a_node_that_is_not_placed_yet() {
    let store = Store::new(1);
    let (_active, _standby, observer) = store.start_cluster().await;
    let _node = start_node(&store, 0, Arc::default()).await;
    while observer.client.get_view().nodes.len() < 2 {
        let nodes = observer.client.get_status().await.unwrap().nodes;
        assert!(nodes.iter().all(|node| !node.url.is_empty()), "{nodes:?}");
        sleep_ms(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_of_a_large_cluster_tolerates_a_longer_silence() {
    for (node_count, expected) in [(4, false), (148, true)] {
        let store = create_store();
        let active = store.start_sequencer("a");
        let nodes = start_nodes(&store, node_count, &Arc::default()).await;
        wait_until(20, || nodes[0].client.get_view().nodes.len() == node_count).await;
        store.network.partition_hosts("a", "node0");
        sleep_ms(1000).await;
        assert_eq!(nodes[0].client.is_connected(), expected, "{node_count} nodes");
        nodes.iter().map(|node| &node.host).chain([&active.host]).for_each(TestHost::kill_process);
    }
}

#[tokio::test(start_paused = true)]
async fn flush_that_takes_longer_than_the_stall_timeout_commits() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let replica = Replica::start(&node, node.client.get_view().shards[0].id);
    node.put_key("key").await;
    for _ in 0..4 {
        sleep_ms(500).await;
        let (commit, start) = (replica.prepare_flush().unwrap(), tokio::time::Instant::now());
        // As on a node, a new generation cancels the flush.
        let is_replaced =
            || node.client.get_view().shards[0].indexer.unwrap().1 != commit.generation;
        wait_until(60, || is_replaced() || start.elapsed().as_secs() >= 50).await;
        if node.client.commit_manifest(commit).await.is_ok() {
            return;
        }
    }
    panic!("every flush was replaced before its commit");
}

#[tokio::test(start_paused = true)]
async fn subscription_that_precedes_its_split_gets_the_new_shard() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let replicas: Vec<_> = (0..20).map(|id| Replica::start(&node, ShardId(id))).collect();
    sleep_ms(1000).await;
    let _nodes = start_nodes(&store, 3, &Arc::default()).await;
    wait_until(20, || node.client.get_view().shards.len() == 2).await;
    let txid = node.put_key("key").await;
    for route in &node.client.get_view().clone().shards {
        wait_until(5, || replicas[route.id.0 as usize].get_committed_txid() == txid).await;
    }
}

#[tokio::test(start_paused = true)]
async fn last_node_to_leave_the_predecessor_keeps_its_routes() {
    let mut store = Store::new(1);
    store.config.shard_count = 8;
    let predecessor = store.start_sequencer("a");
    let nodes = start_nodes(&store, 4, &Arc::default()).await;
    let get_view = |index: usize| nodes[index].client.get_view().clone();
    wait_until(30, || is_balanced(&get_view(0), 4)).await;
    let standbys = ["b", "c"].map(|name| store.start_sequencer(name));
    sleep_ms(3000).await;
    let expected = get_view(0).shards.clone();
    // The predecessor then outlasts its resignation, and the first node is slow to reach the successor.
    standbys[1].host.pause_process();
    store.network.partition_hosts("node0", "b");
    predecessor.shutdown.cancel();
    let epoch = get_view(0).epoch;
    wait_until(2, || get_view(1).epoch > epoch).await;
    sleep_ms(250).await;
    store.network.heal_partitions();
    wait_until(1, || get_view(0).epoch > epoch).await;
    assert_eq!(get_view(0).shards, expected);
}
