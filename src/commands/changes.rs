//! `watch` and `history`, which print transactions in txid order.

use std::collections::HashMap;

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
use super::tokens::read_tokens;

pub const WATCH_EXAMPLES: &str = "Examples:
  logkv watch --prefix config/
  logkv watch --key config/color --after 42 --limit 1
  logkv watch --after -5m --json

Each line has the txid, the commit time, put or delete, the key and the value.
To resume, pass the txid of the last complete transaction as --after.";

pub const HISTORY_EXAMPLES: &str = "Examples:
  logkv history --key config/color
  logkv history --prefix config/ --after -24h --through -1h
  logkv history --writers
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
    /// Show each writer's token ID and label after the commit time; with --json, add `writer_label`
    #[arg(long)]
    writers: bool,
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
        result = print_transactions(connection, batches, arguments.limit, None) => result.map(drop),
        closed = wait_until_output_closes() => Err(closed.into()),
    }
}

pub async fn print_history(connection: &Connection, arguments: HistoryArguments) -> Result<()> {
    let request = arguments.range.into_request(&connection.tenant, arguments.selector.into());
    let batches = connection.client.history(request);
    let mut labels = None;
    if arguments.writers {
        let tokens = read_tokens(connection, Some(connection.tenant.clone())).await?.into_iter();
        labels = Some(tokens.map(|token| (token.token_id, token.label)).collect());
    }
    let through_txid =
        print_transactions(connection, batches, arguments.limit, labels.as_ref()).await?;
    if connection.is_json {
        print_json(&json::HistoryEnd { through_txid })?;
    }
    Ok(())
}

/// By token ID.
type WriterLabels = HashMap<String, String>;

/// Returns the txid up to which, inclusive, every match has been printed.
async fn print_transactions(
    connection: &Connection,
    mut batches: BoxStream<'static, logkv_client::Result<v1::ChangeBatch>>,
    LimitArguments { limit }: LimitArguments,
    labels: Option<&WriterLabels>,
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
        match (connection.is_json, labels) {
            (true, None) => print_json_text(&json::encode_lines(&transactions))?,
            (true, Some(labels)) => print_labeled_json(&transactions, labels)?,
            (false, _) => print_bytes(format_transactions(&transactions, labels).as_bytes())?,
        }
    }
    Ok(through_txid)
}

fn print_labeled_json(transactions: &[v1::Transaction], labels: &WriterLabels) -> Result<()> {
    let lines = json::encode_lines(transactions);
    let objects = serde_json::Deserializer::from_slice(lines.as_ref()).into_iter();
    for (object, transaction) in objects.zip(transactions) {
        let mut object: serde_json::Value = object?;
        object["writer_label"] = labels.get(&transaction.writer).cloned().into();
        print_json(&object)?;
    }
    Ok(())
}

fn format_transactions(transactions: &[v1::Transaction], labels: Option<&WriterLabels>) -> String {
    let mut text = String::new();
    for transaction in transactions {
        let mut columns =
            format!("{}\t{}\t", transaction.txid, Timestamp(transaction.commit_time_us));
        if let Some(labels) = labels {
            let label = labels.get(&transaction.writer).map_or("", |label| label);
            columns += &format!("{}\t{}\t", transaction.writer, escape_field(&label));
        }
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
