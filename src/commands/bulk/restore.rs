//! `restore` and `delete --prefix`.
//!
//! Both list what remains to be done at one snapshot and write it as ordinary transactions. They
//! first fence the transactions of interrupted commands, so what those commit is in the snapshot. Each write
//! requires its key's version at that snapshot, so a concurrent write is kept and reported. For a
//! key that is absent at that snapshot, they also read the history (see [`DeletionTracker`]).

use std::ops::RangeInclusive;

use anyhow::Result;
use clap::Args;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use logkv_protocol::limits::MAX_PAGE_ROWS;
use logkv_protocol::{Error, ErrorCode, Txid, json, v1};
use serde::Serialize;

use super::batch::{Change, split_batches};
use super::commit::Fence;
use super::deletions::DeletionTracker;
use super::pages::{read_diff_pages, read_scan_pages};
use super::quota::check_restored_size;
use super::writer::{BulkWriter, DeferredBatches, WriteSummary, mark_incomplete};
use super::{create_progress, prefetch_items};
use crate::commands::changes::append_mutation;
use crate::commands::connection::Connection;
use crate::commands::output::{escape_field, print_bytes, print_json_text, print_notice};
use crate::commands::parameters::Point;

pub const EXAMPLES: &str = "Examples:
  logkv restore --prefix config/ --as-of -15m --dry-run
  logkv restore --prefix config/ --as-of 42

It writes ordinary transactions, so the history is kept and another restore undoes it.
If it is interrupted, run it again with the txid that it printed.
A key that is written meanwhile is kept and listed, and the exit code is 4.";

#[derive(Args)]
pub struct RestoreArguments {
    /// Restore the keys that start with this text
    #[arg(long, required_unless_present = "all_keys")]
    prefix: Option<String>,
    /// Restore every key of the tenant
    #[arg(long, conflicts_with = "prefix")]
    all_keys: bool,
    /// The state to return to: a txid, an RFC 3339 time or a relative time such as -15m
    #[arg(long, value_name = "POINT", allow_hyphen_values = true)]
    as_of: Point,
    /// List the changes and write nothing
    #[arg(long)]
    dry_run: bool,
}

/// The points between which a command moves the keys.
#[derive(Clone, Copy, Default, Serialize)]
struct Snapshots {
    /// The state before the command. Restoring it undoes the command.
    read_txid: u64,
    /// The state that `restore` returns to.
    #[serde(skip_serializing_if = "Option::is_none")]
    as_of_txid: Option<u64>,
}

type ChangePages = BoxStream<'static, logkv_client::Result<(Snapshots, Vec<Change>)>>;

#[derive(Default, Serialize)]
struct ChangeResult {
    #[serde(flatten)]
    snapshots: Snapshots,
    #[serde(flatten)]
    written: WriteSummary,
    /// The keys that another writer changed after `read_txid`, in key order. They were not written.
    conflicts: Vec<String>,
    dry_run: bool,
}

pub async fn restore_prefix(connection: &Connection, arguments: RestoreArguments) -> Result<()> {
    assert!(arguments.all_keys != arguments.prefix.is_some(), "the parser requires exactly one");
    let prefix = arguments.prefix.unwrap_or_default();
    let pages = read_reverting_changes(connection, &prefix, arguments.as_of.into(), None);
    apply_changes(connection, prefix, pages, arguments.dry_run).await
}

/// Returns the changes that take the keys under `prefix` from their state at `to` back to that at `from`.
fn read_reverting_changes(
    connection: &Connection,
    prefix: &str,
    from: v1::Point,
    to: Option<v1::Point>,
) -> ChangePages {
    let request = v1::DiffRequest {
        tenant: connection.tenant.clone(),
        prefix: prefix.into(),
        from: Some(from),
        to,
        with_ttl: true,
        limit: Some(MAX_PAGE_ROWS),
        ..Default::default()
    };
    let pages = read_diff_pages(&connection.client, request);
    let revert_difference = |v1::Difference { key, from, to }| Change {
        mutation: v1::Mutation {
            ttl_ms: from.as_ref().map(|version| version.ttl_ms).filter(|ttl_ms| *ttl_ms > 0),
            ..v1::Mutation::put_or_delete(key, from.map(|version| version.value))
        },
        if_txid: Some(to.map_or(0, |version| version.txid)),
    };
    let convert_page = move |page: v1::DiffResponse| {
        let snapshots = Snapshots { read_txid: page.to_txid, as_of_txid: Some(page.from_txid) };
        (snapshots, page.items.into_iter().map(revert_difference).collect())
    };
    pages.map_ok(convert_page).boxed()
}

/// Reads the changes of a restore between `snapshots` again, and returns those that every earlier pass has deferred.
/// The ranges of one pass are disjoint, and may span the changes that an earlier one has committed.
fn read_deferred_changes(
    connection: &Connection,
    prefix: &str,
    snapshots: Snapshots,
    mut ranges_by_pass: Vec<Vec<RangeInclusive<String>>>,
) -> ChangePages {
    for ranges in &mut ranges_by_pass {
        ranges.sort_unstable_by(|first, second| first.start().cmp(second.start()));
    }
    let is_deferred = move |Change { mutation, .. }: &Change| {
        let has_key = |ranges: &Vec<RangeInclusive<String>>| {
            let range = ranges.get(ranges.partition_point(|range| *range.end() < mutation.key));
            range.is_some_and(|range| range.contains(&mutation.key))
        };
        ranges_by_pass.iter().all(has_key)
    };
    let as_of_txid = snapshots.as_of_txid.expect("only a restore has puts");
    let (from, to) = (Txid(as_of_txid).into(), Txid(snapshots.read_txid).into());
    let select_changes = move |(snapshots, mut changes): (_, Vec<Change>)| {
        changes.retain(&is_deferred);
        (snapshots, changes)
    };
    read_reverting_changes(connection, prefix, from, Some(to)).map_ok(select_changes).boxed()
}

pub async fn delete_prefix(connection: &Connection, prefix: String, dry_run: bool) -> Result<()> {
    let request = v1::ScanRequest {
        tenant: connection.tenant.clone(),
        prefix: prefix.clone(),
        keys_only: true,
        limit: Some(MAX_PAGE_ROWS),
        ..Default::default()
    };
    let pages = read_scan_pages(&connection.client, request);
    let convert_page = |page: v1::ScanResponse| {
        let snapshots = Snapshots { read_txid: page.read_txid, as_of_txid: None };
        let delete_entry = |v1::Entry { key, txid, .. }| Change {
            mutation: v1::Mutation::delete(key),
            if_txid: Some(txid),
        };
        (snapshots, page.items.into_iter().map(delete_entry).collect())
    };
    apply_changes(connection, prefix, pages.map_ok(convert_page).boxed(), dry_run).await
}

async fn apply_changes(
    connection: &Connection,
    prefix: String,
    pages: ChangePages,
    dry_run: bool,
) -> Result<()> {
    let result = match dry_run {
        true => list_changes(connection, prefetch_items(pages)).await?,
        false => write_changes(connection, prefix, pages).await?,
    };
    let ChangeResult { snapshots, written, conflicts, .. } = &result;
    let WriteSummary { put_count, delete_count, .. } = written;
    let counts = match snapshots.as_of_txid {
        Some(txid) => {
            format!("{put_count} put(s) and {delete_count} delete(s) to restore txid {txid}")
        }
        None => format!("{delete_count} delete(s)"),
    };
    let text = match dry_run {
        true => format!("dry run: would write {counts}"),
        false => format!("wrote {counts} in {}", written.format_transactions()),
    };
    let lines = conflicts.iter().map(|key| format!("conflict\t{}\n", escape_field(key)));
    let printed = connection.print_result(&result, &(lines.collect::<String>() + &text));
    let Some(first_key) = conflicts.first() else { return printed };
    let (conflict_count, read_txid) = (conflicts.len(), snapshots.read_txid);
    let message = format!(
        "{conflict_count} key(s), such as {first_key:?}, were written after txid {read_txid} and \
         keep those writes; a new run, or an undo with --as-of {read_txid}, overwrites them"
    );
    Err(Error::new(ErrorCode::ConditionFailed, message).into())
}

async fn list_changes(connection: &Connection, mut pages: ChangePages) -> Result<ChangeResult> {
    let mut result = ChangeResult { dry_run: true, ..Default::default() };
    while let Some((snapshots, changes)) = pages.try_next().await? {
        let mutations: Vec<_> = changes.into_iter().map(|change| change.mutation).collect();
        result.snapshots = snapshots;
        result.written.count_mutations(&mutations);
        if connection.is_json {
            print_json_text(&json::encode_lines(&mutations))?;
        } else {
            let mut text = String::new();
            mutations.iter().for_each(|mutation| append_mutation(&mut text, mutation));
            print_bytes(text.as_bytes())?;
        }
    }
    Ok(result)
}

async fn write_changes(
    connection: &Connection,
    prefix: String,
    pages: ChangePages,
) -> Result<ChangeResult> {
    let fence = Fence::commit(connection, &prefix).await?;
    // The first page takes the snapshot, so it is requested only now.
    let mut pages = prefetch_items(pages);
    let (snapshots, mut changes) = pages.try_next().await?.unwrap_or_default();
    let read_txid = snapshots.read_txid;
    print_undo_point(connection, snapshots);
    while changes.is_empty()
        && let Some((_, next_changes)) = pages.try_next().await?
    {
        changes = next_changes;
    }
    // The check sends a write, which the tenant's `writes_per_s` can delay.
    if let Some(as_of_txid) = snapshots.as_of_txid.filter(|_| !changes.is_empty()) {
        check_restored_size(connection, &prefix, as_of_txid, read_txid).await?;
    }
    let progress = create_progress(None, "{msg}").with_message("0 keys");
    let mut writer = BulkWriter::new(connection, progress, None, read_txid);
    writer.set_fence(fence);
    writer.defers_batches = true;
    let mut deletions = DeletionTracker::new(connection, prefix.clone(), read_txid);
    let (mut conflicts, mut has_absent_keys) = (Vec::new(), false);
    let write_pages = async {
        let (mut ranges_by_pass, mut last_commit_count) = (Vec::new(), 0);
        loop {
            if changes.iter().any(|change| change.if_txid == Some(0)) {
                has_absent_keys = true;
                deletions.read_history().await?;
                let deleted = changes.extract_if(.., |change| deletions.is_deleted(change));
                conflicts.extend(deleted.map(|change| change.mutation.key));
            }
            for batch in split_batches(changes) {
                writer.write_batch(batch).await?;
            }
            if let Some((_, next_changes)) = pages.try_next().await? {
                changes = next_changes;
                continue;
            }
            writer.flush_batches().await?;
            let Some(DeferredBatches { ranges, error }) = writer.deferred_batches.take() else {
                break;
            };
            // The batches that the storage quota has refused may fit after the pass's other transactions. If the
            // restored state is within the quota, every pass has one.
            let commit_count = writer.committed_txids.len();
            if std::mem::replace(&mut last_commit_count, commit_count) == commit_count {
                return Err(error.into());
            }
            ranges_by_pass.push(ranges);
            pages = prefetch_items(read_deferred_changes(
                connection,
                &prefix,
                snapshots,
                ranges_by_pass.clone(),
            ));
            changes = Vec::new();
        }
        writer.defers_batches = false;
        let written = writer.flush_batches().await?;
        if !has_absent_keys {
            return Ok(written);
        }
        // A key may have been deleted between the last read of the history and its put.
        deletions.read_history().await?;
        let reversals = deletions.list_reversals(&writer.committed_txids);
        conflicts.extend(reversals.iter().map(|change| change.mutation.key.clone()));
        for batch in split_batches(reversals) {
            writer.write_batch(batch).await?;
        }
        writer.flush_batches().await
    };
    let written = write_pages.await.map_err(|error| match is_tenant_deleted(&error) {
        true => error,
        false => mark_incomplete(error).context(format!(
            "the change is incomplete; a new run continues it, and restore --as-of {read_txid} \
             undoes it"
        )),
    })?;
    conflicts.extend(writer.conflicting_keys);
    conflicts.sort_unstable();
    conflicts.dedup();
    Ok(ChangeResult { snapshots, written, conflicts, dry_run: false })
}

/// It precedes the first write, since a command that is killed prints nothing afterwards.
fn print_undo_point(connection: &Connection, snapshots: Snapshots) {
    if connection.is_json {
        return print_notice(&serde_json::json!({ "notice": snapshots }).to_string());
    }
    let target = snapshots.as_of_txid.map(|txid| format!("restoring --as-of {txid}; "));
    let (target, read_txid) = (target.unwrap_or_default(), snapshots.read_txid);
    print_notice(&format!(
        "{target}restore --as-of {read_txid} undoes this and every later write to the prefix"
    ));
}

/// Only the `history_expired` that a deletion causes has a `txid`.
fn is_tenant_deleted(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<Error>()
        .is_some_and(|error| error.get_code() == ErrorCode::HistoryExpired && error.txid.is_some())
}
