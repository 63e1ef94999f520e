//! The disk cache, on disks that are old, corrupt or full.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use logkv_storage::testing::{Fault, TestBucket};
use logkv_storage::{BucketClient, BucketError, CacheConfig, CachedObject, ObjectCache, Priority};
use tempfile::TempDir;

use crate::create_client;

const OBJECT_BYTES: u64 = 4000;
const CHUNK_BYTES: u64 = 256 << 10;

fn create_contents(name: &str) -> Vec<u8> {
    name.bytes().chain(0..=250).cycle().take(OBJECT_BYTES as usize).collect()
}

struct Fixture {
    client: BucketClient,
    bucket: Arc<TestBucket>,
    directory: TempDir,
    cache: Arc<ObjectCache>,
}

fn open_cache(client: &BucketClient, directory: &TempDir) -> Arc<ObjectCache> {
    let (directory, capacity_bytes) = (directory.path().join("cache"), 3 * OBJECT_BYTES);
    ObjectCache::open(
        client.clone(),
        CacheConfig { directory, capacity_bytes, memory_capacity_bytes: 0, chunk_size_bytes: 1024 },
    )
}

impl Fixture {
    /// The bucket holds `index/a` to `index/e`, and the cache has capacity for three of them.
    async fn new() -> Self {
        let ((client, bucket), directory) = (create_client(true), TempDir::new().unwrap());
        for name in ["a", "b", "c", "d", "e"] {
            client.create(&format!("index/{name}"), create_contents(name).into()).await.unwrap();
        }
        Self { cache: open_cache(&client, &directory), client, bucket, directory }
    }

    fn get_path(&self, file_name: &str) -> std::path::PathBuf {
        self.directory.path().join("cache").join(file_name)
    }

    /// Reads through a verifier that knows the right bytes, as a checksum does.
    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<(), BucketError> {
        let expected = &create_contents(name)[range.start as usize..range.end as usize];
        let object = self.cache.get_object(&format!("index/{name}"), OBJECT_BYTES);
        object.read(range, Priority::Foreground, |bytes| (bytes == expected).then_some(())).await
    }

    /// Reads a whole object, and returns the number of GETs that it took.
    async fn read_object(&self, name: &str) -> usize {
        let request_count = self.bucket.count_requests("GET", "");
        self.read_range(name, 0..OBJECT_BYTES).await.unwrap();
        self.bucket.count_requests("GET", "") - request_count
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_misses_share_one_get_that_survives_a_cancellation() {
    let fixture = Fixture::new().await;
    assert!(fixture.read_range("a", 0..10).now_or_never().is_none());
    let outcomes = join_all((0..50).map(|start| fixture.read_range("a", start..1000))).await;
    assert_eq!(outcomes, vec![Ok(()); 50]);
    assert_eq!(fixture.bucket.count_requests("GET", ""), 1);
    assert_eq!(fixture.cache.get_statistics().size_bytes, 1024);
}

#[tokio::test(start_paused = true)]
async fn read_does_not_wait_behind_a_starved_prefetch() {
    let fixture = Fixture::new().await;
    fixture.client.set_request_budget(2.0);
    let foreground = fixture.client.with_priority(Priority::Foreground);
    join_all((0..34).map(|_| foreground.head("index/a"))).await;
    let object = fixture.cache.get_object("index/a", OBJECT_BYTES);
    assert!(object.prefetch_object(Priority::Background).now_or_never().is_none());
    tokio::time::timeout(Duration::from_secs(2), fixture.read_object("a")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn restart_keeps_complete_objects_and_drops_partial_ones() {
    let mut fixture = Fixture::new().await;
    fixture.read_object("a").await;
    fixture.read_range("b", 0..10).await.unwrap();
    fixture.cache = open_cache(&fixture.client, &fixture.directory);
    assert_eq!(fixture.cache.get_statistics().size_bytes, OBJECT_BYTES);
    assert_eq!([fixture.read_object("a").await, fixture.read_object("b").await], [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn damaged_or_foreign_file_is_fetched_again_once() {
    let mut fixture = Fixture::new().await;
    let mut flipped = create_contents("a");
    flipped[2000] ^= 1;
    let damages = [flipped, create_contents("a")[..100].into(), vec![], create_contents("other")];
    for (damaged, restarts) in damages.iter().flat_map(|bytes| [(bytes, false), (bytes, true)]) {
        fixture.read_object("a").await;
        fs::write(fixture.get_path("index+a.object"), damaged).unwrap();
        if restarts {
            fixture.cache = open_cache(&fixture.client, &fixture.directory);
        }
        assert_eq!([fixture.read_object("a").await, fixture.read_object("a").await], [1, 0]);
        assert_eq!(fixture.cache.get_statistics().size_bytes, OBJECT_BYTES);
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_truncated_or_missing_bucket_object_is_a_named_error() {
    let fixture = Fixture::new().await;
    fixture.client.create("index/corrupt", create_contents("a").into()).await.unwrap();
    fixture
        .client
        .create("index/short", create_contents("short")[..50].to_vec().into())
        .await
        .unwrap();
    for name in ["corrupt", "short"] {
        let error = fixture.read_range(name, 0..10).await.unwrap_err().to_string();
        assert!(error.contains(&format!("index/{name} is corrupt")), "{error}");
    }
    let missing = fixture.read_range("absent", 0..10).await;
    assert_eq!(missing, Err(BucketError::NotFound("index/absent".into())));
}

#[tokio::test(start_paused = true)]
async fn eviction_takes_the_least_recently_used_and_spares_resident_objects() {
    let fixture = Fixture::new().await;
    let resident = fixture.cache.get_object("index/a", OBJECT_BYTES);
    resident.set_resident(true);
    for name in ["a", "b", "c", "b", "d"] {
        fixture.read_object(name).await;
        fixture.cache.evict_objects();
    }
    let entries = fs::read_dir(fixture.get_path("")).unwrap();
    let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name()).collect();
    names.sort();
    assert_eq!(names, ["index+a.object", "index+b.object", "index+d.object"]);
    resident.set_obsolete();
    drop(resident);
    fixture.cache.evict_objects();
    assert_eq!(fixture.cache.get_statistics().size_bytes, 2 * OBJECT_BYTES);
}

#[tokio::test(start_paused = true)]
async fn deleted_or_unusable_directory_only_causes_misses() {
    let fixture = Fixture::new().await;
    fs::remove_dir_all(fixture.get_path("")).unwrap();
    assert_eq!([fixture.read_object("a").await, fixture.read_object("a").await], [1, 0]);
    fs::remove_dir_all(fixture.get_path("")).unwrap();
    fs::write(fixture.directory.path().join("cache"), "a file").unwrap();
    assert_eq!([fixture.read_object("b").await, fixture.read_object("b").await], [1, 1]);
}

#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
async fn full_disk_evicts_history_but_not_the_current_state() {
    let fixture = Fixture::new().await;
    let resident = fixture.cache.get_object("index/a", OBJECT_BYTES);
    resident.set_resident(true);
    fixture.read_object("a").await;
    fixture.read_object("b").await;
    // Every write to this file fails with ENOSPC.
    std::os::unix::fs::symlink("/dev/full", fixture.get_path("index+c.partial")).unwrap();
    assert_eq!(fixture.read_object("c").await, 1);
    assert_eq!([fixture.read_object("a").await, fixture.read_object("b").await], [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn memory_tier_is_bounded_and_keeps_only_resident_objects_on_disk() {
    const SIZE_BYTES: u64 = 16 << 20;
    let ((client, bucket), directory) = (create_client(true), TempDir::new().unwrap());
    let config = CacheConfig {
        directory: directory.path().into(),
        capacity_bytes: 100 * SIZE_BYTES,
        memory_capacity_bytes: 8 * SIZE_BYTES,
        chunk_size_bytes: 1 << 20,
    };
    let (cache, payload) = (ObjectCache::open(client, config), vec![7; SIZE_BYTES as usize].into());
    let objects: Vec<_> =
        (0..30).map(|index| cache.get_object(&format!("index/{index}"), SIZE_BYTES)).collect();
    // The first eight use up the budget for copies to disk.
    for object in &objects[..16] {
        object.insert(&payload);
        // A pass records the time of each use.
        cache.evict_objects();
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(cache.get_statistics().size_bytes, 8 * SIZE_BYTES);
    tokio::time::sleep(Duration::from_secs(3)).await;
    for object in &objects[16..] {
        object.set_resident(true);
        object.insert(&payload);
    }
    assert_eq!(cache.get_statistics().memory_size_bytes, 8 * SIZE_BYTES);
    assert!(!objects[8..16].iter().any(|object| object.is_complete()));
    for object in &objects[16..] {
        assert_eq!(object.read(5..7, Priority::Foreground, Some).await.unwrap(), [7, 7][..]);
    }
    assert_eq!(bucket.count_requests("GET", ""), 0);
}

#[tokio::test(start_paused = true)]
async fn other_users_cannot_read_the_cache() {
    let fixture = Fixture::new().await;
    fixture.read_object("a").await;
    let metadata = fixture.get_path("index+a.object").metadata().unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
}

#[tokio::test(start_paused = true)]
async fn small_budget_fetches_a_resident_object_once_for_its_prefetch_and_all_misses() {
    let fixture = Fixture::new().await;
    fixture.client.set_request_budget(8.0);
    let object = fixture.cache.get_object("index/a", OBJECT_BYTES);
    object.set_resident(true);
    let reads = [0, 1500, 3900].map(|start| fixture.read_range("a", start..start + 10));
    let (prefetch, reads) =
        futures::join!(object.prefetch_object(Priority::Background), join_all(reads));
    assert_eq!((prefetch, reads), (Ok(()), vec![Ok(()); 3]));
    assert_eq!(fixture.bucket.count_requests("GET", "index/"), 1);
}

/// Returns a cache with a memory tier and chunks of 256 KiB, and `object_count` objects in its bucket.
async fn create_large_objects(
    object_count: usize,
    size_bytes: u64,
) -> (Fixture, Vec<Arc<CachedObject>>) {
    let ((client, bucket), directory) = (create_client(true), TempDir::new().unwrap());
    let config = CacheConfig {
        directory: directory.path().into(),
        capacity_bytes: 8 << 30,
        memory_capacity_bytes: 8 << 30,
        chunk_size_bytes: CHUNK_BYTES,
    };
    let cache = ObjectCache::open(client.clone(), config);
    let (payload, mut objects) = (bytes::Bytes::from(vec![7; size_bytes as usize]), Vec::new());
    for name in (0..object_count).map(|index| format!("index/{index}")) {
        client.create(&name, payload.clone()).await.unwrap();
        objects.push(cache.get_object(&name, size_bytes));
    }
    (Fixture { client, bucket, directory, cache }, objects)
}

async fn read_every_chunk(object: &Arc<CachedObject>) {
    let offsets = (0..object.get_size()).step_by(CHUNK_BYTES as usize);
    let reads = offsets.map(|offset| object.read(offset..offset + 1, Priority::Foreground, Some));
    join_all(reads).await.into_iter().for_each(|bytes| assert_eq!(bytes.unwrap(), [7][..]));
}

#[tokio::test(start_paused = true)]
async fn many_misses_in_the_current_state_fetch_whole_objects() {
    let request_count = count_requests_for_every_chunk(4, true).await;
    assert!(request_count < 64, "{request_count} requests for 512 chunks");
}

#[tokio::test(start_paused = true)]
async fn misses_in_history_fetch_whole_objects_only_once_they_queue() {
    assert_eq!(count_requests_for_every_chunk(2, false).await, 256);
    let request_count = count_requests_for_every_chunk(8, false).await;
    assert!(request_count < 512, "{request_count} requests for 1,024 chunks");
}

async fn count_requests_for_every_chunk(object_count: usize, is_resident: bool) -> usize {
    let (fixture, objects) = create_large_objects(object_count, 32 << 20).await;
    objects.iter().for_each(|object| object.set_resident(is_resident));
    for offset in (0..32 << 20).step_by(CHUNK_BYTES as usize) {
        for object in &objects {
            object.read(offset..offset + 1, Priority::Foreground, Some).now_or_never();
        }
        tokio::task::yield_now().await;
    }
    join_all(objects.iter().map(read_every_chunk)).await;
    fixture.bucket.count_requests("GET", "")
}

#[tokio::test(start_paused = true)]
async fn queued_misses_are_cancelled_when_a_prefetch_completes_their_object() {
    let (fixture, objects) = create_large_objects(1, 32 << 20).await;
    fixture.client.set_request_budget(20.0);
    let prefetch = objects[0].prefetch_object(Priority::Background);
    futures::join!(prefetch, read_every_chunk(&objects[0])).0.unwrap();
    tokio::time::sleep(Duration::from_secs(10)).await;
    let request_count = fixture.bucket.count_requests("GET", "");
    assert!(request_count < 64, "{request_count} requests for 128 chunks");
}

#[tokio::test(start_paused = true)]
async fn prefetches_in_flight_are_limited_in_bytes_and_delay_no_miss() {
    let (fixture, objects) = create_large_objects(21, 32 << 20).await;
    fixture.bucket.set_faults(|request| {
        (request.name != "index/20").then_some(Fault::Delay(Duration::from_secs(1)))
    });
    for object in &objects[..20] {
        object.prefetch_object(Priority::Background).now_or_never();
    }
    objects[20].read(0..1, Priority::Foreground, Some).await.unwrap();
    assert_eq!(fixture.bucket.count_requests("GET", ""), 16 + 1);
}

#[tokio::test(start_paused = true)]
async fn lower_memory_limit_moves_the_current_state_to_the_disk() {
    let (fixture, objects) = create_large_objects(4, 2 << 20).await;
    for object in &objects {
        object.set_resident(true);
        object.prefetch_object(Priority::Background).await.unwrap();
    }
    fixture.cache.set_memory_limit(3 << 20);
    assert_eq!(fixture.cache.get_statistics().memory_size_bytes, 2 << 20);
    assert!(objects.iter().all(|object| object.is_complete()));
}

#[tokio::test(start_paused = true)]
async fn idle_object_without_a_handle_is_discarded() {
    let fixture = Fixture::new().await;
    fixture.cache.set_idle_timeout(Duration::from_secs(60));
    let _handle = fixture.cache.get_object("index/a", OBJECT_BYTES);
    for names in [&["a", "b", "c"][..], &["c"], &["c"]] {
        join_all(names.iter().map(|name| fixture.read_object(name))).await;
        fixture.cache.evict_objects();
        tokio::time::sleep(Duration::from_secs(40)).await;
    }
    let is_cached = |name| fixture.get_path(&format!("index+{name}.object")).exists();
    assert_eq!(["a", "b", "c"].map(is_cached), [true, false, true]);
}

#[tokio::test(start_paused = true)]
async fn reader_does_not_run_the_download_on_its_own_thread() {
    let fixture = Fixture::new().await;
    assert!(fixture.read_range("a", 0..10).now_or_never().is_none());
    assert_eq!(fixture.bucket.count_requests("GET", ""), 0);
}
