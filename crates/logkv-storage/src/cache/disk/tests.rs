//! The cache on a device that stops completing its reads or its writes.
#![cfg(target_os = "linux")]

use std::sync::mpsc;
use std::time::Duration;

use futures::future::join_all;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use super::*;
use crate::{Bucket, BucketClient, CacheConfig, CachedObject, MemoryBucket, ObjectCache, Priority};

const PAYLOAD: Bytes = Bytes::from_static(&[7; 5000]);
/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

struct Fixture {
    environment: Environment,
    cache: Arc<ObjectCache>,
    /// In the bucket and on the disk.
    object: Arc<CachedObject>,
    _directory: TempDir,
}

impl Fixture {
    async fn new() -> Self {
        let environment = Environment::from_system();
        let bucket = Arc::new(MemoryBucket::new(environment.clone()));
        bucket.create("stored", PAYLOAD).await.unwrap();
        // The test's executable is on a device, unlike a temporary directory on tmpfs.
        let directory =
            TempDir::new_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let config = CacheConfig {
            directory: directory.path().into(),
            capacity_bytes: 32 << 20,
            memory_capacity_bytes: 0,
            chunk_size_bytes: 16 << 10,
        };
        let cache = ObjectCache::open(BucketClient::new(environment.clone(), bucket), config);
        let object = cache.get_object("stored", PAYLOAD.len() as u64);
        object.insert(&PAYLOAD);
        Self { environment, cache, object, _directory: directory }
    }

    async fn wait_for_problem(&self, is_expected: bool) {
        let wait = async {
            while self.environment.list_problems().is_empty() == is_expected {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(TEST_TIMEOUT, wait).await.expect("the problem must follow the disk's state");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_reads_use_the_bucket_and_are_reported_until_they_end() {
    let fixture = Fixture::new().await;
    let (sender, stalled_requests) = mpsc::channel();
    fixture.cache.disk.get_file().unwrap().reader.get_or_init(|| Ok(Reader::Threads(sender)));
    for _ in 0..2 {
        // More than the disk's queue admits.
        let reads = [Priority::Foreground, Priority::Background].repeat(200).into_iter();
        let reads = reads.map(|priority| fixture.object.read(0..10, priority, Some));
        let outcomes = timeout(TEST_TIMEOUT, join_all(reads)).await.expect("the reads must end");
        assert!(outcomes.into_iter().all(|outcome| outcome == Ok(PAYLOAD.slice(..10))));
    }
    fixture.wait_for_problem(true).await;
    drop(stalled_requests);
    fixture.wait_for_problem(false).await;
    assert!(fixture.object.is_complete(), "a stall must not discard the disk's contents");
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_writes_block_no_upload_and_the_disk_is_used_again_after_them() {
    let fixture = Fixture::new().await;
    let (disk, device) = (fixture.cache.disk.clone(), Arc::new(tokio::sync::RwLock::new(())));
    let stall = device.write().await;
    let start_write = |_| {
        let (disk, device) = (disk.clone(), device.clone());
        fixture.environment.run_blocking(move || {
            disk.run_write(move |_| {
                drop(device.blocking_read());
                Ok(())
            })
        })
    };
    let outcomes = timeout(TEST_TIMEOUT, join_all((0..8).map(start_write))).await;
    assert!(outcomes.expect("the writers must be released").iter().all(Result::is_err));
    let object = fixture.cache.get_object("new", PAYLOAD.len() as u64);
    object.insert(&PAYLOAD);
    assert!(!object.is_complete());
    fixture.wait_for_problem(true).await;
    drop(stall);
    fixture.wait_for_problem(false).await;
    object.insert(&PAYLOAD);
    assert_eq!(object.read(0..5000, Priority::Foreground, Some).await, Ok(PAYLOAD));
}
