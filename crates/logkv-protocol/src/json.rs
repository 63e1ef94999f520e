//! The JSON shapes of the HTTP interface, the command line and export files.
//!
//! Each type converts from the gRPC message of the same meaning. A value is `"value"` if it is
//! UTF-8 and `"value_base64"` otherwise. Types that describe a write reject unknown fields, so that
//! a misspelled `conditions` cannot turn into an unconditional write.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, RequestId, Result, Timestamp, v1};

/// A value, as one field of the object that contains it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// A value that is valid UTF-8.
    #[serde(rename = "value")]
    Text(String),
    /// Any value, in standard Base64 with padding.
    #[serde(rename = "value_base64")]
    Base64(String),
}

impl From<Bytes> for Value {
    fn from(bytes: Bytes) -> Self {
        match std::str::from_utf8(&bytes) {
            Ok(text) => Self::Text(text.to_owned()),
            Err(_) => Self::Base64(STANDARD.encode(bytes)),
        }
    }
}

impl TryFrom<Value> for Bytes {
    type Error = Error;

    fn try_from(value: Value) -> Result<Self> {
        match value {
            Value::Text(text) => Ok(text.into()),
            Value::Base64(text) => STANDARD.decode(text).map(Self::from).map_err(|error| {
                Error::invalid_argument(format!("value_base64 is not standard Base64: {error}"))
            }),
        }
    }
}

/// One version of a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The key.
    pub key: String,
    /// Absent in a scan with `keys_only`.
    #[serde(flatten)]
    pub value: Option<Value>,
    /// The transaction that wrote this version.
    pub txid: u64,
}

impl Entry {
    /// Converts `entry`, without its value if `keys_only` is set.
    pub fn new(entry: v1::Entry, keys_only: bool) -> Self {
        Self { key: entry.key, value: (!keys_only).then(|| entry.value.into()), txid: entry.txid }
    }
}

/// One page of a scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanPage {
    /// The snapshot that was read.
    pub read_txid: u64,
    /// In key order.
    pub items: Vec<Entry>,
    /// Present in a scan with a delimiter.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prefixes: Option<Vec<String>>,
    /// Null at the end.
    pub next_cursor: Option<String>,
}

impl ScanPage {
    /// Converts the `response` to a scan with the given options.
    pub fn new(response: v1::ScanResponse, keys_only: bool, has_delimiter: bool) -> Self {
        Self {
            read_txid: response.read_txid,
            items: response.items.into_iter().map(|entry| Entry::new(entry, keys_only)).collect(),
            prefixes: has_delimiter.then_some(response.prefixes),
            next_cursor: convert_cursor(response.next_cursor),
        }
    }
}

fn convert_cursor(cursor: String) -> Option<String> {
    (!cursor.is_empty()).then_some(cursor)
}

/// A value and the transaction that wrote it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The value.
    #[serde(flatten)]
    pub value: Value,
    /// The transaction that wrote it.
    pub txid: u64,
}

impl From<v1::Version> for Version {
    fn from(version: v1::Version) -> Self {
        Self { value: version.value.into(), txid: version.txid }
    }
}

/// A key whose value differs between two points.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// The key.
    pub key: String,
    /// Null if the key has no value at `from_txid`.
    pub from: Option<Version>,
    /// Null if the key has no value at `to_txid`.
    pub to: Option<Version>,
}

impl From<v1::Difference> for Difference {
    fn from(v1::Difference { key, from, to }: v1::Difference) -> Self {
        Self { key, from: from.map(Into::into), to: to.map(Into::into) }
    }
}

/// One page of a diff.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiffPage {
    /// The first snapshot.
    pub from_txid: u64,
    /// The second snapshot.
    pub to_txid: u64,
    /// In key order.
    pub items: Vec<Difference>,
    /// Null at the end.
    pub next_cursor: Option<String>,
}

impl From<v1::DiffResponse> for DiffPage {
    fn from(response: v1::DiffResponse) -> Self {
        Self {
            from_txid: response.from_txid,
            to_txid: response.to_txid,
            items: response.items.into_iter().map(Into::into).collect(),
            next_cursor: convert_cursor(response.next_cursor),
        }
    }
}

/// The result of a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The transaction's ID.
    pub txid: u64,
    /// RFC 3339.
    pub commit_time: String,
}

impl From<v1::WriteResponse> for Commit {
    fn from(response: v1::WriteResponse) -> Self {
        Self { txid: response.txid, commit_time: Timestamp(response.commit_time_us).to_string() }
    }
}

/// The kind of a mutation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Operation {
    /// Sets a key.
    Put,
    /// Deletes a key.
    Delete,
}

/// A put or a delete. A put has exactly one of the value fields, and a delete has neither.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mutation {
    /// The kind.
    pub op: Operation,
    /// The key.
    pub key: String,
    /// See [`Value::Text`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub value: Option<String>,
    /// See [`Value::Base64`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub value_base64: Option<String>,
}

impl From<v1::Mutation> for Mutation {
    fn from(mutation: v1::Mutation) -> Self {
        let (op, value, value_base64) = match mutation.value.map(Value::from) {
            Some(Value::Text(text)) => (Operation::Put, Some(text), None),
            Some(Value::Base64(text)) => (Operation::Put, None, Some(text)),
            None => (Operation::Delete, None, None),
        };
        Self { op, key: mutation.key, value, value_base64 }
    }
}

impl TryFrom<Mutation> for v1::Mutation {
    type Error = Error;

    fn try_from(Mutation { op, key, value, value_base64 }: Mutation) -> Result<Self> {
        let value = match (op, value, value_base64) {
            (Operation::Put, Some(text), None) => Value::Text(text),
            (Operation::Put, None, Some(text)) => Value::Base64(text),
            (Operation::Delete, None, None) => return Ok(Self::delete(key)),
            (Operation::Put, ..) => {
                return Err(Error::invalid_argument(format!(
                    "put of key {key:?} needs exactly one of value and value_base64"
                )));
            }
            (Operation::Delete, ..) => {
                return Err(Error::invalid_argument(format!(
                    "delete of key {key:?} has a value; expected none"
                )));
            }
        };
        Ok(Self::put(key, Bytes::try_from(value)?))
    }
}

/// Requires that a key's current version is `txid`, or with 0 that the key is absent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Condition {
    /// The key.
    pub key: String,
    /// The expected version.
    pub txid: u64,
}

/// The body of a request for a transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransactionRequest {
    /// All must hold.
    #[serde(default)]
    pub conditions: Vec<Condition>,
    /// At least one.
    pub mutations: Vec<Mutation>,
}

impl TransactionRequest {
    /// Returns the gRPC request for `tenant`, without a request ID.
    pub fn into_message(self, tenant: String) -> Result<v1::TransactRequest> {
        let convert_condition = |Condition { key, txid }| v1::Condition { key, txid };
        Ok(v1::TransactRequest {
            tenant,
            conditions: self.conditions.into_iter().map(convert_condition).collect(),
            mutations: self.mutations.into_iter().map(TryInto::try_into).collect::<Result<_>>()?,
            request_id: Bytes::new(),
        })
    }
}

/// A committed transaction in a replay or a watch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// The transaction's ID.
    pub txid: u64,
    /// RFC 3339.
    pub commit_time: String,
    /// A UUID in its hyphenated form.
    pub request_id: String,
    /// Identifies the token that wrote it.
    pub writer: String,
    /// Only those that match the selector.
    pub changes: Vec<Mutation>,
}

impl From<v1::Transaction> for Transaction {
    fn from(transaction: v1::Transaction) -> Self {
        Self {
            txid: transaction.txid,
            commit_time: Timestamp(transaction.commit_time_us).to_string(),
            request_id: format_request_id(&transaction.request_id).unwrap_or_default(),
            writer: transaction.writer,
            changes: transaction.changes.into_iter().map(Into::into).collect(),
        }
    }
}

fn format_request_id(bytes: &[u8]) -> Option<String> {
    Some(RequestId(bytes.try_into().ok()?).to_string())
}

/// The last line of a complete replay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryEnd {
    /// The end of the replayed range, inclusive.
    pub through_txid: u64,
}

/// The data of a watch's `progress` event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Every match up to this txid, inclusive, has been sent.
    pub resume_txid: u64,
}

/// An error response, or the last line or event of a stream that failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorBody {
    /// The error.
    pub error: ErrorDetails,
}

/// The fields of an [`Error`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorDetails {
    /// See [`ErrorCode::get_name`](crate::ErrorCode::get_name).
    pub code: String,
    /// Names the parameters and their values.
    pub message: String,
    /// With `history_expired`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention_floor_txid: Option<u64>,
    /// With `future_txid`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committed_txid: Option<u64>,
    /// When a watch or a replay ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resume_txid: Option<u64>,
    /// With `throttled`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// With `outcome_unknown`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
}

impl From<&Error> for ErrorBody {
    fn from(error: &Error) -> Self {
        let error = ErrorDetails {
            code: error.get_code().get_name().to_owned(),
            message: error.message.clone(),
            retention_floor_txid: error.retention_floor_txid,
            committed_txid: error.committed_txid,
            resume_txid: error.resume_txid,
            retry_after_ms: error.retry_after_ms,
            request_id: error.request_id.as_deref().and_then(format_request_id),
        };
        Self { error }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json, to_value};

    use super::*;

    #[test]
    fn mutations_round_trip_through_json() {
        let cases = [
            (v1::Mutation::put("k", ""), json!({"op": "put", "key": "k", "value": ""})),
            (
                v1::Mutation::put("k", vec![0xff]),
                json!({"op": "put", "key": "k", "value_base64": "/w=="}),
            ),
            (v1::Mutation::delete("k"), json!({"op": "delete", "key": "k"})),
        ];
        for (message, expected) in cases {
            assert_eq!(to_value(Mutation::from(message.clone())).unwrap(), expected);
            assert_eq!(from_value::<Mutation>(expected).unwrap().try_into(), Ok(message));
        }
    }

    #[test]
    fn ambiguous_mutations_are_rejected() {
        for input in [
            json!({"op": "put", "key": "k"}),
            json!({"op": "put", "key": "k", "value": "", "value_base64": ""}),
            json!({"op": "put", "key": "k", "value_base64": "*"}),
            json!({"op": "delete", "key": "k", "value": ""}),
        ] {
            let mutation: Mutation = from_value(input.clone()).unwrap();
            assert!(v1::Mutation::try_from(mutation).is_err(), "{input} was accepted");
        }
    }

    #[test]
    fn keys_only_entry_has_no_value() {
        let entry = v1::Entry { key: "k".into(), value: "v".into(), txid: 7 };
        let keys_only = to_value(Entry::new(entry.clone(), true)).unwrap();
        assert_eq!(keys_only, json!({"key": "k", "txid": 7}));
        let complete = to_value(Entry::new(entry, false)).unwrap();
        assert_eq!(complete, json!({"key": "k", "value": "v", "txid": 7}));
    }
}
