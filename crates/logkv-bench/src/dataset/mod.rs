//! Tenants, keys and values. A key is known by its index in its tenant's bytewise order.

mod keys;
mod values;

use std::ops::Range;

pub use keys::{DIRECTORY_KEY_COUNT, KeySpace, MIN_KEY_SIZE_BYTES};
use logkv_client::KeySelector;
use values::decode_value;
pub use values::{ValueEncoder, ValueId, ValueSizes};

/// The classes of tenants whose results are kept apart, the most active first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Hot,
    Normal,
    LeastActiveHalf,
}

impl Activity {
    pub fn from_rank(rank: usize, tenant_count: usize) -> Self {
        if rank < tenant_count.div_ceil(2) { Self::Normal } else { Self::LeastActiveHalf }
    }
}

pub struct Tenant {
    pub name: String,
    pub keys: KeySpace,
    /// Makes the values of this tenant and run differ from all others.
    pub salt: u64,
    pub activity: Activity,
    /// Whether its history is recorded.
    pub is_sampled: bool,
}

impl Tenant {
    /// Returns the tenant that takes this one's adds and expiring writes. The store decides their changes,
    /// so only the history check covers them, and the verifier's model of this tenant stays exact.
    pub fn get_companion_name(&self) -> String {
        format!("{}-c", self.name)
    }
}

impl Tenant {
    /// Returns the ID of `value`, or a message that no write produced it.
    pub fn identify_value(&self, key: u32, value: Option<&[u8]>) -> Result<ValueId, String> {
        let Some(value) = value else { return Ok(ValueId::ABSENT) };
        decode_value(self.salt, key, value).ok_or_else(|| {
            let (key, size_bytes) = (self.keys.get_key(key), value.len());
            format!("key {key:?} has a value of {size_bytes} bytes that was not written to it")
        })
    }
}

/// A selector and the keys that it matches.
#[derive(Clone, Debug, PartialEq)]
pub struct Selection {
    pub selector: KeySelector,
    pub keys: Range<u32>,
}

impl Selection {
    pub const ALL: Self = Self { selector: KeySelector::Prefix(String::new()), keys: 0..u32::MAX };
}

/// The finalizer of SplitMix64.
pub const fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}
