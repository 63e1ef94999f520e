//! The reference's view of fast epochs: each of their segments as the object that a standard epoch would have.

use std::collections::BTreeMap;

use logkv_log::fast_log::{END_PREFIX, EndRecord, FastEpoch, PackRange, decode_pack};
use logkv_log::format::{Epoch, Position, SEAL, SegmentHeader};
use logkv_log::state::ControlRecord;
use logkv_storage::envelope::Stored;

use super::{ObjectStore, StoredObject};

type Archive = BTreeMap<String, StoredObject>;

/// Adds the segments of packs and of winning end records. An epoch without an end record continues with those that
/// two of `zonal_stores` have ever held.
pub(super) fn add_fast_segments(mut archive: Archive, zonal_stores: &[ObjectStore]) -> Archive {
    for (epoch, fast_epoch) in list_fast_epochs(&archive) {
        let record_name = EndRecord::get_object_name(epoch);
        let record = archive.get(&record_name).map(|object| {
            EndRecord::decode(&record_name, &object.bytes).expect("an end record must be intact")
        });
        let mut segments = unpack_segments(&archive, epoch, record);
        for position in (1..record.map_or(u64::MAX, |record| record.end.slot))
            .map(|slot| epoch.get_position(slot))
        {
            let name = fast_epoch.get_slot_name(position);
            let copies = zonal_stores
                .iter()
                .filter_map(|store| store.state.lock().archive.get(&name).cloned());
            let mut copies = Vec::from_iter(copies.filter(|object| object.bytes != SEAL));
            copies.sort_by_key(|object| object.creation_time);
            let quorum = copies.get(1).filter(|_| record.is_none()).map(|second| StoredObject {
                standard_time: None,
                was_deleted: false,
                deletion_time: None,
                ..second.clone()
            });
            let Some(mut object) = segments.remove(&position).or(quorum) else {
                assert!(
                    record.is_none(),
                    "{record_name} covers {position:?}, which no object has held"
                );
                break;
            };
            // Its records could take effect from its first copy on.
            object.creation_time =
                copies.iter().fold(object.creation_time, |time, copy| time.min(copy.creation_time));
            object.quorum_time = copies.get(1).map(|second| second.creation_time);
            archive.entry(position.get_object_name()).or_insert(object);
        }
    }
    archive
}

fn list_fast_epochs(archive: &Archive) -> Vec<(Epoch, FastEpoch)> {
    let first_segments = archive.iter().filter(|(name, _)| {
        name.ends_with("/000000000000") && Position::parse_object_name(name).is_some()
    });
    let headers =
        first_segments.flat_map(|(name, object)| SegmentHeader::parse(name, &object.bytes));
    let find_mode = |header: SegmentHeader| {
        header.control_records.into_iter().find_map(|record| match record {
            ControlRecord::StartFastLog(fast_epoch) => Some((header.position.epoch, fast_epoch)),
            _ => None,
        })
    };
    headers.filter_map(find_mode).collect()
}

/// Returns the segments of `epoch` that the standard bucket has held. One is deleted once all of its objects are.
fn unpack_segments(
    archive: &Archive,
    epoch: Epoch,
    record: Option<EndRecord>,
) -> BTreeMap<Position, StoredObject> {
    let prefix = PackRange::get_epoch_prefix(epoch);
    let packs = archive.range(prefix.clone()..).take_while(|(name, _)| name.starts_with(&prefix));
    let end_name = record.and_then(|record| record.get_segments_name());
    let mut objects =
        Vec::from_iter(packs.chain(end_name.and_then(|name| archive.get_key_value(&name))));
    objects.sort_by_key(|(_, object)| object.creation_time);
    let mut segments = BTreeMap::<Position, StoredObject>::new();
    for (name, object) in objects {
        let standard_time = match name.starts_with(END_PREFIX) {
            true => archive[&EndRecord::get_object_name(epoch)].standard_time,
            false => object.standard_time,
        };
        for (position, bytes) in decode_pack(name, &object.bytes).expect("a pack must be intact") {
            let segment = segments.entry(position).or_insert_with(|| StoredObject {
                bytes: bytes.clone(),
                standard_time,
                ..object.clone()
            });
            assert_eq!(
                segment.bytes, bytes,
                "{name} must agree with the other packs at {position:?}"
            );
            segment.standard_time = segment.standard_time.min(standard_time);
            segment.was_deleted &= object.was_deleted;
            segment.deletion_time = segment
                .deletion_time
                .zip(object.deletion_time)
                .map(|(left, right)| left.max(right));
        }
    }
    segments
}
