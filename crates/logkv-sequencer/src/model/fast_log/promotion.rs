//! A source in a fast epoch, a follower, two runs of `logkv promote`, and a sequencer that starts on a copy.
//!
//! The copy has the epoch's first segment from the start, and gets each later one as an object of its own. So the
//! promotion model of the standard log covers its claims and seals, several epochs and leases.

use stateright::{Model, Property};

use super::{FastEpoch, HolderStep};
use crate::model::{check_model, find_violation};

const SEGMENT_COUNT: u8 = 3;

const NO_LOSS: &str =
    "a run that is not forced keeps every segment that the source ever acknowledges";
const PREFIX: &str = "the copy's log is a prefix of the source's, and the copy holds all of it";
const AGREEMENT: &str = "each run reports the log that the copy serves";
const SOURCE_INTACT: &str = "the source holds every segment that it has acknowledged";

/// A rule of the protocol, which a model may drop.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    CopyOnlyCommittedSegments,
    SealZonalBuckets,
    RecordEndInSource,
    CopyWholeEpoch,
    EndCopyAtFirstGap,
    FollowNextEpochsLink,
    AvoidZonesOfSource,
}

/// The next step of a run. An `Option<u8>` is the source's end, unless the run has not reached the source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Run {
    Seal,
    RecordEnd(u8),
    Copy(u8),
    FindEnd(Option<u8>),
    Open(Option<u8>, u8),
    Done(Option<u8>, u8),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    source: FastEpoch,
    has_holder_stopped: bool,
    are_zonal_segments_deleted: bool,
    /// By slot, whether the copy has the segment. Slot 0 is always there.
    copied_segments: [bool; SEGMENT_COUNT as usize],
    /// The end that the first segment of the promotion's epoch in the copy follows.
    opened_end: Option<u8>,
    runs: [Run; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Hold(HolderStep),
    RecordOwnEnd,
    /// Of the follower, a backup or a run.
    CopySegment(u8),
    SealSource(usize, u8),
    Promote(usize),
    SkipSource(usize),
    /// A sequencer starts on a snapshot of the copy, and ends the fast epoch there.
    RestoreCopy,
}

#[derive(Clone, Debug, PartialEq)]
struct Promotion {
    dropped_rule: Option<Rule>,
    /// Whether a run may give up on the source at any step.
    is_forced: bool,
}

impl State {
    fn count_contiguous_segments(&self) -> u8 {
        self.copied_segments.iter().take_while(|is_copied| **is_copied).count() as u8
    }
}

impl Promotion {
    fn has_rule(&self, rule: Rule) -> bool {
        self.dropped_rule != Some(rule)
    }

    /// Returns the end of the fast epoch by its own objects in the copy.
    fn find_copied_end(&self, state: &State) -> u8 {
        let last_slot = state.copied_segments.iter().rposition(|is_copied| *is_copied).unwrap_or(0);
        match self.has_rule(Rule::EndCopyAtFirstGap) {
            true => state.count_contiguous_segments(),
            false => last_slot as u8 + 1,
        }
    }

    fn find_served_end(&self, state: &State) -> u8 {
        let opened_end = state.opened_end.filter(|_| self.has_rule(Rule::FollowNextEpochsLink));
        opened_end.unwrap_or(self.find_copied_end(state))
    }

    fn advance_run(&self, state: &mut State, run: Run) -> Option<Run> {
        Some(match run {
            Run::RecordEnd(end) if self.has_rule(Rule::RecordEndInSource) => {
                Run::Copy(state.source.record_end(end))
            }
            Run::RecordEnd(end) => Run::FindEnd(Some(end)),
            Run::Copy(end)
                if state.count_contiguous_segments() < end
                    && self.has_rule(Rule::CopyWholeEpoch) =>
            {
                return None;
            }
            Run::Copy(end) => Run::FindEnd(Some(end)),
            Run::FindEnd(source_end) => Run::Open(source_end, self.find_copied_end(state)),
            Run::Open(source_end, end) => {
                Run::Done(source_end, *state.opened_end.get_or_insert(end))
            }
            Run::Seal | Run::Done(..) => return None,
        })
    }
}

/// Returns the source's end and the reported one, of each run that has finished.
fn list_reports(state: &State) -> impl Iterator<Item = (Option<u8>, u8)> {
    state.runs.iter().filter_map(|run| match run {
        Run::Done(source_end, end) => Some((*source_end, *end)),
        _ => None,
    })
}

impl Model for Promotion {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            source: FastEpoch { committed_end: 1, ..FastEpoch::STARTED },
            has_holder_stopped: false,
            are_zonal_segments_deleted: false,
            copied_segments: std::array::from_fn(|slot| slot == 0),
            opened_end: None,
            runs: [Run::Seal; 2],
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        if !state.has_holder_stopped {
            actions.extend([Hold(HolderStep::Send), Hold(HolderStep::Commit), RecordOwnEnd]);
        }
        actions.extend([Hold(HolderStep::Pack), RestoreCopy]);
        // A backup also reads the committed segments that only the zonal buckets have.
        let copyable_end = match self.has_rule(Rule::CopyOnlyCommittedSegments) {
            true => state.source.get_stored_end().max(state.source.committed_end),
            false => state.source.sent_end,
        };
        actions.extend((1..copyable_end).map(CopySegment));
        for (index, run) in state.runs.iter().enumerate() {
            actions.push(Promote(index));
            actions.extend(self.is_forced.then_some(SkipSource(index)));
            let ends = state.source.list_possible_ends().filter(|_| *run == Run::Seal);
            actions.extend(ends.map(|end| SealSource(index, end)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Hold(step) => state.source.apply_step(step, SEGMENT_COUNT)?,
            Action::RecordOwnEnd => {
                state.source.committed_end =
                    state.source.record_end(state.source.sent_end).max(state.source.committed_end);
                state.has_holder_stopped = true;
            }
            Action::CopySegment(slot) => state.copied_segments[usize::from(slot)] = true,
            Action::SealSource(index, end) => {
                if self.has_rule(Rule::SealZonalBuckets) {
                    state.source.seal_at(end);
                }
                state.runs[index] = Run::RecordEnd(end);
            }
            Action::Promote(index) => {
                let run = state.runs[index];
                state.runs[index] = self.advance_run(&mut state, run)?;
            }
            Action::SkipSource(index) => {
                state.runs[index] = match state.runs[index] {
                    Run::Seal | Run::RecordEnd(_) => Run::FindEnd(None),
                    Run::Copy(end) => Run::FindEnd(Some(end)),
                    _ => return None,
                }
            }
            // As a successor, it would record the end in its own bucket, and then delete the zonal segments.
            Action::RestoreCopy => {
                state.are_zonal_segments_deleted |= !self.has_rule(Rule::AvoidZonesOfSource)
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |model: &Self, state: &State| {
                let mut reports = list_reports(state)
                    .filter(|(source_end, end)| !model.is_forced || *source_end == Some(*end));
                reports.all(|(_, end)| end >= state.source.committed_end)
            }),
            Property::always(PREFIX, |model: &Self, state: &State| {
                let end = model.find_served_end(state);
                end <= state.source.recorded_end.unwrap_or(u8::MAX)
                    && (0..end).all(|slot| state.copied_segments[usize::from(slot)])
            }),
            Property::always(AGREEMENT, |model: &Self, state: &State| {
                list_reports(state).all(|(_, end)| end == model.find_served_end(state))
            }),
            Property::always(SOURCE_INTACT, |_, state: &State| {
                !state.are_zonal_segments_deleted
                    || state.source.committed_end <= state.source.get_stored_end()
            }),
            Property::sometimes(
                "the copy serves segments that no pack holds",
                |_, state: &State| {
                    state.opened_end == Some(SEGMENT_COUNT) && state.source.packed_end == 1
                },
            ),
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
        (Rule::CopyOnlyCommittedSegments, false, PREFIX),
        (Rule::SealZonalBuckets, false, NO_LOSS),
        (Rule::RecordEndInSource, false, NO_LOSS),
        (Rule::CopyWholeEpoch, false, NO_LOSS),
        (Rule::EndCopyAtFirstGap, true, PREFIX),
        (Rule::FollowNextEpochsLink, true, AGREEMENT),
        (Rule::AvoidZonesOfSource, false, SOURCE_INTACT),
    ] {
        print!("without {rule:?}: ");
        find_violation(Promotion { dropped_rule: Some(rule), is_forced }, property);
    }
}
