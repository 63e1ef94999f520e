//! Tells a response that its client does not read from one that is queued behind others on a slow link.
//!
//! hyper does not expose a stream's send window. But HTTP/2 serves the streams that have one in
//! round-robin order, so a stream has none if data that was queued later is written first.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

/// Exceeds what one stream writes while another waits in the queue, which is two send buffers of
/// 400 KiB and one part each.
const MAX_BURST_BYTES: usize = 2 << 20;

/// An offset is the number of body bytes that the connection had written at some instant.
#[derive(Default)]
pub(super) struct ConnectionProgress {
    offset: AtomicU64,
    /// Every stream with a send window that was queued before this offset has written since.
    served_offset: AtomicU64,
}

#[derive(Default)]
struct StreamState {
    written_bytes: u64,
    /// The offset at which the stream's current burst began.
    burst_offset: u64,
    /// What it may write before it must have passed through the whole queue.
    remaining_burst_bytes: usize,
}

pub(super) struct StreamProgress {
    connection: Arc<ConnectionProgress>,
    state: Mutex<StreamState>,
}

#[derive(Clone, Copy)]
pub(super) struct ProgressSample {
    stream_bytes: u64,
    connection_offset: u64,
    /// The offset in the first sample with the same `stream_bytes`.
    wait_offset: u64,
    /// Whether the client has withheld the stream's data since the previous sample.
    pub is_unread: bool,
}

impl StreamProgress {
    pub fn new(connection: Arc<ConnectionProgress>) -> Self {
        Self { connection, state: Mutex::default() }
    }

    /// Records that a stream without unwritten data has some, and so joins the end of the queue.
    pub fn record_enqueue(&self) {
        let mut state = self.state.lock();
        (state.burst_offset, state.remaining_burst_bytes) =
            (self.connection.offset.load(SeqCst), 0);
    }

    pub fn record_write(&self, size_bytes: usize) {
        let mut state = self.state.lock();
        let offset = self.connection.offset.fetch_add(size_bytes as u64, SeqCst);
        state.written_bytes += size_bytes as u64;
        match state.remaining_burst_bytes.checked_sub(size_bytes) {
            Some(remaining_bytes) => state.remaining_burst_bytes = remaining_bytes,
            None => {
                self.connection.served_offset.fetch_max(state.burst_offset, SeqCst);
                (state.burst_offset, state.remaining_burst_bytes) = (offset, MAX_BURST_BYTES);
            }
        }
    }

    /// The stream must have had unwritten data at the time of `previous`.
    pub fn take_sample(&self, previous: Option<ProgressSample>) -> ProgressSample {
        let stream_bytes = self.state.lock().written_bytes;
        let connection_offset = self.connection.offset.load(SeqCst);
        let previous = previous.filter(|previous| previous.stream_bytes == stream_bytes);
        let wait_offset = previous.map_or(connection_offset, |previous| previous.wait_offset);
        let is_unread = previous.is_some_and(|previous| {
            previous.connection_offset == connection_offset
                || self.connection.served_offset.load(SeqCst) > wait_offset
        });
        ProgressSample { stream_bytes, connection_offset, wait_offset, is_unread }
    }
}
