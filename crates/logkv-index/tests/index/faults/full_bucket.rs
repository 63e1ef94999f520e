//! An indexer in a bucket that has reached its capacity.

use std::sync::Arc;
use std::time::Duration;

use logkv_index::IndexConfig;
use logkv_log::reserve::start_reserve;
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_protocol::limits::DEFAULT_RETENTION;
use logkv_storage::{BucketClient, MemoryBucket};
use tempfile::TempDir;

use crate::fixture::{TENANT, create_put, create_value, format_key};
use crate::support::bucket::get_stored_size;
use crate::support::node::{Node, create_cache_config};
use crate::support::platform::run_on_virtual_time;
use crate::support::store::Store;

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
