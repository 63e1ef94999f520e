//! The contract of `ShardSink`. A feed that breaks it causes a panic.

use std::time::Duration;

use bytes::Bytes;
use logkv_index::ShardIndex;
use logkv_log::record::{encode_transaction, stamp_transaction};
use logkv_log::shard::ShardState;
use logkv_protocol::v1::Mutation;
use logkv_protocol::{RequestId, Tenant, Timestamp, Txid};

use crate::fixture::{Fixture, TENANT, create_small_config};
use crate::support::platform::run_on_virtual_time;

fn create_slice(txid: u64) -> Bytes {
    let (mut bytes, tenant) = (Vec::new(), Tenant::parse(TENANT).unwrap());
    encode_transaction(
        &mut bytes,
        tenant,
        RequestId([0; 16]),
        "",
        &[Mutation::put("key", "value").with_ttl(Duration::from_secs(1))],
    );
    stamp_transaction(&mut bytes, Txid(txid), Timestamp(0));
    bytes.into()
}

/// Calls `feed` with an index in which txid 1 is committed, and txid 2 was discarded and appended again.
fn run_feed(feed: fn(&ShardIndex, ShardState)) {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        let state = fixture.store.get_control().shards[0].clone();
        let index = ShardIndex::new(fixture.start_cold_node().context, &state);
        index.append_slice(create_slice(1));
        index.append_slice(create_slice(2));
        index.commit_through(Txid(1));
        index.discard_uncommitted();
        index.append_slice(create_slice(2));
        feed(&index, state);
    });
}

#[test]
#[should_panic(expected = "a slice has txid 3; expected one above 3")]
fn repeated_slice_panics() {
    run_feed(|index, _| [3, 3].into_iter().for_each(|txid| index.append_slice(create_slice(txid))));
}

#[test]
#[should_panic(expected = "a slice has txid 4; expected one above 5")]
fn slice_below_a_commit_mark_panics() {
    run_feed(|index, _| {
        index.commit_through(Txid(5));
        index.append_slice(create_slice(4));
    });
}

#[test]
#[should_panic(expected = "whole transactions")]
fn truncated_slice_panics() {
    run_feed(|index, _| index.append_slice(create_slice(3).slice(..20)));
}

#[test]
#[should_panic(expected = "the commit mark is 0; expected at least 1")]
fn decreasing_commit_mark_panics() {
    run_feed(|index, _| index.commit_through(Txid::ZERO));
}

#[test]
#[should_panic(expected = "the watermark is 2; expected at most 1")]
fn uncommitted_watermark_panics() {
    run_feed(|index, state| index.update_state(&ShardState { watermark: Txid(2), ..state }));
}

#[test]
fn new_timer_is_reported_until_its_transaction_is_applied() {
    run_feed(|index, _| {
        assert_eq!(index.take_new_timers()[TENANT].last_txid, Txid(2));
        assert_eq!(index.take_new_timers()[TENANT].last_txid, Txid(2));
        index.commit_through(Txid(2));
        assert_eq!(index.take_new_timers()[TENANT].last_txid, Txid(2));
        assert!(index.take_new_timers().is_empty());
    });
}
