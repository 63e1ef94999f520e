//! The create-if-absent that decides where a fast epoch ends.

use logkv_storage::envelope::{FormatVersion, Stored};
use logkv_storage::{BucketClient, BucketError, CreateOutcome, allow_absence};
use serde::{Deserialize, Serialize};

use super::encode_pack;
use crate::format::{Epoch, Position, Segment, is_log_object};

/// The prefix of end records, and of the objects with their segments.
pub const END_PREFIX: &str = "ends/";

/// The object `ends/EPOCH`. It is never deleted, so its segments are a separate object, which expires like a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndRecord {
    /// The first slot that is not in the log.
    pub end: Position,
    /// `None` if packs hold every segment.
    pub(super) segments: Option<EndSegments>,
}

/// Describes the object `ends/EPOCH-NONCE`, which has the layout of a pack and the segments up to the epoch's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EndSegments {
    pub first_slot: u64,
    pub nonce: u64,
    pub size_bytes: u64,
}

impl Stored for EndRecord {
    const MAGIC: [u8; 4] = *b"LKEN";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V6;

    fn matches_name(&self, name: &str) -> bool {
        name == Self::get_object_name(self.end.epoch)
    }
}

impl EndRecord {
    /// Returns the name of the record of `epoch`.
    pub fn get_object_name(epoch: Epoch) -> String {
        format!("{END_PREFIX}{:010}", epoch.0)
    }

    /// Returns the epoch of a record or of an object with segments, and whether `name` is the record's.
    pub fn parse_object_name(name: &str) -> Option<(Epoch, bool)> {
        let mut parts = name.strip_prefix(END_PREFIX).filter(|_| is_log_object(name))?.split('-');
        Some((Epoch(parts.next()?.parse().ok()?), parts.next().is_none()))
    }

    /// Returns the name of the object with its segments, if it has any.
    pub fn get_segments_name(&self) -> Option<String> {
        let name = Self::get_object_name(self.end.epoch);
        self.segments.map(|segments| format!("{name}-{:016x}", segments.nonce))
    }

    /// Returns the name of the empty object that a successor creates before it ends `epoch` without seals. Like any
    /// object that the record does not name, it may be deleted once the record exists.
    pub(super) fn get_marker_name(epoch: Epoch) -> String {
        format!("{}-{:016x}", Self::get_object_name(epoch), 0)
    }

    /// Returns the record of `epoch`, if that has ended.
    pub async fn read(bucket: &BucketClient, epoch: Epoch) -> Result<Option<Self>, BucketError> {
        allow_absence(bucket.get_stored(&Self::get_object_name(epoch)).await)
    }

    /// Proposes `end`, and returns the record that has won. `segments` are all those between the contiguous packs
    /// and `end`, once `pack_uploads` has completed.
    pub async fn create(
        bucket: &BucketClient,
        end: Position,
        segments: &[Segment],
        pack_uploads: impl Future<Output = Result<(), BucketError>>,
    ) -> Result<Self, BucketError> {
        assert!(end.slot > 0, "an epoch without slot 0 must end with a seal");
        let (record, ()) =
            futures::try_join!(Self::upload_segments(bucket, end, segments), pack_uploads)?;
        let name = Self::get_object_name(end.epoch);
        match bucket.create(&name, record.encode().into()).await? {
            CreateOutcome::Created => Ok(record),
            CreateOutcome::Occupied(bytes) => Self::decode(&name, &bytes),
        }
    }

    /// Creates the object with `segments`, and returns the record that names it.
    async fn upload_segments(
        bucket: &BucketClient,
        end: Position,
        segments: &[Segment],
    ) -> Result<Self, BucketError> {
        let [first, ..] = segments else { return Ok(Self { end, segments: None }) };
        let first_slot = first.header.position.slot;
        assert_eq!(end.epoch.get_position(first_slot + segments.len() as u64), end);
        let (bytes, nonce) = (encode_pack(segments).1, bucket.get_environment().get_random_u64());
        let size_bytes = bytes.len() as u64;
        let record = Self { end, segments: Some(EndSegments { first_slot, nonce, size_bytes }) };
        let name = record.get_segments_name().expect("it has segments");
        match bucket.create(&name, bytes).await? {
            CreateOutcome::Created => Ok(record),
            CreateOutcome::Occupied(_) => Err(BucketError::Conflict(name)),
        }
    }
}
