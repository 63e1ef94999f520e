//! Rebuilds of shards whose list of snapshots an indexer of release 0.4 has damaged.

use std::time::Duration;

use logkv_index::{RebuildReport, rebuild_index};
use logkv_log::shard::{ManifestCommit, SnapshotReference};
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_protocol::{ErrorCode, Result, Txid};
use logkv_runtime::Environment;
use logkv_storage::envelope::FormatVersion;

use super::{find_name, list_problems};
use crate::fixture::{Fixture, TENANT, create_put, create_small_config};
use crate::support::platform::run_on_virtual_time;

/// Returns a store with one snapshot, at txid 1, in which `key` has the value `1`.
async fn start_store(environment: &Environment, key: &str) -> Fixture {
    let retention = Duration::from_secs(600);
    let fixture =
        Fixture::start_with_retention(environment, create_small_config(), retention).await;
    write_and_wait_for_snapshot(&fixture, key).await;
    fixture
}

async fn write_and_wait_for_snapshot(fixture: &Fixture, key: &str) {
    fixture.store.commit_writes(&[create_put(TENANT, key, "1")]);
    fixture.advance_time(60).await;
    assert_eq!(list_snapshots(fixture).pop().unwrap().txid, fixture.store.get_head_txid());
}

fn list_snapshots(fixture: &Fixture) -> Vec<SnapshotReference> {
    let snapshots = fixture.store.get_control().shards.remove(0).snapshots;
    snapshots.into_iter().flat_map(|coverage| coverage.snapshot).collect()
}

/// Commits a second snapshot at txid 1, which has only `key`, and later a snapshot at txid 2.
async fn add_snapshot(fixture: &Fixture, key: &str) {
    let other = start_store(&fixture.store.environment, key).await;
    for name in other.store.list_names("snapshots/").await {
        let bytes = other.store.objects.get(&name, None).await.unwrap();
        fixture.store.objects.create(&name, bytes).await.unwrap();
    }
    let shard = fixture.store.get_control().shards.remove(0);
    let commit = ManifestCommit {
        shard_id: shard.id,
        generation: shard.generation,
        previous_manifest_name: shard.manifest_name.clone(),
        manifest_name: shard.manifest_name.unwrap(),
        watermark: shard.watermark,
        flushed_checksum: 0,
        summary: shard.summary,
        snapshot: list_snapshots(&other).pop(),
    };
    fixture.store.commit_record(ControlRecord::CommitManifest(commit)).unwrap();
    write_and_wait_for_snapshot(fixture, "later").await;
}

async fn run_rebuild(fixture: &Fixture) -> Result<RebuildReport> {
    rebuild_index(&fixture.start_cold_node().context, &*fixture.store, &|_, _, _| {}).await
}

async fn assert_repaired(fixture: &Fixture) {
    run_rebuild(fixture).await.unwrap();
    assert_eq!(list_problems(fixture).await, [""; 0]);
    let node = fixture.start_cold_node();
    for (key, txid) in [("key", 1), ("key", 2), ("later", 2)] {
        assert_eq!(node.get_value(TENANT, key, Txid(txid)).await.unwrap().unwrap(), "1");
    }
}

#[test]
fn rebuild_uses_one_of_the_snapshots_at_a_txid() {
    run_on_virtual_time(1, async |environment| {
        let fixture = start_store(&environment, "key").await;
        add_snapshot(&fixture, "key").await;
        assert_repaired(&fixture).await;
    });
}

#[test]
fn rebuild_replaces_a_snapshot_that_differs_from_the_log() {
    run_on_virtual_time(1, async |environment| {
        let fixture = start_store(&environment, "key").await;
        add_snapshot(&fixture, "other-key").await;
        let change = SettingsChange::UpgradeFormat(FormatVersion::V5);
        fixture.store.commit_record(ControlRecord::ChangeSettings(change)).unwrap();
        assert_repaired(&fixture).await;
        assert_eq!(list_snapshots(&fixture).len(), 1);
        write_and_wait_for_snapshot(&fixture, "last").await;
        assert_repaired(&fixture).await;
    });
}

#[test]
fn rebuild_fails_if_the_oldest_snapshot_is_unreadable() {
    run_on_virtual_time(1, async |environment| {
        let fixture = start_store(&environment, "key").await;
        fixture.advance_time(700).await;
        let name = find_name(&fixture, "snapshots/", ".keys").await;
        fixture.store.objects.delete(std::slice::from_ref(&name)).await.unwrap();
        let error = run_rebuild(&fixture).await.unwrap_err();
        assert!(error.get_code() == ErrorCode::DataCorrupt && error.message.contains(&name));
    });
}
