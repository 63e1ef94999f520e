//! Measures the tenants that the sequencer names, in the shards that this node indexes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use logkv_log::usage::UsageRow;
use logkv_log::wire::{SizePurpose, SizeTask};
use logkv_protocol::{Result, Tenant, TenantHash, Txid};
use logkv_runtime::ThreadPool;
use parking_lot::Mutex;

use super::measurement::measure_size;
use super::pacer::PagePacer;
use super::task_source::{
    TaskSource, create_size_row, find_warm_index, list_indexed_ranges, report_rows,
};
use crate::node::NodeState;

/// A page holds a tail's lock. A background thread can lose its core for a second, and reads would wait as long.
const POOL: ThreadPool = ThreadPool::Bulk;
const MAX_ROWS_PER_REPORT: usize = 1024;
/// Beyond this, billing's tasks wait at the sequencer, which orders them by the age of their sizes.
const MAX_BILLING_TASKS: usize = 256;
const LISTING_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// How often the names in a shard are reported again.
const LISTING_INTERVAL: Duration = Duration::from_hours(1);

pub(super) async fn run_measurements(state: &Arc<NodeState>) {
    let environment = state.environment.with_pool(POOL);
    let _billing = environment.spawn_task(run_tasks(state.clone(), SizePurpose::Billing));
    let _listings = environment.spawn_task(run_tenant_listings(state.clone()));
    run_tasks(state.clone(), SizePurpose::Quota).await;
}

async fn run_tasks(state: Arc<NodeState>, purpose: SizePurpose) {
    let (state, environment) = (&state, state.environment.with_pool(POOL));
    let (running_names, pacer) =
        (Mutex::new(BTreeSet::new()), Arc::new(PagePacer::new(&environment, purpose)));
    let max_task_count = if purpose == SizePurpose::Quota { usize::MAX } else { MAX_BILLING_TASKS };
    let start_task = |(task, snapshot): (SizeTask, _)| {
        let (state, pacer) = (state.clone(), pacer.clone());
        environment.spawn_task(async move {
            let result = measure_size(&state, &task, snapshot, &pacer).await;
            (task.tenant, result)
        })
    };
    let select_row = |(tenant, result): (String, Result<_>)| {
        let size = result.inspect_err(|error| tracing::debug!(tenant, %error, "cannot measure"));
        Some((tenant, create_size_row(size.ok()?)))
    };
    let take_tasks =
        |mut source: TaskSource| async move { Some((source.take_tasks().await, source)) };
    let mut batches = stream::unfold(TaskSource::new(state.clone(), purpose), take_tasks)
        .boxed()
        .flat_map(stream::iter)
        .filter(|(task, _)| std::future::ready(running_names.lock().insert(task.tenant.clone())))
        .map(start_task)
        .buffer_unordered(max_task_count)
        .inspect(|(name, _)| _ = running_names.lock().remove(name))
        .ready_chunks(MAX_ROWS_PER_REPORT)
        .boxed();
    while let Some(results) = batches.next().await {
        report_rows(state, results.into_iter().filter_map(select_row).collect()).await.ok();
    }
}

/// Tells the sequencer of every tenant in the index. It knows only those whose writes it has counted, which
/// excludes an idle tenant of a store that release 0.3 or earlier wrote. Each new sequencer is told again,
/// since it may have lost the only segments or archives that name a tenant.
async fn run_tenant_listings(state: Arc<NodeState>) {
    let (environment, mut listing_instants) = (&state.environment, BTreeMap::new());
    let pacer = PagePacer::new(environment, SizePurpose::Billing);
    loop {
        environment.sleep(LISTING_POLL_INTERVAL).await;
        let (now, epoch) = (environment.get_instant(), state.log.get_view().epoch);
        listing_instants.retain(|_, (instant, listing_epoch)| {
            now - *instant < LISTING_INTERVAL && *listing_epoch == epoch
        });
        for range in list_indexed_ranges(&state) {
            if listing_instants.contains_key(&range)
                || find_warm_index(&state, range.first).is_none()
            {
                continue;
            }
            match report_tenant_names(&state, range.first, &pacer).await {
                Ok(()) => drop(listing_instants.insert(range, (now, epoch))),
                Err(error) => tracing::debug!(%error, "cannot report the tenants of a shard"),
            }
        }
    }
}

/// Reports an empty row for each tenant of the shard that holds `hash`.
async fn report_tenant_names(state: &NodeState, hash: TenantHash, pacer: &PagePacer) -> Result<()> {
    let (mut rows, mut previous_name) = (Vec::new(), None::<String>);
    loop {
        let index = state.limit_wait(state.acquire_index(hash, Txid::ZERO)).await?;
        let previous = previous_name.as_deref().map(Tenant::from_stored_name);
        let Some(name) = pacer.run_page(index.find_next_tenant_name(previous)).await? else {
            return report_rows(state, rows).await;
        };
        let tenant = Tenant::from_stored_name(&name);
        if state.log.get_view().settings.is_current_tenant(tenant) && !tenant.is_system() {
            rows.push((name.clone(), UsageRow::default()));
        }
        if rows.len() == MAX_ROWS_PER_REPORT {
            report_rows(state, std::mem::take(&mut rows)).await?;
        }
        previous_name = Some(name);
    }
}
