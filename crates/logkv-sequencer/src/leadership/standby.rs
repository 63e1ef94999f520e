//! A sequencer that is not active: it keeps its state warm, and notices when the holder has failed.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use logkv_log::format::{Epoch, EpochClaim, SegmentHeader, SegmentLink};
use logkv_log::reader::LogReader;
use logkv_log::reserve::WRITE_CHECK_NAME;
use logkv_log::state::LogState;
use logkv_log::wire::{Purpose, Receiver, Sender, open_connection};
use logkv_runtime::Task;
use logkv_storage::BucketError;
use logkv_storage::envelope::decode_message_pack;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio_util::sync::CancellationToken;

use super::challenges::{ANSWER_TIMEOUT, Challenger, create_client};
use super::handoff::{
    EVENT_SUPPORT_PAYLOAD, HolderStage, StandbyMessage, StandbyStage, StandbyUpdate,
};
use super::handoff_requests::store_request;
use super::heartbeats::{HeartbeatConnection, receive_heartbeat, receive_heartbeats};
use super::reachability::can_reach_most_nodes;
use super::standby_reports::{REPORT_INTERVAL, StandbyHealth};
use super::term::Term;
use crate::process::Process;

const MAX_QUEUED_HEADERS: usize = 4096;
/// The concurrent reads of a standby whose holder may be recovering. Two full loads at once would exceed
/// the bucket's request rate.
const INITIAL_HEADER_READS: usize = 64;
const FIRST_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
/// Several heartbeats.
const CLOCK_ORIGIN_TIMEOUT: Duration = Duration::from_millis(300);
const CLOCK_ORIGIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a reachable holder of another release may leave a challenge unanswered while nodes wait here. It then
/// has no node, or it serves the original of which this bucket is a copy.
const OTHER_RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A standby needs the bucket only to take over, so it creates one object at this interval. Only the first
/// request stores anything, and a later one that is permitted fails its condition and reads the object.
const BUCKET_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const BUCKET_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const BUCKET_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a holder that was never reached may leave a challenge unanswered.
#[derive(Clone, Copy)]
pub struct TakeoverTimeouts {
    /// If its port is closed or nodes are waiting here for a sequencer.
    pub vacant: Duration,
    /// Otherwise.
    pub unreachable: Duration,
    /// Set after this process was deposed while it was running. The cause may be a congested link,
    /// which would then depose the successor too, so a holder may be silent for longer.
    pub is_silence_extended: bool,
}

pub struct Standby {
    follower: Follower,
    state: Task<Option<LogState>>,
    /// The epoch whose holder has announced a handoff, and the task that returns its resignation.
    handoff: Option<(Epoch, Task<Option<SegmentLink>>)>,
}

/// What the connection to a holder shares with the task that has the state.
#[derive(Clone)]
struct Follower {
    headers: mpsc::Sender<Arc<SegmentHeader>>,
    /// Closed, which lifts their limit, once the holder is active or this process takes over.
    read_permits: Arc<Semaphore>,
    stage: watch::Sender<StandbyStage>,
}

impl Standby {
    /// Starts loading the state.
    pub fn start(process: &Arc<Process>) -> Self {
        let (headers, receiver) = mpsc::channel(MAX_QUEUED_HEADERS);
        let read_permits = Arc::new(Semaphore::new(INITIAL_HEADER_READS));
        let reader = process.reader.with_header_permits(read_permits.clone());
        let stage = watch::Sender::default();
        let state = apply_headers(process.clone(), reader, receiver, stage.clone());
        let follower = Follower { headers, read_permits, stage };
        Self { follower, state: process.environment.spawn_task(state), handoff: None }
    }

    /// Returns a prefix of the log. A load that is in progress finishes first, so that it is not lost.
    pub async fn take_state(self) -> Option<LogState> {
        self.follower.read_permits.close();
        drop((self.follower, self.handoff));
        self.state.await
    }

    /// Returns whether the holder of the epoch before `term` has announced a handoff.
    pub fn has_handoff(&self, term: &Term) -> bool {
        self.handoff.as_ref().is_some_and(|(epoch, _)| epoch.get_next() == term.epoch)
    }

    /// Returns the end of the epoch before `term`, if its holder has announced a handoff and resigns.
    pub async fn request_resignation(&mut self, term: &Term) -> Option<SegmentLink> {
        // The holder of an epoch in between may have a lease and segments.
        let (_, resignation) =
            self.handoff.take().filter(|(epoch, _)| epoch.get_next() == term.epoch)?;
        self.follower.stage.send_replace(StandbyStage::Claimed);
        // The predecessor answers barriers until this process can.
        term.wait_for_first_lease().await;
        self.follower.stage.send_replace(StandbyStage::Leased);
        resignation.await
    }

    /// Follows the holder of `claim` until it should be replaced. Returns whether it was reached.
    pub async fn follow_sequencer(
        &mut self,
        process: &Arc<Process>,
        claim: &EpochClaim,
        timeouts: TakeoverTimeouts,
        has_other_fingerprint: bool,
    ) -> bool {
        let (follower, announcement) = (self.follower.clone(), CancellationToken::new());
        let resignation = follower.follow_log(process.clone(), claim.clone(), announcement.clone());
        let resignation = process.environment.spawn_task(resignation);
        self.handoff = None;
        let failure = wait_for_failure(process, claim, timeouts, has_other_fingerprint);
        let was_reached = announcement.run_until_cancelled(failure).await;
        self.handoff = was_reached.is_none().then_some((claim.epoch, resignation));
        store_request(process, claim.get_reference()).await;
        was_reached.unwrap_or(true)
    }
}

/// Waits until the holder of `claim` has failed, or has been replaced. Returns whether it was reached.
async fn wait_for_failure(
    process: &Arc<Process>,
    claim: &EpochClaim,
    timeouts: TakeoverTimeouts,
    mut has_other_fingerprint: bool,
) -> bool {
    let (mut challenger, mut was_reached) = (Challenger::start(process, claim.epoch), false);
    let mut has_other_secret = false;
    let problem = process.environment.create_problem("cluster_secret");
    loop {
        let is_refused = has_other_fingerprint || (has_other_secret && challenger.was_answered());
        if is_refused {
            problem.set_message(format_args!(
                "the holder of epoch {} has other LOGKV_CLUSTER_SECRETS than this process, which \
                 claims no epoch until a node joins it",
                claim.epoch
            ));
            if has_next_claim(process, claim).await {
                return false;
            }
        }
        // Only a waiting node shows that the store's processes could join an epoch of this one.
        let may_claim = || !is_refused || process.has_waiting_nodes();
        challenger.set_needs_node(!may_claim());
        let mut unanswered_time = challenger.unanswered_time.clone();
        let is_overdue = |time: &Duration| match (
            process.credentials.has_met_other_release(),
            process.has_waiting_nodes(),
        ) {
            (true, has_waiting_nodes) => has_waiting_nodes && *time >= OTHER_RELEASE_TIMEOUT,
            (false, true) => *time >= timeouts.vacant.max(ANSWER_TIMEOUT),
            (false, false) => *time >= timeouts.unreachable,
        };
        let connection = tokio::select! {
            biased;
            connection = open_heartbeats(process, claim) => connection,
            _ = unanswered_time.wait_for(|time| may_claim() && is_overdue(time)).map(drop) => {
                return was_reached;
            }
        };
        match connection {
            Ok(connection) => {
                drop(challenger);
                problem.clear_message();
                let is_silent = follow_heartbeats(process, claim, connection, timeouts).await;
                if !is_silent || can_reach_most_nodes(process).await {
                    return true;
                }
                (challenger, was_reached) = (Challenger::start(process, claim.epoch), true);
                (has_other_secret, has_other_fingerprint) = (false, false);
            }
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                if may_claim() && *unanswered_time.borrow() >= timeouts.vacant {
                    return was_reached;
                }
            }
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                challenger.record_other_release();
                // It may stay reachable after it was deposed.
                if has_next_claim(process, claim).await {
                    return was_reached;
                }
            }
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                has_other_secret |= process.credentials.has_met_other_secret()
            }
            Err(_) => {}
        }
        process.request_environment.sleep(RETRY_DELAY).await;
    }
}

/// Returns false after an error too.
async fn has_next_claim(process: &Process, claim: &EpochClaim) -> bool {
    let name = EpochClaim::get_object_name(claim.epoch.get_next());
    create_client(process).has_object(&name).await.unwrap_or(false)
}

/// Connects to the holder of `claim`, and receives its first heartbeat. A process that no longer holds
/// the epoch counts as one that refuses the connection.
async fn open_heartbeats(process: &Process, claim: &EpochClaim) -> io::Result<HeartbeatConnection> {
    let (environment, purpose) =
        (&process.request_environment, Purpose::Heartbeats(claim.get_reference()));
    let (sender, mut receiver) =
        open_connection(environment, &process.credentials, &claim.address, purpose).await?;
    receiver.set_silence_timeout(FIRST_HEARTBEAT_TIMEOUT);
    match receive_heartbeat(process, &mut receiver).await {
        Ok(_) => Ok((sender, receiver)),
        Err(error) if error.kind() == ErrorKind::TimedOut => Err(error),
        Err(_) => Err(ErrorKind::ConnectionRefused.into()),
    }
}

/// Returns true when the holder of `claim` is silent, and false when it has closed `connection` and
/// accepts no other.
async fn follow_heartbeats(
    process: &Arc<Process>,
    claim: &EpochClaim,
    mut connection: HeartbeatConnection,
    timeouts: TakeoverTimeouts,
) -> bool {
    loop {
        let heartbeats =
            receive_heartbeats(process.clone(), connection, timeouts.is_silence_extended);
        if process.request_environment.spawn_task(heartbeats).await == ErrorKind::TimedOut {
            return true;
        }
        // A live sequencer may close a connection, so it gets one more.
        let Ok(next) = open_heartbeats(process, claim).await else { return false };
        connection = next;
    }
}

impl Follower {
    /// Queues the headers that the holder of `claim` commits, and copies its roster. Cancels
    /// `announcement` when it starts a handoff, and then returns its resignation.
    async fn follow_log(
        self,
        process: Arc<Process>,
        claim: EpochClaim,
        announcement: CancellationToken,
    ) -> Option<SegmentLink> {
        let environment = &process.environment;
        loop {
            let purpose = Purpose::Standby {
                claim: claim.get_reference(),
                address: process.config.address.clone(),
                zone: process.config.zone.clone(),
                clock_id: environment.get_clock_id(),
            };
            let connection =
                open_connection(environment, &process.credentials, &claim.address, purpose);
            if let Ok((sender, receiver)) = connection.await {
                let mut stages = self.stage.subscribe();
                stages.mark_changed();
                let _health =
                    environment.spawn_task(report_health(process.clone(), sender.clone()));
                let _readiness =
                    environment.spawn_task(hold_readiness(process.clone(), self.stage.subscribe()));
                let origin = wait_for_clock_origin(process.clone());
                let _stages = environment.spawn_task(async move {
                    origin.await;
                    while stages.changed().await.is_ok() {
                        sender.send(&StandbyUpdate::Stage(*stages.borrow_and_update()));
                    }
                });
                let resignation = self.receive_messages(&process, receiver, &announcement).await;
                if announcement.is_cancelled() {
                    return resignation.ok();
                }
            }
            environment.sleep(RETRY_DELAY).await;
        }
    }

    async fn receive_messages(
        &self,
        process: &Process,
        mut receiver: Receiver,
        announcement: &CancellationToken,
    ) -> io::Result<SegmentLink> {
        loop {
            match receiver.receive().await? {
                (StandbyMessage::Header, payload) => {
                    self.read_permits.close();
                    // A header that does not fit in the queue is read from the bucket later.
                    let header = SegmentHeader::parse("feed", &payload);
                    drop(header.map(|header| self.headers.try_send(header.into())));
                }
                (StandbyMessage::Roster(roster), _) => drop(process.roster.send_replace(roster)),
                (StandbyMessage::FormatUpgrade(upgrade), _) => {
                    *process.format_upgrade.lock() = Some(upgrade)
                }
                (StandbyMessage::Stage(HolderStage::Serving | HolderStage::Switching), _) => {}
                (StandbyMessage::Stage(HolderStage::Offering | HolderStage::Draining), payload) => {
                    *process.handoff_request.lock() = decode_message_pack(&payload).unwrap_or(None);
                    announcement.cancel()
                }
                (StandbyMessage::Stage(HolderStage::Resigned(head)), _) => return Ok(head),
            }
        }
    }
}

/// Delays the offer of an epoch to a new standby. Without the commit clock's origin, it would follow any
/// step of the bucket's clock.
async fn wait_for_clock_origin(process: Arc<Process>) {
    let deadline = process.environment.get_instant() + CLOCK_ORIGIN_TIMEOUT;
    while process.clock_origin_time.lock().is_none() && process.environment.get_instant() < deadline
    {
        process.environment.sleep(CLOCK_ORIGIN_POLL_INTERVAL).await;
    }
}

/// Makes the process ready once it has loaded the state, for as long as it can read and write the bucket.
async fn hold_readiness(process: Arc<Process>, mut stages: watch::Receiver<StandbyStage>) {
    drop(stages.wait_for(|stage| *stage >= StandbyStage::Loaded).await);
    let (environment, bucket) = (&process.request_environment, create_client(&process));
    let problem = environment.create_problem("bucket_access");
    let can_use_bucket = async || {
        let check = bucket.create(WRITE_CHECK_NAME, "1".into());
        let outcome = match environment.timeout(BUCKET_CHECK_TIMEOUT, check).await {
            // The holder reports a full bucket, in which a claim uses the reserve.
            Ok(Ok(_) | Err(BucketError::Full(_))) => Ok(()),
            Ok(Err(error)) => Err(error.get_public_message()),
            Err(_) => Err(format!("no answer within {BUCKET_CHECK_TIMEOUT:?}")),
        };
        problem.record_outcome("cannot use the bucket, so it could not take over", &outcome);
        outcome.is_ok()
    };
    loop {
        let readiness = process.standby_readiness.clone();
        environment.sleep(BUCKET_CHECK_INTERVAL).await;
        while can_use_bucket().await {
            environment.sleep(BUCKET_CHECK_INTERVAL).await;
        }
        drop(readiness);
        while !can_use_bucket().await {
            environment.sleep(BUCKET_RETRY_INTERVAL).await;
        }
    }
}

async fn report_health(process: Arc<Process>, sender: Sender<StandbyUpdate>) {
    loop {
        let update = StandbyUpdate::Health(StandbyHealth::new(&process));
        sender.send_with_payload(&update, EVENT_SUPPORT_PAYLOAD);
        process.environment.sleep(REPORT_INTERVAL).await;
    }
}

/// Applies committed headers until their channel closes, and returns the state.
async fn apply_headers(
    process: Arc<Process>,
    reader: LogReader,
    mut headers: mpsc::Receiver<Arc<SegmentHeader>>,
    stage: watch::Sender<StandbyStage>,
) -> Option<LogState> {
    loop {
        let follow = async {
            let mut state = reader.load_standby_state().await?;
            process.record_head(state.committed.head);
            stage.send_replace(StandbyStage::Loaded);
            while let Some(header) = headers.recv().await {
                process.record_header(&header);
                reader.advance_state(&mut state, header.previous.end).await?;
                if header.position >= state.committed.head.end {
                    state.apply_segment(&header)?;
                }
            }
            Ok::<_, BucketError>(state)
        };
        match follow.await {
            Ok(state) => return Some(state),
            Err(_) if headers.is_closed() => return None,
            Err(error) => tracing::warn!(%error, "reloading the standby's state"),
        }
        process.environment.sleep(RETRY_DELAY).await;
    }
}
