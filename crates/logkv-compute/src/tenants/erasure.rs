//! Removes from this node's caches what eviction alone would leave of deleted tenants and keys.

use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::Tenant;
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_runtime::{Instant, ThreadPool};

use crate::node::NodeState;

/// A read that passed its checks before a deletion adds its row to the cache within this time.
const POLL_INTERVAL: Duration = AVAILABILITY_TIMEOUT;
const DISK_ERASURES_PER_RETENTION: u32 = 100;
/// The least pause after an erasure of the disk, as a multiple of its duration.
const MIN_PAUSE_MULTIPLE: u32 = 100;

pub(crate) async fn run_cache_erasure(state: Arc<NodeState>) {
    futures::join!(erase_rows(&state), erase_layers(&state));
}

async fn erase_rows(state: &NodeState) {
    let environment = state.environment.with_pool(ThreadPool::Background);
    // The time of the last deletion, as of the previous two polls.
    let mut deletion_times = [None; 2];
    loop {
        environment.sleep(POLL_INTERVAL).await;
        let settings = state.log.get_view().settings.clone();
        let deletion_time = settings.last_deletion_time;
        if deletion_times[0] != deletion_time {
            let context = state.index_context.clone();
            let is_deleted =
                move |name: &str| !settings.is_current_tenant(Tenant::from_stored_name(name));
            environment.run_blocking(move || context.remove_tenant_rows(is_deleted)).await;
        }
        deletion_times = [deletion_times[1], deletion_time];
    }
}

async fn erase_layers(state: &NodeState) {
    let environment = state.environment.with_pool(ThreadPool::Background);
    let [listing_problem, disk_problem] =
        ["garbage_collection", "cache_disk"].map(|kind| environment.create_problem(kind));
    // Its start, and the duration of its writes.
    let mut last_erasure = None::<(Instant, Duration)>;
    loop {
        environment.sleep(POLL_INTERVAL).await;
        let interval = state.log.get_view().settings.retention / DISK_ERASURES_PER_RETENTION;
        let now = environment.get_instant();
        let is_due = |(start, duration): (Instant, Duration)| {
            now - start >= interval.max(duration * MIN_PAUSE_MULTIPLE)
        };
        if last_erasure.is_none_or(is_due) {
            let listing = state.cache.discard_deleted_objects().await;
            listing_problem
                .record_outcome("cannot find the cached layers that were deleted", &listing);
            let (cache, write_start) = (state.cache.clone(), environment.get_instant());
            let outcome = environment.run_blocking(move || cache.erase_discarded_bytes()).await;
            disk_problem.record_outcome("cannot erase the free bytes of the disk cache", &outcome);
            last_erasure = (listing.is_ok() && outcome.is_ok())
                .then(|| (now, environment.get_instant() - write_start));
        }
    }
}
