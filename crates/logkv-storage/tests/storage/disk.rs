//! The cache with real threads and direct I/O, on the file system of the build and on tmpfs.
#![cfg(target_os = "linux")]

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use logkv_runtime::Environment;
use logkv_storage::{
    BucketClient, CacheConfig, CacheDirectory, MemoryBucket, ObjectCache, Priority, Residency,
};
use tempfile::TempDir;

/// The bucket is empty, so every miss fails.
fn open_cache(directory: &Path) -> Arc<ObjectCache> {
    let environment = Environment::from_system();
    let client = BucketClient::new(environment.clone(), Arc::new(MemoryBucket::new(environment)));
    let config = CacheConfig {
        directories: vec![CacheDirectory::new(directory, 32 << 20)],
        memory_capacity_bytes: 0,
        chunk_size_bytes: 16 << 10,
    };
    ObjectCache::open(client, config)
}

fn create_payload(seed: u64, size_bytes: u64) -> Bytes {
    (seed..seed + size_bytes).map(|index| (index % 251) as u8).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_objects_take_one_descriptor_and_a_large_one_fills_their_gaps() {
    for parent in [env!("CARGO_TARGET_TMPDIR"), "/dev/shm"] {
        let directory = TempDir::new_in(parent).unwrap();
        let cache = open_cache(directory.path());
        let insert_object = |seed: u64, size_bytes| {
            let object = cache.get_object(&seed.to_string(), size_bytes);
            object.insert(&create_payload(seed, size_bytes));
            (seed, object)
        };
        let mut objects: Vec<_> =
            (0..2000).map(|seed| insert_object(seed, 10 + seed * 5)).collect();
        for (_, object) in objects.extract_if(.., |(seed, _)| *seed % 2 == 0) {
            object.set_residency(Residency::Obsolete);
        }
        cache.evict_objects();
        objects.push(insert_object(2000, 5_000_003));
        let reads = objects.iter().map(async |(seed, object)| {
            let bytes = object.read(7..object.get_size(), Priority::Foreground, Some).await;
            assert!(bytes.unwrap() == create_payload(seed + 7, object.get_size() - 7), "{seed}");
        });
        join_all(reads).await;
        let descriptors = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
        let paths = descriptors.filter_map(|entry| entry.path().read_link().ok());
        let descriptor_count = paths.filter(|path| path.starts_with(directory.path())).count();
        // The catalog may be open for a save.
        assert!((1..=2).contains(&descriptor_count), "{descriptor_count}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn caches_that_share_a_directory_on_tmpfs_read_their_own_bytes_without_waiting() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let caches = [0, 1].map(|seed| (seed, open_cache(directory.path())));
    for (seed, cache) in &caches {
        cache.get_object("name", 5000).insert(&create_payload(*seed, 5000));
    }
    for (seed, cache) in &caches {
        let object = cache.get_object("name", 5000);
        let outcome = object.read(0..5000, Priority::Foreground, Some).now_or_never();
        assert_eq!(outcome, Some(Ok(create_payload(*seed, 5000))));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn disk_serves_its_queue_while_the_tasks_of_earlier_reads_do_not_run() {
    let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let cache = open_cache(directory.path());
    let object = cache.get_object("name", 5000);
    object.insert(&create_payload(0, 5000));
    let start_read = || object.read(0..10, Priority::Foreground, Some).boxed();
    let mut reads: Vec<_> = (0..1000).map(|_| start_read()).collect();
    reads.iter_mut().for_each(|read| drop(read.now_or_never()));
    let outcome = tokio::time::timeout(Duration::from_secs(120), start_read()).await;
    assert_eq!(outcome, Ok(Ok(create_payload(0, 10))));
}
