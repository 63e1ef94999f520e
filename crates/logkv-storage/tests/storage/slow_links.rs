//! Transfers that together need far longer than a request's timeout. All times are virtual.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::{FuturesOrdered, FuturesUnordered};
use logkv_runtime::testing::TestNetwork;
use logkv_storage::testing::{Fault, SlowLinkBucket, TestBucket};
use logkv_storage::{
    Bucket, BucketClient, CacheConfig, CacheDirectory, MemoryBucket, ObjectCache, OutagePolicy,
    Priority,
};
use tempfile::TempDir;
use tokio::time::{Instant, timeout};

const MBIT_BYTES: u64 = 125_000;
const VALUE_BYTES: u64 = 900_000;

struct Fixture {
    client: BucketClient,
    link: Arc<SlowLinkBucket>,
    bucket: Arc<TestBucket>,
    objects: Arc<MemoryBucket>,
}

impl Fixture {
    fn new(mbit_per_s: u64) -> Self {
        let environment = TestNetwork::new(1).create_host("node").get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let bucket = Arc::new(TestBucket::new(environment.clone(), objects.clone(), true));
        let link = SlowLinkBucket::new(&environment, bucket.clone(), mbit_per_s * MBIT_BYTES);
        Self { client: BucketClient::new(environment, link.clone()), link, bucket, objects }
    }

    async fn upload_files(&self, prefix: &str, file_count: u64, size_bytes: u64) {
        let client = self.client.with_priority(Priority::Flush);
        let payload = Bytes::from(vec![1; size_bytes as usize]);
        let upload =
            async |index| client.create(&format!("{prefix}{index}"), payload.clone()).await;
        try_join_all((0..file_count).map(upload)).await.unwrap();
    }

    /// Runs `download_count` concurrent downloads of [`VALUE_BYTES`], and returns the transferred bytes.
    async fn download_values(&self, download_count: u64) -> u64 {
        drop(self.objects.create("value", vec![1; VALUE_BYTES as usize].into()).await);
        let (client, previous_bytes) =
            (self.client.with_priority(Priority::Foreground), self.get_transferred_size());
        try_join_all((0..download_count).map(|_| client.get("value", VALUE_BYTES))).await.unwrap();
        self.get_transferred_size() - previous_bytes
    }

    fn get_transferred_size(&self) -> u64 {
        self.link.transferred_bytes.load(Relaxed)
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_complete_on_a_slow_link_and_repeat_few_bytes() {
    for (mbit_per_s, file_count, size_bytes) in
        [(10, 10, 8_000_000), (2, 10, 8_000_000), (10, 200, 500_000), (2, 100, 1_000_000)]
    {
        let fixture = Fixture::new(mbit_per_s);
        fixture.upload_files("file-", file_count, size_bytes).await;
        let ratio = fixture.get_transferred_size() as f64 / (file_count * size_bytes) as f64;
        assert!(ratio < 1.5, "ratio is {ratio} for {size_bytes} bytes at {mbit_per_s} Mbit/s");
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_are_concurrent_again_once_the_link_is_fast() {
    let fixture = Fixture::new(10);
    fixture.upload_files("slow-", 100, 1_000_000).await;
    fixture.link.bytes_per_s.store(10_000 * MBIT_BYTES, Relaxed);
    let start = Instant::now();
    fixture.upload_files("fast-", 200, 1_000_000).await;
    // One at a time would take 30 s.
    assert!(start.elapsed() < Duration::from_secs(3), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn download_of_unknown_size_continues_while_it_receives_bytes() {
    for priority in [Priority::Control, Priority::Foreground] {
        let (fixture, payload) = (Fixture::new(2), Bytes::from(vec![1; 20_000_000]));
        fixture.objects.create("checkpoint", payload.clone()).await.unwrap();
        let client = fixture.client.with_priority(priority);
        let outcome =
            client.limit_stall(Duration::from_secs(10), client.get("checkpoint", 0)).await;
        assert!(outcome.unwrap().unwrap() == payload);
        assert!(fixture.get_transferred_size() < 2 * payload.len() as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn wait_without_downloads_times_out() {
    let (client, start) = (Fixture::new(2).client, Instant::now());
    client.limit_stall(Duration::from_secs(10), std::future::pending::<()>()).await.unwrap_err();
    assert_eq!(start.elapsed().as_secs(), 10);
}

#[tokio::test(start_paused = true)]
async fn catch_ups_share_the_download_of_a_page() {
    const PAGE_BYTES: u64 = 4_000_000;
    let (fixture, directory) = (Fixture::new(100), TempDir::new().unwrap());
    fixture.objects.create("source", vec![1; 2 * PAGE_BYTES as usize].into()).await.unwrap();
    let config = CacheConfig {
        directories: vec![CacheDirectory::new(directory.path(), 0)],
        memory_capacity_bytes: 0,
        chunk_size_bytes: 1,
    };
    let cache = ObjectCache::open(fixture.client.clone(), config);
    let object = cache.get_object("source", 2 * PAGE_BYTES);
    let read_page = |index: u64| {
        let start = index % 2 * PAGE_BYTES;
        object.read_once(start..start + PAGE_BYTES, Priority::CatchUp, Some)
    };
    let pages = try_join_all((0..60).map(read_page)).await.unwrap();
    assert!(pages.iter().all(|page| page.len() as u64 == PAGE_BYTES));
    assert_eq!(fixture.get_transferred_size(), 2 * PAGE_BYTES);
}

#[tokio::test(start_paused = true)]
async fn segments_complete_on_a_slow_link_although_their_caller_abandons_slow_uploads() {
    for (mbit_per_s, timeout_s) in [(50, 8), (20, 2)] {
        let (fixture, payload) = (Fixture::new(mbit_per_s), Bytes::from(vec![1; 3_200_000]));
        let mut stored_count = 0;
        // Each epoch uploads what is left, until no segment has completed for the timeout.
        for epoch in 0..3 {
            let upload = async |slot| {
                fixture
                    .client
                    .create_until_resolved(&format!("{epoch}-{slot}"), payload.clone())
                    .await
            };
            let mut uploads: FuturesUnordered<_> = (stored_count..10).map(upload).collect();
            while let Ok(Some(_)) = timeout(Duration::from_secs(timeout_s), uploads.next()).await {
                stored_count += 1;
            }
        }
        assert_eq!(stored_count, 10, "at {mbit_per_s} Mbit/s");
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_are_concurrent_again_after_a_timeout_although_each_takes_seconds() {
    let fixture = Fixture::new(100_000);
    let mut delays_s = [3600].into_iter().chain(std::iter::repeat(3));
    fixture.bucket.set_faults(move |_| delays_s.next().map(Duration::from_secs).map(Fault::Delay));
    fixture.upload_files("stalled-", 1, 2_000_000).await;
    let start = Instant::now();
    fixture.upload_files("later-", 100, 2_000_000).await;
    // One at a time would take 300 s.
    assert!(start.elapsed() < Duration::from_secs(50), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn download_on_one_slow_connection_is_hedged_on_an_idle_or_busy_link() {
    for other_download_count in [0, 20] {
        let fixture = Fixture::new(1000);
        fixture.download_values(20).await;
        fixture.link.next_transfer_bytes_per_s.store(100_000, Relaxed);
        let download_other_values = async {
            loop {
                tokio::time::sleep(Duration::from_millis(201)).await;
                fixture.download_values(other_download_count).await;
            }
        };
        tokio::select! {
            _ = fixture.download_values(1) => {}
            _ = timeout(Duration::from_secs(2), download_other_values) => panic!("no early hedge beside {other_download_count} downloads"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn layer_on_one_slow_connection_gets_a_late_hedge() {
    let fixture = Fixture::new(1000);
    fixture.link.next_transfer_bytes_per_s.store(100_000, Relaxed);
    timeout(Duration::from_secs(10), fixture.upload_files("file-", 1, 8_000_000)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn downloads_that_share_a_slow_link_get_no_early_hedge() {
    let fixture = Fixture::new(20);
    for download_count in [1, 10, 1, 10] {
        assert_eq!(fixture.download_values(download_count).await, download_count * VALUE_BYTES);
    }
}

#[tokio::test(start_paused = true)]
async fn one_early_hedge_shows_that_the_link_has_become_slow() {
    let fixture = Fixture::new(10_000);
    fixture.download_values(256).await;
    fixture.link.bytes_per_s.store(2 * MBIT_BYTES, Relaxed);
    assert!(fixture.download_values(1).await < 2 * VALUE_BYTES);
    for _ in 0..3 {
        assert_eq!(fixture.download_values(1).await, VALUE_BYTES);
    }
}

#[tokio::test(start_paused = true)]
async fn burst_of_segments_on_a_slow_link_completes_in_order_within_the_commit_timeout() {
    let (fixture, payload) = (Fixture::new(10), Bytes::from(vec![1; 3_200_000]));
    let upload = async |slot| fixture.client.create(&format!("{slot}"), payload.clone()).await;
    let mut uploads: FuturesOrdered<_> = (0..8).map(upload).collect();
    while let Some(outcome) = timeout(Duration::from_secs(8), uploads.next()).await.unwrap() {
        outcome.unwrap();
    }
    assert!(fixture.get_transferred_size() < 9 * payload.len() as u64);
}

#[tokio::test(start_paused = true)]
async fn outage_policy_ends_a_download_only_without_progress() {
    let (mut fixture, timeout) = (Fixture::new(1), Duration::from_secs(2));
    fixture.client = fixture.client.with_outage_policy(OutagePolicy::new(timeout, timeout).into());
    let start = Instant::now();
    fixture.download_values(4).await;
    assert!(start.elapsed() > 10 * timeout);
    for fault in [Fault::Fail, Fault::SlowDown, Fault::Delay(Duration::from_secs(3600))] {
        fixture.bucket.set_faults(move |_| Some(fault));
        let start = Instant::now();
        fixture.client.get("value", 0).await.unwrap_err();
        let duration = start.elapsed();
        assert!(duration.abs_diff(timeout) < timeout / 4, "{duration:?} with {fault:?}");
    }
}
