//! The keys of the hashed and of the ordered indexes, in the tail and in the caches.

use std::sync::Arc;

use logkv_protocol::Tenant;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A key of one replica, which is hashed once.
#[derive(Clone, Copy)]
pub(crate) struct RowKey<'a> {
    /// Its seed is random for each replica, because a row is only as current as the replica that maintains it.
    pub hash: u64,
    pub tenant: &'a str,
    pub key: &'a [u8],
}

impl<'a> RowKey<'a> {
    pub fn new(seed: u64, tenant: Tenant<'a>, key: &'a [u8]) -> Self {
        Self { hash: xxh3_64_with_seed(key, seed ^ tenant.hash.0), tenant: tenant.name, key }
    }

    /// Returns `tenant | 0 | key`.
    pub fn encode(&self) -> SmallVec<[u8; 128]> {
        let mut bytes = SmallVec::from_slice(self.tenant.as_bytes());
        bytes.push(0);
        bytes.extend_from_slice(self.key);
        bytes
    }

    pub fn get_encoded_length(&self) -> usize {
        self.tenant.len() + 1 + self.key.len()
    }

    /// Reverses [`Self::encode`], for a key with `hash`.
    pub fn decode(hash: u64, bytes: &'a [u8]) -> Self {
        Self::try_decode(hash, bytes).expect("a tenant is ASCII, and ends with a zero")
    }

    /// Like [`Self::decode`], for bytes from a file.
    pub fn try_decode(hash: u64, bytes: &'a [u8]) -> Option<Self> {
        let length = bytes.iter().position(|byte| *byte == 0)?;
        Some(Self {
            hash,
            tenant: str::from_utf8(&bytes[..length]).ok()?,
            key: &bytes[length + 1..],
        })
    }

    /// Returns whether `bytes` are this key's encoding.
    pub fn matches(&self, bytes: &[u8]) -> bool {
        let rest = bytes.strip_prefix(self.tenant.as_bytes()).and_then(<[u8]>::split_first);
        rest == Some((&0, self.key))
    }
}

/// Among the keys of one tenant, it is ordered like its key. Most comparisons end in `head`, without a cache miss
/// for the rest.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OrderedKey {
    /// The start of the key, padded with zeros.
    head: [u64; 2],
    /// See [`RowKey::encode`].
    pub encoded_key: Arc<[u8]>,
}

impl OrderedKey {
    pub fn new(key: &[u8], encoded_key: Arc<[u8]>) -> Self {
        let mut head = [[0; 8]; 2];
        head.as_flattened_mut().iter_mut().zip(key).for_each(|(byte, source)| *byte = *source);
        Self { head: head.map(u64::from_be_bytes), encoded_key }
    }

    pub fn from_row_key(key: &RowKey<'_>) -> Self {
        Self::new(key.key, key.encode()[..].into())
    }
}
