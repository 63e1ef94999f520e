//! Standbys that could not replace the holder: those without the bucket, or beside another release or secret.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use logkv_log::ClusterSecrets;
use logkv_log::format::{Challenge, Epoch, EpochClaim, StoreDescriptor};
use logkv_log::wire::{Credentials, Purpose, open_connection};
use logkv_runtime::Task;
use logkv_sequencer::{SequencerConfig, run_sequencer};
use logkv_storage::envelope::{FormatVersion, Stored};
use logkv_storage::testing::Fault;
use logkv_storage::{BucketClient, PROBE_PREFIX};
use tokio::io::AsyncWriteExt;

use crate::support::{Store, sleep_ms, wait_until};

/// Returns a frame of a handshake of release 0.1: a nonce of one byte, and `proof`.
fn create_old_frame(proof: &[u8]) -> Vec<u8> {
    [&(1 + proof.len() as u64).to_le_bytes(), &[1][..], proof].concat()
}

async fn create_claim(store: &Store, epoch: u64, address: &str) {
    let claim = EpochClaim {
        epoch: Epoch(epoch),
        claimant_id: epoch.into(),
        address: address.into(),
        format_version: FormatVersion::NEWEST,
        ..EpochClaim::default()
    };
    let name = EpochClaim::get_object_name(claim.epoch);
    store.get_client().create(&name, claim.encode().into()).await.unwrap();
}

fn start_sequencer_with_other_secret(store: &Store) -> Task {
    start_sequencer_with_secrets(store, "other", ClusterSecrets::from_seed(2))
}

fn start_sequencer_with_secrets(store: &Store, address: &str, secrets: ClusterSecrets) -> Task {
    let environment = store.network.create_host(address).get_environment();
    let config = SequencerConfig::new(address.into());
    let bucket = BucketClient::new(environment.clone(), store.objects.clone());
    environment.spawn_task(async move {
        let listener = bucket.get_environment().get_network().listen("").await.unwrap();
        run_sequencer(bucket, listener, config, secrets, <_>::default()).await.unwrap()
    })
}

fn create_secrets(seeds: &[u128]) -> ClusterSecrets {
    let secrets = seeds.iter().map(|seed| ClusterSecrets::from_seed(*seed).get_secrets().concat());
    ClusterSecrets::parse("secrets", &secrets.collect::<Vec<_>>().join(",")).unwrap()
}

#[tokio::test(start_paused = true)]
async fn standby_leaves_a_deposed_holder_of_another_release() {
    let store = Store::new(1);
    StoreDescriptor::read_or_create(&store.get_client()).await.unwrap();
    let environment = store.network.create_host("old").get_environment();
    let mut listener = environment.get_network().listen("").await.unwrap();
    let _old_holder = environment.spawn_task(async move {
        let mut connections = Vec::new();
        while let Ok(mut connection) = listener.accept().await {
            drop(connection.write_all(&create_old_frame(&[1; 32])).await);
            connections.push(connection);
        }
    });
    create_claim(&store, 1, "old").await;
    let _standby = store.start_sequencer("b");
    sleep_ms(10_000).await;
    assert_eq!(store.get_newest_epoch().await, Epoch(1));
    create_claim(&store, 2, "a").await;
    let (_active, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.put_key("key").await;
    wait_until(10, || node.client.get_view().sequencer_addresses.len() == 2).await;
}

#[tokio::test(start_paused = true)]
async fn standby_without_the_bucket_is_reported_and_unready() {
    let mut store = Store::new(1);
    let (_active, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.put_key("key").await;
    store.config.is_ready = Arc::default();
    let (standby, is_ready) = (store.start_sequencer("b"), || store.config.is_ready.load(Relaxed));
    wait_until(10, is_ready).await;
    standby.bucket.set_faults(|_| Some(Fault::Fail));
    wait_until(40, || !is_ready()).await;
    sleep_ms(1000).await;
    assert!(node.has_problem("standby b: cannot use the bucket").await);
    standby.bucket.set_faults(|_| None);
    wait_until(15, is_ready).await;
    sleep_ms(1000).await;
    assert!(!node.has_problem("cannot use the bucket").await);
}

#[tokio::test(start_paused = true)]
async fn standby_with_another_secret_is_reported_and_claims_no_epoch() {
    let store = Store::new(1);
    let (active, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.put_key("key").await;
    let standby = start_sequencer_with_other_secret(&store);
    sleep_ms(5000).await;
    let is_reported = node.has_problem("LOGKV_CLUSTER_SECRETS").await;
    active.host.kill_process();
    sleep_ms(60_000).await;
    assert_eq!((store.get_newest_epoch().await, is_reported), (Epoch(1), true));
    let _restarted = store.start_sequencer("a");
    node.put_key("key").await;
    drop(standby);
    store.network.partition_hosts("other", "a");
    sleep_ms(5000).await;
    assert!(!node.has_problem("LOGKV_CLUSTER_SECRETS").await);
}

#[tokio::test(start_paused = true)]
async fn standby_with_another_secret_does_not_replace_a_holder_that_started_in_a_full_bucket() {
    let mut store = Store::new(1);
    store.has_reserve = true;
    let (active, successor, node) = store.start_cluster().await;
    let txid = node.put_key("key").await;
    sleep_ms(30_000).await;
    store.objects.limit_to_current_size();
    active.host.kill_process();
    sleep_ms(30_000).await;
    assert_eq!(node.client.request_barrier().await, txid);
    assert!(node.has_problem("the bucket is full").await);

    let epoch = store.get_newest_epoch().await;
    successor.host.kill_process();
    let _standby = start_sequencer_with_other_secret(&store);
    sleep_ms(60_000).await;
    assert_eq!(store.get_newest_epoch().await, epoch);
}

#[tokio::test(start_paused = true)]
async fn status_reports_a_process_of_another_release_that_connects() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let environment = store.network.create_host("old").get_environment();
    let mut connection = environment.get_network().connect("a").await.unwrap();
    connection.write_all(&create_old_frame(&[])).await.unwrap();
    sleep_ms(500).await;
    assert!(node.has_problem("an older release").await);
    sleep_ms(5000).await;
    assert!(!node.has_problem("an older release").await);
}

#[tokio::test(start_paused = true)]
async fn standby_with_waiting_nodes_replaces_a_dead_holder_that_had_another_secret() {
    let store = Store::new(1);
    let holder = start_sequencer_with_other_secret(&store);
    sleep_ms(3000).await;
    // The holder has no node, so the test answers for it.
    let (_standby, name) = (store.start_sequencer("a"), Challenge::get_object_name(Epoch(1), 0));
    for _ in 0..30 {
        sleep_ms(100).await;
        store.get_client().delete(std::slice::from_ref(&name)).await.unwrap();
    }
    drop(holder);
    sleep_ms(10_000).await;
    assert_eq!(store.get_newest_epoch().await, Epoch(1));
    store.start_node("node").await.put_key("key").await;
}

#[tokio::test(start_paused = true)]
async fn standby_whose_puts_fail_is_reported_and_unready() {
    let mut store = Store::new(1);
    let (_active, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.put_key("key").await;
    store.config.is_ready = Arc::default();
    let (standby, is_ready) = (store.start_sequencer("b"), || store.config.is_ready.load(Relaxed));
    wait_until(10, is_ready).await;
    standby.bucket.set_faults(|request| request.matches("PUT", "").then_some(Fault::Fail));
    wait_until(40, || !is_ready()).await;
    sleep_ms(1000).await;
    assert!(node.has_problem("standby b: cannot use the bucket").await);
    standby.bucket.set_faults(|_| None);
    wait_until(15, is_ready).await;
}

#[tokio::test(start_paused = true)]
async fn standby_of_a_full_bucket_stays_ready_and_spends_no_reserve() {
    let mut store = Store::new(1);
    store.has_reserve = true;
    let (_active, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.put_key("key").await;
    store.config.is_ready = Arc::default();
    let standby = store.start_sequencer("b");
    sleep_ms(20_000).await;
    standby.bucket.set_faults(|request| request.matches("PUT", "").then_some(Fault::Full));
    sleep_ms(60_000).await;
    assert!(store.config.is_ready.load(Relaxed));
    assert_eq!(standby.bucket.count_requests("DELETE", "reserve/"), 0);
}

#[tokio::test(start_paused = true)]
async fn sequencer_that_starts_after_the_death_of_the_holder_claims_only_with_its_secret() {
    for (seeds, expected_epoch) in [(&[2][..], 1), (&[2, 1], 1), (&[1, 2], 2)] {
        for address in ["a", "other"] {
            let store = Store::new(1);
            let (active, node) = (store.start_sequencer("a"), store.start_node("node").await);
            node.put_key("key").await;
            sleep_ms(2000).await;
            active.host.kill_process();
            node.host.kill_process();
            let _sequencer = start_sequencer_with_secrets(&store, address, create_secrets(seeds));
            sleep_ms(60_000).await;
            let epoch = store.get_newest_epoch().await;
            assert_eq!(epoch, Epoch(expected_epoch), "secrets {seeds:?} at {address}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cluster_restarts_with_a_new_secret() {
    for address in ["other", "a"] {
        let store = Store::new(1);
        let holder = start_sequencer_with_other_secret(&store);
        sleep_ms(5000).await;
        drop(holder);
        let _sequencer = store.start_sequencer(address);
        sleep_ms(5000).await;
        store.start_node("node").await.put_key("key").await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_finds_a_sequencer_with_a_new_secret_despite_the_challenge_of_another() {
    for is_first_alive in [false, true] {
        let store = Store::new(1);
        let holder = start_sequencer_with_other_secret(&store);
        sleep_ms(5000).await;
        drop(holder);
        let first = start_sequencer_with_secrets(&store, "first", ClusterSecrets::from_seed(3));
        sleep_ms(5000).await;
        let _first = is_first_alive.then_some(first);
        let (_sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
        wait_until(60, || node.client.is_connected()).await;
        node.put_key("key").await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_with_another_secret_is_reported_unless_it_uses_a_backup() {
    for is_backup in [true, false] {
        let store = Store::new(1);
        let (_active, node) = (store.start_sequencer("a"), store.start_node("node").await);
        node.put_key("key").await;
        sleep_ms(2000).await;
        let environment = store.network.create_host("other").get_environment();
        let bucket =
            BucketClient::new(environment.clone(), Arc::new(store.objects.clone_objects()));
        if is_backup {
            bucket.delete(&store.list_names(PROBE_PREFIX).await).await.unwrap();
        }
        let descriptor = StoreDescriptor::read(&bucket).await.unwrap();
        let credentials = Credentials::new(&bucket, &descriptor, &ClusterSecrets::from_seed(2));
        for _ in 0..10 {
            let purpose = Purpose::Heartbeats(node.client.get_connected_claim().unwrap());
            assert!(open_connection::<()>(&environment, &credentials, "a", purpose).await.is_err());
            sleep_ms(200).await;
        }
        assert_eq!(node.has_problem("LOGKV_CLUSTER_SECRETS").await, !is_backup);
    }
}
