//! The exact measurement of a tenant's size, which bills and quotas share.

use std::sync::Arc;
use std::time::Duration;

use logkv_index::ShardIndex;
use logkv_log::usage::SizeMeasurement;
use logkv_log::wire::SizeTask;
use logkv_protocol::{Result, Tenant, Txid};
use logkv_runtime::Instant;

use super::pacer::PagePacer;
use crate::node::NodeState;

/// A diff costs about this many times as much for a key as a scan.
const DIFF_COST_FACTOR: u64 = 16;
/// A measurement moves to a new snapshot this many times in a retention, so that it may outlast that.
const SNAPSHOTS_PER_RETENTION: u32 = 4;
/// An older snapshot may be in files that the node no longer caches.
const MAX_SNAPSHOT_AGE: Duration = Duration::from_secs(60);

/// Invariant: `size_bytes` has the keys below `start` at `txid`, and the others at `base_txid`, if there is one.
struct Progress<'a> {
    tenant: Tenant<'a>,
    txid: Txid,
    snapshot_instant: Instant,
    base_txid: Option<Txid>,
    /// `None` at the end.
    start: Option<Vec<u8>>,
    size_bytes: i64,
}

impl Progress<'_> {
    async fn acquire_index(&self, state: &NodeState, txid: Txid) -> Result<Arc<ShardIndex>> {
        state.limit_wait(state.acquire_index(self.tenant.hash, txid)).await
    }

    /// Moves the keys below `end`, which are measured, to the latest txid if their snapshot is old.
    async fn renew_snapshot(&mut self, state: &NodeState, end: &[u8]) -> Result<()> {
        let (now, retention) =
            (state.environment.get_instant(), state.log.get_view().settings.retention);
        if now - self.snapshot_instant < MAX_SNAPSHOT_AGE.min(retention / SNAPSHOTS_PER_RETENTION) {
            return Ok(());
        }
        let txid = state.request_barrier().await?;
        let index = self.acquire_index(state, txid).await?;
        let mut next_start = Some(Vec::new()).filter(|_| !end.is_empty());
        while let Some(start) = next_start {
            let (range, txids) = ((&start[..], Some(end)), [self.txid, txid]);
            let growth_bytes;
            (growth_bytes, next_start) =
                index.measure_page_growth(self.tenant, range, txids).await?;
            self.size_bytes += growth_bytes;
            tokio::task::yield_now().await;
        }
        (self.txid, self.snapshot_instant) = (txid, now);
        Ok(())
    }

    async fn add_page(&mut self, state: &NodeState, start: &[u8]) -> Result<()> {
        self.renew_snapshot(state, start).await?;
        let (tenant, txid) = (self.tenant, self.txid);
        let index = self.acquire_index(state, txid).await?;
        let growth_bytes;
        (growth_bytes, self.start) = match self.base_txid {
            Some(base) => index.measure_page_growth(tenant, (start, None), [base, txid]).await?,
            None => index.measure_page(tenant, start, txid).await?,
        };
        self.size_bytes += growth_bytes;
        Ok(())
    }
}

/// Scans the tenant, or adds the changes since its last exact size if they are few. `snapshot` is a txid that
/// was the latest after `task` arrived, and an instant at which it was.
pub(super) async fn measure_size(
    state: &NodeState,
    task: &SizeTask,
    (txid, snapshot_instant): (Txid, Instant),
    pacer: &PagePacer,
) -> Result<SizeMeasurement> {
    let base = task.exact_size.filter(|base| {
        let changed_bytes = task.change_total.saturating_sub(base.change_total);
        base.txid >= state.log.get_floor_txid()
            && changed_bytes < base.size_bytes / DIFF_COST_FACTOR
    });
    let mut progress = Progress {
        tenant: Tenant::from_stored_name(&task.tenant),
        txid,
        snapshot_instant,
        base_txid: base.map(|base| base.txid),
        start: Some(Vec::new()),
        size_bytes: base.map_or(0, |base| base.size_bytes as i64),
    };
    while let Some(start) = progress.start.take() {
        // A shard that is loading must not hold a permit.
        progress.acquire_index(state, progress.txid).await?;
        pacer.run_page(progress.add_page(state, &start)).await?;
    }
    let size_bytes = progress.size_bytes.max(0) as u64;
    Ok(SizeMeasurement { txid: progress.txid, change_total: task.change_total, size_bytes })
}
