//! A random sequence of idle periods, moves between hosts and long pauses of sequencers.
//!
//! Every clock is right, so every commit must be dated between its request and its reply. The store is idle
//! between the steps, which leaves a successor with only its clocks to go by.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use logkv_protocol::Timestamp;
use logkv_protocol::limits::DEFAULT_RETENTION;

use crate::cluster::{DiskState, MAX_DRIFT_PPM, Server};
use crate::world::EXACT_RATE_PPM;
use crate::{Settings, Simulation, Summary, run_script};

const STEP_COUNT: usize = 12;
const MAX_STEP_DURATION_MS: u64 = 20_000;
/// A host's wall clock is wrong by 20 ms. Its monotonic clock also drifts during a pause.
const WALL_CLOCK_TOLERANCE: Duration = Duration::from_millis(100);
/// A running commit clock corrects itself by 10% while it drifts by 2%, so each second undoes the drift of
/// 4 s of pauses. One of them is left for the time until the correction starts.
const CORRECTION_FACTOR: u32 = 3;

#[derive(Clone, Copy, Debug)]
enum Step {
    Idle,
    /// Every sequencer is killed, and one starts on any host.
    Move,
    /// Every sequencer starts, and the active one hands over.
    Handoff,
    PauseActive,
    /// The standbys are paused, and the last heartbeats of a sequencer that dies wait in their sockets.
    PauseStandbysAndKillActive,
}

/// Runs the steps that `seed` determines.
pub fn run_takeover_seed(seed: u64) -> Result<Summary> {
    run_script(seed, configure_cluster, run_steps)
}

fn configure_cluster(settings: &mut Settings) {
    (settings.sequencer_count, settings.node_count, settings.shares_host) = (3, 1, false);
    (settings.tenant_count, settings.watch_count, settings.changes_tenants) = (1, 0, false);
    (settings.sequencer.retention, settings.waits_for_expiry) = (DEFAULT_RETENTION, false);
    // A pause then exceeds it, so a successor must not take the pause for a step.
    settings.sequencer.max_clock_step = Duration::from_millis(MAX_STEP_DURATION_MS / 2);
}

async fn run_steps(simulation: Arc<Simulation>) -> Result<()> {
    use Step::*;
    simulation.wait_until_serving().await?;
    simulation.workload.stop_requests().await;
    // The commit clock corrects its drift only while it runs, so the drifts of consecutive pauses add up.
    let mut drift_time = Duration::ZERO;
    for _ in 0..STEP_COUNT {
        let steps =
            [Idle, Idle, Move, Move, Move, Handoff, PauseActive, PauseStandbysAndKillActive];
        let step = simulation.random.choose_item(&steps);
        tracing::info!(?step, "starting a step");
        let duration = simulation.random.draw_duration(0..=MAX_STEP_DURATION_MS);
        run_step(&simulation, step, duration).await?;
        drift_time = match step {
            Idle => drift_time.saturating_sub(duration * CORRECTION_FACTOR),
            Move | Handoff => drift_time,
            PauseActive | PauseStandbysAndKillActive => drift_time + duration,
        };
        let drift = drift_time.mul_f64(MAX_DRIFT_PPM as f64 / EXACT_RATE_PPM as f64);
        check_commit_time(&simulation, WALL_CLOCK_TOLERANCE + drift)
            .await
            .with_context(|| format!("after {step:?}"))?;
    }
    start_sequencers(&simulation).await
}

async fn run_step(simulation: &Simulation, step: Step, duration: Duration) -> Result<()> {
    let (cluster, world) = (&simulation.cluster, &simulation.cluster.world);
    match step {
        Step::Idle => world.sleep(duration).await,
        Step::Move => {
            let sequencers = cluster.get_sequencers();
            sequencers.iter().for_each(|server| world.kill_process(server.get_process()));
            cluster.start_server(&simulation.random.choose_item(sequencers), DiskState::Kept);
        }
        Step::Handoff => {
            start_sequencers(simulation).await?;
            let handoff = || simulation.workload.clients[0].request_handoff();
            simulation.wait_until("a handoff succeeds", handoff).await?;
        }
        Step::PauseActive => {
            world.pause_process(find_active(simulation).await?.get_process(), duration);
            world.sleep(duration).await;
        }
        Step::PauseStandbysAndKillActive => {
            start_sequencers(simulation).await?;
            let active = find_active(simulation).await?;
            for server in cluster.get_sequencers() {
                world.pause_process(
                    server.get_process(),
                    match server.name == active.name {
                        true => Duration::ZERO,
                        false => duration,
                    },
                );
            }
            world.sleep(Duration::from_millis(300)).await;
            world.kill_process(active.get_process());
            world.sleep(duration).await;
        }
    }
    Ok(())
}

async fn find_active(simulation: &Simulation) -> Result<Arc<Server>> {
    Ok(simulation.cluster.find_newest_claim().await.context("no epoch is claimed")?.1)
}

/// Starts the sequencers that are not running, and waits until a standby is connected.
async fn start_sequencers(simulation: &Simulation) -> Result<()> {
    let cluster = &simulation.cluster;
    for server in cluster.get_sequencers() {
        if !cluster.world.is_alive(server.get_process()) {
            cluster.start_server(server, DiskState::Kept);
        }
    }
    let status = simulation
        .wait_for_status("a standby is connected", |status| !status.standby_addresses.is_empty());
    status.await.map(drop)
}

/// Puts a key with a time to live, which the safety check compares with true time.
async fn check_commit_time(simulation: &Simulation, tolerance: Duration) -> Result<()> {
    let (workload, world) = (&simulation.workload, &simulation.cluster.world);
    let (client, tenant) = (&workload.clients[0], &workload.tenants[0]);
    let send_put = || async {
        let start_time = Timestamp::from(world.get_wall_time());
        let ttl = simulation.random.draw_duration(1..=MAX_STEP_DURATION_MS);
        let put = workload.create_put(&format!("c/{}", start_time.0), 1).with_ttl(ttl);
        let write = workload.create_write(client, tenant, Vec::new(), vec![put]);
        write.send(client).await.map(|response| (start_time, Timestamp(response.commit_time_us)))
    };
    let (start_time, time) = simulation.wait_until("a put succeeds", send_put).await?;
    let end_time = Timestamp::from(world.get_wall_time());
    ensure!(
        (start_time - tolerance..end_time + tolerance).contains(&time),
        "a put from {start_time} to {end_time} has the commit time {time}; the tolerance is {tolerance:?}"
    );
    Ok(())
}
