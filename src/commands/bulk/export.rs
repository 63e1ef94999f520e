//! `export`.
//!
//! An export reads one snapshot, or one txid range, in order. It resumes from a [`Position`], which
//! names the last row that was saved. That row is read again and compared, so that a file is never
//! continued from another store.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use logkv_protocol::{KeySelector, Txid, json, v1};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::export_file::ExportFile;
use super::snapshot::read_pages;
use super::{create_progress, prefetch_items, set_progress_style};
use crate::commands::connection::Connection;
use crate::commands::output::{encode_json_line, print_json_text};
use crate::commands::parameters::{Point, RangeArguments, SnapshotArguments};

pub const EXAMPLES: &str = "Examples:
  logkv export --output snapshot.jsonl
  logkv export --prefix config/ --as-of -24h | gzip > yesterday.jsonl.gz
  logkv export --history --output audit.jsonl

With --output, the file appears when it is complete, and an interrupted export resumes
when the same command is run again.";

#[derive(Args)]
pub struct ExportArguments {
    #[command(flatten)]
    selection: Selection,
    /// Write to this file [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Discard an interrupted export to --output instead of resuming it
    #[arg(long, requires = "output")]
    restart: bool,
}

/// What is exported.
#[derive(Args, Clone, PartialEq, Serialize, Deserialize)]
struct Selection {
    /// Only the keys that start with this text
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    #[command(flatten)]
    snapshot: SnapshotArguments,
    /// Export the transactions instead of a snapshot; --after and --through imply it
    #[arg(long, conflicts_with = "as_of")]
    history: bool,
    #[command(flatten)]
    range: RangeArguments,
}

/// The end of the rows that have been read.
#[derive(Clone, Serialize, Deserialize)]
struct Position {
    /// The snapshot, or the end of the range.
    end_txid: u64,
    last_row: LastRow,
    /// Of the last row's line.
    line_hash: u64,
}

#[derive(Clone, Serialize, Deserialize)]
enum LastRow {
    Key(String),
    Transaction(u64),
}

#[derive(Serialize, Deserialize)]
struct Checkpoint {
    tenant: String,
    selection: Selection,
    row_count: u64,
    position: Position,
}

/// One page or batch, as JSON Lines.
struct Chunk {
    lines: Vec<u8>,
    row_count: usize,
    end_txid: u64,
    /// In a history, the txid up to which it has been read.
    resume_txid: Option<u64>,
    last_row: Option<LastRow>,
}

impl Chunk {
    fn from_page(page: v1::ScanResponse) -> Self {
        Self {
            row_count: page.items.len(),
            end_txid: page.read_txid,
            resume_txid: None,
            last_row: page.items.last().map(|entry| LastRow::Key(entry.key.clone())),
            lines: json::encode_lines(json::Entry::iterate_rows(&page.items, false)),
        }
    }

    fn from_batch(batch: v1::ChangeBatch) -> Self {
        Self {
            row_count: batch.transactions.len(),
            end_txid: batch.through_txid.unwrap_or(batch.resume_txid),
            resume_txid: Some(batch.resume_txid),
            last_row: batch.transactions.last().map(|last| LastRow::Transaction(last.txid)),
            lines: json::encode_lines(&batch.transactions),
        }
    }

    fn get_position(&self) -> Option<Position> {
        let last_line = self.lines.trim_ascii_end().rsplit(|byte| *byte == b'\n').next()?;
        let (end_txid, line_hash) = (self.end_txid, xxh3_64(last_line));
        Some(Position { end_txid, last_row: self.last_row.clone()?, line_hash })
    }
}

type Chunks = BoxStream<'static, Result<Chunk>>;

fn read_snapshot(connection: &Connection, request: v1::ScanRequest) -> Chunks {
    let request = v1::ScanRequest { tenant: connection.tenant.clone(), ..request };
    prefetch_items(
        read_pages(&connection.client, request).map(|page| Ok(Chunk::from_page(page?))).boxed(),
    )
}

fn read_history(connection: &Connection, prefix: &str, range: RangeArguments) -> Chunks {
    let request = range.into_request(&connection.tenant, KeySelector::Prefix(prefix.to_owned()));
    prefetch_items(
        connection.client.history(request).map(|batch| Ok(Chunk::from_batch(batch?))).boxed(),
    )
}

fn create_range(after: u64, through: u64) -> RangeArguments {
    let [after, through] = [after, through].map(|txid| Some(Point::Txid(Txid(txid))));
    RangeArguments { after, through }
}

/// Reads the rows of `selection`, or those after `position`.
fn read_chunks(
    connection: &Connection,
    selection: Selection,
    position: Option<Position>,
) -> Chunks {
    let Selection { prefix, snapshot, history, range } = selection;
    let (as_of, start_after) = match position {
        None if history => return read_history(connection, &prefix, range),
        None => (snapshot.into_point(), String::new()),
        Some(Position { end_txid, last_row: LastRow::Transaction(txid), .. }) => {
            return read_history(connection, &prefix, create_range(txid, end_txid));
        }
        Some(Position { end_txid, last_row: LastRow::Key(key), .. }) => {
            (Some(Txid(end_txid).into()), key)
        }
    };
    let request = v1::ScanRequest { prefix, as_of, start_after, ..Default::default() };
    read_snapshot(connection, request)
}

/// Checks that `checkpoint` is of the same command and the same store.
async fn verify_checkpoint(
    connection: &Connection,
    selection: &Selection,
    checkpoint: &Checkpoint,
) -> Result<()> {
    let is_same = checkpoint.tenant == connection.tenant && checkpoint.selection == *selection;
    ensure!(is_same, "it had another tenant, prefix or point");
    let Position { end_txid, last_row, line_hash } = checkpoint.position.clone();
    let chunks = match last_row {
        LastRow::Transaction(txid) => {
            read_history(connection, &selection.prefix, create_range(txid - 1, txid))
        }
        LastRow::Key(key) => {
            let (tenant, as_of) = (connection.tenant.clone(), Some(Txid(end_txid).into()));
            let request = v1::GetRequest { tenant, key: key.clone(), as_of };
            let v1::GetResponse { value, txid, read_txid } = connection.client.get(request).await?;
            let items = value.map(|value| v1::Entry { key, value, txid }).into_iter().collect();
            let page = v1::ScanResponse { read_txid, items, ..Default::default() };
            stream::iter([Ok(Chunk::from_page(page))]).boxed()
        }
    };
    let chunks: Vec<Chunk> = chunks.try_collect().await?;
    let mut positions = chunks.iter().filter_map(Chunk::get_position);
    ensure!(positions.any(|position| position.line_hash == line_hash), "it was of another store");
    Ok(())
}

#[derive(Default, Serialize)]
struct ExportResult {
    /// Keys or transactions, including `resumed_count`.
    row_count: u64,
    /// The rows that an earlier run saved.
    resumed_count: u64,
    /// The snapshot, or the end of the range.
    txid: u64,
}

pub async fn export_rows(connection: &Connection, arguments: ExportArguments) -> Result<()> {
    let ExportArguments { mut selection, output, restart } = arguments;
    selection.history |= selection.range.after.is_some() || selection.range.through.is_some();
    if selection.history && selection.snapshot.as_of.is_some() {
        let message = "--as-of selects a snapshot, and --after and --through a history; give one";
        return Err(logkv_protocol::Error::invalid_argument(message).into());
    }
    let summary_format = match selection.history {
        true => "transaction(s) through txid",
        false => "key(s) as of txid",
    };
    let format_result = |result: &ExportResult| {
        format!("exported {} {summary_format} {}", result.row_count, result.txid)
    };
    let Some(path) = output.filter(|path| path.as_os_str() != "-") else {
        let progress = ExportProgress::new(!std::io::stdout().is_terminal());
        let result =
            copy_rows(connection, selection, None, progress, |lines, _| print_json_text(lines));
        connection.print_notice(&format_result(&result.await?));
        return Ok(());
    };
    let (mut file, checkpoint) = ExportFile::open::<Checkpoint>(&path, restart)?;
    if let Some(checkpoint) = &checkpoint {
        verify_checkpoint(connection, &selection, checkpoint).await.with_context(|| {
            format!("cannot resume the export to {} (--restart discards it)", path.display())
        })?;
        connection.print_notice(&format!("resuming after {} row(s)", checkpoint.row_count));
    }
    let write_lines = |lines: &[u8], checkpoint| file.append_lines(lines, checkpoint);
    let progress = ExportProgress::new(true);
    let result = copy_rows(connection, selection, checkpoint, progress, write_lines).await?;
    file.publish_file()?;
    connection.print_result(&result, &format_result(&result))
}

/// Passes each chunk after `start` to `write_lines`, with the checkpoint at its end.
async fn copy_rows(
    connection: &Connection,
    selection: Selection,
    start: Option<Checkpoint>,
    mut progress: ExportProgress,
    mut write_lines: impl FnMut(&[u8], Option<Checkpoint>) -> Result<()>,
) -> Result<ExportResult> {
    let resumed_count = start.as_ref().map_or(0, |start| start.row_count);
    let mut result = ExportResult { row_count: resumed_count, resumed_count, txid: 0 };
    let mut chunks = read_chunks(connection, selection.clone(), start.map(|start| start.position));
    while let Some(chunk) = chunks.try_next().await? {
        (result.row_count, result.txid) =
            (result.row_count + chunk.row_count as u64, chunk.end_txid);
        let checkpoint = chunk.get_position().map(|position| Checkpoint {
            tenant: connection.tenant.clone(),
            selection: selection.clone(),
            row_count: result.row_count,
            position,
        });
        write_lines(&chunk.lines, checkpoint)?;
        progress.count_chunk(&chunk, result.row_count);
    }
    if selection.history {
        write_lines(&encode_json_line(&json::HistoryEnd { through_txid: result.txid })?, None)?;
    }
    Ok(result)
}

/// A history has a bar over its txid range. The size of a snapshot is not known in advance.
struct ExportProgress {
    bar: ProgressBar,
    start_txid: Option<u64>,
    size_bytes: u64,
}

impl ExportProgress {
    /// `is_visible` is false when the rows themselves go to the terminal.
    fn new(is_visible: bool) -> Self {
        let bar = if is_visible { create_progress(None, "{msg}") } else { ProgressBar::hidden() };
        bar.set_message("0 rows");
        Self { bar, start_txid: None, size_bytes: 0 }
    }

    fn count_chunk(&mut self, chunk: &Chunk, row_count: u64) {
        if let Some(resume_txid) = chunk.resume_txid {
            let start_txid = *self.start_txid.get_or_insert_with(|| {
                self.bar.set_length(chunk.end_txid.saturating_sub(resume_txid));
                set_progress_style(&self.bar, "{msg}");
                resume_txid
            });
            self.bar.set_position(resume_txid - start_txid);
        }
        self.size_bytes += chunk.lines.len() as u64;
        let (row_count, size) = (HumanCount(row_count), HumanBytes(self.size_bytes));
        self.bar.set_message(format!("{row_count} rows, {size}"));
    }
}
