//! `logkv backup`.

use std::net::SocketAddr;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use indicatif::{HumanBytes, HumanCount};
use logkv_copy::{BackupReport, CopyGauges, CopyMode, CopyOptions, copy_store};
use logkv_index::{Part, Progress};
use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::{Epoch, EpochClaim};
use logkv_runtime::{Environment, ThreadPool};
use logkv_storage::BucketClient;
use serde::Serialize;

use super::destination::open_destination;
use super::{BUCKET_REQUESTS_PER_S, MaintenanceArguments};
use crate::commands::{escape_text, print_json, print_line, report_error};
use crate::roles::machine;
use crate::roles::process::{
    LoggingArguments, check_plaintext_listener, parse_socket_address, watch_shutdown_signals,
};

#[derive(Args)]
#[command(after_help = "Examples:
  logkv backup s3://backups/monday --bucket-url s3://logkv
  logkv backup s3://backups/daily --bucket-url s3://logkv --incremental
  logkv backup s3://standby --bucket-url s3://logkv --follow --metrics-listen 127.0.0.1:9100
  logkv backup backups/monday                       # of the default `logkv up`
  logkv backup restored --data-dir backups/monday   # then `logkv up --data-dir restored`")]
pub struct BackupArguments {
    /// An empty s3://, gs:// or az://BUCKET/ROOT, or a directory that becomes a data directory of `logkv up`
    ///
    /// Each LOGKV_DESTINATION_AWS_* variable overrides the AWS_* variable for this bucket.
    destination: String,

    /// Also accept an earlier copy of the store, and add what it lacks
    #[arg(long)]
    incremental: bool,

    /// Keep the copy current until it is promoted
    #[arg(long)]
    follow: bool,

    /// Copy only the share I of N of a first copy; the last share that ends completes the copy
    #[arg(long, value_name = "I/N", conflicts_with_all = ["incremental", "follow"])]
    part: Option<Part>,

    /// How long the copy keeps a state, and the history that has expired since, after a later state
    #[arg(long, default_value = "24h", value_name = "DURATION", value_parser = logkv_protocol::parse_duration)]
    deletion_delay: Duration,

    /// Serve the follower's Prometheus metrics at /metrics on this address
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_socket_address, requires = "follow")]
    metrics_listen: Option<SocketAddr>,

    /// Allow --metrics-listen beyond loopback, although it has no TLS
    #[arg(long, requires = "metrics_listen")]
    allow_plaintext: bool,

    #[command(flatten)]
    logging: LoggingArguments,

    #[command(flatten)]
    source: MaintenanceArguments,
}

#[derive(Serialize)]
struct BackupResult {
    #[serde(flatten)]
    report: BackupReport,
    /// Where the store continues, if the source has a terminal claim.
    #[serde(skip_serializing_if = "Option::is_none")]
    source_successor: Option<String>,
}

/// Returns the location of the promoted copy, if `bucket` is a fenced store, and not a copy that has its claim.
async fn find_successor(bucket: &BucketClient) -> Result<Option<String>> {
    let claim = EpochClaim::find_newest(bucket, Epoch(0)).await?;
    let Some(successor) = claim.and_then(|claim| claim.successor) else { return Ok(None) };
    let record = CopyRecord::read_newest(bucket).await?;
    Ok(record.is_none_or(|record| record.status == CopyStatus::Opened).then_some(successor))
}

impl BackupArguments {
    fn get_mode(&self) -> CopyMode {
        match self.part {
            Some(part) => CopyMode::Part(part),
            None if self.follow => CopyMode::Follow,
            None if self.incremental => CopyMode::Incremental,
            None => CopyMode::Full,
        }
    }

    async fn copy_store(
        &self,
        source: &BucketClient,
        gauges: CopyGauges,
        progress: Progress<'_>,
    ) -> Result<BackupReport> {
        let (bucket, _lock) = open_destination(&self.destination).await?;
        let bucket = BucketClient::new(source.get_environment().clone(), bucket);
        bucket.set_request_budget(BUCKET_REQUESTS_PER_S);
        let options = CopyOptions {
            mode: self.get_mode(),
            source: self.source.location.describe_source()?,
            deletion_delay: self.deletion_delay,
            gauges,
            ..CopyOptions::default()
        };
        let report =
            copy_store(source, &self.source.create_context(bucket)?, &options, progress).await;
        report.with_context(|| format!("cannot copy the store to {}", self.destination))
    }

    /// Returns `None` after SIGINT or SIGTERM. Unlike the other commands, it waits for an unreachable source.
    async fn follow_store(&self) -> Result<Option<BackupReport>> {
        let (environment, shutdown) = (Environment::from_system(), watch_shutdown_signals()?);
        let gauges = CopyGauges::default();
        if let Some(address) = self.metrics_listen {
            check_plaintext_listener("--metrics-listen", address, self.allow_plaintext)?;
            logkv_server::install_metrics_recorder();
            let (gauges, clock) = (gauges.clone(), environment.clone());
            logkv_server::install_metrics_collector(move || gauges.set_gauges(clock.get_instant()));
            let listener = environment.get_network().listen(&address.to_string()).await;
            let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
            tracing::info!(address = listener.get_address(), "serving metrics");
            let is_ready = Arc::new(true.into());
            tokio::spawn(logkv_server::serve_metrics(
                environment.clone(),
                listener,
                is_ready,
                shutdown.clone(),
            ));
        }
        let (bucket, _lock) = self.source.location.open_bucket().await?;
        let source = BucketClient::new(environment, bucket);
        source.set_request_budget(BUCKET_REQUESTS_PER_S);
        let set_gauge = |unit, done_count: u64, total_count: u64| {
            if unit == "objects" {
                metrics::gauge!("logkv_copy_pending_objects")
                    .set((total_count - done_count) as f64);
            }
        };
        shutdown.run_until_cancelled(self.copy_store(&source, gauges, &set_gauge)).await.transpose()
    }

    fn run_follower(&self) -> Result<Option<BackupReport>> {
        self.logging.initialize_logging()?;
        machine::raise_open_file_limit();
        let runtime = ThreadPool::Background.build_runtime("worker", machine::get_core_count())?;
        runtime.block_on(self.follow_store())
    }

    fn format_result(&self, result: &BackupResult) -> String {
        let BackupReport { txid, object_count, size_bytes, is_complete, .. } = result.report;
        let outcome = match self.get_mode() {
            CopyMode::Full | CopyMode::Incremental => {
                format!("copied and verified the store up to txid {txid}")
            }
            CopyMode::Follow => {
                format!("followed the store up to txid {txid}, until the copy was promoted")
            }
            CopyMode::Part(Part { number, count }) if is_complete => format!(
                "copied part {number}/{count}; the copy is complete up to txid {txid}, and `logkv verify` checks it"
            ),
            CopyMode::Part(Part { number, count }) => {
                format!("copied part {number}/{count}; another part completes the copy")
            }
        };
        let notice = result.source_successor.as_ref().map(|successor| {
            format!("\n`logkv promote` has moved the source to {}, and this copy lacks every write there", escape_text(successor))
        });
        format!(
            "{outcome}: {} objects ({}){}",
            HumanCount(object_count),
            HumanBytes(size_bytes),
            notice.unwrap_or_default()
        )
    }
}

/// Copies the store.
pub fn run_backup(arguments: &BackupArguments) -> ExitCode {
    let source = &arguments.source;
    let outcome = match arguments.follow {
        true => arguments
            .run_follower()
            .map(|report| report.map(|report| BackupResult { report, source_successor: None })),
        false => source.run_command(async |store, progress| {
            // Only the notice needs it, and the copy reports the damage that concerns it.
            let source_successor = find_successor(&store.bucket).await.unwrap_or_default();
            let report =
                arguments.copy_store(&store.bucket, CopyGauges::default(), progress).await?;
            Ok(Some(BackupResult { report, source_successor }))
        }),
    };
    let outcome = outcome.and_then(|result| match result {
        Some(result) if source.json => print_json(&result),
        Some(result) => print_line(&arguments.format_result(&result)),
        None => Ok(()),
    });
    outcome.map_or_else(|error| report_error(&error, source.json), |()| ExitCode::SUCCESS)
}
