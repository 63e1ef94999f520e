//! The sequencer's side of a node's control connection: heartbeats, barriers, reports and calls.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use logkv_log::shard::NodeId;
use logkv_log::wire::{NodeMessage, NodeTime, Receiver, Sender, SequencerMessage};

use super::active::ActiveSequencer;
use super::calls::answer_call;
use super::leadership::lease::LeaseState;
use super::replication::BarrierConnection;

/// A node that is silent for this long loses its shards.
const NODE_SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A node's own silence timeout is this much shorter. The nodes of one partition are then lost together, whether or not
/// their notices arrive, and the placement does not replace some of them just before a handoff.
const TIMEOUT_NOTICE_DELAY: Duration = Duration::from_millis(700);

/// The fields of [`logkv_log::wire::Purpose::Control`].
pub(super) struct JoiningNode {
    pub node_id: NodeId,
    pub url: String,
    pub clock_id: String,
    pub send_time: NodeTime,
}

/// Keeps the node in the cluster until its connection ends. `send_time` precedes the probes after `lease_state`.
pub(super) async fn serve_node(
    active: &Arc<ActiveSequencer>,
    JoiningNode { node_id, url, clock_id, send_time }: JoiningNode,
    lease_state: &LeaseState,
    sender: Sender<SequencerMessage>,
    receiver: Receiver,
) -> io::Result<()> {
    let barriers = active.barriers.add_node(&clock_id, sender.clone());
    barriers.record_heartbeat(send_time, lease_state);
    let time = active.log.get_store_time();
    let connection_id = active.cluster.lock().add_node(node_id, url, sender.clone(), time);
    let messages = receive_messages(active, (node_id, connection_id), barriers, sender, receiver);
    let outcome =
        active.log.term.serve_until_fault(|faults| faults.are_probes_failing, messages).await;
    let is_silent = outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut);
    active.cluster.lock().remove_node(node_id, connection_id, is_silent);
    outcome
}

async fn receive_messages(
    active: &Arc<ActiveSequencer>,
    (node_id, connection_id): (NodeId, u64),
    barriers: Arc<BarrierConnection>,
    sender: Sender<SequencerMessage>,
    mut receiver: Receiver,
) -> io::Result<()> {
    let barrier_count = metrics::counter!("logkv_barriers_total");
    receiver.set_silence_timeout(NODE_SILENCE_TIMEOUT);
    loop {
        match receiver.receive().await?.0 {
            NodeMessage::Heartbeat(send_time) => {
                let (lease_state, head) =
                    (active.log.term.get_lease_state(), active.log.get_head().head);
                barriers.record_heartbeat(send_time, &lease_state);
                let store_time = active.log.get_store_time();
                sender.send_deferrable(&SequencerMessage::Heartbeat {
                    head,
                    store_time,
                    send_time,
                });
            }
            NodeMessage::Barrier(barrier) => {
                barrier_count.increment(1);
                barriers.handle_barrier(barrier);
            }
            NodeMessage::Report(report) => {
                let mut cluster = active.cluster.lock();
                // A connection that the node abandoned may be served after its current one, and
                // replace it. The node then gets no more views, so it must connect again.
                if !cluster.has_connection(node_id, connection_id) {
                    return Err(io::Error::other(
                        "another connection of the node replaced this one",
                    ));
                }
                cluster.record_report(node_id, report);
                receiver.set_silence_timeout(
                    NODE_SILENCE_TIMEOUT + cluster.get_view().get_silence_allowance(),
                );
            }
            NodeMessage::ClientContact => active.log.process.record_client_contact(),
            NodeMessage::Timeout => {
                active.log.process.environment.sleep(TIMEOUT_NOTICE_DELAY).await;
                return Err(io::ErrorKind::TimedOut.into());
            }
            NodeMessage::FirstEpoch(epoch) => active.cluster.lock().record_first_epoch(epoch),
            NodeMessage::Stop => active.cluster.lock().record_stop(node_id),
            NodeMessage::Call(id, call) => {
                let send =
                    if call.is_deferrable() { Sender::send_deferrable } else { Sender::send };
                let (reply, sender) = (answer_call(active.clone(), call), sender.clone());
                active
                    .log
                    .term
                    .spawn(async move { send(&sender, &SequencerMessage::Reply(id, reply.await)) });
            }
        }
    }
}
