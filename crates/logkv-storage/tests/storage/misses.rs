//! The queues of cache misses, and the request rate that they get. All times are virtual.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use logkv_runtime::try_without_waiting;
use logkv_storage::testing::{Fault, TestBucket};
use logkv_storage::{
    BucketClient, BucketError, CacheConfig, CacheDirectory, ObjectCache, Priority, Residency,
    charge_tenant,
};
use tempfile::TempDir;
use tokio::time::{Instant, sleep, sleep_until};

use crate::create_client;

const OBJECT_BYTES: u64 = 1 << 20;

/// A cache without capacity, in which each read misses another block.
struct Fixture {
    client: BucketClient,
    bucket: Arc<TestBucket>,
    cache: Arc<ObjectCache>,
    next_offset: AtomicU64,
    throttled_count: Arc<AtomicU64>,
    _directory: TempDir,
}

impl Fixture {
    /// The bucket throttles the requests beyond `limit_per_s` in each second.
    async fn new(budget_per_s: f64, limit_per_s: u64) -> Self {
        let ((client, bucket), _directory) = (create_client(true), TempDir::new().unwrap());
        for name in ["Current", "History"] {
            client.create(name, vec![0; OBJECT_BYTES as usize].into()).await.unwrap();
        }
        client.set_request_budget(budget_per_s);
        let throttled_count = Arc::<AtomicU64>::default();
        let (start, mut window, counter) = (Instant::now(), (0, 0), throttled_count.clone());
        bucket.set_faults(move |_| {
            let second = start.elapsed().as_secs();
            window = (second, if second == window.0 { window.1 + 1 } else { 1 });
            counter.fetch_add((window.1 > limit_per_s).into(), Relaxed);
            (window.1 > limit_per_s).then_some(Fault::SlowDown)
        });
        let config = CacheConfig {
            directories: vec![CacheDirectory::new(_directory.path(), 0)],
            memory_capacity_bytes: 0,
            chunk_size_bytes: 1,
        };
        let cache = ObjectCache::open(client.clone(), config);
        Self { client, bucket, cache, next_offset: 0.into(), throttled_count, _directory }
    }

    /// The bucket has just throttled a request, so the rate stays near `budget_per_s` for several seconds.
    async fn create_throttled(budget_per_s: f64) -> Self {
        let (fixture, mut fault) = (Self::new(budget_per_s, u64::MAX).await, Some(Fault::SlowDown));
        fixture.bucket.set_faults(move |_| fault.take());
        for _ in 0..100 {
            fixture.client.head("Current").await.unwrap();
        }
        fixture
    }

    /// Returns the read's latency, or `None` if it is refused.
    fn read_block(
        &self,
        residency: Residency,
    ) -> impl Future<Output = Option<Duration>> + Send + use<> {
        let object = self.cache.get_object(&format!("{residency:?}"), OBJECT_BYTES);
        object.set_residency(residency);
        let (offset, start) = (self.next_offset.fetch_add(1, Relaxed), Instant::now());
        async move {
            let outcome = object.read(offset..offset + 1, Priority::Foreground, Some).await;
            if let Err(error) = &outcome {
                assert!(matches!(error, BucketError::QueueFull(_)), "{error}");
                assert_eq!(start.elapsed(), Duration::ZERO, "a refusal must not wait");
            }
            outcome.ok().map(|_| start.elapsed())
        }
    }

    /// Returns the share of the reads that were served, and their highest latency.
    async fn offer_reads(
        &self,
        (rate_per_s, duration_s): (u32, u32),
        residency: Residency,
        get_tenant: fn(u32) -> u32,
    ) -> (f64, Duration) {
        let (start, mut reads) = (Instant::now(), Vec::new());
        for index in 0..rate_per_s * duration_s {
            sleep_until(start + Duration::from_secs(1) * index / rate_per_s).await;
            let read = charge_tenant(get_tenant(index).into(), self.read_block(residency));
            reads.push(tokio::spawn(read));
        }
        let outcomes = try_join_all(reads).await.unwrap();
        let latencies = outcomes.iter().flatten();
        (latencies.clone().count() as f64 / outcomes.len() as f64, *latencies.max().unwrap())
    }
}

#[tokio::test(start_paused = true)]
async fn excess_misses_are_refused_at_once_and_only_from_their_tenant() {
    let fixture = Fixture::create_throttled(400.0).await;
    let (heavy, light) = futures::join!(
        fixture.offer_reads((5000, 3), Residency::Current, |_| 0),
        fixture.offer_reads((100, 3), Residency::Current, |index| 1 + index % 10),
    );
    assert!(heavy.0 < 0.2 && heavy.1 < Duration::from_millis(700), "{heavy:?}");
    assert!(light.0 == 1.0 && light.1 < Duration::from_millis(350), "{light:?}");
}

#[tokio::test(start_paused = true)]
async fn misses_in_the_history_of_many_tenants_leave_their_current_state_readable() {
    let fixture = Fixture::create_throttled(400.0).await;
    let (history, current) = futures::join!(
        fixture.offer_reads((5000, 3), Residency::History, |index| index),
        fixture.offer_reads((100, 3), Residency::Current, |index| index),
    );
    assert!(history.0 < 0.2 && history.1 < Duration::from_millis(700), "{history:?}");
    assert!(current.0 == 1.0 && current.1 < Duration::from_millis(400), "{current:?}");
}

#[tokio::test(start_paused = true)]
async fn busy_tenant_among_many_waiting_ones_queues_no_burst() {
    let fixture = Fixture::new(400.0, u64::MAX).await;
    let get_tenant = |index| if index > 5000 && index % 2 == 0 { 0 } else { index };
    let (_, max_latency) = fixture.offer_reads((5000, 3), Residency::Current, get_tenant).await;
    assert!(max_latency < Duration::from_millis(700), "{max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn neither_one_large_scan_nor_the_nodes_own_reads_are_refused() {
    let fixture = Fixture::new(400.0, u64::MAX).await;
    let read_blocks = || join_all((0..1000).map(|_| fixture.read_block(Residency::Current)));
    let read_later = async {
        sleep(Duration::from_millis(100)).await;
        read_blocks().await
    };
    let (scan, own) = futures::join!(charge_tenant(1, read_blocks()), read_later);
    assert!(scan.iter().chain(&own).all(Option::is_some));
}

#[tokio::test(start_paused = true)]
async fn reads_that_a_sudden_slowdown_leaves_in_the_queue_are_refused() {
    let fixture = Fixture::new(4000.0, u64::MAX).await;
    let object = fixture.cache.get_object("History", OBJECT_BYTES);
    let read_byte = |offset| object.read(offset..offset + 1, Priority::Foreground, Some);
    let read_as_tenant = async |tenant| {
        let start = Instant::now();
        let outcome = charge_tenant(tenant, read_byte(tenant)).await;
        matches!(outcome, Err(BucketError::QueueFull(_))).then(|| start.elapsed())
    };
    let lower_budget = async { fixture.client.set_request_budget(10.0) };
    let (refusals, joined, ()) =
        futures::join!(join_all((0..1000).map(read_as_tenant)), read_byte(999), lower_budget);
    // The first 600 were in flight, and the others would start after a minute.
    let delays: Vec<_> = refusals.into_iter().flatten().collect();
    assert!(delays.len() > 350 && delays.iter().all(|delay| delay.as_secs() == 0), "{delays:?}");
    assert_eq!(joined.unwrap(), [0][..]);
}

#[tokio::test(start_paused = true)]
async fn request_rate_rises_to_the_limit_of_the_bucket_and_seldom_exceeds_it() {
    for limit_per_s in [300, 1000] {
        let fixture = Fixture::new(200.0, limit_per_s).await;
        let (served_share, _) = fixture.offer_reads((1500, 60), Residency::History, |_| 0).await;
        let utilization = served_share * 1500.0 / limit_per_s as f64;
        let throttled_share = fixture.throttled_count.load(Relaxed) as f64
            / fixture.bucket.count_requests("GET", "") as f64;
        println!("limit {limit_per_s}: used {utilization:.3}, throttled {throttled_share:.4}");
        assert!(utilization > 0.7 && throttled_share < 0.02);
    }
}

#[tokio::test(start_paused = true)]
async fn misses_at_ten_times_the_budget_are_all_served_after_two_seconds() {
    let fixture = Fixture::new(400.0, u64::MAX).await;
    fixture.offer_reads((4000, 2), Residency::History, |index| index).await;
    let (served_share, _) = fixture.offer_reads((4000, 3), Residency::History, |index| index).await;
    assert_eq!(served_share, 1.0);
}

#[tokio::test(start_paused = true)]
async fn attempt_that_does_not_wait_starts_no_request() {
    let fixture = Fixture::new(400.0, u64::MAX).await;
    assert_eq!(try_without_waiting(fixture.read_block(Residency::Current)).await, None);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(fixture.bucket.count_requests("GET", ""), 0);
}

#[tokio::test(start_paused = true)]
async fn only_lasting_refusals_of_history_are_overload() {
    for (name, expected) in [("History", &[false, true][..]), ("Current", &[false])] {
        let fixture = Fixture::create_throttled(400.0).await;
        let object = fixture.cache.get_object(name, OBJECT_BYTES);
        object.set_residency(if name == "History" {
            Residency::History
        } else {
            Residency::Current
        });
        let read_byte = async |offset| {
            sleep(Duration::from_micros(200 * offset)).await;
            let read = object.read(offset..offset + 1, Priority::Foreground, Some);
            let Err(BucketError::QueueFull(refusal)) = charge_tenant(1, read).await else {
                return None;
            };
            Some(refusal.is_overloaded)
        };
        let mut flags =
            Vec::from_iter(join_all((0..12_500).map(read_byte)).await.into_iter().flatten());
        flags.dedup();
        assert_eq!(flags, expected);
    }
}
