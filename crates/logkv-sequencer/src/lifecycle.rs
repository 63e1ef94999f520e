//! The steps of each term: its claim, its recovery, its activation and its handoff.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use logkv_log::copy::CopyRecord;
use logkv_log::format::legacy::find_dropped_gaps;
use logkv_log::format::{Epoch, EpochClaim, Position};
use logkv_log::seals::seal_slot;
use logkv_log::state::{Checkpoint, LogState, TxidGap, TxidLane};
use logkv_log::wire::{EpochOrigin, Predecessor};
use logkv_protocol::limits::MAX_CLOCK_DRIFT_PERCENT;
use logkv_runtime::Instant;
use logkv_storage::BucketError;
use tokio::sync::watch;

use super::active::{ActiveSequencer, HeldTerm};
use super::commit::{ActiveLog, ClaimTiming, TxidRange};
use super::leadership::election::Election;
use super::leadership::handoff_requests::{PendingRequests, store_request};
use super::leadership::inherited_log::{InheritedLog, LISTING_TIMEOUT};
use super::leadership::standby::Standby;
use super::leadership::term::{Term, TermEnd};
use super::leadership::{challenges, probes, slow_holder, takeover};
use super::placement::run_coordinator;
use super::process::Process;
use super::retention::{
    create_commit_clock, is_restored, report_missing_objects, run_maintenance, watch_later_claims,
};
use super::slow_nodes::run_slow_node_checks;

/// Allows for monotonic clocks whose rates differ.
const CLOCK_DRIFT_FACTOR: f64 = 1.0 + MAX_CLOCK_DRIFT_PERCENT as f64 / 100.0;
const PAUSE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A process learns of its successor within this long after a pause.
const RECENT_PAUSE_INTERVAL: Duration = Duration::from_secs(2);
/// How long the holder waits for its uploads and for the successor's lease.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// Lets the last acknowledgements, marks and headers reach their sockets.
const FLUSH_DELAY: Duration = Duration::from_millis(5);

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
        let Some(claim) = claim.await.transpose()? else { return Ok(()) };
        let end = run_term(&process, &terms, &claim, election.predecessor, standby).await;
        election.record_term_end(&end);
        if end.is_log_damaged {
            let repair = takeover::wait_until_log_is_readable(&process, claim.epoch);
            process.shutdown.run_until_cancelled(repair).await;
        }
    }
}

/// Serves the epoch of `claim`, which this process has just created.
async fn run_term(
    process: &Arc<Process>,
    terms: &watch::Sender<Option<HeldTerm>>,
    claim: &EpochClaim,
    predecessor: Option<Predecessor>,
    standby: Standby,
) -> TermEnd {
    tracing::info!(%claim.epoch, "claimed an epoch");
    let term = Arc::new(Term::new(process, claim));
    let held = HeldTerm::new(term.clone());
    terms.send_replace(Some(held.clone()));
    process.pending_claim.send_replace(None);
    // Withdraws the term from new connections, even if this future is dropped.
    scopeguard::defer!(drop(terms.send_replace(None)));
    let _end_guard = term.create_end_guard();
    let _probes =
        process.request_environment.spawn_task(probes::run_probes(process.clone(), term.clone()));
    let _answers = process
        .request_environment
        .spawn_task(challenges::answer_challenges(process.clone(), term.clone()));
    let mut pause_instant = None;
    tokio::select! {
        biased;
        never = record_pauses(process, &mut pause_instant) => match never {},
        () = term.wait_until_ended() => {}
        () = wait_for_handoff(&held) => term.end_with("handing over"),
        Err(error) = serve_epoch(process, &held, claim, predecessor, standby) => {
            term.end_with_error(&error)
        }
    }
    if let Some(recovered) = held.get_recovered() {
        process.record_head(recovered.log.read_state(|view| view.state.committed.head));
    }
    let now = process.environment.get_instant();
    let was_paused = pause_instant.is_some_and(|instant| now - instant < RECENT_PAUSE_INTERVAL);
    TermEnd {
        was_deposed_while_running: !was_paused && !term.handoff.request.is_cancelled(),
        is_log_damaged: term.is_log_damaged(),
        has_served_nodes: held
            .get_active()
            .is_some_and(|active| active.cluster.lock().has_served_nodes()),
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

/// Returns once a handoff was requested and the term may end.
async fn wait_for_handoff(held: &HeldTerm) {
    held.term.handoff.request.cancelled().await;
    let Some(active) = held.get_active() else { return };
    let environment = &active.log.process.environment;
    store_request(&active.log.process, held.term.claim).await;
    held.term.handoff.offer_epoch(environment).await;
    let end = active.log.close_epoch();
    active.cluster.lock().announce_handoff();
    let resignation = resign_epoch(&active.log, end);
    if let Ok(Err(error)) = environment.timeout(DRAIN_TIMEOUT, resignation).await {
        tracing::warn!(%error, "cannot seal the epoch for the successor");
    }
}

/// Passes the log, which ends at `end`, to the standby that claims the next epoch.
async fn resign_epoch(log: &ActiveLog, end: Position) -> Result<(), BucketError> {
    let (environment, handoff) = (&log.process.environment, &log.term.handoff);
    let commit = async {
        drop(log.subscribe_to_head().wait_for(|head| head.link.end >= end).await);
        environment.sleep(FLUSH_DELAY).await;
    };
    let (is_sealed, has_successor, (), ()) = futures::join!(
        seal_slot(&log.process.bucket, end),
        handoff.wait_for_successor(),
        commit,
        // A successor of release 0.4 or earlier checks only the last segment after a resignation.
        log.term.continuity.confirm_log(),
    );
    if is_sealed? && has_successor {
        environment.sleep_until(log.head.release_lease()).await;
        let head = log.read_state(|view| view.state.committed.head);
        assert_eq!(head.end, end, "a closed epoch must end at its seal");
        handoff.send_resignation(head).await;
    }
    Ok(())
}

/// Returns the state at the end of the earlier epochs, and whether the predecessor has resigned there
/// within `timeout`.
async fn recover_state(
    process: &Process,
    term: &Term,
    mut standby: Standby,
    timeout: Duration,
) -> Result<(LogState, bool), BucketError> {
    let (environment, has_handoff) = (&process.environment, standby.has_handoff(term));
    let deadline = environment.get_instant() + timeout;
    let resignation = environment.timeout(timeout, standby.request_resignation(term)).await;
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
    if has_handoff {
        // Even after a lost connection, the predecessor relies on the absence of seals while its lease lasts.
        environment.sleep_until(deadline).await;
    }
    let (Process { bucket, reader, .. }, known_head) = (process, process.get_known_head());
    Ok((takeover::recover_log(bucket, reader, term.epoch, known_state, known_head).await?, false))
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

async fn serve_epoch(
    process: &Arc<Process>,
    held: &HeldTerm,
    claim: &EpochClaim,
    predecessor: Option<Predecessor>,
    standby: Standby,
) -> Result<(), BucketError> {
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
    let is_handoff = standby.has_handoff(term);
    let ((mut state, has_resignation), claim_object, (), copy_record) = futures::try_join!(
        recover_state(process, term, standby, lease_wait),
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
    let active = ActiveSequencer::start(process, term, origin, state, txid_range, clock, events);
    let active = Arc::new(active);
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
    tracing::info!(%claim.epoch, has_resignation, ?recovery_time, takeover_time = ?(environment.get_instant() - claim_instant), "active");
    first_commit.await;
    environment.spawn(requests.delete_objects(process.clone()));
    let _maintenance =
        environment.spawn_task(run_maintenance(active.log.clone(), active.times.clone()));
    term.spawn(active.usage.clone().run_jobs());
    term.spawn(report_missing_objects(active.log.clone()));
    term.spawn(watch_later_claims(active.log.clone()));
    term.spawn(slow_holder::hand_off_when_slow(process.clone(), term.clone()));
    term.spawn(run_slow_node_checks(active.clone()));
    run_coordinator(&active.log, &active.cluster).await;
    Ok(())
}
