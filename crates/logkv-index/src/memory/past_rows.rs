//! The superseded versions that reads of the past have waited for. Readers of one snapshot share them.
//!
//! They have a cache of their own because they are read for a shorter time than current rows, and each hit may
//! save a request to the bucket.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use logkv_protocol::Txid;

use super::budget::DivisionTrigger;
use super::{RowCache, RowKey, compute_row_weight};
use crate::shard::VisibleVersion;

pub(crate) struct PastRowCache {
    pub rows: RowCache,
    hit_count: AtomicU64,
    trigger: Arc<DivisionTrigger>,
}

impl PastRowCache {
    /// The largest share of the rows' memory.
    pub const MAX_SHARE: f64 = 0.25;

    pub fn new(total_bytes: u64, trigger: Arc<DivisionTrigger>) -> Self {
        let rows = RowCache::new((total_bytes as f64 * Self::MAX_SHARE) as u64);
        Self { rows, hit_count: 0.into(), trigger }
    }

    pub fn get_hit_count(&self) -> u64 {
        self.hit_count.load(Relaxed)
    }

    /// See [`RowCache::find_version`].
    pub fn find_version(&self, key: &RowKey<'_>, at: Txid) -> Option<VisibleVersion> {
        self.rows.find_version(key, at).inspect(|_| _ = self.hit_count.fetch_add(1, Relaxed))
    }

    /// See [`RowCache::insert_past_version`].
    pub fn insert_past_version(&self, key: &RowKey<'_>, version: &VisibleVersion, at: Txid) {
        self.rows.insert_past_version(key, version, at);
        self.trigger.record_offer(compute_row_weight(key, version));
    }
}
