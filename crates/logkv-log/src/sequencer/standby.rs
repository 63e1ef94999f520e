//! A sequencer that is not active: it keeps its state warm, and notices when the holder has failed.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::Task;
use logkv_storage::BucketError;
use tokio::sync::mpsc;

use super::Process;
use crate::format::{EpochClaim, SegmentHeader};
use crate::state::LogState;
use crate::wire::{Purpose, Receiver, Sender, open_connection};

const MAX_QUEUED_HEADERS: usize = 4096;
/// Nodes that wait here for this long cannot reach the holder, which is then told of them.
const NODE_WAIT_THRESHOLD: Duration = Duration::from_secs(1);
/// The extended silence timeouts, with and without waiting nodes.
const MIN_EXTENDED_SILENCE: Duration = Duration::from_secs(1);
const MAX_EXTENDED_SILENCE: Duration = Duration::from_secs(4);
const WAITING_NODE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// How long a holder that does not answer keeps its epoch.
#[derive(Clone, Copy)]
pub(super) struct TakeoverTimeouts {
    /// If it was never reached, and its port is closed or nodes are waiting here for a sequencer.
    pub vacant: Duration,
    /// If it was never reached, otherwise.
    pub unreachable: Duration,
    /// Set after this process was deposed while it was running. The cause may be a congested link,
    /// which would then depose the successor too, so a holder may be silent for longer.
    pub is_silence_extended: bool,
}

pub(super) struct Standby {
    headers: mpsc::Sender<Arc<SegmentHeader>>,
    state: Task<Option<LogState>>,
}

impl Standby {
    /// Starts loading the state.
    pub fn start(process: &Arc<Process>) -> Self {
        let (headers, receiver) = mpsc::channel(MAX_QUEUED_HEADERS);
        let state = process.environment.spawn_task(apply_headers(process.clone(), receiver));
        Self { headers, state }
    }

    /// Returns a prefix of the log. A load that is in progress finishes first, so that it is not lost.
    pub async fn take_state(self) -> Option<LogState> {
        drop(self.headers);
        self.state.await
    }

    /// Follows the holder of `claim` until it should be replaced. Returns whether it was reached.
    pub async fn follow_sequencer(
        &self,
        process: &Process,
        claim: &EpochClaim,
        timeouts: TakeoverTimeouts,
    ) -> bool {
        let environment = &process.environment;
        let (start, mut was_reached) = (environment.get_instant(), false);
        loop {
            let purpose = Purpose::Standby {
                epoch: claim.epoch,
                address: process.config.address.clone(),
                clock_id: environment.get_clock_id(),
            };
            let connection =
                open_connection::<u8>(environment, &process.credentials, &claim.address, purpose);
            let is_vacant = match connection.await {
                Ok((sender, receiver)) => {
                    match self.receive_headers(process, sender, receiver, timeouts).await {
                        (true, ErrorKind::TimedOut) => return true,
                        // A live sequencer may close a connection, so it gets one more.
                        (true, _) => {
                            was_reached = true;
                            continue;
                        }
                        (false, _) => true,
                    }
                }
                Err(error) => {
                    error.kind() == ErrorKind::ConnectionRefused || process.has_waiting_nodes()
                }
            };
            let timeout = if is_vacant { timeouts.vacant } else { timeouts.unreachable };
            if was_reached || environment.get_instant() - start >= timeout {
                return was_reached;
            }
            environment.sleep(RETRY_DELAY).await;
        }
    }

    /// Receives headers and reports waiting nodes. Returns whether any message arrived, and how the
    /// connection ended.
    async fn receive_headers(
        &self,
        process: &Process,
        sender: Sender<u8>,
        mut receiver: Receiver,
        timeouts: TakeoverTimeouts,
    ) -> (bool, ErrorKind) {
        receiver.set_silence_timeout(match timeouts.is_silence_extended {
            true => MAX_EXTENDED_SILENCE,
            false => process.config.takeover_timeout,
        });
        let mut has_received = false;
        let mut wait_start = process.environment.get_instant();
        loop {
            let message = tokio::select! {
                biased;
                message = receiver.receive::<u8>() => message,
                () = wait_for_waiting_nodes(process), if timeouts.is_silence_extended => {
                    Err(ErrorKind::TimedOut.into())
                }
            };
            match message {
                Ok((_, payload)) if payload.is_empty() => {}
                // A header that does not fit in the queue is read from the bucket later.
                Ok((_, payload)) => drop(
                    SegmentHeader::parse("feed", &payload)
                        .map(|header| self.headers.try_send(header.into())),
                ),
                Err(error) => return (has_received, error.kind()),
            }
            has_received = true;
            let now = process.environment.get_instant();
            if !process.has_waiting_nodes() {
                wait_start = now;
            } else if now - wait_start >= NODE_WAIT_THRESHOLD {
                sender.send(&0);
            }
        }
    }
}

/// Returns once [`MIN_EXTENDED_SILENCE`] has passed and nodes are waiting for this process.
async fn wait_for_waiting_nodes(process: &Process) {
    process.environment.sleep(MIN_EXTENDED_SILENCE).await;
    while !process.has_waiting_nodes() {
        process.environment.sleep(WAITING_NODE_POLL_INTERVAL).await;
    }
}

/// Applies committed headers until their channel closes, and returns the state.
async fn apply_headers(
    process: Arc<Process>,
    mut headers: mpsc::Receiver<Arc<SegmentHeader>>,
) -> Option<LogState> {
    loop {
        let follow = async {
            let mut state = process.reader.load_state(None, true).await?;
            while let Some(header) = headers.recv().await {
                process.reader.advance_state(&mut state, header.previous.end).await?;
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
