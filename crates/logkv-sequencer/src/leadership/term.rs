//! One epoch, from its claim to its end.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::FutureExt;
use logkv_log::format::{ClaimReference, Epoch, EpochClaim};
use logkv_runtime::{Environment, Instant};
use logkv_storage::BucketError;
use logkv_storage::envelope::FormatVersion;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::continuity::ContinuityChecks;
use super::handoff::Handoff;
use super::lease::LeaseState;
use super::seal_checks::SealChecks;
use crate::process::Process;

/// What exists from the claim on, including during recovery.
pub struct Term {
    pub epoch: Epoch,
    pub claim: ClaimReference,
    pub format_version: FormatVersion,
    pub claim_instant: Instant,
    pub continuity: ContinuityChecks,
    pub seal_checks: SealChecks,
    pub handoff: Handoff,
    pub(super) lease: watch::Sender<LeaseState>,
    bucket_faults: watch::Sender<BucketFaults>,
    environment: Environment,
    /// See [`TermEnd::is_log_damaged`].
    is_log_damaged: AtomicBool,
    /// Set once the predecessor has resigned, or else the first segment is committed and the
    /// predecessors' leases have expired.
    is_active: watch::Sender<bool>,
    /// Cancelled when the term ends, which ends its tasks and closes its connections.
    end: CancellationToken,
}

/// The faults that end a term, unless the bucket may be too full for a successor's claim. The term then
/// continues, and closes the connections that keep the other processes from replacing it.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct BucketFaults {
    /// Whether the bucket was found full, and no segment has been committed since it had space again.
    pub may_be_full: bool,
    /// Standbys and nodes are disconnected, since no probe would show a successor.
    pub are_probes_failing: bool,
    /// Standbys are disconnected.
    pub is_upload_stalled: bool,
}

pub struct TermEnd {
    pub has_served_nodes: bool,
    /// Whether the term ended without a handoff, and without a recent pause of this process.
    pub was_deposed_while_running: bool,
    /// Whether an object of the log was missing, corrupt or in a newer format.
    pub is_log_damaged: bool,
}

impl Term {
    pub fn new(process: &Process, claim: &EpochClaim) -> Self {
        Self {
            epoch: claim.epoch,
            claim: claim.get_reference(),
            format_version: claim.format_version,
            claim_instant: process.environment.get_instant(),
            continuity: ContinuityChecks::new(&process.environment),
            seal_checks: SealChecks::new(process.config.lease),
            handoff: Handoff::new(&process.environment, process.shutdown.child_token()),
            lease: watch::Sender::default(),
            bucket_faults: watch::Sender::default(),
            environment: process.environment.clone(),
            is_log_damaged: false.into(),
            is_active: watch::Sender::new(false),
            end: CancellationToken::new(),
        }
    }

    /// Ends the term without a message.
    pub fn cancel_tasks(&self) {
        self.end.cancel();
    }

    pub async fn wait_until_ended(&self) {
        self.end.cancelled().await
    }

    /// Returns `None` if the term ends before `future` completes.
    pub fn run_until_ended<F: Future>(&self, future: F) -> impl Future<Output = Option<F::Output>> {
        self.end.run_until_cancelled(future)
    }

    /// Runs `future` on the stream threads until it completes or the term ends.
    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        let end = self.end.clone();
        self.environment.spawn(async move {
            end.run_until_cancelled(future).await;
        });
    }

    pub fn end_with(&self, reason: &str) {
        if !self.end.is_cancelled() {
            tracing::warn!(%self.epoch, reason, "ending the epoch");
            self.end.cancel();
        }
    }

    pub fn end_with_error(&self, error: &BucketError) {
        use BucketError::{Corrupt, NewerFormat, NotFound};
        self.is_log_damaged
            .fetch_or(matches!(error, NotFound(_) | Corrupt { .. } | NewerFormat { .. }), Relaxed);
        self.end_with(&error.to_string());
    }

    /// Applies `update`, and ends the term if it has a fault while a successor's claim would fit.
    pub fn update_bucket_faults(&self, update: impl FnOnce(&mut BucketFaults)) {
        self.bucket_faults.send_if_modified(|faults| {
            let previous = *faults;
            update(faults);
            *faults != previous
        });
        let faults = *self.bucket_faults.borrow();
        if !faults.may_be_full && faults.are_probes_failing {
            self.end_with("the bucket does not answer lease probes");
        } else if !faults.may_be_full && faults.is_upload_stalled {
            self.end_with("a segment upload does not finish");
        }
    }

    /// Runs `connection` until `has_fault` holds.
    pub async fn serve_until_fault(
        &self,
        has_fault: fn(&BucketFaults) -> bool,
        connection: impl Future<Output = io::Result<()>>,
    ) -> io::Result<()> {
        let mut faults = self.bucket_faults.subscribe();
        tokio::select! {
            biased;
            () = faults.wait_for(has_fault).map(drop) => Err(io::Error::other("the sequencer cannot use the bucket")),
            outcome = connection => outcome,
        }
    }

    pub fn are_probes_failing(&self) -> bool {
        self.bucket_faults.borrow().are_probes_failing
    }

    pub fn is_log_damaged(&self) -> bool {
        self.is_log_damaged.load(Relaxed)
    }

    pub fn get_lease_state(&self) -> LeaseState {
        *self.lease.borrow()
    }

    pub fn subscribe_to_lease(&self) -> watch::Receiver<LeaseState> {
        self.lease.subscribe()
    }

    pub async fn wait_for_first_lease(&self) {
        drop(self.lease.subscribe().wait_for(|lease| lease.confirmed_number > 0).await);
    }

    /// Waits for a probe that starts after this call and finds no successor.
    pub fn confirm_leadership(&self) -> impl Future<Output = ()> + use<> {
        let mut lease = self.lease.subscribe();
        let earlier = *lease.borrow();
        async move {
            if lease.wait_for(|lease| lease.is_confirmed_since(&earlier)).await.is_err() {
                std::future::pending().await
            }
        }
    }

    pub fn mark_active(&self) {
        self.is_active.send_replace(true);
    }

    pub fn is_active(&self) -> bool {
        *self.is_active.borrow()
    }

    pub async fn wait_until_active(&self) {
        let outcome = self.is_active.subscribe().wait_for(|is_active| *is_active).await.map(drop);
        outcome.expect("the term holds the sender")
    }
}
