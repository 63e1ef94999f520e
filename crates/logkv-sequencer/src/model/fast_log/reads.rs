//! Latest reads across the end of a fast epoch: by a takeover, by the holder's fallback, or by both at once.
//!
//! Two processes hold leases, grant read horizons and acknowledge writes. The first has a fast epoch, which it
//! may end itself to continue in a new one. The second is a standby. Time advances in ticks, and the clocks are
//! right: the models of leases and horizons cover faulty clocks and the messages, which the fast log does not change.
//!
//! A read may start at any moment, so the property is about what a process or a node would answer.

use stateright::{Model, Property};

use super::{FastEpoch, HolderStep};
use crate::model::{check_model, find_violation};

/// In ticks.
const LEASE: u8 = 2;
const END_TIME: u8 = 5;
const SEGMENT_COUNT: u8 = 3;
const HOLDER: usize = 0;
const STANDBY: usize = 1;

const NOT_STALE: &str = "no lease and no horizon serves a txid below an acknowledged one";

/// A rule of the protocol, which a model may drop.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    RenewLeaseInStandardBucket,
    HorizonWithinLease,
    CommitAfterHorizon,
    AcknowledgeEndRecordAfterHorizon,
    KeepHorizonInNextEpoch,
    WaitForLeaseAfterSeals,
    WaitForLeaseAfterEndRecord,
    SkipWaitOnlyForNextEpoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Standby,
    /// Holds the fast epoch.
    Fast,
    /// Has stopped its uploads and sent its end record. It still answers barriers.
    Ended,
    /// Has claimed an epoch, and serves from this time on.
    Claimed(u8),
    /// Holds a later epoch, and has acknowledged a write there or not.
    Serving(bool),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Process {
    phase: Phase,
    epoch: u8,
    /// Exclusive, like `horizon_end`.
    lease_end: u8,
    horizon_end: u8,
    /// The number of writes that it has committed or recovered, which stands for the txid.
    committed_count: u8,
    /// `committed_count` when it last granted the horizon.
    granted_count: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    time: u8,
    processes: [Process; 2],
    last_epoch: u8,
    log: FastEpoch,
    is_fenced: bool,
    /// The writes of the later epochs. A successor recovers them all, and fences their holders.
    later_count: u8,
    /// The last epoch that has recovered the log.
    recovered_epoch: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Tick,
    Probe,
    GrantHorizon,
    Hold(HolderStep),
    RecordOwnEnd,
    AcknowledgeEndRecord,
    Claim,
    SealAndRecordEnd(u8),
    Activate,
    Write,
}

#[derive(Clone, Debug, PartialEq)]
struct Reads(Option<Rule>);

impl Reads {
    fn has_rule(&self, rule: Rule) -> bool {
        self.0 != Some(rule)
    }

    fn claim_epoch(&self, state: &mut State, process: &mut Process) {
        // A process can give up its own lease, but not that of a claimant in between.
        let is_next_epoch =
            process.epoch == state.last_epoch || !self.has_rule(Rule::SkipWaitOnlyForNextEpoch);
        let skips_wait = match process.phase {
            Phase::Ended => is_next_epoch,
            _ => {
                state.log.recorded_end.is_some() && !self.has_rule(Rule::WaitForLeaseAfterEndRecord)
            }
        };
        let wait_end = if skips_wait { state.time } else { state.time + LEASE };
        let horizon_end =
            if self.has_rule(Rule::KeepHorizonInNextEpoch) { process.horizon_end } else { 0 };
        state.last_epoch += 1;
        (process.phase, process.epoch) =
            (Phase::Claimed(wait_end.max(horizon_end)), state.last_epoch);
        process.lease_end = 0;
    }

    fn apply_action(&self, state: &mut State, process: &mut Process, action: Action) -> Option<()> {
        let is_after_horizon = |rule| state.time >= process.horizon_end || !self.has_rule(rule);
        match (action, process.phase) {
            (Action::Probe, Phase::Fast | Phase::Ended | Phase::Serving(_)) => {
                let is_zonal =
                    process.epoch == 0 && !self.has_rule(Rule::RenewLeaseInStandardBucket);
                let is_deposed =
                    if is_zonal { state.is_fenced } else { process.epoch < state.last_epoch };
                process.lease_end = (!is_deposed).then_some(state.time + LEASE)?;
            }
            (Action::GrantHorizon, _) if state.time < process.lease_end => {
                let max_end = if self.has_rule(Rule::HorizonWithinLease) {
                    process.lease_end
                } else {
                    u8::MAX
                };
                process.horizon_end = max_end.min(state.time + LEASE);
                process.granted_count = process.committed_count;
            }
            (Action::Hold(HolderStep::Commit), _)
                if !is_after_horizon(Rule::CommitAfterHorizon) =>
            {
                return None;
            }
            (Action::Hold(step), Phase::Fast) => {
                state.log.apply_step(step, SEGMENT_COUNT)?;
                process.committed_count = state.log.committed_end;
            }
            (Action::RecordOwnEnd, Phase::Fast) => {
                state.log.record_end(state.log.sent_end);
                process.phase = Phase::Ended;
            }
            (Action::AcknowledgeEndRecord, Phase::Ended)
                if is_after_horizon(Rule::AcknowledgeEndRecordAfterHorizon) =>
            {
                process.committed_count = state.log.recorded_end?;
            }
            (Action::Claim, Phase::Standby | Phase::Ended) => self.claim_epoch(state, process),
            (Action::SealAndRecordEnd(end), Phase::Claimed(_))
                if state.log.recorded_end.is_none()
                    && state.log.list_possible_ends().contains(&end) =>
            {
                state.log.seal_at(end);
                state.log.record_end(end);
                state.is_fenced = true;
                if !self.has_rule(Rule::WaitForLeaseAfterSeals) {
                    process.phase = Phase::Claimed(state.time);
                }
            }
            (Action::Activate, Phase::Claimed(time))
                if time <= state.time && process.epoch > state.recovered_epoch =>
            {
                process.committed_count = state.log.recorded_end? + state.later_count;
                (process.phase, state.recovered_epoch) = (Phase::Serving(false), process.epoch);
            }
            (Action::Write, Phase::Serving(false))
                if process.epoch == state.recovered_epoch
                    && is_after_horizon(Rule::CommitAfterHorizon) =>
            {
                (process.phase, process.committed_count) =
                    (Phase::Serving(true), process.committed_count + 1);
                state.later_count += 1;
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Reads {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let processes =
            [(Phase::Fast, 1), (Phase::Standby, 0)].map(|(phase, committed_count)| Process {
                phase,
                epoch: 0,
                lease_end: 0,
                horizon_end: 0,
                committed_count,
                granted_count: 0,
            });
        let log = FastEpoch { committed_end: 1, ..FastEpoch::STARTED };
        vec![State {
            time: 0,
            processes,
            last_epoch: 0,
            log,
            is_fenced: false,
            later_count: 0,
            recovered_epoch: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        actions.extend((state.time < END_TIME).then_some((HOLDER, Tick)));
        let holder =
            [Hold(HolderStep::Send), Hold(HolderStep::Commit), RecordOwnEnd, AcknowledgeEndRecord];
        actions.extend(holder.map(|action| (HOLDER, action)));
        actions.extend((1..=SEGMENT_COUNT).map(|end| (STANDBY, SealAndRecordEnd(end))));
        for index in [HOLDER, STANDBY] {
            actions.extend(
                [Probe, GrantHorizon, Claim, Activate, Write].map(|action| (index, action)),
            );
        }
    }

    fn next_state(&self, state: &State, (index, action): Self::Action) -> Option<State> {
        let (mut state, mut process) = (state.clone(), state.processes[index]);
        match action {
            Action::Tick => state.time += 1,
            _ => self.apply_action(&mut state, &mut process, action)?,
        }
        state.processes[index] = process;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_STALE, |_, state: &State| {
                let [holder, standby] = state.processes;
                let visible_count = holder.committed_count.max(standby.committed_count);
                state.processes.iter().all(|process| {
                    (state.time >= process.lease_end || process.committed_count == visible_count)
                        && (state.time >= process.horizon_end
                            || process.granted_count == visible_count)
                })
            }),
            Property::sometimes(
                "a fallback writes without a wait for the lease",
                |_, state: &State| {
                    state.time == 0 && state.processes[HOLDER].phase == Phase::Serving(true)
                },
            ),
            Property::sometimes("both processes write in later epochs", |_, state: &State| {
                state.later_count == 2
            }),
        ]
    }
}

#[test]
fn end_of_a_fast_epoch_causes_no_stale_read() {
    check_model(Reads(None));
}

#[test]
fn dropping_any_rule_is_caught() {
    for rule in [
        Rule::RenewLeaseInStandardBucket,
        Rule::HorizonWithinLease,
        Rule::CommitAfterHorizon,
        Rule::AcknowledgeEndRecordAfterHorizon,
        Rule::KeepHorizonInNextEpoch,
        Rule::WaitForLeaseAfterSeals,
        Rule::WaitForLeaseAfterEndRecord,
        Rule::SkipWaitOnlyForNextEpoch,
    ] {
        print!("without {rule:?}: ");
        find_violation(Reads(Some(rule)), NOT_STALE);
    }
}
