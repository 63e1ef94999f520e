//! The records of a history file, one JSON object per line.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The `reason` of a request for history past retention.
pub const REASON_EXPIRED: &str = "expired";
/// The `reason` of a transaction that was refused because a condition did not hold.
pub const REASON_CONDITION_FAILED: &str = "condition_failed";

/// Starts the digest of a value that is a decimal 64-bit integer. The value itself follows.
pub(crate) const NUMBER_DIGEST_PREFIX: &str = "int:";

/// Returns the digest that `value` must have if it is a decimal 64-bit integer.
pub fn format_number_digest(value: &[u8]) -> Option<String> {
    const MAX_NUMBER_BYTES: usize = 20;
    let text = (value.len() <= MAX_NUMBER_BYTES).then(|| str::from_utf8(value))?.ok()?;
    text.parse::<i64>().is_ok().then(|| [NUMBER_DIGEST_PREFIX, text].concat())
}

/// One request, with its retries, and its answer. All times are from one monotonic clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The request and its result.
    #[serde(flatten)]
    pub operation: Operation,
    /// The tenant of the request.
    pub tenant: String,
    /// A time before the request was sent.
    pub invoke_us: u64,
    /// A time after the answer arrived. Only an unknown outcome may omit it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub complete_us: Option<u64>,
    /// Whether the request took effect.
    pub outcome: Outcome,
    /// Why it did not, such as [`REASON_EXPIRED`] or [`REASON_CONDITION_FAILED`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

/// Whether a request took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It succeeded.
    Ok,
    /// No attempt was applied.
    Refused,
    /// An attempt may have been applied, or may still be.
    Unknown,
}

/// The `op` field and the fields that depend on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Operation {
    /// Writes one key.
    Put(Write),
    /// Deletes one key.
    Delete(Write),
    /// A multi-key or conditional transaction.
    Txn(Transaction),
    /// Reads one key.
    Get(Get),
    /// Reads several keys at one snapshot.
    BatchGet(BatchGet),
    /// Reads a prefix, following cursors to `limit` rows or the end.
    Scan(Scan),
    /// One connection of a watch.
    Watch(Stream),
    /// One connection of a history replay.
    Replay(Stream),
    /// A part of the tenant's whole log. The parts are contiguous from txid 0, and the last one
    /// starts after the tenant's other records have completed.
    FinalReplay(Stream),
    /// Destroys the tenant. The final replays must cover its writes up to the deletion.
    DeleteTenant {
        /// The acknowledged txid.
        #[serde(skip_serializing_if = "Option::is_none")]
        txid: Option<u64>,
    },
    /// Sets the tenant's retention, or reads its floor.
    Retention {
        /// The retention that was set.
        #[serde(skip_serializing_if = "Option::is_none")]
        retention_ms: Option<u64>,
        /// The floor that was read.
        #[serde(skip_serializing_if = "Option::is_none")]
        floor_txid: Option<u64>,
    },
}

/// A put or a delete.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Write {
    /// The key.
    pub key: String,
    /// Any digest of the value; `None` for a delete.
    pub value_hash: Option<String>,
    /// The acknowledged txid.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub txid: Option<u64>,
}

/// A multi-key or conditional transaction.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Transaction {
    /// What must hold immediately before it commits.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub conditions: Vec<Condition>,
    /// By prefix, the txid after which no key under it may have changed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unchanged_since: BTreeMap<String, u64>,
    /// Its puts and deletes.
    pub mutations: Vec<KeyValue>,
    /// Its adds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub adds: Vec<Add>,
    /// The time to live of each key that has one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub ttl_ms: BTreeMap<String, u64>,
    /// The acknowledged txid.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub txid: Option<u64>,
}

/// An add of a transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Add {
    /// The key.
    pub key: String,
    /// What is added.
    pub delta: i64,
    /// The lowest result.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min: Option<i64>,
    /// The highest result.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max: Option<i64>,
    /// The acknowledged result.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<i64>,
}

/// A condition of a transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    /// The key.
    pub key: String,
    /// The required version, or 0 if the key must be absent.
    pub txid: u64,
}

/// A mutation, or a row of a scan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyValue {
    /// The key.
    pub key: String,
    /// The digest of the value; `None` for a delete.
    pub value_hash: Option<String>,
}

/// A read of one key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Get {
    /// The key.
    pub key: String,
    /// `None` for a latest read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub as_of_txid: Option<u64>,
    /// The digest of the returned value; `None` if the key was absent.
    pub value_hash: Option<String>,
    /// The snapshot that the answer names.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub read_txid: Option<u64>,
}

/// A read of several keys.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BatchGet {
    /// The requested keys.
    pub keys: Vec<String>,
    /// The returned items, in their order.
    #[serde(default)]
    pub rows: Vec<KeyValue>,
    /// `None` for a latest read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub as_of_txid: Option<u64>,
    /// The snapshot that the answer names.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub read_txid: Option<u64>,
}

/// A read of a prefix.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Scan {
    /// Empty for the whole tenant.
    pub prefix: String,
    /// `None` for a latest read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub as_of_txid: Option<u64>,
    /// The exclusive lower bound of the keys.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub start_after: Option<String>,
    /// The exclusive upper bound of the keys.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end_before: Option<String>,
    /// Whether the highest key is first.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub reverse: bool,
    /// The number of rows requested.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<u64>,
    /// The rows of all pages.
    pub rows: Vec<KeyValue>,
    /// Whether the last page had a cursor.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub has_more: Option<bool>,
    /// The snapshot that the answer names.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub read_txid: Option<u64>,
}

/// One connection of a watch or a replay.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stream {
    /// The one key that it follows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// The prefix that it follows. With neither `key` nor `prefix`, the whole tenant.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prefix: Option<String>,
    /// The exclusive start, if the request named one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after_txid: Option<u64>,
    /// Shared by the connections that resume one another.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub subscription: Option<String>,
    /// What arrived, in order.
    pub events: Vec<Event>,
    /// Why the connection ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end: Option<End>,
    /// The last resume token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resume_txid: Option<u64>,
    /// The inclusive end of a replay.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub through_txid: Option<u64>,
}

/// Why a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum End {
    /// It reached `through_txid`.
    Complete,
    /// The node cut off a slow subscriber.
    CutOff,
    /// The client closed it, or the node failed.
    Closed,
    /// Its position fell below the retention floor.
    Expired,
}

/// One message of a stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "an event needs either txid and key, or progress_txid")]
pub enum Event {
    /// One change of a transaction.
    Change {
        /// The transaction.
        txid: u64,
        /// The changed key.
        key: String,
        /// The digest of the value; `None` for a delete.
        value_hash: Option<String>,
        /// A time after it arrived.
        #[serde(skip_serializing_if = "Option::is_none")]
        at_us: Option<u64>,
    },
    /// A statement that every match through a txid has been sent.
    Progress {
        /// The inclusive txid.
        progress_txid: u64,
        /// A time after it arrived.
        #[serde(skip_serializing_if = "Option::is_none")]
        at_us: Option<u64>,
    },
}
