//! Segment uploads that hang, that have a high latency, or that share a slow link.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use logkv_feed::WriteOutcome;
use logkv_log::ClusterSecrets;
use logkv_log::format::Epoch;
use logkv_protocol::ErrorCode;
use logkv_runtime::testing::TestHost;
use logkv_sequencer::run_sequencer;
use logkv_storage::BucketClient;
use logkv_storage::testing::{Fault, SlowLinkBucket, TestBucket};
use tokio::time::{Instant, sleep_until, timeout};

use crate::support::{Node, Sequencer, Store, Write, get_error_code, get_txid, sleep_ms};

fn set_upload_delay(sequencer: &Sequencer, delay_ms: u64) {
    let fault = Fault::Delay(Duration::from_millis(delay_ms));
    sequencer.bucket.set_faults(move |request| request.matches("PUT", "log/").then_some(fault));
}

async fn put_value(node: &Node, tenant: &str, key: &str, size_bytes: usize) -> WriteOutcome {
    let write = Write { value: vec![1; size_bytes], ..node.create_write(tenant, key) };
    let outcome = node.submit_write(&write);
    drop(write);
    outcome.await
}

/// Starts a sequencer whose link to the bucket has `mbit_per_s`.
fn start_sequencer_on_link(store: &Store, mbit_per_s: u64) -> TestHost {
    let host = store.network.create_host("a");
    let environment = host.get_environment();
    let bucket = TestBucket::new(store.environment.clone(), store.objects.clone(), true);
    let link = SlowLinkBucket::new(&environment, Arc::new(bucket), mbit_per_s * 125_000);
    let (client, mut config) = (BucketClient::new(environment.clone(), link), store.config.clone());
    config.address = "a".into();
    environment.spawn(async move {
        let listener = client.get_environment().get_network().listen("").await.unwrap();
        run_sequencer(client, listener, config, ClusterSecrets::from_seed(1), Default::default())
            .await
            .unwrap();
    });
    host
}

#[tokio::test(start_paused = true)]
async fn uploads_that_hang_for_seconds_fail_no_write_and_keep_the_epoch() {
    for (delay_ms, hang_delay_ms, hang_duration_ms) in [(700, 20_000, 3000), (2000, 7000, 5000)] {
        let store = Store::new(1);
        let (active, _standby, node) = store.start_cluster().await;
        set_upload_delay(&active, delay_ms);
        let write_values = async |index: u64| {
            sleep_ms(25 * index).await;
            for _ in 0..10 {
                let next_start = Instant::now() + Duration::from_secs(2);
                get_txid(put_value(&node, &format!("t{}", index % 8), "k", 70_000).await);
                sleep_until(next_start).await;
            }
        };
        let inject_hang = async {
            sleep_ms(8000).await;
            set_upload_delay(&active, hang_delay_ms);
            sleep_ms(hang_duration_ms).await;
            set_upload_delay(&active, delay_ms);
        };
        futures::join!(join_all((0..80).map(write_values)), inject_hang);
        assert_eq!(store.get_newest_epoch().await, Epoch(1));
    }
}

#[tokio::test(start_paused = true)]
async fn light_tenant_waits_one_round_of_slow_uploads_and_no_refused_write_is_logged() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    set_upload_delay(&active, 1500);
    let write_value = async |tenant, key: String, size_bytes| {
        (put_value(&node, tenant, &key, size_bytes).await, key)
    };
    let heavy = (0..250).map(|index| write_value("heavy", format!("heavy-{index}"), 1_000_000));
    let light = (0..20).map(async |index| {
        sleep_ms(500 * index).await;
        let start = Instant::now();
        let (outcome, key) = write_value("light", format!("light-{index}"), 10).await;
        assert!(start.elapsed() < Duration::from_secs(4), "{key} took {:?}", start.elapsed());
        (get_txid(outcome), key)
    });
    let (heavy, mut committed) = futures::join!(join_all(heavy), join_all(light));
    let is_throttled = |outcome: &_| get_error_code(outcome) == Some(ErrorCode::Throttled);
    let heavy = heavy.into_iter().filter(|(outcome, _)| !is_throttled(outcome));
    committed.extend(heavy.map(|(outcome, key)| (get_txid(outcome), key)));
    assert!(committed.len() > 100, "{} writes committed", committed.len());
    sleep_ms(20_000).await;
    store.assert_log(committed).await;
}

#[tokio::test(start_paused = true)]
async fn burst_above_the_upload_window_commits_on_a_fast_bucket() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let writes = (0..150).map(|_| put_value(&node, "acme", "k", 1_000_000));
    assert_eq!(join_all(writes).await.into_iter().map(get_txid).count(), 150);
}

#[tokio::test(start_paused = true)]
async fn node_sends_its_writes_while_its_request_threads_are_saturated() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    node.put_key("k").await;
    let write = || Write { value: vec![1; 500_000], ..node.create_write("acme", "k") };
    let outcomes = Vec::from_iter((0..20).map(|_| node.submit_write(&write())));
    node.host.saturate_pools();
    sleep_ms(1000).await;
    assert_eq!(store.read_log().await.len(), 21);
    node.host.resume_process(Duration::ZERO);
    assert_eq!(join_all(outcomes).await.into_iter().map(get_txid).count(), 20);
}

#[tokio::test(start_paused = true)]
async fn large_writes_with_new_request_ids_are_all_acknowledged_on_a_slow_link() {
    let store = Store::new(1);
    let _sequencer = start_sequencer_on_link(&store, 10);
    let node = store.start_node("node").await;
    node.put_key("k").await;
    let write_until_committed = async |index| {
        let tenant = format!("t{}", index % 2);
        while get_error_code(&put_value(&node, &tenant, "k", 3_200_000).await).is_some() {
            sleep_ms(1000).await;
        }
    };
    timeout(Duration::from_secs(90), join_all((0..8).map(write_until_committed))).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn segment_that_needs_longer_than_the_commit_timeout_commits() {
    let store = Store::new(1);
    let _sequencer = start_sequencer_on_link(&store, 2);
    let node = store.start_node("node").await;
    node.put_key("k").await;
    let write = Write { value: vec![1; 3_200_000], ..node.create_write("acme", "k") };
    let repeat_write = async {
        while get_error_code(&node.submit_write(&write).await).is_some() {
            sleep_ms(1000).await;
        }
    };
    timeout(Duration::from_secs(55), repeat_write).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn lone_large_put_commits_at_its_first_attempt_on_a_slow_link() {
    let store = Store::new(1);
    let _sequencer = start_sequencer_on_link(&store, 2);
    let node = store.start_node("node").await;
    node.put_keys("k", 10).await;
    for _ in 0..3 {
        // One copy takes 4 s.
        let put = put_value(&node, "acme", "k", 1_000_000);
        get_txid(timeout(Duration::from_millis(4500), put).await.unwrap());
    }
    assert_eq!(store.get_newest_epoch().await, Epoch(1));
}
