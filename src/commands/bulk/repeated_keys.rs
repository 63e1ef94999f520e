//! Finds the rows of one key that differ in a field which is not imported
//! (journal/bugs/X6-import-merges-rows.md).
//!
//! Such a field may be part of the source's primary key, as Redis's `db` is.

use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, SeekFrom, Write};

use itertools::Itertools;
use logkv_protocol::Error;
use serde_json::Value;
use tempfile::SpooledTempFile;

use super::key_table::{KeyHash, KeyTable, compute_key_hash};
use super::row_format::Fields;

/// The size at which a list moves to an unlinked temporary file.
const MAX_LIST_MEMORY_BYTES: usize = 32 << 20;

/// The unused fields of each key's first row.
pub struct FieldsByKey {
    /// One line of JSON for each run of rows with equal fields.
    field_lines: SpooledTempFile,
    /// The fields of the last row, and their offset in `field_lines`.
    last_fields: Option<Fields>,
    last_offset: u64,
    /// The key hashes of the first run, until it ends. Most inputs are one run, and need no lookup.
    first_hashes: Option<BufWriter<SpooledTempFile>>,
    offsets: KeyTable,
}

impl FieldsByKey {
    pub fn new() -> Self {
        Self {
            field_lines: SpooledTempFile::new(MAX_LIST_MEMORY_BYTES),
            last_fields: None,
            last_offset: 0,
            first_hashes: Some(BufWriter::new(SpooledTempFile::new(MAX_LIST_MEMORY_BYTES))),
            offsets: KeyTable::default(),
        }
    }

    /// Records a row, and returns its refusal if an earlier row of `key` had other `fields`.
    pub fn add_row(&mut self, key: &str, fields: Fields) -> io::Result<Option<Error>> {
        if self.last_fields.as_ref() != Some(&fields) || fields.values().any(is_rounded) {
            self.start_run(fields)?;
        }
        let key_hash = compute_key_hash(key);
        if let Some(hashes) = &mut self.first_hashes {
            return hashes.write_all(&key_hash).map(|()| None);
        }
        let offset = self.offsets.get_or_insert(key_hash, self.last_offset)?;
        if offset == self.last_offset {
            return Ok(None);
        }
        Ok(find_conflict(key, &self.read_fields(self.last_offset)?, &self.read_fields(offset)?))
    }

    fn start_run(&mut self, fields: Fields) -> io::Result<()> {
        if let Some(hashes) = self.first_hashes.take_if(|_| self.last_fields.is_some()) {
            let (mut reader, mut key_hash) =
                (BufReader::new(hashes.into_inner()?), KeyHash::default());
            reader.rewind()?;
            while !reader.fill_buf()?.is_empty() {
                reader.read_exact(&mut key_hash)?;
                self.offsets.get_or_insert(key_hash, 0)?;
            }
        }
        let mut line = serde_json::to_vec(self.last_fields.insert(fields))?;
        line.push(b'\n');
        self.last_offset = self.field_lines.seek(SeekFrom::End(0))?;
        self.field_lines.write_all(&line)
    }

    fn read_fields(&mut self, offset: u64) -> io::Result<Fields> {
        let mut line = String::new();
        self.field_lines.seek(SeekFrom::Start(offset))?;
        BufReader::with_capacity(256, &mut self.field_lines).read_line(&mut line)?;
        Ok(serde_json::from_str(&line)?)
    }
}

/// Returns whether `field` has an integer of over 64 bits, of which the parser keeps only 53.
fn is_rounded(field: &Value) -> bool {
    match field {
        Value::Array(items) => items.iter().any(is_rounded),
        Value::Object(fields) => fields.values().any(is_rounded),
        _ => field.is_f64() && field.as_f64().map(f64::abs) >= Some(2_f64.powi(63)),
    }
}

fn find_conflict(key: &str, later: &Fields, earlier: &Fields) -> Option<Error> {
    let names = later.keys().chain(earlier.keys()).unique();
    let is_different = |name: &&String| match (later.get(*name), earlier.get(*name)) {
        // A row that was appended to an export corrects it.
        (None, _) if *name == "txid" => false,
        (actual, expected) => actual != expected || actual.is_some_and(is_rounded),
    };
    let names: Vec<_> = names.filter(is_different).collect();
    let name = *names.first()?;
    let [actual, expected] =
        [later, earlier].map(|fields| fields.get(name).unwrap_or(&Value::Null));
    let difference = if actual == expected {
        "has an integer that is too large to compare with the one".to_owned()
    } else {
        format!("is {actual}, but {expected}")
    };
    Some(Error::invalid_argument(format!(
        "field {name:?} {difference} in an earlier row of key {key:?}, which this \
         row would replace; give such rows different keys or tenants, or pass --ignore-field {}",
        names.iter().join(",").to_ascii_lowercase()
    )))
}
