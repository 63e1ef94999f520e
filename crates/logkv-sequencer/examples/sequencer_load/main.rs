//! Measures what one sequencer spends on writes, barriers and the feed (Linux only).
//!
//! The sequencer runs on its own threads and talks to protocol-level stand-in nodes over loopback TCP.
//! Its bucket has S3's PUT latency and is in memory, so the cost of HTTP is not included.
//!
//! ```text
//! cargo run --release -p logkv-sequencer --example sequencer_load -- --writes-per-s 1000000 --value-size 100
//! ```
#![allow(clippy::disallowed_methods, reason = "a measurement reads the real clock")]

mod meters;
mod node;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use clap::Parser;
use logkv_feed::{DEFAULT_RELAY_GROUP_SIZE, LogClient};
use logkv_log::ClusterSecrets;
use logkv_log::format::StoreDescriptor;
use logkv_runtime::{Environment, SystemPlatform, TcpNetwork};
use logkv_sequencer::{SequencerConfig, run_sequencer};
use logkv_storage::{BucketClient, MemoryBucket};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::{Builder, Runtime};

use self::meters::{DelayedBucket, MeteredNetwork, Reading};
use self::node::Statistics;

#[derive(Clone, Copy, Parser)]
struct Arguments {
    #[arg(long, default_value_t = 4)]
    nodes: usize,
    /// In total.
    #[arg(long, default_value_t = 120_000)]
    writes_per_s: u64,
    #[arg(long, default_value_t = 1024)]
    value_size: usize,
    /// Whether every node starts a latest read about every 2 ms, with the read horizon of separate hosts.
    #[arg(long)]
    reads: bool,
    /// At least `--nodes` for a cluster without relays.
    #[arg(long, default_value_t = DEFAULT_RELAY_GROUP_SIZE)]
    relay_group_size: NonZeroUsize,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
}

fn create_runtime(name: &'static str, thread_count: usize) -> Runtime {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(thread_count).thread_name(name).enable_all();
    builder.on_thread_start(move || meters::COUNTS_ALLOCATIONS.set(name == "sequencer"));
    builder.build().expect("a runtime needs only threads")
}

/// The shared thread pools would mix the CPU time of the sequencer with that of the nodes.
fn create_environment() -> Environment {
    Environment::new(Arc::new(SystemPlatform::without_pools()), Arc::new(TcpNetwork))
}

async fn start_sequencer(node_count: usize) -> Arc<MemoryBucket> {
    let environment = create_environment().with_network(Arc::new(MeteredNetwork));
    let objects = Arc::new(MemoryBucket::new(environment.clone()));
    let bucket = Arc::new(DelayedBucket(objects.clone(), environment.clone()));
    let listener = environment.get_network().listen("127.0.0.1:0").await.expect("a free port");
    let mut config = SequencerConfig::new(listener.get_address());
    // Before the splits, the connections between a shard's many replicas would use up the file descriptors.
    config.shard_count = config.shard_count.max(node_count as u64 / 2).next_power_of_two();
    config.read_horizon = Some(Duration::from_millis(20));
    let bucket = BucketClient::new(environment, bucket);
    tokio::spawn(run_sequencer(
        bucket,
        listener,
        config,
        ClusterSecrets::from_seed(1),
        Default::default(),
    ));
    tokio::time::sleep(Duration::from_millis(500)).await;
    objects
}

async fn start_client(
    objects: &Arc<MemoryBucket>,
    relay_group_size: NonZeroUsize,
) -> Arc<LogClient> {
    let environment = create_environment();
    let listener = environment.get_network().listen("127.0.0.1:0").await.expect("a free port");
    let bucket = BucketClient::new(environment, objects.clone());
    let store = StoreDescriptor::read(&bucket).await.expect("the sequencer must create the store");
    let url = format!("http://{}", listener.get_address());
    let client = LogClient::start(bucket, &store, &ClusterSecrets::from_seed(1), url);
    let client = Arc::new(client.with_relays(relay_group_size));
    tokio::spawn(node::accept_peers(client.clone(), listener));
    client
}

async fn measure_load(arguments: Arguments, objects: Arc<MemoryBucket>) {
    let (statistics, mut clients) = (Arc::new(Statistics::default()), Vec::new());
    for _ in 0..arguments.nodes {
        let client = start_client(&objects, arguments.relay_group_size).await;
        tokio::spawn(node::hold_shards(client.clone()));
        clients.push(client);
    }
    // The placement settles, and then the load warms up.
    tokio::time::sleep(Duration::from_millis(2000 + 15 * arguments.nodes as u64)).await;
    for client in &clients {
        tokio::spawn(node::send_writes(client.clone(), arguments, statistics.clone()));
        if arguments.reads {
            tokio::spawn(node::start_reads(client.clone(), statistics.clone()));
        }
    }
    tokio::time::sleep(node::RAMP_DURATION + Duration::from_secs(1)).await;
    statistics.reset();
    let (before, start) = (Reading::read_counters(), Instant::now());
    tokio::time::sleep(Duration::from_secs(arguments.seconds)).await;
    println!("nodes {}, shards {}", arguments.nodes, clients[0].get_view().shards.len());
    print_report(
        &Reading::read_counters().subtract_counters(&before),
        start.elapsed().as_secs_f64(),
        &statistics,
    );
}

fn print_report(reading: &Reading, elapsed_s: f64, statistics: &Statistics) {
    let (writes, reads) = (statistics.write_us.lock(), statistics.read_us.lock());
    let (write_count, refused_count) =
        (writes.len() as f64, statistics.refused_count.load(Relaxed));
    for (name, histogram) in [("writes", &*writes), ("reads", &*reads)] {
        let [p50, p99] = [0.5, 0.99].map(|quantile| histogram.value_at_quantile(quantile) as f64);
        let rate = histogram.len() as f64 / elapsed_s;
        println!("{name}/s {rate:.0}, p50 {:.2} ms, p99 {:.2} ms", p50 / 1e3, p99 / 1e3);
    }
    let [bytes_in, bytes_out, reads, socket_writes, allocations, allocated_bytes] = reading.counts;
    let [user_s, system_s] = reading.sequencer_cpu_s;
    println!(
        "refused writes {refused_count}\n\
         sequencer cores {:.2} (user {:.2})\n\
         per write: CPU {:.2} us (user {:.2}), allocations {:.3}, allocated bytes {:.0}\n\
         socket reads/s {:.0}, socket writes/s {:.0}, MB/s in {:.1}, bytes out per byte in {:.2}",
        (user_s + system_s) / elapsed_s,
        user_s / elapsed_s,
        (user_s + system_s) * 1e6 / write_count,
        user_s * 1e6 / write_count,
        allocations / write_count,
        allocated_bytes / write_count,
        reads / elapsed_s,
        socket_writes / elapsed_s,
        bytes_in / elapsed_s / 1e6,
        bytes_out / bytes_in,
    );
}

fn main() {
    let (arguments, limit) = (Arguments::parse(), getrlimit(Resource::Nofile));
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).expect("a soft limit");
    let [sequencer, nodes] = [("sequencer", 4), ("nodes", 8)]
        .map(|(name, thread_count)| create_runtime(name, thread_count));
    let objects = sequencer.block_on(start_sequencer(arguments.nodes));
    nodes.block_on(measure_load(arguments, objects));
    // Dropping the runtimes one by one would only make the others reconnect.
    std::process::exit(0);
}
