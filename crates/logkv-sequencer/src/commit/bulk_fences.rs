//! The rules that keep a transaction of an interrupted bulk command from following the next command's start.

use std::time::Duration;

use logkv_log::state::{BulkFence, ControlRecord, ControlState, Setting};
use logkv_protocol::{Error, ErrorCode, Result, Timestamp};
use logkv_runtime::Instant;

use super::appender::{Appender, RETRY_DELAY, Write};
use super::log::ActiveLog;

impl<R> Appender<R> {
    /// Fails if a fence above the `fence_version` of `write` covers one of its keys. It searches each key, so it is
    /// the last check: the write is then charged either to the tenant's limits or to its writer's budget.
    pub(super) fn check_bulk_fences(&mut self, write: &Write<R>, now: Instant) -> Result<()> {
        let Some(version) = write.read_set.as_ref().and_then(|read_set| read_set.fence_version)
        else {
            return Ok(());
        };
        let (control, transaction) = (&self.proposed_control, &write.transaction);
        self.refusal_budgets.check_budget(transaction, now)?;
        let (fences, view) = (&control.bulk_fences, transaction.get_view());
        let setting = Setting::TenantIncarnation(view.get_tenant().get_public_name().to_owned());
        let deletion_version = control.setting_versions.get_version(&setting);
        let keys = view.iterate_changes().map(|change| change.key);
        // A deletion fences every key, so that no answer depends on the deleted tenant's prefixes.
        let prefix = match version < deletion_version {
            true => Some(""),
            false => fences.find_prefix(view.get_tenant(), version, keys),
        };
        let Some(prefix) = prefix else { return Ok(()) };
        self.refusal_budgets.charge_attempt(transaction, transaction.change_count, now);
        let message = format!("prefix {prefix:?} was fenced after fence_version {}", version.0);
        let mut error = Error::new(ErrorCode::ConditionFailed, message);
        error.fence_version = Some(fences.get_last_version().max(deletion_version).0);
        Err(error)
    }

    fn propose_bulk_fence(&mut self, fence: BulkFence, now: Timestamp) -> Result<Timestamp> {
        // A tenant must not use the space that is reserved for the operator's changes.
        if self.is_bucket_full {
            return Err(Error::throttled("the bucket is full", RETRY_DELAY));
        }
        // A refusal may have returned the version of a deletion, which this fence must exceed.
        let ControlState { bulk_fences, setting_versions, .. } = &self.proposed_control;
        let last_version = bulk_fences.get_last_version().max(setting_versions.last_version);
        let version = self.create_version(last_version, now);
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
