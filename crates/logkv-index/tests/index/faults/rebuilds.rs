//! A rebuild on a full bucket, and beside an indexer that replaces the manifest during its commit.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use logkv_index::{IndexContext, IndexLog, rebuild_index, verify_store};
use logkv_log::shard::{Generation, ManifestCommit, ShardId};
use logkv_log::state::ControlState;
use logkv_protocol::{Error, ErrorCode, Result, Timestamp, Txid};
use logkv_storage::envelope::FormatVersion;
use logkv_storage::{Bucket, BucketClient, MemoryBucket, ObjectCache};
use tempfile::TempDir;

use crate::fixture::{Fixture, TENANT, create_put, create_small_config, format_key};
use crate::support::node::create_cache_config;
use crate::support::platform::run_on_virtual_time;

/// What happens to the first commit, or to the first reading of the state.
enum Fault {
    /// It is applied, and the indexer merges its layers before the caller gets an error.
    LostReply,
    /// It arrives after the oldest window has expired.
    Delay,
    /// The first segments are deleted after that reading.
    Expiry,
}

struct FaultyLog<'a> {
    fixture: &'a Fixture,
    fault: Fault,
    has_failed: AtomicBool,
}

async fn write_keys(fixture: &Fixture, key_count: u64) {
    fixture.write_range(0..key_count, |serial| create_put(TENANT, format_key(serial), "v")).await;
    fixture.wait_until_indexed().await;
}

#[async_trait]
impl IndexLog for FaultyLog<'_> {
    async fn commit_manifest(&self, commit: ManifestCommit) -> Result<()> {
        let store = &self.fixture.store;
        match (self.has_failed.swap(true, Relaxed), &self.fault) {
            (true, _) | (_, Fault::Expiry) => {}
            (false, Fault::LostReply) => {
                store.commit_manifest(commit).await.unwrap();
                write_keys(self.fixture, 20_000).await;
                return Err(Error::new(ErrorCode::OutcomeUnknown, "the reply was lost"));
            }
            (false, Fault::Delay) => self.fixture.advance_time(120).await,
        }
        store.commit_manifest(commit).await
    }

    async fn get_control_state(&self) -> Result<ControlState> {
        let store = &self.fixture.store;
        let control = store.get_control();
        if matches!(self.fault, Fault::Expiry) && !self.has_failed.swap(true, Relaxed) {
            while store.get_control().get_retained_start() == control.get_retained_start() {
                write_keys(self.fixture, 10).await;
            }
            store.delete_expired_segments().await;
        }
        Ok(control)
    }

    async fn get_current_control_state(&self) -> Result<ControlState> {
        self.fixture.store.get_current_control_state().await
    }

    async fn confirm_log(&self) {}

    async fn renew_generation(&self, shard_id: ShardId, generation: Generation) -> Result<()> {
        self.fixture.store.renew_generation(shard_id, generation).await
    }

    async fn report_rebuild(&self) {}

    fn get_floor_txid(&self) -> Txid {
        self.fixture.store.get_floor_txid()
    }

    fn get_format_version(&self) -> FormatVersion {
        self.fixture.store.get_format_version()
    }

    fn get_retention(&self) -> Duration {
        self.fixture.store.get_retention()
    }

    fn get_store_time(&self) -> Timestamp {
        self.fixture.store.get_store_time()
    }
}

async fn rebuild_and_verify(fixture: &Fixture, fault: Fault) {
    let log = FaultyLog { fixture, fault, has_failed: false.into() };
    let report = rebuild_index(&fixture.start_cold_node().context, &log, &|_, _, _| {}).await;
    assert_eq!(report.unwrap().shard_count, 1);
    let report = verify_store(&fixture.start_cold_node().context, &|_, _, _| {}).await;
    assert_eq!(report.unwrap().problems, [""; 0]);
}

#[test]
fn rebuild_reuses_no_layer_of_a_commit_whose_reply_was_lost() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        write_keys(&fixture, 100).await;
        rebuild_and_verify(&fixture, Fault::LostReply).await;
    });
}

#[test]
fn rebuild_references_no_snapshot_that_expired_meanwhile() {
    run_on_virtual_time(2, async |environment| {
        let retention = Duration::from_secs(60);
        let fixture =
            Fixture::start_with_retention(&environment, create_small_config(), retention).await;
        let count_snapshots = || {
            let snapshots = fixture.store.get_control().shards.remove(0).snapshots;
            snapshots.iter().flat_map(|coverage| &coverage.snapshot).count()
        };
        while count_snapshots() < 2 {
            write_keys(&fixture, 10).await;
        }
        rebuild_and_verify(&fixture, Fault::Delay).await;
        assert_eq!(count_snapshots(), 1);
    });
}

#[test]
fn rebuild_reports_no_segment_as_lost_that_expired_meanwhile() {
    run_on_virtual_time(2, async |environment| {
        let retention = Duration::from_secs(60);
        let fixture =
            Fixture::start_with_retention(&environment, create_small_config(), retention).await;
        write_keys(&fixture, 10).await;
        *fixture.store.records_committed_end.lock() = true;
        rebuild_and_verify(&fixture, Fault::Expiry).await;
    });
}

#[test]
fn full_bucket_is_verified_and_ends_a_rebuild() {
    run_on_virtual_time(3, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        write_keys(&fixture, 100).await;
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        for name in fixture.store.list_names("").await {
            let bytes = fixture.store.objects.get(&name, None).await.unwrap();
            objects.create(&name, bytes).await.unwrap();
        }
        objects.limit_to_current_size();
        let (bucket, directory) =
            (BucketClient::new(environment.clone(), objects), TempDir::new().unwrap());
        let cache =
            ObjectCache::open(bucket.clone(), create_cache_config(directory.path(), 1 << 30));
        let context = IndexContext::new(bucket, cache, create_small_config());
        let rebuild = rebuild_index(&context, &*fixture.store, &|_, _, _| {});
        let outcome = environment.timeout(Duration::from_secs(60), rebuild).await.unwrap();
        assert!(outcome.unwrap_err().message.contains("the bucket is full"));
        let report = verify_store(&context, &|_, _, _| {}).await.unwrap();
        assert!(report.problems.is_empty() && report.delta_count > 0 && !report.is_create_tested);
    });
}

#[test]
fn repeated_rebuilds_do_not_stop_the_flushes() {
    run_on_virtual_time(4, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        write_keys(&fixture, 100).await;
        let (context, mut txids) = (fixture.start_cold_node().context.clone(), Vec::new());
        for serial in 0..15 {
            fixture.store.commit_writes(&[create_put(TENANT, format_key(serial), "new")]);
            txids.push(fixture.store.get_head_txid());
            rebuild_index(&context, &*fixture.store, &|_, _, _| {}).await.unwrap();
            fixture.advance_time(4).await;
        }
        assert!(fixture.store.get_control().shards[0].watermark >= txids[10]);
    });
}
