//! Writes that reach the replicas from the node that took them, instead of from the sequencer.

use logkv_feed::{NodeReport, PEER_PREFACE};
use logkv_storage::envelope::FormatVersion;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusRecorder};
use tokio::io::AsyncReadExt;

use crate::support::{Replica, Store, read_counter, sleep_ms, wait_until};

fn read_payload_bytes(recorder: &PrometheusRecorder) -> u64 {
    read_counter(recorder, "logkv_feed_payload_bytes_total")
}

#[tokio::test(start_paused = true)]
async fn sequencer_sends_only_the_writes_that_a_peer_cannot() {
    for version in [FormatVersion::V5, FormatVersion::V6] {
        assert_repairs(version).await;
    }
}

async fn assert_repairs(version: FormatVersion) {
    let recorder = PrometheusBuilder::new().build_recorder();
    let _guard = metrics::set_default_local_recorder(&recorder);
    let store = Store::new(1);
    store.create_in_format(version).await;
    let active = store.start_sequencer("a");
    let nodes = [store.start_peer("first").await, store.start_peer("second").await];
    let get_route = || nodes[0].client.get_view().shards.first().cloned();
    wait_until(10, || get_route().is_some_and(|route| route.assigned.len() == 2)).await;
    let replicas = nodes.each_ref().map(|node| Replica::start(node, get_route().unwrap().id));
    sleep_ms(100).await;
    let write_and_compare = async || {
        futures::join!(nodes[0].put_keys("a", 100), nodes[1].put_keys("b", 100));
        // A repair takes one round trip, and no timeout.
        sleep_ms(5).await;
        let log = store.read_log().await;
        replicas.iter().for_each(|replica| assert_eq!(replica.get_committed_rows(), log));
    };
    write_and_compare().await;
    assert_eq!(read_payload_bytes(&recorder), 0);
    store.network.partition_hosts("first", "second");
    // The nodes notice the partition only before the second round.
    for _ in 0..2 {
        let previous_bytes = read_payload_bytes(&recorder);
        write_and_compare().await;
        assert!(read_payload_bytes(&recorder) > previous_bytes);
        sleep_ms(5000).await;
    }
    [&active.host, &nodes[0].host, &nodes[1].host].iter().for_each(|host| host.kill_process());
}

#[tokio::test(start_paused = true)]
async fn slice_of_a_lone_writer_arrives_during_its_upload() {
    let store = Store::new(2);
    let (_active, _standby, node) = store.start_cluster().await;
    let replica = Replica::start(&node, node.client.get_view().shards[0].id);
    let first_txid = node.put_key("first").await;
    let _second = node.submit_write(&node.create_write("acme", "second"));
    sleep_ms(50).await;
    let progress =
        replica.inspect_contents(|contents| (contents.rows.len(), contents.committed_txid));
    assert_eq!(progress, (2, first_txid));
}

#[tokio::test(start_paused = true)]
async fn node_of_a_clone_at_the_address_of_a_peer_accepts_no_shared_writes() {
    let store = Store::new(3);
    let _active = store.start_sequencer("a");
    let (node, peer) = (store.start_peer("first").await, store.start_node("second").await);
    peer.client.report_status(NodeReport::default());
    wait_until(10, || node.client.is_connected()).await;
    let clone = Store { objects: store.objects.clone_objects().into(), ..Store::new(4) };
    let clone_node = clone.start_node("second").await;
    let mut listener = peer.host.get_environment().get_network().listen("").await.unwrap();
    for (recipient, is_accepted) in [(&clone_node, false), (&peer, true)] {
        let mut connection = listener.accept().await.unwrap();
        assert_eq!(connection.read_u8().await.unwrap(), PEER_PREFACE);
        assert_eq!(recipient.client.accept_peer(connection).await.is_ok(), is_accepted);
    }
}
