//! The source's current state, kept from the headers of the segments that are copied anyway.
//!
//! Loading it takes hundreds of requests, and a third of the time for which a replaced manifest exists.

use std::collections::VecDeque;
use std::sync::Arc;

use logkv_log::audit::RetainedLog;
use logkv_log::format::{Position, SegmentHeader};
use logkv_log::state::{Checkpoint, LogState};
use logkv_storage::BucketError;
use parking_lot::Mutex;

/// The segments that a busy store commits while its state is loaded.
const MAX_PENDING_HEADERS: usize = 1024;

#[derive(Default)]
pub(super) struct SourceState {
    /// `None` while it is loaded. It lacks request IDs.
    state: Mutex<Option<LogState>>,
    /// The headers that have arrived meanwhile.
    pending_headers: Mutex<VecDeque<Arc<SegmentHeader>>>,
}

impl SourceState {
    /// Applies `header` if it continues the state.
    pub fn add_header(&self, header: &Arc<SegmentHeader>) {
        let mut guard = self.state.lock();
        let Some(state) = &mut *guard else {
            let mut headers = self.pending_headers.lock();
            if headers.len() == MAX_PENDING_HEADERS {
                headers.pop_front();
            }
            return headers.push_back(header.clone());
        };
        if header.previous == state.committed.head {
            state.append_segment(header);
            if state.commit_segment(header).is_err() {
                // The next load reports the cause.
                *guard = None;
            }
        }
    }

    /// Returns the state if it reaches `end`. The manifests of a source that is a copy are not in its log.
    pub fn get_checkpoint(&self, end: Position) -> Option<Checkpoint> {
        let is_current = |state: &&LogState| {
            state.committed.head.end >= end && state.committed.control.copy_id.is_none()
        };
        self.state.lock().as_ref().filter(is_current).map(LogState::create_checkpoint)
    }

    /// Reads the state at the end of `log`.
    pub async fn load_checkpoint(&self, log: &RetainedLog) -> Result<Checkpoint, BucketError> {
        let known_state = self.state.lock().take();
        let state = log.update_state(known_state).await?;
        let checkpoint = state.create_checkpoint();
        *self.state.lock() = Some(state);
        let headers = std::mem::take(&mut *self.pending_headers.lock());
        headers.iter().for_each(|header| self.add_header(header));
        Ok(checkpoint)
    }
}
