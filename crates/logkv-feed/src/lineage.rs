//! Whether a sequencer, or the bucket, continues the log that this node has read.
//!
//! After a bucket is replaced by an older copy, new sequencers assign the lost positions again.
//! A node that kept running must not combine them with what it has cached.
//!
//! Only the claimant of an epoch writes its segments. So if the bucket has the claim that the node knows, its
//! log up to that epoch is a prefix of the node's, and it suffices to find where that prefix ends.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use logkv_log::copy::CopyRecord;
use logkv_log::fast_log::EndRecord;
use logkv_log::format::{ClaimReference, Epoch, EpochClaim, EpochEnd, Position, SEAL, SegmentLink};
use logkv_log::reader::LogReader;
use logkv_log::wire::{Call, EpochOrigin, Reply};
use logkv_protocol::{Error, Txid};
use logkv_runtime::Instant;
use logkv_storage::{BucketError, Priority};

use super::LogClient;
use super::promotion::{BucketRole, FENCE_MESSAGE};
use super::state::LogClientState;

const CLAIM_HEDGE_DELAY: Duration = Duration::from_secs(1);

/// The start and the outcome of a read that returned no claim.
type ClaimMiss = (Instant, Result<bool, Error>);

/// The last epoch that this node was connected to, and a txid that was committed by its end.
#[derive(Clone, Copy)]
pub(super) struct KnownLog {
    pub origin: EpochOrigin,
    pub committed_txid: Txid,
}

/// Says what the bucket has lost, as a message for the operator.
pub(super) struct LostLog(pub String);

impl LostLog {
    fn new(txid: Txid, epoch: Epoch) -> Self {
        Self(format!(
            "this node has read the log up to txid {txid} of epoch {epoch}, which the bucket no longer \
             holds. If the bucket was replaced by an older copy, restart the node to serve that copy"
        ))
    }
}

/// The claims that this node has met. Claims never change.
#[derive(Default)]
pub(super) struct Claimants {
    by_epoch: BTreeMap<Epoch, ClaimReference>,
    last_connected: Option<ClaimReference>,
    /// The lowest [`logkv_log::wire::ClusterView::first_epoch`] that a sequencer has sent.
    pub first_epoch: Option<Epoch>,
    /// No terminal claim up to this epoch concerns this node. `None` until it has met a claim.
    pub unfenced_epoch: Option<Epoch>,
    /// Each is locked during a read, so that concurrent requests share one.
    last_misses: BTreeMap<Epoch, Arc<tokio::sync::Mutex<Option<ClaimMiss>>>>,
}

impl Claimants {
    /// Records a claim that was read from this node's bucket.
    pub fn record_claim(&mut self, claim: &EpochClaim) {
        self.by_epoch.insert(claim.epoch, ClaimReference::new(claim.epoch, claim.claimant_id));
    }

    /// Returns whether this node has met a claim of a later epoch than `epoch`.
    pub fn has_claim_after(&self, epoch: Epoch) -> bool {
        self.by_epoch.last_key_value().is_some_and(|(newest, _)| *newest > epoch)
    }

    /// Returns whether this node has joined a sequencer, or has obeyed a fence.
    pub fn has_connected(&self) -> bool {
        self.last_connected.is_some()
    }

    /// Makes `claim` the one that this node names to clients.
    pub fn record_terminal_claim(&mut self, claim: &EpochClaim) {
        self.record_claim(claim);
        self.last_connected = Some(claim.get_reference());
    }

    pub fn record_origin(&mut self, origin: EpochOrigin) {
        let claim = ClaimReference::new(origin.epoch, origin.claimant_id);
        self.by_epoch.insert(origin.epoch, claim);
        self.last_connected = Some(claim);
    }

    pub fn record_first_epoch(&mut self, epoch: Epoch) {
        self.first_epoch = Some(epoch.min(self.first_epoch.unwrap_or(epoch)));
    }

    /// Returns the lock of `epoch`, and drops those that no request uses.
    fn get_last_miss(&mut self, epoch: Epoch) -> Arc<tokio::sync::Mutex<Option<ClaimMiss>>> {
        self.last_misses.retain(|_, last_miss| Arc::strong_count(last_miss) > 1);
        self.last_misses.entry(epoch).or_default().clone()
    }
}

impl LogClient {
    /// Returns the claim of the last sequencer that this node was connected to.
    pub fn get_connected_claim(&self) -> Option<ClaimReference> {
        self.shared.claimants.read().last_connected
    }

    /// Returns whether this node's cluster has been running since the epoch of `claim`.
    pub fn has_run_since(&self, claim: ClaimReference) -> bool {
        self.shared.claimants.read().first_epoch.is_some_and(|epoch| epoch <= claim.get_epoch())
    }

    /// Returns whether `claim` is one of this store's, or `None` if only [`Self::has_claim`] can tell.
    pub fn has_known_claim(&self, claim: ClaimReference) -> Option<bool> {
        let is_own = *self.shared.claimants.read().by_epoch.get(&claim.get_epoch())? == claim;
        (is_own || self.get_log_damage().is_none()).then_some(is_own)
    }

    /// Returns whether `claim` is one of this store's. It reads each epoch's claim until it has found it.
    /// Fails with `unavailable` if the bucket cannot tell or this node has stopped serving, since `false` is final
    /// for a client.
    pub async fn has_claim(&self, claim: ClaimReference) -> Result<bool, Error> {
        let outcome = self.compare_claim(claim).await;
        match self.get_log_damage() {
            Some(cause) if !matches!(outcome, Ok(true)) => Err(Error::unavailable(cause)),
            _ => outcome,
        }
    }

    async fn compare_claim(&self, claim: ClaimReference) -> Result<bool, Error> {
        let (shared, epoch) = (&self.shared, claim.get_epoch());
        let arrival = shared.environment.get_instant();
        let last_miss = shared.claimants.write().get_last_miss(epoch);
        let mut last_miss = last_miss.lock().await;
        if let Some(known) = shared.claimants.read().by_epoch.get(&epoch) {
            return Ok(*known == claim);
        }
        // A read that started before this request may precede the claim's creation.
        if let Some((_, outcome)) = last_miss.as_ref().filter(|(start, _)| *start > arrival) {
            return outcome.clone();
        }
        let start = shared.environment.get_instant();
        match shared.find_stored_claim(claim).await {
            Ok(Some(stored)) => {
                shared.claimants.write().by_epoch.insert(epoch, stored);
                Ok(stored == claim)
            }
            miss => last_miss.insert((start, miss.map(|_| false))).1.clone(),
        }
    }
}

impl LogClientState {
    /// Returns the store's claim for the epoch of `expected`. Any other result than `expected` needs the role of the
    /// bucket, since a copy and a fenced source lack claims of the store.
    async fn find_stored_claim(
        &self,
        expected: ClaimReference,
    ) -> Result<Option<ClaimReference>, Error> {
        let epoch = expected.get_epoch();
        let convert_error = |error: BucketError| {
            let cause = error.get_public_message();
            Error::unavailable(format!(
                "cannot confirm the token's issuer or the client's store: {cause}"
            ))
        };
        let read_claim = async || {
            let claimant_id = self.read_claimant_id(epoch).await.map_err(convert_error)?;
            Ok::<_, Error>(claimant_id.map(|id| ClaimReference::new(epoch, id)))
        };
        let stored = read_claim().await?;
        if stored == Some(expected) {
            return Ok(stored);
        }
        match self.read_bucket_role().await.map_err(convert_error)? {
            BucketRole::Fenced => Err(Error::unavailable(FENCE_MESSAGE)),
            BucketRole::Unknown => Err(Error::unavailable(
                "this node's bucket holds no complete store or copy; use another node",
            )),
            _ if stored.is_some() => Ok(stored),
            BucketRole::Copy => Err(Error::unavailable(format!(
                "this node serves a copy, which has not reached epoch {epoch} of the token or the client"
            ))),
            // The first read may precede the promotion of a copy.
            BucketRole::Store => read_claim().await,
        }
    }

    /// Reads the claim of `epoch` from the bucket, and also asks the sequencer if that fails or is slow.
    async fn read_claimant_id(&self, epoch: Epoch) -> Result<Option<u128>, BucketError> {
        let bucket = self.bucket.with_priority(Priority::Foreground);
        let mut read = pin!(EpochClaim::read_claimant_id(&bucket, epoch));
        let early_outcome = self.environment.timeout(CLAIM_HEDGE_DELAY, &mut read).await;
        let mut call = pin!(self.send_call(Call::ReadClaimant(epoch)));
        let outcome = match early_outcome {
            Ok(outcome) => outcome,
            Err(_) => tokio::select! {
                biased;
                outcome = &mut read => outcome,
                reply = &mut call => return match reply {
                    Ok(Reply::ClaimantId(claimant_id)) => Ok(claimant_id),
                    _ => read.await,
                },
            },
        };
        if outcome.is_err()
            && let Ok(Reply::ClaimantId(claimant_id)) = call.await
        {
            return Ok(claimant_id);
        }
        outcome
    }

    /// Fails if the sequencer of `origin` has claimed its epoch in a copy of this node's bucket. One that has met
    /// this node's previous sequencer needs no request.
    pub(super) async fn require_own_claim(
        &self,
        known_log: Option<KnownLog>,
        origin: EpochOrigin,
    ) -> io::Result<()> {
        let met_id = origin.predecessor.filter(|each| each.was_met).map(|each| each.claimant_id);
        let is_known = known_log
            .map(|log| log.origin.claimant_id)
            .is_some_and(|known_id| origin.claimant_id == known_id || met_id == Some(known_id));
        let read_claim = self.claimants.read().by_epoch.get(&origin.epoch).copied();
        if is_known || read_claim == Some(ClaimReference::new(origin.epoch, origin.claimant_id)) {
            return Ok(());
        }
        let stored_id = EpochClaim::read_claimant_id(&self.bucket, origin.epoch).await;
        if stored_id.map_err(io::Error::other)? != Some(origin.claimant_id) {
            return Err(io::Error::other("this node's bucket lacks the sequencer's claim"));
        }
        Ok(())
    }

    /// Returns what the log of the epoch of `origin` lacks. A handoff to the next epoch needs no request.
    pub(super) async fn find_loss_in_epoch(
        &self,
        known_log: Option<KnownLog>,
        origin: EpochOrigin,
    ) -> Result<Option<LostLog>, BucketError> {
        if let Some(log) = known_log {
            let known_id = log.origin.claimant_id;
            if origin.claimant_id == known_id {
                return Ok(None);
            }
            let is_successor = origin.predecessor.is_some_and(|each| each.claimant_id == known_id);
            if (!is_successor && self.is_claim_lost(log).await?)
                || (origin.epoch > log.origin.epoch && self.is_end_lost(log, origin.start).await?)
            {
                return Ok(Some(LostLog::new(log.committed_txid, log.origin.epoch)));
            }
        }
        self.find_durable_loss(origin.start).await
    }

    /// Returns what the log in the bucket, which ends at `head`, lacks.
    pub(super) async fn find_loss_in_bucket(
        &self,
        known_log: Option<KnownLog>,
        head: SegmentLink,
    ) -> Result<Option<LostLog>, BucketError> {
        if let Some(log) = known_log
            && (self.is_claim_lost(log).await? || self.is_end_lost(log, head).await?)
        {
            return Ok(Some(LostLog::new(log.committed_txid, log.origin.epoch)));
        }
        self.find_durable_loss(head).await
    }

    /// Checks the end of the log that this node has read without a sequencer, unless that is `head`.
    async fn find_durable_loss(&self, head: SegmentLink) -> Result<Option<LostLog>, BucketError> {
        let durable_head = *self.fallback.head.lock();
        let Some(known) = durable_head.filter(|known| *known != head) else { return Ok(None) };
        // `logkv promote --through` leaves the segments that it discards in the bucket.
        if head.end.epoch > known.end.epoch && self.claimants.read().last_connected.is_none() {
            let record = CopyRecord::read_newest(&self.bucket).await?.unwrap_or_default();
            if record.promoted_log.is_some_and(|log| {
                log.copied_end < known.end && known.end.epoch < record.head.end.epoch
            }) {
                return Ok(Some(LostLog::new(known.last_txid, known.end.epoch)));
            }
        }
        match self.create_reader().verify_head(known).await {
            Err(BucketError::Corrupt { .. }) => {
                Ok(Some(LostLog::new(known.last_txid, known.end.epoch)))
            }
            outcome => outcome.map(|()| None),
        }
    }

    /// Returns whether the bucket has no claim for the last epoch of `log`, or another process's.
    async fn is_claim_lost(&self, log: KnownLog) -> Result<bool, BucketError> {
        let claimant_id = EpochClaim::read_claimant_id(&self.bucket, log.origin.epoch).await?;
        Ok(claimant_id != Some(log.origin.claimant_id))
    }

    /// Follows the checksum chain from `link` back to the last epoch of `log`, and compares their ends. The
    /// txids of later epochs prove nothing, and a segment with only control records has no txid.
    async fn is_end_lost(&self, log: KnownLog, mut link: SegmentLink) -> Result<bool, BucketError> {
        let known_end = log.origin.start.end.max(*self.committed_end.lock());
        while link.end.epoch > log.origin.epoch {
            link = match self.create_reader().read_header(link.end.epoch.get_position(0)).await {
                Err(BucketError::NotFound(_)) => return self.has_ended_below(known_end).await,
                outcome => outcome?.previous,
            };
        }
        Ok(link.end < known_end || link.last_txid < log.committed_txid)
    }

    /// Returns whether the epoch of `end` has ended before it, from the objects that do not expire. Without
    /// an [`EpochEnd`], a late seal in an expired slot passes for such an end.
    async fn has_ended_below(&self, end: Position) -> Result<bool, BucketError> {
        if let Some(EpochEnd(stored_end)) = EpochEnd::read(&self.bucket, end.epoch).await? {
            return Ok(stored_end < end);
        }
        if let Some(record) = EndRecord::read(&self.bucket, end.epoch).await? {
            return Ok(record.end < end);
        }
        let (prefix, end_name) = (end.epoch.get_log_prefix(), end.get_object_name());
        let objects = self.bucket.list_while(&prefix, "", |object| object.name < end_name).await?;
        Ok(objects.iter().any(|object| {
            object.size_bytes == SEAL.len() as u64
                && Position::parse_object_name(&object.name).is_some()
        }))
    }

    fn create_reader(&self) -> LogReader {
        LogReader::new(self.bucket.clone(), self.store_id)
    }
}
