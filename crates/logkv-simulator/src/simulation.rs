//! One run, from an empty bucket to the verdict.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};

use crate::checks::{self, CommittedLog};
use crate::cluster::Cluster;
use crate::fast_log_schedule::run_zonal_schedule;
use crate::schedule::run_schedule;
use crate::workload::{Lineage, Workload};
use crate::world::{World, run_world};
use crate::{Random, Settings};

const SEEDS_PER_FAST_LOG_SEED: u64 = 5;

/// A running cluster under load, into which a script injects faults.
pub struct Simulation {
    /// The servers, the network and the bucket.
    pub cluster: Arc<Cluster>,
    /// The clients and their history.
    pub workload: Arc<Workload>,
    /// For the script's choices.
    pub random: Random,
    /// The time that monotonic clocks have missed. It is locked during a clock fault.
    pub(crate) lost_clock_time: Arc<tokio::sync::Mutex<Duration>>,
    /// The history that a restore has replaced this one with.
    pub(crate) successor: OnceLock<Arc<Self>>,
}

/// What a run that passed has exercised.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// A hash of every answer, bucket object and time, which two runs of one seed share.
    pub digest: u64,
    /// How often each kind of event happened.
    pub event_counts: BTreeMap<&'static str, u64>,
}

impl Summary {
    /// Returns the number of events of one kind.
    pub fn get_count(&self, name: &str) -> u64 {
        self.event_counts.get(name).copied().unwrap_or(0)
    }

    /// Adds the events of `other`.
    pub fn add_summary(&mut self, other: &Self) {
        other.event_counts.iter().for_each(|(name, count)| self.add_events(name, *count));
    }

    /// Adds `count` events of one kind.
    pub fn add_events(&mut self, name: &'static str, count: u64) {
        *self.event_counts.entry(name).or_default() += count;
    }
}

/// Runs the settings, the workload and the faults that `seed` determines.
pub fn run_seed(seed: u64) -> Result<Summary> {
    run_script(
        seed,
        |settings| settings.has_fast_log = seed % SEEDS_PER_FAST_LOG_SEED == 3,
        |simulation| async {
            futures::join!(run_schedule(simulation.clone(), &[]), run_zonal_schedule(simulation));
            Ok(())
        },
    )
}

/// Runs `script` under the workload of `seed`, with its settings as `configure` changes them, and
/// then every check. The script must end its faults before it returns.
pub fn run_script<F: Future<Output = Result<()>> + Send + 'static>(
    seed: u64,
    configure: impl FnOnce(&mut Settings),
    script: impl FnOnce(Arc<Simulation>) -> F + Send + 'static,
) -> Result<Summary> {
    let outcome = run_world(seed, |world, random| {
        let mut settings = Settings::from_random(&random);
        configure(&mut settings);
        run_phases(world, random, settings, script)
    });
    outcome.flatten().with_context(|| format!("seed {seed} failed"))
}

async fn run_phases<F: Future<Output = Result<()>>>(
    world: World,
    random: Random,
    settings: Settings,
    script: impl FnOnce(Arc<Simulation>) -> F,
) -> Result<Summary> {
    tracing::info!(?settings, "starting");
    world.set_stall_probability(settings.stall_probability);
    let cluster = Cluster::start(world.clone(), random.create_child(), settings).await?;
    let workload_random = random.create_child();
    let create_name = |index| format!("t{index}-{}", workload_random.draw_integer(0..=99));
    let tenants = (0..cluster.settings.tenant_count).map(create_name).collect();
    let lineage = Lineage::new(CommittedLog::read(&cluster.store.copy_archive())?.get_last_txid());
    let workload = Workload::start(cluster.clone(), workload_random, tenants, lineage)?;
    let (lost_clock_time, successor) = Default::default();
    let first = Arc::new(Simulation { cluster, workload, random, lost_clock_time, successor });
    if first.cluster.settings.has_fast_log {
        first.wait_until("the fast log is enabled", || first.set_fast_log(true)).await?;
    }
    let outcome = script(first.clone()).await;
    let histories: Vec<_> =
        std::iter::successors(Some(&first), |history| history.successor.get()).collect();
    let progress = async {
        outcome?;
        tracing::info!("the faults have ended");
        world.set_stall_probability(0.0);
        checks::check_liveness(&histories).await
    };
    let progress = progress.await;
    // A wrong answer is the better diagnosis, since it often causes the other failure.
    let summary = checks::check_safety(&histories, progress.is_ok())?;
    progress.map(|()| summary)
}
