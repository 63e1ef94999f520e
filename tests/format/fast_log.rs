//! A store with fast epochs: its fixture, its copies, and its readers other than a sequencer.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use logkv_compute::{Node, Session};
use logkv_copy::{CopyMode, CopyOptions, PromotionOptions};
use logkv_index::Part;
use logkv_protocol::{ErrorCode, Txid, v1};
use logkv_runtime::testing::TestHost;
use logkv_storage::testing::Fault;
use tokio::time::sleep;

use crate::cluster::{
    ADMIN_TOKEN, Cluster, INITIAL_RETENTION, ZONAL_URLS, create_objects, read_objects,
    read_settings_version,
};
use crate::fixture::{self, Commit, Expected, Fixture, Objects, find_envelope};
use crate::generator::{IDLE_DURATION, TENANTS, change_settings, write_round};
use crate::{WALL_OFFSET_S, check_store, read_snapshot, replay_commits};

const FIXTURE_NAME: &str = "format-6-fast-log";
const ZONE_ROOTS: [&str; 3] = ["zone-0", "zone-1", "zone-2"];
/// Longer than a segment waits for its pack.
const PACK_DELAY: Duration = Duration::from_secs(1);

struct Store {
    cluster: Cluster,
    sequencer: TestHost,
    node_host: TestHost,
    _node: Node,
    admin: Session,
    commits: Vec<Commit>,
}

impl Store {
    /// Starts a store in a fast epoch, with one round of writes in its packs.
    async fn start() -> Self {
        let cluster = Cluster::create(&Objects::new(), 0).await;
        let (sequencer, _) = cluster.start_sequencer("sequencer-1");
        let (_node, admin) = cluster.start_ready_node().await;
        let node_host = cluster.take_node_host();
        let mut store = Self { cluster, sequencer, node_host, _node, admin, commits: Vec::new() };
        store.set_fast_log(true).await;
        store.write_packed_round().await;
        store
    }

    async fn set_fast_log(&self, is_enabled: bool) {
        let (admin, settings_version) = (&self.admin, read_settings_version(&self.admin).await);
        if is_enabled {
            let bucket_urls = ZONAL_URLS.map(String::from).into();
            let request =
                v1::EnableFastLogRequest { bucket_urls, settings_version, ..<_>::default() };
            admin.enable_fast_log(request).await.unwrap();
        } else {
            let request = v1::DisableFastLogRequest { settings_version, ..<_>::default() };
            admin.disable_fast_log(request).await.unwrap();
        }
        assert_eq!(read_status(admin).await.log_mode == "fast", is_enabled);
    }

    async fn write_packed_round(&mut self) {
        write_round(&self.admin, &mut self.commits).await;
        self.commits.sort_by_key(|commit| commit.txid);
        sleep(PACK_DELAY).await;
    }

    /// Like [`Self::crash_before_pack`], and kills the node too.
    async fn crash_all_before_pack(&mut self) -> u64 {
        let packed_txid = self.crash_before_pack().await;
        self.node_host.kill_process();
        packed_txid
    }

    /// Kills the sequencer after a round that only the zonal buckets have. Returns the last packed txid.
    async fn crash_before_pack(&mut self) -> u64 {
        let packed_txid = read_status(&self.admin).await.committed_txid;
        self.cluster.fails_packs.store(true, Relaxed);
        write_round(&self.admin, &mut self.commits).await;
        self.commits.sort_by_key(|commit| commit.txid);
        self.sequencer.kill_process();
        self.cluster.fails_packs.store(false, Relaxed);
        packed_txid
    }

    async fn replace_sequencer(&mut self, name: &str) {
        self.crash_before_pack().await;
        (self.sequencer, _) = self.cluster.start_sequencer(name);
        self.write_packed_round().await;
    }

    fn get_last_txid(&self) -> u64 {
        self.commits.last().unwrap().txid
    }

    fn fail_zones(&self, count: usize) {
        for (index, zone) in self.cluster.zones.iter().enumerate() {
            zone.set_faults(move |_| (index < count).then_some(Fault::Fail));
        }
    }

    /// Checks the snapshot of each tenant at `txid`.
    async fn check_snapshots(&self, admin: &Session, txid: u64) {
        for tenant in TENANTS {
            let commits = Vec::from_iter(self.commits.iter().filter(|each| each.tenant == tenant));
            let snapshot = read_snapshot(admin, tenant, Txid(txid).into()).await.unwrap();
            assert_eq!(snapshot, replay_commits(&commits, |commit| commit.txid <= txid));
        }
    }

    /// Starts a cluster on `copy`, which must have the log through `txid` and use no zonal bucket.
    async fn check_copy(&self, copy: &Cluster, txid: u64) {
        let request_count = count_zonal_requests(copy);
        assert_eq!(copy.list_problems().await, [""; 0]);
        let (sequencer, _) = copy.start_sequencer("restored");
        let (_node, admin) = copy.start_ready_node().await;
        self.check_snapshots(&admin, txid).await;
        write_round(&admin, &mut Vec::new()).await;
        let status = read_status(&admin).await;
        assert_eq!((&*status.log_mode, status.fast_log_urls.len()), ("standard", 0));
        sequencer.kill_process();
        assert_eq!(count_zonal_requests(copy), request_count);
    }
}

async fn read_status(admin: &Session) -> v1::Status {
    admin.get_status(<_>::default()).await.unwrap()
}

fn count_zonal_requests(cluster: &Cluster) -> usize {
    let pairs = itertools::iproduct!(&cluster.zones, ["GET", "HEAD", "PUT", "LIST", "DELETE"]);
    pairs.map(|(zone, method)| zone.count_requests(method, "")).sum()
}

async fn read_zones(cluster: &Cluster) -> [Objects; 3] {
    let [a, b, c] = cluster.zones.each_ref().map(|zone| read_objects(&**zone));
    [a.await, b.await, c.await]
}

/// Returns a store with expired fast epochs, switches, takeovers and unpacked segments, its zonal buckets and its backup.
async fn generate_fixture() -> (Fixture, [Objects; 3], Objects) {
    let mut store = Store::start().await;
    store.replace_sequencer("sequencer-2").await;
    sleep(3 * INITIAL_RETENTION).await;
    let expected = change_settings(&store.admin).await;
    store.replace_sequencer("sequencer-3").await;
    sleep(IDLE_DURATION).await;
    for is_enabled in [false, true] {
        store.set_fast_log(is_enabled).await;
        store.write_packed_round().await;
    }
    let v1::Status { epoch, retention_floor_txid: floor_txid, .. } =
        read_status(&store.admin).await;
    store.crash_all_before_pack().await;
    let Store { cluster, commits, .. } = store;
    let backup = cluster.create_backup().await.read_objects().await;
    let expected = Expected { epoch, floor_txid, commits, ..expected };
    (
        Fixture { objects: cluster.read_objects().await, expected },
        read_zones(&cluster).await,
        backup,
    )
}

async fn check_fixture(fixture: &Fixture, zones: &[Objects; 3], backup: &Objects) {
    let has_magic = |objects: &Objects, prefix, magic| {
        let mut objects = objects.iter().filter(|(name, _)| name.starts_with(prefix));
        objects.any(|(_, bytes)| find_envelope(bytes, magic) == Some(0))
    };
    for (prefix, magic) in [("packs/", "LKPK"), ("ends/", "LKPK"), ("ends/", "LKEN")] {
        assert!(has_magic(&fixture.objects, prefix, magic), "{prefix} has no {magic}");
    }
    assert!(zones.iter().all(|zone| has_magic(zone, "", "LKSG")), "no segment is unpacked");
    // The loss of one zone loses nothing.
    for first_zone_index in [0, 1] {
        let cluster = Cluster::create(&fixture.objects, WALL_OFFSET_S).await;
        for (zone, objects) in cluster.zones.iter().zip(zones).skip(first_zone_index) {
            create_objects(&**zone, objects).await;
        }
        check_store(&cluster, fixture).await;
    }
    let restored = Cluster::create(backup, WALL_OFFSET_S).await;
    check_store(&restored, fixture).await;
    assert_eq!(count_zonal_requests(&restored), 0);
}

#[tokio::test(start_paused = true)]
async fn new_store_with_fast_epochs_opens_whole() {
    let (fixture, zones, backup) = generate_fixture().await;
    check_fixture(&fixture, &zones, &backup).await;
    if let Ok(name) = std::env::var("LOGKV_WRITE_FAST_LOG_FIXTURE") {
        fixture.write_files(&name);
        for (root, objects) in ZONE_ROOTS.into_iter().zip(&zones).chain([("backup", &backup)]) {
            fixture::write_objects(&name, root, objects);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn stored_fixture_with_fast_epochs_opens_whole() {
    let read_root = |root| fixture::read_objects(FIXTURE_NAME, root);
    let (zones, backup) = (ZONE_ROOTS.map(read_root), read_root("backup"));
    check_fixture(&Fixture::read_files("6-fast-log"), &zones, &backup).await;
}

#[tokio::test(start_paused = true)]
async fn node_without_a_sequencer_reads_unpacked_segments_unless_two_zones_fail() {
    let mut store = Store::start().await;
    store.crash_all_before_pack().await;
    store.fail_zones(2);
    sleep(Duration::from_secs(10)).await;
    let node = store.cluster.start_node().await.unwrap();
    let read_with_new_node = async || {
        let point = Txid(store.get_last_txid()).into();
        read_snapshot(&node.open_session(ADMIN_TOKEN)?, TENANTS[0], point).await
    };
    let error = read_with_new_node().await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Unavailable, "{error}");
    store.fail_zones(1);
    sleep(Duration::from_secs(60)).await;
    let admin = node.open_session(ADMIN_TOKEN).unwrap();
    store.check_snapshots(&admin, store.get_last_txid()).await;
}

#[tokio::test(start_paused = true)]
async fn backup_has_every_acknowledged_write_or_fails() {
    let mut store = Store::start().await;
    let incremental = store.cluster.create_backup().await;
    store.replace_sequencer("sequencer-2").await;
    store.crash_all_before_pack().await;
    let run_backup = async |copy: &Cluster, mode| {
        store.cluster.try_copy_store(copy, &CopyOptions { mode, ..<_>::default() }).await
    };
    store.fail_zones(2);
    let error = run_backup(&incremental, CopyMode::Incremental).await.unwrap_err();
    assert!(error.to_string().contains("cannot decide"), "{error}");
    store.fail_zones(1);
    let (txid, parts) = (store.get_last_txid(), store.cluster.create_empty_copy().await);
    assert_eq!(run_backup(&incremental, CopyMode::Incremental).await, Ok(txid));
    assert_eq!(run_backup(&parts, CopyMode::Part(Part { number: 1, count: 2 })).await, Ok(0));
    assert_eq!(run_backup(&parts, CopyMode::Part(Part { number: 2, count: 2 })).await, Ok(txid));
    for copy in [incremental, parts] {
        store.check_copy(&copy, txid).await;
    }
}

/// Returns a store with unpacked segments, a continuous copy that has followed it across switches, and the last
/// packed txid.
async fn follow_store() -> (Store, Cluster, u64) {
    let mut store = Store::start().await;
    let (source, copy) = (store.cluster.clone(), store.cluster.create_empty_copy().await);
    let options = CopyOptions { mode: CopyMode::Follow, ..<_>::default() };
    let change_store = async {
        sleep(Duration::from_secs(5)).await;
        store.replace_sequencer("sequencer-2").await;
        for is_enabled in [false, true] {
            store.set_fast_log(is_enabled).await;
            store.write_packed_round().await;
        }
        let packed_txid = store.crash_all_before_pack().await;
        // To measure its lag, the follower reads the zonal buckets' identities and looks up slots. It does nothing else there.
        let count_other_requests = || {
            let counts = copy.zones.iter().map(|zone| {
                zone.count_requests("HEAD", "") + zone.count_requests("GET", "identity")
            });
            count_zonal_requests(&copy) - counts.sum::<usize>()
        };
        let request_count = count_other_requests();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(count_other_requests(), request_count);
        packed_txid
    };
    let packed_txid = tokio::select! {
        outcome = source.try_copy_store(&copy, &options) => panic!("{outcome:?}"),
        packed_txid = change_store => packed_txid,
    };
    (store, copy, packed_txid)
}

#[tokio::test(start_paused = true)]
async fn planned_promotion_needs_two_zones_and_keeps_unpacked_segments() {
    let (store, copy, _) = follow_store().await;
    store.fail_zones(2);
    let error = store.cluster.promote_copy(&copy, &<_>::default()).await.unwrap_err();
    assert!(error.to_string().contains("zonal"), "{error}");
    store.fail_zones(1);
    let report = store.cluster.promote_copy(&copy, &<_>::default()).await.unwrap();
    assert_eq!((report.txid, report.is_source_fenced), (store.get_last_txid(), true));
    store.check_copy(&copy, report.txid).await;
}

#[tokio::test(start_paused = true)]
async fn forced_promotion_without_two_zones_ends_at_the_packs_and_reports_no_fence() {
    for failed_count in [1, 2] {
        let (store, copy, packed_txid) = follow_store().await;
        store.fail_zones(failed_count);
        let options = PromotionOptions { is_forced: true, ..<_>::default() };
        let report = store.cluster.promote_copy(&copy, &options).await.unwrap();
        let expected =
            if failed_count == 1 { (store.get_last_txid(), true) } else { (packed_txid, false) };
        assert_eq!((report.txid, report.is_source_fenced), expected);
        store.check_copy(&copy, report.txid).await;
    }
}

#[tokio::test(start_paused = true)]
async fn promotion_ends_at_a_txid_within_a_pack() {
    let (store, copy, packed_txid) = follow_store().await;
    let options = PromotionOptions { through_txid: Some(Txid(packed_txid - 1)), ..<_>::default() };
    assert_eq!(store.cluster.promote_copy(&copy, &options).await.unwrap().txid, packed_txid - 1);
    store.check_copy(&copy, packed_txid - 1).await;
}

#[tokio::test(start_paused = true)]
async fn deleted_value_leaves_packs_end_objects_and_zonal_buckets() {
    const VALUE: &str = "a value that must be erased";
    let mut store = Store::start().await;
    let write_key = async |store: &Store, mutation| {
        let (tenant, mutations) = ("other".into(), vec![mutation]);
        let request = v1::TransactRequest { tenant, mutations, ..<_>::default() };
        store.admin.transact(request).await.unwrap();
    };
    let list_holders = async |store: &Store| {
        let zones = read_zones(&store.cluster).await.into_iter().flatten();
        let objects = store.cluster.read_objects().await.into_iter().chain(zones);
        let holders = objects.filter(|(_, bytes)| find_envelope(bytes, VALUE).is_some());
        Vec::from_iter(holders.map(|(name, _)| name))
    };
    write_key(&store, v1::Mutation::put("key", VALUE)).await;
    sleep(PACK_DELAY).await;
    store.cluster.fails_packs.store(true, Relaxed);
    write_key(&store, v1::Mutation::put("key", VALUE)).await;
    let [leftovers, ..] = read_zones(&store.cluster).await;
    store.replace_sequencer("sequencer-2").await;
    write_key(&store, v1::Mutation::put("key", VALUE)).await;
    write_key(&store, v1::Mutation::delete("key")).await;
    // Delayed PUTs create the deleted zonal segments again.
    let remaining = read_objects(&*store.cluster.zones[0]).await;
    let late = leftovers.into_iter().filter(|(name, _)| !remaining.contains_key(name)).collect();
    create_objects(&*store.cluster.zones[0], &late).await;
    let names = list_holders(&store).await;
    for prefix in ["packs/", "ends/", "0000000002-"] {
        assert!(names.iter().any(|name| name.starts_with(prefix)), "{prefix}: {names:?}");
    }
    sleep(4 * INITIAL_RETENTION).await;
    assert_eq!(list_holders(&store).await, [""; 0]);
    assert_eq!(store.cluster.list_problems().await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn verification_reports_a_lost_pack_and_a_lost_end_object() {
    for prefix in ["packs/0000000002/", "ends/0000000002-"] {
        let mut store = Store::start().await;
        store.replace_sequencer("sequencer-2").await;
        assert_eq!(store.cluster.list_problems().await, [""; 0]);
        store.cluster.delete_objects(prefix).await;
        let problems = store.cluster.list_problems().await;
        assert!(problems.concat().contains("log/0000000002/"), "{prefix}: {problems:?}");
    }
}
