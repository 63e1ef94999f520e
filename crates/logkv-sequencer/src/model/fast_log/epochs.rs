//! Three epochs in either mode, with takeovers, fallbacks, a disabled fast log and the removal of its buckets.
//!
//! Slot 0 of every epoch is in the standard bucket, and names the epoch's mode. A standard epoch has no other
//! segment here, since the fencing model covers those. Sequencer `i` holds epoch `i`, and may be the same process
//! as its predecessor. Any process may pause forever.

use stateright::{Model, Property};

use super::{FastEpoch, HolderStep};
use crate::model::{check_model, find_violation};

const EPOCH_COUNT: usize = 3;
const SEGMENT_COUNTS: [u8; EPOCH_COUNT] = [3, 2, 2];
/// The first epoch's segment with a record that permits a deletion, such as a floor or a manifest.
const DELETION_SLOT: u8 = 1;
/// The first epoch's segment that disables the fast log.
const DISABLING_SLOT: u8 = 2;

const NO_LOSS: &str = "each started epoch follows every segment that an earlier one acknowledges";
const AGREEMENT: &str = "each started epoch follows the end record of every earlier fast epoch";
const STANDARD_ALONE: &str = "the standard bucket alone is a valid store";
const NOT_BLOCKED: &str = "no takeover needs a zonal bucket that was removed";

/// A rule of the protocol, which a model may drop.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    ModeInFirstSegment,
    ModeFromRecoveredLog,
    CommitFirstSegmentFirst,
    EndOwnEpochAfterFirstSegment,
    SealEmptyEpochs,
    SealZonalBuckets,
    RecordEndBeforeStart,
    UseExistingEndRecord,
    ReferenceOnlyPacked,
    DeleteAfterPack,
    RemoveAfterStandardEpoch,
}

/// A prefix of the log: the number of segments that it has of each epoch.
type Prefix = [u8; EPOCH_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Mode {
    Standard,
    Fast,
}

/// What the first segment of an epoch records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Start {
    previous: Prefix,
    mode: Mode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum FirstSlot {
    Absent,
    Seal,
    Segment(Start),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Standby,
    /// Looks for the end of the log in this epoch, from the newest down.
    Searching(usize),
    /// Has sealed this epoch's zonal buckets at this end.
    Sealed(usize, u8),
    Recovered(Prefix),
    /// Its first segment may still be in flight.
    Serving(Start),
    /// Has sent its own end record.
    Stopped,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    phases: [Phase; EPOCH_COUNT],
    first_slots: [FirstSlot; EPOCH_COUNT],
    epochs: [FastEpoch; EPOCH_COUNT],
    /// The end in the first epoch that a checkpoint or a manifest names.
    referenced_end: u8,
    /// Whether the objects that [`DELETION_SLOT`] releases are deleted.
    has_deleted: bool,
    are_buckets_removed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Claim,
    /// Seals slot 0, or reads it and the end record.
    Search,
    SealZones(u8),
    RecordEnd,
    Serve(Mode),
    StoreFirstSegment,
    Hold(HolderStep),
    RecordOwnEnd,
    WriteReference,
    DeleteObjects,
    RemoveBuckets,
}

#[derive(Clone, Debug, PartialEq)]
struct Epochs(Option<Rule>);

impl State {
    fn get_start(&self, epoch: usize) -> Option<Start> {
        match self.first_slots[epoch] {
            FirstSlot::Segment(start) => Some(start),
            FirstSlot::Absent | FirstSlot::Seal => None,
        }
    }

    fn get_mode(&self, epoch: usize) -> Option<Mode> {
        self.get_start(epoch).map(|start| start.mode)
    }

    /// Returns each started epoch with each earlier one, and the end that it follows there.
    fn list_followed_ends(&self) -> impl Iterator<Item = (usize, u8)> {
        let starts = (0..EPOCH_COUNT).filter_map(|own| Some((own, self.get_start(own)?)));
        starts.flat_map(|(own, start)| start.previous.into_iter().enumerate().take(own))
    }

    fn continue_after(&self, epoch: usize, end: u8) -> Option<Phase> {
        let mut log = self.get_start(epoch)?.previous;
        log[epoch] = end;
        Some(Phase::Recovered(log))
    }
}

/// Returns the phase of a process that has found no segment in `epoch` or a later one.
fn search_below(epoch: usize) -> Phase {
    epoch.checked_sub(1).map_or(Phase::Recovered(Prefix::default()), Phase::Searching)
}

impl Epochs {
    fn has_rule(&self, rule: Rule) -> bool {
        self.0 != Some(rule)
    }

    /// Returns whether only the zonal buckets can tell where `epoch` ends.
    fn needs_zones(&self, state: &State, epoch: usize) -> bool {
        // A claim precedes the recovery, so it may name the fast log by a stale setting.
        let claimed_mode = (!self.has_rule(Rule::ModeInFirstSegment)).then_some(Mode::Fast);
        let is_absent = state.first_slots[epoch] == FirstSlot::Absent;
        let mode = if is_absent { claimed_mode } else { state.get_mode(epoch) };
        mode == Some(Mode::Fast) && state.epochs[epoch].recorded_end.is_none()
    }

    fn search_epoch(&self, state: &mut State, epoch: usize) -> Option<Phase> {
        match state.get_mode(epoch) {
            None if self.has_rule(Rule::SealEmptyEpochs) => {
                state.first_slots[epoch] = FirstSlot::Seal
            }
            None => {}
            Some(Mode::Standard) => return state.continue_after(epoch, 1),
            Some(Mode::Fast) => {
                return state.continue_after(epoch, state.epochs[epoch].recorded_end?);
            }
        }
        Some(search_below(epoch))
    }

    fn advance_takeover(&self, state: &mut State, own: usize, action: Action) -> Option<Phase> {
        match (action, state.phases[own]) {
            (Action::Claim, Phase::Standby) if !state.phases[..own].contains(&Phase::Standby) => {
                Some(search_below(own))
            }
            (Action::Search, Phase::Searching(epoch)) => self.search_epoch(state, epoch),
            // It may have read the end record before that was created.
            (Action::SealZones(end), Phase::Searching(epoch))
                if state.get_mode(epoch) == Some(Mode::Fast)
                    && state.epochs[epoch].list_possible_ends().contains(&end) =>
            {
                if self.has_rule(Rule::SealZonalBuckets) {
                    state.epochs[epoch].seal_at(end);
                }
                Some(Phase::Sealed(epoch, end))
            }
            (Action::RecordEnd, Phase::Sealed(epoch, end)) => {
                let end = match self.0 {
                    Some(Rule::RecordEndBeforeStart) => end,
                    Some(Rule::UseExistingEndRecord) => {
                        end.max(state.epochs[epoch].record_end(end))
                    }
                    _ => state.epochs[epoch].record_end(end),
                };
                state.continue_after(epoch, end)
            }
            (Action::Serve(mode), Phase::Recovered(previous)) => {
                let is_disabled =
                    previous[0] > DISABLING_SLOT && self.has_rule(Rule::ModeFromRecoveredLog);
                (mode == Mode::Standard || !is_disabled)
                    .then_some(Phase::Serving(Start { previous, mode }))
            }
            _ => None,
        }
    }

    fn advance_holder(&self, state: &mut State, own: usize, action: Action) -> Option<()> {
        let Phase::Serving(start) = state.phases[own] else { return None };
        let (is_started, epoch) = (state.get_start(own).is_some(), &mut state.epochs[own]);
        match action {
            Action::StoreFirstSegment if state.first_slots[own] == FirstSlot::Absent => {
                state.first_slots[own] = FirstSlot::Segment(start);
                epoch.committed_end = epoch.committed_end.max(1);
            }
            _ if start.mode == Mode::Standard => return None,
            Action::Hold(HolderStep::Commit)
                if !is_started && self.has_rule(Rule::CommitFirstSegmentFirst) =>
            {
                return None;
            }
            Action::Hold(step) => epoch.apply_step(step, SEGMENT_COUNTS[own])?,
            Action::RecordOwnEnd
                if is_started || !self.has_rule(Rule::EndOwnEpochAfterFirstSegment) =>
            {
                epoch.committed_end = epoch.record_end(epoch.sent_end).max(epoch.committed_end);
                state.phases[own] = Phase::Stopped;
            }
            _ => return None,
        }
        Some(())
    }

    /// Returns the end in the first epoch up to which `rule` lets a process rely on it.
    fn get_usable_end(&self, state: &State, rule: Rule) -> u8 {
        let epoch = state.epochs[0];
        let stored_end = if self.has_rule(rule) { epoch.get_stored_end() } else { u8::MAX };
        epoch.committed_end.min(stored_end)
    }

    fn can_remove_buckets(&self, state: &State) -> bool {
        let is_disabling =
            |start: Start| start.mode == Mode::Standard && start.previous[0] > DISABLING_SLOT;
        match self.has_rule(Rule::RemoveAfterStandardEpoch) {
            true => (0..EPOCH_COUNT).filter_map(|epoch| state.get_start(epoch)).any(is_disabling),
            false => state.epochs[0].committed_end > DISABLING_SLOT,
        }
    }
}

impl Model for Epochs {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State {
            phases: [Phase::Standby; EPOCH_COUNT],
            first_slots: [FirstSlot::Absent; EPOCH_COUNT],
            epochs: [FastEpoch::STARTED; EPOCH_COUNT],
            referenced_end: 0,
            has_deleted: false,
            are_buckets_removed: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        actions.extend([WriteReference, DeleteObjects, RemoveBuckets].map(|action| (0, action)));
        for own in 0..EPOCH_COUNT {
            let takeover = [Claim, Search, RecordEnd, Serve(Mode::Standard), Serve(Mode::Fast)];
            let holder =
                [StoreFirstSegment, RecordOwnEnd].into_iter().chain(HolderStep::ALL.map(Hold));
            let seals = (1..=SEGMENT_COUNTS[0]).map(SealZones);
            actions.extend(seals.chain(takeover).chain(holder).map(|action| (own, action)));
        }
    }

    fn next_state(&self, state: &State, (own, action): Self::Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::WriteReference => {
                state.referenced_end = self.get_usable_end(&state, Rule::ReferenceOnlyPacked)
            }
            Action::DeleteObjects => {
                state.has_deleted |=
                    self.get_usable_end(&state, Rule::DeleteAfterPack) > DELETION_SLOT
            }
            Action::RemoveBuckets => state.are_buckets_removed |= self.can_remove_buckets(&state),
            Action::StoreFirstSegment | Action::Hold(_) | Action::RecordOwnEnd => {
                self.advance_holder(&mut state, own, action)?
            }
            _ => state.phases[own] = self.advance_takeover(&mut state, own, action)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, state: &State| {
                state
                    .list_followed_ends()
                    .all(|(epoch, end)| end >= state.epochs[epoch].committed_end)
            }),
            Property::always(AGREEMENT, |_, state: &State| {
                state.list_followed_ends().all(|(epoch, end)| match state.get_mode(epoch) {
                    Some(Mode::Fast) => state.epochs[epoch].recorded_end == Some(end),
                    mode => end == u8::from(mode.is_some()),
                })
            }),
            Property::always(STANDARD_ALONE, |_, state: &State| {
                let get_stored_end = |epoch| {
                    state.get_start(epoch).map_or(0, |_| state.epochs[epoch].get_stored_end())
                };
                state.list_followed_ends().all(|(epoch, end)| end <= get_stored_end(epoch))
                    && state.referenced_end <= get_stored_end(0)
                    && (!state.has_deleted || get_stored_end(0) > DELETION_SLOT)
            }),
            Property::always(NOT_BLOCKED, |model: &Self, state: &State| {
                let mut claimed =
                    (0..EPOCH_COUNT).filter(|epoch| state.phases[*epoch] != Phase::Standby);
                !state.are_buckets_removed || !claimed.any(|epoch| model.needs_zones(state, epoch))
            }),
            Property::sometimes("a fallback returns to the fast log", |_, state: &State| {
                [0, 1, 2].map(|epoch| state.get_mode(epoch))
                    == [Mode::Fast, Mode::Standard, Mode::Fast].map(Some)
                    && state.phases[0] == Phase::Stopped
                    && state.epochs[2].committed_end == SEGMENT_COUNTS[2]
            }),
            Property::sometimes(
                "an epoch starts after the buckets' removal",
                |_, state: &State| {
                    state.are_buckets_removed
                        && state.get_start(1).is_some()
                        && state.get_start(2).is_some()
                },
            ),
        ]
    }
}

#[test]
fn switches_between_the_modes_keep_the_invariants() {
    check_model(Epochs(None));
}

#[test]
fn dropping_any_rule_is_caught() {
    for (rule, property) in [
        (Rule::ModeInFirstSegment, NOT_BLOCKED),
        (Rule::ModeFromRecoveredLog, NOT_BLOCKED),
        (Rule::CommitFirstSegmentFirst, NO_LOSS),
        (Rule::EndOwnEpochAfterFirstSegment, NO_LOSS),
        (Rule::SealEmptyEpochs, NO_LOSS),
        (Rule::SealZonalBuckets, NO_LOSS),
        (Rule::RecordEndBeforeStart, STANDARD_ALONE),
        (Rule::UseExistingEndRecord, AGREEMENT),
        (Rule::ReferenceOnlyPacked, STANDARD_ALONE),
        (Rule::DeleteAfterPack, STANDARD_ALONE),
        (Rule::RemoveAfterStandardEpoch, NOT_BLOCKED),
    ] {
        print!("without {rule:?}: ");
        find_violation(Epochs(Some(rule)), property);
    }
}
