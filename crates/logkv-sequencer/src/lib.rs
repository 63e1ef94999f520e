//! The sequencer process, which alternates between standing by and serving an epoch.
//!
//! 1. A standby follows the newest claim's holder until that fails (`standby`, `heartbeats`,
//!    `challenges`, `election`).
//! 2. It claims the next epoch, probes for a successor (`probes`) and seals its predecessors
//!    (`takeover`).
//! 3. It uploads its first segment and the nodes' pending writes, and answers nothing until its
//!    predecessors' leases have expired.
//! 4. It serves nodes (`connections`) until it is fenced, fails or hands over (`lifecycle`).
//!
//! Each module imports only from the rows above its own:
//!
//! | Modules | State |
//! |---|---|
//! | `config`, `roster`, `clock`, `process` | What outlives a term |
//! | `leadership` | `Term`: the epoch, its lease and its handoff |
//! | `fast_log` | `FastLog`: the votes and the packs of a fast epoch |
//! | `commit` | `ActiveLog`: the appender, the commit clock and the committed head |
//! | `placement`, `replication`, `retention` | `Cluster`; `FeedServer` and `BarrierServer`; `TimeResolver` |
//! | `active`, `succession`, `lifecycle` and the connections | `ActiveSequencer`, which has one of each |

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod active;
mod calls;
mod clock;
mod commit;
mod config;
mod connections;
mod fast_log;
mod fast_log_setting;
mod gauges;
mod leadership;
mod lifecycle;
#[cfg(test)]
mod model;
mod node_connection;
mod peer_versions;
mod placement;
mod process;
mod renewals;
mod replication;
mod retention;
mod roster;
mod side;
mod slow_nodes;
mod succession;
mod trunks;
mod upgrades;
mod usage;

use std::sync::Arc;

use logkv_log::ClusterSecrets;
use logkv_log::copy::CopyRecord;
use logkv_log::format::create_partial_root_refusal;
use logkv_runtime::Listener;
use logkv_storage::{BucketClient, BucketError};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use self::config::SequencerConfig;
use self::leadership::election::Election;
use self::leadership::promotion::{wait_for_promotion, wait_while_partly_deleted};
use self::process::Process;

/// Runs a sequencer until `shutdown` is cancelled, and then hands over. Creates the store if the
/// bucket is empty, and waits for the promotion of a continuous copy.
/// Fails only if the store cannot be opened, or has enabled a format that this process lacks.
pub async fn run_sequencer(
    bucket: BucketClient,
    listener: Box<dyn Listener>,
    config: SequencerConfig,
    secrets: ClusterSecrets,
    shutdown: CancellationToken,
) -> Result<(), BucketError> {
    let (election, process) = loop {
        let election = Election::start(&bucket);
        let open =
            Process::open_store(bucket.clone(), config.clone(), secrets.clone(), shutdown.clone());
        let wait = match open.await {
            Ok(process) => break (election, Arc::new(process)),
            Err(error) if error == CopyRecord::create_promotion_refusal() => {
                shutdown.run_until_cancelled(wait_for_promotion(&bucket, &config)).await
            }
            Err(error) if error == create_partial_root_refusal() => {
                shutdown.run_until_cancelled(wait_while_partly_deleted(&bucket, &config)).await
            }
            Err(error) => return Err(error),
        };
        if wait.is_none() {
            return Ok(());
        }
    };
    let (term_sender, terms) = watch::channel(None);
    let _server = process.request_environment.spawn_task(connections::accept_connections(
        process.clone(),
        terms.clone(),
        listener,
    ));
    let _gauges = process.environment.spawn_task(gauges::run_gauges(process.clone(), terms));
    process
        .environment
        .spawn_task(lifecycle::run_terms(process.clone(), election, term_sender))
        .await
}
