//! Two latest reads of one client, in every interleaving with their barriers, a commit, a resignation and
//! a successor, while the clocks drift or one of them stands still. The upload's forecast changes
//! arbitrarily, so that a long horizon may follow a short one, and a short one a long one.
//!
//! Both ends are the production [`Barriers`], [`BarrierResponder`] and [`Horizon`]. A model drops a
//! rule by falsifying the input that the rule checks. A relay only [delays](super::relays) the barriers
//! and replies, which the model does arbitrarily.

use std::collections::VecDeque;
use std::time::Duration;

use logkv_feed::barriers::{BarrierSettings, Barriers, LatestRead};
use logkv_log::format::Epoch;
use logkv_log::wire::{Barrier, BarrierReply, Head};
use logkv_protocol::Txid;
use logkv_protocol::v1::ClockSample;
use logkv_runtime::Instant;
use stateright::{Model, Property};

use super::{check_model, find_violation};
use crate::commit::{Horizon, UploadForecast, UploadTime};
use crate::leadership::lease::LeaseState;
use crate::replication::barriers::{BarrierContext, BarrierResponder, ReceivedBarrier};

const TICK: Duration = Duration::from_millis(50);
const END: Instant = Instant::from_origin(Duration::from_millis(150));
/// The only probe and the successor's claim are at time 0, so the successor may commit at [`END`].
const LEASE: Duration = Duration::from_millis(142);
const MAX_HORIZON_LENGTH: Duration = Duration::from_millis(100);
/// The first gives a horizon of one tick until it is overdue by more, and the second always the longest.
const FAST_UPLOAD: Duration = Duration::ZERO;
const SLOW_UPLOAD: Duration = Duration::from_secs(1);
const SETTINGS: BarrierSettings =
    BarrierSettings { epoch: Epoch(1), lease: LEASE, message_interval: TICK };
/// The indexes of the clocks.
const SEQUENCER: usize = 0;
const NODE: usize = 1;
const CLIENT: usize = 2;
const NOT_STALE: &str = "a read sees every txid that was committed before it began";

/// A rule of the protocol, which a model may drop.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    CommitAfterHorizon,
    NoExtensionDuringCommit,
    HorizonNeverDecreases,
    HorizonWithinLease,
    CheckLeaseAtArrival,
    CheckNodeClock,
    CheckClientClock,
    SeparateClientClock,
    ReadingBeforeBarrier,
    BoundedDrift,
    ResignAfterHorizon,
    NoBarrierAfterRelease,
    /// A relay does not answer a barrier with the reply to an earlier one.
    RelayForwardsEachBarrier,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Read {
    #[default]
    Unsent,
    /// With the txid that was committed when it began.
    Sent(Txid, ClockSample),
    Waiting(Txid, LatestRead),
    Served {
        is_stale: bool,
        has_waited: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    time: Instant,
    clocks: [Instant; 3],
    /// How far each clock advances in a faulty tick.
    faulty_ticks: [Duration; 3],
    /// Such a run has no resignation, since both together take too many states.
    has_varying_forecast: bool,
    horizon: Horizon,
    responder: BarrierResponder,
    held_barriers: Vec<ReceivedBarrier>,
    has_started_commit: bool,
    /// When the sequencer may resign, once it has released its lease.
    resignation_time: Option<Instant>,
    head: Head,
    /// The highest txid that this sequencer or its successor has published.
    published_txid: Txid,
    barriers: Barriers,
    requests: VecDeque<Barrier>,
    replies: VecDeque<BarrierReply>,
    client_sample: ClockSample,
    reads: [Read; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Tick,
    FaultyTick,
    AdvanceRead(usize),
    /// Each with the median upload time that its replies assume.
    ReceiveBarrier(Duration),
    AdvanceCommit(Duration),
    /// The renewal of another node.
    ReceiveOtherRenewal,
    AnswerAtRelay,
    ReceiveReply,
    ReleaseLease,
    CommitOnSuccessor,
}

#[derive(Clone, Debug, PartialEq)]
struct Horizons(Option<Rule>);

/// The segment was cut at time 0, and is expected to be durable after `median`.
fn create_context(state: &State, median: Duration) -> BarrierContext {
    let upload_time = Some(UploadTime { median, interquartile_range: TICK });
    let forecast = UploadForecast { upload_time, oldest_cut: Some(Instant::default()) };
    let now = state.clocks[SEQUENCER];
    BarrierContext {
        now,
        lease_state: LeaseState { started_count: 1, confirmed_number: 1, ..LeaseState::default() },
        lease: LEASE,
        horizon_length: forecast.compute_horizon_length(now, TICK, MAX_HORIZON_LENGTH),
        shares_clock: false,
        spans_hosts: true,
    }
}

impl Horizons {
    fn lacks_rule(&self, rule: Rule) -> bool {
        self.0 == Some(rule)
    }

    fn answer_barriers(&self, state: &mut State, upload_time: Duration) {
        let context = create_context(state, upload_time);
        let State { held_barriers, responder, horizon, head, replies, .. } = state;
        held_barriers.retain(|barrier| {
            let Ok(mut reply) = responder.try_answer(barrier, &context, horizon, *head) else {
                return true;
            };
            if self.lacks_rule(Rule::HorizonWithinLease) {
                reply.horizon.end = horizon.get_end().since_origin();
            }
            reply.horizon.is_single_host = self.lacks_rule(Rule::CheckClientClock);
            replies.push_back(reply);
            false
        });
    }

    fn advance_commit(&self, state: &mut State, upload_time: Duration) -> Option<()> {
        let now = state.clocks[SEQUENCER];
        if !state.has_started_commit {
            let mut horizon = state.horizon;
            state.has_started_commit =
                horizon.try_start_commit(now).is_ok() || self.lacks_rule(Rule::CommitAfterHorizon);
            if !self.lacks_rule(Rule::NoExtensionDuringCommit) {
                state.horizon = horizon;
            }
            return Some(());
        }
        (state.head.committed_txid == Txid::ZERO).then_some(())?;
        // Without one of the two rules, the commit is not pending yet.
        state.horizon.try_start_commit(now).ok();
        state.horizon.finish_commit();
        state.head.committed_txid = Txid(1);
        state.published_txid = state.published_txid.max(Txid(1));
        self.answer_barriers(state, upload_time);
        Some(())
    }

    /// Its short extension must not replace a longer one that the modelled node has.
    fn receive_other_renewal(&self, state: &mut State) {
        let BarrierContext { now, horizon_length, .. } = create_context(state, FAST_UPLOAD);
        if self.lacks_rule(Rule::HorizonNeverDecreases) && !state.horizon.is_commit_due(END + LEASE)
        {
            state.horizon = Horizon::default();
        }
        state.horizon.try_renew(state.horizon.get_end(), now, horizon_length);
    }

    fn release_lease(&self, state: &mut State) {
        let time = match self.lacks_rule(Rule::NoBarrierAfterRelease) {
            true => state.horizon.get_end(),
            false => state.horizon.release_lease(),
        };
        let is_immediate = self.lacks_rule(Rule::ResignAfterHorizon);
        state.resignation_time = Some(if is_immediate { Instant::default() } else { time });
    }

    fn advance_read(&self, state: &mut State, index: usize) -> Option<()> {
        match state.reads[index] {
            Read::Unsent if !state.reads[..index].contains(&Read::Unsent) => {
                let clock = state.client_sample.extrapolate_to(state.clocks[CLIENT].since_origin());
                state.reads[index] = Read::Sent(state.published_txid, clock);
            }
            Read::Sent(txid, clock) => {
                let is_checked = !self.lacks_rule(Rule::CheckNodeClock);
                let arrival = if is_checked { state.clocks[NODE] } else { Instant::default() };
                let (barrier_id, client_clock) = (state.barriers.get_next_id(), Some(clock));
                state.reads[index] =
                    Read::Waiting(txid, LatestRead { arrival, barrier_id, client_clock });
                self.poll_read(state, index, false);
            }
            _ => return None,
        }
        Some(())
    }

    fn poll_read(&self, state: &mut State, index: usize, has_waited: bool) {
        let Read::Waiting(min_txid, read) = state.reads[index] else { return };
        if let Some(txid) = state.barriers.poll_read(&read, state.clocks[NODE], SETTINGS) {
            state.reads[index] = Read::Served { is_stale: txid < min_txid, has_waited };
        }
        state.requests.extend(state.barriers.take_unsent());
        let (answered_id, sample) = state.barriers.get_last_answer();
        if answered_id >= read.barrier_id || self.lacks_rule(Rule::ReadingBeforeBarrier) {
            let sample =
                ClockSample { local_time_us: read.client_clock.unwrap().local_time_us, ..sample };
            state.client_sample.merge_sample(sample, state.clocks[CLIENT].since_origin());
        }
    }

    fn receive_reply(&self, state: &mut State) -> Option<()> {
        let (reply, now, mut settings) = (state.replies.pop_front()?, state.clocks[NODE], SETTINGS);
        if self.lacks_rule(Rule::CheckLeaseAtArrival) && reply.proof.is_valid(now, LEASE) {
            settings.lease = 2 * LEASE;
        }
        state.barriers.handle_reply(&reply, now, settings);
        (0..state.reads.len()).for_each(|index| self.poll_read(state, index, true));
        Some(())
    }
}

impl Model for Horizons {
    type State = State;
    type Action = Action;

    /// Each starts after a heartbeat, a probe and one read at time 0.
    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.responder.record_heartbeat(Duration::ZERO, &LeaseState::default());
        let read = Action::AdvanceRead(0);
        for action in [read, read, Action::ReceiveBarrier(SLOW_UPLOAD), Action::ReceiveReply] {
            state = self.next_state(&state, action).unwrap();
        }
        state.reads = Default::default();
        let (frozen, slow) = (Duration::ZERO, TICK.div_f64(1.05));
        let faults = match self.0 {
            Some(Rule::SeparateClientClock) => vec![[TICK, frozen, frozen]],
            Some(Rule::BoundedDrift) => vec![[TICK, frozen, TICK.div_f64(1.06)]],
            _ => vec![
                [frozen, slow, slow],
                [TICK, frozen, slow],
                [TICK, slow, frozen],
                [frozen, slow, frozen],
            ],
        };
        // The forecast depends only on the sequencer's clock, which stands still in the first fault.
        let varying_state = matches!(self.0, None | Some(Rule::HorizonNeverDecreases)).then(|| {
            State { faulty_ticks: faults[0], has_varying_forecast: true, ..state.clone() }
        });
        let states = faults.into_iter().map(|faulty_ticks| State { faulty_ticks, ..state.clone() });
        states.chain(varying_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, FaultyTick, AdvanceRead(0), AdvanceRead(1), ReceiveReply]);
        actions.extend([
            ReceiveBarrier(SLOW_UPLOAD),
            AdvanceCommit(SLOW_UPLOAD),
            CommitOnSuccessor,
        ]);
        actions.extend(self.lacks_rule(Rule::RelayForwardsEachBarrier).then_some(AnswerAtRelay));
        if state.has_varying_forecast {
            actions.extend([
                ReceiveBarrier(FAST_UPLOAD),
                AdvanceCommit(FAST_UPLOAD),
                ReceiveOtherRenewal,
            ]);
        } else {
            actions.push(ReleaseLease);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        let has_resigned =
            state.resignation_time.is_some_and(|time| state.clocks[SEQUENCER] >= time);
        match action {
            Action::Tick | Action::FaultyTick if state.time < END => {
                state.time = state.time + TICK;
                let ticks = if action == Action::Tick { [TICK; 3] } else { state.faulty_ticks };
                state.clocks.iter_mut().zip(ticks).for_each(|(clock, tick)| *clock = *clock + tick);
            }
            Action::AdvanceRead(index) => self.advance_read(&mut state, index)?,
            Action::ReceiveBarrier(upload_time) => {
                let (barrier, context) =
                    (state.requests.pop_front()?, create_context(&state, upload_time));
                state.held_barriers.push(state.responder.record_barrier(barrier, &context));
                self.answer_barriers(&mut state, upload_time);
            }
            Action::ReceiveOtherRenewal if state.resignation_time.is_none() => {
                self.receive_other_renewal(&mut state)
            }
            Action::AnswerAtRelay => {
                let reply =
                    BarrierReply { barrier: state.requests.pop_front()?, ..*state.replies.back()? };
                state.replies.push_back(reply);
            }
            Action::ReceiveReply => self.receive_reply(&mut state)?,
            Action::AdvanceCommit(upload_time) if state.resignation_time.is_none() => {
                self.advance_commit(&mut state, upload_time)?
            }
            Action::ReleaseLease if state.resignation_time.is_none() => {
                self.release_lease(&mut state)
            }
            Action::CommitOnSuccessor if state.time == END || has_resigned => {
                state.published_txid = Txid(2)
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_STALE, |_, state: &State| {
                !state.reads.iter().any(|read| matches!(read, Read::Served { is_stale: true, .. }))
            }),
            Property::always("a waiting read has a barrier in flight", |_, state: &State| {
                state.requests.len() + state.held_barriers.len() + state.replies.len() > 0
                    || !state.reads.iter().any(|read| matches!(read, Read::Waiting(..)))
            }),
            Property::sometimes("a read is served without a message", |_, state: &State| {
                matches!(state.reads[1], Read::Served { has_waited: false, .. })
            }),
        ]
    }
}

#[test]
fn one_frozen_clock_causes_no_stale_read() {
    check_model(Horizons(None));
}

#[test]
fn dropping_any_rule_is_caught() {
    use Rule::*;
    let sequencer_rules =
        [CommitAfterHorizon, NoExtensionDuringCommit, HorizonNeverDecreases, HorizonWithinLease];
    let node_rules = [CheckLeaseAtArrival, CheckNodeClock, CheckClientClock];
    let clock_rules = [SeparateClientClock, ReadingBeforeBarrier, BoundedDrift];
    let handoff_rules = [ResignAfterHorizon, NoBarrierAfterRelease];
    let rules = [&sequencer_rules[..], &node_rules, &clock_rules, &handoff_rules].concat();
    for rule in rules.into_iter().chain([RelayForwardsEachBarrier]) {
        print!("without {rule:?}: ");
        find_violation(Horizons(Some(rule)), NOT_STALE);
    }
}
