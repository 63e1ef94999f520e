//! Gets and scans on several threads, while the feed appends, commits and discards, and the tail is trimmed.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use logkv_index::{Direction, IndexConfig, IndexContext, RangeQuery, ShardIndex};
use logkv_log::record::iterate_transactions;
use logkv_protocol::v1::{Entry, Mutation};
use logkv_protocol::{HashRange, Tenant, Txid};
use logkv_runtime::Environment;
use parking_lot::RwLock;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{Fixture, TENANT, create_query, create_value, format_key};
use crate::support::reads::scan_all;
use crate::support::store::{Store, Write};

const KEY_COUNT: u64 = 120;
const READER_COUNT: u64 = 3;
const MIN_SEGMENT_COUNT: usize = 1500;
const MIN_CACHED_SCAN_COUNT: u64 = 1500;
const MIN_FLUSH_COUNT: usize = 10;

/// Each key's versions by txid. It has a segment before that is committed.
type Versions = RwLock<BTreeMap<String, BTreeMap<Txid, Option<Bytes>>>>;

fn find_entry(key: &str, versions: &BTreeMap<Txid, Option<Bytes>>, at: Txid) -> Option<Entry> {
    let (txid, value) = versions.range(..=at).next_back()?;
    Some(Entry { key: key.into(), value: value.clone()?, txid: txid.0, ttl_ms: 0 })
}

fn generate_write(random: &mut SmallRng) -> Write {
    let value = random.random_bool(0.5).then(|| create_value(random.random(), 100));
    let key = format_key(random.random_range(0..KEY_COUNT));
    (TENANT.into(), vec![Mutation::put_or_delete(key, value)])
}

async fn write_segment(store: &Store, versions: &Versions, random: &mut SmallRng) {
    let writes = Vec::from_iter((0..random.random_range(1..4)).map(|_| generate_write(random)));
    let _gate = store.commit_gate.lock().await;
    let segment = store.build_segment(&writes, Vec::new());
    store.send_slices(&segment);
    tokio::task::yield_now().await;
    if random.random_bool(0.1) {
        return store.list_replicas().iter().for_each(|(_, index)| index.discard_uncommitted());
    }
    for view in iterate_transactions(&segment.get_slice(HashRange::ALL)).flatten() {
        for change in view.iterate_changes() {
            let key = String::from_utf8(change.key.into()).unwrap();
            let value = change.value.map(Bytes::copy_from_slice);
            versions.write().entry(key).or_default().insert(view.get_txid(), value);
        }
    }
    store.commit_segment(segment);
}

async fn check_reads(index: &ShardIndex, versions: &Versions, random: &mut SmallRng) {
    let age = if random.random_bool(0.8) { 0 } else { random.random_range(0..30) };
    let at = Txid(index.get_applied_txid().0.saturating_sub(age));
    let first = random.random_range(0..KEY_COUNT);
    let [low, high] = [first, first + random.random_range(1..12)].map(format_key);
    let (start, end, direction) = match random.random() {
        true => (low.as_bytes(), high.as_bytes(), Direction::Forward),
        false => (high.as_bytes(), low.as_bytes(), Direction::Reverse),
    };
    let query = create_query(TENANT, random.random_range(1..12));
    let query = RangeQuery { start, end: Some(end), direction, ..query };
    let (items, _) = scan_all(index, query, at, "", false).await.unwrap();
    let version = index.get(Tenant::parse(TENANT).unwrap(), low.as_bytes(), at).await.unwrap();
    let versions = versions.read();
    let keys = versions.range::<str, _>((Bound::Included(&*low), Bound::Excluded(&*high)));
    let expected = keys.filter_map(|(key, versions)| find_entry(key, versions, at));
    assert_eq!(items, Vec::from_iter(direction.order_items(expected)), "{query:?} at {at}");
    let expected = versions.get(&low).and_then(|versions| find_entry(&low, versions, at));
    assert_eq!(
        version.map(|version| (version.txid, version.value)),
        expected.map(|entry| (entry.txid, entry.value)),
        "{low} at {at}"
    );
}

async fn run_scenario(seed: u64, memory_size_bytes: u64) {
    let config = IndexConfig {
        memory_size_bytes,
        leaf_key_count: 3,
        flush_record_count: 40,
        flush_interval: Duration::from_millis(20),
        ..IndexConfig::default()
    };
    let fixture = Fixture::start(&Environment::from_system(), config).await;
    let (store, context): (_, &IndexContext) = (&fixture.store, &fixture.indexer.context);
    let index = fixture.indexer.get_shard(Tenant::parse(TENANT).unwrap());
    let (versions, is_finished) = (Arc::new(Versions::default()), Arc::new(AtomicBool::new(false)));
    let readers = Vec::from_iter((0..READER_COUNT).map(|reader_index| {
        let (index, versions, is_finished) = (index.clone(), versions.clone(), is_finished.clone());
        tokio::spawn(async move {
            let mut random = SmallRng::seed_from_u64(seed << 8 | reader_index);
            while !is_finished.load(Relaxed) {
                check_reads(&index, &versions, &mut random).await;
                tokio::task::yield_now().await;
            }
        })
    }));
    let (mut random, mut segment_count, mut watermarks) =
        (SmallRng::seed_from_u64(seed), 0, vec![]);
    while (segment_count < MIN_SEGMENT_COUNT
        || watermarks.len() < MIN_FLUSH_COUNT
        || context.get_cached_scan_count() < MIN_CACHED_SCAN_COUNT)
        && !readers.iter().any(|reader| reader.is_finished())
    {
        write_segment(store, &versions, &mut random).await;
        segment_count += 1;
        watermarks.push(store.get_control().shards[0].watermark);
        watermarks.dedup();
        if segment_count % 4 == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    is_finished.store(true, Relaxed);
    for reader in readers {
        reader.await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn concurrent_reads_equal_the_model_while_everything_fits_in_memory() {
    run_scenario(1, 64 << 20).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn concurrent_reads_equal_the_model_while_rows_and_leaves_are_evicted() {
    run_scenario(2, 60_000).await;
}
