//! The disk cache, on disks that are old, corrupt or full.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use logkv_storage::testing::{Fault, TestBucket};
use logkv_storage::{
    BucketClient, BucketError, CacheConfig, CacheDirectory, CachedObject, ObjectCache, Priority,
    Residency, Urgency,
};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::create_client;

const OBJECT_BYTES: u64 = 4000;
const BLOCK_BYTES: u64 = 500;
const CHUNK_BYTES: u64 = 256 << 10;

/// Held while a child process exists. Until its `exec`, a child shares the lock on every open data file.
static CHILD_PROCESS_LOCK: Mutex<()> = Mutex::new(());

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
    let (directory, capacity_bytes) = (directory.path().join("cache"), 4 * OBJECT_BYTES);
    ObjectCache::open(
        client.clone(),
        CacheConfig {
            directories: vec![CacheDirectory::new(directory, capacity_bytes)],
            memory_capacity_bytes: 0,
            chunk_size_bytes: BLOCK_BYTES,
        },
    )
}

/// Waits until the catalog is saved, and releases the data file as the exit of a process does.
pub async fn close_cache(cache: Arc<ObjectCache>) {
    tokio::time::sleep(Duration::from_secs(2)).await;
    let _guard = CHILD_PROCESS_LOCK.lock();
    drop(cache);
}

impl Fixture {
    /// The bucket holds `index/a` to `index/e`, and the cache has capacity for three of them and four blocks.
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

    /// Calls `change_disk` while no cache is open.
    async fn restart_cache(self, change_disk: impl FnOnce()) -> Self {
        close_cache(self.cache).await;
        change_disk();
        Self { cache: open_cache(&self.client, &self.directory), ..self }
    }

    fn get_object(&self, name: &str) -> Arc<CachedObject> {
        self.cache.get_object(&format!("index/{name}"), OBJECT_BYTES)
    }

    fn list_complete_objects(&self) -> String {
        let names = ["a", "b", "c", "d", "e"].into_iter();
        names.filter(|name| self.get_object(name).is_complete()).collect()
    }

    /// Reads through a verifier that knows the right bytes, as a checksum does.
    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<(), BucketError> {
        let expected = &create_contents(name)[range.start as usize..range.end as usize];
        self.get_object(name)
            .read(range, Priority::Foreground, |bytes| (bytes == expected).then_some(()))
            .await
    }

    /// Prefetches and reads a whole object, and returns the number of GETs that it took.
    async fn read_object(&self, name: &str) -> usize {
        let request_count = self.bucket.count_requests("GET", "");
        self.get_object(name).prefetch_object(Urgency::Replication).await.unwrap();
        self.read_range(name, 0..OBJECT_BYTES).await.unwrap();
        self.bucket.count_requests("GET", "") - request_count
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_misses_share_one_get_that_survives_a_cancellation() {
    let fixture = Fixture::new().await;
    assert!(fixture.read_range("a", 0..10).now_or_never().is_none());
    let outcomes = join_all((0..50).map(|start| fixture.read_range("a", start..400))).await;
    assert_eq!(outcomes, vec![Ok(()); 50]);
    assert_eq!(fixture.bucket.count_requests("GET", ""), 1);
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert_eq!(fixture.cache.get_statistics().size_bytes, BLOCK_BYTES);
}

#[tokio::test(start_paused = true)]
async fn read_does_not_wait_behind_a_starved_prefetch() {
    let fixture = Fixture::new().await;
    fixture.client.set_request_budget(2.0);
    let foreground = fixture.client.with_priority(Priority::Foreground);
    join_all((0..34).map(|_| foreground.head("index/a"))).await;
    let object = fixture.cache.get_object("index/a", OBJECT_BYTES);
    assert!(object.prefetch_object(Urgency::Replication).now_or_never().is_none());
    tokio::time::timeout(Duration::from_secs(2), fixture.read_range("a", 0..OBJECT_BYTES))
        .await
        .unwrap()
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn restart_keeps_whole_objects_and_blocks() {
    let fixture = Fixture::new().await;
    fixture.read_object("a").await;
    fixture.read_range("b", 490..510).await.unwrap();
    let fixture = fixture.restart_cache(|| {}).await;
    assert_eq!(fixture.cache.get_statistics().size_bytes, OBJECT_BYTES + 2 * BLOCK_BYTES);
    fixture.read_object("a").await;
    fixture.read_range("b", 0..1000).await.unwrap();
    assert_eq!(fixture.bucket.count_requests("GET", ""), 2);
}

#[tokio::test(start_paused = true)]
async fn damaged_data_file_or_catalog_only_causes_misses() {
    let damages: [fn(&mut Vec<u8>); 4] = [
        |bytes| bytes[22] ^= 1,
        |bytes| bytes.truncate(22),
        Vec::clear,
        |bytes| *bytes = create_contents("other"),
    ];
    for (file_name, restarts) in [("0.data", false), ("0.data", true), ("0.catalog", true)] {
        for damage in damages {
            let mut fixture = Fixture::new().await;
            fixture.read_object("a").await;
            let path = fixture.get_path(file_name);
            let damage_file = || {
                let mut bytes = fs::read(&path).unwrap();
                damage(&mut bytes);
                fs::write(&path, bytes).unwrap();
            };
            match restarts {
                true => fixture = fixture.restart_cache(damage_file).await,
                false => damage_file(),
            }
            fixture.read_range("a", 0..100).await.unwrap();
            assert_eq!(fixture.bucket.count_requests("GET", ""), 2);
            assert_eq!([fixture.read_object("a").await, fixture.read_object("a").await], [1, 0]);
            assert_eq!(fixture.cache.get_statistics().size_bytes, OBJECT_BYTES);
        }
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
async fn eviction_takes_the_least_recently_used_and_spares_pinned_objects() {
    let fixture = Fixture::new().await;
    let pinned = fixture.get_object("a");
    pinned.set_residency(Residency::Pinned);
    for name in ["a", "b", "c", "b", "d"] {
        fixture.read_object(name).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        fixture.cache.evict_objects();
    }
    assert_eq!(fixture.list_complete_objects(), "abd");
    pinned.set_residency(Residency::Obsolete);
    drop(pinned);
    fixture.cache.evict_objects();
    assert_eq!(fixture.cache.get_statistics().size_bytes, 2 * OBJECT_BYTES);
}

#[tokio::test(start_paused = true)]
async fn history_evicts_no_part_of_the_current_state() {
    let fixture = Fixture::new().await;
    for name in ["a", "b", "c"] {
        let object = fixture.get_object(name);
        object.insert(&create_contents(name).into());
    }
    for name in ["d", "e", "d", "e"] {
        assert_eq!(fixture.read_object(name).await, 1, "a prefetch without space makes no request");
    }
    assert_eq!(fixture.list_complete_objects(), "abc");
    assert!(fixture.get_path("0.data").metadata().unwrap().len() <= 4 * OBJECT_BYTES);
}

#[tokio::test(start_paused = true)]
async fn quota_of_a_large_shard_leaves_the_small_ones_their_whole_demand() {
    let fixture = Fixture::new().await;
    let [large, medium, small] = [(); 3].map(|()| fixture.cache.create_quota());
    let total_bytes = large.request_bytes(1 << 40);
    assert_eq!([small.request_bytes(600), medium.request_bytes(5000)], [600, 5000]);
    assert_eq!(large.request_bytes(1 << 40), total_bytes - 5600);
    assert_eq!(medium.request_bytes(1 << 30), (total_bytes - 600) / 2);
    drop((medium, small));
    assert_eq!(large.request_bytes(1 << 40), total_bytes);
}

#[tokio::test(start_paused = true)]
async fn deleted_directory_keeps_its_hits() {
    let fixture = Fixture::new().await;
    fs::remove_dir_all(fixture.get_path("")).unwrap();
    assert_eq!([fixture.read_object("a").await, fixture.read_object("a").await], [1, 0]);
}

#[tokio::test(start_paused = true)]
async fn unusable_directory_is_a_problem_and_stops_prefetches_until_it_is_repaired() {
    let fixture = Fixture::new().await;
    let path = fixture.directory.path().join("cache");
    let replace_directory = || {
        fs::remove_dir_all(&path).unwrap();
        fs::write(&path, "a file").unwrap();
    };
    let fixture = fixture.restart_cache(replace_directory).await;
    fixture.get_object("a").prefetch_object(Urgency::Replication).await.unwrap();
    assert_eq!(fixture.bucket.count_requests("GET", ""), 0);
    assert_eq!([fixture.read_object("b").await, fixture.read_object("b").await], [1, 1]);
    assert_eq!(fixture.cache.create_quota().request_bytes(1), 0);
    let list_problems = || fixture.client.get_environment().list_problems();
    assert!(list_problems()[0].contains(path.to_str().unwrap()), "{:?}", list_problems());
    fs::remove_file(&path).unwrap();
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert!(list_problems().is_empty());
    assert_eq!([fixture.read_object("b").await, fixture.read_object("b").await], [1, 0]);
}

#[tokio::test(start_paused = true)]
async fn full_disk_is_a_problem_and_evicts_history_but_not_the_current_state() {
    // The limit of 17 blocks of 512 bytes applies to a whole process, so the test runs in a child.
    if std::env::var_os("HAS_FILE_SIZE_LIMIT").is_none() {
        let script =
            r#"trap "" XFSZ; ulimit -f 17; HAS_FILE_SIZE_LIMIT=1 exec "$0" cache::full_disk"#;
        let _guard = CHILD_PROCESS_LOCK.lock();
        let mut command = std::process::Command::new("sh");
        let output = command.args(["-c", script]).arg(std::env::current_exe().unwrap()).output();
        let report = String::from_utf8(output.unwrap().stdout).unwrap();
        return assert!(report.contains("ok. 1 passed"), "{report}");
    }
    let fixture = Fixture::new().await;
    let pinned = [fixture.get_object("a"), fixture.cache.get_object("index/new", 2000)];
    pinned.iter().for_each(|object| object.set_residency(Residency::Pinned));
    assert_eq!([fixture.read_object("a").await, fixture.read_object("b").await], [1, 1]);
    // The first attempt finds that the disk is full.
    for _ in 0..2 {
        pinned[1].insert(&vec![1; 2000].into());
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert!(pinned[1].is_complete());
    assert_eq!(fixture.list_complete_objects(), "a");
    assert_eq!(fixture.client.get_environment().list_problems().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn memory_tier_is_bounded_and_keeps_only_current_objects_on_disk() {
    const SIZE_BYTES: u64 = 16 << 20;
    let ((client, bucket), directory) = (create_client(true), TempDir::new().unwrap());
    let config = CacheConfig {
        directories: vec![CacheDirectory::new(directory.path(), 100 * SIZE_BYTES)],
        memory_capacity_bytes: 8 * SIZE_BYTES,
        chunk_size_bytes: 1 << 20,
    };
    let (cache, payload) = (ObjectCache::open(client, config), vec![7; SIZE_BYTES as usize].into());
    let objects: Vec<_> =
        (0..30).map(|index| cache.get_object(&format!("index/{index}"), SIZE_BYTES)).collect();
    // The first eight use up the budget for copies to disk.
    for object in &objects[..16] {
        object.insert(&payload);
        object.set_residency(Residency::History);
        // A pass records the time of each use.
        cache.evict_objects();
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    assert_eq!(cache.get_statistics().size_bytes, 8 * SIZE_BYTES);
    tokio::time::sleep(Duration::from_secs(3)).await;
    for object in &objects[16..] {
        object.set_residency(Residency::Pinned);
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
async fn index_of_the_history_outlasts_newer_values_but_not_forever() {
    for (index_idle_time_s, expected) in [(20, "acd"), (2000, "bcd")] {
        let fixture = Fixture::new().await;
        let index = fixture.get_object("a");
        index.mark_as_index();
        for (name, idle_time_s) in [("a", index_idle_time_s), ("b", 10), ("c", 10), ("d", 0)] {
            fixture.read_object(name).await;
            // A pass records the time of each use.
            fixture.cache.evict_objects();
            tokio::time::sleep(Duration::from_secs(idle_time_s)).await;
        }
        assert_eq!(fixture.list_complete_objects(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn other_users_cannot_read_the_cache() {
    let fixture = Fixture::new().await;
    fixture.read_object("a").await;
    for name in ["0.data", "0.catalog"] {
        assert_eq!(fixture.get_path(name).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[tokio::test(start_paused = true)]
async fn small_budget_fetches_a_pinned_object_once_for_its_prefetch_and_all_misses() {
    let fixture = Fixture::new().await;
    fixture.client.set_request_budget(8.0);
    let object = fixture.cache.get_object("index/a", OBJECT_BYTES);
    object.set_residency(Residency::Pinned);
    let reads = [0, 1500, 3900].map(|start| fixture.read_range("a", start..start + 10));
    let (prefetch, reads) =
        futures::join!(object.prefetch_object(Urgency::Replication), join_all(reads));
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
        directories: vec![CacheDirectory::new(directory.path(), 8 << 30)],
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
async fn many_misses_in_a_state_that_fits_in_memory_wait_for_its_prefetch() {
    let (fixture, objects) = create_large_objects(4, 32 << 20).await;
    objects.iter().for_each(|object| object.set_residency(Residency::Pinned));
    for offset in (0..32 << 20).step_by(CHUNK_BYTES as usize) {
        for object in &objects {
            object.read(offset..offset + 1, Priority::Foreground, Some).now_or_never();
        }
        tokio::task::yield_now().await;
    }
    join_all(objects.iter().map(read_every_chunk)).await;
    let request_count = fixture.bucket.count_requests("GET", "");
    // The download window starts with pieces of 724 KiB, which grow with it.
    assert!(request_count < 140, "{request_count} requests for 512 chunks");
    assert_eq!(fixture.bucket.get_read_size(), 4 * (32 << 20), "no byte may be fetched twice");
}

#[tokio::test(start_paused = true)]
async fn queued_misses_are_cancelled_when_a_prefetch_completes_their_object() {
    let (fixture, objects) = create_large_objects(1, 32 << 20).await;
    fixture.client.set_request_budget(20.0);
    let prefetch = objects[0].prefetch_object(Urgency::Replication);
    futures::join!(prefetch, read_every_chunk(&objects[0])).0.unwrap();
    tokio::time::sleep(Duration::from_secs(10)).await;
    let request_count = fixture.bucket.count_requests("GET", "");
    assert!(request_count < 64, "{request_count} requests for 128 chunks");
}

#[tokio::test(start_paused = true)]
async fn prefetches_in_flight_are_limited_in_bytes_and_delay_no_miss_or_flush() {
    let (fixture, objects) = create_large_objects(21, 32 << 20).await;
    fixture.client.create("flush", vec![7; 2 << 20].into()).await.unwrap();
    fixture.bucket.set_faults(|request| {
        (!["index/20", "flush"].contains(&&*request.name))
            .then_some(Fault::Delay(Duration::from_secs(1)))
    });
    for object in &objects[..20] {
        object.prefetch_object(Urgency::Replication).now_or_never();
    }
    objects[20].read(0..1, Priority::Foreground, Some).await.unwrap();
    // The first window of 4 MiB has six pieces.
    assert_eq!(fixture.bucket.count_requests("GET", "index/"), 6 + 1);
    fixture.cache.get_object("flush", 2 << 20).prefetch_object(Urgency::Flush).await.unwrap();
    assert_eq!(fixture.bucket.count_requests("GET", "index/"), 6 + 1);
    assert_eq!(objects[0].get_cached_size(), 0);
}

#[tokio::test(start_paused = true)]
async fn lower_memory_limit_moves_the_current_state_to_the_disk() {
    let (fixture, objects) = create_large_objects(4, 2 << 20).await;
    for object in &objects {
        object.set_residency(Residency::Pinned);
        object.prefetch_object(Urgency::Replication).await.unwrap();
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
    assert_eq!(fixture.list_complete_objects(), "ac");
}

#[tokio::test(start_paused = true)]
async fn reader_does_not_run_the_download_on_its_own_thread() {
    let fixture = Fixture::new().await;
    assert!(fixture.read_range("a", 0..10).now_or_never().is_none());
    assert_eq!(fixture.bucket.count_requests("GET", ""), 0);
}

#[tokio::test(start_paused = true)]
async fn deleted_objects_leave_the_disk_whether_whole_or_in_blocks_and_after_a_restart() {
    let fixture = Fixture::new().await;
    for (whole_name, block_name) in [("a", "b"), ("c", "d")] {
        fixture.read_object(whole_name).await;
        fixture.read_range(block_name, 0..10).await.unwrap();
    }
    fixture.cache.evict_objects();
    let fixture = fixture.restart_cache(|| {}).await;
    fixture.client.delete(&["index/a".into(), "index/b".into()]).await.unwrap();
    fixture.cache.discard_deleted_objects().await.unwrap();
    fixture.cache.erase_discarded_bytes().unwrap();
    let bytes = fs::read(fixture.get_path("0.data")).unwrap();
    let is_on_disk =
        |name: &&str| bytes.windows(100).any(|part| *part == create_contents(name)[..100]);
    assert_eq!(Vec::from_iter(["a", "b", "c", "d"].into_iter().filter(is_on_disk)), ["c", "d"]);
}

#[tokio::test(start_paused = true)]
async fn partial_copy_keeps_no_deleted_bytes_in_its_gaps() {
    let fixture = Fixture::new().await;
    fixture.read_object("a").await;
    fixture.client.delete(&["index/a".into()]).await.unwrap();
    fixture.cache.discard_deleted_objects().await.unwrap();
    // The failed download has taken the space of the deleted object.
    let object = fixture.cache.get_object("index/b", OBJECT_BYTES);
    object.set_residency(Residency::Pinned);
    fixture.bucket.set_faults(|request| request.matches("GET", "index/b").then_some(Fault::Fail));
    object.prefetch_object(Urgency::Read).await.unwrap_err();
    fixture.cache.erase_discarded_bytes().unwrap();
    let bytes = fs::read(fixture.get_path("0.data")).unwrap();
    assert!(bytes.iter().all(|byte| *byte == 0), "the data file has bytes of index/a");

    fixture.bucket.set_faults(|_| None);
    object.prefetch_object(Urgency::Read).await.unwrap();
    fixture.cache.erase_discarded_bytes().unwrap();
    assert_eq!(fs::read(fixture.get_path("0.data")).unwrap(), create_contents("b"));
}

#[tokio::test(start_paused = true)]
async fn data_file_of_another_process_is_erased_once_that_has_exited() {
    let fixture = Fixture::new().await;
    fixture.read_object("a").await;
    let (path, successor) =
        (fixture.get_path("0.data"), open_cache(&fixture.client, &fixture.directory));
    let object = successor.get_object("index/b", OBJECT_BYTES);
    object.insert(&create_contents("b").into());
    successor.erase_discarded_bytes().unwrap();
    assert_eq!(fs::read(&path).unwrap(), create_contents("a"));
    close_cache(fixture.cache).await;
    successor.erase_discarded_bytes().unwrap();
    assert_eq!(fs::read(&path).unwrap().len(), 0);
    assert_eq!(fs::read(path.with_file_name("1.data")).unwrap(), create_contents("b"));
}
