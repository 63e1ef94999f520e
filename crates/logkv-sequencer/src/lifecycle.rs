//! The steps of each term: its claim, its recovery and its activation.

use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use logkv_log::copy::CopyRecord;
use logkv_log::format::legacy::find_dropped_gaps;
use logkv_log::format::{Epoch, EpochClaim};
use logkv_log::state::{Checkpoint, TxidGap, TxidLane};
use logkv_log::wire::{EpochOrigin, Predecessor};
use logkv_protocol::limits::MAX_CLOCK_DRIFT_PERCENT;
use logkv_runtime::Instant;
use logkv_storage::BucketError;
use tokio::sync::watch;

use super::active::{ActiveSequencer, HeldTerm};
use super::commit::{ActiveLog, ClaimTiming, EpochStart, TxidRange};
use super::fast_log::modes::{ModeSwitch, select_mode};
use super::leadership::election::Election;
use super::leadership::handoff_requests::PendingRequests;
use super::leadership::inherited_log::{InheritedLog, LISTING_TIMEOUT};
use super::leadership::standby::Standby;
use super::leadership::term::{Term, TermEnd};
use super::leadership::{slow_holder, takeover};
use super::placement::run_coordinator;
use super::process::Process;
use super::retention::{
    create_commit_clock, is_restored, report_missing_objects, run_maintenance, watch_later_claims,
};
use super::slow_nodes::run_slow_node_checks;
use super::succession::{PreviousRole, SwitchingTerm, TermGuard, wait_for_handoff};

/// Allows for monotonic clocks whose rates differ.
const CLOCK_DRIFT_FACTOR: f64 = 1.0 + MAX_CLOCK_DRIFT_PERCENT as f64 / 100.0;
const PAUSE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A process learns of its successor within this long after a pause.
const RECENT_PAUSE_INTERVAL: Duration = Duration::from_secs(2);

/// Alternates between standing by and serving, until the shutdown or a format that this process lacks.
pub async fn run_terms(
    process: Arc<Process>,
    mut election: Election,
    terms: watch::Sender<Option<HeldTerm>>,
) -> Result<(), BucketError> {
    loop {
        let mut standby = Standby::start(&process);
        let claim =
            process.shutdown.run_until_cancelled(election.win_claim(&process, &mut standby));
        let Some(mut claim) = claim.await.transpose()? else { return Ok(()) };
        let mut previous = PreviousRole::Standby(standby);
        let end = loop {
            match run_term(&process, &terms, &mut election, &claim, previous).await {
                ControlFlow::Continue(next) => (claim, previous) = next,
                ControlFlow::Break(end) => break end,
            }
        };
        election.record_term_end(&end);
        if end.is_log_damaged {
            let repair = takeover::wait_until_log_is_readable(&process, claim.epoch);
            process.shutdown.run_until_cancelled(repair).await;
        }
    }
}

/// Serves the epoch of `claim`, which this process has just created. For a switch of the log's mode, it continues
/// with its own claim of the next epoch.
async fn run_term(
    process: &Arc<Process>,
    terms: &watch::Sender<Option<HeldTerm>>,
    election: &mut Election,
    claim: &EpochClaim,
    previous: PreviousRole,
) -> ControlFlow<TermEnd, (EpochClaim, PreviousRole)> {
    tracing::info!(%claim.epoch, "claimed an epoch");
    let term = Arc::new(Term::new(process, claim));
    let held = HeldTerm::new(term.clone());
    terms.send_replace(Some(held.clone()));
    process.pending_claim.send_replace(None);
    // Withdraws the term from new connections, even if this future is dropped.
    scopeguard::defer!(drop(terms.send_replace(None)));
    let guard = TermGuard::new(process, &held);
    let (mut pause_instant, mut switch) = (None, None);
    tokio::select! {
        biased;
        never = record_pauses(process, &mut pause_instant) => match never {},
        () = term.wait_until_ended() => {}
        () = wait_for_handoff(&held) => term.end_with("handing over"),
        outcome = serve_epoch(process, &held, claim, election.predecessor, previous) => match outcome {
            Ok(due_switch) => switch = Some(due_switch),
            Err(error) => term.end_with_error(&error),
        }
    }
    if let Some((switch, active)) = switch.zip(held.get_active()) {
        tracing::info!(%claim.epoch, ?switch, "switching the log's mode");
        let previous = SwitchingTerm::start(active, guard, switch);
        if let Some(Ok(Some(claim))) =
            term.run_until_ended(election.claim_next_epoch(process)).await
        {
            term.handoff.record_own_claim();
            return ControlFlow::Continue((claim, PreviousRole::Holder(previous)));
        }
        process.pending_claim.send_replace(None);
        term.end_with("cannot claim the next epoch");
    }
    let now = process.environment.get_instant();
    let was_paused = pause_instant.is_some_and(|instant| now - instant < RECENT_PAUSE_INTERVAL);
    ControlFlow::Break(TermEnd {
        was_deposed_while_running: !was_paused && !term.handoff.request.is_cancelled(),
        is_log_damaged: term.is_log_damaged(),
        has_served_nodes: held
            .get_active()
            .is_some_and(|active| active.cluster.lock().has_served_nodes()),
    })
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

/// Returns the newest copy record. A handoff must not depend on a listing, so with `is_handoff` it falls back to
/// the last result. The record of an opened copy does not change while that is served.
async fn read_copy_record(
    process: &Process,
    is_handoff: bool,
) -> Result<Option<CopyRecord>, BucketError> {
    let read = CopyRecord::read_newest(&process.bucket);
    let record = match is_handoff {
        true => match process.environment.timeout(LISTING_TIMEOUT, read).await {
            Ok(outcome @ (Ok(_) | Err(BucketError::Corrupt { .. }))) => outcome?,
            Ok(Err(_)) | Err(_) => return Ok(process.copy_record.lock().clone()),
        },
        false => read.await?,
    };
    process.copy_record.lock().clone_from(&record);
    Ok(record)
}

/// Returns the lane of the opened copy that has `record`. It needs no request after a write of `predecessor`.
async fn select_copy_lane(
    process: &Process,
    record: Option<CopyRecord>,
    state: &Checkpoint,
    predecessor: Option<Predecessor>,
) -> Result<Option<TxidLane>, BucketError> {
    let Some(record) = record else { return Ok(None) };
    let gap = state.control.settings.find_preceding_gap(state.head.last_txid);
    let gap = gap.filter(|gap| {
        predecessor
            .is_some_and(|other| other.was_met && other.claimant_id as u64 == gap.claimant_id)
    });
    match gap.and_then(TxidGap::get_lane) {
        Some(lane) if state.control.copy_id.is_none() => Ok(Some(lane)),
        _ => Box::pin(record.select_lane(&process.bucket, state)).await.map(Some),
    }
}

/// Recovers the log and serves it, until its mode should change.
async fn serve_epoch(
    process: &Arc<Process>,
    held: &HeldTerm,
    claim: &EpochClaim,
    predecessor: Option<Predecessor>,
    previous: PreviousRole,
) -> Result<ModeSwitch, BucketError> {
    let (environment, term) = (&process.environment, &held.term);
    let claim_instant = environment.get_instant();
    let lease_wait = if claim.epoch == Epoch(1) {
        Duration::ZERO
    } else {
        claim.max_lease.mul_f64(CLOCK_DRIFT_FACTOR)
    };
    // The state of a standby comes from its predecessor, so the recovery does not read these segments.
    let (reader, known_end) = (process.create_eager_reader(), process.get_known_head().end);
    let log_check = environment
        .spawn_task(async move { reader.verify_segments_after_checkpoint(known_end).await });
    let claim_name = EpochClaim::get_object_name(claim.epoch);
    let (is_handoff, is_fallback) = (previous.has_handoff(term), previous.is_fallback());
    let ((mut state, has_resignation), claim_object, (), copy_record) = futures::try_join!(
        previous.recover_state(process, term, lease_wait),
        process.bucket.head(&claim_name),
        process.require_same_store(),
        read_copy_record(process, is_handoff),
    )?;
    InheritedLog::new(&state).start_checks(process, term, log_check);
    let claim_reading = (claim_object.last_modified.into(), claim_instant);
    let check_successor = async {
        match has_resignation {
            true => Ok(()),
            false => takeover::require_no_successor(&process.bucket, claim.epoch).await,
        }
    };
    // A predecessor without a committed segment has not recorded the result of its own check.
    let may_be_copy = !predecessor.is_some_and(|predecessor| predecessor.was_met)
        || state.committed.head.end.epoch.get_next() < claim.epoch;
    let check_copy =
        async { Ok(may_be_copy && is_restored(process, &state.committed, claim.epoch).await?) };
    let (clock, (), dropped_gaps, is_copy, requests, copy_lane) = futures::try_join!(
        create_commit_clock(process, &state.committed, claim_reading, has_resignation),
        check_successor,
        find_dropped_gaps(&process.reader, &state.committed),
        check_copy,
        PendingRequests::read_all(process, &state.committed, claim, predecessor, is_handoff),
        select_copy_lane(process, copy_record, &state.committed, predecessor),
    )?;
    if is_copy {
        // The first segment opens it like a backup, which marks the times since the last commit as lost.
        state.committed.control.copy_id.get_or_insert(claim.claimant_id);
    }
    let fast_epoch = match is_fallback {
        true => None,
        false => select_mode(process, &state.committed.control).await,
    };
    let has_shards = !state.committed.control.shards.is_empty();
    let origin = EpochOrigin {
        epoch: claim.epoch,
        claimant_id: claim.claimant_id,
        predecessor,
        start: state.committed.head,
        promotion_epoch: claim.promotion_epoch,
    };
    let claim_start = *process.claim_start.lock();
    let timing = ClaimTiming {
        claimant_id: claim.claimant_id,
        predecessor,
        bucket_time: claim_reading.0,
        instant: claim_instant,
        uptime: claim_start - process.open_instant,
        recovery_time: environment.get_instant() - claim_start,
        copy_lane,
        min_sublane_width: process.config.min_sublane_width,
    };
    let mut txid_range = TxidRange::new(&state.committed, timing);
    txid_range.earlier_gaps = dropped_gaps;
    let events = requests.list_events(&state.committed, claim);
    let start = EpochStart { state, txid_range, clock, fast_epoch };
    let active = Arc::new(ActiveSequencer::start(process, term, origin, start, events));
    if !has_shards {
        // The first segment creates them.
        active.log.wait_until_accepted_is_committed().await;
    }
    let first_commit = active.log.wait_until_accepted_is_committed().shared();
    held.set_recovered(active.clone());
    let recovery_time = environment.get_instant() - claim_instant;
    if !has_resignation {
        first_commit.clone().await;
        environment.sleep_until(claim_instant + lease_wait).await;
    }
    let retention = active.cluster.lock().get_view().settings.retention;
    if retention != process.config.retention {
        tracing::warn!(
            ?retention,
            "keeping the store's retention; `logkv retention DURATION` changes it"
        );
    }
    term.mark_active();
    active.log.release_replies();
    metrics::counter!("logkv_sequencer_takeovers_total").increment(1);
    tracing::info!(%claim.epoch, has_resignation, is_fast = active.log.fast_log.is_some(), ?recovery_time, takeover_time = ?(environment.get_instant() - claim_instant), "active");
    first_commit.await;
    environment.spawn(requests.delete_objects(process.clone()));
    Ok(run_jobs(&active).await)
}

/// Runs the jobs of an active sequencer, until the log's mode should change.
async fn run_jobs(active: &Arc<ActiveSequencer>) -> ModeSwitch {
    let ActiveLog { process, term, .. } = &*active.log;
    let _maintenance =
        process.environment.spawn_task(run_maintenance(active.log.clone(), active.times.clone()));
    term.spawn(active.usage.clone().run_jobs());
    term.spawn(report_missing_objects(active.log.clone()));
    term.spawn(watch_later_claims(active.log.clone()));
    term.spawn(slow_holder::hand_off_when_slow(process.clone(), term.clone()));
    term.spawn(run_slow_node_checks(active.clone()));
    let wait_for_switch = async {
        let switch = active.log.wait_for_mode_switch().await;
        // The successor of a handoff selects the mode.
        match term.handoff.request.is_cancelled() {
            true => std::future::pending().await,
            false => switch,
        }
    };
    tokio::select! {
        biased;
        () = run_coordinator(&active.log, &active.cluster) => unreachable!("the coordinator runs until it is dropped"),
        switch = wait_for_switch => switch,
    }
}
