//! The cache on a disk that is full. This is a process of its own, since it lowers `RLIMIT_FSIZE`.
#![cfg(target_os = "linux")]
#![allow(clippy::disallowed_methods, reason = "the test uses Tokio's clock")]

use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::testing::TestNetwork;
use logkv_storage::testing::TestBucket;
use logkv_storage::{
    BucketClient, CacheConfig, CacheDirectory, MemoryBucket, ObjectCache, Priority, Residency,
    Urgency,
};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

const OBJECT_BYTES: u64 = 1 << 20;

#[tokio::test(start_paused = true)]
async fn full_disk_serves_reads_downloads_nothing_and_is_used_again_once_it_has_space() {
    let _handler = signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).unwrap();
    let environment = TestNetwork::new(1).create_host("node").get_environment();
    let store = Arc::new(MemoryBucket::new(environment.clone()));
    let bucket = Arc::new(TestBucket::new(environment.clone(), store, true));
    let client = BucketClient::new(environment.clone(), bucket.clone());
    let directory = TempDir::new().unwrap();
    let config = CacheConfig {
        directories: vec![CacheDirectory::new(directory.path(), 16 * OBJECT_BYTES)],
        memory_capacity_bytes: 0,
        chunk_size_bytes: 16 << 10,
    };
    let (cache, mut objects) = (ObjectCache::open(client.clone(), config), Vec::new());
    for byte in 0..4u8 {
        client.create(&byte.to_string(), vec![byte; OBJECT_BYTES as usize].into()).await.unwrap();
        let object = cache.get_object(&byte.to_string(), OBJECT_BYTES);
        object.set_residency(Residency::Pinned);
        objects.push(object);
    }
    // Like a replica's loader. Returns the number of cached objects, and that of the GETs.
    let prefetch_objects = async || {
        let request_count = bucket.count_requests("GET", "");
        for object in &objects {
            sleep(Duration::from_secs(20)).await;
            object.prefetch_object(Urgency::Replication).await.unwrap();
        }
        let cached_count = objects.iter().filter(|object| object.is_complete()).count();
        (cached_count, bucket.count_requests("GET", "") - request_count)
    };
    let verify_objects = async || {
        for (byte, object) in (0..).zip(&objects) {
            let bytes = object.read(5000..5100, Priority::Foreground, Some).await;
            assert_eq!(bytes.unwrap(), [byte; 100][..]);
        }
    };
    let (original_limit, quota) = (getrlimit(Resource::Fsize), cache.create_quota());
    let limit = Rlimit { current: Some(OBJECT_BYTES * 5 / 2), ..original_limit };
    setrlimit(Resource::Fsize, limit).unwrap();
    assert_eq!(prefetch_objects().await.0, 2);
    assert_eq!(prefetch_objects().await, (2, 0));
    verify_objects().await;
    assert!(quota.request_bytes(4 * OBJECT_BYTES) <= 2 * OBJECT_BYTES);
    assert!(environment.list_problems().concat().contains("cannot write to the cache"));

    setrlimit(Resource::Fsize, original_limit).unwrap();
    assert_eq!(prefetch_objects().await.0, 4);
    verify_objects().await;
    assert!(quota.request_bytes(4 * OBJECT_BYTES) >= 4 * OBJECT_BYTES);
    assert_eq!(environment.list_problems(), [""; 0]);
}
