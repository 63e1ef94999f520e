//! Carries the frames of a connection through a relay, so that many nodes share few packets (journal/relays.md).
//!
//! ```text
//! member ── link ──▶ relay ══ trunk ══▶ sequencer
//!    └────────── the connection's own socket ────▲
//! ```
//!
//! A node opens each connection to the sequencer itself, and keeps its socket. While a [`RelayStream`] carries the
//! frames, that socket is idle. When the stream ends, each side repeats its unacknowledged frames on the socket. So the
//! users of a connection see the same frames in the same order, and a relay's fault only as a delay.

mod link;
mod stream;
#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(super) use self::link::StreamRegistration;
pub use self::link::{RelayLink, Trunks};
pub(super) use self::stream::ACKNOWLEDGEMENT_BYTES;
pub use self::stream::{FrameHeader, Marker, RelayStream, StreamId};

/// Each class has its own trunk, so that barriers never queue behind other members' writes and slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TrafficClass {
    Control,
    Data,
}

/// The trunks of a connection's two directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TrafficClasses {
    pub from_member: TrafficClass,
    pub to_member: TrafficClass,
}

impl TrafficClasses {
    pub const CONTROL: Self =
        Self { from_member: TrafficClass::Control, to_member: TrafficClass::Control };
    pub const WRITES: Self =
        Self { from_member: TrafficClass::Data, to_member: TrafficClass::Data };
    /// The uploads wait for a feed's pongs, which must therefore not queue behind a backlog of writes.
    pub const FEED: Self =
        Self { from_member: TrafficClass::Control, to_member: TrafficClass::Data };
}

/// A message on a link or a trunk.
#[derive(Debug, Serialize, Deserialize)]
pub enum RelayMessage {
    /// One frame of a connection, with that frame's payload. A relay forwards it unchanged.
    Frame {
        header: FrameHeader,
        /// Whether it may wait for the next ping or pong of each link and trunk.
        is_deferrable: bool,
        message: Bytes,
    },
    /// From a member to its relay, or from a relay to the sequencer.
    Ping,
    /// Answers a ping, with the round trip of the sender's slower trunk if it is a relay.
    Pong(Duration),
    /// The first message from a relay to a member.
    Welcome { trunk_id: u64, member_index: u64 },
}

/// A message in its encoding, and its payload. Both are empty in a heartbeat.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct EncodedFrame {
    pub message: Bytes,
    pub payload: Bytes,
}

impl EncodedFrame {
    pub fn get_size(&self) -> usize {
        self.message.len() + self.payload.len()
    }
}
