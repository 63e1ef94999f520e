//! The state of a sequencer that outlives its terms.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use logkv_log::ClusterSecrets;
use logkv_log::copy::CopyRecord;
use logkv_log::format::{
    ClaimReference, Epoch, EpochClaim, Position, SegmentHeader, SegmentLink, StoreDescriptor,
};
use logkv_log::reader::LogReader;
use logkv_log::wire::Credentials;
use logkv_protocol::Timestamp;
use logkv_runtime::{Backoff, DelayMeter, Environment, Instant, Problem, ThreadPool};
use logkv_storage::envelope::FormatVersion;
use logkv_storage::{BucketClient, BucketError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::config::SequencerConfig;
use super::fast_log::modes::ZonalHistory;
use super::leadership::handoff_requests::HandoffRequest;
use super::roster::Roster;
use super::side::{ClientContacts, Side};

/// Longer than the gap between a waiting node's connections.
const WAITING_NODE_TIMEOUT: Duration = Duration::from_secs(1);
/// Several times the segments that are usually in flight.
const MAX_COMMITTED_END_COUNT: usize = 256;

/// Asks whoever claims the epoch after `previous_claim`, and no later one, to enable `version`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FormatUpgrade {
    pub previous_claim: ClaimReference,
    pub version: FormatVersion,
}

pub struct Process {
    /// Spawns on the stream threads, which do all work on writes, segments and the placement.
    pub environment: Environment,
    /// Spawns on the request threads, which run only barriers, heartbeats and lease probes.
    pub request_environment: Environment,
    pub config: SequencerConfig,
    pub bucket: BucketClient,
    pub reader: LogReader,
    pub store_id: u128,
    pub credentials: Credentials,
    /// The newest copy record, as this process last read it.
    pub copy_record: Mutex<Option<CopyRecord>>,
    /// The furthest end of the log that this process has seen committed. It extends no log without it.
    /// The instant is when it first did.
    known_head: Mutex<(SegmentLink, Instant)>,
    /// The position and the `committed_end` of the last segments that this process has received as a standby.
    committed_ends: Mutex<VecDeque<(Position, Position)>>,
    /// Why this process claims no epoch, for the nodes that wait for it and for its own metrics.
    log_damage: watch::Sender<Option<String>>,
    log_damage_problem: Problem,
    /// The epoch that this process is claiming.
    pub pending_claim: watch::Sender<Option<Epoch>>,
    /// Set while this process is active, or copied from the active one during a handoff.
    pub format_upgrade: Mutex<Option<FormatUpgrade>>,
    /// Likewise. It is the last call of an operator that has ended an epoch.
    pub handoff_request: Mutex<Option<HandoffRequest>>,
    /// Cloned while this process is connected to the holder, and has loaded the log's state.
    pub standby_readiness: Arc<()>,
    /// When this process had read or created the store.
    pub open_instant: Instant,
    /// When this process last started to create a claim.
    pub claim_start: Mutex<Instant>,
    /// Identifies the monotonic clock in the log. Without a boot ID, no other process shares it.
    pub boot_id: String,
    /// The commit clock's time at the origin of the monotonic clock, from the last epoch that this
    /// process held or followed, and when it was recorded.
    pub clock_origin_time: Mutex<Option<(Timestamp, Instant)>>,
    /// When a node was last seen waiting for this process to become active.
    waiting_node_instant: Mutex<Option<Instant>>,
    /// Cloned by each node's control connection, whether it waits or is served.
    node_connections: Arc<()>,
    client_contacts: Mutex<ClientContacts>,
    /// Updated while this process is active, and copied from the active one otherwise.
    pub roster: watch::Sender<Roster>,
    pub processor_delay: DelayMeter,
    /// Whether this process handed its last epoch off because it was slow.
    pub was_slow_holder: AtomicBool,
    pub zonal_history: Mutex<ZonalHistory>,
    pub shutdown: CancellationToken,
}

impl Process {
    /// Opens the store, or creates it if the bucket is empty. Transient errors are retried until `shutdown`.
    pub async fn open_store(
        bucket: BucketClient,
        config: SequencerConfig,
        secrets: ClusterSecrets,
        shutdown: CancellationToken,
    ) -> Result<Self, BucketError> {
        let environment = bucket.get_environment().with_pool(ThreadPool::Stream);
        let mut backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(5));
        let (store, copy_record) = loop {
            match StoreDescriptor::read_or_create_with_record(&bucket).await {
                Err(error @ (BucketError::Transient(_) | BucketError::SlowDown(_)))
                    if !shutdown.is_cancelled() =>
                {
                    tracing::warn!(%error, "cannot open the store")
                }
                outcome => break outcome?,
            }
            backoff.wait_for_delay(&environment).await;
        };
        Ok(Self {
            environment: environment.clone(),
            request_environment: environment.with_pool(ThreadPool::Request),
            config,
            reader: LogReader::new(bucket.clone(), store.store_id),
            bucket: bucket.clone(),
            store_id: store.store_id,
            credentials: Credentials::new(&bucket, &store, &secrets),
            copy_record: Mutex::new(copy_record),
            known_head: Mutex::default(),
            committed_ends: Mutex::default(),
            log_damage: watch::Sender::new(None),
            log_damage_problem: environment.create_problem("log_damage"),
            pending_claim: watch::Sender::new(None),
            format_upgrade: Mutex::default(),
            handoff_request: Mutex::default(),
            standby_readiness: Arc::default(),
            open_instant: environment.get_instant(),
            claim_start: Mutex::default(),
            boot_id: (environment.get_boot_id())
                .unwrap_or_else(|| format!("{:x}", environment.get_random_u128())),
            clock_origin_time: Mutex::default(),
            waiting_node_instant: Mutex::default(),
            node_connections: Arc::default(),
            client_contacts: Mutex::default(),
            roster: watch::Sender::default(),
            processor_delay: DelayMeter::start_for_processor(&environment),
            was_slow_holder: AtomicBool::default(),
            zonal_history: Mutex::default(),
            shutdown,
        })
    }

    /// Fails if another store has replaced the one that this process has opened.
    pub async fn require_same_store(&self) -> Result<(), BucketError> {
        match StoreDescriptor::read(&self.bucket).await {
            Ok(store) if store.store_id == self.store_id => {}
            Ok(_) => {
                let cause = "another store has replaced it; restart this process to serve that";
                return Err(BucketError::corrupt(StoreDescriptor::OBJECT_NAME, cause));
            }
            // A running process needs no descriptor, and `status` names a missing one.
            Err(BucketError::NotFound(_) | BucketError::Corrupt { .. }) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Returns the version that this process should enable as the successor of `claim`.
    pub fn find_format_upgrade(&self, claim: &EpochClaim) -> Option<FormatVersion> {
        let FormatUpgrade { previous_claim, version } = (*self.format_upgrade.lock())?;
        let is_supported = version <= self.bucket.get_format_versions().newest;
        (previous_claim == claim.get_reference() && is_supported).then_some(version)
    }

    pub fn get_known_head(&self) -> SegmentLink {
        self.known_head.lock().0
    }

    /// Returns when this process first saw `head` committed, unless it knows another end of the log.
    pub fn find_receipt_instant(&self, head: SegmentLink) -> Option<Instant> {
        let (known_head, instant) = *self.known_head.lock();
        (known_head == head).then_some(instant)
    }

    pub fn record_clock_origin(&self, origin_time: Timestamp) {
        *self.clock_origin_time.lock() = Some((origin_time, self.environment.get_instant()));
    }

    pub fn record_head(&self, head: SegmentLink) {
        let mut known_head = self.known_head.lock();
        if known_head.0.end < head.end {
            *known_head = (head, self.environment.get_instant());
        }
    }

    /// Records a header that the holder has committed.
    pub fn record_header(&self, header: &SegmentHeader) {
        self.record_head(header.get_link());
        let mut committed_ends = self.committed_ends.lock();
        if committed_ends.len() == MAX_COMMITTED_END_COUNT {
            committed_ends.pop_front();
        }
        committed_ends.push_back((header.position, header.committed_end));
    }

    pub fn take_committed_ends(&self) -> VecDeque<(Position, Position)> {
        std::mem::take(&mut self.committed_ends.lock())
    }

    /// Returns a reader that sends each request twice, for the few reads that a term's first commit waits for.
    pub fn create_eager_reader(&self) -> LogReader {
        LogReader::new(self.bucket.with_eager_hedging(true), self.store_id)
    }

    pub fn report_log_damage(&self, error: Option<&BucketError>) {
        let context = "the sequencer claims no epoch until the log is restored";
        self.log_damage_problem.record_outcome(context, &error.map_or(Ok(()), Err));
        self.log_damage
            .send_replace(error.map(|error| format!("{context}: {}", error.get_public_message())));
    }

    pub fn subscribe_to_log_damage(&self) -> watch::Receiver<Option<String>> {
        self.log_damage.subscribe()
    }

    pub fn record_waiting_node(&self) {
        *self.waiting_node_instant.lock() = Some(self.environment.get_instant());
    }

    pub fn has_waiting_nodes(&self) -> bool {
        let now = self.environment.get_instant();
        self.waiting_node_instant.lock().is_some_and(|instant| now - instant < WAITING_NODE_TIMEOUT)
    }

    /// Returns a guard that [`Self::count_nodes`] counts until it is dropped.
    pub fn register_node(&self) -> Arc<()> {
        self.node_connections.clone()
    }

    fn count_nodes(&self) -> u64 {
        Arc::strong_count(&self.node_connections) as u64 - 1
    }

    pub fn record_client_contact(&self) {
        self.client_contacts.lock().record_contact(self.environment.get_instant());
    }

    pub fn describe_side(&self) -> Side {
        self.client_contacts
            .lock()
            .describe_side(self.count_nodes(), self.environment.get_instant())
    }

    /// See [`ClientContacts::should_keep_epoch`].
    pub fn should_keep_epoch(&self, standby: Side) -> bool {
        let now = self.environment.get_instant();
        self.client_contacts.lock().should_keep_epoch(self.count_nodes(), standby, now)
    }
}
