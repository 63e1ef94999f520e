//! A loaded cluster with links and processors of limited capacity, which must be normal again soon after a
//! disturbance (journal/simulated-capacity.md).
//!
//! A run fills the store, limits every server ([`limits`]), and measures the steady state. It then applies
//! overlapping disturbances under the same load. From a time after their end that follows from the spare
//! capacity, every second must be normal ([`monitor`]).

mod disturbances;
mod limits;
mod load;
mod monitor;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use logkv_index::IndexConfig;
use logkv_sequencer::SequencerConfig;

pub use self::disturbances::Disturbance;
use self::limits::Limits;
use self::load::{LOG_BYTES_PER_S, Load, STATE_BYTES, TENANT_COUNT, WRITES_PER_S};
use self::monitor::Monitor;
use crate::{Settings, Simulation, Summary, run_script};

/// The time for which the load runs before its work is measured.
const WARM_UP_DURATION: Duration = Duration::from_secs(3);
/// The length of each measurement of the steady state. It spans a flush of every shard.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(6);
/// A run that has missed its bound continues up to this multiple of it, to report the actual time.
const OBSERVED_BOUND_MULTIPLE: u32 = 4;
/// The defaults of the sizes below suit this many writes a second, with this many bytes.
const FULL_SIZE_WRITES_PER_S: u64 = 120_000;
const FULL_SIZE_LOG_BYTES_PER_S: u64 = 132_000_000;

/// Runs `disturbances` together, or if there are none, those that `seed` determines.
pub fn run_capacity_seed(seed: u64, disturbances: &[Disturbance]) -> Result<Summary> {
    let disturbances = disturbances.to_vec();
    run_script(seed, configure_cluster, |simulation| run_disturbances(simulation, disturbances))
}

/// Uses the default timeouts, and scales the default sizes by the load, so that each lasts as long as at full size.
fn configure_cluster(settings: &mut Settings) {
    let scale_count = |count: u64| count * WRITES_PER_S / FULL_SIZE_WRITES_PER_S;
    let scale_size = |size_bytes: u64| size_bytes * LOG_BYTES_PER_S / FULL_SIZE_LOG_BYTES_PER_S;
    let mut sequencer = SequencerConfig::new(String::new());
    (sequencer.shard_count, sequencer.replica_count) = (8, 3);
    sequencer.max_tail_size.record_count = scale_count(sequencer.max_tail_size.record_count);
    sequencer.max_tail_size.size_bytes = scale_size(sequencer.max_tail_size.size_bytes);
    sequencer.cache_size_bytes = scale_size(sequencer.cache_size_bytes as u64) as usize;
    let mut index = IndexConfig { memory_size_bytes: STATE_BYTES, ..IndexConfig::default() };
    index.flush_record_count = scale_count(index.flush_record_count);
    index.flush_size_bytes = scale_size(index.flush_size_bytes);
    index.min_window_size_bytes = scale_size(index.min_window_size_bytes);
    index.first_window_size_bytes = scale_size(index.first_window_size_bytes);
    index.key_range_bytes = scale_size(index.key_range_bytes);
    index.min_state_run_bytes = scale_size(index.min_state_run_bytes);
    index.file_size_bytes = scale_size(index.file_size_bytes as u64) as usize;
    *settings = Settings {
        sequencer_count: settings.sequencer_count.min(2),
        node_count: 6,
        zone_count: 3,
        shares_host: false,
        sequencer,
        index,
        cache_capacity_bytes: 16 * STATE_BYTES,
        cache_chunk_size_bytes: 64 << 10,
        cache_memory_capacity_bytes: 4 * STATE_BYTES,
        relay_group_size: logkv_compute::DEFAULT_RELAY_GROUP_SIZE,
        max_small_cluster_nodes: logkv_compute::MAX_SMALL_CLUSTER_NODES,
        max_network_latency: Duration::from_millis(1),
        bucket_latency_ms: 10..=50,
        stall_probability: 0.0,
        client_timeout: Duration::from_secs(3),
        tenant_count: TENANT_COUNT,
        watch_count: 0,
        waits_for_expiry: false,
        changes_tenants: false,
        ..settings.clone()
    };
}

async fn run_disturbances(
    simulation: Arc<Simulation>,
    disturbances: Vec<Disturbance>,
) -> Result<()> {
    let (cluster, world) = (&simulation.cluster, &simulation.cluster.world);
    simulation.workload.stop_requests().await;
    let load = Load::start(simulation.clone()).await?;
    world.sleep(WARM_UP_DURATION).await;
    let limits = Limits::apply_to_cluster(cluster, MEASUREMENT_DURATION).await;
    let mut monitor = Monitor::start(simulation.clone(), load.clone());
    let outcome = async {
        monitor.measure_steady_state(MEASUREMENT_DURATION).await?;
        let plans = disturbances::draw_plans(&simulation, disturbances);
        let (start_time, bound) = (world.get_time(), limits.compute_recovery_bound(&plans));
        disturbances::run_plans(&simulation, &load, &plans).await?;
        tracing::info!(duration = ?(world.get_time() - start_time), ?bound, "the disturbances have ended");
        let timeout = bound * OBSERVED_BOUND_MULTIPLE;
        let recovery = monitor.wait_until_normal(timeout).await;
        tracing::info!(?plans, ?bound, "{recovery}");
        ensure!(
            recovery.duration.is_some_and(|duration| duration <= bound),
            "after {plans:.1?}, the bound is {bound:.1?}, but {recovery}"
        );
        let summary = &mut simulation.workload.history.lock().summary;
        summary.add_events("seconds of recovery", recovery.duration.unwrap_or_default().as_secs());
        summary.add_events("seconds of the recovery bound", bound.as_secs());
        Ok(())
    };
    let outcome = outcome.await;
    limits.remove_from_cluster(cluster);
    drop(monitor);
    load.stop_requests().await;
    outcome
}
