//! The transactions above the watermark, indexed in memory.
//!
//! Slices are indexed when they arrive, before they are committed. Versions above the committed txid
//! are invisible to every read, so a commit changes nothing here. Keys and values stay in the slices.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use bytes::Bytes;
use logkv_log::record::{TransactionView, iterate_transactions};
use logkv_protocol::Txid;
use logkv_runtime::HashMap;
use smallvec::SmallVec;

/// Bytes of one slice, which is named by its sequence number.
#[derive(Clone, Copy, Debug)]
struct SliceRange {
    slice_number: u64,
    offset: u32,
    length: u32,
}

#[derive(Clone, Copy, Debug)]
struct TailVersion {
    txid: Txid,
    /// `None` for a delete.
    value: Option<SliceRange>,
}

#[derive(Default)]
struct TenantTail {
    /// Each key's versions, in txid order.
    keys: BTreeMap<Box<[u8]>, SmallVec<[TailVersion; 1]>>,
    /// In txid order.
    transactions: VecDeque<(Txid, SliceRange)>,
}

pub(crate) struct TailSlice {
    pub bytes: Bytes,
    pub last_txid: Txid,
    pub record_count: u64,
}

pub(crate) struct Tail {
    /// In log order.
    slices: VecDeque<TailSlice>,
    first_slice_number: u64,
    tenants: HashMap<Box<str>, TenantTail>,
}

/// A key's newest version at some txid: its txid, and its value unless it is a delete.
pub(crate) type VisibleVersion = (Txid, Option<Bytes>);

fn collect_transactions(slice: &[u8]) -> Vec<TransactionView<'_>> {
    iterate_transactions(slice).flatten().collect()
}

impl Tail {
    pub fn new(environment: &logkv_runtime::Environment) -> Self {
        Self {
            slices: VecDeque::new(),
            first_slice_number: 0,
            tenants: HashMap::with_hasher(environment.create_hasher()),
        }
    }

    pub fn iterate_slices(&self) -> impl DoubleEndedIterator<Item = &TailSlice> {
        self.slices.iter()
    }

    pub fn iterate_tenants(&self) -> impl Iterator<Item = &str> {
        self.tenants.keys().map(|name| &**name)
    }

    pub fn append_slice(&mut self, bytes: Bytes) {
        let slice_number = self.first_slice_number + self.slices.len() as u64;
        let locate = |part: &[u8]| SliceRange {
            slice_number,
            offset: (part.as_ptr().addr() - bytes.as_ptr().addr()) as u32,
            length: part.len() as u32,
        };
        let (mut last_txid, mut record_count) = (Txid::ZERO, 0);
        for transaction in collect_transactions(&bytes) {
            let (name, txid) = (transaction.get_tenant().name, transaction.get_txid());
            let tenant = match self.tenants.get_mut(name) {
                Some(tenant) => tenant,
                None => self.tenants.entry(name.into()).or_default(),
            };
            tenant.transactions.push_back((txid, locate(transaction.as_bytes())));
            for change in transaction.iterate_changes() {
                tenant
                    .keys
                    .entry(change.key.into())
                    .or_default()
                    .push(TailVersion { txid, value: change.value.map(locate) });
                record_count += 1;
            }
            last_txid = last_txid.max(txid);
        }
        self.slices.push_back(TailSlice { bytes, last_txid, record_count });
    }

    /// Removes the slices above `txid`, which is the end of a segment.
    pub fn discard_after(&mut self, txid: Txid) {
        if self.slices.back().is_some_and(|slice| slice.last_txid > txid) {
            self.slices.retain(|slice| slice.last_txid <= txid);
            self.tenants
                .retain(|_, tenant| tenant.retain_versions(|version_txid| version_txid <= txid));
        }
    }

    /// Removes one tenant's versions up to `watermark`. Doing one at a time keeps the lock available.
    pub fn trim_tenant(&mut self, name: &str, watermark: Txid) {
        if self
            .tenants
            .get_mut(name)
            .is_some_and(|tenant| !tenant.retain_versions(|txid| txid > watermark))
        {
            self.tenants.remove(name);
        }
    }

    /// Removes the slices up to `watermark`, after every tenant was trimmed to it.
    pub fn take_slices(&mut self, watermark: Txid) -> Vec<TailSlice> {
        let count = self.slices.partition_point(|slice| slice.last_txid <= watermark);
        self.first_slice_number += count as u64;
        self.slices.drain(..count).collect()
    }

    pub fn find_version(&self, tenant: &str, key: &[u8], at: Txid) -> Option<VisibleVersion> {
        self.find_visible(self.tenants.get(tenant)?.keys.get(key)?, at)
    }

    /// Returns a tenant's keys from `start` on, each with its version at `at` if it has one.
    pub fn iterate_keys(
        &self,
        tenant: &str,
        start: &[u8],
        at: Txid,
    ) -> impl Iterator<Item = (&[u8], Option<VisibleVersion>)> {
        let keys = self
            .tenants
            .get(tenant)
            .map(|tenant| tenant.keys.range::<[u8], _>((Bound::Included(start), Bound::Unbounded)));
        keys.into_iter()
            .flatten()
            .map(move |(key, versions)| (&**key, self.find_visible(versions, at)))
    }

    /// Returns a tenant's encoded transactions above `after`, in txid order.
    pub fn iterate_transactions(
        &self,
        tenant: &str,
        after: Txid,
    ) -> impl Iterator<Item = (Txid, Bytes)> {
        let transactions = self.tenants.get(tenant).map(|tenant| {
            tenant
                .transactions
                .range(tenant.transactions.partition_point(|(txid, _)| *txid <= after)..)
        });
        transactions.into_iter().flatten().map(|(txid, range)| (*txid, self.get_bytes(*range)))
    }

    fn find_visible(&self, versions: &[TailVersion], at: Txid) -> Option<VisibleVersion> {
        let version = versions[..versions.partition_point(|version| version.txid <= at)].last()?;
        Some((version.txid, version.value.map(|range| self.get_bytes(range))))
    }

    fn get_bytes(&self, SliceRange { slice_number, offset, length }: SliceRange) -> Bytes {
        self.slices[(slice_number - self.first_slice_number) as usize]
            .bytes
            .slice(offset as usize..(offset + length) as usize)
    }
}

impl TenantTail {
    /// Returns whether any version remains.
    fn retain_versions(&mut self, is_retained: impl Fn(Txid) -> bool) -> bool {
        let previous_count = self.transactions.len();
        self.transactions.retain(|(txid, _)| is_retained(*txid));
        if !self.transactions.is_empty() && self.transactions.len() < previous_count {
            self.keys.retain(|_, versions| {
                versions.retain(|version| is_retained(version.txid));
                !versions.is_empty()
            });
        }
        !self.transactions.is_empty()
    }
}
