use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const KEY_COUNT: u8 = 40;

fn create_tenant(seed: u64, name: &str) -> LeafTenant<'_> {
    LeafTenant::new(seed, Tenant::from_stored_name(name))
}

fn create_cache(capacity_bytes: u64, leaf_key_count: usize) -> LeafCache {
    let cache = LeafCache::new(0, leaf_key_count);
    cache.set_capacity(capacity_bytes);
    cache
}

fn insert_keys(cache: &LeafCache, tenant: LeafTenant<'_>, range: Range<u8>, keys: &BTreeSet<u8>) {
    let keys = Vec::from_iter(keys.range(range.clone()).map(std::slice::from_ref));
    cache.insert_range(tenant, &[range.start][..]..&[range.end][..], &keys, Txid(1));
}

fn has_leaf(cache: &LeafCache, tenant: LeafTenant<'_>, key: u8) -> bool {
    cache.find_leaf(tenant, &[key], Direction::Forward).is_some()
}

#[test]
fn leaves_cover_the_inserted_ranges_with_exactly_their_keys() {
    for seed in 0..100 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (cache, tenant) = (create_cache(1 << 20, 1 + seed as usize % 4), create_tenant(1, "a"));
        let (mut keys, mut covered_keys) = (BTreeSet::new(), BTreeSet::new());
        for _ in 0..60 {
            let key = random.random_range(0..KEY_COUNT);
            if random.random_bool(0.3) {
                let range = key..random.random_range(key + 1..=KEY_COUNT.min(key + 9));
                insert_keys(&cache, tenant, range.clone(), &keys);
                covered_keys.extend(range);
            } else if keys.insert(key) {
                let leaf = cache.find_leaf(tenant, &[key], Direction::Forward);
                assert_eq!(cache.add_key(tenant, &[key]), leaf.is_some(), "seed {seed}");
                if let Some(leaf) =
                    leaf.filter(|leaf| leaf.get_key_count() >= 2 * cache.leaf_key_count)
                {
                    covered_keys.retain(|key| !leaf.get_range().contains(&&[*key][..]));
                }
            }
            for key in 0..KEY_COUNT {
                let expected = covered_keys.contains(&key).then(|| keys.contains(&key));
                for (boundary, direction) in
                    [(key, Direction::Forward), (key + 1, Direction::Reverse)]
                {
                    let leaf = cache.find_leaf(tenant, &[boundary], direction);
                    let actual = leaf.map(|leaf| leaf.contains_key(&[key]));
                    assert_eq!(actual, expected, "seed {seed}, key {key}, {direction:?}");
                }
            }
        }
        cache.set_capacity(0);
        assert_eq!(cache.get_size(), 0);
    }
}

#[test]
fn joined_leaf_is_complete_only_from_the_highest_txid_of_its_parts() {
    let (cache, tenant) = (create_cache(1 << 20, 8), create_tenant(1, "a"));
    for (range, txid) in [(&b"a"[..]..&b"b"[..], 5), (&b"b"[..]..&b"c"[..], 3)] {
        cache.insert_range(tenant, range, &[], Txid(txid));
    }
    let leaf = cache.find_leaf(tenant, b"a", Direction::Forward).unwrap();
    assert_eq!((leaf.get_range(), leaf.get_from_txid()), (&b"a"[..]..&b"c"[..], Txid(5)));
}

#[test]
fn leaf_belongs_to_one_incarnation_and_one_replica() {
    let cache = create_cache(1 << 20, 8);
    let tenants = [(1, "a"), (1, "a.1"), (2, "a")].map(|(seed, name)| create_tenant(seed, name));
    insert_keys(&cache, tenants[0], 0..9, &BTreeSet::new());
    assert_eq!(tenants.map(|tenant| has_leaf(&cache, tenant, 1)), [true, false, false]);
    let size_bytes = cache.get_size();
    insert_keys(&cache, tenants[1], 0..9, &BTreeSet::new());
    cache.remove_tenants(|name| name == "a");
    assert_eq!(tenants.map(|tenant| has_leaf(&cache, tenant, 1)), [false, true, false]);
    assert_eq!(cache.get_size(), size_bytes);
}

#[test]
fn full_cache_keeps_the_leaves_that_serve_scans() {
    const CAPACITY_BYTES: u64 = 20_000;
    let (cache, hot_tenant) = (create_cache(CAPACITY_BYTES, 8), create_tenant(0, "a"));
    let keys = BTreeSet::from_iter(0..8);
    insert_keys(&cache, hot_tenant, 0..8, &keys);
    cache.remove_idle_leaves();
    for seed in 1..1000 {
        let tenant = create_tenant(seed, "a");
        insert_keys(&cache, tenant, 0..8, &keys);
        cache.find_leaf(tenant, &[0], Direction::Forward).unwrap().take_usage();
        cache.find_leaf(hot_tenant, &[0], Direction::Forward).unwrap().mark_as_used();
        cache.set_capacity(CAPACITY_BYTES);
        assert!(cache.get_size() <= CAPACITY_BYTES);
    }
    cache.remove_idle_leaves();
    cache.remove_idle_leaves();
    assert_eq!(cache.get_size(), 0);
}
