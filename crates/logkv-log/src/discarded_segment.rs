//! The evidence that `logkv promote --through` of release 0.4 has discarded a segment.
//!
//! That release writes no loss marker, but the promoted bucket keeps the segment. A copy must not
//! have it, since it continues the log at the same link as the promotion's. So it has a [`DiscardedSegment`] instead.

use logkv_protocol::Txid;
use logkv_storage::envelope::{FormatVersion, Stored};
use logkv_storage::{BucketClient, BucketError, allow_damage};
use serde::{Deserialize, Serialize};

use crate::format::{Epoch, SegmentHeader};
use crate::reader::LogReader;

/// Describes the source's segment that the segment of a promotion has replaced.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct DiscardedSegment {
    /// Inclusive.
    pub last_txid: Txid,
}

impl Stored for DiscardedSegment {
    const MAGIC: [u8; 4] = *b"LKDS";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;
}

impl DiscardedSegment {
    /// Returns the name of the object for the promotion that has claimed `epoch`.
    pub fn get_object_name(epoch: Epoch) -> String {
        format!("copy/discarded/{:010}", epoch.0)
    }

    /// Returns the segment that the promotion's segment `header` has replaced, if `bucket` holds or describes that.
    pub async fn find_in_bucket(
        bucket: &BucketClient,
        header: &SegmentHeader,
    ) -> Result<Option<Self>, BucketError> {
        let (reader, end) = (LogReader::new(bucket.clone(), header.store_id), header.previous.end);
        let later_epochs = (end.epoch.0 + 1..header.position.epoch.0).map(Epoch);
        for position in [end].into_iter().chain(later_epochs.map(|epoch| epoch.get_position(0))) {
            // A seal is no segment.
            let other = allow_damage(reader.read_header(position).await)?;
            if let Some(other) = other.filter(|other| other.previous == header.previous) {
                return Ok(Some(Self { last_txid: other.get_link().last_txid }));
            }
        }
        allow_damage(bucket.get_stored(&Self::get_object_name(header.position.epoch)).await)
    }
}
