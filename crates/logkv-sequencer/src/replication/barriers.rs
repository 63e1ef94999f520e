//! The sequencer's replies to one node's barriers. It does no I/O.

use std::time::Duration;

use logkv_log::wire::{
    Barrier, BarrierKind, BarrierReply, Head, LeaseProof, NodeTime, ReadHorizon,
};
use logkv_runtime::Instant;

use crate::commit::Horizon;
use crate::leadership::lease::{EchoTracker, LeaseState};

/// What the reply to a barrier depends on, apart from the log.
#[derive(Clone, Copy)]
pub struct BarrierContext {
    pub now: Instant,
    pub lease_state: LeaseState,
    pub lease: Duration,
    pub horizon_length: Duration,
    /// Whether the node has the sequencer's monotonic clock.
    pub shares_clock: bool,
    /// Whether a successor may run on another host.
    pub spans_hosts: bool,
}

/// A barrier that has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReceivedBarrier {
    barrier: Barrier,
    arrival: Instant,
    /// The state of the probes at `arrival`.
    lease_state: LeaseState,
}

/// The event after which a barrier is tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AwaitedEvent {
    Probe,
    Commit,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct BarrierResponder {
    echoes: EchoTracker,
    /// The horizon at the last reply.
    known_end: Instant,
}

impl BarrierResponder {
    pub fn record_heartbeat(&mut self, send_time: NodeTime, lease_state: &LeaseState) {
        self.echoes.record_message(send_time, lease_state);
    }

    pub fn record_barrier(
        &mut self,
        barrier: Barrier,
        context: &BarrierContext,
    ) -> ReceivedBarrier {
        self.record_heartbeat(barrier.send_time, &context.lease_state);
        ReceivedBarrier { barrier, arrival: context.now, lease_state: context.lease_state }
    }

    /// `head` must have been read while `horizon` was locked, and after `context`.
    pub fn try_answer(
        &mut self,
        received: &ReceivedBarrier,
        context: &BarrierContext,
        horizon: &mut Horizon,
        head: Head,
    ) -> Result<BarrierReply, AwaitedEvent> {
        if horizon.is_released() {
            // No commit follows, so the node repeats the barrier to the successor.
            return Err(AwaitedEvent::Commit);
        }
        let BarrierContext { now, lease_state, lease, horizon_length: length, .. } = *context;
        let (barrier, arrival_time) = (received.barrier, received.arrival.since_origin());
        let create_reply =
            |proof, horizon| BarrierReply { barrier, arrival_time, head, proof, horizon };
        // If both clocks can freeze together while another host's runs, neither proves anything.
        let is_leased = lease_state.is_valid(now, lease)
            && !(context.shares_clock && context.spans_hosts)
            && barrier.kind != BarrierKind::Probed;
        let Some(echo) = self.echoes.find_echo(&lease_state).filter(|_| is_leased) else {
            return match lease_state.is_confirmed_since(&received.lease_state) {
                true => Ok(create_reply(LeaseProof::Probed, ReadHorizon::default())),
                false => Err(AwaitedEvent::Probe),
            };
        };
        if barrier.kind == BarrierKind::Renewal && !horizon.try_renew(self.known_end, now, length) {
            return Err(AwaitedEvent::Commit);
        }
        self.known_end = horizon.get_end();
        // A successor may commit once the lease has ended.
        let end = horizon.get_end().min(lease_state.confirmed_start + lease).since_origin();
        let is_single_host = !context.spans_hosts;
        Ok(create_reply(LeaseProof::Leased(echo), ReadHorizon { end, length, is_single_host }))
    }
}
