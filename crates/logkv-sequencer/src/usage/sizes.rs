//! Decides which tenants the indexers measure, and collects the results (journal/storage-quota.md).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use logkv_log::shard::NodeId;
use logkv_log::state::ControlState;
use logkv_log::usage::{UsageRow, UsageTotals};
use logkv_log::wire::{SizePurpose, SizeTask};
use logkv_protocol::{Tenant, Txid};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::write_sums::WriteSum;
use crate::commit::ActiveLog;

/// It is below the timeout of a call.
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// A tenant near its quota is measured whenever it has written this share of it.
const MIN_QUOTA_STEP_PERCENT: u64 = 2;

/// By the txid of the tenant's last measurement and its name, so that the oldest is repeated first.
type TaskQueue = BTreeMap<(Txid, String), SizeTask>;
type TaskQueues = BTreeMap<(NodeId, SizePurpose), TaskQueue>;

/// The part of the committed usage that a term has in memory.
pub(super) struct KnownUsage {
    pub totals: Arc<UsageTotals>,
    /// The term's own writes that `totals` lack.
    pub write_sums: Vec<Arc<WriteSum>>,
    /// If present, any writes up to this txid may be missing.
    pub gap_end_txid: Option<Txid>,
}

impl KnownUsage {
    /// Returns the row of the stored `name`, with its size among `measurements`.
    pub fn get_row(&self, name: &str, measurements: &BTreeMap<String, UsageRow>) -> UsageRow {
        let mut row = self.totals.rows.get(name).copied().unwrap_or_default();
        let sums = self.write_sums.iter().filter_map(|sum| sum.rows.find_row(name));
        sums.chain(measurements.get(name)).for_each(|other| row.add_row(other));
        row
    }
}

pub(super) struct SizeScheduler {
    log: Arc<ActiveLog>,
    queues: watch::Sender<TaskQueues>,
    /// The sizes that the totals lack, by stored name.
    measurements: Mutex<BTreeMap<String, UsageRow>>,
}

/// Returns whether the tenant of `row` may be on the other side of `quota_bytes` than `is_refused` says.
fn is_quota_check_due(
    row: &UsageRow,
    quota_bytes: u64,
    is_refused: bool,
    gap_end_txid: Option<Txid>,
) -> bool {
    let Some(exact) = row.exact_size else { return true };
    let changed_bytes = row.get_change_total().saturating_sub(exact.change_total);
    match quota_bytes.checked_sub(exact.size_bytes) {
        // Its next put asks for a measurement.
        _ if is_refused => false,
        None => true,
        // It may have grown by any amount since then.
        Some(_) if gap_end_txid.is_some_and(|txid| exact.txid <= txid) => true,
        // Halving the distance leaves little to measure when the tenant crosses its quota.
        Some(free_bytes) => {
            changed_bytes > (free_bytes / 2).max(quota_bytes / 100 * MIN_QUOTA_STEP_PERCENT)
        }
    }
}

/// Queues the measurement of the stored `tenant`, unless its shard has no indexer.
fn add_task(
    queues: &mut TaskQueues,
    control: &ControlState,
    (tenant, row): (Tenant<'_>, &UsageRow),
    purpose: SizePurpose,
) {
    let Some(indexer) = control.shards[control.find_shard_index(tenant.hash)].indexer else {
        return;
    };
    let (change_total, exact_size) = (row.get_change_total(), row.exact_size);
    let task = SizeTask { tenant: tenant.name.into(), change_total, exact_size };
    let key = (row.size.unwrap_or_default().txid, tenant.name.into());
    queues.entry((indexer, purpose)).or_default().insert(key, task);
}

impl SizeScheduler {
    pub fn new(log: Arc<ActiveLog>) -> Self {
        Self { log, queues: watch::Sender::default(), measurements: Mutex::default() }
    }

    fn copy_control_state(&self) -> ControlState {
        self.log.read_state(|view| view.proposed_control.clone())
    }

    /// Replaces the queues, so a task that a node has lost is repeated.
    pub fn schedule_tasks(&self, usage: &KnownUsage) {
        let (measurements, control) = (self.copy_measurements(), self.copy_control_state());
        let (settings, mut queues) = (&control.settings, TaskQueues::new());
        let mut checked_names = BTreeSet::new();
        for (public_name, limits) in &settings.tenant_limits {
            let Some(quota_bytes) = limits.storage_bytes else { continue };
            let tenant = Tenant::from_stored_name(public_name);
            let name = tenant.create_stored_name(settings.get_tenant_state(tenant).incarnation);
            let tenant = Tenant { name: name.as_deref().unwrap_or(public_name), ..tenant };
            let row = usage.get_row(tenant.name, &measurements);
            let is_refused = control.usage.find_excess_size(tenant).is_some();
            if is_quota_check_due(&row, quota_bytes, is_refused, usage.gap_end_txid) {
                add_task(&mut queues, &control, (tenant, &row), SizePurpose::Quota);
                checked_names.insert(tenant.name.to_owned());
            }
        }
        for name in usage.totals.rows.keys().filter(|name| !checked_names.contains(*name)) {
            let (tenant, row) =
                (Tenant::from_stored_name(name), usage.get_row(name, &measurements));
            if !row.has_current_size() && !tenant.is_system() && settings.is_current_tenant(tenant)
            {
                add_task(&mut queues, &control, (tenant, &row), SizePurpose::Billing);
            }
        }
        self.queues.send_replace(queues);
        for ((hash, name), size_bytes) in &control.usage.excess_sizes {
            let tenant = Tenant { hash: *hash, name };
            if settings.find_storage_quota(tenant).is_none_or(|quota| *size_bytes <= quota) {
                self.log.review_excess_size(tenant);
            }
        }
    }

    /// Queues exact measurements of the tenants with the stored `names`.
    pub fn add_quota_tasks(&self, usage: &KnownUsage, names: impl IntoIterator<Item = String>) {
        let control = self.copy_control_state();
        self.queues.send_modify(|queues| {
            for name in names {
                let row = usage.get_row(&name, &self.measurements.lock());
                let tenant = Tenant::from_stored_name(&name);
                add_task(queues, &control, (tenant, &row), SizePurpose::Quota);
            }
        });
    }

    pub async fn take_tasks(&self, node_id: NodeId, purpose: SizePurpose) -> Vec<SizeTask> {
        let (key, mut queues, mut tasks) =
            ((node_id, purpose), self.queues.subscribe(), Vec::new());
        let arrival = queues.wait_for(|all| all.get(&key).is_some_and(|queue| !queue.is_empty()));
        drop(self.log.process.environment.timeout(POLL_TIMEOUT, arrival).await);
        self.queues.send_if_modified(|queues| {
            let queue = queues.entry(key).or_default();
            let entries =
                std::iter::from_fn(|| queue.pop_first()).take(SizeTask::MAX_COUNT_PER_CALL);
            tasks.extend(entries.map(|(_, task)| task));
            false
        });
        tasks
    }

    pub fn add_measurements(&self, rows: Vec<(String, UsageRow)>) {
        let settings = self.log.read_state(|view| view.proposed_control.settings.clone());
        for (name, row) in rows {
            let tenant = Tenant::from_stored_name(&name);
            if let (Some(size), Some(_)) = (row.exact_size, settings.find_storage_quota(tenant)) {
                self.log.apply_exact_size(tenant, size);
            }
            self.measurements.lock().entry(name).or_default().add_row(&row);
        }
    }

    pub fn has_measurements(&self) -> bool {
        !self.measurements.lock().is_empty()
    }

    pub fn copy_measurements(&self) -> BTreeMap<String, UsageRow> {
        self.measurements.lock().clone()
    }

    /// Forgets the measurements that are among the `recorded` ones.
    pub fn remove_measurements(&self, recorded: &BTreeMap<String, UsageRow>) {
        self.measurements.lock().retain(|name, row| recorded.get(name) != Some(row));
    }
}
