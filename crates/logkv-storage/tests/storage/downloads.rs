//! The download queue, and what a restart keeps of its work. All times are virtual.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use logkv_runtime::testing::TestNetwork;
use logkv_storage::testing::{Fault, SlowLinkBucket, TestBucket};
use logkv_storage::{
    Bucket, BucketClient, BucketError, CacheConfig, CacheDirectory, CachedObject, MemoryBucket,
    ObjectCache, Priority, Residency, Urgency, charge_tenant,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

use crate::cache::close_cache;

const MIB: u64 = 1 << 20;
const ROW_BYTES: u64 = 1000;

struct Fixture {
    client: BucketClient,
    bucket: Arc<TestBucket>,
    link: Arc<SlowLinkBucket>,
    config: CacheConfig,
    cache: Arc<ObjectCache>,
    /// Of each object.
    contents: Bytes,
    object_count: u64,
    _directory: TempDir,
}

impl Fixture {
    async fn new(bytes_per_s: u64, object_count: u64, size_bytes: u64, memory_bytes: u64) -> Self {
        let environment = TestNetwork::new(1).create_host("node").get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let mut contents = vec![0; size_bytes as usize];
        SmallRng::seed_from_u64(1).fill(&mut contents[..]);
        let contents = Bytes::from(contents);
        for index in 0..object_count {
            objects.create(&index.to_string(), contents.clone()).await.unwrap();
        }
        let bucket = Arc::new(TestBucket::new(environment.clone(), objects, true));
        let link = SlowLinkBucket::new(&environment, bucket.clone(), bytes_per_s);
        let (client, _directory) =
            (BucketClient::new(environment, link.clone()), TempDir::new().unwrap());
        client.set_request_budget(440.0);
        let config = CacheConfig {
            directories: vec![CacheDirectory::new(
                _directory.path(),
                2 * object_count * size_bytes,
            )],
            memory_capacity_bytes: memory_bytes,
            chunk_size_bytes: 16 << 10,
        };
        let cache = ObjectCache::open(client.clone(), config.clone());
        Self { client, bucket, link, config, cache, contents, object_count, _directory }
    }

    fn pin_objects(&self) -> Vec<Arc<CachedObject>> {
        let pin_object = |index: u64| {
            let object = self.cache.get_object(&index.to_string(), self.contents.len() as u64);
            object.set_residency(Residency::Pinned);
            object.set_shard_id(Some(index % 2));
            object
        };
        (0..self.object_count).map(pin_object).collect()
    }

    fn start_loading(&self) -> impl Future<Output = ()> + use<> {
        let objects = self.pin_objects().into_iter();
        let prefetches =
            Vec::from_iter(objects.map(|object| object.prefetch_object(Urgency::Replication)));
        async { drop(try_join_all(prefetches).await.unwrap()) }
    }

    fn read_row(
        &self,
        object: &Arc<CachedObject>,
        offset: u64,
    ) -> impl Future<Output = Result<(), BucketError>> + use<> {
        let (object, range) = (object.clone(), offset..offset + ROW_BYTES);
        let expected = self.contents.slice(range.start as usize..range.end as usize);
        async move {
            assert_eq!(object.read(range, Priority::Foreground, Some).await?, expected);
            Ok(())
        }
    }

    fn get_total_size(&self) -> u64 {
        self.object_count * self.contents.len() as u64
    }

    /// Returns the transferred bytes as a share of the objects' bytes.
    fn get_transferred_share(&self) -> f64 {
        self.link.transferred_bytes.load(Relaxed) as f64 / self.get_total_size() as f64
    }

    async fn restart_cache(self) -> Self {
        self.pin_objects().iter().for_each(|object| object.set_residency(Residency::History));
        sleep(Duration::from_secs(2)).await;
        close_cache(self.cache).await;
        Self { cache: ObjectCache::open(self.client.clone(), self.config.clone()), ..self }
    }
}

#[tokio::test(start_paused = true)]
async fn loading_fills_a_link_of_any_rate_and_repeats_nothing() {
    for (bytes_per_s, object_count) in [(MIB / 4, 2), (5 * MIB, 8), (60 * MIB, 48)] {
        let fixture = Fixture::new(bytes_per_s, object_count, 8 * MIB, 1 << 30).await;
        let start = Instant::now();
        fixture.start_loading().await;
        let utilization =
            fixture.get_total_size() as f64 / start.elapsed().as_secs_f64() / bytes_per_s as f64;
        let (share, rate) = (fixture.get_transferred_share(), fixture.cache.get_download_rate());
        let message =
            format!("{bytes_per_s} B/s: used {utilization}, transferred {share}, measured {rate}");
        println!("{message}");
        assert!(utilization > 0.85 && share < 1.02, "{message}");
        assert!((bytes_per_s / 2..bytes_per_s * 2).contains(&rate), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_bucket_does_not_close_the_window() {
    let fixture = Fixture::new(200 * MIB, 100, 8 * MIB, 1 << 30).await;
    fixture.bucket.set_faults(|_| Some(Fault::Delay(Duration::from_secs(1))));
    let start = Instant::now();
    fixture.start_loading().await;
    // A window that ignores the latency takes 800 s.
    assert!(start.elapsed() < Duration::from_secs(40), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn skewed_reads_mostly_succeed_once_half_is_loaded_and_cost_no_extra_bytes() {
    const BYTES_PER_S: u64 = 4 * MIB;
    let fixture = Fixture::new(BYTES_PER_S, 16, 8 * MIB, 0).await;
    let (objects, start, loading) =
        (fixture.pin_objects(), Instant::now(), fixture.start_loading());
    let row_count = fixture.get_total_size() / 1024;
    // The successes and the refusals while the share from 0.5 to 0.6 is loaded.
    let counts = Arc::<[AtomicU64; 2]>::default();
    let offer_reads = async {
        let mut random = SmallRng::seed_from_u64(2);
        loop {
            sleep(Duration::from_millis(1)).await;
            let rank = (row_count as f64).powf(random.random()) as u64;
            let offset = rank * 0x9e37_79b1 % row_count * 1024;
            let read =
                fixture.read_row(&objects[(offset / (8 * MIB)) as usize], offset % (8 * MIB));
            let (counts, is_counted) =
                (counts.clone(), (0.5..0.6).contains(&fixture.get_transferred_share()));
            tokio::spawn(async move {
                let outcome = charge_tenant(offset / MIB, read).await;
                counts[usize::from(outcome.is_err())].fetch_add(is_counted.into(), Relaxed);
            });
        }
    };
    tokio::select! {
        () = loading => {}
        _ = offer_reads => {}
    }
    let utilization =
        fixture.get_total_size() as f64 / start.elapsed().as_secs_f64() / BYTES_PER_S as f64;
    let share = fixture.get_transferred_share();
    let message = format!("used {utilization}, transferred {share}, outcomes {counts:?}");
    println!("{message}");
    assert!(utilization > 0.85 && share < 1.02, "{message}");
    assert!(counts[0].load(Relaxed) > 2000.max(4 * counts[1].load(Relaxed)), "{message}");
}

#[tokio::test(start_paused = true)]
async fn objects_arrive_in_the_order_of_their_urgency() {
    let fixture = Fixture::new(2 * MIB, 4, 8 * MIB, 0).await;
    let (objects, start) = (fixture.pin_objects(), Instant::now());
    let urgencies = [Urgency::Replication, Urgency::Unserved, Urgency::Replication, Urgency::Flush];
    let prefetches = Vec::from_iter(objects.iter().zip(urgencies).map(|(object, urgency)| {
        let prefetch = object.prefetch_object(urgency);
        tokio::spawn(async move { prefetch.await.map(|()| start.elapsed()).unwrap() })
    }));
    fixture.read_row(&objects[2], 5 * MIB).await.unwrap();
    let times = try_join_all(prefetches).await.unwrap();
    assert!(times[0] > times[1] && times[1] > times[2].max(times[3]), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn restart_during_a_load_keeps_its_pieces_and_their_shards() {
    let fixture = Fixture::new(2 * MIB, 2, 16 * MIB, 0).await;
    drop(fixture.start_loading());
    sleep(Duration::from_secs(12)).await;
    let fixture = fixture.restart_cache().await;
    let sizes = fixture.cache.measure_shards();
    assert_eq!(
        (sizes[&0], sizes[&0] + sizes[&1]),
        (16 * MIB, fixture.link.transferred_bytes.load(Relaxed))
    );
    fixture.start_loading().await;
    for object in fixture.pin_objects() {
        assert!(
            object.read(0..16 * MIB, Priority::Foreground, Some).await.unwrap() == fixture.contents
        );
    }
    assert_eq!(fixture.get_transferred_share(), 1.0);
}

#[tokio::test(start_paused = true)]
async fn state_in_memory_is_on_the_disk_after_an_exit_or_a_later_kill() {
    for is_killed in [false, true] {
        let fixture = Fixture::new(MIB, 20, 8 * MIB, 1 << 30).await;
        fixture.pin_objects().iter().for_each(|object| object.insert(&fixture.contents));
        assert!(fixture.cache.get_statistics().size_bytes < fixture.get_total_size());
        match is_killed {
            true => sleep(Duration::from_secs(10)).await,
            false => fixture.cache.persist_contents().await,
        }
        let fixture = fixture.restart_cache().await;
        fixture.start_loading().await;
        assert_eq!(fixture.get_transferred_share(), 0.0);
    }
}

#[tokio::test(start_paused = true)]
async fn many_small_catch_ups_download_their_object_once() {
    for (read_count, max_request_count, max_share) in [(8, 8, 0.01), (2000, 20, 1.01)] {
        let fixture = Fixture::new(100 * MIB, 1, 4 * MIB, 1 << 30).await;
        let object = fixture.cache.get_object("0", 4 * MIB);
        let read_row = |index| {
            object.read_once(index * ROW_BYTES..(index + 1) * ROW_BYTES, Priority::CatchUp, Some)
        };
        try_join_all((0..read_count).map(read_row)).await.unwrap();
        let (request_count, share) =
            (fixture.bucket.count_requests("GET", ""), fixture.get_transferred_share());
        assert!(
            request_count <= max_request_count && share < max_share,
            "{request_count} requests for {share}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn retried_reads_succeed_long_before_a_slow_load_ends() {
    const RETRY_TIMEOUT: Duration = Duration::from_secs(15);
    // The load takes 40 s, and the state fits in memory.
    let fixture = Fixture::new(2 * MIB, 10, 8 * MIB, 1 << 30).await;
    let (objects, _loading) = (fixture.pin_objects(), fixture.start_loading());
    let read_with_retries = async |index: u64| {
        sleep(Duration::from_millis(5 * index)).await;
        let (start, mut random) = (Instant::now(), SmallRng::seed_from_u64(index));
        let object = &objects[random.random_range(0..objects.len())];
        let offset = random.random_range(0..8 * MIB - ROW_BYTES);
        while let Err(error) = charge_tenant(0, fixture.read_row(object, offset)).await {
            assert!(matches!(error, BucketError::QueueFull(_)), "{error}");
            sleep(Duration::from_secs(1)).await;
        }
        start.elapsed()
    };
    let latencies = futures::future::join_all((0..4000).map(read_with_retries)).await;
    let max_latency = latencies.into_iter().max().unwrap();
    println!("max_latency is {max_latency:?}");
    assert!(max_latency < RETRY_TIMEOUT / 2, "max_latency is {max_latency:?}");
}
