//! Reads JSON Lines files.

use std::io::{self, BufRead};

use rayon::prelude::*;
use serde::de::DeserializeOwned;

use crate::{Checker, Report};

const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";
/// Lines are parsed in parallel, in chunks of at least this size.
const CHUNK_SIZE_BYTES: usize = 8 << 20;

/// The input cannot be checked.
#[derive(Debug, thiserror::Error)]
pub enum InputError {
    /// The input cannot be read.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A record is not in the format.
    #[error("line {line}: {message}")]
    Malformed {
        /// The line of the file or the position of the record, from 1.
        line: u64,
        /// What is wrong with it.
        message: String,
    },
}

/// Checks the history file that `reader` supplies.
pub fn check_reader(reader: impl BufRead) -> Result<Report, InputError> {
    let mut checker = Checker::default();
    read_json_lines(reader, |line, record| checker.add_record(line, record))?;
    Ok(checker.into_report())
}

/// Passes each line's number and value to `consume`, in order. Accepts CRLF, byte order marks and
/// blank lines.
pub fn read_json_lines<T: DeserializeOwned + Send>(
    mut reader: impl BufRead,
    mut consume: impl FnMut(u64, T) -> Result<(), InputError>,
) -> Result<(), InputError> {
    let mut line_count = 0;
    let mut chunk = Vec::new();
    loop {
        chunk.clear();
        let mut lines = Vec::new();
        while chunk.len() < CHUNK_SIZE_BYTES {
            let start = chunk.len();
            if reader.read_until(b'\n', &mut chunk)? == 0 {
                break;
            }
            lines.push(start..chunk.len());
        }
        if lines.is_empty() {
            return Ok(());
        }
        let values: Vec<_> = lines.into_par_iter().map(|range| parse_line(&chunk[range])).collect();
        for value in values {
            line_count += 1;
            let value =
                value.map_err(|message| InputError::Malformed { line: line_count, message })?;
            if let Some(value) = value {
                consume(line_count, value)?;
            }
        }
    }
}

fn parse_line<T: DeserializeOwned>(line: &[u8]) -> Result<Option<T>, String> {
    let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line).trim_ascii();
    if line.is_empty() {
        return Ok(None);
    }
    // The parser sees one line at a time, so its own line number is always 1.
    serde_json::from_slice(line).map(Some).map_err(|error| {
        let message = error.to_string().replace(" at line 1 column ", " at column ");
        message.replace(char::is_control, "\u{FFFD}")
    })
}
