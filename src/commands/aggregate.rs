//! `aggregate`, which prints the totals of all pages.

use anyhow::Result;
use clap::Args;
use logkv_protocol::{json, v1};

use super::connection::Connection;
use super::output::{print_json_text, print_table};
use super::parameters::{PrefixArguments, SnapshotArguments};

pub const EXAMPLES: &str = "Examples:
  logkv aggregate orders/
  logkv aggregate orders/ --sum /total --as-of -24h
  logkv aggregate counters/ --sum '' --json

A sum is exact. A value that has no number at the pointer is counted as skipped.";

#[derive(Args)]
pub struct AggregateArguments {
    #[command(flatten)]
    prefix: PrefixArguments,
    #[command(flatten)]
    snapshot: SnapshotArguments,
    /// Sum the number at this JSON pointer in each value; '' takes the value itself
    #[arg(long, value_name = "POINTER")]
    sum: Option<String>,
}

pub async fn aggregate_keys(connection: &Connection, arguments: AggregateArguments) -> Result<()> {
    let request = v1::AggregateRequest {
        tenant: connection.tenant.clone(),
        prefix: arguments.prefix.into_prefix(),
        as_of: arguments.snapshot.into_point(),
        sum: arguments.sum,
        cursor: String::new(),
    };
    let total = connection.client.aggregate_all(request).await?;
    if connection.is_json {
        return print_json_text(&json::encode_lines([total]));
    }
    let mut rows = vec![
        ("read_txid", total.read_txid.to_string()),
        ("count", total.count.to_string()),
        ("size_bytes", total.size_bytes.to_string()),
    ];
    if let Some(sum) = total.sum {
        rows.extend([("sum", sum), ("skipped_count", total.skipped_count.to_string())]);
    }
    print_table(rows.into_iter().map(|(name, value)| vec![name.into(), value]))
}
