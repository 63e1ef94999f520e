//! One epoch, from its claim to its end.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use logkv_protocol::limits::MAX_CLOCK_DRIFT_PERCENT;
use logkv_runtime::Instant;
use logkv_storage::BucketError;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::continuity::{ContinuityChecks, run_continuity_checks};
use super::handoff::{Handoff, hand_over};
use super::lease::LeaseState;
use super::missing_objects::report_missing_objects;
use super::standby::Standby;
use super::{challenges, probes, takeover};
use crate::format::{Epoch, EpochClaim};
use crate::sequencer::Process;
use crate::sequencer::active::ActiveSequencer;
use crate::sequencer::placement::coordinator;
use crate::sequencer::retention::clock_readings::create_commit_clock;
use crate::sequencer::retention::run_maintenance;
use crate::state::LogState;

/// Allows for monotonic clocks whose rates differ.
const CLOCK_DRIFT_FACTOR: f64 = 1.0 + MAX_CLOCK_DRIFT_PERCENT as f64 / 100.0;
const PAUSE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A process learns of its successor within this long after a pause.
const RECENT_PAUSE_INTERVAL: Duration = Duration::from_secs(2);

/// What exists from the claim on, including during recovery.
pub struct Term {
    pub epoch: Epoch,
    pub claimant_id: u128,
    pub previous_claimant_id: Option<u128>,
    pub continuity: ContinuityChecks,
    /// See [`TermEnd::is_log_damaged`].
    is_log_damaged: AtomicBool,
    pub lease: watch::Sender<LeaseState>,
    /// Set once the log is recovered. Until `active` is set too it accepts writes, but tells no process
    /// anything about the log: a predecessor may still answer barriers with a lower txid.
    pub recovered: watch::Sender<Option<Arc<ActiveSequencer>>>,
    /// Set once the predecessor has resigned, or else the first segment is committed and the
    /// predecessors' leases have expired.
    pub active: watch::Sender<Option<Arc<ActiveSequencer>>>,
    pub handoff: Handoff,
    /// Cancelled when the term ends, which ends its tasks and closes its connections.
    pub end: CancellationToken,
}

pub struct TermEnd {
    pub has_served_nodes: bool,
    /// Whether the term ended without a handoff, and without a recent pause of this process.
    pub was_deposed_while_running: bool,
    /// Whether an object of the log was missing, corrupt or in a newer format.
    pub is_log_damaged: bool,
}

impl Term {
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

    pub fn is_active(&self) -> bool {
        self.active.borrow().is_some()
    }

    pub async fn wait_until_recovered(&self) -> Option<Arc<ActiveSequencer>> {
        self.recovered.subscribe().wait_for(Option::is_some).await.ok()?.clone()
    }

    pub async fn wait_until_active(&self) {
        let outcome = self.active.subscribe().wait_for(Option::is_some).await.map(drop);
        outcome.expect("the term holds the sender")
    }
}

/// Ends a term even if its future is dropped, and breaks the reference cycles through its state.
struct TermGuard<'a>(&'a Process, &'a Term);

impl Drop for TermGuard<'_> {
    fn drop(&mut self) {
        let Self(process, term) = self;
        term.end.cancel();
        process.term.send_replace(None);
        term.recovered.send_replace(None);
        term.active.send_replace(None);
    }
}

/// Serves the epoch of `claim`, which this process has just created.
pub async fn run_term(
    process: &Arc<Process>,
    claim: &EpochClaim,
    previous_claimant_id: Option<u128>,
    standby: Standby,
) -> TermEnd {
    tracing::info!(%claim.epoch, "claimed an epoch");
    let term = Arc::new(Term {
        epoch: claim.epoch,
        claimant_id: claim.claimant_id,
        previous_claimant_id,
        continuity: ContinuityChecks::default(),
        is_log_damaged: false.into(),
        lease: watch::Sender::default(),
        recovered: watch::Sender::new(None),
        active: watch::Sender::new(None),
        handoff: Handoff::new(process.shutdown.child_token()),
        end: CancellationToken::new(),
    });
    process.term.send_replace(Some(term.clone()));
    process.pending_claim.send_replace(None);
    let _guard = TermGuard(process, &term);
    let _probes =
        process.request_environment.spawn_task(probes::run_probes(process.clone(), term.clone()));
    let _answers = process
        .request_environment
        .spawn_task(challenges::answer_challenges(process.clone(), claim.epoch));
    let mut pause_instant = None;
    tokio::select! {
        biased;
        never = record_pauses(process, &mut pause_instant) => match never {},
        () = term.end.cancelled() => {}
        () = wait_for_handoff(&term) => term.end_with("handing over"),
        Err(error) = serve_epoch(process, &term, claim, standby) => term.end_with_error(&error),
    }
    let recovered = term.recovered.borrow().clone();
    if let Some(recovered) = recovered {
        process.record_head(recovered.appender.lock().state.committed.head);
    }
    let active = term.active.borrow().clone();
    let now = process.environment.get_instant();
    let was_paused = pause_instant.is_some_and(|instant| now - instant < RECENT_PAUSE_INTERVAL);
    TermEnd {
        was_deposed_while_running: !was_paused && !term.handoff.request.is_cancelled(),
        is_log_damaged: term.is_log_damaged.load(Relaxed),
        has_served_nodes: active.is_some_and(|active| active.cluster.lock().has_served_nodes),
    }
}

/// Sets `pause_instant` whenever this process has not run for long enough to cause a takeover.
async fn record_pauses(process: &Process, pause_instant: &mut Option<Instant>) -> Infallible {
    loop {
        let start = process.environment.get_instant();
        process.environment.sleep(PAUSE_CHECK_INTERVAL).await;
        let now = process.environment.get_instant();
        if now - start >= process.config.takeover_timeout {
            *pause_instant = Some(now);
        }
    }
}

async fn wait_for_handoff(term: &Term) {
    term.handoff.request.cancelled().await;
    let active = term.active.borrow().clone();
    if let Some(active) = active {
        hand_over(&active).await;
    }
}

/// Returns the state at the end of the earlier epochs, and whether the predecessor has resigned there
/// within `timeout`.
async fn recover_state(
    process: &Process,
    term: &Term,
    mut standby: Standby,
    timeout: Duration,
) -> Result<(LogState, bool), BucketError> {
    let resignation = process.environment.timeout(timeout, standby.request_resignation(term)).await;
    let known_state = match (standby.take_state().await, resignation) {
        (Some(mut state), Ok(Some(head))) => {
            process.record_head(head);
            process.reader.advance_state(&mut state, head.end).await?;
            if state.committed.head == head {
                return Ok((state, true));
            }
            Some(state)
        }
        (known_state, _) => known_state,
    };
    let (Process { bucket, reader, .. }, known_head) = (process, *process.known_head.lock());
    Ok((takeover::recover_log(bucket, reader, term.epoch, known_state, known_head).await?, false))
}

async fn serve_epoch(
    process: &Arc<Process>,
    term: &Arc<Term>,
    claim: &EpochClaim,
    standby: Standby,
) -> Result<(), BucketError> {
    let environment = &process.environment;
    let claim_instant = environment.get_instant();
    let lease_wait = if claim.epoch == Epoch(1) {
        Duration::ZERO
    } else {
        claim.max_lease.mul_f64(CLOCK_DRIFT_FACTOR)
    };
    let claim_name = EpochClaim::get_object_name(claim.epoch);
    let ((state, has_resignation), claim_object) = futures::try_join!(
        recover_state(process, term, standby, lease_wait),
        process.bucket.head(&claim_name),
    )?;
    let claim_time = claim_object.last_modified.into();
    let clock = create_commit_clock(process, &state.committed, claim_time, claim_instant);
    let has_shards = !state.committed.control.shards.is_empty();
    let recent_headers = takeover::list_recent_headers(&state);
    let active = ActiveSequencer::start(process.clone(), term.clone(), state, clock);
    active.spawn(run_continuity_checks(active.clone()));
    for header in recent_headers {
        let reader = active.clone();
        // After an error, a subscription that needs the segment reads it again.
        active.spawn(async move { drop(reader.segments.get_segment(&header).await) });
    }
    if !has_shards {
        // The first segment creates them.
        active.wait_until_accepted_is_committed().await;
    }
    let first_commit = active.wait_until_accepted_is_committed().shared();
    term.recovered.send_replace(Some(active.clone()));
    let recovery_time = environment.get_instant() - claim_instant;
    if !has_resignation {
        first_commit.clone().await;
        environment.sleep_until(claim_instant + lease_wait).await;
    }
    let retention = active.cluster.lock().view.settings.retention;
    if retention != process.config.retention {
        tracing::warn!(
            ?retention,
            "keeping the store's retention; `logkv retention DURATION` changes it"
        );
    }
    term.active.send_replace(Some(active.clone()));
    active.release_replies();
    metrics::counter!("logkv_sequencer_takeovers_total").increment(1);
    tracing::info!(%claim.epoch, has_resignation, ?recovery_time, takeover_time = ?(environment.get_instant() - claim_instant), "active");
    first_commit.await;
    let _maintenance = environment.spawn_task(run_maintenance(active.clone()));
    active.spawn(report_missing_objects(active.clone()));
    coordinator::run_coordinator(&active).await;
    Ok(())
}
