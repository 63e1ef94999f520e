//! A run's right to change a copy's base and to delete its objects.
//!
//! An interrupted run cannot be told from a paused one, so a new run always takes over, by appending a record.
//! Whatever the earlier run still uploads is an object of the same source, and its next record fails.

use std::time::Duration;

use futures::future::try_join_all;
use logkv_log::audit::RetainedLog;
use logkv_log::copy::{COPY_RECORD_PREFIX, CopyRecord, CopyStatus};
use logkv_log::format::{
    Epoch, EpochClaim, LOG_PREFIX, Position, SegmentLink, StoreDescriptor, is_log_object,
};
use logkv_log::reader::LogReader;
use logkv_protocol::Timestamp;
use logkv_runtime::Instant;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, PROBE_PREFIX, allow_absence};
use parking_lot::Mutex;

use super::transfer::Transfers;
use super::{CopyError, CopyMode, CopyOptions};
use crate::promotion::have_same_claimant;

/// The listed record, and those that a follower may append until another process has read it.
const LOOKAHEAD_RECORD_COUNT: u64 = 8;
/// About the interval of a follower's records, so that the attempts do not keep one phase of it.
const MAX_CONFLICT_DELAY: Duration = Duration::from_millis(700);
const MAX_CONFLICT_COUNT: usize = 40;

/// Reads the newest record for an append that has failed `conflict_count` times.
///
/// The append fails if a live run appends after the read that found the newest record. So after a conflict that read
/// is no listing, which would precede the append by two round trips, but one of several concurrent GETs.
pub(crate) async fn read_contended_record(
    bucket: &BucketClient,
    conflict_count: usize,
) -> Result<Option<CopyRecord>, CopyError> {
    let environment = bucket.get_environment();
    match conflict_count {
        0 | 1 => return Ok(CopyRecord::read_newest(bucket).await?),
        MAX_CONFLICT_COUNT => return Err(CopyError::Contended),
        _ => environment.sleep(MAX_CONFLICT_DELAY.mul_f64(environment.get_random_fraction())).await,
    }
    let listed = CopyRecord::find_newest(bucket).await?;
    let Some(index) = listed.and_then(|object| CopyRecord::parse_index(&object.name)) else {
        return Ok(None);
    };
    let read_record = async |offset| {
        allow_absence(bucket.get_stored(&CopyRecord::get_object_name(index + offset)).await)
    };
    let records = try_join_all((0..LOOKAHEAD_RECORD_COUNT).map(read_record)).await?;
    match records.into_iter().flatten().next_back() {
        // They have expired since the listing.
        None => Ok(CopyRecord::read_newest(bucket).await?),
        record => Ok(record),
    }
}

/// Fails if the copy of `record` takes no more of its source's objects.
pub(super) fn require_unopened(record: &CopyRecord) -> Result<(), CopyError> {
    match record.status {
        CopyStatus::Backup | CopyStatus::Following => Ok(()),
        CopyStatus::Promoting | CopyStatus::Opened => Err(CopyError::Opened),
    }
}

/// Fails if the source of a follower is a copy, since the records would call the destination current, however far
/// the source is behind its own.
pub(super) fn require_original(source_record: &CopyRecord) -> Result<(), CopyError> {
    match source_record.status {
        CopyStatus::Opened => Ok(()),
        _ => Err(CopyError::Refused("the source is itself a copy; follow its original".into())),
    }
}

/// Fails if `destination`, whose newest record is `record`, holds a store that a promotion has fenced. Late requests of
/// that store's processes would delete or replace objects of any copy in this root.
async fn require_unfenced(
    destination: &BucketClient,
    record: Option<&CopyRecord>,
) -> Result<(), CopyError> {
    if record.is_none_or(|record| record.status == CopyStatus::Opened)
        // The later checks refuse every other root with a claim.
        && let Ok(Some(claim)) = EpochClaim::find_newest(destination, Epoch(0)).await
        && claim.is_terminal()
    {
        return Err(CopyError::Fenced(claim.epoch));
    }
    Ok(())
}

/// Checks that the destination is empty or a copy of the source, and returns the record with which a run
/// takes it over, and the newest record that it has checked.
pub(super) async fn prepare_takeover(
    transfers: &Transfers<'_>,
    options: &CopyOptions,
) -> Result<(CopyRecord, Option<CopyRecord>), CopyError> {
    let Transfers { source, destination, environment, .. } = *transfers;
    let (StoreDescriptor { store_id, .. }, (), source_record, newest) = futures::try_join!(
        StoreDescriptor::read(source),
        StoreDescriptor::require_complete(source),
        CopyRecord::read_newest(source),
        CopyRecord::read_newest(destination),
    )?;
    let is_opened = |record: &&CopyRecord| record.status == CopyStatus::Opened;
    if let Some(source_record) = source_record.as_ref().filter(|record| !is_opened(record)) {
        if newest.as_ref().is_some_and(|record| record.copy_id == source_record.copy_id) {
            return Err(CopyError::Refused(
                "the source and the destination are the same copy".into(),
            ));
        }
        if options.mode == CopyMode::Follow {
            require_original(source_record)?;
        }
    }
    require_unfenced(destination, newest.as_ref()).await?;
    let log = options.open_source_log(source, store_id);
    let source_head = log.read_head().await?;
    let mut record = match newest.clone() {
        Some(record) => {
            require_unopened(&record)?;
            if record.store_id != store_id || !is_prefix(transfers, &record, source_head).await? {
                let message = "the destination holds a backup of another store, or of another \
                               copy of this one; expected an empty root";
                return Err(CopyError::Refused(message.into()));
            }
            require_source_claim(transfers).await?;
            CopyRecord { index: record.index + 1, ..record }
        }
        None => match require_empty_root(destination).await {
            // Another run has started since the listing of the records.
            Err(_) if CopyRecord::find_newest(destination).await?.is_some() => {
                return Box::pin(prepare_takeover(transfers, options)).await;
            }
            outcome => {
                outcome?;
                CopyRecord { copy_id: environment.get_random_u128(), store_id, ..<_>::default() }
            }
        },
    };
    match options.mode {
        CopyMode::Follow => record.status = CopyStatus::Following,
        CopyMode::Full | CopyMode::Part(_) if record.base.is_some() => {
            return Err(CopyError::Complete(record.head.last_txid.0));
        }
        _ => {}
    }
    record.run_id = environment.get_random_u128();
    if options.mode != CopyMode::Follow {
        record.mark_backup_run();
    }
    // Until such a source takes a write in its own lane, its log does not show that lane.
    if let Some(source_record) = &source_record {
        let state = Box::pin(log.read_state()).await?;
        let lane = Box::pin(source_record.select_lane(source, &state)).await?;
        // A backup passes on the lane of its original, which may still run.
        record.set_source_lane(if is_opened(&source_record) { lane } else { lane.get_opposite() });
    }
    Ok((CopyRecord { source: options.source.clone(), source_head, ..record }, newest))
}

/// Returns whether the source's log, which has reached `source_head`, continues the copy's.
async fn is_prefix(
    transfers: &Transfers<'_>,
    record: &CopyRecord,
    source_head: SegmentLink,
) -> Result<bool, CopyError> {
    let log = RetainedLog::new(transfers.source.clone(), record.store_id);
    let has_unrecorded_segments = async {
        let last_name = source_head.end.get_previous().unwrap_or_default().get_object_name();
        let object =
            transfers.destination.find_first(LOG_PREFIX, &last_name, is_log_object).await?;
        let Some(position) = object.and_then(|object| Position::parse_object_name(&object.name))
        else {
            return Ok(true);
        };
        let reader = LogReader::new(transfers.destination.clone(), record.store_id);
        log.has_prefix(reader.read_header(position).await?.get_link()).await
    };
    let outcomes = futures::try_join!(
        log.has_prefix(record.source_head),
        log.has_prefix(record.head),
        has_unrecorded_segments
    )?;
    Ok(outcomes == (true, true, true))
}

/// Claims never expire, so the newest tells two histories apart whose differing segments have.
async fn require_source_claim(transfers: &Transfers<'_>) -> Result<(), CopyError> {
    let Some(claim) = EpochClaim::find_newest(transfers.destination, Epoch(0)).await? else {
        return Ok(());
    };
    let name = EpochClaim::get_object_name(claim.epoch);
    let source_claim = allow_absence(transfers.source.get_stored::<EpochClaim>(&name).await)?;
    if source_claim.is_some_and(|other| have_same_claimant(&claim, &other)) {
        return Ok(());
    }
    Err(CopyError::Refused(format!(
        "the destination's epoch {} belongs to its own cluster or to another copy of the store; \
         expected an empty root",
        claim.epoch
    )))
}

async fn require_empty_root(destination: &BucketClient) -> Result<(), CopyError> {
    let is_other_object = |name: &str| {
        !name.is_empty()
            && !name.ends_with('/')
            && ![COPY_RECORD_PREFIX, PROBE_PREFIX].iter().any(|prefix| name.starts_with(prefix))
    };
    match destination.find_first("", "", is_other_object).await? {
        Some(object) => Err(CopyError::Refused(format!(
            "the destination holds {}; expected an empty root",
            object.name
        ))),
        None => Ok(()),
    }
}

/// Appends the records of one run.
pub(super) struct RecordWriter<'a> {
    destination: &'a BucketClient,
    /// The newest record of this run that is known to be stored.
    record: Mutex<CopyRecord>,
    /// A time that the destination's clock had reached at an instant.
    clock_reading: Mutex<(Timestamp, Instant)>,
    append_lock: tokio::sync::Mutex<()>,
}

impl<'a> RecordWriter<'a> {
    /// Appends `record`, from [`prepare_takeover`] like `checked`. Returns `None` if another process was faster.
    pub async fn take_over(
        destination: &'a BucketClient,
        mut record: CopyRecord,
        checked: Option<CopyRecord>,
    ) -> Result<Option<Self>, CopyError> {
        let mut conflict_count = 0;
        let time = loop {
            if let Some(time) = record.append(destination).await? {
                break time;
            }
            // A live run appends faster than the checks can be repeated, and its records keep them valid.
            let Some(checked) = &checked else { return Ok(None) };
            conflict_count += 1;
            let newest =
                read_contended_record(destination, conflict_count).await?.unwrap_or_default();
            let get_owner = |other: &CopyRecord| {
                (other.copy_id, other.run_id, other.status, other.base.is_some())
            };
            if get_owner(checked) != get_owner(&newest) {
                return Ok(None);
            }
            let CopyRecord { run_id, status, source, source_head, .. } = record;
            record = CopyRecord {
                index: newest.index + 1,
                run_id,
                status,
                source,
                source_head,
                ..newest
            };
        };
        let clock_reading = (time, destination.get_environment().get_instant()).into();
        // A sequencer may have created a store since the first listing, and the record would keep it closed.
        if record.index == 0
            && let Some(store) = allow_absence(StoreDescriptor::read(destination).await)?
            && store.store_id != record.store_id
        {
            destination.delete(&[CopyRecord::get_object_name(0)]).await?;
            return Err(CopyError::Opened);
        }
        Ok(Some(Self { destination, record: record.into(), clock_reading, append_lock: ().into() }))
    }

    pub fn get_record(&self) -> CopyRecord {
        self.record.lock().clone()
    }

    /// Returns a lower bound of the destination's clock at `instant`.
    pub fn get_bucket_time(&self, instant: Instant) -> Timestamp {
        let (time, reading_instant) = *self.clock_reading.lock();
        time + (instant - reading_instant) - (reading_instant - instant)
    }

    /// Appends the newest record with `change`. After a bucket error, it may still take effect.
    pub async fn append_record(&self, change: impl Fn(&mut CopyRecord)) -> Result<(), CopyError> {
        let _guard = self.append_lock.lock().await;
        loop {
            let mut record = self.get_record();
            // An operator may have emptied the root, where the record would name objects that are gone.
            let stored = self.destination.get(&CopyRecord::get_object_name(record.index), 0).await;
            let is_stored = allow_absence(stored)?.is_some_and(|bytes| bytes == record.encode());
            record.index += 1;
            change(&mut record);
            if is_stored && let Some(time) = record.append(self.destination).await? {
                *self.clock_reading.lock() =
                    (time, self.destination.get_environment().get_instant());
                *self.record.lock() = record;
                return Ok(());
            }
            let own_record = self.confirm_ownership().await?;
            *self.record.lock() = own_record;
        }
    }

    /// Returns the newest record, or fails unless it is this run's.
    pub async fn confirm_ownership(&self) -> Result<CopyRecord, CopyError> {
        let newest = CopyRecord::read_newest(self.destination).await?.unwrap_or_default();
        require_unopened(&newest)?;
        if newest.run_id == self.record.lock().run_id {
            Ok(newest)
        } else {
            Err(CopyError::TakenOver)
        }
    }
}
