//! Copies whose source replaces its objects before they are copied.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use logkv_copy::CopyMode::{Follow, Incremental};
use logkv_index::IndexConfig;
use logkv_log::copy::CopyRecord;
use logkv_log::format::{Position, WATERMARK_PREFIX};
use logkv_storage::Bucket;
use logkv_storage::testing::TestBucket;

use crate::backups::write_keys;
use crate::destination::Destination;
use crate::fixture::{Fixture, create_small_config, write_each_second};
use crate::support::bucket::CountingBucket;
use crate::support::platform::run_on_virtual_time;

async fn list_layer_names(objects: &dyn Bucket) -> BTreeSet<String> {
    let objects = objects.list("index/", "", usize::MAX).await.unwrap();
    objects.into_iter().map(|object| object.name).collect()
}

#[test]
fn rebuild_in_a_copy_deletes_no_layer_of_its_source() {
    run_on_virtual_time(1, async |environment| {
        let mut fixture = Fixture::start(&environment, create_small_config()).await;
        // The merges of this indexer do not end, so the source keeps the deltas that the copy merges.
        fixture.indexer.indexers.clear();
        let config = IndexConfig { flush_record_count: 1, ..create_small_config() };
        let mut node = fixture.start_node(0, config);
        *node.bucket.index_delay.lock() = (Duration::from_secs(1000), false);
        node.start_indexers();
        let copy = Destination::new(&environment);
        let source = CountingBucket::new(&environment, fixture.store.objects.clone());
        let write_and_check = async {
            write_each_second(&fixture, 10).await;
            let copied_names = list_layer_names(&*copy.objects).await;
            *source.requested_layers.lock() = Some(copied_names.clone());
            write_each_second(&fixture, 30).await;
            *source.requested_layers.lock() = None;
            write_each_second(&fixture, 10).await;
            let names = list_layer_names(&*copy.objects).await;
            let is_key_file = |name: &String| name.ends_with(".keys");
            let source_names = list_layer_names(&*fixture.store.objects).await;
            assert!(
                names.difference(&source_names).any(is_key_file),
                "the copy has built no layer"
            );
            assert_eq!(Vec::from_iter(copied_names.difference(&names)), [""; 0]);
            copy.verify_snapshot().await;
        };
        tokio::select! {
            biased;
            () = write_and_check => {}
            outcome = copy.run_copy(Follow, source.clone(), None) => panic!("{outcome:?}"),
        }
    });
}

#[test]
fn incremental_backup_ignores_a_hint_that_is_replaced_or_corrupt() {
    for is_replaced in [true, false] {
        run_on_virtual_time(1, async |environment| {
            let fixture = Fixture::start(&environment, create_small_config()).await;
            let (copy, objects) = (Destination::new(&environment), &fixture.store.objects);
            write_keys(&fixture, 5).await;
            copy.run_backup(objects.clone(), None).await.unwrap();
            let txid = write_keys(&fixture, 5).await;
            let source = Destination::new(&environment);
            source.run_backup(objects.clone(), None).await.unwrap();
            let name = Position::default().get_descending_name(WATERMARK_PREFIX);
            source.objects.create(&name, "corrupt".into()).await.unwrap();
            let bucket = TestBucket::new(environment.clone(), source.objects.clone(), false);
            let objects = source.objects.clone();
            bucket.set_faults(move |request| {
                if is_replaced && request.matches("GET", WATERMARK_PREFIX) {
                    objects.delete(std::slice::from_ref(&name)).now_or_never().unwrap().unwrap();
                }
                None
            });
            let bucket = Arc::new(bucket);
            assert_eq!(copy.run_copy(Incremental, bucket.clone(), None).await.unwrap().txid, txid);
            assert!(bucket.count_requests("GET", WATERMARK_PREFIX) > 0);
        });
    }
}

#[test]
fn layers_that_a_base_of_release_0_4_lacks_are_copied_again() {
    for mode in [Incremental, Follow] {
        run_on_virtual_time(1, async |environment| {
            let retention = Duration::from_secs(600);
            let fixture =
                Fixture::start_with_retention(&environment, create_small_config(), retention).await;
            let (copy, source) = (Destination::new(&environment), &fixture.store.objects);
            write_each_second(&fixture, 60).await;
            let txid = write_keys(&fixture, 1).await;
            copy.run_backup(source.clone(), None).await.unwrap();
            let mut record = CopyRecord::read_newest(&copy.get_client()).await.unwrap().unwrap();
            let base = record.base.as_mut().unwrap();
            let bytes = copy.objects.get(&base.name, None).await.unwrap();
            base.name = base.name.replace("-checked", "");
            copy.objects.create(&base.name, bytes).await.unwrap();
            record.index += 1;
            record.append(&copy.get_client()).await.unwrap().unwrap();
            let mut names = Vec::from_iter(list_layer_names(&*copy.objects).await);
            assert!(names.iter().any(|name| name.ends_with(".window")));
            names.retain(|name| name.ends_with(".keys"));
            copy.objects.delete(&names).await.unwrap();
            let run_copy = copy.run_copy(mode, source.clone(), None);
            if let Ok(outcome) = environment.timeout(Duration::from_secs(30), run_copy).await {
                outcome.unwrap();
            }
            assert_eq!(copy.verify_snapshot().await, txid);
        });
    }
}
