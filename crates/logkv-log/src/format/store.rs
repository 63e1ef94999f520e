//! The object that identifies a store.

use logkv_storage::envelope::{FormatVersion, Stored, decode_postcard};
use logkv_storage::{BucketClient, BucketError};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::origin::{create_origin_marker, create_partial_root_refusal, is_store};
use super::{Epoch, EpochClaim, SegmentHeader, find_bucket_defect, find_log_object};
use crate::copy::{CopyRecord, CopyStatus};

/// The object `store`, which the first sequencer creates.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "(u128, ())", from = "(u128, IgnoredAny)")]
pub struct StoreDescriptor {
    /// Its low 80 bits are random. Every copy has it, since the segments do.
    pub store_id: u128,
}

/// The second field had the keys of the tokens of releases 0.1 to 0.3. No copy gets them.
impl From<(u128, IgnoredAny)> for StoreDescriptor {
    fn from((store_id, _): (u128, IgnoredAny)) -> Self {
        Self { store_id }
    }
}

impl From<StoreDescriptor> for (u128, ()) {
    fn from(descriptor: StoreDescriptor) -> Self {
        (descriptor.store_id, ())
    }
}

impl Stored for StoreDescriptor {
    const MAGIC: [u8; 4] = *b"LKST";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn decode_postcard_body(version: FormatVersion, body: &[u8]) -> Result<Self, String> {
        type Secret = [u128; 2];
        let store_id = match version >= FormatVersion::V3 {
            true => decode_postcard::<(u128, Secret, Vec<[u8; 32]>)>(body)?.0,
            false => decode_postcard::<(u128, Secret)>(body)?.0,
        };
        Ok(Self { store_id })
    }
}

impl StoreDescriptor {
    /// The name of the object.
    pub const OBJECT_NAME: &str = "store";

    /// Reads the descriptor.
    pub async fn read(bucket: &BucketClient) -> Result<Self, BucketError> {
        bucket.get_stored(Self::OBJECT_NAME).await
    }

    /// Reads the descriptor, and creates the store if the bucket has no object of one. Refuses a bucket
    /// without an atomic create, an incomplete backup, and a root that may be a partly deleted copy.
    pub async fn read_or_create(bucket: &BucketClient) -> Result<Self, BucketError> {
        Ok(Self::read_or_create_with_record(bucket).await?.0)
    }

    /// Like [`Self::read_or_create`], but also returns the newest copy record from before the call.
    pub async fn read_or_create_with_record(
        bucket: &BucketClient,
    ) -> Result<(Self, Option<CopyRecord>), BucketError> {
        let (descriptor, record, claim, completeness, defect) = futures::join!(
            Self::read(bucket),
            CopyRecord::read_newest(bucket),
            EpochClaim::find_newest(bucket, Epoch(0)),
            require_earlier_completion(bucket),
            find_bucket_defect(bucket)
        );
        if let Some(defect) = defect? {
            return Err(BucketError::Refused(defect));
        }
        completeness?;
        let record = record?;
        if let Some(record) = &record {
            record.require_base()?;
            if record.awaits_promotion() {
                return Err(CopyRecord::create_promotion_refusal());
            }
        }
        match claim {
            // No sequencer can claim after it.
            Err(BucketError::Corrupt { .. }) => {}
            claim if descriptor.is_ok() => require_store(bucket, record.as_ref(), claim?).await?,
            _ => {}
        }
        if record.as_ref().is_some_and(|record| record.status != CopyStatus::Opened) {
            CopyRecord::open_store(bucket).await?;
        }
        if !matches!(descriptor, Err(BucketError::NotFound(_))) {
            return Ok((descriptor?, record));
        }
        let existing_names =
            futures::try_join!(find_log_object(bucket), find_copied_object(bucket))?;
        let existing_name = existing_names.0.or(existing_names.1);
        if existing_name.is_none() {
            let store_id = create_origin_marker(bucket).await?;
            let descriptor = Self { store_id };
            bucket.create(Self::OBJECT_NAME, descriptor.encode().into()).await?;
        }
        // Another process may have created the store since the first read.
        match (Self::read(bucket).await, existing_name) {
            (Err(BucketError::NotFound(_)), Some(name)) => Err(BucketError::corrupt(
                Self::OBJECT_NAME,
                format!(
                    "it is missing, but {name} exists; restore its previous version or a whole backup, or create the store in an empty root"
                ),
            )),
            (outcome, _) => Ok((outcome?, record)),
        }
    }

    /// Fails if `bucket` holds a backup that is still being copied or verified.
    pub async fn require_complete(bucket: &BucketClient) -> Result<(), BucketError> {
        let (record, ()) = futures::try_join!(
            CopyRecord::read_newest(bucket),
            require_earlier_completion(bucket)
        )?;
        record.map_or(Ok(()), |record| record.require_base().map(drop))
    }
}

/// Fails unless [`is_store`] accepts `bucket`.
async fn require_store(
    bucket: &BucketClient,
    record: Option<&CopyRecord>,
    claim: Option<EpochClaim>,
) -> Result<(), BucketError> {
    if !is_store(bucket, record, claim.as_ref()).await? {
        return Err(create_partial_root_refusal());
    }
    Ok(())
}

/// Fails if `bucket` holds a backup that release 0.3 has not completed.
async fn require_earlier_completion(bucket: &BucketClient) -> Result<(), BucketError> {
    match futures::join!(bucket.head("backup-run-0"), bucket.head("backup-complete")) {
        (Err(BucketError::NotFound(_)), _) | (_, Ok(_)) => Ok(()),
        (Ok(_), Err(BucketError::NotFound(_))) => Err(BucketError::Refused(
            "the root holds an incomplete backup, with backup-run-0 and without backup-complete; \
             repeat the `logkv backup` of release 0.3 that writes to it"
                .into(),
        )),
        (Err(error), _) | (_, Err(error)) => Err(error),
    }
}

/// Returns the store's ID, if the object `name` with `bytes` is its descriptor or a segment.
pub fn decode_store_id(name: &str, bytes: &[u8]) -> Option<u128> {
    (StoreDescriptor::decode(name, bytes).map(|descriptor| descriptor.store_id))
        .or_else(|_| SegmentHeader::parse(name, bytes).map(|header| header.store_id))
        .ok()
}

/// Returns the name of a layer or of the marker of release 0.2, with which a copy may start.
async fn find_copied_object(bucket: &BucketClient) -> Result<Option<String>, BucketError> {
    let is_layer = |name: &str| name.ends_with(".keys");
    let (index, snapshots, marker) = futures::try_join!(
        bucket.find_first("index/", "", is_layer),
        bucket.find_first("snapshots/", "", is_layer),
        bucket.find_first("incomplete-backup", "", |name| !name.contains('/')),
    )?;
    Ok(index.or(snapshots).or(marker).map(|object| object.name))
}
