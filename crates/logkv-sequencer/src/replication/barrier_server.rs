//! The driver of each node's [`BarrierResponder`].

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use logkv_log::wire::{Barrier, NodeTime, Sender, SequencerMessage};
use parking_lot::Mutex;

use super::barriers::{AwaitedEvent, BarrierContext, BarrierResponder, ReceivedBarrier};
use crate::commit::ActiveLog;
use crate::leadership::lease::LeaseState;

pub struct BarrierServer {
    log: Arc<ActiveLog>,
    clock_id: String,
    /// Whether a process may run on another host: by the configuration, or because one has connected.
    spans_hosts: AtomicBool,
}

impl BarrierServer {
    pub fn new(log: Arc<ActiveLog>) -> Self {
        let spans_hosts = (!log.process.config.is_single_host).into();
        Self { clock_id: log.process.environment.get_clock_id(), spans_hosts, log }
    }

    /// Records a peer's clock, and returns whether it is this process's.
    pub fn record_clock(&self, clock_id: &str) -> bool {
        self.spans_hosts.fetch_or(clock_id != self.clock_id, Ordering::Relaxed);
        clock_id == self.clock_id
    }

    /// Starts answering a node that has the monotonic clock `clock_id`.
    pub fn add_node(
        self: &Arc<Self>,
        clock_id: &str,
        sender: Sender<SequencerMessage>,
    ) -> Arc<BarrierConnection> {
        let (shares_clock, responder) = (self.record_clock(clock_id), Mutex::default());
        Arc::new(BarrierConnection { server: self.clone(), sender, shares_clock, responder })
    }
}

pub struct BarrierConnection {
    server: Arc<BarrierServer>,
    sender: Sender<SequencerMessage>,
    shares_clock: bool,
    responder: Mutex<BarrierResponder>,
}

impl BarrierConnection {
    /// Records a message that arrived before the probes that follow `lease_state`.
    pub fn record_heartbeat(&self, send_time: NodeTime, lease_state: &LeaseState) {
        self.responder.lock().record_heartbeat(send_time, lease_state);
    }

    pub fn handle_barrier(self: &Arc<Self>, barrier: Barrier) {
        let barrier = self.responder.lock().record_barrier(barrier, &self.read_context());
        if self.try_answer(&barrier).is_ok() {
            return;
        }
        let connection = self.clone();
        self.server.log.process.request_environment.spawn(async move {
            let log = &connection.server.log;
            let (mut leases, mut heads) = (log.term.subscribe_to_lease(), log.subscribe_to_head());
            let answer = async {
                while let Err(event) = connection.try_answer(&barrier) {
                    let change = match event {
                        AwaitedEvent::Probe => leases.changed().await,
                        AwaitedEvent::Commit => heads.changed().await,
                    };
                    change.expect("the connection holds both senders");
                }
            };
            log.term.run_until_ended(answer).await;
        });
    }

    fn read_context(&self) -> BarrierContext {
        let log = &self.server.log;
        let (lease_state, now) =
            (log.term.get_lease_state(), log.process.environment.get_instant());
        BarrierContext {
            lease_state,
            now,
            lease: log.process.config.lease,
            horizon_length: log.head.get_horizon_length(now),
            shares_clock: self.shares_clock,
            spans_hosts: self.server.spans_hosts.load(Ordering::Relaxed),
        }
    }

    fn try_answer(&self, barrier: &ReceivedBarrier) -> Result<(), AwaitedEvent> {
        let mut responder = self.responder.lock();
        let context = self.read_context();
        let reply = self.server.log.head.update_horizon(context.now, |horizon, head| {
            responder.try_answer(barrier, &context, horizon, head)
        })?;
        self.sender.send(&SequencerMessage::Barrier(reply));
        Ok(())
    }
}
