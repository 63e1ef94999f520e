//! Framed messages on a connection: `message_length u32 | payload_length u32 | postcard message |
//! payload`. A frame with two zero lengths is a heartbeat. A [relay](super::relay) may carry the frames for a while.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::future::BoxFuture;
use logkv_runtime::{Connection, Environment, Task};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, ReadHalf};

use super::Sender;
use super::frames::{LENGTHS_BYTES, MARKER_LENGTH};
use super::outbox::Outbox;
use super::relay::{EncodedFrame, Marker, Trunks};

/// The most that a length field holds. A welcome has all settings, which grow with each deleted tenant.
const MAX_FRAME_BYTES: usize = u32::MAX as usize;
/// The limit until the peer is authenticated.
const MAX_HANDSHAKE_FRAME_BYTES: usize = 4096;
const READ_BUFFER_BYTES: usize = 16 << 10;
const DEFAULT_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// The silence of a relayed connection may be the relay's. The peer then has this long to answer on the socket.
const DIRECT_ANSWER_TIMEOUT: Duration = Duration::from_millis(100);

/// The read half of a connection, which fails when the peer is silent.
struct TimedStream {
    environment: Environment,
    stream: ReadHalf<Connection>,
    silence_timeout: Duration,
    /// Invariant: expires no later than the deadline of any read. Reads share it, which saves a timer
    /// per message.
    timer: BoxFuture<'static, ()>,
}

impl TimedStream {
    async fn read_some(&mut self, buffer: &mut impl BufMut) -> io::Result<()> {
        let deadline = self.environment.get_instant() + self.silence_timeout;
        loop {
            tokio::select! {
                biased;
                size_bytes = self.stream.read_buf(buffer) => {
                    return if size_bytes? == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) };
                }
                () = &mut self.timer => self.timer = self.environment.sleep_until(deadline),
            }
            if self.environment.get_instant() >= deadline {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
    }
}

/// Receives messages. Dropping it closes the connection in both directions.
pub struct Receiver {
    stream: TimedStream,
    buffer: BytesMut,
    max_frame_bytes: usize,
    outbox: Arc<Outbox>,
    /// Whether the peer's frames come through a relay.
    is_relayed: bool,
    /// The next frames, which precede those in `buffer`.
    relayed_frames: VecDeque<EncodedFrame>,
    /// See [`Self::accept_relays`].
    trunks: Option<Arc<Trunks>>,
    /// The future that writes the frames, until a task takes it.
    writer: Option<BoxFuture<'static, ()>>,
    writer_task: Option<Task>,
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.outbox.close();
    }
}

/// Splits `connection`. Frames are written in [`Receiver::receive_handshake`], and after
/// [`Receiver::start_writer`].
pub(super) fn create_channel(
    environment: &Environment,
    connection: Connection,
) -> (Sender<()>, Receiver) {
    let (stream, write_half) = tokio::io::split(connection);
    let outbox = Arc::new(Outbox::default());
    let writer = Box::pin({
        let (environment, outbox) = (environment.clone(), outbox.clone());
        async move {
            // The receiver reports the failure, as the end of the stream or as silence.
            drop(outbox.write_frames(&environment, write_half).await);
            outbox.close();
        }
    });
    let stream = TimedStream {
        environment: environment.clone(),
        stream,
        silence_timeout: DEFAULT_SILENCE_TIMEOUT,
        timer: environment.sleep(DEFAULT_SILENCE_TIMEOUT),
    };
    let receiver = Receiver {
        stream,
        buffer: BytesMut::new(),
        max_frame_bytes: MAX_HANDSHAKE_FRAME_BYTES,
        outbox: outbox.clone(),
        is_relayed: false,
        relayed_frames: VecDeque::new(),
        trunks: None,
        writer: Some(writer),
        writer_task: None,
    };
    (Sender::new(outbox), receiver)
}

impl Receiver {
    /// Receives a message of the handshake, and writes the queued frames meanwhile.
    pub(super) async fn receive_handshake<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut writer = self.writer.take().expect("the handshake precedes start_writer");
        let message = tokio::select! {
            biased;
            () = &mut writer => Err(io::ErrorKind::BrokenPipe.into()),
            message = self.receive() => message,
        };
        self.writer = Some(writer);
        Ok(message?.0)
    }

    /// Ends the handshake: lifts its frame limit, and starts the task that writes the frames.
    pub(super) fn start_writer(&mut self, environment: &Environment) {
        self.max_frame_bytes = MAX_FRAME_BYTES;
        self.writer_task = self.writer.take().map(|writer| environment.spawn_task(writer));
    }

    /// Sets how long the peer may send nothing before [`Self::receive`] fails with `TimedOut`.
    pub fn set_silence_timeout(&mut self, timeout: Duration) {
        self.stream.silence_timeout = timeout;
        self.stream.timer = self.stream.environment.sleep(timeout);
    }

    /// Lets the peer move the connection's frames to one of `trunks`.
    pub fn accept_relays(&mut self, trunks: Arc<Trunks>) {
        self.trunks = Some(trunks);
    }

    /// Returns the next message and its payload, which has its own allocation. After the call is
    /// cancelled, the receiver can only be dropped.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<(T, Bytes)> {
        self.wait_for_message().await?;
        if let Some(EncodedFrame { message, payload }) = self.relayed_frames.pop_front() {
            return Ok((postcard::from_bytes(&message).map_err(io::Error::other)?, payload));
        }
        let [message_length, payload_length] = [(); 2].map(|()| self.buffer.get_u32_le() as usize);
        self.check_frame_size(message_length + payload_length)?;
        self.fill_buffer(message_length).await?;
        let message =
            postcard::from_bytes(&self.buffer[..message_length]).map_err(io::Error::other)?;
        self.buffer.advance(message_length);
        let mut payload = Vec::with_capacity(payload_length).limit(payload_length);
        payload.put((&mut self.buffer).take(payload_length));
        while payload.has_remaining_mut() {
            self.stream.read_some(&mut payload).await?;
        }
        Ok((message, payload.into_inner().into()))
    }

    /// Waits for the connection to end, for a peer that sends only heartbeats. It may be cancelled.
    pub async fn wait_until_closed(&mut self) -> io::Error {
        self.wait_for_message()
            .await
            .err()
            .unwrap_or_else(|| io::Error::other("unexpected message"))
    }

    /// Skips heartbeats until a message starts. It may be cancelled.
    pub async fn wait_for_message(&mut self) -> io::Result<()> {
        loop {
            while self.relayed_frames.pop_front_if(|frame| frame.get_size() == 0).is_some() {}
            if !self.relayed_frames.is_empty() {
                return Ok(());
            }
            if self.is_relayed && self.buffer.is_empty() {
                self.wait_for_relayed_input().await?;
                continue;
            }
            self.fill_buffer(LENGTHS_BYTES).await?;
            let mut lengths = &self.buffer[..LENGTHS_BYTES];
            match (lengths.get_u32_le(), lengths.get_u32_le()) {
                (0, 0) => self.buffer.advance(LENGTHS_BYTES),
                (MARKER_LENGTH, length) => self.receive_marker(length as usize).await?,
                _ if self.is_relayed => {
                    return Err(io::Error::other("a frame precedes the end of the relayed stream"));
                }
                _ => return Ok(()),
            }
        }
    }

    fn check_frame_size(&self, size_bytes: usize) -> io::Result<()> {
        if size_bytes > self.max_frame_bytes {
            return Err(io::Error::other(format!("frame is over {} bytes", self.max_frame_bytes)));
        }
        Ok(())
    }

    async fn receive_marker(&mut self, length: usize) -> io::Result<()> {
        self.check_frame_size(length)?;
        self.fill_buffer(LENGTHS_BYTES + length).await?;
        let marker = postcard::from_bytes(&self.buffer[LENGTHS_BYTES..][..length]);
        self.buffer.advance(LENGTHS_BYTES + length);
        match marker.map_err(io::Error::other)? {
            Marker::Offer { trunk_id, stream_id } => {
                let key = (trunk_id, stream_id.classes.to_member);
                let trunk = self.trunks.as_ref().and_then(|it| it.lock().get(&key).cloned());
                self.outbox.accept_stream(trunk, stream_id)?;
            }
            Marker::Start => {
                self.outbox.start_receiving()?;
                self.is_relayed = true;
            }
            Marker::End { first_sequence_number, frames } => {
                self.relayed_frames = self.outbox.finish_stream(first_sequence_number, frames)?;
                self.is_relayed = false;
                // The marker may have had the size of the stream's window.
                self.buffer = BytesMut::from(&self.buffer[..]);
            }
            Marker::Ping => self.outbox.answer_ping(),
            Marker::Pace(interval) => {
                self.outbox.update_policy(|policy| policy.pacing_interval = interval)
            }
            Marker::Pong => self.outbox.record_pong(),
        }
        Ok(())
    }

    /// Waits for a frame from the relay, or for bytes of the marker that ends its stream.
    async fn wait_for_relayed_input(&mut self) -> io::Result<()> {
        match self.read_from_relay_or_socket().await {
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                self.outbox.end_stream(|_| true);
                let environment = self.stream.environment.clone();
                let answer = self.read_from_relay_or_socket();
                environment.timeout(DIRECT_ANSWER_TIMEOUT, answer).await.unwrap_or(Err(error))
            }
            outcome => outcome,
        }
    }

    async fn read_from_relay_or_socket(&mut self) -> io::Result<()> {
        self.buffer.reserve(LENGTHS_BYTES);
        tokio::select! {
            biased;
            frame = self.outbox.take_relayed_frame() => self.relayed_frames.push_back(frame),
            outcome = self.stream.read_some(&mut self.buffer) => outcome?,
        }
        Ok(())
    }

    async fn fill_buffer(&mut self, size_bytes: usize) -> io::Result<()> {
        while self.buffer.len() < size_bytes {
            self.buffer.reserve(size_bytes.max(READ_BUFFER_BYTES) - self.buffer.len());
            self.stream.read_some(&mut self.buffer).await?;
        }
        Ok(())
    }
}
