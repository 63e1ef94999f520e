//! The control records of formats 1 to 3. Postcard stores a variant as its index.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD_NO_PAD;
use logkv_protocol::{TenantHash, Timestamp, Txid};
use logkv_storage::envelope::{FormatVersion, decode_postcard};
use serde::{Deserialize, Serialize};

use super::TimeEntry;

/// `unmerged_delta_count`, `live_size_bytes`, `stored_size_bytes` and `median_hash`.
pub(super) type IndexSummary = (u64, u64, u64, Option<TenantHash>);
/// `name` and `txid`.
pub(super) type SnapshotReference = (String, Txid);
/// `writes_per_s`, `reads_per_s` and `watch_count`.
pub(super) type TenantLimits = (Option<u64>, Option<u64>, Option<u64>);
/// `key`, `content_hash` and `creation_time`.
type RequestIdentity = (u64, u64, Timestamp);
/// `index` and `txid`.
type FailedRead = (u32, Txid);

#[derive(Serialize, Deserialize)]
pub(super) enum ControlRecord {
    CreateStore { shard_count: u64, retention: Duration },
    AssignIndexer { shard_id: u64, node_id: u64 },
    CommitManifest(ManifestCommit),
    SplitShard { shard_id: u64, hash: TenantHash },
    AdvanceFloor(TimeEntry),
    ArchiveTimes(Timestamp),
    ChangeSettings(SettingsChange),
    RecordClock(ClockRecord),
    RefuseRequest(RequestIdentity, FailedRead),
}

#[derive(Serialize, Deserialize)]
pub(super) enum SettingsChange {
    SetRetention(Duration),
    SetTenantLimits { tenant: String, limits: TenantLimits },
    RevokeToken { token_id: String, expiry_time: Timestamp },
    UpgradeFormat(FormatVersion),
    RecordFirstTimer,
    ChangeTenant(String, TenantChange),
    AdvanceClassFloors(Vec<(Duration, Txid)>),
    SkipTxids(TxidGap),
}

#[derive(Serialize, Deserialize)]
pub(super) enum TenantChange {
    SetRetention(Option<Duration>),
    Delete(Txid),
    RevokeTokens(u64),
}

#[derive(Serialize, Deserialize)]
pub(super) struct ManifestCommit {
    shard_id: u64,
    generation: u64,
    previous_manifest_name: Option<String>,
    manifest_name: String,
    watermark: Txid,
    flushed_checksum: u64,
    summary: IndexSummary,
    snapshot: Option<SnapshotReference>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ClockRecord {
    origins: Vec<(String, Timestamp)>,
    steps: Vec<(Timestamp, Duration)>,
    pub step_sum_us: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct TxidGap {
    #[serde(skip_serializing)]
    _copy_id: u64,
    pub start_txid: Txid,
    end_txid: Txid,
}

impl ControlRecord {
    /// Returns the *embedded* record in `token_id`, or `None` for the ID of a token. Release 0.3 stored the records
    /// that formats 1 and 2 lack as IDs of revoked tokens.
    pub fn decode_token_id(token_id: &str) -> Option<Self> {
        let bytes = BASE64_STANDARD_NO_PAD.decode(token_id.strip_prefix("record:")?).ok()?;
        let record = decode_postcard(&bytes).ok()?;
        matches!(record, Self::RecordClock(_) | Self::RefuseRequest(..)).then_some(record)
    }

    /// Returns the record that this one embeds, or else this one.
    pub fn extract_embedded(self) -> Self {
        let Self::ChangeSettings(SettingsChange::RevokeToken { token_id, .. }) = &self else {
            return self;
        };
        Self::decode_token_id(token_id).unwrap_or(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::legacy::convert_value;
    use crate::shard::ShardId;
    use crate::state;

    #[test]
    fn records_that_no_fixture_has_are_converted() {
        let floors =
            state::SettingsChange::AdvanceClassFloors(vec![(Duration::new(60, 5), Txid(9))]);
        for (bytes, expected) in [
            (&[3, 2, 77][..], state::ControlRecord::SplitShard(ShardId(2), TenantHash(77))),
            (&[6, 6, 1, 60, 5, 9], state::ControlRecord::ChangeSettings(floors)),
        ] {
            let record: ControlRecord = decode_postcard(bytes).unwrap();
            assert_eq!(convert_value(&record), Ok(expected));
        }
    }
}
