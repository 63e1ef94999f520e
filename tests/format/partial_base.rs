//! A store whose indexer stopped between the commits of two key ranges of a base.

use std::time::Duration;

use logkv_protocol::v1;
use logkv_storage::envelope::FormatVersion;
use tokio::time::sleep;

use crate::cluster::{ADMIN_TOKEN, Cluster, INITIAL_RETENTION};
use crate::fixture::{Expected, Fixture, Objects};
use crate::generator::{change_settings, write_round};
use crate::{WALL_OFFSET_S, check_store};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLLS_PER_ROUND: usize = 140;
/// The rounds before the fixture may end, which give the base several files.
const MIN_ROUND_COUNT: usize = 8;

/// Returns whether a manifest has version 6, which only one with a partial base has.
fn has_partial_base(objects: &Objects) -> bool {
    let is_match = |(name, bytes): (&String, &Vec<u8>)| {
        name.ends_with(".manifest") && FormatVersion(bytes[4].into()) == FormatVersion::V6
    };
    objects.iter().any(is_match)
}

async fn generate_fixture() -> Fixture {
    let (mut cluster, mut commits) = (Cluster::create(&<_>::default(), 0).await, Vec::new());
    cluster.state_upload_delay = Duration::from_secs(1);
    let _sequencer = cluster.start_sequencer("sequencer-1");
    let node = cluster.start_configured_node(|config| {
        (config.index.min_state_run_bytes, config.index.key_range_bytes) = (1, 1);
        config.index.key_file_entry_count = 2;
    });
    let node = node.await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let admin = node.open_session(ADMIN_TOKEN).unwrap();
    // The first round expires.
    write_round(&admin, &mut commits).await;
    sleep(3 * INITIAL_RETENTION).await;
    let (expected, mut was_partial) = (change_settings(&admin).await, true);
    for poll_index in 0..100 * POLLS_PER_ROUND {
        if poll_index.is_multiple_of(POLLS_PER_ROUND) {
            write_round(&admin, &mut commits).await;
        }
        let is_partial = has_partial_base(&cluster.read_objects().await);
        // This time lets the manifest be committed.
        sleep(POLL_INTERVAL).await;
        if !std::mem::replace(&mut was_partial, is_partial)
            && is_partial
            && poll_index >= MIN_ROUND_COUNT * POLLS_PER_ROUND
        {
            let objects = cluster.read_objects().await;
            let status = admin.get_status(v1::GetStatusRequest {}).await.unwrap();
            let (epoch, floor_txid) = (status.epoch, status.retention_floor_txid);
            commits.sort_by_key(|commit| commit.txid);
            return Fixture {
                objects,
                expected: Expected { epoch, floor_txid, commits, ..expected },
            };
        }
    }
    panic!("no base was committed in parts within 100 rounds");
}

async fn check_fixture(fixture: &Fixture) {
    let cluster = Cluster::create(&fixture.objects, WALL_OFFSET_S).await;
    let manifests = cluster.read_manifests().await;
    assert!(manifests.iter().any(|manifest| manifest.get_partial_txid().is_some()));
    assert_eq!(cluster.create_backup().await.list_problems().await, [""; 0]);
    check_store(&cluster, fixture).await;
    let manifests = cluster.read_manifests().await;
    assert!(manifests.iter().all(|manifest| manifest.get_partial_txid().is_none()));
}

#[tokio::test(start_paused = true)]
async fn new_store_with_a_partial_base_opens_whole() {
    let fixture = generate_fixture().await;
    check_fixture(&fixture).await;
    if let Ok(name) = std::env::var("LOGKV_WRITE_PARTIAL_BASE_FIXTURE") {
        fixture.write_files(&name);
    }
}

#[tokio::test(start_paused = true)]
async fn stored_fixture_with_a_partial_base_opens_whole() {
    check_fixture(&Fixture::read_files("6-partial-base")).await;
}
