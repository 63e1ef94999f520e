//! How the log passes from one term to the next: by a takeover, by a handoff to a standby, or within one process.
//!
//! A switch of the log's mode needs a new epoch. It is a planned handoff whose successor is the holder's own process,
//! so the two terms overlap, and the state passes in memory.

use std::sync::Arc;
use std::time::Duration;

use logkv_log::format::Position;
use logkv_log::seals::seal_slot;
use logkv_log::state::LogState;
use logkv_runtime::Task;
use logkv_storage::BucketError;

use super::active::{ActiveSequencer, HeldTerm};
use super::commit::ActiveLog;
use super::fast_log::modes::ModeSwitch;
use super::leadership::handoff_requests::store_request;
use super::leadership::standby::Standby;
use super::leadership::term::Term;
use super::leadership::{challenges, probes, takeover};
use super::process::Process;

/// How long the holder waits for its uploads and for the successor's lease.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// The same in a fast epoch, whose end record takes two uploads in sequence.
const FAST_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Lets the last acknowledgements, marks and headers reach their sockets.
const FLUSH_DELAY: Duration = Duration::from_millis(5);

/// Keeps a term's lease, and ends the term when it is dropped.
pub struct TermGuard {
    held: HeldTerm,
    _tasks: [Task; 2],
}

impl TermGuard {
    pub fn new(process: &Arc<Process>, held: &HeldTerm) -> Self {
        let (environment, term) = (&process.request_environment, &held.term);
        let tasks = [
            environment.spawn_task(probes::run_probes(process.clone(), term.clone())),
            environment.spawn_task(challenges::answer_challenges(process.clone(), term.clone())),
        ];
        Self { held: held.clone(), _tasks: tasks }
    }
}

impl Drop for TermGuard {
    fn drop(&mut self) {
        self.held.term.cancel_tasks();
        let Some(recovered) = self.held.get_recovered() else { return };
        let ActiveLog { process, term, fast_log, .. } = &*recovered.log;
        process.record_head(recovered.log.read_state(|view| view.state.committed.head));
        // After a loss of packs, an end record would follow a gap.
        if let Some(fast_log) = fast_log.clone().filter(|_| !term.is_log_damaged()) {
            process.environment.spawn(fast_log.end_abandoned_epoch());
        }
    }
}

fn get_drain_timeout(log: &ActiveLog) -> Duration {
    if log.fast_log.is_some() { FAST_DRAIN_TIMEOUT } else { DRAIN_TIMEOUT }
}

/// Closes the epoch after everything accepted so far, and tells the nodes to find the successor. Returns that end.
fn close_epoch(active: &ActiveSequencer) -> Position {
    let end = active.log.close_epoch();
    active.cluster.lock().announce_handoff();
    end
}

/// Commits the closed epoch, and records `end` in the bucket. Returns false if the bucket has another end.
async fn finish_epoch(log: &ActiveLog, end: Position) -> bool {
    let record_end = async {
        let is_recorded = match &log.fast_log {
            Some(fast_log) => fast_log.end_epoch(end).await,
            // A successor of release 0.4 or earlier checks only the last segment after a resignation.
            None => {
                futures::join!(
                    seal_slot(&log.process.bucket, end),
                    log.term.continuity.confirm_log()
                )
                .0
            }
        };
        is_recorded
            .inspect_err(|error| tracing::warn!(%error, "cannot seal the epoch for the successor"))
    };
    let commit = async {
        drop(log.subscribe_to_head().wait_for(|head| head.link.end >= end).await);
        log.process.environment.sleep(FLUSH_DELAY).await;
    };
    futures::join!(record_end, commit).0.unwrap_or(false)
}

/// Answers no more barriers, and waits for the end of the read horizon.
async fn release_lease(log: &ActiveLog) {
    log.process.environment.sleep_until(log.head.release_lease()).await;
}

/// Returns once a handoff was requested and the term may end.
pub async fn wait_for_handoff(held: &HeldTerm) {
    let handoff = &held.term.handoff;
    handoff.request.cancelled().await;
    let Some(active) = held.get_active() else { return };
    let (log, environment) = (&active.log, &active.log.process.environment);
    store_request(&log.process, held.term.claim).await;
    handoff.offer_epoch(environment).await;
    let end = close_epoch(&active);
    let resignation = async {
        if futures::join!(finish_epoch(log, end), handoff.wait_for_successor()) == (true, true) {
            release_lease(log).await;
            let head = log.read_state(|view| view.state.committed.head);
            assert_eq!(head.end, end, "a closed epoch must end at its seal");
            handoff.send_resignation(head).await;
        }
    };
    environment.timeout(get_drain_timeout(log), resignation).await.ok();
}

/// A term that accepts no more writes, and answers barriers until this process's next term can.
pub struct SwitchingTerm {
    active: Arc<ActiveSequencer>,
    switch: ModeSwitch,
    /// Returns the result of [`finish_epoch`].
    drain: Task<bool>,
    _guard: TermGuard,
}

impl SwitchingTerm {
    pub fn start(active: Arc<ActiveSequencer>, guard: TermGuard, switch: ModeSwitch) -> Self {
        active.log.term.handoff.start_switch();
        let (end, log) = (close_epoch(&active), active.log.clone());
        let drain =
            active.log.process.environment.spawn_task(async move { finish_epoch(&log, end).await });
        Self { active, switch, drain, _guard: guard }
    }

    /// Ends the term. Returns its state if it has committed everything, and given up its lease for `successor`.
    async fn resign_epoch(self, successor: &Term) -> Option<LogState> {
        let Self { active, drain, _guard, .. } = self;
        let log = &active.log;
        assert_eq!(
            log.term.epoch.get_next(),
            successor.epoch,
            "only the next epoch may skip the lease"
        );
        let resignation = async {
            futures::join!(drain, successor.wait_for_first_lease()).0.then_some(())?;
            release_lease(log).await;
            Some(log.take_final_state())
        };
        let resignation = log.term.run_until_ended(resignation);
        log.process.environment.timeout(get_drain_timeout(log), resignation).await.ok()??
    }
}

/// What this process was in the previous epoch.
pub enum PreviousRole {
    Standby(Standby),
    Holder(SwitchingTerm),
}

impl PreviousRole {
    /// Returns whether the holder of the epoch before `term` has announced its end.
    pub fn has_handoff(&self, term: &Term) -> bool {
        match self {
            Self::Standby(standby) => standby.has_handoff(term),
            Self::Holder(_) => true,
        }
    }

    pub fn is_fallback(&self) -> bool {
        matches!(self, Self::Holder(SwitchingTerm { switch: ModeSwitch::Fallback, .. }))
    }

    /// Returns the state at the end of the earlier epochs, and whether the predecessor has resigned there. Its
    /// lease ends within `lease_wait`.
    pub async fn recover_state(
        self,
        process: &Process,
        term: &Term,
        lease_wait: Duration,
    ) -> Result<(LogState, bool), BucketError> {
        let (environment, has_handoff) = (&process.environment, self.has_handoff(term));
        let deadline = environment.get_instant() + lease_wait;
        let known_state = match self {
            Self::Holder(previous) => match previous.resign_epoch(term).await {
                Some(state) => return Ok((state, true)),
                None => None,
            },
            Self::Standby(mut standby) => {
                let resignation =
                    environment.timeout(lease_wait, standby.request_resignation(term)).await;
                match (standby.take_state().await, resignation) {
                    (Some(mut state), Ok(Some(head))) => {
                        process.record_head(head);
                        process.reader.advance_state(&mut state, head.end).await?;
                        if state.committed.head == head {
                            return Ok((state, true));
                        }
                        Some(state)
                    }
                    (known_state, _) => known_state,
                }
            }
        };
        if has_handoff {
            // Even after a lost connection, the predecessor relies on the absence of seals while its lease lasts.
            environment.sleep_until(deadline).await;
        }
        let (Process { bucket, reader, .. }, known_head) = (process, process.get_known_head());
        Ok((
            takeover::recover_log(bucket, reader, term.epoch, known_state, known_head).await?,
            false,
        ))
    }
}
