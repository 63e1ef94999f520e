//! The tenant listing's `last_txid` after a loss of usage.

use std::time::Duration;

use logkv_compute::Session;
use logkv_log::format::{LOG_PREFIX, Position, SegmentHeader, USAGE_PREFIX};
use logkv_log::state::ControlRecord;
use logkv_protocol::{ErrorCode, v1};
use logkv_runtime::testing::TestHost;
use tokio::time::sleep;

use crate::WALL_OFFSET_S;
use crate::cluster::{Cluster, read_settings_version};
use crate::fixture::Objects;

async fn set_retention(admin: &Session, retention_ms: u64) {
    let request = v1::SetRetentionRequest {
        retention_ms,
        destroy_history: true,
        settings_version: read_settings_version(admin).await,
        ..<_>::default()
    };
    admin.set_retention(request).await.unwrap();
}

async fn commit_mutation(admin: &Session, tenant: &str, mutation: v1::Mutation) -> u64 {
    let (tenant, mutations) = (tenant.into(), vec![mutation]);
    admin.transact(v1::TransactRequest { tenant, mutations, ..<_>::default() }).await.unwrap().txid
}

/// Returns the txid of the delete, which is the last transaction of `tenant`.
async fn delete_second_key(admin: &Session, tenant: &str) -> u64 {
    commit_mutation(admin, tenant, v1::Mutation::put("kept", "value")).await;
    commit_mutation(admin, tenant, v1::Mutation::put("deleted", "value")).await;
    commit_mutation(admin, tenant, v1::Mutation::delete("deleted")).await
}

/// Returns `last_txid` and `last_known_txid`.
pub async fn get_last_txids(admin: &Session, tenant: &str) -> (u64, Option<u64>) {
    let rows = admin.list_tenants(<_>::default()).await.unwrap().tenants;
    let row = rows.iter().find(|row| row.tenant == tenant).unwrap();
    (row.last_txid, row.last_known_txid)
}

/// Kills `sequencer` after more writes, and deletes the segment with the first usage record of those.
/// Returns the last write's txid, and that segment.
async fn lose_later_record(
    cluster: &Cluster,
    admin: &Session,
    sequencer: TestHost,
) -> (u64, Objects) {
    let mut txids = Vec::new();
    for _ in 0..10 {
        txids.push(commit_mutation(admin, "other", v1::Mutation::put("key", "value")).await);
        sleep(Duration::from_secs(5)).await;
    }
    sequencer.kill_process();
    let has_later_record = |header: SegmentHeader| {
        header.control_records.iter().any(|record| {
            matches!(record, ControlRecord::RecordUsage(record) if record.counted_txid.0 >= txids[0])
        })
    };
    let objects = cluster.read_objects().await;
    let (name, bytes) = (objects.iter().filter(|(name, _)| name.starts_with(LOG_PREFIX)))
        .find(|(name, bytes)| SegmentHeader::parse(name, bytes).is_ok_and(has_later_record))
        .unwrap();
    cluster.delete_objects(name).await;
    (txids[9], [(name.clone(), bytes.clone())].into())
}

/// Returns the sequencer, and the txid of the last delete of the tenant `listed`, which the index has forgotten.
async fn start_store_with_delete() -> (Cluster, TestHost, Session, u64) {
    let cluster = Cluster::create(&Objects::new(), WALL_OFFSET_S).await;
    let (sequencer, _) = cluster.start_sequencer("sequencer");
    let (_, admin) = cluster.start_ready_node().await;
    set_retention(&admin, 10_000).await;
    let delete_txid = delete_second_key(&admin, "listed").await;
    sleep(Duration::from_secs(60)).await;
    set_retention(&admin, 86_400_000).await;
    (cluster, sequencer, admin, delete_txid)
}

#[tokio::test(start_paused = true)]
async fn last_txid_is_unavailable_until_a_lost_record_is_restored_and_then_exact() {
    let (cluster, sequencer, admin, delete_txid) = start_store_with_delete().await;
    let (_, lost_objects) = lose_later_record(&cluster, &admin, sequencer).await;
    let _successor = cluster.start_sequencer("successor");
    let later_txid = delete_second_key(&admin, "later").await;
    let error = admin.list_tenants(<_>::default()).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Unavailable);
    cluster.create_objects(&lost_objects).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(get_last_txids(&admin, "listed").await, (delete_txid, None));
    assert_eq!(get_last_txids(&admin, "later").await, (later_txid, None));
}

#[tokio::test(start_paused = true)]
async fn txid_of_a_delete_and_the_upper_bound_outlast_a_recorded_loss_and_a_takeover() {
    let (cluster, sequencer, admin, delete_txid) = start_store_with_delete().await;
    let (bound, _) = lose_later_record(&cluster, &admin, sequencer).await;
    let (successor, _) = cluster.start_sequencer("successor");
    let later_txid = delete_second_key(&admin, "later").await;
    let assert_last_txids = async || {
        sleep(Duration::from_secs(60)).await;
        assert!(admin.get_usage(<_>::default()).await.is_err(), "the record is not lost");
        assert_eq!(get_last_txids(&admin, "listed").await, (bound, Some(delete_txid)));
        assert_eq!(get_last_txids(&admin, "other").await, (bound, None));
        assert_eq!(get_last_txids(&admin, "later").await, (later_txid, None));
    };
    assert_last_txids().await;
    successor.kill_process();
    let _third = cluster.start_sequencer("third");
    assert_last_txids().await;
}

#[tokio::test(start_paused = true)]
async fn last_txid_is_not_below_a_delete_that_only_a_lost_archive_had() {
    let cluster = Cluster::create(&Objects::new(), WALL_OFFSET_S).await;
    let (mut sequencer, _) = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    // The second loss must replace the bound of the first.
    for tenant in ["first", "second"] {
        let expected = delete_second_key(&admin, tenant).await;
        sleep(Duration::from_secs(400)).await;
        sequencer.kill_process();
        let mut archives = cluster.read_objects().await;
        archives.retain(|name, bytes| {
            name.starts_with(USAGE_PREFIX)
                && bytes.windows(tenant.len()).any(|each| each == tenant.as_bytes())
        });
        assert!(!archives.is_empty(), "no archive has the tenant {tenant}");
        for name in archives.into_keys() {
            cluster.delete_objects(&name).await;
        }
        sequencer = cluster.start_sequencer(tenant).0;
        sleep(Duration::from_secs(10)).await;
        let (last_txid, known_txid) = get_last_txids(&admin, tenant).await;
        assert_eq!(last_txid, expected, "{tenant}");
        assert!(known_txid.is_some_and(|txid| txid < expected), "{tenant}: {known_txid:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn last_known_txid_has_the_deletes_that_damage_leaves_uncounted() {
    let (cluster, sequencer, admin, _) = start_store_with_delete().await;
    lose_later_record(&cluster, &admin, sequencer).await;
    let mut delete_txids = Vec::new();
    // Neither term lasts long enough to record the loss.
    for tenant in ["second-term", "third-term"] {
        let (successor, _) = cluster.start_sequencer(tenant);
        sleep(Duration::from_secs(10)).await;
        delete_txids.push(delete_second_key(&admin, tenant).await);
        sleep(Duration::from_secs(10)).await;
        successor.kill_process();
    }
    // It links the two terms.
    let objects = cluster.read_objects().await;
    let positions = objects.keys().filter_map(|name| Position::parse_object_name(name));
    let first_position = positions.max().unwrap().epoch.get_position(0);
    cluster.delete_objects(&first_position.get_object_name()).await;
    let _fourth = cluster.start_sequencer("fourth-term");
    set_retention(&admin, 10_000).await;
    sleep(Duration::from_secs(180)).await;
    assert!(admin.get_usage(<_>::default()).await.is_err(), "the record is not lost");
    let expected = (delete_txids[1], Some(delete_txids[0]));
    assert_eq!(get_last_txids(&admin, "second-term").await, expected);
    assert_eq!(get_last_txids(&admin, "third-term").await, (delete_txids[1], None));
}
