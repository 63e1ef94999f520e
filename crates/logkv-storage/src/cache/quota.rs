//! The division of the cache among the replicas that want their current state in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::ObjectCache;

/// The bytes that each [`CacheQuota`] has asked for, by its ID.
#[derive(Default)]
pub(super) struct Demands(BTreeMap<u64, u64>);

/// One replica's share of the cache. Dropping it returns the share to the others.
pub struct CacheQuota {
    cache: Arc<ObjectCache>,
    id: u64,
}

impl ObjectCache {
    /// Returns the sum of the demands of all replicas.
    pub fn get_demanded_size(&self) -> u64 {
        self.demands.lock().0.values().sum()
    }

    /// Returns the configured limit on bytes in memory.
    pub fn get_memory_capacity(&self) -> u64 {
        self.config.memory_capacity_bytes
    }

    /// Returns whether the memory tier can hold the demands of all replicas.
    pub fn has_state_in_memory(&self) -> bool {
        self.get_demanded_size() <= self.get_memory_capacity()
    }

    /// Creates a quota without any demand.
    pub fn create_quota(self: &Arc<Self>) -> CacheQuota {
        let demands = &mut self.demands.lock().0;
        let id = demands.last_key_value().map_or(0, |(id, _)| id + 1);
        demands.insert(id, 0);
        CacheQuota { cache: self.clone(), id }
    }
}

impl CacheQuota {
    /// Sets the replica's demand, and returns the bytes of it that it may pin. The division is max-min
    /// fair, so a shard that exceeds the cache takes nothing from the small ones.
    pub fn request_bytes(&self, demand_bytes: u64) -> u64 {
        let mut demands: Vec<u64> = {
            let demands = &mut self.cache.demands.lock().0;
            demands.insert(self.id, demand_bytes);
            demands.values().copied().collect()
        };
        demands.sort_unstable();
        let mut remaining_bytes = self.cache.get_pinnable_size();
        for (index, other_bytes) in demands.iter().enumerate() {
            let share_bytes = remaining_bytes / (demands.len() - index) as u64;
            if *other_bytes > share_bytes {
                return demand_bytes.min(share_bytes);
            }
            remaining_bytes -= other_bytes;
        }
        demand_bytes
    }
}

impl Drop for CacheQuota {
    fn drop(&mut self) {
        self.cache.demands.lock().0.remove(&self.id);
    }
}
