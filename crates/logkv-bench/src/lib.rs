//! An open-loop load generator that checks every answer.
//!
//! A run has these parts:
//!
//! - `workload` is the TOML file, and `plan` turns it, or a trace, into each thread's schedule.
//! - `generator` runs the threads. Each has its own runtime and client, and the models of a disjoint
//!   set of tenants, so the path of a request takes no lock that another thread uses. Several threads
//!   send the requests of a hot tenant, and pass the outcomes to the one that has its model.
//! - `verifier` compares every read and event with the acknowledged writes.
//! - `cluster` starts the processes, samples them and injects faults.
//! - `report` applies the workload's limits to the `measurement`.

mod arguments;
mod check;
mod clock;
mod cluster;
mod command;
mod dataset;
mod generator;
mod history;
mod measurement;
mod plan;
mod progress;
mod rendezvous;
mod report;
mod run;
mod store;
mod verifier;
mod workload;

pub use arguments::{BenchArguments, LoadArguments};
pub use check::{CheckArguments, run_check};
pub use command::{measure_store, run_bench};
pub use report::Report;
pub use store::{Connector, ExternalStore, Store};
