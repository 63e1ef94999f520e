//! The steps of a promotion in the source's bucket.

use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::{Epoch, EpochClaim, Position, SegmentLink, StoreDescriptor};
use logkv_log::reader::LogReader;
use logkv_log::seals::seal_log;
use logkv_storage::envelope::FormatVersion;
use logkv_storage::{BucketClient, BucketError, allow_absence};

use super::access::SourceAccess;
use super::claims::{derive_substitute, find_holder_claim, find_last_claim};
use super::{PromotionOptions, claim_epoch};
use crate::maintenance::CopyError;

const OTHER_STORE_REFUSAL: &str = "the source holds another store than the destination";
const SUCCESSOR_REFUSAL: &str = "the source is the promoted store, or a copy of it";

/// The source, whose steps return `None` where a forced run gives up on them.
pub(super) struct Source<'a> {
    pub access: SourceAccess,
    options: &'a PromotionOptions,
    store_id: u128,
    /// `None` unless the source is known to be the copy's original, and so may be fenced.
    newest_claim: Option<EpochClaim>,
    /// The last end of its log that this run has read.
    pub head: Option<SegmentLink>,
    is_head_unreadable: bool,
    pub is_fenced: bool,
    /// The damaged object that has prevented the seals.
    pub damaged_name: Option<String>,
}

impl<'a> Source<'a> {
    /// Checks that `bucket` holds the store that `record`, from `destination`, is a copy of.
    pub async fn open(
        bucket: Result<BucketClient, CopyError>,
        destination: &BucketClient,
        record: &CopyRecord,
        options: &'a PromotionOptions,
    ) -> Result<Self, CopyError> {
        let (access, store_id) = (SourceAccess::new(bucket, options.is_forced)?, record.store_id);
        let (newest_claim, head, is_head_unreadable, is_fenced, damaged_name) = Default::default();
        let mut source = Self {
            access,
            options,
            store_id,
            newest_claim,
            head,
            is_head_unreadable,
            is_fenced,
            damaged_name,
        };
        source.newest_claim = source.find_unfenced_claim(destination, record).await?;
        source.access.is_original = source.needs_fence();
        if let Some(claim) = &source.newest_claim {
            source.require_no_other_copy(claim, record)?;
        }
        // A forced run still fences a source whose log is damaged.
        if record.promoted_log.is_none() && !options.is_forced {
            source.check_prefix(record).await?;
        }
        Ok(source)
    }

    /// Returns whether this run will try to fence the source.
    pub fn needs_fence(&self) -> bool {
        self.newest_claim.is_some()
    }

    /// Returns the format that the source has enabled, if it remains to be fenced.
    pub fn find_unfenced_format(&self) -> Option<FormatVersion> {
        let claim = self.newest_claim.as_ref().filter(|claim| !claim.is_terminal());
        claim.map(|claim| claim.format_version)
    }

    /// Returns whether the source had the terminal claim of the copy `copy_id` at the start of this run.
    pub fn is_fenced_for(&self, copy_id: u128) -> bool {
        let is_own = |claim: &EpochClaim| claim.is_terminal() && claim.claimant_id == copy_id;
        self.newest_claim.as_ref().is_some_and(is_own)
    }

    /// Returns the claim at which the search for the terminal claim starts, or `None` if no fence may follow.
    async fn find_unfenced_claim(
        &mut self,
        destination: &BucketClient,
        record: &CopyRecord,
    ) -> Result<Option<EpochClaim>, CopyError> {
        let mut serves_objects = false;
        let read_identity = async |bucket: &BucketClient| {
            let read_store = async {
                let outcome = StoreDescriptor::read(bucket).await;
                serves_objects = !matches!(outcome, Err(BucketError::Transient(_)));
                outcome
            };
            let (store, claim, own_record) = futures::try_join!(
                read_store,
                EpochClaim::find_newest(bucket, Epoch(0)),
                CopyRecord::read_newest(bucket),
            )?;
            if store.store_id != record.store_id {
                return Err(CopyError::Refused(OTHER_STORE_REFUSAL.into()));
            }
            Ok((claim.unwrap_or_default(), own_record))
        };
        let identity = match self.access.run_step(read_identity).await? {
            // Unless `serves_objects`, a GET has already exceeded its timeout.
            None => {
                self.find_identity_without_listings(destination, record, serves_objects).await?
            }
            identity => identity,
        };
        let Some((claim, own_record)) = identity else { return Ok(None) };
        let find_claim = async |bucket: &BucketClient| match find_holder_claim(
            bucket,
            record.store_id,
            claim.clone(),
        )
        .await?
        {
            EpochClaim { epoch: Epoch(0), .. } => {
                Err(CopyError::Refused(OTHER_STORE_REFUSAL.into()))
            }
            claim => Ok(claim),
        };
        let claim = self.access.run_step(find_claim).await?.unwrap_or(claim);
        if claim.epoch == Epoch(0) {
            return Ok(None);
        }
        if record.promoted_log.is_some() && !self.check_returned_source(&claim, record).await? {
            return Ok(None);
        }
        let Some(own_record) = own_record else { return Ok(Some(claim)) };
        if own_record.status == CopyStatus::Opened && own_record.copy_id != record.copy_id {
            let is_original = self.check_origin(&own_record, destination, record).await?;
            return Ok(is_original.then_some(claim));
        }
        if !claim.is_terminal() {
            let message = "the source is itself a copy; pass the original's --bucket-url";
            return Err(CopyError::Refused(message.into()));
        }
        Ok(Some(claim))
    }

    /// Returns the source's newest claim and its own newest record, for a forced run that has failed to read one
    /// of them or the descriptor. The random claimant of the copy's last epoch proves the store, or
    /// the descriptor if that claim is corrupt.
    async fn find_identity_without_listings(
        &mut self,
        destination: &BucketClient,
        record: &CopyRecord,
        is_required: bool,
    ) -> Result<Option<(EpochClaim, Option<CopyRecord>)>, CopyError> {
        let end = record.promoted_log.map_or(record.head.end, |log| log.copied_end);
        let known = match EpochClaim::read(destination, end.epoch).await {
            Err(error) if error.get_damaged_name().is_some() => return Ok(None),
            outcome => outcome?,
        };
        let find_newest_claim = async |bucket: &BucketClient| {
            let claim = match EpochClaim::read(bucket, known.epoch).await {
                Ok(claim) if claim.claimant_id == known.claimant_id => claim,
                Err(BucketError::Corrupt { .. })
                    if StoreDescriptor::read(bucket).await?.store_id == record.store_id =>
                {
                    derive_substitute(bucket, record.store_id, &known, known.epoch).await?
                }
                outcome => return Ok(outcome.map(|_| None)?),
            };
            Ok(Some(find_last_claim(bucket, record.store_id, claim).await?))
        };
        let Some(claim) = self.access.run_step_as(is_required, find_newest_claim).await?.flatten()
        else {
            return Ok(None);
        };
        let read_record = async |bucket: &BucketClient| Ok(CopyRecord::read_newest(bucket).await?);
        if let Some(own_record) = self.access.run_step(read_record).await? {
            return Ok(Some((claim, own_record)));
        }
        // Another copy and a clone have that claim too. Only a reading of the store itself advances `complete_time`,
        // so the location that the newest base was read from is neither.
        let is_original = self.options.source == record.source
            && record.complete_time >= record.require_base()?.start_time;
        Ok(is_original.then_some((claim, None)))
    }

    /// Refuses a store that was opened, with `own_record`, on a shorter copy of the same log, unless the
    /// destination has that store's first claim. Claims decide this even if the log is damaged or has expired.
    /// If that claim is corrupt or a substitute, the last copied segment does.
    async fn check_origin(
        &mut self,
        own_record: &CopyRecord,
        destination: &BucketClient,
        record: &CopyRecord,
    ) -> Result<bool, CopyError> {
        let get_copied_end =
            |each: &CopyRecord| each.promoted_log.map_or(each.head.end, |log| log.copied_end);
        if get_copied_end(own_record) >= get_copied_end(record) {
            return Ok(true);
        }
        let epoch = own_record.head.end.epoch;
        let epoch = if own_record.promoted_log.is_some() { epoch } else { epoch.get_next() };
        let expected_id = EpochClaim::read_claimant_id(destination, epoch).await?;
        let read_last_link = async |bucket: &BucketClient| {
            let position = get_copied_end(record).get_previous().unwrap_or_default();
            match LogReader::new(bucket.clone(), record.store_id).read_header(position).await {
                Err(error) if error.get_damaged_name().is_some() => Ok(None),
                outcome => outcome.map(|header| Some(header.get_link())),
            }
        };
        // A promoted store keeps the segments that it has discarded, so only one of its own epochs is evidence.
        let expected_link = match get_copied_end(record).epoch >= epoch {
            true => read_last_link(destination).await?,
            false => None,
        };
        let compare_claims = async |bucket: &BucketClient| {
            let has_same_claim = match EpochClaim::read_claimant_id(bucket, epoch).await {
                Err(BucketError::Corrupt { .. }) => false,
                outcome => outcome? == expected_id,
            };
            if has_same_claim
                || expected_link.is_some() && read_last_link(bucket).await? == expected_link
            {
                return Ok(());
            }
            Err(CopyError::Refused(format!(
                "the source's log does not continue the destination's, since its epoch {epoch} \
                 started on another copy"
            )))
        };
        Ok(self.access.run_required_step(compare_claims).await?.is_some())
    }

    /// Returns whether the source of the promoted copy of `record` may still need a fence.
    async fn check_returned_source(
        &mut self,
        newest: &EpochClaim,
        record: &CopyRecord,
    ) -> Result<bool, CopyError> {
        let find_fence = async |bucket: &BucketClient| {
            let epoch = Epoch(record.head.end.epoch.0 - 1);
            let is_related =
                |claim: &EpochClaim| claim.is_terminal() || claim.claimant_id == record.copy_id;
            match EpochClaim::find_promotion(bucket, epoch, newest.promotion_epoch, is_related)
                .await?
            {
                Some(EpochClaim { successor: None, .. }) => {
                    Err(CopyError::Refused(SUCCESSOR_REFUSAL.into()))
                }
                claim => Ok(claim),
            }
        };
        let Some(fence) = self.access.run_required_step(find_fence).await? else {
            return Ok(false);
        };
        // It has become a copy since, and perhaps the store again.
        self.is_fenced = fence.is_some_and(|claim| claim != *newest);
        Ok(!self.is_fenced)
    }

    async fn check_prefix(&mut self, record: &CopyRecord) -> Result<(), CopyError> {
        let check_prefix = async |bucket: &BucketClient| {
            let log = RetainedLog::new(bucket.clone(), record.store_id);
            if log.has_prefix(record.head).await? {
                return Ok(());
            }
            Err(CopyError::Refused(format!(
                "the source's log does not continue the destination's, which has txid {}",
                record.head.last_txid
            )))
        };
        self.access.run_step(check_prefix).await.map(drop)
    }

    /// Reads the current end of its log, unless this run has already given up on that.
    pub async fn read_head(&mut self) -> Result<Option<SegmentLink>, CopyError> {
        if self.is_head_unreadable {
            return Ok(None);
        }
        let store_id = self.store_id;
        let read_head = async |bucket: &BucketClient| {
            Ok(RetainedLog::new(bucket.clone(), store_id).read_head().await?)
        };
        self.head = self.access.run_step(read_head).await?;
        self.is_head_unreadable = self.head.is_none();
        Ok(self.head)
    }

    /// Returns the claim after which no sequencer claims.
    pub async fn create_terminal_claim(
        &mut self,
        record: &CopyRecord,
    ) -> Result<Option<EpochClaim>, CopyError> {
        let Some(newest) = &self.newest_claim else { return Ok(None) };
        let successor = Some(self.options.destination.as_str());
        let create_claim = async |bucket: &BucketClient| {
            let is_final =
                |claim: &EpochClaim| claim.is_terminal() || claim.claimant_id == record.copy_id;
            let claim =
                claim_epoch(bucket, newest.clone(), record.copy_id, successor, is_final).await?;
            // During a pause of this run, the root was emptied and became a copy of the promoted store.
            if !claim.is_terminal() {
                return Err(CopyError::Refused(SUCCESSOR_REFUSAL.into()));
            }
            Ok(claim)
        };
        let Some(claim) = self.access.run_required_step(create_claim).await? else {
            return Ok(None);
        };
        self.require_no_other_copy(&claim, record)?;
        Ok(Some(claim))
    }

    fn require_no_other_copy(
        &self,
        claim: &EpochClaim,
        record: &CopyRecord,
    ) -> Result<(), CopyError> {
        if let Some(successor) = &claim.successor
            && claim.claimant_id != record.copy_id
            && record.promoted_log.is_none()
            && !self.options.is_forced
        {
            return Err(CopyError::Refused(format!(
                "the source was fenced for another copy, {successor}; add --force only if no cluster \
                 will ever run on that"
            )));
        }
        Ok(())
    }

    /// Returns the end of the log below `terminal_claim`. The copy has that log up to `copied_end`.
    pub async fn seal_log(
        &mut self,
        terminal_claim: Option<&EpochClaim>,
        copied_end: Position,
    ) -> Result<Option<SegmentLink>, CopyError> {
        let Some(claim) = terminal_claim else { return Ok(None) };
        // With a known end, it reads no checkpoint.
        let copied_end =
            Some(copied_end).filter(|end| self.options.is_forced && end.epoch < claim.epoch);
        let known_end = self.head.map(|head| head.end).or(copied_end);
        let seal = async |bucket: &BucketClient| {
            let outcome = seal_source(bucket, self.store_id, claim.epoch, known_end).await;
            let error = outcome.as_ref().err();
            self.damaged_name = error.and_then(BucketError::get_damaged_name).map(str::to_owned);
            Ok(outcome?)
        };
        let head = self.access.run_step(seal).await?;
        self.is_fenced |= head.is_some();
        Ok(head)
    }
}

/// It lists the checkpoints after the claim of `terminal_epoch`, so it seals no slot that was deleted. The log is
/// known to reach `known_end`, which saves most requests.
pub(super) async fn seal_source(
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
                Err(error @ BucketError::Transient(_)) => return Err(error),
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
