//! The components of a term whose log is recovered, and how a connection finds them.

use std::sync::Arc;

use logkv_log::admin_event::{AdminChange, Operator};
use logkv_log::wire::EpochOrigin;
use logkv_log::wire::relay::Trunks;
use logkv_storage::envelope::FormatVersion;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::commit::{ActiveLog, EpochStart, start_log};
use super::leadership::handoff_requests::HandoffRequest;
use super::leadership::term::Term;
use super::peer_versions::PeerVersions;
use super::placement::Cluster;
use super::process::{FormatUpgrade, Process};
use super::renewals::Renewals;
use super::replication::{BarrierServer, FeedServer};
use super::retention::TimeResolver;
use super::usage::UsageServer;

pub struct ActiveSequencer {
    pub origin: EpochOrigin,
    pub log: Arc<ActiveLog>,
    /// A commit locks it, so its holder must not call [`ActiveLog::read_state`] or change the log.
    pub cluster: Arc<Mutex<Cluster>>,
    pub feed: FeedServer,
    pub barriers: Arc<BarrierServer>,
    pub times: Arc<TimeResolver>,
    pub usage: Arc<UsageServer>,
    pub renewals: Renewals,
    pub peer_versions: PeerVersions,
    pub trunks: Arc<Trunks>,
}

impl ActiveSequencer {
    /// Starts appending at `start`, until the term ends. The first segment has `events`.
    pub fn start(
        process: &Arc<Process>,
        term: &Arc<Term>,
        origin: EpochOrigin,
        start: EpochStart,
        events: Vec<(Operator, AdminChange)>,
    ) -> Self {
        let cluster = Cluster::new(process, term.epoch, start.state.committed.control.clone());
        let cluster = Arc::new(Mutex::new(cluster));
        let observer = cluster.clone();
        let log = start_log(
            process,
            term,
            start,
            events,
            Box::new(move |control, records| observer.lock().apply_control_state(control, records)),
        );
        term.spawn(process.credentials.clone().maintain_epoch_objects(term.claim));
        let usage = Arc::new(UsageServer::new(log.clone(), origin.start));
        Self {
            origin,
            cluster,
            feed: FeedServer::new(log.clone()),
            barriers: Arc::new(BarrierServer::new(log.clone())),
            times: Arc::new(TimeResolver::new(log.clone())),
            usage,
            renewals: Renewals::default(),
            peer_versions: PeerVersions::default(),
            trunks: Arc::default(),
            log,
        }
    }

    /// Ends the epoch for `operator`, and then enables the version of `upgrade`, unless it is ending already.
    pub fn request_handoff(&self, operator: Option<Operator>, upgrade: Option<FormatVersion>) {
        let (process, term) = (&self.log.process, &self.log.term);
        let mut request = process.handoff_request.lock();
        if term.handoff.request.is_cancelled() {
            return;
        }
        *request = operator.map(|operator| HandoffRequest {
            claim: term.claim,
            holder_address: process.config.address.clone(),
            operator,
            is_upgrade: upgrade.is_some(),
        });
        if let Some(version) = upgrade {
            *process.format_upgrade.lock() =
                Some(FormatUpgrade { previous_claim: term.claim, version });
        }
        term.handoff.request.cancel();
    }
}

/// The term that the process holds, if there is one.
pub type TermReceiver = watch::Receiver<Option<HeldTerm>>;

#[derive(Clone)]
pub struct HeldTerm {
    pub term: Arc<Term>,
    /// Set once the log is recovered. Until the term is active too it accepts writes, but tells no process
    /// anything about the log: a predecessor may still answer barriers with a lower txid.
    recovered: watch::Sender<Option<Arc<ActiveSequencer>>>,
}

impl HeldTerm {
    pub fn new(term: Arc<Term>) -> Self {
        Self { term, recovered: watch::Sender::new(None) }
    }

    pub fn set_recovered(&self, sequencer: Arc<ActiveSequencer>) {
        self.recovered.send_replace(Some(sequencer));
    }

    pub fn get_recovered(&self) -> Option<Arc<ActiveSequencer>> {
        self.recovered.borrow().clone()
    }

    pub fn get_active(&self) -> Option<Arc<ActiveSequencer>> {
        self.term.is_active().then(|| self.get_recovered()).flatten()
    }

    pub async fn wait_until_recovered(&self) -> Option<Arc<ActiveSequencer>> {
        self.recovered.subscribe().wait_for(Option::is_some).await.ok()?.clone()
    }
}
