//! The sending half of a connection: a queue of frames, and the task that writes them.

use std::io::{self, IoSlice};
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use logkv_runtime::{Connection, Environment};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncWriteExt, WriteHalf};
use tokio::sync::Notify;

pub(super) const LENGTHS_BYTES: usize = 8;
/// A peer that lets more than this accumulate is disconnected.
const MAX_QUEUED_BYTES: usize = 512 << 20;
const MAX_BUFFERS_PER_WRITE: usize = 256;
/// A larger buffer is freed after its use, so that idle connections stay small.
const MAX_RETAINED_BYTES: usize = 64 << 10;
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// Frames in order. Messages share one buffer, and payloads are not copied.
#[derive(Default)]
struct Frames {
    encoded: Vec<u8>,
    /// Each payload, and the offset in `encoded` that it precedes.
    payloads: Vec<(usize, Bytes)>,
}

impl Frames {
    fn push_message(&mut self, message: &impl Serialize, payload_length: usize) {
        let start = self.encoded.len();
        self.encoded.put_bytes(0, LENGTHS_BYTES);
        self.encoded = postcard::to_extend(message, std::mem::take(&mut self.encoded))
            .expect("messages must have an encoding");
        let message_length = self.encoded.len() - start - LENGTHS_BYTES;
        let mut lengths = &mut self.encoded[start..];
        lengths.put_u32_le(message_length as u32);
        lengths.put_u32_le(payload_length as u32);
    }

    /// Writes and removes the frames, and returns their size.
    async fn write_all(&mut self, stream: &mut WriteHalf<Connection>) -> io::Result<usize> {
        let (mut start, mut size_bytes) = (0, self.encoded.len());
        for payloads in self.payloads.chunks(MAX_BUFFERS_PER_WRITE / 2) {
            let mut slices = Vec::with_capacity(2 * payloads.len() + 1);
            for (offset, payload) in payloads {
                slices.extend([IoSlice::new(&self.encoded[start..*offset]), IoSlice::new(payload)]);
                (start, size_bytes) = (*offset, size_bytes + payload.len());
            }
            if payloads.as_ptr_range().end == self.payloads.as_ptr_range().end {
                slices.push(IoSlice::new(&self.encoded[start..]));
                start = self.encoded.len();
            }
            slices.retain(|slice| !slice.is_empty());
            let mut slices = &mut slices[..];
            while !slices.is_empty() {
                match stream.write_vectored(slices).await? {
                    0 => return Err(io::ErrorKind::WriteZero.into()),
                    written_bytes => IoSlice::advance_slices(&mut slices, written_bytes),
                }
            }
        }
        stream.write_all(&self.encoded[start..]).await?;
        stream.flush().await?;
        self.payloads.clear();
        self.encoded.clear();
        self.encoded.shrink_to(MAX_RETAINED_BYTES);
        Ok(size_bytes)
    }
}

#[derive(Default)]
struct Queue {
    frames: Frames,
    /// Includes the frames that are being written.
    size_bytes: usize,
    is_closed: bool,
    /// See [`Sender::set_write_interval`].
    write_interval: Duration,
}

#[derive(Default)]
pub(super) struct Outbox {
    queue: Mutex<Queue>,
    has_data: Notify,
    has_drained: Notify,
}

impl Outbox {
    pub fn close(&self) {
        *self.queue.lock() = Queue { is_closed: true, ..Queue::default() };
        self.has_drained.notify_waiters();
    }

    /// Queues what `encode` adds, and then `payload`.
    fn push_frame(&self, encode: impl FnOnce(&mut Frames), payload: Bytes) {
        let mut queue = self.queue.lock();
        queue.is_closed |= queue.size_bytes > MAX_QUEUED_BYTES;
        if !queue.is_closed {
            let start = queue.frames.encoded.len();
            encode(&mut queue.frames);
            let end = queue.frames.encoded.len();
            queue.size_bytes += end - start + payload.len();
            queue.frames.payloads.extend((!payload.is_empty()).then_some((end, payload)));
        }
        drop(queue);
        self.has_data.notify_one();
    }

    pub async fn write_frames(
        &self,
        environment: &Environment,
        mut stream: WriteHalf<Connection>,
    ) -> io::Result<()> {
        let mut frames = Frames::default();
        let mut heartbeat = environment.sleep(HEARTBEAT_INTERVAL);
        loop {
            tokio::select! {
                biased;
                () = self.has_data.notified() => {}
                () = &mut heartbeat => {
                    heartbeat = environment.sleep(HEARTBEAT_INTERVAL);
                    self.push_frame(|frames| frames.push_message(&(), 0), Bytes::new());
                }
            }
            let (is_closed, write_interval) = {
                let mut queue = self.queue.lock();
                std::mem::swap(&mut frames, &mut queue.frames);
                (queue.is_closed, queue.write_interval)
            };
            if is_closed {
                return stream.shutdown().await;
            }
            let size_bytes = frames.write_all(&mut stream).await?;
            {
                let mut queue = self.queue.lock();
                queue.size_bytes = queue.size_bytes.saturating_sub(size_bytes);
            }
            self.has_drained.notify_waiters();
            if !write_interval.is_zero() && (1..MAX_RETAINED_BYTES).contains(&size_bytes) {
                environment.sleep(write_interval).await;
            }
        }
    }
}

/// A message that is encoded once for many connections.
pub struct Frame<T>(Bytes, PhantomData<fn(T)>);

impl<T: Serialize> Frame<T> {
    pub fn new(message: &T) -> Self {
        let mut frames = Frames::default();
        frames.push_message(message, 0);
        Self(frames.encoded.into(), PhantomData)
    }
}

/// Queues messages of type `T` without waiting. Messages after the connection's end are dropped.
pub struct Sender<T> {
    outbox: Arc<Outbox>,
    message_type: PhantomData<fn(T)>,
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        self.cast_message_type()
    }
}

impl<T> Sender<T> {
    pub(super) fn new(outbox: Arc<Outbox>) -> Self {
        Self { outbox, message_type: PhantomData }
    }

    /// Returns a sender whose messages go nowhere.
    pub fn create_unconnected() -> Self {
        Self::new(Arc::default())
    }

    /// Changes the message type, after the handshake.
    pub fn cast_message_type<U>(&self) -> Sender<U> {
        Sender::new(self.outbox.clone())
    }

    /// Makes the messages that follow a small write within `interval` share the next one.
    pub fn set_write_interval(&self, interval: Duration) {
        self.outbox.queue.lock().write_interval = interval;
    }

    /// Ends the connection, and drops its queued messages and all later ones.
    pub fn close_connection(&self) {
        self.outbox.close();
        self.outbox.has_data.notify_one();
    }

    /// Returns the bytes that are not written yet.
    pub fn get_queued_size(&self) -> usize {
        self.outbox.queue.lock().size_bytes
    }

    /// Waits until at most `size_bytes` are unwritten, or the connection has ended.
    pub async fn wait_until_drained(&self, size_bytes: usize) {
        loop {
            let has_drained = self.outbox.has_drained.notified();
            if self.outbox.queue.lock().size_bytes <= size_bytes {
                return;
            }
            has_drained.await;
        }
    }
}

impl<T: Serialize> Sender<T> {
    pub fn send(&self, message: &T) {
        self.send_with_payload(message, Bytes::new());
    }

    /// Sends `message`, then `payload` without copying it.
    pub fn send_with_payload(&self, message: &T, payload: Bytes) {
        let payload_length = payload.len();
        self.outbox.push_frame(|frames| frames.push_message(message, payload_length), payload);
    }

    pub fn send_frame(&self, frame: &Frame<T>) {
        self.outbox.push_frame(|_| {}, frame.0.clone());
    }
}
