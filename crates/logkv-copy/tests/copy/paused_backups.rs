//! An incremental backup that is paused while a sequencer starts on its copy.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_copy::{CopyMode, CopyOptions, back_up_store, copy_store};
use logkv_index::{IndexContext, find_lost_segment};
use logkv_log::audit::RetainedLog;
use logkv_log::copy::CopyRecord;
use logkv_log::format::{Epoch, EpochClaim, SEAL, Segment, SegmentHeader, SegmentLink};
use logkv_runtime::Environment;
use logkv_storage::envelope::Stored;
use logkv_storage::testing::{Fault, TestBucket};
use logkv_storage::{Bucket, BucketClient, MemoryBucket, ObjectCache};
use tempfile::TempDir;

use crate::fixture::{Fixture, TENANT, create_put, create_small_config};
use crate::support::node::create_cache_config;
use crate::support::platform::run_on_virtual_time;

const PAUSE: Duration = Duration::from_secs(4);

pub async fn create_claim(objects: &dyn Bucket, epoch: Epoch, claimant_id: u128) {
    let claim = EpochClaim {
        epoch,
        claimant_id,
        address: String::new(),
        max_lease: Duration::ZERO,
        ..EpochClaim::default()
    };
    objects.create(&EpochClaim::get_object_name(epoch), claim.encode().into()).await.unwrap();
}

fn build_first_segment(fixture: &Fixture, epoch: Epoch, previous: SegmentLink) -> Segment {
    let next = fixture.store.build_segment(&[], Vec::new()).header;
    Segment::build(
        SegmentHeader::new(next.store_id, epoch.get_position(0), previous, next.commit_time),
        &[],
    )
}

async fn list_names(objects: &MemoryBucket, prefix: &str) -> Vec<String> {
    let objects = objects.list(prefix, "", usize::MAX).await.unwrap();
    objects.into_iter().map(|object| object.name).collect()
}

/// The run pauses at its first request under `paused_prefix` that has `paused_method`.
async fn check_paused_run(
    environment: Environment,
    last_source_epoch: Epoch,
    (paused_method, paused_prefix): (&'static str, &'static str),
) {
    let fixture = Fixture::start(&environment, create_small_config()).await;
    let write_key = async || {
        fixture.store.commit_writes(&[create_put(TENANT, "key", "value")]);
        fixture.wait_until_indexed().await;
    };
    write_key().await;
    let copy = Arc::new(MemoryBucket::new(environment.clone()));
    let bucket = Arc::new(TestBucket::new(environment.clone(), copy.clone(), false));
    let (client, directory) =
        (BucketClient::new(environment.clone(), bucket.clone()), TempDir::new().unwrap());
    let cache = ObjectCache::open(client.clone(), create_cache_config(directory.path(), 1 << 30));
    let context = IndexContext::new(client.clone(), cache, create_small_config());
    let source = BucketClient::new(environment.clone(), fixture.store.objects.clone());
    back_up_store(&source, &context, &|_, _, _| {}).await.unwrap();
    let copy_segment_name = Epoch(2).get_position(0).get_object_name();
    write_key().await;
    for epoch in (2..=last_source_epoch.0).map(Epoch) {
        create_claim(&*fixture.store.objects, epoch, 1).await;
        let head = fixture.store.log.lock().state.committed.head;
        fixture.store.commit_segment(build_first_segment(&fixture, epoch, head));
    }
    write_key().await;

    let previous_count = bucket.count_requests(paused_method, paused_prefix);
    bucket.set_faults(move |request| {
        request.matches(paused_method, paused_prefix).then_some(Fault::Delay(PAUSE))
    });
    let start_copy = async {
        while bucket.count_requests(paused_method, paused_prefix) == previous_count {
            environment.sleep(Duration::from_millis(100)).await;
        }
        CopyRecord::open_store(&BucketClient::new(environment.clone(), copy.clone()))
            .await
            .unwrap();
        create_claim(&*copy, Epoch(2), 2).await;
        let head = RetainedLog::open(client.clone()).await.unwrap().read_head().await.unwrap();
        copy.create(&head.end.get_object_name(), Bytes::from_static(SEAL)).await.unwrap();
        let segment = build_first_segment(&fixture, Epoch(2), head);
        copy.create(&copy_segment_name, segment.bytes).await.unwrap();
    };
    let options = CopyOptions { mode: CopyMode::Incremental, ..CopyOptions::default() };
    let (outcome, ()) =
        futures::join!(copy_store(&source, &context, &options, &|_, _, _| {}), start_copy);
    outcome.unwrap_err();
    environment.sleep(PAUSE).await;
    bucket.set_faults(|_| None);
    let case = format!("{last_source_epoch:?}, {paused_method} {paused_prefix}");
    assert_eq!(list_names(&copy, "epochs/").await.len(), 2, "{case}");
    assert_eq!(list_names(&copy, "log/").await.pop(), Some(copy_segment_name), "{case}");
    assert_eq!(find_lost_segment(&client).await, Ok(None), "{case}");
}

#[test]
fn paused_backup_adds_no_epoch_and_no_manifest_to_a_started_copy() {
    for (epoch, request) in [
        (3, ("PUT", "log/")),
        (3, ("PUT", "epochs/")),
        (1, ("HEAD", "index/")),
        (1, ("PUT", "index/")),
        (1, ("PUT", "log/")),
    ] {
        run_on_virtual_time(1, async |environment| {
            check_paused_run(environment, Epoch(epoch), request).await
        });
    }
}
