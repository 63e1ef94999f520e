//! Turns the messages of a shard's subscription into whole slices and their marks. It does no I/O.
//!
//! An order waits for its writes, which a peer may still be sending, and later slices wait behind it.
//! They have until their commit. If a write is missing then, the node restarts the subscription before
//! that slice, and the sequencer sends whole slices up to the log's end. So no commit waits for a
//! peer, and no timeout applies to one.

use std::collections::VecDeque;

use bytes::Bytes;
use logkv_log::wire::{CommitMark, SliceOrder};
use parking_lot::RwLock;

use super::shared_writes::SharedWrites;

pub(super) struct SliceAssembler {
    /// Each is a whole slice, or an order and its payload.
    slices: VecDeque<(Option<SliceOrder>, Bytes)>,
    received_mark: CommitMark,
    /// Invariant: no slice in `slices` is below either of its txids.
    applied_mark: CommitMark,
}

impl SliceAssembler {
    /// Continues a shard that has applied `mark`.
    pub fn new(mark: CommitMark) -> Self {
        Self { slices: VecDeque::new(), received_mark: mark, applied_mark: mark }
    }

    /// Returns whether an order waits for writes.
    pub fn is_waiting(&self) -> bool {
        !self.slices.is_empty()
    }

    /// Queues a whole slice, or an order. `payload` must be verified.
    pub fn push_slice(&mut self, order: Option<SliceOrder>, payload: Bytes) {
        self.slices.push_back((order, payload));
    }

    /// Records a mark. The node's first ones may be below the subscription's own.
    pub fn record_mark(&mut self, mark: CommitMark) {
        self.received_mark.advance_to(mark.sent_txid, mark.txid);
    }

    /// Returns the next slice, if its writes are in `writes`.
    pub fn take_slice(&mut self, writes: &RwLock<SharedWrites>) -> Option<Bytes> {
        let slice = match self.slices.front()? {
            (None, payload) => payload.clone(),
            (Some(order), payload) => writes.read().assemble_slice(order, payload)?,
        };
        self.slices.pop_front();
        Some(slice)
    }

    /// Returns the mark of the slices that were taken, if it is new. [`Self::take_slice`] must have
    /// returned `None`.
    pub fn take_mark(&mut self) -> Option<CommitMark> {
        let sent_txid = match self.slices.front() {
            Some((order, _)) => order.as_ref().expect("only an order waits").previous_txid,
            None => self.received_mark.sent_txid,
        };
        self.applied_mark.advance_to(sent_txid, self.received_mark.txid)
    }

    /// Returns the mark to restart after, if an order that waits is committed. It must follow
    /// [`Self::take_mark`].
    pub fn find_restart_mark(&self) -> Option<CommitMark> {
        (self.applied_mark.txid < self.received_mark.txid).then_some(self.applied_mark)
    }
}
