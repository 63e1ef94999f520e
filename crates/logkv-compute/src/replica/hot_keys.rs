//! Fills a new replica's row cache with the rows that the shard's serving replicas read most often.
//!
//! Only keys travel, and only between the nodes' memories. The replica reads the values from its own disk, so a wrong
//! or incomplete list costs only misses (journal/download-queue.md).

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use logkv_feed::ShardRoute;
use logkv_index::{HotKey, ShardIndex};
use logkv_log::shard::{NodeId, ShardId};
use logkv_log::wire::{Receiver, Sender};
use logkv_runtime::{Task, ThreadPool};

use crate::node::NodeState;

const MAX_KEYS_PER_PEER: usize = 1 << 17;
const KEYS_PER_MESSAGE: usize = 1024;
/// Few enough to leave most of the disk to the node's other replicas.
const CONCURRENT_READS: usize = 8;
/// The hottest keys come first, so a slow disk loses only the others.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);

/// Whether a replica has its hot rows.
#[derive(Default)]
pub(super) enum RowWarming {
    #[default]
    Pending,
    Running(Task),
    Complete,
}

impl RowWarming {
    /// Starts once `index` has its files. A replica that serves, or whose rows are all in memory, needs none.
    pub fn update_progress(
        &mut self,
        state: &Arc<NodeState>,
        route: &ShardRoute,
        index: &Arc<ShardIndex>,
    ) {
        let is_needless = route.serving.is_empty()
            || route.serving.contains(&state.log.get_node_id())
            || state.cache.has_state_in_memory()
// The rows would come from the bucket, which takes minutes.
|| state.cache.get_demanded_size() > state.cache.get_pinnable_size();
        match self {
            _ if !index.is_warm() => {}
            _ if is_needless => *self = Self::Complete,
            Self::Pending => {
                let warm_up =
                    warm_rows(state.clone(), route.id, index.clone(), route.serving.clone());
                *self = Self::Running(
                    state.environment.with_pool(ThreadPool::Stream).spawn_task(warm_up),
                );
            }
            Self::Running(task) => {
                if task.now_or_never().is_some() {
                    *self = Self::Complete;
                }
            }
            Self::Complete => {}
        }
    }
}

/// Reads the hot keys of each of `peers` from `index`. A node does that for one shard at a time.
async fn warm_rows(
    state: Arc<NodeState>,
    shard_id: ShardId,
    index: Arc<ShardIndex>,
    peers: Vec<NodeId>,
) {
    let _turn = state.row_warming.lock().await;
    for peer_id in peers {
        let transfer = async {
            let (sender, mut receiver) = state.log.request_hot_keys(peer_id, shard_id).await?;
            loop {
                sender.send(&true);
                let (keys, _) = receiver.receive::<Vec<HotKey>>().await?;
                if keys.is_empty() {
                    return io::Result::Ok(());
                }
                metrics::counter!("logkv_node_warmed_rows_total").increment(keys.len() as u64);
                // A failure is left to the read that needs the row.
                let reads: Vec<_> = keys.iter().map(|key| index.warm_row(key)).collect();
                stream::iter(reads).buffer_unordered(CONCURRENT_READS).count().await;
            }
        };
        if let Ok(Err(error)) = state.environment.timeout(TRANSFER_TIMEOUT, transfer).await {
            tracing::debug!(%shard_id, %error, "cannot get the hot keys of a peer");
        }
    }
}

/// Answers each message of a peer with the next hot keys of `shard_id`, and with none after the last.
pub(crate) async fn serve_hot_keys(
    state: Arc<NodeState>,
    shard_id: ShardId,
    sender: Sender<Vec<HotKey>>,
    mut receiver: Receiver,
) -> io::Result<()> {
    let index = {
        let table = state.routing.get_table();
        table.shards.iter().find(|shard| shard.id == shard_id).and_then(|shard| shard.index.clone())
    };
    let list_keys = move || index.map(|index| index.list_hot_keys(MAX_KEYS_PER_PEER));
    let mut keys = state.environment.run_blocking(list_keys).await.unwrap_or_default().into_iter();
    while receiver.receive::<bool>().await.is_ok() {
        sender.send(&keys.by_ref().take(KEYS_PER_MESSAGE).collect());
    }
    Ok(())
}
