//! `watch`, `history` and `changes`, which print transactions.

use std::collections::HashMap;

use anyhow::Result;
use clap::Args;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use logkv_protocol::{Timestamp, json, v1};

use super::connection::Connection;
use super::output::{
    append_line, escape_field, print_bytes, print_json, print_json_text, print_notice,
    wait_until_output_closes,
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
  logkv history --key config/color --reverse --limit 10
  logkv history --writers
  logkv history --json

Each line has the txid, the commit time, put or delete, the key and the value.";

pub const FEED_EXAMPLES: &str = "Examples:
  logkv changes
  logkv changes --partition 3/8 --after 42 --json
  logkv changes --after -1h --through -5m

It needs a token for all tenants. Each line has the txid, the commit time, the tenant, put or
delete, the key and the value. Two kinds of line have no key: `delete-tenant`, and `expired` for a
transaction that its tenant's own retention has passed.
To resume, pass the txid of the last complete transaction as --after.";

#[derive(Args)]
pub struct FeedArguments {
    /// Only this part of the tenants, from 0/COUNT to (COUNT - 1)/COUNT
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1", allow_hyphen_values = true)]
    partition: String,
    /// Start after this txid or time, exclusive [default: the latest, or with --through the oldest retained]
    #[arg(long, value_name = "POINT", allow_hyphen_values = true)]
    after: Option<Point>,
    /// End at this txid or time, inclusive [default: no end]
    #[arg(long, value_name = "POINT", allow_hyphen_values = true)]
    through: Option<Point>,
    #[command(flatten)]
    limit: LimitArguments,
}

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
    /// List the newest transaction first
    #[arg(long)]
    reverse: bool,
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
    let batches = connection.client.watch(v1::WatchRequest {
        tenant: connection.tenant.clone(),
        selector: Some(logkv_protocol::KeySelector::from(arguments.selector).into()),
        after: arguments.after.map(Into::into),
    });
    let subject = format!("tenant {}", connection.tenant);
    follow_batches(connection, &subject, batches, arguments.limit).await
}

pub async fn follow_feed(connection: &Connection, arguments: FeedArguments) -> Result<()> {
    let FeedArguments { partition, after, through, limit } = arguments;
    let (subject, has_end) = (format!("partition {partition} of all tenants"), through.is_some());
    let (after, through) = (after.map(Into::into), through.map(Into::into));
    let batches = connection.client.changes(v1::ChangesRequest { partition, after, through });
    match has_end {
        true => print_range(connection, batches, limit, None).await,
        false => follow_batches(connection, &subject, batches, limit).await,
    }
}

async fn follow_batches(
    connection: &Connection,
    subject: &str,
    mut batches: Batches,
    limit: LimitArguments,
) -> Result<()> {
    // The first batch has no transactions, only the starting point.
    if let Some(start) = batches.try_next().await? {
        connection.print_notice(&format!("watching {subject} after txid {}", start.resume_txid));
    }
    tokio::select! {
        result = print_transactions(connection, batches, limit, None) => result.map(drop),
        closed = wait_until_output_closes() => Err(closed.into()),
    }
}

pub async fn print_history(connection: &Connection, arguments: HistoryArguments) -> Result<()> {
    let request = arguments.range.into_request(&connection.tenant, arguments.selector.into());
    let mut labels = None;
    if arguments.writers {
        let tokens = read_tokens(connection, Some(connection.tenant.clone())).await?.into_iter();
        labels = Some(tokens.map(|token| (token.token_id, token.label)).collect());
    }
    if arguments.reverse {
        return print_reverse_history(connection, request, arguments.limit, labels.as_ref()).await;
    }
    print_range(connection, connection.client.history(request), arguments.limit, labels.as_ref())
        .await
}

async fn print_reverse_history(
    connection: &Connection,
    v1::HistoryRequest { tenant, selector, after, through, .. }: v1::HistoryRequest,
    LimitArguments { limit }: LimitArguments,
    labels: Option<&WriterLabels>,
) -> Result<()> {
    let request = v1::ReverseHistoryRequest { tenant, selector, after, through, limit: None };
    let mut pages = connection.client.reverse_history_all(request, limit);
    let (mut through_txid, mut next_through_txid) = (0, None);
    while let Some(page) = pages.try_next().await? {
        (through_txid, next_through_txid) =
            (through_txid.max(page.through_txid), page.next_through_txid);
        print_batch(connection, &page.transactions, labels)?;
    }
    match (connection.is_json, next_through_txid) {
        (true, _) => print_json(&json::ReverseHistoryEnd { through_txid, next_through_txid })?,
        (false, Some(txid)) => {
            print_notice(&format!("stopped at --limit; continue with --through {txid}"))
        }
        (false, None) => {}
    }
    Ok(())
}

async fn print_range(
    connection: &Connection,
    batches: Batches,
    limit: LimitArguments,
    labels: Option<&WriterLabels>,
) -> Result<()> {
    let through_txid = print_transactions(connection, batches, limit, labels).await?;
    if connection.is_json {
        print_json(&json::HistoryEnd { through_txid })?;
    }
    Ok(())
}

type Batches = BoxStream<'static, logkv_client::Result<v1::ChangeBatch>>;

/// By token ID.
type WriterLabels = HashMap<String, String>;

/// Returns the txid up to which, inclusive, every match has been printed.
async fn print_transactions(
    connection: &Connection,
    mut batches: Batches,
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
        print_batch(connection, &transactions, labels)?;
    }
    Ok(through_txid)
}

fn print_batch(
    connection: &Connection,
    transactions: &[v1::Transaction],
    labels: Option<&WriterLabels>,
) -> Result<()> {
    match (connection.is_json, labels) {
        (true, None) => print_json_text(&json::encode_lines(transactions)),
        (true, Some(labels)) => print_labeled_json(transactions, labels),
        (false, _) => print_bytes(format_transactions(transactions, labels).as_bytes()),
    }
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
        if !transaction.tenant.is_empty() {
            columns += &format!("{}\t", escape_field(&transaction.tenant));
        }
        if transaction.is_tenant_deletion || transaction.is_expired {
            text += &columns;
            text += if transaction.is_expired { "expired\n" } else { "delete-tenant\n" };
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
