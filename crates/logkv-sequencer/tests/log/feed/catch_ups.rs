//! What the catch-ups of a large tail cost the sequencer and the other nodes in format 5, whose sequencer sends them.

use std::time::Duration;

use logkv_protocol::Txid;
use logkv_storage::envelope::FormatVersion;
use logkv_storage::testing::Fault;

use crate::support::{Node, Replica, Sequencer, Store, get_txid, sleep_ms, wait_until};

const SEGMENT_SIZE_BYTES: usize = 1 << 20;

/// Writes one segment with a value for each of `tenant_count` tenants, and returns its last txid.
async fn write_segment(node: &Node, tenant_count: usize) -> Txid {
    let submit_write = |index| {
        let mut write = node.create_write(&format!("t{index}"), "key");
        write.value = vec![0; SEGMENT_SIZE_BYTES / tenant_count];
        node.submit_write(&write)
    };
    let outcomes = futures::future::join_all((0..tenant_count).map(submit_write)).await;
    outcomes.into_iter().map(get_txid).max().unwrap()
}

/// Returns a cluster whose tails have `segment_count` segments that are not recent, and its last txid.
async fn start_with_tail(
    store: &Store,
    segment_count: usize,
    tenant_count: usize,
) -> (Sequencer, Node, Txid) {
    store.create_in_format(FormatVersion::V5).await;
    let (sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.client.request_barrier().await;
    for _ in 0..segment_count {
        write_segment(&node, tenant_count).await;
    }
    sleep_ms(2000).await;
    let txid = node.put_key("last").await;
    (sequencer, node, txid)
}

fn start_replicas(node: &Node) -> Vec<Replica> {
    let routes = node.client.get_view().shards.clone();
    routes.iter().map(|route| Replica::start(node, route.id)).collect()
}

/// Fails unless `replica` receives more than any allowance of the feed, each write soon after its commit.
async fn assert_prompt_feed(node: &Node, replica: &Replica) {
    for _ in 0..10 {
        let snapshot_txid = node.client.request_barrier().await;
        // The feed carries a conditional write whole.
        let mut write = node.create_write("acme", &format!("after-{snapshot_txid}"));
        write.value = vec![0; SEGMENT_SIZE_BYTES];
        let write = write.with_condition(Txid::ZERO, snapshot_txid);
        let txid = get_txid(node.submit_write(&write).await);
        sleep_ms(100).await;
        assert_eq!(replica.get_committed_txid(), txid);
    }
}

#[tokio::test(start_paused = true)]
async fn catch_ups_beyond_the_cache_download_only_their_slices() {
    let mut store = Store::new(1);
    (store.config.shard_count, store.config.cache_size_bytes) = (16, 2 * SEGMENT_SIZE_BYTES);
    let (sequencer, node, txid) = start_with_tail(&store, 20, 64).await;
    sequencer.bucket.disable_latency();
    let (initial_bytes, replicas) = (sequencer.bucket.get_read_size(), start_replicas(&node));
    wait_until(20, || replicas.iter().all(|replica| replica.get_committed_txid() == txid)).await;
    let read_bytes = sequencer.bucket.get_read_size() - initial_bytes;
    // Each byte is read once in its slice, and at most once in its segment.
    assert!(read_bytes < 41 * SEGMENT_SIZE_BYTES, "read_bytes is {read_bytes}");
    let mut rows: Vec<_> = replicas.iter().flat_map(Replica::get_committed_rows).collect();
    rows.sort_by_key(|row| row.txid);
    assert_eq!(rows, store.read_log().await);
}

#[tokio::test(start_paused = true)]
async fn catch_up_of_a_paused_node_reads_a_bounded_size_ahead() {
    let mut store = Store::new(2);
    store.config.cache_size_bytes = SEGMENT_SIZE_BYTES;
    let (sequencer, node, txid) = start_with_tail(&store, 80, 1).await;
    sequencer.bucket.disable_latency();
    let delay = Fault::Delay(Duration::from_millis(20));
    sequencer.bucket.set_faults(move |request| request.matches("GET", "log/").then_some(delay));
    let (initial_bytes, replicas) = (sequencer.bucket.get_read_size(), start_replicas(&node));
    wait_until(5, || replicas[0].inspect_contents(|contents| contents.reset_count) == 1).await;
    node.host.pause_process();
    sleep_ms(2000).await;
    let read_bytes = sequencer.bucket.get_read_size() - initial_bytes;
    assert!(read_bytes < 40 * SEGMENT_SIZE_BYTES, "read_bytes is {read_bytes}");
    node.host.resume_process(Duration::ZERO);
    wait_until(20, || replicas[0].get_committed_txid() == txid).await;
}

#[tokio::test(start_paused = true)]
async fn catch_ups_of_a_paused_node_delay_no_other_feed() {
    let store = Store::new(3);
    let (_sequencer, node, txid) = start_with_tail(&store, 20, 1).await;
    let (replica, joining_node) = (start_replicas(&node).remove(0), store.start_node("new").await);
    wait_until(20, || replica.get_committed_txid() == txid).await;
    assert_prompt_feed(&node, &replica).await;
    joining_node.client.request_barrier().await;
    joining_node.host.set_stream_poll_time(Duration::from_millis(20));
    let replicas: Vec<_> = (0..40).flat_map(|_| start_replicas(&joining_node)).collect();
    let has_started = |replica: &Replica| replica.inspect_contents(|it| it.reset_count) == 1;
    wait_until(20, || replicas.iter().any(has_started)).await;
    joining_node.host.pause_process();
    assert_prompt_feed(&node, &replica).await;
}

#[tokio::test(start_paused = true)]
async fn catch_ups_that_wait_for_the_bucket_delay_no_other_node() {
    let mut store = Store::new(4);
    store.config.cache_size_bytes = SEGMENT_SIZE_BYTES;
    let (sequencer, node, txid) = start_with_tail(&store, 12, 2).await;
    let replica = start_replicas(&node).remove(0);
    wait_until(20, || replica.get_committed_txid() == txid).await;
    assert_prompt_feed(&node, &replica).await;
    let mut names = store.list_names("log/").await;
    // The first slices are sent, so each catch-up has begun a burst when it waits.
    let slow_names = names.split_off(names.len() - 20);
    let delay = Fault::Delay(Duration::from_secs(20));
    sequencer.bucket.set_faults(move |request| {
        (request.method == "GET" && slow_names.contains(&request.name)).then_some(delay)
    });
    let _replicas: Vec<_> = (0..30).flat_map(|_| start_replicas(&node)).collect();
    sleep_ms(1000).await;
    assert_prompt_feed(&node, &replica).await;
}
