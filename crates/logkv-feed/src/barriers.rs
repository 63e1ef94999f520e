//! When a node knows the committed txid for a latest read. It does no I/O.
//!
//! A read is always covered by a barrier that was sent after it arrived. A node has at most one such
//! barrier in flight, and the reads that arrive meanwhile share the next.
//!
//! A reply also carries the *read horizon*: a time on the sequencer's clock before which nothing more
//! commits. A read that provably began before it needs no message. The proof takes two clocks, since
//! either may have stood still: the node's, and the client's in the read's batch. While such reads
//! arrive, the node keeps a *renewal* at the sequencer, which is answered as soon as the horizon can
//! move (journal/read-horizons.md).
//!
//! ```text
//! sequencer  ─────────────────────────── horizon ┤ commit ├──────────── next horizon
//!                        ▲ renewal                 │ reply
//! node       ── local ───┴── local ──────┤ waits   ▼ ├── local ──
//! ```

use std::time::Duration;

use logkv_log::format::Epoch;
use logkv_log::wire::{Barrier, BarrierKind, BarrierReply, LeaseProof, ReadHorizon};
use logkv_protocol::Txid;
use logkv_protocol::v1::ClockSample;
use logkv_runtime::Instant;

/// The values of the view that barriers depend on.
#[derive(Clone, Copy)]
pub struct BarrierSettings {
    pub epoch: Epoch,
    pub lease: Duration,
    pub message_interval: Duration,
}

/// Latest reads that arrived together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LatestRead {
    pub arrival: Instant,
    /// The first barrier that is sent after `arrival`.
    pub barrier_id: u64,
    /// Taken after the reads began, by a client that does not share this node's clock.
    pub client_clock: Option<ClockSample>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Barriers {
    /// The ID of the last barrier of any kind.
    sent_id: u64,
    send_instant: Instant,
    /// The barrier in flight that is answered without waiting for a commit.
    immediate_id: Option<u64>,
    /// Whether a read waits for the one after that.
    is_requested: bool,
    renewal_id: Option<u64>,
    unsent: Vec<Barrier>,
    /// The highest barrier with a valid reply, and the sequencer's clock at its arrival.
    answered: (u64, ClockSample),
    /// Invariant: every txid that is committed before `horizon.end` is at most this.
    committed_txid: Txid,
    /// The lowest bound on the sequencer's clock.
    clock: ClockSample,
    horizon: ReadHorizon,
    /// When the lease that came with `horizon` ends, on this node's clock.
    lease_end: Instant,
}

impl Barriers {
    pub fn get_send_instant(&self) -> Instant {
        self.send_instant
    }

    pub fn get_next_id(&self) -> u64 {
        self.sent_id + 1
    }

    /// Returns the highest answered barrier, and the clocks when it was sent and when it arrived.
    pub fn get_last_answer(&self) -> (u64, ClockSample) {
        self.answered
    }

    /// Returns the barriers that the caller must send.
    pub fn take_unsent(&mut self) -> impl Iterator<Item = Barrier> {
        self.unsent.drain(..)
    }

    /// Forgets what a lost connection did not answer. Waiting reads must be polled again.
    pub fn reset_connection(&mut self) {
        let Self { sent_id, answered, committed_txid, .. } = *self;
        *self = Self { sent_id, answered, committed_txid, ..Self::default() };
    }

    /// Returns the txid that `read` is served at. Otherwise it must be polled after the next reply.
    pub fn poll_read(
        &mut self,
        read: &LatestRead,
        now: Instant,
        settings: BarrierSettings,
    ) -> Option<Txid> {
        let (ReadHorizon { end, length, is_single_host }, clock) = (self.horizon, self.clock);
        let is_before = |instant: Instant, time| {
            clock.extrapolate_to(instant.since_origin()).is_before(settings.epoch.0, time)
        };
        let began_before = |time| {
            let has_second_clock = is_single_host
                || read.client_clock.is_some_and(|clock| clock.is_before(settings.epoch.0, time));
            has_second_clock && is_before(read.arrival, time)
        };
        let uses_horizon = !length.is_zero() && (is_single_host || read.client_clock.is_some());
        if uses_horizon && self.renewal_id.is_none() && !is_before(now + length / 2, end) {
            self.renewal_id = Some(self.send_barrier(BarrierKind::Renewal, now));
        }
        if self.answered.0 >= read.barrier_id || began_before(end) && read.arrival < self.lease_end
        {
            return Some(self.committed_txid);
        }
        // The horizons of all nodes end together, and their barriers would delay the renewals' replies.
        let waits_for_renewal = uses_horizon
            && !is_before(read.arrival, end)
            && began_before(end + settings.message_interval);
        if !waits_for_renewal && self.immediate_id < Some(read.barrier_id) {
            self.is_requested = true;
            self.send_requested_barrier(BarrierKind::Immediate, now);
        }
        None
    }

    pub fn handle_reply(&mut self, reply: &BarrierReply, now: Instant, settings: BarrierSettings) {
        let id = reply.barrier.id;
        self.renewal_id.take_if(|renewal_id| *renewal_id == id);
        let is_immediate = self.immediate_id.take_if(|immediate_id| *immediate_id == id).is_some();
        if !reply.proof.is_valid(now, settings.lease) {
            // Reads then ask for a barrier of their own, instead of waiting for another renewal.
            self.horizon = ReadHorizon::default();
            self.is_requested |= is_immediate;
            return self.send_requested_barrier(BarrierKind::Probed, now);
        }
        let sample = ClockSample {
            epoch: settings.epoch.0,
            local_time_us: reply.barrier.send_time.as_micros() as u64,
            sequencer_time_us: reply.arrival_time.as_micros() as u64,
        };
        self.clock.merge_sample(sample, now.since_origin());
        self.committed_txid = self.committed_txid.max(reply.head.committed_txid);
        if id > self.answered.0 {
            self.answered = (id, sample);
        }
        match reply.proof {
            LeaseProof::Leased(_) if reply.horizon.end < self.horizon.end => {}
            LeaseProof::Leased(echo) => {
                self.horizon = reply.horizon;
                self.lease_end = Instant::from_origin(echo) + settings.lease;
            }
            LeaseProof::Probed => self.horizon = ReadHorizon::default(),
        }
        self.send_requested_barrier(BarrierKind::Immediate, now);
    }

    fn send_requested_barrier(&mut self, kind: BarrierKind, now: Instant) {
        if self.immediate_id.is_none() && std::mem::take(&mut self.is_requested) {
            self.immediate_id = Some(self.send_barrier(kind, now));
        }
    }

    fn send_barrier(&mut self, kind: BarrierKind, now: Instant) -> u64 {
        (self.sent_id, self.send_instant) = (self.sent_id + 1, now);
        self.unsent.push(Barrier { id: self.sent_id, send_time: now.since_origin(), kind });
        self.sent_id
    }
}
