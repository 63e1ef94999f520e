//! Promotions of a copy.

mod claims;
mod completeness;
mod damage;
mod fenced_roots;
mod fences;
mod interference;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use logkv_copy::CopyMode::Incremental;
use logkv_copy::{CopyError, PromotionOptions, PromotionReport, copy_log, promote_copy};
use logkv_index::find_lost_segment;
use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::{
    CHECKPOINT_PREFIX, Epoch, EpochClaim, Segment, SegmentHeader, StoreDescriptor,
};
use logkv_log::reader::LogReader;
use logkv_log::state::TxidLane;
use logkv_protocol::{Timestamp, Txid};
use logkv_runtime::Environment;
use logkv_storage::envelope::Stored;
use logkv_storage::testing::{Fault, ListingDefect, Request, TestBucket};
use logkv_storage::{Bucket, BucketClient};

use self::fenced_roots::convert_as_release_0_5;
use crate::backups::write_keys;
use crate::destination::Destination;
use crate::fixture::{Fixture, create_small_config, write_each_second};
use crate::support::platform::run_on_virtual_time;

const STALL: Fault = Fault::Delay(Duration::from_secs(3600));

/// A store that has stopped at `last_txid`, and an earlier backup of it.
struct Regions {
    environment: Environment,
    source: Destination,
    copy: Destination,
    copied_txid: u64,
    last_txid: u64,
}

impl Regions {
    /// Takes the backup before `extend_store` runs.
    async fn create(
        environment: &Environment,
        extend_store: impl AsyncFnOnce(&Fixture, &Destination),
    ) -> Self {
        let retention = Duration::from_secs(20);
        let fixture =
            Fixture::start_with_retention(environment, create_small_config(), retention).await;
        *fixture.store.records_committed_end.lock() = true;
        let (source, copy) = (Destination::new(environment), Destination::new(environment));
        let copied_txid = write_keys(&fixture, 5).await;
        copy.run_backup(fixture.store.objects.clone(), None).await.unwrap();
        extend_store(&fixture, &copy).await;
        for name in fixture.store.list_names("").await {
            let bytes = fixture.store.objects.get(&name, None).await.unwrap();
            source.objects.create(&name, bytes).await.unwrap();
        }
        let (environment, last_txid) = (environment.clone(), fixture.store.get_head_txid().0);
        Self { environment, source, copy, copied_txid, last_txid }
    }

    async fn create_lagging(environment: &Environment) -> Self {
        Self::create(environment, async |fixture, _| write_each_second(fixture, 10).await).await
    }

    /// Returns new connections to the source and to the copy.
    fn connect_buckets(&self) -> [Arc<TestBucket>; 2] {
        [&self.source, &self.copy].map(|region| {
            Arc::new(TestBucket::new(self.environment.clone(), region.objects.clone(), true))
        })
    }

    async fn promote_copy(
        &self,
        [source, copy]: [Arc<TestBucket>; 2],
        options: &PromotionOptions,
    ) -> Result<PromotionReport, CopyError> {
        let (source, copy) =
            (BucketClient::new(self.environment.clone(), source), self.copy.wrap_bucket(copy));
        Box::pin(promote_copy(Ok(source), &copy, options, &|_, _, _| {})).await
    }

    async fn is_source_fenced(&self) -> bool {
        let claim = EpochClaim::find_newest(&self.source.get_client(), Epoch(0)).await;
        claim.unwrap().unwrap().is_terminal()
    }

    /// Checks that a planned and a forced promotion fail with `message`, and leave the source unfenced.
    async fn assert_refusal(&self, add_defect: impl Fn(&TestBucket), message: &str) {
        for options in [PromotionOptions::default(), create_forced_options()] {
            let buckets = self.connect_buckets();
            add_defect(&buckets[1]);
            let outcome = self.promote_copy(buckets, &options).await;
            assert!(!self.is_source_fenced().await, "{options:?} has fenced: {outcome:?}");
            let error = outcome.unwrap_err().to_string();
            assert!(error.contains(message), "{error}; expected {message:?}");
        }
    }
}

fn create_forced_options() -> PromotionOptions {
    PromotionOptions { is_forced: true, ..<_>::default() }
}

fn set_fault(bucket: &TestBucket, method: &'static str, prefix: &'static str, fault: Fault) {
    bucket.set_faults(move |request| request.matches(method, prefix).then_some(fault));
}

async fn list_names(region: &Destination, prefix: &str) -> Vec<String> {
    region.get_client().list_names(prefix, "", |_| true).await.unwrap()
}

async fn read_record(region: &Destination) -> CopyRecord {
    CopyRecord::read_newest(&region.get_client()).await.unwrap().unwrap()
}

#[test]
fn backup_of_an_opened_copy_without_writes_gets_the_opposite_lane() {
    for is_promoted in [false, true] {
        run_on_virtual_time(1, async |environment| {
            let get_lane = async |region: &Destination| {
                let log = RetainedLog::open(region.get_client()).await.unwrap();
                let state = log.read_state().await.unwrap();
                read_record(region).await.select_lane(&region.get_client(), &state).await.unwrap()
            };
            let regions = Regions::create_lagging(&environment).await;
            if is_promoted {
                regions.promote_copy(regions.connect_buckets(), &<_>::default()).await.unwrap();
            }
            let mut source = regions.copy;
            for expected in [TxidLane::Upper, TxidLane::Lower, TxidLane::Upper] {
                CopyRecord::open_store(&source.get_client()).await.unwrap();
                assert_eq!(get_lane(&source).await, expected, "is_promoted: {is_promoted}");
                let copy = Destination::new(&environment);
                copy.run_backup(source.objects.clone(), None).await.unwrap();
                source = copy;
            }
        });
    }
}

#[test]
fn forced_promotion_keeps_every_write_that_it_can_read() {
    for (method, prefix, fault, is_fenced) in [
        ("LIST", "log/", Fault::Delay(Duration::from_secs(12)), true),
        ("GET", "", Fault::Delay(Duration::from_secs(2)), true),
        ("PUT", "", Fault::Fail, false),
        ("PUT", "", Fault::Delay(Duration::from_secs(3600)), false),
        ("PUT", "log/", Fault::Full, false),
        ("LIST", "", Fault::Fail, false),
    ] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let buckets = regions.connect_buckets();
            set_fault(&buckets[0], method, prefix, fault);
            let report = regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
            let expected = (regions.last_txid, is_fenced);
            assert_eq!(
                (report.txid, report.is_source_fenced),
                expected,
                "{method} {prefix} {fault:?}"
            );
            assert_eq!(regions.copy.verify_snapshot().await, regions.last_txid);
        });
    }
}

#[test]
fn forced_promotion_outlasts_a_short_outage_of_the_source() {
    for prefix in ["epochs/", "log/"] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let (buckets, clock, mut end) = (regions.connect_buckets(), environment.clone(), None);
            buckets[0].set_faults(move |request: &Request| {
                let now = clock.get_instant();
                if request.matches("PUT", prefix) {
                    end.get_or_insert(now + Duration::from_secs(6));
                }
                end.is_some_and(|end| now < end).then_some(Fault::Fail)
            });
            let report = regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
            assert_eq!((report.txid, report.is_source_fenced), (regions.last_txid, true));
        });
    }
}

#[test]
fn forced_promotion_outlasts_an_outage_at_any_request() {
    for fault in [Fault::Fail, STALL] {
        // The first requests are concurrent, and precede the source's first answer.
        for start_index in (12..).step_by(5) {
            let has_outage = run_on_virtual_time(1, async |environment| {
                let regions = Regions::create_lagging(&environment).await;
                let (buckets, clock) = (regions.connect_buckets(), environment.clone());
                let (outage_end, mut indexes) = (Arc::new(OnceLock::new()), 0..);
                let end = outage_end.clone();
                buckets[0].set_faults(move |_| {
                    let now = clock.get_instant();
                    let is_started = indexes.next() >= Some(start_index);
                    (is_started && now < *end.get_or_init(|| now + Duration::from_secs(10)))
                        .then_some(fault)
                });
                let report = regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
                assert_eq!(
                    (report.txid, report.is_source_fenced, report.source_error),
                    (regions.last_txid, true, None),
                    "{fault:?} from request {start_index}"
                );
                outage_end.get().is_some()
            });
            if !has_outage {
                assert!(start_index > 30, "the run has sent only {start_index} requests");
                break;
            }
        }
    }
}

#[test]
fn forced_promotion_ends_soon_if_its_source_has_partly_failed() {
    for fault in [Fault::Fail, STALL] {
        for (methods, prefix) in [
            ("GET LIST", ""),
            ("GET LIST", "log/"),
            ("GET HEAD LIST", "log/"),
            ("GET", ""),
            ("LIST", ""),
            ("PUT", ""),
        ] {
            run_on_virtual_time(1, async |environment| {
                let regions = Regions::create_lagging(&environment).await;
                let (buckets, start) = (regions.connect_buckets(), environment.get_instant());
                buckets[0].set_faults(move |request| {
                    methods.split(' ').any(|each| request.matches(each, prefix)).then_some(fault)
                });
                let report = regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
                let duration = environment.get_instant() - start;
                let case = format!("{fault:?} for {methods} {prefix}");
                assert!(duration < Duration::from_secs(50), "{duration:?} with {case}");
                let is_readable = !methods.contains("GET");
                let expected = if is_readable { regions.last_txid } else { regions.copied_txid };
                assert_eq!(report.txid, expected, "{case}");
            });
        }
    }
}

#[test]
fn forced_promotion_fails_with_its_destination_and_a_repeat_loses_nothing() {
    for is_source_writable in [true, false] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let connect_buckets = || {
                let buckets = regions.connect_buckets();
                if !is_source_writable {
                    set_fault(&buckets[0], "PUT", "", Fault::Fail);
                }
                buckets
            };
            let (buckets, options) = (connect_buckets(), create_forced_options());
            set_fault(&buckets[1], "PUT", "log/0000000001/", Fault::Fail);
            regions.promote_copy(buckets, &options).await.unwrap_err();
            let report = regions.promote_copy(connect_buckets(), &options).await.unwrap();
            assert_eq!(report.txid, regions.last_txid);
        });
    }
}

#[test]
fn forced_promotion_fences_a_source_without_its_descriptor() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        regions.source.objects.delete(&["store".into()]).await.unwrap();
        let options = create_forced_options();
        let report = regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
        assert_eq!((report.txid, report.is_source_fenced), (regions.last_txid, true));
    });
}

#[test]
fn forced_promotion_without_listings_claims_only_in_the_original() {
    for (is_original, url) in [(true, ""), (false, ""), (false, "s3://other")] {
        run_on_virtual_time(1, async |environment| {
            let mut regions = Regions::create_lagging(&environment).await;
            if !is_original {
                // The source is then a copy, and the destination a copy of that or a sibling.
                let other = Destination::new(&environment);
                let origin = if url.is_empty() { &regions.copy } else { &regions.source };
                other.run_backup(origin.objects.clone(), None).await.unwrap();
                regions = Regions { source: regions.copy, copy: other, ..regions };
            }
            let (buckets, mut options) = (regions.connect_buckets(), create_forced_options());
            options.source.url = url.into();
            set_fault(&buckets[0], "LIST", "", Fault::Fail);
            let outcome = regions.promote_copy(buckets, &options).await;
            assert_eq!(regions.is_source_fenced().await, is_original, "{url:?}");
            assert_eq!(outcome.is_ok(), is_original, "{url:?}: {outcome:?}");
            // The remedy that the error names.
            let regions = Regions { source: Destination::new(&environment), ..regions };
            let report = regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
            assert!(!report.is_source_fenced && list_names(&regions.source, "").await.is_empty());
        });
    }
}

#[test]
fn forced_promotion_keeps_the_writes_before_a_lost_segment() {
    run_on_virtual_time(1, async |environment| {
        let mut expected = None;
        let extend_store = async |fixture: &Fixture, _: &_| {
            write_each_second(fixture, 5).await;
            expected = Some(fixture.store.log.lock().state.committed.head);
            write_each_second(fixture, 5).await;
        };
        let (regions, expected) =
            (Regions::create(&environment, extend_store).await, expected.unwrap());
        regions.source.objects.delete(&[expected.end.get_object_name()]).await.unwrap();
        let report = regions
            .promote_copy(regions.connect_buckets(), &create_forced_options())
            .await
            .unwrap();
        assert_eq!(report.txid, expected.last_txid.0);
        assert!(report.source_error.is_some());
    });
}

#[test]
fn forced_promotion_without_its_source_takes_a_few_seconds() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let (buckets, start) = (regions.connect_buckets(), environment.get_instant());
        buckets[0].set_faults(|_| Some(Fault::Delay(Duration::from_secs(3600))));
        let report = regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
        assert_eq!((report.txid, report.is_source_fenced), (regions.copied_txid, false));
        let duration = environment.get_instant() - start;
        assert!(duration < Duration::from_secs(8), "{duration:?}");
    });
}

#[test]
fn unusable_destination_is_refused_before_the_fence() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let add_defect =
            |bucket: &TestBucket| bucket.set_listing_defect(ListingDefect::SuffixedNames);
        regions.assert_refusal(add_defect, "no sequencer can use the destination").await;
        for prefix in ["", "log/", "copy/"] {
            regions
                .assert_refusal(|bucket| set_fault(bucket, "PUT", prefix, Fault::Full), "full")
                .await;
        }
    });
}

#[test]
fn damaged_copy_is_refused_before_the_fence() {
    for prefix in ["log/", "index/", "store"] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let mut names = list_names(&regions.copy, prefix).await;
            names.retain(|name| prefix != "index/" || name.ends_with(".keys"));
            regions.copy.objects.delete(&names).await.unwrap();
            regions.assert_refusal(|_| {}, "the copy is damaged").await;
        });
    }
}

async fn flip_last_bit(region: &Destination, name: &str) {
    let mut bytes = region.objects.get(name, None).await.unwrap().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    region.objects.delete(&[name.into()]).await.unwrap();
    region.objects.create(name, bytes.into()).await.unwrap();
}

#[test]
fn copy_with_a_corrupt_transaction_above_its_base_is_refused_before_the_fence() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let (source, copy) = (regions.source.get_client(), regions.copy.get_client());
        let mut record = read_record(&regions.copy).await;
        let end = RetainedLog::open(source.clone()).await.unwrap().read_head().await.unwrap().end;
        record.head =
            copy_log(&source, &copy, record.store_id, record.head, end, false).await.unwrap();
        record.index += 1;
        record.append(&copy).await.unwrap().unwrap();
        let reader = LogReader::new(copy, record.store_id);
        let mut position = end.get_previous().unwrap();
        while reader.read_header(position).await.unwrap().previous.last_txid.0 == regions.last_txid
        {
            position = position.get_previous().unwrap();
        }
        flip_last_bit(&regions.copy, &position.get_object_name()).await;
        regions.assert_refusal(|_| {}, "the copy is damaged").await;
    });
}

#[test]
fn copy_without_its_newest_claim_is_refused_before_the_fence() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        // The claim of epoch 1 remains, as that of an earlier epoch does.
        let (copy, mut record) = (regions.copy.get_client(), read_record(&regions.copy).await);
        let (position, previous) = (Epoch(2).get_position(0), record.head);
        let time = Timestamp(previous.commit_time.0 + 1);
        let segment =
            Segment::build(SegmentHeader::new(record.store_id, position, previous, time), &[]);
        let claim =
            EpochClaim { epoch: Epoch(2), ..EpochClaim::read(&copy, Epoch(1)).await.unwrap() };
        let mut names = list_names(&regions.source, "log/").await;
        names.retain(|name| *name >= previous.end.get_object_name());
        regions.source.objects.delete(&names).await.unwrap();
        let name = EpochClaim::get_object_name(claim.epoch);
        regions.source.objects.create(&name, claim.encode().into()).await.unwrap();
        for region in [&regions.source, &regions.copy] {
            region
                .objects
                .create(&position.get_object_name(), segment.bytes.clone())
                .await
                .unwrap();
        }
        (record.index, record.head) = (record.index + 1, segment.header.get_link());
        record.append(&copy).await.unwrap().unwrap();
        regions
            .assert_refusal(|_| {}, &format!("damaged: bucket object {name} does not exist"))
            .await;
    });
}

#[test]
fn planned_move_reads_every_layer_and_retained_segment_before_the_fence() {
    for (prefix, suffix) in [("index/", ".keys"), ("log/", "")] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let names = list_names(&regions.copy, prefix).await;
            for name in names.iter().filter(|name| name.ends_with(suffix)) {
                flip_last_bit(&regions.copy, name).await;
            }
            let outcome = regions.promote_copy(regions.connect_buckets(), &<_>::default()).await;
            assert!(outcome.unwrap_err().to_string().contains("the copy is damaged"));
            assert!(!regions.is_source_fenced().await);
        });
    }
}

#[test]
fn promotion_repairs_a_base_of_release_0_4_that_lacks_layers() {
    for options in [PromotionOptions::default(), create_forced_options()] {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create(&environment, async |_, _| {}).await;
            let (objects, mut record) = (&regions.copy.objects, read_record(&regions.copy).await);
            let base = record.base.as_mut().unwrap();
            let bytes = objects.get(&base.name, None).await.unwrap();
            base.name = base.name.replace("-checked", "");
            objects.create(&base.name, bytes).await.unwrap();
            record.index += 1;
            record.append(&regions.copy.get_client()).await.unwrap().unwrap();
            let mut names = list_names(&regions.copy, "index/").await;
            names.retain(|name| name.ends_with(".keys"));
            assert!(!names.is_empty());
            objects.delete(&names).await.unwrap();
            regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
            assert_eq!(regions.copy.verify_snapshot().await, regions.last_txid);
        });
    }
}

#[test]
fn copy_whose_next_segments_have_expired_is_refused_before_the_fence() {
    run_on_virtual_time(1, async |environment| {
        let extend_store = async |fixture: &Fixture, _: &_| {
            write_each_second(fixture, 190).await;
            fixture.store.delete_expired_segments().await;
        };
        let regions = Regions::create(&environment, extend_store).await;
        regions.assert_refusal(|_| {}, "the source has expired").await;
        let options =
            PromotionOptions { through_txid: Some(Txid(regions.copied_txid)), ..<_>::default() };
        let report = regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
        assert_eq!(
            (report.txid, report.source_txid),
            (regions.copied_txid, Some(regions.last_txid))
        );
    });
}

#[test]
fn former_source_regains_the_segments_that_its_successor_needs() {
    run_on_virtual_time(1, async |environment| {
        // The copy gets the log and no later base, and the source then deletes what its own state does not need.
        let extend_store = async |fixture: &Fixture, copy: &Destination| {
            write_each_second(fixture, 190).await;
            let fault = Some(("PUT", "copy/bases/", Fault::Fail));
            copy.run_copy(Incremental, fixture.store.objects.clone(), fault).await.unwrap_err();
            fixture.store.delete_expired_segments().await;
        };
        let mut regions = Regions::create(&environment, extend_store).await;
        let mut record = read_record(&regions.copy).await;
        let log = RetainedLog::open(regions.copy.get_client()).await.unwrap();
        (record.index, record.head) = (record.index + 1, log.read_head().await.unwrap());
        record.append(&regions.copy.get_client()).await.unwrap().unwrap();
        let buckets = regions.connect_buckets();
        set_fault(&buckets[1], "PUT", "copy/bases/", Fault::Fail);
        let report = regions.promote_copy(buckets, &create_forced_options()).await.unwrap();
        assert_eq!(report.txid, regions.last_txid);

        let first_name = list_names(&regions.copy, "log/").await.remove(0);
        assert!(!list_names(&regions.source, "log/").await.contains(&first_name));
        convert_as_release_0_5(&regions.source).await;
        // The conversion's own base, which needs no earlier segment, is the oldest that the expiry retains.
        let fault = Some(("PUT", "log/0000000002/", Fault::Fail));
        regions
            .source
            .run_copy(Incremental, regions.copy.objects.clone(), fault)
            .await
            .unwrap_err();
        environment.sleep(Duration::from_secs(300)).await;
        regions.source.deletion_delay = Duration::from_secs(100);
        regions.source.run_copy(Incremental, regions.copy.objects.clone(), None).await.unwrap();
        assert!(read_record(&regions.source).await.oldest_index > 0, "no pass has run");
        assert_eq!(regions.source.verify_snapshot().await, regions.last_txid);
    });
}

#[test]
fn backup_from_a_fenced_source_or_a_copy_does_not_make_its_destination_current() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let (other, source) = (Destination::new(&environment), &regions.source.objects);
        other.run_backup(source.clone(), None).await.unwrap();
        let complete_time = read_record(&other).await.complete_time;
        regions.promote_copy(regions.connect_buckets(), &<_>::default()).await.unwrap();
        for is_converted in [false, true] {
            if is_converted {
                convert_as_release_0_5(&regions.source).await;
                regions
                    .source
                    .run_copy(Incremental, regions.copy.objects.clone(), None)
                    .await
                    .unwrap();
            }
            other.run_copy(Incremental, source.clone(), None).await.unwrap();
            assert_eq!(read_record(&other).await.complete_time, complete_time);
        }
    });
}

#[test]
fn discarded_manifest_above_the_first_gap_of_the_promoted_store_proves_no_loss() {
    run_on_virtual_time(1, async |environment| {
        let regions = interference::create_regions_with_two_bases(&environment).await;
        let txid = Txid(regions.copied_txid + 1);
        let options = PromotionOptions { through_txid: Some(txid), ..<_>::default() };
        regions.promote_copy(regions.connect_buckets(), &options).await.unwrap();
        // The bucket's clock lags the source's, so the gap ends below the discarded txids.
        let bucket = regions.copy.get_client();
        claims::append_gap(&bucket, 1, 1).await;
        assert_eq!(find_lost_segment(&bucket).await.unwrap(), None);
        // The promoted store may have written a manifest that is newer than the promotion.
        for name in list_names(&regions.copy, "index/").await {
            let bytes = bucket.get(&name, 0).await.unwrap();
            bucket.delete(std::slice::from_ref(&name)).await.unwrap();
            bucket.create(&name, bytes).await.unwrap();
        }
        assert!(find_lost_segment(&bucket).await.unwrap().is_some());
    });
}

#[test]
fn forced_promotion_checks_its_txid_before_it_fences_a_damaged_source() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let name = Epoch(1).get_position(1).get_descending_name(CHECKPOINT_PREFIX);
        regions.source.objects.create(&name, "corrupt".into()).await.unwrap();
        for (txid, is_valid) in [(regions.last_txid + 1, false), (regions.last_txid - 1, true)] {
            let options =
                PromotionOptions { through_txid: Some(Txid(txid)), ..create_forced_options() };
            let outcome = regions.promote_copy(regions.connect_buckets(), &options).await;
            assert_eq!(outcome.ok().map(|report| report.txid), is_valid.then_some(txid));
            assert_eq!(regions.is_source_fenced().await, is_valid);
        }
    });
}

#[test]
fn backup_stays_a_backup_if_its_source_was_fenced_for_another_copy() {
    run_on_virtual_time(1, async |environment| {
        let regions = Regions::create_lagging(&environment).await;
        let other = Destination::new(&environment);
        other.run_backup(regions.source.objects.clone(), None).await.unwrap();
        regions.promote_copy(regions.connect_buckets(), &<_>::default()).await.unwrap();
        let regions = Regions { copy: other, ..regions };
        let error =
            regions.promote_copy(regions.connect_buckets(), &<_>::default()).await.unwrap_err();
        assert!(error.to_string().contains("fenced for another copy"), "{error}");
        assert_eq!(read_record(&regions.copy).await.status, CopyStatus::Backup);
    });
}
