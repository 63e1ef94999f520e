//! Copies, losses and restores at random points of the random schedule of faults.
//!
//! The servers' wall clocks step both ways. The bucket's steps only forward, since a restore relies on it.

use std::sync::Arc;

use anyhow::Result;
use futures::future::join_all;

use crate::fast_log_schedule::{has_fast_log, run_both_schedules};
use crate::faults::WallClocks;
use crate::restores::{FIXTURE_NAMES, RestoreOptions, StoreCopy};
use crate::schedule::{Kind, run_schedule};
use crate::{Random, Settings, Simulation, Summary, run_script};

const MAX_RESTORE_COUNT: u64 = 4;
/// The commit clock follows these at once, after 2 s, after 7 s, and not within a run.
const CLOCK_STEPS_MS: [i64; 4] = [8000, 100_000, 200_000, 3_600_000];

/// Runs the faults and the restores that `seed` determines.
pub fn run_restore_seed(seed: u64) -> Result<Summary> {
    let random = Random::new(!seed);
    let steps_bucket_clock = random.draw_bool(0.5);
    let configure = |settings: &mut Settings| {
        settings.fixture_name = random.draw_bool(0.4).then(|| random.choose_item(&FIXTURE_NAMES));
        // A fixture's retention outlasts the run, and so does the delay of deletions after a clock step.
        settings.waits_for_expiry &= settings.fixture_name.is_none() && !steps_bucket_clock;
        settings.has_fast_log = settings.fixture_name.is_none() && has_fast_log(seed);
    };
    run_script(seed, configure, move |simulation| run_restores(simulation, steps_bucket_clock))
}

async fn run_restores(mut simulation: Arc<Simulation>, steps_bucket_clock: bool) -> Result<()> {
    let (world, random) = (simulation.cluster.world.clone(), simulation.random.create_child());
    // A shorter retention deletes history by its commit times, which include the steps.
    let excluded_kinds: &'static [_] = if steps_bucket_clock {
        &[Kind::SharedWallClock, Kind::OperatorCommand]
    } else {
        &[Kind::SharedWallClock]
    };
    let start_faults = |simulation: &Arc<Simulation>| {
        world.spawn_task(run_schedule(simulation.clone(), excluded_kinds))
    };
    let wait_randomly =
        || world.sleep(random.draw_duration(random.choose_item(&[0..=500, 0..=4000, 0..=12_000])));
    let has_fixture = simulation.cluster.settings.fixture_name.is_some();
    let mut copies = Vec::from_iter(has_fixture.then(|| simulation.take_snapshot()));
    let (mut schedules, mut bucket_offset_ms) =
        (vec![world.spawn_task(run_both_schedules(simulation.clone(), excluded_kinds))], 0);
    let mut restored_backups = Vec::new();
    simulation.wait_for_first_segment().await?;
    for _ in 0..random.draw_integer(1..=MAX_RESTORE_COUNT) {
        wait_randomly().await;
        copies.push(take_copy(&simulation, &random).await);
        if steps_bucket_clock && random.draw_bool(0.6) {
            bucket_offset_ms += random.choose_item(&CLOCK_STEPS_MS);
            let clocks = random.choose_item(&[WallClocks::Bucket, WallClocks::All]);
            simulation.set_clock_offsets(clocks, bucket_offset_ms);
        }
        wait_randomly().await;
        if random.draw_bool(0.3) {
            let step_ms = random.choose_item(&CLOCK_STEPS_MS) * random.choose_item(&[-1, 1]);
            simulation.set_clock_offsets(WallClocks::Servers, bucket_offset_ms + step_ms);
        }
        let index = random.choose_item(&[copies.len() - 1, random.draw_index(copies.len())]);
        simulation =
            simulation.restore_copy(&copies[index], RestoreOptions::from_random(&random)).await?;
        schedules.push(start_faults(&simulation));
        restored_backups.extend(copies[index].is_backup().then(|| simulation.clone()));
    }
    join_all(schedules).await;
    restored_backups.iter().try_for_each(|restored| restored.require_no_zonal_request())
}

/// A backup may fail during a fault.
async fn take_copy(simulation: &Simulation, random: &Random) -> StoreCopy {
    if random.draw_bool(0.3) {
        match simulation.take_backup().await {
            Ok(copy) => return copy,
            Err(error) => tracing::info!(%error, "a backup failed"),
        }
    }
    simulation.take_snapshot()
}
