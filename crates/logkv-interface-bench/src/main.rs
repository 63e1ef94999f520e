//! Times every operation through every interface, in a closed loop against a local cluster.
//!
//! `cases` lists the requests of each case with their expected answers, `interfaces` sends them, and
//! `measurement` reports the latency and the CPU time. docs/benchmark-programs.md describes the output.

mod cases;
mod cluster;
mod dataset;
mod interfaces;
mod measurement;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;

use crate::cluster::Cluster;
use crate::interfaces::InterfaceKind;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Times every operation through every interface.
#[derive(Parser)]
struct Arguments {
    /// The cluster.json of a `logkv up` on this machine
    cluster: PathBuf,
    /// Only the cases whose names start with one of these [default: all]
    #[arg(long, value_delimiter = ',')]
    cases: Vec<String>,
    /// The interfaces to time
    #[arg(long, value_delimiter = ',', default_value = "pipeline,unary,http,python,cli")]
    interfaces: Vec<InterfaceKind>,
    /// The numbers of concurrent callers. A case of large requests has a lower maximum
    #[arg(long, value_delimiter = ',', default_value = "1,256")]
    callers: Vec<usize>,
    /// How long each measurement starts requests
    #[arg(long, default_value = "1s", value_parser = logkv_protocol::parse_duration)]
    duration: Duration,
    /// The most keys in each tenant
    #[arg(long, default_value_t = 300_000, value_parser = clap::value_parser!(u32).range(24..))]
    max_keys: u32,
    /// Send unary and HTTP requests to a node that is not a replica, and so forwards them
    #[arg(long)]
    forward: bool,
    /// The binary that the interface `cli` runs
    #[arg(long, default_value = "target/release/logkv")]
    binary: PathBuf,
    /// The interpreter that the interface `python` runs, with the client installed
    #[arg(long, default_value = ".venv/bin/python")]
    python: PathBuf,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let cluster = Cluster::open(&arguments.cluster)?;
    let datasets = dataset::list_datasets(arguments.max_keys as usize);
    let mut cases = cases::create_cases(&cluster.client, &datasets).await?;
    cases.retain(|case| {
        arguments.cases.is_empty() || arguments.cases.iter().any(|name| case.name.starts_with(name))
    });
    println!("{}", measurement::TABLE_HEADER);
    for case in &cases {
        let target = cluster.create_target(&case.tenant, arguments.forward).await?;
        let _writer = case.has_writer.then(|| dataset::start_writer(&cluster.client, &case.tenant));
        for &kind in arguments.interfaces.iter().filter(|kind| kind.supports(case)) {
            for &caller_count in &arguments.callers {
                let caller_count = caller_count.min(kind.get_max_caller_count(case));
                let run = measurement::Run::new(case, caller_count, arguments.duration);
                let row = measurement::measure_run(&arguments, &cluster, &target, kind, run).await;
                println!("{}", row.with_context(|| format!("{} through {kind:?}", case.name))?);
            }
        }
    }
    Ok(())
}
