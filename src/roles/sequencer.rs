//! `logkv sequencer`.

use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroU64};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use logkv_index::find_lost_segment;
use logkv_protocol::limits::MIN_RETENTION;
use logkv_runtime::{Backoff, Environment, ThreadPool};
use logkv_sequencer::SequencerConfig;
use logkv_storage::{BucketClient, BucketError};

use super::machine;
use super::memory::{MemoryArguments, start_memory_monitor};
use super::network::{Endpoint, NetworkArguments};
use super::process::{ProcessArguments, announce_readiness, parse_socket_address};
use super::secrets::read_cluster_secrets;
use super::storage::StorageArguments;

const INDEX_CHECK_WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// Shards never merge, and each costs requests, so a size without its unit must not split them all.
const MIN_SPLIT_SIZE: ByteSize = ByteSize::mib(64);

/// The arguments of `logkv sequencer`.
#[derive(Args)]
#[command(mut_arg("listen", |argument| argument.default_value("127.0.0.1:7470")))]
#[command(after_help = "\
Environment variables without a flag:
  LOGKV_CLUSTER_SECRETS  required: the secrets that authenticate the store's processes and sign its tokens, separated by commas; the first signs")]
pub struct SequencerArguments {
    #[command(flatten)]
    storage: StorageArguments,

    /// Address of /metrics, /livez and /readyz, with TLS if --listen has it [default: none]
    #[arg(long, env = "LOGKV_METRICS_LISTEN", value_name = "HOST:PORT", value_parser = parse_socket_address)]
    metrics_listen: Option<SocketAddr>,

    /// Memory for the recent segments of the log [default: 2 GiB, or a quarter of the memory]
    #[arg(long, env = "LOGKV_MEMORY_SIZE", value_name = "SIZE")]
    memory_size: Option<ByteSize>,

    #[command(flatten)]
    memory: MemoryArguments,

    /// Promise that every process of the store runs on this host, which a loopback address implies
    ///
    /// Without it, a latest read on a compute node that shares this host takes a bucket request. With a
    /// process on another host, suspending this host could make such a read stale.
    #[arg(long, env = "LOGKV_SINGLE_HOST")]
    single_host: bool,

    #[command(flatten)]
    network: NetworkArguments,

    #[command(flatten)]
    store: StoreArguments,

    #[command(flatten)]
    process: ProcessArguments,
}

/// The settings of the store, which `logkv up` passes on to its sequencers.
#[derive(Args, Clone)]
#[command(next_help_heading = "Store")]
pub struct StoreArguments {
    /// How long a new store keeps history; an existing store keeps its own retention [default: 90d]
    #[arg(long, env = "LOGKV_RETENTION", value_name = "DURATION", value_parser = parse_retention)]
    pub retention: Option<Duration>,

    /// Compute nodes that hold each shard [default: 2]
    #[arg(long, env = "LOGKV_REPLICAS", value_name = "N")]
    replicas: Option<NonZeroU16>,

    /// Shards of a new store [default: 16]
    #[arg(long, env = "LOGKV_SHARDS", value_name = "N")]
    pub shards: Option<NonZeroU16>,

    /// Split a shard whose current state is larger [default: 8 GiB]
    #[arg(long, env = "LOGKV_SPLIT_SIZE", value_name = "SIZE", value_parser = parse_split_size)]
    split_size: Option<ByteSize>,

    /// Unindexed records at which writes are refused [default: 1200000]
    #[arg(long, env = "LOGKV_MAX_TAIL_RECORDS", value_name = "N")]
    max_tail_records: Option<NonZeroU64>,

    /// Largest forward step of the bucket's clock that commit times follow at once [default: 1m]
    ///
    /// A larger step must first persist for a twentieth of the excess. Commit times never decrease, so
    /// following a wrong step cannot be undone.
    #[arg(long, env = "LOGKV_MAX_CLOCK_STEP", value_name = "DURATION", value_parser = logkv_protocol::parse_duration)]
    max_clock_step: Option<Duration>,

    /// Upload each segment twice at once: lower write latency, for twice the log's PUTs and bandwidth
    #[arg(long, env = "LOGKV_EAGER_HEDGING")]
    eager_hedging: bool,

    /// Longest wait of a commit, in which nodes serve latest reads without asking the sequencer; 0s
    /// makes each read ask [default: follows the upload time, up to 3ms on one host, else 20ms]
    #[arg(long, env = "LOGKV_READ_HORIZON", value_name = "DURATION", value_parser = parse_read_horizon)]
    read_horizon: Option<Duration>,
}

impl StoreArguments {
    /// Returns the command-line arguments that parse to `self`.
    pub fn format_arguments(&self) -> Vec<String> {
        let arguments = [
            self.retention.map(|retention| format!("--retention={}ms", retention.as_millis())),
            self.replicas.map(|count| format!("--replicas={count}")),
            self.shards.map(|count| format!("--shards={count}")),
            self.split_size.map(|size| format!("--split-size={}", size.0)),
            self.max_tail_records.map(|count| format!("--max-tail-records={count}")),
            self.max_clock_step.map(|step| format!("--max-clock-step={}ms", step.as_millis())),
            self.read_horizon.map(|length| format!("--read-horizon={}us", length.as_micros())),
            self.eager_hedging.then(|| "--eager-hedging".to_owned()),
        ];
        arguments.into_iter().flatten().collect()
    }

    fn update_config(&self, config: &mut SequencerConfig) {
        config.retention = self.retention.unwrap_or(config.retention);
        config.replica_count =
            self.replicas.map_or(config.replica_count, |count| count.get().into());
        config.shard_count = self.shards.map_or(config.shard_count, |count| count.get().into());
        config.split_size_bytes = self.split_size.map_or(config.split_size_bytes, |size| size.0);
        config.max_clock_step = self.max_clock_step.unwrap_or(config.max_clock_step);
        config.read_horizon = self.read_horizon;
        config.is_hedging_eager = self.eager_hedging;
        let record_count = &mut config.max_tail_size.record_count;
        *record_count = self.max_tail_records.map_or(*record_count, u64::from);
    }
}

fn parse_retention(text: &str) -> Result<Duration> {
    let retention = logkv_protocol::parse_duration(text)?;
    ensure!(retention >= MIN_RETENTION, "expected at least {MIN_RETENTION:?}");
    Ok(retention)
}

fn parse_read_horizon(text: &str) -> Result<Duration> {
    let length = logkv_protocol::parse_duration(text)?;
    let max_length = SequencerConfig::new(String::new()).get_max_read_horizon();
    ensure!(length <= max_length, "expected at most {max_length:?}");
    Ok(length)
}

fn parse_split_size(text: &str) -> Result<ByteSize> {
    let size: ByteSize = text.parse().map_err(anyhow::Error::msg)?;
    ensure!(size >= MIN_SPLIT_SIZE, "expected at least {MIN_SPLIT_SIZE}");
    Ok(size)
}

/// Serves or stands by until SIGINT or SIGTERM, and then hands over.
pub fn run_sequencer(arguments: SequencerArguments) -> Result<ExitCode> {
    arguments.process.run_role(ThreadPool::Request, async |shutdown| {
        if arguments.metrics_listen.is_some() {
            logkv_server::install_metrics_recorder();
        }
        let Endpoint { environment, listener, address } = arguments.network.open_endpoint().await?;
        let (config, secrets) = (create_config(&arguments, address), read_cluster_secrets()?);
        // Each of its buffers has a fixed bound, so only freed memory is left to limit.
        start_memory_monitor(
            arguments.memory.compute_limits(config.cache_size_bytes as u64),
            drop,
        )?;
        if let Some(address) = arguments.metrics_listen {
            let listener =
                arguments.network.bind_address(&environment, "--metrics-listen", address).await?;
            tracing::info!(address = listener.get_address(), "serving metrics");
            tokio::spawn(logkv_server::serve_metrics(
                environment.clone(),
                listener,
                config.is_ready.clone(),
                shutdown.clone(),
            ));
        }
        let bucket =
            arguments.storage.open_bucket(environment, arguments.process.get_thread_count())?;
        let bucket = bucket.with_probe_bucket(arguments.storage.open_on_threads(
            ThreadPool::Request,
            "probe",
            1,
        )?);
        arguments.storage.check_access(&bucket).await?;
        let check = shutdown.run_until_cancelled(require_indexed_segments(&bucket));
        let Some(outcome) = check.await else { return Ok(()) };
        outcome.context("cannot open the store")?;
        let (bucket, _reserve) = logkv_log::reserve::start_reserve(&bucket);
        announce_readiness("sequencer", &config.address);
        let sequencer = logkv_sequencer::run_sequencer(bucket, listener, config, secrets, shutdown);
        tokio::spawn(sequencer).await?.context("cannot open the store")
    })
}

/// Fails if the index proves that the log has lost its last segments.
/// Other damage is left to the recovery, which reports it and waits for its repair.
///
/// It waits however long the listing of the index takes, because a new epoch would make such a loss permanent.
async fn require_indexed_segments(bucket: &BucketClient) -> Result<(), BucketError> {
    let environment = bucket.get_environment();
    let _warnings = environment.spawn_task(warn_of_slow_index_check(environment.clone()));
    let mut backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(5));
    loop {
        match find_lost_segment(bucket).await {
            Ok(None) => return Ok(()),
            Ok(Some(error)) | Err(error @ BucketError::Refused(_)) => return Err(error),
            Err(error @ (BucketError::Transient(_) | BucketError::SlowDown(_))) => {
                tracing::warn!(%error, "cannot compare the log's end with the index")
            }
            Err(error) => {
                tracing::warn!(%error, "cannot read the end of the log");
                return Ok(());
            }
        }
        backoff.wait_for_delay(environment).await;
    }
}

async fn warn_of_slow_index_check(environment: Environment) {
    loop {
        environment.sleep(INDEX_CHECK_WARNING_INTERVAL).await;
        tracing::warn!(
            "waiting until the index is checked for lost segments; expire its delete markers"
        );
    }
}

fn create_config(arguments: &SequencerArguments, address: String) -> SequencerConfig {
    let mut config = SequencerConfig::new(address);
    let default_size_bytes =
        (arguments.memory.get_process_limit() / 4).min(config.cache_size_bytes as u64);
    config.cache_size_bytes =
        arguments.memory_size.map_or(default_size_bytes, |size| size.0) as usize;
    config.max_handshake_count = config.max_handshake_count.min(machine::get_open_file_limit() / 4);
    config.zone = arguments.network.zone.clone().unwrap_or_default();
    config.is_single_host |= arguments.single_host;
    arguments.store.update_config(&mut config);
    config
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::{Path, PathBuf};
    use std::sync::Arc;

    use logkv_log::format::{CHECKPOINT_PREFIX, Epoch};
    use logkv_runtime::testing::TestNetwork;
    use logkv_storage::testing::{Fault, TestBucket};
    use logkv_storage::{Bucket, MemoryBucket};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn start_waits_until_a_slow_listing_of_the_index_has_ended() {
        let environment = TestNetwork::new(1).create_host("host").get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let name = Epoch(1).get_position(1).get_descending_name(CHECKPOINT_PREFIX);
        objects.create(&name, "checkpoint".into()).await.unwrap();
        let bucket = TestBucket::new(environment.clone(), objects, true);
        let (delay, start) = (Duration::from_secs(600), environment.get_instant());
        bucket.set_faults(move |request| {
            request.matches("LIST", "index/").then_some(Fault::Delay(delay))
        });
        let bucket = BucketClient::new(environment.clone(), Arc::new(bucket));
        environment
            .timeout(delay + delay / 10, require_indexed_segments(&bucket))
            .await
            .unwrap()
            .unwrap();
        assert!(environment.get_instant() - start >= delay);
    }

    #[tokio::test(start_paused = true)]
    async fn loss_is_reported_before_the_start_although_listings_of_the_index_time_out() {
        let environment = TestNetwork::new(1).create_host("host").get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        // The store has lost everything but its descriptor and one shard's index.
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-2/bucket");
        let list_paths =
            |path| fs::read_dir::<PathBuf>(path).unwrap().map(|entry| entry.unwrap().path());
        let directories = ["index/1", "snapshots/1"].map(|name| root.join(name));
        for path in directories.into_iter().flat_map(list_paths).chain([root.join("store")]) {
            let name = path.strip_prefix(&root).unwrap().to_str().unwrap();
            objects.create(name, fs::read(&path).unwrap().into()).await.unwrap();
        }
        let bucket = Arc::new(TestBucket::new(environment.clone(), objects, true));
        let fault = Fault::Delay(Duration::from_secs(600));
        bucket.set_faults(move |request| request.matches("LIST", "index/").then_some(fault));
        let loss =
            require_indexed_segments(&BucketClient::new(environment, bucket)).await.unwrap_err();
        assert!(loss.to_string().contains("has indexed txid"), "{loss}");
    }
}
