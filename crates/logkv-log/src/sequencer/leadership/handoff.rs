//! The holder's side of a planned handoff, and of the connection to each standby.
//!
//! ```text
//! holder    ─ offers ┐        ┌ commits its uploads, seals its epoch ─┬ releases its lease ┐
//! standby            └ claims ┼ probes, and so gets a lease ──────────┘                    ├ active
//! nodes                       └ connect to the standby, and still read through the holder ─┘
//! ```
//!
//! The resignation replaces both the successor's search for the log's end and its wait for the lease.
//! Without it, the successor takes over as after a failure (journal/planned-handoff.md).

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::FutureExt;
use logkv_storage::BucketError;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::takeover::seal_slot;
use crate::format::{Position, SegmentLink};
use crate::sequencer::active::ActiveSequencer;
use crate::sequencer::placement::roster::Roster;
use crate::wire::{Receiver, Sender};

/// How long the holder keeps accepting writes while a standby loads its state and claims.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long the holder waits for its uploads and for the successor's lease.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// Lets the last acknowledgements, marks and headers reach their sockets.
const FLUSH_DELAY: Duration = Duration::from_millis(5);

/// What the holder sends to a standby.
#[derive(Serialize, Deserialize)]
pub enum StandbyMessage {
    /// The payload is the header of a committed segment.
    Header,
    Roster(Roster),
    Stage(HolderStage),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum HolderStage {
    #[default]
    Serving,
    /// It still serves, and asks the standbys to claim the next epoch.
    Offering,
    /// It accepts no write and no connection, and still answers barriers.
    Draining,
    /// Its epoch is committed and sealed at this link. It answers no barrier, and its last read horizon
    /// has ended. The leases of all earlier epochs had ended before it became active.
    Resigned(SegmentLink),
}

/// What a standby sends to the holder.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum StandbyStage {
    #[default]
    Loading,
    Loaded,
    /// It holds the next epoch.
    Claimed,
    /// It could answer barriers.
    Leased,
}

pub struct Handoff {
    /// Cancelled to request a handoff.
    pub request: CancellationToken,
    /// Its receivers are the connections of the standbys.
    holder_stage: watch::Sender<HolderStage>,
    /// The last stage that any standby has sent.
    standby_stage: watch::Sender<StandbyStage>,
}

impl Handoff {
    pub fn new(request: CancellationToken) -> Self {
        let (holder_stage, standby_stage) = Default::default();
        Self { request, holder_stage, standby_stage }
    }

    pub fn has_started(&self) -> bool {
        *self.holder_stage.borrow() != HolderStage::Serving
    }

    /// Returns whether the holder accepts writes and connections.
    pub fn is_open(&self) -> bool {
        matches!(*self.holder_stage.borrow(), HolderStage::Serving | HolderStage::Offering)
    }

    /// Returns true once a standby has reached `stage`, or false once none is connected.
    async fn wait_for_standby(&self, stage: StandbyStage) -> bool {
        let mut stages = self.standby_stage.subscribe();
        tokio::select! {
            biased;
            () = self.holder_stage.closed() => false,
            () = stages.wait_for(|current| *current >= stage).map(drop) => true,
        }
    }
}

/// Returns when the term may end.
pub async fn hand_over(active: &ActiveSequencer) {
    let (environment, handoff) = (&active.process.environment, &active.term.handoff);
    let offer_epoch = async {
        handoff.wait_for_standby(StandbyStage::Loaded).await;
        handoff.holder_stage.send_replace(HolderStage::Offering);
        handoff.wait_for_standby(StandbyStage::Claimed).await;
    };
    environment.timeout(CLAIM_TIMEOUT, offer_epoch).await.ok();
    handoff.holder_stage.send_replace(HolderStage::Draining);
    let end = active.update_appender(|appender| appender.close_epoch());
    active.cluster.lock().announce_handoff();
    if let Ok(Err(error)) = environment.timeout(DRAIN_TIMEOUT, resign_epoch(active, end)).await {
        tracing::warn!(%error, "cannot seal the epoch for the successor");
    }
}

/// Passes the log, which ends at `end`, to the standby that claims the next epoch.
async fn resign_epoch(active: &ActiveSequencer, end: Position) -> Result<(), BucketError> {
    let (environment, handoff) = (&active.process.environment, &active.term.handoff);
    let commit = async {
        drop(active.head.subscribe().wait_for(|head| head.end >= end).await);
        environment.sleep(FLUSH_DELAY).await;
    };
    let (is_sealed, has_successor, ()) = futures::join!(
        seal_slot(&active.process.bucket, end),
        handoff.wait_for_standby(StandbyStage::Leased),
        commit,
    );
    if is_sealed? && has_successor {
        environment.sleep_until(active.head.release_lease()).await;
        let head = active.appender.lock().state.committed.head;
        assert_eq!(head.end, end, "a closed epoch must end at its seal");
        handoff.holder_stage.send_replace(HolderStage::Resigned(head));
        handoff.holder_stage.closed().await;
    }
    Ok(())
}

/// Sends the committed headers, the roster and the stage, until the connection ends.
pub async fn serve_standby(
    active: &ActiveSequencer,
    sender: Sender<StandbyMessage>,
    mut receiver: Receiver,
) -> io::Result<Infallible> {
    const MAX_QUEUED_BYTES: usize = 4 << 20;
    let handoff = &active.term.handoff;
    let mut headers = active.committed_headers.subscribe();
    let mut rosters = active.process.roster.subscribe();
    let mut stages = handoff.holder_stage.subscribe();
    rosters.mark_changed();
    stages.mark_changed();
    let send_messages = async {
        loop {
            tokio::select! {
                biased;
                // A standby that lags reads the skipped headers from the bucket.
                header = headers.recv() => if let Ok(header) = header {
                    sender.send_with_payload(&StandbyMessage::Header, header);
                },
                _ = rosters.changed() => {
                    sender.send(&StandbyMessage::Roster(rosters.borrow_and_update().clone()));
                }
                _ = stages.changed() => {
                    sender.send(&StandbyMessage::Stage(*stages.borrow_and_update()));
                }
            }
            sender.wait_until_drained(MAX_QUEUED_BYTES).await;
        }
    };
    let receive_stages = async {
        loop {
            handoff.standby_stage.send_replace(receiver.receive().await?.0);
        }
    };
    tokio::select! {
        biased;
        outcome = send_messages => outcome,
        outcome = receive_stages => outcome,
    }
}
