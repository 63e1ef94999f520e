//! Assigns txids, and records the gaps between them.

use std::time::Duration;

use logkv_log::format::SummarizedTransaction;
use logkv_log::state::{ControlRecord, SettingsChange, TxidGap};
use logkv_log::wire::WriteOutcome;
use logkv_protocol::{Error, Txid};
use logkv_runtime::Instant;

use super::{Appender, RETRY_DELAY, Stage, Write, get_tail_size};
use crate::commit::txid_range::TxidRequest;

/// How often a write that must start a segment checks for the cut of the open batch.
const CUT_POLL_INTERVAL: Duration = Duration::from_millis(1);

impl<R> Appender<R> {
    /// Returns the instant from which the next `txid_count` txids may be assigned.
    pub(in crate::commit) fn get_txid_instant(&self, txid_count: u64, now: Instant) -> Instant {
        let request = self.create_txid_request(txid_count, now);
        let instant = self.txid_range.get_instant(request);
        // A gap must precede the transactions of its segment, so it waits for the next cut.
        if !self.batch.is_empty() && self.txid_range.find_gap(request).is_some() {
            return instant.max(now + CUT_POLL_INTERVAL);
        }
        instant
    }

    /// Returns the txid of the next [`Self::push_transaction`], which must follow. The `txid_count` txids from it on
    /// are consecutive.
    pub(in crate::commit) fn prepare_next_txid(&mut self, txid_count: u64, now: Instant) -> Txid {
        if let Some(gap) = self.txid_range.find_gap(self.create_txid_request(txid_count, now)) {
            self.skip_txids(gap);
            self.txid_range.record_gap(gap, now);
        }
        Txid(self.get_last_txid().0 + 1)
    }

    fn create_txid_request(&self, txid_count: u64, instant: Instant) -> TxidRequest {
        let (last_txid, is_first_in_segment) = (self.get_last_txid(), self.batch.is_empty());
        TxidRequest { last_txid, txid_count, instant, is_first_in_segment }
    }

    pub(in crate::commit) fn push_transaction(&mut self, transaction: SummarizedTransaction) {
        self.batch_size.add(get_tail_size(&transaction));
        self.batch.push(transaction);
    }

    /// Returns the highest txid that is assigned.
    pub(in crate::commit) fn get_last_txid(&self) -> Txid {
        let base_txid = ControlRecord::find_base_txid(&self.batch_records, self.cut_head.last_txid);
        Txid(base_txid.0 + self.batch.len() as u64)
    }

    /// Proposes the gap that precedes the next write, as the first record of the open batch.
    fn skip_txids(&mut self, gap: TxidGap) {
        assert_eq!(gap.start_txid, self.get_last_txid(), "a gap must start at the last txid");
        assert!(self.batch.is_empty(), "a gap must precede the transactions of its segment");
        self.propose_gap(gap);
        self.batch_records.rotate_right(1);
    }

    pub(super) fn propose_gap(&mut self, gap: TxidGap) {
        self.propose_record(ControlRecord::ChangeSettings(SettingsChange::SkipTxids(gap)))
            .expect("a gap is always valid");
    }

    /// Delays `write` until `txid_instant`, from which the next txid may be assigned.
    pub(super) fn wait_for_txid(&mut self, write: Write<R>, txid_instant: Instant, stage: Stage) {
        if self.has_delay_capacity() {
            return self.delay_write(write, txid_instant, stage);
        }
        let error = Error::throttled("the next txid is ahead of the bucket's clock", RETRY_DELAY);
        self.replies.push((write.waiter, WriteOutcome::Failed(error)));
    }
}
