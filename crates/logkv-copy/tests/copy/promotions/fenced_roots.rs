//! A fenced root never becomes a copy, and the copies that release 0.5 has made of such roots stay usable.

use logkv_copy::CopyMode::{self, Follow, Full};
use logkv_log::copy::CopyBase;
use logkv_log::format::{BOUNDARY_PREFIX, ORIGIN_MARKER_NAME, WATERMARK_PREFIX};

use super::claims::append_epoch;
use super::*;

/// Makes the fenced store in `region` a copy of its successor, as the start of a follower of release 0.5 does.
pub(super) async fn convert_as_release_0_5(region: &Destination) {
    let (bucket, copy_id) = (region.get_client(), 5);
    let store_id = StoreDescriptor::read(&bucket).await.unwrap().store_id;
    let state = RetainedLog::new(bucket.clone(), store_id).update_state(None).await.unwrap();
    let base = CopyBase::store(&bucket, state.create_checkpoint(), copy_id, Timestamp::default());
    let index = CopyRecord::read_newest(&bucket).await.unwrap().map_or(0, |each| each.index + 1);
    let record = CopyRecord {
        index,
        copy_id,
        store_id,
        status: CopyStatus::Following,
        head: state.committed.head,
        complete_time: state.committed.head.commit_time,
        base: Some(base.await.unwrap()),
        oldest_index: index,
        ..CopyRecord::default()
    };
    record.append(&bucket).await.unwrap().unwrap();
    for prefix in [ORIGIN_MARKER_NAME, CHECKPOINT_PREFIX, BOUNDARY_PREFIX, WATERMARK_PREFIX] {
        bucket.delete(&list_names(region, prefix).await).await.unwrap();
    }
}

/// Promotes the copy, and returns it as the source of a new copy in an empty root.
async fn move_store(regions: Regions) -> (Destination, Regions) {
    regions.promote_copy(regions.connect_buckets(), &<_>::default()).await.unwrap();
    append_epoch(&[&regions.copy]).await;
    let copy = Destination::new(&regions.environment);
    copy.run_backup(regions.copy.objects.clone(), None).await.unwrap();
    (regions.source, Regions { source: regions.copy, copy, ..regions })
}

#[test]
fn every_mode_refuses_a_fenced_root_and_changes_nothing() {
    run_on_virtual_time(1, async |environment| {
        let mut regions = Regions::create_lagging(&environment).await;
        // The second fenced root has the records of its own promotion.
        for terminal_epoch in [Epoch(2), Epoch(4)] {
            let fenced;
            (fenced, regions) = move_store(regions).await;
            let objects = fenced.objects.list("", "", usize::MAX).await.unwrap();
            for mode in [Full, Incremental, Follow, CopyMode::Part("1/2".parse().unwrap())] {
                let outcome = fenced.run_copy(mode, regions.source.objects.clone(), None).await;
                assert_eq!(outcome.unwrap_err(), CopyError::Fenced(terminal_epoch), "{mode:?}");
                assert_eq!(fenced.objects.list("", "", usize::MAX).await.unwrap(), objects);
            }
        }
    });
}

#[test]
fn move_back_needs_no_object_of_the_fenced_root() {
    run_on_virtual_time(1, async |environment| {
        let (fenced, regions) = move_store(Regions::create_lagging(&environment).await).await;
        fenced.objects.delete(&list_names(&fenced, "").await).await.unwrap();
        let (_, regions) = move_store(regions).await;
        assert_eq!(regions.source.verify_snapshot().await, regions.last_txid);
    });
}

#[test]
fn root_that_release_0_5_has_converted_is_followed_promoted_and_copied() {
    run_on_virtual_time(1, async |environment| {
        let (fenced, regions) = move_store(Regions::create_lagging(&environment).await).await;
        convert_as_release_0_5(&fenced).await;
        let follower = fenced.run_copy(Follow, regions.source.objects.clone(), None);
        environment.timeout(Duration::from_secs(10), follower).await.unwrap_err();
        assert_eq!(read_record(&fenced).await.head.end.epoch, Epoch(3));
        let (_, regions) = move_store(Regions { copy: fenced, ..regions }).await;
        assert_eq!(regions.source.verify_snapshot().await, regions.last_txid);
        let (_, regions) = move_store(regions).await;
        assert_eq!(regions.source.verify_snapshot().await, regions.last_txid);
    });
}

/// Its copy would otherwise pass for current, however far the former source is behind the store.
#[test]
fn follower_ends_when_its_fenced_source_becomes_a_copy() {
    for (is_emptied, delay_ms) in itertools::iproduct!([false, true], (0..12_000).step_by(700)) {
        run_on_virtual_time(1, async |environment| {
            let regions = Regions::create_lagging(&environment).await;
            let other = Destination::new(&environment);
            let follower = other.run_copy(Follow, regions.source.objects.clone(), None);
            let reuse_source = async {
                environment.sleep(Duration::from_secs(5)).await;
                let (fenced, regions) = move_store(regions).await;
                environment.sleep(Duration::from_millis(delay_ms)).await;
                match is_emptied {
                    true => fenced.objects.delete(&list_names(&fenced, "").await).await.unwrap(),
                    false => convert_as_release_0_5(&fenced).await,
                }
                fenced.run_copy(Incremental, regions.source.objects.clone(), None).await.unwrap();
            };
            let follower = environment.timeout(Duration::from_secs(120), follower);
            let (outcome, ()) = futures::join!(follower, reuse_source);
            let case = format!("is_emptied: {is_emptied}, {delay_ms} ms");
            let error = outcome.unwrap_or_else(|_| panic!("it still runs; {case}")).unwrap_err();
            let has_cause = |cause| error.to_string().contains(cause);
            assert!(
                has_cause("itself a copy") || is_emptied && has_cause("has lost or replaced it"),
                "{case}: {error}"
            );
        });
    }
}
