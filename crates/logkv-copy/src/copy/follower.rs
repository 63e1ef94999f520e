//! `logkv backup --follow`: finds the source's new segments, and repeats whatever fails.
//!
//! A follower whose copy is taken over stands by until the records stop advancing, and copies the log until
//! another follower has proved to last. It ends when the copy is promoted, when the source becomes a copy, or when the
//! source no longer has the segment that continues it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use logkv_index::IndexContext;
use logkv_log::audit::RetainedLog;
use logkv_log::copy::CopyRecord;
use logkv_log::fast_log::{EndRecord, find_packed_ends};
use logkv_log::format::{EpochClaim, LOG_PREFIX, Position, SEAL, SegmentLink};
use logkv_protocol::{Timestamp, Txid};
use logkv_runtime::{Backoff, Environment, Instant};
use logkv_storage::BucketError;
use parking_lot::Mutex;

use super::records::{require_original, require_unopened};
use super::rounds::CopyRun;
use super::transfer::Transfers;
use super::{CopyError, CopyOptions};

const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(400);
/// A log that has not grown for this long is checked for expired, lost and replaced segments.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const MAX_OBJECTS_PER_POLL: usize = 10_000;
const RECORD_INTERVAL: Duration = Duration::from_millis(700);
const ZONAL_CHECK_INTERVAL: Duration = Duration::from_millis(400);
const ROUND_INTERVAL: Duration = Duration::from_secs(2);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);
const MIN_AUDIT_INTERVAL: Duration = Duration::from_secs(60);
const MAX_AUDIT_INTERVAL: Duration = Duration::from_secs(3600);
/// The ratio of an audit's interval to its duration, which grows with the number of objects.
const AUDIT_INTERVAL_FACTOR: u32 = 100;
const FRESHNESS_INTERVAL: Duration = Duration::from_millis(100);
const STANDBY_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Below the lag at which nodes on the copy refuse reads.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
/// An object that is missing or corrupt this often in a row was not damaged in transit.
const MAX_DAMAGE_ATTEMPTS: usize = 3;

/// The values of the gauges, which keep aging while no run is active.
#[derive(Default)]
struct Freshness {
    recoverable_txid: Txid,
    /// The lag of the log, and that of the base behind it, at `instant`.
    lag: Duration,
    index_lag: Duration,
    /// `None` before the follower's start.
    instant: Option<Instant>,
    is_active: bool,
    /// The start of the last audit that found the copy intact, if a later one has found damage.
    intact_instant: Option<Instant>,
}

impl Freshness {
    /// Takes the txid and the index's lag from `record`.
    fn apply_record(&mut self, CopyRecord { head, base, .. }: &CopyRecord) {
        if let Some(base) = base {
            self.recoverable_txid = head.last_txid;
            self.index_lag = head.commit_time - base.head.commit_time;
        }
    }

    /// Also takes the lag of the log from `record`, which this run has not advanced.
    fn apply_stored_record(&mut self, record: &CopyRecord, environment: &Environment) {
        if record.base.is_some() {
            self.apply_record(record);
            self.lag = Timestamp::from(environment.get_wall_time()) - record.complete_time;
            self.instant = Some(environment.get_instant());
        }
    }
}

/// The source of a follower's gauges. They are set for each scrape, since after a pause of the process a timer may
/// run later than the scrape.
#[derive(Clone, Default)]
pub struct CopyGauges(Arc<Mutex<Freshness>>);

impl CopyGauges {
    /// Returns the recoverable txid and the lag at `now`. A damaged copy recovers nothing.
    pub fn get_recovery_point(&self, now: Instant) -> (Txid, Duration) {
        let Freshness { recoverable_txid, lag, instant, intact_instant, .. } = *self.0.lock();
        let lag = lag + (now - instant.unwrap_or(now));
        intact_instant.map_or((recoverable_txid, lag), |intact| (Txid::ZERO, lag.max(now - intact)))
    }

    /// Sets the gauges to their values at `now`.
    pub fn set_gauges(&self, now: Instant) {
        let (recoverable_txid, lag) = self.get_recovery_point(now);
        let Freshness { index_lag, is_active, .. } = *self.0.lock();
        metrics::gauge!("logkv_copy_recoverable_txid").set(recoverable_txid.0 as f64);
        metrics::gauge!("logkv_copy_lag_seconds").set(lag.as_secs_f64());
        metrics::gauge!("logkv_copy_index_lag_seconds").set(index_lag.as_secs_f64());
        metrics::gauge!("logkv_copy_active").set(f64::from(is_active));
    }
}

/// Repeats `step` every `interval`, until it fails in a way that a retry cannot resolve. Unless
/// `tolerates_damage`, that includes an object that stays missing or corrupt.
async fn repeat_step(
    environment: &Environment,
    (action, interval, tolerates_damage): (&str, Duration, bool),
    mut step: impl AsyncFnMut() -> Result<(), CopyError>,
) -> CopyError {
    let (mut backoff, mut damage) = (RETRY_BACKOFF, Vec::new());
    loop {
        let start = environment.get_instant();
        match step().await {
            Ok(()) => {
                (backoff, damage) = (RETRY_BACKOFF, Vec::new());
                environment.sleep_until(start + interval).await;
            }
            Err(CopyError::Bucket(error)) if !matches!(error, BucketError::NewerFormat { .. }) => {
                tracing::warn!(%error, "cannot {action}; retrying");
                metrics::counter!("logkv_copy_failures_total").increment(1);
                damage.retain(|earlier| *earlier == error);
                damage.extend(
                    (!tolerates_damage && error.get_damaged_name().is_some()).then_some(error),
                );
                if damage.len() == MAX_DAMAGE_ATTEMPTS {
                    return damage.remove(0).into();
                }
                backoff.wait_for_delay(environment).await;
            }
            Err(error) => return error,
        }
    }
}

/// Returns the last txid that this process has seen in the copy, once that is promoted.
pub(super) async fn follow_source(
    transfers: &Transfers<'_>,
    copy: &Arc<IndexContext>,
    options: &CopyOptions,
) -> Result<Txid, CopyError> {
    let environment = transfers.environment;
    let freshness = &*options.gauges.0;
    freshness.lock().instant = Some(environment.get_instant());
    let (mut has_started, mut standby_log) = (false, None::<(u128, SegmentLink)>);
    let run_until_takeover = async || {
        let start = async {
            match read_other_record(transfers, freshness).await {
                // The start refuses that store, and tells a fenced one from any other.
                Err(CopyError::Opened) if !has_started => {}
                outcome => outcome.map(drop)?,
            }
            let run = CopyRun::start(transfers, copy, options, Default::default()).await?;
            let record = run.records.get_record();
            if let Some((copy_id, head)) = standby_log
                && copy_id == record.copy_id
                && record.head.end < head.end
                && run.source_log.has_prefix(head).await?
            {
                run.segments.skip_to(head).await?;
            }
            Ok(run)
        };
        let run = start.await.map_err(|error| match error {
            // Wrong credentials at the start are a mistake, and later ones an outage.
            CopyError::Bucket(error @ BucketError::Refused(_)) if !has_started => {
                CopyError::Refused(error.to_string())
            }
            CopyError::Contended => BucketError::Transient(error.to_string()).into(),
            error => error,
        })?;
        tracing::info!(txid = run.records.get_record().head.last_txid.0, "following the source");
        freshness.lock().apply_stored_record(&run.records.get_record(), environment);
        (has_started, freshness.lock().is_active) = (true, true);
        let error = run.follow_source(freshness).await;
        freshness.lock().is_active = false;
        if error != CopyError::TakenOver {
            // A promotion also shows as a seal, or as the end of the source's log.
            return Err(match run.records.confirm_ownership().await {
                Err(CopyError::Opened) => CopyError::Opened,
                _ => CopyError::Refused(error.to_string()),
            });
        }
        tracing::info!("another process has taken over the copy; standing by");
        freshness.lock().intact_instant = None;
        let outcome = tokio::select! {
            biased;
            outcome = wait_for_silence(transfers, freshness) => outcome,
            never = Box::pin(run.copy_log_as_standby()) => match never {},
        };
        let record = run.records.get_record();
        standby_log = record.base.map(|_| (record.copy_id, *run.segments.head.borrow()));
        outcome
    };
    let step = ("take over the copy", Duration::ZERO, false);
    let error = repeat_step(environment, step, run_until_takeover).await;
    match error {
        CopyError::Opened if has_started => Ok(freshness.lock().recoverable_txid),
        error => Err(error),
    }
}

/// Returns the index of the newest record, which another run has written.
async fn read_other_record(
    transfers: &Transfers<'_>,
    freshness: &Mutex<Freshness>,
) -> Result<u64, CopyError> {
    let record = CopyRecord::read_newest(transfers.destination).await?.unwrap_or_default();
    require_unopened(&record)?;
    freshness.lock().apply_stored_record(&record, transfers.environment);
    Ok(record.index)
}

/// Waits until no record has been appended for [`TAKEOVER_TIMEOUT`].
async fn wait_for_silence(
    transfers: &Transfers<'_>,
    freshness: &Mutex<Freshness>,
) -> Result<(), CopyError> {
    let environment = transfers.environment;
    let (mut known_index, mut change_instant) = (0, environment.get_instant());
    loop {
        let start = environment.get_instant();
        let index = read_other_record(transfers, freshness).await?;
        if index != known_index {
            (known_index, change_instant) = (index, environment.get_instant());
        } else if start - change_instant >= TAKEOVER_TIMEOUT {
            return Ok(());
        }
        environment.sleep(STANDBY_POLL_INTERVAL).await;
    }
}

/// When the source's log has last grown, and when its end was last checked in full.
struct PollInstants {
    growth: Instant,
    check: Instant,
    /// Whether that check has found a terminal claim, whose seals an interrupted promotion may never write.
    is_fenced: bool,
}

impl CopyRun<'_> {
    async fn follow_source(&self, freshness: &Mutex<Freshness>) -> CopyError {
        let environment = self.transfers.environment;
        let mut contents = None;
        let has_read_base = tokio::sync::SetOnce::new();
        let replace_base = async || {
            let contents = match &mut contents {
                Some(contents) => contents,
                None => contents.insert(self.read_base().await?),
            };
            has_read_base.set(()).ok();
            self.replace_base(contents).await.map(drop).map_err(|error| match error {
                CopyError::RoundLimit(_) => BucketError::Transient(error.to_string()).into(),
                error => error,
            })
        };
        let mut recorded_head = None;
        // A follower that is cut off from the source leaves the copy to its standby.
        let record_progress = async || match Some(self.get_copied_head()) {
            head if head == recorded_head => self.records.confirm_ownership().await.map(drop),
            head => self.record_progress().await.map(|()| recorded_head = head),
        };
        let delete_objects = async || {
            has_read_base.wait().await;
            self.delete_expired_objects().await
        };
        tokio::select! {
            biased;
            error = self.follow_log() => error,
            error = repeat_step(environment, ("record the progress", RECORD_INTERVAL, true), record_progress) => error,
            error = repeat_step(environment, ("copy the index", ROUND_INTERVAL, true), replace_base) => error,
            error = repeat_step(environment, ("delete expired objects", EXPIRY_INTERVAL, true), delete_objects) => error,
            never = self.track_freshness(freshness) => match never {},
            never = self.audit_copy(freshness) => match never {},
        }
    }

    /// Keeps copying the source's new segments. It appends no record.
    async fn follow_log(&self) -> CopyError {
        let (environment, zero) = (self.transfers.environment, Duration::ZERO);
        let now = environment.get_instant();
        let mut instants = PollInstants { growth: now, check: now, is_fenced: false };
        let poll_source = async || self.poll_source(&mut instants).await;
        let check_zones = async || self.bound_unpacked_segments().await;
        let copy_segments = async || self.copy_segments().await.map(|never| match never {});
        tokio::select! {
            biased;
            error = repeat_step(environment, ("copy the log", zero, false), copy_segments) => error,
            error = repeat_step(environment, ("find the end of the source's log", zero, false), poll_source) => error,
            error = repeat_step(environment, ("measure the lag behind the fast log", ZONAL_CHECK_INTERVAL, true), check_zones) => error,
        }
    }

    /// Copies the log after a takeover, until one follower has appended records for [`TAKEOVER_TIMEOUT`]. Each
    /// interrupted run restarts that timeout, and a backup copies no new segment during a round.
    async fn copy_log_as_standby(&self) -> Infallible {
        let (environment, own) = (self.transfers.environment, self.records.get_record());
        let wait_for_lasting_owner = async {
            let (mut run_id, mut index, mut start) =
                (own.run_id, own.index, environment.get_instant());
            loop {
                if let Ok(newest) = CopyRecord::read_newest(self.transfers.destination).await {
                    let is_same_copy = |each: &CopyRecord| {
                        each.copy_id == own.copy_id && each.source == own.source
                    };
                    let Some(record) = newest.filter(is_same_copy) else { return };
                    let now = environment.get_instant();
                    if record.run_id != run_id || record.is_backup_run() {
                        start = now;
                    } else if record.index != index && now - start >= TAKEOVER_TIMEOUT {
                        return;
                    }
                    (run_id, index) = (record.run_id, record.index);
                }
                environment.sleep(STANDBY_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_lasting_owner => {}
            error = self.follow_log(), if own.base.is_some() => tracing::info!(%error, "the standby copies no further"),
        }
        std::future::pending().await
    }

    /// Damage does not end the follower, since a later base may not need the object, and the log stays useful.
    async fn audit_copy(&self, freshness: &Mutex<Freshness>) -> Infallible {
        let environment = self.transfers.environment;
        let (mut intact_instant, mut interval) = (environment.get_instant(), MIN_AUDIT_INTERVAL);
        loop {
            environment.sleep(interval).await;
            let start = environment.get_instant();
            match self.find_copy_damage().await {
                Ok(None) => (intact_instant, freshness.lock().intact_instant) = (start, None),
                Ok(Some(error)) => {
                    tracing::error!(%error, "the copy is damaged; restore the object, or follow into an empty root");
                    freshness.lock().intact_instant.get_or_insert(intact_instant);
                }
                Err(error) => tracing::warn!(%error, "cannot look up the copy's objects"),
            }
            let duration = environment.get_instant() - start;
            interval =
                (duration * AUDIT_INTERVAL_FACTOR).clamp(MIN_AUDIT_INTERVAL, MAX_AUDIT_INTERVAL);
        }
    }

    async fn track_freshness(&self, freshness: &Mutex<Freshness>) -> Infallible {
        let (environment, mut heads) = (self.transfers.environment, self.segments.head.subscribe());
        loop {
            let (head, instant) = self.get_copied_head();
            let record = CopyRecord { head, ..self.records.get_record() };
            {
                let mut freshness = freshness.lock();
                freshness.apply_record(&record);
                if let Some(instant) = instant.filter(|_| record.base.is_some()) {
                    (freshness.lag, freshness.instant) = (Duration::ZERO, Some(instant));
                }
            }
            environment.timeout(FRESHNESS_INTERVAL, heads.changed()).await.ok();
        }
    }

    /// Raises the target to the end of the source's log, normally with one listing.
    async fn poll_source(&self, instants: &mut PollInstants) -> Result<(), CopyError> {
        let environment = self.transfers.environment;
        let (start, known_end) = (environment.get_instant(), self.segments.get_target());
        let (end, has_later_segment, may_continue) = self.list_new_segments(known_end).await?;
        if end.epoch > known_end.epoch {
            self.require_original_source().await?;
        }
        self.segments.raise_target(end);
        if end > known_end {
            (instants.growth, instants.check) = (start, start);
        }
        // A lasting gap before a later segment may be a lost or an expired one.
        if !may_continue && !instants.is_fenced && (end > known_end || !has_later_segment) {
            self.record_source_end(end, start);
        }
        if start - instants.check >= IDLE_CHECK_INTERVAL {
            instants.is_fenced = self.check_idle_source(end).await?;
            instants.check = start;
        }
        let is_idle = start - instants.growth > IDLE_CHECK_INTERVAL;
        let interval = if is_idle { IDLE_POLL_INTERVAL } else { BUSY_POLL_INTERVAL };
        environment.sleep_until(start + interval).await;
        Ok(())
    }

    /// Returns the end of the contiguous segments of the newest epoch that has a first one, whether the
    /// listing has a segment beyond that, and whether the log may continue beyond the listing or in another bucket.
    async fn list_new_segments(
        &self,
        mut end: Position,
    ) -> Result<(Position, bool, bool), BucketError> {
        let start_after = end.get_previous().map(Position::get_object_name).unwrap_or_default();
        let mut ranks = 0..MAX_OBJECTS_PER_POLL;
        let is_included = |_: &_| ranks.next().is_some();
        let objects =
            self.transfers.source.list_while(LOG_PREFIX, &start_after, is_included).await?;
        let segments = objects.iter().filter(|object| object.size_bytes != SEAL.len() as u64);
        let mut has_later_segment = false;
        for position in segments.filter_map(|object| Position::parse_object_name(&object.name)) {
            has_later_segment = position != end && position.slot > 0;
            if !has_later_segment {
                end = position.get_next();
            }
        }
        let mut is_sealed = objects.iter().any(|object| object.name == end.get_object_name());
        if end.slot > 0 && self.source_log.get_reader().find_fast_epoch(end.epoch).await?.is_some()
        {
            let source = self.transfers.source;
            let (packed, record) = futures::try_join!(
                find_packed_ends(source, end),
                EndRecord::read(source, end.epoch)
            )?;
            end = record.map_or(packed.contiguous, |record| record.end.max(end));
            (has_later_segment, is_sealed) = (packed.highest > end, record.is_some());
        }
        Ok((end, has_later_segment, is_sealed || objects.len() == MAX_OBJECTS_PER_POLL))
    }

    /// Fails if the fenced source has become a copy of its successor: release 0.5 converts it, and an operator may empty
    /// it. It then gets a record before any claim or segment, so this must follow each read that finds a later epoch.
    pub(super) async fn require_original_source(&self) -> Result<(), CopyError> {
        let record = CopyRecord::read_newest(self.transfers.source).await?;
        record.as_ref().map_or(Ok(()), require_original)
    }

    /// Returns whether the source is fenced.
    async fn check_idle_source(&self, end: Position) -> Result<bool, CopyError> {
        let (start, head) =
            (self.transfers.environment.get_instant(), *self.segments.head.borrow());
        // A backup may have extended the copy beyond the source's packs.
        let store_id = self.records.get_record().store_id;
        if !RetainedLog::new(self.transfers.source.clone(), store_id).has_prefix(head).await? {
            let name = head.end.get_previous().unwrap_or_default().get_object_name();
            let cause = format!(
                "the copy has it, with txid {}, but the source has lost or replaced it",
                head.last_txid
            );
            return Err(BucketError::corrupt(&name, cause).into());
        }
        let end = match self.source_log.find_end(end).await {
            // The download of the next segment then shows its expiry.
            Err(BucketError::NotFound(_)) => self.source_log.read_head().await?.end,
            outcome => outcome?,
        };
        // Revocations and deletions continue in the promoted copy, so this one is no longer current.
        let claim = EpochClaim::find_newest(self.transfers.source, end.epoch).await?;
        if claim.is_some() || end.epoch > head.end.epoch {
            self.require_original_source().await?;
        }
        match claim.as_ref().and_then(EpochClaim::describe_fence) {
            Some(cause) => tracing::warn!(cause, "the source is no longer the store"),
            None => self.record_source_end(end, start),
        }
        Ok(claim.is_some_and(|claim| claim.is_terminal()))
    }
}
