//! Constructors and conversions for the generated messages.

use std::time::Duration;

use bytes::Bytes;

use crate::limits::MAX_PAGE_ROWS;
use crate::v1::{
    Add, Condition, DeleteRequest, Mutation, Point, PutRequest, ReverseHistoryRequest,
    ReverseHistoryResponse, TransactRequest, point,
};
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

impl Condition {
    /// Requires that `txid` wrote the current value of `key`, or with 0 that the key is absent.
    pub fn has_version(key: impl Into<String>, txid: u64) -> Self {
        Self { key: key.into(), txid, ..Self::default() }
    }

    /// Requires that no key under `prefix` was put or deleted after `txid`.
    pub fn is_unchanged(prefix: impl Into<String>, txid: u64) -> Self {
        Self { prefix: Some(prefix.into()), unchanged_since: Some(txid), ..Self::default() }
    }

    /// Returns its prefix if it has one, or else its key.
    pub fn get_key(&self) -> &str {
        self.prefix.as_deref().unwrap_or(&self.key)
    }
}

impl Mutation {
    /// Sets `key` to `value`.
    pub fn put(key: impl Into<String>, value: impl Into<Bytes>) -> Self {
        Self { key: key.into(), value: Some(value.into()), ..Self::default() }
    }

    /// Deletes `key`.
    pub fn delete(key: impl Into<String>) -> Self {
        Self { key: key.into(), ..Self::default() }
    }

    /// Sets `key` to `value`, or deletes it if that is `None`.
    pub fn put_or_delete(key: impl Into<String>, value: Option<Bytes>) -> Self {
        Self { key: key.into(), value, ..Self::default() }
    }

    /// Adds `delta` to `key`. For bounds, convert an [`Add`].
    pub fn add(key: impl Into<String>, delta: i64) -> Self {
        Add { key: key.into(), delta, min: None, max: None }.into()
    }

    /// Makes the version of this put or add expire after `ttl`, rounded up to milliseconds.
    pub fn with_ttl(self, ttl: Duration) -> Self {
        let ttl_ms = ttl.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX);
        Self { ttl_ms: Some(ttl_ms), ..self }
    }

    /// Returns the key, which an add has in a field of its own.
    pub fn get_key(&self) -> &str {
        self.add.as_ref().map_or(&self.key, |add| &add.key)
    }
}

macro_rules! implement_paging {
    ($($request:ty),*) => {$(
        impl $request {
            /// Returns a function from a page's `next_cursor` to the next request, if there is one.
            pub fn prepare_next_request(&self) -> impl FnOnce(&str) -> Option<Self> + use<> {
                let (tenant, limit, with_ttl) = (self.tenant.clone(), self.limit, self.with_ttl);
                let next = Self { tenant, limit, with_ttl, ..Self::default() };
                move |cursor| (!cursor.is_empty()).then(|| Self { cursor: cursor.into(), ..next })
            }
        }
    )*};
}

implement_paging!(crate::v1::ScanRequest, crate::v1::DiffRequest);

impl ReverseHistoryRequest {
    /// Limits its page to what is needed for `remaining_count` more transactions.
    pub fn with_remaining_count(self, remaining_count: u64) -> Self {
        Self { limit: Some(remaining_count.min(MAX_PAGE_ROWS.into()) as u32), ..self }
    }

    /// Returns the request for the page after its own `page`, unless that ends the range. An absent `after`
    /// stays absent, since the retention floor moves.
    pub fn into_next_request(self, page: &ReverseHistoryResponse) -> Option<Self> {
        let has_after = self.after.as_ref().is_some_and(|point| point.kind.is_some());
        let after = has_after.then(|| Txid(page.after_txid).into());
        Some(Self { after, through: Some(Txid(page.next_through_txid?).into()), ..self })
    }
}

impl From<Add> for Mutation {
    fn from(add: Add) -> Self {
        Self { add: Some(add.into()), ..Self::default() }
    }
}

impl From<PutRequest> for TransactRequest {
    fn from(PutRequest { tenant, key, value, request_id }: PutRequest) -> Self {
        let mutations = vec![Mutation::put(key, value)];
        Self { tenant, mutations, request_id, ..Self::default() }
    }
}

impl From<DeleteRequest> for TransactRequest {
    fn from(DeleteRequest { tenant, key, request_id }: DeleteRequest) -> Self {
        Self { tenant, mutations: vec![Mutation::delete(key)], request_id, ..Self::default() }
    }
}
