//! The newest version, below the tail, of the keys that were read recently.
//!
//! A hit replaces a filter probe per run, two binary searches and a system call by one hash lookup.
//!
//! Invariant: if a key has a row, the row is at least as new as every version that has left the tail.
//! So a read that finds no version in the tail may use a row that is not above its txid. The shard
//! keeps the invariant by updating rows before it trims the tail, and by inserting a row only while
//! the watermark at which it was read is current.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use logkv_protocol::{Tenant, Txid};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::shard::VisibleVersion;

/// A larger value is read from the disk cache, at a cost that is small beside that of sending it.
const MAX_VALUE_BYTES: usize = 16 << 10;
/// The cache's slot, its index and its entry for an evicted key, and the allocation's header.
const OVERHEAD_BYTES: u64 = 160;
const TYPICAL_ROW_BYTES: u64 = 1 << 10;

/// A key of one replica, hashed once for the tail and the row cache.
#[derive(Clone, Copy)]
pub(crate) struct RowKey<'a> {
    /// Random for each replica, because a row is only as new as the tail that maintains it.
    seed: u64,
    pub hash: u64,
    pub tenant: &'a str,
    pub key: &'a [u8],
}

impl<'a> RowKey<'a> {
    pub fn new(seed: u64, tenant: Tenant<'a>, key: &'a [u8]) -> Self {
        Self { seed, hash: xxh3_64_with_seed(key, seed ^ tenant.hash.0), tenant: tenant.name, key }
    }

    /// Returns `tenant | 0 | key | suffix`.
    pub fn encode(&self, suffix: &[u8]) -> Arc<[u8]> {
        [self.tenant.as_bytes(), &[0], self.key, suffix].concat().into()
    }

    /// Returns whether `bytes` are this key's encoding without a suffix.
    pub fn matches(&self, bytes: &[u8]) -> bool {
        let rest = bytes.strip_prefix(self.tenant.as_bytes()).and_then(<[u8]>::split_first);
        rest == Some((&0, self.key))
    }
}

#[derive(Clone)]
struct Row {
    /// The txid of the version, or for an absent key one from which it is known to be absent.
    txid: Txid,
    key_length: u16,
    has_value: bool,
    /// The encoded key, then the value.
    bytes: Arc<[u8]>,
}

impl Row {
    /// Returns `None` for a value that is too large.
    fn new(key: &RowKey<'_>, txid: Txid, value: Option<&[u8]>) -> Option<Self> {
        let suffix =
            Some(value.unwrap_or_default()).filter(|value| value.len() <= MAX_VALUE_BYTES)?;
        let bytes = key.encode(suffix);
        let key_length = (bytes.len() - suffix.len()) as u16;
        Some(Self { txid, key_length, has_value: value.is_some(), bytes })
    }

    fn matches(&self, key: &RowKey<'_>) -> bool {
        key.matches(&self.bytes[..usize::from(self.key_length)])
    }

    fn into_version(self) -> VisibleVersion {
        let value = self.has_value.then(|| {
            let mut bytes = Bytes::from_owner(self.bytes);
            bytes::Buf::advance(&mut bytes, usize::from(self.key_length));
            bytes
        });
        (self.txid, value)
    }
}

#[derive(Clone)]
struct RowWeighter;

impl Weighter<(u64, u64), Row> for RowWeighter {
    fn weight(&self, _: &(u64, u64), row: &Row) -> u64 {
        // The allocator rounds a size up by an eighth on average.
        row.bytes.len() as u64 * 9 / 8 + OVERHEAD_BYTES
    }
}

pub(crate) struct RowCache(Cache<(u64, u64), Row, RowWeighter, FixedState>);

impl RowCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self(super::create_cache(capacity_bytes, TYPICAL_ROW_BYTES, RowWeighter))
    }

    pub fn get_size(&self) -> u64 {
        self.0.weight()
    }

    /// Returns the row of `key`, unless it is above `at`.
    pub fn find_version(&self, key: &RowKey<'_>, at: Txid) -> Option<VisibleVersion> {
        let row = self.0.get(&(key.seed, key.hash))?;
        (row.txid <= at && row.matches(key)).then(|| row.into_version())
    }

    pub fn insert_version(&self, key: &RowKey<'_>, txid: Txid, value: Option<&[u8]>) {
        if let Some(row) = Row::new(key, txid, value) {
            self.0.insert((key.seed, key.hash), row);
        }
    }

    /// Replaces the row of `key`, if it has an older one.
    pub fn update_version(&self, key: &RowKey<'_>, txid: Txid, value: Option<&[u8]>) {
        let id = (key.seed, key.hash);
        if self.0.peek(&id).is_some_and(|row| row.txid < txid && row.matches(key))
            && Row::new(key, txid, value).is_none_or(|row| self.0.replace(id, row, true).is_err())
        {
            self.0.remove(&id);
        }
    }
}
