//! `audit`: exports the file's range again, and compares the two sequences of rows.

use std::cmp::Ordering;
use std::path::PathBuf;

use anyhow::{Result, anyhow};
use clap::Args;
use futures::TryStreamExt;
use itertools::Itertools;
use logkv_protocol::digest::PublicKey;
use logkv_protocol::limits::MAX_TRANSACTION_BYTES;
use logkv_protocol::{Error, ErrorCode, Txid};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use super::create_progress;
use super::export::{Chunks, RowId, Selection, read_chunks};
use super::manifest::{END_FIELD, ExportEnd, ExportRange, ExportStart, RowDigest, START_FIELD};
use super::objects::ObjectReader;
use super::unique_fields::UniqueFields;
use crate::commands::connection::Connection;
use crate::commands::input::Input;
use crate::commands::parameters::{Point, RangeArguments, SnapshotArguments};

pub const EXAMPLES: &str = "Examples:
  logkv export --history --output history.jsonl
  logkv audit history.jsonl
  logkv audit history.jsonl --public-key KEY

It exits with 1, and names the first row that is missing, added or changed, if there is one.
With --public-key it needs no store, and exits with 1 unless the key has signed the file's rows.";

#[derive(Args)]
pub struct AuditArguments {
    /// An export of a history or of a snapshot [default: standard input]
    pub(super) file: Option<PathBuf>,
    /// Expect the keys that start with this text [default: the export's prefix, or all keys]
    #[arg(long)]
    pub(super) prefix: Option<String>,
    /// Compare the transactions after this txid or time, and skip the file's earlier ones
    /// [default: the export's start, or the oldest retained]
    #[arg(long, value_name = "POINT", allow_hyphen_values = true)]
    after: Option<Point>,
    /// Check a history's signed digest with this key instead of asking the store; separate several with commas
    #[arg(long, value_name = "KEY", value_delimiter = ',', conflicts_with = "after")]
    #[arg(value_parser = |text: &str| PublicKey::parse(text).map_err(|error| error.message.clone()))]
    pub public_key: Vec<PublicKey>,
    /// Use this output of `logkv digest --json` instead of the export's own digest
    #[arg(long, value_name = "FILE", requires = "public_key")]
    pub(super) digest: Option<PathBuf>,
}

pub(super) type Fields = Map<String, Value>;

fn parse_row_id(fields: &Fields) -> Result<RowId, Error> {
    match (fields.get("key").and_then(Value::as_str), fields.get("txid").and_then(Value::as_u64)) {
        (Some(key), _) => Ok(RowId::Key(key.to_owned())),
        (None, Some(txid)) => Ok(RowId::Txid(txid)),
        (None, None) => Err(Error::invalid_argument("expected a string key or an integer txid")),
    }
}

/// The file, with one row of lookahead.
pub(super) struct AuditedFile {
    pub objects: ObjectReader,
    /// `None` after the last row.
    pub row: Option<(RowId, Fields)>,
    pub start: Option<ExportStart>,
    pub end: Option<ExportEnd>,
    /// From the last line of a history.
    pub through_txid: Option<u64>,
}

impl AuditedFile {
    pub fn open(input: Input) -> Result<Self> {
        let objects = ObjectReader::open(input, MAX_TRANSACTION_BYTES)?;
        let mut file = Self { objects, row: None, start: None, end: None, through_txid: None };
        if let Some(UniqueFields(mut fields)) = file.objects.read_object()? {
            file.start = file.take_field(&mut fields, START_FIELD)?;
            file.accept_line(fields)?;
        }
        Ok(file)
    }

    pub fn advance_row(&mut self) -> Result<()> {
        self.row = None;
        self.objects.read_object()?.map_or(Ok(()), |UniqueFields(fields)| self.accept_line(fields))
    }

    fn accept_line(&mut self, mut fields: Fields) -> Result<()> {
        if self.end.is_some() || self.through_txid.is_some() {
            return Err(self.create_error("a line follows the end of the export"));
        }
        self.end = self.take_field(&mut fields, END_FIELD)?;
        if fields.len() == 1 {
            self.through_txid = self.take_field(&mut fields, "through_txid")?;
        }
        if self.through_txid.is_some() {
            return self.advance_row();
        }
        let row_id = parse_row_id(&fields).map_err(|error| self.objects.locate_error(error))?;
        self.row = Some((row_id, fields));
        Ok(())
    }

    fn take_field<T: DeserializeOwned>(
        &self,
        fields: &mut Fields,
        name: &str,
    ) -> Result<Option<T>> {
        let result = fields.remove(name).map(serde_json::from_value).transpose();
        result.map_err(|error| self.create_error(&format!("field {name:?} is invalid: {error}")))
    }

    pub fn create_error(&self, message: &str) -> anyhow::Error {
        self.objects.locate_error(Error::invalid_argument(message)).into()
    }

    /// Returns what the file should hold. Without an `export` field, that is a history, or if the file is
    /// empty and the caller has named the keys, their latest snapshot.
    fn create_selection(
        &self,
        prefix: Option<String>,
        after: Option<Point>,
        has_explicit_tenant: bool,
    ) -> Result<Selection> {
        let create_point = |txid| Some(Point::Txid(Txid(txid)));
        let is_history =
            self.through_txid.is_some() || matches!(self.row, Some((RowId::Txid(_), _)));
        let (as_of, after, through) = match self.start.as_ref().map(|start| start.range) {
            Some(ExportRange::History { after_txid, through_txid }) => {
                (None, after.or(create_point(after_txid)), create_point(through_txid))
            }
            Some(ExportRange::Snapshot { .. }) if after.is_some() => {
                return Err(self.create_error("--after has no effect on a snapshot"));
            }
            Some(ExportRange::Snapshot { as_of_txid }) => (create_point(as_of_txid), None, None),
            None if is_history => (None, after, None),
            None if self.row.is_none()
                && after.is_none()
                && (has_explicit_tenant || prefix.is_some()) =>
            {
                (None, None, None)
            }
            None => {
                let message = format!(
                    "expected a transaction, or a key with {START_FIELD:?}; the export of an empty \
                     snapshot needs --tenant or --prefix"
                );
                return Err(self.create_error(&message));
            }
        };
        let prefix = prefix.or_else(|| Some(self.start.as_ref()?.prefix.clone()));
        let history = as_of.is_none() && (is_history || self.start.is_some());
        let range = RangeArguments { after, through };
        let snapshot = SnapshotArguments { as_of };
        Ok(Selection { prefix: prefix.unwrap_or_default(), snapshot, history, range })
    }

    /// Compares the current row with `stored`, the store's next row or `None` after its last.
    fn find_mismatch(&self, stored: Option<&(RowId, Fields)>) -> Option<Mismatch> {
        let create_mismatch = |kind, row_id: &RowId, fields| {
            Some(Mismatch { kind, row_id: row_id.clone(), line: self.objects.position, fields })
        };
        let ((row_id, actual), (stored_id, expected)) = match (&self.row, stored) {
            (None, None) => return None,
            (None, Some((row_id, _))) => return create_mismatch(Kind::Missing, row_id, Vec::new()),
            (Some((row_id, _)), None) => return create_mismatch(Kind::Added, row_id, Vec::new()),
            (Some(row), Some(stored)) => (row, stored),
        };
        match row_id.cmp(stored_id) {
            Ordering::Less => create_mismatch(Kind::Added, row_id, Vec::new()),
            Ordering::Greater => create_mismatch(Kind::Missing, stored_id, Vec::new()),
            Ordering::Equal if actual == expected => None,
            Ordering::Equal => {
                let names = expected.keys().chain(actual.keys()).unique();
                let names = names.filter(|name| actual.get(*name) != expected.get(*name));
                create_mismatch(Kind::Changed, row_id, names.cloned().collect())
            }
        }
    }

    /// Checks the last line of a file whose rows equal the store's.
    fn verify_end(&self, range: ExportRange, digest: Option<RowDigest>) -> Result<()> {
        if let ExportRange::History { through_txid, .. } = range
            && self.through_txid != Some(through_txid)
        {
            return Err(self.create_error(&format!("expected through_txid {through_txid} last")));
        }
        match (&self.end, digest) {
            (None, _) if self.start.is_some() => {
                Err(self.create_error(&format!("the last line has no {END_FIELD:?}")))
            }
            (Some(end), Some(digest)) => Ok(digest.verify_end(end)?),
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Missing,
    Added,
    Changed,
}

#[derive(Serialize)]
struct Mismatch {
    kind: Kind,
    #[serde(flatten)]
    row_id: RowId,
    line: u64,
    /// The fields that differ in a changed row.
    fields: Vec<String>,
}

impl Mismatch {
    fn format_message(&self) -> String {
        let Self { kind, row_id, line, fields } = self;
        let row = match row_id {
            RowId::Key(key) => format!("key {key:?}"),
            RowId::Txid(txid) => format!("transaction {txid}"),
        };
        match kind {
            Kind::Missing => format!("{row} is missing at line {line}"),
            Kind::Added => format!("{row} was added at line {line}"),
            Kind::Changed => format!("{row} was changed at line {line}, in {}", fields.join(", ")),
        }
    }
}

#[derive(Default, Serialize)]
struct AuditResult {
    tenant: String,
    prefix: String,
    /// Known from the store's first response.
    #[serde(flatten)]
    range: Option<ExportRange>,
    /// The rows that equal the store's.
    row_count: u64,
    /// The file's transactions up to `--after`.
    skipped_count: u64,
    mismatch: Option<Mismatch>,
}

pub async fn audit_export(connection: &Connection, arguments: AuditArguments) -> Result<()> {
    let mut file = AuditedFile::open(Input::open(arguments.file.as_deref(), "FILE")?)?;
    let tenant = file.start.as_ref().map_or(&connection.tenant, |start| &start.tenant).clone();
    if connection.has_explicit_tenant && tenant != connection.tenant {
        let expected = &connection.tenant;
        let message = format!("the export is of tenant {tenant:?}; expected {expected:?}");
        return Err(Error::invalid_argument(message).into());
    }
    let may_skip = arguments.after.is_some();
    let selection =
        file.create_selection(arguments.prefix, arguments.after, connection.has_explicit_tenant)?;
    let connection = &connection.select_tenant(Some(tenant.clone()))?;
    let mut result = AuditResult { tenant, prefix: selection.prefix.clone(), ..Default::default() };
    let chunks = read_chunks(connection, selection, None);
    compare_rows(&mut file, chunks, may_skip, &mut result).await.map_err(explain_expiry)?;
    let Some(mismatch) = &result.mismatch else {
        return connection.print_result(&result, &format_success(&result));
    };
    if connection.is_json {
        // The mismatch decides the exit code, even if standard output is closed.
        crate::commands::output::print_json(&result).ok();
    }
    Err(anyhow!("{} (tenant {})", mismatch.format_message(), result.tenant))
}

/// Stops at the first mismatch.
async fn compare_rows(
    file: &mut AuditedFile,
    mut chunks: Chunks,
    may_skip: bool,
    result: &mut AuditResult,
) -> Result<()> {
    let (progress, mut digest) = (create_progress(None, "{human_pos} rows"), RowDigest::default());
    'chunks: while let Some(chunk) = chunks.try_next().await? {
        if result.range.is_none() {
            result.range = Some(chunk.range);
            result.skipped_count = skip_earlier_rows(file, chunk.range, may_skip)?;
        }
        for line in chunk.lines.split_inclusive(|byte| *byte == b'\n') {
            let fields = serde_json::from_slice(line)?;
            let stored = (parse_row_id(&fields)?, fields);
            let is_beyond_file = |through_txid| stored.0 > RowId::Txid(through_txid);
            if file.start.is_none() && file.through_txid.is_some_and(is_beyond_file) {
                break 'chunks;
            }
            result.mismatch = file.find_mismatch(Some(&stored));
            if result.mismatch.is_some() {
                return Ok(());
            }
            digest.add_lines(line, 1);
            result.row_count += 1;
            file.advance_row()?;
        }
        progress.set_position(result.row_count);
    }
    result.mismatch = file.find_mismatch(None);
    let (Some(range), None) = (&mut result.range, &result.mismatch) else { return Ok(()) };
    if let (ExportRange::History { through_txid, .. }, None) = (&mut *range, &file.start) {
        *through_txid = file.through_txid.unwrap_or(u64::MAX).min(*through_txid);
    }
    file.verify_end(*range, (result.skipped_count == 0).then_some(digest))
}

/// Skips the file's transactions that precede `range`, and returns their number.
fn skip_earlier_rows(file: &mut AuditedFile, range: ExportRange, may_skip: bool) -> Result<u64> {
    let ExportRange::History { after_txid, .. } = range else { return Ok(0) };
    let is_earlier =
        |file: &AuditedFile| matches!(file.row, Some((RowId::Txid(txid), _)) if txid <= after_txid);
    if !may_skip && file.start.is_none() && is_earlier(file) {
        let message = format!("the file starts at or below retention_floor_txid {after_txid}");
        return Err(Error::new(ErrorCode::HistoryExpired, message).into());
    }
    let mut skipped_count = 0;
    while may_skip && is_earlier(file) {
        skipped_count += 1;
        file.advance_row()?;
    }
    Ok(skipped_count)
}

fn explain_expiry(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref::<Error>().map(|error| (error.get_code(), error.previous_txid)) {
        Some((ErrorCode::HistoryExpired, None)) => {
            error.context("cannot audit the whole export (--after selects the rest of a history)")
        }
        _ => error,
    }
}

fn format_success(result: &AuditResult) -> String {
    let AuditResult { tenant, prefix, range, row_count, skipped_count, .. } = result;
    let rows = match range {
        Some(ExportRange::History { after_txid, through_txid }) => {
            format!("transaction(s) after txid {after_txid} through txid {through_txid}")
        }
        _ => format!("key(s) as of txid {}", range.map_or(0, ExportRange::get_end_txid)),
    };
    let skipped = (*skipped_count > 0).then(|| format!("; {skipped_count} earlier were skipped"));
    let skipped = skipped.unwrap_or_default();
    format!("tenant {tenant}, prefix {prefix:?}: {row_count} {rows} equal the store's{skipped}")
}
