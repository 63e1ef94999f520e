//! Constructors and conversions for the generated messages.

use bytes::Bytes;

use crate::v1::{DeleteRequest, Mutation, Point, PutRequest, TransactRequest, point};
use crate::{Timestamp, Txid};

impl From<Txid> for Point {
    fn from(txid: Txid) -> Self {
        Self { kind: Some(point::Kind::Txid(txid.0)) }
    }
}

impl From<Timestamp> for Point {
    fn from(time: Timestamp) -> Self {
        Self::from_time(time.to_string())
    }
}

impl Point {
    /// Names a point by an RFC 3339 or relative time, which the node parses.
    pub fn from_time(time: impl Into<String>) -> Self {
        Self { kind: Some(point::Kind::Time(time.into())) }
    }
}

impl Mutation {
    /// Sets `key` to `value`.
    pub fn put(key: impl Into<String>, value: impl Into<Bytes>) -> Self {
        Self { key: key.into(), value: Some(value.into()) }
    }

    /// Deletes `key`.
    pub fn delete(key: impl Into<String>) -> Self {
        Self { key: key.into(), value: None }
    }
}

impl From<PutRequest> for TransactRequest {
    fn from(PutRequest { tenant, key, value, request_id }: PutRequest) -> Self {
        let mutations = vec![Mutation::put(key, value)];
        Self { tenant, conditions: Vec::new(), mutations, request_id }
    }
}

impl From<DeleteRequest> for TransactRequest {
    fn from(DeleteRequest { tenant, key, request_id }: DeleteRequest) -> Self {
        Self { tenant, conditions: Vec::new(), mutations: vec![Mutation::delete(key)], request_id }
    }
}
