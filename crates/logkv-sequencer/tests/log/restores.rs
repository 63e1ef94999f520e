//! Copies that another tool has made, and processes that survive a restore in place.

mod promotions;
mod txid_lanes;

use std::sync::Arc;

use logkv_feed::{LogClient, WriteOutcome};
use logkv_log::ClusterSecrets;
use logkv_log::format::{CHECKPOINT_PREFIX, Epoch, EpochClaim, StoreDescriptor};
use logkv_log::state::Checkpoint;
use logkv_protocol::{ErrorCode, RequestId, Timestamp, Txid};
use logkv_storage::envelope::{FormatVersion, Stored};

use crate::support::{Store, Write, get_txid, sleep_ms, wait_until};

#[tokio::test(start_paused = true)]
async fn copy_by_another_tool_assigns_no_txid_of_its_original() {
    let original = Store::new(1);
    let (_active, _standby, node) = original.start_cluster().await;
    assert_eq!(node.put_key("copied").await, Txid(1));
    sleep_ms(1000).await;
    let (copy, source) = (Store::new(2), original.get_client());
    for name in original.list_names("").await {
        copy.get_client().create(&name, source.get(&name, 0).await.unwrap()).await.unwrap();
    }
    assert_eq!(node.put_key("later").await, Txid(2));
    let (sequencer, copy_node) = (copy.start_sequencer("c"), copy.start_node("copy").await);
    let txid = copy_node.put_key("first").await;
    assert!(txid.0 > 1 << 30, "{txid}");
    sequencer.host.kill_process();
    let _successor = copy.start_sequencer("c");
    let second_txid = copy_node.put_key("second").await;
    assert!(second_txid > txid, "{second_txid} follows {txid}");
    for (previous_txid, first_txid) in [(1, txid.0), (txid.0, second_txid.0)] {
        for txid in [previous_txid + 1, first_txid - 2] {
            let error = copy_node.client.confirm_txid(Txid(txid)).await.unwrap_err();
            assert_eq!(error.previous_txid, Some(previous_txid));
            assert_eq!(error.retention_floor_txid, Some(first_txid - 1));
        }
        for txid in [previous_txid, first_txid - 1] {
            copy_node.client.confirm_txid(Txid(txid)).await.unwrap();
        }
    }
}

/// A clone has the bytes and the modification times that a restore of the changed objects leaves.
#[tokio::test(start_paused = true)]
async fn restore_that_keeps_the_descriptor_assigns_no_txid_again() {
    for has_handoff in [false, true] {
        let mut store = Store::new(5);
        let (active, standby, node) = store.start_cluster().await;
        let copied_txid = node.put_key("copied").await;
        let copy = store.objects.clone_objects();
        let mut last_txid = node.put_key("lost").await;
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
        // Each restore also loses the write of the previous one.
        for _ in 0..3 {
            store.objects = copy.clone_objects().into();
            let (first, node) = (store.start_sequencer("a"), store.start_node("node").await);
            let second = store.start_sequencer("b");
            if has_handoff {
                sleep_ms(5000).await;
                node.client.request_handoff().await.unwrap();
            }
            let txid = node.put_key("new").await;
            assert!(txid > last_txid, "{txid} follows {last_txid}");
            store.assert_log([(copied_txid, "copied".into()), (txid, "new".into())]).await;
            last_txid = txid;
            [first.host, second.host, node.host].iter().for_each(|host| host.kill_process());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_gap_is_refused_also_without_a_sequencer() {
    let store = Store::new(6);
    let (active, standby, node) = store.start_cluster().await;
    let mut txids = Vec::new();
    for _ in 0..20 {
        txids.push(node.put_key("key").await);
        sleep_ms(5000).await;
        node.client.request_handoff().await.unwrap();
    }
    node.put_key("key").await;
    node.client.request_barrier().await;
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    let bucket = store.get_client();
    let (descriptor, secrets) =
        (StoreDescriptor::read(&bucket).await, ClusterSecrets::from_seed(1));
    let new_client = LogClient::start(bucket, &descriptor.unwrap(), &secrets, String::new());
    for client in [&node.client, &new_client] {
        for txid in &txids {
            let error = client.confirm_txid(Txid(txid.0 + 1)).await.unwrap_err();
            assert_eq!(error.previous_txid, Some(txid.0));
            client.confirm_txid(*txid).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cluster_has_run_since_a_claim_while_some_node_survives_each_takeover() {
    let store = Store::new(9);
    let (mut sequencer, mut node) = (store.start_sequencer("a"), store.start_node("first").await);
    node.put_key("key").await;
    let claim = node.client.get_connected_claim().unwrap();
    for (name, has_survivor) in [("second", true), ("third", true), ("fourth", false)] {
        sequencer.host.kill_process();
        if !has_survivor {
            node.host.kill_process();
        }
        sequencer = store.start_sequencer("a");
        let previous = std::mem::replace(&mut node, store.start_node(name).await);
        sleep_ms(5000).await;
        previous.host.kill_process();
        assert_eq!(node.client.has_run_since(claim), has_survivor, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn standby_whose_bucket_now_names_another_store_commits_nothing() {
    let store = Store::new(3);
    let (active, _standby, node) = store.start_cluster().await;
    node.put_key("copied").await;
    let bucket = store.get_client();
    let descriptor = StoreDescriptor::read_or_create(&Store::new(30).get_client()).await.unwrap();
    active.host.kill_process();
    bucket.delete(&[StoreDescriptor::OBJECT_NAME.into()]).await.unwrap();
    bucket.create(StoreDescriptor::OBJECT_NAME, descriptor.encode().into()).await.unwrap();
    sleep_ms(10_000).await;
    let outcome = node.submit_write(&node.create_write("acme", "refused")).await;
    let WriteOutcome::Failed(error) = outcome else { panic!("{outcome:?}") };
    assert!(error.message.contains("bucket object store"), "{error}");
    assert_eq!(store.get_newest_epoch().await, Epoch(2));
}

#[tokio::test(start_paused = true)]
async fn new_node_joins_after_a_stopped_survivor_has_claimed_beyond_a_gap() {
    let store = Store::new(4);
    let (_holder, old_node) = (store.start_sequencer("a"), store.start_node("old").await);
    old_node.put_key("old").await;
    let (address, max_lease) = ("survivor".into(), store.config.lease);
    let claim =
        EpochClaim { epoch: Epoch(3), claimant_id: 1, address, max_lease, ..EpochClaim::default() };
    let name = EpochClaim::get_object_name(claim.epoch);
    store.get_client().create(&name, claim.encode().into()).await.unwrap();
    let node = store.start_node("new").await;
    wait_until(60, || node.client.is_connected()).await;
    node.put_key("new").await;
}

#[tokio::test(start_paused = true)]
async fn copy_whose_clock_lags_skips_the_txids_of_its_original() {
    let original = Store::new(7);
    let (_active, _standby, node) = original.start_cluster().await;
    node.put_key("first").await;
    sleep_ms(60_000).await;
    node.put_key("copied").await;
    let (copy, source) = (Store::new(8), original.get_client());
    copy.host.set_wall_offset(-3600);
    for name in original.list_names("").await {
        if let Ok(bytes) = source.get(&name, 0).await {
            copy.get_client().create(&name, bytes).await.unwrap();
        }
    }
    sleep_ms(60_000).await;
    node.client.request_handoff().await.unwrap();
    let lost_txid = node.put_key("lost").await;
    let (_copy_active, _copy_standby, copy_node) = copy.start_cluster().await;
    let put_key = async |key: &str| {
        let request_id = RequestId::new(copy_node.client.get_store_time(), key.len() as u128);
        let write = Write { request_id, ..copy_node.create_write("acme", key) };
        get_txid(copy_node.submit_write(&write).await)
    };
    let txid = put_key("new").await;
    assert!(txid > lost_txid, "{txid} follows {lost_txid}");
    sleep_ms(5000).await;
    copy_node.client.request_handoff().await.unwrap();
    let next_txid = put_key("next").await;
    assert!(next_txid.0 > txid.0 + 1_000_000, "{next_txid} follows {txid}");
}

#[tokio::test(start_paused = true)]
async fn upgrade_finds_the_gaps_that_a_checkpoint_of_format_3_has_dropped() {
    let store = Store::new(10);
    let (active, standby, node) = store.start_cluster().await;
    let mut txids = Vec::new();
    for index in 0..24 {
        // The segments of these records precede the epoch's first write, which some epochs lack.
        for _ in 0..index * 3 {
            node.client.resolve_time(node.get_time()).await.unwrap();
        }
        for _ in 0..index % 4 {
            txids.push(node.put_key("key").await);
        }
        sleep_ms(5000).await;
        node.client.request_handoff().await.unwrap();
    }
    sleep_ms(60_000).await;
    [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    let bucket = store.get_client();
    for name in store.list_names(CHECKPOINT_PREFIX).await {
        let mut checkpoint: Checkpoint = bucket.get_stored(&name).await.unwrap();
        let settings = Arc::make_mut(&mut checkpoint.control.settings);
        settings.format_version = FormatVersion::V3;
        settings.txid_gaps = settings.txid_gaps.skip(settings.txid_gaps.len().saturating_sub(8));
        bucket.delete(std::slice::from_ref(&name)).await.unwrap();
        bucket.create(&name, checkpoint.encode().into()).await.unwrap();
    }
    let (_active, _standby, node) = store.start_cluster().await;
    for pair in txids.windows(2) {
        let error = node.client.confirm_txid(Txid(pair[0].0 + 1)).await.err();
        let expected = Some(pair[1].0 - 1).filter(|txid| *txid > pair[0].0);
        assert_eq!(error.and_then(|error| error.retention_floor_txid), expected, "{pair:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn copy_with_new_modification_times_refuses_the_time_of_a_lost_write_but_not_of_a_restart() {
    let (original, copy) = (Store::new(1), Store::new(2));
    let (_active, _standby, node) = original.start_cluster().await;
    let copied_txid = node.put_key("copied").await;
    sleep_ms(5000).await;
    let source = original.get_client();
    for name in original.list_names("").await {
        copy.get_client().create(&name, source.get(&name, 0).await.unwrap()).await.unwrap();
    }
    let outcome = node.submit_write(&node.create_write("acme", "lost")).await;
    let WriteOutcome::Committed(lost) = outcome else { panic!("{outcome:?}") };
    sleep_ms(5000).await;
    let (sequencer, node) = (copy.start_sequencer("c"), copy.start_node("copy").await);
    node.client.request_barrier().await;
    sequencer.host.kill_process();
    sleep_ms(5000).await;
    let downtime = node.get_time();
    sleep_ms(5000).await;
    let _sequencer = copy.start_sequencer("c");
    node.put_key("new").await;
    let error = node.client.resolve_time(lost.time).await.unwrap_err();
    assert_eq!(error.previous_txid, Some(copied_txid.0));
    assert_eq!(node.client.resolve_time(downtime).await, Ok(copied_txid));
}

/// Uploads every object of `source` to `copy`, as another tool does.
async fn upload_objects(source: &Store, copy: &Store) {
    let bucket = source.get_client();
    for name in source.list_names("").await {
        copy.get_client().create(&name, bucket.get(&name, 0).await.unwrap()).await.unwrap();
    }
}

/// Runs one epoch without a write, and returns a time of the downtime after it.
async fn run_idle_epoch(store: &Store) -> Timestamp {
    let (sequencer, node) = (store.start_sequencer("idle"), store.start_node("idle-node").await);
    node.client.request_barrier().await;
    [&sequencer.host, &node.host].iter().for_each(|host| host.kill_process());
    sleep_ms(5000).await;
    let time = node.get_time();
    sleep_ms(5000).await;
    time
}

#[tokio::test(start_paused = true)]
async fn copy_whose_last_epoch_has_no_write_refuses_lost_times_but_not_those_of_restarts() {
    // Without any write, no gap records the time of a claim, as after a release up to 0.3.
    for last_txid in [Txid(1), Txid::ZERO] {
        let [mut store, copies @ ..] = [1, 2, 3].map(Store::new);
        let (sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
        node.client.request_barrier().await;
        if last_txid > Txid::ZERO {
            node.put_key("copied").await;
        }
        [sequencer.host, node.host].iter().for_each(|host| host.kill_process());
        let (mut lost_times, mut retained_times) = (Vec::new(), Vec::new());
        for copy in copies {
            retained_times.push(run_idle_epoch(&store).await);
            lost_times.push(run_idle_epoch(&store).await);
            upload_objects(&store, &copy).await;
            store = copy;
        }
        let (_active, _standby, node) = store.start_cluster().await;
        for time in lost_times {
            let error = node.client.resolve_time(time).await.unwrap_err();
            assert_eq!(error.get_code(), ErrorCode::HistoryExpired);
        }
        for time in retained_times {
            assert_eq!(node.client.resolve_time(time).await, Ok(last_txid));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn claim_that_is_uploaded_again_does_not_make_a_store_a_copy() {
    let store = Store::new(1);
    let (sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
    let txid = node.put_key("key").await;
    [sequencer.host, node.host].iter().for_each(|host| host.kill_process());
    let time = run_idle_epoch(&store).await;
    let (bucket, name) = (store.get_client(), EpochClaim::get_object_name(Epoch(2)));
    let bytes = bucket.get(&name, 0).await.unwrap();
    bucket.delete(std::slice::from_ref(&name)).await.unwrap();
    bucket.create(&name, bytes).await.unwrap();
    let (_active, _standby, node) = store.start_cluster().await;
    assert_eq!(node.client.resolve_time(time).await, Ok(txid));
}
