//! The gauges of a sequencer process.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::active::{ActiveSequencer, TermReceiver};
use super::commit::LogView;
use super::placement::{Redundancy, list_stored_shards};
use super::process::Process;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

const NAMES: [&str; 23] = [
    "logkv_sequencer_active",
    "logkv_sequencer_epoch",
    "logkv_sequencer_standbys",
    "logkv_sequencer_nodes",
    "logkv_committed_txid",
    "logkv_retention_floor_txid",
    "logkv_tail_records",
    "logkv_tail_bytes",
    "logkv_tail_limit_ratio",
    "logkv_tail_age_seconds",
    "logkv_unmerged_deltas",
    "logkv_shards",
    "logkv_shards_without_indexer",
    "logkv_shards_with_write_rate",
    "logkv_live_bytes",
    "logkv_stored_bytes",
    "logkv_log_upload_age_seconds",
    "logkv_sequencer_relayed_nodes",
    "logkv_shards_under_replicated",
    "logkv_shards_without_warm_replica",
    "logkv_replica_missing_bytes",
    "logkv_missing_nodes",
    "logkv_draining_nodes",
];

/// Publishes the readiness, and the gauges, which are all 0 on a standby.
pub(super) async fn run_gauges(process: Arc<Process>, terms: TermReceiver) {
    loop {
        let active = terms.borrow().as_ref().and_then(|held| held.get_active());
        let is_ready = active.is_some() || Arc::strong_count(&process.standby_readiness) > 1;
        process.config.is_ready.store(is_ready, Relaxed);
        let values = active
            .map(|active| {
                let rate_count = active.log.list_write_rates().len();
                active.log.read_state(|view| read_values(&active, view, rate_count))
            })
            .unwrap_or_default();
        NAMES.into_iter().zip(values).for_each(|(name, value)| metrics::gauge!(name).set(value));
        process.environment.sleep(UPDATE_INTERVAL).await;
    }
}

/// Returns the values in the order of [`NAMES`].
fn read_values(
    active: &ActiveSequencer,
    log_view: LogView,
    rate_count: usize,
) -> [f64; NAMES.len()] {
    let (now, cluster) = (active.log.get_now(), active.cluster.lock());
    let (view, placement) = (cluster.get_view(), cluster.get_placement());
    let replica_count = active.log.process.config.replica_count;
    let redundancy = Redundancy::measure(&cluster, &list_stored_shards(&log_view), replica_count);
    let (state, tail_size) = (log_view.state, log_view.state.get_tail_size());
    let (control, shards) = (&state.committed.control, &state.committed.control.shards);
    let oldest_time = state.tails.iter().filter_map(|tail| tail.get_oldest_time()).min();
    let indexers = shards.iter().filter_map(|shard| view.nodes.get(&shard.indexer?));
    let summaries = || shards.iter().map(|shard| shard.summary);
    [
        1.0,
        view.epoch.0 as f64,
        (view.sequencer_addresses.len() - 1) as f64,
        view.nodes.len() as f64,
        state.committed.head.last_txid.0 as f64,
        control.get_floor().last_txid.0 as f64,
        tail_size.record_count as f64,
        tail_size.size_bytes as f64,
        tail_size.get_share(log_view.max_tail_size),
        (now.time - oldest_time.unwrap_or(now.time)).as_secs_f64(),
        summaries().map(|summary| summary.unmerged_delta_count as f64).sum(),
        shards.len() as f64,
        (shards.len() - indexers.count()) as f64,
        rate_count as f64,
        summaries().map(|summary| summary.live_size_bytes as f64).sum(),
        summaries().map(|summary| summary.stored_size_bytes as f64).sum(),
        (now.instant - log_view.oldest_upload_instant.unwrap_or(now.instant)).as_secs_f64(),
        view.nodes.keys().filter_map(|id| cluster.find_relay(*id)).count() as f64,
        redundancy.incomplete_count as f64,
        redundancy.cold_count as f64,
        placement.measure_loads().values().sum::<u64>() as f64,
        placement.list_missing_urls().len() as f64,
        placement.drains.iterate_statuses().filter(|drain| !drain.is_complete).count() as f64,
    ]
}
