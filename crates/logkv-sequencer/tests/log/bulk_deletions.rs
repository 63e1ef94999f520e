//! The deletion of segments in a bucket that throttles it, or that applies uploads late.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use logkv_log::ClusterSecrets;
use logkv_log::state::SettingsChange;
use logkv_runtime::testing::TestHost;
use logkv_sequencer::{SequencerConfig, run_sequencer};
use logkv_storage::testing::Fault;
use logkv_storage::{Bucket, BucketClient, BucketError, MemoryBucket, ObjectInfo};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::support::{Node, Store, sleep_ms, start_indexer, wait_until};

const KEYS_PER_S: usize = 100;
const SEGMENT_COUNT: usize = 1500;

#[derive(Default)]
struct Deletions {
    /// Of segments.
    markers: BTreeSet<String>,
    scanned_marker_count: usize,
    /// The instant at which each key was deleted, within the last second.
    recent_instants: Vec<Instant>,
}

/// A versioned bucket that limits the rate of deleted segments.
struct LimitedBucket {
    objects: Arc<MemoryBucket>,
    deletions: Mutex<Deletions>,
}

#[async_trait]
impl Bucket for LimitedBucket {
    fn is_versioned(&self) -> bool {
        true
    }

    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        self.objects.create(name, payload).await
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.objects.get(name, range).await
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        self.objects.head(name).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        let mut deletions = self.deletions.lock().markers.clone();
        deletions.retain(|name| name.starts_with(prefix) && name.as_str() > start_after);
        self.deletions.lock().scanned_marker_count += deletions.len();
        self.objects.list(prefix, start_after, limit).await
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        if names[0].starts_with("log/") {
            let mut deletions = self.deletions.lock();
            deletions.recent_instants.retain(|instant| instant.elapsed() < Duration::from_secs(1));
            if deletions.recent_instants.len() + names.len() > KEYS_PER_S {
                return Err(BucketError::SlowDown("too many keys".into()));
            }
            deletions.recent_instants.extend(names.iter().map(|_| Instant::now()));
            deletions.markers.extend(names.iter().cloned());
        }
        self.objects.delete(names).await
    }
}

fn start_sequencer(store: &Store, bucket: &Arc<LimitedBucket>) -> TestHost {
    let host = store.network.create_host("a");
    let client = BucketClient::new(host.get_environment(), bucket.clone());
    let config = SequencerConfig { address: "a".into(), ..store.config.clone() };
    host.get_environment().spawn(async move {
        let listener = client.get_environment().get_network().listen("").await.unwrap();
        run_sequencer(client, listener, config, ClusterSecrets::from_seed(1), Default::default())
            .await
            .unwrap();
    });
    host
}

async fn write_segments(node: &Node, segment_count: usize) {
    for _ in 0..segment_count {
        node.put_key("k").await;
    }
}

#[tokio::test(start_paused = true)]
async fn throttled_deletion_completes_across_epochs_and_a_restart_without_listing_its_markers() {
    let store = Store::new(1);
    let bucket =
        Arc::new(LimitedBucket { objects: store.objects.clone(), deletions: Mutex::default() });
    let sequencer = start_sequencer(&store, &bucket);
    let node = store.start_node("node").await;
    write_segments(&node, SEGMENT_COUNT / 3).await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    sequencer.kill_process();
    let sequencer = start_sequencer(&store, &bucket);
    write_segments(&node, SEGMENT_COUNT / 3 * 2).await;
    sleep_ms(60_000).await;
    let names = store.list_names("log/").await;
    let change = SettingsChange::SetRetention(Duration::from_secs(5));
    node.client.change_settings(change).await.unwrap();
    wait_until(60, || bucket.deletions.lock().markers.len() > SEGMENT_COUNT / 2).await;

    sequencer.kill_process();
    let _sequencer = start_sequencer(&store, &bucket);
    sleep_ms(90_000).await;
    for name in names {
        let is_segment = |object: ObjectInfo| object.size_bytes > "LKSEAL1".len() as u64;
        assert!(!store.objects.head(&name).await.is_ok_and(is_segment), "{name} remains");
    }
    assert_eq!(bucket.deletions.lock().scanned_marker_count, 0);
}

#[tokio::test(start_paused = true)]
async fn segment_whose_upload_takes_effect_after_its_deletion_is_deleted_again() {
    const DELAY: Duration = Duration::from_secs(100);
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(5);
    let (active, _standby, node) = store.start_cluster().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    let delayed_name = Arc::new(std::sync::OnceLock::new());
    let name = delayed_name.clone();
    active.bucket.set_faults(move |request| {
        let is_first = request.matches("PUT", "log/") && name.set(request.name.clone()).is_ok();
        is_first.then_some(Fault::Delay(DELAY))
    });
    node.put_key("k").await;
    let exists = || store.objects.head(delayed_name.get().unwrap()).now_or_never().unwrap().is_ok();
    for (timeout_s, expected) in [(90, false), (DELAY.as_secs(), true), (15, false)] {
        wait_until(timeout_s, || exists() == expected).await;
    }
}
