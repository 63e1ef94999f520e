//! Replicas that fetch their backlog from the segment servers.

use std::time::Duration;

use logkv_log::format::Position;
use logkv_protocol::{HashRange, Txid};
use logkv_storage::Bucket;
use logkv_storage::testing::Fault;
use metrics_exporter_prometheus::PrometheusBuilder;

use crate::support::{
    Node, Replica, Sequencer, Store, read_counter, sleep_ms, start_indexer, wait_until,
};

const LONG_DELAY: Fault = Fault::Delay(Duration::from_secs(600));

/// Returns a store whose sequencer has no budget for a backlog, and no segment that is over a second old.
fn create_store(seed: u64, shard_count: u64) -> Store {
    let mut store = Store::new(seed);
    (store.config.shard_count, store.config.cache_size_bytes) = (shard_count, 0);
    store
}

/// Starts `node_count` nodes, and writes a tail of hundreds of segments that none has. Returns its last txid.
async fn start_with_tail(store: &Store, node_count: usize) -> (Sequencer, Vec<Node>, Txid) {
    let (sequencer, mut nodes) = (store.start_sequencer("a"), Vec::new());
    for index in 0..node_count {
        nodes.push(store.start_peer(&format!("node{index}")).await);
    }
    wait_until(20, || nodes.iter().all(|node| node.client.get_view().nodes.len() == node_count))
        .await;
    nodes[0].put_keys("k", 300).await;
    sleep_ms(2000).await;
    let txid = nodes[0].put_key("last").await;
    (sequencer, nodes, txid)
}

fn start_replicas(nodes: &[Node]) -> Vec<(Replica, HashRange)> {
    let routes = nodes[0].client.get_view().shards.clone();
    let start_all = |node| routes.iter().map(move |it| (Replica::start(node, it.id), it.range));
    nodes.iter().flat_map(start_all).collect()
}

/// Fails unless each replica has exactly its rows of the log within `timeout_s`, and has never started again.
async fn assert_rows(store: &Store, replicas: &[(Replica, HashRange)], txid: Txid, timeout_s: u64) {
    wait_until(timeout_s, || replicas.iter().all(|(it, _)| it.get_committed_txid() >= txid)).await;
    let log = store.read_log().await;
    for (replica, range) in replicas {
        let expected_rows = log.iter().filter(|row| range.contains(row.tenant_hash));
        assert_eq!(replica.get_committed_rows(), Vec::from_iter(expected_rows.cloned()));
        assert_eq!(replica.inspect_contents(|contents| contents.reset_count), 1);
    }
}

fn count_segment_reads(nodes: &[Node]) -> usize {
    nodes.iter().map(|node| node.bucket.count_requests("GET", "log/")).sum()
}

fn set_segment_fault(node: &Node, fault: Option<Fault>) {
    node.bucket.set_faults(move |request| fault.filter(|_| request.matches("GET", "log/")));
}

#[tokio::test(start_paused = true)]
async fn backlog_costs_one_read_of_each_segment_and_no_bytes_of_the_sequencer() {
    for node_count in [1, 3, 40] {
        let recorder = PrometheusBuilder::new().build_recorder();
        let _guard = metrics::set_default_local_recorder(&recorder);
        let store = create_store(1, 4);
        let (sequencer, nodes, txid) = start_with_tail(&store, node_count).await;
        let segment_count = store.list_names("log/").await.len();
        let initial_count = sequencer.bucket.count_requests("GET", "log/");
        assert_rows(&store, &start_replicas(&nodes), txid, 3).await;
        let read_count = count_segment_reads(&nodes);
        let download_count =
            read_counter(&recorder, r#"logkv_fetched_segments_total{lane="replicas"}"#) as usize;
        assert!(download_count <= segment_count, "{download_count} downloads of {segment_count}");
        // The bucket's client hedges the slowest reads.
        assert!(read_count <= segment_count * 5 / 4, "{read_count} reads of {segment_count}");
        assert_eq!(read_counter(&recorder, "logkv_feed_payload_bytes_total"), 0);
        assert_eq!(sequencer.bucket.count_requests("GET", "log/"), initial_count);
        sequencer.host.kill_process();
        nodes.iter().for_each(|node| node.host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn faulty_segment_server_costs_a_second() {
    let faults: [fn(&Store, &Node); _] = [
        |_, node| node.host.pause_process(),
        |_, node| node.host.kill_process(),
        |_, node| node.host.set_stream_poll_time(Duration::from_millis(100)),
        |_, node| set_segment_fault(node, Some(LONG_DELAY)),
        |_, node| set_segment_fault(node, Some(Fault::Fail)),
        |store, _| store.network.partition_hosts("node1", "node3"),
    ];
    for (seed, inject_fault) in (0..).zip(faults) {
        let store = create_store(seed, 4);
        let (sequencer, nodes, txid) = start_with_tail(&store, 4).await;
        inject_fault(&store, &nodes[3]);
        assert_rows(&store, &start_replicas(&nodes[..3]), txid, 3).await;
        sequencer.host.kill_process();
        nodes.iter().for_each(|node| node.host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn node_without_the_bucket_catches_up_from_the_other_servers() {
    let store = create_store(2, 4);
    let (_sequencer, nodes, txid) = start_with_tail(&store, 3).await;
    set_segment_fault(&nodes[0], Some(LONG_DELAY));
    assert_rows(&store, &start_replicas(&nodes[..1]), txid, 3).await;
}

#[tokio::test(start_paused = true)]
async fn writes_during_a_slow_catch_up_add_nothing_to_its_backlog() {
    let store = create_store(3, 1);
    let (_sequencer, nodes, _) = start_with_tail(&store, 2).await;
    let segment_count = store.list_names("log/").await.len();
    nodes.iter().for_each(|node| set_segment_fault(node, Some(Fault::Fail)));
    let replicas = start_replicas(&nodes);
    sleep_ms(100).await;
    // Longer than a node keeps a shared write.
    nodes[0].put_keys("during", 1500).await;
    assert_eq!(replicas[0].0.get_committed_txid(), Txid::ZERO);
    nodes.iter().for_each(|node| set_segment_fault(node, None));
    let initial_count = count_segment_reads(&nodes);
    assert_rows(&store, &replicas, nodes[0].put_key("after").await, 5).await;
    let read_count = count_segment_reads(&nodes) - initial_count;
    assert!(read_count < 2 * segment_count, "{read_count} reads of {segment_count}");
}

#[tokio::test(start_paused = true)]
async fn replica_that_cannot_fetch_its_backlog_skips_to_a_newer_manifest() {
    let store = create_store(4, 1);
    let (_sequencer, nodes, txid) = start_with_tail(&store, 2).await;
    let (node, shard_id) = (&nodes[0], nodes[0].client.get_view().shards[0].id);
    let indexer = Replica::start(node, shard_id);
    wait_until(5, || indexer.get_committed_txid() == txid).await;
    // The servers forget their segments.
    sleep_ms(10_000).await;
    nodes.iter().for_each(|node| set_segment_fault(node, Some(LONG_DELAY)));
    let replica = Replica::start(&nodes[1], shard_id);
    sleep_ms(100).await;
    let commit = indexer.prepare_flush().unwrap();
    node.put_keys("tail", 50).await;
    node.client.commit_manifest(commit).await.unwrap();
    assert_eq!(replica.get_committed_txid(), Txid::ZERO);
    wait_until(5, || replica.get_committed_txid() == Txid(351)).await;
    assert_eq!(replica.get_committed_rows(), store.read_log().await[301..]);
}

#[tokio::test(start_paused = true)]
async fn lost_or_replaced_segment_is_reported_until_it_is_restored() {
    let store = create_store(5, 1);
    let (_sequencer, nodes, txid) = start_with_tail(&store, 2).await;
    let get_name =
        |slot| Position { slot, epoch: nodes[0].client.get_view().epoch }.get_object_name();
    let (name, other_name) = (get_name(100), get_name(101));
    let [bytes, other_bytes] = [
        store.objects.get(&name, None).await.unwrap(),
        store.objects.get(&other_name, None).await.unwrap(),
    ];
    store.objects.delete(std::slice::from_ref(&name)).await.unwrap();
    let replicas = start_replicas(&nodes);
    let have_damage = |text: &str| {
        let has_damage = |cause: &String| cause.contains(&name) && cause.contains(text);
        replicas.iter().all(|(it, _)| it.inspect_contents(|it| it.damage.iter().any(has_damage)))
    };
    wait_until(5, || have_damage("does not exist")).await;
    store.objects.create(&name, other_bytes).await.unwrap();
    wait_until(5, || have_damage("corrupt")).await;
    store.objects.delete(std::slice::from_ref(&name)).await.unwrap();
    store.objects.create(&name, bytes).await.unwrap();
    assert_rows(&store, &replicas, txid, 5).await;
}

#[tokio::test(start_paused = true)]
async fn replica_keeps_the_slices_that_a_successor_commits() {
    let store = create_store(6, 4);
    let (active, _standby, node) = store.start_cluster().await;
    let replicas = start_replicas(std::slice::from_ref(&node));
    let kill_sequencer = async {
        sleep_ms(1000).await;
        active.host.kill_process();
    };
    futures::join!(node.put_keys("k", 100), kill_sequencer);
    assert_rows(&store, &replicas, node.put_key("last").await, 5).await;
    // Only the segments that were cut after the feed's last update.
    let read_count = count_segment_reads(&[node]);
    assert!(read_count <= 4, "read_count is {read_count}");
}

#[tokio::test(start_paused = true)]
async fn prompt_sequencer_sends_each_slice_whose_shared_writes_are_missing_once() {
    let recorder = PrometheusBuilder::new().build_recorder();
    let _guard = metrics::set_default_local_recorder(&recorder);
    let mut store = Store::new(7);
    store.config.cache_size_bytes = 128 << 20;
    let (_sequencer, writer) = (store.start_sequencer("a"), store.start_peer("writer").await);
    wait_until(10, || writer.client.get_view().shards.iter().any(|it| it.assigned.len() == 1))
        .await;
    let _indexer = start_indexer(&writer, writer.client.get_view().shards[0].id);
    // These nodes are not assigned the shard, and so get its orders without their writes.
    let mut observers = Vec::new();
    for _ in 0..8 {
        observers.push(store.start_node("").await);
        observers.last().unwrap().client.request_barrier().await;
    }
    let replicas = start_replicas(&observers);
    sleep_ms(100).await;
    for index in 0..100 {
        let mut write = writer.create_write("acme", &index.to_string());
        write.value = vec![0; 200 << 10];
        writer.submit_write(&write).await;
    }
    assert_rows(&store, &replicas, writer.put_key("last").await, 2).await;
    let [sent_bytes, log_bytes] = ["logkv_feed_payload_bytes_total", "logkv_log_bytes_total"]
        .map(|name| read_counter(&recorder, name));
    assert!(sent_bytes <= 8 * log_bytes, "{sent_bytes} of {log_bytes}");
    assert_eq!(count_segment_reads(&observers), 0);
}
