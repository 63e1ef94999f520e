//! A sequencer that is not active: it keeps its state warm, and notices when the holder has failed.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use logkv_runtime::Task;
use logkv_storage::BucketError;
use tokio::sync::{Semaphore, mpsc};

use super::challenges::{ANSWER_TIMEOUT, Challenger};
use super::heartbeats::{HeartbeatConnection, receive_heartbeat, receive_heartbeats};
use crate::format::{EpochClaim, SegmentHeader};
use crate::reader::LogReader;
use crate::sequencer::Process;
use crate::state::LogState;
use crate::wire::{Purpose, open_connection};

const MAX_QUEUED_HEADERS: usize = 4096;
/// The concurrent reads of a standby whose holder may be recovering. Two full loads at once would exceed
/// the bucket's request rate.
const INITIAL_HEADER_READS: usize = 64;
const FIRST_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);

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
    headers: mpsc::Sender<Arc<SegmentHeader>>,
    /// Closed, which lifts their limit, once the holder is active or this process takes over.
    read_permits: Arc<Semaphore>,
    state: Task<Option<LogState>>,
}

impl Standby {
    /// Starts loading the state.
    pub fn start(process: &Arc<Process>) -> Self {
        let (headers, receiver) = mpsc::channel(MAX_QUEUED_HEADERS);
        let read_permits = Arc::new(Semaphore::new(INITIAL_HEADER_READS));
        let reader = process.reader.with_header_permits(read_permits.clone());
        let state =
            process.environment.spawn_task(apply_headers(process.clone(), reader, receiver));
        Self { headers, read_permits, state }
    }

    /// Returns a prefix of the log. A load that is in progress finishes first, so that it is not lost.
    pub async fn take_state(self) -> Option<LogState> {
        drop(self.headers);
        self.read_permits.close();
        self.state.await
    }

    /// Follows the holder of `claim` until it should be replaced. Returns whether it was reached.
    pub async fn follow_sequencer(
        &self,
        process: &Arc<Process>,
        claim: &EpochClaim,
        timeouts: TakeoverTimeouts,
    ) -> bool {
        let _headers = process.environment.spawn_task(receive_headers(
            process.clone(),
            claim.clone(),
            self.headers.clone(),
            self.read_permits.clone(),
        ));
        let challenger = Challenger::start(process, claim.epoch);
        loop {
            let mut unanswered_time = challenger.unanswered_time.clone();
            let is_overdue = |time: &Duration| match process.has_waiting_nodes() {
                true => *time >= timeouts.vacant.max(ANSWER_TIMEOUT),
                false => *time >= timeouts.unreachable,
            };
            let connection = tokio::select! {
                biased;
                connection = open_heartbeats(process, claim) => connection,
                _ = unanswered_time.wait_for(is_overdue).map(drop) => return false,
            };
            match connection {
                Ok(connection) => {
                    drop(challenger);
                    follow_heartbeats(process, claim, connection, timeouts).await;
                    return true;
                }
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                    if *unanswered_time.borrow() >= timeouts.vacant {
                        return false;
                    }
                }
                Err(_) => {}
            }
            process.request_environment.sleep(RETRY_DELAY).await;
        }
    }
}

/// Connects to the holder of `claim`, and receives its first heartbeat. A process that no longer holds
/// the epoch counts as one that refuses the connection.
async fn open_heartbeats(process: &Process, claim: &EpochClaim) -> io::Result<HeartbeatConnection> {
    let (environment, purpose) = (&process.request_environment, Purpose::Heartbeats(claim.epoch));
    let (sender, mut receiver) =
        open_connection(environment, &process.credentials, &claim.address, purpose).await?;
    receiver.set_silence_timeout(FIRST_HEARTBEAT_TIMEOUT);
    match receive_heartbeat(process, &mut receiver).await {
        Ok(_) => Ok((sender, receiver)),
        Err(error) if error.kind() == ErrorKind::TimedOut => Err(error),
        Err(_) => Err(ErrorKind::ConnectionRefused.into()),
    }
}

/// Returns when the holder of `claim` is silent, or has closed `connection` and accepts no other.
async fn follow_heartbeats(
    process: &Arc<Process>,
    claim: &EpochClaim,
    mut connection: HeartbeatConnection,
    timeouts: TakeoverTimeouts,
) {
    loop {
        let heartbeats =
            receive_heartbeats(process.clone(), connection, timeouts.is_silence_extended);
        if process.request_environment.spawn_task(heartbeats).await == ErrorKind::TimedOut {
            return;
        }
        // A live sequencer may close a connection, so it gets one more.
        let Ok(next) = open_heartbeats(process, claim).await else { return };
        connection = next;
    }
}

/// Queues the headers that the holder of `claim` commits, and copies its roster.
async fn receive_headers(
    process: Arc<Process>,
    claim: EpochClaim,
    headers: mpsc::Sender<Arc<SegmentHeader>>,
    read_permits: Arc<Semaphore>,
) {
    let environment = &process.environment;
    loop {
        let purpose = Purpose::Standby {
            epoch: claim.epoch,
            address: process.config.address.clone(),
            clock_id: environment.get_clock_id(),
        };
        let connection =
            open_connection::<()>(environment, &process.credentials, &claim.address, purpose);
        if let Ok((_, mut receiver)) = connection.await {
            while let Ok((roster, payload)) = receiver.receive().await {
                if let Some(roster) = roster {
                    process.roster.send_replace(roster);
                    continue;
                }
                read_permits.close();
                // A header that does not fit in the queue is read from the bucket later.
                drop(
                    SegmentHeader::parse("feed", &payload)
                        .map(|header| headers.try_send(header.into())),
                );
            }
        }
        environment.sleep(RETRY_DELAY).await;
    }
}

/// Applies committed headers until their channel closes, and returns the state.
async fn apply_headers(
    process: Arc<Process>,
    reader: LogReader,
    mut headers: mpsc::Receiver<Arc<SegmentHeader>>,
) -> Option<LogState> {
    loop {
        let follow = async {
            let mut state = reader.load_state(None, true).await?;
            process.record_head(state.committed.head);
            // After an error, the listings of this takeover may be slow.
            drop(reader.create_missing_terminator(state.committed.head.end).await);
            while let Some(header) = headers.recv().await {
                process.record_head(header.get_link());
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
