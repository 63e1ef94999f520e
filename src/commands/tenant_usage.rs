//! `tenant usage`.

use anyhow::Result;
use clap::Args;
use indicatif::HumanBytes;
use logkv_protocol::json::UsagePage;
use logkv_protocol::{Timestamp, v1};

use super::connection::Connection;
use super::output::{print_json, print_notice, print_table};

const HEADINGS: [&str; 7] =
    ["TENANT", "WRITES", "WRITTEN", "READS", "READ", "WATCH EVENTS", "SIZE"];

#[derive(Args)]
pub struct UsageArguments {
    /// The tenant [default: all]
    name: Option<String>,
    /// The start of the period, in RFC 3339 or relative, such as -24h [default: the start of the month]
    #[arg(long, visible_alias = "from", value_name = "TIME", allow_hyphen_values = true)]
    from_time: Option<String>,
    /// Its end. The period has the UTC hours that start in it [default: now]
    #[arg(long, visible_alias = "to", value_name = "TIME", allow_hyphen_values = true)]
    to_time: Option<String>,
}

fn format_row(usage: v1::TenantUsage) -> Vec<String> {
    vec![
        usage.tenant + if usage.is_deleted { " (deleted)" } else { "" },
        usage.write_count.to_string(),
        HumanBytes(usage.written_bytes).to_string(),
        usage.read_count.to_string(),
        HumanBytes(usage.read_bytes).to_string(),
        usage.watch_event_count.to_string(),
        HumanBytes(usage.size_bytes).to_string(),
    ]
}

pub async fn print_usage(connection: &Connection, arguments: UsageArguments) -> Result<()> {
    let request = v1::GetUsageRequest {
        tenant: arguments.name,
        from_time: arguments.from_time.unwrap_or_default(),
        to_time: arguments.to_time.unwrap_or_default(),
        ..Default::default()
    };
    let usage = connection.client.collect_usage(request).await?;
    if connection.is_json {
        return print_json(&UsagePage::from(usage));
    }
    let [from_time, to_time] = [usage.from_time_us, usage.to_time_us].map(Timestamp);
    let state = if usage.is_final { "final" } else { "so far" };
    print_notice(&format!("usage from {from_time} to {to_time}, {state}"));
    let rows = usage.tenants.into_iter().map(format_row);
    print_table([HEADINGS.map(String::from).into()].into_iter().chain(rows))
}
