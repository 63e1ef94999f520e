//! Backups that extend an earlier one.

use std::sync::Arc;
use std::time::Duration;

use logkv_copy::CopyError;
use logkv_copy::CopyMode::{Follow, Full, Incremental};
use logkv_index::rebuild_index;
use logkv_log::state::{ControlRecord, TimeChunk};
use logkv_protocol::Timestamp;
use logkv_storage::Bucket;
use logkv_storage::envelope::Stored;
use logkv_storage::testing::TestBucket;

use crate::backups::write_keys;
use crate::destination::Destination;
use crate::fixture::{Fixture, create_small_config, write_each_second};
use crate::support::bucket::CountingBucket;
use crate::support::platform::run_on_virtual_time;

/// Commits one write in each of `duration_s` seconds.
pub async fn archive_times(fixture: &Fixture) {
    let chunk = fixture.store.log.lock().state.committed.times.copy_oldest(4, Timestamp(u64::MAX));
    let (chunk, objects) = (chunk.unwrap(), &fixture.store.objects);
    let name = TimeChunk::get_object_name(chunk.get_last_time());
    objects.create(&name, chunk.encode().into()).await.unwrap();
    fixture.store.commit_record(ControlRecord::ArchiveTimes(chunk.get_last_time())).unwrap();
}

#[test]
fn requests_of_a_second_backup_do_not_grow_with_the_history() {
    let request_counts = [200, 2000].map(|history_s| {
        let mut request_count = 0;
        run_on_virtual_time(1, async |environment| {
            // The retention closes a window every few minutes.
            let retention = Duration::from_secs(3000);
            let fixture =
                Fixture::start_with_retention(&environment, create_small_config(), retention).await;
            write_each_second(&fixture, history_s).await;
            let copy = Destination::new(&environment);
            copy.run_backup(fixture.store.objects.clone(), None).await.unwrap();
            let txid = write_keys(&fixture, 10).await;
            // It also writes a checkpoint, as a sequencer does.
            fixture.store.delete_expired_segments().await;
            let bucket =
                Arc::new(TestBucket::new(environment.clone(), copy.objects.clone(), false));
            let source = CountingBucket::new(&environment, fixture.store.objects.clone());
            let context = copy.wrap_bucket(bucket.clone());
            let report = copy.copy_to_context(Incremental, source.clone(), context).await.unwrap();
            assert_eq!((report.txid, bucket.count_requests("LIST", "index/")), (txid, 0));
            let counts =
                ["GET", "HEAD", "PUT", "LIST"].map(|method| bucket.count_requests(method, ""));
            request_count = counts.iter().sum::<usize>() + *source.request_count.borrow() as usize;
            copy.assert_intact(txid).await;
        });
        request_count
    });
    assert!(request_counts.iter().all(|count| *count < 200), "{request_counts:?}");
}

#[test]
fn backup_that_is_killed_at_any_request_leaves_a_usable_copy() {
    for kill_index in 0.. {
        let mut is_killed = false;
        run_on_virtual_time(kill_index, async |environment| {
            let fixture = Fixture::start(&environment, create_small_config()).await;
            *fixture.store.records_committed_end.lock() = true;
            let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
            let first_txid = write_keys(&fixture, 5).await;
            archive_times(&fixture).await;
            copy.run_backup(source.clone(), None).await.unwrap();
            write_keys(&fixture, 5).await;
            archive_times(&fixture).await;
            let txid = write_keys(&fixture, 5).await;
            let bucket = CountingBucket::new(&environment, copy.objects.clone());
            *bucket.latency.lock() = Duration::from_millis(1)..Duration::from_millis(50);
            let mut request_counts = bucket.request_count.subscribe();
            let context = copy.wrap_bucket(bucket);
            is_killed = tokio::select! {
                biased;
                _ = request_counts.wait_for(|count| *count > kill_index) => true,
                outcome = copy.copy_to_context(Incremental, source.clone(), context) => !outcome.unwrap().is_complete,
            };
            let usable_txid = copy.verify_snapshot().await;
            assert!((first_txid..=txid).contains(&usable_txid));
            let restored = Destination::new(&environment);
            assert_eq!(restored.run_backup(copy.objects.clone(), None).await, Ok(usable_txid));
            restored.assert_intact(usable_txid).await;
            assert_eq!(copy.run_copy(Incremental, source.clone(), None).await.unwrap().txid, txid);
            copy.assert_intact(txid).await;
        });
        if !is_killed {
            return assert!(kill_index > 40, "the backup made only {kill_index} requests");
        }
    }
}

#[test]
fn refused_backup_changes_nothing() {
    run_on_virtual_time(1, async |environment| {
        let (fixture, other) = (
            Fixture::start(&environment, create_small_config()).await,
            Fixture::start(&environment, create_small_config()).await,
        );
        let (copy, txid) = (Destination::new(&environment), write_keys(&fixture, 5).await);
        copy.run_backup(fixture.store.objects.clone(), None).await.unwrap();
        write_keys(&fixture, 5).await;
        let assert_refused = async |mode, source: &Fixture, expected: &str| {
            let objects = copy.objects.list("", "", usize::MAX).await.unwrap();
            let error = copy.run_copy(mode, source.store.objects.clone(), None).await.unwrap_err();
            assert!(error.to_string().contains(expected), "{mode:?}: {error}");
            assert_eq!(copy.objects.list("", "", usize::MAX).await.unwrap(), objects);
        };
        assert_refused(Full, &fixture, "or --incremental").await;
        for mode in [Incremental, Follow] {
            assert_refused(mode, &other, "of another store").await;
        }
        for (mode, destination, expected) in [
            (Incremental, &copy, "are the same copy"),
            (Follow, &Destination::new(&environment), "is itself a copy"),
        ] {
            let error = destination.run_copy(mode, copy.objects.clone(), None).await.unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
        // A sequencer that has survived a restore in place claims without opening the copy.
        crate::paused_backups::create_claim(&*copy.objects, logkv_log::format::Epoch(2), 2).await;
        assert_refused(Incremental, &fixture, "belongs to its own cluster").await;
        copy.assert_intact(txid).await;
        for mode in [Full, Incremental, Follow] {
            assert_refused(mode, &fixture, "a cluster has started on it").await;
        }
    });
}

#[test]
fn backup_names_the_expired_segment_that_it_needs() {
    run_on_virtual_time(1, async |environment| {
        let retention = Duration::from_secs(20);
        let fixture =
            Fixture::start_with_retention(&environment, create_small_config(), retention).await;
        let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
        let txid = write_keys(&fixture, 5).await;
        copy.run_backup(source.clone(), None).await.unwrap();
        write_each_second(&fixture, 150).await;
        fixture.store.delete_expired_segments().await;
        for mode in [Incremental, Follow] {
            let error = copy.run_copy(mode, source.clone(), None).await.unwrap_err();
            assert!(error.to_string().contains("the source has expired log/"), "{error}");
        }
        assert_eq!(copy.verify_snapshot().await, txid);
    });
}

#[test]
fn corrupt_new_layer_does_not_replace_the_base() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
        write_keys(&fixture, 5).await;
        copy.run_backup(source.clone(), None).await.unwrap();
        let old_names = fixture.store.list_names("index/").await;
        let txid = write_keys(&fixture, 5).await;
        let mut names = fixture.store.list_names("index/").await;
        names.retain(|name| name.ends_with(".keys") && !old_names.contains(name));
        let mut bytes = source.get(&names[0], None).await.unwrap().to_vec();
        bytes[0] ^= 1;
        source.delete(&names[..1]).await.unwrap();
        source.create(&names[0], bytes.into()).await.unwrap();
        let outcome = copy.run_copy(Incremental, source.clone(), None).await;
        assert!(matches!(&outcome, Err(CopyError::Refused(text)) if text.contains("is damaged")));
        copy.assert_intact(txid).await;
    });
}

#[test]
fn corrupt_layer_of_a_rebuilt_window_does_not_replace_the_base() {
    run_on_virtual_time(1, async |environment| {
        let retention = Duration::from_secs(600);
        let fixture =
            Fixture::start_with_retention(&environment, create_small_config(), retention).await;
        let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
        write_each_second(&fixture, 5).await;
        fixture.advance_time(60).await;
        let txid = copy.run_backup(source.clone(), None).await.unwrap();
        let old_names = fixture.store.list_names("index/").await;
        let context = fixture.start_cold_node().context;
        rebuild_index(&context, &*fixture.store, &|_, _, _| {}).await.unwrap();
        let mut names = fixture.store.list_names("index/").await;
        names.retain(|name| name.ends_with(".keys") && !old_names.contains(name));
        let mut bytes = source.get(&names[0], None).await.unwrap().to_vec();
        bytes[0] ^= 1;
        source.delete(&names[..1]).await.unwrap();
        source.create(&names[0], bytes.into()).await.unwrap();
        let outcome = copy.run_copy(Incremental, source.clone(), None).await;
        assert!(matches!(&outcome, Err(CopyError::Refused(text)) if text.contains(&names[0])));
        copy.assert_intact(txid).await;
    });
}
