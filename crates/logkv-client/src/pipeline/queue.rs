//! The hand-over of requests from any thread to one node's driver.

use std::collections::VecDeque;
use std::mem;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::PendingRequest;

#[derive(Default)]
pub(crate) struct RequestQueue {
    state: Mutex<QueueState>,
    changed: Notify,
}

#[derive(Default)]
struct QueueState {
    /// One batch per call, so that the time under the lock does not depend on the request count.
    batches: Vec<Vec<PendingRequest>>,
    is_probe_requested: bool,
    /// Invariant: true whenever `batches` is not empty.
    has_driver: bool,
}

impl RequestQueue {
    /// Returns whether the caller must spawn the driver.
    #[must_use]
    pub(super) fn push_requests(&self, requests: Vec<PendingRequest>) -> bool {
        self.update_state(|state| state.batches.push(requests))
    }

    /// Returns whether the caller must spawn the driver.
    #[must_use]
    pub(super) fn request_probe(&self) -> bool {
        self.update_state(|state| state.is_probe_requested = true)
    }

    fn update_state(&self, update: impl FnOnce(&mut QueueState)) -> bool {
        let mut state = self.state.lock();
        update(&mut state);
        let had_driver = mem::replace(&mut state.has_driver, true);
        drop(state);
        self.wake_driver();
        !had_driver
    }

    pub fn wake_driver(&self) {
        self.changed.notify_one();
    }

    pub(super) async fn wait_for_change(&self) {
        self.changed.notified().await;
    }

    /// Moves the queued requests to `unsent`, and returns whether a probe was requested.
    pub(super) fn drain_into(&self, unsent: &mut VecDeque<PendingRequest>) -> bool {
        let mut state = self.state.lock();
        let batches = mem::take(&mut state.batches);
        let is_probe_requested = mem::take(&mut state.is_probe_requested);
        drop(state);
        for batch in batches {
            // The conversion moves no request.
            if unsent.is_empty() { *unsent = batch.into() } else { unsent.extend(batch) }
        }
        is_probe_requested
    }

    /// Returns whether the driver may end, in which case the next request spawns a new one.
    pub(super) fn try_release_driver(&self) -> bool {
        let mut state = self.state.lock();
        state.has_driver = !state.batches.is_empty();
        !state.has_driver
    }
}
