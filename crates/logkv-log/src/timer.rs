//! Timers, which make versions expire (journal/expiry.md).
//!
//! A put with a time to live also puts a timer. That is a key of the tenant's *timer tenant*, which has
//! the same hash and a name that no client can use. So the index stores, splits, verifies and rebuilds
//! timers like any other keys, and a scan returns them in the order in which they are due. A second
//! key, which is removed with the timer, finds the time to live by its version.
//!
//! Their times are on the *timer clock*, which is the commit clock less its forward steps.

use logkv_protocol::{Tenant, TenantHash, Timestamp, Txid};

/// The `writer` of the transactions that delete expired versions.
pub const EXPIRY_WRITER: &str = "expiry";
/// Starts every encoded timer.
pub const TIMER_PREFIX: &str = "t";
const TTL_PREFIX: &str = "v";
/// A timer and its [`encode_ttl_key`].
pub(crate) const RECORDS_PER_TIMER: usize = 2;
/// Below every character of a tenant's name, so a timer tenant directly follows its owner.
const TENANT_SUFFIX: &str = "#";
const HEXADECIMAL_DIGITS: usize = 16;

/// The expiry of one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timer<'a> {
    /// When it is due, on the timer clock.
    pub time: Timestamp,
    /// The version.
    pub txid: Txid,
    /// The key that expires.
    pub key: &'a str,
}

impl<'a> Timer<'a> {
    /// Returns the timer's key in its timer tenant.
    pub fn encode(self) -> String {
        let Self { time: Timestamp(time), txid: Txid(txid), key } = self;
        format!("{TIMER_PREFIX}{time:0HEXADECIMAL_DIGITS$x}{txid:0HEXADECIMAL_DIGITS$x}{key}")
    }

    /// Reverses [`Self::encode`].
    pub fn decode(text: &'a str) -> Option<Self> {
        let mut text = text.strip_prefix(TIMER_PREFIX)?;
        let mut take_number = || {
            let (digits, rest) = text.split_at_checked(HEXADECIMAL_DIGITS)?;
            text = rest;
            u64::from_str_radix(digits, 16).ok()
        };
        Some(Self { time: Timestamp(take_number()?), txid: Txid(take_number()?), key: text })
    }
}

/// Returns the key whose value is the `ttl_ms` of the version `txid` of `key`, in 8 little-endian bytes.
pub fn encode_ttl_key(key: &str, Txid(txid): Txid) -> String {
    format!("{TTL_PREFIX}{key}{txid:0HEXADECIMAL_DIGITS$x}")
}

/// The tenant whose keys are another tenant's timers.
pub struct TimerTenant {
    hash: TenantHash,
    name: String,
}

impl TimerTenant {
    /// Names the timer tenant of `owner`.
    pub fn new(owner: Tenant<'_>) -> Self {
        Self { hash: owner.hash, name: [owner.name, TENANT_SUFFIX].concat() }
    }

    /// Returns it as a tenant of the index. Its hash is its owner's.
    pub fn as_tenant(&self) -> Tenant<'_> {
        Tenant { hash: self.hash, name: &self.name }
    }

    /// Returns the name of the owner, if `name` is that of a timer tenant.
    pub fn parse_owner(name: &str) -> Option<&str> {
        name.strip_suffix(TENANT_SUFFIX)
    }
}
