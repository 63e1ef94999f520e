//! Takes the sequencer's size tasks, and removes those of a backlog that need no scan (journal/size-measurement.md).
//!
//! While thousands of tenants keep writing, billing's queue never empties. A size then stays until it is
//! [`MAX_RECENT_AGE`] old. Its replacement comes from an image or a base if there is a later one, so a shard that
//! builds those as often is not scanned at all.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use logkv_index::ShardIndex;
use logkv_log::usage::{SizeMeasurement, UsageRow};
use logkv_log::wire::{SizePurpose, SizeTask, UsageCall};
use logkv_protocol::{HashRange, Result, Tenant, TenantHash, Txid};
use logkv_runtime::Instant;

use crate::node::NodeState;

/// It limits how often a tenant's puts and deletes can have it measured.
const POLL_DELAY: Duration = Duration::from_millis(100);
/// For a node that indexes no shard, or has no sequencer.
const IDLE_DELAY: Duration = Duration::from_secs(1);
/// After a task with a recent size, the rest of the queue is recent too. The sequencer rebuilds it in this time.
const BACKLOG_DELAY: Duration = Duration::from_secs(5);
const MAX_RECENT_AGE: Duration = Duration::from_secs(60);

/// A txid, and an instant at or after which it was the latest.
pub(super) type Snapshot = (Txid, Instant);

/// The snapshots of the last [`MAX_RECENT_AGE`], in txid order.
#[derive(Default)]
struct RecentSnapshots(VecDeque<Snapshot>);

impl RecentSnapshots {
    fn add_snapshot(&mut self, (txid, instant): Snapshot) {
        while self.0.pop_front_if(|(_, other)| instant - *other > MAX_RECENT_AGE).is_some() {}
        self.0.push_back((txid, instant));
    }

    /// Returns whether `size` was at most [`MAX_RECENT_AGE`] old at the last snapshot.
    fn is_recent(&self, size: Option<SizeMeasurement>) -> bool {
        size.zip(self.0.front()).is_some_and(|(size, (txid, _))| size.txid >= *txid)
    }
}

pub(super) fn list_indexed_ranges(state: &NodeState) -> Vec<HashRange> {
    let (node_id, view) = (state.log.get_node_id(), state.log.get_view());
    let routes =
        view.shards.iter().filter(|route| route.indexer.is_some_and(|(id, _)| id == node_id));
    routes.map(|route| route.range).collect()
}

pub(super) fn find_warm_index(state: &NodeState, hash: TenantHash) -> Option<Arc<ShardIndex>> {
    state.routing.get_table().find_shard(hash)?.index.clone().filter(|index| index.is_warm())
}

pub(super) fn create_size_row(size: SizeMeasurement) -> UsageRow {
    UsageRow { size: Some(size), exact_size: Some(size), ..UsageRow::default() }
}

pub(super) async fn report_rows(state: &NodeState, rows: Vec<(String, UsageRow)>) -> Result<()> {
    if rows.is_empty() {
        return Ok(());
    }
    state.log.send_usage_call(UsageCall::ReportSizes(rows)).await
}

/// Returns the size that a compaction has counted since the last exact size of `task`. A tenant with a quota has
/// none, since its refusal must follow the latest size.
fn find_compacted_size(state: &NodeState, task: &SizeTask) -> Option<SizeMeasurement> {
    let (tenant, previous) = (Tenant::from_stored_name(&task.tenant), task.exact_size?);
    let (txid, size_bytes) = find_warm_index(state, tenant.hash)?.find_compacted_size(tenant)?;
    let has_quota = state.log.get_view().settings.find_storage_quota(tenant).is_some();
    // The task's `change_total` may include changes after `txid`.
    (txid > previous.txid && !has_quota).then_some(SizeMeasurement { txid, size_bytes, ..previous })
}

pub(super) struct TaskSource {
    state: Arc<NodeState>,
    purpose: SizePurpose,
    snapshots: RecentSnapshots,
    next_delay: Duration,
}

impl TaskSource {
    pub fn new(state: Arc<NodeState>, purpose: SizePurpose) -> Self {
        Self { state, purpose, snapshots: RecentSnapshots::default(), next_delay: POLL_DELAY }
    }

    /// Returns the next tasks, each with a later snapshot. The sequencer repeats each whose result it does not get.
    pub async fn take_tasks(&mut self) -> Vec<(SizeTask, Snapshot)> {
        let (state, is_billing) = (&self.state.clone(), self.purpose == SizePurpose::Billing);
        state.environment.sleep(std::mem::replace(&mut self.next_delay, POLL_DELAY)).await;
        while list_indexed_ranges(state).is_empty() {
            state.environment.sleep(IDLE_DELAY).await;
        }
        let call = UsageCall::TakeSizeTasks(state.log.get_node_id(), self.purpose);
        let mut tasks: Vec<SizeTask> = state.log.send_usage_call(call).await.unwrap_or_default();
        let is_backlog = is_billing && tasks.len() == SizeTask::MAX_COUNT_PER_CALL;
        tasks.retain(|task| {
            !is_billing
                || find_warm_index(state, Tenant::from_stored_name(&task.tenant).hash).is_some()
        });
        if tasks.is_empty() {
            return Vec::new();
        }
        let instant = state.environment.get_instant();
        let Ok(txid) = state.request_barrier().await else { return Vec::new() };
        self.snapshots.add_snapshot((txid, instant));
        if is_backlog {
            self.reduce_backlog(&mut tasks).await;
        }
        tasks.into_iter().map(|task| (task, (txid, instant))).collect()
    }

    /// Removes the `tasks` whose size is recent, and answers those that a compaction has measured.
    async fn reduce_backlog(&mut self, tasks: &mut Vec<SizeTask>) {
        let mut rows = Vec::new();
        tasks.retain(|task| {
            if self.snapshots.is_recent(task.exact_size) {
                self.next_delay = BACKLOG_DELAY;
                return false;
            }
            let size = find_compacted_size(&self.state, task);
            rows.extend(size.map(|size| (task.tenant.clone(), create_size_row(size))));
            size.is_none()
        });
        report_rows(&self.state, rows).await.ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_is_recent_only_if_a_snapshot_proves_it() {
        let mut snapshots = RecentSnapshots::default();
        let sizes = [10, 19, 20, 99]
            .map(|txid| Some(SizeMeasurement { txid: Txid(txid), ..Default::default() }));
        assert_eq!(sizes.map(|size| snapshots.is_recent(size)), [false; 4]);
        for (txid, time_s) in [(10, 100), (20, 150), (30, 170)] {
            snapshots.add_snapshot((Txid(txid), Instant::default() + Duration::from_secs(time_s)));
        }
        assert_eq!(sizes.map(|size| snapshots.is_recent(size)), [false, false, true, true]);
        assert!(!snapshots.is_recent(None));
    }
}
