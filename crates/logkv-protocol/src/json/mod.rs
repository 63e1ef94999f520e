//! The JSON shapes of the HTTP interface, the command line and export files.
//!
//! Each type corresponds to the gRPC message of the same meaning. A value is `"value"` if it is
//! UTF-8 and `"value_base64"` otherwise. Types that describe a write reject unknown fields, so that
//! a misspelled `conditions` cannot turn into an unconditional write.

mod admin_events;
mod batch_get;
mod rows;
mod tokens;
mod usage;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};

pub use self::admin_events::AdminEventPage;
pub use self::batch_get::BatchGetRequest;
pub use self::rows::{AppendJson, Entry, ScanPage, encode_lines};
pub use self::tokens::TokenPage;
pub use self::usage::UsagePage;
use crate::{Error, RequestId, Result, Timestamp, v1};

/// The result of a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The transaction's ID.
    pub txid: u64,
    /// RFC 3339.
    pub commit_time: String,
    /// One for each add, in request order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub results: Vec<AddResult>,
}

/// The value that an add wrote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddResult {
    /// The key.
    pub key: String,
    /// Decimal, as a read returns it. Many JSON parsers round a number above 2^53.
    pub value: String,
}

impl From<v1::WriteResponse> for Commit {
    fn from(response: v1::WriteResponse) -> Self {
        let convert_result =
            |v1::AddResult { key, value }| AddResult { key, value: value.to_string() };
        Self {
            txid: response.txid,
            commit_time: Timestamp(response.commit_time_us).to_string(),
            results: response.results.into_iter().map(convert_result).collect(),
        }
    }
}

/// The kind of a mutation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Operation {
    /// Sets a key.
    #[default]
    Put,
    /// Deletes a key.
    Delete,
    /// Adds to a key's integer value.
    Add,
}

/// A put, a delete or an add. A put has exactly one of the value fields, and the others have neither.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mutation {
    /// The kind.
    pub op: Operation,
    /// The key.
    pub key: String,
    /// A value that is valid UTF-8.
    pub value: Option<String>,
    /// Any value, in standard Base64 with padding.
    pub value_base64: Option<String>,
    /// Required in an add.
    #[serde(default, deserialize_with = "refuse_null")]
    pub delta: Option<i64>,
    /// The lowest result of an add.
    #[serde(default, deserialize_with = "refuse_null")]
    pub min: Option<i64>,
    /// The highest result of an add.
    #[serde(default, deserialize_with = "refuse_null")]
    pub max: Option<i64>,
    /// The time to live of a put or an add.
    #[serde(default, deserialize_with = "refuse_null")]
    pub ttl_ms: Option<u64>,
}

/// JavaScript encodes NaN as null, which must not remove a bound or make a key permanent.
fn refuse_null<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

impl TryFrom<Mutation> for v1::Mutation {
    type Error = Error;

    fn try_from(mutation: Mutation) -> Result<Self> {
        let Mutation { op, key, value, value_base64, delta, min, max, ttl_ms } = mutation;
        let create_error =
            |cause| Error::invalid_argument(format!("mutation of key {key:?} {cause}"));
        if op != Operation::Add && delta.or(min).or(max).is_some() {
            return Err(create_error("has delta, min or max; expected them only in an add"));
        }
        let mutation = match (op, value, value_base64) {
            (Operation::Put, Some(text), None) => Self::put(key, text),
            (Operation::Put, None, Some(text)) => {
                let value = STANDARD.decode(text).map_err(|error| {
                    Error::invalid_argument(format!("value_base64 is not standard Base64: {error}"))
                })?;
                Self::put(key, value)
            }
            (Operation::Put, ..) => {
                return Err(create_error("needs exactly one of value and value_base64"));
            }
            (Operation::Delete, None, None) => Self::delete(key),
            (Operation::Add, None, None) => {
                let delta = delta.ok_or_else(|| create_error("is an add without delta"))?;
                v1::Add { key, delta, min, max }.into()
            }
            _ => return Err(create_error("has a value; expected one only in a put")),
        };
        Ok(Self { ttl_ms, ..mutation })
    }
}

/// Has either its first two fields or its last two, as [`v1::Condition`] does.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Condition {
    /// The key.
    pub key: Option<String>,
    /// Its expected version, or 0 if it must be absent.
    pub txid: Option<u64>,
    /// The prefix.
    pub prefix: Option<String>,
    /// The txid after which no key under it may have changed.
    pub unchanged_since: Option<u64>,
}

impl TryFrom<Condition> for v1::Condition {
    type Error = Error;

    fn try_from(Condition { key, txid, prefix, unchanged_since }: Condition) -> Result<Self> {
        match (key, txid, prefix, unchanged_since) {
            (Some(key), Some(txid), None, None) => Ok(Self::has_version(key, txid)),
            (None, None, Some(prefix), Some(txid)) => Ok(Self::is_unchanged(prefix, txid)),
            _ => Err(crate::validation::create_condition_error()),
        }
    }
}

/// The body of a request for a transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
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
        Ok(v1::TransactRequest {
            tenant,
            conditions: self
                .conditions
                .into_iter()
                .map(TryInto::try_into)
                .collect::<Result<_>>()?,
            mutations: self.mutations.into_iter().map(TryInto::try_into).collect::<Result<_>>()?,
            ..Default::default()
        })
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

/// The last line of a complete history in reverse.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReverseHistoryEnd {
    /// The end of the range, inclusive.
    pub through_txid: u64,
    /// The `through` that continues beyond the limit, unless the range has no older match.
    pub next_through_txid: Option<u64>,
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
    /// With `history_expired` for a txid in a gap.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous_txid: Option<u64>,
    /// The current version, for a change of a setting whose own is absent or outdated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settings_version: Option<u64>,
    /// With `future_txid`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committed_txid: Option<u64>,
    /// When a watch or a replay ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resume_txid: Option<u64>,
    /// With `throttled`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// With `outcome_unknown`, and when a write is refused because it has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
    /// With `condition_failed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// The version of `key`, or 0 if it is absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub txid: Option<u64>,
    /// With `history_expired` for a time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earliest_time: Option<String>,
}

impl From<&Error> for ErrorBody {
    fn from(error: &Error) -> Self {
        let error = ErrorDetails {
            code: error.get_code().get_name().to_owned(),
            message: error.message.clone(),
            retention_floor_txid: error.retention_floor_txid,
            previous_txid: error.previous_txid,
            settings_version: error.settings_version,
            committed_txid: error.committed_txid,
            resume_txid: error.resume_txid,
            retry_after_ms: error.retry_after_ms,
            request_id: error.request_id.as_deref().and_then(format_request_id),
            key: error.key.clone(),
            txid: error.txid,
            earliest_time: error.earliest_time.clone(),
        };
        Self { error }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, from_slice, from_value, json};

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
            assert_eq!(from_slice::<Value>(&encode_lines([&message])).unwrap(), expected);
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
            json!({"op": "add", "key": "k"}),
            json!({"op": "add", "key": "k", "delta": 1, "value": "1"}),
            json!({"op": "put", "key": "k", "value": "1", "max": 1}),
        ] {
            let mutation: Mutation = from_value(input.clone()).unwrap();
            assert!(v1::Mutation::try_from(mutation).is_err(), "{input} was accepted");
        }
    }
}
