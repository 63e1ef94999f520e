//! `import`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use indicatif::ProgressBar;
use logkv_protocol::{Error, v1};
use serde::Serialize;

use super::batch::{Batch, plan_batches};
use super::create_progress;
use super::journal::{Journal, STATE_DIRECTORY_VARIABLE, find_state_directory};
use super::row_format::FormatArguments;
use super::rows::RowReader;
use super::writer::{BulkWriter, WriteSummary, mark_incomplete};
use crate::commands::connection::Connection;
use crate::commands::input::Input;
use crate::commands::output::print_notice;

pub const EXAMPLES: &str = r#"Examples:
  logkv import snapshot.jsonl
  logkv import snapshot.jsonl --dry-run
  echo '{"key": "config/color", "value": "blue"}' | logkv import
  logkv export --tenant acme | logkv import --tenant acme-copy
  consul kv export | logkv import --format consul
  etcdctl get --prefix / -w json | logkv import --format etcd

Each line is an object with "key", and "value" or "value_base64". The last line for a key wins.
If the import is interrupted or stops at an invalid line, run it again: it resumes."#;

#[derive(Args)]
pub struct ImportArguments {
    /// JSON Lines, a JSON array or an etcd response [default: standard input]
    file: Option<PathBuf>,
    #[command(flatten)]
    format: FormatArguments,
    /// Accept an export whose rows were removed, added or changed, or one of release 0.1
    #[arg(long)]
    allow_edited: bool,
    /// Accept an input without rows, which is also what a failed export leaves
    #[arg(long)]
    allow_empty: bool,
    /// Check every line and write nothing
    #[arg(long)]
    dry_run: bool,
    /// Write every line of a repeated key into its history, which takes one commit per repetition
    #[arg(long)]
    keep_versions: bool,
    /// Write every line again instead of resuming an interrupted import
    #[arg(long)]
    restart: bool,
    /// Where progress is recorded [default: $XDG_STATE_HOME/logkv or ~/.local/state/logkv]
    #[arg(long, env = STATE_DIRECTORY_VARIABLE, value_name = "DIR")]
    state_dir: Option<PathBuf>,
}

#[derive(Default, Serialize)]
struct ImportResult {
    /// The lines that are not blank.
    row_count: u64,
    /// Includes what earlier runs committed.
    #[serde(flatten)]
    written: WriteSummary,
    /// The puts that earlier runs committed.
    resumed_count: u64,
    dry_run: bool,
    /// The fields with unknown names.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    ignored_fields: BTreeSet<String>,
}

pub async fn import_rows(connection: &Connection, arguments: ImportArguments) -> Result<()> {
    let mut input = Input::open(arguments.file.as_deref(), "FILE")?;
    let progress = create_progress(input.size_bytes, "{msg}, {bytes}, {bytes_per_sec}");
    progress.set_message("0 keys");
    input.reader = Box::new(progress.wrap_read(input.reader));
    let is_regular_file = input.size_bytes.is_some();
    let mut reader = RowReader::open(input, &arguments.format, !arguments.allow_edited)?;
    let chunk = read_first_chunk(&arguments, &mut reader, is_regular_file);
    let chunk = chunk.context("nothing was imported")?;
    let result = match arguments.dry_run {
        true => reader.check_rows().map(|()| ImportResult { dry_run: true, ..Default::default() }),
        false => write_rows(connection, &arguments, chunk, &mut reader, &progress).await,
    };
    progress.finish_and_clear();
    let result = ImportResult {
        row_count: reader.row_count,
        ignored_fields: reader.unused_names,
        ..result?
    };
    if !result.ignored_fields.is_empty() {
        connection.print_notice(&format!("fields that are ignored: {:?}", result.ignored_fields));
    }
    connection.print_result(&result, &format_result(&result))
}

/// An export's digest is at its end. A file can be read twice, so it is verified before any write.
fn read_first_chunk(
    arguments: &ImportArguments,
    reader: &mut RowReader,
    is_regular_file: bool,
) -> Result<Vec<v1::Mutation>> {
    let chunk = reader.read_chunk()?;
    if chunk.is_empty() && reader.objects.has_lines() && !arguments.allow_empty {
        let message = "the input has no rows, as after a failed export; --allow-empty accepts that";
        return Err(Error::invalid_argument(message).into());
    }
    if is_regular_file && !arguments.dry_run && reader.has_read_export() {
        let input = Input::open(arguments.file.as_deref(), "FILE")?;
        RowReader::open(input, &arguments.format, true)?.check_rows()?;
    }
    Ok(chunk)
}

/// Writes `chunk`, and then the remaining rows of `reader`.
async fn write_rows(
    connection: &Connection,
    arguments: &ImportArguments,
    chunk: Vec<v1::Mutation>,
    reader: &mut RowReader<'_>,
    progress: &ProgressBar,
) -> Result<ImportResult> {
    let mut batches = plan_batches(chunk, arguments.keep_versions);
    let Some(first_batch) = batches.first() else { return Ok(ImportResult::default()) };
    // This read also sets the clock from which the client creates request IDs.
    let (tenant, key) = (connection.tenant.clone(), first_batch.mutations[0].key.clone());
    let start_txid =
        connection.client.get(v1::GetRequest { tenant, key, as_of: None }).await?.read_txid;
    let mut journal =
        start_journal(connection, arguments, first_batch, start_txid, progress).await?;
    let mut writer = BulkWriter::new(connection, progress.clone(), journal.as_mut(), start_txid);
    let explain_failure = |error| mark_incomplete(error).context("the import is incomplete");
    while !batches.is_empty() {
        for batch in batches {
            writer.write_batch(batch).await.map_err(explain_failure)?;
        }
        let (position, unit) = (reader.objects.position, reader.objects.get_position_unit());
        batches = match reader.read_chunk() {
            Ok(chunk) => plan_batches(chunk, arguments.keep_versions),
            Err(error) => {
                writer.flush_batches().await.map_err(explain_failure)?;
                return Err(error.context(format!(
                    "only the first {position} {unit}s were imported; a new run resumes there"
                )));
            }
        };
    }
    let written = writer.flush_batches().await.map_err(explain_failure)?;
    if let Some(journal) = &journal {
        journal.finish_run()?;
    }
    let resumed_count = journal.map_or(0, |journal| journal.skipped_key_count);
    Ok(ImportResult { written, resumed_count, ..Default::default() })
}

/// Returns `None` if no journal can be kept, in which case a new run writes every line again.
async fn start_journal(
    connection: &Connection,
    arguments: &ImportArguments,
    first_batch: &Batch,
    latest_txid: u64,
    progress: &ProgressBar,
) -> Result<Option<Journal>> {
    let journal = find_state_directory(arguments.state_dir.clone())
        .and_then(|directory| Journal::open(&directory, connection, first_batch));
    let mut journal = match journal {
        Ok(journal) => journal,
        Err(error) => {
            let warning = format!("warning: this import cannot be resumed: {error:#}");
            progress.suspend(|| print_notice(&warning));
            return Ok(None);
        }
    };
    if arguments.restart {
        journal.clear_records()?;
    }
    if journal.start_run(connection, latest_txid).await? {
        progress.suspend(|| connection.print_notice("resuming an interrupted import"));
    }
    Ok(Some(journal))
}

fn format_result(result: &ImportResult) -> String {
    let ImportResult { row_count, written, resumed_count, dry_run, .. } = result;
    if *dry_run {
        return format!("dry run: {row_count} rows are valid");
    }
    let mut text = format!("imported {row_count} rows");
    if *resumed_count > 0 {
        text += &format!(" ({resumed_count} by an earlier run)");
    }
    if *row_count > written.put_count {
        text += &format!(" ({} superseded by later rows)", row_count - written.put_count);
    }
    format!("{text} in {}", written.format_transactions())
}
