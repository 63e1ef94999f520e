//! `logkv compute`.

use std::num::NonZeroU64;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use logkv_compute::{DEFAULT_RELAY_GROUP_SIZE, MemoryLimits, Node, NodeConfig};
use logkv_runtime::ThreadPool;
use logkv_server::{AllowedOrigin, ServerConfig};
use logkv_storage::CacheConfig;

use super::cache_directories::{
    compute_default_capacities, divide_cache_size, start_capacity_monitor,
};
use super::machine;
use super::memory::{MemoryArguments, start_memory_monitor};
use super::network::{Endpoint, NetworkArguments};
use super::process::{ProcessArguments, announce_readiness};
use super::secrets::{read_admin_token, read_cluster_secrets};
use super::storage::StorageArguments;

/// Holds a typical value or block of keys, and a scan's next few.
const CACHE_CHUNK_SIZE_BYTES: u64 = 16 << 10;
/// Rows, blocks and filters save more per byte than whole layers, so up to this size they get half of the
/// memory. The other half holds key files, which take a third of the size of their decoded blocks.
const MIN_INDEX_MEMORY_BYTES: u64 = 1 << 30;
/// Below 3 GiB, the flushes' default memory does not fit beside the largest tails within the node's bound.
const MEMORY_BYTES_PER_FLUSH_BYTE: u64 = 6;
/// A node that starts sooner needs no check, which halves the requests of hundreds that start together.
const ACCESS_CHECK_DELAY: Duration = Duration::from_secs(3);
/// Half of the open-file limit, up to this, is for the bucket, the sequencers, other nodes and the cache.
const MAX_RESERVED_FILES: usize = 5000;
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The arguments of `logkv compute`.
#[derive(Args)]
#[command(after_help = "\
Environment variables without a flag:
  LOGKV_ADMIN_TOKEN            the token that may do everything, of at least 16 bytes; without it, only tenant tokens are accepted
  LOGKV_SECONDARY_ADMIN_TOKEN  a second admin token, for a rotation
  LOGKV_CLUSTER_SECRETS        required: the secrets that authenticate the store's processes and sign its tokens, separated by commas; the first signs")]
pub struct ComputeArguments {
    #[command(flatten)]
    storage: StorageArguments,

    /// Directory of the disk cache, which may be lost at any time; repeat it for each device
    #[arg(long, env = "LOGKV_CACHE_DIR", default_value = "logkv-data/cache", value_name = "DIR")]
    cache_dir: Vec<PathBuf>,

    /// Limit of the disk cache in all its directories, such as 100GiB [default: half of the free space]
    #[arg(long, env = "LOGKV_CACHE_SIZE", value_name = "SIZE")]
    cache_size: Option<ByteSize>,

    /// Raise --cache-size to this share of its default whenever that is more, as for each node of `logkv up`
    #[arg(long, hide = true, value_parser = parse_share)]
    cache_growth_share: Option<f64>,

    /// Number of nodes whose caches share this node's disks, and so divide their queues
    #[arg(long, env = "LOGKV_NODES_PER_DISK", default_value = "1", value_name = "COUNT")]
    nodes_per_disk: NonZeroU64,

    /// Memory for cached layers, rows, index blocks and filters [default: half of the memory, or less below 6GiB]
    #[arg(long, env = "LOGKV_MEMORY_SIZE", value_name = "SIZE")]
    memory_size: Option<ByteSize>,

    #[command(flatten)]
    memory: MemoryArguments,

    /// Web origins that may call the HTTP interface, such as https://app.example.com, or * for all
    #[arg(long, env = "LOGKV_CORS_ORIGINS", value_name = "ORIGIN", value_delimiter = ',')]
    cors_origins: Vec<AllowedOrigin>,

    /// Connections beyond which requests are refused, within the open-file limit [default: 15000]
    #[arg(long, env = "LOGKV_MAX_CONNECTIONS", value_name = "N")]
    max_connections: Option<NonZeroUsize>,

    /// Close an HTTP/1 connection that is idle for this long; keep it above the load balancer's [default: 120s]
    #[arg(long, env = "LOGKV_IDLE_TIMEOUT", value_name = "DURATION", value_parser = parse_idle_timeout)]
    idle_timeout: Option<Duration>,

    /// Log the tenant and the stages of requests that take this long [default: 1s]
    #[arg(long, env = "LOGKV_SLOW_REQUEST_THRESHOLD", value_name = "DURATION", value_parser = logkv_protocol::parse_duration)]
    slow_request_threshold: Option<Duration>,

    /// Above this many nodes, one in this many relays the others' traffic to the sequencer; set it alike on all nodes
    #[arg(long, env = "LOGKV_RELAY_GROUP_SIZE", value_name = "N", default_value_t = DEFAULT_RELAY_GROUP_SIZE)]
    relay_group_size: NonZeroUsize,

    #[command(flatten)]
    network: NetworkArguments,

    #[command(flatten)]
    process: ProcessArguments,
}

/// Serves until SIGINT or SIGTERM, and then drains.
pub fn run_compute(arguments: ComputeArguments) -> Result<ExitCode> {
    arguments.process.run_node(async |shutdown| {
        logkv_server::install_metrics_recorder();
        let Endpoint { environment, listener, address } = arguments.network.open_endpoint().await?;
        let url = format!("{}://{address}", arguments.network.get_scheme());
        let (config, limits) = create_config(&arguments, url.clone())?;
        let thread_count = arguments.process.get_thread_count();
        // On a busy machine, reads of the past then get only the CPU time that the others leave.
        let history_bucket = arguments.storage.open_on_threads(ThreadPool::Bulk, "history", thread_count.div_ceil(2))?;
        let bucket = arguments.storage.open_bucket(environment, thread_count)?.with_history_bucket(history_bucket);
        // `Node::start` would retry an unreachable bucket forever.
        let check = async {
            tokio::time::sleep(ACCESS_CHECK_DELAY).await;
            arguments.storage.check_access(&bucket).await?;
            std::future::pending().await
        };
        let node = tokio::select! {
            result = Node::start(bucket.clone(), config) => result.with_context(|| arguments.storage.describe_failure())?,
            result = check => return result,
            () = shutdown.cancelled() => return Ok(()),
        };
        let monitored_node = node.clone();
        start_memory_monitor(limits, move |allocated_bytes| monitored_node.enforce_memory_limits(limits, allocated_bytes))?;
        if arguments.cache_size.is_none() || arguments.cache_growth_share.is_some() {
            start_capacity_monitor(node.clone(), arguments.cache_dir.clone(), arguments.cache_growth_share)?;
        }
        tokio::spawn(announce_when_ready(node.clone(), url));
        let server = logkv_server::serve_node(node.clone(), listener, create_server_config(&arguments, address), shutdown);
        tokio::select! {
            outcome = tokio::spawn(server) => Ok(outcome?),
            refusal = node.wait_for_format_refusal() => Err(refusal).context("cannot serve the store"),
        }
    })
}

fn parse_idle_timeout(text: &str) -> Result<Duration> {
    let timeout = logkv_protocol::parse_duration(text)?;
    anyhow::ensure!(!timeout.is_zero(), "expected a duration above 0");
    Ok(timeout)
}

fn parse_share(text: &str) -> Result<f64> {
    let share = text.parse()?;
    anyhow::ensure!((0.0..=1.0).contains(&share), "expected a number from 0 to 1");
    Ok(share)
}

fn create_server_config(arguments: &ComputeArguments, address: String) -> ServerConfig {
    let defaults = ServerConfig::default();
    let requested_count =
        arguments.max_connections.map_or(defaults.max_connection_count, usize::from);
    let file_limit = machine::get_open_file_limit();
    let max_connection_count =
        requested_count.min(file_limit - MAX_RESERVED_FILES.min(file_limit / 2));
    if max_connection_count < requested_count {
        tracing::warn!(
            max_connection_count,
            requested_count,
            "the open-file limit (ulimit -n) lowers --max-connections"
        );
    }
    ServerConfig {
        allowed_origins: arguments.cors_origins.clone(),
        advertised_address: Some(address),
        max_connection_count,
        idle_timeout: arguments.idle_timeout.unwrap_or(defaults.idle_timeout),
        ..defaults
    }
}

fn create_config(arguments: &ComputeArguments, url: String) -> Result<(NodeConfig, MemoryLimits)> {
    let mut directories = match arguments.cache_size {
        Some(size) => divide_cache_size(&arguments.cache_dir, size.0),
        None => compute_default_capacities(&arguments.cache_dir)?,
    };
    directories.iter_mut().for_each(|directory| directory.node_count = arguments.nodes_per_disk);
    let memory_size_bytes = match arguments.memory_size {
        Some(size) => size.0,
        None => arguments.memory.compute_default_node_size()?,
    };
    let limits = arguments.memory.compute_limits(memory_size_bytes);
    let index_size_bytes =
        (memory_size_bytes / 4).max((memory_size_bytes / 2).min(MIN_INDEX_MEMORY_BYTES));
    let cache = CacheConfig {
        directories,
        memory_capacity_bytes: memory_size_bytes - index_size_bytes,
        chunk_size_bytes: CACHE_CHUNK_SIZE_BYTES,
    };
    let mut config = NodeConfig::new(url, cache, read_cluster_secrets()?);
    config.zone = arguments.network.zone.clone().unwrap_or_default();
    config.index.memory_size_bytes = index_size_bytes;
    config.index.tail_capacity_bytes = Some(limits.compute_tail_capacity(index_size_bytes));
    let max_flush_bytes = u64::from(config.index.flush_memory_bytes);
    config.index.flush_memory_bytes = (memory_size_bytes / MEMORY_BYTES_PER_FLUSH_BYTE)
        .clamp(max_flush_bytes / 2, max_flush_bytes)
        .min(limits.margin_bytes / 2) as u32;
    config.relay_group_size = arguments.relay_group_size;
    config.slow_request_threshold =
        arguments.slow_request_threshold.unwrap_or(config.slow_request_threshold);
    config.admin_token = read_admin_token("LOGKV_ADMIN_TOKEN")?;
    config.secondary_admin_token = read_admin_token("LOGKV_SECONDARY_ADMIN_TOKEN")?;
    Ok((config, limits))
}

async fn announce_when_ready(node: Node, url: String) {
    while !node.is_ready() {
        tokio::time::sleep(READINESS_POLL_INTERVAL).await;
    }
    announce_readiness("compute", &url);
}
