//! `logkv compute`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use logkv_compute::{Node, NodeConfig};
use logkv_runtime::Environment;
use logkv_server::ServerConfig;
use logkv_storage::CacheConfig;

use super::machine;
use super::process::{
    ProcessArguments, announce_readiness, check_plaintext_listener, parse_socket_address,
};
use super::storage::StorageArguments;

/// A miss of this size adds 3 ms of transfer to a request that takes 20 to 200 ms.
const CACHE_CHUNK_SIZE_BYTES: u64 = 256 << 10;
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The arguments of `logkv compute`.
#[derive(Args)]
#[command(after_help = "\
Environment variables without a flag:
  LOGKV_ADMIN_TOKEN  the token that may do everything; without it, only tenant tokens are accepted")]
pub struct ComputeArguments {
    #[command(flatten)]
    storage: StorageArguments,

    /// Address of the gRPC and HTTP interfaces; port 0 picks a free port
    #[arg(long, env = "LOGKV_LISTEN", default_value = "127.0.0.1:7480", value_name = "HOST:PORT", value_parser = parse_socket_address)]
    listen: SocketAddr,

    /// Address at which clients and other nodes reach this one [default: --listen]
    #[arg(long, env = "LOGKV_ADVERTISE", value_name = "HOST:PORT")]
    advertise: Option<String>,

    /// Allow --listen beyond loopback without TLS
    #[arg(long, env = "LOGKV_ALLOW_PLAINTEXT")]
    allow_plaintext: bool,

    /// Directory of the disk cache, which may be lost at any time
    #[arg(long, env = "LOGKV_CACHE_DIR", default_value = "logkv-data/cache", value_name = "DIR")]
    cache_dir: PathBuf,

    /// Limit of the disk cache, such as 100GiB [default: half of the free space]
    #[arg(long, env = "LOGKV_CACHE_SIZE", value_name = "SIZE")]
    cache_size: Option<ByteSize>,

    /// Memory for index blocks and filters [default: a quarter of the memory]
    #[arg(long, env = "LOGKV_MEMORY_SIZE", value_name = "SIZE")]
    memory_size: Option<ByteSize>,

    #[command(flatten)]
    process: ProcessArguments,
}

/// Serves until SIGINT or SIGTERM, and then drains.
pub fn run_compute(arguments: ComputeArguments) -> Result<ExitCode> {
    let listen = arguments.listen;
    check_plaintext_listener(listen, arguments.allow_plaintext)?;
    ensure!(
        arguments.advertise.is_some() || !listen.ip().is_unspecified(),
        "--listen {listen} is not an address that others can connect to; pass --advertise HOST:PORT"
    );
    arguments.process.run_role(async |shutdown| {
        logkv_server::install_metrics_recorder();
        let environment = Environment::from_system();
        let listener = environment.get_network().listen(&listen.to_string()).await;
        let listener = listener.with_context(|| format!("cannot listen on {listen}"))?;
        let config = create_config(&arguments, listener.get_address())?;
        let url = config.url.clone();
        let bucket = arguments.storage.open_bucket(environment, arguments.process.get_thread_count())?;
        // `Node::start` would retry an unreachable bucket forever.
        let check = async {
            arguments.storage.check_access(&bucket).await?;
            std::future::pending().await
        };
        let node = tokio::select! {
            result = Node::start(bucket.clone(), config) => result.with_context(|| arguments.storage.describe_failure())?,
            result = check => return result,
            () = shutdown.cancelled() => return Ok(()),
        };
        tokio::spawn(announce_when_ready(node.clone(), url));
        Ok(tokio::spawn(logkv_server::serve(node, listener, ServerConfig::default(), shutdown)).await?)
    })
}

fn create_config(arguments: &ComputeArguments, bound_address: String) -> Result<NodeConfig> {
    let directory = arguments.cache_dir.clone();
    let capacity_bytes = arguments
        .cache_size
        .map_or_else(|| machine::get_default_cache_size(&directory), |size| Ok(size.0))?;
    let cache = CacheConfig { directory, capacity_bytes, chunk_size_bytes: CACHE_CHUNK_SIZE_BYTES };
    let address = arguments.advertise.clone().unwrap_or(bound_address);
    let url = if address.contains("://") { address } else { format!("http://{address}") };
    let mut config = NodeConfig::new(url, cache);
    config.index.memory_size_bytes =
        arguments.memory_size.map_or(machine::get_memory_size() / 4, |size| size.0);
    config.admin_token = std::env::var("LOGKV_ADMIN_TOKEN")
        .ok()
        .map(|token| token.trim().to_owned())
        .filter(|token| !token.is_empty());
    Ok(config)
}

async fn announce_when_ready(node: Node, url: String) {
    while !node.is_ready() {
        tokio::time::sleep(READINESS_POLL_INTERVAL).await;
    }
    announce_readiness("compute", &url);
}
