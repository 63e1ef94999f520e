//! Compares the control state after `logkv promote --through` with that of the source at the same txid.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use logkv_log::admin_event::{describes_change, find_event};
use logkv_log::format::{Position, Segment, SegmentHeader};
use logkv_log::record::iterate_transactions;
use logkv_log::state::{ControlRecord, ControlState, SettingsChange};
use logkv_protocol::{HashRange, Txid, v1};

use crate::world::StoredObject;

type Archive = BTreeMap<String, StoredObject>;

fn read_segment(archive: &Archive, position: Position) -> Result<Segment> {
    let name = position.get_object_name();
    let bytes = archive.get(&name).with_context(|| format!("{name} is missing"))?.bytes.clone();
    Ok(Segment::verify_bytes(SegmentHeader::parse(&name, &bytes)?.into(), bytes)?)
}

fn list_events(segment: &Segment) -> Vec<v1::AdminEvent> {
    let body = segment.get_slice(HashRange::ALL);
    iterate_transactions(&body).flatten().filter_map(find_event).collect()
}

/// Applies the records of `header` to a state without shards, which refuses those of the index. It omits the floors,
/// which every sequencer derives, the drains, which it may end by itself, and the revocation of the discarded tokens.
fn apply_records(header: &SegmentHeader) -> ControlState {
    let mut control = ControlState::default();
    for record in &header.control_records {
        use ControlRecord::{AdvanceFloor, ArchiveUsage, ChangeSettings, RecordExcessSize};
        if !matches!(
            record,
            AdvanceFloor(_)
                | ArchiveUsage(_)
                | RecordExcessSize(..)
                | ChangeSettings(SettingsChange::AdvanceClassFloors(_))
        ) {
            drop(control.apply_record(record, header.commit_time, Txid::MAX));
        }
    }
    let settings = Arc::make_mut(&mut control.settings);
    settings.drained_nodes.clear();
    let revocations = std::mem::take(&mut settings.revoked_tokens).into_iter();
    settings.revoked_tokens = revocations.filter(|(id, _)| !id.starts_with("discarded/")).collect();
    control
}

/// Checks the promotion's segment at `position` in `copy` against the segment of `source` that it replaces.
pub(crate) fn check_truncation(source: &Archive, copy: &Archive, position: Position) -> Result<()> {
    let kept = read_segment(copy, position)?;
    let (previous, last_txid) = (kept.header.previous, kept.header.get_link().last_txid);
    if last_txid == previous.last_txid {
        return Ok(());
    }
    let positions = source.keys().filter_map(|name| Position::parse_object_name(name));
    let original = (positions.filter(|position| *position >= previous.end))
        .filter_map(|position| read_segment(source, position).ok())
        .find(|segment| segment.header.commit_time == kept.header.commit_time)
        .context("the source lacks the truncated segment")?;
    let count_records = |segment: &Segment, event| {
        let is_match = |record: &&ControlRecord| matches!(record, ControlRecord::ChangeSettings(change) if describes_change(event, change));
        segment.header.control_records.iter().filter(is_match).count()
    };
    let events = list_events(&original);
    for event in events.iter().filter(|event| count_records(&original, *event) == 1) {
        let expected = usize::from(event.txid <= last_txid.0);
        ensure!(count_records(&kept, event) == expected, "{event:?} differs at txid {last_txid}");
    }
    if events.iter().all(|event| event.txid <= last_txid.0) {
        let (actual, expected) = (apply_records(&kept.header), apply_records(&original.header));
        ensure!(actual == expected, "the promoted state has {actual:?}; expected {expected:?}");
    }
    Ok(())
}
