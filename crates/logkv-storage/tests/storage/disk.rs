//! The cache with real threads and direct I/O, on the file system of the build and on tmpfs.
#![cfg(target_os = "linux")]

use std::fs::{self, File};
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
use rustix::fs::{CWD, Mode, mkfifoat};
use tempfile::TempDir;

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// The bucket is empty, so every miss fails.
fn open_cache(directory: &Path) -> Arc<ObjectCache> {
    ObjectCache::open(create_client(), create_config(&[directory], 32 << 20))
}

fn create_client() -> BucketClient {
    let environment = Environment::from_system();
    BucketClient::new(environment.clone(), Arc::new(MemoryBucket::new(environment)))
}

fn create_config(paths: &[&Path], capacity_bytes: u64) -> CacheConfig {
    CacheConfig {
        directories: paths.iter().map(|path| CacheDirectory::new(path, capacity_bytes)).collect(),
        memory_capacity_bytes: 0,
        chunk_size_bytes: 16 << 10,
    }
}

async fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let wait = async {
        while !is_done() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, wait).await.expect(description);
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
        let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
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

#[tokio::test(flavor = "multi_thread")]
async fn disk_that_stalls_at_the_start_is_reported_and_returns_with_its_contents() {
    let [stalled, healthy] = [(); 2].map(|()| TempDir::new_in("/dev/shm").unwrap());
    let (cache, catalog_path) = (open_cache(stalled.path()), stalled.path().join("0.catalog"));
    cache.get_object("earlier", 5000).insert(&create_payload(0, 5000));
    let mut catalog = Vec::new();
    wait_until("the catalog must list the object", || {
        catalog = fs::read(&catalog_path).unwrap_or_default();
        catalog.windows(7).any(|window| window == b"earlier")
    })
    .await;
    drop(cache);
    let data_file = File::open(stalled.path().join("0.data")).unwrap();
    wait_until("the data file must be closed", || data_file.try_lock().is_ok()).await;
    drop(data_file);
    // The read of a named pipe blocks until it has a writer.
    fs::remove_file(&catalog_path).unwrap();
    mkfifoat(CWD, &catalog_path, Mode::RWXU).unwrap();

    let (client, config) =
        (create_client(), create_config(&[stalled.path(), healthy.path()], 32 << 20));
    let environment = client.get_environment().clone();
    let open = environment.run_blocking(move || ObjectCache::open(client, config));
    let outcome = tokio::time::timeout(TEST_TIMEOUT, open).await;
    let end_stall = || fs::write(&catalog_path, &catalog).unwrap();
    let cache = outcome.inspect_err(|_| end_stall()).expect("the cache must open");
    let (earlier, later) = (cache.get_object("earlier", 5000), cache.get_object("later", 5000));
    later.insert(&create_payload(1, 5000));
    let is_named =
        || environment.list_problems().concat().contains(stalled.path().to_str().unwrap());
    wait_until("the stall must be reported", is_named).await;
    let erasure = cache.erase_discarded_bytes();
    end_stall();
    erasure.unwrap_err();
    wait_until("the problem must end", || environment.list_problems().is_empty()).await;
    for (seed, object) in [(0, earlier), (1, later)] {
        let outcome = object.read(0..5000, Priority::Foreground, Some).await;
        assert_eq!(outcome, Ok(create_payload(seed, 5000)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn disk_that_fails_every_read_is_reported_and_no_longer_written() {
    let (directory, client) =
        (TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), create_client());
    client.create("name", create_payload(0, 5000)).await.unwrap();
    let write_only_file = File::create(directory.path().join("file")).unwrap();
    let (environment, config) =
        (client.get_environment().clone(), create_config(&[directory.path()], 32 << 20));
    let cache = ObjectCache::open_with_file(client, config, Some(write_only_file));
    let object = cache.get_object("name", 5000);
    object.insert(&create_payload(0, 5000));
    assert_eq!(object.read(0..10, Priority::Foreground, Some).await, Ok(create_payload(0, 10)));
    let is_reported = || environment.list_problems().concat().contains("cannot be read");
    wait_until("the disk must be reported", is_reported).await;
    assert_eq!(cache.get_pinnable_size(), 0);
    object.insert(&create_payload(0, 5000));
    assert!(!object.is_complete());
}

#[tokio::test(flavor = "multi_thread")]
async fn raised_capacity_holds_whole_objects_and_blocks() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let cache = ObjectCache::open(create_client(), create_config(&[directory.path()], 0));
    cache.raise_capacities(&[CacheDirectory::new(directory.path(), 32 << 20)]);
    wait_until("the capacity must become usable", || cache.get_pinnable_size() > 16 << 20).await;
    assert!(cache.get_read_ahead_capacity() > 0);
    let object = cache.get_object("name", 5000);
    object.insert(&create_payload(0, 5000));
    assert!(object.is_complete());
}

#[tokio::test(flavor = "multi_thread")]
async fn data_file_is_truncated_only_to_a_capacity_that_is_not_estimated() {
    for (is_capacity_estimated, expected_bytes) in [(true, 32 << 20), (false, 1 << 20)] {
        let directory = TempDir::new_in("/dev/shm").unwrap();
        let data_file = File::create(directory.path().join("0.data")).unwrap();
        data_file.set_len(32 << 20).unwrap();
        let mut config = create_config(&[directory.path()], 1 << 20);
        config.directories[0].is_capacity_estimated = is_capacity_estimated;
        let cache = ObjectCache::open(create_client(), config);
        assert_eq!(data_file.metadata().unwrap().len(), expected_bytes);
        assert_eq!(cache.get_pinnable_size() > 16 << 20, is_capacity_estimated);
    }
}
