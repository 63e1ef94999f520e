//! First copies and verifications that are divided or resumed.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use logkv_copy::CopyMode;
use logkv_index::{Part, Verification, VerifyState, verify_part, verify_store};
use logkv_log::format::StoreDescriptor;
use logkv_runtime::Environment;
use logkv_storage::Bucket;
use logkv_storage::testing::Fault;

use crate::backups::write_keys;
use crate::destination::Destination;
use crate::fixture::{Fixture, create_small_config, write_each_second};
use crate::support::bucket::CountingBucket;
use crate::support::platform::run_on_virtual_time;

const FIRST_PART: Part = Part { number: 1, count: 4 };

/// The store has closed windows.
async fn start_fixture(environment: &Environment) -> Fixture {
    let retention = Duration::from_secs(600);
    let fixture =
        Fixture::start_with_retention(environment, create_small_config(), retention).await;
    write_each_second(&fixture, 800).await;
    fixture.store.delete_expired_segments().await;
    fixture
}

#[test]
fn last_part_completes_the_copy_and_none_repeats_an_object() {
    run_on_virtual_time(1, async |environment| {
        let fixture = start_fixture(&environment).await;
        let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
        let total_count = fixture.store.list_names("").await.len() as u64;
        let rule = Some(("PUT", "copy/parts/", Fault::Full));
        copy.run_copy(CopyMode::Part(FIRST_PART), source.clone(), rule).await.unwrap_err();
        for part in FIRST_PART.iterate_siblings() {
            StoreDescriptor::require_complete(&copy.get_client()).await.unwrap_err();
            write_keys(&fixture, 2).await;
            let report = copy.run_copy(CopyMode::Part(part), source.clone(), None).await.unwrap();
            let max_count = total_count / if part == FIRST_PART { 50 } else { 3 };
            assert!(report.object_count < max_count, "{report:?} of {total_count}");
            assert_eq!(report.is_complete, part.number == part.count);
        }
        copy.assert_intact(fixture.store.get_head_txid().0).await;
    });
}

#[test]
fn concurrent_parts_all_succeed() {
    run_on_virtual_time(1, async |environment| {
        let fixture = start_fixture(&environment).await;
        for _ in 0..5 {
            let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
            let run_part = |part| copy.run_copy(CopyMode::Part(part), source.clone(), None);
            let reports = try_join_all(FIRST_PART.iterate_siblings().map(run_part)).await.unwrap();
            assert!(reports.iter().any(|report| report.is_complete));
            copy.assert_intact(fixture.store.get_head_txid().0).await;
        }
    });
}

#[test]
fn parts_of_a_verification_together_equal_the_whole() {
    run_on_virtual_time(1, async |environment| {
        let (fixture, copy) = (start_fixture(&environment).await, Destination::new(&environment));
        copy.run_backup(fixture.store.objects.clone(), None).await.unwrap();
        let context = copy.wrap_bucket(copy.objects.clone());
        let verify_parts = async || -> (Vec<_>, Vec<_>) {
            let run_part = async |part| {
                let context = copy.wrap_bucket(copy.objects.clone());
                let verification = Arc::new(Verification::new(part, VerifyState::default()));
                let report = verify_part(&context, &verification, &|_, _, _| {}).await;
                report.map(|report| (report, verification.get_state()))
            };
            let parts = try_join_all(FIRST_PART.iterate_siblings().map(run_part)).await;
            parts.unwrap().into_iter().unzip()
        };
        let expected = verify_store(&context, &|_, _, _| {}).await.unwrap();
        let (reports, states) = verify_parts().await;
        assert!(expected.compared_delta_count > 10, "{expected:?}");
        assert_eq!(
            VerifyState::compare_deltas(&states),
            (expected.compared_delta_count, Vec::new())
        );
        let counts = || reports.iter().map(|report| report.segment_count);
        assert_eq!(counts().sum::<u64>(), expected.segment_count);
        assert!(counts().all(|count| count < expected.segment_count / 3));

        let objects = copy.objects.list("", "index/", usize::MAX).await.unwrap();
        let is_data = |name: &&String| name.starts_with("log/") || name.ends_with(".keys");
        for name in objects.iter().rev().map(|object| &object.name).filter(is_data).step_by(41) {
            let bytes = copy.objects.get(name, None).await.unwrap();
            copy.objects.delete(std::slice::from_ref(name)).await.unwrap();
            let (reports, _) = verify_parts().await;
            assert!(reports.iter().any(|report| report.problems.concat().contains(name)), "{name}");
            copy.objects.create(name, bytes).await.unwrap();
        }
    });
}

#[test]
fn resumed_verification_reads_only_the_rest() {
    run_on_virtual_time(1, async |environment| {
        let (fixture, copy) = (start_fixture(&environment).await, Destination::new(&environment));
        copy.run_backup(fixture.store.objects.clone(), None).await.unwrap();
        let bucket = CountingBucket::new(&environment, copy.objects.clone());
        *bucket.latency.lock() = Duration::from_millis(1)..Duration::from_millis(50);
        let context = copy.wrap_bucket(bucket.clone());
        let expected = verify_store(&context, &|_, _, _| {}).await.unwrap();
        let whole_count = bucket.take_counts().get_count;
        let first = Arc::new(Verification::new(Part::WHOLE, VerifyState::default()));
        let interruption = tokio::sync::Notify::new();
        let progress = |unit, done_count, total_count| {
            if unit == "segments" && done_count > total_count / 2 {
                interruption.notify_one();
            }
        };
        tokio::select! {
            biased;
            () = interruption.notified() => bucket.take_counts(),
            _ = verify_part(&context, &first, &progress) => panic!("the verification has ended"),
        };
        let second = Arc::new(Verification::new(Part::WHOLE, first.get_state()));
        let actual = verify_part(&context, &second, &|_, _, _| {}).await.unwrap();
        assert_eq!(format!("{actual:?}"), format!("{expected:?}"));
        assert!(bucket.take_counts().get_count < whole_count * 6 / 10);
    });
}
