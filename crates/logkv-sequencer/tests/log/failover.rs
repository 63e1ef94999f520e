//! Takeovers, handoffs, fencing and read leases.

use std::time::Duration;

use futures::future::join_all;
use logkv_feed::{NodeReport, ShardReport};
use logkv_log::format::Position;
use logkv_protocol::ErrorCode;
use logkv_storage::testing::Fault;

use crate::support::{Node, Replica, Sequencer, Store, get_txid, sleep_ms, wait_until};

/// Writes for 6 s, injects a fault after 1 s, and checks the log and a replica at the end.
async fn check_fault_under_load(inject_fault: impl AsyncFn(&Store, &Sequencer, &Sequencer, &Node)) {
    for seed in 0..8 {
        let store = Store::new(seed);
        let (active, standby, node) = store.start_cluster().await;
        let replica = Replica::start(&node, node.client.get_view().shards[0].id);
        let (acknowledged, ()) = futures::join!(node.put_keys("k", 600), async {
            sleep_ms(1000).await;
            inject_fault(&store, &active, &standby, &node).await;
        });
        sleep_ms(3000).await;
        store.assert_log(acknowledged).await;
        assert_eq!(replica.get_committed_rows(), store.read_log().await, "seed {seed}");
        assert!(store.get_newest_epoch().await.0 >= 2, "seed {seed}");
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn standby_replaces_a_killed_sequencer() {
    check_fault_under_load(async |_, active, _, _| active.host.kill_process()).await;
}

#[tokio::test(start_paused = true)]
async fn paused_sequencer_is_fenced_although_its_uploads_land() {
    check_fault_under_load(async |_, active, _, _| {
        let mut delays = [2500, 0, 0].map(Duration::from_millis).into_iter().cycle();
        active.bucket.set_faults(move |_| delays.next().map(Fault::Delay));
        sleep_ms(100).await;
        active.host.pause_process();
        sleep_ms(4000).await;
        active.host.resume_process(Duration::from_secs(4));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn live_sequencer_is_sealed_by_a_standby_that_cannot_reach_it() {
    check_fault_under_load(async |store, active, _, _| {
        // Without its probes, only the seal stops it.
        active
            .bucket
            .set_faults(|request| request.matches("GET", "epochs/").then_some(Fault::Fail));
        store.network.partition_hosts("a", "b");
        sleep_ms(2500).await;
        active.host.kill_process();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn sequencer_without_the_bucket_gives_up_its_epoch() {
    check_fault_under_load(async |_, active, _, _| active.bucket.set_faults(|_| Some(Fault::Fail)))
        .await;
}

#[tokio::test(start_paused = true)]
async fn shutdown_hands_over() {
    check_fault_under_load(async |_, active, _, _| active.shutdown.cancel()).await;
}

#[tokio::test(start_paused = true)]
async fn handoff_returns_when_the_standby_is_active() {
    check_fault_under_load(async |_, _, _, node| {
        node.client.request_handoff().await.unwrap();
        assert_eq!(node.client.get_status().await.unwrap().sequencer_address, "b");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn chain_of_failed_takeovers_loses_nothing() {
    check_fault_under_load(async |store, active, standby, _| {
        active.host.kill_process();
        let mut claimant = standby.host.clone();
        for lifetime_ms in [300, 700, 1000] {
            sleep_ms(lifetime_ms).await;
            claimant.kill_process();
            claimant = store.start_sequencer("b").host;
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn one_of_several_simultaneous_claimants_wins() {
    let store = Store::new(1);
    let sequencers = ["a", "b", "c", "d"].map(|name| store.start_sequencer(name));
    let node = store.start_node("node").await;
    let mut acknowledged = node.put_keys("first", 100).await;
    wait_until(5, || node.client.get_view().sequencer_addresses.len() == 4).await;
    let address = node.client.get_status().await.unwrap().sequencer_address;
    sequencers[usize::from(address.as_bytes()[0] - b'a')].host.kill_process();
    acknowledged.extend(node.put_keys("second", 300).await);
    store.assert_log(acknowledged).await;
    assert_eq!(store.get_newest_epoch().await.0, 2);
}

#[tokio::test(start_paused = true)]
async fn handoff_without_a_standby_is_refused() {
    let store = Store::new(1);
    let _active = store.start_sequencer("a");
    let error = store.start_node("node").await.client.request_handoff().await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::InvalidArgument);
}

/// The old sequencer still believes in its lease, and the node is still connected to it.
#[tokio::test(start_paused = true)]
async fn frozen_clock_does_not_cause_a_stale_barrier() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let writer = store.start_node("writer").await;
    writer.put_key("old").await;
    sleep_ms(1000).await;
    // The reply waits in the node's socket, so the node does not time out when it resumes.
    drop(node.client.request_barrier());
    sleep_ms(1).await;
    node.host.pause_process();
    sleep_ms(5).await;
    active.host.pause_process();
    let start = tokio::time::Instant::now();
    let txid = writer.put_key("new").await;
    active.bucket.set_faults(|_| Some(Fault::Delay(Duration::from_secs(1))));
    active.host.resume_process(start.elapsed());
    let barriers = [(); 3].map(|()| node.client.request_barrier());
    node.host.resume_process(Duration::ZERO);
    assert_eq!(join_all(barriers).await, [txid; 3]);
}

#[tokio::test(start_paused = true)]
async fn sequencers_that_cannot_reach_each_other_do_not_keep_taking_over() {
    for is_standby_isolated in [false, true] {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        store.network.partition_hosts("a", "b");
        if is_standby_isolated {
            store.network.partition_hosts("node", "b");
        }
        for _ in 0..60 {
            node.put_key("k").await;
            sleep_ms(5000).await;
        }
        let epoch = store.get_newest_epoch().await.0;
        assert!(epoch <= 13, "{epoch} epochs in 5 minutes");
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn handoffs_in_quick_succession_alternate() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    for epoch in 2..8 {
        node.client.request_handoff().await.unwrap();
        sleep_ms(100).await;
        let status = node.client.get_status().await.unwrap();
        assert_eq!((status.epoch, status.standby_addresses.len()), (epoch, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn sequencer_that_no_node_reaches_hands_over() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    store.network.partition_hosts("a", "node");
    wait_until(4, || node.client.get_view().epoch.0 == 2).await;
    store.assert_log(node.put_keys("k", 1000).await).await;
    assert_eq!(store.get_newest_epoch().await.0, 2);
}

#[tokio::test(start_paused = true)]
async fn sequencer_that_some_node_reaches_keeps_its_epoch() {
    let store = Store::new(1);
    let (_active, _standby, _node) = store.start_cluster().await;
    let other = store.start_node("other").await;
    other.put_key("k").await;
    store.network.partition_hosts("a", "node");
    sleep_ms(20_000).await;
    assert_eq!(store.get_newest_epoch().await.0, 1);
}

#[tokio::test(start_paused = true)]
async fn partition_between_the_sequencers_causes_one_takeover_in_20_s() {
    for seed in 0..4 {
        let store = Store::new(seed);
        let (active, standby, node) = store.start_cluster().await;
        store.network.partition_hosts("a", "b");
        node.put_keys("k", 2000).await;
        assert_eq!(store.get_newest_epoch().await.0, 2, "seed {seed}");
        // The deposed sequencer still replaces a successor that fails.
        standby.host.pause_process();
        wait_until(5, || node.client.get_view().epoch.0 == 3).await;
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn disconnected_node_considers_the_log_halted_only_until_it_grows() {
    let store = Store::new(1);
    let _sequencer = store.start_sequencer("a");
    let (writer, node) = (store.start_node("writer").await, store.start_node("node").await);
    node.put_keys("k", 1).await;
    assert!(!node.client.is_log_halted());
    store.network.partition_hosts("a", "node");
    wait_until(15, || node.client.is_log_halted()).await;
    writer.put_keys("k", 1).await;
    wait_until(5, || !node.client.is_log_halted()).await;
    assert!(!node.client.is_connected());
}

#[tokio::test(start_paused = true)]
async fn repeated_silence_between_running_sequencers_causes_one_takeover() {
    let store = Store::new(1);
    let (_active, standby, node) = store.start_cluster().await;
    for _ in 0..6 {
        store.network.partition_hosts("a", "b");
        sleep_ms(700).await;
        store.network.heal_partitions();
        node.put_keys("k", 500).await;
    }
    assert_eq!(store.get_newest_epoch().await.0, 2);
    standby.host.pause_process();
    wait_until(2, || node.client.get_view().epoch.0 == 3).await;
}

#[tokio::test(start_paused = true)]
async fn lost_committed_segment_stops_recovery_and_claims_until_it_is_restored() {
    // The newest checkpoint is after the segment in the first case, and before it in the second.
    for delay_ms in [8000, 0] {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        if delay_ms == 0 {
            active.bucket.set_faults(|request| {
                request.matches("PUT", "checkpoints/state").then_some(Fault::Fail)
            });
        }
        let mut acknowledged = node.put_keys("k", 100).await;
        let name = store.list_names("log/").await.into_iter().nth_back(20).unwrap();
        sleep_ms(delay_ms).await;
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
        let bucket = store.get_client();
        let bytes = bucket.get(&name, 0).await.unwrap();
        bucket.delete(std::slice::from_ref(&name)).await.unwrap();
        let sequencers = ["a", "b"].map(|name| store.start_sequencer(name));
        sleep_ms(60_000).await;
        assert!(store.get_newest_epoch().await.0 <= 3);
        assert_eq!(store.list_names("log/").await, store.list_names("log/0000000001/").await);
        bucket.create(&name, bytes).await.unwrap();
        let node = store.start_node("node").await;
        node.client.request_barrier().await;
        acknowledged.extend(node.put_keys("later", 1).await);
        store.assert_log(acknowledged).await;
        sequencers.iter().for_each(|sequencer| sequencer.host.kill_process());
        node.host.kill_process();
    }
}

#[tokio::test(start_paused = true)]
async fn silence_after_delayed_heartbeats_causes_no_takeover_but_a_pause_does() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    for silence_ms in [200, 700, 800, 700] {
        store.network.partition_hosts("a", "b");
        sleep_ms(silence_ms).await;
        store.network.heal_partitions();
        node.put_keys("k", 200).await;
    }
    assert_eq!(store.get_newest_epoch().await.0, 1);
    active.host.pause_process();
    wait_until(2, || node.client.get_view().epoch.0 == 2).await;
}

/// The last segment is 20 s old when it commits, but no commit is far behind the previous one.
#[tokio::test(start_paused = true)]
async fn backlog_of_uploads_that_keeps_committing_does_not_end_the_epoch() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let start = tokio::time::Instant::now();
    active.bucket.set_faults(move |request| {
        let slot = Position::parse_object_name(&request.name)?.slot;
        (start.elapsed() < Duration::from_millis(500 * slot)).then_some(Fault::Fail)
    });
    for index in 0..40 {
        drop(node.submit_write(&node.create_write("acme", &index.to_string())));
        sleep_ms(10).await;
    }
    sleep_ms(30_000).await;
    assert_eq!((store.get_newest_epoch().await.0, store.read_log().await.len()), (1, 40));
}

/// Starts a takeover in which `a` keeps its lease and the node `reader`, and returns the node
/// `writer`, which reaches only `b`.
async fn start_takeover_with_long_lease() -> (Store, Node, Node) {
    let mut store = Store::new(1);
    store.config.lease = Duration::from_secs(3);
    let (active, _standby, reader) = store.start_cluster().await;
    let writer = store.start_node("writer").await;
    writer.put_key("old").await;
    store.network.partition_hosts("writer", "a");
    sleep_ms(900).await;
    active.bucket.set_faults(|request| request.matches("GET", "epochs/").then_some(Fault::Fail));
    store.network.partition_hosts("a", "b");
    (store, reader, writer)
}

#[tokio::test(start_paused = true)]
async fn successor_uploads_writes_during_the_lease_and_acknowledges_them_after_it() {
    let (store, _reader, writer) = start_takeover_with_long_lease().await;
    let write = tokio::spawn(writer.submit_write(&writer.create_write("acme", "new")));
    sleep_ms(2900).await;
    assert_eq!(store.read_log().await.last().unwrap().key, "new");
    assert!(!write.is_finished());
    assert_eq!(get_txid(write.await.unwrap()), store.read_log().await.last().unwrap().txid);
}

#[tokio::test(start_paused = true)]
async fn txid_that_a_successor_has_uploaded_is_not_refused_by_its_predecessor() {
    let (store, reader, writer) = start_takeover_with_long_lease().await;
    let _write = writer.submit_write(&writer.create_write("acme", "new"));
    sleep_ms(1600).await;
    let row = store.read_log().await.pop().unwrap();
    assert_eq!(row.key, "new");
    reader.client.confirm_txid(row.txid).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn successor_reads_the_segments_that_replicas_need_before_it_is_active() {
    let mut store = Store::new(1);
    store.config.lease = Duration::from_secs(2);
    let (active, standby, node) = store.start_cluster().await;
    let shard_id = node.client.get_view().shards[0].id;
    let replica = Replica::start(&node, shard_id);
    // A successor whose nodes report no shard would also read every tail.
    let shards = [(shard_id, ShardReport { is_warm: true, ..<_>::default() })].into();
    node.client.report_status(NodeReport { shards, ..NodeReport::default() });
    let (_, read_count) = futures::join!(node.put_keys("k", 300), async {
        sleep_ms(1000).await;
        active.host.kill_process();
        sleep_ms(2000).await;
        standby.bucket.count_requests("GET", "log/")
    });
    sleep_ms(1000).await;
    assert_eq!(replica.get_committed_rows(), store.read_log().await);
    assert_eq!(standby.bucket.count_requests("GET", "log/"), read_count);
}

/// During a takeover, nodes wait at every sequencer. This one reaches the successor only once that is active.
#[tokio::test(start_paused = true)]
async fn slow_handoff_is_not_undone_because_a_node_waited_at_the_predecessor() {
    for seed in 0..8 {
        let store = Store::new(seed);
        let (active, successor, node) = store.start_cluster().await;
        // The successor waits for the time of its claim.
        let delay = Fault::DelayResponse(Duration::from_secs(2));
        successor.bucket.set_faults(move |request| {
            request.matches("HEAD", "epochs/0000000002").then_some(delay)
        });
        store.network.partition_hosts("node", "b");
        let handoff = node.client.request_handoff();
        let reconnect_node = async {
            wait_until(5, || successor.bucket.count_requests("PUT", "log/") > 0).await;
            sleep_ms(300).await;
            store.network.heal_partitions();
        };
        drop(futures::join!(handoff, reconnect_node));
        node.put_key("k").await;
        sleep_ms(5000).await;
        assert_eq!(store.get_newest_epoch().await.0, 2, "seed {seed}");
        [active.host, successor.host, node.host].iter().for_each(|host| host.kill_process());
    }
}
