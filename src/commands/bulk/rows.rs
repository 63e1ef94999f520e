//! Reads the JSON Lines that `import` takes.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result};
use logkv_protocol::limits::MAX_VALUE_BYTES;
use logkv_protocol::validation::validate_transaction;
use logkv_protocol::{Error, json, v1};
use serde::Deserialize;

use super::batch::get_size_bytes;
use crate::commands::input::{Input, get_max_json_bytes};

const MAX_LINE_BYTES: usize = get_max_json_bytes(MAX_VALUE_BYTES);
/// The rows that are read, checked and divided into transactions together.
const MAX_CHUNK_ROWS: usize = 50_000;
const MAX_CHUNK_BYTES: usize = 16 << 20;
/// Files that are concatenated keep theirs at the start of a line.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Other fields, such as the `txid` of an export, are ignored.
#[derive(Deserialize)]
struct Row {
    key: String,
    value: Option<String>,
    value_base64: Option<String>,
}

pub struct RowReader {
    name: String,
    reader: BufReader<Box<dyn Read>>,
    line: Vec<u8>,
    /// The lines that have been read, blank ones included.
    pub line_count: u64,
    pub row_count: u64,
}

impl RowReader {
    pub fn new(input: Input) -> Self {
        let Input { name, reader, .. } = input.decode_text();
        let reader = BufReader::with_capacity(256 << 10, reader);
        Self { name, reader, line: Vec::new(), line_count: 0, row_count: 0 }
    }

    /// Returns the next rows as puts, or none at the end. The division depends only on the rows.
    pub fn read_chunk(&mut self) -> Result<Vec<v1::Mutation>> {
        let (mut puts, mut size_bytes) = (Vec::new(), 0);
        while puts.len() < MAX_CHUNK_ROWS && size_bytes < MAX_CHUNK_BYTES && self.read_line()? {
            let put = parse_line(&self.line).map_err(|mut error| {
                let (line_number, name) = (self.line_count, &self.name);
                error.message = format!("line {line_number} of {name}: {}", error.message);
                error
            })?;
            size_bytes += put.as_ref().map_or(0, get_size_bytes);
            puts.extend(put);
        }
        self.row_count += puts.len() as u64;
        Ok(puts)
    }

    /// Returns false at the end of the input.
    fn read_line(&mut self) -> Result<bool> {
        self.line.clear();
        let mut reader = self.reader.by_ref().take(MAX_LINE_BYTES as u64 + 1);
        let result = reader.read_until(b'\n', &mut self.line);
        let has_line = result.with_context(|| format!("cannot read {}", self.name))? > 0;
        self.line_count += u64::from(has_line);
        Ok(has_line)
    }
}

/// Returns `None` for a blank line.
fn parse_line(line: &[u8]) -> Result<Option<v1::Mutation>, Error> {
    if line.len() > MAX_LINE_BYTES {
        return Err(Error::too_large(format!("the line is longer than {MAX_LINE_BYTES} bytes")));
    }
    let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line).trim_ascii_end();
    match line.trim_ascii_start().first() {
        None => return Ok(None),
        Some(b'{') => {}
        Some(_) => {
            let message =
                r#"expected one JSON object per line, such as {"key": "k", "value": "v"}"#;
            return Err(Error::invalid_argument(message));
        }
    }
    let Row { key, value, value_base64 } = serde_json::from_slice(line).map_err(|error| {
        // The parser saw only this line, so its own line number is always 1.
        let message = error.to_string().replace(" at line 1 column ", " at column ");
        let hint =
            if line.contains(&b'\r') { "; lines must end with LF or CRLF, not CR" } else { "" };
        Error::invalid_argument(message + hint)
    })?;
    let put = json::Mutation { op: json::Operation::Put, key, value, value_base64 }.try_into()?;
    validate_transaction(&[], std::slice::from_ref(&put))?;
    Ok(Some(put))
}
