//! One fast epoch: a holder, concurrent successors and readers on three zonal buckets, with one fault.
//!
//! The sequencer's [`VoteCount`] and [`EndSearch`] make the decisions, unless the run drops one of their rules.
//!
//! Any process may pause forever. A segment's PUT may take effect at any later step, also repeatedly and after
//! its bucket's fault. Slots count from the epoch's first zonal one. These reductions only add runs:
//!
//! - The holder and the readers learn everything, and accept a segment, as early as their rules allow.
//! - A fence, a seal and the check of the identity take effect in one step.
//! - A slot for which a DELETE was sent accepts every PUT, may show the segment, and preserves nothing.
//! - The checks of the fence and of the earlier segments always succeed, unless the run's fault needs them.
//! - The holder's lease ends, and the marker appears, only when a read-only successor first reads a slot.

use logkv_log::fast_log::recovery::{EndSearch, SlotContent};
use stateright::{Model, Property};

use crate::fast_log::votes::VoteCount;

mod tests;

const MAX_SUCCESSOR_COUNT: usize = 3;
/// The slots that a successor seals at once.
const ROUND_SIZE: u8 = 2;
/// The writers of end records are the successors, by their indexes, and the holder.
const HOLDER: usize = MAX_SUCCESSOR_COUNT;
const ZONE_PAIRS: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];

const AGREEMENT: &str = "every successor continues from the end record";
const COMPLETE: &str = "the end record covers everything acknowledged, read or packed";
const STORED: &str = "the packs and the end record hold every segment below the end";
const DURABLE: &str = "a committed segment is in the standard bucket, or in any two intact zones";
const DECIDABLE: &str = "any two intact zones let a successor decide its next slot";

/// A rule of the protocol, which a model may drop.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    CommitOnTwoVotes,
    CommitInOrder,
    ConfirmIdentity,
    ConfirmIdentityAfterUpload,
    CheckFence,
    CheckEarlierSegments,
    VoteInOrder,
    CheckUntilReleased,
    CheckUntilUnanimous,
    ReadTwoCopies,
    ReadInOrder,
    ConfirmIdentityAfterRead,
    ListPacksAfterClaim,
    StartAtFirstUnpackedSlot,
    CreateSeals,
    ConfirmIdentityAfterSeal,
    EndAtTwoSeals,
    AdoptOneCopy,
    UseExistingEndRecord,
    RecordAdoptedSegments,
    CreateObjectBeforeRecord,
    NameObjectsUniquely,
    DeleteObjectsAfterRecord,
    KeepNamedObject,
    WaitForLeaseIfReadOnly,
    MarkEpochIfReadOnly,
    StopBeforeOwnEndRecord,
    RecordEverySentSegment,
    AcknowledgeOnlyOwnEndRecord,
    PackOnlyCommitted,
    DeleteOnlyPacked,
    DeleteBelowContiguousPacks,
    ProbeBeforeDeletion,
    KeepEndingSlot,
}

/// What may happen once in a run.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    /// One bucket loses every object, and accepts requests again. That includes the permanent loss of a zone.
    Emptied,
    /// Every bucket loses its seals. No promise covers the segments in flight then, or a reader.
    SealsLost,
    /// Before any claim, one bucket loses some segments and keeps its identity. Only the segments that are sent
    /// afterwards, and the log before those, are promised.
    SegmentsLost,
}

/// A set of slots, with one bit for each.
type Slots = u8;

fn get_slots_below(end: u8) -> Slots {
    (1 << end) - 1
}

fn has_slot(slots: Slots, slot: u8) -> bool {
    slots >> slot & 1 == 1
}

fn get_contiguous_end(slots: Slots) -> u8 {
    slots.trailing_ones() as u8
}

fn get_last_end(slots: Slots) -> u8 {
    (Slots::BITS - slots.leading_zeros()) as u8
}

/// Returns the search of a successor that decides `slot`, and has found `content` in those of `zones` that `has_content` selects.
fn create_search(
    zones: &[Zone],
    slot: u8,
    content: SlotContent,
    has_content: impl Fn(&Zone) -> bool,
) -> EndSearch {
    let mut search = EndSearch::new(slot.into());
    for index in (0..zones.len()).filter(|index| has_content(&zones[*index])) {
        search.record_content(slot.into(), index, content);
    }
    search
}

/// One zonal bucket, and what the processes have observed in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Zone {
    segments: Slots,
    seals: Slots,
    has_fence: bool,
    has_lost_identity: bool,
    /// The segments whose PUT, or a reader's GET, has succeeded.
    stored: Slots,
    /// Those of them after which a HEAD has found the identity.
    confirmed: Slots,
    /// The segments whose checks of the fence and of the earlier segments have succeeded.
    checked: Slots,
    /// By successor, the seals that it counts.
    counted_seals: [Slots; MAX_SUCCESSOR_COUNT],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Successor {
    #[default]
    Standby,
    Claimed,
    /// Decides `slot`, and has adopted the segments in `adopted`, apart from those that are packed.
    Sealing {
        slot: u8,
        adopted: Slots,
    },
    /// `adopted` becomes empty when its object is created.
    Decided {
        end: u8,
        adopted: Slots,
    },
    Serving {
        end: u8,
    },
}

/// Ends are exclusive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, since they are symmetric.
    zones: [Zone; 3],
    successors: [Successor; MAX_SUCCESSOR_COUNT],
    sent_end: u8,
    has_holder_stopped: bool,
    /// The end that the holder proposes, from the creation of its object to that of its record.
    own_end: Option<u8>,
    has_lease_ended: bool,
    /// Whether the standard bucket tells readers that a successor seals nothing.
    has_marker: bool,
    acknowledged_end: u8,
    /// `acknowledged_end`, without the segments that the fault exempts.
    promised_end: u8,
    read_end: u8,
    packed: Slots,
    /// The slots for which every zone was sent a DELETE.
    deleted: Slots,
    recorded_end: Option<u8>,
    /// By the index of its name, the segments in each object for an end record, apart from those that are packed.
    end_objects: [Slots; HOLDER + 1],
    /// The object that the end record names.
    named_index: usize,
    /// `sent_end` at the fault.
    fault_sent_end: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Send,
    Store {
        zone: usize,
        slot: u8,
    },
    Pack {
        slot: u8,
    },
    DeletePacked,
    ProposeOwnEnd,
    RecordOwnEnd,
    CreateEndObject {
        successor: usize,
    },
    DeleteEndObjects,
    /// The claim, the listing, the choice of the end, or the end record.
    Advance {
        successor: usize,
    },
    Adopt {
        successor: usize,
    },
    Seal {
        successor: usize,
        zone: usize,
        slot: u8,
    },
    DeleteEndedEpoch,
    InjectFault {
        zone: usize,
        lost: Slots,
    },
}

#[derive(Clone, Debug, PartialEq)]
struct Quorum {
    segment_count: u8,
    successor_count: usize,
    /// The one that names the standard bucket differently, and so writes nothing in the zonal buckets.
    read_only_successor: Option<usize>,
    fault: Fault,
    dropped_rule: Option<Rule>,
}

impl State {
    /// Returns the slots that at least `min_count` zones have in `get_slots`.
    fn select_slots(&self, min_count: usize, get_slots: impl Fn(&Zone) -> Slots) -> Slots {
        let [first, second, third] = self.zones.each_ref().map(get_slots);
        match min_count {
            1 => first | second | third,
            2 => first & second | first & third | second & third,
            _ => first & second & third,
        }
    }

    fn list_intact_pairs(&self) -> impl Iterator<Item = [Zone; 2]> {
        let pairs = ZONE_PAIRS.into_iter().map(|pair| pair.map(|index| self.zones[index]));
        pairs.filter(|pair| pair.iter().all(|zone| !zone.has_lost_identity))
    }

    /// Creates the end record if it is absent.
    fn record_end(&mut self, end: u8, object_index: usize) {
        if self.recorded_end.is_none() {
            (self.recorded_end, self.named_index) = (Some(end), object_index);
        }
    }

    /// Creates the object at `index` with `segments`, if it is absent and a record can still name it.
    fn create_end_object(&mut self, index: usize, segments: Slots) {
        if self.recorded_end.is_none() && self.end_objects[index] == 0 {
            self.end_objects[index] = segments;
        }
    }

    /// Returns the segments that the standard bucket holds.
    fn get_stored_segments(&self) -> Slots {
        self.packed | self.recorded_end.map_or(0, |_| self.end_objects[self.named_index])
    }
}

impl Quorum {
    fn has_rule(&self, rule: Rule) -> bool {
        self.dropped_rule != Some(rule)
    }

    /// Returns `with_rule`, or `without_rule` if `rule` is dropped.
    fn choose_by_rule<T>(&self, rule: Rule, with_rule: T, without_rule: T) -> T {
        if self.has_rule(rule) { with_rule } else { without_rule }
    }

    fn get_object_index(&self, writer: usize) -> usize {
        self.choose_by_rule(Rule::NameObjectsUniquely, writer, 0)
    }

    fn has_full_promises(&self) -> bool {
        matches!(self.fault, Fault::None | Fault::Emptied)
    }

    /// Returns the sent segments whose checks succeed in `zone` now.
    fn run_checks(&self, state: &State, zone: &Zone) -> Slots {
        let mut present = Slots::MAX;
        if !self.has_full_promises() {
            present = self.choose_by_rule(Rule::CheckEarlierSegments, zone.segments, zone.stored)
                | self.choose_by_rule(Rule::VoteInOrder, 0, !zone.stored)
                | self.choose_by_rule(Rule::CheckUntilReleased, state.deleted, state.packed)
                | state
                    .select_slots(self.choose_by_rule(Rule::CheckUntilUnanimous, 3, 2), |zone| {
                        zone.stored
                    });
        }
        let is_fenced = zone.has_fence && self.has_rule(Rule::CheckFence);
        if is_fenced {
            0
        } else {
            get_slots_below(state.sent_end.min(get_contiguous_end(present) + 1))
        }
    }

    /// Returns the segments with three votes, or with two that a later HEAD of the identity has confirmed.
    fn find_committable_segments(&self, state: &State) -> Slots {
        let get_confirmed = |zone: &Zone| match self.dropped_rule {
            Some(Rule::ConfirmIdentity) => zone.stored,
            // The HEAD starts with the upload.
            Some(Rule::ConfirmIdentityAfterUpload) => {
                zone.confirmed | zone.stored & get_slots_below(state.fault_sent_end.unwrap_or(0))
            }
            _ => zone.confirmed,
        };
        if !self.has_rule(Rule::CommitOnTwoVotes) {
            return state.select_slots(1, |zone| zone.confirmed & zone.checked);
        }
        // Each slot has its own count, since a bucket of the model may also vote out of order.
        let has_quorum = |slot: &u8| {
            let mut votes = VoteCount::default();
            for (index, zone) in state.zones.iter().enumerate() {
                votes.record_votes(index, has_slot(zone.stored & zone.checked, *slot).into());
                votes.record_confirmation(index, has_slot(get_confirmed(zone), *slot).into());
            }
            votes.get_durable_end() == 1
        };
        (0..state.sent_end).filter(has_quorum).map(|slot| 1 << slot).sum()
    }

    /// Returns the segments that a reader accepts. A later `committed_end` proves no more than the holder knows.
    fn find_readable_segments(&self, state: &State) -> Slots {
        let get_confirmed = |zone: &Zone| {
            self.choose_by_rule(Rule::ConfirmIdentityAfterRead, zone.confirmed, zone.stored)
        };
        state.select_slots(3, |zone| zone.stored)
            | state.select_slots(self.choose_by_rule(Rule::ReadTwoCopies, 2, 1), get_confirmed)
    }

    /// Runs the checks, commits and reads. Then discards the observations that no process needs any more.
    fn normalize_state(&self, state: &mut State) {
        for index in 0..state.zones.len() {
            state.zones[index].checked |= self.run_checks(state, &state.zones[index]);
        }
        let advance_end = |rule, end, accepted: Slots| {
            let slots = get_slots_below(end) | accepted;
            self.choose_by_rule(rule, get_contiguous_end(slots), get_last_end(slots))
        };
        let committable =
            if state.has_lease_ended { 0 } else { self.find_committable_segments(state) };
        let end = advance_end(Rule::CommitInOrder, state.acknowledged_end, committable);
        if self.has_full_promises() || state.fault_sent_end.is_none_or(|sent_end| end > sent_end) {
            state.promised_end = end;
        }
        state.acknowledged_end = end;
        if self.has_full_promises() {
            let readable = if state.has_marker { 0 } else { self.find_readable_segments(state) };
            state.read_end = advance_end(Rule::ReadInOrder, state.read_end.max(end), readable);
        }
        let pending = !get_slots_below(end);
        for zone in &mut state.zones {
            zone.stored &= if self.has_full_promises() { pending } else { Slots::MAX };
            (zone.confirmed, zone.checked) = (zone.confirmed & pending, zone.checked & pending);
            (zone.segments, zone.seals) =
                (zone.segments & !state.deleted, zone.seals & !state.deleted);
            for (seals, successor) in zone.counted_seals.iter_mut().zip(state.successors) {
                *seals &= match successor {
                    Successor::Sealing { slot, .. } => !get_slots_below(slot),
                    _ => 0,
                };
            }
        }
        for successor in &mut state.successors {
            if let Successor::Sealing { adopted, .. } | Successor::Decided { adopted, .. } =
                successor
            {
                *adopted &= !state.packed;
            }
        }
        if state.recorded_end.is_some() {
            // The other objects are deleted at once, and which writer has won no longer matters.
            let named = state.end_objects[state.named_index];
            (state.end_objects, state.named_index) = ([named, 0, 0, 0], 0);
        }
        state.end_objects.iter_mut().for_each(|segments| *segments &= !state.packed);
        state.zones.sort_unstable();
    }

    fn delete_packed_segments(&self, state: &mut State) {
        let has_no_claim = state.successors[0] == Successor::Standby;
        if has_no_claim || !self.has_rule(Rule::ProbeBeforeDeletion) {
            state.deleted |= get_slots_below(match self.dropped_rule {
                Some(Rule::DeleteOnlyPacked) => state.acknowledged_end,
                Some(Rule::DeleteBelowContiguousPacks) => get_last_end(state.packed),
                _ => get_contiguous_end(state.packed),
            });
        }
    }

    /// Starts to end the epoch from the holder's memory, as in a fallback or a handoff.
    fn propose_own_end(&self, state: &mut State) {
        let end = self.choose_by_rule(
            Rule::RecordEverySentSegment,
            state.sent_end,
            state.acknowledged_end,
        );
        state.create_end_object(self.get_object_index(HOLDER), get_slots_below(end));
        state.own_end = Some(end);
        state.has_holder_stopped = self.has_rule(Rule::StopBeforeOwnEndRecord);
    }

    fn record_own_end(&self, state: &mut State) -> Option<()> {
        let end = state.own_end.take()?;
        state.record_end(end, self.get_object_index(HOLDER));
        if state.recorded_end == Some(end) || !self.has_rule(Rule::AcknowledgeOnlyOwnEndRecord) {
            state.acknowledged_end = state.acknowledged_end.max(end);
        }
        Some(())
    }

    /// Deletes the objects that no record names. Once there is a record, [`Self::normalize_state`] does that.
    fn delete_end_objects(&self, state: &mut State) {
        let rule = match state.recorded_end {
            Some(_) => Rule::KeepNamedObject,
            None => Rule::DeleteObjectsAfterRecord,
        };
        if !self.has_rule(rule) {
            state.end_objects = <_>::default();
        }
    }

    /// Returns whether a successor that reaches only `zones` may adopt the segment at `slot`.
    fn can_adopt(&self, state: &State, zones: &[Zone], slot: u8) -> bool {
        let has_copy =
            |zone: &Zone| slot < state.sent_end && has_slot(zone.segments | state.deleted, slot);
        let search = create_search(zones, slot, SlotContent::Segment, has_copy);
        let has_two_copies = search.list_buckets(slot.into(), SlotContent::Segment).count() >= 2;
        self.choose_by_rule(
            Rule::AdoptOneCopy,
            search.get_next_slot() > slot.into(),
            has_two_copies,
        )
    }

    fn advance_successor(&self, state: &mut State, index: usize) -> Option<Successor> {
        Some(match state.successors[index] {
            Successor::Standby if state.successors[..index].contains(&Successor::Standby) => {
                return None;
            }
            Successor::Standby => Successor::Claimed,
            Successor::Claimed => {
                let slot = match self.dropped_rule {
                    Some(Rule::ListPacksAfterClaim) => 0,
                    Some(Rule::StartAtFirstUnpackedSlot) => get_last_end(state.packed),
                    _ => get_contiguous_end(state.packed),
                };
                Successor::Sealing { slot, adopted: 0 }
            }
            Successor::Sealing { slot, adopted } => {
                let has_seal = |zone: &Zone| has_slot(zone.counted_seals[index], slot);
                let search =
                    create_search(&state.zones, slot, SlotContent::ConfirmedSeal, has_seal);
                let has_end = self.choose_by_rule(
                    Rule::EndAtTwoSeals,
                    search.has_end(),
                    state.zones.iter().any(has_seal),
                );
                has_end.then_some(Successor::Decided { end: slot, adopted })?
            }
            Successor::Decided { end, adopted } => {
                (adopted == 0 || !self.has_rule(Rule::CreateObjectBeforeRecord)).then_some(())?;
                state.record_end(end, self.get_object_index(index));
                let end = self.choose_by_rule(Rule::UseExistingEndRecord, state.recorded_end?, end);
                Successor::Serving { end }
            }
            Successor::Serving { .. } => return None,
        })
    }

    fn create_seal(&self, zone: &mut Zone, successor: usize, slot: u8) -> Option<()> {
        (!has_slot(zone.segments, slot)).then_some(())?;
        if self.read_only_successor != Some(successor) {
            zone.has_fence = self.fault == Fault::SealsLost;
            zone.seals |= Slots::from(self.has_rule(Rule::CreateSeals)) << slot;
        }
        let is_counted = !zone.has_lost_identity || !self.has_rule(Rule::ConfirmIdentityAfterSeal);
        zone.counted_seals[successor] |= Slots::from(is_counted) << slot;
        Some(())
    }

    fn inject_fault(&self, state: &mut State, zone_index: usize, lost: Slots) -> Option<()> {
        let has_seal = state.select_slots(1, |zone| zone.seals) != 0;
        let zone = &mut state.zones[zone_index];
        match self.fault {
            Fault::Emptied => (zone.segments, zone.seals, zone.has_lost_identity) = (0, 0, true),
            Fault::SealsLost if has_seal => state.zones.iter_mut().for_each(|zone| zone.seals = 0),
            Fault::SegmentsLost
                if state.successors[0] == Successor::Standby && zone.segments & lost != 0 =>
            {
                zone.segments &= !lost;
                state.promised_end = 0;
            }
            _ => return None,
        }
        // The other promises do not depend on it, and it would multiply their states.
        let is_needed =
            !self.has_full_promises() || !self.has_rule(Rule::ConfirmIdentityAfterUpload);
        state.fault_sent_end = Some(if is_needed { state.sent_end } else { 0 });
        Some(())
    }
}

impl Model for Quorum {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([DeletePacked, RecordOwnEnd, DeleteEndObjects, DeleteEndedEpoch]);
        actions.extend(
            (!state.has_holder_stopped && state.own_end.is_none()).then_some(ProposeOwnEnd),
        );
        actions.extend(
            (state.sent_end < self.segment_count && !state.has_holder_stopped).then_some(Send),
        );
        let packable_end =
            self.choose_by_rule(Rule::PackOnlyCommitted, state.acknowledged_end, state.sent_end);
        actions.extend((0..packable_end).map(|slot| Pack { slot }));
        for zone in 0..state.zones.len() {
            actions.extend((0..state.sent_end).map(|slot| Store { zone, slot }));
            let max_lost =
                if self.fault == Fault::SegmentsLost { get_slots_below(state.sent_end) } else { 0 };
            let faults = (0..=max_lost).map(|lost| InjectFault { zone, lost });
            actions.extend(faults.filter(|_| state.fault_sent_end.is_none()));
        }
        for successor in 0..self.successor_count {
            actions.extend([Advance { successor }, CreateEndObject { successor }]);
            let Successor::Sealing { slot, .. } = state.successors[successor] else { continue };
            actions
                .extend(self.can_adopt(state, &state.zones, slot).then_some(Adopt { successor }));
            for slot in slot..(slot + ROUND_SIZE).min(self.segment_count + 1) {
                actions.extend((0..state.zones.len()).map(|zone| Seal { successor, zone, slot }));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        match action {
            Action::Send => state.sent_end += 1,
            Action::Store { zone, slot } => {
                let zone =
                    Some(&mut state.zones[zone]).filter(|zone| !has_slot(zone.seals, slot))?;
                zone.segments |= 1 << slot;
                zone.stored |= 1 << slot;
                zone.confirmed |= Slots::from(!zone.has_lost_identity) << slot;
            }
            Action::Pack { slot } => state.packed |= 1 << slot,
            Action::DeletePacked => self.delete_packed_segments(&mut state),
            Action::ProposeOwnEnd => self.propose_own_end(&mut state),
            Action::RecordOwnEnd => self.record_own_end(&mut state)?,
            Action::CreateEndObject { successor } => {
                let Successor::Decided { adopted, .. } = &mut state.successors[successor] else {
                    return None;
                };
                let segments = self.choose_by_rule(Rule::RecordAdoptedSegments, *adopted, 0);
                *adopted = 0;
                state.create_end_object(self.get_object_index(successor), segments);
            }
            Action::DeleteEndObjects => self.delete_end_objects(&mut state),
            Action::Advance { successor } => {
                state.successors[successor] = self.advance_successor(&mut state, successor)?
            }
            Action::Adopt { successor } => {
                let Successor::Sealing { slot, adopted } = &mut state.successors[successor] else {
                    return None;
                };
                (*slot, *adopted) = (*slot + 1, *adopted | 1 << *slot);
            }
            Action::Seal { successor, zone, slot } => {
                if self.read_only_successor == Some(successor) {
                    state.has_lease_ended = self.has_rule(Rule::WaitForLeaseIfReadOnly);
                    state.has_marker = self.has_rule(Rule::MarkEpochIfReadOnly);
                }
                self.create_seal(&mut state.zones[zone], successor, slot)?
            }
            Action::DeleteEndedEpoch => {
                let kept = Slots::from(self.has_rule(Rule::KeepEndingSlot)) << state.recorded_end?;
                state.deleted |= get_slots_below(self.segment_count + 1) & !kept;
                // A segment in the ending slot is not in the log, and its values must leave the bucket too.
                state.zones.iter_mut().for_each(|zone| zone.segments &= !kept);
            }
            Action::InjectFault { zone, lost } => self.inject_fault(&mut state, zone, lost)?,
        }
        (state != *previous).then(|| self.normalize_state(&mut state))?;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |_, state: &State| {
                state.successors.iter().all(|successor| match successor {
                    Successor::Serving { end } => state.recorded_end == Some(*end),
                    _ => true,
                })
            }),
            Property::always(COMPLETE, |model: &Self, state: &State| {
                let packed_end =
                    if model.has_full_promises() { get_last_end(state.packed) } else { 0 };
                let visible_end = state.promised_end.max(state.read_end).max(packed_end);
                state.recorded_end.is_none_or(|end| end >= visible_end)
            }),
            Property::always(STORED, |_, state: &State| {
                get_contiguous_end(state.get_stored_segments()) >= state.recorded_end.unwrap_or(0)
            }),
            Property::always(DURABLE, |_, state: &State| {
                state.list_intact_pairs().all(|[first, second]| {
                    let slots = state.get_stored_segments() | first.segments | second.segments;
                    get_contiguous_end(slots) >= state.promised_end.max(state.read_end)
                })
            }),
            Property::always(DECIDABLE, |model: &Self, state: &State| {
                state.successors.iter().enumerate().all(|(index, successor)| {
                    let Successor::Sealing { slot, .. } = *successor else { return true };
                    state.list_intact_pairs().all(|mut pair| {
                        model.can_adopt(state, &pair, slot)
                            || pair
                                .iter_mut()
                                .all(|zone| model.create_seal(zone, index, slot).is_some())
                    })
                })
            }),
            Property::sometimes(
                "a successor adopts what was not acknowledged",
                |_, state: &State| state.recorded_end > Some(state.acknowledged_end),
            ),
            Property::sometimes(
                "every segment commits, and the fault occurs",
                |model: &Self, state: &State| {
                    state.acknowledged_end == model.segment_count
                        && state.recorded_end.is_none()
                        && state.fault_sent_end.is_some() == (model.fault != Fault::None)
                },
            ),
        ]
    }
}
