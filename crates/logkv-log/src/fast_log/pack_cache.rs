//! Finds the pack of a segment, and shares its requests among the reads of neighboring segments.
//!
//! One listing serves a *region* of slots, and one GET a *block* of a pack. Headers come first, so a pack's first
//! block normally has all of them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use logkv_storage::envelope::{PREAMBLE_BYTES, Preamble, Stored};
use logkv_storage::{BucketClient, BucketError};

use super::pack::PackDirectory;
use super::{EndRecord, PackRange};
use crate::format::Position;
use crate::shared_reads::SharedReads;

/// About 20 s of a busy log.
const REGION_SLOTS: u64 = 4096;
const MAX_REGION_COUNT: u64 = 16;
const BLOCK_BYTES: u64 = 1 << 20;
/// Holds the segments that a bulk read has in flight.
const MAX_BLOCK_BYTES: u64 = 64 << 20;
/// What a block takes beside its bytes.
const BLOCK_OVERHEAD_BYTES: u64 = 512;

/// A pack, or the object of an end record.
#[derive(Clone)]
pub(crate) struct StoredPack {
    pub name: Arc<str>,
    slots: Range<u64>,
    size_bytes: u64,
}

/// The standard objects that held the segments of a region at some time.
pub(crate) struct RegionListing {
    packs: Vec<StoredPack>,
    /// Whether the epoch had an end record, so that the standard bucket had all of its segments.
    pub has_ended: bool,
}

impl RegionListing {
    async fn read(bucket: BucketClient, start: Position) -> Result<Arc<Self>, BucketError> {
        let (prefix, start_after) =
            (PackRange::get_epoch_prefix(start.epoch), PackRange::get_listing_start(start));
        // The packs below an end record precede it.
        let record = EndRecord::read(&bucket, start.epoch).await?;
        // Names sort by their last slot, so a long pack may follow shorter ones that start later.
        let listing = bucket.list_while(&prefix, &start_after, |object| {
            PackRange::parse_object_name(&object.name)
                .is_none_or(|pack| pack.slots.start < start.slot + 2 * REGION_SLOTS)
        });
        let packs = listing.await?.into_iter().filter_map(|object| {
            let slots = PackRange::parse_object_name(&object.name)?.slots;
            Some(StoredPack { name: object.name.into(), slots, size_bytes: object.size_bytes })
        });
        let last_pack = record.and_then(|record| {
            let (name, segments) = record.get_segments_name().zip(record.segments)?;
            let slots = segments.first_slot..record.end.slot;
            Some(StoredPack { name: name.into(), slots, size_bytes: segments.size_bytes })
        });
        Ok(Arc::new(Self { packs: packs.chain(last_pack).collect(), has_ended: record.is_some() }))
    }

    /// Returns the objects that hold the segment at `position`.
    pub fn iterate_packs(&self, position: Position) -> impl Iterator<Item = &StoredPack> {
        self.packs.iter().filter(move |pack| pack.slots.contains(&position.slot))
    }
}

/// The part of a segment that a read needs.
#[derive(Clone)]
pub(crate) enum SegmentPart {
    /// The result starts with the header, and may continue.
    Header,
    /// These offsets in the segment, which follow its header.
    Transactions(Range<usize>),
    /// A segment of about this many bytes.
    Whole(u64),
}

/// The recent listings and blocks of one store's packs.
pub(crate) struct PackCache {
    listings: SharedReads<Position, Arc<RegionListing>>,
    /// By object name and offset.
    blocks: SharedReads<(Arc<str>, u64), Bytes>,
}

impl Default for PackCache {
    fn default() -> Self {
        Self {
            listings: SharedReads::new(MAX_REGION_COUNT),
            blocks: SharedReads::new(MAX_BLOCK_BYTES),
        }
    }
}

impl PackCache {
    /// Returns the `min_serial` of the listings that start from now on.
    pub fn get_next_serial(&self) -> u64 {
        self.listings.get_next_serial()
    }

    /// Returns a listing of the region of `position`, whose serial is at least `min_serial`.
    pub async fn list_region(
        &self,
        bucket: &BucketClient,
        position: Position,
        min_serial: u64,
    ) -> Result<Arc<RegionListing>, BucketError> {
        let start = position.epoch.get_position(position.slot - position.slot % REGION_SLOTS);
        let start_task =
            || bucket.get_environment().spawn_task(RegionListing::read(bucket.clone(), start));
        self.listings.join_read((start, 1), min_serial, start_task).await
    }

    /// Reads a part of the segment at `position` from `pack`, without verifying it.
    pub async fn read_part(
        &self,
        bucket: &BucketClient,
        pack: &StoredPack,
        position: Position,
        part: &SegmentPart,
    ) -> Result<Bytes, BucketError> {
        let read_range = |range| self.read_range(bucket, pack, range);
        let preamble = read_range(0..PREAMBLE_BYTES as u64).await?;
        let start = Preamble::parse::<PackDirectory>(&pack.name, &preamble)?.size_bytes as u64;
        let directory = PackDirectory::decode(&pack.name, &read_range(0..start).await?)?;
        let (header, body) = directory.find_segment(position, start).ok_or_else(|| {
            BucketError::corrupt(&pack.name, format!("its directory lacks {position:?}"))
        })?;
        match part {
            SegmentPart::Header => read_range(header).await,
            SegmentPart::Transactions(offsets) => {
                let start = body.start - (header.end - header.start);
                read_range(start + offsets.start as u64..start + offsets.end as u64).await
            }
            SegmentPart::Whole(_) => {
                let (header, body) = futures::try_join!(read_range(header), read_range(body))?;
                Ok([header, body].concat().into())
            }
        }
    }

    /// Copies, so that the result keeps no block in memory.
    async fn read_range(
        &self,
        bucket: &BucketClient,
        pack: &StoredPack,
        range: Range<u64>,
    ) -> Result<Bytes, BucketError> {
        let describe_truncation =
            || BucketError::corrupt(&pack.name, format!("it lacks the bytes {range:?}"));
        if range.end > pack.size_bytes {
            return Err(describe_truncation());
        }
        let read_block = |start: u64| {
            let end = (start + BLOCK_BYTES).min(pack.size_bytes);
            let start_task = || {
                let (client, name) = (bucket.clone(), pack.name.clone());
                let read = async move { client.get_range(&name, start..end).await };
                bucket.get_environment().spawn_task(read)
            };
            let entry = ((pack.name.clone(), start), end - start + BLOCK_OVERHEAD_BYTES);
            self.blocks.join_read(entry, 0, start_task)
        };
        let first_start = range.start - range.start % BLOCK_BYTES;
        let starts = (first_start..range.end).step_by(BLOCK_BYTES as usize);
        let blocks = try_join_all(starts.clone().map(read_block)).await?;
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        for (start, block) in starts.zip(blocks) {
            let [first, end] = [range.start, range.end]
                .map(|offset| (offset.clamp(start, start + BLOCK_BYTES) - start) as usize);
            bytes.extend_from_slice(block.get(first..end).ok_or_else(describe_truncation)?);
        }
        Ok(bytes.into())
    }

    /// Forgets the blocks of the objects whose names `is_match` accepts.
    pub fn evict_blocks(&self, is_match: impl Fn(&str) -> bool) {
        self.blocks.evict_reads(|(name, _)| is_match(name));
    }
}
