//! The name of the manifest with the highest watermark, which one listing finds.
//!
//! It is only a hint for the search for lost segments, which otherwise lists the whole index. The manifest
//! is the proof, so a hint that is missing, outdated or corrupt never keeps a store from opening.

use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError};
use serde::{Deserialize, Serialize};

use super::{WATERMARK_PREFIX, is_log_object};

/// The object `watermarks/<position>`.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct WatermarkHint {
    /// A manifest that was committed at that position.
    pub manifest_name: String,
}

impl Stored for WatermarkHint {
    const MAGIC: [u8; 4] = *b"LKWH";
}

impl WatermarkHint {
    /// Returns the hint with the highest position, unless `bucket` has none, or that is corrupt or was replaced
    /// after its listing.
    pub async fn read_newest(bucket: &BucketClient) -> Result<Option<Self>, BucketError> {
        let Some(object) = bucket.find_first(WATERMARK_PREFIX, "", is_log_object).await? else {
            return Ok(None);
        };
        match bucket.get_stored(&object.name).await {
            Err(error) if error.get_damaged_name().is_some() => Ok(None),
            outcome => outcome.map(Some),
        }
    }
}
