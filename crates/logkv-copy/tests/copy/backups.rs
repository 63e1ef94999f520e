//! Interrupted and overlapping backups.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use logkv_copy::back_up_store;
use logkv_index::{IndexContext, verify_store};
use logkv_log::audit::RetainedLog;
use logkv_log::copy::CopyRecord;
use logkv_log::format::StoreDescriptor;
use logkv_log::state::{ControlRecord, SettingsChange, TxidGap, TxidLane};
use logkv_protocol::Txid;
use logkv_runtime::Environment;
use logkv_storage::envelope::FormatVersion;
use logkv_storage::testing::Fault;
use logkv_storage::{Bucket, BucketClient, BucketError, ObjectCache, ObjectInfo};

use crate::destination::Destination;
use crate::fixture::{Fixture, TENANT, create_put, create_small_config, create_value};
use crate::support::node::create_cache_config;
use crate::support::platform::run_on_virtual_time;

pub async fn write_keys(fixture: &Fixture, key_count: usize) -> u64 {
    for index in 0..key_count {
        fixture.store.commit_writes(&[create_put(TENANT, index.to_string(), "value")]);
    }
    fixture.wait_until_indexed().await;
    fixture.store.get_head_txid().0
}

#[test]
fn backup_that_fails_in_any_phase_does_not_open_until_it_is_continued() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        write_keys(&fixture, 5).await;
        for (method, prefix) in [
            ("PUT", "index/"),
            ("PUT", "epochs/"),
            ("PUT", "log/"),
            ("PUT", "store"),
            ("GET", "log/"),
            ("PUT", "copy/bases/"),
        ] {
            let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
            copy.run_backup(source.clone(), Some((method, prefix, Fault::Fail))).await.unwrap_err();
            let outcome = StoreDescriptor::read_or_create(&copy.get_client()).await;
            let error = outcome.err().unwrap_or_else(|| panic!("opened after {method} {prefix}"));
            assert!(error.to_string().contains("incomplete backup"), "{error}");
            let restored = Destination::new(&environment);
            restored.run_backup(copy.objects.clone(), None).await.unwrap_err();
            let txid = write_keys(&fixture, 1).await;
            assert_eq!(copy.run_backup(source.clone(), None).await, Ok(txid));
            copy.assert_intact(txid).await;
        }
    });
}

#[test]
fn copy_of_a_backup_keeps_the_lane_opposite_to_a_restored_original() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        write_keys(&fixture, 5).await;
        let (mut source, mut lanes) = (fixture.store.objects.clone(), Vec::new());
        for is_opened in [true, false, false, false] {
            let copy = Destination::new(&environment);
            copy.run_backup(source, None).await.unwrap();
            let bucket = copy.get_client();
            if is_opened {
                CopyRecord::open_store(&bucket).await.unwrap();
            }
            let record = CopyRecord::read_newest(&bucket).await.unwrap().unwrap();
            let state = RetainedLog::open(bucket).await.unwrap().read_state().await.unwrap();
            lanes.push(record.select_lane(&copy.get_client(), &state).await.unwrap());
            source = copy.objects.clone();
        }
        assert_eq!(lanes, [TxidLane::Upper, TxidLane::Lower, TxidLane::Lower, TxidLane::Lower]);
    });
}

#[test]
fn no_store_is_created_over_layers() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        write_keys(&fixture, 5).await;
        let copy = Destination::new(&environment);
        for name in fixture.store.list_names("index/").await {
            let bytes = fixture.store.objects.get(&name, None).await.unwrap();
            copy.objects.create(&name, bytes).await.unwrap();
        }
        let error = StoreDescriptor::read_or_create(&copy.get_client()).await.err().unwrap();
        assert!(error.to_string().contains("is missing, but index/"), "{error}");
    });
}

#[test]
fn interrupted_restore_is_not_continued_from_another_backup() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        let [older, newer, restored] = [(); 3].map(|()| Destination::new(&environment));
        for backup in [&older, &newer] {
            write_keys(&fixture, 5).await;
            backup.run_backup(fixture.store.objects.clone(), None).await.unwrap();
        }
        let rule = Some(("PUT", "copy/bases/", Fault::Fail));
        restored.run_backup(newer.objects.clone(), rule).await.unwrap_err();
        let error = restored.run_backup(older.objects.clone(), None).await.unwrap_err();
        assert!(error.to_string().contains("of another copy"), "{error}");
        assert_eq!(restored.run_backup(newer.objects.clone(), None).await, Ok(10));
        restored.assert_intact(10).await;
    });
}

#[test]
fn backup_of_a_source_that_was_rolled_back_does_not_verify_later_segments() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        write_keys(&fixture, 5).await;
        let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
        let rule = Some(("PUT", "copy/bases/", Fault::Fail));
        drop(fixture.indexer);
        copy.run_backup(source.clone(), rule).await.unwrap_err();
        // The run has also copied a segment that was committed after its start.
        fixture.store.commit_writes(&[create_put(TENANT, "lost", "value")]);
        let last_name = fixture.store.list_names("log/").await.pop().unwrap();
        copy.objects.create(&last_name, source.get(&last_name, None).await.unwrap()).await.unwrap();
        source.delete(&[last_name]).await.unwrap();
        let error = copy.run_backup(source.clone(), None).await.unwrap_err();
        assert!(error.to_string().contains("of another copy"), "{error}");
    });
}

/// The delay stands for millions of delete markers.
#[test]
fn store_is_verified_although_listings_of_the_index_time_out() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        write_keys(&fixture, 5).await;
        let copy = Destination::new(&environment);
        copy.run_backup(fixture.store.objects.clone(), None).await.unwrap();
        let rule = Some(("LIST", "index/", Fault::Delay(Duration::from_secs(3600))));
        let report = verify_store(&copy.create_context(rule), &|_, _, _| {}).await.unwrap();
        assert_eq!(report.problems, Vec::<String>::new());
    });
}

#[test]
fn manifest_among_skipped_txids_proves_a_loss() {
    run_on_virtual_time(1, async |environment| {
        let lost = Fixture::start(&environment, create_small_config()).await;
        write_keys(&lost, 5).await;
        let fixture = Fixture::start(&environment, create_small_config()).await;
        let gap = TxidGap { end_txid: Txid(1000), ..TxidGap::default() };
        for change in
            [SettingsChange::UpgradeFormat(FormatVersion::V3), SettingsChange::SkipTxids(gap)]
        {
            fixture.store.commit_record(ControlRecord::ChangeSettings(change)).unwrap();
        }
        let txid = write_keys(&fixture, 5).await;
        let copy = Destination::new(&environment);
        copy.run_backup(fixture.store.objects.clone(), None).await.unwrap();
        copy.assert_intact(txid).await;
        for name in lost.store.list_names("index/").await {
            let bytes = lost.store.objects.get(&name, None).await.unwrap();
            copy.objects.create(&name, bytes).await.unwrap();
        }
        let report = verify_store(&copy.create_context(None), &|_, _, _| {}).await.unwrap();
        let problems = report.problems.concat();
        assert!(problems.contains("has lost its segments after txid 0"), "{problems}");
    });
}

#[test]
fn overlapping_backups_leave_exactly_the_txid_that_one_of_them_reports() {
    let rules = ["index/", "epochs/", "log/", "copy/bases/", "store", "copy/records/"]
        .map(|prefix| Some(("PUT", prefix, Fault::Delay(Duration::from_secs(3)))));
    for seed in 0..72 {
        run_on_virtual_time(seed as u64, async |environment| {
            let fixture = Fixture::start(&environment, create_small_config()).await;
            write_keys(&fixture, 5).await;
            let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
            let run_second = async {
                environment
                    .sleep(Duration::from_secs(6).mul_f64(environment.get_random_fraction()))
                    .await;
                fixture.store.commit_writes(&[create_put(TENANT, "later", "value")]);
                copy.run_backup(source.clone(), rules[seed / 6 % 6]).await
            };
            let first = copy.run_backup(source.clone(), rules[seed % 6]);
            let outcomes: [_; 2] = futures::join!(first, run_second).into();
            let txids: Vec<_> = outcomes.iter().flatten().collect();
            assert_eq!(txids.len(), 1, "seed {seed}: {outcomes:?}");
            environment.sleep(Duration::from_secs(10)).await;
            copy.assert_intact(*txids[0]).await;
        });
    }
}

/// Its downloads share a link of 100 Mbit/s equally.
struct SlowBucket {
    environment: Environment,
    objects: Arc<dyn Bucket>,
    link: tokio::sync::Mutex<()>,
}

#[async_trait]
impl Bucket for SlowBucket {
    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        self.objects.create(name, payload).await
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let bytes = self.objects.get(name, range).await?;
        for _ in 0..bytes.len() / 50_000 {
            let _turn = self.link.lock().await;
            self.environment.sleep(Duration::from_millis(4)).await;
        }
        Ok(bytes)
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        self.objects.head(name).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        self.objects.list(prefix, start_after, limit).await
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        self.objects.delete(names).await
    }
}

#[test]
fn backup_and_its_verification_complete_on_a_slow_link() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        for index in 0..150 {
            fixture.store.commit_writes(&[create_put(
                TENANT,
                "key",
                create_value(index, 1_000_000),
            )]);
        }
        fixture.wait_until_indexed().await;
        let copy = Destination::new(&environment);
        let [source, destination] =
            [fixture.store.objects.clone(), copy.objects.clone()].map(|objects| {
                let bucket =
                    SlowBucket { environment: environment.clone(), objects, link: ().into() };
                BucketClient::new(environment.clone(), Arc::new(bucket))
            });
        let cache = ObjectCache::open(
            destination.clone(),
            create_cache_config(copy.directory.path(), 1 << 30),
        );
        let context = IndexContext::new(destination, cache, create_small_config());
        assert_eq!(back_up_store(&source, &context, &|_, _, _| {}).await.unwrap().txid, 150);
    });
}
