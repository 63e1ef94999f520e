//! The peers that this node's writes go to, and the writes that wait to be passed on.

use std::collections::BTreeMap;

use arc_swap::ArcSwap;
use bytes::Bytes;
use logkv_log::shard::NodeId;
use logkv_log::wire::Sender;
use logkv_protocol::TenantHash;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::shared_writes::SharedWrites;

/// Sends the IDs of writes, with their transactions as the payload.
pub(super) type PeerSender = Sender<Vec<u64>>;

/// Where writes go, as of one view and one set of connections.
#[derive(Default)]
pub(super) struct PeerRoutes {
    /// `None` is this node.
    pub destinations: Vec<Option<PeerSender>>,
    /// The last hash of each shard, and the indexes of its replicas in `destinations` if all are there.
    pub shards: Vec<(TenantHash, Vec<usize>)>,
}

impl PeerRoutes {
    /// Returns the destinations of a tenant's writes, which are none if they are not shared.
    pub fn find_destinations(&self, hash: TenantHash) -> &[usize] {
        let shard = self.shards.get(self.shards.partition_point(|(last, _)| *last < hash));
        shard.map_or(&[], |(_, indexes)| indexes)
    }
}

#[derive(Default)]
pub(super) struct WriteQueue {
    pub next_write_id: u64,
    /// The ID of each batch's first write, and its transactions.
    pub batches: Vec<(u64, Bytes)>,
}

#[derive(Default)]
pub(super) struct Peers {
    pub routes: ArcSwap<PeerRoutes>,
    pub writes: RwLock<SharedWrites>,
    /// Notified after each addition to `writes`.
    pub write_arrivals: Notify,
    pub senders: Mutex<BTreeMap<NodeId, PeerSender>>,
    pub queue: Mutex<WriteQueue>,
    pub has_queued_writes: Notify,
}

impl Peers {
    /// Queues the `write_count` transactions of `records`, and returns the first of their IDs.
    pub fn queue_writes(&self, records: Bytes, write_count: usize) -> u64 {
        let mut queue = self.queue.lock();
        let first_id = queue.next_write_id;
        queue.next_write_id += write_count as u64;
        queue.batches.push((first_id, records));
        if queue.batches.len() == 1 {
            self.has_queued_writes.notify_one();
        }
        first_id
    }
}
