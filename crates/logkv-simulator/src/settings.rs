//! The shape of one run. Sizes are far below the defaults, so that a few hundred writes cause
//! flushes, merges, images, splits, evictions, backpressure and deletions.

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::time::Duration;

use logkv_compute::{DEFAULT_RELAY_GROUP_SIZE, MAX_SMALL_CLUSTER_NODES};
use logkv_index::IndexConfig;
use logkv_protocol::limits::DEFAULT_RETENTION;
use logkv_sequencer::SequencerConfig;

use crate::Random;

/// Everything about a run but its faults.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Sequencer processes.
    pub sequencer_count: usize,
    /// Compute nodes.
    pub node_count: usize,
    /// Each role's servers are assigned to these zones in turn. The clients are in the first one.
    pub zone_count: usize,
    /// Whether the first node runs on the first sequencer's host.
    pub shares_host: bool,
    /// Of every sequencer, except for the address.
    pub sequencer: SequencerConfig,
    /// Of every node.
    pub index: IndexConfig,
    /// Of each node's disk cache.
    pub cache_capacity_bytes: u64,
    /// Of each node's disk cache.
    pub cache_chunk_size_bytes: u64,
    /// Of the objects that each node holds in memory.
    pub cache_memory_capacity_bytes: u64,
    /// Of each watch on a node.
    pub watch_buffer_bytes: usize,
    /// See [`logkv_compute::NodeConfig::max_waiting_requests`].
    pub max_waiting_requests: usize,
    /// See [`logkv_compute::NodeConfig::max_small_cluster_nodes`].
    pub max_small_cluster_nodes: usize,
    /// See [`logkv_compute::NodeConfig::relay_group_size`].
    pub relay_group_size: NonZeroUsize,
    /// One way, between any two hosts.
    pub max_network_latency: Duration,
    /// Of each half of a bucket request.
    pub bucket_latency_ms: RangeInclusive<u64>,
    /// The share of polls that are postponed.
    pub stall_probability: f64,
    /// Of each client's requests.
    pub client_timeout: Duration,
    /// The requests that all clients together start each second.
    pub requests_per_s: u64,
    /// Tenants, of which the first are the busiest.
    pub tenant_count: usize,
    /// Keys of each tenant.
    pub key_count: usize,
    /// Of most values. A few are far larger.
    pub max_value_bytes: u64,
    /// Concurrent watches.
    pub watch_count: usize,
    /// Whether a run with watches also follows the feed of all tenants.
    pub follows_feed: bool,
    /// Whether the run lasts until every write has expired and its segment is deleted.
    pub waits_for_expiry: bool,
    /// Whether tenants are deleted, and get retentions of their own.
    pub changes_tenants: bool,
    /// Whether the run enables the fast log before its script.
    pub has_fast_log: bool,
    /// The directory of `tests/fixtures` with the store that the run continues.
    pub fixture_name: Option<&'static str>,
}

impl Settings {
    /// Returns the zone of the sequencer or the node at `index`, which is empty without zones.
    pub fn get_zone(&self, index: usize) -> String {
        index.checked_rem(self.zone_count).map_or(String::new(), |index| format!("zone-{index}"))
    }

    /// Draws each setting independently.
    pub fn from_random(random: &Random) -> Self {
        let sequencer = draw_sequencer_config(random);
        let mut settings = Self {
            sequencer_count: random.choose_item(&[1, 2, 2, 2, 3, 3]),
            node_count: random.choose_item(&[1, 2, 2, 3, 3, 4]),
            zone_count: 0,
            shares_host: random.draw_bool(0.2),
            waits_for_expiry: sequencer.retention.as_secs() <= 10 && random.draw_bool(0.5),
            sequencer,
            index: draw_index_config(random),
            cache_capacity_bytes: random.choose_item(&[4 << 10, 64 << 10, 64 << 20]),
            cache_chunk_size_bytes: random.choose_item(&[256, 4 << 10, 256 << 10]),
            cache_memory_capacity_bytes: random.choose_item(&[0, 16 << 10, 64 << 20]),
            watch_buffer_bytes: random.choose_item(&[500, 16 << 20]),
            max_waiting_requests: 64 << 10,
            max_small_cluster_nodes: MAX_SMALL_CLUSTER_NODES,
            relay_group_size: DEFAULT_RELAY_GROUP_SIZE,
            max_network_latency: Duration::from_micros(random.choose_item(&[100, 2000, 15_000])),
            bucket_latency_ms: random.choose_item(&[0..=2, 2..=25, 10..=100]),
            stall_probability: random.choose_item(&[0.0, 0.001, 0.01]),
            client_timeout: Duration::from_secs(random.choose_item(&[2, 5, 15])),
            requests_per_s: random.choose_item(&[15, 30, 50]),
            tenant_count: random.choose_item(&[1, 3, 6, 10]),
            key_count: random.choose_item(&[2, 8, 40]),
            max_value_bytes: random.choose_item(&[10, 150, 1500]),
            watch_count: random.choose_item(&[1, 3, 6]),
            follows_feed: true,
            changes_tenants: false,
            has_fast_log: false,
            fixture_name: None,
        };
        // A compaction takes a round trip for each tiny file or uncached block. On the slow bucket,
        // that alone would exceed the deadlines of the liveness checks.
        if *settings.bucket_latency_ms.end() > 25 {
            settings.cache_capacity_bytes = settings.cache_capacity_bytes.max(256 << 10);
            settings.cache_chunk_size_bytes = settings.cache_chunk_size_bytes.max(4 << 10);
            settings.index.block_size_bytes = settings.index.block_size_bytes.max(256);
            settings.index.key_file_entry_count = settings.index.key_file_entry_count.max(16);
        }
        // Derived instead of drawn, so that the other settings of a seed do not depend on them.
        settings.changes_tenants = settings.requests_per_s == 30;
        settings.index.state_block_size_bytes = settings.index.block_size_bytes;
        settings.index.state_inline_value_bytes = 100 + 10 * settings.index.inline_value_bytes;
        settings.index.min_state_run_bytes = 100 * settings.index.flush_record_count;
        settings.index.key_range_bytes = settings.index.min_state_run_bytes;
        // Few epochs of a run would reach the default.
        settings.sequencer.min_sublane_width = match settings.watch_count {
            3 => 2,
            6 => 20,
            _ => settings.sequencer.min_sublane_width,
        };
        settings.zone_count = match settings.key_count {
            2 => 2,
            8 => 3,
            _ => 0,
        };
        // Three or four nodes then have two relays, and two nodes one each.
        if settings.tenant_count <= 3 {
            settings.relay_group_size =
                NonZeroUsize::MIN.saturating_add(usize::from(settings.node_count > 2));
        }
        // Four nodes then follow the rules, and have the message interval, of hundreds.
        if random.draw_bool(0.3) {
            settings.max_small_cluster_nodes = random.choose_item(&[0, 1, 2]);
            settings.sequencer.message_interval_per_node = Duration::from_millis(15);
        }
        settings.sequencer.read_horizon = random
            .choose_item(&[None, Some(0), Some(70), Some(130), Some(130)])
            .map(Duration::from_millis);
        settings
    }
}

fn draw_sequencer_config(random: &Random) -> SequencerConfig {
    let retentions = [5, 5, 10, 10, 20, DEFAULT_RETENTION.as_secs()];
    let mut config = SequencerConfig::new(String::new());
    config.retention = Duration::from_secs(random.choose_item(&retentions));
    config.shard_count = random.choose_item(&[1, 1, 2, 3]);
    config.replica_count = random.choose_item(&[1, 1, 2]);
    config.split_size_bytes = random.choose_item(&[300, 2000, config.split_size_bytes]);
    config.segment_size_bytes = random.choose_item(&[100, config.segment_size_bytes]);
    config.segment_interval = Duration::from_millis(random.choose_item(&[1, 7, 150]));
    config.fast_segment_interval = config.segment_interval;
    config.max_tail_size.record_count = random.choose_item(&[60, 100_000, 100_000]);
    config.cache_size_bytes = random.choose_item(&[1000, config.cache_size_bytes]);
    // A successor then serves before the nodes give up on its predecessor, which leases must cover.
    if random.draw_bool(0.3) {
        (config.lease, config.takeover_timeout) =
            (Duration::from_millis(300), Duration::from_millis(150));
    }
    config.time_chunk_entry_count = random.choose_item(&[4, 32, 8192]);
    config
}

fn draw_index_config(random: &Random) -> IndexConfig {
    IndexConfig {
        memory_size_bytes: random.choose_item(&[8 << 10, 64 << 20]),
        block_size_bytes: random.choose_item(&[32, 256, 8 << 10]),
        key_file_entry_count: random.choose_item(&[3, 16, 1000]),
        flush_file_size_bytes: random.choose_item(&[500, 64 << 10]),
        file_size_bytes: random.choose_item(&[6 << 10, 64 << 10]),
        inline_value_bytes: random.choose_item(&[0, 64]),
        flush_record_count: random.choose_item(&[6, 20, 50]),
        flush_interval: Duration::from_millis(random.choose_item(&[300, 1000, 5000])),
        min_window_size_bytes: random.choose_item(&[2000, 20_000, 1 << 30]),
        min_snapshot_interval: Duration::from_secs(random.choose_item(&[2, 6, 12])),
        deletion_delay: Duration::from_millis(random.choose_item(&[300, 1000, 5000])),
        page_work_limit: random.choose_item(&[4, 30, 50_000]),
        max_inline_file_count: random.choose_item(&[0, 4, 12]),
        window_list_length: random.choose_item(&[2, 4]),
        leaf_key_count: 2,
        ..IndexConfig::default()
    }
}
