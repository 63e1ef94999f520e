//! Fills a disk tier with objects, and reads uniformly random values from it.
//!
//! Usage: `logkv-disk-cache logkv`, or `logkv-disk-cache foyer-psync|foyer-uring ENTRY_KIB`.

mod foyer_tier;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use foyer::{PsyncIoEngineConfig, UringIoEngineConfig};
use futures::future::try_join_all;
use logkv_runtime::Environment;
use logkv_storage::{BucketClient, CacheConfig, MemoryBucket, ObjectCache, Priority};
use rustix::time::{ClockId, clock_gettime};

use self::foyer_tier::FoyerTier;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const OBJECT_COUNT: u64 = 340;
const OBJECT_BYTES: u64 = 6 << 20;
const CAPACITY_BYTES: u64 = 3 << 30;
const VALUE_BYTES: u64 = 1024;
const READER_COUNT: u64 = 128;
const READS_PER_READER: u64 = 1500;

enum Tier {
    Logkv(Arc<ObjectCache>),
    Foyer(FoyerTier),
}

impl Tier {
    async fn insert_objects(&self, ids: Range<u64>, payload: &Bytes) {
        for id in ids {
            let payload = payload.slice(id as usize..(id + OBJECT_BYTES) as usize);
            match self {
                Self::Logkv(cache) => {
                    cache.get_object(&id.to_string(), OBJECT_BYTES).insert(&payload)
                }
                Self::Foyer(tier) => tier.insert_object(id, &payload).await,
            }
        }
    }

    async fn read_values(self: Arc<Self>, payload: Bytes) -> Result<()> {
        for _ in 0..READS_PER_READER {
            let id = rand::random_range(0..OBJECT_COUNT);
            let start = rand::random_range(0..OBJECT_BYTES - VALUE_BYTES);
            let range = start..start + VALUE_BYTES;
            let value = match &*self {
                Self::Logkv(cache) => {
                    let object = cache.get_object(&id.to_string(), OBJECT_BYTES);
                    object.read(range, Priority::Foreground, Some).await?
                }
                Self::Foyer(tier) => tier.read_range(id, range).await?.context("a read missed")?,
            };
            let expected = &payload[(id + start) as usize..][..VALUE_BYTES as usize];
            ensure!(value == expected, "object {id} has wrong bytes at {start}");
        }
        Ok(())
    }
}

fn get_cpu_time_s() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn get_allocated_size() -> f64 {
    tikv_jemalloc_ctl::epoch::advance().expect("jemalloc has statistics");
    tikv_jemalloc_ctl::stats::allocated::read().expect("jemalloc has statistics") as f64
}

fn get_disk_read_size() -> Result<f64> {
    let text = std::fs::read_to_string("/proc/self/io")?;
    let field = text.lines().find_map(|line| line.strip_prefix("read_bytes: "));
    Ok(field.context("/proc/self/io has no read_bytes")?.parse()?)
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let (arguments, directory) = (Vec::from_iter(std::env::args()), tempfile::tempdir()?);
    let entry_bytes = arguments.get(2).map_or(Ok(4), |text| text.parse::<u64>())? << 10;
    let open_foyer =
        |engine| FoyerTier::open(directory.path(), CAPACITY_BYTES, entry_bytes, engine);
    let tier = Arc::new(match arguments.get(1).map(String::as_str) {
        Some("foyer-psync") => Tier::Foyer(open_foyer(Box::new(PsyncIoEngineConfig::new())).await?),
        Some("foyer-uring") => {
            Tier::Foyer(open_foyer(Box::new(UringIoEngineConfig::new().with_io_depth(128))).await?)
        }
        Some("logkv") => {
            let environment = Environment::from_system();
            let bucket = Arc::new(MemoryBucket::new(environment.clone()));
            let config = CacheConfig {
                directory: directory.path().into(),
                capacity_bytes: CAPACITY_BYTES,
                memory_capacity_bytes: 0,
                chunk_size_bytes: 16 << 10,
            };
            Tier::Logkv(ObjectCache::open(BucketClient::new(environment, bucket), config))
        }
        tier => bail!("the tier is {tier:?}; expected logkv, foyer-psync or foyer-uring"),
    });
    let payload: Bytes = rand::random_iter().take((OBJECT_BYTES + OBJECT_COUNT) as usize).collect();
    let start = Instant::now();
    // The second half shows the memory that grows with the data, without the fixed buffers.
    tier.insert_objects(0..OBJECT_COUNT / 2, &payload).await;
    let allocated_bytes = get_allocated_size();
    tier.insert_objects(OBJECT_COUNT / 2..OBJECT_COUNT, &payload).await;
    let size_bytes = (OBJECT_COUNT * OBJECT_BYTES) as f64;
    let memory_mb_per_tb = (get_allocated_size() - allocated_bytes) / (size_bytes / 2.0) * 1e6;
    let fill_mb_s = size_bytes / start.elapsed().as_secs_f64() / 1e6;

    let (start, cpu_time_s, read_bytes) = (Instant::now(), get_cpu_time_s(), get_disk_read_size()?);
    let readers =
        (0..READER_COUNT).map(|_| tokio::spawn(tier.clone().read_values(payload.clone())));
    try_join_all(readers).await?.into_iter().collect::<Result<()>>()?;
    let read_count = (READER_COUNT * READS_PER_READER) as f64;
    let reads_per_s = read_count / start.elapsed().as_secs_f64();
    let cpu_us = (get_cpu_time_s() - cpu_time_s) / read_count * 1e6;
    let read_kib = (get_disk_read_size()? - read_bytes) / read_count / 1024.0;
    let thread_count = std::fs::read_dir("/proc/self/task")?.count();

    let cpu_time_s = get_cpu_time_s();
    tokio::time::sleep(Duration::from_millis(100)).await;
    let idle_cores = (get_cpu_time_s() - cpu_time_s) * 10.0;
    println!(
        "{}: {reads_per_s:.0} reads/s, {cpu_us:.1} µs and {read_kib:.1} KiB each, {thread_count} threads, \
         {idle_cores:.2} idle cores, {memory_mb_per_tb:.0} MB per TB, fill {fill_mb_s:.0} MB/s",
        arguments[1..].join(" ")
    );
    Ok(())
}
