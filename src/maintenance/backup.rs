//! `logkv backup`.

use std::process::ExitCode;

use anyhow::Context;
use clap::Args;
use indicatif::{HumanBytes, HumanCount};
use logkv_index::{back_up_store, find_lost_segment_if_listable};
use logkv_storage::BucketClient;

use super::location::open_destination;
use super::{BUCKET_REQUESTS_PER_S, MaintenanceArguments};
use crate::commands::{print_json, print_line, report_error};

#[derive(Args)]
#[command(after_help = "Examples:
  logkv backup s3://backups/monday --bucket-url s3://logkv
  logkv backup backups/monday                       # of the default `logkv up`
  logkv backup restored --data-dir backups/monday   # then `logkv up --data-dir restored`")]
pub struct BackupArguments {
    /// An empty s3://BUCKET/ROOT, or a directory that becomes a data directory of `logkv up`
    destination: String,

    #[command(flatten)]
    source: MaintenanceArguments,
}

/// Copies the store, and verifies the copy.
pub fn run_backup(BackupArguments { destination, source }: &BackupArguments) -> ExitCode {
    let outcome = source.run_command(async |store, progress| {
        find_lost_segment_if_listable(&store.bucket).await?.map_or(Ok(()), Err)?;
        let (bucket, _lock) = open_destination(destination).await?;
        let bucket = BucketClient::new(store.bucket.get_environment().clone(), bucket);
        bucket.set_request_budget(BUCKET_REQUESTS_PER_S);
        let copy = source.create_context(bucket)?;
        let report = back_up_store(&store.bucket, &copy, progress).await;
        report.with_context(|| format!("cannot copy the store to {destination}"))
    });
    let outcome = outcome.and_then(|report| match source.json {
        true => print_json(&report),
        false => print_line(&format!(
            "copied and verified the store up to txid {}: {} objects ({})",
            report.txid,
            HumanCount(report.object_count),
            HumanBytes(report.size_bytes)
        )),
    });
    outcome.map_or_else(|error| report_error(&error, source.json), |()| ExitCode::SUCCESS)
}
