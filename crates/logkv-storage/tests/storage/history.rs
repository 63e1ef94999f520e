//! The pieces of history that misses store on the disk. All times are virtual.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use logkv_runtime::testing::TestNetwork;
use logkv_storage::testing::{SlowLinkBucket, TestBucket};
use logkv_storage::{
    Bucket, BucketClient, CacheConfig, CacheDirectory, CachedObject, MemoryBucket, ObjectCache,
    Priority, Residency, Urgency, charge_tenant, mark_snapshot_as_old,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

use crate::cache::close_cache;

const MIB: u64 = 1 << 20;
const ROW_BYTES: u64 = 1024;
const BLOCK_BYTES: u64 = 4096;
const MARKER: [u8; 3] = [0xf1, 0xf2, 0xf3];
const FAST_LINK_BYTES_PER_S: u64 = 200 * MIB;

/// Each word of an object has [`MARKER`], that object's index and the word's own offset.
fn create_contents(object_index: u64, range: Range<u64>) -> Vec<u8> {
    let [first, second, third] = MARKER;
    let prefix = u64::from(u32::from_le_bytes([first, second, third, object_index as u8]));
    range.step_by(8).flat_map(|offset| (offset << 32 | prefix).to_le_bytes()).collect()
}

fn format_name(object_index: u64) -> String {
    format!("index/{object_index}")
}

struct Fixture {
    client: BucketClient,
    objects: Arc<MemoryBucket>,
    bucket: Arc<TestBucket>,
    link: Arc<SlowLinkBucket>,
    config: CacheConfig,
    cache: Arc<ObjectCache>,
    object_size_bytes: u64,
    random: SmallRng,
    directory: TempDir,
}

impl Fixture {
    fn new(seed: u64, bytes_per_s: u64, object_size_bytes: u64, capacity_bytes: u64) -> Self {
        let environment = TestNetwork::new(seed).create_host("node").get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let bucket = Arc::new(TestBucket::new(environment.clone(), objects.clone(), true));
        let link = SlowLinkBucket::new(&environment, bucket.clone(), bytes_per_s);
        let (client, directory) =
            (BucketClient::new(environment, link.clone()), TempDir::new().unwrap());
        let config = CacheConfig {
            directories: vec![CacheDirectory::new(directory.path(), capacity_bytes)],
            memory_capacity_bytes: 0,
            chunk_size_bytes: BLOCK_BYTES,
        };
        let (cache, random) =
            (ObjectCache::open(client.clone(), config.clone()), SmallRng::seed_from_u64(seed));
        Self { client, objects, bucket, link, config, cache, object_size_bytes, random, directory }
    }

    async fn create_objects(&self, indexes: Range<u64>) {
        for index in indexes {
            let contents = create_contents(index, 0..self.object_size_bytes);
            self.objects.create(&format_name(index), contents.into()).await.unwrap();
        }
    }

    fn get_object(&self, index: u64) -> Arc<CachedObject> {
        self.cache.get_object(&format_name(index), self.object_size_bytes)
    }

    /// Pins the objects with `indexes` and queues their downloads. The future ends with those.
    fn start_loading(&self, indexes: Range<u64>) -> impl Future<Output = ()> + use<> {
        let objects = Vec::from_iter(indexes.map(|index| self.get_object(index)));
        let prefetches = Vec::from_iter(objects.iter().map(|object| {
            object.set_residency(Residency::Pinned);
            object.set_shard_id(Some(0));
            object.prefetch_object(Urgency::Unserved)
        }));
        async move {
            try_join_all(prefetches).await.unwrap();
            assert!(objects.iter().all(|object| object.is_complete()), "the state lacks space");
        }
    }

    /// Reads random rows of the objects with `indexes`. Returns the GETs and the transferred bytes of that time.
    async fn read_rows(
        &mut self,
        indexes: Range<u64>,
        read_count: u32,
        rate_per_s: u32,
    ) -> (usize, u64) {
        let (get_count, size_bytes) = self.measure_downloads();
        let mut reads = Vec::new();
        for _ in 0..read_count {
            let index = self.random.random_range(indexes.clone());
            let offset = self.random.random_range(0..=(self.object_size_bytes - ROW_BYTES) / 8) * 8;
            let (object, range) = (self.get_object(index), offset..offset + ROW_BYTES);
            let expected = create_contents(index, range.clone());
            reads.push(tokio::spawn(charge_tenant(index, async move {
                mark_snapshot_as_old();
                let bytes: Bytes = object.read(range, Priority::Foreground, Some).await.unwrap();
                assert!(bytes == expected, "object {index} has other bytes at {offset}");
            })));
            sleep(Duration::from_secs(1) / rate_per_s).await;
        }
        try_join_all(reads).await.unwrap();
        let totals = self.measure_downloads();
        (totals.0 - get_count, totals.1 - size_bytes)
    }

    fn measure_downloads(&self) -> (usize, u64) {
        (self.bucket.count_requests("GET", ""), self.link.transferred_bytes.load(Relaxed))
    }

    async fn restart_cache(self) -> Self {
        close_cache(self.cache).await;
        Self { cache: ObjectCache::open(self.client.clone(), self.config.clone()), ..self }
    }

    /// Returns the lowest index of an object that has two consecutive words in the data file, at any alignment.
    fn find_first_stored_index(&self) -> Option<u64> {
        let bytes = std::fs::read(self.directory.path().join("0.data")).unwrap();
        let words = bytes.windows(12).filter(|part| part[..3] == MARKER && part[..4] == part[8..]);
        words.map(|part| part[3].into()).min()
    }
}

#[tokio::test(start_paused = true)]
async fn frequent_reads_store_the_history_that_they_need_and_a_restart_keeps_it() {
    let mut fixture = Fixture::new(1, FAST_LINK_BYTES_PER_S, 8 * MIB, 256 * MIB);
    fixture.create_objects(0..8).await;
    let (get_count, size_bytes) = fixture.read_rows(0..6, 4000, 200).await;
    assert!(get_count <= 200, "{get_count} GETs");
    assert!(size_bytes <= 49 * MIB, "{size_bytes} bytes");
    let mut fixture = fixture.restart_cache().await;
    assert_eq!(fixture.read_rows(0..6, 1000, 200).await, (0, 0));
}

#[tokio::test(start_paused = true)]
async fn rare_reads_fetch_only_their_blocks() {
    let mut fixture = Fixture::new(2, FAST_LINK_BYTES_PER_S, 8 * MIB, 256 * MIB);
    fixture.create_objects(0..2).await;
    let (_, size_bytes) = fixture.read_rows(0..2, 200, 2).await;
    assert!(size_bytes <= 200 * 2 * BLOCK_BYTES, "{size_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn history_waits_until_the_current_state_has_loaded() {
    let mut durations = Vec::new();
    for read_count in [0, 400] {
        let mut fixture = Fixture::new(3, 8 * MIB, 8 * MIB, 256 * MIB);
        fixture.create_objects(0..8).await;
        let (start, load) = (Instant::now(), fixture.start_loading(0..6));
        let (duration, _) = futures::join!(
            async {
                load.await;
                start.elapsed()
            },
            fixture.read_rows(6..8, read_count, 100),
        );
        durations.push(duration);
        assert_eq!([6, 7].map(|index| fixture.get_object(index).get_cached_size()), [0, 0]);
        fixture.read_rows(6..8, 2 * read_count, 100).await;
        assert_eq!(fixture.get_object(6).is_complete(), read_count > 0);
    }
    assert!(durations[1] < durations[0].mul_f64(1.1), "{durations:?}");
}

#[tokio::test(start_paused = true)]
async fn history_in_use_is_not_replaced_but_idle_history_is() {
    // Pieces may fill half of this disk, which is four objects.
    let mut fixture = Fixture::new(4, FAST_LINK_BYTES_PER_S, MIB, 8 * MIB);
    fixture.create_objects(0..16).await;
    let (_, size_bytes) = fixture.read_rows(0..12, 5000, 50).await;
    assert!(size_bytes <= 4 * MIB + 5000 * 2 * BLOCK_BYTES, "{size_bytes} bytes");
    let count_complete = |fixture: &Fixture, indexes: Range<u64>| {
        indexes.filter(|index| fixture.get_object(*index).is_complete()).count()
    };
    assert_eq!(count_complete(&fixture, 0..12), 4);
    // Enough for the blocks to be evicted too.
    fixture.read_rows(12..16, 5000, 50).await;
    assert!(count_complete(&fixture, 12..16) >= 1);
}

/// The state moves through the objects, and leaves history behind it, which expires in the same order.
#[tokio::test(start_paused = true)]
async fn history_never_displaces_the_state_and_leaves_the_disk_once_it_is_deleted() {
    const OBJECT_BYTES: u64 = MIB / 4;
    let mut piece_count = 0;
    for seed in 0..8 {
        let bytes_per_s = [MIB, FAST_LINK_BYTES_PER_S][seed as usize % 2];
        let capacity_count = 10 + seed * 8;
        let mut fixture =
            Fixture::new(seed, bytes_per_s, OBJECT_BYTES, capacity_count * OBJECT_BYTES);
        // The objects that the state skips are the outputs of merges, which the node has never held.
        let (mut first_index, mut state) = (0, 8..8);
        fixture.create_objects(0..state.end).await;
        for _ in 0..20 {
            let length = fixture.random.random_range(1..=capacity_count * 3 / 4);
            let next = match fixture.random.random_bool(0.25) {
                true => state.end + 6..state.end + 6 + length.min(5),
                false => (state.end + 2).saturating_sub(length).max(state.start)..state.end + 2,
            };
            fixture.create_objects(state.end..next.end).await;
            for object in (state.start..next.start).map(|index| fixture.get_object(index)) {
                object.set_shard_id(None);
                object.set_residency(Residency::History);
            }
            state = next;
            let history = first_index..state.start;
            let count_complete = |fixture: &Fixture| {
                history.clone().filter(|index| fixture.get_object(*index).is_complete()).count()
            };
            let load = fixture.start_loading(state.clone());
            futures::join!(load, fixture.read_rows(history.clone(), 50, 100));
            let complete_count = count_complete(&fixture);
            fixture.read_rows(history.clone(), 100, 100).await;
            piece_count += count_complete(&fixture).saturating_sub(complete_count);
            sleep(Duration::from_secs(fixture.random.random_range(2..60))).await;
            assert_eq!(fixture.read_rows(state.clone(), 50, 1000).await, (0, 0), "seed {seed}");
            if fixture.random.random_bool(0.3) {
                fixture = fixture.restart_cache().await;
                // No replica has pinned the state again yet.
                fixture.read_rows(history.clone(), 100, 100).await;
                // A miss is answered before its bytes are stored.
                sleep(Duration::from_secs(2)).await;
                let is_complete = |index| fixture.get_object(index).is_complete();
                assert!(state.clone().all(is_complete), "seed {seed}");
            }
            if fixture.random.random_bool(0.3) {
                let end_index = fixture.random.random_range(history);
                let names = Vec::from_iter((first_index..end_index).map(format_name));
                fixture.objects.delete(&names).await.unwrap();
                first_index = end_index;
                fixture.cache.discard_deleted_objects().await.unwrap();
                fixture.cache.erase_discarded_bytes().unwrap();
                assert!(fixture.find_first_stored_index() >= Some(first_index), "seed {seed}");
            }
        }
    }
    assert!(piece_count >= 20, "only {piece_count} objects of history were downloaded");
}
