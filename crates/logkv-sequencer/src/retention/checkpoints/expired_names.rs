//! The names of the expired segments, in order, without a listing of any that a predecessor has deleted.
//!
//! The names within an epoch are computed. Only the end of an epoch has seals and late uploads, which need
//! a listing (journal/delete-markers.md). So do the packs of a fast epoch, each of which expires with its last segment.

use std::ops::Range;

use logkv_log::fast_log::{END_PREFIX, EndRecord, PACK_PREFIX, PackRange};
use logkv_log::format::{Epoch, LOG_PREFIX, Position, SEAL, is_log_object};
use logkv_log::reader::LogReader;
use logkv_storage::{BucketClient, BucketError};

/// Bounds the names in memory.
const MAX_NAME_COUNT: u64 = 100_000;
/// No release deletes a segment while one that is this many slots older remains.
const MAX_REORDERING: u64 = 100_000;

enum Part {
    Slots(Epoch, Range<u64>),
    /// The objects after a name and before a position.
    Listing(String, Position),
    /// The packs after a name that end at or before a position.
    Packs(String, Position),
    /// The objects with the segments of the end records from an epoch on, that end at or before a position.
    EndSegments(Epoch, Position),
}

impl Part {
    /// Describes the packs and the end records' segments between `start` and `end`, with the oldest last.
    fn describe_packs(start: Position, end: Position) -> [Self; 2] {
        [Self::EndSegments(start.epoch, end), Self::Packs(PackRange::get_listing_start(start), end)]
    }
}

pub struct ExpiredNames {
    /// The oldest is the last.
    parts: Vec<Part>,
    /// The ends of epochs that only these segments record.
    pub epoch_ends: Vec<Position>,
}

impl ExpiredNames {
    /// Describes every segment that a listing finds below `end`.
    pub fn list_below(end: Position) -> Self {
        let mut parts = Vec::from(Part::describe_packs(Position::default(), end));
        parts.push(Part::Listing(String::new(), end));
        Self { parts, epoch_ends: Vec::new() }
    }

    /// Describes what may remain from `start` to `end`, exclusive.
    pub async fn find(
        bucket: &BucketClient,
        reader: &LogReader,
        start: Position,
        mut end: Position,
    ) -> Result<Self, BucketError> {
        let (mut parts, mut epoch_ends) = (Vec::new(), Vec::new());
        while end.epoch > start.epoch {
            let first = end.epoch.get_position(0);
            let previous_end = match reader.read_header(first).await {
                Ok(header) => {
                    epoch_ends.extend(Some(header.previous.end).filter(|end| end.slot > 0));
                    header.previous.end
                }
                // An interrupted deletion has completed the earlier epochs.
                Err(BucketError::NotFound(_)) if !has_segment(bucket, start).await? => break,
                // The segment is damaged, so only a listing finds those before it.
                Err(BucketError::NotFound(_) | BucketError::Corrupt { .. }) => {
                    parts.extend(Part::describe_packs(start, first));
                    start
                }
                Err(error) => return Err(error),
            };
            let start_after = match previous_end.get_previous() {
                Some(position) => position.get_object_name(),
                None => previous_end.epoch.get_log_prefix(),
            };
            parts.extend(describe_epoch(reader, end.epoch, 0..end.slot).await?);
            parts.push(Part::Listing(start_after, first));
            end = previous_end;
        }
        let start_slot = if end.epoch == start.epoch { start.slot } else { 0 };
        for mut part in describe_epoch(reader, end.epoch, start_slot..end.slot).await? {
            if let Part::Slots(epoch, slots) = &mut part {
                *slots = skip_deleted_slots(bucket, *epoch, slots.clone()).await?;
            }
            parts.push(part);
        }
        Ok(Self { parts, epoch_ends })
    }

    /// Returns the next names, or `None` after the last. An error changes nothing.
    pub async fn take_names(
        &mut self,
        bucket: &BucketClient,
    ) -> Result<Option<Vec<String>>, BucketError> {
        let (names, is_complete) = match self.parts.last_mut() {
            None => return Ok(None),
            Some(Part::Slots(epoch, slots)) => {
                let positions = slots.map(|slot| epoch.get_position(slot));
                let names = positions.take(MAX_NAME_COUNT as usize).map(Position::get_object_name);
                (names.collect(), Range::is_empty(slots))
            }
            Some(Part::Listing(start_after, end)) => {
                let mut ranks = 0..MAX_NAME_COUNT;
                let listing = bucket.list_while(LOG_PREFIX, start_after, |object| {
                    Position::parse_object_name(&object.name).is_none_or(|position| position < *end)
                        && ranks.next().is_some()
                });
                let objects = listing.await?;
                *start_after = objects.last().map(|object| object.name.clone()).unwrap_or_default();
                // Seals are never deleted: they fence a predecessor however long it is paused.
                let segments = objects.into_iter().filter(|object| {
                    object.size_bytes != SEAL.len() as u64
                        && Position::parse_object_name(&object.name).is_some()
                });
                (segments.map(|object| object.name).collect(), !ranks.is_empty())
            }
            Some(Part::Packs(start_after, end)) => {
                let mut ranks = 0..MAX_NAME_COUNT;
                let listing = bucket.list_while(PACK_PREFIX, start_after, |object| {
                    PackRange::parse_object_name(&object.name)
                        .is_none_or(|pack| pack.get_end() <= *end)
                        && ranks.next().is_some()
                });
                let objects = listing.await?;
                *start_after = objects.last().map(|object| object.name.clone()).unwrap_or_default();
                let names = objects.into_iter().map(|object| object.name);
                (names.filter(|name| is_log_object(name)).collect(), !ranks.is_empty())
            }
            Some(Part::EndSegments(epoch, end)) => {
                (list_end_segments(bucket, *epoch, *end).await?, true)
            }
        };
        self.parts.pop_if(|_| is_complete);
        Ok(Some(names))
    }
}

/// Describes the objects of `slots`, with the oldest last.
async fn describe_epoch(
    reader: &LogReader,
    epoch: Epoch,
    mut slots: Range<u64>,
) -> Result<Vec<Part>, BucketError> {
    let mut parts = Vec::new();
    // The state has no mode of an epoch that has expired, which may then have either kind of object.
    if slots.end > 1 && reader.may_have_packs(epoch).await? {
        let [start, end] = [slots.start, slots.end].map(|slot| epoch.get_position(slot));
        parts.extend(Part::describe_packs(start, end));
        if reader.is_known_to_be_fast(epoch) {
            slots.end = 1;
        }
    }
    parts.push(Part::Slots(epoch, slots));
    Ok(parts)
}

/// It includes the objects of the proposals that have lost. The records stay, since they fence a paused successor.
async fn list_end_segments(
    bucket: &BucketClient,
    first_epoch: Epoch,
    end: Position,
) -> Result<Vec<String>, BucketError> {
    let record = EndRecord::read(bucket, end.epoch).await?;
    let is_last_epoch_expired = record.is_some_and(|record| record.end <= end);
    let start_after = EndRecord::get_object_name(first_epoch);
    let mut names = bucket.list_names(END_PREFIX, &start_after, is_log_object).await?;
    names.retain(|name| {
        matches!(EndRecord::parse_object_name(name), Some((epoch, false))
            if epoch < end.epoch || epoch == end.epoch && is_last_epoch_expired)
    });
    Ok(names)
}

async fn has_segment(bucket: &BucketClient, position: Position) -> Result<bool, BucketError> {
    match bucket.head(&position.get_object_name()).await {
        Err(BucketError::NotFound(_)) => Ok(false),
        outcome => Ok(outcome?.size_bytes != SEAL.len() as u64),
    }
}

/// Removes from `slots` those that a predecessor has certainly deleted, by binary search.
async fn skip_deleted_slots(
    bucket: &BucketClient,
    epoch: Epoch,
    slots: Range<u64>,
) -> Result<Range<u64>, BucketError> {
    let (mut low, mut high) = (slots.start + MAX_REORDERING, slots.end);
    // One segment that is missing for another reason must not hide those before it.
    if low >= high || has_segment(bucket, epoch.get_position(slots.start)).await? {
        return Ok(slots);
    }
    while low < high {
        let middle = low.midpoint(high);
        match has_segment(bucket, epoch.get_position(middle)).await? {
            true => high = middle,
            false => low = middle + 1,
        }
    }
    Ok(low - MAX_REORDERING..slots.end)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use logkv_runtime::testing::TestNetwork;
    use logkv_storage::{Bucket, MemoryBucket};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn successor_repeats_a_bounded_part_of_an_interrupted_deletion() {
        let environment = TestNetwork::new(1).create_host("host").get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        for slot in 1_000_000..1_000_100 {
            let name = Epoch(1).get_position(slot).get_object_name();
            objects.create(&name, "a segment".into()).await.unwrap();
        }
        let bucket = BucketClient::new(environment, objects);
        let slots = skip_deleted_slots(&bucket, Epoch(1), 5..1_000_100).await.unwrap();
        assert_eq!(slots, 1_000_000 - MAX_REORDERING..1_000_100);
    }
}
