//! The counters that `GET /_control/stats` returns.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Method;
use crate::injector::Outcome;

/// The counters of the whole bucket, and of each top-level prefix.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    /// The sum over all prefixes.
    #[serde(flatten)]
    pub total: Counters,
    /// By the first path component of the key, such as `log`.
    pub prefixes: BTreeMap<String, Counters>,
    /// `scanned_marker_count` by the listing's prefix up to its last `/`, such as `checkpoints/state`.
    #[serde(default)]
    pub scanned_markers_by_directory: BTreeMap<String, u64>,
}

/// Counts since the start of the process, except for the last two.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    /// Authenticated S3 requests, whatever their outcome.
    pub request_count: u64,
    /// `PutObject` requests.
    pub put_count: u64,
    /// `GetObject` requests.
    pub get_count: u64,
    /// `HeadObject` requests.
    pub head_count: u64,
    /// `ListObjectsV2` requests.
    pub list_count: u64,
    /// `DeleteObject` and `DeleteObjects` requests.
    pub delete_count: u64,
    /// Requests answered with 503 `SlowDown`.
    pub throttled_count: u64,
    /// Requests with an injected 500, 409 or lost response.
    pub failed_count: u64,
    /// Bytes in the bodies of all PUTs, duplicates included.
    pub received_bytes: u64,
    /// Bytes in the bodies of the PUTs that stored an object.
    pub written_bytes: u64,
    /// Bytes of objects that GETs returned.
    pub read_bytes: u64,
    /// Objects that existed when they were deleted.
    pub deleted_object_count: u64,
    /// Delete markers that listings crossed, with the profile `versioned`.
    #[serde(default)]
    pub scanned_marker_count: u64,
    /// The objects that exist now.
    pub object_count: u64,
    /// Their total size.
    pub stored_bytes: u64,
}

impl Statistics {
    /// Records that a listing of `prefix` crossed `marker_count` delete markers.
    pub(crate) fn count_scanned_markers(&mut self, prefix: &str, marker_count: u64) {
        self.update_counters(prefix, |counters| counters.scanned_marker_count += marker_count);
        let directory = prefix.rsplit_once('/').map_or(prefix, |(directory, _)| directory);
        *self.scanned_markers_by_directory.entry(directory.to_owned()).or_default() += marker_count;
    }

    /// Applies `update` to the total and to the prefix of `key`.
    pub(crate) fn update_counters(&mut self, key: &str, update: impl Fn(&mut Counters)) {
        let prefix = key.split_once('/').map_or(key, |(prefix, _)| prefix);
        update(&mut self.total);
        update(self.prefixes.entry(prefix.to_owned()).or_default());
    }
}

impl Counters {
    pub(crate) fn count_request(&mut self, method: Method, outcome: Outcome) {
        self.request_count += 1;
        *match method {
            Method::Put => &mut self.put_count,
            Method::Get => &mut self.get_count,
            Method::Head => &mut self.head_count,
            Method::List => &mut self.list_count,
            Method::Delete | Method::Post => &mut self.delete_count,
        } += 1;
        match outcome {
            Outcome::Answered => {}
            Outcome::Throttled => self.throttled_count += 1,
            _ => self.failed_count += 1,
        }
    }
}
