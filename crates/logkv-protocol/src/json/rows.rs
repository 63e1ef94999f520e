//! The JSON of everything that holds stored values, written straight from the gRPC messages.
//!
//! Serde would copy each value into a string, and examine Base64 byte by byte for escapes
//! (journal/interface-costs.md).

use std::fmt::Display;
use std::io::Write;

use serde::Serialize;

use crate::{RequestId, Timestamp, v1};

/// A message with a JSON form.
pub trait AppendJson {
    /// Appends one JSON value, which has no line break.
    fn append_json(&self, output: &mut Vec<u8>);
}

/// Encodes each of `items` as one line.
pub fn encode_lines(items: impl IntoIterator<Item = impl AppendJson>) -> Vec<u8> {
    let mut output = Vec::new();
    for item in items {
        item.append_json(&mut output);
        output.push(b'\n');
    }
    output
}

/// A JSON object that is being written.
struct Object<'a> {
    output: &'a mut Vec<u8>,
    /// The byte before the next field: the opening brace, and then a comma.
    separator: u8,
}

impl<'a> Object<'a> {
    /// Invariant: the caller adds at least one field, and then calls [`Self::close`].
    fn open(output: &'a mut Vec<u8>) -> Self {
        Self { output, separator: b'{' }
    }

    #[inline]
    fn start_field(&mut self, name: &str) -> &mut Vec<u8> {
        self.output.extend_from_slice(&[std::mem::replace(&mut self.separator, b','), b'"']);
        self.output.extend_from_slice(name.as_bytes());
        self.output.extend_from_slice(b"\":");
        self.output
    }

    #[inline]
    fn add_field(mut self, name: &str, value: &(impl AppendJson + ?Sized)) -> Self {
        value.append_json(self.start_field(name));
        self
    }

    fn add_ttl(self, ttl_ms: u64) -> Self {
        if ttl_ms == 0 { self } else { self.add_field("ttl_ms", &ttl_ms) }
    }

    /// Adds nothing unless `is_set`.
    fn add_flag(mut self, name: &str, is_set: bool) -> Self {
        if is_set {
            self.start_field(name).extend_from_slice(b"true");
        }
        self
    }

    /// Adds a string whose text needs no escapes.
    fn add_formatted(mut self, name: &str, text: impl Display) -> Self {
        write!(self.start_field(name), "\"{text}\"").expect("a Vec accepts every write");
        self
    }

    /// Adds `"value"` if `value` is UTF-8, and otherwise `"value_base64"`.
    fn add_value(mut self, value: Option<&[u8]>) -> Self {
        let Some(value) = value else { return self };
        if let Ok(text) = std::str::from_utf8(value) {
            return self.add_field("value", text);
        }
        let output = self.start_field("value_base64");
        output.push(b'"');
        base64_simd::STANDARD.encode_append(value, output);
        output.push(b'"');
        self
    }

    fn close(self) {
        self.output.push(b'}');
    }
}

fn append_serialized(output: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(output, value).expect("strings and integers are serializable");
}

fn append_array(output: &mut Vec<u8>, items: impl Iterator<Item = impl AppendJson>) {
    output.push(b'[');
    for (index, item) in items.enumerate() {
        output.extend((index > 0).then_some(b','));
        item.append_json(output);
    }
    output.push(b']');
}

impl AppendJson for str {
    fn append_json(&self, output: &mut Vec<u8>) {
        let needs_escape = |byte: &u8| *byte < b' ' || matches!(byte, b'"' | b'\\');
        // A fold has no early exit, so the compiler vectorizes it.
        let has_escape =
            |chunk: &[u8]| chunk.iter().fold(false, |has, byte| has | needs_escape(byte));
        if self.as_bytes().chunks(256).any(has_escape) {
            return append_serialized(output, self);
        }
        output.reserve(self.len() + 2);
        output.push(b'"');
        output.extend_from_slice(self.as_bytes());
        output.push(b'"');
    }
}

impl AppendJson for String {
    fn append_json(&self, output: &mut Vec<u8>) {
        self.as_str().append_json(output);
    }
}

impl AppendJson for u64 {
    fn append_json(&self, output: &mut Vec<u8>) {
        append_serialized(output, self);
    }
}

impl<T: AppendJson + ?Sized> AppendJson for &T {
    fn append_json(&self, output: &mut Vec<u8>) {
        T::append_json(self, output);
    }
}

impl<T: AppendJson> AppendJson for Option<T> {
    fn append_json(&self, output: &mut Vec<u8>) {
        match self {
            Some(value) => value.append_json(output),
            None => output.extend_from_slice(b"null"),
        }
    }
}

impl<T: AppendJson> AppendJson for Vec<T> {
    fn append_json(&self, output: &mut Vec<u8>) {
        append_array(output, self.iter());
    }
}

/// One version of a key: `{"key", "value", "txid"}`.
pub struct Entry<'a> {
    /// The version.
    pub entry: &'a v1::Entry,
    /// Omits the value.
    pub keys_only: bool,
    /// The snapshot, for an entry that is not part of a page.
    pub read_txid: Option<u64>,
}

impl<'a> Entry<'a> {
    /// Returns the JSON form of each of `entries`.
    pub fn iterate_rows(entries: &'a [v1::Entry], keys_only: bool) -> impl Iterator<Item = Self> {
        entries.iter().map(move |entry| Self { entry, keys_only, read_txid: None })
    }
}

impl AppendJson for Entry<'_> {
    fn append_json(&self, output: &mut Vec<u8>) {
        let v1::Entry { key, value, txid, ttl_ms } = self.entry;
        let mut object = Object::open(output)
            .add_field("key", key)
            .add_value((!self.keys_only).then_some(value))
            .add_field("txid", txid)
            .add_ttl(*ttl_ms);
        if let Some(read_txid) = &self.read_txid {
            object = object.add_field("read_txid", read_txid);
        }
        object.close();
    }
}

impl AppendJson for v1::BatchGetResponse {
    fn append_json(&self, output: &mut Vec<u8>) {
        let mut object = Object::open(output).add_field("read_txid", &self.read_txid);
        append_array(object.start_field("items"), Entry::iterate_rows(&self.items, false));
        object.close();
    }
}

/// One page of a scan: `{"read_txid", "items", "prefixes", "next_cursor"}`.
pub struct ScanPage<'a> {
    /// The page.
    pub response: &'a v1::ScanResponse,
    /// Omits the values.
    pub keys_only: bool,
    /// Without a delimiter, `prefixes` is omitted.
    pub has_delimiter: bool,
}

impl AppendJson for ScanPage<'_> {
    fn append_json(&self, output: &mut Vec<u8>) {
        let v1::ScanResponse { read_txid, items, prefixes, next_cursor } = self.response;
        let mut object = Object::open(output).add_field("read_txid", read_txid);
        append_array(object.start_field("items"), Entry::iterate_rows(items, self.keys_only));
        if self.has_delimiter {
            object = object.add_field("prefixes", prefixes);
        }
        object.add_field("next_cursor", &convert_cursor(next_cursor)).close();
    }
}

/// The cursor of the last page is null.
fn convert_cursor(cursor: &str) -> Option<&str> {
    (!cursor.is_empty()).then_some(cursor)
}

impl AppendJson for v1::Version {
    fn append_json(&self, output: &mut Vec<u8>) {
        Object::open(output)
            .add_value(Some(&self.value))
            .add_field("txid", &self.txid)
            .add_ttl(self.ttl_ms)
            .close();
    }
}

impl AppendJson for v1::Difference {
    fn append_json(&self, output: &mut Vec<u8>) {
        let Self { key, from, to } = self;
        Object::open(output)
            .add_field("key", key)
            .add_field("from", from)
            .add_field("to", to)
            .close();
    }
}

impl AppendJson for v1::DiffResponse {
    fn append_json(&self, output: &mut Vec<u8>) {
        Object::open(output)
            .add_field("from_txid", &self.from_txid)
            .add_field("to_txid", &self.to_txid)
            .add_field("items", &self.items)
            .add_field("next_cursor", &convert_cursor(&self.next_cursor))
            .close();
    }
}

impl AppendJson for v1::AggregateResponse {
    fn append_json(&self, output: &mut Vec<u8>) {
        let mut object = Object::open(output)
            .add_field("read_txid", &self.read_txid)
            .add_field("count", &self.count)
            .add_field("size_bytes", &self.size_bytes);
        // A JSON number has any number of digits.
        object.start_field("sum").extend(self.sum.as_deref().unwrap_or("null").bytes());
        object
            .add_field("skipped_count", &self.skipped_count)
            .add_field("next_cursor", &convert_cursor(&self.next_cursor))
            .close();
    }
}

/// A change in the log, which is never an add.
impl AppendJson for v1::Mutation {
    fn append_json(&self, output: &mut Vec<u8>) {
        Object::open(output)
            .add_field("op", if self.value.is_some() { "put" } else { "delete" })
            .add_field("key", &self.key)
            .add_value(self.value.as_deref())
            .add_ttl(self.ttl_ms.unwrap_or(0))
            .close();
    }
}

impl AppendJson for v1::Transaction {
    fn append_json(&self, output: &mut Vec<u8>) {
        let mut object = Object::open(output)
            .add_field("txid", &self.txid)
            .add_formatted("commit_time", Timestamp(self.commit_time_us));
        if !self.tenant.is_empty() {
            object = object.add_field("tenant", &self.tenant);
        }
        let object = match self.request_id[..].try_into() {
            Ok(bytes) => object.add_formatted("request_id", RequestId(bytes)),
            Err(_) => object.add_field("request_id", ""),
        };
        object
            .add_field("writer", &self.writer)
            .add_flag("is_tenant_deletion", self.is_tenant_deletion)
            .add_flag("is_expired", self.is_expired)
            .add_field("changes", &self.changes)
            .close();
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn parse_encoded(message: impl AppendJson) -> Value {
        serde_json::from_slice(&encode_lines([message])).unwrap()
    }

    #[test]
    fn strings_equal_those_of_serde_wherever_a_character_is() {
        for character in ('\0'..='\u{80}').chain(['é', '\u{2028}', '🦀']) {
            for prefix_length in [0, 1, 31, 255, 256, 700] {
                let text = format!("{}{character}", "a".repeat(prefix_length));
                let expected = serde_json::to_string(&text).unwrap() + "\n";
                assert_eq!(encode_lines([&text]), expected.as_bytes(), "{text:?}");
            }
        }
    }

    #[test]
    fn scan_page_has_values_and_prefixes_only_on_request() {
        let entry = v1::Entry { key: "k".into(), value: vec![0xff].into(), txid: 7, ttl_ms: 0 };
        let (items, prefixes) = (vec![entry], vec!["a/".into(), "b/".into()]);
        let response = &v1::ScanResponse { read_txid: 9, items, prefixes, next_cursor: "".into() };
        assert_eq!(
            parse_encoded(ScanPage { response, keys_only: false, has_delimiter: false }),
            json!({"read_txid": 9, "items": [{"key": "k", "value_base64": "/w==", "txid": 7}], "next_cursor": null})
        );
        assert_eq!(
            parse_encoded(ScanPage { response, keys_only: true, has_delimiter: true }),
            json!({"read_txid": 9, "items": [{"key": "k", "txid": 7}], "prefixes": ["a/", "b/"], "next_cursor": null})
        );
    }

    /// An interrupted export compares a hash of its last line, so the bytes must stay the same.
    #[test]
    fn transaction_has_a_fixed_encoding() {
        let transaction = v1::Transaction {
            txid: 3,
            commit_time_us: 1,
            request_id: vec![0x11; 16].into(),
            writer: "admin".into(),
            changes: vec![v1::Mutation::put("a", ""), v1::Mutation::delete("b")],
            ..Default::default()
        };
        let expected = concat!(
            r#"{"txid":3,"commit_time":"1970-01-01T00:00:00.000001Z","#,
            r#""request_id":"11111111-1111-1111-1111-111111111111","writer":"admin","#,
            r#""changes":[{"op":"put","key":"a","value":""},{"op":"delete","key":"b"}]}"#,
            "\n"
        );
        assert_eq!(String::from_utf8(encode_lines([transaction])).unwrap(), expected);
    }
}
