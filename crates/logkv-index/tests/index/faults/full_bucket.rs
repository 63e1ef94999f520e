//! An indexer in a bucket that has reached its capacity.

use std::sync::Arc;
use std::time::Duration;

use logkv_index::{IndexConfig, ShardIndex, run_indexer};
use logkv_log::reserve::start_reserve;
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_protocol::limits::DEFAULT_RETENTION;
use logkv_protocol::v1::Mutation;
use logkv_protocol::{Tenant, Txid};
use logkv_storage::{BucketClient, MemoryBucket};
use tempfile::TempDir;

use crate::fixture::{Fixture, TENANT, create_put, create_small_config, create_value, format_key};
use crate::support::bucket::get_stored_size;
use crate::support::node::{Node, create_cache_config};
use crate::support::platform::run_on_virtual_time;
use crate::support::store::{Store, Write};

const VALUE_BYTES: usize = 100_000;

/// The values of the first case fill no window, and the others' exceed the reserve. In the last, the closed
/// window frees space for either the flush or the image.
#[test]
fn shorter_retention_frees_a_full_bucket_while_a_flush_does_not_fit() {
    // The delay decides whether the flush or the image is retried first.
    let races = (30..35).map(|delay_s| (40, 150, 30, delay_s));
    for (key_count, write_count, tail_count, delay_s) in
        [(2, 15, 10, 30), (80, 800, 10, 30)].into_iter().chain(races)
    {
        run_on_virtual_time(1, async |environment| {
            let objects = Arc::new(MemoryBucket::new(environment.clone()));
            let store = Store::new(&environment, objects.clone(), 1, DEFAULT_RETENTION);
            let _reserve = start_reserve(&BucketClient::new(environment.clone(), objects.clone()));
            let directory = TempDir::new().unwrap();
            let cache = create_cache_config(directory.path(), 0);
            let mut node = Node::start(&store, cache, IndexConfig::default());
            node.start_indexers();
            let write_value = |serial| {
                let value = create_value(serial, VALUE_BYTES);
                store.commit_writes(&[create_put(TENANT, format_key(serial % key_count), value)]);
            };
            for serial in 0..write_count {
                write_value(serial);
                environment.sleep(Duration::from_millis(100)).await;
            }
            environment.sleep(Duration::from_secs(10)).await;
            objects.limit_to_current_size();
            (0..tail_count).for_each(write_value);
            environment.sleep(Duration::from_secs(delay_s)).await;
            assert_eq!(store.log.lock().state.get_tail_size().record_count, tail_count);

            let change = SettingsChange::SetRetention(Duration::from_secs(5));
            store.commit_record(ControlRecord::ChangeSettings(change)).unwrap();
            for _ in 0..150 {
                store.advance_floor();
                environment.sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(get_stored_size(&*objects, "index/").await / 10_000, 0);
            let boundary = store.get_control().get_deletion_boundary().unwrap();
            assert_eq!(boundary.last_txid, store.get_head_txid());
            let value = node.get_value(TENANT, &format_key(1), store.get_head_txid()).await;
            assert_eq!(
                value.unwrap(),
                Some(create_value(1 + (tail_count - 2) / key_count * key_count, VALUE_BYTES))
            );
        });
    }
}

#[test]
fn shorter_retention_frees_a_bucket_that_filled_before_the_first_flush() {
    run_on_virtual_time(1, async |environment| {
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let store = Store::new(&environment, objects.clone(), 1, DEFAULT_RETENTION);
        let _reserve = start_reserve(&BucketClient::new(environment.clone(), objects.clone()));
        environment.sleep(Duration::from_secs(10)).await;
        for serial in 0..60 {
            let value = create_value(serial, VALUE_BYTES);
            store.commit_writes(&[create_put(TENANT, format_key(serial % 2), value)]);
        }
        objects.limit_to_current_size();
        let directory = TempDir::new().unwrap();
        let cache = create_cache_config(directory.path(), 0);
        let mut node = Node::start(&store, cache, IndexConfig::default());
        node.start_indexers();
        environment.sleep(Duration::from_secs(30)).await;
        assert_eq!(store.log.lock().state.get_tail_size().record_count, 60);

        let change = SettingsChange::SetRetention(Duration::from_secs(5));
        store.commit_record(ControlRecord::ChangeSettings(change)).unwrap();
        for _ in 0..300 {
            store.advance_floor();
            environment.sleep(Duration::from_secs(1)).await;
        }
        let boundary = store.get_control().get_deletion_boundary().unwrap();
        assert_eq!(boundary.last_txid, store.get_head_txid());
        let value = node.get_value(TENANT, &format_key(1), store.get_head_txid()).await;
        assert_eq!(value.unwrap(), Some(create_value(59, VALUE_BYTES)));
    });
}

/// Returns transactions that the tail holds as separate slices of one partition, in another order than their txids'.
fn create_concurrent_writes(serial: u64) -> Vec<Write> {
    let get_hash = |name: &String| Tenant::parse(name).unwrap().hash;
    let names = (0..).map(|index| format!("tenant-{index}"));
    let mut names = Vec::from_iter(names.filter(|name| get_hash(name).0 >> 60 == 0).take(3));
    names.sort_by_key(|name| std::cmp::Reverse(get_hash(name)));
    let create_write = |name| {
        let create_mutation = |index| Mutation::put(format_key(index), create_value(serial, 2000));
        let mutations = (0..16).map(create_mutation);
        (name, mutations.chain([Mutation::put(format!("order-{serial}"), "paid")]).collect())
    };
    names.into_iter().map(create_write).collect()
}

async fn assert_writes_are_readable(node: &Node, segment_count: u64) {
    for serial in 0..segment_count {
        for (tenant, _) in create_concurrent_writes(serial) {
            let (key, txid) = (format!("order-{serial}"), node.store.get_head_txid());
            assert_eq!(node.get_value(&tenant, &key, txid).await.unwrap().unwrap(), "paid");
        }
    }
}

#[test]
fn partial_flush_ends_with_a_segment_of_concurrent_writes() {
    run_on_virtual_time(1, async |environment| {
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let store = Store::new(&environment, objects.clone(), 1, Duration::from_secs(5));
        let _reserve = start_reserve(&BucketClient::new(environment.clone(), objects.clone()));
        environment.sleep(Duration::from_secs(10)).await;
        let create_segment = |serial| store.commit_writes(&create_concurrent_writes(serial));
        let segments = Vec::from_iter((0..60).map(create_segment));
        objects.limit_to_current_size();
        let directory = TempDir::new().unwrap();
        let start_node = |name| {
            let cache = create_cache_config(&directory.path().join(name), 0);
            Node::start(&store, cache, IndexConfig::default())
        };
        let mut node = start_node("indexer");
        node.start_indexers();
        let mut ends = Vec::from_iter(segments.iter().map(|each| each.header.get_link().last_txid));
        ends.push(Txid::ZERO);
        for _ in 0..300 {
            store.advance_floor();
            environment.sleep(Duration::from_secs(1)).await;
            let watermark = store.get_control().shards[0].watermark;
            assert!(ends.contains(&watermark), "txid {watermark} ends no segment");
        }
        assert_eq!(store.get_control().shards[0].watermark, store.get_head_txid());
        assert_writes_are_readable(&start_node("reader"), 60).await;
    });
}

#[test]
fn segment_that_contains_the_watermark_is_served_and_flushed() {
    run_on_virtual_time(1, async |environment| {
        let mut fixture = Fixture::start(&environment, create_small_config()).await;
        let store = fixture.store.clone();
        // Like an indexer of release 0.4, it flushes through txid 5 without the segment of txids 4 to 6.
        fixture.indexer.indexers.clear();
        let state = store.get_control().shards.remove(0);
        let index = ShardIndex::new(fixture.indexer.context.clone(), &state);
        index
            .append_slice(store.commit_writes(&create_concurrent_writes(0)).get_slice(state.range));
        store.commit_writes(&create_concurrent_writes(1));
        index.commit_through(Txid(5));
        let indexer = run_indexer(index, state.generation, store.clone());
        environment.timeout(Duration::from_secs(10), indexer).await.unwrap_err();
        assert_eq!(store.get_control().shards[0].watermark, Txid(5));

        let mut node = fixture.start_node(1 << 30, create_small_config());
        assert_writes_are_readable(&node, 2).await;
        node.start_indexers();
        fixture.wait_until_indexed().await;
        assert_writes_are_readable(&fixture.start_cold_node(), 2).await;
        assert_eq!(super::list_problems(&fixture).await, [""; 0]);
    });
}
