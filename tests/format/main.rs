//! Opens the stores in `tests/fixtures`, each of which the first release of its format version wrote.
//!
//! Everything runs on a simulated clock, so the fixture's history and tokens never expire.

mod cluster;
mod earlier_tokens;
mod fast_log;
mod fixture;
mod format_4;
mod generator;
mod last_txids;
mod lost_usage;
mod partial_base;
mod partial_copies;
mod releases;
mod tenant_names;
mod token_catalog;
mod watermark_hints;

use std::collections::BTreeMap;

use futures::TryStreamExt;
use logkv_compute::Session;
use logkv_log::format::decode_store_id;
use logkv_protocol::{ErrorCode, Result, Timestamp, Txid, v1};
use logkv_storage::envelope::{FormatVersion, VersionRange};

use self::cluster::{Cluster, read_settings_version};
use self::earlier_tokens::assert_token_needs_replacement;
use self::fixture::{Commit, Expected, Fixture, find_envelope};
use self::generator::{IDLE_DURATION, MIN_SKIP, TENANTS, generate_fixture};

/// Later than the fixture's last write, and within its retention.
const WALL_OFFSET_S: i64 = 1200;
/// A sequencer upgrades a store to this version without an operator.
const OLDEST_WRITTEN: FormatVersion = VersionRange::SUPPORTED.oldest;
const MAGICS: [&str; 11] =
    ["LKST", "LKEP", "LKSG", "LKCP", "LKTI", "LKMF", "LKWI", "LKWL", "LKSN", "LKKF", "LKTX"];
const STATE_MAGIC: &str = "LKSF";
/// A part of the name of each kind of object that a magic does not identify.
const NAME_PARTS: [&str; 6] =
    ["snapshots/log/", ".snapshot", ".run", ".keys", ".transactions", ".values"];

/// The value and the txid of each key.
type Snapshot = BTreeMap<String, (String, u64)>;

#[tokio::test(start_paused = true)]
async fn stored_fixture_of_every_version_opens_whole() {
    for version in (1..=FormatVersion::NEWEST.0).map(FormatVersion) {
        check_fixture(&Fixture::read_files(version)).await;
    }
}

/// The stripes of releases 0.1 and 0.2 are told apart by this ID.
#[test]
fn descriptor_and_segments_have_the_same_store_id() {
    for version in 1..=2 {
        let objects = Fixture::read_files(version).objects;
        let ids: Vec<_> =
            objects.iter().filter_map(|(name, bytes)| decode_store_id(name, bytes)).collect();
        let expected = decode_store_id("store", &objects["store"]).unwrap();
        assert!(ids.len() > 1 && ids.iter().all(|id| *id == expected), "{ids:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn stored_fixture_with_txid_gaps_opens_whole() {
    let fixture = Fixture::read_files("3-gaps");
    assert!(fixture.objects.keys().any(|name| name.starts_with("snapshots/ends/")));
    assert!(fixture.expected.commits.iter().any(|commit| commit.txid > 1 << 40));
    check_fixture(&fixture).await;
}

#[tokio::test(start_paused = true)]
async fn stored_fixture_of_release_0_5_with_splits_and_skips_opens_whole() {
    let fixture = Fixture::read_files("5-splits");
    assert_has_state_runs(&fixture);
    check_fixture(&fixture).await;
}

fn assert_has_state_runs(fixture: &Fixture) {
    let is_state_file = |bytes: &Vec<u8>| find_envelope(bytes, STATE_MAGIC).is_some();
    assert!(fixture.objects.values().any(is_state_file), "the index has no state run");
}

#[tokio::test(start_paused = true)]
async fn takeover_during_a_long_clock_step_expires_no_history_of_format_1() {
    let fixture = Fixture::read_files(FormatVersion::V1);
    let cluster = Cluster::create(&fixture.objects, 100 * 86_400).await;
    let (sequencer, _) = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    // These segments move the step from the checkpoint to an archived chunk of the time index.
    for _ in 0..20 {
        let (tenant, mutations) = ("other".into(), vec![v1::Mutation::put("key", "")]);
        admin.transact(v1::TransactRequest { tenant, mutations, ..<_>::default() }).await.unwrap();
    }
    tokio::time::sleep(IDLE_DURATION).await;
    sequencer.kill_process();
    let _successor = cluster.start_sequencer("successor");
    tokio::time::sleep(IDLE_DURATION).await;
    let status = admin.get_status(v1::GetStatusRequest {}).await.unwrap();
    assert_eq!(status.retention_floor_txid, fixture.expected.floor_txid);
}

#[tokio::test(start_paused = true)]
async fn upgrade_of_the_format_may_be_repeated_but_not_undone() {
    let objects = Fixture::read_files(FormatVersion::V1).objects;
    let (cluster, newest) =
        (Cluster::create(&objects, WALL_OFFSET_S).await, FormatVersion::NEWEST.0);
    let _sequencer = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    for format_version in 0..=newest + 1 {
        let outcome = admin.upgrade_format(v1::UpgradeFormatRequest { format_version }).await;
        let expected = (format_version > newest).then_some(ErrorCode::InvalidArgument);
        assert_eq!(outcome.err().map(|error| error.get_code()), expected, "{format_version}");
        let status = admin.get_status(v1::GetStatusRequest {}).await.unwrap();
        assert_eq!(status.format_version, format_version.clamp(OLDEST_WRITTEN.0, newest));
    }
    admin.upgrade_format(v1::UpgradeFormatRequest { format_version: newest - 1 }).await.unwrap();
    assert_eq!(admin.get_status(v1::GetStatusRequest {}).await.unwrap().format_version, newest);
}

#[tokio::test(start_paused = true)]
async fn change_of_a_setting_that_an_earlier_release_may_have_applied_is_not_applied_again() {
    let Fixture { objects, expected } = Fixture::read_files(FormatVersion::V3);
    // The commit clock then continues from the log's end, so the ID is not too old.
    let cluster = Cluster::create(&objects, 0).await;
    let _sequencer = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let time = Timestamp(expected.commits.last().unwrap().commit_time_us - 1000);
    let request_id = logkv_protocol::RequestId::new(time, 1).to_bytes();
    let request = v1::SetRetentionRequest {
        retention_ms: 1 << 40,
        request_id,
        settings_version: read_settings_version(&admin).await,
        ..<_>::default()
    };
    let error = admin.set_retention(request).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::RequestIdExpired, "{error}");
}

/// Returns the fixture of `version` with the markers of `logkv backup`.
fn read_fixture_as_backup(version: FormatVersion) -> Fixture {
    let mut fixture = Fixture::read_files(version);
    fixture.objects.extend(["backup-run-0", "backup-complete"].map(|name| (name.into(), vec![1])));
    fixture
}

#[tokio::test(start_paused = true)]
async fn backup_in_format_2_refuses_the_later_txids_of_its_original_once_it_is_upgraded() {
    let Fixture { objects, expected } = read_fixture_as_backup(FormatVersion::V2);
    let cluster = Cluster::create(&objects, WALL_OFFSET_S).await;
    let _sequencer = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let copied_txid = admin.get_status(v1::GetStatusRequest {}).await.unwrap().committed_txid;
    assert!(expected.commits.iter().all(|commit| commit.txid <= copied_txid));
    let (tenant, mutations) = (TENANTS[0].to_owned(), vec![v1::Mutation::put("new", "")]);
    let request = v1::TransactRequest { tenant: tenant.clone(), mutations, ..<_>::default() };
    let txid = admin.transact(request).await.unwrap().txid;
    assert!(txid > copied_txid + (1 << 30), "{txid}");
    let as_of = Some(Txid(copied_txid + 1000).into());
    let error = admin.scan(v1::ScanRequest { tenant, as_of, ..<_>::default() }).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::HistoryExpired, "{error}");
}

#[tokio::test(start_paused = true)]
async fn backup_that_its_sequencer_upgrades_gives_an_expiry_no_txid_of_its_original() {
    let objects = read_fixture_as_backup(FormatVersion::V2).objects;
    let original = Cluster::create(&objects, WALL_OFFSET_S).await;
    let _sequencer = original.start_sequencer("sequencer");
    let (_node, admin) = original.start_ready_node().await;
    let mutations = vec![v1::Mutation { ttl_ms: Some(1000), ..v1::Mutation::put("session", "") }];
    let request = v1::TransactRequest { tenant: "other".into(), mutations, ..<_>::default() };
    let copied_txid = admin.transact(request).await.unwrap().txid;

    let copy = Cluster::create(&original.read_objects().await, WALL_OFFSET_S + 60).await;
    let _sequencer = copy.start_sequencer("sequencer");
    let (_node, admin) = copy.start_ready_node().await;
    let scan_keys = |txid: Option<u64>| {
        let as_of = txid.map(|txid| Txid(txid).into());
        admin.scan(v1::ScanRequest { tenant: "other".into(), as_of, ..<_>::default() })
    };
    assert_eq!(scan_keys(Some(copied_txid)).await.unwrap().items.len(), 1);
    assert_eq!(scan_keys(None).await.unwrap().items.len(), 0);
    let error = scan_keys(Some(copied_txid + 1)).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::HistoryExpired, "{error}");
    assert_eq!(copy.list_problems().await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn store_of_every_version_opens_whole_after_its_sequencer_upgrades_it() {
    for version in (1..=FormatVersion::NEWEST.0).map(FormatVersion) {
        let Fixture { objects, expected } = read_fixture_as_backup(version);
        let cluster = Cluster::create(&objects, WALL_OFFSET_S).await;
        let (sequencer, _) = cluster.start_sequencer("sequencer");
        let (_node, admin) = cluster.start_ready_node().await;
        sequencer.kill_process();
        let _successor = cluster.start_sequencer("successor");
        let status = admin.get_status(v1::GetStatusRequest {}).await.unwrap();
        assert_eq!(status.format_version, version.max(OLDEST_WRITTEN).0);
        for format_version in status.format_version..=FormatVersion::NEWEST.0 {
            admin.upgrade_format(v1::UpgradeFormatRequest { format_version }).await.unwrap();
            for tenant in TENANTS {
                check_tenant(&admin, tenant, &expected).await;
            }
        }
        assert_eq!(cluster.list_problems().await, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn new_store_has_every_kind_of_object_and_opens_whole() {
    let fixture = generate_fixture().await;
    assert_has_state_runs(&fixture);
    check_fixture(&fixture).await;
    if let Ok(name) = std::env::var("LOGKV_WRITE_FIXTURE") {
        fixture.write_files(&name);
    }
}

#[tokio::test(start_paused = true)]
async fn unknown_format_version_is_refused_by_name() {
    let cause = format!("format version is 99; this release reads 1 to {}", FormatVersion::NEWEST);
    for magic in MAGICS {
        let mut fixture = Fixture::read_files(FormatVersion::V1);
        let names = fixture.set_format_version(magic, 99, true);
        let cluster = Cluster::create(&fixture.objects, WALL_OFFSET_S).await;
        let is_refusal = |message: &String| {
            message.contains(&cause)
                && !message.contains("corrupt")
                && names.iter().any(|name| message.contains(name))
        };
        let problems = cluster.list_problems().await;
        assert!(problems.iter().any(is_refusal), "{magic}: {problems:?}");
        if magic == "LKST" {
            let (_, sequencer) = cluster.start_sequencer("sequencer");
            assert!(is_refusal(&sequencer.await.unwrap().unwrap_err().to_string()));
            assert!(is_refusal(&cluster.start_node().await.err().unwrap().to_string()));
        }
        if ["LKCP", "LKTI"].contains(&magic) {
            assert!(is_refusal(
                &cluster.delete_corrupt_checkpoints().await.unwrap_err().to_string()
            ));
        }
        assert!(cluster.read_objects().await == fixture.objects, "{magic}: the bucket changed");
        if ["LKEP", "LKSG", "LKCP"].contains(&magic) {
            let (sequencer, _) = cluster.start_sequencer("sequencer");
            tokio::time::sleep(IDLE_DURATION).await;
            sequencer.kill_process();
            let objects = cluster.read_objects().await;
            let claim_count = objects.keys().filter(|name| name.starts_with("epochs/")).count();
            assert!(claim_count as u64 <= fixture.expected.epoch + 1, "{magic}: it claims again");
            assert!(fixture.objects.keys().all(|name| objects.contains_key(name)), "{magic}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn flipped_bit_in_a_format_version_is_corruption() {
    for magic in MAGICS {
        let mut fixture = Fixture::read_files(FormatVersion::V1);
        let names = fixture.set_format_version(magic, FormatVersion::V1.0 ^ 0x40, false);
        let cluster = Cluster::create(&fixture.objects, WALL_OFFSET_S).await;
        let problems = cluster.list_problems().await;
        let is_corruption = |message: &String| {
            message.contains("corrupt") && names.iter().any(|name| message.contains(name))
        };
        assert!(problems.iter().any(is_corruption), "{magic}: {problems:?}");
        assert!(!problems.concat().contains("newer release"), "{magic}: {problems:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn checkpoint_with_a_flipped_format_version_is_deleted_by_the_repair() {
    let mut objects = Fixture::read_files(FormatVersion::V1).objects;
    let is_checkpoint = |name: &String| name.starts_with("checkpoints/state/");
    for (_, bytes) in objects.iter_mut().filter(|(name, _)| is_checkpoint(name)) {
        bytes[4] ^= 0x40;
    }
    let cluster = Cluster::create(&objects, WALL_OFFSET_S).await;
    assert_ne!(cluster.delete_corrupt_checkpoints().await.unwrap(), 0);
    assert!(!cluster.read_objects().await.keys().any(is_checkpoint));
}

async fn check_fixture(fixture: &Fixture) {
    for magic in MAGICS {
        let has_magic = |bytes: &Vec<u8>| find_envelope(bytes, magic).is_some();
        assert!(fixture.objects.values().any(has_magic), "no object has the magic {magic}");
    }
    for part in NAME_PARTS {
        assert!(fixture.objects.keys().any(|name| name.contains(part)), "no name has {part}");
    }
    check_store(&Cluster::create(&fixture.objects, WALL_OFFSET_S).await, fixture).await
}

/// Starts the processes of `cluster`, which must give the answers of `fixture`.
async fn check_store(cluster: &Cluster, fixture: &Fixture) {
    let expected = &fixture.expected;
    assert_eq!(cluster.list_problems().await, [""; 0]);
    let _sequencer = cluster.start_sequencer("sequencer");
    let (node, admin) = cluster.start_ready_node().await;
    check_settings(&admin, expected).await;
    check_skipped_txids(&admin, expected).await;
    for tenant in TENANTS {
        check_tenant(&admin, tenant, expected).await;
    }

    let read_with_token = async |token| {
        let request = v1::ScanRequest { tenant: TENANTS[0].into(), ..<_>::default() };
        node.authenticate_token(token).await?.scan(request).await
    };
    match fixture.get_version() >= FormatVersion::V4 {
        true => drop(read_with_token(&expected.valid_token).await.unwrap()),
        false => assert_token_needs_replacement(&node, &expected.valid_token).await,
    }
    let error = read_with_token(&expected.revoked_token).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Unauthenticated, "{error}");

    let mutations = vec![v1::Mutation::put("new", "")];
    let request = v1::TransactRequest { tenant: TENANTS[0].into(), mutations, ..<_>::default() };
    let txid = admin.transact(request).await.unwrap().txid;
    assert!(expected.commits.iter().all(|commit| commit.txid < txid));
    assert_eq!(cluster.list_problems().await, [""; 0]);
}

async fn check_skipped_txids(admin: &Session, expected: &Expected) {
    for [earlier, later] in expected.commits.array_windows() {
        if earlier.txid >= expected.floor_txid && later.txid > earlier.txid + MIN_SKIP {
            let skipped_txid = Txid(earlier.txid.midpoint(later.txid));
            let error = read_snapshot(admin, TENANTS[0], skipped_txid.into()).await.unwrap_err();
            assert!(error.previous_txid >= Some(earlier.txid), "{error}");
        }
    }
}

async fn check_settings(admin: &Session, expected: &Expected) {
    let status = admin.get_status(v1::GetStatusRequest {}).await.unwrap();
    assert_eq!(
        (status.epoch, status.retention_ms, status.retention_floor_txid),
        (expected.epoch + 1, expected.retention_ms, expected.floor_txid)
    );
    let request = v1::GetTenantLimitsRequest { tenant: TENANTS[0].into() };
    assert_eq!(admin.get_tenant_limits(request).await.unwrap(), expected.limits);
}

/// Checks the history of `tenant`, and its snapshot at the floor and at each retained commit.
async fn check_tenant(admin: &Session, tenant: &str, expected: &Expected) {
    let floor_txid = expected.floor_txid;
    let commits: Vec<_> = expected.commits.iter().filter(|each| each.tenant == tenant).collect();
    let retained: Vec<_> = commits.iter().copied().filter(|each| each.txid > floor_txid).collect();
    assert!(!retained.is_empty() && retained.len() < commits.len());

    let request = v1::HistoryRequest { tenant: tenant.into(), ..<_>::default() };
    let batches: Vec<_> = admin.history(request).await.unwrap().try_collect().await.unwrap();
    let transactions = batches.into_iter().flat_map(|batch| batch.decode_batch().transactions);
    let history: Vec<_> = transactions.map(|each| Commit::new(tenant, each)).collect();
    assert_eq!(history.iter().collect::<Vec<_>>(), retained);

    let error = read_snapshot(admin, tenant, Txid(floor_txid - 1).into()).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::HistoryExpired, "{error}");
    for txid in retained.iter().map(|commit| commit.txid).chain([floor_txid]) {
        let snapshot = read_snapshot(admin, tenant, Txid(txid).into()).await.unwrap();
        assert_eq!(snapshot, replay_commits(&commits, |commit| commit.txid <= txid), "txid {txid}");
    }
    for time_us in retained.iter().map(|commit| commit.commit_time_us) {
        let kind = Some(v1::point::Kind::Time(Timestamp(time_us).to_string()));
        let snapshot = read_snapshot(admin, tenant, v1::Point { kind }).await.unwrap();
        let replayed = replay_commits(&commits, |commit| commit.commit_time_us <= time_us);
        assert_eq!(snapshot, replayed, "time_us {time_us}");
    }
}

async fn read_snapshot(admin: &Session, tenant: &str, as_of: v1::Point) -> Result<Snapshot> {
    let request = v1::ScanRequest { tenant: tenant.into(), as_of: Some(as_of), ..<_>::default() };
    let items = admin.scan(request).await?.items.into_iter();
    Ok(items.map(|item| (item.key, (fixture::decode_text(item.value), item.txid))).collect())
}

fn replay_commits(commits: &[&Commit], is_visible: impl Fn(&Commit) -> bool) -> Snapshot {
    let mut snapshot = Snapshot::new();
    for commit in commits.iter().filter(|commit| is_visible(commit)) {
        for (key, value) in commit.changes.clone() {
            match value {
                Some(value) => snapshot.insert(key, (value, commit.txid)),
                None => snapshot.remove(&key),
            };
        }
    }
    snapshot
}
