//! The driver of [`Barriers`], through which reads wait for the committed txid.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use logkv_log::wire::{BarrierKind, BarrierReply, LeaseProof, NodeMessage, Sender};
use logkv_protocol::Txid;
use logkv_protocol::v1::ClockSample;
use logkv_runtime::{Instant, is_loopback_address};

use super::LogClient;
use super::barriers::{BarrierSettings, Barriers, LatestRead};
use super::state::{BarrierChannel, LogClientState};
use super::view::lease::WallOffset;

/// A node has at most two barriers in flight, and a reading may precede the one after those.
const MAX_UNANSWERED_READINGS: usize = 3;

/// The result of [`LogClient::find_latest_txid`].
#[derive(Clone)]
pub enum LatestTxid {
    /// The read began within the read horizon.
    Known(Txid),
    /// The read waits for the sequencer.
    Pending(PendingTxid),
}

/// A read that waits for a reply of the sequencer.
#[derive(Clone)]
pub struct PendingTxid(Arc<LogClientState>, LatestRead);

impl LatestTxid {
    /// Returns the txid. The caller applies the timeout.
    pub async fn wait_for_txid(self) -> Txid {
        let PendingTxid(shared, read) = match self {
            Self::Known(txid) => return txid,
            Self::Pending(pending) => pending,
        };
        loop {
            let reply = shared.barrier_replies.notified();
            let poll =
                |barriers: &mut Barriers, now, settings| barriers.poll_read(&read, now, settings);
            if let Some(txid) = shared.update_barriers(poll) {
                shared.renew_view_lease(read.arrival);
                return txid;
            }
            reply.await;
        }
    }
}

/// The readings of one client's clock that no answered barrier follows yet.
#[derive(Default)]
pub struct ClientClockReadings(VecDeque<(u64, u64)>);

impl LogClient {
    /// Returns the committed txid at some instant after this call. The caller applies the timeout.
    pub fn request_barrier(&self) -> impl Future<Output = Txid> + Send + use<> {
        let (shared, offset) = (self.shared.clone(), WallOffset::read(&self.shared.environment));
        let txid = self.find_latest_txid(None).wait_for_txid();
        txid.inspect(move |_| shared.confirm_wall_offset(offset))
    }

    /// Returns the committed txid at some instant after `client_clock` was read, or else after this
    /// call. That clock must not be this node's.
    pub fn find_latest_txid(&self, client_clock: Option<ClockSample>) -> LatestTxid {
        self.shared.update_barriers(|barriers, now, settings| {
            let read =
                LatestRead { arrival: now, barrier_id: barriers.get_next_id(), client_clock };
            match barriers.poll_read(&read, now, settings) {
                Some(txid) => {
                    self.shared.renew_view_lease(now);
                    LatestTxid::Known(txid)
                }
                None => LatestTxid::Pending(PendingTxid(self.shared.clone(), read)),
            }
        })
    }

    /// Adds a reading that has just arrived to `readings`.
    pub fn record_client_clock(&self, readings: &mut ClientClockReadings, local_time_us: u64) {
        let barrier_id = self.shared.barrier_channel.lock().barriers.get_next_id();
        readings.0.pop_back_if(|(id, _)| *id == barrier_id);
        readings.0.push_back((barrier_id, local_time_us));
        readings.0.drain(..readings.0.len().saturating_sub(MAX_UNANSWERED_READINGS));
    }

    /// Returns the newest of `readings` that preceded an answered barrier, with the sequencer's clock
    /// at that barrier's arrival.
    pub fn take_client_sample(&self, readings: &mut ClientClockReadings) -> Option<ClockSample> {
        readings.0.front()?;
        let (answered_id, sample) = self.shared.barrier_channel.lock().barriers.get_last_answer();
        let answered_count = readings.0.partition_point(|(id, _)| *id <= answered_id);
        let (_, local_time_us) = readings.0.drain(..answered_count).next_back()?;
        Some(ClockSample { local_time_us, ..sample })
    }
}

impl LogClientState {
    /// Calls `update` with the time after the lock was taken, and sends the barriers that it adds.
    fn update_barriers<T>(
        &self,
        update: impl FnOnce(&mut Barriers, Instant, BarrierSettings) -> T,
    ) -> T {
        let BarrierChannel { barriers, sender, .. } = &mut *self.barrier_channel.lock();
        let view = self.view.load();
        let (epoch, lease, message_interval) = (view.epoch, view.lease, view.message_interval);
        let settings = BarrierSettings { epoch, lease, message_interval };
        let output = update(barriers, self.environment.get_instant(), settings);
        for barrier in barriers.take_unsent() {
            sender.iter().for_each(|sender| sender.send(&NodeMessage::Barrier(barrier)));
        }
        output
    }

    /// Makes the waiting reads send their barriers again, through `sender`.
    pub(super) fn resend_barriers(&self, sender: &Sender<NodeMessage>) {
        let mut channel = self.barrier_channel.lock();
        channel.barriers.reset_connection();
        (channel.sender, channel.min_round_trip) = (Some(sender.clone()), None);
        drop(channel);
        self.barrier_replies.notify_waiters();
    }

    pub(super) fn handle_barrier_reply(&self, reply: &BarrierReply) {
        // The txid is committed even if the reply does not prove that it is the latest.
        let epoch = self.view.load().epoch;
        self.received_slices.lock().mark_committed(epoch, reply.head.committed_txid);
        self.record_ordered_head(reply.head);
        self.update_barriers(|barriers, now, settings| barriers.handle_reply(reply, now, settings));
        self.barrier_replies.notify_waiters();
        self.record_round_trip(reply);
    }

    /// Tells the bucket client of the queueing delay, if `reply` has crossed a link and was not held.
    fn record_round_trip(&self, BarrierReply { barrier, proof, .. }: &BarrierReply) {
        if barrier.kind != BarrierKind::Immediate
            || *proof == LeaseProof::Probed
            || self
                .view
                .load()
                .sequencer_addresses
                .iter()
                .all(|address| is_loopback_address(address))
        {
            return;
        }
        let round_trip = self.environment.get_instant() - Instant::from_origin(barrier.send_time);
        let mut channel = self.barrier_channel.lock();
        let min_round_trip = channel.min_round_trip.map_or(round_trip, |min| min.min(round_trip));
        channel.min_round_trip = Some(min_round_trip);
        drop(channel);
        self.bucket.record_queue_delay(round_trip - min_round_trip);
    }
}
