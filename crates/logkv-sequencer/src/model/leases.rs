//! One latest read on a deposed sequencer, in every interleaving with its probes, a heartbeat and a
//! successor, while one host's clock may stand still.
//!
//! The lease, the echo and the node's check are the production [`LeaseState`], [`EchoTracker`] and
//! [`LeaseProof`]. Time advances in ticks. A relay only [delays](super::relays) a message, which
//! the model does arbitrarily. It shows what happens if a relay does more.

use std::time::Duration;

use logkv_log::wire::LeaseProof;
use logkv_runtime::Instant;
use stateright::{Model, Property};

use super::{check_model, find_violation};
use crate::leadership::lease::{EchoTracker, LeaseState};

const TICK: Duration = Duration::from_secs(1);
const LEASE: Duration = Duration::from_secs(2);
const END: Instant = Instant::from_origin(Duration::from_secs(3));
const PROBE_COUNT: usize = 2;
const NOT_STALE: &str = "a read that starts after the successor's acknowledgement is not served";

/// A rule of the protocol, which a model may drop.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    ClaimBeforeServing,
    WaitForLease,
    LeaseFromProbeStart,
    CheckOnSequencer,
    CheckOnNode,
    EchoEarlierMessage,
    ProbeAfterBarrier,
    TwoClocks,
    /// A relay does not check the lease for its members.
    CheckOnMember,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Probe {
    #[default]
    Unused,
    Started(Instant),
    FoundNothing(Instant),
    Finished,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Message {
    #[default]
    Unsent,
    Sent(Instant),
    /// A barrier that waits for a probe, with the lease at its arrival.
    Waiting(LeaseState),
    Answered(LeaseProof),
    Finished,
    Served,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    time: Instant,
    sequencer_clock: Instant,
    node_clock: Instant,
    /// Whether the sequencer's and the node's clock may stand still.
    may_freeze: [bool; 2],
    lease: LeaseState,
    echoes: EchoTracker,
    probes: [Probe; PROBE_COUNT],
    heartbeat: Message,
    barrier: Message,
    claim_time: Option<Instant>,
    has_successor_acknowledged: bool,
    is_read_after_acknowledgement: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Tick,
    FrozenTick,
    AdvanceProbe(usize),
    AdvanceHeartbeat,
    AdvanceBarrier,
    Claim,
    Acknowledge,
}

#[derive(Clone, Debug, PartialEq)]
struct Leases(Option<Rule>);

impl Leases {
    fn has_rule(&self, rule: Rule) -> bool {
        self.0 != Some(rule)
    }

    fn advance_probe(&self, state: &mut State, index: usize) -> Option<Probe> {
        let is_claimed = state.claim_time.is_some() && self.has_rule(Rule::ClaimBeforeServing);
        Some(match state.probes[index] {
            Probe::Unused if state.lease.started_count == index as u64 => {
                state.lease.started_count += 1;
                Probe::Started(state.sequencer_clock)
            }
            // A probe that finds the claim may never return.
            Probe::Started(start) if !is_claimed => Probe::FoundNothing(start),
            Probe::FoundNothing(start) => {
                let is_from_start = self.has_rule(Rule::LeaseFromProbeStart);
                let start = if is_from_start { start } else { state.sequencer_clock };
                state.lease.confirm_probe(index as u64 + 1, start);
                Probe::Finished
            }
            _ => return None,
        })
    }

    fn advance_barrier(&self, state: &mut State) -> Option<Message> {
        Some(match state.barrier {
            Message::Unsent => {
                state.is_read_after_acknowledgement = state.has_successor_acknowledged;
                Message::Sent(state.node_clock)
            }
            Message::Sent(time) => {
                state.echoes.record_message(time.since_origin(), &state.lease);
                let echo = state.echoes.find_echo(&state.lease);
                let echo = if self.has_rule(Rule::EchoEarlierMessage) {
                    echo
                } else {
                    Some(time.since_origin())
                };
                let is_leased = state.lease.is_valid(state.sequencer_clock, LEASE);
                match echo.filter(|_| is_leased || !self.has_rule(Rule::CheckOnSequencer)) {
                    Some(echo) => Message::Answered(LeaseProof::Leased(echo)),
                    None if self.has_rule(Rule::ProbeAfterBarrier) => Message::Waiting(state.lease),
                    None => Message::Waiting(LeaseState {
                        started_count: state.lease.confirmed_number,
                        ..state.lease
                    }),
                }
            }
            Message::Waiting(earlier) if state.lease.is_confirmed_since(&earlier) => {
                Message::Answered(LeaseProof::Probed)
            }
            Message::Answered(proof) if proof.is_valid(state.node_clock, LEASE) => Message::Served,
            // The relay is on the sequencer's host.
            Message::Answered(proof)
                if !self.has_rule(Rule::CheckOnMember)
                    && proof.is_valid(state.sequencer_clock, LEASE) =>
            {
                Message::Served
            }
            Message::Answered(_) if !self.has_rule(Rule::CheckOnNode) => Message::Served,
            Message::Answered(_) => Message::Waiting(state.lease),
            _ => return None,
        })
    }
}

impl Model for Leases {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let shared_clock = (!self.has_rule(Rule::TwoClocks)).then_some([true, true]);
        let faults = [[true, false], [false, true]].into_iter().chain(shared_clock);
        faults.map(|may_freeze| State { may_freeze, ..State::default() }).collect()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, FrozenTick, AdvanceHeartbeat, AdvanceBarrier, Claim, Acknowledge]);
        actions.extend((0..PROBE_COUNT).map(AdvanceProbe));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match (action, state.heartbeat) {
            (Action::Tick | Action::FrozenTick, _) if state.time < END => {
                state.time = state.time + TICK;
                let clocks = [&mut state.sequencer_clock, &mut state.node_clock];
                for (clock, may_freeze) in clocks.into_iter().zip(state.may_freeze) {
                    *clock = *clock + TICK * u32::from(action == Action::Tick || !may_freeze);
                }
            }
            (Action::AdvanceProbe(index), _) => {
                state.probes[index] = self.advance_probe(&mut state, index)?
            }
            (Action::AdvanceHeartbeat, Message::Unsent) => {
                state.heartbeat = Message::Sent(state.node_clock)
            }
            (Action::AdvanceHeartbeat, Message::Sent(time)) => {
                state.echoes.record_message(time.since_origin(), &state.lease);
                state.heartbeat = Message::Finished;
            }
            (Action::AdvanceBarrier, _) => state.barrier = self.advance_barrier(&mut state)?,
            (Action::Claim, _) => state.claim_time = state.claim_time.or(Some(state.time)),
            (Action::Acknowledge, _) => {
                let has_waited = state.time - state.claim_time? >= LEASE;
                state.has_successor_acknowledged |=
                    has_waited || !self.has_rule(Rule::WaitForLease);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_STALE, |_, state: &State| {
                !(state.barrier == Message::Served && state.is_read_after_acknowledgement)
            }),
            Property::sometimes("a read is served under the lease", |_, state: &State| {
                matches!(state.barrier, Message::Answered(proof @ LeaseProof::Leased(_))
                    if proof.is_valid(state.node_clock, LEASE))
            }),
        ]
    }
}

#[test]
fn one_frozen_clock_causes_no_stale_read() {
    check_model(Leases(None));
}

#[test]
fn dropping_any_rule_is_caught() {
    use Rule::*;
    let sequencer_rules = [ClaimBeforeServing, WaitForLease, LeaseFromProbeStart, CheckOnSequencer];
    let node_rules = [CheckOnNode, EchoEarlierMessage, ProbeAfterBarrier, TwoClocks];
    for rule in [&sequencer_rules[..], &node_rules, &[CheckOnMember]].concat() {
        print!("without {rule:?}: ");
        find_violation(Leases(Some(rule)), NOT_STALE);
    }
}
