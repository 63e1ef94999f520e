//! The problems that an indexer reports while its compactions make no progress, and the flushes after a stall.

use std::time::Duration;

use logkv_index::{IndexConfig, rebuild_index};
use logkv_protocol::limits::DEFAULT_RETENTION;
use logkv_runtime::Environment;
use tempfile::TempDir;

use super::{RETENTION, find_name};
use crate::fixture::{
    Fixture, create_put, create_small_config, create_value, format_key, write_each_second,
};
use crate::support::node::{Node, create_cache_config};
use crate::support::platform::run_on_virtual_time;
use crate::support::store::Store;

/// Returns the text of the reported stall, which is empty without one.
pub fn get_stall_message(environment: &Environment) -> String {
    let mut problems = environment.list_problems().into_iter();
    problems.find(|problem| problem.contains("is behind")).unwrap_or_default()
}

#[test]
fn missing_delta_is_reported_until_a_rebuild_at_any_retention() {
    for retention in [RETENTION, DEFAULT_RETENTION] {
        run_on_virtual_time(1, async |environment| {
            let mut fixture =
                Fixture::start_with_retention(&environment, create_small_config(), retention).await;
            write_each_second(&fixture, 7).await;
            fixture.indexer.indexers.clear();
            let name = find_name(&fixture, "index/", ".keys").await;
            fixture.store.objects.delete(std::slice::from_ref(&name)).await.unwrap();
            let mut node = fixture.start_cold_node();
            node.start_indexers();
            write_each_second(&fixture, 90).await;
            let message = get_stall_message(&environment);
            assert!(message.contains(&name), "{message:?}");
            let context = fixture.start_cold_node().context.clone();
            rebuild_index(&context, &*fixture.store, &|_, _, _| {}).await.unwrap();
            write_each_second(&fixture, 90).await;
            assert_eq!(get_stall_message(&environment), "");
        });
    }
}

#[test]
fn large_tails_are_flushed_in_parts_within_the_flush_memory() {
    const VALUE_BYTES: usize = 20_000;
    const FLUSH_MEMORY_BYTES: u32 = 1 << 20;
    for shard_count in [1, 8] {
        run_on_virtual_time(1, async |environment| {
            let store = Store::create_in_memory(&environment, shard_count, DEFAULT_RETENTION).await;
            let directory = TempDir::new().unwrap();
            let config = IndexConfig { flush_memory_bytes: FLUSH_MEMORY_BYTES, ..<_>::default() };
            let mut node = Node::start(&store, create_cache_config(directory.path(), 0), config);
            let format_tenant = |serial| format!("tenant-{}", serial % 50);
            for serial in 0..300 {
                let value = create_value(serial, VALUE_BYTES);
                store.commit_writes(&[create_put(
                    &format_tenant(serial),
                    format_key(serial),
                    value,
                )]);
            }
            let latency = Duration::from_millis(200);
            *node.bucket.latency.lock() = latency..latency;
            node.start_indexers();
            let mut written_bytes = 0;
            while written_bytes == 0 {
                environment.sleep(latency / 4).await;
                written_bytes = node.bucket.take_counts().written_bytes;
            }
            assert!(written_bytes < u64::from(FLUSH_MEMORY_BYTES) * 11 / 10, "{written_bytes}");
            // No part waits for the flush interval.
            environment.sleep(Duration::from_secs(8)).await;
            assert_eq!(store.log.lock().state.get_tail_size().record_count, 0);
            for serial in 0..300 {
                let (tenant, key) = (format_tenant(serial), format_key(serial));
                let value = node.get_value(&tenant, &key, store.get_head_txid()).await;
                assert_eq!(value.unwrap(), Some(create_value(serial, VALUE_BYTES)));
            }
        });
    }
}

#[test]
fn new_indexer_flushes_an_old_tail_before_the_flush_interval() {
    for (age_s, is_flush_expected) in [(0, false), (10, true)] {
        run_on_virtual_time(1, async |environment| {
            let store = Store::create_in_memory(&environment, 1, DEFAULT_RETENTION).await;
            let directory = TempDir::new().unwrap();
            let config = IndexConfig::default();
            let half_interval = config.flush_interval / 2;
            let mut node = Node::start(&store, create_cache_config(directory.path(), 0), config);
            store.commit_writes(&[create_put("tenant", "key", "value")]);
            let txid = store.get_head_txid();
            environment.sleep(Duration::from_secs(age_s)).await;
            node.start_indexers();
            environment.sleep(half_interval).await;
            let watermark = store.get_control().shards[0].watermark;
            assert_eq!(watermark >= txid, is_flush_expected, "age_s={age_s}");
        });
    }
}
