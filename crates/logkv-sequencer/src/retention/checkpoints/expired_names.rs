//! The names of the expired segments, in order, without a listing of any that a predecessor has deleted.
//!
//! The names within an epoch are computed. Only the end of an epoch has seals and late uploads, which need
//! a listing (journal/delete-markers.md).

use std::ops::Range;

use logkv_log::format::{Epoch, LOG_PREFIX, Position, SEAL};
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
        Self { parts: vec![Part::Listing(String::new(), end)], epoch_ends: Vec::new() }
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
                Err(BucketError::NotFound(_) | BucketError::Corrupt { .. }) => start,
                Err(error) => return Err(error),
            };
            let start_after = match previous_end.get_previous() {
                Some(position) => position.get_object_name(),
                None => previous_end.epoch.get_log_prefix(),
            };
            parts.extend([Part::Slots(end.epoch, 0..end.slot), Part::Listing(start_after, first)]);
            end = previous_end;
        }
        let start_slot = if end.epoch == start.epoch { start.slot } else { 0 };
        let slots = skip_deleted_slots(bucket, end.epoch, start_slot..end.slot).await?;
        parts.push(Part::Slots(end.epoch, slots));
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
        };
        self.parts.pop_if(|_| is_complete);
        Ok(Some(names))
    }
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
