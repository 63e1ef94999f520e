//! `watch` and `history`, which print transactions in txid order.

use anyhow::Result;
use clap::Args;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use logkv_protocol::{Timestamp, json, v1};

use super::connection::Connection;
use super::output::{
    append_line, escape_field, print_bytes, print_json, print_json_text, wait_until_output_closes,
};
use super::parameters::{Point, RangeArguments, SelectorArguments};

pub const WATCH_EXAMPLES: &str = "Examples:
  logkv watch --prefix config/
  logkv watch --key config/color --after 42 --limit 1
  logkv watch --after -5m --json

Each line has the txid, the commit time, put or delete, the key and the value.
To resume, pass the txid of the last complete transaction as --after.";

pub const HISTORY_EXAMPLES: &str = "Examples:
  logkv history --key config/color
  logkv history --prefix config/ --after -24h --through -1h
  logkv history --json

Each line has the txid, the commit time, put or delete, the key and the value.";

#[derive(Args)]
pub struct WatchArguments {
    #[command(flatten)]
    selector: SelectorArguments,
    /// Start after this txid or time, exclusive [default: the latest]
    #[arg(long, value_name = "POINT", allow_hyphen_values = true)]
    after: Option<Point>,
    #[command(flatten)]
    limit: LimitArguments,
}

#[derive(Args)]
pub struct HistoryArguments {
    #[command(flatten)]
    selector: SelectorArguments,
    #[command(flatten)]
    range: RangeArguments,
    #[command(flatten)]
    limit: LimitArguments,
}

#[derive(Args)]
struct LimitArguments {
    /// Stop after this many transactions
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
}

pub async fn watch_changes(connection: &Connection, arguments: WatchArguments) -> Result<()> {
    let mut batches = connection.client.watch(v1::WatchRequest {
        tenant: connection.tenant.clone(),
        selector: Some(logkv_protocol::KeySelector::from(arguments.selector).into()),
        after: arguments.after.map(Into::into),
    });
    // The first batch has no transactions, only the starting point.
    if let Some(start) = batches.try_next().await? {
        let (tenant, txid) = (&connection.tenant, start.resume_txid);
        connection.print_notice(&format!("watching tenant {tenant} after txid {txid}"));
    }
    tokio::select! {
        result = print_transactions(connection, batches, arguments.limit) => result.map(drop),
        closed = wait_until_output_closes() => Err(closed.into()),
    }
}

pub async fn print_history(connection: &Connection, arguments: HistoryArguments) -> Result<()> {
    let request = arguments.range.into_request(&connection.tenant, arguments.selector.into());
    let batches = connection.client.history(request);
    let through_txid = print_transactions(connection, batches, arguments.limit).await?;
    if connection.is_json {
        print_json(&json::HistoryEnd { through_txid })?;
    }
    Ok(())
}

/// Returns the txid up to which, inclusive, every match has been printed.
async fn print_transactions(
    connection: &Connection,
    mut batches: BoxStream<'static, logkv_client::Result<v1::ChangeBatch>>,
    LimitArguments { limit }: LimitArguments,
) -> Result<u64> {
    let mut remaining_count = limit.map_or(usize::MAX, |limit| limit as usize);
    let mut through_txid = 0;
    while remaining_count > 0
        && let Some(v1::ChangeBatch { mut transactions, resume_txid, .. }) =
            batches.try_next().await?
    {
        through_txid = resume_txid;
        if transactions.len() > remaining_count {
            transactions.truncate(remaining_count);
            through_txid = transactions[remaining_count - 1].txid;
        }
        remaining_count -= transactions.len();
        if connection.is_json {
            print_json_text(&json::encode_lines(&transactions))?;
        } else {
            print_bytes(format_transactions(&transactions).as_bytes())?;
        }
    }
    Ok(through_txid)
}

fn format_transactions(transactions: &[v1::Transaction]) -> String {
    let mut text = String::new();
    for transaction in transactions {
        let columns = format!("{}\t{}\t", transaction.txid, Timestamp(transaction.commit_time_us));
        for change in &transaction.changes {
            text += &columns;
            append_mutation(&mut text, change);
        }
    }
    text
}

/// Appends a line with the operation, the key and, for a put, the value.
pub fn append_mutation(text: &mut String, mutation: &v1::Mutation) {
    let key = escape_field(&mutation.key);
    match &mutation.value {
        Some(value) => append_line(text, &[&"put", &key, &escape_field(value)]),
        None => append_line(text, &[&"delete", &key]),
    }
}
