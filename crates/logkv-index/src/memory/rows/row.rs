//! One cached version.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::{Buf, Bytes};
use logkv_protocol::Txid;
use logkv_runtime::prefetch_memory;
use smallvec::SmallVec;
use triomphe::ThinArc;

use crate::memory::RowKey;
use crate::shard::VisibleVersion;

struct RowHeader {
    /// Depends on the replica's seed, so it also tells apart the rows that two replicas have of one key.
    hash: u64,
    /// The txid of the version, or for an absent key one from which it is known to be absent.
    txid: Txid,
    /// The txid of the key's next version. It changes under the set's lock.
    next_txid: AtomicU64,
    key_length: u16,
    has_value: bool,
    /// Whether this or a later version may have no value. It changes under the set's lock.
    may_be_deleted: AtomicBool,
}

/// The header, the encoded key and the value, in one allocation.
#[derive(Clone)]
pub(super) struct Row(ThinArc<RowHeader, u8>);

/// With the reference count and the length.
const HEADER_BYTES: usize = size_of::<([usize; 2], RowHeader)>();

/// Returns the memory of a row with `length` bytes of key and value. The allocator has four size classes for
/// each power of two.
pub(super) fn compute_weight(length: usize) -> u64 {
    let size_bytes = HEADER_BYTES + length;
    size_bytes.next_multiple_of((size_bytes.next_power_of_two() / 8).max(16)) as u64
}

/// Returns the memory that a row of `version` would take.
pub(crate) fn compute_row_weight(key: &RowKey<'_>, (_, value): &VisibleVersion) -> u64 {
    compute_weight(key.get_encoded_length() + value.as_ref().map_or(0, Bytes::len))
}

impl Row {
    pub fn new(key: &RowKey<'_>, (txid, value): &VisibleVersion, next_txid: Txid) -> Self {
        let header = RowHeader {
            hash: key.hash,
            txid: *txid,
            next_txid: next_txid.0.into(),
            key_length: key.get_encoded_length() as u16,
            has_value: value.is_some(),
            may_be_deleted: (value.is_none() || next_txid != Txid::MAX).into(),
        };
        // The stack is in the processor's cache, unlike a second allocation.
        let mut bytes = SmallVec::<[u8; 4096]>::new();
        bytes.extend_from_slice(&key.encode());
        bytes.extend_from_slice(value.as_deref().unwrap_or_default());
        Self(ThinArc::from_header_and_slice(header, &bytes))
    }

    fn get_header(&self) -> &RowHeader {
        &self.0.header.header
    }

    pub fn get_hash(&self) -> u64 {
        self.get_header().hash
    }

    pub fn get_txid(&self) -> Txid {
        self.get_header().txid
    }

    pub fn get_next_txid(&self) -> Txid {
        Txid(self.get_header().next_txid.load(Relaxed))
    }

    /// Records a later version at `txid`.
    pub fn record_version(&self, txid: Txid, is_put: bool) {
        let RowHeader { next_txid, may_be_deleted, .. } = self.get_header();
        next_txid.fetch_min(txid.0, Relaxed);
        may_be_deleted.fetch_or(!is_put, Relaxed);
    }

    /// Returns whether its key certainly has a value at `at`, which is at least its txid.
    pub fn proves_value(&self, at: Txid) -> bool {
        let RowHeader { has_value, may_be_deleted, .. } = self.get_header();
        *has_value && (at < self.get_next_txid() || !may_be_deleted.load(Relaxed))
    }

    pub fn is_visible(&self, at: Txid) -> bool {
        (self.get_txid()..self.get_next_txid()).contains(&at)
    }

    pub fn matches(&self, key: &RowKey<'_>) -> bool {
        let RowHeader { hash, key_length, .. } = *self.get_header();
        hash == key.hash && key.matches(&self.0.slice[..usize::from(key_length)])
    }

    pub fn get_key(&self) -> RowKey<'_> {
        let RowHeader { hash, key_length, .. } = *self.get_header();
        RowKey::decode(hash, &self.0.slice[..usize::from(key_length)])
    }

    pub fn get_value(&self) -> Option<&[u8]> {
        let RowHeader { key_length, has_value, .. } = *self.get_header();
        has_value.then(|| &self.0.slice[usize::from(key_length)..])
    }

    pub fn get_weight(&self) -> u64 {
        compute_weight(self.0.slice.len())
    }

    /// Returns the length of its allocation.
    pub fn get_size(&self) -> usize {
        HEADER_BYTES + self.0.slice.len()
    }

    /// Starts loading its first `size_bytes` into the processor's cache.
    pub fn prefetch_bytes(&self, size_bytes: usize) {
        prefetch_memory(self.0.heap_ptr(), size_bytes);
    }

    pub fn into_version(self) -> VisibleVersion {
        let RowHeader { txid, key_length, has_value, .. } = *self.get_header();
        let value = has_value.then(|| {
            let mut bytes = Bytes::from_owner(self);
            bytes.advance(usize::from(key_length));
            bytes
        });
        (txid, value)
    }
}

impl AsRef<[u8]> for Row {
    fn as_ref(&self) -> &[u8] {
        &self.0.slice
    }
}
