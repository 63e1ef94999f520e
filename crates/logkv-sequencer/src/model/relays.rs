//! One connection's frames, in every interleaving with two relayed streams, while the relay delays, drops, repeats and
//! reorders whatever it has received. That covers one that is paused, slow, killed or cut off.
//!
//! Both ends are the production [`RelayStream`]. The models of leases and horizons assume what this one shows: that each
//! direction delivers a prefix of its frames, after any delay. A model drops a rule by falsifying the input that it checks.

use std::collections::{BTreeSet, VecDeque};

use logkv_log::wire::relay::{FrameHeader, Marker, RelayStream, StreamId, TrafficClasses};
use stateright::{Model, Property};

use super::{check_model, find_violation};

/// The indexes of the sides.
const MEMBER: usize = 0;
const SEQUENCER: usize = 1;
const STREAM_COUNT: u64 = 2;
const IN_ORDER: &str = "each side receives the other's frames once, in order and without a gap";

/// A rule of the protocol, which a model may drop.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    CheckSequenceNumber,
    CheckStreamId,
    WaitForStartMarker,
    RepeatUnacknowledgedFrames,
    SkipRepeatedFrames,
    AcknowledgeEndToEnd,
}

/// A frame is its index in its direction.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum SocketItem {
    Frame(u8),
    Marker(Marker<u8>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Side {
    stream: Option<RelayStream<u8>>,
    unsent_count: u8,
    sent_count: u8,
    received_count: u8,
    /// What the other side has sent on the socket.
    socket: VecDeque<SocketItem>,
    /// What it has sent to the relay, which may deliver any of it at any time.
    relayed_frames: BTreeSet<(FrameHeader, u8)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    sides: [Side; 2],
    stream_count: u64,
    has_violation: bool,
    has_used_relay: bool,
}

/// Each but the first has the index of the side that acts.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    OfferStream,
    SendFrame(usize),
    EndStream(usize),
    ReadSocket(usize),
    ReceiveFromRelay(usize, FrameHeader, u8),
    TakeRelayedFrame(usize),
}

impl State {
    fn send_marker(&mut self, side: usize, marker: Option<Marker<u8>>) {
        self.sides[1 - side].socket.extend(marker.map(SocketItem::Marker));
    }

    fn consume_frame(&mut self, side: usize, frame: u8) {
        self.has_violation |= frame != self.sides[side].received_count;
        self.sides[side].received_count += 1;
    }

    fn get_stream_id(&self) -> StreamId {
        StreamId {
            classes: TrafficClasses::WRITES,
            member_index: 0,
            stream_index: self.stream_count,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
struct Relays(Option<Rule>);

impl Relays {
    fn lacks_rule(&self, rule: Rule) -> bool {
        self.0 == Some(rule)
    }

    fn send_frame(&self, state: &mut State, side: usize) -> Option<()> {
        let Side { stream, unsent_count, sent_count, .. } = &mut state.sides[side];
        let frame = *sent_count;
        (*unsent_count, *sent_count) = (unsent_count.checked_sub(1)?, frame + 1);
        match stream.as_mut().filter(|stream| stream.is_sending()) {
            Some(stream) => {
                let header = stream.record_sent_frame(frame, 1);
                state.sides[1 - side].relayed_frames.insert((header, frame));
            }
            None => state.sides[1 - side].socket.push_back(SocketItem::Frame(frame)),
        }
        Some(())
    }

    fn handle_marker(&self, state: &mut State, side: usize, marker: Marker<u8>) {
        let stream = &mut state.sides[side].stream;
        let reply = match marker {
            Marker::Offer { stream_id, .. } => {
                assert!(stream.is_none(), "an offer must follow the end of the previous stream");
                stream.insert(RelayStream::new(stream_id)).start_sending()
            }
            Marker::Start => stream.as_mut().unwrap().start_receiving(),
            Marker::End { first_sequence_number, mut frames } => {
                if self.lacks_rule(Rule::RepeatUnacknowledgedFrames) {
                    frames.pop();
                }
                let outcome =
                    stream.take().unwrap().finish_stream(first_sequence_number, frames.clone());
                // An error closes the connection, which the relay must not be able to cause.
                let Ok((reply, new_frames)) = outcome else {
                    state.has_violation = true;
                    return;
                };
                let is_skipping = !self.lacks_rule(Rule::SkipRepeatedFrames);
                for frame in if is_skipping { new_frames } else { frames.into() } {
                    state.consume_frame(side, frame);
                }
                reply
            }
            Marker::Ping | Marker::Pong | Marker::Pace(_) => {
                unreachable!("they do not affect a stream")
            }
        };
        state.send_marker(side, reply);
    }

    fn receive_from_relay(
        &self,
        state: &mut State,
        side: usize,
        (mut header, frame): (FrameHeader, u8),
    ) -> Option<()> {
        match self.0 {
            Some(Rule::CheckSequenceNumber) => header.sequence_number = 0,
            Some(Rule::CheckStreamId) => header.stream_id = state.get_stream_id(),
            Some(Rule::AcknowledgeEndToEnd) => header.acknowledged_count = u64::MAX,
            _ => {}
        }
        state.sides[side].stream.as_mut()?.record_received_frame(header, frame, 1);
        Some(())
    }

    fn take_relayed_frame(&self, state: &mut State, side: usize) -> Option<()> {
        if self.lacks_rule(Rule::WaitForStartMarker) {
            let reply = state.sides[side].stream.as_mut()?.start_receiving();
            state.send_marker(side, reply);
        }
        let frame = state.sides[side].stream.as_mut()?.take_frame()?;
        state.consume_frame(side, frame);
        state.has_used_relay = true;
        Some(())
    }
}

impl Model for Relays {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_side = |unsent_count| Side { unsent_count, ..Side::default() };
        let create_state =
            |counts: [u8; 2]| State { sides: counts.map(create_side), ..State::default() };
        vec![create_state([3, 2]), create_state([2, 3])]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.push(OfferStream);
        for side in [MEMBER, SEQUENCER] {
            actions.extend([SendFrame, EndStream, ReadSocket, TakeRelayedFrame].map(|it| it(side)));
            let frames = state.sides[side].relayed_frames.iter();
            actions.extend(frames.map(|(header, frame)| ReceiveFromRelay(side, *header, *frame)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = Some(state).filter(|state| !state.has_violation)?.clone();
        match action {
            Action::OfferStream => {
                (state.sides[MEMBER].stream.is_none() && state.stream_count < STREAM_COUNT)
                    .then(|| state.stream_count += 1)?;
                let stream_id = state.get_stream_id();
                state.sides[MEMBER].stream = Some(RelayStream::new(stream_id));
                state.send_marker(MEMBER, Some(Marker::Offer { trunk_id: 0, stream_id }));
            }
            Action::SendFrame(side) => self.send_frame(&mut state, side)?,
            Action::EndStream(side) => {
                let marker = state.sides[side].stream.as_mut()?.end_sending()?;
                state.send_marker(side, Some(marker));
            }
            Action::ReadSocket(side) => match state.sides[side].socket.pop_front()? {
                SocketItem::Frame(frame) => state.consume_frame(side, frame),
                SocketItem::Marker(marker) => self.handle_marker(&mut state, side, marker),
            },
            Action::ReceiveFromRelay(side, header, frame) => {
                self.receive_from_relay(&mut state, side, (header, frame))?
            }
            Action::TakeRelayedFrame(side) => self.take_relayed_frame(&mut state, side)?,
        }
        let is_drained = |side: &Side| side.stream.is_none() && side.socket.is_empty();
        let lacks_frame =
            |side: usize| state.sides[side].received_count != state.sides[1 - side].sent_count;
        state.has_violation |=
            state.sides.iter().all(is_drained) && (lacks_frame(MEMBER) || lacks_frame(SEQUENCER));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, |_, state: &State| !state.has_violation),
            Property::always("the end of one side ends the stream", |_, state: &State| {
                let is_sending = |side: &Side| side.stream.as_ref().map(RelayStream::is_sending);
                let [member, sequencer] = state.sides.each_ref().map(is_sending);
                state.has_violation
                    || state.sides.iter().any(|side| !side.socket.is_empty())
                    || member == sequencer && member != Some(false)
            }),
            Property::sometimes("the relay delivers a frame", |_, state: &State| {
                state.has_used_relay
            }),
        ]
    }
}

#[test]
fn faulty_relay_causes_no_gap_and_no_repeat() {
    check_model(Relays(None));
}

#[test]
fn dropping_any_rule_is_caught() {
    use Rule::*;
    let receiver_rules = [CheckSequenceNumber, CheckStreamId, WaitForStartMarker];
    let end_rules = [RepeatUnacknowledgedFrames, SkipRepeatedFrames, AcknowledgeEndToEnd];
    for rule in [receiver_rules, end_rules].concat() {
        print!("without {rule:?}: ");
        find_violation(Relays(Some(rule)), IN_ORDER);
    }
}
