//! `logkv up`: a whole cluster on this machine, as child processes of one supervisor.

mod cluster_file;
mod demo;
mod plan;
mod supervisor;

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::{Args, value_parser};
use logkv_bucket::Profile;
use logkv_protocol::v1::EnableFastLogRequest;
use logkv_runtime::BACKGROUND_STDOUT;

pub use self::cluster_file::{has_cluster_started, is_cluster_stopped};
use self::plan::{ClusterPlan, Role};
pub use self::plan::{LOG_BUCKET_NAMES, STAND_IN_NAME};
use self::supervisor::Supervisor;
use crate::commands::format_fast_log_limits;
use crate::roles::machine;
use crate::roles::process::{exit_with_parent, watch_shutdown_signals};
use crate::roles::sequencer::StoreArguments;

const DEFAULT_DATA_DIRECTORY: &str = "logkv-data";
/// The cluster file in [`DEFAULT_DATA_DIRECTORY`].
pub const DEFAULT_CLUSTER_PATH: &str = "logkv-data/cluster.json";
const EXAMPLE_COMMANDS: &[&str] = &[
    "put greeting hello",
    "get greeting",
    "history --key greeting",
    "watch --prefix greet",
    "status",
];

/// The arguments of `logkv up`.
#[derive(Args)]
pub struct UpArguments {
    /// Directory for the bucket, the logs and cluster.json; starting again on it keeps the data
    #[arg(long, default_value = DEFAULT_DATA_DIRECTORY, value_name = "DIR")]
    data_dir: PathBuf,

    /// Port of the first compute node, with the others after it; 0 picks free ports
    #[arg(long, default_value_t = 7480, value_name = "N")]
    port: u16,

    /// Number of compute nodes
    #[arg(long, default_value_t = logkv_protocol::cluster_file::DEFAULT_NODE_COUNT, value_name = "N", value_parser = value_parser!(u16).range(0..=1000))]
    compute_nodes: u16,

    /// Number of sequencers; one is active and the others stand by
    #[arg(long, default_value_t = 2, value_name = "N", value_parser = value_parser!(u16).range(1..=16))]
    sequencers: u16,

    /// Number of zones, to which the sequencers and the compute nodes are assigned in turn [default: none]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    zones: Option<u16>,

    /// Seed the tenants shop, fleet and config with history, and keep writing to them
    #[arg(long)]
    demo: bool,

    /// Latency and failures of the bucket: reference, single-prefix, degraded, versioned, long-tail or instant
    #[arg(long, default_value_t, value_name = "NAME")]
    bucket_profile: Profile,

    /// Use this s3://, gs:// or az:// location, with its cloud's usual variables, instead of starting a bucket
    #[arg(long, value_name = "URL", conflicts_with = "bucket_profile")]
    bucket_url: Option<String>,

    /// Start three zonal buckets, and enable the fast log on them; it stays enabled until `logkv fast-log disable`
    // Off by default because it weakens two guarantees for commits in 15 ms; see journal/fast-log.md.
    #[arg(long, conflicts_with = "bucket_url")]
    fast_log: bool,

    /// Directory for the compute nodes' caches; repeat it for each device [default: DIR/cache]
    #[arg(long, value_name = "DIR")]
    cache_dir: Vec<PathBuf>,

    /// Disk cache of each compute node [default: its share of half of the free space]
    #[arg(long, value_name = "SIZE")]
    cache_size: Option<ByteSize>,

    /// Memory cache of each compute node [default: its share of 5/16 of the memory]
    #[arg(long, value_name = "SIZE")]
    memory_size: Option<ByteSize>,

    /// Cores to divide among the processes, without reserving any [default: all; from 16 on, most are reserved for requests, except with the fast log]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    threads: Option<u16>,

    /// Exit when the parent, which holds the other end of stdin, exits
    #[arg(long, hide = true)]
    exit_with_parent: bool,

    #[command(flatten)]
    store: StoreArguments,
}

/// Runs the cluster until SIGINT or SIGTERM.
pub fn run_up(arguments: UpArguments) -> Result<ExitCode> {
    ensure!(
        arguments.bucket_profile != Profile::Zonal,
        "--bucket-profile zonal cannot hold a store, since its listings are unsorted"
    );
    ensure!(
        arguments.bucket_profile != Profile::Google,
        "--bucket-profile google does not serve S3 requests; run `logkv bucket --profile google`, and pass --bucket-url gs://logkv"
    );
    ensure!(
        !arguments.fast_log || arguments.compute_nodes > 0,
        "--fast-log needs a compute node to enable it, and --compute-nodes is 0"
    );
    if arguments.exit_with_parent {
        exit_with_parent()?;
    }
    machine::raise_open_file_limit();
    let directory = std::path::absolute(&arguments.data_dir).context("invalid --data-dir")?;
    let _lock = DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory.join("logs"))
        .and_then(|()| logkv_bucket::lock_directory(&directory))
        .with_context(|| format!("cannot use --data-dir {}", directory.display()))?;
    cluster_file::remove_cluster_file(&directory)?;
    // Linux kills a child when the thread that started it exits, so the main thread starts them all.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let shutdown = watch_shutdown_signals()?;
        let plan = ClusterPlan::new(&arguments, directory)?;
        let mut supervisor = Supervisor::default();
        let result =
            shutdown.run_until_cancelled(run_cluster(&plan, &mut supervisor, &arguments)).await;
        supervisor.stop_processes().await;
        result.transpose().map(|_| ExitCode::SUCCESS)
    })
}

/// Starts the processes, and keeps `cluster.json` current. Returns only on failure.
async fn run_cluster(
    plan: &ClusterPlan,
    supervisor: &mut Supervisor,
    arguments: &UpArguments,
) -> Result<()> {
    let is_demo = arguments.demo;
    let (buckets, others) =
        plan.processes.iter().partition(|process| process.role >= Role::LogBucket);
    supervisor.start_processes(buckets).await?;
    supervisor.start_processes(others).await?;
    if arguments.fast_log {
        enable_fast_log(plan).await.context("cannot apply --fast-log")?;
    }
    let _demo_traffic = if is_demo { Some(demo::start_demo(plan).await?) } else { None };
    cluster_file::write_cluster_file(plan, &supervisor.take_process_ids())?;
    BACKGROUND_STDOUT.queue_line(describe_cluster(plan, is_demo)?.into());
    if arguments.fast_log {
        BACKGROUND_STDOUT.queue_line(format!("\n{}\n", format_fast_log_limits()).into());
    }
    if let Ok(client) = plan.connect_client() {
        tokio::spawn(report_unused_options(client, arguments.store.clone()));
    }
    loop {
        supervisor.wait_for_restart().await;
        if let Err(error) = cluster_file::write_cluster_file(plan, &supervisor.take_process_ids()) {
            supervisor::print_warning(&format!("{error:#}"));
        }
    }
}

async fn enable_fast_log(plan: &ClusterPlan) -> Result<()> {
    let client = plan.connect_client()?;
    if client.get_status().await?.fast_log_urls.is_empty() {
        let bucket_urls = plan.get_processes(Role::LogBucket).map(|each| each.get_url()).collect();
        client.enable_fast_log(EnableFastLogRequest { bucket_urls, ..<_>::default() }).await?;
    }
    Ok(())
}

/// Refusing these options would keep an unchanged command from starting the cluster again after
/// `logkv retention` or a split.
async fn report_unused_options(client: logkv_client::Client, store: StoreArguments) {
    if store.retention.is_none() && store.shards.is_none() {
        return;
    }
    let Ok(status) = client.get_status().await else { return };
    if store.retention.is_some_and(|retention| retention.as_millis() != status.retention_ms.into())
    {
        supervisor::print_warning(
            "--retention applies only to a new store; `logkv retention` shows and changes this one's",
        );
    }
    let shard_count = status.shards.len();
    if store.shards.is_some_and(|count| usize::from(count.get()) != shard_count) {
        let message = format!("--shards applies only to a new store; this one has {shard_count}");
        supervisor::print_warning(&message);
    }
}

fn describe_cluster(plan: &ClusterPlan, is_demo: bool) -> Result<String> {
    let directory = plan.directory.display();
    let count_processes = |role| plan.get_processes(role).count();
    let mut text = format!(
        "logkv is ready (sequencers: {}, compute nodes: {}). Ctrl-C stops it.\n\n  \
         Addresses and admin token  {directory}/cluster.json\n  \
         Logs                       {directory}/logs\n",
        count_processes(Role::Sequencer),
        count_processes(Role::Compute),
    );
    let Some(url) = plan.get_processes(Role::Compute).next().map(|node| node.get_url()) else {
        return Ok(text);
    };
    text += &format!("  Console, HTTP and gRPC     {url}\n\nTry it in another terminal:\n\n");
    let token =
        format!("$(cat {})", quote_path(&plan.directory.join(cluster_file::ADMIN_TOKEN_FILE_NAME)));
    if plan.directory == std::path::absolute(DEFAULT_DATA_DIRECTORY)? {
        text += &format!("  cd {}\n", quote_path(&std::env::current_dir()?));
    } else {
        text += &format!("  export LOGKV_ENDPOINT={url} LOGKV_TOKEN={token}\n");
    }
    // The path that started this process works even if `logkv` is not on the PATH.
    let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    let program = quote_path(&if program.components().count() > 1 {
        std::path::absolute(program)?
    } else {
        program
    });
    for command in EXAMPLE_COMMANDS.iter().chain(if is_demo { demo::EXAMPLE_COMMANDS } else { &[] })
    {
        text += &format!("  {program} {command}\n");
    }
    Ok(text
        + &format!(
            "  curl -H \"Authorization: Bearer {token}\" {url}/v1/tenants/default/keys/greeting\n"
        ))
}

fn quote_path(path: &Path) -> String {
    shlex::try_quote(&path.to_string_lossy()).unwrap_or_default().into_owned()
}
