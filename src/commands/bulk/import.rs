//! `import`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use indicatif::ProgressBar;
use logkv_protocol::v1;
use serde::Serialize;

use super::batch::{Batch, plan_batches};
use super::create_progress;
use super::journal::Journal;
use super::rows::RowReader;
use super::writer::{BulkWriter, WriteSummary};
use crate::commands::connection::Connection;
use crate::commands::input::Input;
use crate::commands::output::print_notice;

pub const EXAMPLES: &str = r#"Examples:
  logkv import snapshot.jsonl
  logkv import snapshot.jsonl --dry-run
  echo '{"key": "config/color", "value": "blue"}' | logkv import
  logkv export --tenant acme | logkv import --tenant acme-copy

Each line is an object with "key", and "value" or "value_base64". The last line for a key wins.
If the import is interrupted or stops at an invalid line, run it again: it resumes."#;

#[derive(Args)]
pub struct ImportArguments {
    /// A JSON Lines file [default: standard input]
    file: Option<PathBuf>,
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
    #[arg(long, env = "LOGKV_STATE_DIR", value_name = "DIR")]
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
}

pub async fn import_rows(connection: &Connection, arguments: ImportArguments) -> Result<()> {
    let mut input = Input::open(arguments.file.as_deref(), "FILE")?;
    let progress = create_progress(input.size_bytes, "{msg}, {bytes}, {bytes_per_sec}");
    progress.set_message("0 keys");
    input.reader = Box::new(progress.wrap_read(input.reader));
    let mut reader = RowReader::new(input);
    let result = match arguments.dry_run {
        true => check_rows(&mut reader),
        false => write_rows(connection, &arguments, &mut reader, &progress).await,
    };
    progress.finish_and_clear();
    let result = ImportResult { row_count: reader.row_count, ..result? };
    connection.print_result(&result, &format_result(&result))
}

fn check_rows(reader: &mut RowReader) -> Result<ImportResult> {
    while !reader.read_chunk()?.is_empty() {}
    Ok(ImportResult { dry_run: true, ..Default::default() })
}

async fn write_rows(
    connection: &Connection,
    arguments: &ImportArguments,
    reader: &mut RowReader,
    progress: &ProgressBar,
) -> Result<ImportResult> {
    let chunk = reader.read_chunk().context("nothing was imported")?;
    let mut batches = plan_batches(chunk, arguments.keep_versions);
    let Some(first_batch) = batches.first() else { return Ok(ImportResult::default()) };
    let mut journal = start_journal(connection, arguments, first_batch, progress).await?;
    let mut writer = BulkWriter::new(connection, progress.clone(), journal.as_mut());
    while !batches.is_empty() {
        for batch in batches {
            writer.write_batch(batch).await.context("the import is incomplete")?;
        }
        let line_count = reader.line_count;
        batches = match reader.read_chunk() {
            Ok(chunk) => plan_batches(chunk, arguments.keep_versions),
            Err(error) => {
                writer.flush_batches().await.context("the import is incomplete")?;
                return Err(error.context(format!(
                    "only the first {line_count} lines were imported; a new run resumes there"
                )));
            }
        };
    }
    let written = writer.flush_batches().await.context("the import is incomplete")?;
    journal.as_mut().map(Journal::finish_run).transpose()?;
    let resumed_count = journal.map_or(0, |journal| journal.skipped_key_count);
    Ok(ImportResult { written, resumed_count, ..Default::default() })
}

/// Returns `None` if no journal can be kept, in which case a new run writes every line again.
async fn start_journal(
    connection: &Connection,
    arguments: &ImportArguments,
    first_batch: &Batch,
    progress: &ProgressBar,
) -> Result<Option<Journal>> {
    // This read also sets the clock from which the client creates request IDs.
    let (tenant, key) = (connection.tenant.clone(), first_batch.mutations[0].key.clone());
    let latest = connection.client.get(v1::GetRequest { tenant, key, as_of: None }).await?;
    let journal = find_state_directory(arguments)
        .and_then(|directory| Journal::open(&directory, &connection.tenant, first_batch));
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
    if journal.has_attempts() {
        progress.suspend(|| connection.print_notice("resuming an interrupted import"));
    }
    journal.start_run(connection, latest.read_txid).await?;
    Ok(Some(journal))
}

fn find_state_directory(arguments: &ImportArguments) -> Result<PathBuf> {
    let user_directory = || Some(dirs::state_dir().or_else(dirs::data_local_dir)?.join("logkv"));
    arguments.state_dir.clone().or_else(user_directory).context("--state-dir is not set")
}

fn format_result(result: &ImportResult) -> String {
    let ImportResult { row_count, written, resumed_count, dry_run } = result;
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
