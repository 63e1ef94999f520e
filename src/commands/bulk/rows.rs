//! Reads the rows that `import` takes, and checks that each export among them is complete.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use logkv_protocol::json::{self, AppendJson};
use logkv_protocol::limits::MAX_VALUE_BYTES;
use logkv_protocol::{Error, v1};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::batch::get_size_bytes;
use super::manifest::{END_FIELD, ExportEnd, ExportStart, RowDigest, START_FIELD};
use super::objects::{ObjectReader, parse_integer};
use super::repeated_keys::FieldsByKey;
use super::row_format::{Fields, FormatArguments, Row};
use crate::commands::input::Input;

/// The rows that are read, checked and divided into transactions together.
const MAX_CHUNK_ROWS: usize = 50_000;
const MAX_CHUNK_BYTES: usize = 16 << 20;
const MAX_UNUSED_NAMES: usize = 20;

pub struct RowReader<'a> {
    pub objects: ObjectReader,
    format: &'a FormatArguments,
    verifies_exports: bool,
    /// Set from an export's first row until its last.
    export_digest: Option<RowDigest>,
    has_read_export: bool,
    fields_by_key: FieldsByKey,
    first_tenant: Option<String>,
    /// The latest row as an export encodes it.
    encoded_row: Vec<u8>,
    pub row_count: u64,
    /// The first names of fields that are neither imported nor in `--ignore-field`.
    pub unused_names: BTreeSet<String>,
}

impl<'a> RowReader<'a> {
    pub fn open(input: Input, format: &'a FormatArguments, verifies_exports: bool) -> Result<Self> {
        let (objects, encoded_row) = (ObjectReader::open(input, MAX_VALUE_BYTES)?, Vec::new());
        Ok(Self {
            objects,
            format,
            verifies_exports,
            export_digest: None,
            has_read_export: false,
            fields_by_key: FieldsByKey::new(),
            first_tenant: None,
            encoded_row,
            row_count: 0,
            unused_names: BTreeSet::new(),
        })
    }

    /// Returns whether an export has started in the rows so far.
    pub fn has_read_export(&self) -> bool {
        self.has_read_export
    }

    /// Returns the next rows as puts, or none at the end. The division depends only on the rows.
    pub fn read_chunk(&mut self) -> Result<Vec<v1::Mutation>> {
        let (mut puts, mut size_bytes) = (Vec::new(), 0);
        while puts.len() < MAX_CHUNK_ROWS
            && size_bytes < MAX_CHUNK_BYTES
            && let Some(put) = self.read_put()?
        {
            size_bytes += get_size_bytes(&put);
            puts.push(put);
        }
        let is_first_chunk = !puts.is_empty() && puts.len() as u64 == self.row_count;
        if is_first_chunk && puts.iter().flat_map(|put| &put.value).all(|value| value.is_empty()) {
            self.format.check_empty_values().map_err(|error| self.objects.locate_error(error))?;
        }
        Ok(puts)
    }

    /// Reads and checks the remaining rows.
    pub fn check_rows(&mut self) -> Result<()> {
        while !self.read_chunk()?.is_empty() {}
        Ok(())
    }

    fn read_put(&mut self) -> Result<Option<v1::Mutation>> {
        let Some(row) = self.objects.read_object()? else {
            self.require_export_end().map_err(|error| self.objects.locate_error(error))?;
            return Ok(None);
        };
        let (put, fields) =
            self.decode_row(row).map_err(|error| self.objects.locate_error(error))?;
        for name in fields.keys() {
            if self.unused_names.len() < MAX_UNUSED_NAMES && !self.unused_names.contains(name) {
                self.unused_names.insert(name.clone());
            }
        }
        let conflict = self.fields_by_key.add_row(&put.key, fields);
        match conflict.context("cannot record the keys in a temporary file; set TMPDIR")? {
            Some(error) => Err(self.objects.locate_error(error).into()),
            None => Ok(Some(put)),
        }
    }

    fn decode_row(&mut self, mut row: Row) -> Result<(v1::Mutation, Fields), Error> {
        if self.parse_field::<ExportStart>(&row, START_FIELD).is_some() {
            self.require_export_end()?;
            (self.export_digest, self.has_read_export) = (Some(RowDigest::default()), true);
        } else if self.verifies_exports && self.export_digest.is_none() {
            self.check_row_outside_export(&row).map_err(add_remedy)?;
        }
        let (end, txid) =
            (self.parse_field::<ExportEnd>(&row, END_FIELD), parse_integer(&row.txid));
        // The digest covers the time to live even if the import ignores it.
        let ttl_ms = row.other_fields.get("ttl_ms").and_then(parse_integer);
        self.remove_export_fields(&mut row)?;
        let (put, fields) = self.format.decode_row(row)?;
        if let Some((_, tenant)) =
            fields.iter().find(|(name, _)| name.eq_ignore_ascii_case("tenant"))
        {
            self.check_tenant(tenant.as_str().map_or_else(|| tenant.to_string(), str::to_owned))?;
        }
        self.row_count += 1;
        self.update_digest(&put, txid.unwrap_or(0), ttl_ms.unwrap_or(0));
        if let Some(end) = end {
            let message = format!("the export lacks its first line, which has {START_FIELD:?}");
            let digest = self.export_digest.take().ok_or(Error::invalid_argument(message));
            digest.and_then(|digest| digest.verify_end(&end)).map_err(add_remedy)?;
        }
        Ok((put, fields))
    }

    /// Removes an export's own fields, in which the rows of one key may differ.
    fn remove_export_fields(&mut self, row: &mut Row) -> Result<(), Error> {
        if let Some(Ok(start)) = row.other_fields.get(START_FIELD).map(ExportStart::deserialize) {
            self.check_tenant(start.tenant)?;
            row.other_fields.remove(START_FIELD);
        }
        // Verified exports of one tenant have versions of the same keys. An edit may have renamed keys.
        if self.export_digest.is_some() {
            row.txid = Value::Null;
        }
        if let Some(Ok(_)) = row.other_fields.get(END_FIELD).map(ExportEnd::deserialize) {
            row.other_fields.remove(END_FIELD);
        }
        Ok(())
    }

    /// Refuses a second tenant in the input, whose keys the first one's tokens could then read.
    fn check_tenant(&mut self, tenant: String) -> Result<(), Error> {
        let first_tenant = self.first_tenant.get_or_insert_with(|| tenant.clone());
        if tenant == *first_tenant || self.format.ignores_field("tenant") {
            return Ok(());
        }
        Err(Error::invalid_argument(format!(
            "field \"tenant\" is {tenant:?}, but {first_tenant:?} in an earlier row; import tenant \
             {tenant:?} separately, or pass --ignore-field tenant"
        )))
    }

    /// Refuses a row that follows an export, and a first line that only an export has. Without the
    /// export's own first line, nothing shows where that should end.
    fn check_row_outside_export(&self, row: &Row) -> Result<(), Error> {
        if self.has_read_export {
            let message =
                format!("the row follows the export's last line, which has {END_FIELD:?}");
            return Err(Error::invalid_argument(message));
        }
        if self.row_count == 0 && self.objects.has_lines() && self.format.is_exported_row(row) {
            return Err(Error::invalid_argument(format!(
                "the row has the txid of an export, but that lacks its first line, which has \
                 {START_FIELD:?}, or is of release 0.1, so its completeness cannot be verified"
            )));
        }
        Ok(())
    }

    /// A field of the same name and another shape is the user's own.
    fn parse_field<T: DeserializeOwned>(&self, row: &Row, name: &str) -> Option<T> {
        T::deserialize(row.other_fields.get(name).filter(|_| self.verifies_exports)?).ok()
    }

    fn update_digest(&mut self, put: &v1::Mutation, txid: u64, ttl_ms: u64) {
        let Some(digest) = &mut self.export_digest else { return };
        let (key, value) = (put.key.clone(), put.value.clone().unwrap_or_default());
        let entry = &v1::Entry { key, value, txid, ttl_ms };
        self.encoded_row.clear();
        json::Entry { entry, keys_only: false, read_txid: None }.append_json(&mut self.encoded_row);
        self.encoded_row.push(b'\n');
        digest.add_lines(&self.encoded_row, 1);
    }

    fn require_export_end(&self) -> Result<(), Error> {
        let Some(RowDigest { row_count, .. }) = self.export_digest else { return Ok(()) };
        Err(add_remedy(Error::invalid_argument(format!(
            "the export is truncated after {row_count} row(s): its last line has no {END_FIELD:?}"
        ))))
    }
}

fn add_remedy(mut error: Error) -> Error {
    error.message += "; to import the rows as they are, pass --allow-edited";
    error
}
