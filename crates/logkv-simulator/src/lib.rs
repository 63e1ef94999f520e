//! Runs the production sequencer, compute node, indexer, server and client in one thread on virtual
//! time, injects faults, and checks every answer. A seed determines the whole run.
//!
//! A run has three phases:
//! 1. Clients send a random workload while a script, or a random schedule, injects faults.
//! 2. The faults end, and the cluster must recover (`checks::liveness`).
//! 3. The log is read from the bucket's objects, and every answer is compared with it.
//!
//! A script may restore a copy of the bucket, which starts another history ([`restores`]).

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod capacity;
mod checks;
pub mod cluster;
mod copy_schedule;
mod fast_log_schedule;
pub mod faults;
mod logging;
mod promotion_schedule;
mod random;
mod restore_schedule;
pub mod restores;
mod rollout_schedule;
mod schedule;
mod settings;
mod simulation;
mod takeover_schedule;
pub mod workload;
pub mod world;

pub use copy_schedule::run_copy_seed;
pub use fast_log_schedule::run_fast_log_seed;
pub use logging::install_logger;
pub use promotion_schedule::run_promotion_seed;
pub use random::Random;
pub use restore_schedule::run_restore_seed;
pub use rollout_schedule::run_rollout_seed;
pub use settings::Settings;
pub use simulation::{Simulation, Summary, run_script, run_seed};
pub use takeover_schedule::run_takeover_seed;
