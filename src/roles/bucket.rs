//! `logkv bucket`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Args;
use logkv_bucket::{BucketConfig, BucketServer, Profile};
use logkv_runtime::{LISTEN_BACKLOG, ThreadPool, bind_socket};

use super::process::{
    ProcessArguments, announce_readiness, check_plaintext_listener, parse_socket_address,
};

/// The arguments of `logkv bucket`.
#[derive(Args)]
#[command(after_help = "\
Required environment variables:
  AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY  the credentials that S3 requests must be signed with
  LOGKV_ADMIN_TOKEN                         the bearer token of /_control/stats and /_control/faults")]
pub struct BucketArguments {
    /// Directory that holds the objects
    #[arg(long, env = "LOGKV_BUCKET_DIR", default_value = "logkv-data/bucket", value_name = "DIR")]
    data_dir: PathBuf,

    /// Directory that holds the objects under log/ instead, such as one on tmpfs for a benchmark
    #[arg(long, value_name = "DIR")]
    log_dir: Option<PathBuf>,

    /// Address to listen on; port 0 picks a free port
    #[arg(long, env = "LOGKV_LISTEN", default_value = "127.0.0.1:7460", value_name = "HOST:PORT", value_parser = parse_socket_address)]
    listen: SocketAddr,

    /// Allow --listen beyond loopback; the stand-in has no TLS
    #[arg(long, env = "LOGKV_ALLOW_PLAINTEXT")]
    allow_plaintext: bool,

    /// Name of the only bucket
    #[arg(long, env = "LOGKV_BUCKET_NAME", default_value = "logkv", value_name = "NAME")]
    name: String,

    /// Latency and failures: reference, single-prefix, degraded, versioned, long-tail, zonal, google or instant
    #[arg(
        long,
        alias = "bucket-profile",
        env = "LOGKV_BUCKET_PROFILE",
        default_value_t,
        value_name = "NAME"
    )]
    profile: Profile,

    #[command(flatten)]
    process: ProcessArguments,
}

/// Serves the bucket until SIGINT or SIGTERM.
pub fn run_bucket(arguments: BucketArguments) -> Result<ExitCode> {
    check_plaintext_listener("--listen", arguments.listen, arguments.allow_plaintext)?;
    let config = BucketConfig {
        directory: arguments.data_dir.clone(),
        log_directory: arguments.log_dir,
        bucket_name: arguments.name,
        profile: arguments.profile,
        access_key_id: read_required_variable("AWS_ACCESS_KEY_ID")?,
        secret_access_key: read_required_variable("AWS_SECRET_ACCESS_KEY")?,
        admin_token: read_required_variable("LOGKV_ADMIN_TOKEN")?,
    };
    logkv_log::validate_secret("LOGKV_ADMIN_TOKEN", &config.admin_token)?;
    arguments.process.run_role(ThreadPool::Stream, async |shutdown| {
        let server = BucketServer::open(config)
            .with_context(|| format!("cannot open --data-dir {}", arguments.data_dir.display()))?;
        let listener = bind_socket(arguments.listen)
            .and_then(|socket| socket.listen(LISTEN_BACKLOG))
            .with_context(|| format!("cannot listen on {}", arguments.listen))?;
        announce_readiness("bucket", &format!("http://{}", listener.local_addr()?));
        server.serve_connections(listener, shutdown).await;
        Ok(())
    })
}

fn read_required_variable(name: &str) -> Result<String> {
    let value = std::env::var(name).ok().filter(|value| !value.is_empty());
    value.with_context(|| format!("the environment variable {name} is not set; it has no default"))
}
