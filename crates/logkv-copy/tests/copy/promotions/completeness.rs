//! A forced promotion succeeds only with every segment that its source delivers, and marks every other loss.

use std::cell::Cell;

use futures::FutureExt;
use logkv_log::format::{Position, SegmentLink, TIME_INDEX_PREFIX};
use logkv_log::state::ControlRecord;

use super::claims::{append_epoch, read_copied_end};
use super::*;
use crate::incremental_backups::archive_times;

/// A permanent defect of the source.
#[derive(Clone, Copy, Debug)]
enum Damage {
    None,
    /// Of every object under this prefix.
    CorruptObjects(&'static str),
    MissingObjects(&'static str),
    FailedRequests(&'static str, &'static str),
}

impl Damage {
    async fn damage_objects(self, region: &Destination) {
        let (Self::CorruptObjects(prefix) | Self::MissingObjects(prefix)) = self else { return };
        let names = list_names(region, prefix).await;
        assert!(!names.is_empty(), "no object is under {prefix}");
        region.objects.delete(&names).await.unwrap();
        for name in names.iter().filter(|_| matches!(self, Self::CorruptObjects(_))) {
            region.objects.create(name, "corrupt".into()).await.unwrap();
        }
    }

    fn select_fault(self, request: &Request) -> Option<Fault> {
        matches!(self, Self::FailedRequests(method, prefix) if request.matches(method, prefix))
            .then_some(Fault::Fail)
    }
}

/// Extends the source's log from `head` until it meets a seal. Like an upload in flight, it ignores the claims.
pub(super) async fn append_segments(regions: &Regions, store_id: u128, head: &Cell<SegmentLink>) {
    append_segments_each(regions, store_id, head, Duration::from_millis(500)).await
}

async fn append_segments_each(
    regions: &Regions,
    store_id: u128,
    head: &Cell<SegmentLink>,
    interval: Duration,
) {
    loop {
        let (position, time) = (head.get().end, Timestamp(head.get().commit_time.0 + 1));
        let segment = Segment::build(SegmentHeader::new(store_id, position, head.get(), time), &[]);
        if regions.source.objects.create(&position.get_object_name(), segment.bytes).await.is_err()
        {
            return std::future::pending().await;
        }
        head.set(segment.header.get_link());
        regions.environment.sleep(interval).await;
    }
}

/// Promotes beside a writer. All requests get `fault` for 10 s from the first request that matches the last entry of
/// `step`, after requests that match the earlier ones.
async fn check_promotion(
    environment: &Environment,
    damage: Damage,
    fault: Fault,
    mut step: &'static [(&'static str, &'static str)],
) {
    let case = format!("{damage:?}, and {fault:?} from {step:?}");
    let regions = Regions::create_lagging(environment).await;
    append_epoch(&[&regions.source]).await;
    let log = RetainedLog::open(regions.source.get_client()).await.unwrap();
    let state = log.read_state().await.unwrap();
    let name = state.head.end.get_descending_name(CHECKPOINT_PREFIX);
    regions.source.objects.create(&name, state.encode().into()).await.unwrap();
    damage.damage_objects(&regions.source).await;
    let (buckets, clock) = (regions.connect_buckets(), environment.clone());
    let outage_end = Arc::new(OnceLock::new());
    let end = outage_end.clone();
    buckets[0].set_faults(move |request| {
        if step.first().is_some_and(|(method, prefix)| request.matches(method, prefix)) {
            step = &step[1..];
        }
        let now = clock.get_instant();
        let has_outage =
            step.is_empty() && now < *end.get_or_init(|| now + Duration::from_secs(10));
        has_outage.then_some(fault).or(damage.select_fault(request))
    });
    let (head, options) = (Cell::new(state.head), create_forced_options());
    let report = tokio::select! {
        biased;
        () = append_segments(&regions, read_record(&regions.copy).await.store_id, &head) => unreachable!(),
        outcome = regions.promote_copy(buckets, &options) => outcome.expect(&case),
    };
    let end = head.get().end;
    assert_eq!(read_copied_end(&regions.copy).await, end, "{case}: {report:?}");
    let next = regions.source.objects.head(&end.get_object_name()).await;
    assert!(next.is_ok() && regions.is_source_fenced().await, "{case} has no seal: {report:?}");
    assert!(outage_end.get().is_some(), "{case} has no outage");
}

fn check_faults_and_steps(damage: Damage) {
    const FENCE: (&str, &str) = ("PUT", "epochs/");
    const SEAL: (&str, &str) = ("PUT", "log/");
    const STEPS: [&[(&str, &str)]; 5] = [
        &[("GET", "epochs/")],
        &[("GET", "log/")],
        &[FENCE],
        &[FENCE, SEAL],
        &[FENCE, SEAL, ("GET", "log/")],
    ];
    for fault in [Fault::Fail, STALL, Fault::SlowDown, Fault::Refuse, Fault::Conflict, Fault::Full]
    {
        for step in STEPS {
            run_on_virtual_time(1, async |environment| {
                check_promotion(&environment, damage, fault, step).await
            });
        }
    }
}

/// One test for each row, so that the rows run in parallel.
macro_rules! test_damages {
    ($($name:ident: $damage:expr,)*) => {
        $(#[test] fn $name() { check_faults_and_steps($damage) })*
    };
}

test_damages! {
    outage_loses_no_write: Damage::None,
    outage_loses_no_write_with_corrupt_checkpoints: Damage::CorruptObjects("checkpoints/"),
    outage_loses_no_write_with_a_corrupt_index: Damage::CorruptObjects("index/"),
    outage_loses_no_write_without_the_descriptor: Damage::MissingObjects("store"),
    outage_loses_no_write_without_the_newest_claim: Damage::MissingObjects("epochs/0000000002"),
    outage_loses_no_write_without_reads_of_checkpoints: Damage::FailedRequests("GET", "checkpoints/"),
    outage_loses_no_write_without_listings_of_checkpoints: Damage::FailedRequests("LIST", "checkpoints/"),
    outage_loses_no_write_without_listings: Damage::FailedRequests("LIST", ""),
}

#[test]
fn forced_promotion_outlasts_the_brief_absence_of_a_committed_segment() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let name = read_record(&regions.copy).await.head.end.get_next().get_object_name();
        let (buckets, clock, mut end) = (regions.connect_buckets(), environment.clone(), None);
        buckets[0].set_faults(move |request| {
            let now = clock.get_instant();
            if request.matches("PUT", "log/") {
                end.get_or_insert(now + Duration::from_secs(10));
            }
            (request.matches("GET", &name) && end.is_none_or(|end| now < end))
                .then_some(Fault::NotFound)
        });
        let report = regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
        assert_eq!(report.txid, regions.last_txid);
    });
}

#[test]
fn repeat_neither_fences_nor_drops_the_segments_that_an_earlier_run_has_excluded() {
    // The first run fails after its claim, or after its segment.
    for has_end in [false, true] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let (buckets, mut options) = (regions.connect_buckets(), create_forced_options());
            buckets[0].set_faults(|_| Some(STALL));
            match has_end {
                true => set_fault(&buckets[1], "LIST", TIME_INDEX_PREFIX, Fault::Fail),
                false => set_fault(&buckets[1], "PUT", "log/0000000002/", Fault::Fail),
            }
            regions.promote_copy(buckets, &options).await.unwrap_err();
            if !has_end {
                append_epoch(&[&regions.source]).await;
            }
            let txid = if has_end { regions.copied_txid } else { regions.last_txid };
            for options in [&options, &PromotionOptions::default()] {
                let outcome = regions.promote_copy(regions.connect_buckets(), options).await;
                let error = outcome.unwrap_err().to_string();
                assert!(error.contains(&format!("--through {txid} ")), "{error}");
                assert!(!regions.is_source_fenced().await);
            }
            options.through_txid = Some(Txid(txid));
            let report = regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
            assert_eq!((report.txid, report.is_source_fenced), (txid, true));
            assert_eq!(regions.copy.verify_snapshot().await, txid);
        });
    }
}

async fn has_loss_marker(copy: &Destination) -> bool {
    let record = read_record(copy).await;
    let position = record.head.end.epoch.get_position(0);
    let header = LogReader::new(copy.get_client(), record.store_id).read_header(position).await;
    header.unwrap().control_records.contains(&ControlRecord::LOSS_MARKER)
}

#[test]
fn second_promoted_copy_marks_the_writes_of_the_first_as_lost() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let options =
            PromotionOptions { destination: "s3://first".into(), ..create_forced_options() };
        let report = regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
        assert!(!has_loss_marker(&regions.copy).await, "{report:?}");
        let regions = Regions { copy: Destination::new(&environment), ..regions };
        regions.copy.run_backup(regions.source.objects.clone(), None).await.unwrap();
        let options = create_forced_options();
        let report = regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
        assert!(has_loss_marker(&regions.copy).await, "{report:?}");
        assert_eq!(report.source_successor.as_deref(), Some("s3://first"));
    });
}

#[test]
fn planned_move_reads_the_time_index_before_the_fence() {
    run_on_virtual_time(1, async |environment| {
        let extend_store = async |fixture: &Fixture, copy: &Destination| {
            write_each_second(fixture, 10).await;
            // The earliest times are below the retention floor, so the copy omits their chunks.
            for _ in 0..4 {
                archive_times(fixture).await;
            }
            copy.run_copy(Incremental, fixture.store.objects.clone(), None).await.unwrap();
        };
        let regions = Regions::create(&environment, extend_store).await;
        Damage::MissingObjects(TIME_INDEX_PREFIX).damage_objects(&regions.copy).await;
        let outcome = regions.promote_copy(regions.connect_buckets(), &<_>::default()).await;
        let error = outcome.unwrap_err().to_string();
        assert!(
            error.contains("the copy is damaged") && error.contains(TIME_INDEX_PREFIX),
            "{error}"
        );
        assert!(!regions.is_source_fenced().await);
    });
}

#[test]
fn expired_segments_prevent_the_fence_without_listings_or_checkpoints() {
    for (method, prefix) in [("LIST", ""), ("GET", "checkpoints/")] {
        run_on_virtual_time(1, async |environment| {
            let extend_store = async |fixture: &Fixture, _: &_| {
                write_each_second(fixture, 190).await;
                fixture.store.delete_expired_segments().await;
            };
            let regions = Regions::create(&environment, extend_store).await;
            let promote_copy = async |options| {
                let buckets = regions.connect_buckets();
                set_fault(&buckets[0], method, prefix, Fault::Fail);
                regions.promote_copy(buckets, &options).await
            };
            let txid = regions.copied_txid;
            let error = promote_copy(create_forced_options()).await.unwrap_err().to_string();
            assert!(error.contains(&format!("--through {txid} ")), "{error}");
            assert!(!regions.is_source_fenced().await, "{method} {prefix}");
            let options =
                PromotionOptions { through_txid: Some(Txid(txid)), ..create_forced_options() };
            assert_eq!(promote_copy(options).await.unwrap().txid, txid);
        });
    }
}

#[test]
fn forced_promotion_copies_an_epoch_whose_claim_is_unreadable() {
    for has_failed_run in [false, true] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let end = append_epoch(&[&regions.source]).await;
            let (mut buckets, options) = (regions.connect_buckets(), create_forced_options());
            set_fault(&buckets[0], "GET", "epochs/0000000002", Fault::Fail);
            // The repeat can read the claim, and finds its substitute in the copy.
            if has_failed_run {
                set_fault(&buckets[1], "PUT", "log/0000000002/", Fault::Fail);
                regions.promote_copy(buckets, &options).await.unwrap_err();
                buckets = regions.connect_buckets();
            }
            let report = regions.promote_copy(buckets, &options).await.unwrap();
            assert_eq!(read_copied_end(&regions.copy).await, end, "{report:?}");
            assert!(regions.is_source_fenced().await, "{report:?}");
            assert_eq!(regions.copy.verify_snapshot().await, regions.last_txid);
        });
    }
}

#[test]
fn forced_promotion_does_not_seal_the_lost_first_slot_of_a_later_epoch() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let (end, objects) = (append_epoch(&[&regions.source]).await, &regions.source.objects);
        let log = RetainedLog::open(regions.source.get_client()).await.unwrap();
        let (head, store_id) =
            (log.read_head().await.unwrap(), read_record(&regions.copy).await.store_id);
        let mut header = SegmentHeader::new(store_id, end, head, Timestamp(head.commit_time.0 + 1));
        header.committed_end = end;
        objects.create(&end.get_object_name(), Segment::build(header, &[]).bytes).await.unwrap();
        let name = end.epoch.get_position(0).get_object_name();
        objects.delete(std::slice::from_ref(&name)).await.unwrap();
        let outcome =
            regions.promote_copy(regions.connect_buckets(), &create_forced_options()).await;
        assert_eq!(outcome.unwrap().txid, regions.last_txid);
        assert!(objects.head(&name).await.is_err(), "{name} has a seal");
    });
}

#[test]
fn forced_promotion_ends_beside_a_writer_if_absent_objects_are_refused() {
    // S3 answers so to credentials without `s3:ListBucket`.
    for is_writable in [true, false] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let log = RetainedLog::open(regions.source.get_client()).await.unwrap();
            let head = Cell::new(log.read_head().await.unwrap());
            let (buckets, objects) = (regions.connect_buckets(), regions.source.objects.clone());
            buckets[0].set_faults(move |request| {
                let is_refused = match request.method {
                    "LIST" => true,
                    "PUT" => !is_writable,
                    _ => objects.head(&request.name).now_or_never().unwrap().is_err(),
                };
                is_refused.then_some(Fault::Refuse)
            });
            let store_id = read_record(&regions.copy).await.store_id;
            let options = create_forced_options();
            let report = tokio::select! {
                biased;
                () = append_segments(&regions, store_id, &head) => unreachable!(),
                () = environment.sleep(Duration::from_secs(120)) => panic!("the run has not ended"),
                outcome = regions.promote_copy(buckets, &options) => outcome.unwrap(),
            };
            assert_eq!(report.txid, regions.last_txid);
            assert_eq!(regions.is_source_fenced().await, is_writable, "{report:?}");
            if is_writable {
                assert_eq!(read_copied_end(&regions.copy).await, head.get().end, "{report:?}");
            }
        });
    }
}

#[test]
fn forced_promotion_outlasts_the_brief_absence_of_a_segment_that_it_cannot_seal() {
    // Either the listing or a later segment shows that the log continues.
    for (distance, can_list) in [(1, true), (3, true), (3, false)] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let log = RetainedLog::open(regions.source.get_client()).await.unwrap();
            let end = log.read_head().await.unwrap().end;
            let name = end.epoch.get_position(end.slot - distance).get_object_name();
            let (buckets, clock) = (regions.connect_buckets(), environment.clone());
            let mut absence_end = None;
            buckets[0].set_faults(move |request| {
                let now = clock.get_instant();
                if request.method == "PUT" {
                    absence_end = Some(now + Duration::from_secs(10));
                    return Some(Fault::Fail);
                }
                if request.matches("GET", &name) && absence_end.is_none_or(|end| now < end) {
                    return Some(Fault::NotFound);
                }
                (request.method == "LIST" && !can_list).then_some(Fault::Fail)
            });
            let report = regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
            assert_eq!(read_copied_end(&regions.copy).await, end, "{distance}: {report:?}");
        });
    }
}

#[test]
fn forced_promotion_ends_although_the_log_grows_faster_than_it_is_read() {
    for (failed_method, is_writable) in [("LIST", true), ("PUT", false)] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let log = RetainedLog::open(regions.source.get_client()).await.unwrap();
            let head = Cell::new(log.read_head().await.unwrap());
            let buckets = regions.connect_buckets();
            buckets[0].set_faults(move |request| match request.method {
                method if method == failed_method => Some(Fault::Refuse),
                "GET" => Some(Fault::Delay(Duration::from_millis(900))),
                _ => None,
            });
            let store_id = read_record(&regions.copy).await.store_id;
            let (options, mut initial_end) = (create_forced_options(), Position::default());
            let promote_copy = async {
                environment.sleep(Duration::from_secs(30)).await;
                initial_end = head.get().end;
                regions.promote_copy(buckets, &options).await.unwrap()
            };
            // As a sequencer does, the writer obeys the terminal claim.
            let append_until_fence = async {
                let wait_for_fence = async {
                    while !regions.is_source_fenced().await {
                        environment.sleep(Duration::from_secs(1)).await;
                    }
                };
                tokio::select! {
                    biased;
                    () = append_segments_each(&regions, store_id, &head, Duration::from_millis(25)) => {}
                    () = wait_for_fence => {}
                }
                std::future::pending::<()>().await
            };
            let report = tokio::select! {
                biased;
                () = append_until_fence => unreachable!(),
                () = environment.sleep(Duration::from_secs(3600)) => panic!("no end without {failed_method}"),
                report = promote_copy => report,
            };
            let expected = if is_writable { head.get().end } else { initial_end };
            assert!(read_copied_end(&regions.copy).await >= expected, "{report:?}");
        });
    }
}

#[test]
fn backup_that_ends_with_a_terminal_claim_of_its_source_is_promoted() {
    for (source_epoch_lead, is_promoted) in [(0, false), (1, true)] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let (bucket, mut record) =
                (regions.copy.get_client(), read_record(&regions.copy).await);
            let mut claim = EpochClaim::find_newest(&bucket, Epoch(0)).await.unwrap().unwrap();
            (claim.epoch, claim.successor) = (claim.epoch.get_next(), Some("s3://other".into()));
            claim.promotion_epoch = claim.epoch;
            bucket
                .create(&EpochClaim::get_object_name(claim.epoch), claim.encode().into())
                .await
                .unwrap();
            // Only a source with a later epoch shows that the claim is not the destination's own fence.
            record.index += 1;
            record.source_head.end = Epoch(claim.epoch.0 + source_epoch_lead).get_position(1);
            record.append(&bucket).await.unwrap();
            let (source, copy) =
                (Err(CopyError::Refused("no source".into())), regions.copy.create_context(None));
            let options = create_forced_options();
            let outcome = Box::pin(promote_copy(source, &copy, &options, &|_, _, _| {})).await;
            match outcome {
                Ok(report) => assert_eq!((is_promoted, report.txid), (true, regions.copied_txid)),
                Err(error) => {
                    assert!(!is_promoted && error.to_string().contains("is no copy"), "{error}")
                }
            }
        });
    }
}
