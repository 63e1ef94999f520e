//! Removes from this node's caches what eviction alone would leave of deleted tenants.

use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::Tenant;
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_runtime::{Instant, ThreadPool};

use crate::node::NodeState;
use crate::replica::MIN_CACHE_IDLE_TIMEOUT;

/// A read that passed its checks before a deletion adds its row to the cache within this time.
const POLL_INTERVAL: Duration = AVAILABILITY_TIMEOUT;
const DISK_ERASURES_PER_RETENTION: u32 = 100;
/// The last layer with a deleted tenant expires after 1.1 retentions. A node that has lost the shard by
/// then discards it one retention later.
const RETENTIONS_UNTIL_ERASED: u32 = 3;

pub(crate) async fn run_cache_erasure(state: Arc<NodeState>) {
    let environment = state.environment.with_pool(ThreadPool::Background);
    let problem = environment.create_problem("cache_disk");
    // The time of the last deletion, as of the previous two polls.
    let mut deletion_times = [None; 2];
    let mut erasure_instant = None::<Instant>;
    loop {
        environment.sleep(POLL_INTERVAL).await;
        let (settings, now) = (state.log.get_view().settings.clone(), environment.get_instant());
        let Some(deletion_time) = settings.last_deletion_time else { continue };
        let retention = settings.retention.max(MIN_CACHE_IDLE_TIMEOUT);
        if deletion_times[0] != Some(deletion_time) {
            let context = state.index_context.clone();
            let is_deleted =
                move |name: &str| !settings.is_current_tenant(Tenant::from_stored_name(name));
            environment.run_blocking(move || context.remove_tenant_rows(is_deleted)).await;
        }
        deletion_times = [deletion_times[1], Some(deletion_time)];
        let is_recent =
            state.get_time() - deletion_time < retention.saturating_mul(RETENTIONS_UNTIL_ERASED);
        let is_due = |last| is_recent && now - last >= retention / DISK_ERASURES_PER_RETENTION;
        if erasure_instant.is_none_or(is_due) {
            let cache = state.cache.clone();
            let outcome = environment.run_blocking(move || cache.erase_discarded_bytes()).await;
            problem.record_outcome("cannot erase the free bytes of the disk cache", &outcome);
            erasure_instant = outcome.is_ok().then_some(now);
        }
    }
}
