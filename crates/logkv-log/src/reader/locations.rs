//! Finds a segment wherever it is: in an object of its own, in a pack, beside an end record, or in the zonal buckets.
//!
//! A position does not say which, so the reader remembers the *mode* of each epoch that it has had to look up. A read
//! in a standard epoch needs no lookup unless its object is missing. Errors name a segment by its position's name.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use logkv_storage::envelope::read_envelope;
use logkv_storage::{BucketError, allow_absence, allow_damage};
use parking_lot::Mutex;

use super::{LogReader, ZonalReads};
use crate::copy::{COPY_BASE_PREFIX, CopyRecord};
use crate::fast_log::pack_cache::{PackCache, RegionListing, SegmentPart, StoredPack};
use crate::fast_log::{EndRecord, FastEpoch, PackedEnds, find_packed_ends};
use crate::format::{Epoch, Position, SEAL, SegmentHeader};
use crate::shared_reads::SharedReads;
use crate::state::{Checkpoint, ControlRecord};

/// Holds the header of a full segment of 1 KiB values.
const HEADER_READ_BYTES: u64 = 64 << 10;
const MAX_LOOKUP_COUNT: u64 = 64;
/// A read that waits for a zonal bucket looks for a new pack this often.
const PACK_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Where the segments of an epoch are, from slot 1 on.
#[derive(Clone)]
enum EpochMode {
    /// In objects of their own, as in each epoch that a copy has from its source.
    Standard,
    Fast(Arc<FastEpoch>),
    /// The state no longer says. The last few may remain for their request IDs, in the standard bucket.
    Expired,
}

/// What the clones of a [`LogReader`] share.
pub(super) struct Locations {
    modes: Mutex<BTreeMap<Epoch, EpochMode>>,
    /// The result is `None` while the epoch has no first segment.
    mode_lookups: LazyLock<SharedReads<Epoch, Option<EpochMode>>>,
    packs: LazyLock<PackCache>,
}

impl Default for Locations {
    fn default() -> Self {
        Self {
            modes: Mutex::default(),
            mode_lookups: LazyLock::new(|| SharedReads::new(MAX_LOOKUP_COUNT)),
            packs: LazyLock::default(),
        }
    }
}

/// Checks bytes and converts them.
pub(super) trait Decode<T>: Fn(Bytes) -> Result<T, BucketError> + Send + Sync {}

impl<T, F: Fn(Bytes) -> Result<T, BucketError> + Send + Sync> Decode<T> for F {}

/// A read of a segment that is not an object of its own.
struct PackedRead<'a, D> {
    position: Position,
    part: SegmentPart,
    /// Whether a request must show that the object still exists.
    checks_presence: bool,
    decode: &'a D,
}

impl LogReader {
    /// Returns the zonal buckets of `epoch`, if it has a first segment and is a fast epoch of this bucket's own
    /// sequencers. So a process on a copy never learns those of its source.
    pub async fn find_fast_epoch(&self, epoch: Epoch) -> Result<Option<FastEpoch>, BucketError> {
        Ok(match self.find_mode(epoch).await? {
            EpochMode::Fast(fast_epoch) => Some(FastEpoch::clone(&fast_epoch)),
            EpochMode::Standard | EpochMode::Expired => None,
        })
    }

    /// Returns whether an earlier call has found `epoch` to be fast.
    pub fn is_known_to_be_fast(&self, epoch: Epoch) -> bool {
        matches!(self.get_known_mode(epoch), Some(EpochMode::Fast(_)))
    }

    /// Returns whether `epoch` is fast, or has expired and may have been.
    pub async fn may_have_packs(&self, epoch: Epoch) -> Result<bool, BucketError> {
        Ok(!matches!(self.find_mode(epoch).await?, EpochMode::Standard))
    }

    /// Frees the bytes of packs that this reader and its clones keep.
    pub fn evict_packs(&self) {
        self.locations.packs.evict_blocks(|_| true);
    }

    /// Takes from `state` the modes of its last epoch and of its fast ones, which saves their lookups.
    pub fn learn_modes(&self, state: &Checkpoint) {
        let epochs = state.control.fast_epochs.keys().copied().chain([state.head.end.epoch]);
        self.locations.modes.lock().extend(epochs.map(|epoch| (epoch, get_mode(state, epoch))));
    }

    /// Lists the packs of the fast `epoch`, from the newest checkpoint on.
    pub async fn find_packed_ends(&self, epoch: Epoch) -> Result<PackedEnds, BucketError> {
        let start = Some(self.find_checkpoint_end().await?).filter(|end| end.epoch == epoch);
        find_packed_ends(&self.bucket, start.unwrap_or(epoch.get_position(1))).await
    }

    fn get_known_mode(&self, epoch: Epoch) -> Option<EpochMode> {
        self.locations.modes.lock().get(&epoch).cloned()
    }

    async fn find_mode(&self, epoch: Epoch) -> Result<EpochMode, BucketError> {
        if let Some(mode) = self.get_known_mode(epoch) {
            return Ok(mode);
        }
        let start_task = || {
            let reader = self.clone();
            self.bucket.get_environment().spawn_task(async move { reader.read_mode(epoch).await })
        };
        let lookups = &*self.locations.mode_lookups;
        // The epoch may have got its first segment since an earlier lookup.
        for min_serial in [0, lookups.get_next_serial()] {
            if let Some(mode) = lookups.join_read((epoch, 1), min_serial, start_task).await? {
                return Ok(self.locations.modes.lock().entry(epoch).or_insert(mode).clone());
            }
        }
        Ok(EpochMode::Standard)
    }

    async fn read_mode(&self, epoch: Epoch) -> Result<Option<EpochMode>, BucketError> {
        let header = allow_damage(self.read_first_header(epoch).await)?;
        let fast_epoch = header.iter().flat_map(|header| &header.control_records).find_map(
            |record| match record {
                ControlRecord::StartFastLog(fast_epoch) => Some(fast_epoch.clone()),
                _ => None,
            },
        );
        if header.is_some() && fast_epoch.is_none() {
            return Ok(Some(EpochMode::Standard));
        }
        let mode = fast_epoch.map(|fast_epoch| EpochMode::Fast(fast_epoch.into()));
        // Slot 0 is deleted only after a later checkpoint, so this listing must follow its read.
        let Some(checkpoint) = self.read_checkpoint_for_mode(epoch).await? else {
            // A copy may lack its first base, and its first segments.
            let is_copy = mode.is_some() && CopyRecord::find_newest(&self.bucket).await?.is_some();
            let has_no_base = is_copy && self.find_newest_checkpoint().await?.is_none();
            return Ok(if has_no_base { Some(EpochMode::Standard) } else { mode });
        };
        if checkpoint.head.end.epoch >= epoch {
            return Ok(Some(get_mode(&checkpoint, epoch)));
        }
        let (Some(mut header), Some(copy_id)) = (header, checkpoint.control.copy_id) else {
            return Ok(mode);
        };
        while !header.control_records.contains(&ControlRecord::OpenCopy(copy_id)) {
            if header.previous.end.epoch <= checkpoint.head.end.epoch {
                return Ok(Some(EpochMode::Standard));
            }
            header = self.read_first_header(header.previous.end.epoch).await?;
        }
        Ok(mode)
    }

    /// Returns the newest checkpoint, if that reaches `epoch` or is the base of a copy.
    async fn read_checkpoint_for_mode(
        &self,
        epoch: Epoch,
    ) -> Result<Option<Checkpoint>, BucketError> {
        let mut missing_name = String::new();
        while let Some((prefix, newest)) = self.find_newest_checkpoint().await? {
            let end = Position::parse_descending_name(&newest.name, prefix);
            if prefix != COPY_BASE_PREFIX && end.is_some_and(|end| end.epoch < epoch) {
                break;
            }
            match self.read_checkpoint(&newest).await {
                // It has been replaced since the listing.
                Err(BucketError::NotFound(name)) if name != missing_name => missing_name = name,
                outcome => return outcome.map(Some),
            }
        }
        Ok(None)
    }

    async fn read_first_header(&self, epoch: Epoch) -> Result<Arc<SegmentHeader>, BucketError> {
        let position = epoch.get_position(0);
        self.parse_header(position, &self.read_own_object(position, &SegmentPart::Header).await?)
    }

    async fn read_own_object(
        &self,
        position: Position,
        part: &SegmentPart,
    ) -> Result<Bytes, BucketError> {
        let (bucket, name) = (&self.bucket, &position.get_object_name());
        match part {
            SegmentPart::Header => {
                read_envelope::<SegmentHeader>(bucket, name, 0, HEADER_READ_BYTES).await
            }
            SegmentPart::Transactions(offsets) => {
                bucket.get_range(name, offsets.start as u64..offsets.end as u64).await
            }
            SegmentPart::Whole(size_bytes) => bucket.get(name, *size_bytes).await,
        }
    }

    /// Reads `part` of the segment at `position`, which must be committed if its epoch is fast.
    pub(super) async fn read_part<T: Send>(
        &self,
        position: Position,
        part: SegmentPart,
        decode: impl Decode<T>,
    ) -> Result<T, BucketError> {
        let absence = || BucketError::NotFound(position.get_object_name());
        if !self.is_known_to_be_packed(position)
            && let Some(bytes) = allow_absence(self.read_own_object(position, &part).await)?
        {
            let value = decode(bytes)?;
            if position.slot > 0 {
                self.locations.modes.lock().insert(position.epoch, EpochMode::Standard);
            }
            return Ok(value);
        }
        let read = PackedRead { position, part, checks_presence: false, decode: &decode };
        Box::pin(self.read_packed(read)).await?.ok_or_else(absence)
    }

    /// Returns whether the slot at `position` holds a segment, and no seal. It uses no earlier response.
    pub async fn has_segment(&self, position: Position) -> Result<bool, BucketError> {
        let (name, seal_size_bytes) = (position.get_object_name(), SEAL.len() as u64);
        if !self.is_known_to_be_packed(position)
            && let Some(bytes) =
                allow_absence(self.bucket.get_range(&name, 0..seal_size_bytes + 1).await)?
        {
            return Ok(bytes != SEAL);
        }
        let (part, decode) = (SegmentPart::Header, &|_| Ok(()));
        let read = PackedRead { position, part, checks_presence: true, decode };
        Ok(Box::pin(self.read_packed(read)).await?.is_some())
    }

    pub(super) fn is_known_to_be_packed(&self, position: Position) -> bool {
        position.slot > 0 && self.is_known_to_be_fast(position.epoch)
    }

    /// Returns the modification time of the standard object with the segment at `position`. That of a pack is later
    /// than the segment's commit.
    pub async fn find_storage_time(
        &self,
        position: Position,
    ) -> Result<Option<SystemTime>, BucketError> {
        let mut name = position.get_object_name();
        if position.slot > 0 && self.may_have_packs(position.epoch).await? {
            let packs = &self.locations.packs;
            let listing =
                packs.list_region(&self.bucket, position, packs.get_next_serial()).await?;
            name =
                listing.iterate_packs(position).next().map_or(name, |pack| pack.name.to_string());
        }
        Ok(allow_absence(self.bucket.head(&name).await)?.map(|object| object.last_modified))
    }

    async fn read_packed<T: Send>(
        &self,
        read: PackedRead<'_, impl Decode<T>>,
    ) -> Result<Option<T>, BucketError> {
        let position = read.position;
        let fast_epoch = match position.slot {
            0 => return Ok(None),
            _ => match self.find_mode(position.epoch).await? {
                EpochMode::Standard => return Ok(None),
                EpochMode::Fast(fast_epoch) => Some(fast_epoch),
                EpochMode::Expired => None,
            },
        };
        let packs = &*self.locations.packs;
        let listing = packs.list_region(&self.bucket, position, 0).await?;
        if let Some(value) = self.read_listed(&listing, &read).await? {
            return Ok(Some(value));
        }
        let read_new_pack = async || {
            let listing = packs.list_region(&self.bucket, position, packs.get_next_serial());
            self.read_listed(&*listing.await?, &read).await
        };
        let reads_zones = self.zonal_reads != ZonalReads::Nothing && !listing.has_ended;
        let Some(fast_epoch) = fast_epoch.filter(|_| reads_zones) else {
            return read_new_pack().await;
        };
        let wait_for_pack = async {
            loop {
                self.bucket.get_environment().sleep(PACK_POLL_INTERVAL).await;
                if let Ok(Some(value)) = read_new_pack().await {
                    return value;
                }
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = fast_epoch.read_committed_segment(self, position) => outcome,
            value = wait_for_pack => return Ok(Some(value)),
        };
        let Ok(Some(segment)) = outcome else {
            // A segment leaves the zonal buckets only after the standard bucket has it.
            return read_new_pack().await?.map_or(outcome.map(|_| None), |value| Ok(Some(value)));
        };
        let bytes = match &read.part {
            SegmentPart::Transactions(offsets) => {
                Bytes::copy_from_slice(segment.bytes.get(offsets.clone()).unwrap_or_default())
            }
            SegmentPart::Header | SegmentPart::Whole(_) => segment.bytes,
        };
        (read.decode)(bytes).map(Some)
    }

    /// Returns the result from the first intact object of `listing`.
    async fn read_listed<T: Send>(
        &self,
        listing: &RegionListing,
        read: &PackedRead<'_, impl Decode<T>>,
    ) -> Result<Option<T>, BucketError> {
        let mut outcome = Ok(None);
        let packs: Vec<_> = listing.iterate_packs(read.position).collect();
        for pack in packs {
            match self.read_pack(pack, read).await {
                Err(BucketError::NotFound(_)) => {}
                Err(BucketError::Corrupt { cause, .. }) => {
                    // It may have been damaged in transit.
                    self.locations.packs.evict_blocks(|name| *name == *pack.name);
                    let cause = format!("in {}: {cause}", pack.name);
                    outcome = Err(BucketError::corrupt(&read.position.get_object_name(), cause));
                }
                outcome => return outcome.map(Some),
            }
        }
        outcome
    }

    async fn read_pack<T: Send>(
        &self,
        pack: &StoredPack,
        PackedRead { position, part, checks_presence, decode }: &PackedRead<'_, impl Decode<T>>,
    ) -> Result<T, BucketError> {
        decode(match checks_presence {
            true => self.bucket.get_range(&pack.name, 0..1).await?,
            false => self.locations.packs.read_part(&self.bucket, pack, *position, part).await?,
        })
    }

    /// Returns the first slot from `start` on that is missing or sealed, or the end in an end record.
    pub(super) async fn find_epoch_end(&self, start: Position) -> Result<Position, BucketError> {
        let mut end = start;
        if !self.is_known_to_be_packed(start) {
            end = self.list_own_objects(start).await?;
            if end.slot == 0 || end.slot > start.slot.max(1) {
                return Ok(end);
            }
        }
        let EpochMode::Fast(fast_epoch) = self.find_mode(end.epoch).await? else { return Ok(end) };
        let (packed, record) = futures::try_join!(
            find_packed_ends(&self.bucket, end),
            EndRecord::read(&self.bucket, end.epoch)
        )?;
        match record {
            Some(record) => Ok(record.end.max(end)),
            None if self.zonal_reads == ZonalReads::End => {
                Box::pin(fast_epoch.find_committed_end(&self.bucket, packed.contiguous)).await
            }
            None => Ok(packed.contiguous),
        }
    }

    /// Returns the first slot from `end` on that is no segment's own object.
    async fn list_own_objects(&self, mut end: Position) -> Result<Position, BucketError> {
        let start_after = end.get_previous().map(Position::get_object_name).unwrap_or_default();
        let prefix = end.epoch.get_log_prefix();
        let listing = self.bucket.list_while(&prefix, &start_after, |object| {
            let is_segment =
                object.name == end.get_object_name() && object.size_bytes != SEAL.len() as u64;
            end.slot += u64::from(is_segment);
            is_segment || !crate::format::is_log_object(&object.name)
        });
        listing.await?;
        Ok(end)
    }
}

/// Returns the mode of `epoch`, which `state` has reached.
fn get_mode(state: &Checkpoint, epoch: Epoch) -> EpochMode {
    match state.control.fast_epochs.get(&epoch) {
        Some(fast_epoch) => EpochMode::Fast(fast_epoch.clone().into()),
        None if epoch < state.control.get_retained_start().epoch => EpochMode::Expired,
        None => EpochMode::Standard,
    }
}
