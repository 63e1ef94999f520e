//! Continuous copies.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use logkv_copy::CopyMode::{Follow, Incremental};
use logkv_copy::{CopyOptions, copy_store};
use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_protocol::Txid;
use logkv_runtime::Environment;
use logkv_storage::testing::Fault;
use logkv_storage::{Bucket, BucketClient};

use crate::backups::write_keys;
use crate::destination::Destination;
use crate::fixture::{
    Fixture, TENANT, create_put, create_small_config, create_value, write_each_second,
};
use crate::support::bucket::CountingBucket;
use crate::support::platform::run_on_virtual_time;

/// Polls `follower` only while `script` runs.
async fn run_beside<T>(
    follower: impl Future<Output: std::fmt::Debug>,
    script: impl Future<Output = T>,
) -> T {
    tokio::select! {
        biased;
        output = script => output,
        outcome = follower => panic!("the follower has ended: {outcome:?}"),
    }
}

async fn start_expiring_store(environment: &Environment) -> Fixture {
    Fixture::start_with_retention(environment, create_small_config(), Duration::from_secs(20)).await
}

async fn read_record(copy: &Destination) -> CopyRecord {
    CopyRecord::read_newest(&copy.get_client()).await.unwrap().unwrap()
}

async fn append_record(copy: &Destination, change: impl FnOnce(&mut CopyRecord)) {
    let mut record = read_record(copy).await;
    record.index += 1;
    change(&mut record);
    record.append(&copy.get_client()).await.unwrap().unwrap();
}

async fn contains_value(objects: &dyn Bucket, value: &[u8]) -> bool {
    for object in objects.list("", "", usize::MAX).await.unwrap() {
        let bytes = objects.get(&object.name, None).await.unwrap();
        if memchr::memmem::find(&bytes, value).is_some() {
            return true;
        }
    }
    false
}

#[test]
fn recoverable_txid_does_not_wait_for_the_index() {
    run_on_virtual_time(1, async |environment| {
        let fixture = start_expiring_store(&environment).await;
        let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
        let first_txid = write_keys(&fixture, 5).await;
        copy.run_backup(source.clone(), None).await.unwrap();
        let follower = copy.run_copy(Follow, source.clone(), Some(("PUT", "index/", Fault::Full)));
        run_beside(follower, async {
            write_each_second(&fixture, 150).await;
            environment.sleep(Duration::from_secs(2)).await;
        })
        .await;
        let (record, txid) = (read_record(&copy).await, fixture.store.get_head_txid());
        assert_eq!((record.head.last_txid, copy.verify_snapshot().await), (txid, txid.0));
        assert_eq!(record.base.unwrap().head.last_txid.0, first_txid);
        assert!(fixture.store.get_time() - record.complete_time < Duration::from_secs(4));
    });
}

#[test]
fn expired_value_is_recoverable_for_the_deletion_delay_and_then_leaves_the_copy() {
    run_on_virtual_time(1, async |environment| {
        let fixture = start_expiring_store(&environment).await;
        let (mut copy, source) = (Destination::new(&environment), &fixture.store.objects);
        copy.deletion_delay = Duration::from_secs(200);
        let value = create_value(1, 100);
        fixture.store.commit_writes(&[create_put(TENANT, "0", value.clone())]);
        run_beside(copy.run_copy(Follow, source.clone(), None), async {
            fixture.advance_time(300).await;
            write_each_second(&fixture, 190).await;
            fixture.store.delete_expired_segments().await;
            assert!(!contains_value(&**source, &value).await);

            let mut earlier = Destination::new(&environment);
            earlier.objects = Arc::new(copy.objects.clone_objects());
            let (record, bucket) = (read_record(&earlier).await, earlier.get_client());
            assert!(record.oldest_index > 0, "no pass has run");
            let base = record.find_recovery_point(&bucket, Txid(1)).await.unwrap();
            assert_eq!(base.head.last_txid, Txid(1));
            append_record(&earlier, |record| record.base = Some(base)).await;
            earlier.verify_snapshot().await;

            for _ in 0..21 {
                write_each_second(&fixture, 10).await;
                copy.verify_snapshot().await;
            }
            assert!(!contains_value(&copy.objects.clone_objects(), &value).await);
            let objects = copy.objects.list("", "", usize::MAX).await.unwrap();
            let horizon = environment.get_wall_time() - Duration::from_secs(400);
            let old_objects = objects.iter().filter(|object| object.last_modified < horizon);
            let old_names: Vec<_> = old_objects.map(|object| &object.name).collect();
            assert_eq!(old_names, ["epochs/0000000001", "store"]);
        })
        .await;
    });
}

#[test]
fn followers_that_pause_in_turn_keep_the_copy_intact_and_current() {
    for seed in 0..6 {
        run_on_virtual_time(seed, async |environment| {
            let fixture = start_expiring_store(&environment).await;
            *fixture.store.records_committed_end.lock() = true;
            let (mut copy, source) = (Destination::new(&environment), &fixture.store.objects);
            copy.deletion_delay = Duration::ZERO;
            let mut first = pin!(copy.run_copy(Follow, source.clone(), None));
            let mut second = pin!(copy.run_copy(Follow, source.clone(), None));
            let run_phase = async || {
                write_each_second(&fixture, 25).await;
                environment
                    .sleep(Duration::from_secs(5).mul_f64(environment.get_random_fraction()))
                    .await;
                let txid = copy.verify_snapshot().await;
                assert!(txid + 2 >= fixture.store.get_head_txid().0, "seed {seed}");
            };
            for _ in 0..4 {
                run_beside(&mut first, run_beside(&mut second, run_phase())).await;
                run_beside(&mut first, run_phase()).await;
                run_beside(&mut second, run_phase()).await;
            }
            append_record(&copy, |record| record.status = CopyStatus::Opened).await;
            let expected = read_record(&copy).await;
            futures::try_join!(first, second).unwrap();
            assert_eq!(read_record(&copy).await, expected);
            copy.verify_snapshot().await;
        });
    }
}

#[test]
fn follower_reports_a_segment_that_the_source_has_lost() {
    // The copy has the first of the segments.
    for (lost_range, expected) in
        [(1..2, "records it as committed"), (0..3, "has lost or replaced it")]
    {
        run_on_virtual_time(1, async |environment| {
            let fixture = Fixture::start(&environment, create_small_config()).await;
            *fixture.store.records_committed_end.lock() = true;
            drop(fixture.indexer);
            let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
            let write_key = || {
                let segment = fixture.store.commit_writes(&[create_put(TENANT, "key", "value")]);
                segment.header.position.get_object_name()
            };
            let first_name = write_key();
            let mut follower = pin!(copy.run_copy(Follow, source.clone(), None));
            run_beside(&mut follower, environment.sleep(Duration::from_secs(10))).await;
            let names = [first_name, write_key(), write_key()];
            source.delete(&names[lost_range]).await.unwrap();
            let error = follower.await.unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
            assert_eq!(copy.verify_snapshot().await, 1);
        });
    }
}

#[test]
fn follower_does_not_continue_in_a_root_that_was_emptied() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
        let mut follower = pin!(copy.run_copy(Follow, source.clone(), None));
        run_beside(&mut follower, write_each_second(&fixture, 20)).await;
        write_each_second(&fixture, 2).await;
        let objects = copy.objects.list("", "", usize::MAX).await.unwrap();
        let names: Vec<_> = objects.into_iter().map(|object| object.name).collect();
        copy.objects.delete(&names).await.unwrap();
        let outcome = environment.timeout(Duration::from_secs(60), follower).await;
        let error = outcome.expect("the follower has continued").unwrap_err();
        assert!(error.to_string().contains("expected an empty root"), "{error}");
    });
}

#[test]
fn backward_step_of_the_destination_clock_deletes_no_layer_of_a_retained_base() {
    for step_s in [15, 30, 90] {
        run_on_virtual_time(1, async |environment| {
            let fixture = Fixture::start(&environment, create_small_config()).await;
            let (mut copy, source) = (Destination::new(&environment), &fixture.store.objects);
            copy.deletion_delay = Duration::from_secs(40);
            let bucket = CountingBucket::new(&environment, copy.objects.clone());
            let follower =
                copy.copy_to_context(Follow, source.clone(), copy.wrap_bucket(bucket.clone()));
            let verify_retained_bases = async || {
                let mut earlier = Destination::new(&environment);
                earlier.objects = Arc::new(copy.objects.clone_objects());
                let (newest, client) = (read_record(&earlier).await, earlier.get_client());
                for index in (newest.oldest_index..newest.index).step_by(10) {
                    let name = CopyRecord::get_object_name(index);
                    let base = client.get_stored::<CopyRecord>(&name).await.unwrap().base;
                    append_record(&earlier, |record| record.base = base).await;
                    earlier.verify_snapshot().await;
                }
                newest.oldest_index
            };
            run_beside(follower, async {
                write_each_second(&fixture, 80).await;
                let step_index = read_record(&copy).await.index;
                *bucket.clock_step.lock() =
                    Some((environment.get_wall_time(), Duration::from_secs(step_s)));
                while verify_retained_bases().await <= step_index {
                    write_each_second(&fixture, 10).await;
                }
            })
            .await;
        });
    }
}

#[test]
fn standby_keeps_the_log_that_expires_while_interrupted_runs_take_the_copy_over() {
    run_on_virtual_time(1, async |environment| {
        let fixture = start_expiring_store(&environment).await;
        let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
        let interrupt_runs = async {
            loop {
                append_record(&copy, |record| record.run_id += 1).await;
                environment.sleep(Duration::from_secs(8)).await;
            }
        };
        run_beside(Box::pin(copy.run_copy(Follow, source.clone(), None)), async {
            write_each_second(&fixture, 10).await;
            let expire_segments = async {
                write_each_second(&fixture, 190).await;
                fixture.store.delete_expired_segments().await;
            };
            run_beside(interrupt_runs, expire_segments).await;
            let name = read_record(&copy).await.head.end.get_object_name();
            assert!(source.head(&name).await.is_err(), "{name} has not expired");
            write_each_second(&fixture, 30).await;
            environment.sleep(Duration::from_secs(5)).await;
        })
        .await;
        let txid = fixture.store.get_head_txid();
        assert_eq!(
            (read_record(&copy).await.head.last_txid, copy.verify_snapshot().await),
            (txid, txid.0)
        );
    });
}

#[test]
fn standby_copies_the_log_beside_a_lasting_backup_but_not_beside_a_follower() {
    for mode in [Incremental, Follow] {
        run_on_virtual_time(1, async |environment| {
            let fixture = Fixture::start(&environment, create_small_config()).await;
            let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
            let standby_source = CountingBucket::new(&environment, source.clone());
            let other_source = CountingBucket::new(&environment, source.clone());
            if mode == Incremental {
                *other_source.latency.lock() = Duration::from_secs(3)..Duration::from_secs(4);
            }
            let write_marker = async {
                let run_id = read_record(&copy).await.run_id;
                while read_record(&copy).await.run_id == run_id {
                    write_each_second(&fixture, 1).await;
                }
                write_each_second(&fixture, 18).await;
                standby_source.take_counts();
                fixture.store.commit_writes(&[create_put(TENANT, "key", "MARKED-VALUE")]);
                environment.sleep(Duration::from_secs(2)).await;
                assert!(contains_value(&*copy.objects, b"MARKED-VALUE").await, "{mode:?}");
                let is_idle = standby_source.take_counts().get_count == 0;
                assert_eq!(is_idle, mode == Follow);
            };
            run_beside(Box::pin(copy.run_copy(Follow, standby_source.clone(), None)), async {
                write_each_second(&fixture, 20).await;
                run_beside(Box::pin(copy.run_copy(mode, other_source, None)), write_marker).await;
            })
            .await;
        });
    }
}

#[test]
fn follower_reports_no_recoverable_txid_while_its_copy_lacks_an_object() {
    for (prefix, suffix) in [("log/", ""), ("", ".keys"), ("epochs/", ""), ("store", "")] {
        run_on_virtual_time(1, async |environment| {
            let fixture = start_expiring_store(&environment).await;
            write_each_second(&fixture, 10).await;
            let (copy, txid) = (Destination::new(&environment), write_keys(&fixture, 5).await);
            let source = BucketClient::new(environment.clone(), fixture.store.objects.clone());
            let options = CopyOptions { mode: Follow, ..<_>::default() };
            let read_gauges = async || {
                environment.sleep(Duration::from_secs(300)).await;
                let (txid, lag) = options.gauges.get_recovery_point(environment.get_instant());
                (txid.0, lag > Duration::from_secs(60))
            };
            let script = async {
                assert_eq!(read_gauges().await, (txid, false));
                let mut names = copy.get_client().list_names(prefix, "", |_| true).await.unwrap();
                names.retain(|name| name.ends_with(suffix));
                let earlier_objects = copy.objects.clone_objects();
                copy.objects.delete(&names).await.unwrap();
                assert_eq!(read_gauges().await, (0, true), "{names:?}");
                for name in names {
                    let bytes = earlier_objects.get(&name, None).await.unwrap();
                    copy.objects.create(&name, bytes).await.unwrap();
                }
                assert_eq!(read_gauges().await, (txid, false));
            };
            let context = copy.create_context(None);
            run_beside(Box::pin(copy_store(&source, &context, &options, &|_, _, _| {})), script)
                .await;
        });
    }
}

#[test]
fn follower_reports_no_damage_for_the_404_of_a_head_alone() {
    run_on_virtual_time(1, async |environment| {
        let fixture = start_expiring_store(&environment).await;
        write_each_second(&fixture, 10).await;
        let (copy, txid) = (Destination::new(&environment), write_keys(&fixture, 5).await);
        let source = BucketClient::new(environment.clone(), fixture.store.objects.clone());
        let options = CopyOptions { mode: Follow, ..<_>::default() };
        let context = copy.create_context(Some(("HEAD", "index/", Fault::NotFound)));
        let follower = Box::pin(copy_store(&source, &context, &options, &|_, _, _| {}));
        run_beside(follower, environment.sleep(Duration::from_secs(300))).await;
        assert_eq!(options.gauges.get_recovery_point(environment.get_instant()).0, Txid(txid));
    });
}
