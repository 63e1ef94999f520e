//! Acknowledgements, deduplication and conditional writes, with a faulty bucket.

use std::time::Duration;

use futures::FutureExt;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logkv_feed::{KeyRead, KeyRule, KeyState, ReadSet, WriteOutcome};
use logkv_protocol::{ErrorCode, RequestId, Txid};
use logkv_storage::testing::Fault;

use crate::support::{Node, Sequencer, Store, Write, get_error_code, get_txid, sleep_ms};

#[tokio::test(start_paused = true)]
async fn acknowledged_writes_are_in_the_log_and_below_the_next_barrier() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    assert_eq!(node.client.request_barrier().await, Txid::ZERO);
    let acknowledged = node.put_keys("k", 200).await;
    let other_node = store.start_node("other").await;
    assert_eq!(other_node.client.request_barrier().await, Txid(200));
    store.assert_log(acknowledged).await;
}

#[tokio::test(start_paused = true)]
async fn lost_responses_conflicts_and_errors_neither_lose_nor_duplicate_a_batch() {
    let store = Store::new(2);
    let (active, _standby, node) = store.start_cluster().await;
    let delay = Fault::Delay(Duration::from_secs(3));
    let faults = [Fault::DropResponse, Fault::Conflict, Fault::Fail, delay].map(Some);
    let mut faults = faults.into_iter().chain([None; 7]).cycle();
    active
        .bucket
        .set_faults(move |request| request.matches("PUT", "log/").then(|| faults.next()?)?);
    let acknowledged = node.put_keys("k", 500).await;
    store.assert_log(acknowledged).await;
    assert_eq!(store.get_newest_epoch().await.0, 1);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_acknowledged_or_read_beyond_a_missing_segment() {
    let store = Store::new(3);
    let (active, _standby, node) = store.start_cluster().await;
    sleep_ms(2000).await;
    let mut blocked_name = None;
    active.bucket.set_faults(move |request| {
        let is_blocked = request.matches("PUT", "log/")
            && *blocked_name.get_or_insert(request.name.clone()) == request.name;
        is_blocked.then_some(Fault::Fail)
    });
    let first = node.submit_write(&node.create_write("acme", "first"));
    sleep_ms(50).await;
    let mut second = node.submit_write(&node.create_write("acme", "second")).boxed();
    sleep_ms(2000).await;
    assert_eq!((&mut second).now_or_never(), None);
    assert_eq!(node.client.request_barrier().await, Txid::ZERO);
    active.host.kill_process();
    let txids = [first.await, second.await].map(get_txid);
    store.assert_log(txids.into_iter().zip(["first".into(), "second".into()])).await;
}

#[tokio::test(start_paused = true)]
async fn retries_get_the_original_txid_across_nodes_takeovers_and_restarts() {
    let store = Store::new(4);
    let (active, standby, node) = store.start_cluster().await;
    let (other_node, write) = (store.start_node("other").await, node.create_write("acme", "k"));
    let (original, duplicate) =
        futures::join!(node.submit_write(&write), other_node.submit_write(&write));
    assert_eq!(duplicate, original);
    let _indexer = crate::support::start_indexer(&node, node.client.get_view().shards[0].id);
    active.host.kill_process();
    assert_eq!(other_node.submit_write(&write).await, original);
    sleep_ms(10_000).await;
    standby.host.kill_process();
    let _restarted = store.start_sequencer("c");
    assert_eq!(node.submit_write(&write).await, original);
    store.assert_log([(get_txid(original), write.key)]).await;
}

#[tokio::test(start_paused = true)]
async fn reused_expired_and_future_request_ids_are_refused() {
    let store = Store::new(5);
    let (_active, _standby, node) = store.start_cluster().await;
    let write = node.create_write("acme", "k");
    let txid = get_txid(node.submit_write(&write).await);
    let get_code = async |write: &Write| get_error_code(&node.submit_write(write).await);
    let reused = Write { key: "other".into(), ..write.clone() };
    assert_eq!(get_code(&reused).await, Some(ErrorCode::InvalidArgument));
    let request_id = RequestId::new(node.get_time() + Duration::from_secs(6), 1);
    let future = Write { request_id, ..write.clone() };
    assert_eq!(get_code(&future).await, Some(ErrorCode::InvalidArgument));
    let other_tenant = Write { tenant: "other".into(), ..write.clone() };
    let other_txid = get_txid(node.submit_write(&other_tenant).await);
    sleep_ms(61_000).await;
    assert_eq!(get_code(&write).await, Some(ErrorCode::RequestIdExpired));
    store.assert_log([(txid, "k".into()), (other_txid, "k".into())]).await;
}

#[tokio::test(start_paused = true)]
async fn of_two_writes_with_one_condition_the_second_fails() {
    let store = Store::new(6);
    let (active, _standby, node) = store.start_cluster().await;
    let submit_conditional = |snapshot_txid, key: &str, txid| {
        node.submit_write(&node.create_write("acme", key).with_condition(txid, snapshot_txid))
    };
    let snapshot_txid = node.put_key("k").await;
    let first = submit_conditional(snapshot_txid, "k", snapshot_txid);
    sleep_ms(20).await;
    let second = submit_conditional(snapshot_txid, "k", snapshot_txid);
    // The sequencer delays each at random, so either may be evaluated second.
    let (mut outcomes, mut txids) = (FuturesUnordered::from_iter([first, second]), [None; 2]);
    while let Some(outcome) = outcomes.next().await {
        match get_error_code(&outcome) {
            // The failure is reported only once a new snapshot would show its cause.
            Some(ErrorCode::ConditionFailed) => {
                txids[0] = Some(node.client.request_barrier().await)
            }
            _ => txids[1] = Some(get_txid(outcome)),
        }
    }
    let [barrier_txid, txid] = txids.map(|txid| txid.expect("exactly one write must commit"));
    assert_eq!(barrier_txid, txid);
    get_txid(submit_conditional(snapshot_txid, "unchanged", Txid::ZERO).await);
    // The successor does not know what changed before its takeover.
    active.host.kill_process();
    let latest_txid = node.put_key("other").await;
    assert_eq!(submit_conditional(txid, "k", txid).await, WriteOutcome::StaleSnapshot);
    get_txid(submit_conditional(latest_txid, "k", txid).await);
}

#[tokio::test(start_paused = true)]
async fn early_expiry_waits_or_is_refused() {
    let store = Store::new(6);
    let (_active, _standby, node) = store.start_cluster().await;
    let snapshot_txid = node.put_key("k").await;
    let submit_expiry = |due_time| {
        let read_set = Some(ReadSet {
            snapshot_txid,
            reads: Vec::new(),
            due_time: Some(due_time),
            ..ReadSet::default()
        });
        node.submit_write(&Write { read_set, ..node.create_write("acme", "k") })
    };
    let due_time = node.get_time() + Duration::from_millis(700);
    let outcome = submit_expiry(due_time).await;
    assert!(matches!(outcome, WriteOutcome::Committed(commit) if commit.time >= due_time));
    let outcome = submit_expiry(due_time + Duration::from_secs(10)).await;
    assert_eq!(get_error_code(&outcome), Some(ErrorCode::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn write_without_a_sequencer_is_unknown_only_if_it_was_sent() {
    let store = Store::new(7);
    let (active, standby, node) = store.start_cluster().await;
    standby.host.kill_process();
    let sent = node.submit_write(&node.create_write("acme", "sent"));
    sleep_ms(20).await;
    active.host.kill_process();
    sleep_ms(20).await;
    let unsent = node.submit_write(&node.create_write("acme", "unsent"));
    assert_eq!(get_error_code(&sent.await), Some(ErrorCode::OutcomeUnknown));
    assert_eq!(get_error_code(&unsent.await), Some(ErrorCode::Unavailable));
    let _restarted = store.start_sequencer("a");
    node.put_key("later").await;
    assert!(store.read_log().await.iter().all(|row| row.key != "unsent"));
}

/// Returns a store that only a restarted sequencer serves, after 20 s of indexed writes. Two earlier
/// writes precede those: one with an ID of its own time, and one with an ID that is 4.9 s ahead.
async fn restart_after_old_writes() -> (Store, Sequencer, Node, [(Write, WriteOutcome); 2]) {
    let store = Store::new(8);
    let (active, standby, node) = store.start_cluster().await;
    let _indexer = crate::support::start_indexer(&node, node.client.get_view().shards[0].id);
    let submit_write = async |lead_ms, key| {
        let request_id = RequestId::new(node.get_time() + Duration::from_millis(lead_ms), 1);
        let write = Write { request_id, ..node.create_write("acme", key) };
        let outcome = node.submit_write(&write).await;
        get_txid(outcome.clone());
        (write, outcome)
    };
    let old = submit_write(0, "old").await;
    node.put_keys("k", 500).await;
    let early = submit_write(4900, "early").await;
    node.put_keys("k", 2000).await;
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    let restarted = store.start_sequencer("a");
    node.put_key("first").await;
    (store, restarted, node, [early, old])
}

#[tokio::test(start_paused = true)]
async fn restarted_sequencer_loads_older_request_ids_on_demand() {
    let (_store, restarted, node, writes) = restart_after_old_writes().await;
    for (write, original) in writes {
        let read_count = restarted.bucket.count_requests("GET", "log/");
        assert_eq!(node.submit_write(&write).await, original);
        assert!(restarted.bucket.count_requests("GET", "log/") > read_count);
        sleep_ms(2000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn old_request_id_waits_for_unreadable_headers_and_delays_no_other_write() {
    let (store, restarted, node, [(write, original), _]) = restart_after_old_writes().await;
    let request_id = RequestId::new(write.request_id.get_creation_time(), 2);
    let unused = Write { request_id, ..node.create_write("acme", "unused") };
    restarted.bucket.set_faults(|request| request.matches("GET", "log/").then_some(Fault::Fail));
    let [retry, unused] = [write, unused].map(|write| tokio::spawn(node.submit_write(&write)));
    node.put_keys("later", 300).await;
    assert!(!retry.is_finished() && !unused.is_finished());
    restarted.bucket.set_faults(|_| None);
    assert_eq!(retry.await.unwrap(), original);
    assert_eq!(get_txid(unused.await.unwrap()), store.read_log().await.last().unwrap().txid);
}

#[tokio::test(start_paused = true)]
async fn reads_from_before_a_deletion_decide_no_write_of_the_next_tenant() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let submit_write = |tenant, snapshot_txid, version: Txid| {
        let state = KeyState::new(version, (version > Txid::ZERO).then_some(b"value"));
        let reads = vec![KeyRead { key: "k".into(), state, rule: KeyRule::Condition(version) }];
        let read_set = Some(ReadSet { snapshot_txid, reads, ..ReadSet::default() });
        node.submit_write(&Write { read_set, ..node.create_write(tenant, "k") })
    };
    let txid = get_txid(submit_write("acme", Txid::ZERO, Txid::ZERO).await);
    let deletion_txid = node.put_key("").await;
    let outcome = submit_write("acme.1", txid, txid).await;
    assert!(matches!(outcome, WriteOutcome::StaleSnapshot), "{outcome:?}");
    get_txid(submit_write("other", txid, Txid::ZERO).await);
    get_txid(submit_write("acme.1", deletion_txid, Txid::ZERO).await);
}
