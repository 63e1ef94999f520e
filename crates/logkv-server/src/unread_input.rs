//! Counts the input that a bidirectional call leaves unread against its tenant.
//!
//! hyper cannot shrink a window that it has granted, and does not tell how much of it is filled. So the
//! input of a call that lags is moved to a buffer, where it is measured. Once that is full, the window
//! slows the client, and counts as filled. A call whose tenant has no memory for that ends with `throttled`.
//!
//! The `h2` crate closes a connection with about 70,000 small unread frames, so those are always moved.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream, Fuse};
use futures::task::{ArcWake, AtomicWaker, waker_ref};
use logkv_compute::{MemoryPurpose, Reservation, Session};
use logkv_protocol::limits::{MAX_UNREAD_INPUT_BYTES, STREAM_WINDOW_BYTES};
use logkv_protocol::{Error, Result};
use logkv_runtime::Environment;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::memory::BASE_REQUEST_BYTES;

/// A call lags if it has not reached the end of its received input for this long.
const LAG_INTERVAL: Duration = Duration::from_millis(250);
const MAX_BUFFER_BYTES: usize = MAX_UNREAD_INPUT_BYTES - STREAM_WINDOW_BYTES as usize;
const CHUNK_SIZE_BYTES: usize = 64 << 10;
/// `h2` charges each frame what it lacks to 256 bytes, against half of the connection's window. A full
/// stream window of smaller frames than this would exceed that.
const SMALL_FRAME_BYTES: usize = 86;

/// The bytes of a request's body.
pub(crate) type Input = BoxStream<'static, Result<Bytes>>;

/// What the arrival of input wakes.
#[derive(Default)]
struct InputWaker {
    /// That of the call's last wait.
    call: AtomicWaker,
    /// Starts the intervals, so that an idle call has no timer.
    monitor: Notify,
}

impl ArcWake for InputWaker {
    fn wake_by_ref(waker: &Arc<Self>) {
        waker.monitor.notify_one();
        waker.call.wake();
    }
}

struct InputBuffer {
    frames: Fuse<Input>,
    /// What was taken from `frames` and not returned yet.
    chunks: VecDeque<Bytes>,
    size_bytes: usize,
    /// Whether the frames of the last chunk were small on average.
    has_small_frames: bool,
    /// Whether the call has waited for input in this interval.
    has_waited: bool,
    /// The only waker of `frames`.
    waker: Arc<InputWaker>,
    /// Whether the last poll of `frames` returned no frame, so that the next one wakes `waker`.
    is_drained: bool,
    /// The most that was unread since the call last waited for input.
    reservation: Reservation,
    /// The admin's calls carry many tenants, so a lack of memory does not end them.
    is_admin: bool,
}

/// Returns the bytes of `frames`, which are the input of a bidirectional call of `session`.
pub(crate) fn monitor_input(environment: &Environment, session: &Session, frames: Input) -> Input {
    // A node bounds what it forwards, and always reads the responses.
    if session.is_forwarded() {
        return frames;
    }
    let waker = Arc::<InputWaker>::default();
    let buffer = Arc::new(Mutex::new(InputBuffer {
        frames: frames.fuse(),
        chunks: VecDeque::new(),
        size_bytes: 0,
        has_small_frames: false,
        has_waited: false,
        waker: waker.clone(),
        is_drained: false,
        reservation: session.get_memory_account(MemoryPurpose::Input, "").reserve_bytes(0),
        is_admin: session.get_token_tenant().is_none(),
    }));
    let (clock, monitored_buffer) = (environment.clone(), buffer.clone());
    let monitor = environment.spawn_task(async move {
        loop {
            clock.sleep(LAG_INTERVAL).await;
            monitored_buffer.lock().end_interval();
            if monitored_buffer.lock().is_drained {
                waker.monitor.notified().await;
            }
        }
    });
    let poll_input = move |context: &mut Context<'_>| {
        let _monitor = &monitor;
        buffer.lock().poll_bytes(context)
    };
    stream::poll_fn(poll_input).boxed()
}

impl InputBuffer {
    fn poll_bytes(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<Bytes>>> {
        if let Some(chunk) = self.chunks.pop_front() {
            self.size_bytes -= chunk.len();
            return Poll::Ready(Some(Ok(chunk)));
        }
        self.waker.call.register(context.waker());
        let poll = self.poll_frame();
        if self.is_drained {
            self.has_waited = true;
            self.reservation.set_size(0);
        }
        poll
    }

    fn poll_frame(&mut self) -> Poll<Option<Result<Bytes>>> {
        let poll = self.frames.poll_next_unpin(&mut Context::from_waker(&waker_ref(&self.waker)));
        self.is_drained = !matches!(poll, Poll::Ready(Some(_)));
        poll
    }

    fn end_interval(&mut self) {
        let has_waited = std::mem::take(&mut self.has_waited);
        // Input may have arrived since the last poll.
        self.is_drained = false;
        if has_waited || self.is_admin && !self.reservation.get_account().has_capacity() {
            return;
        }
        let previous_size_bytes = self.size_bytes;
        let outcome = self.fill_buffer();
        if outcome.is_err() || self.size_bytes > previous_size_bytes {
            self.waker.call.wake();
        }
        if let Err(error) = outcome {
            // Dropping the body frees what hyper has received, and discards what follows.
            self.frames = stream::iter([Err(error)]).boxed().fuse();
            (self.chunks, self.size_bytes) = Default::default();
            self.reservation.set_size(0);
        }
    }

    fn is_full(&self) -> bool {
        self.size_bytes >= MAX_BUFFER_BYTES && !self.has_small_frames
    }

    fn fill_buffer(&mut self) -> Result<()> {
        while !self.is_full() && self.append_chunk()? {
            if self.size_bytes > MAX_UNREAD_INPUT_BYTES {
                let message = format!(
                    "the call has over {MAX_UNREAD_INPUT_BYTES} bytes of small unread messages; read \
                     the responses, or send larger batches"
                );
                return Err(Error::throttled(message, LAG_INTERVAL));
            }
        }
        let size_bytes = if self.is_full() { MAX_UNREAD_INPUT_BYTES } else { self.size_bytes };
        if size_bytes > self.reservation.get_size().max(BASE_REQUEST_BYTES) {
            if !self.is_admin {
                self.reservation.get_account().check_capacity()?;
            }
            self.reservation.set_size(size_bytes);
        }
        Ok(())
    }

    /// Copies received frames, each of which would keep a buffer of the connection. Returns whether
    /// there may be more.
    fn append_chunk(&mut self) -> Result<bool> {
        let (mut chunk, mut frame_count) = (Vec::new(), 0);
        while chunk.len() < CHUNK_SIZE_BYTES
            && let Poll::Ready(Some(frame)) = self.poll_frame()?
        {
            chunk.extend_from_slice(&frame);
            frame_count += 1;
        }
        let size_bytes = chunk.len();
        if size_bytes > 0 {
            self.has_small_frames = size_bytes < frame_count * SMALL_FRAME_BYTES;
            self.size_bytes += size_bytes;
            self.chunks.push_back(chunk.into_boxed_slice().into());
        }
        Ok(size_bytes >= CHUNK_SIZE_BYTES)
    }
}
