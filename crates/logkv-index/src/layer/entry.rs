//! One version of one key in a run.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::{Buf, BufMut};
use derive_more::Deref;
use logkv_protocol::{Tenant, TenantHash, Txid};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const HASH_BYTES: usize = 8;
const DELETE: u8 = 0;
const INLINE_VALUE: u8 = 1;
const SOURCE_VALUE: u8 = 2;

/// `tenant hash (big-endian) | tenant | 0 | key`, whose byte order is the order of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deref)]
#[deref(forward)]
pub(crate) struct SortKey(SmallVec<[u8; 112]>);

impl SortKey {
    pub fn new(tenant: Tenant<'_>, key: &[u8]) -> Self {
        let mut bytes = SmallVec::from_slice(&tenant.hash.0.to_be_bytes());
        bytes.extend_from_slice(tenant.name.as_bytes());
        bytes.push(0);
        bytes.extend_from_slice(key);
        Self(bytes)
    }

    pub fn assign_bytes(&mut self, bytes: &[u8]) {
        self.replace_suffix(0, bytes);
    }

    /// Replaces the bytes from `offset` on.
    pub fn replace_suffix(&mut self, offset: usize, bytes: &[u8]) {
        self.0.truncate(offset);
        self.0.extend_from_slice(bytes);
    }
}

/// Returns the tenant and the key of a sort key.
pub(crate) fn parse_sort_key(bytes: &[u8]) -> (Tenant<'_>, &[u8]) {
    let (hash, rest) = bytes.split_first_chunk::<HASH_BYTES>().unwrap_or((&[0; HASH_BYTES], &[]));
    let mut parts = rest.splitn(2, |byte| *byte == 0);
    let name = str::from_utf8(parts.next().unwrap_or_default()).unwrap_or_default();
    (Tenant { hash: TenantHash(u64::from_be_bytes(*hash)), name }, parts.next().unwrap_or_default())
}

/// Returns the tenant hash of a sort key.
pub(crate) fn parse_tenant_hash(sort_key: &[u8]) -> TenantHash {
    TenantHash(sort_key.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes)))
}

pub(crate) fn compute_value_checksum(value: &[u8]) -> u64 {
    xxh3_64(value)
}

/// Bytes of a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub offset: u32,
    pub length: u32,
}

impl Extent {
    pub fn get_range(self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.length)
    }
}

/// ```text
/// key_length u16 | sort key | txid u64 | kind u8 | source_index u32 | transaction offset u32, length u32
/// then the value if it is inline, or its offset u32, length u32 and checksum u64
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Entry<'a> {
    pub sort_key: &'a [u8],
    pub txid: Txid,
    /// The index in the run's sources of the file that the extents are in.
    pub source_index: u32,
    /// The transaction that made the change. Empty in an image.
    pub transaction: Extent,
    pub value: ValueLocation<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ValueLocation<'a> {
    Deleted,
    Inline(&'a [u8]),
    Source { extent: Extent, checksum: u64 },
}

/// Orders entries by sort key, then by txid descending.
pub(crate) fn compare_positions(
    (key, txid): (&[u8], Txid),
    (other_key, other_txid): (&[u8], Txid),
) -> Ordering {
    key.cmp(other_key).then(other_txid.cmp(&txid))
}

impl<'a> Entry<'a> {
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.put_u16_le(self.sort_key.len() as u16);
        buffer.put_slice(self.sort_key);
        buffer.put_u64_le(self.txid.0);
        buffer.put_u8(match self.value {
            ValueLocation::Deleted => DELETE,
            ValueLocation::Inline(_) => INLINE_VALUE,
            ValueLocation::Source { .. } => SOURCE_VALUE,
        });
        for field in [self.source_index, self.transaction.offset, self.transaction.length] {
            buffer.put_u32_le(field);
        }
        match self.value {
            ValueLocation::Deleted => {}
            ValueLocation::Inline(value) => buffer.put_slice(value),
            ValueLocation::Source { extent, checksum } => {
                buffer.put_u32_le(extent.offset);
                buffer.put_u32_le(extent.length);
                buffer.put_u64_le(checksum);
            }
        }
    }

    /// Returns the sort key and the txid, and advances `bytes` past them.
    pub fn decode_position(bytes: &mut &'a [u8]) -> Option<(&'a [u8], Txid)> {
        let key_length = bytes.try_get_u16_le().ok()?;
        Some((bytes.split_off(..usize::from(key_length))?, Txid(bytes.try_get_u64_le().ok()?)))
    }

    pub fn decode(mut bytes: &'a [u8]) -> Option<Self> {
        let decode_extent = |bytes: &mut &[u8]| {
            Some(Extent {
                offset: bytes.try_get_u32_le().ok()?,
                length: bytes.try_get_u32_le().ok()?,
            })
        };
        let (sort_key, txid) = Self::decode_position(&mut bytes)?;
        let (kind, source_index) = (bytes.try_get_u8().ok()?, bytes.try_get_u32_le().ok()?);
        let transaction = decode_extent(&mut bytes)?;
        let value = match kind {
            DELETE => ValueLocation::Deleted,
            INLINE_VALUE => ValueLocation::Inline(bytes),
            SOURCE_VALUE => ValueLocation::Source {
                extent: decode_extent(&mut bytes)?,
                checksum: bytes.try_get_u64_le().ok()?,
            },
            _ => return None,
        };
        Some(Self { sort_key, txid, source_index, transaction, value })
    }

    pub fn is_deleted(&self) -> bool {
        self.value == ValueLocation::Deleted
    }

    pub fn compute_digest(&self) -> u64 {
        let value_checksum = match self.value {
            ValueLocation::Deleted => None,
            ValueLocation::Inline(value) => Some(compute_value_checksum(value)),
            ValueLocation::Source { checksum, .. } => Some(checksum),
        };
        compute_digest(self.sort_key, self.txid, value_checksum)
    }
}

/// Returns a hash of a change that does not depend on where it is stored. A delete has no checksum.
pub(crate) fn compute_digest(sort_key: &[u8], txid: Txid, value_checksum: Option<u64>) -> u64 {
    xxh3_64_with_seed(sort_key, value_checksum.unwrap_or(0).wrapping_add(txid.0))
}
