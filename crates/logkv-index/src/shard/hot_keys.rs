//! The keys that a replica reads most often, with which another replica can warm its memory.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

use logkv_protocol::{Result, Tenant};
use serde::{Deserialize, Serialize};

use super::ShardIndex;

/// A key with a cached row.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HotKey {
    /// Its recent reads. The count saturates.
    pub read_count: u8,
    /// The tenant's stored name.
    pub tenant: String,
    /// The key.
    pub key: Vec<u8>,
}

impl ShardIndex {
    /// Returns up to `max_count` keys, the most often read first. Blocks while it visits the node's rows.
    pub fn list_hot_keys(&self, max_count: usize) -> Vec<HotKey> {
        let (mut keys, min_read_count) = (BinaryHeap::new(), Cell::new(0));
        let is_selected = |read_count| read_count > min_read_count.get();
        self.context.rows.visit_keys(is_selected, |row_key, read_count| {
            let (tenant, key) = (Tenant::from_stored_name(row_key.tenant), row_key.key);
            if self.range.contains(tenant.hash)
                && self.compute_row_hash(tenant, key) == row_key.hash
            {
                keys.push(Reverse(HotKey {
                    read_count,
                    tenant: tenant.name.into(),
                    key: key.into(),
                }));
            }
            if keys.len() > max_count
                && let Some(Reverse(coldest)) = keys.pop()
            {
                min_read_count.set(coldest.read_count);
            }
        });
        keys.into_sorted_vec().into_iter().map(|Reverse(key)| key).collect()
    }

    /// Reads `hot_key`, and offers its row as if this replica had served its reads. Ignores another shard's key.
    pub async fn warm_row(&self, hot_key: &HotKey) -> Result<()> {
        let (tenant, key) = (Tenant::from_stored_name(&hot_key.tenant), &hot_key.key);
        if self.range.contains(tenant.hash) {
            let hash = self.compute_row_hash(tenant, key);
            self.context.rows.raise_ghost_count(hash, hot_key.read_count);
            self.get(tenant, key, self.get_applied_txid()).await?;
        }
        Ok(())
    }
}
