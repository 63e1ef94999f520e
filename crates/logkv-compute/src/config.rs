//! The settings of a compute node.

use std::num::NonZeroUsize;
use std::time::Duration;

use logkv_feed::DEFAULT_RELAY_GROUP_SIZE;
use logkv_index::IndexConfig;
use logkv_log::ClusterSecrets;
use logkv_storage::CacheConfig;

/// The default of [`NodeConfig::max_small_cluster_nodes`].
pub const MAX_SMALL_CLUSTER_NODES: usize = 48;

/// The settings of a compute node.
#[derive(Clone)]
pub struct NodeConfig {
    /// Where clients and other nodes reach this node.
    pub url: String,
    /// Empty if the node has none.
    pub zone: String,
    /// The disk cache. Each store gets a subdirectory of each of `cache.directories`.
    pub cache: CacheConfig,
    /// The index.
    pub index: IndexConfig,
    /// The token that may do everything. Without one, only tenant tokens are accepted.
    pub admin_token: Option<String>,
    /// A second admin token, which is accepted during a rotation.
    pub secondary_admin_token: Option<String>,
    /// What authenticates the store's processes and signs its tokens.
    pub cluster_secrets: ClusterSecrets,
    /// A live watch whose undelivered transactions exceed this size is cut off.
    pub watch_buffer_bytes: usize,
    /// The pipelined requests that may have a task of their own, to wait for the bucket or the sequencer.
    /// A scan counts as up to 64, which is therefore the minimum.
    pub max_waiting_requests: usize,
    /// With more nodes, a node waits for a shard's replicas instead of loading the shard itself.
    pub max_small_cluster_nodes: usize,
    /// A cluster with more nodes has one relay for each this many.
    pub relay_group_size: NonZeroUsize,
    /// A request that takes this long is logged with its stages.
    pub slow_request_threshold: Duration,
}

impl NodeConfig {
    /// Returns the defaults.
    pub fn new(url: String, cache: CacheConfig, cluster_secrets: ClusterSecrets) -> Self {
        Self {
            url,
            zone: String::new(),
            cache,
            index: IndexConfig::default(),
            admin_token: None,
            secondary_admin_token: None,
            cluster_secrets,
            watch_buffer_bytes: 16 << 20,
            max_waiting_requests: 64 << 10,
            max_small_cluster_nodes: MAX_SMALL_CLUSTER_NODES,
            relay_group_size: DEFAULT_RELAY_GROUP_SIZE,
            slow_request_threshold: Duration::from_secs(1),
        }
    }

    pub(crate) fn iterate_admin_tokens(&self) -> impl Iterator<Item = &String> {
        self.admin_token.iter().chain(&self.secondary_admin_token)
    }
}
