//! The sizes, faults and mutations with which the model of one epoch runs.

use super::{AGREEMENT, COMPLETE, DECIDABLE, DURABLE, Fault, Quorum, Rule, STORED};
use crate::model::{check_model, find_violation};

const FAULTS: [Fault; 4] = [Fault::None, Fault::Emptied, Fault::SealsLost, Fault::SegmentsLost];

fn check_faults(segment_count: u8, successor_count: usize, faults: &[Fault]) {
    check_successors(segment_count, successor_count, None, faults);
}

fn check_successors(
    segment_count: u8,
    successor_count: usize,
    read_only_successor: Option<usize>,
    faults: &[Fault],
) {
    for &fault in faults {
        let model = Quorum {
            segment_count,
            successor_count,
            read_only_successor,
            fault,
            dropped_rule: None,
        };
        print!("{model:?}: ");
        check_model(model);
    }
}

#[test]
fn two_segments_and_one_successor_keep_the_invariants() {
    check_faults(2, 1, &FAULTS);
}

#[test]
fn one_segment_and_two_successors_keep_the_invariants() {
    check_faults(1, 2, &[Fault::None, Fault::Emptied]);
}

#[test]
fn read_only_successor_keeps_the_invariants() {
    check_successors(2, 1, Some(0), &[Fault::None, Fault::Emptied]);
    (0..2).for_each(|index| check_successors(1, 2, Some(index), &[Fault::None]));
}

#[test]
#[ignore = "takes 14 minutes and 4 GB; journal/fast-log.md has its state counts"]
fn larger_epochs_keep_the_invariants() {
    check_faults(1, 2, &[Fault::SealsLost, Fault::SegmentsLost]);
    check_faults(3, 1, &FAULTS);
}

#[test]
#[ignore = "takes 14 minutes and 4 GB; journal/fast-log.md has its state counts"]
fn more_successors_keep_the_invariants() {
    for fault in [Fault::None, Fault::SegmentsLost, Fault::Emptied] {
        check_faults(2, 2, &[fault]);
        check_faults(1, 3, &[fault]);
    }
}

#[test]
#[ignore = "takes 14 minutes and 4 GB; journal/fast-log.md has its state counts"]
fn larger_epochs_with_a_read_only_successor_keep_the_invariants() {
    (0..2).for_each(|index| check_successors(1, 2, Some(index), &[Fault::Emptied]));
    (0..2).for_each(|index| check_successors(2, 2, Some(index), &[Fault::None]));
    check_successors(3, 1, Some(0), &[Fault::None, Fault::Emptied]);
}

#[test]
#[ignore = "takes 14 minutes and 4 GB; journal/fast-log.md has its state counts"]
fn four_segments_keep_the_invariants() {
    check_faults(4, 1, &[Fault::None]);
}

#[test]
fn dropping_any_rule_is_caught() {
    use Rule::*;
    for (rule, fault, property) in [
        (CommitOnTwoVotes, Fault::None, COMPLETE),
        (CommitInOrder, Fault::None, COMPLETE),
        (ConfirmIdentity, Fault::Emptied, COMPLETE),
        (ConfirmIdentityAfterUpload, Fault::Emptied, COMPLETE),
        (CheckFence, Fault::SealsLost, COMPLETE),
        (CheckEarlierSegments, Fault::SegmentsLost, COMPLETE),
        (VoteInOrder, Fault::SegmentsLost, COMPLETE),
        (VoteInOrder, Fault::SealsLost, COMPLETE),
        (CheckUntilReleased, Fault::SegmentsLost, COMPLETE),
        (CheckUntilUnanimous, Fault::SegmentsLost, COMPLETE),
        (ReadTwoCopies, Fault::None, COMPLETE),
        (ReadInOrder, Fault::None, COMPLETE),
        (ConfirmIdentityAfterRead, Fault::Emptied, COMPLETE),
        (ListPacksAfterClaim, Fault::None, COMPLETE),
        (StartAtFirstUnpackedSlot, Fault::None, STORED),
        (CreateSeals, Fault::None, COMPLETE),
        (ConfirmIdentityAfterSeal, Fault::Emptied, COMPLETE),
        (EndAtTwoSeals, Fault::None, COMPLETE),
        (AdoptOneCopy, Fault::None, DECIDABLE),
        (UseExistingEndRecord, Fault::None, AGREEMENT),
        (RecordAdoptedSegments, Fault::None, STORED),
        (CreateObjectBeforeRecord, Fault::None, STORED),
        (NameObjectsUniquely, Fault::None, STORED),
        (DeleteObjectsAfterRecord, Fault::None, STORED),
        (KeepNamedObject, Fault::None, STORED),
        (WaitForLeaseIfReadOnly, Fault::None, COMPLETE),
        (MarkEpochIfReadOnly, Fault::None, COMPLETE),
        (StopBeforeOwnEndRecord, Fault::None, COMPLETE),
        (RecordEverySentSegment, Fault::None, COMPLETE),
        (AcknowledgeOnlyOwnEndRecord, Fault::None, COMPLETE),
        (PackOnlyCommitted, Fault::None, COMPLETE),
        (DeleteOnlyPacked, Fault::None, DURABLE),
        (DeleteBelowContiguousPacks, Fault::None, DURABLE),
        (ProbeBeforeDeletion, Fault::None, COMPLETE),
        (KeepEndingSlot, Fault::None, COMPLETE),
    ] {
        print!("without {rule:?}: ");
        let read_only_successor =
            matches!(rule, WaitForLeaseIfReadOnly | MarkEpochIfReadOnly).then_some(0);
        let dropped_rule = Some(rule);
        let model = Quorum {
            segment_count: 2,
            successor_count: 1,
            read_only_successor,
            fault,
            dropped_rule,
        };
        find_violation(model, property);
    }
}
