//! Three sequencers that claim, seal, commit, checkpoint, delete and resign in every interleaving.
//!
//! Each action is one bucket request. A process may pause for any time between two of them, and never
//! stops unless it is fenced, so crashes and late requests are included. The commit order and the seal
//! search are the production [`CommitWindow`] and [`SealSearch`]; the rest mirrors `takeover` and
//! `maintenance`. Sequencer `i` holds epoch `i`, counted from 0.

use logkv_log::seals::SealSearch;
use stateright::{Model, Property};

use super::{check_model, find_violation};
use crate::commit::window::CommitWindow;

const EPOCH_COUNT: usize = 3;
const SEGMENT_COUNTS: [usize; EPOCH_COUNT] = [3, 2, 1];
const ROUND_SIZE: usize = 2;
const SLOT_COUNT: usize = 5;

const NO_LOSS: &str = "each serving sequencer's log has every acknowledged segment";
const AGREEMENT: &str = "serving sequencers agree on where the first epoch ended, with no hole";
const RECOVERABLE: &str = "every acknowledged segment above the newest checkpoint exists";

/// A rule of the protocol, which a model may drop.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    CreateIfAbsent,
    CommitInOrder,
    SealPredecessor,
    EndAtLowestSeal,
    SealEmptyEpochs,
    ListCheckpointsAfterClaim,
    KeepSeals,
    DeleteBelowCheckpoint,
    ProbeAfterCheckpoint,
    ResignAfterLastCommit,
    ResignToNextEpoch,
}

/// A prefix of the log: the number of segments that it has of each epoch.
type Prefix = [u8; EPOCH_COUNT];

/// Returns the epoch and the slot after `prefix`.
fn get_end(prefix: Prefix) -> (usize, usize) {
    let epoch = prefix.iter().rposition(|count| *count > 0).unwrap_or(0);
    (epoch, prefix[epoch].into())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Object {
    #[default]
    Absent,
    Segment,
    Seal,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Standby,
    Claimed,
    /// Looks for the durable end in this epoch, from the newest down.
    Listing(usize),
    /// The end is in `epoch`. The epochs from `empty_epoch` on have to be sealed at slot 0.
    Sealing {
        epoch: usize,
        search: SealSearch,
        end: Option<u64>,
        empty_epoch: usize,
    },
    Serving {
        window: CommitWindow<u8>,
        checkpoint: Prefix,
        deletable: Prefix,
    },
    Fenced,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    objects: [[Object; SLOT_COUNT]; EPOCH_COUNT],
    /// What each epoch's first segment records.
    bases: [Prefix; EPOCH_COUNT],
    newest_checkpoint: Prefix,
    claim_count: usize,
    phases: [Phase; EPOCH_COUNT],
    /// The log as each sequencer knows it.
    logs: [Prefix; EPOCH_COUNT],
    /// The log that each sequencer has resigned with.
    resignations: [Option<Prefix>; EPOCH_COUNT],
    acknowledged: [[bool; SLOT_COUNT]; EPOCH_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Claim,
    LoadCheckpoint,
    List,
    Seal(u64),
    SealEmptyEpoch,
    Upload(usize),
    UploadWithLostResponse(usize),
    WriteCheckpoint,
    Probe,
    Delete(usize, usize),
    SealOwnEpoch,
    Resign,
    /// Continues the log of this epoch, without a listing or a seal.
    AcceptResignation(usize),
}

#[derive(Clone, Debug, PartialEq)]
struct Fencing(Option<Rule>);

impl Fencing {
    fn has_rule(&self, rule: Rule) -> bool {
        self.0 != Some(rule)
    }

    /// Returns whether the slot holds `object` afterwards.
    fn create_object(&self, state: &mut State, epoch: usize, slot: usize, object: Object) -> bool {
        let stored = &mut state.objects[epoch][slot];
        if *stored == Object::Absent || !self.has_rule(Rule::CreateIfAbsent) {
            *stored = object;
        }
        *stored == object
    }

    fn list_epoch(&self, state: &mut State, own: usize, epoch: usize) {
        let (known_epoch, known_slot) = get_end(state.logs[own]);
        let first_slot = if epoch == known_epoch { known_slot } else { 0 };
        let objects = state.objects[epoch][first_slot..].iter();
        let slot =
            (first_slot + objects.take_while(|object| **object == Object::Segment).count()) as u64;
        state.phases[own] = if slot == 0 && epoch > known_epoch {
            Phase::Listing(epoch - 1)
        } else {
            let end = (!self.has_rule(Rule::SealPredecessor)).then_some(slot);
            let empty_epoch = if self.has_rule(Rule::SealEmptyEpochs) { epoch + 1 } else { own };
            let search = SealSearch::new(slot, ROUND_SIZE, ROUND_SIZE);
            Phase::Sealing { epoch, search, end, empty_epoch }
        };
    }

    fn write_seal(&self, state: &mut State, own: usize, slot: Option<u64>) -> Option<()> {
        let Phase::Sealing { epoch, mut search, mut end, mut empty_epoch } =
            state.phases[own].clone()
        else {
            return None;
        };
        if let Some(slot) = slot {
            let is_sealed = self.create_object(state, epoch, slot as usize, Object::Seal);
            let is_any_seal_an_end = is_sealed && !self.has_rule(Rule::EndAtLowestSeal);
            end = search.record_outcome(slot, is_sealed).or(is_any_seal_an_end.then_some(slot));
        } else if self.create_object(state, empty_epoch, 0, Object::Seal) {
            empty_epoch += 1;
        } else {
            state.phases[own] = Phase::Listing(own - 1);
            return Some(());
        }
        state.phases[own] = Phase::Sealing { epoch, search, end, empty_epoch };
        Some(())
    }

    fn upload_segment(&self, state: &mut State, own: usize, slot: usize) {
        if !self.create_object(state, own, slot, Object::Segment) {
            state.phases[own] = Phase::Fenced;
        } else if let Phase::Serving { window, .. } = &mut state.phases[own] {
            window.mark_durable(slot as u64);
            state.acknowledged[own][slot] |= !self.has_rule(Rule::CommitInOrder);
            for slot in window.take_committed() {
                state.acknowledged[own][usize::from(slot)] = true;
                state.logs[own][own] = slot + 1;
            }
        }
    }

    fn maintain_log(&self, state: &mut State, own: usize, action: Action) -> Option<()> {
        let Phase::Serving { checkpoint, deletable, .. } = &mut state.phases[own] else {
            return None;
        };
        let log = state.logs[own];
        if action == Action::WriteCheckpoint {
            *checkpoint = log;
            if get_end(log) > get_end(state.newest_checkpoint) {
                state.newest_checkpoint = log;
            }
        } else if state.claim_count == own + 1 || !self.has_rule(Rule::ProbeAfterCheckpoint) {
            *deletable = if self.has_rule(Rule::DeleteBelowCheckpoint) { *checkpoint } else { log };
        }
        Some(())
    }

    fn find_handoff_action(&self, state: &State, own: usize) -> Option<Action> {
        if state.objects[own][SEGMENT_COUNTS[own]] != Object::Seal {
            return Some(Action::SealOwnEpoch);
        }
        let is_committed = usize::from(state.logs[own][own]) == SEGMENT_COUNTS[own];
        (is_committed || !self.has_rule(Rule::ResignAfterLastCommit)).then_some(Action::Resign)
    }

    fn list_claimant_actions(&self, state: &State, own: usize) -> Vec<Action> {
        let first_epoch = if self.has_rule(Rule::ResignToNextEpoch) { own - 1 } else { 0 };
        let epochs = (first_epoch..own).filter(|epoch| state.resignations[*epoch].is_some());
        epochs.map(Action::AcceptResignation).chain([Action::LoadCheckpoint]).collect()
    }

    fn list_serving_actions(&self, state: &State, own: usize, deletable: Prefix) -> Vec<Action> {
        let slots = usize::from(state.logs[own][own])..SEGMENT_COUNTS[own];
        let mut actions: Vec<_> = slots
            .flat_map(|slot| [Action::Upload(slot), Action::UploadWithLostResponse(slot)])
            .collect();
        if state.logs[own][own] > 0 {
            actions.extend([Action::WriteCheckpoint, Action::Probe]);
            actions.extend(self.find_handoff_action(state, own).filter(|_| own + 1 < EPOCH_COUNT));
        }
        let is_deletable = |&(epoch, slot): &(usize, usize)| match state.objects[epoch][slot] {
            Object::Absent => false,
            Object::Seal if self.has_rule(Rule::KeepSeals) => false,
            _ => (epoch, slot) < get_end(deletable),
        };
        let deletions = list_positions().filter(is_deletable);
        actions.extend(deletions.map(|(epoch, slot)| Action::Delete(epoch, slot)));
        actions
    }
}

fn list_positions() -> impl Iterator<Item = (usize, usize)> {
    (0..EPOCH_COUNT).flat_map(|epoch| (0..SLOT_COUNT).map(move |slot| (epoch, slot)))
}

/// Starts serving once every seal is written. Reading the segments is assumed to succeed, which only
/// adds runs.
fn finish_takeover(state: &mut State, own: usize) {
    match state.phases[own] {
        Phase::Sealing { epoch, end: Some(end), empty_epoch, .. } if empty_epoch == own => {
            state.logs[own] = state.bases[epoch];
            state.logs[own][epoch] = end as u8;
        }
        Phase::Claimed if own == 0 => {}
        _ => return,
    }
    start_serving(state, own);
}

fn start_serving(state: &mut State, own: usize) {
    state.bases[own] = state.logs[own];
    let (mut window, checkpoint, deletable) = (CommitWindow::new(), [0; 3], [0; 3]);
    (0..SEGMENT_COUNTS[own] as u8).for_each(|slot| window.push_segment(slot));
    state.phases[own] = Phase::Serving { window, checkpoint, deletable };
}

impl Model for Fencing {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (own, phase) in state.phases.iter().enumerate() {
            let enabled = match phase {
                Phase::Standby if own == state.claim_count => vec![Action::Claim],
                Phase::Standby | Phase::Fenced => vec![],
                Phase::Claimed => self.list_claimant_actions(state, own),
                Phase::Listing(_) => vec![Action::List],
                Phase::Sealing { search, end, empty_epoch, .. } => {
                    let seals = search.get_round().filter(|_| end.is_none()).map(Action::Seal);
                    seals.chain((*empty_epoch < own).then_some(Action::SealEmptyEpoch)).collect()
                }
                Phase::Serving { deletable, .. } => {
                    self.list_serving_actions(state, own, *deletable)
                }
            };
            actions.extend(enabled.into_iter().map(|action| (own, action)));
        }
    }

    fn next_state(&self, state: &State, (own, action): Self::Action) -> Option<State> {
        let mut state = state.clone();
        match (action, &state.phases[own]) {
            (Action::Claim, _) => {
                (state.claim_count, state.phases[own]) = (own + 1, Phase::Claimed)
            }
            // The checkpoint is a successor's, whose epoch this process refuses to continue.
            (Action::LoadCheckpoint, _) if get_end(state.newest_checkpoint).0 >= own => {
                state.phases[own] = Phase::Fenced;
            }
            (Action::LoadCheckpoint, _) => {
                // Without the rule, the listing is from before the first checkpoint.
                if self.has_rule(Rule::ListCheckpointsAfterClaim) {
                    state.logs[own] = state.newest_checkpoint;
                }
                state.phases[own] = Phase::Listing(own - 1);
            }
            (Action::List, &Phase::Listing(epoch)) => self.list_epoch(&mut state, own, epoch),
            (Action::List, _) => return None,
            (Action::Seal(slot), _) => self.write_seal(&mut state, own, Some(slot))?,
            (Action::SealEmptyEpoch, _) => self.write_seal(&mut state, own, None)?,
            (Action::Upload(slot), _) => self.upload_segment(&mut state, own, slot),
            (Action::UploadWithLostResponse(slot), _) => {
                self.create_object(&mut state, own, slot, Object::Segment);
            }
            (Action::WriteCheckpoint | Action::Probe, _) => {
                self.maintain_log(&mut state, own, action)?
            }
            (Action::SealOwnEpoch, _) => {
                self.create_object(&mut state, own, SEGMENT_COUNTS[own], Object::Seal);
            }
            (Action::Resign, _) => state.resignations[own] = Some(state.logs[own]),
            (Action::AcceptResignation(epoch), _) => {
                state.logs[own] = state.resignations[epoch]?;
                start_serving(&mut state, own);
            }
            (Action::Delete(epoch, slot), _) => state.objects[epoch][slot] = Object::Absent,
        }
        finish_takeover(&mut state, own);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, state: &State| {
                let acknowledged =
                    list_positions().filter(|(epoch, slot)| state.acknowledged[*epoch][*slot]);
                { acknowledged }.all(|(epoch, slot)| {
                    let successors =
                        (epoch + 1..EPOCH_COUNT).filter(|own| state.logs[*own][*own] > 0);
                    { successors }.all(|own| slot < usize::from(state.logs[own][epoch]))
                })
            }),
            Property::always(AGREEMENT, |_, state: &State| {
                let [_, second, third] = state.logs;
                let has_holes = |log: Prefix| {
                    (0..log[0]).any(|slot| state.objects[0][usize::from(slot)] == Object::Seal)
                };
                // A paused process may seal a deleted slot, which no reader visits.
                let is_complete = third[2] > 0 && state.newest_checkpoint == [0; 3];
                (second[1] == 0 || third[2] == 0 || second[0] == third[0])
                    && !(is_complete && has_holes(third))
            }),
            Property::always(RECOVERABLE, |_, state: &State| {
                let mut required = list_positions()
                    .filter(|position| *position >= get_end(state.newest_checkpoint));
                required.all(|(epoch, slot)| {
                    !state.acknowledged[epoch][slot]
                        || state.objects[epoch][slot] == Object::Segment
                })
            }),
            Property::sometimes("every epoch commits, after a deletion", |_, state: &State| {
                state.logs[2].iter().all(|count| *count > 0)
                    && state.objects[0][0] == Object::Absent
            }),
        ]
    }
}

#[test]
fn protocol_loses_no_acknowledged_segment() {
    check_model(Fencing(None));
}

#[test]
fn dropping_any_rule_is_caught() {
    for (rule, property) in [
        (Rule::CreateIfAbsent, NO_LOSS),
        (Rule::CommitInOrder, NO_LOSS),
        (Rule::SealPredecessor, NO_LOSS),
        (Rule::EndAtLowestSeal, AGREEMENT),
        (Rule::SealEmptyEpochs, NO_LOSS),
        (Rule::ListCheckpointsAfterClaim, NO_LOSS),
        (Rule::KeepSeals, NO_LOSS),
        (Rule::DeleteBelowCheckpoint, RECOVERABLE),
        (Rule::ProbeAfterCheckpoint, NO_LOSS),
        (Rule::ResignAfterLastCommit, NO_LOSS),
        (Rule::ResignToNextEpoch, NO_LOSS),
    ] {
        print!("without {rule:?}: ");
        find_violation(Fencing(Some(rule)), property);
    }
}
