//! Shard subscriptions and manifest commits.

mod catch_ups;
mod fetches;

use logkv_log::shard::{Generation, IndexSummary, ManifestCommit};
use logkv_protocol::{ErrorCode, TenantHash, Txid};

use crate::support::{Replica, Store, sleep_ms, start_indexer, wait_until};

#[tokio::test(start_paused = true)]
async fn live_and_late_replicas_get_exactly_their_shards_rows() {
    let mut store = Store::new(1);
    store.config.shard_count = 4;
    let (active, standby, node) = store.start_cluster().await;
    let routes = node.client.get_view().shards.clone();
    let start_replicas = || routes.iter().map(|route| Replica::start(&node, route.id));
    let mut replicas: Vec<_> = start_replicas().collect();
    node.put_keys("k", 300).await;
    // The late replicas catch up from a sequencer that has only the bucket.
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    let _restarted = store.start_sequencer("a");
    replicas.extend(start_replicas());
    let txid = node.put_key("last").await;
    let log = store.read_log().await;
    for (replica, route) in replicas.iter().zip(routes.iter().cycle()) {
        wait_until(5, || replica.get_committed_txid() == txid).await;
        let rows = log.iter().filter(|row| route.range.contains(row.tenant_hash));
        assert_eq!(replica.get_committed_rows(), rows.cloned().collect::<Vec<_>>());
        assert_eq!(replica.inspect_contents(|contents| contents.reset_count), 1);
    }
    // The replicas share one read of each segment.
    let read_count = node.bucket.count_requests("GET", "log/");
    assert!(
        read_count < store.list_names("log/").await.len() * 5 / 4,
        "read_count is {read_count}"
    );
}

#[tokio::test(start_paused = true)]
async fn replica_behind_the_watermark_is_reset_only_after_a_long_absence() {
    for (pause_ms, expected) in [(0, (1, 151)), (12_000, (2, 1))] {
        let store = Store::new(2);
        let (active, standby, node) = store.start_cluster().await;
        let shard_id = node.client.get_view().shards[0].id;
        let (indexer, lagging) =
            (start_indexer(&node, shard_id), store.start_node("lagging").await);
        let replica = Replica::start(&lagging, shard_id);
        wait_until(5, || replica.inspect_contents(|contents| contents.reset_count == 1)).await;
        node.put_keys("before", 50).await;
        lagging.host.pause_process();
        sleep_ms(5000).await;
        node.put_keys("during", 100).await;
        sleep_ms(2000 + pause_ms).await;
        drop(indexer);
        node.put_key("last").await;
        lagging.host.resume_process(Default::default());
        wait_until(5, || replica.get_committed_txid() == Txid(151)).await;
        assert_eq!(
            replica.inspect_contents(|contents| (contents.reset_count, contents.rows.len())),
            expected
        );
        [active.host, standby.host, node.host, lagging.host]
            .iter()
            .for_each(|it| it.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn manifest_commit_is_validated_and_may_be_repeated() {
    let store = Store::new(3);
    let (_active, _standby, node) = store.start_cluster().await;
    let replica = Replica::start(&node, node.client.get_view().shards[0].id);
    node.put_keys("k", 150).await;
    sleep_ms(100).await;
    let commit = replica.prepare_flush().unwrap();
    for invalid in [
        ManifestCommit { generation: Generation(1), ..commit.clone() },
        ManifestCommit { flushed_checksum: 1, ..commit.clone() },
        ManifestCommit { watermark: Txid(151), ..commit.clone() },
        ManifestCommit { previous_manifest_name: Some("other".into()), ..commit.clone() },
    ] {
        let error = node.client.commit_manifest(invalid).await.unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::InvalidArgument);
    }
    assert_eq!(node.client.get_status().await.unwrap().tail_record_count, 150);
    for _ in 0..2 {
        node.client.commit_manifest(commit.clone()).await.unwrap();
    }
    assert_eq!(node.client.get_status().await.unwrap().tail_record_count, 0);
}

#[tokio::test(start_paused = true)]
async fn watermark_inside_a_segment_is_refused() {
    let store = Store::new(3);
    let (_active, _standby, node) = store.start_cluster().await;
    let replica = Replica::start(&node, node.client.get_view().shards[0].id);
    let writes = Vec::from_iter((0..50).map(|index| node.create_write("t", &index.to_string())));
    futures::future::join_all(writes.iter().map(|write| node.submit_write(write))).await;
    sleep_ms(100).await;
    let commit = replica.prepare_flush().unwrap();
    // A flush through a segment's first txid, without that segment, has the checksum of the earlier ones.
    let (mut rows, mut flushed_checksum) = (replica.get_committed_rows(), 0u64);
    rows.sort_by_key(|row| row.txid);
    for row in rows {
        let invalid = ManifestCommit {
            watermark: row.txid,
            flushed_checksum,
            snapshot: None,
            ..commit.clone()
        };
        node.client.commit_manifest(invalid).await.unwrap_err();
        flushed_checksum = flushed_checksum.wrapping_add(row.checksum);
    }
    node.client.commit_manifest(commit).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn split_under_load_divides_the_tail_and_survives_a_restart() {
    let store = Store::new(4);
    let (active, standby, node) = store.start_cluster().await;
    let parent = Replica::start(&node, node.client.get_view().shards[0].id);
    let split = async {
        sleep_ms(1500).await;
        let median_hash = Some(TenantHash(1 << 63));
        let summary = IndexSummary { live_size_bytes: 1 << 40, median_hash, ..<_>::default() };
        let commit = ManifestCommit { summary, ..parent.prepare_flush().unwrap() };
        node.client.commit_manifest(commit.clone()).await.unwrap();
        commit.watermark
    };
    let (_, watermark) = futures::join!(node.put_keys("k", 400), split);
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    let _restarted = store.start_sequencer("a");
    let (routes, mut rows) = (node.client.get_view().shards.clone(), Vec::new());
    assert_eq!(routes.len(), 2);
    for route in routes {
        let child = Replica::start(&node, route.id);
        wait_until(10, || child.get_committed_txid() == Txid(400)).await;
        rows.extend(child.get_committed_rows());
    }
    rows.sort_by_key(|row| row.txid);
    assert_eq!(rows, store.read_log().await[watermark.0 as usize..]);
}

#[tokio::test(start_paused = true)]
async fn without_a_sequencer_a_named_txid_is_read_from_the_bucket_but_not_committed() {
    let store = Store::new(5);
    let (active, standby, node) = store.start_cluster().await;
    let shard_id = node.client.get_view().shards[0].id;
    let (warm_node, indexer) = (store.start_node("warm").await, start_indexer(&node, shard_id));
    let warm = Replica::start(&warm_node, shard_id);
    node.put_keys("indexed", 100).await;
    sleep_ms(1500).await;
    drop(indexer);
    store.network.partition_hosts("warm", "a");
    node.put_keys("tail", 100).await;
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    let cold_node = store.start_node("cold").await;
    sleep_ms(20_000).await;
    assert_eq!(cold_node.bucket.count_requests("GET", "log/"), 0);
    cold_node.client.confirm_txid(Txid(200)).await.unwrap();
    warm_node.client.confirm_txid(Txid(150)).await.unwrap();
    let cold = Replica::start(&cold_node, cold_node.client.get_view().shards[0].id);
    let log = store.read_log().await;
    for (replica, first_index) in [(&warm, 0), (&cold, 100)] {
        wait_until(5, || replica.inspect_contents(|contents| contents.durable_txid) == Txid(200))
            .await;
        assert_eq!(replica.inspect_contents(|contents| contents.rows.clone()), log[first_index..]);
        assert_eq!(replica.get_committed_txid(), Txid(100));
    }
    assert_eq!(warm_node.client.get_committed_txid(), Txid(100));
    let future = tokio::spawn(async move { warm_node.client.confirm_txid(Txid(300)).await });
    sleep_ms(3000).await;
    let _restarted = store.start_sequencer("c");
    assert_eq!(future.await.unwrap().unwrap_err().get_code(), ErrorCode::FutureTxid);
    let txid = node.put_key("later").await;
    wait_until(5, || cold.get_committed_txid() == txid).await;
    assert_eq!(cold.get_committed_rows(), store.read_log().await[100..]);
}

#[tokio::test(start_paused = true)]
async fn txid_in_an_unfinished_upload_is_not_refused_as_future() {
    let store = Store::new(6);
    let (_active, _standby, node) = store.start_cluster().await;
    let confirm_txid = async {
        sleep_ms(50).await;
        assert_eq!(node.client.request_barrier().await, Txid(0));
        node.client.confirm_txid(Txid(1)).await.unwrap();
    };
    tokio::join!(node.put_key("slow"), confirm_txid);
    let error = node.client.confirm_txid(Txid(2)).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::FutureTxid);
}

/// The subscriptions share the feed's budget, and the reads of the segments that the cache lacks.
#[tokio::test(start_paused = true)]
async fn hundreds_of_replicas_catch_up_from_a_restarted_sequencer() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    let writes = node.put_keys(&"k".repeat(1000), 700).await;
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    let _restarted = store.start_sequencer("a");
    node.client.request_barrier().await;
    let shard_id = node.client.get_view().shards[0].id;
    let replicas: Vec<_> = (0..200).map(|_| Replica::start(&node, shard_id)).collect();
    let last_txid = writes.iter().map(|(txid, _)| *txid).max().unwrap();
    wait_until(20, || replicas.iter().all(|replica| replica.get_committed_txid() >= last_txid))
        .await;
}

#[tokio::test(start_paused = true)]
async fn replica_without_a_sequencer_gets_a_manifest_that_follows_the_last_write() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let (shard_id, cut_off) = (node.client.get_view().shards[0].id, store.start_node("").await);
    let (indexer, replica) = (Replica::start(&node, shard_id), Replica::start(&cut_off, shard_id));
    let txid = node.put_key("key").await;
    wait_until(5, || [&indexer, &replica].iter().all(|each| each.get_committed_txid() == txid))
        .await;
    ["a", "b"].iter().for_each(|name| store.network.partition_hosts("", name));
    sleep_ms(2000).await;
    node.client.commit_manifest(indexer.prepare_flush().unwrap()).await.unwrap();
    wait_until(20, || {
        cut_off.client.request_log_reading();
        replica.inspect_contents(|contents| contents.state.as_ref().unwrap().watermark) == txid
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn replica_gets_only_the_newest_snapshot() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let shard_id = node.client.get_view().shards[0].id;
    let (replica, _indexer) = (Replica::start(&node, shard_id), start_indexer(&node, shard_id));
    for _ in 0..3 {
        node.put_key("k").await;
        sleep_ms(3000).await;
    }
    let snapshots = node.client.get_control_state().await.unwrap().shards.remove(0).snapshots;
    let state = replica.inspect_contents(|contents| contents.state.clone()).unwrap();
    assert_eq!((snapshots.len(), &state.snapshots[..]), (4, &snapshots[3..]));
}
