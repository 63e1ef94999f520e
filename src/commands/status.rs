//! `status`.

use anyhow::{Context, Result};
use clap::Args;
use indicatif::HumanBytes;
use logkv_protocol::{ErrorCode, Timestamp, v1};

use super::admin::format_retention;
use super::connection::Connection;
use super::failure::Unhealthy;
use super::fast_log::describe_log_mode;
use super::nodes::describe_drain;
use super::output::{escape_field, escape_text, print_json, print_line, print_table};

pub const EXAMPLES: &str = "Examples:
  logkv status
  logkv status --shards
  logkv status --check > /dev/null || echo unhealthy";

#[derive(Args)]
pub struct StatusArguments {
    /// Also list every shard
    #[arg(long)]
    shards: bool,
    /// Exit with 9 if the cluster reports a problem
    #[arg(long)]
    check: bool,
}

pub async fn print_status(connection: &Connection, arguments: StatusArguments) -> Result<()> {
    let status = match connection.client.get_status().await {
        // No sequencer is active, since the log is damaged.
        Err(error) if arguments.check && error.get_code() == ErrorCode::DataCorrupt => {
            return Err(error).context(Unhealthy(1));
        }
        outcome => outcome.context("cannot get the status")?,
    };
    let print_text = || {
        print_problems(&status.problems)?;
        print_summary(&status)?;
        print_nodes(&status.nodes)?;
        if !status.node_losses.is_empty() {
            print_node_losses(&status.node_losses)?;
        }
        if !status.drains.is_empty() {
            let rows = status.drains.iter().map(|drain| [drain.url.clone(), describe_drain(drain)]);
            print_section(
                [["DRAINED NODE", "PROGRESS"].map(String::from)].into_iter().chain(rows),
            )?;
        }
        print_activity("BUSIEST TENANT", &status.busiest_tenants)?;
        print_activity("THROTTLED TENANT", &status.throttled_tenants)?;
        if arguments.shards { print_shards(&status.shards) } else { Ok(()) }
    };
    let result = if connection.is_json { print_json(&status) } else { print_text() };
    // The problems decide the exit code, even if standard output is closed.
    if arguments.check && !status.problems.is_empty() {
        return Err(Unhealthy(status.problems.len()).into());
    }
    result
}

fn print_problems(problems: &[String]) -> Result<()> {
    if problems.is_empty() {
        return print_line("healthy");
    }
    problems.iter().try_for_each(|text| print_line(&format!("problem: {}", escape_text(text))))
}

/// Prints an empty line and a table.
fn print_section<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> Result<()> {
    let escape_row = |row: [String; N]| row.map(|cell| escape_field(&cell).to_string()).into();
    print_line("")?;
    print_table(rows.into_iter().map(escape_row))
}

fn format_list(items: &[String]) -> String {
    if items.is_empty() { "none".to_owned() } else { items.join(", ") }
}

fn format_tail(record_count: u64, size_bytes: u64) -> String {
    format!("{record_count} records, {}", HumanBytes(size_bytes))
}

/// During an upgrade, it names the processes that remain.
fn describe_format_version(status: &v1::Status) -> String {
    let (enabled, versions) = (status.format_version, &status.newest_format_versions);
    let older = versions.iter().filter(|(_, newest)| **newest <= enabled);
    let (older_names, next) = (Vec::from_iter(older.map(|(name, _)| name.clone())), enabled + 1);
    match older_names.len() {
        count if count == versions.len() => enabled.to_string(),
        0 => format!("{enabled}; every connected process supports {next}"),
        _ => format!("{enabled}; {next} is not supported by {}", format_list(&older_names)),
    }
}

fn print_summary(status: &v1::Status) -> Result<()> {
    let live_size = HumanBytes(status.shards.iter().map(|shard| shard.live_size_bytes).sum());
    let stored_size = HumanBytes(status.shards.iter().map(|shard| shard.stored_size_bytes).sum());
    let (retention, floor) = (format_retention(status.retention_ms), status.retention_floor_txid);
    let format_sequencer = |address: &String| match status.sequencer_zones.get(address) {
        Some(zone) => format!("{address} in {zone}"),
        None => address.clone(),
    };
    let standbys: Vec<_> = status.standby_addresses.iter().map(format_sequencer).collect();
    let rows = [
        ("store", status.store_id.clone()),
        ("format version", describe_format_version(status)),
        ("log", describe_log_mode(status)),
        ("committed txid", status.committed_txid.to_string()),
        ("retention", format!("{retention}, from txid {floor}")),
        (
            "sequencer",
            format!("{}, epoch {}", format_sequencer(&status.sequencer_address), status.epoch),
        ),
        ("standbys", format_list(&standbys)),
        ("shards", status.shards.len().to_string()),
        ("index", format!("{stored_size}, of which {live_size} in the newest snapshots")),
        ("unindexed tail", format_tail(status.tail_record_count, status.tail_size_bytes)),
    ];
    print_section(rows.map(|(name, value)| [name.to_owned(), value]))
}

fn print_nodes(nodes: &[v1::NodeStatus]) -> Result<()> {
    let headings =
        ["NODE", "SHARDS", "REQUESTS/S", "WATCHES", "ZONE", "STATE", "RELAY"].map(String::from);
    let rows = nodes.iter().map(|node| {
        let [shard_count, request_rate, watch_count] =
            [node.shard_count, node.requests_per_s, node.watch_count].map(|n| n.to_string());
        let zone = if node.zone.is_empty() { "none" } else { &node.zone };
        let state = match node.missing_bytes {
            0 => node.state.clone(),
            bytes => format!("{}, {} left", node.state, HumanBytes(bytes)),
        };
        let relay = if node.relay_url.is_empty() { "none" } else { &node.relay_url };
        [node.url.clone(), shard_count, request_rate, watch_count, zone.into(), state, relay.into()]
    });
    let rows = [headings].into_iter().chain(rows);
    match nodes.iter().any(|node| !node.relay_url.is_empty()) {
        true => print_section(rows),
        false => print_section(rows.map(|[cells @ .., _]| cells)),
    }
}

fn print_activity(heading: &str, tenants: &[v1::TenantActivity]) -> Result<()> {
    if tenants.is_empty() {
        return Ok(());
    }
    let headings =
        [heading, "READS/S", "WRITES/S", "THROTTLED/S", "CPU CORES", "BYTES/S"].map(String::from);
    let rows = tenants.iter().map(|row| {
        let [read_rate, write_rate, throttled_rate, byte_rate] =
            [row.reads_per_s, row.writes_per_s, row.throttled_per_s, row.bytes_per_s]
                .map(|rate| rate.ceil().to_string());
        [
            row.tenant.clone(),
            read_rate,
            write_rate,
            throttled_rate,
            format!("{:.2}", row.cpu_cores),
            byte_rate,
        ]
    });
    print_section([headings].into_iter().chain(rows))
}

fn print_node_losses(losses: &[v1::NodeLoss]) -> Result<()> {
    let headings = ["LOST NODE", "LOST AT", "RECOVERED AT", "REPLACEMENT"].map(String::from);
    let format_time = |time_us| Timestamp(time_us).to_string();
    let rows = losses.iter().map(|loss| {
        [
            loss.url.clone(),
            format_time(loss.loss_time_us),
            loss.recovery_time_us.map_or("not yet".into(), format_time),
            loss.replacement_url.clone().unwrap_or_default(),
        ]
    });
    print_section([headings].into_iter().chain(rows))
}

fn print_shards(shards: &[v1::ShardStatus]) -> Result<()> {
    let headings = ["SHARD", "WATERMARK", "TAIL", "DELTAS", "LIVE", "INDEXER", "WARM", "REPLICAS"];
    let rows = shards.iter().map(|shard| {
        [
            shard.shard_id.to_string(),
            shard.watermark_txid.to_string(),
            format_tail(shard.tail_record_count, shard.tail_size_bytes),
            shard.unmerged_delta_count.to_string(),
            HumanBytes(shard.live_size_bytes).to_string(),
            shard.indexer_url.clone(),
            shard.warm_replica_urls.len().to_string(),
            format_list(&shard.replica_urls),
        ]
    });
    print_section([headings.map(String::from)].into_iter().chain(rows))
}
