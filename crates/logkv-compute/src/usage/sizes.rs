//! Measures the tenants that the sequencer names, in the shards that this node indexes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use logkv_log::usage::{SizeMeasurement, UsageRow};
use logkv_log::wire::{SizePurpose, SizeTask, UsageCall};
use logkv_protocol::{Result, Tenant, Txid};
use logkv_runtime::{Instant, ThreadPool};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::node::NodeState;

/// It limits how often a tenant's puts and deletes can have it measured.
const POLL_DELAY: Duration = Duration::from_millis(100);
/// For a node that indexes no shard, or has no sequencer.
const IDLE_DELAY: Duration = Duration::from_secs(1);
/// The exact measurements take turns page by page, so a large tenant delays no other.
const CONCURRENT_PAGES: usize = 2;
const MAX_ROWS_PER_REPORT: usize = 1024;
/// A diff costs about this many times as much for a key as a scan.
const DIFF_COST_FACTOR: u64 = 16;
/// Billing's measurements take 1% of one thread's time.
const BILLING_PAUSE_FACTOR: u32 = 100;
/// The pauses that may be postponed.
const BILLING_BURST: Duration = Duration::from_secs(100);
/// A longer measurement has waited for the bucket or for a core.
const MAX_CHARGED_TIME: Duration = Duration::from_millis(50);
const MAX_BILLING_BATCH_TIME: Duration = Duration::from_secs(2);

pub(super) async fn run_measurements(state: &Arc<NodeState>) {
    let environment = state.environment.with_pool(ThreadPool::Background);
    let _billing = environment.spawn_task(measure_for_billing(state.clone()));
    measure_for_quotas(state).await;
}

async fn take_tasks(state: &NodeState, purpose: SizePurpose) -> Vec<SizeTask> {
    state.environment.sleep(POLL_DELAY).await;
    let node_id = state.log.get_node_id();
    let is_indexer = || {
        let view = state.log.get_view();
        view.shards.iter().any(|route| route.indexer.is_some_and(|(id, _)| id == node_id))
    };
    while !is_indexer() {
        state.environment.sleep(IDLE_DELAY).await;
    }
    state.log.send_usage_call(UsageCall::TakeSizeTasks(node_id, purpose)).await.unwrap_or_default()
}

/// The sequencer repeats each task whose result it does not get.
async fn report_sizes(state: &NodeState, results: Vec<(String, Result<UsageRow>)>) {
    let select_row = |(tenant, result): (String, Result<UsageRow>)| {
        let row = result.inspect_err(|error| tracing::debug!(tenant, %error, "cannot measure"));
        Some((tenant, row.ok()?))
    };
    let rows = Vec::from_iter(results.into_iter().filter_map(select_row));
    if !rows.is_empty() {
        state.log.send_usage_call::<()>(UsageCall::ReportSizes(rows)).await.ok();
    }
}

fn create_row(task: &SizeTask, txid: Txid, size_bytes: u64, is_exact: bool) -> UsageRow {
    let size = Some(SizeMeasurement { txid, change_total: task.change_total, size_bytes });
    UsageRow { size, exact_size: size.filter(|_| is_exact), ..UsageRow::default() }
}

async fn measure_for_quotas(state: &Arc<NodeState>) {
    let environment = state.environment.with_pool(ThreadPool::Background);
    let (running_names, permits) =
        (Mutex::new(BTreeSet::new()), Arc::new(Semaphore::new(CONCURRENT_PAGES)));
    let start_task = |task: SizeTask| {
        let (state, permits) = (state.clone(), permits.clone());
        environment.spawn_task(async move {
            let result = measure_exactly(&state, &task, &permits).await;
            (task.tenant, result)
        })
    };
    stream::repeat(SizePurpose::Quota)
        .then(|purpose| take_tasks(state, purpose))
        .boxed()
        .flat_map(stream::iter)
        .filter(|task| std::future::ready(running_names.lock().insert(task.tenant.clone())))
        .map(start_task)
        .buffer_unordered(usize::MAX)
        .inspect(|(name, _)| _ = running_names.lock().remove(name))
        .ready_chunks(MAX_ROWS_PER_REPORT)
        .boxed()
        .for_each(|results| report_sizes(state, results))
        .await;
}

/// Scans the tenant, or adds the changes since its last exact size if they are few.
async fn measure_exactly(
    state: &NodeState,
    task: &SizeTask,
    permits: &Semaphore,
) -> Result<UsageRow> {
    let (tenant, txid) = (Tenant::from_stored_name(&task.tenant), state.request_barrier().await?);
    let base = task.exact_size.filter(|base| {
        let changed_bytes = task.change_total.saturating_sub(base.change_total);
        base.txid >= state.log.get_floor_txid()
            && changed_bytes < base.size_bytes / DIFF_COST_FACTOR
    });
    let (mut size_bytes, mut next_start) =
        (base.map_or(0, |base| base.size_bytes), Some(Vec::new()));
    while let Some(start) = next_start {
        let index = state.limit_wait(state.acquire_index(tenant.hash, txid)).await?;
        let _permit = permits.acquire().await;
        let growth_bytes;
        (growth_bytes, next_start) = match base {
            Some(base) => index.measure_page_growth(tenant, &start, [base.txid, txid]).await?,
            None => index.measure_page(tenant, &start, txid).await?,
        };
        size_bytes = size_bytes.saturating_add_signed(growth_bytes);
        tokio::task::yield_now().await;
    }
    Ok(create_row(task, txid, size_bytes, true))
}

async fn measure_for_billing(state: Arc<NodeState>) {
    let (environment, mut pause_end) = (&state.environment, Instant::default());
    loop {
        let tasks = take_tasks(&state, SizePurpose::Billing).await;
        if tasks.is_empty() {
            continue;
        }
        let Ok(txid) = state.request_barrier().await else { continue };
        let (deadline, mut results) =
            (environment.get_instant() + MAX_BILLING_BATCH_TIME, Vec::new());
        for task in tasks {
            let start = environment.get_instant();
            if start >= deadline {
                break;
            }
            let result = estimate_size(&state, &task, txid).await.transpose();
            results.extend(result.map(|result| (task.tenant, result)));
            let end = environment.get_instant();
            pause_end =
                pause_end.max(start) + (end - start).min(MAX_CHARGED_TIME) * BILLING_PAUSE_FACTOR;
            match (pause_end - end).checked_sub(BILLING_BURST) {
                Some(pause) => environment.sleep(pause.max(POLL_DELAY)).await,
                None => tokio::task::yield_now().await,
            }
        }
        report_sizes(&state, results).await;
    }
}

/// Returns `None` unless this node has a warm replica of the tenant.
async fn estimate_size(state: &NodeState, task: &SizeTask, txid: Txid) -> Result<Option<UsageRow>> {
    let tenant = Tenant::from_stored_name(&task.tenant);
    let index =
        state.routing.get_table().find_shard(tenant.hash).and_then(|each| each.index.clone());
    if !index.is_some_and(|index| index.is_warm()) {
        return Ok(None);
    }
    let index = state.limit_wait(state.acquire_index(tenant.hash, txid)).await?;
    let (summary, is_exact) = index.summarize_tenant(tenant, txid).await?;
    Ok(Some(create_row(task, txid, summary.size_bytes, is_exact)))
}
