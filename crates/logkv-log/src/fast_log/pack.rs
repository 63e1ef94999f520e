//! Packs: a directory in an envelope, the headers of consecutive segments, and then their transactions.
//!
//! A segment keeps its bytes, so overlapping packs agree, and its own checksums cover it.

use std::ops::Range;

use bytes::Bytes;
use logkv_storage::envelope::{FormatVersion, Preamble, Stored};
use logkv_storage::{BucketClient, BucketError};
use serde::{Deserialize, Serialize};

use crate::format::{Epoch, Position, Segment, is_log_object};

/// The prefix of packs.
pub const PACK_PREFIX: &str = "packs/";

/// The segments that a pack's name promises.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PackRange {
    /// The epoch.
    pub epoch: Epoch,
    /// Invariant: not empty.
    pub slots: Range<u64>,
}

impl PackRange {
    /// Returns the prefix of the packs of `epoch`.
    pub fn get_epoch_prefix(epoch: Epoch) -> String {
        format!("{PACK_PREFIX}{:010}/", epoch.0)
    }

    /// Returns the name after which a listing has the packs that hold `position` or a later one.
    pub fn get_listing_start(position: Position) -> String {
        format!("{}{:012}", Self::get_epoch_prefix(position.epoch), position.slot)
    }

    /// Returns `packs/EPOCH/LAST-FIRST`. Names sort by their last segment.
    pub fn get_object_name(&self) -> String {
        let last = self.epoch.get_position(self.slots.end - 1);
        format!("{}-{:012}", Self::get_listing_start(last), self.slots.start)
    }

    /// Parses the result of [`Self::get_object_name`].
    pub fn parse_object_name(name: &str) -> Option<Self> {
        let suffix = name.strip_prefix(PACK_PREFIX).filter(|_| is_log_object(name))?;
        let (epoch, slots) = suffix.split_once('/')?;
        let (last, first) = slots.split_once('-')?;
        let slots = first.parse().ok()?..last.parse::<u64>().ok()? + 1;
        Some(Self { epoch: Epoch(epoch.parse().ok()?), slots }).filter(|own| !own.slots.is_empty())
    }

    /// Returns the position after its last segment.
    pub fn get_end(&self) -> Position {
        self.epoch.get_position(self.slots.end)
    }
}

/// The envelope at the start of a pack.
#[derive(Serialize, Deserialize)]
pub(super) struct PackDirectory {
    first: Position,
    /// The bytes of each segment's header, and of its transactions.
    sizes: Vec<(u32, u32)>,
}

impl Stored for PackDirectory {
    const MAGIC: [u8; 4] = *b"LKPK";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V6;
}

impl PackDirectory {
    /// Returns the offsets of the header and of the transactions at `position`. The headers start at `start`.
    pub fn find_segment(&self, position: Position, start: u64) -> Option<(Range<u64>, Range<u64>)> {
        let index = position.slot.checked_sub(self.first.slot)? as usize;
        let (header_size, body_size) =
            *self.sizes.get(index).filter(|_| position.epoch == self.first.epoch)?;
        let sum_sizes = |sizes: &[(u32, u32)]| {
            let add = |sums: (u64, u64), &(header, body)| {
                (sums.0 + u64::from(header), sums.1 + u64::from(body))
            };
            sizes.iter().fold((0, 0), add)
        };
        let (header_offset, body_offset) = sum_sizes(&self.sizes[..index]);
        let (header, body) =
            (start + header_offset, start + sum_sizes(&self.sizes).0 + body_offset);
        Some((header..header + u64::from(header_size), body..body + u64::from(body_size)))
    }
}

/// Returns the name and the bytes of the pack of `segments`, which are consecutive and not empty.
pub fn encode_pack(segments: &[Segment]) -> (String, Bytes) {
    let first = segments[0].header.position;
    assert!(first.slot > 0, "slot 0 must be an object of its own");
    assert!(
        segments.is_sorted_by(|left, right| left.header.get_link() == right.header.previous)
            && segments[segments.len() - 1].header.position.epoch == first.epoch,
        "the segments of a pack must be consecutive, and of one epoch"
    );
    let parts = segments.iter().map(|each| each.bytes.split_at(each.header.get_header_size()));
    let sizes = parts.clone().map(|(header, body)| (header.len() as u32, body.len() as u32));
    let mut bytes = PackDirectory { first, sizes: sizes.collect() }.encode();
    bytes.reserve_exact(segments.iter().map(|segment| segment.bytes.len()).sum());
    parts.clone().for_each(|(header, _)| bytes.extend_from_slice(header));
    parts.for_each(|(_, body)| bytes.extend_from_slice(body));
    let slots = first.slot..first.slot + segments.len() as u64;
    (PackRange { epoch: first.epoch, slots }.get_object_name(), bytes.into())
}

/// Returns the position and the unverified bytes of each segment in `bytes`, which came from the pack `name`.
pub fn decode_pack(name: &str, bytes: &[u8]) -> Result<Vec<(Position, Bytes)>, BucketError> {
    let directory = PackDirectory::decode(name, bytes)?;
    let start = Preamble::parse::<PackDirectory>(name, bytes)?.size_bytes as u64;
    let get_part = |range: Range<u64>| bytes.get(range.start as usize..range.end as usize);
    let positions =
        std::iter::successors(Some(directory.first), |position| Some(position.get_next()));
    let segments = positions.take(directory.sizes.len()).map(|position| {
        let (header, body) = directory.find_segment(position, start)?;
        Some((position, [get_part(header)?, get_part(body)?].concat().into()))
    });
    segments.collect::<Option<_>>().ok_or_else(|| BucketError::corrupt(name, "it is truncated"))
}

/// How far the packs of an epoch reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedEnds {
    /// The first slot that no pack holds.
    pub contiguous: Position,
    /// The end of the last pack, and at least `contiguous`. Every segment below it has committed, so an epoch that
    /// seems to end earlier has lost a pack.
    pub highest: Position,
}

/// Lists the packs from `start` on, below which every segment of its epoch is in the standard bucket or has expired.
pub async fn find_packed_ends(
    bucket: &BucketClient,
    start: Position,
) -> Result<PackedEnds, BucketError> {
    let start = start.max(start.epoch.get_position(1));
    let (prefix, start_after) =
        (PackRange::get_epoch_prefix(start.epoch), PackRange::get_listing_start(start));
    let names = bucket.list_names(&prefix, &start_after, is_log_object).await?;
    let mut packs =
        Vec::from_iter(names.iter().flat_map(|name| PackRange::parse_object_name(name)));
    let highest = packs.last().map_or(start, PackRange::get_end);
    packs.sort_unstable_by_key(|pack| pack.slots.start);
    let contiguous = packs.iter().fold(start, |end, pack| match pack.slots.contains(&end.slot) {
        true => pack.get_end(),
        false => end,
    });
    Ok(PackedEnds { contiguous, highest })
}
