//! Promotions with a corrupt or missing claim.

use logkv_log::format::{ClaimReference, Position};
use logkv_log::state::{ControlRecord, SettingsChange, TxidGap};

use super::*;

/// Adds the claim of the next epoch and two segments to each of `regions`, and returns the end of their log.
pub(super) async fn append_epoch(regions: &[&Destination]) -> Position {
    let bucket = regions[0].get_client();
    let log = RetainedLog::open(bucket.clone()).await.unwrap();
    let store_id = StoreDescriptor::read(&bucket).await.unwrap().store_id;
    let mut head = log.read_head().await.unwrap();
    let epoch = head.end.epoch.get_next();
    let claim = EpochClaim { epoch, ..EpochClaim::read(&bucket, head.end.epoch).await.unwrap() };
    let mut objects = vec![(EpochClaim::get_object_name(epoch), claim.encode().into())];
    for position in [0, 1].map(|slot| epoch.get_position(slot)) {
        let time = Timestamp(head.commit_time.0 + 1);
        let segment = Segment::build(SegmentHeader::new(store_id, position, head, time), &[]);
        head = segment.header.get_link();
        objects.push((position.get_object_name(), segment.bytes));
    }
    for region in regions {
        for (name, bytes) in &objects {
            region.objects.create(name, bytes.clone()).await.unwrap();
        }
    }
    head.end
}

/// Adds a segment whose txid gap names `claimant_id`, and ends `txid_count` txids after the log.
pub(super) async fn append_gap(bucket: &BucketClient, claimant_id: u128, txid_count: u64) {
    let store_id = StoreDescriptor::read(bucket).await.unwrap().store_id;
    let head = RetainedLog::new(bucket.clone(), store_id).read_head().await.unwrap();
    let time = Timestamp(head.commit_time.0 + 1);
    let mut header = SegmentHeader::new(store_id, head.end, head, time);
    let (start_txid, end_txid) = (head.last_txid, Txid(head.last_txid.0 + txid_count));
    let claimant_id = claimant_id as u64;
    let gap = TxidGap { start_txid, end_txid, claimant_id, ..<_>::default() };
    header.control_records.push(ControlRecord::ChangeSettings(SettingsChange::SkipTxids(gap)));
    bucket.create(&head.end.get_object_name(), Segment::build(header, &[]).bytes).await.unwrap();
}

pub(super) async fn read_copied_end(copy: &Destination) -> Position {
    read_record(copy).await.promoted_log.unwrap().copied_end
}

#[test]
fn forced_promotion_fences_and_copies_a_source_whose_claim_is_corrupt() {
    // The copy has only the first claim.
    for (epoch_count, corrupt_epoch) in [(1, 1), (2, 2), (3, 2), (3, 3)] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            for _ in 1..epoch_count {
                append_epoch(&[&regions.source]).await;
            }
            let log = RetainedLog::open(regions.source.get_client()).await.unwrap();
            let end = log.read_head().await.unwrap().end;
            flip_last_bit(&regions.source, &EpochClaim::get_object_name(Epoch(corrupt_epoch)))
                .await;
            // The second run repeats a completed one.
            for _ in 0..2 {
                let options = create_forced_options();
                let report = regions.promote_copy(regions.connect_buckets(), &options).await;
                let report = report.unwrap();
                let case = format!("claim {corrupt_epoch} of {epoch_count}: {report:?}");
                assert!(report.is_source_fenced && regions.is_source_fenced().await, "{case}");
                assert_eq!(read_copied_end(&regions.copy).await, end, "{case}");
                assert_eq!(regions.copy.verify_snapshot().await, regions.last_txid);
            }
        });
    }
}

#[test]
fn promotion_fences_and_copies_a_source_whose_newest_claim_is_missing() {
    for (epoch_count, is_forced) in [(1, true), (1, false), (2, true)] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            for _ in 1..epoch_count {
                append_epoch(&[&regions.source]).await;
            }
            let log = RetainedLog::open(regions.source.get_client()).await.unwrap();
            let end = log.read_head().await.unwrap().end;
            regions.source.objects.delete(&[EpochClaim::get_object_name(end.epoch)]).await.unwrap();
            let options = PromotionOptions { is_forced, ..<_>::default() };
            let report = regions.promote_copy(regions.connect_buckets(), &options).await;
            let case = format!("{epoch_count} epochs, {options:?}: {report:?}");
            assert!(report.is_ok_and(|report| report.is_source_fenced), "{case}");
            // The holder of the last epoch probes only this claim.
            let claim = EpochClaim::read(&regions.source.get_client(), end.epoch.get_next()).await;
            assert!(claim.unwrap().is_terminal(), "{case}");
            assert_eq!(read_copied_end(&regions.copy).await, end, "{case}");
            assert_eq!(regions.copy.verify_snapshot().await, regions.last_txid);
        });
    }
}

#[test]
fn corrupt_claim_lets_a_forced_promotion_fence_only_the_original() {
    for is_original in [true, false] {
        run_on_virtual_time(1, async |environment| {
            // The source and a clone of it are restored backups, whose only own claim is corrupt.
            let first = Regions::create(&environment, async |_, _| {}).await;
            let (clone, copy) = (Destination::new(&environment), Destination::new(&environment));
            clone.run_backup(first.source.objects.clone(), None).await.unwrap();
            for store in [&first.copy, &clone] {
                CopyRecord::open_store(&store.get_client()).await.unwrap();
            }
            append_epoch(&[&first.copy]).await;
            copy.run_backup(first.copy.objects.clone(), None).await.unwrap();
            let name = EpochClaim::get_object_name(Epoch(2));
            clone.objects.create(&name, "corrupt".into()).await.unwrap();
            flip_last_bit(&first.copy, &name).await;
            let source = if is_original { first.copy } else { clone };
            let regions = Regions { source, copy, ..first };
            let options = create_forced_options();
            regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
            let claim_count = list_names(&regions.source, "epochs/").await.len();
            assert_eq!(claim_count, 2 + usize::from(is_original));
        });
    }
}

#[test]
fn forced_promotion_without_a_source_keeps_the_epochs_whose_claims_are_missing() {
    for is_recorded in [true, false] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            append_epoch(&[&regions.copy]).await;
            let end = append_epoch(&[&regions.copy]).await;
            if is_recorded {
                let (bucket, mut record) =
                    (regions.copy.get_client(), read_record(&regions.copy).await);
                let log = RetainedLog::open(bucket.clone()).await.unwrap();
                (record.index, record.head) = (record.index + 1, log.read_head().await.unwrap());
                record.append(&bucket).await.unwrap().unwrap();
            }
            regions
                .copy
                .objects
                .delete(&list_names(&regions.copy, "epochs/").await[1..])
                .await
                .unwrap();
            let buckets = regions.connect_buckets();
            buckets[0].set_faults(|_| Some(STALL));
            regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
            assert_eq!(read_copied_end(&regions.copy).await, end, "is_recorded: {is_recorded}");
            assert_eq!(regions.copy.verify_snapshot().await, regions.copied_txid);
        });
    }
}

#[test]
fn copy_of_a_discarded_history_neither_follows_nor_fences_the_promoted_store() {
    run_on_virtual_time(1, async |environment| {
        let extend_store = async |fixture: &Fixture, copy: &Destination| {
            write_keys(fixture, 5).await;
            copy.run_copy(Incremental, fixture.store.objects.clone(), None).await.unwrap();
        };
        let (regions, other) =
            (Regions::create(&environment, extend_store).await, Destination::new(&environment));
        other.run_backup(regions.source.objects.clone(), None).await.unwrap();
        let through_txid = Some(Txid(regions.copied_txid + 1));
        let options = PromotionOptions { through_txid, ..<_>::default() };
        regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
        let error = other.run_copy(Incremental, regions.copy.objects.clone(), None).await;
        assert!(error.unwrap_err().to_string().contains("another copy of this one"));
        let regions = Regions { source: regions.copy, copy: other, ..regions };
        for options in [PromotionOptions::default(), create_forced_options()] {
            let outcome = regions.promote_copy(regions.connect_buckets(), &options).await;
            assert_eq!(outcome.is_ok(), options.is_forced, "{outcome:?}");
            assert!(!regions.is_source_fenced().await);
        }
    });
}

#[test]
fn backup_copies_no_fence_of_a_source_that_has_become_the_store_again() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let epoch = append_epoch(&[&regions.source]).await.epoch;
        append_epoch(&[&regions.source]).await;
        let (bucket, name) = (regions.source.get_client(), EpochClaim::get_object_name(epoch));
        let expected = EpochClaim::read(&bucket, epoch).await.unwrap();
        let fence = EpochClaim { successor: Some("s3://standby".into()), ..expected.clone() };
        bucket.delete(std::slice::from_ref(&name)).await.unwrap();
        bucket.create(&name, fence.encode().into()).await.unwrap();
        regions.copy.run_copy(Incremental, regions.source.objects.clone(), None).await.unwrap();
        // It is the newest claim of the backup if the run is interrupted after it.
        assert_eq!(EpochClaim::read(&regions.copy.get_client(), epoch).await.unwrap(), expected);
    });
}

#[test]
fn planned_move_fails_before_the_fence_if_neither_bucket_has_a_claim() {
    for (epoch_count, is_missing) in [(2, true), (3, true), (3, false)] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            for _ in 1..epoch_count {
                append_epoch(&[&regions.source]).await;
            }
            let (bucket, name) =
                (regions.source.get_client(), EpochClaim::get_object_name(Epoch(2)));
            let bytes = bucket.get(&name, 0).await.unwrap();
            match is_missing {
                true => bucket.delete(std::slice::from_ref(&name)).await.unwrap(),
                false => flip_last_bit(&regions.source, &name).await,
            }
            let outcome = regions.promote_copy(regions.connect_buckets(), &<_>::default()).await;
            let error = outcome.unwrap_err().to_string();
            assert!(error.contains(&name) && !regions.is_source_fenced().await, "{error}");
            bucket.delete(std::slice::from_ref(&name)).await.unwrap();
            bucket.create(&name, bytes.clone()).await.unwrap();
            regions.promote_copy(regions.connect_buckets(), &<_>::default()).await.unwrap();
            assert_eq!(regions.copy.get_client().get(&name, 0).await.unwrap(), bytes);
        });
    }
}

#[test]
fn forced_promotion_takes_a_lost_claimant_from_the_log_or_reports_its_epoch() {
    for has_gap in [true, false] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let end = append_epoch(&[&regions.source]).await;
            let bucket = regions.source.get_client();
            let claimant_id = EpochClaim::read(&bucket, end.epoch).await.unwrap().claimant_id;
            if has_gap {
                append_gap(&bucket, claimant_id, 0).await;
            }
            bucket.delete(&[EpochClaim::get_object_name(end.epoch)]).await.unwrap();
            let options = create_forced_options();
            let report = regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
            let claim = EpochClaim::read(&regions.copy.get_client(), end.epoch).await.unwrap();
            assert_eq!(
                claim.get_reference() == ClaimReference::new(end.epoch, claimant_id),
                has_gap
            );
            assert_eq!(report.lost_claim_epochs, Vec::from_iter((!has_gap).then_some(end.epoch.0)));
        });
    }
}

#[test]
fn repeat_accepts_a_substitute_with_the_claimant_from_the_log() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let (end, bucket) = (append_epoch(&[&regions.source]).await, regions.source.get_client());
        let (name, claimant_id) = (EpochClaim::get_object_name(end.epoch), u128::MAX - 1);
        let claim =
            EpochClaim { claimant_id, ..EpochClaim::read(&bucket, end.epoch).await.unwrap() };
        bucket.delete(std::slice::from_ref(&name)).await.unwrap();
        bucket.create(&name, claim.encode().into()).await.unwrap();
        append_gap(&bucket, claimant_id, 0).await;
        let (buckets, options) = (regions.connect_buckets(), create_forced_options());
        set_fault(&buckets[0], "GET", "epochs/0000000002", Fault::Fail);
        set_fault(&buckets[1], "PUT", "log/0000000002/", Fault::Fail);
        regions.promote_copy(buckets, &options).await.unwrap_err();
        regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
        assert_eq!(read_copied_end(&regions.copy).await, end.get_next());
    });
}

async fn append_epoch_of_other_claimant(source: &Destination, has_logged_claimant: bool) {
    let epoch = append_epoch(&[source]).await.epoch;
    let (bucket, name) = (source.get_client(), EpochClaim::get_object_name(epoch));
    let claimant_id = u128::MAX - 1;
    let claim = EpochClaim { claimant_id, ..EpochClaim::read(&bucket, epoch).await.unwrap() };
    bucket.delete(std::slice::from_ref(&name)).await.unwrap();
    bucket.create(&name, claim.encode().into()).await.unwrap();
    if has_logged_claimant {
        append_gap(&bucket, claimant_id, 0).await;
    }
}

#[test]
fn incremental_backup_accepts_a_substitute_only_if_that_names_the_claimant() {
    for has_logged_claimant in [true, false] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            append_epoch_of_other_claimant(&regions.source, has_logged_claimant).await;
            let buckets = regions.connect_buckets();
            set_fault(&buckets[0], "GET", "epochs/0000000002", Fault::Fail);
            set_fault(&buckets[1], "PUT", "log/0000000002/", Fault::Fail);
            regions.promote_copy(buckets, &create_forced_options()).await.unwrap_err();
            let outcome =
                regions.copy.run_copy(Incremental, regions.source.objects.clone(), None).await;
            assert_eq!(outcome.is_ok(), has_logged_claimant, "{outcome:?}");
        });
    }
}

#[test]
fn other_copy_continues_from_a_store_whose_substitute_names_the_claimant() {
    for (has_logged_claimant, has_copied_epoch) in
        itertools::iproduct!([true, false], [true, false])
    {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let (other, source) = (Destination::new(&environment), &regions.source.objects);
            other.run_backup(source.clone(), None).await.unwrap();
            append_epoch_of_other_claimant(&regions.source, has_logged_claimant).await;
            let rule = (!has_copied_epoch).then_some(("PUT", "log/0000000002/", Fault::Refuse));
            let outcome = other.run_copy(Incremental, source.clone(), rule).await;
            assert_eq!(outcome.is_ok(), has_copied_epoch, "{outcome:?}");
            let buckets = regions.connect_buckets();
            set_fault(&buckets[0], "GET", "epochs/0000000002", Fault::Fail);
            regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
            let outcome = other.run_copy(Incremental, regions.copy.objects.clone(), None).await;
            assert_eq!(outcome.is_ok(), has_logged_claimant, "{has_copied_epoch}: {outcome:?}");
        });
    }
}

#[test]
fn forced_move_back_keeps_its_own_terminal_claim_in_place_of_an_unreadable_one() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        regions.promote_copy(regions.connect_buckets(), &<_>::default()).await.unwrap();
        let regions = Regions { source: regions.copy, copy: regions.source, ..regions };
        let end = append_epoch(&[&regions.source]).await;
        convert_as_release_0_5(&regions.copy).await;
        // The copy ends before the first segment of the promotion's epoch.
        let rule = Some(("PUT", "log/0000000002/", Fault::Refuse));
        regions.copy.run_copy(Incremental, regions.source.objects.clone(), rule).await.unwrap_err();
        let buckets = regions.connect_buckets();
        set_fault(&buckets[0], "GET", "epochs/0000000002", Fault::Fail);
        let report = regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
        assert!(report.is_source_fenced, "{report:?}");
        assert_eq!(read_copied_end(&regions.copy).await, end);
        assert_eq!(regions.copy.verify_snapshot().await, regions.last_txid);
    });
}
