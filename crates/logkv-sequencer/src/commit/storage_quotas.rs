//! The rules that refuse the puts of a tenant over its `storage_bytes` (journal/storage-quota.md).
//!
//! A refusal rests on an exact size that includes every delete acknowledged before the put arrived. If the
//! last one does not, the put waits for another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use logkv_log::format::SummarizedTransaction;
use logkv_log::state::ControlRecord;
use logkv_log::usage::SizeMeasurement;
use logkv_log::wire::{KeyRule, SizeChange};
use logkv_protocol::{Error, Tenant, Txid};
use logkv_runtime::Instant;
use tokio::sync::Notify;

use super::appender::{Appender, RETRY_DELAY, Write};
use super::log::ActiveLog;

const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(2);

/// What this term knows of a tenant with an excess size.
#[derive(Clone, Copy)]
struct ExcessTxids {
    measured_txid: Txid,
    /// An upper bound.
    last_write_txid: Txid,
}

#[derive(Default)]
pub(super) struct StorageQuotas {
    /// By stored name.
    txids: BTreeMap<String, ExcessTxids>,
    /// The tenants whose puts wait for a measurement.
    requested_names: BTreeSet<String>,
    request_signal: Arc<Notify>,
}

/// A put's wait for a measurement at `min_txid` or later.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) struct SizeWait {
    min_txid: Txid,
    pub deadline: Instant,
}

/// Why a write gets no txid now.
pub(super) struct QuotaRefusal {
    pub error: Error,
    /// Present if a measurement may still admit the write.
    pub wait: Option<SizeWait>,
}

/// Returns whether `write` has a put or an add, which is encoded as a delete.
fn has_value<R>(write: &Write<R>) -> bool {
    let mut reads = write.read_set.iter().flat_map(|read_set| &read_set.reads);
    write.transaction.get_view().iterate_changes().any(|change| change.value.is_some())
        || reads.any(|read| matches!(read.rule, KeyRule::Add { .. }))
}

/// Returns whether a tenant of `size_bytes` would fit in `quota_bytes` if all of its keys shrank as in `change`.
///
/// Of any transactions on distinct keys that together bring a tenant within its quota, at least one does. A
/// tenant cannot keep writing this way, since each such write shrinks its keys by that factor.
fn is_sufficient_reduction(change: SizeChange, size_bytes: u64, quota_bytes: u64) -> bool {
    u128::from(change.new_bytes) * u128::from(size_bytes)
        <= u128::from(change.old_bytes) * u128::from(quota_bytes)
}

impl<R> Appender<R> {
    /// Judges `write`, whose earlier refusal had `wait`.
    #[inline]
    pub(super) fn check_storage_quota(
        &mut self,
        write: &Write<R>,
        wait: Option<SizeWait>,
        now: Instant,
    ) -> Option<QuotaRefusal> {
        let control = &self.proposed_control;
        if !control.usage.has_excess_size(write.transaction.tenant_hash) {
            return None;
        }
        // A waiting write has a value, and its mutations are not read again.
        if wait.is_none() && !has_value(write) {
            return None;
        }
        let tenant = write.transaction.get_view().get_tenant();
        let size_bytes = control.usage.find_excess_size(tenant)?;
        let quota_bytes =
            control.settings.find_storage_quota(tenant).filter(|quota| size_bytes > *quota)?;
        let size_change = write.read_set.as_ref().and_then(|read_set| read_set.size_change);
        if size_change
            .is_some_and(|change| is_sufficient_reduction(change, size_bytes, quota_bytes))
        {
            return None;
        }
        let (quotas, committed_txid) =
            (&mut self.storage_quotas, self.state.committed.head.last_txid);
        let unknown = ExcessTxids { measured_txid: Txid::ZERO, last_write_txid: Txid::MAX };
        let txids = quotas.txids.get(tenant.name).copied().unwrap_or(unknown);
        let wait = wait.unwrap_or(SizeWait {
            min_txid: txids.last_write_txid.min(committed_txid),
            deadline: now + MEASUREMENT_TIMEOUT,
        });
        if txids.measured_txid >= wait.min_txid {
            let error = Error::quota_exceeded(tenant, size_bytes, quota_bytes);
            return Some(QuotaRefusal { error, wait: None });
        }
        quotas.requested_names.insert(tenant.name.into());
        quotas.request_signal.notify_one();
        let message = format!(
            "tenant {tenant} was over its storage_bytes of {quota_bytes}, and is being measured again"
        );
        Some(QuotaRefusal { error: Error::throttled(message, RETRY_DELAY), wait: Some(wait) })
    }

    /// Records that `transaction` has got `txid`, which outdates its tenant's excess size.
    #[inline]
    pub(super) fn outdate_excess_size(&mut self, transaction: &SummarizedTransaction, txid: Txid) {
        if self.proposed_control.usage.has_excess_size(transaction.tenant_hash)
            && let name = transaction.get_view().get_tenant().name
            && let Some(txids) = self.storage_quotas.txids.get_mut(name)
        {
            txids.last_write_txid = txid;
        }
    }

    fn propose_excess_size(&mut self, tenant: Tenant<'_>, size: Option<SizeMeasurement>) {
        let (last_write_txid, txids) = (self.get_last_txid(), &mut self.storage_quotas.txids);
        match size {
            Some(SizeMeasurement { txid: measured_txid, .. }) => {
                let entry = txids.entry(tenant.name.into());
                entry.or_insert(ExcessTxids { measured_txid, last_write_txid }).measured_txid =
                    measured_txid;
            }
            None => drop(txids.remove(tenant.name)),
        }
        let size_bytes = size.map(|size| size.size_bytes);
        if self.proposed_control.usage.find_excess_size(tenant) != size_bytes {
            self.propose_record(ControlRecord::RecordExcessSize(tenant.name.into(), size_bytes))
                .expect("RecordExcessSize is always valid");
        }
    }

    fn exceeds_quota(&self, tenant: Tenant<'_>, size_bytes: u64) -> bool {
        let quota = self.proposed_control.settings.find_storage_quota(tenant);
        quota.is_some_and(|quota_bytes| size_bytes > quota_bytes)
    }
}

impl ActiveLog {
    /// Compares the exact `size` of the stored `tenant` with its quota.
    pub fn apply_exact_size(&self, tenant: Tenant<'_>, size: SizeMeasurement) {
        self.update_appender(|appender| {
            let txids = appender.storage_quotas.txids.get(tenant.name);
            if txids.is_none_or(|txids| txids.measured_txid <= size.txid) {
                let is_excessive = appender.exceeds_quota(tenant, size.size_bytes);
                appender.propose_excess_size(tenant, is_excessive.then_some(size));
            }
        });
    }

    /// Removes the excess size of the stored `tenant`, if its quota was raised or has ended.
    pub fn review_excess_size(&self, tenant: Tenant<'_>) {
        self.update_appender(|appender| {
            let size = appender.proposed_control.usage.find_excess_size(tenant);
            if size.is_some_and(|size_bytes| !appender.exceeds_quota(tenant, size_bytes)) {
                appender.propose_excess_size(tenant, None);
            }
        });
    }

    /// Returns the stored names of the next tenants whose puts wait for a measurement.
    pub async fn wait_for_size_requests(&self) -> BTreeSet<String> {
        let signal = self.appender.lock().storage_quotas.request_signal.clone();
        signal.notified().await;
        std::mem::take(&mut self.appender.lock().storage_quotas.requested_names)
    }
}
