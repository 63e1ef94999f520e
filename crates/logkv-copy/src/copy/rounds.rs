//! One run of `logkv backup`, and the *rounds* that give the copy a new base.
//!
//! Objects are immutable, but the cluster deletes them. So a round reads the source's newest state, copies what
//! that needs and the copy lacks, and is repeated if something was deleted first. Once the rounds have stopped
//! getting shorter, the copy builds the missing layers from its own log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use futures::{StreamExt, TryStreamExt, stream};
use logkv_index::{
    IndexContext, Part, check_hinted_manifest, find_lost_segment_if_listable, rebuild_copied_shards,
};
use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyBase, CopyRecord, CopyStatus};
use logkv_log::format::{Epoch, EpochClaim, Position, SegmentLink, StoreDescriptor, mark_copy};
use logkv_log::shard::ShardState;
use logkv_log::state::Checkpoint;
use logkv_protocol::{Timestamp, Txid};
use logkv_runtime::Instant;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketError, Priority};
use parking_lot::Mutex;

use super::archives::ArchiveCopier;
use super::layers::{CopiedIndex, LayerCopier, RebuildScope, iterate_names};
use super::records::{RecordWriter, prepare_takeover};
use super::segments::SegmentCopier;
use super::source_state::SourceState;
use super::transfer::{CONCURRENT_COPY_COUNT, Transfers};
use super::verification::CopyVerifier;
use super::{CopyError, CopyMode, CopyOptions};
use crate::promotion::advance_readable_head;

const MAX_ROUNDS: u64 = 50;
/// An interrupted backup repeats the segments of this time.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// A round uses the state of the copied segments if their lag is below this.
const MAX_STATE_AGE: Duration = Duration::from_millis(1500);
/// The error of a bucket's modification times.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(2);

/// The ends that the source's log had not exceeded at some instants, from the last that the copy has reached on.
#[derive(Default)]
struct EndReadings(VecDeque<(Position, Instant)>);

impl EndReadings {
    fn add_reading(&mut self, end: Position, instant: Instant) {
        if self.0.back().is_none_or(|(_, newest)| *newest < instant) {
            while self.0.pop_back_if(|(newest, _)| *newest >= end).is_some() {}
            self.0.push_back((end, instant));
        }
    }
}

pub(super) struct CopyRun<'a> {
    pub transfers: &'a Transfers<'a>,
    pub copy: &'a Arc<IndexContext>,
    pub options: &'a CopyOptions,
    pub source_log: RetainedLog,
    pub records: RecordWriter<'a>,
    pub segments: SegmentCopier<'a>,
    pub layers: LayerCopier<'a>,
    source_state: SourceState,
    end_readings: Mutex<EndReadings>,
    /// The newest reading in a fast epoch, which says nothing of the segments that are not packed.
    packed_reading: Mutex<Option<(Position, Instant)>>,
    /// This run has omitted expired segments below this position. With `None`, a base needs every later segment.
    skipped_end: Mutex<Option<Position>>,
    /// Whether the omitted segments follow a base, so that only the record of the next base may advance the head.
    has_log_gap: AtomicBool,
    /// Held while expired segments and archives are deleted, and by a round that copies earlier ones.
    pub log_expiry_lock: tokio::sync::Mutex<()>,
}

/// What the rounds know of the newest base.
pub(super) struct BaseContents {
    archives: ArchiveCopier,
    /// The copy has every segment from here on. The start of the log without a base.
    log_start: Position,
    /// The head of a base of release 0.4, which may lack its first segments.
    unchecked_end: Option<Position>,
    /// `None` in the modes that do not read the copy back.
    verifier: Option<CopyVerifier>,
}

/// The names of the objects that a round needed and did not find.
type MissingNames = BTreeSet<String>;

/// Turns a missing object into `None`, and into the need for another round.
fn record_absence<T>(
    missing_names: &mut MissingNames,
    outcome: Result<T, impl Into<CopyError>>,
) -> Result<Option<T>, CopyError> {
    match outcome.map_err(Into::into) {
        Err(CopyError::Bucket(BucketError::NotFound(name))) => {
            missing_names.insert(name);
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

impl<'a> CopyRun<'a> {
    /// Takes the destination over. Parts have copied its retained segments up to `copied_head`.
    pub async fn start(
        transfers: &'a Transfers<'a>,
        copy: &'a Arc<IndexContext>,
        options: &'a CopyOptions,
        copied_head: SegmentLink,
    ) -> Result<Self, CopyError> {
        let records = loop {
            let (record, checked) = prepare_takeover(transfers, options).await?;
            let loss = match record.base {
                Some(_) => check_hinted_manifest(transfers.source).await?,
                None => find_lost_segment_if_listable(transfers.source).await?,
            };
            loss.map_or(Ok(()), Err)?;
            if let Some(records) =
                RecordWriter::take_over(transfers.destination, record, checked).await?
            {
                break records;
            }
        };
        let CopyRecord { index, store_id, head, source_head, base, .. } = records.get_record();
        mark_copy(transfers.destination, store_id).await?;
        let source_log = options.open_source_log(transfers.source, store_id);
        let segments = SegmentCopier::new(transfers, source_log.get_reader(), head);
        if copied_head.end > head.end {
            segments.skip_to(copied_head).await?;
        }
        segments.raise_target(source_head.end);
        Ok(Self {
            transfers,
            copy,
            options,
            source_log,
            records,
            segments,
            layers: LayerCopier::new(transfers, Part::WHOLE, index > 0),
            source_state: SourceState::default(),
            end_readings: Mutex::default(),
            packed_reading: Mutex::default(),
            skipped_end: (base.is_none() || options.may_skip_expired_log)
                .then(Position::default)
                .into(),
            has_log_gap: false.into(),
            log_expiry_lock: ().into(),
        })
    }

    /// Gives the copy one new base, deletes what has expired, and returns the base's txid.
    pub async fn complete_backup(&self) -> Result<Txid, CopyError> {
        let record_progress = async {
            loop {
                self.transfers.environment.sleep(PROGRESS_INTERVAL).await;
                match self.record_progress().await {
                    Ok(()) | Err(CopyError::Bucket(_)) => {}
                    Err(error) => return error,
                }
            }
        };
        let txid = tokio::select! {
            biased;
            txid = async { self.replace_base(&mut self.read_base().await?).await } => txid?,
            Err(error) = self.copy_segments() => return Err(error),
            error = record_progress => return Err(error),
        };
        match self.delete_expired_objects().await {
            Err(CopyError::Bucket(error)) => Err(CopyError::Refused(format!(
                "the copy is complete up to txid {txid}, but its expired objects were not deleted: {error}"
            ))),
            _ => Ok(txid),
        }
    }

    /// Makes `end` the target of the log. It includes all that the source had committed before `instant`.
    /// The end of a fast epoch's packs counts only after [`Self::bound_unpacked_segments`].
    pub fn record_source_end(&self, end: Position, instant: Instant) {
        self.segments.raise_target(end);
        if !self.options.reads_zonal_buckets()
            && self.source_log.get_reader().is_known_to_be_fast(end.epoch)
        {
            *self.packed_reading.lock() = Some((end, instant));
        } else {
            self.end_readings.lock().add_reading(end, instant);
        }
    }

    /// Extends the newest reading of a fast epoch over the segments that only the zonal buckets may have.
    pub async fn bound_unpacked_segments(&self) -> Result<(), CopyError> {
        let Some((end, instant)) = self.packed_reading.lock().take() else { return Ok(()) };
        if let Some(fast_epoch) = self.source_log.get_reader().find_fast_epoch(end.epoch).await? {
            let bound = fast_epoch.find_commit_bound(self.transfers.source, end).await?;
            self.end_readings.lock().add_reading(bound, instant);
        }
        Ok(())
    }

    /// Returns the end of the copy's log, and an instant before which the source has committed nothing later.
    pub fn get_copied_head(&self) -> (SegmentLink, Option<Instant>) {
        let (head, readings) = (*self.segments.head.borrow(), &mut self.end_readings.lock().0);
        let reached_count = readings.iter().take_while(|(end, _)| *end <= head.end).count();
        readings.drain(..reached_count.saturating_sub(1));
        (head, readings.front().filter(|_| reached_count > 0).map(|(_, instant)| *instant))
    }

    fn update_progress(&self, record: &mut CopyRecord) {
        let (head, instant) = self.get_copied_head();
        record.head = head;
        if let Some(instant) = instant {
            record.complete_time = self.records.get_bucket_time(instant);
        }
    }

    pub async fn record_progress(&self) -> Result<(), CopyError> {
        let update_record = |record: &mut CopyRecord| {
            if !self.has_log_gap.load(Relaxed) {
                self.update_progress(record)
            }
        };
        self.records.append_record(update_record).await
    }

    /// Keeps extending the copy's log to its target.
    pub async fn copy_segments(&self) -> Result<Infallible, CopyError> {
        loop {
            let add_header = |header: &_| self.source_state.add_header(header);
            let Err(error) = self.segments.copy_segments(add_header).await;
            let CopyError::Bucket(BucketError::NotFound(name)) = &error else { return Err(error) };
            let Some(position) = Position::parse_object_name(name) else { return Err(error) };
            if self.skip_stored_segments().await? {
                continue;
            }
            let state = logkv_storage::allow_absence(self.source_log.read_state().await)?;
            let Some(state) = state.filter(|state| position < state.get_deletion_end()) else {
                let cause = "it was committed, but the source has lost it";
                return Err(BucketError::corrupt(name, cause).into());
            };
            if self.skipped_end.lock().as_mut().map(|end| *end = state.get_deletion_end()).is_none()
            {
                return Err(CopyError::Refused(format!(
                    "the source has expired {name}, which the copy needs; the copy stays usable up \
                     to txid {}, and a current one needs an empty root",
                    self.segments.head.borrow().last_txid
                )));
            }
            // Without that link, the next attempt skips further.
            let link = logkv_storage::allow_absence(self.source_log.read_start(&state).await)?;
            if let Some(link) = link {
                self.has_log_gap.store(self.records.get_record().base.is_some(), Relaxed);
                self.segments.skip_to(link).await?;
            }
        }
    }

    /// Moves the head over the segments that a standby or an interrupted run has copied without a record. Returns
    /// whether there are any.
    async fn skip_stored_segments(&self) -> Result<bool, CopyError> {
        let (start, store_id) = (*self.segments.head.borrow(), self.records.get_record().store_id);
        let mut head = start;
        advance_readable_head(self.transfers.destination, store_id, &mut head, None).await?;
        if head != start {
            // A later segment may otherwise be that of a promotion.
            self.records.confirm_ownership().await?;
            self.segments.skip_to(head).await?;
        }
        Ok(head != start)
    }

    /// Reads the newest base from the copy.
    pub async fn read_base(&self) -> Result<BaseContents, CopyError> {
        let (destination, record) = (self.transfers.destination, self.records.get_record());
        let state: Checkpoint = match &record.base {
            Some(base) => destination.get_stored(&base.name).await?,
            None => Checkpoint::default(),
        };
        let is_checked = record.base.as_ref().is_none_or(CopyBase::is_checked);
        let manifests = self.layers.load_base(&state.control.shards, is_checked).await?;
        let verifier = match self.options.mode {
            CopyMode::Full | CopyMode::Incremental => {
                Some(CopyVerifier::open(self.copy, record.store_id, &state, &manifests).await?)
            }
            CopyMode::Follow | CopyMode::Part(_) => None,
        };
        let (archives, log_start) = (ArchiveCopier::new(&state), state.get_deletion_end());
        let unchecked_end = (!is_checked).then_some(state.head.end);
        Ok(BaseContents { archives, log_start, unchecked_end, verifier })
    }

    /// Runs rounds until the copy has a base that is as new as the source was at the start. Returns its txid.
    pub async fn replace_base(&self, contents: &mut BaseContents) -> Result<Txid, CopyError> {
        let (environment, mut previous_names) = (self.transfers.environment, MissingNames::new());
        let (mut previous_duration, mut scope) = (Duration::MAX, RebuildScope::Nothing);
        for _ in 0..MAX_ROUNDS {
            let (start, mut missing_names) = (environment.get_instant(), MissingNames::new());
            if let Some(txid) = self.run_round(contents, scope, &mut missing_names).await? {
                return Ok(txid);
            }
            // This state was read after the object was gone, and still needs it.
            if let Some(name) = missing_names.intersection(&previous_names).next() {
                return Err(BucketError::NotFound(name.clone()).into());
            }
            let duration = environment.get_instant() - start;
            if duration >= previous_duration / 4 * 3 {
                scope = match self.records.get_record().base {
                    Some(_) => RebuildScope::NewestDeltas,
                    None => RebuildScope::AllDeltas,
                };
            }
            (previous_names, previous_duration) = (missing_names, duration);
        }
        Err(CopyError::RoundLimit(MAX_ROUNDS))
    }

    /// Returns the source's state, and an instant before which the source has committed nothing later.
    async fn read_source_state(&self) -> Result<(Checkpoint, Instant), BucketError> {
        let (now, (head, instant)) =
            (self.transfers.environment.get_instant(), self.get_copied_head());
        if self.options.mode == CopyMode::Follow
            && let Some(instant) = instant.filter(|instant| now - *instant < MAX_STATE_AGE)
            && let Some(state) = self.source_state.get_checkpoint(head.end)
        {
            return Ok((state, instant));
        }
        Ok((self.source_state.load_checkpoint(&self.source_log).await?, now))
    }

    /// Returns whether the source is still the store. The log of a copy or of a fenced source lacks later
    /// revocations, so its end must not renew the lease of the destination's nodes.
    async fn is_source_current(&self) -> Result<bool, BucketError> {
        let source = self.transfers.source;
        // A root that becomes a copy gets its record before any claim of the successor.
        let claim = EpochClaim::find_newest(source, Epoch(0)).await?;
        let record = CopyRecord::read_newest(source).await?;
        Ok(!claim.is_some_and(|claim| claim.is_terminal())
            && record.is_none_or(|record| record.status == CopyStatus::Opened))
    }

    /// Returns the txid of the new base, or adds to `missing_names`.
    async fn run_round(
        &self,
        contents: &mut BaseContents,
        scope: RebuildScope,
        missing_names: &mut MissingNames,
    ) -> Result<Option<Txid>, CopyError> {
        self.transfers.report.lock().round_count += 1;
        // The sequencer may replace the checkpoint while it is being read.
        let Some((state, instant)) = record_absence(missing_names, self.read_source_state().await)?
        else {
            return Ok(None);
        };
        if self.options.mode != CopyMode::Follow {
            // A run that takes over later reads a later state, so its log ends exactly at the txid that it reports.
            self.records.confirm_ownership().await?;
            if self.is_source_current().await? {
                self.record_source_end(state.head.end, instant);
            }
        } else if state.head.end.epoch > self.segments.get_target().epoch {
            self.require_original_source().await?;
        }
        self.segments.raise_target(state.head.end);
        let is_current = |base: CopyBase| {
            base.head.end > state.head.end || base.head.end == state.head.end && base.is_checked()
        };
        if self.records.get_record().base.is_some_and(is_current) {
            return Ok(Some(state.head.last_txid));
        }
        let copy_index = async |shard: &ShardState| match &shard.manifest_name {
            Some(name) => self.layers.copy_index(shard, name, scope).await.map(Some),
            None => Ok(None),
        };
        let mut indexes = Vec::new();
        for outcome in join_all(state.control.shards.iter().map(copy_index)).await {
            indexes.extend(record_absence(missing_names, outcome)?);
        }
        self.segments.wait_for_end(state.head.end).await;
        // A promoted store continues from its copy's base, so it may need objects that its source no longer did.
        let log_start = state.get_deletion_end();
        let start = log_start.max(contents.log_start);
        if let Some(end) = contents.unchecked_end.filter(|end| start < *end)
            && let Some(position) =
                record_absence(missing_names, self.segments.find_first_copied(start, end).await)?
        {
            (contents.log_start, contents.unchecked_end) = (position, None);
        }
        let is_earlier = log_start < contents.log_start || contents.archives.is_earlier(&state);
        let _guard = OptionFuture::from(is_earlier.then(|| self.log_expiry_lock.lock())).await;
        if log_start < contents.log_start {
            let outcome = self.segments.copy_earlier_segments(log_start, contents.log_start).await;
            record_absence(missing_names, outcome)?;
        }
        record_absence(
            missing_names,
            contents.archives.copy_archives(self.transfers, &state).await,
        )?;
        let skipped_end = self.skipped_end.lock().filter(|end| *end > state.get_deletion_end());
        missing_names.extend(skipped_end.map(|_| state.get_deletion_end().get_object_name()));
        if !missing_names.is_empty() {
            return Ok(None);
        }
        *self.skipped_end.lock() = None;
        let (txid, start_time) = (state.head.last_txid, self.records.get_bucket_time(instant));
        tokio::select! {
            biased;
            // A rebuild repeats such an upload for as long as it takes.
            error = self.transfers.destination.wait_for_refused_upload() => return Err(error.into()),
            outcome = self.store_base(state, indexes, contents, start_time - CLOCK_TOLERANCE) => outcome?,
        }
        self.layers.complete_base();
        contents.log_start = log_start;
        Ok(Some(txid))
    }

    /// Makes `state` the base. Its log is in the copy, so none of its manifests can end beyond that.
    async fn store_base(
        &self,
        mut state: Checkpoint,
        mut indexes: Vec<Option<CopiedIndex>>,
        BaseContents { verifier, .. }: &BaseContents,
        mut start_time: Timestamp,
    ) -> Result<(), CopyError> {
        let (destination, record) = (self.transfers.destination, self.records.get_record());
        if let Some(verifier) = verifier {
            verifier.drop_damaged_state_runs(&state.control.shards, &mut indexes).await?;
        }
        let (mut objects, mut incomplete_shards) = (BTreeMap::new(), BTreeMap::new());
        let mut reserved_names = Vec::new();
        for (shard, index) in state.control.shards.iter().zip(indexes) {
            let Some((name, index)) = shard.manifest_name.clone().zip(index) else { continue };
            match index.original {
                Some((original, bytes)) if index.manifest.as_ref() == Some(&original) => {
                    objects.insert(name, bytes);
                    continue;
                }
                Some((original, _)) if let Some(manifest) = &index.manifest => {
                    // A rebuild may merge the deltas that it continues.
                    let is_rebuilt = manifest.get_watermark() < shard.watermark;
                    let mut kept = manifest.clone();
                    kept.open_window.deltas.retain(|_| !is_rebuilt);
                    let kept_names: BTreeSet<_> = iterate_names(&kept).collect();
                    let names = iterate_names(&original).filter(|name| !kept_names.contains(name));
                    reserved_names.extend(names.cloned());
                }
                _ => start_time = Timestamp::default(),
            }
            incomplete_shards.insert(shard.id, index.manifest);
        }
        // An earlier release may have copied it with the keys of old tokens.
        if record.base.is_none() && !destination.has_object(StoreDescriptor::OBJECT_NAME).await? {
            let store = StoreDescriptor::read(self.transfers.source).await?;
            objects.insert(StoreDescriptor::OBJECT_NAME.into(), store.encode().into());
        }
        let uploads =
            objects.iter().map(|(name, bytes)| self.transfers.store_object(name, bytes.clone()));
        stream::iter(uploads).buffer_unordered(CONCURRENT_COPY_COUNT).try_collect::<()>().await?;
        if !incomplete_shards.is_empty() {
            metrics::counter!("logkv_copy_rebuilt_manifests_total")
                .increment(incomplete_shards.len() as u64);
            let log =
                RetainedLog::new(destination.with_priority(Priority::CatchUp), record.store_id);
            let progress = self.transfers.progress;
            rebuild_copied_shards(self.copy, log, &mut state, incomplete_shards, progress).await?;
        }
        if let Some(verifier) = verifier {
            verifier.verify_base(&state, self.transfers.progress).await?;
        }
        let format_version = state.control.settings.format_version;
        let base = CopyBase::store(destination, state, record.copy_id, start_time).await?;
        let base = CopyBase { reserved_names, ..base };
        let set_base = |record: &mut CopyRecord| {
            self.update_progress(record);
            assert!(base.head.end <= record.head.end, "the copy must have the log of its base");
            record.base = Some(base.clone());
            record.set_base_version(format_version);
        };
        self.records.append_record(set_base).await
    }
}
