//! Reading the log from the bucket while there is no sequencer.
//!
//! It serves only requests that name an upper txid. A segment in the contiguous durable prefix stays in
//! the log, but a sequencer that this node cannot reach may not have committed it yet. So what is read
//! here never raises the committed txid, and never reaches a watch.
//!
//! Every node reads the segments itself, so this starts only after a takeover would have ended, and on
//! demand: of a request, or for the view's lease.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::OptionFuture;
use logkv_log::audit::RetainedLog;
use logkv_log::format::{Epoch, EpochClaim, has_later_log};
use logkv_log::reader::LogReader;
use logkv_log::segment_cache::SegmentCache;
use logkv_log::shard::ShardState;
use logkv_log::state::LogState;
use logkv_log::wire::{ClusterView, Head, Purpose, ShardRoute, open_connection};
use logkv_protocol::Txid;
use logkv_runtime::{Backoff, Instant};
use logkv_storage::{BucketClient, BucketError, Priority};
use tokio::sync::Notify;

use super::LogClient;
use super::durable_log::{DurableLog, LossSearch, REFRESH_INTERVAL};
use super::lineage::{KnownLog, LostLog};
use super::state::LogClientState;
use super::view::lease::WallOffset;
use super::view_renewal::renew_view;

/// Longer than a takeover.
const FALLBACK_DELAY: Duration = Duration::from_secs(2);
/// A sequencer process that is reachable is probably recovering the log, and hundreds of nodes that
/// read it too would take the bucket's request rate from it.
const MAX_FALLBACK_DELAY: Duration = Duration::from_secs(8);
/// A claimant that keeps a connection open for this long holds its epoch.
const HOLDER_CHECK_DURATION: Duration = Duration::from_secs(1);
const PROBE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(5));
/// How long the first reading waits for the search for lost segments, which then continues in the background.
/// Only the admin token is accepted until its end.
const LOSS_SEARCH_TIMEOUT: Duration = Duration::from_secs(4);
const LOSS_SEARCH_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(10));
pub(super) const CACHE_SIZE_BYTES: usize = 128 << 20;

impl LogClient {
    /// Returns whether this node reaches a sequencer process that has not admitted it, or that may be recovering the
    /// log. There is no recovery once the newest claim has a segment, as when failing PUTs prevent the next claim.
    /// Recoveries may fail without end, so the node waits for only one that starts after it, and for none if no
    /// process holds or replaces the newest claim.
    pub fn is_waiting_for_sequencer(&self) -> bool {
        let shared = &self.shared;
        shared.credentials.has_recent_refusal()
            || (shared.has_pending_sequencer() && !shared.is_newest_claim_abandoned())
    }

    /// Sets the search for a loss that stops a node that has had no sequencer from using the bucket's log.
    pub fn set_loss_search(&self, search: LossSearch) {
        self.shared.fallback.loss_search.get_or_init(|| search);
    }

    /// Returns whether a sequencer, a copy's record or the search for lost segments has confirmed the end of the log.
    /// Until then the view may lack a revocation whose loss the bucket proves.
    pub fn is_log_end_verified(&self) -> bool {
        self.shared.fallback.is_end_verified.load(Ordering::Acquire)
    }

    /// Returns the highest txid at which this node knows that it can read, with a sequencer or without one.
    pub fn get_readable_txid(&self) -> Txid {
        let durable_txid = self.shared.fallback.head.lock().map(|head| head.last_txid);
        self.get_committed_txid().max(durable_txid.unwrap_or_default())
    }

    /// Returns once the store is found to have enabled a format version that this process lacks.
    pub async fn wait_for_format_refusal(&self) -> BucketError {
        self.shared.format_refusal.wait().await.clone()
    }

    /// Returns whether a process of another release has just refused this node.
    pub fn has_met_other_release(&self) -> bool {
        self.shared.credentials.has_met_other_release()
    }

    /// Returns whether a process with another release or secret has just refused this node.
    pub fn has_recent_refusal(&self) -> bool {
        self.shared.credentials.has_recent_refusal()
    }
}

impl LogClientState {
    fn has_pending_sequencer(&self) -> bool {
        let log_epoch = *self.fallback.recovered_epoch.lock();
        let is_recovering = self.claimants.read().has_claim_after(log_epoch)
            && !self.fallback.has_failed_recovery.load(Ordering::Relaxed);
        (is_recovering && self.fallback.has_contact())
            || self.credentials.has_incomplete_handshake()
    }

    fn is_newest_claim_abandoned(&self) -> bool {
        let epoch = *self.fallback.abandoned_epoch.lock();
        epoch.is_some_and(|epoch| !self.claimants.read().has_claim_after(epoch))
    }

    /// Returns the epoch of the newest claim, if that has no segment and this node finds no holder.
    async fn find_unheld_epoch(&self) -> Result<Option<Epoch>, BucketError> {
        let log_epoch = *self.fallback.recovered_epoch.lock();
        let Some(claim) = EpochClaim::find_newest(&self.bucket, log_epoch).await? else {
            return Ok(None);
        };
        self.check_recovery(claim.epoch).await?;
        let has_segment = *self.fallback.recovered_epoch.lock() >= claim.epoch;
        Ok((!has_segment && self.require_holder(&claim).await.is_err()).then_some(claim.epoch))
    }

    /// Fails unless the claimant holds the epoch of `claim`. It closes a feed connection for any other epoch at once.
    async fn require_holder(&self, claim: &EpochClaim) -> std::io::Result<()> {
        let (environment, purpose) = (&self.environment, Purpose::Feed(claim.get_reference()));
        let (_sender, mut receiver) =
            open_connection::<()>(environment, &self.credentials, &claim.address, purpose).await?;
        let message = environment.timeout(HOLDER_CHECK_DURATION, receiver.wait_for_message());
        message.await.unwrap_or(Ok(()))
    }

    /// Records whether the claimant of `epoch` has recovered the log, without reading that.
    pub(super) async fn check_recovery(&self, epoch: Epoch) -> Result<(), BucketError> {
        let recovered_epoch = &self.fallback.recovered_epoch;
        if *recovered_epoch.lock() < epoch
            && has_later_log(&self.bucket, Epoch(epoch.0 - 1)).await?
        {
            *recovered_epoch.lock() = epoch;
        }
        Ok(())
    }
}

/// Takes the log and the time from the bucket. It is cancelled when a sequencer is found.
pub(super) async fn follow_bucket(
    shared: &LogClientState,
    known_log: Option<KnownLog>,
) -> std::convert::Infallible {
    let signals = LossSearchSignals::default();
    let pending_search = known_log.is_none().then_some(&signals);
    let readings = async {
        let readings = follow_log(shared, known_log, pending_search);
        let claim_checks =
            OptionFuture::from(known_log.is_none().then(|| detect_abandoned_claim(shared)));
        futures::join!(readings, repeat_clock_probe(shared), claim_checks).0
    };
    tokio::select! {
        biased;
        LostLog(cause) = wait_for_proven_loss(shared, &signals) => shared.withdraw_log(cause),
        never = readings => match never {},
    }
    std::future::pending().await
}

#[derive(Default)]
struct LossSearchSignals {
    /// The log has been read for the first time.
    start: Notify,
    /// The search has ended without a loss.
    end: Notify,
}

/// Repeats the search until it has a result, and returns only if that is a loss.
async fn wait_for_proven_loss(shared: &LogClientState, signals: &LossSearchSignals) -> LostLog {
    signals.start.notified().await;
    let bucket = shared.bucket.with_priority(Priority::CatchUp);
    let mut backoff = LOSS_SEARCH_BACKOFF;
    loop {
        match find_proven_loss(shared, &bucket).await {
            Ok(Some(loss)) => return loss,
            Ok(None) => break,
            Err(error) => tracing::warn!(%error, "cannot compare the log's end with the index"),
        }
        backoff.wait_for_delay(&shared.environment).await;
    }
    shared.fallback.is_end_verified.store(true, Ordering::Release);
    signals.end.notify_one();
    std::future::pending().await
}

/// A claim is abandoned while consecutive checks find it the newest, and without a segment or a holder. No process
/// can then create the next claim, which would show the failure of the recovery.
async fn detect_abandoned_claim(shared: &LogClientState) {
    let mut previous_epoch = None;
    loop {
        shared.environment.sleep(MAX_FALLBACK_DELAY).await;
        if shared.has_pending_sequencer()
            && let Ok(epoch) = shared.find_unheld_epoch().await
        {
            *shared.fallback.abandoned_epoch.lock() = epoch.filter(|_| epoch == previous_epoch);
            previous_epoch = epoch;
        }
    }
}

/// Repeats the probe of the first reading until it succeeds, without delaying the later readings.
async fn repeat_clock_probe(shared: &LogClientState) {
    drop(shared.fallback.log.subscribe().wait_for(Option::is_some).await);
    let mut backoff = PROBE_BACKOFF;
    while !shared.has_store_time() {
        backoff.wait_for_delay(&shared.environment).await;
        shared.probe_store_time().await;
    }
}

/// Follows the durable end of the log on demand.
async fn follow_log(
    shared: &LogClientState,
    known_log: Option<KnownLog>,
    mut pending_search: Option<&LossSearchSignals>,
) -> std::convert::Infallible {
    let (environment, fallback) = (&shared.environment, &shared.fallback);
    let deadline = environment.get_instant() + MAX_FALLBACK_DELAY;
    environment.sleep(FALLBACK_DELAY).await;
    while fallback.has_contact() && environment.get_instant() < deadline {
        environment.sleep(REFRESH_INTERVAL).await;
    }
    // Drops a demand from before the sequencer was lost. Those who still wait repeat theirs.
    futures::FutureExt::now_or_never(fallback.demand.notified());
    let bucket = shared.bucket.with_priority(Priority::CatchUp);
    let reader = LogReader::new(bucket, shared.store_id).with_zonal_end();
    let segments = Arc::new(SegmentCache::new(reader.clone(), CACHE_SIZE_BYTES));
    let mut known_state = None;
    loop {
        fallback.demand.notified().await;
        let (offset, start) = (WallOffset::read(environment), environment.get_instant());
        let is_first = known_state.is_none();
        let outcome = tokio::select! {
            biased;
            outcome = read_durable_state(shared, &reader, known_state.take(), known_log) => outcome,
            never = renew_view(shared, known_log), if is_first => match never {},
        };
        if let Some(signals) = pending_search.take_if(|_| matches!(outcome, Ok(Ok(_)))) {
            signals.start.notify_one();
            environment.timeout(LOSS_SEARCH_TIMEOUT, signals.end.notified()).await.ok();
        }
        match outcome {
            Ok(Err(LostLog(cause))) => {
                shared.channel.lock().log_damage.get_or_insert(cause);
                // Later segments would assign the lost txids to other transactions.
                return std::future::pending().await;
            }
            // `renew_view` has applied a later change, which this state would undo.
            Ok(Ok(state)) if state.committed.head.end < fallback.get_view_end() => {
                known_state = Some(state);
                fallback.demand.notify_one();
                continue;
            }
            Ok(Ok(state)) => {
                if is_first {
                    shared.probe_store_time().await;
                }
                shared.raise_store_time(state.committed.head.commit_time);
                publish_state(shared, known_state.insert(state), segments.clone(), start);
                shared.confirm_wall_offset(offset)
            }
            Err(error) => tracing::warn!(%error, "cannot read the log from the bucket"),
        }
        environment.sleep(REFRESH_INTERVAL).await;
    }
}

/// Returns the loss for which a starting sequencer refuses the log. The lost segments may hold revocations.
async fn find_proven_loss(
    shared: &LogClientState,
    bucket: &BucketClient,
) -> Result<Option<LostLog>, BucketError> {
    let loss = match RetainedLog::new(bucket.clone(), shared.store_id).read_head().await {
        Err(error @ BucketError::Corrupt { .. }) => Some(error),
        Err(error) => return Err(error),
        Ok(_) => match shared.fallback.loss_search.get() {
            Some(search) => search(bucket).await?,
            None => None,
        },
    };
    Ok(loss.map(|error| LostLog(error.to_string())))
}

/// Returns no state that lacks a part of what this node has read.
async fn read_durable_state(
    shared: &LogClientState,
    reader: &LogReader,
    known_state: Option<LogState>,
    known_log: Option<KnownLog>,
) -> Result<Result<LogState, LostLog>, BucketError> {
    let unverified_log = known_log.filter(|_| known_state.is_none());
    let known_epoch = known_state.as_ref().map_or(Epoch(0), |state| state.committed.head.end.epoch);
    let (claim, mut state) = futures::try_join!(
        EpochClaim::find_newest(&shared.bucket, known_epoch),
        reader.load_state(known_state, false),
    )?;
    let newest_epoch = claim.as_ref().map_or(known_epoch, |claim| claim.epoch);
    let end = reader.find_durable_end(state.committed.head.end, newest_epoch).await?;
    futures::try_join!(
        reader.advance_state(&mut state, end),
        reader.require_listed_end(end, newest_epoch),
        shared.require_store(claim.as_ref(), known_log.is_some())
    )?;
    let loss = shared.find_loss_in_bucket(unverified_log, state.committed.head).await?;
    Ok(loss.map_or(Ok(state), Err))
}

/// Publishes a reading of the log that began at `start`.
pub(super) fn publish_state(
    shared: &LogClientState,
    state: &LogState,
    segments: Arc<SegmentCache>,
    start: Instant,
) {
    let (control, previous) = (state.committed.control.clone(), shared.view.load_full());
    // A floor is the end of a segment that was committed before the floor's record was written.
    let floor_txid = control.get_floor().last_txid;
    let head = Head { committed_txid: floor_txid, floor_txid, ..Head::default() };
    *shared.fallback.head.lock() = Some(state.committed.head);
    shared.record_head(head);
    let create_route = |&ShardState { id, range, .. }: &ShardState| {
        let (serving, assigned) = Default::default();
        ShardRoute { id, range, serving, assigned, indexer: None }
    };
    let view = ClusterView {
        settings: control.settings.clone(),
        has_placement: false,
        shards: control.shards.iter().map(create_route).collect(),
        ..ClusterView::clone(&previous)
    };
    let (last_txid, tails) = (state.committed.head.last_txid, state.tails.clone());
    let initial_txid =
        shared.fallback.log.borrow().as_ref().map_or(last_txid, |log| log.initial_txid);
    let log = DurableLog { last_txid, initial_txid, control, tails, segments };
    // A read that the log confirms must find the deletions up to its txid in the view.
    shared.publish_view(Arc::new(view));
    shared.record_ordered_head(head);
    shared.renew_view_lease(start);
    shared.fallback.log.send_replace(Some(Arc::new(log)));
}
