//! The sequencer process, which alternates between standing by and serving an epoch.
//!
//! 1. A standby follows the newest claim's holder until that fails (`standby`).
//! 2. It claims the next epoch, probes for a successor (`probes`) and seals its predecessors
//!    (`takeover`).
//! 3. It uploads its first segment, and waits until its predecessors' leases have expired.
//! 4. It serves nodes (`active`, `connections`) until it is fenced, fails or hands over.

mod active;
mod admission;
mod appender;
mod calls;
mod clock;
mod cluster;
mod config;
mod conflicts;
mod connections;
mod lease;
mod maintenance;
mod placement;
mod probes;
mod standby;
mod takeover;
mod term;

use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::{Backoff, Environment, Listener};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError, CreateOutcome};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use self::config::SequencerConfig;
use self::term::{Term, TermEnd};
use crate::format::{Epoch, EpochClaim, StoreDescriptor};
use crate::reader::LogReader;
use crate::wire::Credentials;

const MIN_UNREACHABLE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(30);
/// After its term a process lets a standby claim first.
const HANDOFF_DELAY: Duration = Duration::from_secs(1);

/// What lasts as long as the process.
struct Process {
    environment: Environment,
    config: SequencerConfig,
    bucket: BucketClient,
    reader: LogReader,
    store_id: u128,
    credentials: Credentials,
    /// The epoch that this process holds.
    term: watch::Sender<Option<Arc<Term>>>,
    shutdown: CancellationToken,
}

/// Runs a sequencer until `shutdown` is cancelled, and then hands over. Creates the store if the
/// bucket is empty. Fails only if the store cannot be opened.
pub async fn run_sequencer(
    bucket: BucketClient,
    listener: Box<dyn Listener>,
    config: SequencerConfig,
    shutdown: CancellationToken,
) -> Result<(), BucketError> {
    let environment = bucket.get_environment().clone();
    let store = StoreDescriptor::read_or_create(&bucket).await?;
    let process = Arc::new(Process {
        environment: environment.clone(),
        config,
        reader: LogReader::new(bucket.clone(), store.store_id),
        bucket,
        store_id: store.store_id,
        credentials: Credentials::new(&store),
        term: watch::Sender::new(None),
        shutdown,
    });
    let _server =
        environment.spawn_task(connections::accept_connections(process.clone(), listener));
    let mut newest_claim = None;
    let mut unreachable_timeout = MIN_UNREACHABLE_TIMEOUT;
    let mut failure_backoff = Backoff::new(HANDOFF_DELAY * 2, Duration::from_secs(8));
    loop {
        let mut state = None;
        let election = win_election(&process, &mut newest_claim, &mut state, unreachable_timeout);
        let Some(claim) = process.shutdown.run_until_cancelled(election).await else {
            return Ok(());
        };
        let TermEnd { has_served_nodes } = term::run_term(&process, &claim, state).await;
        if has_served_nodes {
            unreachable_timeout = MIN_UNREACHABLE_TIMEOUT;
            failure_backoff.reset();
        } else {
            // This process may be the one that is cut off, so it must not keep deposing the other.
            unreachable_timeout = (unreachable_timeout * 4).min(MAX_UNREACHABLE_TIMEOUT);
        }
        let delay = environment.sleep(failure_backoff.take_delay(&environment));
        process.shutdown.run_until_cancelled(delay).await;
    }
}

/// Stands by until this process holds the newest claim, and returns that claim.
async fn win_election(
    process: &Process,
    newest_claim: &mut Option<EpochClaim>,
    state: &mut Option<crate::state::LogState>,
    unreachable_timeout: Duration,
) -> EpochClaim {
    let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
    loop {
        let attempt = async {
            let known_epoch = newest_claim.as_ref().map_or(Epoch(0), |claim| claim.epoch);
            if let Some(claim) = EpochClaim::find_newest(&process.bucket, known_epoch).await? {
                *newest_claim = Some(claim);
            }
            loop {
                if let Some(claim) = newest_claim {
                    tracing::info!(%claim.epoch, claim.address, "standing by");
                    standby::follow_sequencer(process, claim, state, unreachable_timeout).await;
                }
                let claim = create_claim(process, newest_claim.as_ref());
                let name = EpochClaim::get_object_name(claim.epoch);
                match process.bucket.create(&name, claim.encode().into()).await? {
                    CreateOutcome::Created => {
                        return Ok::<_, BucketError>(newest_claim.insert(claim).clone());
                    }
                    CreateOutcome::Occupied(bytes) => {
                        *newest_claim = Some(EpochClaim::decode(&name, &bytes)?)
                    }
                }
            }
        };
        match attempt.await {
            Ok(claim) => return claim,
            Err(error) => tracing::warn!(%error, "cannot read or write an epoch claim"),
        }
        backoff.wait(&process.environment).await;
    }
}

fn create_claim(process: &Process, previous: Option<&EpochClaim>) -> EpochClaim {
    let (epoch, max_lease) =
        previous.map(|claim| (claim.epoch, claim.max_lease)).unwrap_or_default();
    EpochClaim {
        epoch: epoch.get_next(),
        claimant_id: process.environment.get_random_u128(),
        address: process.config.address.clone(),
        max_lease: max_lease.max(process.config.lease),
    }
}
