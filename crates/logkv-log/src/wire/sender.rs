//! The sending half of a connection.

use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;

use super::frames::encode_message;
use super::outbox::Outbox;
use super::relay::{EncodedFrame, RelayLink, RelayMessage, StreamId, TrafficClasses};
use crate::shard::NodeId;

/// A message that is encoded once for many connections.
pub struct Frame<T>(Bytes, PhantomData<fn(T)>);

impl<T: Serialize> Frame<T> {
    pub fn new(message: &T) -> Self {
        Self(encode_message(message), PhantomData)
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
        self.outbox.update_policy(|policy| policy.write_interval = interval);
    }

    /// Makes this the sender of a link or a trunk. It holds deferrable frames until it sends another, and lets the other ready
    /// tasks add their frames before each write.
    pub fn enable_batching(&self) {
        self.outbox.update_policy(|policy| policy.is_batching = true);
    }

    /// Moves the connection's frames to `link`, whose relay has sent `trunk_id` and `member_index` in its welcome.
    /// Returns when they use the connection's own socket again. If it is cancelled, they stay on the link.
    pub async fn use_relay(
        &self,
        link: &Arc<RelayLink>,
        trunk_id: u64,
        member_index: u64,
        classes: TrafficClasses,
    ) {
        self.outbox.wait_until_direct().await;
        let stream_id = StreamId { classes, member_index, stream_index: link.take_stream_index() };
        self.outbox.offer_stream(link, trunk_id, stream_id);
        self.outbox.wait_until_direct().await;
    }

    /// Like [`Self::set_write_interval`], for both ends of the connection's own socket. It delays no move to or from a relay.
    /// The peer must accept relays, unless `interval` has always been zero.
    pub fn pace_socket(&self, interval: Duration) {
        self.outbox.pace_socket(interval)
    }

    /// Returns whether a relay carries no more than about `size_bytes` that the peer has not consumed.
    pub fn is_acknowledged(&self, size_bytes: usize) -> bool {
        self.outbox.is_acknowledged(size_bytes)
    }

    /// Waits until [`Self::is_acknowledged`] holds.
    pub async fn wait_until_acknowledged(&self, size_bytes: usize) {
        self.outbox.wait_until_acknowledged(size_bytes).await
    }

    /// Waits for a round trip on the connection's own socket. The peer must accept relays, and the receiver must be polled.
    pub async fn check_socket(&self) {
        self.outbox.check_socket().await
    }

    /// Returns the relay that carries this side's frames, if there is one.
    pub fn get_relay_id(&self) -> Option<NodeId> {
        self.outbox.get_relay_id()
    }

    /// Ends the connection, and drops its queued messages and all later ones.
    pub fn close_connection(&self) {
        self.outbox.close();
        self.outbox.wake_writer();
    }

    /// Returns the bytes that are not written yet.
    pub fn get_queued_size(&self) -> usize {
        self.outbox.get_queued_size()
    }

    /// Waits until at most `size_bytes` are unwritten, or the connection has ended.
    pub async fn wait_until_drained(&self, size_bytes: usize) {
        self.outbox.wait_until_drained(size_bytes).await
    }
}

impl<T: Serialize> Sender<T> {
    pub fn send(&self, message: &T) {
        self.send_with_payload(message, Bytes::new());
    }

    /// Like [`Self::send`], but a relay may hold `message` until its next ping or pong.
    pub fn send_deferrable(&self, message: &T) {
        self.outbox.push_message(message, Bytes::new(), true);
    }

    /// Sends `message`, then `payload` without copying it.
    pub fn send_with_payload(&self, message: &T, payload: Bytes) {
        self.outbox.push_message(message, payload, false);
    }

    pub fn send_frame(&self, frame: &Frame<T>) {
        self.outbox.push_encoded(EncodedFrame { message: frame.0.clone(), payload: Bytes::new() });
    }
}

impl Sender<RelayMessage> {
    /// Like [`Self::send_with_payload`], but a deferrable frame stays so.
    pub fn send_relay_message(&self, message: &RelayMessage, payload: Bytes) {
        let is_deferrable = matches!(message, RelayMessage::Frame { is_deferrable: true, .. });
        self.outbox.push_message(message, payload, is_deferrable);
    }
}
