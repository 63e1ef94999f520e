//! The ends of the relayed streams that share a member's link, or a trunk at the sequencer.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{EncodedFrame, FrameHeader, RelayMessage, StreamId, TrafficClass};
use crate::shard::NodeId;
use crate::wire::Sender;
use crate::wire::outbox::Outbox;

/// A sequencer's trunks, by the IDs that their relays have chosen, and their classes.
pub type Trunks = Mutex<BTreeMap<(u64, TrafficClass), Arc<RelayLink>>>;

/// The path to one relay.
pub struct RelayLink {
    pub relay_id: NodeId,
    sender: Sender<RelayMessage>,
    /// The connection of each stream. `None` once the link is closed.
    outboxes: Mutex<Option<BTreeMap<StreamId, Weak<Outbox>>>>,
    stream_count: AtomicU64,
}

/// Directs a stream's frames to its connection, until it is dropped.
pub(in crate::wire) struct StreamRegistration {
    pub link: Arc<RelayLink>,
    stream_id: StreamId,
}

impl Drop for StreamRegistration {
    fn drop(&mut self) {
        self.link.outboxes.lock().as_mut().map(|outboxes| outboxes.remove(&self.stream_id));
    }
}

impl StreamRegistration {
    /// Stream IDs are unique only within one link.
    pub fn is_for_stream(&self, link: &RelayLink, stream_id: StreamId) -> bool {
        std::ptr::eq(&*self.link, link) && self.stream_id == stream_id
    }
}

impl RelayLink {
    pub fn new(relay_id: NodeId, sender: Sender<RelayMessage>) -> Arc<Self> {
        let outboxes = Mutex::new(Some(BTreeMap::new()));
        Arc::new(Self { relay_id, sender, outboxes, stream_count: 0.into() })
    }

    pub fn is_closed(&self) -> bool {
        self.outboxes.lock().is_none()
    }

    /// Waits until the queued frames are written, or the link's socket has failed.
    pub async fn wait_until_drained(&self) {
        self.sender.wait_until_drained(0).await
    }

    /// Returns every connection to its own socket, and accepts no further stream.
    pub fn close_link(&self) {
        let outboxes = self.outboxes.lock().take();
        for (stream_id, outbox) in outboxes.into_iter().flatten() {
            if let Some(outbox) = outbox.upgrade() {
                outbox.end_stream(|registration| registration.is_for_stream(self, stream_id));
            }
        }
    }

    /// Passes a [`RelayMessage::Frame`] to its connection, unless its stream has ended.
    pub fn deliver_frame(&self, header: FrameHeader, message: Bytes, payload: Bytes) {
        let find_outbox = || self.outboxes.lock().as_ref()?.get(&header.stream_id)?.upgrade();
        if let Some(outbox) = find_outbox() {
            outbox.record_relayed_frame(self, header, EncodedFrame { message, payload });
        }
    }

    pub(in crate::wire) fn take_stream_index(&self) -> u64 {
        self.stream_count.fetch_add(1, Relaxed)
    }

    /// Returns `None` if the link is closed.
    pub(in crate::wire) fn register_stream(
        self: &Arc<Self>,
        stream_id: StreamId,
        outbox: &Arc<Outbox>,
    ) -> Option<StreamRegistration> {
        self.outboxes.lock().as_mut()?.insert(stream_id, Arc::downgrade(outbox));
        Some(StreamRegistration { link: self.clone(), stream_id })
    }

    pub(in crate::wire) fn send_frame(
        &self,
        header: FrameHeader,
        EncodedFrame { message, payload }: EncodedFrame,
        is_deferrable: bool,
    ) {
        self.sender
            .send_relay_message(&RelayMessage::Frame { header, is_deferrable, message }, payload);
    }
}
