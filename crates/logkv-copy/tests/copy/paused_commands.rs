//! Maintenance commands that are paused while the retention deletes the segments that they know.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use logkv_copy::back_up_store;
use logkv_index::{IndexContext, verify_store};
use logkv_storage::{BucketClient, MemoryBucket, ObjectCache};
use tempfile::TempDir;

use crate::fixture::{Fixture, TENANT, create_put, create_small_config};
use crate::support::bucket::CountingBucket;
use crate::support::node::create_cache_config;
use crate::support::platform::run_on_virtual_time;

fn create_context(bucket: BucketClient, directory: &TempDir) -> Arc<IndexContext> {
    let cache = ObjectCache::open(bucket.clone(), create_cache_config(directory.path(), 1 << 30));
    IndexContext::new(bucket, cache, create_small_config())
}

async fn write_keys(fixture: &Fixture, key_count: usize) {
    for index in 0..key_count {
        fixture.store.commit_writes(&[create_put(TENANT, index.to_string(), "value")]);
        fixture.advance_time(5).await;
    }
}

/// Runs `command` once for each of its requests, with a pause before that one takes effect.
fn pause_at_each_request(command: impl AsyncFn(BucketClient, u64) -> Result<(), String>) {
    let mut failures = Vec::new();
    for pause_index in 0.. {
        let mut paused_request = None;
        run_on_virtual_time(1, async |environment| {
            let retention = Duration::from_secs(20);
            let fixture =
                Fixture::start_with_retention(&environment, create_small_config(), retention).await;
            write_keys(&fixture, 4).await;
            let bucket = CountingBucket::new(&environment, fixture.store.objects.clone());
            *bucket.latency.lock() = Duration::from_millis(1)..Duration::from_millis(20);
            let mut request_counts = bucket.request_count.subscribe();
            let client = BucketClient::new(environment.clone(), bucket);
            let mut run = pin!(command(client, fixture.store.get_head_txid().0));
            tokio::select! {
                biased;
                _ = request_counts.wait_for(|count| *count > pause_index) => {}
                outcome = &mut run => return outcome.unwrap(),
            }
            write_keys(&fixture, 20).await;
            fixture.store.delete_expired_segments().await;
            paused_request = Some(run.await);
        });
        let Some(outcome) = paused_request else {
            assert!(pause_index > 10, "the command made only {pause_index} requests");
            break;
        };
        failures.extend(outcome.err().map(|error| (pause_index, error)));
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn paused_verification_reports_no_expired_object() {
    pause_at_each_request(async |bucket, _| {
        let directory = TempDir::new().unwrap();
        let report = verify_store(&create_context(bucket, &directory), &|_, _, _| {}).await;
        report.map_err(|error| error.to_string())?.problems.pop().map_or(Ok(()), Err)
    });
}

#[test]
fn paused_backup_copies_a_newer_state() {
    pause_at_each_request(async |bucket, start_txid| {
        let (environment, directory) = (bucket.get_environment(), TempDir::new().unwrap());
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let copy = create_context(BucketClient::new(environment.clone(), objects), &directory);
        let report = back_up_store(&bucket, &copy, &|_, _, _| {}).await;
        assert!(report.map_err(|error| error.to_string())?.txid >= start_txid);
        Ok(())
    });
}
