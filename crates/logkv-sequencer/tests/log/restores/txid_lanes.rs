//! A txid and a time name one history, also while a store and its copy both run.

use std::time::Duration;

use futures::future::join_all;
use logkv_feed::WriteOutcome;
use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyBase, CopyRecord};
use logkv_log::format::{CHECKPOINT_PREFIX, Position, Segment, SegmentHeader, StoreDescriptor};
use logkv_log::state::{
    ControlRecord, SettingsChange, TXIDS_PER_SECOND, TimeChunk, TimeEntry, TxidGap, TxidLane,
};
use logkv_protocol::{ErrorCode, Timestamp, Txid};
use logkv_storage::envelope::Stored;

use crate::support::{Node, Store, sleep_ms, start_indexer, wait_until};

/// Returns a store with the objects of `source` and, with `has_record`, the record of a `logkv backup`.
pub(super) async fn copy_store(source: &Store, seed: u64, has_record: bool) -> Store {
    let mut copy = Store::new(seed);
    copy.objects = source.objects.clone_objects().into();
    let bucket = copy.get_client();
    if has_record {
        let state = RetainedLog::open(bucket.clone()).await.unwrap().update_state(None).await;
        let state = state.unwrap().create_checkpoint();
        for prefix in [CHECKPOINT_PREFIX, "copy/"] {
            bucket.delete(&copy.list_names(prefix).await).await.unwrap();
        }
        let (head, copy_id) = (state.head, u128::from(seed));
        let store_id = StoreDescriptor::read(&bucket).await.unwrap().store_id;
        let base = Some(CopyBase::store(&bucket, state, copy_id, Timestamp(0)).await.unwrap());
        let record = CopyRecord { copy_id, store_id, head, base, ..CopyRecord::default() };
        record.append(&bucket).await.unwrap();
    }
    copy
}

async fn put_with_time(node: &Node) -> (Txid, Timestamp) {
    match node.submit_write(&node.create_write("acme", "key")).await {
        WriteOutcome::Committed(commit) => (commit.txid, commit.time),
        outcome => panic!("{outcome:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn running_stores_that_claim_in_the_same_seconds_share_no_txid() {
    let source = Store::new(1);
    let (_active, _standby, source_node) = source.start_cluster().await;
    source_node.put_key("copied").await;
    let (copy, clone) = (copy_store(&source, 2, true).await, copy_store(&source, 3, false).await);
    let (copy_cluster, clone_cluster) = tokio::join!(copy.start_cluster(), clone.start_cluster());
    let nodes = [&source_node, &copy_cluster.2, &clone_cluster.2];
    let mut txids = [(); 3].map(|()| Vec::new());
    for _ in 0..5 {
        // The copy's lane must also hold if its first epoch has taken no write.
        sleep_ms(5000).await;
        join_all(nodes.iter().zip(&mut txids).map(async |(node, txids)| {
            node.client.request_handoff().await.unwrap();
            txids.extend(node.put_keys("key", 3).await.into_iter().map(|(txid, _)| txid));
        }))
        .await;
    }
    for (index, lane) in [TxidLane::Lower, TxidLane::Upper, TxidLane::Lower].iter().enumerate() {
        for txid in &txids[index] {
            assert!(lane.find_block(*txid).contains(txid), "txid {txid} of store {index}");
            for (other_index, node) in nodes.iter().enumerate() {
                let outcome = node.client.confirm_txid(*txid).await;
                assert_eq!(outcome.is_ok(), other_index == index, "{txid} in {other_index}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn copy_takes_the_lane_opposite_to_the_source_lane_in_its_record() {
    for source_lane in [TxidLane::Lower, TxidLane::Upper] {
        let source = Store::new(1);
        let (_active, _standby, source_node) = source.start_cluster().await;
        source_node.put_key("copied").await;
        let copy = copy_store(&source, 2, true).await;
        let mut record = CopyRecord::read_newest(&copy.get_client()).await.unwrap().unwrap();
        record.index += 1;
        record.set_source_lane(source_lane);
        record.append(&copy.get_client()).await.unwrap();
        let (_active, _standby, node) = copy.start_cluster().await;
        for _ in 0..2 {
            let txid = node.put_key("key").await;
            let block = source_lane.get_opposite().find_block(txid);
            assert!(block.contains(&txid), "txid {txid} is in the source's lane {source_lane:?}");
            node.client.request_handoff().await.unwrap();
        }
    }
}

/// Starts `store`, and checks the lane of a write in each of three epochs, which follow one without writes.
pub(super) async fn assert_lane(store: &Store, lane: TxidLane) {
    let (mut sequencer, node) = (store.start_sequencer("x"), store.start_node("writer").await);
    node.client.request_barrier().await;
    for index in 0..3 {
        sequencer.host.kill_process();
        sequencer = store.start_sequencer("x");
        let txid = node.put_key("key").await;
        assert!(lane.find_block(txid).contains(&txid), "write {index}: {txid} is not in {lane:?}");
    }
    [sequencer.host, node.host].iter().for_each(|host| host.kill_process());
}

/// The records of `copy_store` name no lane, like those of release 0.4.
#[tokio::test(start_paused = true)]
async fn copy_without_a_recorded_lane_differs_from_a_restored_source_without_writes() {
    let mut stores = vec![Store::new(1)];
    for seed in 2..5 {
        let store = stores.last().unwrap();
        let (sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
        node.client.request_barrier().await;
        if stores.len() == 1 {
            node.put_key("copied").await;
        }
        [sequencer.host, node.host].iter().for_each(|host| host.kill_process());
        stores.push(copy_store(store, seed, true).await);
    }
    for (store, lane) in stores.iter().zip([TxidLane::Lower, TxidLane::Upper].iter().cycle()) {
        assert_lane(store, *lane).await;
    }
}

#[tokio::test(start_paused = true)]
async fn epoch_uses_a_narrow_part_of_each_second_and_widens_it_for_a_burst() {
    let store = Store::new(9);
    let (active, standby, node) = store.start_cluster().await;
    let mut expected = vec![(node.put_key("first").await, "first".to_owned())];
    sleep_ms(5000).await;
    node.client.request_handoff().await.unwrap();
    expected.push((node.put_key("second").await, "second".to_owned()));
    let (mut max_duration, writer) = (Duration::ZERO, &node);
    for write_count in [400; 12].into_iter().chain([3000; 4]) {
        let start = store.environment.get_instant();
        let keys = (expected.len()..).take(write_count).map(|index| index.to_string());
        let writes = keys.map(|key| async move { (writer.put_key(&key).await, key) });
        expected.extend(join_all(writes).await);
        max_duration = max_duration.max(store.environment.get_instant() - start);
        sleep_ms(600).await;
    }
    assert!(max_duration < Duration::from_millis(500), "writes waited for {max_duration:?}");
    let mut txids = Vec::from_iter(expected[1..].iter().map(|(txid, _)| txid.0));
    txids.sort_unstable();
    store.assert_log(expected).await;
    let skips = Vec::from_iter(txids.windows(2).filter(|pair| pair[1] > pair[0] + 2));
    assert!(skips.len() >= 4, "the epoch has skipped only {skips:?}");
    let offsets = || txids.iter().map(|txid| txid % TXIDS_PER_SECOND);
    let width = offsets().max().unwrap() - offsets().min().unwrap();
    assert!((3000..12_000).contains(&width), "the epoch uses {width} txids of a second");
    node.client.request_barrier().await;
    assert!(!node.client.get_view().settings.txid_gaps.contains_key(&Txid(skips[1][0])));
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    for node in [node, store.start_node("new").await] {
        for txid in &txids {
            node.client.confirm_txid(Txid(*txid)).await.unwrap();
        }
        for pair in &skips {
            for txid in [pair[0] + 1, pair[1] - 2] {
                let error = node.client.confirm_txid(Txid(txid)).await.unwrap_err();
                let bounds = (error.previous_txid, error.retention_floor_txid);
                assert_eq!(bounds, (Some(pair[0]), Some(pair[1] - 1)));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn epoch_that_fills_a_block_continues_in_its_lane() {
    let store = Store::new(4);
    let (sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
    let mut expected = vec![(node.put_key("first").await, "first".to_owned())];
    sequencer.host.kill_process();
    // A claim over 2 s before the block below would take that for a step of the clock.
    let bucket = store.get_client();
    let claim_time = bucket.head("epochs/0000000001").await.unwrap().last_modified;
    let get_second = |time| (Timestamp::from(time) - Timestamp(0)).as_secs();
    wait_until(5, || get_second(store.environment.get_wall_time()) == get_second(claim_time) + 3)
        .await;
    // This segment leaves 20 txids of a block that has not begun.
    let state = RetainedLog::open(bucket.clone()).await.unwrap().read_state().await.unwrap();
    let (head, previous) = (state.head, state.control.settings.txid_gaps[&Txid::ZERO]);
    let block = TxidLane::Lower.find_block(Txid((previous.claim_time_s + 5) * TXIDS_PER_SECOND));
    let (start_txid, end_txid) = (head.last_txid, Txid(block.end().0 - 20));
    let gap = TxidGap { start_txid, end_txid, ..previous };
    let store_id = StoreDescriptor::read(&bucket).await.unwrap().store_id;
    let mut header =
        SegmentHeader::new(store_id, head.end, head, Timestamp(head.commit_time.0 + 1));
    header.control_records.push(ControlRecord::ChangeSettings(SettingsChange::SkipTxids(gap)));
    bucket.create(&head.end.get_object_name(), Segment::build(header, &[]).bytes).await.unwrap();
    let sequencer = store.start_sequencer("a");
    let put_key = async |index: usize| (node.put_key(&index.to_string()).await, index.to_string());
    expected.extend(join_all((0..100).map(put_key)).await);
    let next_txid = Txid(block.start().0 + TXIDS_PER_SECOND);
    for txid in [*block.end(), Txid(next_txid.0 + 1)] {
        assert!(expected.iter().any(|(other, _)| *other == txid), "{txid} is not in {expected:?}");
    }
    store.assert_log(expected).await;
    node.client.request_barrier().await;
    assert!(!node.client.get_view().settings.txid_gaps.contains_key(block.end()));
    let future_txid = Txid(next_txid.0 + TXIDS_PER_SECOND / 2);
    let error = node.client.confirm_txid(future_txid).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::FutureTxid);
    sequencer.host.kill_process();
    for node in [node, store.start_node("new").await] {
        for txid in [block.end().0 + 1, next_txid.0 - 1] {
            let error = node.client.confirm_txid(Txid(txid)).await.unwrap_err();
            let bounds = (error.previous_txid, error.retention_floor_txid);
            assert_eq!(bounds, (Some(block.end().0), Some(next_txid.0)));
        }
        node.client.confirm_txid(next_txid).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn time_between_a_backup_and_its_start_is_refused_and_one_of_a_restart_is_not() {
    let source = Store::new(5);
    let (_active, _standby, node) = source.start_cluster().await;
    let (copied_txid, copied_time) = put_with_time(&node).await;
    let copy = copy_store(&source, 6, true).await;
    sleep_ms(1000).await;
    let (_, lost_time) = put_with_time(&node).await;
    sleep_ms(5000).await;
    let (sequencer, node) = (copy.start_sequencer("a"), copy.start_node("node").await);
    let (new_txid, new_time) = put_with_time(&node).await;
    sequencer.host.kill_process();
    sleep_ms(5000).await;
    let _sequencer = copy.start_sequencer("a");
    let error = node.client.resolve_time(lost_time).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::HistoryExpired);
    assert_eq!(error.previous_txid, Some(copied_txid.0));
    let start_time = Timestamp::parse(error.earliest_time(), new_time).unwrap();
    let downtime = new_time + Duration::from_secs(2);
    for (time, txid) in
        [(copied_time, copied_txid), (start_time, copied_txid), (downtime, new_txid)]
    {
        assert_eq!(node.client.resolve_time(time).await, Ok(txid), "{time}");
    }
}

#[tokio::test(start_paused = true)]
async fn time_chunk_of_discarded_txids_resolves_no_time() {
    let mut store = Store::new(7);
    store.config.time_chunk_entry_count = 8;
    let (_active, _standby, node) = store.start_cluster().await;
    // The floor's lookups keep the first chunk in the cache.
    node.put_keys("first", 50).await;
    let (txid, commit_time) = put_with_time(&node).await;
    sleep_ms(5000).await;
    node.client.request_handoff().await.unwrap();
    node.put_keys("early", 50).await;
    sleep_ms(70_000).await;
    node.put_keys("late", 1200).await;
    let create_entry = |offset| TimeEntry {
        position: Position { slot: 100 + offset, ..Position::default() },
        commit_time: Timestamp(commit_time.0 + offset),
        last_txid: Txid(txid.0 + offset),
    };
    let mut chunk = TimeChunk::from_entry(create_entry(1));
    chunk.push_entry(create_entry(3));
    let name = TimeChunk::get_object_name(chunk.get_last_time());
    store.get_client().create(&name, chunk.encode().into()).await.unwrap();
    assert_eq!(node.client.resolve_time(Timestamp(commit_time.0 + 2)).await, Ok(txid));
}

#[tokio::test(start_paused = true)]
async fn starting_node_knows_the_floor_before_it_refuses_a_skipped_txid() {
    let mut store = Store::new(8);
    store.config.retention = Duration::from_secs(5);
    let (_active, _standby, node) = store.start_cluster().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    let skipped_txid = Txid(node.put_key("first").await.0 + 1);
    sleep_ms(5000).await;
    node.client.request_handoff().await.unwrap();
    let txid = node.put_key("second").await;
    wait_until(60, || node.client.get_floor_txid() == txid).await;
    let node = store.start_node("new").await;
    let check_refusal = async |delay_ms| {
        sleep_ms(delay_ms).await;
        node.client.confirm_txid(skipped_txid).await.unwrap_err();
        assert_eq!(node.client.get_floor_txid(), txid, "after {delay_ms} ms");
    };
    join_all((0..1000).map(check_refusal)).await;
}
