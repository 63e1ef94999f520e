//! Maintenance commands on a store whose layers are replaced faster than they can be read.

use std::sync::Arc;
use std::time::Duration;

use logkv_copy::back_up_store;
use logkv_index::{IndexConfig, IndexContext, VerifyReport, verify_store};
use logkv_log::audit::RetainedLog;
use logkv_runtime::Environment;
use logkv_storage::{Bucket, BucketClient, MemoryBucket, ObjectCache};
use tempfile::TempDir;

use crate::fixture::{Fixture, TENANT, create_put, create_small_config, create_value, format_key};
use crate::support::bucket::CountingBucket;
use crate::support::node::create_cache_config;
use crate::support::platform::run_on_virtual_time;

/// Far longer than the newest layers exist, and shorter than a request's timeout.
const READ_DELAY: Duration = Duration::from_secs(4);

async fn start_fixture(environment: &Environment, retention_s: u64) -> Fixture {
    let interval = Duration::from_millis(200);
    let config =
        IndexConfig { flush_interval: interval, deletion_delay: interval, ..create_small_config() };
    Fixture::start_with_retention(environment, config, Duration::from_secs(retention_s)).await
}

/// Runs `command` during writes, which start `lead_s` seconds earlier.
async fn run_during_writes<F: Future>(fixture: &Fixture, lead_s: u64, command: F) -> F::Output {
    let environment = &fixture.store.environment;
    let write_keys = async {
        for serial in 0.. {
            let write = create_put(TENANT, format_key(serial % 500), create_value(serial, 100));
            fixture.store.commit_writes(&[write]);
            environment.sleep(Duration::from_millis(250)).await;
        }
    };
    let run_command = async {
        environment.sleep(Duration::from_secs(lead_s)).await;
        command.await
    };
    tokio::select! {
        biased;
        output = run_command => output,
        () = write_keys => unreachable!("the writes do not end"),
    }
}

/// Delays the reads under `index/`, and those of manifests only if `delays_manifests`.
fn create_slow_bucket(fixture: &Fixture, delays_manifests: bool) -> Arc<CountingBucket> {
    let bucket = CountingBucket::new(&fixture.store.environment, fixture.store.objects.clone());
    *bucket.index_delay.lock() = (READ_DELAY, delays_manifests);
    bucket
}

fn create_context(
    environment: &Environment,
    bucket: Arc<dyn Bucket>,
) -> (Arc<IndexContext>, TempDir) {
    let (client, directory) =
        (BucketClient::new(environment.clone(), bucket), TempDir::new().unwrap());
    let cache = ObjectCache::open(client.clone(), create_cache_config(directory.path(), 1 << 30));
    (IndexContext::new(client, cache, create_small_config()), directory)
}

async fn run_verification(environment: &Environment, bucket: Arc<dyn Bucket>) -> VerifyReport {
    let (context, _directory) = create_context(environment, bucket);
    verify_store(&context, &|_, _, _| {}).await.unwrap()
}

#[test]
fn backup_builds_the_layers_that_are_replaced_before_it_copies_them() {
    for delays_manifests in [false, true] {
        run_on_virtual_time(1, async |environment| {
            // A window closes every 42 s.
            let fixture = start_fixture(&environment, 600).await;
            let source = BucketClient::new(
                environment.clone(),
                create_slow_bucket(&fixture, delays_manifests),
            );
            let objects = Arc::new(MemoryBucket::new(environment.clone()));
            let (context, _directory) = create_context(&environment, objects.clone());
            let run_backup = async {
                let start_txid = fixture.store.get_head_txid().0;
                (start_txid, back_up_store(&source, &context, &|_, _, _| {}).await.unwrap())
            };
            let (start_txid, report) = run_during_writes(&fixture, 100, run_backup).await;
            assert!(report.txid >= start_txid && report.round_count == 3, "{report:?}");
            let verification = run_verification(&environment, objects.clone()).await;
            assert!(
                verification.problems.is_empty() && verification.image_count >= 2,
                "{verification:?}"
            );
            assert_eq!(verification.compared_delta_count, verification.delta_count);
            let log = RetainedLog::open(BucketClient::new(environment.clone(), objects)).await;
            let state = log.unwrap().read_state().await.unwrap();
            assert_eq!(state.head.last_txid.0, report.txid);
            assert!(state.control.shards[0].watermark.0 + 10 > report.txid);
        });
    }
}

#[test]
fn verification_skips_only_the_deltas_that_were_replaced() {
    for has_lost_layer in [false, true] {
        run_on_virtual_time(1, async |environment| {
            let fixture = start_fixture(&environment, 1_000_000).await;
            let verify = async {
                let mut lost_names = fixture.store.list_names("index/").await;
                lost_names.retain(|name| has_lost_layer && !name.ends_with(".manifest"));
                fixture.store.objects.delete(&lost_names).await.unwrap();
                run_verification(&environment, create_slow_bucket(&fixture, false)).await
            };
            let report = run_during_writes(&fixture, 103, verify).await;
            assert_eq!(!report.problems.is_empty(), has_lost_layer, "{report:?}");
            assert!(has_lost_layer || report.skipped_delta_count > 0, "{report:?}");
        });
    }
}
