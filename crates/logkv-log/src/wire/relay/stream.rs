//! One period in which a relay carries a connection's frames. It does no I/O.
//!
//! [`Marker`]s on the connection's own socket start and end each direction:
//!
//! ```text
//! member     ── Offer ──────────── Start ┄┄ frames through the relay ┄┄ End ──────────
//! sequencer  ────────── Start ┄┄┄┄┄┄┄┄┄┄┄┄┄ frames through the relay ┄┄┄┄┄┄┄┄ End ────
//! ```
//!
//! Either side may end first, and the other then ends too. Invariant: the receiver gets each frame once and in order,
//! whatever the relay delays, drops, repeats or reorders.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::TrafficClasses;

/// A stream that would have more unacknowledged bytes ends, and TCP then does the flow control. It bounds what a
/// relay queues for a slow member, and what is sent twice.
const WINDOW_BYTES: usize = 1 << 20;
/// Each frame carries an acknowledgement. After this many bytes, the receiver sends a frame only for that.
pub(in crate::wire) const ACKNOWLEDGEMENT_BYTES: usize = WINDOW_BYTES / 16;
/// What each frame counts in addition to its bytes.
const FRAME_OVERHEAD_BYTES: usize = 64;

/// Names a stream within one trunk, which never uses it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    pub classes: TrafficClasses,
    /// The relay's number for the member's link.
    pub member_index: u64,
    pub stream_index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FrameHeader {
    pub stream_id: StreamId,
    /// Counts the frames of one direction from 0.
    pub sequence_number: u64,
    /// The frames of the other direction that the sender has consumed.
    pub acknowledged_count: u64,
}

/// A message about a stream, in order with the frames on the connection's own socket.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Marker<F> {
    /// From a member, whose earlier stream has ended in both directions.
    Offer { trunk_id: u64, stream_id: StreamId },
    /// The next frames go through the relay.
    Start,
    /// The next frames are on the socket again. They follow these, which were not acknowledged.
    End { first_sequence_number: u64, frames: Vec<F> },
    /// From a member, which checks that its idle socket still reaches the sequencer.
    Ping,
    /// Answers a ping.
    Pong,
    /// From a member. See [`crate::wire::Sender::pace_socket`].
    Pace(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Pending,
    Relayed,
    Ended,
}

/// One side of a stream of frames of type `F`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RelayStream<F> {
    id: StreamId,
    outgoing_phase: Phase,
    /// The last frames that were sent, with their sizes. Invariant: the other side has consumed all earlier ones.
    unacknowledged: VecDeque<(F, usize)>,
    unacknowledged_bytes: usize,
    sent_count: u64,
    incoming_phase: Phase,
    /// The last frames of `received_count`, with their sizes.
    unconsumed: VecDeque<(F, usize)>,
    received_count: u64,
    /// The size of the frames that were consumed after the last acknowledgement.
    unreported_bytes: usize,
}

impl<F: Clone> RelayStream<F> {
    pub fn new(id: StreamId) -> Self {
        Self {
            id,
            outgoing_phase: Phase::Pending,
            unacknowledged: VecDeque::new(),
            unacknowledged_bytes: 0,
            sent_count: 0,
            incoming_phase: Phase::Pending,
            unconsumed: VecDeque::new(),
            received_count: 0,
            unreported_bytes: 0,
        }
    }

    /// Returns whether this side's frames go through the relay.
    pub fn is_sending(&self) -> bool {
        self.outgoing_phase == Phase::Relayed
    }

    /// Returns whether a frame of `size_bytes` fits in the window. The caller must otherwise end the stream.
    pub fn has_capacity(&self, size_bytes: usize) -> bool {
        self.unacknowledged_bytes + size_bytes + FRAME_OVERHEAD_BYTES <= WINDOW_BYTES
    }

    pub fn get_unacknowledged_size(&self) -> usize {
        self.unacknowledged_bytes
    }

    /// Returns whether the caller must send a frame, so that the other side's window stays open.
    pub fn is_acknowledgement_due(&self) -> bool {
        self.is_sending() && self.unreported_bytes >= ACKNOWLEDGEMENT_BYTES
    }

    /// Returns the marker to send, unless this side has started or ended.
    pub fn start_sending(&mut self) -> Option<Marker<F>> {
        (self.outgoing_phase == Phase::Pending).then(|| {
            self.outgoing_phase = Phase::Relayed;
            Marker::Start
        })
    }

    /// Returns the marker to send, unless this side has ended.
    pub fn end_sending(&mut self) -> Option<Marker<F>> {
        (std::mem::replace(&mut self.outgoing_phase, Phase::Ended) != Phase::Ended).then(|| {
            let frames = Vec::from_iter(self.unacknowledged.drain(..).map(|(frame, _)| frame));
            self.unacknowledged_bytes = 0;
            Marker::End { first_sequence_number: self.sent_count - frames.len() as u64, frames }
        })
    }

    /// Keeps `frame` until it is acknowledged, and returns the header to send it with.
    pub fn record_sent_frame(&mut self, frame: F, size_bytes: usize) -> FrameHeader {
        assert!(
            self.is_sending() && self.has_capacity(size_bytes),
            "a relayed frame of {size_bytes} bytes needs a started stream with capacity"
        );
        self.unacknowledged.push_back((frame, size_bytes + FRAME_OVERHEAD_BYTES));
        self.unacknowledged_bytes += size_bytes + FRAME_OVERHEAD_BYTES;
        (self.sent_count, self.unreported_bytes) = (self.sent_count + 1, 0);
        FrameHeader {
            stream_id: self.id,
            sequence_number: self.sent_count - 1,
            acknowledged_count: self.received_count - self.unconsumed.len() as u64,
        }
    }

    /// Queues a frame from the relay, if it is this stream's next one.
    pub fn record_received_frame(&mut self, header: FrameHeader, frame: F, size_bytes: usize) {
        if header.stream_id != self.id || header.sequence_number != self.received_count {
            return;
        }
        let remaining_count = self.sent_count.saturating_sub(header.acknowledged_count) as usize;
        let acknowledged = ..self.unacknowledged.len().saturating_sub(remaining_count);
        self.unacknowledged_bytes -=
            self.unacknowledged.drain(acknowledged).map(|(_, size)| size).sum::<usize>();
        self.unconsumed.push_back((frame, size_bytes + FRAME_OVERHEAD_BYTES));
        self.received_count += 1;
    }

    /// Returns the next frame from the relay. None precedes the other side's [`Marker::Start`], since earlier
    /// frames may still be on the socket.
    pub fn take_frame(&mut self) -> Option<F> {
        let (frame, size_bytes) =
            self.unconsumed.pop_front_if(|_| self.incoming_phase == Phase::Relayed)?;
        self.unreported_bytes += size_bytes;
        Some(frame)
    }

    /// Handles [`Marker::Start`], and returns the marker to send.
    pub fn start_receiving(&mut self) -> Option<Marker<F>> {
        self.incoming_phase = Phase::Relayed;
        self.start_sending()
    }

    /// Handles [`Marker::End`]. Returns the marker to send, and the frames that precede the next one on the socket.
    pub fn finish_stream(
        mut self,
        first_sequence_number: u64,
        frames: Vec<F>,
    ) -> io::Result<(Option<Marker<F>>, VecDeque<F>)> {
        let (received_count, frame_count) = (self.received_count, frames.len());
        let duplicate_count = (received_count.checked_sub(first_sequence_number))
            .filter(|count| *count <= frame_count as u64)
            .ok_or_else(|| {
                io::Error::other(format!(
                    "the {frame_count} frames from first_sequence_number {first_sequence_number} \
                     do not continue the {received_count} relayed ones"
                ))
            })?;
        let marker = self.end_sending();
        let unconsumed = self.unconsumed.into_iter().map(|(frame, _)| frame);
        Ok((marker, unconsumed.chain(frames.into_iter().skip(duplicate_count as usize)).collect()))
    }
}
