//! Passing this node's writes to the replicas of their shards, so that the sequencer need not.
//!
//! A node connects to the nodes with which it has a shard in common. A write is *shared* if every
//! replica of its shard is this node or a connected peer, which holds for the writes that the client
//! libraries route. The sequencer sends the other writes itself (journal/send-once.md).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_log::record::{RecordError, iterate_transactions, verify_slice};
use logkv_log::shard::NodeId;
use logkv_log::wire::{Purpose, Receiver, ShardRoute, get_url_address, open_connection};
use logkv_runtime::{Backoff, Task, ThreadPool};

use super::peer_routes::{PeerRoutes, PeerSender};
use super::shared_writes::SharedBatch;
use super::state::LogClientState;

/// The writes of this long share a message. They are needed only when their upload has finished.
const SEND_INTERVAL: Duration = Duration::from_millis(4);
const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// A peer that takes writes more slowly than they arrive gets the rest from the sequencer.
const MAX_QUEUED_BYTES: usize = 32 << 20;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
const RECONNECT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(2));

/// Keeps the connections to the peers, and sends them the queued writes.
pub(super) async fn run_peers(shared: Arc<LogClientState>) {
    let (environment, peers) = (&shared.environment, &shared.peers);
    let send_writes = async {
        loop {
            peers.has_queued_writes.notified().await;
            let batches = std::mem::take(&mut peers.queue.lock().batches);
            shared.send_to_replicas(&batches);
            drop(batches);
            environment.sleep(SEND_INTERVAL).await;
        }
    };
    let expire_writes = async {
        loop {
            environment.sleep(EXPIRY_INTERVAL).await;
            peers.writes.write().remove_expired_batches(environment.get_instant());
        }
    };
    futures::join!(maintain_connections(&shared), send_writes, expire_writes);
}

async fn maintain_connections(shared: &Arc<LogClientState>) {
    let environment = shared.environment.with_pool(ThreadPool::Stream);
    let (mut views, mut tasks) = (shared.view_changes.subscribe(), BTreeMap::<NodeId, Task>::new());
    views.mark_changed();
    while views.changed().await.is_ok() {
        let (view, mut previous) = (shared.view.load_full(), std::mem::take(&mut tasks));
        let routes = view.shards.iter().filter(|route| route.assigned.contains(&shared.node_id));
        for id in routes.flat_map(|route| &route.assigned).filter(|id| **id != shared.node_id) {
            let Some(url) = view.nodes.get(id).map(|node| &node.url) else { continue };
            let connect =
                || environment.spawn_task(connect_to_peer(shared.clone(), *id, url.clone()));
            tasks.entry(*id).or_insert_with(|| previous.remove(id).unwrap_or_else(connect));
        }
        shared.update_peer_routes(|senders| senders.retain(|id, _| tasks.contains_key(id)));
    }
}

async fn connect_to_peer(shared: Arc<LogClientState>, id: NodeId, url: String) {
    let environment = shared.environment.with_pool(ThreadPool::Stream);
    let address = get_url_address(&url);
    let mut backoff = RECONNECT_BACKOFF;
    loop {
        match open_connection(
            &environment,
            &shared.credentials,
            address,
            Purpose::Peer { sender_id: shared.node_id, recipient_id: id },
        )
        .await
        {
            Ok((sender, mut receiver)) => {
                backoff.reset();
                shared.update_peer_routes(|senders| drop(senders.insert(id, sender)));
                let error = receiver.wait_until_closed().await;
                tracing::debug!(%error, url, "lost a peer");
                shared.update_peer_routes(|senders| drop(senders.remove(&id)));
            }
            Err(error) => tracing::debug!(%error, url, "cannot connect to a peer"),
        }
        backoff.wait_for_delay(&environment).await;
    }
}

impl LogClientState {
    /// Calls `update` with the connections, and derives the routes from those and the view.
    fn update_peer_routes(&self, update: impl FnOnce(&mut BTreeMap<NodeId, PeerSender>)) {
        let mut senders = self.peers.senders.lock();
        update(&mut senders);
        let indexes: BTreeMap<_, _> = senders.keys().chain([&self.node_id]).zip(0..).collect();
        let find_replicas = |route: &ShardRoute| {
            let replicas = route.assigned.iter().map(|id| indexes.get(id).copied());
            (route.range.last, replicas.collect::<Option<_>>().unwrap_or_default())
        };
        self.peers.routes.store(Arc::new(PeerRoutes {
            destinations: senders.values().cloned().map(Some).chain([None]).collect(),
            shards: self.view.load().shards.iter().map(find_replicas).collect(),
        }));
    }

    fn send_to_replicas(&self, batches: &[(u64, Bytes)]) {
        let routes = self.peers.routes.load_full();
        let mut writes = vec![Vec::new(); routes.destinations.len()];
        for (first_id, records) in batches {
            for (transaction, id) in iterate_transactions(records).flatten().zip(*first_id..) {
                for index in routes.find_destinations(transaction.get_tenant_hash()) {
                    writes[*index].push((id, transaction.as_bytes()));
                }
            }
        }
        for (destination, writes) in routes.destinations.iter().zip(writes) {
            let mut size_bytes = 0;
            let is_same_message = |(_, record): &(u64, &[u8]), _: &_| {
                size_bytes += record.len();
                size_bytes < MAX_MESSAGE_BYTES || std::mem::take(&mut size_bytes) == 0
            };
            for message in writes.chunk_by(is_same_message) {
                let (write_ids, records): (Vec<_>, Vec<_>) = message.iter().copied().unzip();
                match destination {
                    Some(sender) if sender.get_queued_size() > MAX_QUEUED_BYTES => {}
                    Some(sender) => sender.send_with_payload(&write_ids, records.concat().into()),
                    None => self
                        .insert_writes(self.node_id, write_ids, records.concat().into())
                        .expect("this node encoded the records"),
                }
            }
        }
    }

    fn insert_writes(
        &self,
        node_id: NodeId,
        write_ids: Vec<u64>,
        records: Bytes,
    ) -> Result<(), RecordError> {
        let batch = SharedBatch::new(write_ids, records, self.environment.get_instant())?;
        self.peers.writes.write().insert_batch(node_id, batch);
        self.peers.write_arrivals.notify_waiters();
        Ok(())
    }

    pub(super) async fn receive_writes(
        self: Arc<Self>,
        node_id: NodeId,
        mut receiver: Receiver,
    ) -> io::Result<()> {
        loop {
            let (write_ids, records) = receiver.receive().await?;
            verify_slice(&records).map_err(io::Error::other)?;
            self.insert_writes(node_id, write_ids, records).map_err(io::Error::other)?;
        }
    }
}
