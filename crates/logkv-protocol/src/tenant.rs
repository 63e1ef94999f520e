//! Tenant names and the hash order in which shards divide them.
//!
//! A deletion ends one *incarnation* of a name. The log and the index hold the first under the name
//! itself, and the later ones under the *stored names* `NAME.1`, `NAME.2` and so on. All have the hash of
//! `NAME`, so they share a shard and their request IDs, and nothing else.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::limits::MAX_TENANT_BYTES;
use crate::{Error, Result};

const INCARNATION_SEPARATOR: char = '.';

/// The XXH3 hash of a tenant's name. It is part of the stored format.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct TenantHash(pub u64);

impl TenantHash {
    /// Hashes a tenant's name.
    pub fn from_name(name: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name))
    }
}

/// A borrowed tenant name with its hash. The derived order, by hash and then by name, is the
/// order of segments and layers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tenant<'a> {
    /// Invariant: the hash of [`Self::get_public_name`].
    pub hash: TenantHash,
    /// Invariant: matches `[a-z0-9-]{1,63}`, or is a stored name.
    pub name: &'a str,
}

impl<'a> Tenant<'a> {
    /// Validates and hashes `name`.
    pub fn parse(name: &'a str) -> Result<Self> {
        let is_allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        if !(1..=MAX_TENANT_BYTES).contains(&name.len()) || !name.bytes().all(is_allowed) {
            let excerpt = &name[..name.floor_char_boundary(2 * MAX_TENANT_BYTES)];
            return Err(Error::invalid_argument(format!(
                "tenant {excerpt:?} does not match [a-z0-9-]{{1,{MAX_TENANT_BYTES}}}"
            )));
        }
        Ok(Self { hash: TenantHash::from_name(name.as_bytes()), name })
    }

    /// Hashes a name that the log or the index holds.
    pub fn from_stored_name(name: &'a str) -> Self {
        let public_name = Self { hash: TenantHash::default(), name }.get_public_name();
        Self { hash: TenantHash::from_name(public_name.as_bytes()), name }
    }

    /// Returns whether it holds the store's own records. No client can name such a tenant.
    pub fn is_system(self) -> bool {
        self.name.starts_with('_')
    }

    /// Returns the name that clients use.
    pub fn get_public_name(self) -> &'a str {
        self.name.split_once(INCARNATION_SEPARATOR).map_or(self.name, |(name, _)| name)
    }

    /// Returns the number of deletions that precede this stored name.
    pub fn get_incarnation(self) -> u32 {
        let suffix = self.name.split_once(INCARNATION_SEPARATOR).map(|(_, suffix)| suffix);
        suffix.and_then(|suffix| suffix.parse().ok()).unwrap_or(0)
    }

    /// Returns the stored name of `incarnation`, unless it is the public name.
    pub fn create_stored_name(self, incarnation: u32) -> Option<Box<str>> {
        (incarnation > 0).then(|| {
            format!("{}{INCARNATION_SEPARATOR}{incarnation}", self.get_public_name()).into()
        })
    }
}

impl fmt::Display for Tenant<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_public_name().fmt(formatter)
    }
}

/// The tenant hashes from `first` to `last`, both inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HashRange {
    /// Invariant: `first <= last`.
    pub first: TenantHash,
    /// Inclusive.
    pub last: TenantHash,
}

impl HashRange {
    /// Every tenant.
    pub const ALL: Self = Self { first: TenantHash(0), last: TenantHash(u64::MAX) };

    /// Returns whether `hash` is in the range.
    pub fn contains(self, hash: TenantHash) -> bool {
        self.first <= hash && hash <= self.last
    }

    /// Returns whether the ranges share a hash.
    pub fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }
}
