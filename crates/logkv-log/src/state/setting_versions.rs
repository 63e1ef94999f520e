//! The version of each setting, and the requests that have recently changed one (journal/settings-versions.md).

use derive_more::Display;
use imbl::OrdMap;
use logkv_protocol::limits::MAX_REQUEST_ID_AGE;
use logkv_protocol::{RequestId, Timestamp};
use serde::{Deserialize, Serialize};

use super::settings::deserialize_map;

/// A part of the settings whose changes do not commute.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display)]
pub enum Setting {
    /// The store's retention.
    #[display("the store's retention")]
    Retention,
    /// A tenant's retention.
    #[display("the retention of tenant {_0}")]
    TenantRetention(String),
    /// A tenant's limits.
    #[display("the limits of tenant {_0}")]
    TenantLimits(String),
    /// A tenant's token generation.
    #[display("the token generation of tenant {_0}")]
    TenantTokens(String),
    /// The incarnation of a tenant's name, which a deletion ends.
    #[display("the incarnation of tenant {_0}")]
    TenantIncarnation(String),
    /// Whether the node with this URL is drained.
    #[display("the drain of node {_0}")]
    NodeDrain(String),
    /// Whether the fast log is enabled, and its buckets.
    #[display("the fast log")]
    FastLog,
}

impl Setting {
    /// Returns the setting that a deletion of this one's tenant changes.
    pub fn find_incarnation(&self) -> Option<Self> {
        match self {
            Self::Retention | Self::TenantIncarnation(_) | Self::NodeDrain(_) | Self::FastLog => {
                None
            }
            Self::TenantRetention(tenant)
            | Self::TenantLimits(tenant)
            | Self::TenantTokens(tenant) => Some(Self::TenantIncarnation(tenant.clone())),
        }
    }
}

/// A setting's last change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SettingVersion {
    /// Above that of every earlier change of any setting, or 0 without a change. It is the time of the
    /// change, since a count could equal one that the original of a restored store has reported.
    pub version: Timestamp,
    /// Only release 0.5 reads it: the earliest request ID that may replace the change without naming a version.
    pub min_request_time: Timestamp,
}

/// Records that a request has changed `setting`, in the same segment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VersionRecord {
    /// The setting that changed.
    pub setting: Setting,
    /// Its new version.
    pub version: SettingVersion,
    /// Its ID and content hash. A deletion has none, since it is a write.
    pub request: Option<(RequestId, u64)>,
}

/// The result of all [`VersionRecord`]s.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SettingVersions {
    /// The highest version.
    pub last_version: Timestamp,
    #[serde(deserialize_with = "deserialize_map")]
    versions: OrdMap<Setting, SettingVersion>,
    /// Invariant: `content_hashes` has every applied request whose ID was created from this time on.
    pub request_horizon: Timestamp,
    /// The IDs sort by their creation time.
    #[serde(deserialize_with = "deserialize_map")]
    pub content_hashes: OrdMap<RequestId, u64>,
}

impl SettingVersions {
    /// Returns the version of the last change of `setting`, or 0.
    pub fn get_version(&self, setting: &Setting) -> Timestamp {
        self.versions.get(setting).map_or(Timestamp(0), |entry| entry.version)
    }

    /// Stores the version of `record`.
    pub fn apply_record(&mut self, record: &VersionRecord) -> Result<(), String> {
        let version = record.version.version;
        if version <= self.last_version {
            return Err(format!("settings version {version} is not above {}", self.last_version));
        }
        self.last_version = version;
        self.versions.insert(record.setting.clone(), record.version);
        self.content_hashes.extend(record.request);
        self.request_horizon = self.request_horizon.max(version - MAX_REQUEST_ID_AGE);
        while let Some(&(request_id, _)) = self.content_hashes.get_min()
            && request_id.get_creation_time() < self.request_horizon
        {
            self.content_hashes.remove(&request_id);
        }
        Ok(())
    }
}
