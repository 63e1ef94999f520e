//! The sequencer process, which alternates between standing by and serving an epoch.
//!
//! 1. A standby follows the newest claim's holder until that fails (`standby`, `heartbeats`,
//!    `challenges`, `election`).
//! 2. It claims the next epoch, probes for a successor (`probes`) and seals its predecessors
//!    (`takeover`).
//! 3. It uploads its first segment and the nodes' pending writes, and answers nothing until its
//!    predecessors' leases have expired.
//! 4. It serves nodes (`active`, `connections`) until it is fenced, fails or hands over (`handoff`).

mod active;
mod calls;
mod commit;
mod config;
mod connections;
mod gauges;
mod leadership;
#[cfg(test)]
mod model;
mod node_connection;
mod placement;
mod replication;
mod retention;

use std::sync::Arc;
use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_runtime::{Environment, Instant, Listener, Problem, ThreadPool};
use logkv_storage::{BucketClient, BucketError};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use self::config::SequencerConfig;
use self::leadership::election::Election;
use self::leadership::standby::Standby;
use self::leadership::term::Term;
use self::leadership::{takeover, term};
use self::placement::roster::Roster;
use crate::format::{Epoch, SegmentLink, StoreDescriptor};
use crate::reader::LogReader;
use crate::wire::Credentials;

/// Longer than the gap between a waiting node's connections.
const WAITING_NODE_TIMEOUT: Duration = Duration::from_secs(1);

/// What lasts as long as the process.
struct Process {
    /// Spawns on the stream threads, which do all work on writes, segments and the placement.
    environment: Environment,
    /// Spawns on the request threads, which run only barriers, heartbeats and lease probes.
    request_environment: Environment,
    config: SequencerConfig,
    bucket: BucketClient,
    reader: LogReader,
    store_id: u128,
    credentials: Credentials,
    /// The furthest end of the log that this process has seen committed. It extends no log without it.
    known_head: Mutex<SegmentLink>,
    /// Why this process claims no epoch, for the nodes that wait for it and for its own metrics.
    log_damage: watch::Sender<Option<String>>,
    log_damage_problem: Problem,
    /// The epoch that this process holds.
    term: watch::Sender<Option<Arc<Term>>>,
    /// The epoch that this process is claiming.
    pending_claim: watch::Sender<Option<Epoch>>,
    /// When this process last started to create a claim.
    claim_start: Mutex<Instant>,
    /// The commit clock's time at the origin of the monotonic clock, from the last epoch that this
    /// process held or followed.
    clock_origin_time: Mutex<Option<Timestamp>>,
    /// When a node was last seen waiting for this process to become active.
    waiting_node_instant: Mutex<Option<Instant>>,
    /// Cloned by each node's control connection, whether it waits or is served.
    node_connections: Arc<()>,
    /// Updated while this process is active, and copied from the active one otherwise.
    roster: watch::Sender<Roster>,
    shutdown: CancellationToken,
}

impl Process {
    fn record_head(&self, head: SegmentLink) {
        let mut known_head = self.known_head.lock();
        if known_head.end < head.end {
            *known_head = head;
        }
    }

    fn report_log_damage(&self, error: Option<&BucketError>) {
        let context = "the sequencer claims no epoch until the log is restored";
        self.log_damage_problem.record_outcome(context, &error.map_or(Ok(()), Err));
        self.log_damage
            .send_replace(error.map(|error| format!("{context}: {}", error.get_public_message())));
    }

    fn has_waiting_nodes(&self) -> bool {
        let now = self.environment.get_instant();
        self.waiting_node_instant.lock().is_some_and(|instant| now - instant < WAITING_NODE_TIMEOUT)
    }

    fn count_nodes(&self) -> u64 {
        Arc::strong_count(&self.node_connections) as u64 - 1
    }

    /// Returns whether this process serves at least as many nodes as wait at a standby. Without any node
    /// it does not: the nodes may know only its address, and reach only the standby.
    fn should_keep_epoch(&self, standby_node_count: u64) -> bool {
        self.count_nodes() >= standby_node_count.max(1)
    }
}

/// Runs a sequencer until `shutdown` is cancelled, and then hands over. Creates the store if the
/// bucket is empty. Fails only if the store cannot be opened.
pub async fn run_sequencer(
    bucket: BucketClient,
    listener: Box<dyn Listener>,
    config: SequencerConfig,
    shutdown: CancellationToken,
) -> Result<(), BucketError> {
    let environment = bucket.get_environment().with_pool(ThreadPool::Stream);
    let store = StoreDescriptor::read_or_create(&bucket).await?;
    let process = Arc::new(Process {
        environment: environment.clone(),
        request_environment: environment.with_pool(ThreadPool::Request),
        config,
        reader: LogReader::new(bucket.clone(), store.store_id),
        bucket: bucket.clone(),
        store_id: store.store_id,
        credentials: Credentials::new(&bucket, &store),
        known_head: Mutex::default(),
        log_damage: watch::Sender::new(None),
        log_damage_problem: environment.create_problem("log_damage"),
        term: watch::Sender::new(None),
        pending_claim: watch::Sender::new(None),
        claim_start: Mutex::default(),
        clock_origin_time: Mutex::default(),
        waiting_node_instant: Mutex::default(),
        node_connections: Arc::default(),
        roster: watch::Sender::default(),
        shutdown,
    });
    let _server = process
        .request_environment
        .spawn_task(connections::accept_connections(process.clone(), listener));
    let _gauges = environment.spawn_task(gauges::run_gauges(process.clone()));
    environment.spawn_task(run_terms(process)).await;
    Ok(())
}

/// Alternates between standing by and serving, until the shutdown.
async fn run_terms(process: Arc<Process>) {
    let mut election = Election::new();
    loop {
        let mut standby = Standby::start(&process);
        let claim =
            process.shutdown.run_until_cancelled(election.win_claim(&process, &mut standby));
        let Some(claim) = claim.await else { return };
        let end = term::run_term(&process, &claim, election.previous_claimant_id, standby).await;
        election.record_term_end(&end);
        if end.is_log_damaged {
            let repair = takeover::wait_until_log_is_readable(&process, claim.epoch);
            process.shutdown.run_until_cancelled(repair).await;
        }
    }
}
