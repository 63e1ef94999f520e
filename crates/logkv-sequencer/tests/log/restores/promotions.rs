//! Sequencers on a bucket that `logkv promote` has opened.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyBase, CopyRecord, CopyStatus, PromotedLog};
use logkv_log::format::{
    CHECKPOINT_PREFIX, CLAIM_PREFIX, Epoch, EpochClaim, Segment, SegmentHeader, StoreDescriptor,
};
use logkv_log::state::{Checkpoint, SettingsChange, TxidLane};
use logkv_protocol::Timestamp;
use logkv_storage::envelope::Stored;
use logkv_storage::testing::Fault;

use super::txid_lanes::{assert_lane, copy_store};
use crate::support::{Store, sleep_ms, start_indexer};

const COPY_ID: u128 = 77;

async fn create_promotion_claim(store: &Store, successor: Option<String>) -> Epoch {
    let bucket = store.get_client();
    let previous = EpochClaim::find_newest(&bucket, Epoch(0)).await.unwrap().unwrap();
    let (epoch, address) = (previous.epoch.get_next(), String::new());
    let claim = EpochClaim {
        epoch,
        claimant_id: COPY_ID,
        address,
        promotion_epoch: epoch,
        successor,
        ..previous
    };
    bucket.create(&EpochClaim::get_object_name(epoch), claim.encode().into()).await.unwrap();
    epoch
}

/// Gives the stopped `store` the objects of a planned move from a source in the lower lane. Returns the commit time
/// of the promotion's segment.
async fn promote_store(store: &Store) -> Timestamp {
    promote_state(store, read_state(store).await).await
}

async fn read_state(store: &Store) -> Checkpoint {
    let state = RetainedLog::open(store.get_client()).await.unwrap().update_state(None).await;
    state.unwrap().create_checkpoint()
}

/// Like [`promote_store`], but the log ends with `state`, as after `promote --through` of release 0.4.
async fn promote_state(store: &Store, state: Checkpoint) -> Timestamp {
    let bucket = store.get_client();
    bucket.delete(&store.list_names(CHECKPOINT_PREFIX).await).await.unwrap();
    let (previous, store_id) = (state.head, StoreDescriptor::read(&bucket).await.unwrap().store_id);
    let position = create_promotion_claim(store, None).await.get_position(0);
    let commit_time = Timestamp(previous.commit_time.0 + 1);
    let segment =
        Segment::build(SegmentHeader::new(store_id, position, previous, commit_time), &[]);
    bucket.create(&position.get_object_name(), segment.bytes).await.unwrap();
    let mut record = CopyRecord {
        copy_id: COPY_ID,
        store_id,
        status: CopyStatus::Opened,
        head: segment.header.get_link(),
        base: Some(CopyBase::store(&bucket, state, COPY_ID, Timestamp(0)).await.unwrap()),
        promoted_log: Some(PromotedLog { copied_end: previous.end, last_txid: previous.last_txid }),
        ..CopyRecord::default()
    };
    record.set_source_lane(TxidLane::Lower);
    record.append(&bucket).await.unwrap();
    commit_time
}

#[tokio::test(start_paused = true)]
async fn retained_time_of_a_planned_move_resolves_after_the_earlier_segments_have_expired() {
    let store = Store::new(1);
    let (sequencer, node) = (store.start_sequencer("a"), store.start_node("source").await);
    let txid = node.put_key("copied").await;
    [sequencer.host, node.host].iter().for_each(|host| host.kill_process());
    sleep_ms(1000).await;
    let first_name = store.list_names("log/").await.remove(0);
    let time = promote_store(&store).await + Duration::from_secs(590);
    sleep_ms(600_000).await;
    let (_sequencer, node) = (store.start_sequencer("b"), store.start_node("copy").await);
    // The time without a sequencer then counts toward the age of the history.
    let change = SettingsChange::SetRetention(Duration::from_secs(610));
    node.client.change_settings(change).await.unwrap();
    let shards = node.client.get_view().shards.clone();
    let _indexers = Vec::from_iter(shards.iter().map(|shard| start_indexer(&node, shard.id)));
    sleep_ms(500_000).await;
    assert!(!store.list_names("log/").await.contains(&first_name));
    assert_eq!(node.client.resolve_time(time).await, Ok(txid));
}

#[tokio::test(start_paused = true)]
async fn standby_that_has_opened_a_fenced_source_takes_the_lane_of_its_later_promotion() {
    let store = Store::new(2);
    let (sequencer, node) = (store.start_sequencer("a"), store.start_node("source").await);
    node.put_key("copied").await;
    [sequencer.host, node.host].iter().for_each(|host| host.kill_process());
    create_promotion_claim(&store, Some("s3://other".into())).await;
    // It opens the store, but its election reads no claim until the bucket is promoted again.
    let (standby, listing_count) = (store.start_sequencer("b"), Arc::new(AtomicUsize::new(0)));
    standby.bucket.set_faults(move |request| {
        (request.matches("LIST", CLAIM_PREFIX) && listing_count.fetch_add(1, Relaxed) > 0)
            .then_some(Fault::Fail)
    });
    sleep_ms(60_000).await;
    promote_store(&store).await;
    let (active, node) = (store.start_sequencer("c"), store.start_node("copy").await);
    node.client.request_barrier().await;
    standby.bucket.set_faults(|_| None);
    sleep_ms(10_000).await;
    standby.bucket.set_faults(|request| request.matches("LIST", "copy/").then_some(Fault::Fail));
    active.shutdown.cancel();
    sleep_ms(5000).await;
    let txid = node.put_key("second").await;
    assert!(TxidLane::Upper.find_block(txid).contains(&txid), "txid {txid}");
}

#[tokio::test(start_paused = true)]
async fn promotion_without_a_loss_marker_refuses_the_times_of_its_discarded_segments() {
    for has_restart in [false, true] {
        let store = Store::new(3);
        let (mut sequencer, node) = (store.start_sequencer("a"), store.start_node("source").await);
        let txid = node.put_key("kept").await;
        let state = read_state(&store).await;
        if has_restart {
            sequencer.host.kill_process();
            sequencer = store.start_sequencer("a");
        }
        node.put_key("discarded").await;
        let lost_time = node.get_time();
        [sequencer.host, node.host].iter().for_each(|host| host.kill_process());
        sleep_ms(1000).await;
        promote_state(&store, state).await;
        let (_sequencer, node) = (store.start_sequencer("b"), store.start_node("copy").await);
        let error = node.client.resolve_time(lost_time).await.unwrap_err();
        assert_eq!(error.previous_txid, Some(txid.0));
    }
}

#[tokio::test(start_paused = true)]
async fn copy_without_a_recorded_lane_differs_from_a_promoted_source_without_writes() {
    for has_started in [false, true] {
        let store = Store::new(4);
        let (sequencer, node) = (store.start_sequencer("a"), store.start_node("source").await);
        node.put_key("copied").await;
        [sequencer.host, node.host].iter().for_each(|host| host.kill_process());
        sleep_ms(1000).await;
        promote_store(&store).await;
        if has_started {
            let (sequencer, node) = (store.start_sequencer("b"), store.start_node("idle").await);
            node.client.request_barrier().await;
            [sequencer.host, node.host].iter().for_each(|host| host.kill_process());
        }
        assert_lane(&copy_store(&store, 5, true).await, TxidLane::Lower).await;
        assert_lane(&store, TxidLane::Upper).await;
    }
}
