//! The key of the tail's hash table and of the row cache.

use logkv_protocol::Tenant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A key of one replica, which is hashed once.
#[derive(Clone, Copy)]
pub(crate) struct RowKey<'a> {
    /// Random for each replica, because a row is only as current as the replica that maintains it.
    pub seed: u64,
    pub hash: u64,
    pub tenant: &'a str,
    pub key: &'a [u8],
}

impl<'a> RowKey<'a> {
    pub fn new(seed: u64, tenant: Tenant<'a>, key: &'a [u8]) -> Self {
        Self { seed, hash: xxh3_64_with_seed(key, seed ^ tenant.hash.0), tenant: tenant.name, key }
    }

    /// Returns `tenant | 0 | key | suffix`.
    pub fn encode(&self, suffix: &[u8]) -> Vec<u8> {
        [self.tenant.as_bytes(), &[0], self.key, suffix].concat()
    }

    /// Returns whether `bytes` are this key's encoding without a suffix.
    pub fn matches(&self, bytes: &[u8]) -> bool {
        let rest = bytes.strip_prefix(self.tenant.as_bytes()).and_then(<[u8]>::split_first);
        rest == Some((&0, self.key))
    }
}
