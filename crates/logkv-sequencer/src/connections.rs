//! The sequencer's side of each kind of connection.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use logkv_log::format::ClaimReference;
use logkv_log::wire::{
    NodeMessage, Purpose, Receiver, Sender, SequencerMessage, accept_connection,
};
use logkv_runtime::{Connection, Listener};
use logkv_storage::envelope::VersionRange;
use tokio::sync::oneshot;

use super::active::{HeldTerm, TermReceiver};
use super::leadership::heartbeats::send_heartbeats;
use super::leadership::lease::LeaseState;
use super::leadership::term::BucketFaults;
use super::node_connection::{JoiningNode, serve_node};
use super::process::Process;
use super::retention::record_standby_clock;
use super::trunks::serve_trunk;

const WAITING_NODE_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn accept_connections(
    process: Arc<Process>,
    terms: TermReceiver,
    mut listener: Box<dyn Listener>,
) {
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
                let served =
                    serve_connection(process.clone(), terms.clone(), connection, replacement);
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
    terms: TermReceiver,
    connection: Connection,
    replacement: oneshot::Receiver<()>,
) -> io::Result<()> {
    let environment = process.environment.clone();
    let ((purpose, versions), sender, receiver) = tokio::select! {
        biased;
        result = accept_connection(&environment, &process.credentials, connection) => result?,
        _ = replacement => return Err(io::Error::other("a newer connection replaced the handshake")),
    };
    let environment = environment.with_pool(purpose.get_pool());
    environment.spawn_task(serve_purpose(process, terms, purpose, versions, sender, receiver)).await
}

async fn serve_purpose(
    process: Arc<Process>,
    terms: TermReceiver,
    purpose: Purpose,
    versions: VersionRange,
    sender: Sender<()>,
    mut receiver: Receiver,
) -> io::Result<()> {
    let is_node = matches!(purpose, Purpose::Control { .. });
    let _node_connection = is_node.then(|| process.register_node());
    let precedes_term = terms.borrow().is_none();
    let held = match purpose {
        Purpose::Control { .. } => {
            wait_for_term(&process, terms, &sender.cast_message_type(), &mut receiver).await
        }
        Purpose::Standby { claim, .. }
        | Purpose::Heartbeats(claim)
        | Purpose::Writes { claim, .. }
        | Purpose::Feed(claim)
        | Purpose::Trunk { claim, .. }
        | Purpose::RecentSlices(claim)
        | Purpose::CatchUp { claim, .. } => find_term(&process, &terms, claim).await,
        Purpose::Peer { .. }
        | Purpose::Slices { .. }
        | Purpose::RelayLink { .. }
        | Purpose::Partitions { .. } => {
            return Err(io::Error::other("this process is not a compute node"));
        }
    };
    let held = held.ok_or_else(|| io::Error::other("this process does not hold the epoch"))?;
    let term = &held.term;
    if !(versions.oldest..=versions.newest).contains(&term.format_version) {
        let enabled = term.format_version;
        return Err(io::Error::other(format!(
            "the peer's versions are {versions}; expected {enabled}"
        )));
    }
    // The probes that run while a node waits for its welcome then cover its first barrier.
    let lease_state = if precedes_term { LeaseState::default() } else { term.get_lease_state() };
    let served = async {
        if let Purpose::Heartbeats(_) = purpose {
            let record_clock = |report| record_standby_clock(&held.get_active()?.log, report);
            let sender = sender.cast_message_type();
            let heartbeats = send_heartbeats(&process, term, sender, receiver, record_clock);
            let has_fault =
                |faults: &BucketFaults| faults.are_probes_failing || faults.is_upload_stalled;
            return term.serve_until_fault(has_fault, heartbeats).await;
        }
        if is_node && term.are_probes_failing() {
            return Ok(());
        }
        let Some(active) = held.wait_until_recovered().await else { return Ok(()) };
        let _peer = active.peer_versions.register_peer(&purpose, versions.newest);
        receiver.accept_relays(active.trunks.clone());
        if is_node {
            sender.cast_message_type().send(&SequencerMessage::Recovered(active.origin));
        }
        if !matches!(purpose, Purpose::Writes { .. }) {
            term.wait_until_active().await;
        }
        match purpose {
            Purpose::Control { node_id, url, clock_id, send_time } => {
                let node = JoiningNode { node_id, url, clock_id, send_time };
                serve_node(&active, node, &lease_state, sender.cast_message_type(), receiver).await
            }
            Purpose::Standby { address, zone, clock_id, .. } => {
                active.barriers.record_clock(&clock_id);
                let connection_id = active.cluster.lock().add_standby(address, zone);
                let (headers, sender) =
                    (active.log.subscribe_to_headers(), sender.cast_message_type());
                let outcome = term.handoff.serve_standby(&process, headers, sender, receiver).await;
                active.cluster.lock().remove_standby(connection_id);
                outcome.map(drop)
            }
            Purpose::Feed(_) => active.feed.serve_feed(&sender.cast_message_type(), receiver).await,
            Purpose::CatchUp { shard_id, applied_txid, .. } => {
                let sender = sender.cast_message_type();
                active.feed.serve_catch_up(shard_id, applied_txid, &sender, receiver).await
            }
            Purpose::RecentSlices(_) => {
                active.feed.serve_recent_slices(&sender.cast_message_type(), receiver).await
            }
            Purpose::Trunk { relay_id, trunk_id, class, .. } => {
                let (trunk, sender) = ((relay_id, trunk_id, class), sender.cast_message_type());
                serve_trunk(&active.trunks, trunk, sender, receiver).await
            }
            Purpose::Writes { node_id, .. } => {
                active.log.writes.serve_writes(node_id, sender.cast_message_type(), receiver).await
            }
            purpose => unreachable!("{purpose:?} is handled above"),
        }
    };
    term.run_until_ended(served).await.unwrap_or(Ok(()))
}

/// Holds a node's connection until this process has a term, or the node has found another sequencer.
async fn wait_for_term(
    process: &Process,
    mut terms: TermReceiver,
    sender: &Sender<SequencerMessage>,
    receiver: &mut Receiver,
) -> Option<HeldTerm> {
    let is_open = |held: &Option<HeldTerm>| held.iter().any(|held| held.term.handoff.is_open());
    let record_waiting_node = async {
        loop {
            process.record_waiting_node();
            process.environment.sleep(WAITING_NODE_INTERVAL).await;
        }
    };
    let report_damage = async {
        let mut causes = process.subscribe_to_log_damage();
        loop {
            if let Some(cause) = causes.borrow_and_update().clone() {
                sender.send(&SequencerMessage::LogDamage(cause));
            }
            causes.changed().await.expect("the process holds the sender");
        }
    };
    let mut reports = pin!(join(record_waiting_node, report_damage));
    loop {
        tokio::select! {
            biased;
            term = terms.wait_for(is_open) => return term.ok()?.clone(),
            outcome = receiver.wait_for_message() => outcome.ok()?,
            _ = &mut reports => return None,
        }
        let NodeMessage::ClientContact = receiver.receive().await.ok()?.0 else { return None };
        process.record_client_contact();
    }
}

async fn find_term(
    process: &Process,
    terms: &TermReceiver,
    claim: ClaimReference,
) -> Option<HeldTerm> {
    let epoch = claim.get_epoch();
    // A rival can read this process's claim before this process learns that it won.
    drop(process.pending_claim.subscribe().wait_for(|pending| *pending != Some(epoch)).await);
    terms
        .borrow()
        .clone()
        .filter(|HeldTerm { term, .. }| term.claim == claim && term.handoff.is_open())
}
