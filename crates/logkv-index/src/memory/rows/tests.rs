use bytes::Bytes;
use logkv_protocol::Tenant;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

fn create_cache(capacity_bytes: u64) -> RowCache {
    let cache = RowCache::new(capacity_bytes);
    cache.set_capacity(capacity_bytes);
    cache
}

/// Returns whether the read of the key with `index` misses.
fn read_row(cache: &RowCache, index: u32, value_size_bytes: usize) -> bool {
    static VALUE: [u8; 1 << 20] = [0; _];
    let bytes = index.to_le_bytes();
    let is_miss = cache.find_version(&create_key(1, &bytes), Txid(1)).is_none();
    if is_miss {
        let version = (Txid(1), Some(Bytes::from_static(&VALUE[..value_size_bytes])));
        cache.insert_version(&create_key(1, &bytes), &version, Txid::MAX, 1);
    }
    is_miss
}

fn create_key(seed: u64, key: &[u8]) -> RowKey<'_> {
    RowKey::new(seed, Tenant::parse("acme").unwrap(), key)
}

#[test]
fn row_is_visible_from_its_txid_until_the_next_version() {
    let (cache, key) = (create_cache(1 << 20), create_key(1, b"a"));
    let version = (Txid(5), Some(Bytes::from("five")));
    cache.insert_version(&key, &version, Txid::MAX, 1);
    cache.record_version(&key, (Txid(9), true), Txid(5));
    cache.record_version(&key, (Txid(12), true), Txid(5));
    let found = [4, 5, 8, 9, 12].map(|at| cache.find_version(&key, Txid(at)));
    assert_eq!(found, [None, Some(version.clone()), Some(version), None, None]);
    assert_eq!(cache.find_version(&create_key(2, b"a"), Txid(5)), None);
    assert_eq!(cache.find_version(&RowKey { key: b"b", ..key }, Txid(5)), None);
}

#[test]
fn row_proves_a_value_until_a_delete_may_have_been_applied() {
    let (cache, key) = (create_cache(1 << 20), create_key(1, b"a"));
    let record_version =
        |txid, is_put, applied| cache.record_version(&key, (Txid(txid), is_put), Txid(applied));
    let version = (Txid(5), Some(Bytes::from("five")));
    assert!(!record_version(5, true, 4));
    cache.insert_version(&key, &version, Txid::MAX, 1);
    assert!(record_version(6, true, 5) && record_version(7, true, 6));
    record_version(8, false, 7);
    assert!(!record_version(9, true, 8));
    // The version at 6 may be a delete.
    cache.insert_version(&key, &version, Txid(6), 1);
    assert!(record_version(7, true, 5) && !record_version(8, true, 6));
    cache.insert_version(&key, &(Txid(8), None), Txid::MAX, 1);
    assert!(!record_version(9, true, 8));
}

#[test]
fn removal_of_a_tenant_frees_only_its_rows() {
    let (cache, key) = (create_cache(1 << 20), create_key(1, b"a"));
    let (successor_key, version) = (RowKey { tenant: "acme.1", ..key }, (Txid(5), None));
    cache.insert_version(&successor_key, &version, Txid::MAX, 1);
    let size_bytes = cache.get_size();
    cache.insert_version(&key, &version, Txid::MAX, 1);
    cache.remove_tenants(|name| name == "acme");
    let found = [key, successor_key].map(|key| cache.find_version(&key, Txid(5)).is_some());
    assert_eq!((found, cache.get_size()), ([false, true], size_bytes));
}

#[test]
fn past_rows_of_one_key_answer_only_the_txids_that_reads_have_covered() {
    let (cache, key) = (create_cache(1 << 20), create_key(1, b"a"));
    for (txid, at) in [(2, 3), (6, 6), (2, 4)] {
        cache.insert_past_version(&key, &(Txid(txid), None), Txid(at));
    }
    let find_txid = |at| cache.find_version(&key, Txid(at)).map_or(0, |(txid, _)| txid.0);
    assert_eq!([1, 2, 3, 4, 5, 6, 7].map(find_txid), [0, 2, 2, 2, 0, 6, 0]);
}

#[test]
fn frequent_keys_survive_single_reads_and_are_replaced_by_new_frequent_keys() {
    for value_size_bytes in [16, 1000] {
        let cache = create_cache(1 << 20);
        let version = (Txid(1), Some(vec![7; value_size_bytes].into()));
        let read_key = |index: &u32| {
            let bytes = index.to_le_bytes();
            let is_hit = cache.find_version(&create_key(1, &bytes), Txid(1)).is_some();
            if !is_hit {
                cache.insert_version(&create_key(1, &bytes), &version, Txid::MAX, 1);
            }
            is_hit
        };
        let mut single_reads = 1_000_000..;
        for first_index in (0..6000).step_by(600) {
            let mut hit_count = 0;
            for _ in 0..100 {
                assert_eq!(single_reads.by_ref().take(1000).filter(read_key).count(), 0);
                hit_count = (first_index..first_index + 600).filter(read_key).count();
            }
            assert!(hit_count > 580, "{hit_count} hits from {first_index}, {value_size_bytes} B");
        }
    }
}

#[test]
fn eviction_keeps_the_capacity_and_a_row_that_is_read() {
    for value_size_bytes in [0, 1000, MAX_SMALL_VALUE_BYTES] {
        let (cache, hot_key) = (create_cache(1 << 20), create_key(1, b"hot"));
        let version = (Txid(1), Some(vec![7; value_size_bytes].into()));
        cache.insert_version(&hot_key, &version, Txid::MAX, 1);
        for index in 0..20_000u32 {
            assert!(cache.find_version(&hot_key, Txid(1)).is_some(), "after {index} rows");
            cache.insert_version(&create_key(1, &index.to_le_bytes()), &version, Txid::MAX, 1);
            assert!(cache.get_size() <= (1 << 20) + 256, "size is {}", cache.get_size());
        }
    }
}

#[test]
fn skewed_reads_miss_nearly_as_seldom_as_in_an_ideal_cache() {
    const KEY_COUNT: u32 = 40_000;
    let (cache, mut random) = (create_cache(4 << 20), SmallRng::seed_from_u64(1));
    let get_size = |index: u32| 100usize << (index % 6);
    let get_probability = |index: u32| (1.0 + 1.0 / f64::from(index)).log(KEY_COUNT.into());
    let mut count_misses = |read_count| {
        let indexes = (0..read_count).map(|_| f64::from(KEY_COUNT).powf(random.random()) as u32);
        indexes.filter(|index| read_row(&cache, *index, get_size(*index))).count()
    };
    count_misses(300_000);
    let miss_ratio = count_misses(100_000) as f64 / 100_000.0;

    let get_weight = |index| row::compute_weight(9 + get_size(index));
    let mut indexes = Vec::from_iter(1..KEY_COUNT);
    indexes.sort_by_key(|index| (get_weight(*index) as f64 / get_probability(*index)) as u64);
    let mut size_bytes = 0;
    let uncached = indexes.into_iter().skip_while(|index| {
        size_bytes += get_weight(*index);
        size_bytes <= 4 << 20
    });
    let ideal_ratio: f64 = uncached.map(get_probability).sum();
    assert!(miss_ratio < ideal_ratio * 1.25, "miss_ratio is {miss_ratio}; ideal is {ideal_ratio}");
}

#[test]
fn keys_that_are_read_only_while_they_are_new_miss_about_once() {
    let (cache, mut random) = (create_cache(4 << 20), SmallRng::seed_from_u64(2));
    // Each key is read ten times, among the newest 1,000.
    let mut is_miss =
        |serial: &u32| read_row(&cache, serial / 10 + random.random_range(0..1000), 900);
    (0..200_000).for_each(|serial| _ = is_miss(&serial));
    let miss_count = (200_000..300_000).filter(is_miss).count();
    assert!(miss_count < 12_000, "miss_count is {miss_count} for 10,000 keys");
}

#[test]
fn rows_of_any_size_fill_the_capacity_in_turn() {
    let cache = create_cache(16 << 20);
    let phases = [(0..140_000, 16), (200_000..200_012, 1_000_000), (300_000..440_000, 16)];
    for (indexes, size_bytes) in phases {
        let count_misses =
            |_| indexes.clone().filter(|index| read_row(&cache, *index, size_bytes)).count();
        let is_cached = |miss_count: usize| miss_count <= indexes.len() / 10;
        let round_count = (0..200).map(count_misses).position(is_cached);
        assert!(round_count.is_some(), "values of {size_bytes} bytes are not cached");
        assert!(cache.get_size() <= (16 << 20) * 101 / 100, "size is {}", cache.get_size());
    }
}

#[test]
fn new_versions_keep_the_rows_that_are_read_and_add_no_others() {
    let cache = create_cache(1 << 20);
    let count_misses = || (0..800).filter(|index| read_row(&cache, *index, 900)).count();
    (0..5).for_each(|_| _ = count_misses());
    let version = (Txid(1), Some(vec![7; 900].into()));
    for index in (0..10_000u32).cycle().take(50_000) {
        cache.insert_version(&create_key(1, &index.to_le_bytes()), &version, Txid::MAX, 0);
    }
    let miss_count = count_misses();
    assert!(miss_count < 40, "miss_count is {miss_count}");
}

#[test]
fn row_is_ended_while_the_table_grows_and_shrinks() {
    let cache = create_cache(1 << 20);
    std::thread::scope(|scope| {
        let resizer = scope.spawn(|| {
            for _ in 0..300 {
                (0..200).for_each(|index| _ = read_row(&cache, index, 0));
                cache.remove_tenants(|name| name == "acme");
                (0..100).for_each(|_| cache.maintain_table());
            }
        });
        let keys =
            Vec::from_iter((0..8).map(|seed| RowKey { tenant: "b", ..create_key(seed, b"a") }));
        for txid in (1..).take_while(|_| !resizer.is_finished()) {
            keys.iter()
                .for_each(|key| cache.insert_version(key, &(Txid(txid), None), Txid::MAX, 1));
            keys.iter()
                .for_each(|key| _ = cache.record_version(key, (Txid(txid + 1), true), Txid(txid)));
            assert!(keys.iter().all(|key| cache.find_version(key, Txid(txid + 1)).is_none()));
        }
    });
}
