//! `export`.
//!
//! An export reads one snapshot, or one txid range, in order. It resumes from a [`Position`], which
//! names the last row that was saved. The store's identity and that row are compared, so that a file is
//! never continued from another store or another copy.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use logkv_protocol::{KeySelector, StorePosition, Txid, json, v1};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::export_file::ExportFile;
use super::manifest::{ExportRange, ExportStart, ManifestEncoder};
use super::snapshot::read_pages;
use super::{create_progress, prefetch_items};
use crate::commands::connection::Connection;
use crate::commands::output::print_json_text;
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
pub struct Selection {
    /// Only the keys that start with this text
    #[arg(long, default_value = "", hide_default_value = true)]
    pub prefix: String,
    #[command(flatten)]
    pub snapshot: SnapshotArguments,
    /// Export the transactions instead of a snapshot; --after and --through imply it
    #[arg(long, conflicts_with = "as_of")]
    pub history: bool,
    #[command(flatten)]
    pub range: RangeArguments,
}

/// The end of the rows that have been read.
#[derive(Clone, Serialize, Deserialize)]
pub struct Position {
    /// The snapshot, or the end of the range.
    end_txid: u64,
    last_row: RowId,
    /// Of the last row's line.
    line_hash: u64,
    /// Of a history up to that row or beyond, but not up to another row.
    #[serde(default)]
    digest: Option<Box<v1::Digest>>,
}

/// What the rows of a snapshot, or of a history, are ordered by.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RowId {
    Key(String),
    Txid(u64),
}

#[derive(Serialize, Deserialize)]
struct Checkpoint {
    store_position: Option<StorePosition>,
    start: ExportStart,
    selection: Selection,
    encoder: ManifestEncoder,
    position: Position,
}

/// One page or batch, as JSON Lines.
pub struct Chunk {
    pub lines: Vec<u8>,
    row_count: usize,
    /// The snapshot, or the history that remains. A history's first chunk has no rows.
    pub range: ExportRange,
    last_row: Option<RowId>,
    /// Of a history up to the end of this chunk.
    digest: Option<Box<v1::Digest>>,
}

impl Chunk {
    fn from_page(page: v1::ScanResponse) -> Self {
        Self {
            row_count: page.items.len(),
            range: ExportRange::Snapshot { as_of_txid: page.read_txid },
            last_row: page.items.last().map(|entry| RowId::Key(entry.key.clone())),
            lines: json::encode_lines(json::Entry::iterate_rows(&page.items, false)),
            digest: None,
        }
    }

    fn from_batch(batch: v1::ChangeBatch) -> Self {
        Self {
            row_count: batch.transactions.len(),
            range: ExportRange::History {
                after_txid: batch.resume_txid,
                through_txid: batch.through_txid.unwrap_or(batch.resume_txid),
            },
            last_row: batch.transactions.last().map(|last| RowId::Txid(last.txid)),
            lines: json::encode_lines(&batch.transactions),
            digest: batch.digest,
        }
    }

    fn get_position(&self) -> Option<Position> {
        let last_line = self.lines.trim_ascii_end().rsplit(|byte| *byte == b'\n').next()?;
        let (end_txid, line_hash) = (self.range.get_end_txid(), xxh3_64(last_line));
        Some(Position {
            end_txid,
            last_row: self.last_row.clone()?,
            line_hash,
            digest: self.digest.clone(),
        })
    }
}

pub type Chunks = BoxStream<'static, Result<Chunk>>;

fn read_snapshot(connection: &Connection, request: v1::ScanRequest) -> Chunks {
    let request = v1::ScanRequest { tenant: connection.tenant.clone(), with_ttl: true, ..request };
    prefetch_items(
        read_pages(&connection.client, request).map(|page| Ok(Chunk::from_page(page?))).boxed(),
    )
}

fn read_history(
    connection: &Connection,
    prefix: &str,
    range: RangeArguments,
    digest: Option<v1::DigestOptions>,
) -> Chunks {
    let request = range.into_request(&connection.tenant, KeySelector::Prefix(prefix.to_owned()));
    let request = v1::HistoryRequest { digest, ..request };
    prefetch_items(
        connection.client.history(request).map(|batch| Ok(Chunk::from_batch(batch?))).boxed(),
    )
}

fn create_range(after: u64, through: u64) -> RangeArguments {
    let [after, through] = [after, through].map(|txid| Some(Point::Txid(Txid(txid))));
    RangeArguments { after, through }
}

/// Reads the rows of `selection`, or those after `position`.
pub fn read_chunks(
    connection: &Connection,
    selection: Selection,
    position: Option<Position>,
) -> Chunks {
    let Selection { prefix, snapshot, history, range } = selection;
    let (as_of, start_after) = match position {
        None if history => {
            return read_history(connection, &prefix, range, Some(Default::default()));
        }
        None => (snapshot.into_point(), String::new()),
        Some(Position { end_txid, last_row: RowId::Txid(txid), digest, .. }) => {
            let range =
                create_range(digest.as_ref().map_or(txid, |each| each.through_txid), end_txid);
            let options = digest
                .map(|digest| v1::DigestOptions { previous: Some(digest), ..Default::default() });
            return read_history(connection, &prefix, range, options);
        }
        Some(Position { end_txid, last_row: RowId::Key(key), .. }) => {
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
    let is_same =
        checkpoint.start.tenant == connection.tenant && checkpoint.selection == *selection;
    ensure!(is_same, "it had another tenant, prefix or point");
    let store_position = checkpoint.store_position.context("it was of an earlier release")?;
    ensure!(connection.client.has_position(store_position).await?, "it was of another store");
    let Position { end_txid, last_row, line_hash, .. } = checkpoint.position.clone();
    let chunks = match last_row {
        RowId::Txid(txid) => {
            read_history(connection, &selection.prefix, create_range(txid - 1, txid), None)
        }
        RowId::Key(key) => {
            let (tenant, as_of) = (connection.tenant.clone(), Some(Txid(end_txid).into()));
            let (prefix, limit, with_ttl) = (key, Some(1), true);
            let request =
                v1::ScanRequest { tenant, prefix, as_of, limit, with_ttl, ..Default::default() };
            let page = connection.client.scan(request).await?;
            stream::iter([Ok(Chunk::from_page(page))]).boxed()
        }
    };
    let chunks: Vec<Chunk> = chunks.try_collect().await?;
    let mut positions = chunks.iter().filter_map(Chunk::get_position);
    let has_same_row = positions.any(|position| position.line_hash == line_hash);
    ensure!(has_same_row, "it was of another store");
    Ok(())
}

#[derive(Serialize)]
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
        if restart {
            let message = "--restart has no effect on standard output; expected --output FILE";
            return Err(logkv_protocol::Error::invalid_argument(message).into());
        }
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
        connection.print_notice(&format!(
            "resuming after {} row(s)",
            checkpoint.encoder.digest.row_count
        ));
    }
    let write_lines = |lines: &[u8], checkpoint| file.append_lines(lines, checkpoint);
    let progress = ExportProgress::new(true);
    let result = copy_rows(connection, selection, checkpoint, progress, write_lines).await?;
    file.publish_file()?;
    connection.print_result(&result, &format_result(&result))
}

/// Passes each chunk after `checkpoint` to `write_lines`, with the checkpoint at its end.
async fn copy_rows(
    connection: &Connection,
    selection: Selection,
    checkpoint: Option<Checkpoint>,
    mut progress: ExportProgress,
    mut write_lines: impl FnMut(&[u8], Option<Checkpoint>) -> Result<()>,
) -> Result<ExportResult> {
    let (mut start, mut encoder, position) = match checkpoint {
        Some(Checkpoint { start, encoder, position, .. }) => (Some(start), encoder, Some(position)),
        None => Default::default(),
    };
    let (resumed_count, mut signed_digest) = (encoder.digest.row_count, None);
    let mut chunks = read_chunks(connection, selection.clone(), position);
    while let Some(chunk) = chunks.try_next().await? {
        let start = start.get_or_insert_with(|| ExportStart {
            tenant: connection.tenant.clone(),
            prefix: selection.prefix.clone(),
            range: chunk.range,
        });
        let text = encoder.encode_rows(start, &chunk.lines, chunk.row_count)?;
        let checkpoint = chunk.get_position().map(|position| Checkpoint {
            store_position: Some(connection.client.get_position()),
            start: start.clone(),
            selection: selection.clone(),
            encoder,
            position,
        });
        write_lines(&text, checkpoint)?;
        progress.count_chunk(&chunk, encoder.digest.row_count);
        signed_digest = chunk.digest.map(|digest| *digest);
    }
    let start = start.context("the cluster sent no page")?;
    write_lines(&encoder.encode_end(&start, signed_digest)?, None)?;
    let (row_count, txid) = (encoder.digest.row_count, start.range.get_end_txid());
    Ok(ExportResult { row_count, resumed_count, txid })
}

/// The size of an export is not known in advance, not even from a range of txids, which has gaps.
struct ExportProgress {
    bar: ProgressBar,
    size_bytes: u64,
}

impl ExportProgress {
    /// `is_visible` is false when the rows themselves go to the terminal.
    fn new(is_visible: bool) -> Self {
        let bar = if is_visible { create_progress(None, "{msg}") } else { ProgressBar::hidden() };
        bar.set_message("0 rows");
        Self { bar, size_bytes: 0 }
    }

    fn count_chunk(&mut self, chunk: &Chunk, row_count: u64) {
        self.size_bytes += chunk.lines.len() as u64;
        let (row_count, size) = (HumanCount(row_count), HumanBytes(self.size_bytes));
        self.bar.set_message(format!("{row_count} rows, {size}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_of_a_history_does_not_count_skipped_txids() {
        let (mut progress, gap_end_txid) = (ExportProgress::new(false), 63_000_000_000_000);
        // These are the first 2 of a million transactions.
        for (row_count, after_txid) in [(0, 0), (1, 1), (2, gap_end_txid + 1)] {
            let range = ExportRange::History { after_txid, through_txid: gap_end_txid + 999_999 };
            let chunk =
                Chunk { lines: Vec::new(), row_count: 1, range, last_row: None, digest: None };
            progress.count_chunk(&chunk, row_count);
        }
        progress.bar.update(|state| assert!(state.fraction() < 0.01, "{}", state.fraction()));
        assert_eq!(progress.bar.message(), "2 rows, 0 B");
    }
}
