//! The requests that reads of closed windows take.

use logkv_index::IndexConfig;
use logkv_protocol::Txid;
use logkv_protocol::v1::Mutation;
use logkv_runtime::Environment;
use logkv_storage::charge_tenant;

use crate::fixture::{
    Fixture, TENANT, create_put, create_query, create_small_config, create_value, format_key,
};
use crate::support::platform::run_on_virtual_time;

const VALUE_BYTES: usize = 500;

/// Txid N + 1 writes key N up to 2,000, and from then on overwrites the even keys in turn. Key 1 is deleted
/// in the middle. Several windows close after that.
async fn create_history(environment: &Environment) -> Fixture {
    let fixture = Fixture::start(environment, create_small_config()).await;
    let create_write = |serial| {
        let key = format_key(if serial < 2000 { serial } else { serial * 2 % 2000 });
        create_put(TENANT, key, create_value(serial, VALUE_BYTES))
    };
    fixture.write_range(0..10_000, create_write).await;
    fixture.store.commit_writes(&[(TENANT.into(), vec![Mutation::delete(format_key(1))])]);
    fixture.write_range(10_001..60_000, create_write).await;
    fixture.wait_until_indexed().await;
    fixture
}

#[test]
fn current_image_answers_only_for_keys_that_have_not_changed_since() {
    run_on_virtual_time(1, async |environment| {
        let fixture = create_history(&environment).await;
        let node = fixture.start_node(1 << 30, create_small_config());
        fixture.advance_time(5).await;
        node.bucket.take_counts();
        let assert_value = async |serial, at, expected: Option<u64>| {
            let value = node.get_value(TENANT, &format_key(serial), Txid(at)).await.unwrap();
            assert_eq!(
                value,
                expected.map(|seed| create_value(seed, VALUE_BYTES)),
                "{serial} at {at}"
            );
        };
        for serial in (3..2000).step_by(2) {
            assert_value(serial, 3000, Some(serial)).await;
        }
        assert_eq!(node.bucket.take_counts().get_count, 0);
        // The second round reads the past rows.
        for _ in 0..2 {
            assert_value(1, 3000, Some(1)).await;
            assert_value(1, 10_001, None).await;
            assert_value(1, 10_000, Some(1)).await;
            assert_value(999, 999, None).await;
            assert_value(999, 1000, Some(999)).await;
            assert_value(10, 2005, Some(10)).await;
            assert_value(10, 2006, Some(2005)).await;
        }
    });
}

#[test]
fn scan_takes_unchanged_values_from_the_current_state() {
    run_on_virtual_time(4, async |environment| {
        let fixture = create_history(&environment).await;
        let node = fixture.start_node(1 << 30, create_small_config());
        fixture.advance_time(5).await;
        let scan_keys = async |keys_only| {
            let scan =
                node.get_index(TENANT).scan(create_query(TENANT, 20), Txid(3000), "", keys_only);
            scan.await.unwrap().items
        };
        scan_keys(true).await;
        node.bucket.take_counts();
        for (serial, item) in (0..).zip(scan_keys(false).await) {
            let seed = if serial % 2 == 0 { 2000 + serial / 2 } else { serial };
            assert_eq!(item.value, create_value(seed, VALUE_BYTES), "key {serial}");
        }
        // The even keys' transactions are adjacent. The odd keys' are not, and key 1 has been deleted since.
        let counts = node.bucket.take_counts();
        assert!(counts.get_count == 2 && counts.read_bytes < 14 * VALUE_BYTES as u64, "{counts:?}");
    });
}

#[test]
fn frequent_reads_load_closed_windows_which_leave_the_disk_when_they_expire() {
    run_on_virtual_time(5, async |environment| {
        let fixture = create_history(&environment).await;
        let config = IndexConfig { memory_size_bytes: 1 << 20, ..create_small_config() };
        let node = fixture.start_node(1 << 30, config);
        fixture.advance_time(25).await;
        let state_bytes = node.cache.get_statistics().size_bytes;
        node.bucket.take_counts();
        for index in 0..4000 {
            let (serial, at) = (index * 614 % 2000, 11_000 + index * 7 % 30 * 1000);
            let key = format_key(serial);
            let value = charge_tenant(0, node.get_value(TENANT, &key, Txid(at))).await.unwrap();
            let seed = at - 1000 + serial / 2;
            // The deletion has taken the txid of serial 10,000.
            let seed = if seed == 10_000 { 9000 } else { seed };
            assert_eq!(value, Some(create_value(seed, VALUE_BYTES)), "{serial} at {at}");
        }
        let counts = node.bucket.take_counts();
        assert!(counts.get_count <= 200, "{counts:?}");
        assert!(node.cache.get_statistics().size_bytes > state_bytes + (10 << 20));
        fixture.store.advance_floor_to(fixture.store.get_time());
        fixture.advance_time(60).await;
        node.cache.discard_deleted_objects().await.unwrap();
        assert!(node.cache.get_statistics().size_bytes <= state_bytes);
    });
}

#[test]
fn reads_of_the_last_seconds_load_no_piece_of_history() {
    run_on_virtual_time(6, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        let create_write = |serial| {
            create_put(TENANT, format_key(serial % 2000), create_value(serial, VALUE_BYTES))
        };
        fixture.write_range(0..40_000, create_write).await;
        fixture.wait_until_indexed().await;
        let node = fixture.start_node(1 << 30, create_small_config());
        for (at, is_old) in [(4000, false), (6000, true)] {
            fixture.advance_time(12).await;
            let query = create_query(TENANT, 2000);
            node.get_index(TENANT).scan(query, Txid(at), "", true).await.unwrap();
            node.bucket.take_counts();
            for serial in (0..2000).step_by(40) {
                let key = format_key(serial);
                let value = charge_tenant(0, node.get_value(TENANT, &key, Txid(at))).await;
                assert_eq!(value.unwrap(), Some(create_value(at - 2000 + serial, VALUE_BYTES)));
            }
            let counts = node.bucket.take_counts();
            assert_eq!(counts.read_bytes as usize > 50 * VALUE_BYTES, is_old, "{counts:?}");
        }
    });
}

#[test]
fn scan_of_uncached_history_reads_across_the_gaps_between_its_values() {
    run_on_virtual_time(7, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        // Neighboring keys are written 100 transactions apart.
        let get_serial = |key_index: u64| key_index % 20 * 100 + key_index / 20;
        let create_write = |serial: u64| {
            let key = format_key(serial % 100 * 20 + serial % 2000 / 100);
            create_put(TENANT, key, create_value(serial, VALUE_BYTES))
        };
        fixture.write_range(0..40_000, create_write).await;
        fixture.wait_until_indexed().await;
        let node = fixture.start_node(0, create_small_config());
        let scan_keys = async |keys_only| {
            let scan =
                node.get_index(TENANT).scan(create_query(TENANT, 20), Txid(4000), "", keys_only);
            charge_tenant(0, scan).await.unwrap().items
        };
        scan_keys(true).await;
        node.bucket.take_counts();
        let values = Vec::from_iter(scan_keys(false).await.into_iter().map(|item| item.value));
        let expected = (0..20).map(|index| create_value(2000 + get_serial(index), VALUE_BYTES));
        assert_eq!(values, Vec::from_iter(expected));
        let counts = node.bucket.take_counts();
        assert!(counts.get_count <= 6 && counts.read_bytes < 2 << 20, "{counts:?}");
    });
}

#[test]
fn readers_of_a_few_snapshots_share_rows_and_fetch_only_their_values() {
    run_on_virtual_time(2, async |environment| {
        let fixture = create_history(&environment).await;
        let node = fixture.start_node(0, create_small_config());
        let read_snapshots = async |first_serial: u64| {
            for at in [3000, 4000, 5000] {
                for serial in (first_serial..2000).step_by(20) {
                    let value = node.get_value(TENANT, &format_key(serial), Txid(at)).await;
                    assert_eq!(
                        value.unwrap().unwrap(),
                        create_value(at - 1000 + serial / 2, VALUE_BYTES)
                    );
                }
                let scan =
                    node.get_index(TENANT).scan(create_query(TENANT, 20), Txid(at), "", false);
                assert_eq!(scan.await.unwrap().items[4].value, create_value(at - 998, VALUE_BYTES));
            }
            node.bucket.take_counts().read_bytes as usize
        };
        assert!(read_snapshots(0).await > 300 * VALUE_BYTES);
        assert_eq!(read_snapshots(0).await, 0);
        // The blocks of keys are in memory now.
        assert_eq!(read_snapshots(22).await, 3 * 99 * VALUE_BYTES);
    });
}

#[test]
fn first_miss_of_a_past_value_fetches_no_block_although_the_disk_has_space() {
    run_on_virtual_time(3, async |environment| {
        let fixture = create_history(&environment).await;
        let node = fixture.start_node(1 << 30, create_small_config());
        fixture.advance_time(5).await;
        node.get_index(TENANT)
            .scan(create_query(TENANT, 2000), Txid(3000), "", true)
            .await
            .unwrap();
        node.bucket.take_counts();
        for serial in (0..2000).step_by(200) {
            let value = node.get_value(TENANT, &format_key(serial), Txid(3000)).await;
            assert_eq!(value.unwrap(), Some(create_value(2000 + serial / 2, VALUE_BYTES)));
        }
        assert_eq!(node.bucket.take_counts().read_bytes as usize, 10 * VALUE_BYTES);
    });
}
