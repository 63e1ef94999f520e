//! A bucket that has reached its capacity.

use std::time::Duration;

use logkv_log::format::{SEAL, SegmentHeader};
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_protocol::{ErrorCode, Txid};
use logkv_storage::testing::Fault;

use crate::support::{Store, Write, get_error_code, get_txid, sleep_ms, start_indexer};

#[tokio::test(start_paused = true)]
async fn full_bucket_serves_latest_reads_and_accepts_writes_again_once_history_expires() {
    let mut store = Store::new(1);
    store.has_reserve = true;
    let (active, standby, node) = store.start_cluster().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    let write_large_value =
        || node.submit_write(&Write { value: vec![1; 1 << 20], ..node.create_write("acme", "k") });
    for _ in 0..12 {
        get_txid(write_large_value().await);
    }
    sleep_ms(90_000).await;
    let txid = node.client.request_barrier().await;
    store.objects.limit_to_current_size();
    assert_eq!(get_error_code(&write_large_value().await), Some(ErrorCode::OutcomeUnknown));

    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    let _restarted = store.start_sequencer("a");
    // Its claim may fit, so that only an upload shows that the bucket is full.
    assert!(get_error_code(&write_large_value().await).is_some());
    sleep_ms(60_000).await;
    let barrier = tokio::time::timeout(Duration::from_secs(1), node.client.request_barrier());
    assert_eq!(barrier.await, Ok(txid));
    assert_eq!(get_error_code(&write_large_value().await), Some(ErrorCode::Throttled));
    assert!(node.has_problem("the bucket is full").await);

    let change = SettingsChange::SetRetention(Duration::from_secs(60));
    node.client.change_settings(change).await.unwrap();
    sleep_ms(60_000).await;
    assert!(get_txid(write_large_value().await) > txid);
    assert!(!node.has_problem("the bucket is full").await);
}

#[tokio::test(start_paused = true)]
async fn added_capacity_ends_the_refusal_of_writes_although_deletions_fail() {
    let mut store = Store::new(1);
    store.has_reserve = true;
    let (active, standby, node) = store.start_cluster().await;
    for sequencer in [&active, &standby] {
        sequencer.bucket.set_faults(|request| (request.method == "DELETE").then_some(Fault::Fail));
    }
    store.get_client().create("filler", vec![0; 16 << 20].into()).await.unwrap();
    sleep_ms(30_000).await;
    store.objects.limit_to_current_size();
    let write_key = || node.submit_write(&node.create_write("acme", "k"));
    assert!(get_error_code(&write_key().await).is_some());

    store.get_client().delete(&["filler".into()]).await.unwrap();
    sleep_ms(120_000).await;
    get_txid(write_key().await);
    for sequencer in [&active, &standby] {
        assert!(!sequencer.environment.list_problems().concat().contains("writes are refused"));
    }
}

#[tokio::test(start_paused = true)]
async fn idle_time_and_reads_at_the_current_time_spend_no_reserve() {
    let mut store = Store::new(1);
    (store.has_reserve, store.config.retention) = (true, Duration::from_secs(3600));
    let (_active, _standby, node) = store.start_cluster().await;
    node.put_key("k").await;
    sleep_ms(30_000).await;
    store.objects.limit_to_current_size();
    node.submit_write(&node.create_write("acme", "k")).await;
    sleep_ms(30_000).await;
    let segment_count = store.list_names("log/").await.len();
    for _ in 0..10 {
        let outcome = node.client.resolve_time(node.get_time()).await;
        assert_eq!(outcome.map_err(|error| error.get_code()), Err(ErrorCode::Throttled));
        sleep_ms(20_000).await;
    }
    assert_eq!(store.list_names("log/").await.len(), segment_count);
}

#[tokio::test(start_paused = true)]
async fn full_bucket_whose_deletions_free_nothing_serves_latest_reads() {
    let mut store = Store::new(1);
    store.has_reserve = true;
    let (active, standby, node) = store.start_cluster().await;
    let txid = node.put_key("k").await;
    sleep_ms(30_000).await;
    for sequencer in [&active, &standby] {
        sequencer.bucket.set_faults(|request| (request.method == "DELETE").then_some(Fault::Fail));
    }
    store.get_client().create("filler", vec![0; 16 << 20].into()).await.unwrap();
    store.objects.limit_to_current_size();
    assert!(get_error_code(&node.submit_write(&node.create_write("acme", "k")).await).is_some());
    sleep_ms(120_000).await;
    let barrier = tokio::time::timeout(Duration::from_secs(1), node.client.request_barrier());
    assert_eq!(barrier.await, Ok(txid));

    store.get_client().delete(&["filler".into()]).await.unwrap();
    sleep_ms(30_000).await;
    assert!(node.put_key("k").await > txid);
}

#[tokio::test(start_paused = true)]
async fn sequencer_that_loses_its_uploads_after_a_full_bucket_is_replaced() {
    let mut store = Store::new(1);
    store.has_reserve = true;
    let (active, _standby, node) = store.start_cluster().await;
    sleep_ms(30_000).await;
    active.bucket.set_faults(|request| (request.method == "DELETE").then_some(Fault::Fail));
    store.get_client().create("filler", vec![0; 16 << 20].into()).await.unwrap();
    store.objects.limit_to_current_size();
    assert!(get_error_code(&node.submit_write(&node.create_write("acme", "k")).await).is_some());

    active.bucket.set_faults(|request| (request.method == "PUT").then_some(Fault::Fail));
    store.get_client().delete(&["filler".into()]).await.unwrap();
    sleep_ms(60_000).await;
    get_txid(node.submit_write(&node.create_write("acme", "k")).await);
}

#[tokio::test(start_paused = true)]
async fn full_bucket_serves_latest_reads_after_seconds_of_throttled_uploads() {
    let mut store = Store::new(1);
    store.has_reserve = true;
    let (active, standby, node) = store.start_cluster().await;
    let txid = node.put_key("k").await;
    sleep_ms(30_000).await;
    let set_upload_fault = |fault: Option<Fault>| {
        for sequencer in [&active, &standby] {
            sequencer.bucket.set_faults(move |request| match request.method {
                "DELETE" => Some(Fault::Fail),
                "PUT" => fault,
                _ => None,
            });
        }
    };
    set_upload_fault(None);
    store.get_client().create("filler", vec![0; 16 << 20].into()).await.unwrap();
    store.objects.limit_to_current_size();
    assert!(get_error_code(&node.submit_write(&node.create_write("acme", "k")).await).is_some());
    for _ in 0..3 {
        set_upload_fault(Some(Fault::SlowDown));
        sleep_ms(25_000).await;
        set_upload_fault(None);
        sleep_ms(60_000).await;
    }
    let barrier = tokio::time::timeout(Duration::from_secs(1), node.client.request_barrier());
    assert_eq!(barrier.await, Ok(txid));
}

#[tokio::test(start_paused = true)]
async fn full_bucket_serves_latest_reads_after_outages() {
    for (method, duration_s) in [("", 3), ("", 100), ("PUT", 100)] {
        let mut store = Store::new(1);
        store.has_reserve = true;
        let (active, standby, node) = store.start_cluster().await;
        let txid = node.put_key("k").await;
        sleep_ms(30_000).await;
        let set_outage = |has_outage: bool| {
            for sequencer in [&active, &standby] {
                sequencer.bucket.set_faults(move |request| match request.method {
                    "DELETE" => Some(Fault::Fail),
                    other => (has_outage && other.starts_with(method)).then_some(Fault::SlowDown),
                });
            }
        };
        set_outage(false);
        store.get_client().create("filler", vec![0; 16 << 20].into()).await.unwrap();
        store.objects.limit_to_current_size();
        assert!(
            get_error_code(&node.submit_write(&node.create_write("acme", "k")).await).is_some()
        );
        set_outage(true);
        sleep_ms(1000 * duration_s).await;
        set_outage(false);
        let barrier = tokio::time::timeout(Duration::from_secs(5), node.client.request_barrier());
        assert_eq!(barrier.await, Ok(txid), "after {duration_s} s without {method:?}");
        sleep_ms(60_000).await;

        store.get_client().delete(&["filler".into()]).await.unwrap();
        sleep_ms(30_000).await;
        assert!(node.put_key("k").await > txid);
    }
}

#[tokio::test(start_paused = true)]
async fn sequencer_that_is_cut_off_from_a_full_bucket_is_replaced_if_a_claim_fits() {
    let mut store = Store::new(1);
    store.has_reserve = true;
    let (active, _standby, node) = store.start_cluster().await;
    let txid = node.put_key("k").await;
    sleep_ms(30_000).await;
    active.bucket.set_faults(|request| (request.method == "DELETE").then_some(Fault::Fail));
    store.objects.limit_to_current_size();
    let write = Write { value: vec![1; 1 << 20], ..node.create_write("acme", "k") };
    assert!(get_error_code(&node.submit_write(&write).await).is_some());

    active.bucket.set_faults(|_| Some(Fault::Fail));
    sleep_ms(1000).await;
    let barrier = tokio::time::timeout(Duration::from_secs(7), node.client.request_barrier());
    assert_eq!(barrier.await, Ok(txid));
}

#[tokio::test(start_paused = true)]
async fn floor_of_a_full_bucket_passes_an_unindexed_tail_in_doubling_steps() {
    check_floor_steps(None).await;
}

#[tokio::test(start_paused = true)]
async fn floor_steps_do_not_depend_on_a_txid_gap() {
    for takeover_index in [0, 3] {
        let txids = check_floor_steps(Some(takeover_index)).await;
        assert!(txids[takeover_index].0 > 1 << 32, "{txids:?}");
    }
}

/// Returns the txids of the unindexed tail. A takeover precedes the write at `takeover_index`.
async fn check_floor_steps(takeover_index: Option<usize>) -> Vec<Txid> {
    let mut store = Store::new(1);
    store.has_reserve = true;
    let (active, _standby, node) = store.start_cluster().await;
    let mut txids = Vec::new();
    for index in 0..10 {
        if takeover_index == Some(index) {
            active.host.kill_process();
        }
        txids.push(node.put_key("k").await);
    }
    sleep_ms(30_000).await;
    store.objects.limit_to_current_size();
    let write = Write { value: vec![1; 1 << 20], ..node.create_write("acme", "k") };
    assert!(get_error_code(&node.submit_write(&write).await).is_some());
    sleep_ms(30_000).await;
    node.client
        .change_settings(SettingsChange::SetRetention(Duration::from_secs(5)))
        .await
        .unwrap();
    sleep_ms(10_000).await;

    let mut floor_txids = Vec::new();
    for name in store.list_names("log/").await {
        let bytes = store.get_client().get(&name, 0).await.unwrap();
        if bytes != SEAL {
            for record in &SegmentHeader::parse(&name, &bytes).unwrap().control_records {
                if let ControlRecord::AdvanceFloor(floor) = record {
                    floor_txids.push(floor.last_txid);
                }
            }
        }
    }
    assert_eq!(floor_txids[..5], [0, 1, 3, 7, 9].map(|index| txids[index]));
    txids
}
