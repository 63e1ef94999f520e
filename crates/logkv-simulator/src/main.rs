//! Runs a range of seeds.

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use anyhow::{Result, ensure};
use clap::Parser;
use logkv_simulator::capacity::{Disturbance, run_capacity_seed};
use logkv_simulator::{
    Summary, install_logger, run_copy_seed, run_fast_log_seed, run_promotion_seed,
    run_restore_seed, run_rollout_seed, run_seed, run_takeover_seed,
};
use parking_lot::Mutex;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Simulates a logkv cluster under faults, and checks its guarantees.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of seeds that run at once.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// Moves, pauses and idles the sequencers under right clocks, instead of injecting every fault.
    #[arg(long)]
    takeovers: bool,
    /// Also loses the store at random points, and restores copies of its bucket.
    #[arg(long, conflicts_with = "takeovers")]
    restores: bool,
    /// Restarts and drains nodes that load slowly, and checks that every shard keeps a warm replica.
    #[arg(long, conflicts_with_all = ["takeovers", "restores"])]
    rollouts: bool,
    /// Also runs followers with faults in both buckets, and then starts a cluster on their copy.
    #[arg(long, conflicts_with_all = ["takeovers", "restores", "rollouts"])]
    copies: bool,
    /// Also promotes a copy, on which a second cluster waits, and interrupts the command.
    #[arg(long, conflicts_with_all = ["takeovers", "restores", "rollouts", "copies"])]
    promotions: bool,
    /// Enables the fast log, and concentrates on the faults of its buckets, zones and sequencers.
    #[arg(long, conflicts_with_all = ["takeovers", "restores", "rollouts", "copies", "promotions"])]
    fast_log: bool,
    /// Disturbs a loaded cluster with limited links and processors, and checks the time until it is normal again.
    /// Without a list of overlapping disturbances, the seed chooses them.
    #[arg(
        long,
        value_name = "DISTURBANCES",
        num_args = 0..,
        value_delimiter = ',',
        require_equals = true,
        conflicts_with_all = ["takeovers", "restores", "rollouts", "copies", "promotions", "fast_log"]
    )]
    capacity: Option<Vec<Disturbance>>,
    /// Runs each seed twice, and fails if the runs differ.
    #[arg(long)]
    check_determinism: bool,
    /// Prints the log of every process. `info` shows faults; `debug` adds every request.
    #[arg(long, value_name = "FILTER", conflicts_with = "threads")]
    log: Option<String>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    arguments.log.as_deref().into_iter().for_each(install_logger);
    let (started_count, failure_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let total = Mutex::new(Summary::default());
    let run_seeds = || {
        while let Ok(index) = started_count
            .fetch_update(Relaxed, Relaxed, |count| (count < arguments.count).then_some(count + 1))
        {
            match check_seed(arguments.seed.wrapping_add(index), &arguments) {
                Ok(summary) => total.lock().add_summary(&summary),
                Err(error) => {
                    println!("{error:#}");
                    failure_count.fetch_add(1, Relaxed);
                }
            }
        }
    };
    thread::scope(|scope| (0..arguments.threads).for_each(|_| drop(scope.spawn(run_seeds))));
    total.into_inner().event_counts.iter().for_each(|(name, count)| println!("{count:12} {name}"));
    let failure_count = failure_count.into_inner();
    println!("{failure_count} of {} seeds failed", arguments.count);
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn check_seed(seed: u64, arguments: &Arguments) -> Result<Summary> {
    let run_seed = |seed| match arguments {
        Arguments { takeovers: true, .. } => run_takeover_seed(seed),
        Arguments { restores: true, .. } => run_restore_seed(seed),
        Arguments { rollouts: true, .. } => run_rollout_seed(seed),
        Arguments { copies: true, .. } => run_copy_seed(seed),
        Arguments { promotions: true, .. } => run_promotion_seed(seed),
        Arguments { fast_log: true, .. } => run_fast_log_seed(seed),
        Arguments { capacity: Some(disturbances), .. } => run_capacity_seed(seed, disturbances),
        _ => run_seed(seed),
    };
    let summary = run_seed(seed)?;
    ensure!(
        !arguments.check_determinism || run_seed(seed)? == summary,
        "seed {seed} failed: two runs differ"
    );
    Ok(summary)
}
