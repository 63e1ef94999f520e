//! The sequencer's side of a node's control connection: heartbeats, barriers, reports and calls.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use super::active::ActiveSequencer;
use super::calls::answer_call;
use super::replication::barriers::{
    AwaitedEvent, BarrierContext, BarrierResponder, ReceivedBarrier,
};
use crate::shard::NodeId;
use crate::wire::{Barrier, NodeMessage, Receiver, Sender, SequencerMessage};

/// A node that is silent for this long loses its shards.
const NODE_SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);

/// The driver of a [`BarrierResponder`].
struct BarrierConnection {
    active: Arc<ActiveSequencer>,
    sender: Sender<SequencerMessage>,
    shares_clock: bool,
    spans_hosts: Arc<AtomicBool>,
    responder: Mutex<BarrierResponder>,
}

impl BarrierConnection {
    fn read_context(&self) -> BarrierContext {
        let ActiveSequencer { process, term, head, .. } = &*self.active;
        BarrierContext {
            lease_state: *term.lease.borrow(),
            now: process.environment.get_instant(),
            lease: process.config.lease,
            horizon_length: head.get_horizon_length(),
            shares_clock: self.shares_clock,
            spans_hosts: self.spans_hosts.load(Ordering::Relaxed),
        }
    }

    fn try_answer(&self, barrier: &ReceivedBarrier) -> Result<(), AwaitedEvent> {
        let mut responder = self.responder.lock();
        let context = self.read_context();
        let reply = self.active.head.try_answer_barrier(&mut responder, barrier, &context)?;
        self.sender.send(&SequencerMessage::Barrier(reply));
        Ok(())
    }

    fn handle_barrier(self: &Arc<Self>, barrier: Barrier) {
        let barrier = self.responder.lock().record_barrier(barrier, &self.read_context());
        if self.try_answer(&barrier).is_ok() {
            return;
        }
        let connection = self.clone();
        self.active.process.request_environment.spawn(async move {
            let ActiveSequencer { term, head, .. } = &*connection.active;
            let (mut leases, mut heads) = (term.lease.subscribe(), head.subscribe());
            let answer = async {
                while let Err(event) = connection.try_answer(&barrier) {
                    let change = match event {
                        AwaitedEvent::Probe => leases.changed().await,
                        AwaitedEvent::Commit => heads.changed().await,
                    };
                    change.expect("the connection holds both senders");
                }
            };
            term.end.run_until_cancelled(answer).await;
        });
    }
}

pub(super) async fn serve_node(
    active: &Arc<ActiveSequencer>,
    (node_id, connection_id): (NodeId, u64),
    clock_id: &str,
    responder: BarrierResponder,
    sender: Sender<SequencerMessage>,
    mut receiver: Receiver,
) -> io::Result<()> {
    let barriers = {
        let cluster = active.cluster.lock();
        Arc::new(BarrierConnection {
            active: active.clone(),
            sender: sender.clone(),
            shares_clock: cluster.record_clock(clock_id),
            spans_hosts: cluster.spans_hosts.clone(),
            responder: Mutex::new(responder),
        })
    };
    let barrier_count = metrics::counter!("logkv_barriers_total");
    receiver.set_silence_timeout(NODE_SILENCE_TIMEOUT);
    loop {
        match receiver.receive().await?.0 {
            NodeMessage::Heartbeat(send_time) => {
                let (lease_state, head) = (*active.term.lease.borrow(), active.head.borrow().head);
                barriers.responder.lock().record_heartbeat(send_time, &lease_state);
                let store_time = active.get_store_time();
                sender.send(&SequencerMessage::Heartbeat { head, store_time });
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
                    NODE_SILENCE_TIMEOUT + cluster.view.get_silence_allowance(),
                );
            }
            NodeMessage::Drain => active.cluster.lock().drain_node(node_id),
            NodeMessage::Call(id, call) => {
                let (reply, sender) = (answer_call(active.clone(), call), sender.clone());
                active.spawn(async move { sender.send(&SequencerMessage::Reply(id, reply.await)) });
            }
        }
    }
}
