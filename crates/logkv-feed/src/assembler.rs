//! Turns the messages of a shard's subscription into the steps of its replica. It does no I/O.
//!
//! A slice arrives whole, as an order of shared writes, or as a reference. An order waits for its writes until its
//! commit. A slice that is committed and still incomplete is fetched, and later slices wait behind it. So a replica
//! that is behind follows the end of the log from the start, and its backlog only shrinks (journal/catch-up.md).
//!
//! Format 5 has no references. There the node restarts the subscription before the incomplete order, and the
//! sequencer sends whole slices.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use logkv_log::record::iterate_transactions;
use logkv_log::shard::ShardState;
use logkv_log::wire::{CommitMark, SliceOrder, SliceReference};
use logkv_protocol::Txid;
use logkv_runtime::Instant;
use parking_lot::RwLock;

use super::shared_writes::SharedWrites;

/// A replica that has not reached a manifest's watermark after this long skips to the newest manifest. That bounds
/// its queue, and a replaced manifest stays in the bucket for longer.
const WATERMARK_TIMEOUT: Duration = Duration::from_secs(4);

/// What the replica does next.
#[derive(Debug, PartialEq)]
pub(super) enum ReplicaStep {
    AppendSlice(Bytes),
    ApplyMark(CommitMark),
    UpdateState(ShardState),
    /// The manifest replaces the slices that the replica lacks below its watermark.
    Reset(ShardState),
    ReportDamage(String),
}

/// A committed slice that must be fetched.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct SliceFetch {
    pub reference: SliceReference,
    /// Whether it came as an order, so that the sequencer has its segment.
    pub is_recent: bool,
}

/// A segment that the bucket lacks or has corrupted.
#[derive(Clone, Debug)]
pub(super) struct SegmentDamage {
    pub cause: String,
    /// A txid that was the latest after the failed read. A manifest that has replaced the segment precedes its mark.
    pub committed_txid: Txid,
}

enum SliceContent {
    Whole(Bytes),
    /// With the verified payload.
    Order(SliceOrder, Bytes),
    Omitted,
}

struct QueuedSlice {
    /// The end of a segment. The earlier slices have all of the shard's transactions up to it.
    previous_txid: Txid,
    /// A txid of the slice's segment.
    txid: Txid,
    reference: Option<SliceReference>,
    content: SliceContent,
    damage: Option<SegmentDamage>,
}

impl QueuedSlice {
    /// Returns whether the slice is whole, after building it from `writes` if it is an order.
    fn try_assemble(&mut self, writes: &RwLock<SharedWrites>) -> bool {
        if let SliceContent::Order(order, payload) = &self.content
            && let Some(bytes) = writes.read().assemble_slice(order, payload)
        {
            self.content = SliceContent::Whole(bytes);
        }
        matches!(self.content, SliceContent::Whole(_))
    }
}

#[derive(Default)]
pub(super) struct SliceAssembler {
    /// In log order.
    slices: VecDeque<QueuedSlice>,
    /// The states whose watermarks the replica has not reached, each with its arrival.
    states: VecDeque<(Instant, ShardState)>,
    /// The slices above the applied commit mark that were whole when they left `slices`. A later connection, of any
    /// epoch, needs to send only their references.
    known_slices: BTreeMap<SliceReference, Bytes>,
    received_mark: CommitMark,
    /// Invariant: at most `received_mark`, and no slice in `slices` is below either of its txids.
    applied_mark: CommitMark,
    /// The orders up to this txid have been tried since their commit.
    assembled_txid: Txid,
    /// The slices up to this txid are whole, or their fetch has started.
    fetched_txid: Txid,
}

impl SliceAssembler {
    /// Continues a shard that has applied `mark`, and no slice above it.
    pub fn restart_after(&mut self, mark: CommitMark) {
        let mut known_slices = std::mem::take(&mut self.known_slices);
        for slice in self.slices.drain(..) {
            if let (Some(reference), SliceContent::Whole(bytes)) = (slice.reference, slice.content)
            {
                known_slices.insert(reference, bytes);
            }
        }
        *self = Self { known_slices, received_mark: mark, applied_mark: mark, ..Self::default() };
    }

    pub fn get_received_mark(&self) -> CommitMark {
        self.received_mark
    }

    /// Returns whether the next slice is an order that waits for writes.
    pub fn is_waiting_for_writes(&self) -> bool {
        self.slices.front().is_some_and(|slice| matches!(slice.content, SliceContent::Order(..)))
    }

    /// Queues a whole and verified slice of format 5.
    pub fn push_slice(&mut self, bytes: Bytes) {
        let Some(transaction) = iterate_transactions(&bytes).flatten().next() else { return };
        let (previous_txid, txid) = (self.received_mark.sent_txid, transaction.get_txid());
        let (reference, content, damage) = (None, SliceContent::Whole(bytes), None);
        self.slices.push_back(QueuedSlice { previous_txid, txid, reference, content, damage });
    }

    /// Queues an order with its verified `payload`.
    pub fn push_order(
        &mut self,
        reference: Option<SliceReference>,
        order: SliceOrder,
        payload: Bytes,
    ) {
        self.push_content(order.previous_txid, reference, SliceContent::Order(order, payload));
    }

    /// Queues a reference. `payload` is its verified slice, or else empty.
    pub fn push_reference(&mut self, reference: SliceReference, payload: Bytes) {
        let bytes = Some(payload).filter(|payload| !payload.is_empty());
        let bytes = bytes.or_else(|| self.known_slices.get(&reference).cloned());
        let content = bytes.map_or(SliceContent::Omitted, SliceContent::Whole);
        self.push_content(reference.previous_txid, Some(reference), content);
    }

    fn push_content(
        &mut self,
        previous_txid: Txid,
        reference: Option<SliceReference>,
        content: SliceContent,
    ) {
        let txid = Txid(previous_txid.0 + 1);
        let last_txid = self.slices.back().map(|slice| slice.txid);
        assert!(
            last_txid < Some(txid),
            "a slice has txid {txid}; expected one above {last_txid:?}"
        );
        self.slices.push_back(QueuedSlice {
            previous_txid,
            txid,
            reference,
            content,
            damage: None,
        });
    }

    /// Records a mark. The node's first ones may be below the subscription's own.
    pub fn record_mark(&mut self, mark: CommitMark) {
        self.received_mark.advance_to(mark.sent_txid, mark.txid);
    }

    /// Records a state, which must follow the mark that covers its watermark.
    pub fn record_state(&mut self, state: ShardState, now: Instant) {
        let (watermark, txid) = (state.watermark, self.received_mark.txid);
        assert!(watermark <= txid, "the watermark is {watermark}; expected at most {txid}");
        self.states.push_back((now, state));
    }

    /// Returns the replica's next step, unless it must wait for a message, a write, a fetch or
    /// [`Self::get_reset_deadline`].
    pub fn take_step(
        &mut self,
        writes: &RwLock<SharedWrites>,
        now: Instant,
    ) -> Option<ReplicaStep> {
        let is_whole = self.slices.front_mut().is_some_and(|slice| slice.try_assemble(writes));
        let sent_txid =
            self.slices.front().map_or(self.received_mark.sent_txid, |slice| slice.previous_txid);
        // Reads and watches wait for a commit, and a flush can end only at one. Other marks wait for the last slice.
        if (!is_whole || self.applied_mark.txid < sent_txid.min(self.received_mark.txid))
            && let Some(mark) = self.applied_mark.advance_to(sent_txid, self.received_mark.txid)
        {
            while let Some(entry) = self.known_slices.first_entry()
                && entry.key().previous_txid < mark.txid
            {
                entry.remove();
            }
            return Some(ReplicaStep::ApplyMark(mark));
        }
        let is_reached = |(_, state): &(_, ShardState)| state.watermark <= self.applied_mark.txid;
        if let Some(index) = self.states.iter().rposition(is_reached) {
            let (_, state) = self.states.drain(..=index).next_back()?;
            return Some(ReplicaStep::UpdateState(state));
        }
        if self.get_reset_deadline().is_some_and(|deadline| deadline <= now) {
            return self.skip_to_newest_state().map(ReplicaStep::Reset);
        }
        if !is_whole {
            let is_confirmed =
                |damage: &mut SegmentDamage| damage.committed_txid <= self.received_mark.txid;
            let damage = self.slices.front_mut()?.damage.take_if(is_confirmed)?;
            return Some(ReplicaStep::ReportDamage(damage.cause));
        }
        let QueuedSlice { reference, content: SliceContent::Whole(bytes), .. } =
            self.slices.pop_front()?
        else {
            unreachable!("the first slice is whole")
        };
        self.known_slices.extend(reference.map(|reference| (reference, bytes.clone())));
        Some(ReplicaStep::AppendSlice(bytes))
    }

    /// Returns when the replica skips to a manifest that is ahead of it, if there is one.
    pub fn get_reset_deadline(&self) -> Option<Instant> {
        let (arrival, _) = self.states.front()?;
        let is_damaged = self.slices.front().is_some_and(|slice| slice.damage.is_some());
        Some(*arrival + if is_damaged { Duration::ZERO } else { WATERMARK_TIMEOUT })
    }

    fn skip_to_newest_state(&mut self) -> Option<ShardState> {
        let (_, state) = self.states.drain(..).next_back()?;
        let (watermark, txid) = (state.watermark, self.applied_mark.txid);
        assert!(txid < watermark, "a reset to {watermark} would discard the txids up to {txid}");
        self.slices.drain(..self.count_slices(watermark));
        self.applied_mark = CommitMark::new(watermark);
        Some(state)
    }

    /// Returns the next slice to fetch. It also builds the committed orders behind that, before their writes expire.
    pub fn take_fetch(
        &mut self,
        writes: &RwLock<SharedWrites>,
        has_capacity: bool,
    ) -> Option<SliceFetch> {
        let end = self.count_slices(self.received_mark.txid);
        for slice in self.slices.range_mut(self.count_slices(self.assembled_txid)..end) {
            slice.try_assemble(writes);
        }
        self.assembled_txid = self.received_mark.txid;
        let start = self.count_slices(self.fetched_txid);
        self.slices.range_mut(start..end).take_while(|_| has_capacity).find_map(|slice| {
            self.fetched_txid = slice.txid;
            let reference = slice.reference.filter(|_| !slice.try_assemble(writes))?;
            let is_recent = matches!(slice.content, SliceContent::Order(..));
            Some(SliceFetch { reference, is_recent })
        })
    }

    /// Records the result of a fetch, whose bytes match `reference`. Returns whether it must be repeated.
    pub fn complete_fetch(
        &mut self,
        reference: SliceReference,
        outcome: Result<Bytes, Option<SegmentDamage>>,
    ) -> bool {
        let index = self.count_slices(reference.previous_txid);
        let is_needed = |slice: &&mut QueuedSlice| {
            slice.reference == Some(reference) && !matches!(slice.content, SliceContent::Whole(_))
        };
        let Some(slice) = self.slices.get_mut(index).filter(is_needed) else { return false };
        let has_failed = outcome.is_err();
        match outcome {
            Ok(bytes) => (slice.content, slice.damage) = (SliceContent::Whole(bytes), None),
            Err(damage) => slice.damage = damage,
        }
        has_failed
    }

    /// Returns the mark to restart after, if an order of format 5 waits and is committed. [`Self::take_step`] must
    /// have returned `None`.
    pub fn find_restart_mark(&self) -> Option<CommitMark> {
        self.slices.front().filter(|slice| slice.reference.is_none())?;
        (self.applied_mark.txid < self.received_mark.txid).then_some(self.applied_mark)
    }

    /// Returns the number of queued slices up to `txid`.
    fn count_slices(&self, txid: Txid) -> usize {
        self.slices.partition_point(|slice| slice.txid <= txid)
    }
}
