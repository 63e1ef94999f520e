//! The metrics that are read from the node's components.

use std::sync::atomic::Ordering::Relaxed;

use logkv_protocol::v1;
use metrics::{counter, gauge};

use crate::node::NodeState;

impl NodeState {
    pub fn get_cache_status(&self) -> v1::CacheStatus {
        let objects = self.cache.get_statistics();
        v1::CacheStatus {
            memory_size_bytes: self.index_context.get_memory_size() + objects.memory_size_bytes,
            disk_size_bytes: objects.size_bytes,
            hit_count: self.statistics.read_count.load(Relaxed).saturating_sub(objects.miss_count),
            miss_count: objects.miss_count,
        }
    }

    pub fn update_gauges(&self) {
        self.admission.memory.update_gauges();
        let cache = self.get_cache_status();
        counter!("logkv_cache_hits_total").absolute(cache.hit_count);
        counter!("logkv_cache_misses_total").absolute(cache.miss_count);
        let objects = ("objects", self.cache.get_statistics().memory_size_bytes);
        for (name, size_bytes) in self.index_context.list_cache_sizes().into_iter().chain([objects])
        {
            gauge!("logkv_cache_memory_share_bytes", "cache" => name).set(size_bytes as f64);
        }
        counter!("logkv_cache_row_misses_total").absolute(self.index_context.get_row_miss_count());
        counter!("logkv_cache_scan_hits_total")
            .absolute(self.index_context.get_cached_scan_count());
        gauge!("logkv_cache_disk_queue_depth").set(self.cache.get_disk_depth());
        gauge!("logkv_index_state_lag_ratio").set(self.index_context.get_state_lag());
        for (name, value) in [
            ("logkv_cache_memory_bytes", cache.memory_size_bytes),
            ("logkv_cache_disk_bytes", cache.disk_size_bytes),
            ("logkv_node_sequencer_connected", self.log.is_connected().into()),
            ("logkv_node_committed_txid", self.log.get_committed_txid().0),
            ("logkv_node_retention_floor_txid", self.log.get_floor_txid().0),
            ("logkv_node_replicas", self.routing.count_replicas() as u64),
            ("logkv_node_overloaded", self.admission.is_overloaded().into()),
            ("logkv_replay_undelivered_bytes", self.changes.get_undelivered_size() as u64),
            ("logkv_change_feeds", self.changes.count_feeds() as u64),
            ("logkv_watches", self.admission.get_watch_count()),
        ] {
            gauge!(name).set(value as f64);
        }
    }
}
