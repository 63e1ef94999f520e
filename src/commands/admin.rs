//! `tenant`, `retention` and `handoff`, which need an admin token.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use indicatif::HumanBytes;
use logkv_protocol::{Error, ErrorCode, v1};
use serde_json::json;

use super::connection::{Connection, TENANT_VARIABLE};
use super::output::{print_json, print_table};
use super::tenant_listing::read_tenants;
use super::tenant_usage::{UsageArguments, print_usage};
use super::tenants::{
    TenantDeletionArguments, TenantRetentionArguments, delete_tenant, manage_tenant_retention,
};

pub const TENANT_EXAMPLES: &str = "Examples:
  logkv tenant list
  logkv tenant limits --tenant acme
  logkv tenant limits --tenant acme --writes-per-s 500 --watch-count unlimited
  logkv tenant limits acme --storage-bytes 10GiB
  logkv tenant usage --from-time 2027-01-01T00:00:00Z --to-time 2027-02-01T00:00:00Z
  logkv tenant retention acme 7d --destroy-history
  logkv tenant delete acme --destroy-history";

pub const RETENTION_EXAMPLES: &str = "Examples:
  logkv retention
  logkv retention 180d
  logkv retention 7d --destroy-history";

pub fn convert_to_milliseconds(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

#[derive(Args)]
pub struct TenantArguments {
    #[command(subcommand)]
    command: Option<TenantCommand>,
}

#[derive(Subcommand)]
enum TenantCommand {
    /// List the tenants with their estimated usage and their limits (the default)
    List,
    /// Show what the tenants have written, read and stored in a period
    #[command(after_help = TENANT_EXAMPLES)]
    Usage(UsageArguments),
    /// Show a tenant's limits, or change those that are given
    #[command(after_help = TENANT_EXAMPLES)]
    Limits(LimitArguments),
    /// Show or change how long a tenant's history is readable
    #[command(after_help = TENANT_EXAMPLES)]
    Retention(TenantRetentionArguments),
    /// Destroy a tenant's keys, history, settings and tokens
    #[command(after_help = TENANT_EXAMPLES)]
    Delete(TenantDeletionArguments),
}

#[derive(Args)]
struct LimitArguments {
    /// The same as --tenant
    name: Option<String>,
    /// The tenant whose limits are shown or changed
    #[arg(long, env = TENANT_VARIABLE, value_name = "NAME")]
    tenant: Option<String>,
    /// Writes per second, or `unlimited`
    #[arg(long, value_name = "LIMIT", value_parser = parse_limit)]
    writes_per_s: Option<Limit>,
    /// Reads per second, or `unlimited`
    #[arg(long, value_name = "LIMIT", value_parser = parse_limit)]
    reads_per_s: Option<Limit>,
    /// Open watches, or `unlimited`
    #[arg(long, value_name = "LIMIT", value_parser = parse_limit)]
    watch_count: Option<Limit>,
    /// Live keys and values, such as 10GiB, or `unlimited`
    #[arg(long, value_name = "LIMIT", value_parser = parse_size_limit)]
    storage_bytes: Option<Limit>,
}

/// `None` is unlimited.
#[derive(Clone, Copy)]
struct Limit(Option<u64>);

fn parse_limit(text: &str) -> Result<Limit, &'static str> {
    if text.eq_ignore_ascii_case("unlimited") {
        return Ok(Limit(None));
    }
    text.parse().map(|limit| Limit(Some(limit))).map_err(|_| "expected an integer or `unlimited`")
}

fn parse_size_limit(text: &str) -> Result<Limit, &'static str> {
    let parse_size = |_| text.parse().map(|size: ByteSize| Limit(Some(size.as_u64())));
    parse_limit(text)
        .or_else(parse_size)
        .map_err(|_| "expected a size, such as 10GiB, or `unlimited`")
}

pub async fn manage_tenants(connection: &Connection, arguments: TenantArguments) -> Result<()> {
    match arguments.command {
        None | Some(TenantCommand::List) => print_tenants(connection).await,
        Some(TenantCommand::Retention(arguments)) => {
            manage_tenant_retention(connection, arguments).await
        }
        Some(TenantCommand::Usage(arguments)) => print_usage(connection, arguments).await,
        Some(TenantCommand::Delete(arguments)) => delete_tenant(connection, arguments).await,
        Some(TenantCommand::Limits(limits)) => update_limits(connection, limits).await,
    }
}

const LIMIT_HEADINGS: [&str; 4] = ["WRITES/S", "READS/S", "WATCHES", "STORAGE BYTES"];

fn format_limits(limits: v1::TenantLimits) -> [String; 4] {
    [limits.writes_per_s, limits.reads_per_s, limits.watch_count, limits.storage_bytes]
        .map(|limit| limit.map_or("unlimited".to_owned(), |limit| limit.to_string()))
}

async fn print_tenants(connection: &Connection) -> Result<()> {
    let tenants = read_tenants(|request| connection.client.list_tenants(request)).await?;
    if connection.is_json {
        return print_json(&v1::ListTenantsResponse { tenants, next_cursor: None });
    }
    let headings = ["TENANT", "KEYS", "SIZE", "LAST TXID"].into_iter().chain(LIMIT_HEADINGS);
    let format_row = |summary: v1::TenantSummary| {
        let usage = [
            summary.tenant,
            summary.key_count.to_string(),
            HumanBytes(summary.size_bytes).to_string(),
            match summary.last_known_txid {
                Some(known_txid) => format!("{known_txid} to {}", summary.last_txid),
                None => summary.last_txid.to_string(),
            },
        ];
        usage.into_iter().chain(format_limits(summary.limits.unwrap_or_default())).collect()
    };
    let rows = tenants.into_iter().map(format_row);
    print_table([headings.map(String::from).collect()].into_iter().chain(rows))
}

/// Converts the error of a read that follows a successful change, so that it does not mean "not applied".
pub fn convert_error_after_change(error: Error) -> Error {
    let message = format!("the change was applied, but its result is unreadable: {error}");
    Error::new(ErrorCode::OutcomeUnknown, message)
}

async fn update_limits(connection: &Connection, arguments: LimitArguments) -> Result<()> {
    let tenant = arguments.name.or(arguments.tenant).ok_or_else(|| {
        Error::invalid_argument("the tenant is missing; give NAME or --tenant NAME")
    })?;
    let LimitArguments { writes_per_s, reads_per_s, watch_count, storage_bytes, .. } = arguments;
    let changes = [
        ("writes_per_s", writes_per_s),
        ("reads_per_s", reads_per_s),
        ("watch_count", watch_count),
        ("storage_bytes", storage_bytes),
    ];
    let limit_names: Vec<_> =
        changes.iter().filter_map(|(name, limit)| limit.map(|_| name.to_string())).collect();
    let read_limits = || {
        connection.client.get_tenant_limits(v1::GetTenantLimitsRequest { tenant: tenant.clone() })
    };
    let limits = if limit_names.is_empty() {
        read_limits().await?
    } else {
        let [writes_per_s, reads_per_s, watch_count, storage_bytes] =
            changes.map(|(_, limit)| limit.and_then(|limit| limit.0));
        let new_limits = v1::TenantLimits { writes_per_s, reads_per_s, watch_count, storage_bytes };
        let request = v1::SetTenantLimitsRequest {
            tenant: tenant.clone(),
            limits: Some(new_limits),
            limit_names,
            ..Default::default()
        };
        connection.client.set_tenant_limits(request).await?;
        read_limits().await.map_err(convert_error_after_change)?
    };
    if connection.is_json {
        return print_json(&limits);
    }
    print_table([LIMIT_HEADINGS.map(String::from).into(), format_limits(limits).into()])
}

#[derive(Args)]
pub struct RetentionArguments {
    /// The new retention, such as 90d [default: show the current one]
    #[arg(value_parser = logkv_protocol::parse_duration)]
    duration: Option<Duration>,
    /// Allow a shorter retention, which permanently deletes all tenants' older history
    #[arg(long, requires = "duration")]
    destroy_history: bool,
}

pub async fn manage_retention(
    connection: &Connection,
    arguments: RetentionArguments,
) -> Result<()> {
    let RetentionArguments { duration, destroy_history } = arguments;
    if destroy_history && let Some(tenant) = std::env::var_os(TENANT_VARIABLE) {
        return Err(Error::invalid_argument(format!(
            "{TENANT_VARIABLE} is {tenant:?}, but --destroy-history deletes the history of every \
             tenant; unset the variable to do that"
        ))
        .into());
    }
    let retention_ms = match duration.map(convert_to_milliseconds) {
        Some(retention_ms) => {
            let request =
                v1::SetRetentionRequest { retention_ms, destroy_history, ..Default::default() };
            connection.client.set_retention(request).await?;
            retention_ms
        }
        None => connection.client.get_status().await?.retention_ms,
    };
    connection.print_result(&json!({"retention_ms": retention_ms}), &format_retention(retention_ms))
}

/// Prefers whole days, because months and years have no fixed length.
pub fn format_retention(retention_ms: u64) -> String {
    const DAY_MS: u64 = 24 * 3600 * 1000;
    if retention_ms > 0 && retention_ms.is_multiple_of(DAY_MS) {
        return format!("{}d", retention_ms / DAY_MS);
    }
    humantime::format_duration(Duration::from_millis(retention_ms)).to_string()
}

#[derive(Args)]
pub struct HandoffArguments {}

pub async fn request_handoff(connection: &Connection, _: HandoffArguments) -> Result<()> {
    let status = connection.client.request_handoff().await?;
    let text =
        format!("sequencer {} is active in epoch {}", status.sequencer_address, status.epoch);
    connection.print_result(&status, &text)
}
