//! What a copy of a store records about itself (journal/continuous-copy.md).
//!
//! A copy is a *base* and the contiguous segments after it. The base is a state of the source whose whole index
//! is in the copy. Its [`crate::state::ControlState::copy_id`] makes every reader skip the source's later
//! manifests, so each copied segment is recoverable at once.
//!
//! The *records* are a dense sequence that grows by compare-and-swap. The newest names the base, and the only
//! run that may replace the base or delete objects.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use logkv_protocol::{Timestamp, Txid};
use logkv_storage::envelope::{FormatVersion, Stored, decode_message_pack};
use logkv_storage::{BucketClient, BucketError, CreateOutcome, ObjectInfo, allow_absence};
use serde::{Deserialize, Serialize};

use crate::format::{Epoch, EpochClaim, Position, SegmentLink};
use crate::reader::LogReader;
use crate::state::{Checkpoint, ControlRecord, TxidGap, TxidLane};

/// The prefix of the records, whose names sort newest first.
pub const COPY_RECORD_PREFIX: &str = "copy/records/";
/// The prefix of the bases, whose names sort newest first.
pub const COPY_BASE_PREFIX: &str = "copy/bases/";
const CONCURRENT_HEADER_READS: usize = 64;

/// Ends the name of a base whose writer has seen each of its layers in the copy.
const CHECKED_BASE_SUFFIX: &str = "-checked";
/// The high 64 bits of a run ID that records its source's lane. Release 0.4 would refuse a record with another field.
const RUN_ID_LANE_TAGS: [(TxidLane, u64); 2] = [
    (TxidLane::Lower, u64::from_be_bytes(*b"lane:low")),
    (TxidLane::Upper, u64::from_be_bytes(*b"lane:upp")),
];
/// Bits 48 to 63 of the ID of a run that is no follower. About one in 65,536 other runs has them too.
const RUN_ID_BACKUP_TAG: u16 = u16::from_be_bytes(*b"bk");
const RUN_ID_BACKUP_TAG_SHIFT: u32 = 48;

/// Who may write to a copy. The records of one copy never return to an earlier variant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CopyStatus {
    /// `logkv backup` may extend it, and a sequencer may open it.
    #[default]
    Backup,
    /// `logkv backup` may extend it. Sequencers need a promotion.
    Following,
    /// Only `logkv promote`.
    Promoting,
    /// Only its own cluster.
    Opened,
}

/// The location of a copy's source. It holds no credential.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopySource {
    /// As in `--bucket-url`. Empty for the bucket of `logkv up`.
    pub url: String,
    /// `None` for the default endpoint of the region.
    pub endpoint: Option<String>,
    /// `None` if none was configured.
    pub region: Option<String>,
    /// As in `--bucket-stripes`.
    pub stripes: Vec<String>,
    /// The absolute path of the data directory, if `url` is empty.
    pub data_directory: Option<String>,
}

/// A checkpoint under [`COPY_BASE_PREFIX`]. The copy has every object that it references.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyBase {
    /// The object.
    pub name: String,
    /// The end of its log.
    pub head: SegmentLink,
    /// On the copy's bucket clock. No later base references an index object that is older, unless this one
    /// does or `reserved_names` has it.
    pub start_time: Timestamp,
    /// The objects of the source's manifests that the copy's own manifests omit.
    pub reserved_names: Vec<String>,
}

impl CopyBase {
    /// Returns `false` for a base of release 0.4, which may have deleted layers that the base references.
    pub fn is_checked(&self) -> bool {
        self.name.ends_with(CHECKED_BASE_SUFFIX)
    }

    /// Returns whether `name` is that of a base.
    pub fn is_object_name(name: &str) -> bool {
        let name = name.strip_suffix(CHECKED_BASE_SUFFIX).unwrap_or(name);
        name.rsplit_once('-').is_some_and(|(prefix, nonce)| {
            u64::from_str_radix(nonce, 16).is_ok()
                && Position::parse_descending_name(prefix, COPY_BASE_PREFIX).is_some()
        })
    }

    /// Stores `state` for the copy `copy_id`. It takes effect once a record names it.
    pub async fn store(
        bucket: &BucketClient,
        mut state: Checkpoint,
        copy_id: u128,
        start_time: Timestamp,
    ) -> Result<Self, BucketError> {
        state.control.copy_id = Some(copy_id);
        state.control.fast_epochs.clear();
        let nonce = bucket.get_environment().get_random_u64();
        let prefix = state.head.end.get_descending_name(COPY_BASE_PREFIX);
        let name = format!("{prefix}-{nonce:016x}{CHECKED_BASE_SUFFIX}");
        bucket.create(&name, state.encode().into()).await?;
        Ok(Self { name, head: state.head, start_time, reserved_names: Vec::new() })
    }
}

/// An object under [`COPY_RECORD_PREFIX`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyRecord {
    /// Dense from 0.
    pub index: u64,
    /// Random, and the same in all records of a copy.
    pub copy_id: u128,
    /// That of the source.
    pub store_id: u128,
    /// Random for each run of a command, so that no two write the same bytes. If the run's source is an opened
    /// copy, the high half names that source's lane instead. See also [`Self::is_backup_run`].
    pub run_id: u128,
    /// Who may write to the copy.
    pub status: CopyStatus,
    /// Where the last run has read from.
    pub source: CopySource,
    /// The end of the source's log at that run's start. A later run's source must continue it.
    pub source_head: SegmentLink,
    /// The copy's log is contiguous at least up to here.
    pub head: SegmentLink,
    /// On the copy's bucket clock. All that the source had committed before it is at or below `head`.
    pub complete_time: Timestamp,
    /// `None` until the first copy is complete.
    pub base: Option<CopyBase>,
    /// Earlier records, and the objects that only their bases reference, may be deleted.
    pub oldest_index: u64,
    /// Set by the record with which `logkv promote` opens the copy.
    #[serde(default)]
    pub promoted_log: Option<PromotedLog>,
    /// The format of `base`, if that is above 4. It is stored as the envelope's version, until the copy is opened.
    #[serde(skip)]
    pub base_version: Option<FormatVersion>,
}

/// The part of its source's log that a promoted copy has kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PromotedLog {
    /// The source's segments from here on are not in the log, although the bucket may hold some.
    pub copied_end: Position,
    /// Inclusive.
    pub last_txid: Txid,
}

impl Stored for CopyRecord {
    const MAGIC: [u8; 4] = *b"LKCR";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn decode_body(version: FormatVersion, body: &[u8]) -> Result<Self, String> {
        let mut record: Self = decode_message_pack(body)?;
        record.set_base_version(version);
        Ok(record)
    }

    /// A sequencer on the copy reads no other object. One of an earlier release retries a newer record without end,
    /// so it must be able to read that of the promotion, after which it exits on the claim.
    fn get_format_version(&self) -> FormatVersion {
        let version = self.base_version.filter(|_| self.status != CopyStatus::Opened);
        version.unwrap_or(Self::FORMAT_VERSION)
    }

    fn matches_name(&self, name: &str) -> bool {
        name == Self::get_object_name(self.index)
    }
}

impl CopyRecord {
    /// Returns the name of the record at `index`.
    pub fn get_object_name(index: u64) -> String {
        format!("{COPY_RECORD_PREFIX}{:016x}", !index)
    }

    /// Returns whether `name` is that of a record.
    pub fn is_object_name(name: &str) -> bool {
        Self::parse_index(name).is_some()
    }

    /// Parses the result of [`Self::get_object_name`].
    pub fn parse_index(name: &str) -> Option<u64> {
        let index = !u64::from_str_radix(name.strip_prefix(COPY_RECORD_PREFIX)?, 16).ok()?;
        (name == Self::get_object_name(index)).then_some(index)
    }

    /// Returns the metadata of the newest record.
    pub async fn find_newest(bucket: &BucketClient) -> Result<Option<ObjectInfo>, BucketError> {
        bucket.find_first(COPY_RECORD_PREFIX, "", Self::is_object_name).await
    }

    /// Reads the newest record, or returns `None` if `bucket` has never held a copy.
    pub async fn read_newest(bucket: &BucketClient) -> Result<Option<Self>, BucketError> {
        let mut missing_name = String::new();
        while let Some(ObjectInfo { name, .. }) = Self::find_newest(bucket).await? {
            match bucket.get_stored(&name).await {
                // It has expired since the listing.
                Err(BucketError::NotFound(_)) if name != missing_name => missing_name = name,
                outcome => return outcome.map(Some),
            }
        }
        Ok(None)
    }

    /// Stores this record, and returns its modification time unless another is the newest.
    pub async fn append(&self, bucket: &BucketClient) -> Result<Option<Timestamp>, BucketError> {
        let name = Self::get_object_name(self.index);
        if bucket.create(&name, self.encode().into()).await? != CreateOutcome::Created {
            return Ok(None);
        }
        // After a long pause, the name may be that of an expired record.
        let newest = Self::find_newest(bucket).await?.filter(|object| object.name == name);
        Ok(newest.map(|object| object.last_modified.into()))
    }

    /// Returns the base, or fails if the first copy is not complete.
    pub fn require_base(&self) -> Result<&CopyBase, BucketError> {
        let message =
            "the root holds an incomplete backup; repeat the `logkv backup` that writes to it";
        self.base.as_ref().ok_or_else(|| BucketError::Refused(message.into()))
    }

    /// Records that the state of `base` has enabled `version`.
    pub fn set_base_version(&mut self, version: FormatVersion) {
        self.base_version =
            Some(version.get_envelope_version()).filter(|version| *version > Self::FORMAT_VERSION);
    }

    /// Records in `run_id` that the source assigns the txids of `lane`.
    pub fn set_source_lane(&mut self, lane: TxidLane) {
        let entry = RUN_ID_LANE_TAGS.into_iter().find(|(other, _)| *other == lane);
        let (_, tag) = entry.expect("each lane has a tag");
        self.run_id = (u128::from(tag) << 64) | u128::from(self.run_id as u64);
    }

    /// Records in `run_id` that the run is no follower.
    pub fn mark_backup_run(&mut self) {
        self.run_id &= !(u128::from(u16::MAX) << RUN_ID_BACKUP_TAG_SHIFT);
        self.run_id |= u128::from(RUN_ID_BACKUP_TAG) << RUN_ID_BACKUP_TAG_SHIFT;
    }

    /// Returns whether the run copies the log only up to the state whose index it copies. Earlier releases do not
    /// record that.
    pub fn is_backup_run(&self) -> bool {
        (self.run_id >> RUN_ID_BACKUP_TAG_SHIFT) as u16 == RUN_ID_BACKUP_TAG
    }

    /// Returns the lane of this copy once it is opened, which is opposite to its source's. `state` is the end of the
    /// log in `bucket`.
    ///
    /// Unless `run_id` names the source's lane, that follows from the last epoch that had a lane: each copy that was
    /// opened after it has changed to the other one.
    pub async fn select_lane(
        &self,
        bucket: &BucketClient,
        state: &Checkpoint,
    ) -> Result<TxidLane, BucketError> {
        let tag = (self.run_id >> 64) as u64;
        if let Some((lane, _)) = RUN_ID_LANE_TAGS.into_iter().find(|(_, other)| *other == tag) {
            return Ok(lane.get_opposite());
        }
        let gap = state.control.settings.txid_gaps.values().rfind(|gap| gap.get_lane().is_some());
        let (last_epoch, claimant_id) = (state.head.end.epoch, gap.map(|gap| gap.claimant_id));
        let (_, claims) = EpochClaim::find_by_claimant(bucket, last_epoch, claimant_id).await?;
        let (reader, mut copy_ids) =
            (LogReader::new(bucket.clone(), self.store_id), BTreeSet::new());
        for claims in claims.chunks(CONCURRENT_HEADER_READS) {
            let reads = claims.iter().map(|claim| find_opened_copy_id(&reader, claim));
            copy_ids.extend(try_join_all(reads).await?.into_iter().flatten());
        }
        // The copy's own opening may have expired, or be yet to come.
        let is_own_gap = state.control.copy_id.is_none()
            && gap.is_some_and(|gap| gap.start_txid >= self.head.last_txid);
        if !is_own_gap {
            copy_ids.insert(self.copy_id);
        }
        let lane = gap.and_then(TxidGap::get_lane).unwrap_or_default();
        Ok(if copy_ids.len() % 2 == 0 { lane } else { lane.get_opposite() })
    }

    /// Returns whether only `logkv promote` can make the copy a store.
    pub fn awaits_promotion(&self) -> bool {
        matches!(self.status, CopyStatus::Following | CopyStatus::Promoting)
    }

    /// Returns the error of [`Self::open_store`] for a copy that awaits its promotion.
    pub fn create_promotion_refusal() -> BucketError {
        BucketError::Refused(
            "the root holds a continuous copy; complete `logkv promote` first".into(),
        )
    }

    /// Makes a backup a store, which no command extends any more. A sequencer must call this before it loads a
    /// state. Fails if `bucket` holds a copy that is incomplete or needs a promotion. Returns the newest record.
    pub async fn open_store(bucket: &BucketClient) -> Result<Option<Self>, BucketError> {
        while let Some(record) = Self::read_newest(bucket).await? {
            record.require_base()?;
            match record.status {
                CopyStatus::Opened => return Ok(Some(record)),
                CopyStatus::Backup => {
                    let (index, status) = (record.index + 1, CopyStatus::Opened);
                    Self { index, status, ..record }.append(bucket).await?;
                }
                CopyStatus::Following | CopyStatus::Promoting => {
                    return Err(Self::create_promotion_refusal());
                }
            }
        }
        Ok(None)
    }

    /// Returns the newest retained base whose log ends below `txid`, or else the oldest. One that ends at `txid`
    /// may follow a destructive setting, which has no txid.
    pub async fn find_recovery_point(
        &self,
        bucket: &BucketClient,
        txid: Txid,
    ) -> Result<CopyBase, BucketError> {
        let read_base = |index| Self::read_base(bucket, index);
        let is_included =
            async |index| Ok(read_base(index).await?.is_none_or(|base| base.head.last_txid < txid));
        let first_index = self.find_last_index(is_included).await?.unwrap_or(self.oldest_index);
        for index in first_index..self.index {
            if let Some(base) = read_base(index).await? {
                return Ok(base);
            }
        }
        self.require_base().cloned()
    }

    /// Returns the first retained base whose log reaches `epoch`.
    pub async fn find_base_in_epoch(
        &self,
        bucket: &BucketClient,
        epoch: Epoch,
    ) -> Result<Option<CopyBase>, BucketError> {
        let is_earlier = async |index| {
            Ok(Self::read_base(bucket, index).await?.is_none_or(|base| base.head.end.epoch < epoch))
        };
        match self.find_last_index(is_earlier).await?.map_or(self.oldest_index, |last| last + 1) {
            index if index <= self.index => Self::read_base(bucket, index).await,
            _ => Ok(None),
        }
    }

    async fn read_base(bucket: &BucketClient, index: u64) -> Result<Option<CopyBase>, BucketError> {
        bucket.get_stored::<Self>(&Self::get_object_name(index)).await.map(|record| record.base)
    }

    /// Returns the index of the last retained record that was stored by `time`.
    pub async fn find_index_by_time(
        &self,
        bucket: &BucketClient,
        time: Timestamp,
    ) -> Result<Option<u64>, BucketError> {
        let is_included = |index| async move {
            let object = allow_absence(bucket.head(&Self::get_object_name(index)).await)?;
            Ok(object.is_some_and(|object| Timestamp::from(object.last_modified) <= time))
        };
        self.find_last_index(is_included).await
    }

    /// Bisects the retained records, of which `is_included` accepts a prefix.
    async fn find_last_index<F: Future<Output = Result<bool, BucketError>>>(
        &self,
        is_included: impl Fn(u64) -> F,
    ) -> Result<Option<u64>, BucketError> {
        let (mut start, mut end) = (self.oldest_index, self.index + 1);
        while start < end {
            let middle = start.midpoint(end);
            match is_included(middle).await? {
                true => start = middle + 1,
                false => end = middle,
            }
        }
        Ok((start > self.oldest_index).then(|| start - 1))
    }
}

/// Returns the ID of the copy that the epoch of `claim` has promoted or opened, as far as the bucket still shows it.
async fn find_opened_copy_id(
    reader: &LogReader,
    claim: &EpochClaim,
) -> Result<Option<u128>, BucketError> {
    let promoted_id = (claim.promotion_epoch == claim.epoch).then_some(claim.claimant_id);
    match reader.read_header(claim.epoch.get_position(0)).await {
        // A sequencer opens another tool's copy under its own ID, and keeps the lane.
        Ok(header) => Ok(promoted_id.or((header.control_records.iter())
            .find_map(ControlRecord::get_opened_copy_id)
            .filter(|id| *id != claim.claimant_id))),
        Err(BucketError::NotFound(_)) => Ok(promoted_id),
        // A seal, as after the claim of another copy's promotion.
        Err(BucketError::Corrupt { .. }) => Ok(None),
        Err(error) => Err(error),
    }
}
