//! A forced promotion succeeds without a fence only if its source takes no write, or is shown to be another store.

use std::cell::Cell;

use logkv_log::format::{ORIGIN_MARKER_NAME, Position};

use super::claims::{append_epoch, read_copied_end};
use super::completeness::append_segments;
use super::*;

const READ_METHODS: [&str; 3] = ["GET", "HEAD", "LIST"];

fn fail_reads(bucket: &TestBucket, methods: Vec<&'static str>, prefix: &'static str, fault: Fault) {
    bucket.set_faults(move |request| {
        methods.iter().any(|method| request.matches(method, prefix)).then_some(fault)
    });
}

/// Promotes beside a writer that only a seal stops, while each combination of reads under `prefix` fails.
fn check_failed_reads(prefix: &'static str, fault: Fault) {
    for (mask, has_later_epoch) in itertools::iproduct!(1..8, [false, true]) {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create(&environment, async |_, _| {}).await;
            if has_later_epoch {
                append_epoch(&[&regions.source]).await;
            }
            let methods = (0..3).filter(|bit| mask >> bit & 1 == 1).map(|bit| READ_METHODS[bit]);
            let methods = Vec::from_iter(methods);
            let case = format!("{fault:?} for {methods:?} {prefix}, {has_later_epoch}");
            let has_readable_log = !methods.contains(&"GET") || !"log/".starts_with(prefix);
            let log = RetainedLog::open(regions.source.get_client()).await.unwrap();
            let head = Cell::new(log.read_head().await.unwrap());
            let (buckets, options) = (regions.connect_buckets(), create_forced_options());
            fail_reads(&buckets[0], methods, prefix, fault);
            let report = tokio::select! {
                biased;
                () = append_segments(&regions, read_record(&regions.copy).await.store_id, &head) => unreachable!(),
                outcome = regions.promote_copy(buckets, &options) => outcome.expect(&case),
            };
            let end = head.get().end;
            let claim = EpochClaim::read(&regions.source.get_client(), end.epoch.get_next()).await;
            assert!(claim.is_ok_and(|claim| claim.is_terminal()), "{case}: {report:?}");
            if has_readable_log {
                let seal = regions.source.objects.head(&end.get_object_name()).await;
                assert!(seal.is_ok(), "{case} has no seal: {report:?}");
                assert_eq!(read_copied_end(&regions.copy).await, end, "{case}: {report:?}");
            }
            let repeat = regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
            assert_eq!((repeat.txid, repeat.is_source_fenced), (report.txid, true), "{case}");
            assert_eq!(regions.copy.verify_snapshot().await, report.txid, "{case}");
        });
    }
}

#[test]
fn failed_reads_of_every_object_excuse_no_fence() {
    for fault in [Fault::Fail, STALL, Fault::Refuse] {
        check_failed_reads("", fault);
    }
}

#[test]
fn failed_reads_of_claims_excuse_no_fence() {
    for prefix in ["epochs/", "epochs/0000000001", "epochs/0000000002", "epochs/0000000003"] {
        check_failed_reads(prefix, Fault::Fail);
    }
}

#[test]
fn failed_reads_of_other_objects_excuse_no_fence() {
    for prefix in ["store", "copy/", "log/", "checkpoints/"] {
        check_failed_reads(prefix, Fault::Fail);
    }
}

#[test]
fn unreadable_source_at_another_location_is_neither_fenced_nor_ignored() {
    for (methods, is_identified) in [(&["LIST"][..], true), (&READ_METHODS, false)] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            regions.source.get_client().create(ORIGIN_MARKER_NAME, <_>::default()).await.unwrap();
            let (buckets, mut options) = (regions.connect_buckets(), create_forced_options());
            options.source.url = "s3://other".into();
            fail_reads(&buckets[0], methods.to_vec(), "", Fault::Fail);
            let outcome = regions.promote_copy(buckets, &options).await;
            assert_eq!(outcome.is_ok(), is_identified, "{methods:?}: {outcome:?}");
            assert_eq!(regions.is_source_fenced().await, is_identified, "{methods:?}");
        });
    }
}

#[test]
fn repeat_does_not_fence_a_former_source_that_it_cannot_read() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        regions.promote_copy(regions.connect_buckets(), &<_>::default()).await.unwrap();
        append_epoch(&[&regions.copy]).await;
        convert_as_release_0_5(&regions.source).await;
        regions.source.run_copy(Incremental, regions.copy.objects.clone(), None).await.unwrap();
        let buckets = regions.connect_buckets();
        fail_reads(&buckets[0], READ_METHODS.to_vec(), "", Fault::Fail);
        let outcome = regions.promote_copy(buckets, &create_forced_options()).await;
        assert!(outcome.is_err() && !regions.is_source_fenced().await, "{outcome:?}");
    });
}

#[test]
fn fence_leaves_no_gap_in_the_claims_after_conflicts_without_an_object() {
    for outage_s in [10, 20] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let (buckets, clock, mut end) = (regions.connect_buckets(), environment.clone(), None);
            buckets[0].set_faults(move |request| {
                let now = clock.get_instant();
                (request.matches("PUT", "epochs/")
                    && now < *end.get_or_insert(now + Duration::from_secs(outage_s)))
                .then_some(Fault::Conflict)
            });
            let report = regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
            let claim = EpochClaim::read(&regions.source.get_client(), Epoch(2)).await;
            assert!(claim.unwrap().is_terminal() && report.is_source_fenced, "{report:?}");
            assert_eq!(regions.copy.verify_snapshot().await, regions.last_txid);
        });
    }
}

#[test]
fn copy_without_a_source_opens_only_if_a_sequencer_can_start_on_it() {
    for (prefix, can_start) in [("index/", true), ("log/", false), ("store", false)] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            regions.copy.objects.delete(&list_names(&regions.copy, prefix).await).await.unwrap();
            let buckets = regions.connect_buckets();
            buckets[0].set_faults(|_| Some(STALL));
            let outcome = regions.promote_copy(buckets, &create_forced_options()).await;
            assert!(format!("{outcome:?}").contains(prefix), "{prefix}: {outcome:?}");
            let is_opened = read_record(&regions.copy).await.status == CopyStatus::Opened;
            assert_eq!((outcome.is_ok(), is_opened), (can_start, can_start), "{outcome:?}");
        });
    }
}

#[test]
fn fence_follows_an_epoch_without_a_claim_although_listings_fail() {
    for prefix in ["", "log/"] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let epoch = append_epoch(&[&regions.source]).await.epoch;
            regions.source.objects.delete(&[EpochClaim::get_object_name(epoch)]).await.unwrap();
            let buckets = regions.connect_buckets();
            set_fault(&buckets[0], "LIST", prefix, Fault::Fail);
            regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
            let claim = EpochClaim::read(&regions.source.get_client(), epoch.get_next()).await;
            assert!(claim.is_ok_and(|claim| claim.is_terminal()), "LIST {prefix}");
        });
    }
}

#[test]
fn fence_follows_the_last_epoch_although_the_descriptor_and_all_claims_are_damaged() {
    // Without listings, only the first slots of the epochs lead to the last one.
    let faults = [(false, None), (true, None), (false, Some(Epoch(2)))];
    for (is_deleted, later_epoch_count, (has_failing_listings, epoch_without_first_slot)) in
        itertools::iproduct!([true, false], [0, 1, 2], faults)
    {
        if epoch_without_first_slot.is_some() && later_epoch_count < 2 {
            continue;
        }
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            for _ in 0..later_epoch_count {
                append_epoch(&[&regions.source]).await;
            }
            let log = RetainedLog::open(regions.source.get_client()).await.unwrap();
            let end = log.read_head().await.unwrap().end;
            let mut names = list_names(&regions.source, "epochs/").await;
            names.push(StoreDescriptor::OBJECT_NAME.into());
            names.extend(
                epoch_without_first_slot.map(|each| each.get_position(0).get_object_name()),
            );
            for name in names {
                match is_deleted {
                    true => regions.source.objects.delete(&[name]).await.unwrap(),
                    false => flip_last_bit(&regions.source, &name).await,
                }
            }
            let buckets = regions.connect_buckets();
            if has_failing_listings {
                set_fault(&buckets[0], "LIST", "", Fault::Fail);
            }
            let outcome = regions.promote_copy(buckets, &create_forced_options()).await;
            let case = format!(
                "{is_deleted}, {later_epoch_count}, {has_failing_listings}, \
                 {epoch_without_first_slot:?}: {outcome:?}"
            );
            let claim = EpochClaim::read(&regions.source.get_client(), end.epoch.get_next()).await;
            assert!(claim.is_ok_and(|claim| claim.is_terminal()) && outcome.is_ok(), "{case}");
            if epoch_without_first_slot.is_none() {
                assert_eq!(read_copied_end(&regions.copy).await, end, "{case}");
            }
        });
    }
}

#[test]
fn forced_move_back_fences_a_source_whose_claims_are_unreadable() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let options = PromotionOptions { destination: "s3://second".into(), ..<_>::default() };
        regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
        let regions = Regions { source: regions.copy, copy: regions.source, ..regions };
        convert_as_release_0_5(&regions.copy).await;
        // The copy's log ends in the epoch of its own terminal claim.
        regions.copy.run_copy(Incremental, regions.source.objects.clone(), None).await.unwrap();
        append_epoch(&[&regions.source]).await;
        let buckets = regions.connect_buckets();
        set_fault(&buckets[0], "GET", "", Fault::Fail);
        let report = regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
        assert!(regions.is_source_fenced().await, "{report:?}");
        assert_eq!(report.source_successor, None);
    });
}

/// Returns the source and a backup of it that precedes a move to another copy. That copy's first sequencer has
/// started, the source has followed it, and with `has_moved_back` the source is the store again.
async fn create_regions_after_move(environment: &Environment, has_moved_back: bool) -> Regions {
    let (regions, backup) =
        (Regions::create_lagging(environment).await, Destination::new(environment));
    backup.run_backup(regions.source.objects.clone(), None).await.unwrap();
    let options = PromotionOptions { destination: "s3://second".into(), ..<_>::default() };
    regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
    let regions = Regions { source: regions.copy, copy: regions.source, ..regions };
    append_epoch(&[&regions.source]).await;
    convert_as_release_0_5(&regions.copy).await;
    regions.copy.run_copy(Incremental, regions.source.objects.clone(), None).await.unwrap();
    if has_moved_back {
        regions.promote_copy(regions.connect_buckets(), &<_>::default()).await.unwrap();
        append_epoch(&[&regions.copy]).await;
    }
    Regions { source: regions.copy, copy: backup, ..regions }
}

fn fail_reads_for(
    regions: &Regions,
    bucket: &TestBucket,
    prefix: &'static str,
    duration: Duration,
) {
    let clock = regions.environment.clone();
    let end = clock.get_instant() + duration;
    bucket.set_faults(move |request| {
        let is_read = READ_METHODS.iter().any(|method| request.matches(method, prefix));
        (is_read && clock.get_instant() < end).then_some(Fault::Fail)
    });
}

#[test]
fn terminal_claim_that_precedes_a_move_back_is_no_fence() {
    for outage_s in (0..60).step_by(3) {
        run_on_virtual_time(1, async |environment| {
            let regions = create_regions_after_move(&environment, true).await;
            let buckets = regions.connect_buckets();
            fail_reads_for(&regions, &buckets[0], "", Duration::from_secs(outage_s));
            let report = regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
            assert!(regions.is_source_fenced().await, "{outage_s} s: {report:?}");
            assert_eq!(report.source_successor, None, "{outage_s} s");
            assert_eq!(regions.copy.verify_snapshot().await, report.txid, "{outage_s} s");
        });
    }
}

#[test]
fn repeat_takes_no_terminal_claim_of_another_copy_for_the_fence_after_a_move_back() {
    for has_moved_back in [true, false] {
        run_on_virtual_time(1, async |environment| {
            let regions = create_regions_after_move(&environment, has_moved_back).await;
            let (buckets, options) = (regions.connect_buckets(), create_forced_options());
            buckets[0].set_faults(|_| Some(STALL));
            assert!(!regions.promote_copy(buckets, &options).await.unwrap().is_source_fenced);
            let outcome = regions.promote_copy(regions.connect_buckets(), &options).await;
            // A copy of the other store is refused, and must be able to follow that.
            assert_eq!(regions.is_source_fenced().await, has_moved_back, "{outcome:?}");
            match outcome {
                Ok(report) => assert!(has_moved_back && report.is_source_fenced, "{report:?}"),
                Err(error) => assert!(error.to_string().contains("itself a copy"), "{error}"),
            }
        });
    }
}

/// Returns regions whose source has `epoch_count` more epochs than the copy, all without a claim, and the last of those.
async fn create_regions_with_lost_claims(
    environment: &Environment,
    epoch_count: usize,
) -> (Regions, Epoch) {
    let (regions, mut epoch) = (Regions::create_lagging(environment).await, Epoch(1));
    for _ in 0..epoch_count {
        epoch = append_epoch(&[&regions.source]).await.epoch;
    }
    regions
        .source
        .objects
        .delete(&list_names(&regions.source, "epochs/").await[1..])
        .await
        .unwrap();
    (regions, epoch)
}

#[test]
fn fence_follows_the_listed_epochs_without_a_claim_although_gets_fail() {
    for (prefix, epoch_count) in itertools::iproduct!(["", "log/"], [1, 2]) {
        run_on_virtual_time(1, async |environment| {
            let (regions, epoch) = create_regions_with_lost_claims(&environment, epoch_count).await;
            let buckets = regions.connect_buckets();
            set_fault(&buckets[0], "GET", prefix, Fault::Fail);
            regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
            let claim = EpochClaim::read(&regions.source.get_client(), epoch.get_next()).await;
            assert!(claim.is_ok_and(|claim| claim.is_terminal()), "GET {prefix}, {epoch_count}");
        });
    }
}

#[test]
fn repeat_fences_the_holder_of_an_epoch_in_which_a_run_without_reads_has_put_its_claim() {
    for epoch_count in [1, 2] {
        run_on_virtual_time(1, async |environment| {
            let (regions, epoch) = create_regions_with_lost_claims(&environment, epoch_count).await;
            let (buckets, options) = (regions.connect_buckets(), create_forced_options());
            fail_reads(&buckets[0], READ_METHODS.to_vec(), "", Fault::Fail);
            regions.promote_copy(buckets, &options).await.unwrap();
            for _ in 0..2 {
                let report =
                    regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
                let claim = EpochClaim::read(&regions.source.get_client(), epoch.get_next()).await;
                assert!(claim.is_ok_and(|claim| claim.is_terminal()), "{report:?}");
                assert!(report.is_source_fenced, "{report:?}");
                assert_eq!(report.source_txid, Some(regions.last_txid));
            }
        });
    }
}

/// The holder of `epoch` probes only the next claim, and only a seal stops its uploads.
async fn is_holder_fenced(regions: &Regions, epoch: Epoch, end: Position) -> bool {
    let bucket = regions.source.get_client();
    let claim = EpochClaim::read(&bucket, epoch.get_next()).await;
    claim.is_ok_and(|claim| claim.is_terminal())
        && bucket.has_object(&end.get_object_name()).await.unwrap()
}

#[test]
fn fence_is_reported_only_if_it_stops_the_holder_of_a_lost_claim() {
    for (outage_s, segment_count, prefix) in
        itertools::iproduct!((0..45).step_by(2), [1, 2], ["", "log/"])
    {
        run_on_virtual_time(1, async |environment| {
            let (regions, epoch) = create_regions_with_lost_claims(&environment, 1).await;
            let end = epoch.get_position(segment_count);
            regions.source.objects.delete(&[end.get_object_name()]).await.unwrap();
            let (buckets, options) = (regions.connect_buckets(), create_forced_options());
            fail_reads_for(&regions, &buckets[0], prefix, Duration::from_secs(outage_s));
            let report = regions.promote_copy(buckets, &options).await.unwrap();
            let case = format!("{outage_s} s for {prefix:?}, {segment_count} segments: {report:?}");
            assert!(
                !report.is_source_fenced || is_holder_fenced(&regions, epoch, end).await,
                "{case}"
            );
            let repeat = regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
            assert!(repeat.is_source_fenced, "{repeat:?} after {case}");
            assert!(is_holder_fenced(&regions, epoch, end).await, "{repeat:?} after {case}");
        });
    }
}
