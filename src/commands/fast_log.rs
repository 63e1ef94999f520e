//! `fast-log`, which needs an admin token.

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use logkv_protocol::v1;
use serde_json::json;

use super::connection::Connection;
use super::output::escape_text;

pub const EXAMPLES: &str = "Examples:
  logkv fast-log enable s3://log--use1-az4--x-s3 s3://log--use1-az5--x-s3 s3://log--use1-az6--x-s3
  logkv fast-log disable";

/// What the fast log gives up, as docs/fast-log.md states it.
pub const LIMITS: [&str; 2] = [
    "If two zonal buckets and the active sequencer are lost together, the store stops until one of the buckets \
     returns. Without them, `logkv abandon-fast-log` loses the last 0.5 s of acknowledged writes, and at most 2 s.",
    "If the standard bucket is replaced by an older copy, writes are still acknowledged for up to 2 s.",
];

#[derive(Args)]
pub struct FastLogArguments {
    #[command(subcommand)]
    command: FastLogCommand,
}

#[derive(Subcommand)]
enum FastLogCommand {
    /// Test three buckets in three zones, and commit each write on two of them
    #[command(after_help = format_limits())]
    Enable {
        /// s3://BUCKET[/ROOT], or http[s]://HOST[:PORT]/BUCKET[/ROOT] for a bucket with its own endpoint
        #[arg(required = true, num_args = 3, value_name = "URL")]
        urls: Vec<String>,
    },
    /// Commit on the standard bucket again, after which the zonal buckets may be removed
    Disable,
}

/// Returns the paragraph that states [`LIMITS`].
pub fn format_limits() -> String {
    format!("The fast log has two limits:\n  1. {}\n  2. {}", LIMITS[0], LIMITS[1])
}

pub async fn switch_fast_log(connection: &Connection, arguments: FastLogArguments) -> Result<()> {
    let client = &connection.client;
    match arguments.command {
        FastLogCommand::Enable { urls } => {
            client
                .enable_fast_log(v1::EnableFastLogRequest { bucket_urls: urls, ..<_>::default() })
                .await?
        }
        FastLogCommand::Disable => client.disable_fast_log(<_>::default()).await?,
    }
    let status = client
        .get_status()
        .await
        .context("the setting has changed, but the status is unreadable")?;
    let mut result = json!({"log_mode": status.log_mode, "fast_log_urls": status.fast_log_urls});
    let mut text = format!("the log is {}", escape_text(&describe_log_mode(&status)));
    if !status.fast_log_urls.is_empty() {
        result["limits"] = json!(LIMITS);
        text = format!("{text}\n{}", format_limits());
    }
    connection.print_result(&result, &text)
}

pub fn describe_log_mode(status: &v1::Status) -> String {
    let urls = status.fast_log_urls.join(", ");
    match (&*status.log_mode, urls.is_empty()) {
        ("fast", false) => format!("fast, on {urls}"),
        ("fast", true) => "fast, and switching to standard".into(),
        (_, false) => format!("standard, until it can use {urls}"),
        (_, true) => "standard".into(),
    }
}
