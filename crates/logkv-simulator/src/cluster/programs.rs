//! What each kind of server process runs: the production entry points.

use anyhow::Result;
use logkv_compute::{Node, NodeConfig};
use logkv_log::ClusterSecrets;
use logkv_sequencer::{SequencerConfig, run_sequencer};
use logkv_server::ServerConfig;
use logkv_storage::{BucketClient, CacheConfig, CacheDirectory};
use tokio_util::sync::CancellationToken;

use super::{ADMIN_TOKEN, Role, Server};
use crate::Settings;

/// Runs `server` until `shutdown` is cancelled and it has exited, or until it cannot start.
pub(super) async fn run_program(
    server: &Server,
    settings: &Settings,
    bucket: BucketClient,
    shutdown: CancellationToken,
) -> Result<()> {
    let network = bucket.get_environment().get_network().clone();
    let listener = network.listen(&server.address).await?;
    if server.role == Role::Sequencer {
        let config = SequencerConfig {
            address: server.address.clone(),
            zone: server.zone.clone(),
            ..settings.sequencer.clone()
        };
        return Ok(
            run_sequencer(bucket, listener, config, ClusterSecrets::from_seed(1), shutdown).await?
        );
    }
    let cache = CacheConfig {
        directories: vec![CacheDirectory::new(
            server.disk.lock().directory.clone(),
            settings.cache_capacity_bytes,
        )],
        memory_capacity_bytes: settings.cache_memory_capacity_bytes,
        chunk_size_bytes: settings.cache_chunk_size_bytes,
    };
    let mut config = NodeConfig::new(server.get_url(), cache, ClusterSecrets::from_seed(1));
    config.zone = server.zone.clone();
    config.index = settings.index.clone();
    config.watch_buffer_bytes = settings.watch_buffer_bytes;
    config.relay_group_size = settings.relay_group_size;
    config.max_small_cluster_nodes = settings.max_small_cluster_nodes;
    config.max_waiting_requests = settings.max_waiting_requests;
    config.admin_token = Some(ADMIN_TOKEN.into());
    if let Some(node) = shutdown.run_until_cancelled(Node::start(bucket, config)).await {
        let node = node?;
        tokio::select! {
            biased;
            () = logkv_server::serve_node(node.clone(), listener, ServerConfig::default(), shutdown) => {}
            refusal = node.wait_for_format_refusal() => return Err(refusal.into()),
        }
    }
    Ok(())
}
