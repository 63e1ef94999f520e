//! Clones of a bucket, which have the same bytes and modification times, and whose processes have the same secret.

use std::sync::Arc;
use std::time::Duration;

use logkv_feed::WriteOutcome;
use logkv_log::ClusterSecrets;
use logkv_log::format::{Epoch, EpochClaim, StoreDescriptor};
use logkv_log::state::SettingsChange;
use logkv_log::wire::{Credentials, Purpose, is_own_sequencer, open_connection};
use logkv_storage::BucketClient;
use logkv_storage::testing::{Fault, TestBucket};

use crate::support::{Store, sleep_ms, wait_until};

fn clone_store(original: &Store) -> Store {
    Store {
        network: original.network.clone(),
        objects: original.objects.clone_objects().into(),
        host: original.host.clone(),
        environment: original.environment.clone(),
        config: original.config.clone(),
        has_reserve: false,
    }
}

#[tokio::test(start_paused = true)]
async fn processes_of_a_clone_do_not_join_the_original() {
    let original = Store::new(1);
    let (_active, _standby, node) = original.start_cluster().await;
    let copied = node.put_keys("copied", 5).await;
    sleep_ms(1000).await;
    let clone = clone_store(&original);
    let (_sequencer, clone_node) = (clone.start_sequencer("c"), clone.start_node("clone").await);
    let clone_writes = clone_node.put_keys("clone", 5).await;
    assert_eq!(node.client.get_view().sequencer_addresses, ["a", "b"]);
    clone.assert_log(copied.iter().cloned().chain(clone_writes)).await;
    original.assert_log(copied).await;
    sleep_ms(5000).await;
    for store in [original, clone] {
        assert_eq!(store.list_names("checkpoints/probes/handshake").await, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn handshake_tells_a_clone_from_its_original_while_one_is_full() {
    for is_clone_full in [true, false] {
        let original = Store::new(2);
        let _cluster = original.start_cluster().await;
        sleep_ms(5000).await;
        let clone = clone_store(&original);
        if is_clone_full { &clone } else { &original }.objects.limit_to_current_size();
        let descriptor = StoreDescriptor::read(&clone.get_client()).await.unwrap();
        assert!(
            !is_own_sequencer(&clone.get_client(), &descriptor, &ClusterSecrets::from_seed(1), "a")
                .await
        );
        assert!(
            is_own_sequencer(
                &original.get_client(),
                &descriptor,
                &ClusterSecrets::from_seed(1),
                "a"
            )
            .await
        );
    }
}

#[tokio::test(start_paused = true)]
async fn running_node_does_not_join_the_sequencer_of_a_clone_at_a_known_address() {
    let original = Store::new(3);
    let (active, node) = (original.start_sequencer("a"), original.start_node("node").await);
    let mut commits = node.put_keys("copied", 5).await;
    sleep_ms(1000).await;
    active.host.kill_process();
    let clone = clone_store(&original);
    let _clone_sequencer = clone.start_sequencer("a");
    let outcome = node.submit_write(&node.create_write("acme", "refused")).await;
    assert!(matches!(outcome, WriteOutcome::Failed(_)), "{outcome:?}");
    clone.assert_log(commits.clone()).await;
    let _successor = original.start_sequencer("b");
    node.client.request_barrier().await;
    commits.extend(node.put_keys("later", 1).await);
    original.assert_log(commits).await;
}

#[tokio::test(start_paused = true)]
async fn node_without_deletions_joins_no_sequencer_until_one_of_two_full_buckets_has_space() {
    for is_clone in [true, false] {
        let original = Store::new(4);
        let (_active, node) = (original.start_sequencer("a"), original.start_node("node").await);
        let copied = node.put_keys("copied", 5).await;
        sleep_ms(1000).await;
        let clone = clone_store(&original);
        let own_store = if is_clone { &clone } else { &original };
        [&original, &clone].iter().for_each(|store| store.objects.limit_to_current_size());
        let new_node = own_store.start_node("new").await;
        new_node.bucket.set_faults(|request| request.matches("DELETE", "").then_some(Fault::Fail));
        for _ in 0..100 {
            sleep_ms(100).await;
            assert!(!new_node.client.is_connected());
        }
        let retention = node.client.get_view().settings.retention;
        original.objects.remove_size_limit();
        let change = new_node.client.change_settings(SettingsChange::SetRetention(retention * 2));
        let change = change.await;
        assert_eq!(change.is_err(), is_clone, "{change:?}");
        assert_eq!(new_node.client.is_connected(), !is_clone);
        original.assert_log(copied.clone()).await;
        if !is_clone {
            let later = new_node.put_keys("later", 1).await;
            original.assert_log(copied.into_iter().chain(later)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn sequencer_of_a_full_clone_is_no_standby_of_the_full_original() {
    let original = Store::new(5);
    let (_active, node) = (original.start_sequencer("a"), original.start_node("node").await);
    node.put_key("copied").await;
    sleep_ms(1000).await;
    let clone = clone_store(&original);
    original.objects.limit_to_current_size();
    let sequencer = clone.start_sequencer("c");
    let objects = clone.objects.clone();
    // The bucket fills after the process's start.
    sequencer.bucket.set_faults(move |request| {
        if request.matches("PUT", "checkpoints/probes/handshake") {
            objects.limit_to_current_size();
        }
        None
    });
    for _ in 0..50 {
        sleep_ms(100).await;
        assert_eq!(node.client.get_view().sequencer_addresses, ["a"]);
    }
}

#[tokio::test(start_paused = true)]
async fn paused_processes_do_not_follow_a_clone_with_the_same_epoch_and_address() {
    let original = Store::new(6);
    let (first, second, node) = original.start_cluster().await;
    let standby = original.start_sequencer("c");
    let mut commits = node.put_keys("copied", 5).await;
    sleep_ms(5000).await;
    let (clone, copied) = (clone_store(&original), commits.clone());
    standby.host.pause_process();
    first.host.kill_process();
    wait_until(30, || node.client.get_view().epoch == Epoch(2)).await;
    node.host.pause_process();
    second.host.kill_process();
    let (_sequencer, clone_node) = (clone.start_sequencer("b"), clone.start_node("clone").await);
    wait_until(30, || clone_node.client.get_view().epoch == Epoch(2)).await;
    [&standby.host, &node.host].iter().for_each(|host| host.resume_process(Duration::ZERO));
    commits.extend(node.put_keys("later", 1).await);
    assert_eq!(clone_node.client.get_view().sequencer_addresses, ["b"]);
    original.assert_log(commits).await;
    clone.assert_log(copied).await;
}

#[tokio::test(start_paused = true)]
async fn only_nodes_of_the_original_join_while_neither_side_can_create_an_object() {
    for fault in [Fault::Full, Fault::Fail] {
        let original = Store::new(7);
        let (active, node) = (original.start_sequencer("a"), original.start_node("node").await);
        node.put_key("copied").await;
        sleep_ms(10_000).await;
        let clone = clone_store(&original);
        // A segment that cannot be uploaded would end the epoch.
        active
            .bucket
            .set_faults(move |request| request.matches("PUT", "checkpoints/").then_some(fault));
        let start_node = async |store: &Store, name| {
            let node = store.start_node(name).await;
            node.bucket.set_faults(move |request| request.matches("PUT", "").then_some(fault));
            node
        };
        // Its attempts outnumber the spare objects.
        let clone_node = start_node(&clone, "clone").await;
        sleep_ms(300_000).await;
        for name in ["first", "second"] {
            let new_node = start_node(&original, name).await;
            wait_until(30, || new_node.client.is_connected()).await;
            new_node.client.request_barrier().await;
        }
        assert_eq!(clone_node.client.get_connected_claim(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn spare_object_that_another_process_deletes_admits_no_node_of_a_clone() {
    for has_successor in [false, true] {
        let original = Store::new(8);
        let (active, node) = (original.start_sequencer("a"), original.start_node("node").await);
        node.put_key("copied").await;
        sleep_ms(10_000).await;
        let (clone, bucket) = (clone_store(&original), original.get_client());
        let names = original.list_names("checkpoints/probes/epoch-").await;
        assert!(!names.is_empty());
        if !has_successor {
            bucket.delete(&names).await.unwrap();
        }
        // The sequencer's lease probes fail, so that it outlives the claim of its successor.
        active.bucket.set_faults(|request| match request.method {
            "PUT" => Some(Fault::Full),
            _ => request.matches("GET", "epochs/").then_some(Fault::Fail),
        });
        let descriptor = StoreDescriptor::read(&bucket).await.unwrap();
        let environment = original.environment.clone();
        let clone_bucket = Arc::new(TestBucket::new(environment.clone(), clone.objects, true));
        clone_bucket.set_faults(move |request| {
            if has_successor && request.matches("DELETE", "checkpoints/probes/epoch-") {
                let (bucket, names) = (bucket.clone(), names.clone());
                environment.spawn(async move {
                    let claim_name = EpochClaim::get_object_name(Epoch(2));
                    bucket.create(&claim_name, "1".into()).await.unwrap();
                    bucket.delete(&names).await.unwrap();
                });
            }
            request.matches("PUT", "").then_some(Fault::Full)
        });
        let client = BucketClient::new(original.environment.clone(), clone_bucket);
        let credentials = Credentials::new(&client, &descriptor, &ClusterSecrets::from_seed(1));
        let purpose = Purpose::Heartbeats(node.client.get_connected_claim().unwrap());
        let connection = open_connection::<()>(&original.environment, &credentials, "a", purpose);
        assert!(connection.await.is_err(), "has_successor is {has_successor}");
    }
}

#[tokio::test(start_paused = true)]
async fn successor_deletes_the_probe_objects_of_earlier_epochs() {
    let store = Store::new(9);
    let (active, _standby, _node) = store.start_cluster().await;
    let list_names = || store.list_names("checkpoints/probes/epoch-");
    sleep_ms(10_000).await;
    let earlier_names = list_names().await;
    active.host.kill_process();
    sleep_ms(20_000).await;
    let names = list_names().await;
    assert!(!names.is_empty() && names.len() == earlier_names.len(), "{names:?}");
    assert!(names.iter().all(|name| !earlier_names.contains(name)), "{names:?}");
}

#[tokio::test(start_paused = true)]
async fn node_does_not_join_the_sequencer_of_a_clone_that_another_node_has_confirmed() {
    let original = Store::new(10);
    let (active, node) = (original.start_sequencer("a"), original.start_node("node").await);
    let other_node = original.start_node("other").await;
    node.put_key("copied").await;
    other_node.client.request_barrier().await;
    sleep_ms(1000).await;
    node.bucket.set_faults(|_| Some(Fault::Fail));
    active.host.kill_process();
    let clone = clone_store(&original);
    let _restarted = clone.start_sequencer("a");
    let (bucket, claim_name) = (original.get_client(), EpochClaim::get_object_name(Epoch(2)));
    clone.start_node("new").await.put_key("new").await;
    // Only the other node finds the clone's claim, as if its endpoint now led to the clone.
    let claim = clone.get_client().get(&claim_name, 0).await.unwrap();
    bucket.create(&claim_name, claim).await.unwrap();
    wait_until(30, || other_node.client.is_connected()).await;
    bucket.delete(&[claim_name]).await.unwrap();
    node.bucket.set_faults(|_| None);
    let outcome = node.submit_write(&node.create_write("acme", "key")).await;
    assert!(matches!(outcome, WriteOutcome::Failed(_)), "{outcome:?}");
}
