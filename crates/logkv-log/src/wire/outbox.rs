//! What the two halves of a connection share: the queue of frames for its socket, and its relayed stream.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_runtime::{Connection, Environment};
use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use tokio::io::{AsyncWriteExt, WriteHalf};
use tokio::sync::Notify;

use super::frames::{Frames, MAX_RETAINED_BYTES, encode_message};
use super::relay::{
    ACKNOWLEDGEMENT_BYTES, EncodedFrame, FrameHeader, Marker, RelayLink, RelayStream, StreamId,
    StreamRegistration,
};
use crate::shard::NodeId;

/// A peer that lets more than this accumulate is disconnected.
const MAX_QUEUED_BYTES: usize = 512 << 20;
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub(super) struct WritePolicy {
    /// See [`super::Sender::set_write_interval`].
    pub write_interval: Duration,
    /// See [`super::Sender::pace_socket`].
    pub pacing_interval: Duration,
    /// See [`super::Sender::enable_batching`].
    pub is_batching: bool,
}

#[derive(Default)]
struct Queue {
    frames: Frames,
    /// Includes the frames that are being written.
    size_bytes: usize,
    is_closed: bool,
    policy: WritePolicy,
    /// Present from an offer until the peer's end marker.
    stream: Option<RelayStream<EncodedFrame>>,
    /// Invariant: present while `stream` is sending.
    registration: Option<StreamRegistration>,
}

impl Queue {
    fn is_relayed(&self) -> bool {
        self.stream.as_ref().is_some_and(RelayStream::is_sending)
    }

    /// The peer acknowledges no less than [`ACKNOWLEDGEMENT_BYTES`] by itself.
    fn is_acknowledged(&self, size_bytes: usize) -> bool {
        let max_bytes = size_bytes.max(ACKNOWLEDGEMENT_BYTES);
        self.stream.as_ref().is_none_or(|stream| stream.get_unacknowledged_size() <= max_bytes)
    }

    /// Queues the frame that `push` adds, whose size it returns.
    fn push_frame(&mut self, push: impl FnOnce(&mut Frames) -> usize) {
        self.is_closed |= self.size_bytes > MAX_QUEUED_BYTES;
        if !self.is_closed {
            self.size_bytes += push(&mut self.frames);
        }
    }

    fn get_stream(&mut self) -> io::Result<&mut RelayStream<EncodedFrame>> {
        self.stream.as_mut().ok_or_else(|| io::Error::other("the marker has no stream"))
    }
}

/// Lock order: a connection's queue, and then its link's streams or queue.
#[derive(Default)]
pub(super) struct Outbox {
    queue: Mutex<Queue>,
    has_data: Notify,
    has_drained: Notify,
    has_relayed_frame: Notify,
    has_finished_stream: Notify,
    has_pong: Notify,
    has_marker: Notify,
}

impl Outbox {
    pub fn close(&self) {
        *self.queue.lock() = Queue { is_closed: true, ..Queue::default() };
        self.has_drained.notify_waiters();
        self.has_finished_stream.notify_waiters();
    }

    pub fn wake_writer(&self) {
        self.has_data.notify_one();
    }

    pub fn update_policy(&self, update: impl FnOnce(&mut WritePolicy)) {
        update(&mut self.queue.lock().policy);
    }

    pub fn get_queued_size(&self) -> usize {
        self.queue.lock().size_bytes
    }

    pub async fn wait_until_drained(&self, size_bytes: usize) {
        self.wait_until(&self.has_drained, |queue| (queue.size_bytes <= size_bytes).then_some(()))
            .await
    }

    pub fn is_acknowledged(&self, size_bytes: usize) -> bool {
        self.queue.lock().is_acknowledged(size_bytes)
    }

    /// An acknowledgement comes with a relayed frame, and the writer reports the marker that ends a stream.
    pub async fn wait_until_acknowledged(&self, size_bytes: usize) {
        self.wait_until(&self.has_drained, |queue| queue.is_acknowledged(size_bytes).then_some(()))
            .await
    }

    /// Calls `poll` now and after each notification of `event`, until it returns a value.
    async fn wait_until<T>(&self, event: &Notify, poll: impl Fn(&mut Queue) -> Option<T>) -> T {
        loop {
            let notification = event.notified();
            if let Some(value) = poll(&mut self.queue.lock()) {
                return value;
            }
            notification.await;
        }
    }

    pub fn push_message(&self, message: &impl Serialize, payload: Bytes, is_deferrable: bool) {
        let mut queue = self.queue.lock();
        if queue.is_relayed() {
            let frame = EncodedFrame { message: encode_message(message), payload };
            return self.route_frame(queue, frame, is_deferrable);
        }
        queue.push_frame(|frames| frames.push_message(message, payload));
        let is_deferred = is_deferrable && queue.policy.is_batching;
        drop(queue);
        if !is_deferred {
            self.wake_writer();
        }
    }

    pub fn push_encoded(&self, frame: EncodedFrame) {
        self.route_frame(self.queue.lock(), frame, false);
    }

    /// Sends `frame` through the relay if its stream has capacity, and otherwise on the socket.
    fn route_frame(&self, mut queue: MutexGuard<Queue>, frame: EncodedFrame, is_deferrable: bool) {
        let Queue { stream, registration, .. } = &mut *queue;
        if let Some(stream) = stream.as_mut().filter(|stream| stream.is_sending()) {
            if stream.has_capacity(frame.get_size()) {
                let header = stream.record_sent_frame(frame.clone(), frame.get_size());
                let registration = registration.as_ref().expect("a sending stream has a link");
                return registration.link.send_frame(header, frame, is_deferrable);
            }
            let marker = stream.end_sending();
            self.push_marker(&mut queue, marker);
        }
        queue.push_frame(|frames| frames.push_encoded(frame));
        drop(queue);
        self.wake_writer();
    }

    fn push_marker(&self, queue: &mut Queue, marker: Option<Marker<EncodedFrame>>) {
        if let Some(marker) = marker {
            queue.push_frame(|frames| frames.push_marker(&marker));
            self.has_marker.notify_one();
            self.wake_writer();
        }
    }

    pub async fn write_frames(
        &self,
        environment: &Environment,
        mut stream: WriteHalf<Connection>,
    ) -> io::Result<()> {
        let (mut frames, mut policy) = (Frames::default(), WritePolicy::default());
        let mut heartbeat = environment.sleep(HEARTBEAT_INTERVAL);
        loop {
            tokio::select! {
                biased;
                () = self.has_data.notified() => {}
                () = &mut heartbeat => {
                    heartbeat = environment.sleep(HEARTBEAT_INTERVAL);
                    self.push_message(&(), Bytes::new(), true);
                }
            }
            if policy.is_batching {
                tokio::task::yield_now().await;
            }
            let is_closed = {
                let mut queue = self.queue.lock();
                std::mem::swap(&mut frames, &mut queue.frames);
                policy = queue.policy;
                queue.is_closed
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
            let interval = policy.write_interval.max(policy.pacing_interval);
            if !interval.is_zero() && (1..MAX_RETAINED_BYTES).contains(&size_bytes) {
                tokio::select! {
                    biased;
                    () = self.has_marker.notified() => {}
                    () = environment.sleep(interval) => {}
                }
            }
        }
    }

    pub fn get_relay_id(&self) -> Option<NodeId> {
        let queue = self.queue.lock();
        queue.registration.as_ref().filter(|_| queue.is_relayed()).map(|it| it.link.relay_id)
    }

    /// See [`super::Sender::check_socket`].
    pub async fn check_socket(&self) {
        let pong = self.has_pong.notified();
        self.push_marker(&mut self.queue.lock(), Some(Marker::Ping));
        pong.await;
    }

    /// See [`super::Sender::pace_socket`].
    pub fn pace_socket(&self, interval: Duration) {
        let mut queue = self.queue.lock();
        if std::mem::replace(&mut queue.policy.pacing_interval, interval) != interval {
            self.push_marker(&mut queue, Some(Marker::Pace(interval)));
        }
    }

    pub fn answer_ping(&self) {
        self.push_marker(&mut self.queue.lock(), Some(Marker::Pong));
    }

    pub fn record_pong(&self) {
        self.has_pong.notify_waiters();
    }

    /// Waits until the connection has no stream.
    pub async fn wait_until_direct(&self) {
        self.wait_until(&self.has_finished_stream, |queue| queue.stream.is_none().then_some(()))
            .await
    }

    /// Starts a member's stream, unless the connection or `link` is closed.
    pub fn offer_stream(self: &Arc<Self>, link: &Arc<RelayLink>, trunk_id: u64, id: StreamId) {
        let mut queue = self.queue.lock();
        assert!(queue.stream.is_none(), "stream {id:?} must follow the end of the previous one");
        if !queue.is_closed
            && let Some(registration) = link.register_stream(id, self)
        {
            (queue.stream, queue.registration) = (Some(RelayStream::new(id)), Some(registration));
            self.push_marker(&mut queue, Some(Marker::Offer { trunk_id, stream_id: id }));
        }
    }

    /// Handles [`Marker::Offer`]. Without an open `trunk`, the stream ends at once.
    pub fn accept_stream(
        self: &Arc<Self>,
        trunk: Option<Arc<RelayLink>>,
        id: StreamId,
    ) -> io::Result<()> {
        let mut queue = self.queue.lock();
        if queue.is_closed || queue.stream.is_some() {
            return Err(io::Error::other("the connection is closed, or already has a stream"));
        }
        let mut stream = RelayStream::new(id);
        queue.registration = trunk.and_then(|trunk| trunk.register_stream(id, self));
        let marker = match queue.registration {
            Some(_) => stream.start_sending(),
            None => stream.end_sending(),
        };
        queue.stream = Some(stream);
        self.push_marker(&mut queue, marker);
        Ok(())
    }

    /// See [`RelayStream::start_receiving`].
    pub fn start_receiving(&self) -> io::Result<()> {
        let mut queue = self.queue.lock();
        let marker = queue.get_stream()?.start_receiving();
        self.push_marker(&mut queue, marker);
        Ok(())
    }

    /// Returns this side's frames to the socket, if its stream `is_selected`.
    pub fn end_stream(&self, is_selected: impl FnOnce(&StreamRegistration) -> bool) {
        let mut queue = self.queue.lock();
        if queue.registration.as_ref().is_some_and(is_selected) {
            let marker = queue.stream.as_mut().and_then(RelayStream::end_sending);
            self.push_marker(&mut queue, marker);
        }
    }

    /// See [`RelayStream::finish_stream`].
    pub fn finish_stream(
        &self,
        first_sequence_number: u64,
        frames: Vec<EncodedFrame>,
    ) -> io::Result<VecDeque<EncodedFrame>> {
        let mut queue = self.queue.lock();
        queue.get_stream()?;
        queue.registration = None;
        let stream = queue.stream.take().expect("get_stream has found it");
        let outcome = stream.finish_stream(first_sequence_number, frames);
        // Without the end marker, the peer would miss this side's unacknowledged frames.
        let (marker, frames) = outcome.inspect_err(|_| queue.is_closed = true)?;
        self.push_marker(&mut queue, marker);
        self.has_finished_stream.notify_waiters();
        Ok(frames)
    }

    pub fn record_relayed_frame(&self, link: &RelayLink, header: FrameHeader, frame: EncodedFrame) {
        let mut queue = self.queue.lock();
        if let Queue { stream: Some(stream), registration: Some(registration), .. } = &mut *queue
            && registration.is_for_stream(link, header.stream_id)
        {
            let size_bytes = frame.get_size();
            stream.record_received_frame(header, frame, size_bytes);
        }
        drop(queue);
        self.has_relayed_frame.notify_waiters();
        self.has_drained.notify_waiters();
    }

    /// Waits for the stream's next frame. It may be cancelled.
    pub async fn take_relayed_frame(&self) -> EncodedFrame {
        let take_frame = |queue: &mut Queue| {
            let stream = queue.stream.as_mut()?;
            Some((stream.take_frame()?, stream.is_acknowledgement_due()))
        };
        let (frame, is_acknowledgement_due) =
            self.wait_until(&self.has_relayed_frame, take_frame).await;
        if is_acknowledgement_due {
            self.push_encoded(EncodedFrame::default());
        }
        frame
    }
}
