//! A shard's tail, divided by tenant hash so that each part has its own lock.
//!
//! A batch of reads touches most shards, so with one lock per shard every worker thread would wait
//! behind each append and each trim (journal/tail-locks.md).

use std::sync::Arc;

use bytes::Bytes;
use logkv_log::record::iterate_transactions;
use logkv_protocol::{HashRange, TenantHash};
use logkv_runtime::Environment;
use parking_lot::RwLock;

use super::tail::Tail;
use super::{ReadError, View};

const PARTITION_COUNT: u64 = 16;
/// Keeps the lock about as briefly as a reader spins before it sleeps.
const MAX_RECORDS_PER_LOCK: usize = 16;

/// Invariant: the tail holds every appended transaction of its tenants above the view's watermark.
pub(crate) struct Contents {
    pub tail: Tail,
    /// `None` until the first manifest is loaded.
    pub view: Option<Arc<View>>,
}

impl Contents {
    pub fn get_view(&self) -> Result<Arc<View>, ReadError> {
        self.view.clone().ok_or(ReadError::NotLoaded)
    }
}

pub(crate) struct Partitions {
    first_hash: u64,
    hashes_per_partition: u64,
    /// In hash order.
    partitions: Box<[RwLock<Contents>]>,
}

impl Partitions {
    pub fn new(environment: &Environment, range: HashRange, seed: u64) -> Self {
        let create_partition =
            |_| RwLock::new(Contents { tail: Tail::new(environment, seed), view: None });
        Self {
            first_hash: range.first.0,
            hashes_per_partition: (range.last.0 - range.first.0) / PARTITION_COUNT + 1,
            partitions: (0..PARTITION_COUNT).map(create_partition).collect(),
        }
    }

    fn get_index(&self, hash: TenantHash) -> usize {
        (hash.0.saturating_sub(self.first_hash) / self.hashes_per_partition)
            .min(PARTITION_COUNT - 1) as usize
    }

    /// Returns the partition of the tenants with `hash`.
    pub fn get_partition(&self, hash: TenantHash) -> &RwLock<Contents> {
        &self.partitions[self.get_index(hash)]
    }

    pub fn iterate_partitions(&self) -> impl Iterator<Item = &RwLock<Contents>> {
        self.partitions.iter()
    }

    /// Returns the view that was set last in every partition.
    pub fn get_view(&self) -> Option<Arc<View>> {
        self.partitions[self.partitions.len() - 1].read().view.clone()
    }

    /// The caller may trim the tails to the view's watermark afterwards.
    pub fn set_view(&self, view: &Arc<View>) {
        self.partitions.iter().for_each(|partition| partition.write().view = Some(view.clone()));
    }

    /// Appends the parts of `slice`, which is in hash order, to their partitions.
    pub fn append_slice(&self, slice: &Bytes) {
        let mut transactions = iterate_transactions(slice).flatten().peekable();
        let (mut start, mut end, mut record_count) = (0, 0, 0);
        while let Some(transaction) = transactions.next() {
            let index = self.get_index(transaction.get_tenant_hash());
            end += transaction.as_bytes().len();
            record_count += transaction.get_change_count();
            let next_index = transactions.peek().map(|next| self.get_index(next.get_tenant_hash()));
            if next_index != Some(index) || record_count >= MAX_RECORDS_PER_LOCK {
                self.partitions[index].write().tail.append_slice(slice.slice(start..end));
                (start, record_count) = (end, 0);
            }
        }
    }
}
