//! Stores that keep all their history: what they cost to write, to store and to read cold.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use logkv_index::IndexConfig;
use logkv_protocol::limits::DEFAULT_RETENTION;
use logkv_protocol::v1::Mutation;
use logkv_protocol::{KeySelector, Tenant, Txid};
use logkv_runtime::Environment;
use rand::Rng;

use crate::cold::ColdReader;
use crate::file_bucket::FileBucket;
use crate::support::bucket::get_stored_size;
use crate::support::node::{Node, create_cache_config};
use crate::support::platform::get_cpu_time;
use crate::support::store::{Store, Write};
use crate::workload::{Workload, format_key};

const SAMPLE_COUNT: usize = 40;
const CACHE_BYTES: u64 = 4 << 30;

struct Loader {
    node: Node,
    log_bytes: u64,
}

impl Loader {
    fn start(
        environment: &Environment,
        directory: &Path,
        config: &IndexConfig,
        shards: u64,
    ) -> Self {
        let objects = Arc::new(FileBucket::new(directory));
        let store = Store::new(environment, objects, shards, DEFAULT_RETENTION);
        let cache = create_cache_config(&directory.join("cache"), CACHE_BYTES);
        let mut node = Node::start(&store, cache, config.clone());
        node.start_indexers();
        Self { node, log_bytes: 0 }
    }

    async fn commit_writes(&mut self, writes: &[Write], interval: Duration) {
        self.log_bytes += self.node.store.commit_writes(writes).bytes.len() as u64;
        self.node.store.environment.sleep(interval).await;
    }

    /// Waits for the indexers, and prints the bytes.
    async fn finish(&self) {
        let store = &self.node.store;
        store.environment.sleep(Duration::from_secs(120)).await;
        let get_ratio = |size_bytes: u64| size_bytes as f64 / self.log_bytes as f64;
        let written = get_ratio(self.node.bucket.take_counts().written_bytes);
        let stored = get_ratio(get_stored_size(&*store.objects, "").await);
        let (log_mb, txid) = (self.log_bytes / 1_000_000, store.get_head_txid());
        println!(
            "log {log_mb} MB in {txid} transactions; the index wrote {written:.2} times and stores {stored:.2} times that"
        );
    }
}

pub async fn measure_layout(
    environment: &Environment,
    directory: &Path,
    mut config: IndexConfig,
    mean_value_bytes: usize,
    write_count: u64,
) {
    // One of 256 shards at 120,000 writes/s, with fewer keys so that several windows end.
    config.flush_record_count /= 256;
    config.flush_size_bytes /= 256;
    let mut loader = Loader::start(environment, directory, &config, 1);
    let mut workload = Workload::new(40_000 / 256, 100_000, mean_value_bytes);
    for writes in workload.list_initial_writes().chunks(100) {
        loader.commit_writes(writes, Duration::from_millis(200)).await;
    }
    let first_txid = loader.node.store.get_head_txid().0;
    for _ in 0..write_count / 100 {
        let writes: Vec<_> = (0..100).map(|_| workload.draw_write()).collect();
        loader.commit_writes(&writes, Duration::from_millis(200)).await;
    }
    loader.finish().await;
    let (store, head) = (&loader.node.store, loader.node.store.get_head_txid());
    let draw_read = |_| {
        let (tenant, key) = workload.draw_key();
        (tenant, key, Txid(workload.random.random_range(first_txid..head.0)))
    };
    let reads: Vec<_> = (0..SAMPLE_COUNT).map(draw_read).collect();
    let reader = ColdReader { store, directory, config: &config };
    reader.measure_reads("get at a random txid", &reads, None).await;
    reader.measure_reads("scan of 100 rows", &reads, Some(100)).await;
    reader.measure_reads("scan of 1,000 rows", &reads, Some(1000)).await;
    let (all_keys, one_key) =
        (KeySelector::Prefix(String::new()), KeySelector::Key(format_key(5000)));
    reader.measure_replay("replay of the largest tenant", "tenant-0", &all_keys).await;
    reader.measure_replay("replay of a small tenant", "tenant-150", &all_keys).await;
    reader.measure_replay("replay of one key", "tenant-0", &one_key).await;
}

fn read_resident_mb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let field = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default();
    field.trim_end_matches("kB").trim().parse::<u64>().unwrap_or_default() / 1000
}

pub async fn measure_scale(
    environment: &Environment,
    directory: &Path,
    config: IndexConfig,
    key_count: u64,
    without_history: bool,
) {
    const KEYS_PER_TRANSACTION: u64 = 20;
    const TRANSACTIONS_PER_SEGMENT: u64 = 250;
    let get_tenant = |serial: u64| format!("tenant-{}", serial / KEYS_PER_TRANSACTION % 40_000);
    let get_key =
        |serial: u64| format!("objects/{:016x}", xxhash_rust::xxh3::xxh3_64(&serial.to_le_bytes()));
    let (mut loader, mut workload) =
        (Loader::start(environment, directory, &config, 16), Workload::new(0, 0, 0));
    let mut create_write = |transaction: u64| {
        let serials = transaction * KEYS_PER_TRANSACTION..(transaction + 1) * KEYS_PER_TRANSACTION;
        let put = |serial| Mutation::put(get_key(serial), workload.draw_bytes(16));
        (get_tenant(serials.start), serials.map(put).collect())
    };
    for first in (0..key_count / KEYS_PER_TRANSACTION).step_by(TRANSACTIONS_PER_SEGMENT as usize) {
        let writes: Vec<_> =
            (first..first + TRANSACTIONS_PER_SEGMENT).map(&mut create_write).collect();
        loader.commit_writes(&writes, Duration::from_millis(10)).await;
        if without_history && first.is_multiple_of(100 * TRANSACTIONS_PER_SEGMENT) {
            loader.node.store.advance_floor_to(loader.node.store.get_time());
        }
    }
    loader.finish().await;
    let (node, head) = (&loader.node, loader.node.store.get_head_txid());
    let mut draw_read = |_| {
        let serial = workload.random.random_range(0..key_count);
        (get_tenant(serial), get_key(serial), head)
    };
    let (get_count, start) = (20_000, get_cpu_time());
    for (name, key, at) in (0..get_count).map(&mut draw_read) {
        let tenant = Tenant::parse(&name).unwrap();
        assert!(node.get_shard(tenant).get(tenant, key.as_bytes(), at).await.unwrap().is_some());
    }
    let cost_us = (get_cpu_time() - start).as_secs_f64() * 1e6 / get_count as f64;
    let miss_count = node.bucket.take_counts().get_count as f64 / get_count as f64;
    println!("uniform get on the indexer: {cost_us:.1} µs and {miss_count:.2} GETs");
    let (cache_mb, resident_mb) = (node.context.get_memory_size() / 1_000_000, read_resident_mb());
    println!("memory cache {cache_mb} MB; highest resident size of the process {resident_mb} MB");
    let reads: Vec<_> = (0..SAMPLE_COUNT).map(draw_read).collect();
    let reader = ColdReader { store: &node.store, directory, config: &config };
    reader.measure_opening("tenant-0").await;
    reader.measure_reads("cold get", &reads, None).await;
    reader.measure_reads("cold scan of 100 rows", &reads, Some(100)).await;
}
