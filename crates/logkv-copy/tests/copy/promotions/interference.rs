//! Promotions beside a follower, and those that the source's or the copy's expiry overtakes.

use std::pin::pin;

use logkv_copy::CopyMode::Follow;

use logkv_index::{IndexConfig, IndexContext};
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_storage::envelope::FormatVersion;

use super::*;
use crate::support::bucket::CountingBucket;

/// Makes the newest base of `copy` one of release 0.4.
async fn remove_checked_suffix(copy: &Destination) {
    let mut record = read_record(copy).await;
    let base = record.base.as_mut().unwrap();
    let bytes = copy.objects.get(&base.name, None).await.unwrap();
    base.name = base.name.replace("-checked", "");
    copy.objects.create(&base.name, bytes).await.unwrap();
    record.index += 1;
    record.append(&copy.get_client()).await.unwrap().unwrap();
}

/// Appends records as a follower without latency does, until another process appends one or `is_idle`.
async fn append_records(regions: &Regions, is_idle: impl AsyncFn() -> bool) {
    let (bucket, mut record) = (regions.copy.get_client(), read_record(&regions.copy).await);
    record.status = CopyStatus::Following;
    loop {
        record.index += 1;
        if is_idle().await || record.append(&bucket).await.unwrap().is_none() {
            return std::future::pending().await;
        }
        regions.environment.sleep(Duration::from_millis(700)).await;
    }
}

async fn promote_beside_follower(
    regions: &Regions,
    [source, copy]: [Arc<TestBucket>; 2],
    round_trip_ms: u64,
    options: &PromotionOptions,
) -> Result<PromotionReport, CopyError> {
    copy.disable_latency();
    copy.set_faults(move |_| Some(Fault::Delay(Duration::from_millis(round_trip_ms))));
    tokio::select! {
        biased;
        () = append_records(regions, async || regions.is_source_fenced().await) => unreachable!(),
        outcome = regions.promote_copy([source, copy], options) => outcome,
        () = regions.environment.sleep(Duration::from_secs(600)) => panic!("no end at {round_trip_ms} ms"),
    }
}

async fn wait_for_request(environment: &Environment, bucket: &TestBucket, prefix: &str) {
    while bucket.count_requests("PUT", prefix) == 0 {
        environment.sleep(Duration::from_millis(10)).await;
    }
}

/// Runs a planned move, which must not end before its terminal claim. The fixture ignores seals, so it stops there.
async fn promote_until_fence(
    fixture: &Fixture,
    source: Arc<CountingBucket>,
    copy: &Arc<IndexContext>,
) {
    let (environment, objects) = (&fixture.store.environment, &fixture.store.objects);
    let wait_for_fence = async {
        while objects.head(&EpochClaim::get_object_name(Epoch(2))).await.is_err() {
            environment.sleep(Duration::from_millis(10)).await;
        }
    };
    let (client, options) = (BucketClient::new(environment.clone(), source), <_>::default());
    tokio::select! {
        biased;
        () = wait_for_fence => {}
        outcome = Box::pin(promote_copy(Ok(client), copy, &options, &|_, _, _| {})) => panic!("{outcome:?}"),
    }
}

/// A follower expires the first base after 60 s.
pub(super) async fn create_regions_with_two_bases(environment: &Environment) -> Regions {
    let extend_store = async |fixture: &Fixture, copy: &Destination| {
        write_keys(fixture, 5).await;
        copy.run_copy(Incremental, fixture.store.objects.clone(), None).await.unwrap();
    };
    let mut regions = Regions::create(environment, extend_store).await;
    regions.copy.deletion_delay = Duration::from_secs(60);
    regions
}

async fn clone_region(environment: &Environment, objects: &dyn Bucket) -> Destination {
    let clone = Destination::new(environment);
    replace_objects(&clone, objects).await;
    clone
}

async fn replace_objects(region: &Destination, objects: &dyn Bucket) {
    region.objects.delete(&list_names(region, "").await).await.unwrap();
    for object in objects.list("", "", usize::MAX).await.unwrap() {
        let bytes = objects.get(&object.name, None).await.unwrap();
        region.objects.create(&object.name, bytes).await.unwrap();
    }
}

#[test]
fn distant_promotion_takes_the_copy_over_from_a_follower_of_release_0_4() {
    for round_trip_ms in [350, 400, 467, 550] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            remove_checked_suffix(&regions.copy).await;
            let (buckets, options) = (regions.connect_buckets(), <_>::default());
            let report = promote_beside_follower(&regions, buckets, round_trip_ms, &options).await;
            assert_eq!(report.unwrap().txid, regions.last_txid);
            assert!(read_record(&regions.copy).await.base.unwrap().is_checked());
        });
    }
}

#[test]
fn distant_forced_promotion_stops_the_follower_of_a_source_that_it_cannot_fence() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let (buckets, options) = (regions.connect_buckets(), create_forced_options());
        set_fault(&buckets[0], "PUT", "", Fault::Fail);
        let report = promote_beside_follower(&regions, buckets, 400, &options).await;
        assert_eq!(report.unwrap().txid, regions.last_txid);
    });
}

#[test]
fn promotion_ends_although_a_follower_appends_records_within_its_round_trip() {
    for is_checked in [true, false] {
        run_on_virtual_time(1, async |environment| {
            let extend_store =
                async |fixture: &Fixture, _: &_| write_each_second(fixture, 40).await;
            let regions = Regions::create(&environment, extend_store).await;
            if !is_checked {
                remove_checked_suffix(&regions.copy).await;
            }
            let buckets = regions.connect_buckets();
            match promote_beside_follower(&regions, buckets, 900, &<_>::default()).await {
                Ok(report) => assert_eq!(report.txid, regions.last_txid),
                Err(error) => assert!(error.to_string().contains("stop that process"), "{error}"),
            }
            assert_eq!(regions.is_source_fenced().await, is_checked);
        });
    }
}

#[test]
fn slow_verification_accepts_a_copy_whose_follower_keeps_deleting_its_bases() {
    for seed in 0..3 {
        run_on_virtual_time(seed, async |environment| {
            let fixture = Fixture::start(&environment, create_small_config()).await;
            let (mut copy, objects) = (Destination::new(&environment), &fixture.store.objects);
            copy.deletion_delay = Duration::from_secs(1);
            let run_promotion = async {
                environment.sleep(Duration::from_secs(60)).await;
                let bucket =
                    Arc::new(TestBucket::new(environment.clone(), copy.objects.clone(), true));
                let clock = environment.clone();
                bucket.set_faults(move |request| {
                    let delay = Duration::from_secs_f64(1.0 + 2.0 * clock.get_random_fraction());
                    request.matches("GET", "").then_some(Fault::Delay(delay))
                });
                let source = CountingBucket::new(&environment, objects.clone());
                *source.latency.lock() = Duration::from_millis(50)..Duration::from_millis(100);
                promote_until_fence(&fixture, source, &copy.wrap_bucket(bucket)).await;
            };
            tokio::select! {
                biased;
                () = run_promotion => {}
                outcome = copy.run_copy(Follow, objects.clone(), None) => panic!("{outcome:?}"),
                () = write_each_second(&fixture, 900) => panic!("seed {seed}: no fence"),
            }
        });
    }
}

#[test]
fn follower_expires_no_base_of_a_promotion_through_a_txid_after_the_fence() {
    run_on_virtual_time(1, async |environment| {
        let regions = create_regions_with_two_bases(&environment).await;
        let (txid, buckets) = (regions.copied_txid + 1, regions.connect_buckets());
        let options = PromotionOptions { through_txid: Some(Txid(txid)), ..<_>::default() };
        let mut promotion = pin!(regions.promote_copy(buckets.clone(), &options));
        tokio::select! {
            biased;
            () = wait_for_request(&environment, &buckets[0], "epochs/") => {}
            outcome = &mut promotion => panic!("{outcome:?}"),
        }
        let follower = regions.copy.run_copy(Follow, regions.source.objects.clone(), None);
        drop(environment.timeout(Duration::from_secs(300), follower).await);
        assert_eq!(promotion.await.unwrap().txid, txid);
        assert_eq!(regions.copy.verify_snapshot().await, txid);
    });
}

#[test]
fn promotion_completes_although_the_source_expires_segments_before_the_terminal_claim_arrives() {
    // The run is killed at its first upload under that prefix after the fence, and repeated.
    for kill_prefix in [None, Some("copy/records/"), Some("index/"), Some("copy/bases/")] {
        run_on_virtual_time(1, async |environment| {
            let mut earlier_source = None;
            let extend_store = async |fixture: &Fixture, _: &_| {
                earlier_source = Some(clone_region(&environment, &*fixture.store.objects).await);
                write_each_second(fixture, 190).await;
                fixture.store.delete_expired_segments().await;
            };
            let mut regions = Regions::create(&environment, extend_store).await;
            let later_source = std::mem::replace(&mut regions.source, earlier_source.unwrap());
            let (buckets, options) = (regions.connect_buckets(), <_>::default());
            set_fault(&buckets[0], "PUT", "epochs/", Fault::Fail);
            let mut promotion = Box::pin(regions.promote_copy(buckets.clone(), &options));
            tokio::select! {
                biased;
                () = wait_for_request(&environment, &buckets[0], "epochs/") => {}
                outcome = &mut promotion => panic!("{outcome:?}"),
            }
            replace_objects(&regions.source, &*later_source.objects).await;
            buckets[0].set_faults(|_| None);
            if let Some(prefix) = kill_prefix {
                set_fault(&buckets[1], "PUT", prefix, Fault::Full);
                promotion.await.unwrap_err();
                assert!(regions.is_source_fenced().await);
                promotion = Box::pin(regions.promote_copy(regions.connect_buckets(), &options));
            }
            let report = promotion.await.unwrap();
            assert_eq!((report.txid, report.is_source_fenced), (regions.last_txid, true));
            assert_eq!(regions.copy.verify_snapshot().await, regions.last_txid);
        });
    }
}

#[test]
fn next_run_copies_the_first_segments_that_a_base_of_release_0_4_lacks() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        remove_checked_suffix(&regions.copy).await;
        regions.copy.objects.delete(&list_names(&regions.copy, "log/").await[..3]).await.unwrap();
        let follower = regions.copy.run_copy(Follow, regions.source.objects.clone(), None);
        environment.timeout(Duration::from_secs(30), follower).await.unwrap_err();
        assert_eq!(regions.copy.verify_snapshot().await, regions.last_txid);
    });
}

async fn upgrade_source_after_copy_by_release_0_4(regions: &Regions) {
    let source = regions.source.get_client();
    let mut claim = EpochClaim::find_newest(&source, Epoch(0)).await.unwrap().unwrap();
    (claim.epoch, claim.format_version) = (claim.epoch.get_next(), FormatVersion::V5);
    source.create(&EpochClaim::get_object_name(claim.epoch), claim.encode().into()).await.unwrap();
    remove_checked_suffix(&regions.copy).await;
}

async fn append_following_record(regions: &Regions) {
    let mut record = read_record(&regions.copy).await;
    (record.index, record.status) = (record.index + 1, CopyStatus::Following);
    record.append(&regions.copy.get_client()).await.unwrap().unwrap();
}

#[test]
fn planned_move_accepts_a_copy_that_release_0_4_has_followed() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        upgrade_source_after_copy_by_release_0_4(&regions).await;
        append_following_record(&regions).await;
        let report = regions.promote_copy(regions.connect_buckets(), &<_>::default()).await;
        assert_eq!(report.unwrap().txid, regions.last_txid);
        assert_eq!(regions.copy.verify_snapshot().await, regions.last_txid);
    });
}

#[test]
fn promotion_through_a_txid_accepts_a_copy_that_release_0_4_has_followed() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        upgrade_source_after_copy_by_release_0_4(&regions).await;
        append_following_record(&regions).await;
        let options =
            PromotionOptions { through_txid: Some(Txid(regions.copied_txid)), ..<_>::default() };
        let report = regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
        assert_eq!((report.txid, report.is_source_fenced), (regions.copied_txid, true));
    });
}

#[test]
fn failed_promotion_through_a_txid_is_repeatable_on_a_backup_of_release_0_4() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        upgrade_source_after_copy_by_release_0_4(&regions).await;
        let options =
            PromotionOptions { through_txid: Some(Txid(regions.copied_txid)), ..<_>::default() };
        let buckets = regions.connect_buckets();
        set_fault(&buckets[0], "PUT", "epochs/", Fault::Refuse);
        regions.promote_copy(buckets, &options).await.unwrap_err();
        assert_eq!(read_record(&regions.copy).await.status, CopyStatus::Following);
        let report = regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
        assert_eq!((report.txid, report.is_source_fenced), (regions.copied_txid, true));
    });
}

#[test]
fn segment_that_is_recorded_after_the_listing_is_corrupt_only_if_it_is_missing() {
    for is_stored in [true, false] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let mut record = read_record(&regions.copy).await;
            let start = record.head.end;
            let get_position = |offset| start.epoch.get_position(start.slot + offset);
            let copy_segment = async |offset| {
                let name = get_position(offset).get_object_name();
                let bytes = regions.source.objects.get(&name, None).await.unwrap();
                regions.copy.objects.create(&name, bytes).await.unwrap();
            };
            // The segment at offset 2 stays uncopied, above the recorded head.
            for offset in [1, 3, 4, 5] {
                copy_segment(offset).await;
            }
            let [_, bucket] = regions.connect_buckets();
            set_fault(&bucket, "LIST", "copy/records/", Fault::Delay(Duration::from_secs(3)));
            let reader = LogReader::new(
                BucketClient::new(environment.clone(), bucket.clone()),
                record.store_id,
            );
            let advance_head = async {
                while bucket.count_requests("LIST", "copy/records/") == 0 {
                    environment.sleep(Duration::from_millis(10)).await;
                }
                if is_stored {
                    copy_segment(0).await;
                }
                (record.index, record.head.end) = (record.index + 1, get_position(2));
                record.append(&regions.copy.get_client()).await.unwrap().unwrap();
            };
            let (outcome, ()) =
                tokio::join!(reader.find_verified_end(start, start.epoch), advance_head);
            if is_stored {
                assert_eq!(outcome.unwrap(), get_position(2));
            } else {
                assert!(outcome.unwrap_err().to_string().contains("records it as committed"));
            }
        });
    }
}

/// Release 0.4 refuses an envelope with version 5, and does not read the claims of a copy.
#[test]
fn objects_that_release_0_4_polls_have_the_version_of_the_store() {
    for version in [FormatVersion::V4, FormatVersion::V5] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create(&environment, async |fixture, copy| {
                let change = SettingsChange::UpgradeFormat(version);
                fixture.store.commit_record(ControlRecord::ChangeSettings(change)).unwrap();
                let follower = copy.run_copy(Follow, fixture.store.objects.clone(), None);
                environment.timeout(Duration::from_secs(10), follower).await.unwrap_err();
            })
            .await;
            let read_version = async |name: &str| {
                let bytes = regions.copy.objects.get(name, None).await.unwrap();
                FormatVersion(u32::from_le_bytes(bytes[4..8].try_into().unwrap()))
            };
            let record = read_record(&regions.copy).await;
            let mut segment_version = FormatVersion::V4;
            for name in list_names(&regions.copy, "log/").await {
                segment_version = segment_version.max(read_version(&name).await);
            }
            let base_version = read_version(&record.base.unwrap().name).await;
            let record_version = read_version(&CopyRecord::get_object_name(record.index)).await;
            assert_eq!([segment_version, base_version, record_version], [version; 3]);
            // A waiting process reads this record, and then exits on the claim.
            regions.promote_copy(regions.connect_buckets(), &<_>::default()).await.unwrap();
            let name = CopyRecord::get_object_name(read_record(&regions.copy).await.index);
            assert_eq!(read_version(&name).await, FormatVersion::V4);
        });
    }
}

#[test]
fn follower_continues_after_a_promotion_through_a_txid_has_failed_to_fence() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let follow = || regions.copy.run_copy(Follow, regions.source.objects.clone(), None);
        let promote = async {
            environment.sleep(Duration::from_secs(10)).await;
            let through_txid = Some(Txid(regions.last_txid));
            let options = PromotionOptions { through_txid, ..<_>::default() };
            let buckets = regions.connect_buckets();
            set_fault(&buckets[0], "PUT", "epochs/", Fault::Fail);
            regions.promote_copy(buckets, &options).await.unwrap_err();
            let end = claims::append_epoch(&[&regions.source]).await;
            environment.sleep(Duration::from_secs(60)).await;
            assert_eq!(read_record(&regions.copy).await.head.end, end);
        };
        tokio::select! {
            biased;
            outcome = Box::pin(follow()) => panic!("the follower has ended: {outcome:?}"),
            () = Box::pin(promote) => {}
        }
    });
}

#[test]
fn follower_expires_no_base_while_the_source_is_fenced_for_its_copy() {
    run_on_virtual_time(1, async |environment| {
        let regions = create_regions_with_two_bases(&environment).await;
        // A run was killed after its terminal claim.
        let (source, epoch) = (regions.source.get_client(), Epoch(2));
        let fence = EpochClaim {
            epoch,
            claimant_id: read_record(&regions.copy).await.copy_id,
            promotion_epoch: epoch,
            successor: Some("s3://standby".into()),
            ..EpochClaim::read(&source, Epoch(1)).await.unwrap()
        };
        source.create(&EpochClaim::get_object_name(epoch), fence.encode().into()).await.unwrap();
        let follower = regions.copy.run_copy(Follow, regions.source.objects.clone(), None);
        assert!(environment.timeout(Duration::from_secs(300), follower).await.is_err());
        let txid = regions.copied_txid + 1;
        let options = PromotionOptions { through_txid: Some(Txid(txid)), ..<_>::default() };
        let report = regions.promote_copy(regions.connect_buckets(), &options).await;
        assert_eq!(report.unwrap().txid, txid);
        assert_eq!(regions.copy.verify_snapshot().await, txid);
    });
}

#[test]
fn follower_expires_no_base_of_a_promotion_through_a_txid_for_an_hour_before_the_fence() {
    for is_killed in [false, true] {
        run_on_virtual_time(1, async |environment| {
            let regions = create_regions_with_two_bases(&environment).await;
            let (txid, buckets) = (regions.copied_txid + 1, regions.connect_buckets());
            let options = PromotionOptions { through_txid: Some(Txid(txid)), ..<_>::default() };
            set_fault(&buckets[0], "PUT", "epochs/", Fault::Fail);
            let mut promotion = pin!(regions.promote_copy(buckets.clone(), &options));
            tokio::select! {
                biased;
                () = wait_for_request(&environment, &buckets[0], "epochs/") => {}
                outcome = &mut promotion => panic!("{outcome:?}"),
            }
            environment.sleep(Duration::from_secs(if is_killed { 3500 } else { 3000 })).await;
            let follower = regions.copy.run_copy(Follow, regions.source.objects.clone(), None);
            environment.timeout(Duration::from_secs(300), follower).await.unwrap_err();
            assert_eq!(read_record(&regions.copy).await.oldest_index > 0, is_killed);
            if !is_killed {
                buckets[0].set_faults(|_| None);
                assert_eq!(promotion.await.unwrap().txid, txid);
                assert_eq!(regions.copy.verify_snapshot().await, txid);
            }
            assert_eq!(list_names(&regions.copy, "copy/pins/").await, [""; 0]);
        });
    }
}

#[test]
fn follower_expires_no_base_of_a_promotion_through_a_txid_during_its_verification() {
    run_on_virtual_time(1, async |environment| {
        let regions = create_regions_with_two_bases(&environment).await;
        let (txid, buckets) = (regions.copied_txid + 1, regions.connect_buckets());
        let options = PromotionOptions { through_txid: Some(Txid(txid)), ..<_>::default() };
        let mut promotion = pin!(regions.promote_copy(buckets.clone(), &options));
        // The test of the destination precedes the verification.
        tokio::select! {
            biased;
            () = wait_for_request(&environment, &buckets[1], "checkpoints/probes/") => {}
            outcome = &mut promotion => panic!("{outcome:?}"),
        }
        let follower = regions.copy.run_copy(Follow, regions.source.objects.clone(), None);
        environment.timeout(Duration::from_secs(300), follower).await.unwrap_err();
        assert_eq!(promotion.await.unwrap().txid, txid);
        assert_eq!(regions.copy.verify_snapshot().await, txid);
    });
}

#[test]
fn planned_move_keeps_the_base_if_the_source_deletes_each_manifest_before_it_is_read() {
    run_on_virtual_time(1, async |environment| {
        let (flush_interval, deletion_delay) = [Duration::from_millis(200); 2].into();
        let config = IndexConfig { flush_interval, deletion_delay, ..create_small_config() };
        let fixture = Fixture::start(&environment, config).await;
        let (copy, objects) = (Destination::new(&environment), &fixture.store.objects);
        write_keys(&fixture, 5).await;
        copy.run_backup(objects.clone(), None).await.unwrap();
        let base = read_record(&copy).await.base;
        let run_promotion = async {
            environment.sleep(Duration::from_secs(40)).await;
            let source = CountingBucket::new(&environment, objects.clone());
            *source.index_delay.lock() = (Duration::from_secs(3), true);
            promote_until_fence(&fixture, source, &copy.create_context(None)).await;
        };
        tokio::select! {
            biased;
            () = run_promotion => {}
            () = write_each_second(&fixture, 900) => panic!("no fence"),
        }
        let record = read_record(&copy).await;
        assert_eq!(record.base, base);
        assert!(copy.verify_snapshot().await >= record.head.last_txid.0);
    });
}
