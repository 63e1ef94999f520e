//! Costs that must not grow with the keys or the history, and what must stay cached.

use std::time::Duration;

use futures::future::join_all;
use logkv_index::IndexConfig;
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::v1::Mutation;
use logkv_protocol::{KeySelector, Tenant, TenantHash, Txid};

use crate::fixture::{Fixture, TENANT, create_put, create_small_config, create_value, format_key};
use crate::support::node::Node;
use crate::support::platform::run_on_virtual_time;
use crate::support::store::Write;

fn overwrite_key(serial: u64) -> Write {
    create_put(TENANT, format_key(serial * 7919 % 4000), create_value(serial, 500))
}

async fn read_current_keys(node: &Node, step: usize) {
    for serial in (0..4000).step_by(step) {
        let value = node.get_value(TENANT, &format_key(serial), node.store.get_head_txid()).await;
        assert!(value.unwrap().is_some());
    }
}

#[test]
fn manifest_stays_small_after_a_thousand_windows() {
    run_on_virtual_time(1, async |environment| {
        let config = IndexConfig {
            flush_record_count: 1,
            min_window_size_bytes: 1,
            window_list_length: 8,
            min_snapshot_interval: Duration::ZERO,
            ..IndexConfig::default()
        };
        let fixture =
            Fixture::start_with_retention(&environment, config, Duration::from_secs(2000)).await;
        for txid in 1..=4000 {
            fixture.store.commit_writes(&[create_put(TENANT, "key", txid.to_string())]);
            environment.sleep(Duration::from_millis(200)).await;
        }
        fixture.wait_until_indexed().await;
        let names = fixture.store.list_names("index/").await;
        let window_count = names.iter().filter(|name| name.ends_with(".window")).count();
        assert!(window_count >= 1000, "{window_count} windows");
        let name = fixture.store.get_control().shards[0].manifest_name.clone().unwrap();
        let size_bytes = fixture.store.objects.head(&name).await.unwrap().size_bytes;
        assert!(size_bytes < 4096, "{size_bytes} bytes");
        let node = fixture.start_cold_node();
        for txid in (1..=4000).step_by(37) {
            assert_eq!(
                node.get_value(TENANT, "key", Txid(txid)).await.unwrap().unwrap(),
                txid.to_string()
            );
        }
        fixture.advance_time(2200).await;
        assert_eq!(fixture.store.list_names("index/").await.len(), 1, "only the manifest remains");
        assert_eq!(node.get_value(TENANT, "key", Txid(4000)).await.unwrap().unwrap(), "4000");
    });
}

#[test]
fn manifest_names_a_run_with_many_files_instead_of_listing_them() {
    run_on_virtual_time(2, async |environment| {
        let config = IndexConfig {
            key_file_entry_count: 100,
            flush_record_count: 500,
            max_inline_file_count: 8,
            ..create_small_config()
        };
        let fixture = Fixture::start(&environment, config).await;
        fixture
            .write_range(0..32_000, |serial| create_put(TENANT, format_key(serial), "value"))
            .await;
        fixture.wait_until_indexed().await;
        let name = fixture.store.get_control().shards[0].manifest_name.clone().unwrap();
        let size_bytes = fixture.store.objects.head(&name).await.unwrap().size_bytes;
        assert!(
            fixture.store.list_names("index/").await.len() > 320 && size_bytes < 4096,
            "{size_bytes} bytes"
        );
        let node = fixture.start_cold_node();
        assert!(node.get_value(TENANT, &format_key(5), Txid(32_000)).await.unwrap().is_some());
    });
}

#[test]
fn memory_stays_within_its_setting_and_usage_is_estimated() {
    run_on_virtual_time(3, async |environment| {
        let fixture = Fixture::start(
            &environment,
            IndexConfig { memory_size_bytes: 1 << 20, ..create_small_config() },
        )
        .await;
        fixture
            .write_range(0..100_000, |serial| {
                create_put(TENANT, format_key(serial % 80_000), create_value(serial, 20))
            })
            .await;
        fixture
            .write_range(0..20_000, |serial| {
                (TENANT.into(), vec![Mutation::delete(format_key(serial * 4))])
            })
            .await;
        fixture.store.commit_writes(&[create_put("other", "key", "value")]);
        let (node, head) = (&fixture.indexer, fixture.store.get_head_txid());
        for is_indexed in [false, true] {
            if is_indexed {
                fixture.wait_until_indexed().await;
            }
            let first = node.get_index(TENANT).find_next_tenant(None, head).await.unwrap().unwrap();
            let previous = logkv_protocol::Tenant::parse(&first.tenant).ok();
            let second =
                node.get_index(TENANT).find_next_tenant(previous, head).await.unwrap().unwrap();
            let summary = if first.tenant == TENANT { first } else { second };
            assert!(summary.key_count.abs_diff(60_000) < 9000, "{summary:?}");
            assert_eq!(
                ((summary.size_bytes as f64 / summary.key_count as f64).round(), summary.last_txid),
                (32.0, 120_000)
            );
        }
        for serial in 0..80_000 {
            assert_eq!(
                node.get_value(TENANT, &format_key(serial), head).await.unwrap().is_some(),
                serial % 4 != 0
            );
        }
        assert!((1 << 19..=1 << 20).contains(&node.context.get_memory_size()));
    });
}

#[test]
fn warm_replica_never_waits_for_the_bucket_across_compactions() {
    run_on_virtual_time(4, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        // Without memory caches, every read needs its files.
        let replica = fixture
            .start_node(1 << 30, IndexConfig { memory_size_bytes: 0, ..create_small_config() });
        // An image's download outlasts the time for which a manifest switch may wait.
        *replica.bucket.latency.lock() = Duration::from_millis(500)..Duration::from_millis(501);
        *replica.bucket.snapshot_delay.lock() = Duration::from_secs(4);
        fixture.write_range(0..4000, overwrite_key).await;
        for first in (4000..60_000).step_by(500) {
            // The odd keys are never written again, so their reads need the image.
            fixture.write_range(first..first + 500, |serial| overwrite_key(serial * 2)).await;
            environment.sleep(Duration::from_millis(400)).await;
            read_current_keys(&replica, 97).await;
        }
        assert!(fixture.store.get_control().shards[0].snapshots.len() > 3);
        assert_eq!(replica.cache.get_statistics().miss_count, 0);
    });
}

#[test]
fn replay_and_old_reads_do_not_evict_the_current_state() {
    run_on_virtual_time(5, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        fixture.write_range(0..100_000, overwrite_key).await;
        fixture.wait_until_indexed().await;
        let replica = fixture
            .start_node(14 << 20, IndexConfig { memory_size_bytes: 0, ..create_small_config() });
        fixture.advance_time(5).await;
        assert_eq!(
            replica
                .replay_history(TENANT, KeySelector::Prefix(String::new()), Txid::ZERO)
                .await
                .unwrap()
                .len(),
            100_000
        );
        // The second miss of a value stores its block.
        for txid in (4000..100_000).step_by(50).flat_map(|txid| [txid; 2]) {
            assert!(
                replica
                    .get_value(TENANT, &format_key(txid * 31 % 4000), Txid(txid))
                    .await
                    .unwrap()
                    .is_some()
            );
        }
        assert!(replica.bucket.take_counts().read_bytes > 5 * (14 << 20));
        read_current_keys(&replica, 7).await;
        assert_eq!(replica.bucket.take_counts().get_count, 0);
    });
}

#[test]
fn image_without_any_cache_reads_its_key_files_concurrently() {
    run_on_virtual_time(7, async |environment| {
        let config = IndexConfig { key_file_entry_count: 50, ..create_small_config() };
        let mut fixture =
            Fixture::start_with_retention(&environment, config.clone(), Duration::from_secs(30))
                .await;
        fixture.write_range(0..20_000, |serial| create_put(TENANT, format_key(serial), "1")).await;
        fixture.advance_time(120).await;
        fixture.indexer.indexers.clear();
        let mut node = fixture.start_node(0, IndexConfig { memory_size_bytes: 0, ..config });
        *node.bucket.latency.lock() = Duration::from_millis(500)..Duration::from_millis(501);
        node.start_indexers();
        fixture.store.commit_writes(&[create_put(TENANT, "key", "2")]);
        // The image is due within 40 s. Its 400 footers and 400 blocks would take 400 s in sequence.
        fixture.advance_time(120).await;
        let coverage = fixture.store.get_control().shards[0].snapshots.last().cloned().unwrap();
        assert_eq!(coverage.snapshot.unwrap().txid, fixture.store.get_head_txid());
    });
}

#[test]
fn replica_whose_prefetch_takes_minutes_serves_reads_meanwhile() {
    run_on_virtual_time(8, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        fixture.write_range(0..4000, overwrite_key).await;
        fixture.wait_until_indexed().await;
        let replica = fixture.start_node(1 << 30, create_small_config());
        *replica.bucket.latency.lock() = Duration::from_millis(50)..Duration::from_millis(51);
        *replica.bucket.large_read_delay.lock() = Duration::from_secs(600);
        environment.sleep(AVAILABILITY_TIMEOUT + Duration::from_secs(1)).await;
        let reads = (0..4000).step_by(10).map(async |serial| {
            let key = format_key(serial);
            replica.get_value(TENANT, &key, Txid(4000)).await.unwrap().unwrap()
        });
        environment.timeout(Duration::from_secs(3), join_all(reads)).await.unwrap();
        assert!(!replica.get_index(TENANT).is_warm());
    });
}

#[test]
fn replica_whose_prefetch_fails_is_warm_only_after_it_succeeds() {
    run_on_virtual_time(8, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        fixture.write_range(0..4000, overwrite_key).await;
        fixture.wait_until_indexed().await;
        let replica = fixture.start_node(1 << 30, create_small_config());
        for (delay_s, expected) in [(3600, false), (0, true)] {
            *replica.bucket.index_delay.lock() = (Duration::from_secs(delay_s), false);
            *replica.bucket.snapshot_delay.lock() = Duration::from_secs(delay_s);
            environment.sleep(Duration::from_secs(900)).await;
            assert_eq!(replica.get_index(TENANT).is_warm(), expected);
        }
    });
}

#[test]
fn replica_prefetches_nothing_until_it_is_assigned() {
    run_on_virtual_time(8, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        fixture.write_range(0..4000, overwrite_key).await;
        fixture.wait_until_indexed().await;
        let replica = fixture.start_node(1 << 30, create_small_config());
        let index = replica.get_index(TENANT);
        for is_assigned in [false, true] {
            index.set_assigned(is_assigned);
            environment.sleep(Duration::from_secs(60)).await;
            let has_files = index.measure_load_progress().cached_bytes > 0;
            assert_eq!((index.is_warm(), has_files), (is_assigned, is_assigned));
        }
    });
}

#[test]
fn footers_that_need_half_of_the_memory_stay_cached() {
    run_on_virtual_time(9, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        fixture.write_range(0..100_000, |serial| create_put(TENANT, format_key(serial), "1")).await;
        fixture.wait_until_indexed().await;
        let config = IndexConfig { memory_size_bytes: 450_000, ..create_small_config() };
        let replica = fixture.start_node(0, config);
        for _ in 0..2 {
            replica.bucket.take_counts();
            for serial in 0..1000 {
                let absent_key = format_key(serial * 7919 % 100_000) + "x";
                let value = replica.get_value(TENANT, &absent_key, Txid(100_000)).await;
                assert_eq!(value.unwrap(), None);
            }
        }
        // The filters' false positives.
        let get_count = replica.bucket.take_counts().get_count;
        assert!(get_count < 100, "get_count is {get_count}");
    });
}

#[test]
fn split_point_divides_the_tenants_but_never_isolates_a_small_part() {
    for tenant_count in [1, 40] {
        run_on_virtual_time(6, async |environment| {
            let config = IndexConfig {
                file_size_bytes: 64 << 10,
                min_window_size_bytes: 1,
                ..create_small_config()
            };
            let fixture = Fixture::start(&environment, config).await;
            let get_name = |serial: u64| format!("tenant-{}", serial % tenant_count);
            fixture
                .write_range(0..2000, |serial| {
                    create_put(&get_name(serial), format_key(serial), create_value(serial, 1000))
                })
                .await;
            fixture.wait_until_indexed().await;
            let count_lower = |hash| {
                (0..tenant_count)
                    .filter(|serial| TenantHash::from_name(get_name(*serial).as_bytes()) < hash)
                    .count()
            };
            let lower_count =
                fixture.store.get_control().shards[0].summary.median_hash.map(count_lower);
            assert_eq!(
                lower_count.map(|count| count.abs_diff(20) <= 2),
                (tenant_count > 1).then_some(true)
            );
        });
    }
}

#[test]
fn split_point_may_be_inside_a_file() {
    let mut names = ["a", "b"];
    names.sort_by_key(|name| TenantHash::from_name(name.as_bytes()));
    for lower_count in [1, 28, 50, 77] {
        run_on_virtual_time(7, async |environment| {
            let config = IndexConfig { min_window_size_bytes: 1, ..create_small_config() };
            let fixture = Fixture::start(&environment, config).await;
            let create_write = |serial| {
                let tenant = names[usize::from(serial >= lower_count)];
                create_put(tenant, format_key(serial), create_value(serial, 1000))
            };
            fixture.write_range(0..78, create_write).await;
            fixture.wait_until_indexed().await;
            let expected =
                (8..70).contains(&lower_count).then(|| TenantHash::from_name(names[1].as_bytes()));
            assert_eq!(fixture.store.get_control().shards[0].summary.median_hash, expected);
        });
    }
}

fn create_delete(serial: u64) -> Write {
    (TENANT.into(), vec![Mutation::delete(format_key(serial))])
}

#[test]
fn growth_is_measured_without_reading_values() {
    const VALUE_BYTES: usize = 100_000;
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, IndexConfig::default()).await;
        let create_write =
            |serial| create_put(TENANT, format_key(serial), create_value(serial, VALUE_BYTES));
        fixture.write_range(0..50, create_write).await;
        fixture.write_range(0..40, create_delete).await;
        fixture.wait_until_indexed().await;
        let config = IndexConfig { prefetches_current_state: false, ..fixture.config.clone() };
        let node = fixture.start_node(0, config);
        fixture.advance_time(1).await;
        node.bucket.take_counts();
        let (index, tenant) = (node.get_index(TENANT), Tenant::parse(TENANT).unwrap());
        let (row_bytes, end) = ((format_key(0).len() + VALUE_BYTES) as i64, format_key(10));
        for (end, deleted_count) in [(None, 40), (Some(end.as_bytes()), 10)] {
            let page = index.measure_page_growth(tenant, (&[], end), [Txid(50), Txid(90)]).await;
            assert_eq!(page.unwrap(), (-deleted_count * row_bytes, None));
        }
        let counts = node.bucket.take_counts();
        assert!((counts.read_bytes as usize) < VALUE_BYTES, "{counts:?}");
    });
}

#[test]
fn deleted_keys_do_not_make_the_listing_of_a_small_tenant_an_estimate() {
    run_on_virtual_time(2, async |environment| {
        let fixture = Fixture::start(&environment, IndexConfig::default()).await;
        fixture.write_range(0..20_200, |serial| create_put(TENANT, format_key(serial), "v")).await;
        fixture.write_range(0..20_000, create_delete).await;
        let head = fixture.store.get_head_txid();
        let summary = fixture.indexer.get_index(TENANT).find_next_tenant(None, head).await;
        let summary = summary.unwrap().unwrap();
        let size_bytes = 200 * (format_key(0).len() as u64 + 1);
        assert_eq!((summary.key_count, summary.size_bytes), (200, size_bytes));
    });
}
