//! The fields with which an export describes itself (journal/export-manifest.md).
//!
//! The first line has the additional field `export`, and the last line `export_end`. They are not
//! lines of their own, because programs expect a `key` in every line of a snapshot.
//!
//! ```text
//! {"key":"a","value":"1","txid":4,"export":{"tenant":"acme","prefix":"","as_of_txid":9}}
//! {"key":"b","value":"2","txid":7,"export_end":{"row_count":2,"digest":"crc32:..."}}
//! ```

use anyhow::Result;
use derive_more::Display;
use logkv_protocol::{Error, v1};
use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::Value;

use super::objects::parse_integer;

pub const START_FIELD: &str = "export";
pub const END_FIELD: &str = "export_end";
const LINE_END: &[u8] = b"}\n";

/// An export whose numbers a program has respelled is still an export.
fn deserialize_integer<'a, D: Deserializer<'a>>(deserializer: D) -> Result<u64, D::Error> {
    let field = Value::deserialize(deserializer)?;
    parse_integer(&field).ok_or_else(|| de::Error::custom(format!("{field} is not an integer")))
}

/// What was exported.
#[derive(Clone, Serialize, Deserialize)]
pub struct ExportStart {
    pub tenant: String,
    pub prefix: String,
    #[serde(flatten)]
    pub range: ExportRange,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(untagged)]
pub enum ExportRange {
    Snapshot {
        #[serde(deserialize_with = "deserialize_integer")]
        as_of_txid: u64,
    },
    /// `after_txid` is exclusive, and `through_txid` inclusive.
    History {
        #[serde(deserialize_with = "deserialize_integer")]
        after_txid: u64,
        #[serde(deserialize_with = "deserialize_integer")]
        through_txid: u64,
    },
}

impl ExportRange {
    pub fn get_end_txid(self) -> u64 {
        let (Self::Snapshot { as_of_txid: txid } | Self::History { through_txid: txid, .. }) = self;
        txid
    }
}

/// The keys or transactions of a complete export.
#[derive(Serialize, Deserialize, Display)]
#[display("{row_count} row(s) with digest {digest}")]
pub struct ExportEnd {
    #[serde(deserialize_with = "deserialize_integer")]
    row_count: u64,
    digest: String,
    /// Only in a history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signed_digest: Option<v1::Digest>,
}

/// Covers the rows' lines as this program encodes them, without the two fields, so that it does not
/// depend on a file's white space or character encoding.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct RowDigest {
    pub row_count: u64,
    crc32: u32,
}

impl RowDigest {
    pub fn add_lines(&mut self, lines: &[u8], row_count: usize) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.crc32);
        hasher.update(lines);
        self.crc32 = hasher.finalize();
        self.row_count += row_count as u64;
    }

    fn create_end(self) -> ExportEnd {
        let digest = format!("crc32:{:08x}", self.crc32);
        ExportEnd { row_count: self.row_count, digest, signed_digest: None }
    }

    pub fn verify_end(self, expected: &ExportEnd) -> Result<(), Error> {
        match self.create_end() {
            actual
                if (actual.row_count, &actual.digest) == (expected.row_count, &expected.digest) =>
            {
                Ok(())
            }
            actual => Err(Error::invalid_argument(format!(
                "the export has {actual}, but its {END_FIELD} names {expected}"
            ))),
        }
    }
}

/// Adds the two fields to a sequence of lines. The latest line stays without its closing brace until
/// it is known whether it is the last.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ManifestEncoder {
    pub digest: RowDigest,
}

impl ManifestEncoder {
    /// Returns the text for `lines`, which are `row_count` JSON objects.
    pub fn encode_rows(
        &mut self,
        start: &ExportStart,
        lines: &[u8],
        row_count: usize,
    ) -> Result<Vec<u8>> {
        let text = self.continue_text(start, lines)?;
        self.digest.add_lines(lines, row_count);
        Ok(text)
    }

    /// Returns the remaining text. An empty snapshot has none, since it has no line for the fields.
    pub fn encode_end(
        self,
        start: &ExportStart,
        signed_digest: Option<v1::Digest>,
    ) -> Result<Vec<u8>> {
        let last_line = match start.range {
            ExportRange::Snapshot { .. } if self.digest.row_count == 0 => return Ok(Vec::new()),
            ExportRange::Snapshot { .. } => Vec::new(),
            ExportRange::History { through_txid, .. } => {
                let end = logkv_protocol::json::HistoryEnd { through_txid };
                self.continue_text(start, &crate::commands::output::encode_json_line(&end)?)?
            }
        };
        let field =
            encode_field(END_FIELD, &ExportEnd { signed_digest, ..self.digest.create_end() })?;
        Ok([&last_line, field.as_bytes(), LINE_END].concat())
    }

    fn continue_text(self, start: &ExportStart, lines: &[u8]) -> Result<Vec<u8>> {
        let Some(lines) = lines.strip_suffix(LINE_END) else { return Ok(Vec::new()) };
        if self.digest.row_count > 0 {
            return Ok([LINE_END, lines].concat());
        }
        let first_end = lines.windows(LINE_END.len()).position(|bytes| bytes == LINE_END);
        let (first_line, other_lines) = lines.split_at(first_end.unwrap_or(lines.len()));
        Ok([first_line, encode_field(START_FIELD, start)?.as_bytes(), other_lines].concat())
    }
}

fn encode_field(name: &str, value: &impl Serialize) -> Result<String> {
    Ok(format!(",\"{name}\":{}", serde_json::to_string(value)?))
}
