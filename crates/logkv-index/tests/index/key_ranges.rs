//! Images and state runs that are built by key range, and the partial base that the first ranges commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use logkv_index::{
    Direction, IndexConfig, Manifest, PREFIX_END, RangeQuery, rebuild_index, run_garbage_collector,
    verify_store,
};
use logkv_log::record::TENANT_DELETION_KEY;
use logkv_log::state::ControlRecord;
use logkv_protocol::v1::Mutation;
use logkv_protocol::{Tenant, TenantHash, Txid};
use logkv_runtime::Environment;
use logkv_storage::envelope::FormatVersion;

use crate::destination::Destination;
use crate::fixture::{
    Fixture, TENANT, create_put, create_query, create_small_config, create_value, format_key,
};
use crate::support::node::Node;
use crate::support::platform::run_on_virtual_time;
use crate::support::reads::{get_in_stages, scan_all};
use crate::support::store::Write;

const KEY_COUNT: u64 = 2000;
const VALUE_BYTES: usize = 500;
const LIVE_BYTES: u64 = KEY_COUNT * VALUE_BYTES as u64;
const LATENCY: Duration = Duration::from_millis(200);

fn create_config() -> IndexConfig {
    IndexConfig {
        key_file_entry_count: 100,
        flush_record_count: 200,
        flush_file_size_bytes: 16 << 10,
        key_range_bytes: 64 << 10,
        min_state_run_bytes: 1,
        min_window_size_bytes: u64::MAX,
        ..create_small_config()
    }
}

/// The `KEY_COUNT` serials of a round have each key once, in a scattered order. Later rounds delete a fifth.
fn get_change(serial: u64) -> (String, Option<Bytes>) {
    let is_delete = serial >= KEY_COUNT && serial.is_multiple_of(5);
    (format_key(serial * 7919 % KEY_COUNT), (!is_delete).then(|| create_value(serial, VALUE_BYTES)))
}

fn create_write(serial: u64) -> Write {
    let (key, value) = get_change(serial);
    (TENANT.into(), vec![Mutation::put_or_delete(key, value)])
}

/// Returns the rows after the writes of the serials below `txid`.
fn replay_state(txid: u64) -> BTreeMap<String, Bytes> {
    let changes = BTreeMap::from_iter((0..txid).map(get_change));
    changes.into_iter().filter_map(|(key, value)| Some((key, value?))).collect()
}

async fn create_base(environment: &Environment, config: IndexConfig, writes: &[Write]) -> Fixture {
    let fixture = Fixture::start(environment, config).await;
    fixture.store.commit_writes(writes);
    fixture.wait_until_indexed().await;
    *fixture.indexer.bucket.latency.lock() = LATENCY..LATENCY;
    fixture
}

async fn read_manifest(fixture: &Fixture, shard_index: usize) -> Manifest {
    let name = fixture.store.get_control().shards[shard_index].manifest_name.clone();
    let node =
        fixture.start_node(0, IndexConfig { prefetches_current_state: false, ..create_config() });
    Manifest::read(node.context.get_bucket(), name.as_deref(), None).await.unwrap()
}

async fn wait_for_manifest(fixture: &Fixture, is_expected: impl Fn(&Manifest) -> bool) -> Manifest {
    let mut checked_name = None;
    for _ in 0..6000 {
        let name = fixture.store.get_control().shards[0].manifest_name.clone();
        if std::mem::replace(&mut checked_name, name.clone()) != name
            && let manifest = read_manifest(fixture, 0).await
            && is_expected(&manifest)
        {
            return manifest;
        }
        fixture.store.environment.sleep(Duration::from_millis(10)).await;
    }
    panic!("the expected manifest was not committed within 60 s");
}

/// Commits `writes`, which must cause a base, and stops the indexer after its first ranges.
async fn stop_at_partial_base(fixture: &mut Fixture, writes: &[Write]) -> Manifest {
    fixture.store.commit_writes(writes);
    wait_for_manifest(fixture, |manifest| manifest.get_partial_txid().is_some()).await;
    fixture.indexer.indexers.clear();
    let manifest = read_manifest(fixture, 0).await;
    assert_eq!(manifest.get_partial_txid(), Some(fixture.store.get_head_txid()));
    manifest
}

/// Returns a store with a base at txid 2000 and an overlay at 2400, and the writes that cause the next base.
async fn create_overlay(environment: &Environment, config: IndexConfig) -> (Fixture, Vec<Write>) {
    let mut writes = Vec::from_iter((0..3400).map(create_write));
    let fixture = create_base(environment, config, &writes[..2000]).await;
    fixture.store.commit_writes(&writes[2000..2400]);
    fixture.wait_until_indexed().await;
    (fixture, writes.split_off(2400))
}

/// Returns a store whose partial base at txid 3400 replaces a base at 2000 and an overlay at 2400.
async fn create_partial_base(environment: &Environment) -> (Fixture, Manifest) {
    let (mut fixture, writes) = create_overlay(environment, create_config()).await;
    let manifest = stop_at_partial_base(&mut fixture, &writes).await;
    assert_eq!(manifest.state_runs.len(), 2);
    (fixture, manifest)
}

fn list_state_names(manifest: &Manifest) -> BTreeSet<String> {
    manifest.iterate_state_runs().flat_map(|run| run.iterate_object_names()).cloned().collect()
}

async fn list_stored_names(fixture: &Fixture, suffixes: &[&str]) -> BTreeSet<String> {
    let names = fixture.store.list_names("").await.into_iter();
    names.filter(|name| suffixes.iter().any(|suffix| name.ends_with(suffix))).collect()
}

async fn list_problems(fixture: &Fixture) -> Vec<String> {
    verify_store(&fixture.start_cold_node().context, &|_, _, _| {}).await.unwrap().problems
}

async fn check_reads(node: &Node, txids: &[u64]) {
    for txid in txids {
        let state = replay_state(*txid);
        let keys = Vec::from_iter((0..KEY_COUNT).step_by(7).map(format_key));
        let tenant = Tenant::parse(TENANT).unwrap();
        let staged = get_in_stages(node.get_index(TENANT), tenant, &keys, Txid(*txid)).await;
        for (key, version) in keys.into_iter().zip(staged.unwrap().0) {
            assert_eq!(version.map(|it| it.value).as_ref(), state.get(&key), "{key} at {txid}");
            let value = node.get_value(TENANT, &key, Txid(*txid)).await.unwrap();
            assert_eq!(value.as_ref(), state.get(&key), "{key} at {txid}");
        }
        for (direction, start) in
            [(Direction::Forward, &[][..]), (Direction::Reverse, &[PREFIX_END])]
        {
            let query = RangeQuery { direction, start, ..create_query(TENANT, 50) };
            let page =
                scan_all(node.get_index(TENANT), query, Txid(*txid), "", false).await.unwrap();
            assert_eq!(page.0.len(), state.len(), "{direction:?} at {txid}");
            let rows = page.0.into_iter().map(|item| (item.key, item.value));
            assert!(BTreeMap::from_iter(rows) == state, "{direction:?} at {txid}");
        }
    }
}

#[test]
fn partial_base_answers_at_every_txid_and_is_verified_and_copied() {
    run_on_virtual_time(1, async |environment| {
        let (fixture, manifest) = create_partial_base(&environment).await;
        fixture.store.commit_writes(&Vec::from_iter((3400..3500).map(create_write)));
        let warm_node = fixture.start_node(1 << 30, create_config());
        fixture.advance_time(10).await;
        for node in [&fixture.indexer, &warm_node, &fixture.start_cold_node()] {
            check_reads(node, &[3500, 3400, 3399, 2900, 2400, 2200, 2000, 1000]).await;
        }
        assert_eq!(list_problems(&fixture).await, [""; 0]);
        let destination = Destination::new(&environment);
        assert_eq!(destination.run_backup(fixture.store.objects.clone(), None).await, Ok(3500));
        destination.assert_intact(3500).await;
        for name in list_state_names(&manifest) {
            assert!(destination.get_client().has_object(&name).await.unwrap(), "{name}");
        }
    });
}

#[test]
fn next_indexer_continues_a_partial_base_and_the_collector_deletes_only_its_uncommitted_files() {
    run_on_virtual_time(2, async |environment| {
        let (fixture, partial) = create_partial_base(&environment).await;
        let mut node = fixture.start_node(1 << 30, create_config());
        // The new generation has no indexer while the collector runs.
        node.start_indexers();
        node.indexers.clear();
        let state_suffixes = [".rows", ".state"];
        assert_ne!(list_stored_names(&fixture, &state_suffixes).await, list_state_names(&partial));
        let collector = run_garbage_collector(node.context.clone(), fixture.store.clone());
        let _collector = environment.spawn_task(collector);
        environment.sleep(Duration::from_secs(7 * 3600)).await;
        assert_eq!(list_stored_names(&fixture, &state_suffixes).await, list_state_names(&partial));

        fixture.store.commit_writes(&Vec::from_iter((3400..3500).map(create_write)));
        node.start_indexers();
        fixture.wait_until_indexed().await;
        let manifest = read_manifest(&fixture, 0).await;
        assert_eq!((manifest.get_partial_txid(), manifest.state_runs.len()), (None, 1));
        let names = list_state_names(&manifest);
        let committed_files = partial.iterate_state_runs().next().unwrap().iterate_object_names();
        assert!(BTreeSet::from_iter(committed_files.cloned()).is_subset(&names));
        assert_eq!(list_stored_names(&fixture, &state_suffixes).await, names);
        let sizes = replay_state(3400).into_iter().map(|(key, value)| key.len() + value.len());
        assert_eq!(
            node.get_index(TENANT).find_compacted_size(Tenant::parse(TENANT).unwrap()),
            Some((Txid(3400), sizes.sum::<usize>() as u64))
        );
        check_reads(&node, &[3500, 3400, 2900]).await;
        assert_eq!(list_problems(&fixture).await, [""; 0]);
    });
}

#[test]
fn failed_job_keeps_the_ranges_that_it_has_committed() {
    run_on_virtual_time(3, async |environment| {
        let (fixture, first_manifest) = create_partial_base(&environment).await;
        let mut node = fixture.start_node(0, create_config());
        *node.bucket.latency.lock() = LATENCY..LATENCY;
        node.start_indexers();
        wait_for_manifest(&fixture, |manifest| *manifest != first_manifest).await;
        *node.bucket.read_error.lock() = Some(logkv_storage::BucketError::Refused("403".into()));
        fixture.advance_time(30).await;
        let manifest = read_manifest(&fixture, 0).await;
        assert_eq!(manifest.get_partial_txid(), Some(Txid(3400)));
        assert!(
            list_state_names(&manifest)
                .is_subset(&list_stored_names(&fixture, &[".rows", ".state"]).await)
        );
        *node.bucket.read_error.lock() = None;
        wait_for_manifest(&fixture, |manifest| manifest.get_partial_txid().is_none()).await;
        assert_eq!(list_problems(&fixture).await, [""; 0]);
    });
}

#[test]
fn damaged_part_fails_no_read_and_no_backup_and_is_replaced() {
    for (run_index, rebuilds_index) in [(0, false), (1, false), (2, false), (0, true)] {
        run_on_virtual_time(4, async |environment| {
            let (fixture, manifest) = create_partial_base(&environment).await;
            let run = manifest.iterate_state_runs().nth(run_index).unwrap();
            let name = run.iterate_object_names().next().unwrap().clone();
            fixture.store.objects.delete(std::slice::from_ref(&name)).await.unwrap();
            let problems = list_problems(&fixture).await;
            assert!(problems.len() == 1 && problems[0].contains(&name), "{problems:?}");
            let destination = Destination::new(&environment);
            assert_eq!(destination.run_backup(fixture.store.objects.clone(), None).await, Ok(3400));
            destination.assert_intact(3400).await;
            let mut node = fixture.start_node(1 << 30, create_config());
            if rebuilds_index {
                rebuild_index(&node.context, &*fixture.store, &|_, _, _| {}).await.unwrap();
            }
            check_reads(&node, &[3400]).await;
            node.start_indexers();
            fixture.advance_time(20).await;
            assert_eq!(read_manifest(&fixture, 0).await.get_partial_txid(), None);
            assert_eq!(list_problems(&fixture).await, [""; 0]);
            check_reads(&node, &[3400, 2900]).await;
        });
    }
}

#[test]
fn store_of_format_5_gets_only_whole_bases_and_manifests_of_version_4() {
    run_on_virtual_time(5, async |environment| {
        let (fixture, writes) = create_overlay(&environment, create_config()).await;
        *fixture.store.format_version.lock() = FormatVersion::V5;
        let old_runs = read_manifest(&fixture, 0).await.state_runs;
        fixture.store.commit_writes(&writes);
        let manifest =
            wait_for_manifest(&fixture, |manifest| manifest.state_runs != old_runs).await;
        assert_eq!((manifest.get_partial_txid(), manifest.state_runs.len()), (None, 1));
        for name in list_stored_names(&fixture, &[".manifest"]).await {
            assert_eq!(fixture.store.objects.get(&name, None).await.unwrap()[4], 4, "{name}");
        }
        check_reads(&fixture.indexer, &[3400]).await;
    });
}

#[test]
fn ranges_are_built_in_parallel_and_committed_a_few_times() {
    let measure_base = |key_range_bytes| {
        run_on_virtual_time(6, async |environment| {
            let config = IndexConfig { key_range_bytes, ..create_config() };
            let config = IndexConfig { deletion_delay: Duration::from_secs(3600), ..config };
            let (fixture, writes) = create_overlay(&environment, config).await;
            let old_manifest = read_manifest(&fixture, 0).await;
            fixture.store.commit_writes(&writes);
            wait_for_manifest(&fixture, |manifest| manifest.get_watermark() == Txid(3400)).await;
            let start_instant = environment.get_instant();
            let old_names = list_stored_names(&fixture, &[".manifest"]).await;
            *fixture.indexer.bucket.latency.lock() = 10 * LATENCY..10 * LATENCY;
            let is_replaced = |manifest: &Manifest| {
                manifest.get_partial_txid().is_none()
                    && manifest.state_runs != old_manifest.state_runs
            };
            assert_eq!(wait_for_manifest(&fixture, is_replaced).await.state_runs.len(), 1);
            let commit_count =
                (&list_stored_names(&fixture, &[".manifest"]).await - &old_names).len();
            assert!(commit_count <= 8, "{commit_count} commits with {key_range_bytes}");
            environment.get_instant() - start_instant
        })
    };
    assert!(measure_base(400 << 10) < measure_base(u64::MAX));
    measure_base(1);
}

#[test]
fn base_keeps_the_files_without_changes() {
    run_on_virtual_time(7, async |environment| {
        let create_write =
            |key, serial| create_put(TENANT, format_key(key), create_value(serial, VALUE_BYTES));
        let writes = Vec::from_iter((0..KEY_COUNT).map(|serial| create_write(serial, serial)));
        let retention = Duration::from_secs(30);
        let fixture = Fixture::start_with_retention(&environment, create_config(), retention).await;
        fixture.store.commit_writes(&writes);
        fixture.advance_time(60).await;
        let old_names = list_state_names(&read_manifest(&fixture, 0).await);
        // A tenth of the keys is overwritten, and as many are appended. A base precedes the next image.
        let keys = (800..1000).chain(KEY_COUNT..KEY_COUNT + 200);
        fixture
            .store
            .commit_writes(&Vec::from_iter(keys.map(|key| create_write(key, KEY_COUNT + key))));
        fixture.advance_time(60).await;
        let manifest = read_manifest(&fixture, 0).await;
        let files = manifest.state_runs[0].iterate_files().map(|(_, file)| file);
        let new_bytes: u64 =
            files.filter(|file| !old_names.contains(&file.name)).map(|file| file.size_bytes).sum();
        assert!((LIVE_BYTES / 5..LIVE_BYTES * 2 / 5).contains(&new_bytes), "{new_bytes} bytes");
        assert_eq!(
            list_stored_names(&fixture, &[".rows", ".state"]).await,
            list_state_names(&manifest)
        );
        assert_eq!(list_problems(&fixture).await, [""; 0]);
    });
}

/// Returns three tenants in hash order, and `KEY_COUNT` writes with timers for the second and 300 for each other.
fn create_tenants() -> (Vec<String>, Vec<Write>) {
    let mut names = Vec::from_iter((0..3).map(|index| format!("tenant-{index}")));
    names.sort_by_key(|name| TenantHash::from_name(name.as_bytes()));
    let create_writes = |(index, key_count): (usize, u64)| {
        let name = names[index].clone();
        (0..key_count).map(move |serial| {
            let value = create_value(index as u64 * KEY_COUNT + serial, VALUE_BYTES);
            let ttl_ms = (index == 1).then_some(1 << 30);
            (name.clone(), vec![Mutation { ttl_ms, ..Mutation::put(format_key(serial), value) }])
        })
    };
    let writes = [(0, 300), (1, KEY_COUNT), (2, 300)].into_iter().flat_map(create_writes).collect();
    (names, writes)
}

#[test]
fn deleted_tenant_leaves_every_range_of_a_base_and_of_an_image() {
    for min_state_run_bytes in [1, u64::MAX] {
        run_on_virtual_time(8, async |environment| {
            let (names, writes) = create_tenants();
            let config =
                IndexConfig { min_state_run_bytes, key_range_bytes: 8 << 10, ..create_config() };
            let retention = Duration::from_secs(30);
            let fixture = Fixture::start_with_retention(&environment, config, retention).await;
            fixture.store.commit_writes(&writes);
            fixture.advance_time(60).await;
            let deletion = (names[1].clone(), vec![Mutation::delete(TENANT_DELETION_KEY)]);
            fixture.store.commit_writes(&[deletion]);
            fixture.advance_time(60).await;
            let manifest = read_manifest(&fixture, 0).await;
            assert_eq!(manifest.state_runs.is_empty(), min_state_run_bytes > 1);
            assert!(manifest.open_window.deltas.is_empty());
            assert_eq!(list_problems(&fixture).await, [""; 0]);
            let index = fixture.indexer.get_index(&names[0]);
            let next_name = index.find_next_tenant_name(Some(Tenant::parse(&names[0]).unwrap()));
            assert_eq!(next_name.await.unwrap().as_ref(), Some(&names[2]));
        });
    }
}

#[test]
fn both_halves_of_a_split_complete_the_partial_base_and_then_drop_the_other_half() {
    run_on_virtual_time(9, async |environment| {
        let (names, writes) = create_tenants();
        let retention = Duration::from_secs(3000);
        let mut fixture =
            Fixture::start_with_retention(&environment, create_config(), retention).await;
        fixture.store.commit_writes(&writes);
        fixture.wait_until_indexed().await;
        *fixture.indexer.bucket.latency.lock() = LATENCY..LATENCY;
        stop_at_partial_base(&mut fixture, &writes[200..2200]).await;
        let hash = TenantHash::from_name(names[1].as_bytes());
        let record = ControlRecord::SplitShard(fixture.store.get_control().shards[0].id, hash);
        fixture.store.commit_record(record).unwrap();
        fixture.indexer.open_shards();
        fixture.indexer.start_indexers();
        fixture.advance_time(60).await;
        for shard_index in 0..2 {
            assert_eq!(read_manifest(&fixture, shard_index).await.get_partial_txid(), None);
        }
        assert_eq!(list_problems(&fixture).await, [""; 0]);
        // The upper half stays idle for three snapshot intervals.
        for _ in 0..3 {
            fixture.store.commit_writes(&writes[..1]);
            fixture.advance_time(220).await;
        }
        for (shard_index, shard) in fixture.store.get_control().shards.iter().enumerate() {
            let manifest = read_manifest(&fixture, shard_index).await;
            for (tenants, file) in manifest.iterate_state_runs().flat_map(|run| run.iterate_files())
            {
                let is_own =
                    shard.range.contains(tenants.first) && shard.range.contains(tenants.last);
                assert!(is_own, "{} has tenants outside shard {}", file.name, shard.id);
            }
        }
        assert_eq!(list_problems(&fixture).await, [""; 0]);
    });
}

#[test]
fn replica_follows_partial_bases_without_a_miss_in_a_cache_that_cannot_hold_two_bases() {
    for latency in [Duration::from_millis(20), Duration::from_millis(400)] {
        run_on_virtual_time(10, async |environment| {
            let create_write =
                |serial| create_put(TENANT, get_change(serial).0, create_value(serial, 4000));
            let config = IndexConfig {
                key_range_bytes: 512 << 10,
                flush_record_count: 50,
                ..create_config()
            };
            let writes = Vec::from_iter((0..KEY_COUNT).map(create_write));
            let fixture = create_base(&environment, config.clone(), &writes).await;
            let config = IndexConfig { memory_size_bytes: 500_000, ..config };
            let node = fixture.start_node(KEY_COUNT * 4000 * 2, config);
            fixture.advance_time(5).await;
            *node.bucket.latency.lock() = latency / 4..latency;
            let (miss_count, mut partial_count) = (node.cache.get_statistics().miss_count, 0);
            for end in (KEY_COUNT + 4..2 * KEY_COUNT).step_by(4) {
                fixture.write_range(end - 4..end, create_write).await;
                partial_count += read_manifest(&fixture, 0).await.get_partial_txid().iter().len();
                for serial in (end - KEY_COUNT..end).step_by(197) {
                    let value = node.get_value(TENANT, &get_change(serial).0, Txid(end)).await;
                    assert_eq!(value.unwrap(), Some(create_value(serial, 4000)));
                }
            }
            assert!(partial_count > 0);
            assert_eq!(node.cache.get_statistics().miss_count, miss_count);
        });
    }
}
