//! The rules that keep a transaction of an interrupted bulk command from following the next command's start.

use std::time::Duration;

use logkv_log::state::{BulkFence, ControlRecord};
use logkv_protocol::{Error, ErrorCode, Result, Timestamp};

use super::appender::{Appender, RETRY_DELAY, Write};
use super::log::ActiveLog;

impl<R> Appender<R> {
    /// Fails if a fence above the `fence_version` of `write` covers one of its keys.
    pub(super) fn check_bulk_fences(&self, write: &Write<R>) -> Result<()> {
        let Some(version) = write.read_set.as_ref().and_then(|read_set| read_set.fence_version)
        else {
            return Ok(());
        };
        let (fences, view) = (&self.proposed_control.bulk_fences, write.transaction.get_view());
        let keys = view.iterate_changes().map(|change| change.key);
        let Some(prefix) = fences.find_prefix(write.transaction.tenant_hash, version, keys) else {
            return Ok(());
        };
        let message = format!("prefix {prefix:?} was fenced after fence_version {}", version.0);
        let mut error = Error::new(ErrorCode::ConditionFailed, message);
        error.fence_version = Some(fences.get_last_version().0);
        Err(error)
    }

    fn propose_bulk_fence(&mut self, fence: BulkFence, now: Timestamp) -> Result<Timestamp> {
        // A tenant must not use the space that is reserved for the operator's changes.
        if self.is_bucket_full {
            return Err(Error::throttled("the bucket is full", RETRY_DELAY));
        }
        let version =
            self.create_version(self.proposed_control.bulk_fences.get_last_version(), now);
        self.propose_record(ControlRecord::FenceBulkWrites(version, fence))
            .expect("the version is above the last");
        Ok(version)
    }

    /// Returns a time above `last_version` that the commit time of the open batch reaches.
    pub(super) fn create_version(&mut self, last_version: Timestamp, now: Timestamp) -> Timestamp {
        self.close_time(now.max(last_version + Duration::from_micros(1)));
        self.min_commit_time
    }
}

impl ActiveLog {
    /// Returns the version of `fence`, once it and every write that precedes it are committed.
    pub async fn commit_bulk_fence(&self, fence: BulkFence) -> Result<Timestamp> {
        let now = self.get_store_time();
        let version = self.update_appender(|appender| appender.propose_bulk_fence(fence, now))?;
        self.wait_until_accepted_is_committed().await;
        Ok(version)
    }
}
