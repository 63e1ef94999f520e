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

use bytes::Bytes;
use futures::FutureExt;
use logkv_log::format::SegmentLink;
use logkv_log::wire::{Receiver, Sender, extensible};
use logkv_runtime::Environment;
use logkv_storage::envelope::encode_message_pack;
use serde::{Deserialize, Serialize};
use tokio::sync::{broadcast, watch};
use tokio_util::sync::CancellationToken;

use super::standby_reports::{StandbyHealth, StandbyReports};
use crate::process::{FormatUpgrade, Process};
use crate::roster::Roster;

/// How long the holder keeps accepting writes while a standby loads its state and claims.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(1500);

/// The payload of a [`StandbyUpdate`]. Without it, a holder of release 0.5 would log the event of a handoff too.
pub const EVENT_SUPPORT_PAYLOAD: Bytes = Bytes::from_static(&[1]);

/// What the holder sends to a standby.
#[derive(Serialize, Deserialize)]
pub enum StandbyMessage {
    /// The payload is the header of a committed segment.
    Header,
    Roster(#[serde(with = "extensible")] Roster),
    /// The payload is the holder's last `HandoffRequest` or nil.
    Stage(#[serde(with = "extensible")] HolderStage),
    /// Precedes the stage that makes the standby claim.
    FormatUpgrade(#[serde(with = "extensible")] FormatUpgrade),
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
    /// Like `Draining`, but its own process claims the next epoch. It is not sent, since a standby would claim too.
    Switching,
}

/// What a standby sends to the holder, whenever it changes.
#[derive(Serialize, Deserialize)]
pub enum StandbyUpdate {
    Stage(#[serde(with = "extensible")] StandbyStage),
    Health(#[serde(with = "extensible")] StandbyHealth),
}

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
    pub standby_reports: StandbyReports,
    /// Its receivers are the connections of the standbys.
    holder_stage: watch::Sender<HolderStage>,
    /// The last stage that any standby has sent.
    standby_stage: watch::Sender<StandbyStage>,
}

impl Handoff {
    pub fn new(environment: &Environment, request: CancellationToken) -> Self {
        let (holder_stage, standby_stage) = Default::default();
        let standby_reports = StandbyReports::new(environment);
        Self { request, standby_reports, holder_stage, standby_stage }
    }

    pub fn has_started(&self) -> bool {
        *self.holder_stage.borrow() != HolderStage::Serving
    }

    /// Returns whether the holder accepts writes and connections.
    pub fn is_open(&self) -> bool {
        matches!(*self.holder_stage.borrow(), HolderStage::Serving | HolderStage::Offering)
    }

    pub fn has_loaded_standby(&self) -> bool {
        !self.holder_stage.is_closed() && *self.standby_stage.borrow() >= StandbyStage::Loaded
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

    /// Waits for a standby to claim the next epoch, and then accepts no more writes or connections.
    pub async fn offer_epoch(&self, environment: &Environment) {
        let claim = async {
            self.wait_for_standby(StandbyStage::Loaded).await;
            self.holder_stage.send_replace(HolderStage::Offering);
            self.wait_for_standby(StandbyStage::Claimed).await;
        };
        environment.timeout(CLAIM_TIMEOUT, claim).await.ok();
        self.holder_stage.send_replace(HolderStage::Draining);
    }

    /// Accepts no more writes or connections, without an offer to the standbys.
    pub fn start_switch(&self) {
        self.holder_stage.send_replace(HolderStage::Switching);
    }

    /// Records that this process holds the next epoch, and seals nothing while the lease lasts.
    pub fn record_own_claim(&self) {
        self.standby_stage.send_replace(StandbyStage::Claimed);
    }

    /// Waits until a standby reports the next epoch's claim. That standby seals nothing while the lease lasts.
    pub async fn wait_for_claim(&self) {
        let mut stages = self.standby_stage.subscribe();
        let outcome = stages.wait_for(|stage| *stage >= StandbyStage::Claimed).await.map(drop);
        outcome.expect("self holds the sender")
    }

    /// Returns true once the successor could answer barriers, or false once no standby is connected.
    pub async fn wait_for_successor(&self) -> bool {
        self.wait_for_standby(StandbyStage::Leased).await
    }

    /// Sends [`HolderStage::Resigned`], and waits until the standbys have disconnected.
    pub async fn send_resignation(&self, head: SegmentLink) {
        self.holder_stage.send_replace(HolderStage::Resigned(head));
        self.holder_stage.closed().await;
    }

    /// Sends the committed headers, the roster and the stage, until the connection ends.
    pub async fn serve_standby(
        &self,
        process: &Process,
        mut headers: broadcast::Receiver<Bytes>,
        sender: Sender<StandbyMessage>,
        mut receiver: Receiver,
    ) -> io::Result<Infallible> {
        const MAX_QUEUED_BYTES: usize = 4 << 20;
        let (mut rosters, mut stages) = (process.roster.subscribe(), self.holder_stage.subscribe());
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
                        let stage = *stages.borrow_and_update();
                        if stage == HolderStage::Switching {
                            continue;
                        }
                        if let Some(upgrade) = *process.format_upgrade.lock() {
                            sender.send(&StandbyMessage::FormatUpgrade(upgrade));
                        }
                        let request = encode_message_pack(&*process.handoff_request.lock());
                        sender.send_with_payload(&StandbyMessage::Stage(stage), request.into());
                    }
                }
                sender.wait_until_drained(MAX_QUEUED_BYTES).await;
            }
        };
        let receive_stages = async {
            loop {
                match receiver.receive().await?.0 {
                    StandbyUpdate::Stage(stage) => _ = self.standby_stage.send_replace(stage),
                    StandbyUpdate::Health(report) => self.standby_reports.record_report(report),
                }
            }
        };
        tokio::select! {
            biased;
            outcome = send_messages => outcome,
            outcome = receive_stages => outcome,
        }
    }
}
