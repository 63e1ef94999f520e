//! A sequencer that is not active: it keeps its state warm, and decides when to take over.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use logkv_storage::BucketError;
use tokio::sync::mpsc;

use super::Process;
use crate::format::{EpochClaim, SegmentHeader};
use crate::state::LogState;
use crate::wire::{Purpose, Receiver, open_connection};

const MAX_QUEUED_HEADERS: usize = 4096;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Follows the holder of `claim` until it should be replaced. A holder that cannot be reached at all
/// may be serving others, so it is replaced only after `unreachable_timeout`.
pub(super) async fn follow_sequencer(
    process: &Process,
    claim: &EpochClaim,
    state: &mut Option<LogState>,
    unreachable_timeout: Duration,
) {
    let environment = &process.environment;
    let (header_sender, header_receiver) = mpsc::channel(MAX_QUEUED_HEADERS);
    let deadline = environment.get_instant() + unreachable_timeout;
    let monitor = async {
        let mut was_connected = false;
        loop {
            let purpose = Purpose::Standby {
                epoch: claim.epoch,
                address: process.config.address.clone(),
                clock_id: environment.get_clock_id(),
            };
            match open_connection::<()>(environment, &process.credentials, &claim.address, purpose)
                .await
            {
                Ok((_, receiver)) => match receive_headers(process, receiver, &header_sender).await
                {
                    // A live sequencer may close a connection, so it gets one more.
                    (true, ErrorKind::UnexpectedEof) => was_connected = true,
                    _ => return,
                },
                Err(error) if was_connected || error.kind() == ErrorKind::ConnectionRefused => {
                    return;
                }
                Err(_) if environment.get_instant() >= deadline => return,
                Err(_) => environment.sleep(RETRY_DELAY).await,
            }
        }
    };
    tokio::select! {
        biased;
        () = monitor => {}
        () = apply_headers(process, header_receiver, state) => {}
    }
}

/// Returns whether any message arrived, and how the connection ended.
async fn receive_headers(
    process: &Process,
    mut receiver: Receiver,
    headers: &mpsc::Sender<Arc<SegmentHeader>>,
) -> (bool, ErrorKind) {
    receiver.set_silence_timeout(process.config.takeover_timeout);
    let mut has_received = false;
    loop {
        match receiver.receive::<u8>().await {
            Ok((_, payload)) if payload.is_empty() => {}
            // A header that does not fit in the queue is read from the bucket later.
            Ok((_, payload)) => drop(
                SegmentHeader::parse("feed", &payload)
                    .map(|header| headers.try_send(header.into())),
            ),
            Err(error) => return (has_received, error.kind()),
        }
        has_received = true;
    }
}

/// Keeps `state` current. Whenever it is cancelled, `state` is absent or a prefix of the log.
async fn apply_headers(
    process: &Process,
    mut headers: mpsc::Receiver<Arc<SegmentHeader>>,
    state: &mut Option<LogState>,
) {
    loop {
        let follow = async {
            let state = match state {
                Some(state) => state,
                None => state.insert(process.reader.load_state(None, true).await?),
            };
            while let Some(header) = headers.recv().await {
                process.reader.advance_state(state, header.previous.end).await?;
                if header.position >= state.committed.head.end {
                    state.apply_segment(&header)?;
                }
            }
            Ok::<(), BucketError>(())
        };
        if let Err(error) = follow.await {
            tracing::warn!(%error, "reloading the standby's state");
            *state = None;
        }
        process.environment.sleep(RETRY_DELAY).await;
    }
}
