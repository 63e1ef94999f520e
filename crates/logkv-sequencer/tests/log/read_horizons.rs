//! Latest reads that need no message.

use std::time::Duration;

use futures::future::join_all;
use logkv_feed::{ClientClockReadings, LatestTxid, NodeReport};
use logkv_protocol::Txid;
use logkv_protocol::v1::ClockSample;
use logkv_storage::testing::Fault;
use tokio::time::Instant;

use crate::support::{Node, Store, sleep_ms, wait_until};

/// A pipelined client on the bucket's host.
#[derive(Default)]
struct Reader {
    sample: ClockSample,
    readings: ClientClockReadings,
}

impl Reader {
    fn start_read(&mut self, store: &Store, node: &Node) -> LatestTxid {
        let now = store.environment.get_instant().since_origin();
        if let Some(sample) = node.client.take_client_sample(&mut self.readings) {
            self.sample.merge_sample(sample, now);
        }
        let clock = self.sample.extrapolate_to(now);
        node.client.record_client_clock(&mut self.readings, clock.local_time_us);
        node.client.find_latest_txid(Some(clock))
    }

    /// Reads once per millisecond, and returns how many of the reads waited for the sequencer.
    async fn count_waits(&mut self, store: &Store, node: &Node, read_count: usize) -> usize {
        let mut wait_count = 0;
        for _ in 0..read_count {
            wait_count +=
                usize::from(matches!(self.start_read(store, node), LatestTxid::Pending(_)));
            sleep_ms(1).await;
        }
        wait_count
    }
}

#[tokio::test(start_paused = true)]
async fn reads_wait_only_around_commits_unless_the_horizon_is_off() {
    for (read_horizon, expected_idle, expected_busy) in
        [(None, 0..1, 1..200), (Some(Duration::ZERO), 1000..1001, 1000..1001)]
    {
        let mut store = Store::new(1);
        store.config.read_horizon = read_horizon;
        let (_active, _standby, node) = store.start_cluster().await;
        sleep_ms(1000).await;
        let mut reader = Reader::default();
        // The first reads obtain a horizon and a sample of the clock.
        reader.count_waits(&store, &node, 10).await;
        let wait_count = reader.count_waits(&store, &node, 1000).await;
        assert!(expected_idle.contains(&wait_count), "{wait_count} waits without writes");
        let (wait_count, _) =
            futures::join!(reader.count_waits(&store, &node, 1000), node.put_keys("k", 100));
        assert!(expected_busy.contains(&wait_count), "{wait_count} waits beside writes");
    }
}

#[tokio::test(start_paused = true)]
async fn horizon_needs_a_client_clock_and_ends_while_the_clock_of_the_node_stands_still() {
    let store = Store::new(2);
    let (_active, _standby, node) = store.start_cluster().await;
    let mut reader = Reader::default();
    reader.count_waits(&store, &node, 1000).await;
    assert!(matches!(reader.start_read(&store, &node), LatestTxid::Known(Txid::ZERO)));
    assert!(matches!(node.client.find_latest_txid(None), LatestTxid::Pending(_)));
    node.host.pause_process();
    sleep_ms(100).await;
    node.host.resume_process(Duration::from_millis(100));
    assert!(matches!(reader.start_read(&store, &node), LatestTxid::Pending(_)));
}

#[tokio::test(start_paused = true)]
async fn fast_bucket_gives_fast_writes_beside_latest_reads() {
    for node_count in [3, 48] {
        let store = Store::new(3);
        let (active, mut nodes) = (store.start_sequencer("a"), Vec::new());
        for index in 0..node_count {
            nodes.push(store.start_node(&format!("node-{index}")).await);
            nodes[index].client.report_status(NodeReport::default());
        }
        wait_until(10, || nodes[0].client.get_view().nodes.len() == node_count).await;
        active.bucket.disable_latency();
        let delay = Fault::Delay(Duration::from_millis(4));
        active.bucket.set_faults(move |request| (request.method == "PUT").then_some(delay));
        let time_write = async |index: usize| {
            sleep_ms(index as u64).await;
            let start = Instant::now();
            nodes[index % 3].put_key("k").await;
            start.elapsed().as_millis()
        };
        let count_waits = async |node| Reader::default().count_waits(&store, node, 1500).await;
        let (mut latencies_ms, wait_counts) = futures::join!(
            join_all((0..1500).map(time_write)),
            join_all(nodes.iter().map(count_waits))
        );
        latencies_ms.sort();
        let (p50_ms, wait_count) = (latencies_ms[750], wait_counts[0]);
        println!("{node_count} nodes: write p50 {p50_ms} ms; {wait_count} of 1500 reads waited");
        assert!(p50_ms <= 12);
        nodes
            .iter()
            .map(|node| &node.host)
            .chain([&active.host])
            .for_each(|host| host.kill_process());
    }
}
