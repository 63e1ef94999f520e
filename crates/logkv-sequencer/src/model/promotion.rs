//! Two sequencers of a source, a follower, two runs of `logkv promote` and the copy's first sequencer, in every
//! interleaving.
//!
//! Each action is one bucket request, and a process may pause forever between two. So the second run is both a
//! repeat after a kill and a concurrent one. The commit order and the seal search are the production ones. The
//! fencing model covers the source's checkpoints and deletions, to which a terminal claim is like any other.
//! Epochs count from 0, and the source's sequencer `i` holds epoch `i`.

use logkv_log::seals::SealSearch;
use stateright::{Model, Property};

use super::{check_model, find_violation};
use crate::commit::window::CommitWindow;

const SEGMENT_COUNTS: [u8; 2] = [2, 1];
const SLOT_COUNT: usize = 3;

const NO_LOSS: &str =
    "a run that reports no loss has kept every segment that the source ever acknowledges";
const COMPLETE: &str = "without --force, each run reports no loss";
const PREFIX: &str = "the copy serves a prefix of the source's log, and holds all of it";
const AGREEMENT: &str = "each run reports the log that the copy serves";
const NO_STALE_READ: &str = "no lease of a fenced source outlasts the copy's first acknowledgement";

/// A rule of the protocol, which a model may drop.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    StopAtTerminalClaim,
    SealSource,
    CopyThroughSeal,
    CopyClaimBeforeSegments,
    CopyEpochsInOrder,
    RecordEndOnce,
    WaitUntilOpened,
    WaitForLeases,
}

/// A prefix of the source's log: the number of segments that it has of each epoch.
type Prefix = [u8; 2];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Object {
    #[default]
    Absent,
    /// A sequencer's, with the log that it ends.
    Segment(Prefix),
    /// The only segment of the promotion's epoch, with the log that it follows.
    End(Prefix),
    Seal,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Bucket {
    objects: [[Object; SLOT_COUNT]; 3],
    /// The claims of the source's sequencers.
    claim_count: usize,
    /// Whether the claim of `logkv promote` follows those.
    is_fenced: bool,
}

impl Bucket {
    /// Returns what the slot holds afterwards.
    fn create_object(&mut self, epoch: usize, slot: u8, object: Object) -> Object {
        let stored = &mut self.objects[epoch][usize::from(slot)];
        if *stored == Object::Absent {
            *stored = object;
        }
        *stored
    }

    fn find_durable_log(&self) -> Prefix {
        let get_log = |object: &Object| match object {
            Object::Segment(log) | Object::End(log) => Some(*log),
            Object::Absent | Object::Seal => None,
        };
        let mut epochs = self.objects.iter().rev();
        epochs.find_map(|slots| slots.iter().map_while(get_log).last()).unwrap_or_default()
    }
}

/// The search for the end of the epochs up to `epoch`, from the newest down.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Sealing {
    epoch: usize,
    search: SealSearch,
}

impl Sealing {
    fn new(epoch: usize) -> Self {
        Self { epoch, search: SealSearch::new(0, 1, 1) }
    }

    /// Returns the sealed log once it is known.
    fn write_seal(&mut self, bucket: &mut Bucket) -> Option<Prefix> {
        let slot = self.search.get_round().start;
        let is_sealed = bucket.create_object(self.epoch, slot as u8, Object::Seal) == Object::Seal;
        if self.search.record_outcome(slot, is_sealed)? == 0 && self.epoch > 0 {
            *self = Self::new(self.epoch - 1);
            return None;
        }
        Some(bucket.find_durable_log())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Sequencer {
    #[default]
    Standby,
    Sealing(Sealing),
    Serving(Prefix, CommitWindow<u8>),
    Fenced,
}

impl Sequencer {
    fn start_serving(epoch: usize, log: Prefix) -> Self {
        let mut window = CommitWindow::new();
        (0..SEGMENT_COUNTS[epoch]).for_each(|slot| window.push_segment(slot));
        Self::Serving(log, window)
    }
}

/// The next step of a run. `Option<Prefix>` is the source's sealed log, unless the run has not reached the source.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Run {
    #[default]
    Fence,
    Seal(Sealing),
    Copy(Prefix),
    Claim(Option<Prefix>),
    FindEnd(Option<Prefix>),
    RecordEnd(Option<Prefix>, Prefix),
    Open(Option<Prefix>, Prefix),
    Done(Option<Prefix>, Prefix),
    Failed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    source: Bucket,
    copy: Bucket,
    sequencers: [Sequencer; 2],
    acknowledged_log: Prefix,
    has_lease: bool,
    /// The log that the follower is copying.
    follower_target: Prefix,
    runs: [Run; 2],
    is_opened: bool,
    /// What the copy's first sequencer has recovered, and whether it acknowledges writes.
    served_log: Option<Prefix>,
    is_copy_active: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    TakeOver,
    Upload {
        epoch: usize,
        slot: u8,
        is_answered: bool,
    },
    Probe(usize),
    ReadSource,
    /// Of the follower, or of a run.
    CopyClaim,
    CopySegment(usize, u8),
    Promote(usize),
    SkipSource(usize),
    RecoverCopy,
    ActivateCopy,
}

#[derive(Clone, Debug, PartialEq)]
struct Promotion {
    dropped_rule: Option<Rule>,
    /// Whether a run may give up on the source at any step.
    is_forced: bool,
}

impl Promotion {
    fn has_rule(&self, rule: Rule) -> bool {
        self.dropped_rule != Some(rule)
    }

    /// Returns the requests that a process may send next to copy `log`, which are none once it is complete.
    fn list_copy_actions(&self, state: &State, log: Prefix) -> Vec<Action> {
        let mut actions = Vec::new();
        for epoch in (0..2).filter(|epoch| log[*epoch] > 0) {
            if !actions.is_empty() && self.has_rule(Rule::CopyEpochsInOrder) {
                break;
            }
            if state.copy.claim_count <= epoch {
                actions.push(Action::CopyClaim);
                if self.has_rule(Rule::CopyClaimBeforeSegments) {
                    break;
                }
            }
            let is_missing =
                |slot: &u8| state.copy.objects[epoch][usize::from(*slot)] == Object::Absent;
            let slots = (0..log[epoch]).filter(is_missing);
            actions.extend(slots.map(|slot| Action::CopySegment(epoch, slot)));
        }
        actions
    }

    fn take_over(&self, state: &mut State) -> Option<()> {
        state.sequencers[1] = match state.sequencers[1].clone() {
            Sequencer::Standby
                if state.source.is_fenced && self.has_rule(Rule::StopAtTerminalClaim) =>
            {
                return None;
            }
            Sequencer::Standby => {
                (state.source.claim_count, state.source.is_fenced) = (2, false);
                Sequencer::Sealing(Sealing::new(0))
            }
            Sequencer::Sealing(mut sealing) => match sealing.write_seal(&mut state.source) {
                Some(log) => Sequencer::start_serving(1, log),
                None => Sequencer::Sealing(sealing),
            },
            Sequencer::Serving(..) | Sequencer::Fenced => return None,
        };
        Some(())
    }

    fn advance_run(&self, state: &mut State, run: Run) -> Option<Run> {
        Some(match run {
            Run::Fence => {
                state.source.is_fenced = true;
                match self.has_rule(Rule::SealSource) {
                    true => Run::Seal(Sealing::new(state.source.claim_count - 1)),
                    false => Run::Copy(state.source.find_durable_log()),
                }
            }
            Run::Seal(mut sealing) => {
                sealing.write_seal(&mut state.source).map_or(Run::Seal(sealing), Run::Copy)
            }
            Run::Copy(log) => match self.list_copy_actions(state, log)[..] {
                [Action::CopyClaim] if state.copy.is_fenced => Run::Failed,
                [_, ..] if self.has_rule(Rule::CopyThroughSeal) => return None,
                _ => Run::Claim(Some(log)),
            },
            Run::Claim(sealed) => {
                state.copy.is_fenced = true;
                Run::FindEnd(sealed)
            }
            Run::FindEnd(sealed) => Run::RecordEnd(sealed, state.copy.find_durable_log()),
            Run::RecordEnd(sealed, log) if !self.has_rule(Rule::RecordEndOnce) => {
                Run::Open(sealed, log)
            }
            Run::RecordEnd(sealed, log) => {
                match state.copy.create_object(state.copy.claim_count, 0, Object::End(log)) {
                    Object::End(stored) => Run::Open(sealed, stored),
                    _ => Run::Open(sealed, log),
                }
            }
            Run::Open(sealed, log) => {
                state.is_opened = true;
                Run::Done(sealed, log)
            }
            Run::Done(..) | Run::Failed => return None,
        })
    }
}

fn upload_segment(state: &mut State, epoch: usize, slot: u8, is_answered: bool) -> Option<()> {
    let Sequencer::Serving(base, window) = &mut state.sequencers[epoch] else { return None };
    let mut log = *base;
    log[epoch] = slot + 1;
    if state.source.create_object(epoch, slot, Object::Segment(log)) == Object::Seal {
        state.sequencers[epoch] = Sequencer::Fenced;
    } else if is_answered {
        window.mark_durable(slot.into());
        window
            .take_committed()
            .into_iter()
            .for_each(|slot| state.acknowledged_log[epoch] = slot + 1);
    }
    Some(())
}

/// Returns the sealed log and the reported one, of each run that has finished.
fn list_reports(state: &State) -> impl Iterator<Item = (Option<Prefix>, Prefix)> {
    state.runs.iter().filter_map(|run| match run {
        Run::Done(sealed, log) => Some((*sealed, *log)),
        _ => None,
    })
}

impl Model for Promotion {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let [source, copy] = [(); 2].map(|()| Bucket { claim_count: 1, ..Bucket::default() });
        let sequencers = [Sequencer::start_serving(0, [0; 2]), Sequencer::Standby];
        vec![State { source, copy, sequencers, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([TakeOver, ReadSource, RecoverCopy, ActivateCopy]);
        actions.extend(self.list_copy_actions(state, state.follower_target));
        for (epoch, segment_count) in SEGMENT_COUNTS.into_iter().enumerate() {
            actions.push(Probe(epoch));
            for slot in state.acknowledged_log[epoch]..segment_count {
                actions.extend([true, false].map(|is_answered| Upload {
                    epoch,
                    slot,
                    is_answered,
                }));
            }
        }
        for (index, run) in state.runs.iter().enumerate() {
            actions.push(Promote(index));
            actions.extend(self.is_forced.then_some(SkipSource(index)));
            if let Run::Copy(log) = run {
                actions.extend(self.list_copy_actions(state, *log));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::TakeOver => self.take_over(&mut state)?,
            Action::Upload { epoch, slot, is_answered } => {
                upload_segment(&mut state, epoch, slot, is_answered)?
            }
            Action::Probe(epoch) => {
                state.has_lease |= state.source.claim_count == epoch + 1 && !state.source.is_fenced
            }
            Action::ReadSource => state.follower_target = state.source.find_durable_log(),
            Action::CopyClaim => state.copy.claim_count += usize::from(!state.copy.is_fenced),
            Action::CopySegment(epoch, slot) => {
                let object = state.source.objects[epoch][usize::from(slot)];
                state.copy.create_object(epoch, slot, object);
            }
            Action::Promote(index) => {
                let run = state.runs[index].clone();
                state.runs[index] = self.advance_run(&mut state, run)?
            }
            Action::SkipSource(index) => {
                state.runs[index] = match state.runs[index] {
                    Run::Fence | Run::Seal(_) => Run::Claim(None),
                    Run::Copy(sealed) => Run::Claim(Some(sealed)),
                    _ => return None,
                }
            }
            Action::RecoverCopy if !state.is_opened && self.has_rule(Rule::WaitUntilOpened) => {
                return None;
            }
            Action::RecoverCopy => {
                _ = state.served_log.get_or_insert(state.copy.find_durable_log())
            }
            Action::ActivateCopy if state.served_log.is_none() || state.is_copy_active => {
                return None;
            }
            Action::ActivateCopy => {
                state.is_copy_active = true;
                state.has_lease &= !self.has_rule(Rule::WaitForLeases);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, state: &State| {
                let mut reports = list_reports(state).filter(|(sealed, log)| *sealed == Some(*log));
                reports
                    .all(|(_, log)| (0..2).all(|epoch| state.acknowledged_log[epoch] <= log[epoch]))
            }),
            Property::always(COMPLETE, |model: &Self, state: &State| {
                model.is_forced
                    || list_reports(state).all(|(sealed, log)| sealed == Some(log))
                        && !state.runs.contains(&Run::Failed)
            }),
            Property::always(PREFIX, |_, state: &State| {
                let log = state.served_log.unwrap_or_default();
                (0..2).all(|epoch| {
                    let slots = ..usize::from(log[epoch]);
                    let copied = &state.copy.objects[epoch][slots];
                    *copied == state.source.objects[epoch][slots]
                        && copied.iter().all(|object| matches!(object, Object::Segment(_)))
                })
            }),
            Property::always(AGREEMENT, |_, state: &State| {
                list_reports(state).all(|(_, log)| state.served_log.is_none_or(|each| each == log))
            }),
            Property::always(NO_STALE_READ, |model: &Self, state: &State| {
                model.is_forced || !(state.is_copy_active && state.has_lease)
            }),
            Property::sometimes("the copy serves both epochs", |_, state: &State| {
                state.is_copy_active && state.served_log == Some([1, 1])
            }),
        ]
    }
}

#[test]
fn promotion_loses_no_acknowledged_segment() {
    check_model(Promotion { dropped_rule: None, is_forced: false });
}

#[test]
fn forced_promotion_serves_the_prefix_that_it_reports() {
    check_model(Promotion { dropped_rule: None, is_forced: true });
}

#[test]
fn dropping_any_rule_is_caught() {
    for (rule, is_forced, property) in [
        (Rule::StopAtTerminalClaim, false, NO_LOSS),
        (Rule::SealSource, false, NO_LOSS),
        (Rule::CopyThroughSeal, false, COMPLETE),
        (Rule::CopyClaimBeforeSegments, true, AGREEMENT),
        (Rule::CopyEpochsInOrder, true, PREFIX),
        (Rule::RecordEndOnce, true, AGREEMENT),
        (Rule::WaitUntilOpened, false, AGREEMENT),
        (Rule::WaitForLeases, false, NO_STALE_READ),
    ] {
        print!("without {rule:?}: ");
        find_violation(Promotion { dropped_rule: Some(rule), is_forced }, property);
    }
}
