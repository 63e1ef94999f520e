//! Turns the messages of a shard's connection into whole slices and their marks. It does no I/O.
//!
//! An order waits for its writes, which a peer may still be sending, and later slices wait behind it.
//! They have until their commit. If a write is missing then, the node restarts the subscription before
//! that slice, and the sequencer sends whole slices up to the log's end. So no commit waits for a
//! peer, and no timeout applies to one.

use std::collections::VecDeque;

use bytes::Bytes;
use logkv_log::wire::{ShardMessage, SliceOrder};
use logkv_protocol::Txid;

use super::shared_writes::SharedWrites;

/// What the driver does next.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every action is the large one")]
pub(super) enum ShardAction {
    /// Applies a message other than an order.
    Apply(ShardMessage, Bytes),
    /// Sends [`logkv_log::wire::ShardRequest::Restart`].
    Restart(Txid),
}

#[derive(Default)]
pub(super) struct SliceAssembler {
    /// Each is a whole slice, or an order and its payload.
    slices: VecDeque<(Option<SliceOrder>, Bytes)>,
    /// The committed and the sent txid of the last mark that was received.
    received_mark: (Txid, Txid),
    /// The same for the last mark that was applied. Invariant: no slice in `slices` is below either.
    applied_mark: (Txid, Txid),
    /// Whether messages are discarded until [`ShardMessage::Restarted`].
    is_restarting: bool,
    actions: Vec<ShardAction>,
}

impl SliceAssembler {
    /// Returns whether an order waits for writes.
    pub fn is_waiting(&self) -> bool {
        !self.slices.is_empty()
    }

    /// Handles a message whose `payload` is verified. [`Self::take_actions`] must follow each call.
    pub fn handle_message(&mut self, message: ShardMessage, payload: Bytes) {
        match message {
            ShardMessage::Restarted => self.is_restarting = false,
            ShardMessage::Ping | ShardMessage::End | ShardMessage::Unreadable(_) => {
                self.actions.push(ShardAction::Apply(message, payload));
            }
            _ if self.is_restarting => {}
            ShardMessage::Reset(ref state, _) => {
                self.slices.clear();
                self.received_mark = (state.watermark, state.watermark);
                self.applied_mark = self.received_mark;
                self.actions.push(ShardAction::Apply(message, payload));
            }
            ShardMessage::Slice => self.slices.push_back((None, payload)),
            ShardMessage::Order(order) => self.slices.push_back((Some(order), payload)),
            ShardMessage::Commit { txid, sent_txid } => {
                let previous = std::mem::replace(&mut self.received_mark, (txid, sent_txid));
                assert!(
                    previous.0 <= txid && previous.1 <= sent_txid && txid <= sent_txid,
                    "the commit mark ({txid}, {sent_txid}) must not be below {previous:?}"
                );
            }
            // Its watermark is at most the last committed mark, which has been applied.
            ShardMessage::State(..) => self.actions.push(ShardAction::Apply(message, payload)),
        }
    }

    /// Assembles the slices whose writes are in `writes`, and returns what is ready, in order.
    pub fn take_actions(&mut self, writes: &SharedWrites) -> Vec<ShardAction> {
        let (committed_txid, mut sent_txid) = self.received_mark;
        while let Some((order, payload)) = self.slices.front() {
            let slice = match order {
                None => payload.clone(),
                Some(order) => {
                    let Some(slice) = writes.assemble_slice(order, payload) else {
                        sent_txid = sent_txid.min(order.previous_txid);
                        break;
                    };
                    slice
                }
            };
            self.slices.pop_front();
            self.actions.push(ShardAction::Apply(ShardMessage::Slice, slice));
        }
        let txid = committed_txid.min(sent_txid);
        if self.applied_mark != (txid, sent_txid) {
            self.applied_mark = (txid, sent_txid);
            let mark = ShardMessage::Commit { txid, sent_txid };
            self.actions.push(ShardAction::Apply(mark, Bytes::new()));
        }
        if txid < committed_txid {
            self.slices.clear();
            (self.received_mark, self.is_restarting) = (self.applied_mark, true);
            self.actions.push(ShardAction::Restart(txid));
        }
        std::mem::take(&mut self.actions)
    }
}
