//! Forced promotions of a damaged copy whose source is lost.

use logkv_log::copy::CopyBase;
use logkv_log::format::Position;
use logkv_log::state::Checkpoint;
use logkv_log::usage::UsageTotals;

use super::claims::append_epoch;
use super::*;
use crate::fixture::{TENANT, create_put};

async fn promote_without_source(
    regions: &Regions,
    through_txid: Option<Txid>,
) -> Result<PromotionReport, CopyError> {
    let buckets = regions.connect_buckets();
    buckets[0].set_faults(|_| Some(STALL));
    regions
        .promote_copy(buckets, &PromotionOptions { through_txid, ..create_forced_options() })
        .await
}

/// Copies the source's whole log without a new base, as a follower does. Returns the record that would follow.
async fn copy_log_without_record(regions: &Regions) -> CopyRecord {
    let (source, copy) = (regions.source.get_client(), regions.copy.get_client());
    let mut record = read_record(&regions.copy).await;
    let end = RetainedLog::open(source.clone()).await.unwrap().read_head().await.unwrap().end;
    record.head = copy_log(&source, &copy, record.store_id, record.head, end, false).await.unwrap();
    record.index += 1;
    record
}

async fn copy_whole_log(regions: &Regions) {
    let record = copy_log_without_record(regions).await;
    record.append(&regions.copy.get_client()).await.unwrap().unwrap();
}

/// Corrupts the copy's last transaction, which is in a segment of its own. Returns the position of that segment.
async fn corrupt_last_transaction(regions: &Regions) -> Position {
    let store_id = read_record(&regions.copy).await.store_id;
    let reader = LogReader::new(regions.copy.get_client(), store_id);
    let last_name = list_names(&regions.copy, "log/").await.pop().unwrap();
    let mut position = Position::parse_object_name(&last_name).unwrap();
    while let previous = reader.read_header(position).await.unwrap().previous
        && previous.last_txid.0 == regions.last_txid
    {
        position = previous.end.get_previous().unwrap();
    }
    flip_last_bit(&regions.copy, &position.get_object_name()).await;
    position
}

async fn assert_refusal_with_remedy(regions: &Regions, txid: u64) {
    let error = promote_without_source(regions, None).await.unwrap_err().to_string();
    assert!(error.contains("--through"), "{error}");
    let report = promote_without_source(regions, Some(Txid(txid))).await.unwrap();
    assert_eq!((report.txid, report.copy_damage), (txid, None));
    assert_eq!(regions.copy.verify_snapshot().await, txid);
}

#[test]
fn corrupt_transaction_above_the_base_requires_an_earlier_txid() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        copy_whole_log(&regions).await;
        corrupt_last_transaction(&regions).await;
        assert_refusal_with_remedy(&regions, regions.last_txid - 1).await;
    });
}

#[test]
fn corrupt_transaction_in_the_tail_of_the_base_is_refused_only_if_an_earlier_base_exists() {
    for has_earlier_base in [false, true] {
        run_on_virtual_time(1, async |environment| {
            let copy = Destination::new(&environment);
            let extend_store = async |fixture: &Fixture, _: &_| {
                let objects = &fixture.store.objects;
                if has_earlier_base {
                    copy.run_copy(Incremental, objects.clone(), None).await.unwrap();
                }
                for key in ["first", "second"] {
                    fixture.store.commit_writes(&[create_put(TENANT, key, "value")]);
                }
                copy.run_copy(Incremental, objects.clone(), None).await.unwrap();
            };
            let regions = Regions::create(&environment, extend_store).await;
            let regions = Regions { copy, ..regions };
            let position = corrupt_last_transaction(&regions).await;
            let base_name = read_record(&regions.copy).await.base.unwrap().name;
            let base: Checkpoint = regions.copy.get_client().get_stored(&base_name).await.unwrap();
            assert!(
                base.list_required_segments(Timestamp(u64::MAX)).contains(&position),
                "{position:?} is not in the tail"
            );
            if has_earlier_base {
                return assert_refusal_with_remedy(&regions, regions.last_txid - 1).await;
            }
            let damage = promote_without_source(&regions, None).await.unwrap().copy_damage;
            assert!(damage.is_some_and(|damage| damage.contains(&position.get_object_name())));
        });
    }
}

#[test]
fn earlier_txid_needs_no_first_slot_of_a_discarded_epoch() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let epoch = append_epoch(&[&regions.source]).await.epoch;
        copy_whole_log(&regions).await;
        regions.copy.objects.delete(&[epoch.get_position(0).get_object_name()]).await.unwrap();
        assert_refusal_with_remedy(&regions, regions.last_txid).await;
    });
}

#[test]
fn corrupt_transaction_after_the_last_record_requires_an_earlier_txid() {
    for (has_later_epoch, status) in [
        (false, CopyStatus::Following),
        (true, CopyStatus::Following),
        // An earlier run was killed before it ended the log.
        (true, CopyStatus::Promoting),
    ] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            if has_later_epoch {
                append_epoch(&[&regions.source]).await;
            }
            let record = read_record(&regions.copy).await;
            let record = CopyRecord { index: record.index + 1, status, ..record };
            record.append(&regions.copy.get_client()).await.unwrap().unwrap();
            copy_log_without_record(&regions).await;
            corrupt_last_transaction(&regions).await;
            assert_refusal_with_remedy(&regions, regions.last_txid - 1).await;
        });
    }
}

#[test]
fn corrupt_transaction_after_the_last_record_is_refused_before_the_fence_if_the_source_lacks_it() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        copy_log_without_record(&regions).await;
        let name = corrupt_last_transaction(&regions).await.get_object_name();
        let buckets = regions.connect_buckets();
        set_fault(&buckets[0], "GET", "log/", Fault::Fail);
        let outcome = regions.promote_copy(buckets, &create_forced_options()).await;
        assert!(!regions.is_source_fenced().await, "{outcome:?}");
        assert!(outcome.unwrap_err().to_string().contains(&name));
    });
}

#[test]
fn intact_transactions_after_the_last_record_are_kept() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        append_epoch(&[&regions.source]).await;
        copy_log_without_record(&regions).await;
        let report = promote_without_source(&regions, None).await.unwrap();
        assert_eq!((report.txid, report.copy_damage), (regions.last_txid, None));
        assert_eq!(regions.copy.verify_snapshot().await, regions.last_txid);
    });
}

#[test]
fn planned_move_is_refused_if_only_the_copy_lacks_the_usage_of_an_hour() {
    for (is_in_source, is_in_copy) in [(true, false), (true, true), (false, false)] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let (bucket, mut record) =
                (regions.copy.get_client(), read_record(&regions.copy).await);
            let base = record.base.unwrap();
            let (mut hour, mut totals) = (UsageTotals::default(), UsageTotals::default());
            (hour.end, totals.end) = (Epoch(1).get_position(1), base.head.end);
            totals.hour_ends.insert(hour.hour, hour.end);
            for (region, archive, is_stored) in [
                (&regions.source, &hour, is_in_source),
                (&regions.copy, &hour, is_in_copy),
                (&regions.copy, &totals, true),
            ] {
                if is_stored {
                    let name = UsageTotals::get_object_name(archive.end);
                    region.objects.create(&name, archive.encode().into()).await.unwrap();
                }
            }
            let mut state: Checkpoint = bucket.get_stored(&base.name).await.unwrap();
            state.control.usage.archive = Some(totals.end);
            let base = CopyBase::store(&bucket, state, record.copy_id, base.start_time).await;
            (record.index, record.base) = (record.index + 1, Some(base.unwrap()));
            record.append(&bucket).await.unwrap().unwrap();
            let outcome = regions.promote_copy(regions.connect_buckets(), &<_>::default()).await;
            let is_refused = is_in_source && !is_in_copy;
            assert_eq!(regions.is_source_fenced().await, !is_refused, "{outcome:?}");
            let name = UsageTotals::get_object_name(hour.end);
            assert_eq!(format!("{outcome:?}").contains(&name), is_refused, "{outcome:?}");
        });
    }
}
