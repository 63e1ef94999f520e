//! Read barriers. A node has at most one in flight, and the reads that arrive meanwhile share the next.

use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::Instant;

use super::{ControlChannel, Shared};
use crate::wire::{Head, LeaseProof, NodeMessage};

/// Timers cannot wait less than this, so a small cluster is not paced.
const MIN_PACING_DELAY: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(super) struct Barriers {
    /// The ID of the last barrier that was sent.
    sent_id: u64,
    pub send_instant: Instant,
    /// Whether a barrier is in flight or waits for its turn.
    is_busy: bool,
    /// Whether a read waits for the barrier after `sent_id`.
    is_requested: bool,
}

impl Shared {
    /// Returns the ID of a barrier that is sent after this call.
    pub(super) fn request_barrier(&self) -> u64 {
        let mut channel = self.channel.lock();
        let id = channel.barriers.sent_id + 1;
        channel.barriers.is_requested = true;
        if !channel.barriers.is_busy {
            self.send_barrier(&mut channel, false);
        }
        id
    }

    /// Replaces the barrier that a lost connection did not answer.
    pub(super) fn resend_barrier(&self, channel: &mut ControlChannel) {
        if channel.barriers.is_busy {
            self.send_barrier(channel, false);
        }
    }

    fn send_barrier(&self, channel: &mut ControlChannel, requires_probe: bool) {
        let (id, now) = (channel.barriers.sent_id + 1, self.environment.get_instant());
        channel.barriers =
            Barriers { sent_id: id, send_instant: now, is_busy: true, is_requested: false };
        if let Some(sender) = &channel.sender {
            sender.send(&NodeMessage::Barrier {
                id,
                send_time: now.since_origin(),
                requires_probe,
            });
        }
    }

    pub(super) fn handle_barrier_reply(self: &Arc<Self>, id: u64, head: Head, proof: LeaseProof) {
        let (view, now) = (self.view.load(), self.environment.get_instant());
        let mut channel = self.channel.lock();
        if id != channel.barriers.sent_id {
            return;
        }
        if !proof.is_valid(now, view.lease) {
            return self.send_barrier(&mut channel, true);
        }
        let delay = channel.barriers.send_instant + self.get_message_interval() - now;
        if delay < MIN_PACING_DELAY {
            self.send_requested_barrier(&mut channel, id);
        } else {
            let shared = self.clone();
            self.environment.spawn(async move {
                shared.environment.sleep(delay).await;
                shared.send_requested_barrier(&mut shared.channel.lock(), id);
            });
        }
        drop(channel);
        if self.barrier_replies.borrow().1 < head.committed_txid {
            self.received_slices.lock().mark_committed(view.epoch, head.committed_txid);
        }
        self.record_head(head);
        self.barrier_replies.send_replace((id, head.committed_txid));
    }

    fn send_requested_barrier(&self, channel: &mut ControlChannel, answered_id: u64) {
        if channel.barriers.sent_id == answered_id {
            channel.barriers.is_busy = false;
            if channel.barriers.is_requested {
                self.send_barrier(channel, false);
            }
        }
    }
}
