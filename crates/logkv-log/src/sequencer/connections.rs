//! The sequencer's side of each kind of connection.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::{Connection, Listener};
use tokio::sync::oneshot;

use super::Process;
use super::active::ActiveSequencer;
use super::commit::appender::Write;
use super::leadership::handoff::serve_standby;
use super::leadership::heartbeats::send_heartbeats;
use super::leadership::lease::LeaseState;
use super::leadership::term::Term;
use super::node_connection::serve_node;
use super::replication::barriers::BarrierResponder;
use super::replication::feed::serve_shard;
use crate::format::{Epoch, RequestIdentity, SummarizedTransaction, WriteSource};
use crate::record::{RecordError, iterate_transactions};
use crate::shard::NodeId;
use crate::wire::{
    EpochOrigin, Purpose, Receiver, Sender, SequencerMessage, WriteHeader, accept_connection,
};

const WAITING_NODE_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn accept_connections(process: Arc<Process>, mut listener: Box<dyn Listener>) {
    // Oldest first. Dropping one closes its connection, unless the handshake has ended.
    let mut handshakes = VecDeque::<oneshot::Sender<()>>::new();
    loop {
        match listener.accept().await {
            Ok(connection) => {
                handshakes.retain(|handshake| !handshake.is_closed());
                if handshakes.len() >= process.config.max_handshake_count {
                    handshakes.pop_front();
                }
                let (handshake, replacement) = oneshot::channel();
                handshakes.push_back(handshake);
                let served = serve_connection(process.clone(), connection, replacement);
                process.request_environment.spawn(async move {
                    if let Err(error) = served.await {
                        tracing::debug!(%error, "connection ended");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                process.environment.sleep(Duration::from_millis(50)).await;
            }
        }
    }
}

async fn serve_connection(
    process: Arc<Process>,
    connection: Connection,
    replacement: oneshot::Receiver<()>,
) -> io::Result<()> {
    let environment = process.environment.clone();
    let (purpose, sender, receiver) = tokio::select! {
        biased;
        result = accept_connection(&environment, &process.credentials, connection) => result?,
        _ = replacement => return Err(io::Error::other("a newer connection replaced the handshake")),
    };
    let environment = environment.with_pool(purpose.get_pool());
    environment.spawn_task(serve_purpose(process, purpose, sender, receiver)).await
}

async fn serve_purpose(
    process: Arc<Process>,
    purpose: Purpose,
    sender: Sender<()>,
    mut receiver: Receiver,
) -> io::Result<()> {
    let is_node = matches!(purpose, Purpose::Control { .. });
    let _node_connection = is_node.then(|| process.node_connections.clone());
    let precedes_term = process.term.borrow().is_none();
    let term = match purpose {
        Purpose::Control { .. } => {
            wait_for_term(&process, &sender.cast_message_type(), &mut receiver).await
        }
        Purpose::Standby { epoch, .. }
        | Purpose::Heartbeats(epoch)
        | Purpose::Writes { epoch, .. }
        | Purpose::Shard { epoch, .. } => find_term(&process, epoch).await,
        Purpose::Peer(_) => return Err(io::Error::other("this process is not a compute node")),
    };
    let term = term.ok_or_else(|| io::Error::other("this process does not hold the epoch"))?;
    // The probes that run while a node waits for its welcome then cover its first barrier.
    let lease_state = if precedes_term { LeaseState::default() } else { *term.lease.borrow() };
    let served = async {
        if let Purpose::Heartbeats(_) = purpose {
            return send_heartbeats(&process, &term, sender.cast_message_type(), receiver).await;
        }
        let Some(active) = term.wait_until_recovered().await else { return Ok(()) };
        if is_node {
            sender.cast_message_type().send(&SequencerMessage::Recovered(EpochOrigin {
                epoch: term.epoch,
                claimant_id: term.claimant_id,
                previous_claimant_id: term.previous_claimant_id,
                start_txid: active.start_txid,
            }));
        }
        if !matches!(purpose, Purpose::Writes { .. }) {
            term.wait_until_active().await;
        }
        match purpose {
            Purpose::Control { node_id, url, clock_id, send_time } => {
                let mut responder = BarrierResponder::default();
                responder.record_heartbeat(send_time, &lease_state);
                let time = active.get_store_time();
                let connection_id =
                    active.cluster.lock().add_node(node_id, url, sender.cast_message_type(), time);
                let outcome = serve_node(
                    &active,
                    (node_id, connection_id),
                    &clock_id,
                    responder,
                    sender.cast_message_type(),
                    receiver,
                )
                .await;
                let is_silent =
                    outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut);
                active.cluster.lock().remove_node(node_id, connection_id, is_silent);
                outcome
            }
            Purpose::Standby { address, clock_id, .. } => {
                active.cluster.lock().record_clock(&clock_id);
                let connection_id = active.cluster.lock().add_standby(address);
                let outcome = serve_standby(&active, sender.cast_message_type(), receiver).await;
                active.cluster.lock().remove_standby(connection_id);
                outcome.map(drop)
            }
            Purpose::Shard { shard_id, applied_txid, .. } => {
                serve_shard(&active, shard_id, applied_txid, &sender.cast_message_type(), receiver)
                    .await
            }
            Purpose::Heartbeats(_) | Purpose::Peer(_) => unreachable!("they are handled above"),
            Purpose::Writes { node_id, .. } => {
                let connection_id = process.environment.get_random_u64();
                active.writers.lock().insert(connection_id, sender.cast_message_type());
                let outcome = receive_writes(&active, (node_id, connection_id), receiver).await;
                active.writers.lock().remove(&connection_id);
                outcome
            }
        }
    };
    term.end.run_until_cancelled(served).await.unwrap_or(Ok(()))
}

/// Holds a node's connection until this process has a term, or the node has found another sequencer.
async fn wait_for_term(
    process: &Process,
    sender: &Sender<SequencerMessage>,
    receiver: &mut Receiver,
) -> Option<Arc<Term>> {
    let mut terms = process.term.subscribe();
    let is_open = |term: &Option<Arc<Term>>| term.iter().any(|term| term.handoff.is_open());
    let note_waiting_node = async {
        loop {
            *process.waiting_node_instant.lock() = Some(process.environment.get_instant());
            process.environment.sleep(WAITING_NODE_INTERVAL).await;
        }
    };
    let report_damage = async {
        let mut causes = process.log_damage.subscribe();
        loop {
            if let Some(cause) = causes.borrow_and_update().clone() {
                sender.send(&SequencerMessage::LogDamage(cause));
            }
            causes.changed().await.expect("the process holds the sender");
        }
    };
    tokio::select! {
        biased;
        term = terms.wait_for(is_open) => term.ok()?.clone(),
        _ = receiver.wait_until_closed() => None,
        () = note_waiting_node => None,
        () = report_damage => None,
    }
}

async fn find_term(process: &Process, epoch: Epoch) -> Option<Arc<Term>> {
    // A rival can read this process's claim before this process learns that it won.
    drop(process.pending_claim.subscribe().wait_for(|pending| *pending != Some(epoch)).await);
    process.term.borrow().clone().filter(|term| term.epoch == epoch && term.handoff.is_open())
}

async fn receive_writes(
    active: &Arc<ActiveSequencer>,
    (node_id, connection_id): (NodeId, u64),
    mut receiver: Receiver,
) -> io::Result<()> {
    loop {
        let (headers, payload): (Vec<WriteHeader>, _) = receiver.receive().await?;
        if !active.term.handoff.is_open() {
            // The node sends them again to the successor.
            continue;
        }
        let mut writes = Vec::with_capacity(headers.len());
        let mut transactions = iterate_transactions(&payload);
        for WriteHeader { id, content_hash, read_set, shared_id } in headers {
            // A record that was damaged in transit would make its segment permanently unreadable.
            let transaction = transactions.next().unwrap_or(Err(RecordError::Malformed));
            let transaction = transaction
                .and_then(|view| view.verify_checksum().map(|()| view))
                .map_err(io::Error::other)?;
            let record = payload.slice_ref(transaction.as_bytes());
            let request = RequestIdentity::new(
                transaction.get_tenant_hash(),
                transaction.get_request_id(),
                content_hash,
            );
            let mut transaction = SummarizedTransaction::new(record, request, active.name_seed);
            transaction.source = shared_id.map(|write_id| WriteSource { node_id, write_id });
            writes.push(Write { transaction, read_set, waiter: (connection_id, id) });
        }
        active.submit_writes(writes, payload.len()).await;
    }
}
