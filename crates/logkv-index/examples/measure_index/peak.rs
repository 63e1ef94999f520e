//! One sixteenth of the peak mix on one node, which is both the indexer and the only replica.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use logkv_index::{IndexConfig, RangeQuery};
use logkv_protocol::{Tenant, Txid};
use logkv_runtime::Environment;
use logkv_storage::CacheConfig;
use rand::Rng;

use crate::file_bucket::FileBucket;
use crate::support::bucket::get_stored_size;
use crate::support::node::{Node, create_cache_config};
use crate::support::platform::{BACKGROUND_CPU_TIME, get_cpu_time};
use crate::support::store::Store;
use crate::workload::Workload;

const SHARD_COUNT: u64 = 16;
const TICK: Duration = Duration::from_millis(5);
const TICKS_PER_S: u64 = 200;
/// The first seconds fill the retention and are not reported.
const WARM_UP_S: u64 = 40;

#[derive(Default)]
struct Totals {
    /// The CPU time and the count of each operation.
    operations: BTreeMap<&'static str, (Duration, u64)>,
    log_bytes: u64,
    max_stored_bytes: u64,
    max_cached_bytes: u64,
    max_memory_bytes: u64,
}

impl Totals {
    async fn measure_work(
        &mut self,
        name: &'static str,
        count: u64,
        work: impl Future<Output = ()>,
    ) {
        let start = get_cpu_time();
        work.await;
        let (time, total_count) = self.operations.entry(name).or_default();
        (*time, *total_count) = (*time + get_cpu_time() - start, *total_count + count);
    }
}

struct Run {
    node: Node,
    objects: Arc<FileBucket>,
    workload: Workload,
    multiple: u64,
    /// The head after each tick of the last 20 s, newest first.
    recent_txids: VecDeque<Txid>,
    totals: Totals,
}

impl Run {
    fn scale_rate(&self, rate_per_s: u64) -> u64 {
        (rate_per_s * self.multiple).div_ceil(SHARD_COUNT * TICKS_PER_S)
    }

    async fn run_writes(&mut self) {
        let (store, count) = (&self.node.store, self.scale_rate(120_000));
        let writes: Vec<_> = (0..count).map(|_| self.workload.draw_write()).collect();
        let segment = store.build_segment(&writes, Vec::new());
        self.totals.log_bytes += segment.bytes.len() as u64;
        self.totals.measure_work("append", count, async { store.send_slices(&segment) }).await;
        store.commit_segment(segment);
        self.recent_txids.push_front(store.get_head_txid());
        self.recent_txids.truncate(20 * TICKS_PER_S as usize);
        self.totals
            .measure_work("flush and compaction", count, store.environment.sleep(TICK))
            .await;
        let bucket_time = std::mem::take(&mut *self.objects.cpu_time.lock());
        self.totals
            .operations
            .entry("flush and compaction")
            .and_modify(|(time, _)| *time = time.saturating_sub(bucket_time));
    }

    async fn run_reads(&mut self, name: &'static str, rate_per_s: u64) {
        let count = self.scale_rate(rate_per_s);
        let draw_read = |_| {
            let age = self.workload.random.random_range(0..self.recent_txids.len());
            (self.workload.draw_key(), self.recent_txids[if name == "as-of get" { age } else { 0 }])
        };
        let reads: Vec<_> = (0..count).map(draw_read).collect();
        let index = self.node.shards.values().next().unwrap();
        let work = async {
            for ((tenant, key), at) in &reads {
                let (tenant, start) = (Tenant::parse(tenant).unwrap(), key.as_bytes());
                if name == "scan" {
                    let query = RangeQuery::new(tenant, &[], start, 20);
                    index.scan(query, *at, "", false).await.unwrap();
                } else {
                    index.get(tenant, start, *at).await.unwrap();
                }
            }
        };
        // Tokio's cooperative yields would run the indexer inside the measurement.
        self.totals.measure_work(name, count, tokio::task::unconstrained(work)).await;
    }

    async fn run_second(&mut self) {
        for _ in 0..TICKS_PER_S {
            self.run_writes().await;
            self.run_reads("latest get", 552_000).await;
            self.run_reads("as-of get", 30_000).await;
            self.run_reads("scan", 18_000).await;
        }
        let (node, totals) = (&self.node, &mut self.totals);
        node.store.advance_floor();
        let stored_bytes = get_stored_size(&*node.store.objects, "").await;
        totals.max_stored_bytes = totals.max_stored_bytes.max(stored_bytes);
        totals.max_cached_bytes =
            totals.max_cached_bytes.max(node.cache.get_statistics().size_bytes);
        totals.max_memory_bytes = totals.max_memory_bytes.max(node.context.get_memory_size());
    }

    fn print_report(&self, duration_s: u64) {
        let (totals, counts) = (&self.totals, self.node.bucket.take_counts());
        for (name, (time, count)) in &totals.operations {
            let cores = time.as_secs_f64() / duration_s as f64 * SHARD_COUNT as f64;
            let cost_us = time.as_secs_f64() * 1e6 / *count as f64;
            println!("{name:22} {cost_us:6.2} µs each, {cores:5.2} cores in {SHARD_COUNT} shards");
        }
        let compaction_us = BACKGROUND_CPU_TIME.get().as_secs_f64() * 1e6;
        let write_count = totals.operations["append"].1;
        println!("{:22} {:6.2} µs", "  compaction alone", compaction_us / write_count as f64);
        let amplification = counts.written_bytes as f64 / totals.log_bytes as f64;
        println!("index bytes written per log byte: {amplification:.2}; {counts:?}");
        let [stored, cached, memory] =
            [totals.max_stored_bytes, totals.max_cached_bytes, totals.max_memory_bytes]
                .map(|size_bytes| size_bytes / 1_000_000);
        println!("highest sizes in MB: bucket {stored}, disk cache {cached}, memory {memory}");
    }
}

pub async fn measure_peak(
    environment: &Environment,
    directory: &Path,
    (mut config, memory_capacity_bytes): (IndexConfig, u64),
    multiple: u64,
    duration_s: u64,
) {
    config.flush_record_count /= SHARD_COUNT;
    config.flush_size_bytes /= SHARD_COUNT;
    let objects = Arc::new(FileBucket::new(directory));
    let store = Store::new(environment, objects.clone(), 1, Duration::from_secs(30));
    let mut node = Node::start(
        &store,
        CacheConfig {
            memory_capacity_bytes,
            ..create_cache_config(&directory.join("cache"), u64::MAX / 2)
        },
        config,
    );
    node.start_indexers();
    let mut workload = Workload::new(40_000 / SHARD_COUNT, 5_000_000 / SHARD_COUNT, 1024);
    for writes in workload.list_initial_writes().chunks(500) {
        store.commit_writes(writes);
        environment.sleep(TICK).await;
    }
    let (recent_txids, totals) = Default::default();
    let mut run = Run { node, objects, workload, multiple, recent_txids, totals };
    for second in 0..duration_s {
        if second == WARM_UP_S {
            (run.totals, _) = (Totals::default(), run.node.bucket.take_counts());
            BACKGROUND_CPU_TIME.take();
        }
        run.run_second().await;
    }
    run.print_report(if duration_s > WARM_UP_S { duration_s - WARM_UP_S } else { duration_s });
}
