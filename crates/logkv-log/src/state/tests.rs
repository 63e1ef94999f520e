//! Stored data that breaks an invariant is an error, although its checksum is right.

use super::*;
use crate::format::{Epoch, Segment};

fn create_header(state: &LogState, record: ControlRecord) -> Arc<SegmentHeader> {
    let head = state.committed.head;
    let (position, time) = (Epoch(1).get_position(head.end.slot), Timestamp(head.end.slot + 1));
    let mut header = SegmentHeader::new(0, position, head, time);
    header.control_records.push(record);
    Segment::build(header, &[]).header
}

fn create_state() -> LogState {
    let (mut state, retention) = (LogState::default(), Duration::from_secs(60));
    let header = create_header(&state, ControlRecord::CreateStore { shard_count: 3, retention });
    state.apply_segment(&header).unwrap();
    state
}

#[test]
fn checkpoint_with_inconsistent_shards_is_corrupt() {
    let decode = |damage: fn(&mut Vec<ShardState>)| {
        let mut checkpoint = create_state().create_checkpoint();
        damage(&mut checkpoint.control.shards);
        Checkpoint::decode(
            &checkpoint.head.end.get_descending_name("checkpoints/state/"),
            &checkpoint.encode(),
        )
        .map(drop)
    };
    assert_eq!(decode(|_| {}), Ok(()));
    let outcomes = [
        decode(|shards| shards[1].snapshots.clear()),
        decode(|shards| shards.truncate(2)),
        decode(|shards| shards.swap(0, 1)),
    ];
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Err(BucketError::Corrupt { .. }))));
}

#[test]
fn floor_beyond_the_head_is_corrupt() {
    let (mut state, position) = (create_state(), Epoch(1).get_position(0));
    let floor = TimeEntry { position, last_txid: Txid(7), ..TimeEntry::default() };
    let outcome = state.apply_segment(&create_header(&state, ControlRecord::AdvanceFloor(floor)));
    assert!(matches!(outcome, Err(BucketError::Corrupt { .. })));
}

#[test]
#[should_panic(expected = "a segment must continue the committed log")]
fn repeated_segment_is_an_error_when_read_and_a_panic_when_committed() {
    let mut state = create_state();
    let header = create_header(&state, ControlRecord::ArchiveTimes(Timestamp(0)));
    state.apply_segment(&header).unwrap();
    state.apply_segment(&header).unwrap_err();
    drop(state.commit_segment(&header));
}
