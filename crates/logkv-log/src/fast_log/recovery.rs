//! Ending a fast epoch: the seals in its zonal buckets, and the end record with the segments that no pack holds.
//!
//! Concurrent successors may choose different ends. Each has every acknowledged write, and the first end record wins.

mod end_search;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{select_ok, try_join_all};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use logkv_protocol::limits::MAX_CLOCK_DRIFT_PERCENT;
use logkv_storage::{BucketClient, BucketError, CreateOutcome, allow_absence};

pub use self::end_search::{EndSearch, SlotContent};
use super::{EndRecord, FastEpoch, PackRange, encode_pack};
use crate::format::{Epoch, EpochClaim, Position, SEAL, Segment, is_log_object};
use crate::reader::{LogReader, SEGMENT_SIZE_HINT_BYTES};
use crate::zonal::ZonalClient;

/// A pack ends with the segment that reaches this size.
pub const PACK_SIZE_BYTES: usize = 8 << 20;
/// The slots, from the first undecided one on, that are sealed at once.
const SEAL_WINDOW_SLOTS: u64 = 32;
const CONCURRENT_SEGMENT_READS: usize = 32;
/// A search that gets no response for this long starts again.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// After this time, an adopted segment is also read from the next bucket.
const NEXT_BUCKET_DELAY: Duration = Duration::from_millis(150);

/// Returns the end of the fast epoch of `known_end`, which the log is known to reach, once it has an end record.
/// The caller has claimed a later epoch. It waits, with the problem `fast_log`, while two zonal buckets fail.
pub async fn end_fast_epoch(
    reader: &LogReader,
    fast_epoch: &FastEpoch,
    known_end: Position,
) -> Result<Position, BucketError> {
    let (bucket, epoch) = (reader.get_bucket(), known_end.epoch);
    let problem = bucket.get_environment().create_problem("fast_log");
    loop {
        let (record, packed) =
            futures::try_join!(EndRecord::read(bucket, epoch), reader.find_packed_ends(epoch))?;
        if let Some(record) = record {
            return Ok(record.end);
        }
        let successor = Successor::new(reader, fast_epoch, epoch);
        let segments = match successor.adopt_segments(packed.contiguous.slot).await {
            Ok(segments) => segments,
            Err(error @ BucketError::NewerFormat { .. }) => return Err(error),
            Err(error) => {
                problem.set_message(format_args!(
                    "the log has no sequencer until two zonal buckets of epoch {epoch} answer: {error}"
                ));
                bucket.get_environment().sleep(RETRY_DELAY).await;
                continue;
            }
        };
        let end = epoch.get_position(packed.contiguous.slot + segments.len() as u64);
        if end >= known_end.max(packed.highest) {
            return record_end(bucket, end, &segments).await;
        }
        // After another successor's end record, the sealed slot may have been deleted.
        let cause = "it was committed, but no pack and no zonal bucket has it";
        let error = BucketError::corrupt(&end.get_object_name(), cause);
        return EndRecord::read(bucket, epoch).await?.map(|record| record.end).ok_or(error);
    }
}

/// Ends the fast `epoch` at its contiguous packs, without a zonal request, unless it has an end record. That
/// loses the acknowledged writes that were not packed, and requires that no process of the store runs.
pub async fn abandon_fast_epoch(reader: &LogReader, epoch: Epoch) -> Result<Position, BucketError> {
    let (bucket, packed) = (reader.get_bucket(), reader.find_packed_ends(epoch).await?);
    let end = record_end(bucket, packed.contiguous, &[]).await?;
    let (prefix, start_after) =
        (PackRange::get_epoch_prefix(epoch), PackRange::get_listing_start(end));
    bucket.delete(&bucket.list_names(&prefix, &start_after, is_log_object).await?).await?;
    Ok(end)
}

/// Returns the number of `segments` in the pack that starts with the first.
pub fn count_pack_segments(sizes_bytes: impl IntoIterator<Item = usize>) -> usize {
    let mut sum_bytes = 0;
    let has_space = |size_bytes: &usize| {
        sum_bytes += size_bytes;
        sum_bytes - size_bytes < PACK_SIZE_BYTES
    };
    sizes_bytes.into_iter().take_while(has_space).count()
}

/// Proposes `end`, and returns the end that has won. `segments` are all those between the contiguous packs and `end`.
pub async fn record_end(
    bucket: &BucketClient,
    end: Position,
    mut segments: &[Segment],
) -> Result<Position, BucketError> {
    // One connection would take long for all of them, so full packs take those that are known to be committed.
    let committed_end = segments.last().map_or(end, |last| last.header.committed_end);
    let mut packs = Vec::new();
    while let count = count_pack_segments(segments.iter().map(|segment| segment.bytes.len()))
        && segments.get(count).is_some_and(|next| next.header.position <= committed_end)
    {
        packs.extend(segments.split_off(..count));
    }
    let create_pack = |segments: &[Segment]| {
        let (bucket, segments) = (bucket.clone(), segments.to_vec());
        bucket.get_environment().clone().spawn_task(async move {
            let (name, bytes) = encode_pack(&segments);
            match bucket.create(&name, bytes).await? {
                CreateOutcome::Created => Ok(()),
                CreateOutcome::Occupied(_) => {
                    Err(BucketError::corrupt(&name, "it has other segments"))
                }
            }
        })
    };
    let packs = try_join_all(packs.into_iter().map(create_pack)).map(|outcome| outcome.map(drop));
    Ok(EndRecord::create(bucket, end, segments, packs).await?.end)
}

/// How a successor uses a zonal bucket.
#[derive(Clone, Copy)]
enum Access {
    /// It has created the fence, and seals the slots.
    Fenced,
    /// The bucket names another location of the standard bucket, so the store may be a copy, whose source must not
    /// be fenced. But it may be the source under another name, whose acknowledged writes must not be lost. Its
    /// holder's lease has ended, without which that commits nothing, so an absent slot counts as sealed. A late PUT
    /// may still fill it, so the epoch's marker keeps readers from accepting further segments.
    ReadOnly,
    /// It has been emptied. It may still have a segment, and its seals would not count.
    Unconfirmed,
}

/// One attempt to end an epoch.
struct Successor<'a> {
    reader: &'a LogReader,
    fast_epoch: &'a FastEpoch,
    epoch: Epoch,
    zones: [Result<ZonalClient, BucketError>; 3],
}

impl<'a> Successor<'a> {
    fn new(reader: &'a LogReader, fast_epoch: &'a FastEpoch, epoch: Epoch) -> Self {
        let zones = fast_epoch.buckets.each_ref().map(|zone| zone.open(reader.get_bucket()));
        Self { reader, fast_epoch, epoch, zones }
    }

    fn get_zone(&self, index: usize) -> Result<&ZonalClient, BucketError> {
        self.zones[index].as_ref().map_err(Clone::clone)
    }

    fn get_slot_name(&self, slot: u64) -> String {
        self.fast_epoch.get_slot_name(self.epoch.get_position(slot))
    }

    /// Returns the segments from `first_slot` up to the epoch's end.
    async fn adopt_segments(&self, first_slot: u64) -> Result<Vec<Segment>, BucketError> {
        let search = self.search_end(first_slot).await?;
        let slots = first_slot..search.get_next_slot();
        let reads = Vec::from_iter(slots.map(|slot| self.read_segment(&search, slot)));
        stream::iter(reads).buffered(CONCURRENT_SEGMENT_READS).try_collect().await
    }

    async fn search_end(&self, first_slot: u64) -> Result<EndSearch, BucketError> {
        let environment = self.reader.get_bucket().get_environment();
        let accesses = [0, 1, 2].map(|index| self.prepare_zone(index).boxed().shared());
        let (mut search, mut sent_end) = (EndSearch::new(first_slot), first_slot);
        let mut seals = FuturesUnordered::new();
        let mut cause = BucketError::Transient(format!("no response within {STALL_TIMEOUT:?}"));
        while !search.has_end() {
            let slots: Range<u64> = sent_end..search.get_next_slot() + SEAL_WINDOW_SLOTS;
            sent_end = slots.end;
            for (slot, index) in slots.flat_map(|slot| [0, 1, 2].map(|index| (slot, index))) {
                let access = accesses[index].clone();
                let content = async move { self.seal_slot(index, access.await?, slot).await };
                seals.push(content.map(move |content| (slot, index, content)));
            }
            match environment.timeout(STALL_TIMEOUT, seals.next()).await {
                Ok(Some((slot, index, Ok(content)))) => search.record_content(slot, index, content),
                Ok(Some((.., Err(error)))) => cause = error,
                Ok(None) | Err(_) => return Err(cause),
            }
        }
        Ok(search)
    }

    async fn prepare_zone(&self, index: usize) -> Result<Access, BucketError> {
        let (bucket, zone) = (self.reader.get_bucket(), self.get_zone(index)?);
        match zone.confirm().await {
            Ok(false) => Ok(Access::Unconfirmed),
            Err(BucketError::Refused(_)) if zone.has_identity().await? => {
                let lease = EpochClaim::read(bucket, self.epoch).await?.max_lease;
                let wait = lease + lease * MAX_CLOCK_DRIFT_PERCENT as u32 / 100;
                bucket.create(&EndRecord::get_marker_name(self.epoch), Bytes::new()).await?;
                bucket.get_environment().sleep(wait).await;
                Ok(Access::ReadOnly)
            }
            Err(error) => Err(error),
            Ok(true) => {
                zone.client
                    .create(&self.fast_epoch.get_fence_name(self.epoch), Bytes::new())
                    .await?;
                Ok(Access::Fenced)
            }
        }
    }

    async fn seal_slot(
        &self,
        index: usize,
        access: Access,
        slot: u64,
    ) -> Result<SlotContent, BucketError> {
        let (zone, name) = (self.get_zone(index)?, self.get_slot_name(slot));
        let is_fenced = matches!(access, Access::Fenced);
        if !is_fenced || !zone.client.try_create(&name, Bytes::from_static(SEAL)).await? {
            // A segment is read from only one bucket, and only if it is adopted.
            match allow_absence(zone.client.get_range(&name, 0..SEAL.len() as u64 + 1).await)? {
                Some(bytes) if bytes != SEAL => return Ok(SlotContent::Segment),
                None if is_fenced => return Err(BucketError::Conflict(name)),
                _ => {}
            }
        }
        match zone.has_identity().await? {
            true => Ok(SlotContent::ConfirmedSeal),
            false => Err(BucketError::Refused(format!("{} has been emptied", zone.bucket.url))),
        }
    }

    /// Reads the adopted segment at `slot`, first from a bucket that is known to have it.
    async fn read_segment(&self, search: &EndSearch, slot: u64) -> Result<Segment, BucketError> {
        let indexes = Vec::from_iter(search.list_buckets(slot, SlotContent::Segment));
        let first_index = indexes[slot as usize % indexes.len()];
        let read_copy = |rank: usize| async move {
            self.reader.get_bucket().get_environment().sleep(NEXT_BUCKET_DELAY * rank as u32).await;
            let zone = self.get_zone((first_index + rank) % self.zones.len())?;
            let bytes = zone.client.get(&self.get_slot_name(slot), SEGMENT_SIZE_HINT_BYTES).await?;
            self.reader.parse_segment(self.epoch.get_position(slot), bytes)
        };
        Ok(select_ok((0..self.zones.len()).map(|rank| read_copy(rank).boxed())).await?.0)
    }
}
