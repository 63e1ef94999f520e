//! Framed messages on a connection: `message_length u32 | payload_length u32 | postcard message |
//! payload`. A frame with two zero lengths is a heartbeat.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use logkv_runtime::{Connection, Environment, Task};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::Notify;

const LENGTHS_BYTES: usize = 8;
const MAX_FRAME_BYTES: usize = 64 << 20;
/// The limit until the peer is authenticated.
const MAX_HANDSHAKE_FRAME_BYTES: usize = 4096;
/// A peer that lets more than this accumulate is disconnected.
const MAX_QUEUED_BYTES: usize = 512 << 20;
const READ_BUFFER_BYTES: usize = 16 << 10;
const MAX_BUFFERS_PER_WRITE: usize = 256;
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const DEFAULT_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Default)]
struct Queue {
    buffers: VecDeque<Bytes>,
    /// Includes the buffers that are being written.
    size_bytes: usize,
    is_closed: bool,
}

#[derive(Default)]
struct Outbox {
    queue: Mutex<Queue>,
    has_data: Notify,
    has_drained: Notify,
}

/// Queues messages of type `T` without waiting. Messages after the connection's end are dropped.
pub struct Sender<T> {
    outbox: Arc<Outbox>,
    message_type: PhantomData<fn(T)>,
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        self.cast()
    }
}

impl<T> Sender<T> {
    /// Changes the message type, after the handshake.
    pub fn cast<U>(&self) -> Sender<U> {
        Sender { outbox: self.outbox.clone(), message_type: PhantomData }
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
        let mut frame = Vec::with_capacity(64);
        frame.resize(LENGTHS_BYTES, 0);
        let mut frame =
            postcard::to_extend(message, frame).expect("messages must have an encoding");
        let message_length = frame.len() - LENGTHS_BYTES;
        let mut lengths = &mut frame[..LENGTHS_BYTES];
        lengths.put_u32_le(message_length as u32);
        lengths.put_u32_le(payload.len() as u32);
        let mut queue = self.outbox.queue.lock();
        queue.is_closed |= queue.size_bytes > MAX_QUEUED_BYTES;
        if !queue.is_closed {
            queue.size_bytes += frame.len() + payload.len();
            queue.buffers.push_back(frame.into());
            queue.buffers.extend((!payload.is_empty()).then_some(payload));
        }
        drop(queue);
        self.outbox.has_data.notify_one();
    }
}

/// Receives messages. Dropping it closes the connection in both directions.
pub struct Receiver {
    environment: Environment,
    stream: ReadHalf<Connection>,
    buffer: BytesMut,
    max_frame_bytes: usize,
    silence_timeout: Duration,
    outbox: Arc<Outbox>,
    _writer: Task,
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.outbox.close();
    }
}

impl Outbox {
    fn close(&self) {
        *self.queue.lock() = Queue { is_closed: true, ..Queue::default() };
        self.has_drained.notify_waiters();
    }
}

/// Splits `connection`, and starts the task that writes to it.
pub(super) fn create_channel(
    environment: &Environment,
    connection: Connection,
) -> (Sender<()>, Receiver) {
    let (stream, write_half) = tokio::io::split(connection);
    let outbox = Arc::new(Outbox::default());
    let writer = environment.spawn_task({
        let (environment, outbox) = (environment.clone(), outbox.clone());
        async move {
            // The receiver reports the failure, as the end of the stream or as silence.
            drop(write_frames(&environment, &outbox, write_half).await);
            outbox.close();
        }
    });
    let receiver = Receiver {
        environment: environment.clone(),
        stream,
        buffer: BytesMut::new(),
        max_frame_bytes: MAX_HANDSHAKE_FRAME_BYTES,
        silence_timeout: DEFAULT_SILENCE_TIMEOUT,
        outbox: outbox.clone(),
        _writer: writer,
    };
    (Sender { outbox, message_type: PhantomData }, receiver)
}

async fn write_frames(
    environment: &Environment,
    outbox: &Outbox,
    mut stream: WriteHalf<Connection>,
) -> io::Result<()> {
    let mut buffers = VecDeque::new();
    let mut heartbeat = environment.sleep(HEARTBEAT_INTERVAL);
    loop {
        tokio::select! {
            biased;
            () = outbox.has_data.notified() => {}
            () = &mut heartbeat => {
                heartbeat = environment.sleep(HEARTBEAT_INTERVAL);
                stream.write_all(&[0; LENGTHS_BYTES]).await?;
            }
        }
        if outbox.queue.lock().is_closed {
            return stream.shutdown().await;
        }
        std::mem::swap(&mut buffers, &mut outbox.queue.lock().buffers);
        let size_bytes: usize = buffers.iter().map(Bytes::len).sum();
        while !buffers.is_empty() {
            let slices =
                buffers.iter().take(MAX_BUFFERS_PER_WRITE).map(|bytes| IoSlice::new(bytes));
            let mut written_bytes = stream.write_vectored(&slices.collect::<Vec<_>>()).await?;
            while let Some(buffer) = buffers.pop_front_if(|buffer| buffer.len() <= written_bytes) {
                written_bytes -= buffer.len();
            }
            buffers.front_mut().into_iter().for_each(|buffer| buffer.advance(written_bytes));
        }
        stream.flush().await?;
        let mut queue = outbox.queue.lock();
        queue.size_bytes = queue.size_bytes.saturating_sub(size_bytes);
        drop(queue);
        outbox.has_drained.notify_waiters();
    }
}

impl Receiver {
    /// Lifts the frame limit of the handshake.
    pub(super) fn set_authenticated(&mut self) {
        self.max_frame_bytes = MAX_FRAME_BYTES;
    }

    /// Sets how long the peer may send nothing before [`Self::receive`] fails with `TimedOut`.
    pub fn set_silence_timeout(&mut self, timeout: Duration) {
        self.silence_timeout = timeout;
    }

    /// Returns the next message and its payload, which has its own allocation. After the call is
    /// cancelled, the receiver can only be dropped.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<(T, Bytes)> {
        let (message_length, payload_length) = loop {
            self.fill_buffer(LENGTHS_BYTES).await?;
            let lengths = (self.buffer.get_u32_le() as usize, self.buffer.get_u32_le() as usize);
            if lengths != (0, 0) {
                break lengths;
            }
        };
        if message_length + payload_length > self.max_frame_bytes {
            return Err(io::Error::other(format!("frame is over {} bytes", self.max_frame_bytes)));
        }
        self.fill_buffer(message_length).await?;
        let message =
            postcard::from_bytes(&self.buffer[..message_length]).map_err(io::Error::other)?;
        self.buffer.advance(message_length);
        let mut payload = Vec::with_capacity(payload_length).limit(payload_length);
        payload.put((&mut self.buffer).take(payload_length));
        while payload.has_remaining_mut() {
            read_some(&self.environment, self.silence_timeout, &mut self.stream, &mut payload)
                .await?;
        }
        Ok((message, payload.into_inner().into()))
    }

    /// Waits for the connection to end, for a peer that sends only heartbeats.
    pub async fn wait_until_closed(&mut self) -> io::Error {
        self.receive::<u8>().await.err().unwrap_or_else(|| io::Error::other("unexpected message"))
    }

    async fn fill_buffer(&mut self, size_bytes: usize) -> io::Result<()> {
        while self.buffer.len() < size_bytes {
            self.buffer.reserve(size_bytes.max(READ_BUFFER_BYTES) - self.buffer.len());
            read_some(&self.environment, self.silence_timeout, &mut self.stream, &mut self.buffer)
                .await?;
        }
        Ok(())
    }
}

async fn read_some(
    environment: &Environment,
    timeout: Duration,
    stream: &mut ReadHalf<Connection>,
    buffer: &mut impl BufMut,
) -> io::Result<()> {
    match environment.timeout(timeout, stream.read_buf(buffer)).await {
        Ok(Ok(0)) => Err(io::ErrorKind::UnexpectedEof.into()),
        Ok(outcome) => outcome.map(drop),
        Err(_) => Err(io::ErrorKind::TimedOut.into()),
    }
}
