//! The faults and overloads of a run.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use futures::future::{join_all, try_join_all};

use super::load::Load;
use crate::Simulation;
use crate::cluster::DiskState;
use crate::faults::Fault;
use crate::world::{BucketFault, Effect, Method, RequestFilter};

/// The longest time from the start of the first disturbance to that of another.
const MAX_START_DELAY_MS: u64 = 6000;

/// What happens to a loaded cluster.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Disturbance {
    /// Every node is killed, and starts with an empty disk.
    RestartNodes,
    /// The nodes of one zone are killed, and start with empty disks.
    RestartZone,
    /// Every sequencer is paused.
    PauseSequencers,
    /// The active sequencer is killed, and starts again.
    KillSequencer,
    /// Some nodes, or all, are paused.
    PauseNodes,
    /// The processors of two nodes run at a half or a fifth of their speed.
    SlowNodes,
    /// Requests arrive at two or four times their rate.
    Overload,
    /// Every upload of the index fails.
    StallIndex,
    /// Nothing: the control of the check.
    None,
}

/// One disturbance with its times.
#[derive(Debug)]
pub(super) struct Plan {
    pub disturbance: Disturbance,
    pub start_delay: Duration,
    pub duration: Duration,
}

/// Draws the times of `disturbances`, and up to three of them if there are none.
pub(super) fn draw_plans(simulation: &Simulation, mut disturbances: Vec<Disturbance>) -> Vec<Plan> {
    let random = &simulation.random;
    if disturbances.is_empty() {
        let mut candidates = Disturbance::value_variants().to_vec();
        candidates.retain(|candidate| *candidate != Disturbance::None);
        let take_candidate = |_| candidates.swap_remove(random.draw_index(candidates.len()));
        disturbances.extend((0..random.draw_integer(1..=3)).map(take_candidate));
    }
    let draw_plan = |(index, disturbance)| {
        let duration_ms = match disturbance {
            Disturbance::SlowNodes | Disturbance::StallIndex => 5000..=20_000,
            _ => 3000..=8000,
        };
        let max_delay_ms = if index == 0 { 0 } else { MAX_START_DELAY_MS };
        let start_delay = random.draw_duration(0..=max_delay_ms);
        Plan { disturbance, start_delay, duration: random.draw_duration(duration_ms) }
    };
    disturbances.into_iter().enumerate().map(draw_plan).collect()
}

/// Returns when every disturbance has ended.
pub(super) async fn run_plans(simulation: &Simulation, load: &Load, plans: &[Plan]) -> Result<()> {
    let runs: Vec<_> = plans.iter().map(|plan| run_plan(simulation, load, plan)).collect();
    try_join_all(runs).await.map(drop)
}

async fn run_plan(simulation: &Simulation, load: &Load, plan: &Plan) -> Result<()> {
    let (cluster, random) = (&simulation.cluster, &simulation.random);
    cluster.world.sleep(plan.start_delay).await;
    tracing::info!(?plan, "starting a disturbance");
    let mut nodes = cluster.get_nodes().to_vec();
    let node_count = nodes.len() as u64;
    let mut take_nodes =
        |count| (0..count).map(|_| nodes.swap_remove(random.draw_index(nodes.len()))).collect();
    let (servers, fault) = match plan.disturbance {
        Disturbance::RestartNodes => (nodes, Fault::Kill(DiskState::Empty)),
        Disturbance::RestartZone => {
            let zone = random.choose_item(&nodes).zone.clone();
            nodes.retain(|node| node.zone == zone);
            (nodes, Fault::Kill(DiskState::Empty))
        }
        Disturbance::PauseSequencers => (cluster.get_sequencers().to_vec(), Fault::Pause),
        Disturbance::KillSequencer => {
            let (_, active) = cluster.find_newest_claim().await.context("no epoch is claimed")?;
            (vec![active], Fault::Kill(DiskState::Kept))
        }
        Disturbance::PauseNodes => (take_nodes(random.draw_integer(1..=node_count)), Fault::Pause),
        Disturbance::SlowNodes => {
            (take_nodes(2), Fault::SlowProcessor(random.choose_item(&[0.5, 0.2])))
        }
        Disturbance::StallIndex => {
            let filter = RequestFilter::new(Method::Create, "index/");
            (nodes, Fault::Bucket(BucketFault { filter, probability: 1.0, effect: Effect::Fail }))
        }
        Disturbance::Overload => {
            load.rate_multiple.store(random.choose_item(&[2, 4]), Relaxed);
            cluster.world.sleep(plan.duration).await;
            load.rate_multiple.store(1, Relaxed);
            return Ok(());
        }
        Disturbance::None => return Ok(()),
    };
    join_all(
        servers.iter().map(|server| simulation.inject_fault(server, fault.clone(), plan.duration)),
    )
    .await;
    Ok(())
}
