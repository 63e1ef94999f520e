//! One epoch, from its claim to its end.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use logkv_runtime::{Environment, Instant};
use logkv_storage::BucketError;
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::continuity::ContinuityChecks;
use super::handoff::Handoff;
use super::lease::LeaseState;
use crate::format::Epoch;
use crate::sequencer::process::Process;

/// What exists from the claim on, including during recovery.
pub struct Term {
    pub epoch: Epoch,
    pub claim_instant: Instant,
    pub continuity: ContinuityChecks,
    pub handoff: Handoff,
    pub(super) lease: watch::Sender<LeaseState>,
    environment: Environment,
    /// See [`TermEnd::is_log_damaged`].
    is_log_damaged: AtomicBool,
    /// Set once the predecessor has resigned, or else the first segment is committed and the
    /// predecessors' leases have expired.
    is_active: watch::Sender<bool>,
    /// Cancelled when the term ends, which ends its tasks and closes its connections.
    end: CancellationToken,
}

pub struct TermEnd {
    pub has_served_nodes: bool,
    /// Whether the term ended without a handoff, and without a recent pause of this process.
    pub was_deposed_while_running: bool,
    /// Whether an object of the log was missing, corrupt or in a newer format.
    pub is_log_damaged: bool,
}

impl Term {
    pub fn new(process: &Process, epoch: Epoch) -> Self {
        Self {
            epoch,
            claim_instant: process.environment.get_instant(),
            continuity: ContinuityChecks::default(),
            handoff: Handoff::new(process.shutdown.child_token()),
            lease: watch::Sender::default(),
            environment: process.environment.clone(),
            is_log_damaged: false.into(),
            is_active: watch::Sender::new(false),
            end: CancellationToken::new(),
        }
    }

    /// Returns a guard that ends the term when it is dropped.
    pub fn create_end_guard(&self) -> DropGuard {
        self.end.clone().drop_guard()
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

    pub fn is_log_damaged(&self) -> bool {
        self.is_log_damaged.load(Relaxed)
    }

    pub fn get_lease_state(&self) -> LeaseState {
        *self.lease.borrow()
    }

    pub fn subscribe_to_lease(&self) -> watch::Receiver<LeaseState> {
        self.lease.subscribe()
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
