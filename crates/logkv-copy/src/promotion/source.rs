//! The steps of a promotion in the source's bucket.
//!
//! A run omits the terminal claim only if the source has answered no request, if a successful read shows that it needs
//! none, or if that claim's PUT fails. A failed read is no evidence: the run then trusts the location that the copy
//! was made from, or fails.

use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join;
use futures::stream::FuturesUnordered;
use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::fast_log::EndRecord;
use logkv_log::format::{
    Epoch, EpochClaim, ORIGIN_MARKER_NAME, Position, SegmentLink, StoreDescriptor, find_log_object,
};
use logkv_log::reader::LogReader;
use logkv_log::seals::{end_log, seal_slot};
use logkv_log::zonal::ZonalBucket;
use logkv_storage::envelope::{FormatVersion, Stored};
use logkv_storage::{BucketClient, BucketError, allow_absence};

use super::access::{OUTAGE_TIMEOUT, SourceAccess};
use super::claims::{
    advance_to_last_claim, advance_to_listed_epoch, claim_without_reads, derive_substitute,
    find_holder_claim, inherit_claim, require_last_epoch,
};
use super::transfer::probe_mode;
use super::{PromotionOptions, claim_epoch, create_next_claim};
use crate::CopyError;

/// For the seals of a fast epoch, and the transfer of at most 2 s of its segments.
const FAST_EPOCH_TIMEOUT: Duration = Duration::from_secs(30);
const OTHER_STORE_REFUSAL: &str = "the source holds another store than the destination";
const SUCCESSOR_REFUSAL: &str = "the source is the promoted store, or a copy of it";

/// What the reads of the source have shown. A check that contradicts the copy ends all access instead.
#[derive(Default)]
struct Identity {
    /// The newest claim that is known.
    claim: EpochClaim,
    /// Whether a failed read leaves open that a later claim exists.
    has_unknown_claims: bool,
    /// A listing has shown that the log reaches this epoch, unless it is at most that of `claim`.
    listed_epoch: Epoch,
    /// The source's own newest record, if it has one and that was read.
    own_record: Option<CopyRecord>,
    /// Whether a failed read leaves open that the source is a copy.
    has_unknown_role: bool,
    /// Whether a failed read leaves open that it has another store, or another history of this one.
    has_unknown_history: bool,
}

/// The source, whose steps return `None` where a forced run gives up on them.
pub(super) struct Source<'a> {
    pub access: SourceAccess,
    options: &'a PromotionOptions,
    store_id: u128,
    /// `None` if the source is unreachable, or is not the copy's original.
    newest_claim: Option<EpochClaim>,
    /// Whether a failed read leaves open that a claim follows `newest_claim`.
    has_unknown_claims: bool,
    /// The last end of its log that this run has read.
    pub head: Option<SegmentLink>,
    is_head_unreadable: bool,
    /// A listing has shown that its log reaches this position.
    pub listed_end: Position,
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
        let (newest_claim, head, is_head_unreadable, damaged_name) = Default::default();
        let mut source = Self {
            access,
            options,
            store_id,
            newest_claim,
            has_unknown_claims: false,
            head,
            is_head_unreadable,
            listed_end: Position::default(),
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
        let mut identity = self.read_identity(destination, record).await?;
        if record.promoted_log.is_some() {
            identity.has_unknown_history |=
                !self.check_returned_source(&identity.claim, record).await?;
        }
        if self.access.get_bucket().is_none() {
            return Ok(None);
        }
        match &identity.own_record {
            Some(own) if own.status == CopyStatus::Opened && own.copy_id != record.copy_id => {
                identity.has_unknown_history |= !self.check_origin(own, destination, record).await?
            }
            Some(_) => {
                let message = "the source is itself a copy; pass the original's --bucket-url";
                return Err(CopyError::Refused(message.into()));
            }
            None => {}
        }
        if self.access.get_bucket().is_none() {
            return Ok(None);
        }
        self.require_original(&identity, record)?;
        self.has_unknown_claims = identity.has_unknown_claims;
        // The terminal claim would otherwise take the place of a lost claim, which fences no sequencer.
        let Identity { claim, listed_epoch, .. } = identity;
        let is_behind = listed_epoch > claim.epoch && !claim.is_terminal();
        Ok(Some(if is_behind { inherit_claim(&claim, listed_epoch) } else { claim }))
    }

    /// Fails unless the reads or the source's location show that it is the original of the copy of `record`.
    fn require_original(&self, identity: &Identity, record: &CopyRecord) -> Result<(), CopyError> {
        let is_recorded = self.options.source == record.source;
        // Only a reading of the store itself advances `complete_time`.
        let was_store = record.complete_time >= record.require_base()?.start_time;
        // After the promotion, the location may hold a copy of the promoted store.
        let has_same_history =
            !identity.has_unknown_history || is_recorded && record.promoted_log.is_none();
        if has_same_history && (!identity.has_unknown_role || is_recorded && was_store) {
            return Ok(());
        }
        let cause = self.access.error.as_ref().expect("a read has failed");
        let remedy = match (record.promoted_log, is_recorded) {
            (Some(_), _) => "; the copy is already promoted",
            (None, true) => ", or pass an empty root as --bucket-url to promote without a fence",
            (None, false) => {
                ", or omit --bucket-url to fence the location that the copy was made from"
            }
        };
        Err(CopyError::Refused(format!(
            "the source is not fenced, since it answers but may not be the copy's original: {cause}; \
             repeat the command once it serves reads{remedy}"
        )))
    }

    async fn read_identity(
        &mut self,
        destination: &BucketClient,
        record: &CopyRecord,
    ) -> Result<Identity, CopyError> {
        let (mut serves_objects, mut serves_listings, mut has_same_store) = (false, false, false);
        let read_identity = async |bucket: &BucketClient| {
            let read_store = async {
                let outcome = StoreDescriptor::read(bucket).await;
                serves_objects = !matches!(outcome, Err(BucketError::Transient(_)));
                has_same_store = outcome?.store_id == record.store_id;
                has_same_store.then_some(()).ok_or(CopyError::Refused(OTHER_STORE_REFUSAL.into()))
            };
            let read_newest = try_join(
                EpochClaim::find_newest(bucket, Epoch(0)),
                CopyRecord::read_newest(bucket),
            );
            let (store_check, newest) = futures::join!(read_store, read_newest);
            serves_listings =
                newest.as_ref().err().is_none_or(|error| error.get_damaged_name().is_some());
            let ((), (claim, own_record)) = (store_check?, newest?);
            Ok(Identity { claim: claim.unwrap_or_default(), own_record, ..<_>::default() })
        };
        if let Some(identity) = self.access.run_first_step(read_identity).await? {
            let (mut claim, mut listed_epoch) = (identity.claim.clone(), identity.claim.epoch);
            let find_claim = async |bucket: &BucketClient| {
                // Either search finds the epoch of a missing claim.
                let (holder, ..) = futures::join!(
                    find_holder_claim(bucket, record.store_id, identity.claim.clone()),
                    advance_to_last_claim(bucket, record.store_id, &mut claim),
                    advance_to_listed_epoch(bucket, &mut listed_epoch),
                );
                match holder? {
                    EpochClaim { epoch: Epoch(0), .. } => {
                        Err(CopyError::Refused(OTHER_STORE_REFUSAL.into()))
                    }
                    claim => Ok(claim),
                }
            };
            let claim = self.access.run_step(find_claim).await?.unwrap_or(claim);
            if claim.epoch > Epoch(0) {
                return Ok(Identity { claim, listed_epoch, ..identity });
            }
        }
        // Unless `serves_objects`, a GET has already exceeded its timeout.
        let identity = self
            .read_identity_without_listings(destination, record, serves_objects, has_same_store)
            .await?;
        if !serves_listings {
            return Ok(identity);
        }
        // That search ends at an epoch that has lost both its claim and its first slot.
        let find_claim = async |bucket: &BucketClient| {
            Ok(find_holder_claim(bucket, record.store_id, identity.claim.clone()).await?)
        };
        let claim = self.access.run_step(find_claim).await?.unwrap_or(identity.claim);
        Ok(Identity { claim, ..identity })
    }

    /// Uses each read that succeeds. `has_same_store` says that the descriptor is that of the copy.
    async fn read_identity_without_listings(
        &mut self,
        destination: &BucketClient,
        record: &CopyRecord,
        is_required: bool,
        mut has_same_store: bool,
    ) -> Result<Identity, CopyError> {
        if self.access.get_bucket().is_none() {
            return Ok(Identity::default());
        }
        // The random claimant of the copy's last epoch also proves the store, and the claims are dense.
        let mut claim = read_copied_claim(destination, record).await?;
        let has_same_claim = async |bucket: &BucketClient| {
            match EpochClaim::read(bucket, claim.epoch).await {
                Ok(other) if other.get_reference() == claim.get_reference() => {
                    claim = other;
                    Ok(true)
                }
                // A substitute may lack the claimant.
                Ok(other) if other.claimant_id == 0 || claim.claimant_id == 0 => Ok(false),
                Ok(_) => Err(CopyError::Refused(OTHER_STORE_REFUSAL.into())),
                Err(BucketError::NotFound(_)) if !has_same_store => {
                    match futures::try_join!(
                        find_log_object(bucket),
                        bucket.has_object(StoreDescriptor::OBJECT_NAME)
                    )? {
                        (None, false) => Err(CopyError::Refused(OTHER_STORE_REFUSAL.into())),
                        _ => Ok(false),
                    }
                }
                Err(error) => Err(error.into()),
            }
        };
        let outcome =
            self.access.run_step_as(is_required && !has_same_store, has_same_claim).await?;
        has_same_store |= outcome == Some(true);
        self.access.has_failing_gets = !is_required && outcome.is_none();
        let advance_claim = async |bucket: &BucketClient| {
            Ok(advance_to_last_claim(bucket, record.store_id, &mut claim).await?)
        };
        // Otherwise the PUTs of the terminal claim find the first free epoch, which may be that of a lost claim.
        let has_last_claim = !self.access.has_failing_gets
            && self.access.run_step_as(is_required, advance_claim).await?.is_some();
        let mut listed_epoch = claim.epoch;
        let read_record = async |bucket: &BucketClient| {
            // `logkv backup` omits the marker.
            match futures::join!(
                CopyRecord::read_newest(bucket),
                bucket.has_object(ORIGIN_MARKER_NAME),
                // A step of its own would cost another timeout.
                advance_to_listed_epoch(bucket, &mut listed_epoch),
            ) {
                (Err(_), Ok(true), ()) => Ok(None),
                (outcome, ..) => Ok(outcome?),
            }
        };
        let own_record = self.access.run_step(read_record).await?;
        Ok(Identity {
            claim,
            has_unknown_claims: !has_last_claim,
            listed_epoch,
            has_unknown_role: own_record.is_none(),
            own_record: own_record.flatten(),
            // A later claim may be that of the promoted store.
            has_unknown_history: !has_same_store
                || !has_last_claim && record.promoted_log.is_some(),
        })
    }

    /// Refuses a store that was opened, with `own_record`, on a shorter copy of the same log, unless the
    /// destination has that store's first claim. Claims decide this even if the log is damaged or has expired.
    /// If that claim is corrupt or a substitute, the last copied segment does. Returns whether its reads have succeeded.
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
            let reader = LogReader::new(bucket.clone(), record.store_id).without_zonal_reads();
            match reader.read_header(position).await {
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

    /// Refuses a source with the claim `newest` whose log continues the promoted copy of `record`. Returns whether its
    /// reads have succeeded.
    async fn check_returned_source(
        &mut self,
        newest: &EpochClaim,
        record: &CopyRecord,
    ) -> Result<bool, CopyError> {
        let check_claims = async |bucket: &BucketClient| {
            let epoch = Epoch(record.head.end.epoch.0 - 1);
            let is_own = |claim: &EpochClaim| claim.claimant_id == record.copy_id;
            match EpochClaim::find_promotion(bucket, epoch, newest.promotion_epoch, is_own).await? {
                Some(claim) if !claim.is_terminal() || claim != *newest => {
                    Err(CopyError::Refused(SUCCESSOR_REFUSAL.into()))
                }
                _ => Ok(()),
            }
        };
        Ok(self.access.run_required_step(check_claims).await?.is_some())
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
        if self.is_head_unreadable || self.access.has_failing_gets {
            return Ok(None);
        }
        let store_id = self.store_id;
        let read_head = async |bucket: &BucketClient| {
            let outcome = RetainedLog::new(bucket.clone(), store_id).read_head().await;
            self.listed_end = self.listed_end.max(match &outcome {
                Ok(head) => head.end,
                Err(error) => error
                    .get_damaged_name()
                    .and_then(Position::parse_object_name)
                    .map(Position::get_next)
                    .unwrap_or_default(),
            });
            Ok(outcome?)
        };
        self.head = self.access.run_step(read_head).await?;
        self.is_head_unreadable = self.head.is_none();
        Ok(self.head)
    }

    /// Fails if the source's last epoch is fast, and this process lacks the two zonal buckets that end it. The fence
    /// cannot be undone, so a planned run checks that first.
    pub async fn require_zonal_buckets(&mut self) -> Result<(), CopyError> {
        let Some(head) = self.head.filter(|_| !self.options.is_forced) else { return Ok(()) };
        let (store_id, epoch) = (self.store_id, head.end.epoch);
        let check_buckets = async |bucket: &BucketClient| {
            let fast_epoch =
                LogReader::new(bucket.clone(), store_id).find_fast_epoch(epoch).await?;
            let Some(fast_epoch) = fast_epoch else { return Ok(()) };
            if EndRecord::read(bucket, epoch).await?.is_some() {
                return Ok(());
            }
            let check_bucket = async |zonal: &ZonalBucket| {
                let check = async { zonal.open(bucket)?.has_identity().await };
                let cause = match bucket.get_environment().timeout(OUTAGE_TIMEOUT, check).await {
                    Ok(Ok(true)) => return None,
                    Ok(Ok(false)) => "it was emptied".to_owned(),
                    Ok(Err(error)) => error.to_string(),
                    Err(error) => error.to_string(),
                };
                Some(format!("{}: {cause}", zonal.url))
            };
            let checks = FuturesUnordered::from_iter(fast_epoch.buckets.iter().map(check_bucket));
            let (mut checks, mut causes, mut success_count) = (checks, Vec::new(), 0);
            while let Some(cause) = checks.next().await {
                success_count += usize::from(cause.is_none());
                causes.extend(cause);
                if success_count == 2 {
                    return Ok(());
                }
            }
            let causes = causes.join("; ");
            Err(BucketError::Transient(format!("the fence needs two zonal buckets: {causes}"))
                .into())
        };
        self.access.run_step(check_buckets).await.map(drop)
    }

    /// Returns the claim after which no sequencer claims.
    pub async fn create_terminal_claim(
        &mut self,
        record: &CopyRecord,
    ) -> Result<Option<EpochClaim>, CopyError> {
        let Some(newest) = &self.newest_claim else { return Ok(None) };
        let successor = Some(self.options.destination.as_str());
        let claim_next_epoch = async |bucket: &BucketClient| {
            let is_final =
                |claim: &EpochClaim| claim.is_terminal() || claim.claimant_id == record.copy_id;
            if is_final(newest) && !self.has_unknown_claims || !self.options.is_forced {
                return claim_epoch(bucket, newest.clone(), record.copy_id, successor, is_final)
                    .await;
            }
            let next = create_next_claim(newest, record.copy_id, successor);
            let name = EpochClaim::get_object_name(next.epoch);
            if !is_final(newest) && bucket.try_create(&name, next.encode().into()).await? {
                return Ok(next);
            }
            let find_fence = async {
                let mut claim = newest.clone();
                loop {
                    claim = claim_epoch(bucket, claim, record.copy_id, successor, is_final).await?;
                    if claim.claimant_id == record.copy_id {
                        return Ok(claim);
                    }
                    match find_claim_after_move_back(bucket, &claim).await? {
                        Some(later) => claim = later,
                        None => return Ok(claim),
                    }
                }
            };
            match find_fence.await {
                // That search reads each claim that it meets.
                Err(BucketError::Transient(_) | BucketError::Corrupt { .. }) => {
                    claim_without_reads(bucket, &next).await
                }
                outcome => outcome,
            }
        };
        let create_claim = async |bucket: &BucketClient| {
            let claim = claim_next_epoch(bucket).await?;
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
                "the source was or is being fenced for another copy, {successor}; add --force only if \
                 no cluster will ever run on that"
            )));
        }
        Ok(())
    }

    /// Returns the end of the log below `terminal_claim`, if the source is shown to commit nothing after that. The
    /// copy has that log up to `copied_end`.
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
            let head = outcome?;
            // The claim may have replaced a lost one, whose holder has no segment yet. Release 0.5 needs this slot.
            if claim.format_version >= FormatVersion::V6 {
                seal_slot(bucket, claim.epoch.get_position(0)).await?;
            }
            require_last_epoch(bucket, claim.epoch).await?;
            Ok(head)
        };
        self.access.run_step(seal).await
    }
}

/// Returns the claim that follows `terminal_claim` in a store that release 0.5 has moved back to `bucket`.
async fn find_claim_after_move_back(
    bucket: &BucketClient,
    terminal_claim: &EpochClaim,
) -> Result<Option<EpochClaim>, BucketError> {
    let claim = allow_absence(EpochClaim::read(bucket, terminal_claim.epoch.get_next()).await)?;
    let is_copy = claim.is_some()
        && CopyRecord::read_newest(bucket).await?.is_some_and(|record| record.awaits_promotion());
    claim.filter(|_| !is_copy).map(|claim| claim.require_supported_format(bucket)).transpose()
}

/// Returns the claim of the last epoch that the copy of `record` has from its source, or a substitute.
async fn read_copied_claim(
    destination: &BucketClient,
    record: &CopyRecord,
) -> Result<EpochClaim, BucketError> {
    let epoch = record.promoted_log.map_or(record.head.end, |log| log.copied_end).epoch;
    match EpochClaim::read(destination, epoch).await {
        Err(error) if error.get_damaged_name().is_some() => {
            let known = EpochClaim::find_newest(destination, Epoch(0)).await?.unwrap_or_default();
            let known = EpochClaim { promotion_epoch: known.promotion_epoch.min(epoch), ..known };
            derive_substitute(destination, record.store_id, &known, epoch).await
        }
        // A terminal claim in that epoch is the fence of a source that release 0.5 has made this copy.
        outcome => outcome.map(|claim| EpochClaim { successor: None, ..claim }),
    }
}

/// Like [`end_log`], but it gives up on zonal buckets that do not answer.
pub(super) async fn end_source_log(
    reader: &LogReader,
    durable_end: Position,
    terminal_epoch: Epoch,
) -> Result<Option<Position>, BucketError> {
    let (epoch, end) = (durable_end.epoch, Box::pin(end_log(reader, durable_end, terminal_epoch)));
    if durable_end.slot == 0 || reader.find_fast_epoch(epoch).await?.is_none() {
        return end.await;
    }
    let outcome = reader.get_bucket().get_environment().timeout(FAST_EPOCH_TIMEOUT, end).await;
    outcome.map_err(|_| {
        BucketError::Transient(format!(
            "two zonal buckets have not ended the source's epoch {epoch} within {FAST_EPOCH_TIMEOUT:?}"
        ))
    })?
}

/// It lists the checkpoints after the claim of `terminal_epoch`, so it seals no slot that was deleted. The log is
/// known to reach `known_end`, which saves most requests.
async fn seal_source(
    bucket: &BucketClient,
    store_id: u128,
    terminal_epoch: Epoch,
    mut known_end: Option<Position>,
) -> Result<SegmentLink, BucketError> {
    let reader = LogReader::new(bucket.clone(), store_id).without_zonal_reads();
    // It runs beside the first listing, so that a source whose reads fail costs no further timeout.
    let (probe_reader, end) = (reader.clone(), known_end.unwrap_or_default());
    let _probe =
        bucket.get_environment().spawn_task(async move { probe_mode(&probe_reader, end).await });
    let log = RetainedLog::from_reader(reader);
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
        let Some(end) = end_source_log(reader, durable_end, terminal_epoch).await? else {
            continue;
        };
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
