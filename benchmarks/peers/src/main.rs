//! Runs the load generator of logkv against etcd, SlateDB and Kvrocks. See docs/benchmark-programs.md.

mod etcd;
mod etcd_cluster;
mod etcd_watches;
mod kvrocks;
mod kvrocks_server;
mod requests;
mod single_put;
mod slate;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use logkv_bench::{LoadArguments, Report, measure_store};
use logkv_bucket::Profile;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Clone, Copy, ValueEnum)]
enum Peer {
    /// Three members on loopback
    Etcd,
    /// Embedded, on the bucket stand-in
    Slatedb,
    /// One server on loopback; --data-dir must be on a disk
    Kvrocks,
}

/// Starts a peer, runs a workload against it and prints the report of `logkv bench`.
#[derive(Parser)]
struct Arguments {
    peer: Peer,
    /// The parent of the peer's temporary directory
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    data_dir: PathBuf,
    /// The etcd server program
    #[arg(long, value_name = "FILE", default_value = "etcd")]
    etcd: PathBuf,
    /// SlateDB's threads
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    slatedb_threads: u16,
    /// The latencies of SlateDB's bucket
    #[arg(long, value_name = "NAME", default_value_t)]
    bucket_profile: Profile,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    kvrocks: kvrocks_server::KvrocksArguments,
    #[command(flatten)]
    load: LoadArguments,
}

fn measure_peer(arguments: &Arguments) -> Result<Report> {
    let directory = tempfile::Builder::new().prefix("logkv-peers-").tempdir_in(&arguments.data_dir);
    let directory =
        directory.with_context(|| format!("cannot use {}", arguments.data_dir.display()))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    match arguments.peer {
        Peer::Etcd => runtime.block_on(async {
            let cluster = etcd_cluster::EtcdCluster::start(&arguments.etcd, directory.path())?;
            measure_store(&arguments.load, etcd::open_store(&cluster).await?).await
        }),
        Peer::Kvrocks => runtime.block_on(async {
            let mut server =
                kvrocks_server::KvrocksServer::start(&arguments.kvrocks, directory.path())?;
            measure_store(&arguments.load, kvrocks::open_store(&mut server).await?).await
        }),
        Peer::Slatedb => {
            let (thread_count, profile) =
                (arguments.slatedb_threads.into(), arguments.bucket_profile);
            let database = slate::Database::start(directory.path(), profile, thread_count)?;
            runtime.block_on(measure_store(&arguments.load, database.open_store()))
        }
    }
}

fn main() -> Result<ExitCode> {
    let mut arguments = Arguments::parse();
    // No peer can replay a tenant's log, which the history check needs.
    arguments.load.history_tenants = Some(0);
    let report = measure_peer(&arguments)?;
    println!(
        "{}",
        if arguments.json { serde_json::to_string(&report)? } else { report.to_string() }
    );
    Ok(if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
