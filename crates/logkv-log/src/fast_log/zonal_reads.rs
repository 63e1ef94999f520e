//! Reads the segments that only the zonal buckets have. Nothing here writes to them.

use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use logkv_storage::{BucketClient, BucketError, allow_absence};

use super::{EndRecord, FastEpoch, PackedEnds, find_packed_ends};
use crate::format::{Position, SEAL, Segment};
use crate::reader::LogReader;
use crate::zonal::ZonalBucket;

const QUORUM: usize = 2;
/// How long a read waits for one bucket before it also asks the next.
const HEDGE_DELAY: Duration = Duration::from_millis(15);
/// The slots that the search for the end looks up at once. They double, so that a distant reader outruns the holder.
const MIN_WINDOW_SLOTS: u64 = 32;
const MAX_WINDOW_SLOTS: u64 = 128;
/// A bound is at most 2 to the power of this many slots beyond its start.
const MAX_BOUND_EXPONENT: u32 = 12;
/// Bounds the wait for a silent bucket.
const WINDOW_TIMEOUT: Duration = Duration::from_secs(2);
/// A slot is undecided for a moment while its uploads are in flight, and until its pack if a bucket was emptied.
const RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_END_ATTEMPTS: usize = 12;

/// What a bucket has in one slot.
enum SlotContents {
    Segment(Segment),
    /// No segment, and it still has its identity.
    ConfirmedAbsence,
    Unknown,
}

/// Which location of the standard bucket an identity must name.
#[derive(Clone, Copy)]
enum Location {
    Same,
    Any,
}

/// Follows a lookup in the zonal buckets, which a segment leaves only after one of these objects has it.
async fn read_stored_ends(
    standard: &BucketClient,
    start: Position,
) -> Result<(PackedEnds, Option<EndRecord>), BucketError> {
    futures::try_join!(find_packed_ends(standard, start), EndRecord::read(standard, start.epoch))
}

impl FastEpoch {
    /// Returns the segment at `position`, which is known to be committed, so that any copy is the right one. With
    /// `None`, the buckets no longer have it.
    pub(crate) async fn read_committed_segment(
        &self,
        reader: &LogReader,
        position: Position,
    ) -> Result<Option<Segment>, BucketError> {
        let (standard, name) = (reader.get_bucket(), &self.get_slot_name(position));
        let read_slot = async |rank: u32| {
            standard.get_environment().sleep(HEDGE_DELAY * rank).await;
            let index = (position.slot + u64::from(rank)) as usize % self.buckets.len();
            let zonal = self.buckets[index].open(standard)?;
            match allow_absence(zonal.client.get(name, 0).await)? {
                Some(bytes) if bytes != SEAL => {
                    reader.parse_segment(position, bytes).map(SlotContents::Segment)
                }
                _ if zonal.confirm().await? => Ok(SlotContents::ConfirmedAbsence),
                _ => Ok(SlotContents::Unknown),
            }
        };
        let mut reads = FuturesUnordered::from_iter((0..self.buckets.len() as u32).map(read_slot));
        let (mut absence_count, mut outcome) = (0, Ok(None));
        while absence_count < QUORUM {
            match reads.next().await {
                Some(Ok(SlotContents::Segment(segment))) => return Ok(Some(segment)),
                Some(Ok(SlotContents::ConfirmedAbsence)) => absence_count += 1,
                Some(Ok(SlotContents::Unknown)) => {}
                Some(Err(error)) => outcome = Err(error),
                None => return outcome,
            }
        }
        Ok(None)
    }

    /// Returns an end that includes every segment that had committed before this call, and none that a successor may
    /// drop. The log is known to reach `start`. Fails if two buckets do not agree on a slot.
    pub(crate) async fn find_committed_end(
        &self,
        standard: &BucketClient,
        start: Position,
    ) -> Result<Position, BucketError> {
        let (mut end, mut attempt_count) = (start, 0);
        loop {
            let outcome = self.scan_slots(standard, &mut end).await;
            // It is deleted only once the record exists, so it is read first.
            let has_marker = standard.has_object(&EndRecord::get_marker_name(end.epoch)).await?;
            let (packed, record) = read_stored_ends(standard, end).await?;
            attempt_count += 1;
            let cause = match (record, outcome) {
                (Some(record), _) => return Ok(record.end.max(start)),
                _ if has_marker => "a successor is ending the epoch without seals".into(),
                (None, Ok(())) if packed.highest == end => return Ok(end),
                (None, Ok(())) if packed.contiguous == end => {
                    "a later pack has no predecessor".into()
                }
                (None, Ok(())) => "the packs advance faster than this process reads".into(),
                (None, Err(cause)) => cause,
            };
            if attempt_count == MAX_END_ATTEMPTS {
                return Err(BucketError::Transient(format!(
                    "cannot decide whether the fast log has {}: {cause}",
                    end.get_object_name()
                )));
            }
            if packed.contiguous == end {
                standard.get_environment().sleep(RETRY_DELAY).await;
            }
            end = packed.contiguous;
        }
    }

    /// Returns a position above every segment that had committed before this call, in one round of lookups. The packs
    /// reach `start`. The bound is up to twice as far from there as the end, and exact if no later segment was sent.
    pub async fn find_commit_bound(
        &self,
        standard: &BucketClient,
        start: Position,
    ) -> Result<Position, BucketError> {
        let offsets = (0..=MAX_BOUND_EXPONENT).map(|exponent| (1 << exponent) - 1);
        let positions =
            &Vec::from_iter(offsets.map(|offset| start.epoch.get_position(start.slot + offset)));
        let look_up = |bucket| self.look_up_slots(standard, bucket, positions, Location::Any);
        let mut lookups = FuturesUnordered::from_iter(self.buckets.iter().map(look_up));
        let (mut windows, mut causes) = (Vec::new(), Vec::new());
        while windows.len() < QUORUM
            && let Some(outcome) = lookups.next().await
        {
            match outcome {
                Ok(presences) => windows.push(presences),
                Err(cause) => causes.push(cause),
            }
        }
        let (packed, record) = read_stored_ends(standard, start).await?;
        let is_uncommitted = |index: &usize| {
            positions[*index] >= packed.highest
                && windows.iter().filter(|window| !window[*index]).count() == QUORUM
        };
        let bound = (0..positions.len()).find(is_uncommitted).map(|index| positions[index]);
        record.map(|record| record.end).or(bound).ok_or_else(|| {
            causes.insert(0, format!("two zonal buckets lack no slot from {start:?} on"));
            BucketError::Transient(causes.join("; "))
        })
    }

    /// Advances `end` over the segments that two confirmed buckets have, to a slot that two lack. Otherwise it returns
    /// why the slot at `end` is undecided.
    async fn scan_slots(&self, standard: &BucketClient, end: &mut Position) -> Result<(), String> {
        let mut window_slots = MIN_WINDOW_SLOTS;
        'windows: loop {
            let start = *end;
            let slots = start.slot..start.slot + window_slots;
            let positions = &Vec::from_iter(slots.map(|slot| start.epoch.get_position(slot)));
            window_slots = MAX_WINDOW_SLOTS.min(window_slots * 2);
            let look_up = |bucket| self.look_up_slots(standard, bucket, positions, Location::Same);
            let mut lookups = FuturesUnordered::from_iter(self.buckets.iter().map(look_up));
            let (mut windows, mut causes) = (Vec::<Vec<bool>>::new(), Vec::new());
            while let Some(outcome) = lookups.next().await {
                match outcome {
                    Ok(presences) => windows.push(presences),
                    Err(cause) => causes.push(cause),
                }
                let count_buckets = |end: Position, is_present| {
                    let index = (end.slot - start.slot) as usize;
                    windows.iter().filter(|window| window.get(index) == Some(&is_present)).count()
                };
                while count_buckets(*end, true) >= QUORUM {
                    *end = end.get_next();
                }
                if count_buckets(*end, false) >= QUORUM {
                    return Ok(());
                }
                if *end > start {
                    continue 'windows;
                }
            }
            return Err(causes.join("; "));
        }
    }

    /// Returns whether `bucket` has the segment at each of `positions`, if it has its identity afterwards. Otherwise it
    /// returns the cause.
    async fn look_up_slots(
        &self,
        standard: &BucketClient,
        bucket: &ZonalBucket,
        positions: &[Position],
        location: Location,
    ) -> Result<Vec<bool>, String> {
        let lookup = async {
            let zonal = bucket.open(standard)?;
            let has_segment = async |position: Position| {
                let object = allow_absence(zonal.client.head(&self.get_slot_name(position)).await)?;
                Ok::<_, BucketError>(
                    object.is_some_and(|each| each.size_bytes != SEAL.len() as u64),
                )
            };
            let lookups = Vec::from_iter(positions.iter().copied().map(has_segment));
            let presences = try_join_all(lookups).await?;
            let is_confirmed = match location {
                Location::Same => zonal.confirm().await?,
                Location::Any => zonal.has_identity().await?,
            };
            Ok::<_, BucketError>(is_confirmed.then_some(presences))
        };
        match standard.get_environment().timeout(WINDOW_TIMEOUT, lookup).await {
            Ok(Ok(Some(presences))) => Ok(presences),
            Ok(Ok(None)) => Err(format!("zonal bucket {} was emptied", bucket.url)),
            Ok(Err(error)) => Err(format!("zonal bucket {}: {error}", bucket.url)),
            Err(_) => Err(format!("zonal bucket {} does not respond", bucket.url)),
        }
    }
}
