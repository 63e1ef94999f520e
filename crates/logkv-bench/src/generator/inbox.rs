//! Carries what streams received to their generator thread.
//!
//! A stream's thread has a low priority. If it lost its core while it held the state's lock, the
//! generator would send and receive nothing for milliseconds (journal/core-placement.md).

use std::sync::atomic::Ordering;

use parking_lot::MutexGuard;

use super::state::{ThreadHandle, ThreadState};
use crate::verifier::Observation;

pub enum Message {
    Observations(Vec<Observation>),
    Update(Box<dyn FnOnce(&mut ThreadState) + Send>),
}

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
        self.send_observations();
        self.thread.lock_state()
    }

    /// Makes the generator thread call `update`, after the observations so far.
    pub fn queue_update(&mut self, update: impl FnOnce(&mut ThreadState) + Send + 'static) {
        self.send_observations();
        self.send_message(Message::Update(Box::new(update)));
    }

    fn send_observations(&mut self) {
        self.thread.visible_txid.fetch_max(self.visible_txid, Ordering::AcqRel);
        let observations = std::mem::take(&mut self.observations);
        if !observations.is_empty() {
            self.send_message(Message::Observations(observations));
        }
    }

    fn send_message(&self, message: Message) {
        self.thread.inbox.send(message).expect("the handle owns the receiver");
    }
}

impl Drop for StreamOutput<'_> {
    fn drop(&mut self) {
        self.send_observations();
    }
}
