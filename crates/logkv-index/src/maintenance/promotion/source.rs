//! The steps of a promotion in the source's bucket, and the conversion of that bucket to a copy afterwards.

use std::sync::Arc;
use std::time::Duration;

use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyBase, CopyRecord, CopyStatus};
use logkv_log::format::{Epoch, EpochClaim, Position, SegmentLink, StoreDescriptor};
use logkv_log::reader::LogReader;
use logkv_log::seals::seal_log;
use logkv_protocol::Timestamp;
use logkv_storage::{BucketClient, BucketError, allow_absence};

use super::end::check_through_txid;
use super::{PromotionOptions, claim_epoch, delete_earlier_checkpoints};
use crate::IndexContext;
use crate::maintenance::{CopyError, CopyMode, CopyOptions, Progress, copy_store};

/// A forced run gives up on a source whose first requests take this long.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for its claim and its seals.
const FENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A copy whose base is older is extended before the fence, while the source still serves.
const MAX_BASE_AGE: Duration = Duration::from_secs(30);
/// A promotion leaves the copy's expired objects to its cluster.
const UNLIMITED_DELAY: Duration = Duration::from_secs(u32::MAX as u64);

/// The source, whose steps return `None` once a forced run has given up on it.
pub(super) struct Source<'a> {
    /// `None` if no step remains.
    bucket: Option<BucketClient>,
    options: &'a PromotionOptions,
    store_id: u128,
    newest_claim: EpochClaim,
    /// A recent end of its log, if that is readable. With `through_txid`, it is the end at the start of this run.
    head: Option<SegmentLink>,
    pub is_fenced: bool,
    pub error: Option<CopyError>,
}

impl<'a> Source<'a> {
    /// Checks that `bucket` holds the store that `record` is a copy of.
    pub async fn open(
        bucket: Result<BucketClient, CopyError>,
        record: &CopyRecord,
        options: &'a PromotionOptions,
    ) -> Result<Self, CopyError> {
        let (newest_claim, head, is_fenced, error) = Default::default();
        let store_id = record.store_id;
        let mut source =
            Self { bucket: None, options, store_id, newest_claim, head, is_fenced, error };
        source.bucket = source.tolerate_failure(bucket)?;
        let read_identity = async |bucket: &BucketClient| {
            let (store, claim, own_record) = futures::try_join!(
                StoreDescriptor::read(bucket),
                EpochClaim::find_newest(bucket, Epoch(0)),
                CopyRecord::read_newest(bucket),
            )?;
            let claim = claim.filter(|_| store.store_id == store_id);
            let message = "the source holds another store than the destination";
            Ok((claim.ok_or_else(|| CopyError::Refused(message.into()))?, own_record))
        };
        let Some((claim, own_record)) = source.run_step(CONTACT_TIMEOUT, read_identity).await?
        else {
            return Ok(source);
        };
        source.newest_claim = claim;
        let is_copy = own_record
            .is_some_and(|own| own.status != CopyStatus::Opened || own.copy_id == record.copy_id);
        if record.promoted_log.is_some() {
            source.check_returned_source(record).await?;
        }
        if is_copy && source.bucket.is_some() && !source.newest_claim.is_terminal() {
            let message = "the source is itself a copy; pass the original's --bucket-url";
            return Err(CopyError::Refused(message.into()));
        }
        if record.promoted_log.is_none() {
            source.check_log(record).await?;
        }
        Ok(source)
    }

    /// Finds out whether the source of the promoted copy of `record` still needs a fence.
    async fn check_returned_source(&mut self, record: &CopyRecord) -> Result<(), CopyError> {
        let newest = self.newest_claim.clone();
        let find_fence = async |bucket: &BucketClient| {
            let epoch = Epoch(record.head.end.epoch.0 - 1);
            let is_related =
                |claim: &EpochClaim| claim.is_terminal() || claim.claimant_id == record.copy_id;
            match EpochClaim::find_promotion(bucket, epoch, newest.promotion_epoch, is_related)
                .await?
            {
                Some(EpochClaim { successor: None, .. }) => Err(CopyError::Refused(
                    "the source is the promoted store, or a copy of it".into(),
                )),
                claim => Ok(claim),
            }
        };
        // It has become a copy since, and perhaps the store again.
        if self
            .run_step(FENCE_TIMEOUT, find_fence)
            .await?
            .flatten()
            .is_some_and(|claim| claim != newest)
        {
            (self.bucket, self.is_fenced) = (None, true);
        }
        Ok(())
    }

    /// A forced run still fences a source whose log is damaged.
    async fn check_log(&mut self, record: &CopyRecord) -> Result<(), CopyError> {
        let PromotionOptions { is_forced, through_txid, .. } = *self.options;
        let read_head = async |bucket: &BucketClient| {
            let log = RetainedLog::new(bucket.clone(), record.store_id);
            // The exact end takes nine requests in a row.
            let head = async {
                match through_txid {
                    Some(_) => log.read_head().await,
                    None => match log.get_reader().read_newest_checkpoint().await {
                        Ok(checkpoint) => Ok(checkpoint.head),
                        Err(_) => log.read_head().await,
                    },
                }
            };
            match futures::try_join!(log.has_prefix(record.head), head) {
                Ok((true, head)) => Ok(Some(head)),
                _ if is_forced => Ok(None),
                Ok((false, _)) => Err(CopyError::Refused(format!(
                    "the source's log does not continue the destination's, which has txid {}",
                    record.head.last_txid
                ))),
                Err(error) => Err(error.into()),
            }
        };
        self.head = self.run_step(FENCE_TIMEOUT, read_head).await?.flatten();
        Ok(())
    }

    /// Runs `step`, to which `timeout` applies only in a forced run.
    pub async fn run_step<T>(
        &mut self,
        timeout: Duration,
        step: impl AsyncFnOnce(&BucketClient) -> Result<T, CopyError>,
    ) -> Result<Option<T>, CopyError> {
        let Some(bucket) = &self.bucket else { return Ok(None) };
        let outcome = if self.options.is_forced && timeout < Duration::MAX {
            let message = format!("the source has not answered within {timeout:?}");
            let outcome = bucket.get_environment().timeout(timeout, step(bucket)).await;
            outcome.unwrap_or(Err(CopyError::Refused(message)))
        } else {
            step(bucket).await
        };
        self.tolerate_failure(outcome)
    }

    fn tolerate_failure<T>(
        &mut self,
        outcome: Result<T, CopyError>,
    ) -> Result<Option<T>, CopyError> {
        match outcome {
            Ok(value) => Ok(Some(value)),
            Err(error) if self.options.is_forced => {
                (self.bucket, self.error) = (None, Some(error));
                Ok(None)
            }
            Err(error) => Err(CopyError::Refused(format!(
                "{error}; repeat the command, or add --force to proceed without the source and \
                 lose the writes that the copy lacks"
            ))),
        }
    }

    /// Extends a copy that is far behind or whose next segment is missing, and checks a `through_txid` beyond it.
    pub async fn prepare_copy(
        &mut self,
        copy: &Arc<IndexContext>,
        record: &CopyRecord,
        progress: Progress<'_>,
    ) -> Result<(), CopyError> {
        let Some((bucket, head)) = self.bucket.as_ref().zip(self.head) else { return Ok(()) };
        let through_txid = self.options.through_txid;
        if let Some(txid) = through_txid.filter(|txid| *txid > head.last_txid) {
            return Err(CopyError::Refused(format!(
                "--through {txid} is above the source's last txid {}",
                head.last_txid
            )));
        }
        let is_behind = match through_txid {
            Some(txid) => txid > record.head.last_txid,
            None if head.commit_time - record.require_base()?.head.commit_time > MAX_BASE_AGE => {
                true
            }
            None if self.options.is_forced || head.end <= record.head.end => false,
            // If the copy's next segment has expired, the extension fails before the fence.
            None => !bucket.has_object(&record.head.end.get_object_name()).await?,
        };
        if !is_behind || record.status == CopyStatus::Promoting {
            return Ok(());
        }
        let options = CopyOptions {
            mode: CopyMode::Incremental,
            source: self.options.source.clone(),
            deletion_delay: UNLIMITED_DELAY,
        };
        // The log alone suffices, so a forced run still uses a source whose index is damaged.
        if let Err(error) = copy_store(bucket, copy, &options, progress).await
            && !self.options.is_forced
        {
            return self.tolerate_failure::<()>(Err(error)).map(drop);
        }
        let record = CopyRecord::read_newest(&copy.bucket).await?;
        match through_txid.zip(record) {
            Some((txid, record)) => check_through_txid(&copy.bucket, &record, txid).await,
            None => Ok(()),
        }
    }

    /// Returns the claim after which no sequencer claims.
    pub async fn create_terminal_claim(
        &mut self,
        record: &CopyRecord,
    ) -> Result<Option<EpochClaim>, CopyError> {
        let (newest, successor) = (self.newest_claim.clone(), &self.options.destination);
        let create_claim = async |bucket: &BucketClient| {
            let is_terminal = EpochClaim::is_terminal;
            Ok(claim_epoch(bucket, newest, record.copy_id, Some(successor), is_terminal).await?)
        };
        let Some(claim) = self.run_step(FENCE_TIMEOUT, create_claim).await? else {
            return Ok(None);
        };
        if claim.claimant_id != record.copy_id
            && record.promoted_log.is_none()
            && !self.options.is_forced
        {
            return Err(CopyError::Refused(format!(
                "the source was fenced for another copy, {}; add --force only if no cluster will \
                 ever run on that",
                claim.successor.unwrap_or_default()
            )));
        }
        self.newest_claim = claim.clone();
        Ok(Some(claim))
    }

    /// Returns the end of the log below the terminal claim. The copy has reached `copied_end`.
    pub async fn seal_log(
        &mut self,
        copied_end: Position,
    ) -> Result<Option<SegmentLink>, CopyError> {
        let (store_id, epoch) = (self.store_id, self.newest_claim.epoch);
        let known_end = self.head.map(|_| copied_end);
        let seal = async |bucket: &BucketClient| {
            Ok(seal_source(bucket, store_id, epoch, known_end).await?)
        };
        let head = self.run_step(FENCE_TIMEOUT, seal).await?;
        self.is_fenced |= head.is_some();
        Ok(head)
    }
}

/// It lists the checkpoints after the claim of `terminal_epoch`, so it seals no slot that was deleted. The log is
/// known to reach `known_end`, which saves most requests.
async fn seal_source(
    bucket: &BucketClient,
    store_id: u128,
    terminal_epoch: Epoch,
    mut known_end: Option<Position>,
) -> Result<SegmentLink, BucketError> {
    let log = RetainedLog::new(bucket.clone(), store_id);
    let (reader, mut head) = (log.get_reader(), None);
    loop {
        let durable_end = match known_end.take() {
            Some(start) => match reader.find_verified_end(start, Epoch(terminal_epoch.0 - 1)).await
            {
                Ok(end) if !reader.has_checkpoint_above(end).await? => end,
                // The segments from `start` on may have expired.
                _ => continue,
            },
            None => head.insert(log.read_head().await?).end,
        };
        if durable_end.epoch >= terminal_epoch {
            return Err(BucketError::Conflict(terminal_epoch.get_position(0).get_object_name()));
        }
        let Some(end) = seal_log(bucket, durable_end, terminal_epoch).await? else { continue };
        if let Some(head) = head.filter(|head| head.end == end) {
            return Ok(head);
        }
        // Only a checkpoint has the link of a last segment that has expired.
        let last = reader.read_header(end.get_previous().unwrap_or_default()).await;
        if let Some(header) = allow_absence(last)? {
            return Ok(header.get_link());
        }
    }
}

/// Makes `bucket`, whose newest record is `record`, a copy of `successor`, if a promotion has fenced it. Returns
/// whether it has, and fails unless the log of `successor` continues its whole log.
pub(in crate::maintenance) async fn convert_fenced_source(
    successor: &BucketClient,
    bucket: &BucketClient,
    record: Option<&CopyRecord>,
) -> Result<bool, CopyError> {
    let claim = EpochClaim::find_newest(bucket, Epoch(0)).await?;
    let Some(claim) = claim.filter(EpochClaim::is_terminal) else { return Ok(false) };
    let is_store = record.is_none_or(|record| record.status == CopyStatus::Opened);
    if is_store {
        let store_id = StoreDescriptor::read(bucket).await?.store_id;
        let reader = LogReader::new(successor.clone(), store_id);
        let head = seal_source(bucket, store_id, claim.epoch, None).await?;
        let is_successor =
            EpochClaim::read_claimant_id(successor, claim.epoch).await? == Some(claim.claimant_id);
        if !is_successor
            || allow_absence(reader.read_header(claim.epoch.get_position(0)).await)?
                .is_none_or(|header| header.previous != head)
        {
            return Err(CopyError::Refused(format!(
                "the destination was fenced after txid {}, and the source's retained log does not \
                 continue from there, as after a promotion with --force or --through; expected an \
                 empty root",
                head.last_txid
            )));
        }
        let state = RetainedLog::new(bucket.clone(), store_id).update_state(None).await?;
        let copy_id = bucket.get_environment().get_random_u128();
        let base =
            CopyBase::store(bucket, state.create_checkpoint(), copy_id, Timestamp::default());
        let converted = CopyRecord {
            index: record.map_or(0, |record| record.index + 1),
            copy_id,
            store_id,
            status: CopyStatus::Following,
            head,
            base: Some(base.await?),
            oldest_index: record.map_or(0, |record| record.index + 1),
            ..CopyRecord::default()
        };
        converted.append(bucket).await?;
    }
    delete_earlier_checkpoints(bucket, claim.epoch).await?;
    Ok(is_store)
}
