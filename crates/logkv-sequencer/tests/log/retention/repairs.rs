//! Missing and corrupt objects under `checkpoints/`, and their repair.

use std::sync::Arc;
use std::time::Duration;

use logkv_feed::WriteOutcome;
use logkv_log::audit::RetainedLog;
use logkv_log::format::{BOUNDARY_PREFIX, CHECKPOINT_PREFIX, TIME_INDEX_PREFIX};
use logkv_log::state::SettingsChange;
use logkv_protocol::{ErrorCode, Timestamp, Txid};
use logkv_storage::testing::{Fault, TestBucket};
use logkv_storage::{BucketClient, BucketError};

use crate::support::{Node, Store, sleep_ms, start_indexer};

async fn corrupt_object(store: &Store, name: &str) {
    store.get_client().delete(&[name.into()]).await.unwrap();
    store.get_client().create(name, "corrupt bytes".into()).await.unwrap();
}

async fn open_log(store: &Store) -> RetainedLog {
    RetainedLog::open(store.get_client()).await.unwrap()
}

/// Returns the commits that are archived, and a node whose sequencer has cached no chunk.
async fn archive_commits(store: &mut Store) -> (Node, Vec<(Timestamp, Txid)>) {
    store.config.time_chunk_entry_count = 8;
    let (active, _standby, node) = store.start_cluster().await;
    let mut commits = Vec::new();
    for _ in 0..30 {
        let outcome = node.submit_write(&node.create_write("acme", "k")).await;
        let WriteOutcome::Committed(commit) = outcome else { panic!("{outcome:?}") };
        commits.push((commit.time, commit.txid));
    }
    sleep_ms(70_000).await;
    node.put_keys("later", 1200).await;
    active.host.kill_process();
    node.client.request_barrier().await;
    (node, commits)
}

/// Asserts that each time resolves to its txid or fails, and returns the number of failures.
async fn count_unresolved_times(node: &Node, commits: &[(Timestamp, Txid)]) -> usize {
    let mut failure_count = 0;
    for (time, expected) in commits {
        match node.client.resolve_time(*time).await {
            Ok(txid) => assert_eq!(txid, *expected),
            Err(error) => {
                assert_eq!(error.get_code(), ErrorCode::DataCorrupt, "{error}");
                assert!(error.message.contains(TIME_INDEX_PREFIX), "{error}");
                failure_count += 1;
            }
        }
    }
    failure_count
}

#[tokio::test(start_paused = true)]
async fn damaged_time_chunk_is_an_error_until_it_is_restored() {
    for (chunk_index, is_deleted) in [(0, true), (1, true), (0, false), (1, false)] {
        let mut store = Store::new(1);
        let (node, mut commits) = archive_commits(&mut store).await;
        let name = store.list_names(TIME_INDEX_PREFIX).await.remove(chunk_index);
        // The first chunk may hold only segments of control records.
        let time = Timestamp(name[TIME_INDEX_PREFIX.len()..].parse::<u64>().unwrap() - 1);
        let previous = commits.iter().rfind(|(commit_time, _)| *commit_time <= time);
        commits.push((time, previous.map_or(Txid::ZERO, |(_, txid)| *txid)));
        match is_deleted {
            true => store.get_client().delete(std::slice::from_ref(&name)).await.unwrap(),
            false => corrupt_object(&store, &name).await,
        }
        // The floor's maintenance may have cached the first chunk before its damage.
        let _successor = store.start_sequencer("c");
        sleep_ms(3000).await;
        node.client.request_handoff().await.unwrap();
        assert!(count_unresolved_times(&node, &commits).await > 0);
        let log = open_log(&store).await;
        let state = log.read_state().await.unwrap();
        let errors = log.find_time_index_damage(&state).await.unwrap();
        assert!(errors.len() == 1 && errors[0].to_string().contains(&name), "{errors:?}");

        // A repair that cannot write deletes nothing.
        let bucket = TestBucket::new(store.environment.clone(), store.objects.clone(), false);
        bucket.set_faults(|request| request.matches("PUT", "").then_some(Fault::Fail));
        let client = BucketClient::new(store.environment.clone(), Arc::new(bucket));
        let read_only_log = RetainedLog::open(client).await.unwrap();
        read_only_log.delete_corrupt_checkpoints().await.unwrap();
        read_only_log.restore_time_index(&state).await.unwrap_err();
        assert_eq!(log.find_time_index_damage(&state).await, Ok(errors));

        log.restore_time_index(&state).await.unwrap();
        assert_eq!(log.find_time_index_damage(&state).await, Ok(Vec::new()));
        assert_eq!(count_unresolved_times(&node, &commits).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_checkpoint_is_kept_while_it_proves_the_loss_of_a_segment() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    node.put_keys("k", 20).await;
    sleep_ms(5000).await;
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    let name = store.list_names(CHECKPOINT_PREFIX).await.remove(0);
    corrupt_object(&store, &name).await;
    let segment_names = store.list_names("log/").await.split_off(10);
    store.get_client().delete(&segment_names).await.unwrap();
    let error = open_log(&store).await.delete_corrupt_checkpoints().await.unwrap_err();
    assert!(matches!(&error, BucketError::Corrupt { name, .. } if *name == segment_names[0]));
    assert!(store.list_names(CHECKPOINT_PREFIX).await.contains(&name));
}

#[tokio::test(start_paused = true)]
async fn late_checkpoint_does_not_hide_that_of_the_last_deletion() {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(10);
    let (active, standby, node) = store.start_cluster().await;
    node.put_keys("k", 20).await;
    sleep_ms(3000).await;
    let late_name = store.list_names(CHECKPOINT_PREFIX).await.remove(0);
    let late_bytes = store.get_client().get(&late_name, 0).await.unwrap();
    node.put_keys("later", 20).await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    sleep_ms(60_000).await;
    assert!(!store.list_names(BOUNDARY_PREFIX).await.is_empty());
    let txid = node.put_key("last").await;
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    sleep_ms(1000).await;
    corrupt_object(&store, &store.list_names(CHECKPOINT_PREFIX).await[0]).await;
    store.get_client().create(&late_name, late_bytes).await.unwrap();
    // The kill may precede the deletion of a replaced checkpoint, so the boundary decides which remain.
    let boundary =
        store.list_names(BOUNDARY_PREFIX).await[0].replace(BOUNDARY_PREFIX, CHECKPOINT_PREFIX);
    let list_checkpoints = async || {
        let names = store.list_names(CHECKPOINT_PREFIX).await.into_iter();
        Vec::from_iter(names.filter(|name| !name.ends_with(".end")))
    };
    let (names, log) = (list_checkpoints().await, open_log(&store).await);
    let expected = Vec::from_iter(names[1..].iter().filter(|name| **name <= boundary).cloned());
    assert!(late_name > boundary, "{late_name} must be superseded by {boundary}");
    assert_eq!(log.delete_corrupt_checkpoints().await, Ok(names.len() - expected.len()));
    assert_eq!(list_checkpoints().await, expected);
    assert_eq!(log.read_state().await.unwrap().head.last_txid, txid);
}

#[tokio::test(start_paused = true)]
async fn successor_replaces_a_corrupt_checkpoint_of_the_last_deletion() {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(10);
    let (active, standby, node) = store.start_cluster().await;
    node.put_keys("k", 20).await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    sleep_ms(60_000).await;
    // No further segment expires, so no deletion is due.
    let change = SettingsChange::SetRetention(Duration::from_secs(3600));
    node.client.change_settings(change).await.unwrap();
    sleep_ms(20_000).await;
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    sleep_ms(1000).await;
    corrupt_object(&store, &store.list_names(BOUNDARY_PREFIX).await[0]).await;
    let log = open_log(&store).await;
    assert_eq!(log.find_corrupt_metadata().await.unwrap().len(), 1);
    let _successor = store.start_sequencer("a");
    sleep_ms(5000).await;
    assert_eq!(log.find_corrupt_metadata().await, Ok(Vec::new()));
    log.require_deletion_checkpoint(&log.read_state().await.unwrap()).await.unwrap();
}
