//! Carries what streams received to their generator thread.
//!
//! A stream's thread has a low priority. If it lost its core while it held the state's lock, the
//! generator would send and receive nothing for milliseconds (journal/core-placement.md).

use std::sync::atomic::Ordering;

use parking_lot::MutexGuard;

use super::state::{ThreadHandle, ThreadState};
use crate::verifier::Observation;

/// Builds one message, which is sent when it is dropped.
pub struct StreamOutput<'a> {
    thread: &'a ThreadHandle,
    pub observations: Vec<Observation>,
    /// The highest txid that a watch has delivered.
    pub visible_txid: u64,
}

impl<'a> StreamOutput<'a> {
    pub fn new(thread: &'a ThreadHandle, event_count: usize) -> Self {
        let observations = Vec::with_capacity(event_count);
        Self { thread, observations, visible_txid: 0 }
    }

    /// Locks the state for a rare change, after the observations so far.
    pub fn lock_state(&mut self) -> MutexGuard<'a, ThreadState> {
        self.send_message();
        self.thread.lock_state()
    }

    fn send_message(&mut self) {
        self.thread.visible_txid.fetch_max(self.visible_txid, Ordering::AcqRel);
        self.thread
            .inbox
            .send(std::mem::take(&mut self.observations))
            .expect("the handle owns the receiver");
    }
}

impl Drop for StreamOutput<'_> {
    fn drop(&mut self) {
        self.send_message();
    }
}
