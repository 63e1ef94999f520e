//! What state runs cost and save. A node without a cache makes one request for each read of a disk.

use std::time::Duration;

use logkv_index::{Direction, IndexConfig, RangeQuery, verify_store};
use logkv_protocol::v1::Mutation;
use logkv_protocol::{Tenant, Txid};
use logkv_runtime::Environment;
use logkv_storage::CacheConfig;

use crate::destination::Destination;
use crate::fixture::{
    Fixture, TENANT, create_put, create_query, create_small_config, create_value, format_key,
};
use crate::support::node::{Node, create_cache_config};
use crate::support::platform::run_on_virtual_time;
use crate::support::reads::{aggregate_all, get_in_stages};
use crate::support::store::Write;

const KEY_COUNT: u64 = 10_000;
const VALUE_BYTES: usize = 1000;
const LIVE_BYTES: u64 = KEY_COUNT * VALUE_BYTES as u64;

fn create_config() -> IndexConfig {
    IndexConfig {
        flush_record_count: 500,
        min_state_run_bytes: 1,
        min_window_size_bytes: u64::MAX,
        ..create_small_config()
    }
}

/// Every `KEY_COUNT` consecutive serials have each key once, in a scattered order.
fn get_key(serial: u64) -> String {
    format_key(serial * 7919 % KEY_COUNT)
}

fn create_write(serial: u64) -> Write {
    create_put(TENANT, get_key(serial), create_value(serial, VALUE_BYTES))
}

/// Starts a store whose base has the writes of the first `key_count` serials.
async fn create_base(
    environment: &Environment,
    key_count: u64,
    create_write: fn(u64) -> Write,
) -> Fixture {
    let fixture = Fixture::start(environment, create_config()).await;
    fixture.store.commit_writes(&Vec::from_iter((0..key_count).map(create_write)));
    fixture.wait_until_indexed().await;
    assert_eq!(list_names(&fixture, ".state").await.len(), 1);
    fixture
}

async fn list_names(fixture: &Fixture, suffix: &str) -> Vec<String> {
    let names = fixture.store.list_names("index/").await;
    names.into_iter().filter(|name| name.ends_with(suffix)).collect()
}

/// Starts a node whose memory holds the footers and few rows, and loads them.
async fn start_uncached_node(fixture: &Fixture) -> Node {
    let node = fixture.start_node(0, IndexConfig { memory_size_bytes: 250_000, ..create_config() });
    for serial in 0..200 {
        let key = get_key(serial) + "-absent";
        node.get_value(TENANT, &key, fixture.store.get_head_txid()).await.unwrap();
    }
    node.bucket.take_counts();
    node
}

async fn list_problems(fixture: &Fixture) -> Vec<String> {
    verify_store(&fixture.start_cold_node().context, &|_, _, _| {}).await.unwrap().problems
}

#[test]
fn get_takes_one_read_and_short_scan_one_for_each_run() {
    run_on_virtual_time(1, async |environment| {
        let fixture = create_base(&environment, KEY_COUNT, create_write).await;
        fixture.store.commit_writes(&Vec::from_iter((KEY_COUNT..12_000).map(create_write)));
        fixture.wait_until_indexed().await;
        assert_eq!(list_names(&fixture, ".state").await.len(), 2);
        let node = start_uncached_node(&fixture).await;
        for serial in (2000..12_000).step_by(10) {
            let value = node.get_value(TENANT, &get_key(serial), Txid(12_000)).await.unwrap();
            assert_eq!(value, Some(create_value(serial, VALUE_BYTES)));
        }
        let counts = node.bucket.take_counts();
        assert!(counts.get_count <= 1020 && counts.read_bytes <= 1020 * 2800, "{counts:?}");
        for direction in [Direction::Forward, Direction::Reverse] {
            for start in (1..=100).map(|index| format_key(index * 97)) {
                let query =
                    RangeQuery { start: start.as_bytes(), direction, ..create_query(TENANT, 20) };
                let page = node.get_index(TENANT).scan(query, Txid(12_000), "", false).await;
                assert_eq!(page.unwrap().items.len(), 20);
            }
            // A few scans cross the end of a file.
            let counts = node.bucket.take_counts();
            assert!(counts.get_count <= 215 && counts.read_bytes <= 100 * 45_000, "{counts:?}");
        }
    });
}

#[test]
fn history_that_a_merge_has_replaced_leaves_the_disk() {
    run_on_virtual_time(21, async |environment| {
        let fixture = create_base(&environment, KEY_COUNT, create_write).await;
        let node = fixture.start_node(1 << 30, create_config());
        fixture.write_range(KEY_COUNT..4 * KEY_COUNT, create_write).await;
        fixture.wait_until_indexed().await;
        fixture.advance_time(30).await;
        node.cache.evict_objects();
        let size_bytes = node.cache.get_statistics().size_bytes;
        node.cache.discard_deleted_objects().await.unwrap();
        assert_eq!(node.cache.get_statistics().size_bytes, size_bytes);
    });
}

#[test]
fn long_count_avoids_the_values_in_the_base_and_a_short_one_takes_one_read() {
    const ROW_COUNT: u64 = 40_000;
    run_on_virtual_time(1, async |environment| {
        let create_write =
            |serial| create_put(TENANT, format_key(serial), create_value(serial, VALUE_BYTES));
        let fixture = create_base(&environment, ROW_COUNT, create_write).await;
        let (node, query) = (start_uncached_node(&fixture).await, create_query(TENANT, usize::MAX));
        let count_keys = async |prefix: &str| {
            let query = RangeQuery { prefix: prefix.as_bytes(), ..query };
            let total = aggregate_all(node.get_index(TENANT), query, Txid(ROW_COUNT), false).await;
            (total.unwrap().count, node.bucket.take_counts())
        };
        let key = format_key(0);
        let (count, counts) = count_keys(&key[..key.len() - 1]).await;
        assert!(count == 10 && counts.get_count == 1, "{count} keys took {counts:?}");
        let (count, counts) = count_keys("").await;
        assert!(
            count == ROW_COUNT && counts.read_bytes < ROW_COUNT * VALUE_BYTES as u64 / 5,
            "{count} keys took {counts:?}"
        );
    });
}

#[test]
fn staged_gets_take_one_disk_read_each_and_are_abandoned_only_for_invalid_bytes() {
    run_on_virtual_time(9, async |environment| {
        let fixture = create_base(&environment, KEY_COUNT, create_write).await;
        // An overlay, and then a delta.
        for serials in [KEY_COUNT..12_000, 12_000..12_500] {
            fixture.store.commit_writes(&Vec::from_iter(serials.map(create_write)));
            fixture.wait_until_indexed().await;
        }
        assert_eq!(list_names(&fixture, ".state").await.len(), 2);
        let directory = tempfile::TempDir::new().unwrap();
        let config = IndexConfig { memory_size_bytes: 1 << 20, ..create_config() };
        let node =
            Node::start(&fixture.store, create_cache_config(directory.path(), 1 << 30), config);
        let (index, tenant) = (node.get_index(TENANT), Tenant::parse(TENANT).unwrap());
        while !index.is_warm() {
            environment.sleep(Duration::from_millis(100)).await;
        }
        let read_keys = async |first_serial: u64, at: u64| {
            let serials = (first_serial..12_500).step_by(50);
            let keys = Vec::from_iter(serials.clone().map(get_key));
            let disk_read_count = node.cache.get_disk_read_count();
            let (versions, abandoned_count) =
                get_in_stages(index, tenant, &keys, Txid(at)).await.unwrap();
            for (serial, version) in serials.zip(versions) {
                let expected = if serial < at { serial } else { serial - KEY_COUNT };
                assert_eq!(version.unwrap().value, create_value(expected, VALUE_BYTES));
            }
            (node.cache.get_disk_read_count() - disk_read_count, abandoned_count)
        };
        // The first reads load the footers and the delta's blocks.
        read_keys(2500, 12_500).await;
        node.bucket.take_counts();
        for (first_serial, at) in [(2501, 12_500), (2502, 12_250)] {
            let (disk_read_count, abandoned_count) = read_keys(first_serial, at).await;
            assert!((200..=210).contains(&disk_read_count), "{disk_read_count} reads at {at}");
            assert_eq!(abandoned_count, 0);
        }
        assert_eq!(node.bucket.take_counts().get_count, 0);
        let path = directory.path().join("0.data");
        let size_bytes = std::fs::metadata(&path).unwrap().len();
        std::fs::write(path, vec![0; size_bytes as usize]).unwrap();
        assert_eq!(read_keys(2503, 12_500).await.1, 200);
    });
}

#[test]
fn repeated_scan_and_repeated_get_of_a_large_value_are_served_from_memory() {
    run_on_virtual_time(8, async |environment| {
        let create_write = |serial| {
            let length = if serial == 0 { 1 << 20 } else { VALUE_BYTES };
            create_put(TENANT, format_key(serial), create_value(serial, length))
        };
        let fixture = create_base(&environment, KEY_COUNT, create_write).await;
        let (node, start) = (fixture.start_node(0, create_config()), format_key(500));
        let query = RangeQuery { start: start.as_bytes(), ..create_query(TENANT, 20) };
        for expected in [[false, false], [true, false], [true, true]] {
            node.bucket.take_counts();
            node.get_value(TENANT, &format_key(0), Txid(KEY_COUNT)).await.unwrap().unwrap();
            let is_get_cached = node.bucket.take_counts().get_count == 0;
            let page = node.get_index(TENANT).scan(query, Txid(KEY_COUNT), "", false).await;
            assert_eq!(page.unwrap().items[19].value, create_value(519, VALUE_BYTES));
            assert_eq!([is_get_cached, node.bucket.take_counts().get_count == 0], expected);
        }
    });
}

#[test]
fn large_value_is_not_read_for_its_neighbor_or_its_key() {
    run_on_virtual_time(2, async |environment| {
        let create_write = |serial| {
            let length = if serial % 2 == 0 { 1 << 20 } else { 16 };
            create_put(TENANT, format_key(serial), create_value(serial, length))
        };
        let fixture = create_base(&environment, 20, create_write).await;
        let node = fixture.start_node(0, create_config());
        let page = node.get_index(TENANT).scan(create_query(TENANT, 20), Txid(20), "", true).await;
        assert_eq!(page.unwrap().items.len(), 20);
        let value = node.get_value(TENANT, &format_key(3), Txid(20)).await.unwrap();
        assert_eq!(value, Some(create_value(3, 16)));
        let counts = node.bucket.take_counts();
        assert!(counts.read_bytes < 20_000, "{counts:?}");
        let value = node.get_value(TENANT, &format_key(4), Txid(20)).await.unwrap();
        assert_eq!(value, Some(create_value(4, 1 << 20)));
    });
}

#[test]
fn replica_downloads_little_more_than_the_live_data_and_serves_the_recent_past() {
    run_on_virtual_time(3, async |environment| {
        let fixture = create_base(&environment, KEY_COUNT, create_write).await;
        for end in (11_000..=22_000).step_by(1000) {
            fixture.write_range(end - 1000..end, create_write).await;
            fixture.wait_until_indexed().await;
            let node = fixture.start_node(1 << 30, create_config());
            fixture.advance_time(5).await;
            let counts = node.bucket.take_counts();
            assert!(counts.read_bytes <= LIVE_BYTES * 16 / 10, "{counts:?} at txid {end}");
            // These versions have not been replaced since.
            for serial in (end - KEY_COUNT..end - 3000).step_by(100) {
                let value = node.get_value(TENANT, &get_key(serial), Txid(end - 3000)).await;
                assert_eq!(value.unwrap(), Some(create_value(serial, VALUE_BYTES)));
            }
            assert_eq!(node.bucket.take_counts().get_count, 0, "at txid {end}");
        }
    });
}

#[test]
fn bulk_delete_or_smaller_values_free_the_space_of_the_base() {
    for (seed, is_delete) in [(8, true), (9, false)] {
        run_on_virtual_time(seed, async |environment| {
            let create_write =
                |serial| create_put(TENANT, get_key(serial), create_value(serial, 10_000));
            let fixture = create_base(&environment, 1000, create_write).await;
            let remove_value = |serial| {
                let mutation =
                    Mutation::put_or_delete(get_key(serial), (!is_delete).then(|| "0".into()));
                (TENANT.into(), vec![mutation])
            };
            fixture.write_range(0..500, remove_value).await;
            fixture.advance_time(20).await;
            let node = fixture.start_node(1 << 30, create_config());
            fixture.advance_time(5).await;
            let counts = node.bucket.take_counts();
            assert!(counts.read_bytes <= 500 * 10_000 * 11 / 10, "{counts:?}");
        });
    }
}

#[test]
fn state_run_reads_the_values_of_a_large_tenant_sequentially() {
    run_on_virtual_time(10, async |environment| {
        let create_write = |serial| create_put(TENANT, get_key(serial), create_value(serial, 4000));
        let mut fixture = create_base(&environment, KEY_COUNT, create_write).await;
        fixture.indexer.indexers.clear();
        let config = IndexConfig { flush_record_count: KEY_COUNT, ..create_config() };
        let mut node = fixture.start_node(0, config);
        node.start_indexers();
        let base_names = list_names(&fixture, ".state").await;
        fixture.write_range(KEY_COUNT..15_000, create_write).await;
        fixture.advance_time(30).await;
        let names = list_names(&fixture, ".state").await;
        assert!(names.len() == 1 && names != base_names, "{names:?}");
        let counts = node.bucket.take_counts();
        assert!(counts.get_count <= 1000, "{counts:?}");
    });
}

#[test]
fn state_runs_start_when_the_state_no_longer_fits_in_memory() {
    run_on_virtual_time(4, async |environment| {
        let mut fixture = Fixture::start(&environment, create_config()).await;
        fixture.indexer.indexers.clear();
        let directory = tempfile::tempdir().unwrap();
        let cache = CacheConfig {
            memory_capacity_bytes: 2 * LIVE_BYTES,
            ..create_cache_config(directory.path(), 0)
        };
        let mut node = Node::start(&fixture.store, cache, create_config());
        node.start_indexers();
        fixture.write_range(0..KEY_COUNT, create_write).await;
        fixture.wait_until_indexed().await;
        assert_eq!(list_names(&fixture, ".state").await, [""; 0]);
        drop(node);
        fixture.indexer.start_indexers();
        fixture.advance_time(5).await;
        assert_eq!(list_names(&fixture, ".state").await.len(), 1);
    });
}

#[test]
fn damaged_base_is_reported_and_then_replaced_from_the_open_window() {
    run_on_virtual_time(5, async |environment| {
        let mut fixture = create_base(&environment, KEY_COUNT, create_write).await;
        fixture.indexer.indexers.clear();
        let (names, objects) = (list_names(&fixture, ".rows").await, &fixture.store.objects);
        // The first blocks of another file are intact, and at the same offsets.
        let mut bytes = objects.get(&names[0], None).await.unwrap().to_vec();
        bytes[..20_000].copy_from_slice(&objects.get(&names[1], None).await.unwrap()[..20_000]);
        objects.delete(&names[..1]).await.unwrap();
        objects.create(&names[0], bytes.into()).await.unwrap();
        let problems = list_problems(&fixture).await;
        assert!(problems.len() == 1 && problems[0].contains(&names[0]), "{problems:?}");

        let mut node = fixture.start_node(1 << 30, create_config());
        node.start_indexers();
        fixture.write_range(KEY_COUNT..2 * KEY_COUNT, create_write).await;
        fixture.wait_until_indexed().await;
        assert_eq!(list_problems(&fixture).await, [""; 0]);
        assert!(!list_names(&fixture, ".state").await.is_empty());
    });
}

#[test]
fn damaged_state_run_fails_no_read_and_no_backup_and_is_replaced_without_writes() {
    for (suffix, is_corrupt) in
        [(".rows", false), (".rows", true), (".state", false), (".state", true)]
    {
        run_on_virtual_time(11, async |environment| {
            let config = IndexConfig { max_inline_file_count: 0, ..create_config() };
            let mut fixture = Fixture::start(&environment, config.clone()).await;
            fixture.store.commit_writes(&Vec::from_iter((0..1000).map(create_write)));
            fixture.wait_until_indexed().await;
            fixture.indexer.indexers.clear();
            let (names, objects) = (list_names(&fixture, suffix).await, &fixture.store.objects);
            let mut bytes = objects.get(&names[0], None).await.unwrap().to_vec();
            bytes[30] ^= 1;
            objects.delete(&names[..1]).await.unwrap();
            if is_corrupt {
                objects.create(&names[0], bytes.into()).await.unwrap();
            }

            let mut node = fixture.start_node(1 << 30, config);
            for serial in 0..1000 {
                let value = node.get_value(TENANT, &get_key(serial), Txid(1000)).await.unwrap();
                assert_eq!(value, Some(create_value(serial, VALUE_BYTES)));
            }
            let page = node.get_index(TENANT).scan(create_query(TENANT, 20), Txid(1000), "", false);
            assert_eq!(page.await.unwrap().items.len(), 20);
            let destination = Destination::new(&environment);
            assert_eq!(destination.run_backup(objects.clone(), None).await, Ok(1000));
            destination.assert_intact(1000).await;

            assert_eq!(list_problems(&fixture).await.len(), 1);
            node.start_indexers();
            fixture.advance_time(20).await;
            assert_eq!(list_problems(&fixture).await, [""; 0]);
        });
    }
}

#[test]
fn usage_of_a_large_tenant_reads_few_of_its_values() {
    run_on_virtual_time(12, async |environment| {
        let fixture = create_base(&environment, KEY_COUNT, create_write).await;
        let node = start_uncached_node(&fixture).await;
        let summary = node.get_index(TENANT).find_next_tenant(None, Txid(KEY_COUNT)).await;
        assert_eq!(summary.unwrap().unwrap().key_count, KEY_COUNT);
        let counts = node.bucket.take_counts();
        assert!(counts.read_bytes <= LIVE_BYTES / 10, "{counts:?}");
    });
}

#[test]
fn replica_replaces_its_base_in_a_cache_that_cannot_hold_two() {
    run_on_virtual_time(13, async |environment| {
        let fixture = create_base(&environment, KEY_COUNT, create_write).await;
        let config = IndexConfig { memory_size_bytes: 500_000, ..create_config() };
        let node = fixture.start_node(LIVE_BYTES * 18 / 10, config);
        fixture.advance_time(5).await;
        *node.bucket.latency.lock() = Duration::from_millis(100)..Duration::from_millis(400);
        let miss_count = node.cache.get_statistics().miss_count;
        for end in (KEY_COUNT + 20..2 * KEY_COUNT).step_by(20) {
            fixture.write_range(end - 20..end, create_write).await;
            for serial in (end - KEY_COUNT..end).step_by(997) {
                let value = node.get_value(TENANT, &get_key(serial), Txid(end)).await;
                assert_eq!(value.unwrap(), Some(create_value(serial, VALUE_BYTES)));
            }
        }
        assert_eq!(node.cache.get_statistics().miss_count, miss_count);
    });
}

#[test]
fn deleted_value_leaves_the_state_runs_with_its_window() {
    run_on_virtual_time(6, async |environment| {
        let retention = Duration::from_secs(30);
        let fixture = Fixture::start_with_retention(&environment, create_config(), retention).await;
        fixture.write_range(0..1000, create_write).await;
        fixture.advance_time(120).await;
        let count_copies = async || {
            let (value, mut copy_count) = (create_value(7, VALUE_BYTES), 0);
            for name in list_names(&fixture, ".rows").await {
                let bytes = fixture.store.objects.get(&name, None).await.unwrap();
                copy_count += bytes.windows(32).filter(|part| **part == value[100..132]).count();
            }
            copy_count
        };
        assert_eq!(count_copies().await, 1);
        fixture.store.commit_writes(&[(TENANT.into(), vec![Mutation::delete(get_key(7))])]);
        fixture.advance_time(60).await;
        assert_eq!(count_copies().await, 0);
        assert_eq!(list_names(&fixture, ".state").await.len(), 1);
    });
}

#[test]
fn rows_get_the_memory_of_objects_if_the_state_runs_exceed_it() {
    const MEMORY_BYTES: u64 = 6 << 20;
    run_on_virtual_time(7, async |environment| {
        let fixture = create_base(&environment, KEY_COUNT, create_write).await;
        let directory = tempfile::tempdir().unwrap();
        let cache = CacheConfig {
            memory_capacity_bytes: MEMORY_BYTES,
            ..create_cache_config(directory.path(), 0)
        };
        let config = IndexConfig { memory_size_bytes: MEMORY_BYTES, ..create_config() };
        let node = Node::start(&fixture.store, cache, config);
        fixture.advance_time(1).await;
        // These rows exceed all of the index's own memory.
        for _ in 0..2 {
            node.bucket.take_counts();
            for serial in 0..6500 {
                node.get_value(TENANT, &get_key(serial), Txid(KEY_COUNT)).await.unwrap().unwrap();
            }
        }
        let counts = node.bucket.take_counts();
        assert!(counts.get_count < 650, "{counts:?}");
        let size_bytes =
            node.context.get_memory_size() + node.cache.get_statistics().memory_size_bytes;
        assert!(size_bytes <= 2 * MEMORY_BYTES, "size_bytes is {size_bytes}");
    });
}

#[test]
fn lag_of_state_runs_is_committed_and_ends_without_further_writes() {
    for replaces_indexer in [false, true] {
        run_on_virtual_time(14, async |environment| {
            let mut fixture = create_base(&environment, KEY_COUNT, create_write).await;
            fixture.indexer.indexers.clear();
            let mut node =
                fixture.start_node(0, IndexConfig { flush_size_bytes: 1 << 20, ..create_config() });
            node.start_indexers();
            fixture.advance_time(1).await;
            *node.bucket.large_read_delay.lock() = Duration::from_secs(60);
            let store = fixture.store.clone();
            let get_lag = || store.get_control().shards[0].summary.state_lag_percent;
            for (serials, expected) in [(10_000..11_000, 5..15), (11_000..23_000, 135..150)] {
                store.commit_writes(&Vec::from_iter(serials.map(create_write)));
                fixture.advance_time(2).await;
                // The node's lag includes a flush once its replica reads it, so the next commit has that.
                store.commit_writes(&Vec::from_iter((0..500).map(create_write)));
                fixture.advance_time(2).await;
                assert!(expected.contains(&get_lag()), "{}% is outside {expected:?}", get_lag());
            }
            if replaces_indexer {
                // The same deltas are a small lag for this node, whose state run does not end either.
                node.indexers.clear();
                node = fixture.start_node(0, create_config());
                *node.bucket.large_read_delay.lock() = Duration::from_secs(60);
                node.start_indexers();
                fixture.advance_time(2).await;
            } else {
                *node.bucket.large_read_delay.lock() = Duration::ZERO;
                fixture.advance_time(120).await;
            }
            assert!(get_lag() < 5, "the lag is {}%", get_lag());
        });
    }
}

#[test]
fn keys_of_tenants_that_another_replica_serves_leave_their_memory_to_rows() {
    run_on_virtual_time(15, async |environment| {
        // Both have half of the rows, and they are at opposite ends of the shard.
        let mut tenants = Vec::from_iter((0..20).map(|index| format!("tenant-{index}")));
        tenants.sort_by_key(|name| create_query(name, 1).tenant.hash);
        let get_tenant = |serial: u64| &*tenants[serial as usize % 2 * 19];
        let create_write = |serial| {
            create_put(get_tenant(serial), get_key(serial), create_value(serial, VALUE_BYTES))
        };
        let fixture = Fixture::start(&environment, create_config()).await;
        fixture.store.commit_writes(&Vec::from_iter((0..KEY_COUNT).map(create_write)));
        fixture.wait_until_indexed().await;
        fixture.write_range(KEY_COUNT..11_000, create_write).await;
        fixture.wait_until_indexed().await;
        let directory = tempfile::tempdir().unwrap();
        let cache = CacheConfig {
            memory_capacity_bytes: 500_000,
            ..create_cache_config(directory.path(), 1 << 30)
        };
        let node = Node::start(
            &fixture.store,
            cache,
            IndexConfig { memory_size_bytes: 500_000, ..create_config() },
        );
        fixture.advance_time(5).await;
        let whole_bytes = node.cache.get_statistics().memory_size_bytes;
        let read_rows = async |first_serial| {
            for serial in (first_serial..11_000).step_by(2) {
                let value =
                    node.get_value(get_tenant(serial), &get_key(serial), Txid(11_000)).await;
                assert_eq!(value.unwrap(), Some(create_value(serial, VALUE_BYTES)));
            }
        };
        read_rows(1000).await;
        read_rows(1000).await;
        fixture.write_range(11_000..11_001, create_write).await;
        fixture.wait_until_indexed().await;
        let percent = 100 * node.cache.get_statistics().memory_size_bytes / whole_bytes;
        assert!((45..70).contains(&percent), "{percent}% of the key files are in memory");
        node.bucket.take_counts();
        read_rows(1000).await;
        read_rows(1001).await;
        assert_eq!(node.bucket.take_counts().get_count, 0);
    });
}

#[test]
fn state_run_without_its_description_or_with_a_damaged_version_is_reported_and_replaced() {
    // With another checksum too, the object cannot be told from a newer release's.
    for (suffix, magic, max_inline_file_count, has_other_checksum) in [
        (".state", None, 64, false),
        (".state", Some(b"LKSS"), 64, false),
        (".state", Some(b"LKSS"), 64, true),
        (".state", Some(b"LKSN"), 0, false),
        (".state", Some(b"LKSN"), 0, true),
        (".rows", Some(b"LKSF"), 64, false),
        (".rows", Some(b"LKSF"), 64, true),
    ] {
        run_on_virtual_time(16, async |environment| {
            let config = IndexConfig { max_inline_file_count, ..create_config() };
            let mut fixture = Fixture::start(&environment, config.clone()).await;
            fixture.store.commit_writes(&Vec::from_iter((0..1000).map(create_write)));
            fixture.wait_until_indexed().await;
            fixture.indexer.indexers.clear();
            let (names, objects) = (list_names(&fixture, suffix).await, &fixture.store.objects);
            let mut bytes = objects.get(&names[0], None).await.unwrap().to_vec();
            objects.delete(&names[..1]).await.unwrap();
            if let Some(magic) = magic {
                let version_offset = memchr::memmem::rfind(&bytes, magic).unwrap() + magic.len();
                bytes[version_offset] ^= 64;
                bytes[version_offset + 8] ^= u8::from(has_other_checksum);
                objects.create(&names[0], bytes.into()).await.unwrap();
            }
            let problems = list_problems(&fixture).await;
            assert!(problems.len() == 1 && problems[0].contains(&names[0]), "{problems:?}");
            let mut node = fixture.start_node(1 << 30, config);
            for serial in 0..1000 {
                let value = node.get_value(TENANT, &get_key(serial), Txid(1000)).await.unwrap();
                assert_eq!(value, Some(create_value(serial, VALUE_BYTES)));
            }
            let destination = Destination::new(&environment);
            assert_eq!(destination.run_backup(objects.clone(), None).await, Ok(1000));
            destination.assert_intact(1000).await;
            node.start_indexers();
            fixture.advance_time(20).await;
            assert_eq!(list_problems(&fixture).await, [""; 0]);
        });
    }
}

#[test]
fn deltas_that_are_too_small_for_a_state_run_are_no_lag() {
    run_on_virtual_time(17, async |environment| {
        let mut fixture = create_base(&environment, 1000, create_write).await;
        fixture.indexer.indexers.clear();
        // The node's lag is then that of one of hundreds of such shards.
        let config = IndexConfig {
            flush_size_bytes: 100_000,
            min_state_run_bytes: 4 << 20,
            ..create_config()
        };
        let mut node = fixture.start_node(1 << 30, config);
        node.start_indexers();
        fixture.write_range(1000..4000, create_write).await;
        fixture.wait_until_indexed().await;
        assert_eq!(fixture.store.get_control().shards[0].summary.state_lag_percent, 0);
    });
}
