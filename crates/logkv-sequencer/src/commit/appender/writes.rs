//! The checks that a write passes before it gets a txid.

use std::time::Duration;

use logkv_log::format::SummarizedTransaction;
use logkv_log::wire::WriteOutcome;
use logkv_protocol::{Error, ErrorCode};
use logkv_runtime::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::requests::RequestLookup;
use super::{
    Appender, MAX_DELAYED_BYTES, Now, QueueExit, REQUEST_LOOKUP_INTERVAL, RETRY_DELAY, Stage, Write,
};
use crate::calls::is_final_refusal;
use crate::commit::evaluation::evaluate_reads;
use crate::commit::storage_quotas::QuotaRefusal;

/// The bound on the random wait that selects among contending writes. It must exceed the differences between
/// clients' round trips, which do not depend on the bucket's speed.
const MAX_CONTENTION_DELAY: Duration = Duration::from_millis(100);
/// The shortest of the waits adds to each update of a key, so the fast log has a bound of about three commits.
const MAX_FAST_CONTENTION_DELAY: Duration = Duration::from_millis(30);
/// A node's reading of the timer clock leads by less than this, unless the clock has stepped.
const MAX_EXPIRY_LEAD: Duration = Duration::from_secs(2);

impl<R> Appender<R> {
    /// Gives `write` a txid, delays it, or replies to it.
    pub fn submit_write(&mut self, write: Write<R>, now: Now) {
        self.admit_write(write, now, Stage::New, QueueExit::None);
    }

    /// Replies with the error of `refusal`, unless `write` may still wait for a measurement.
    fn refuse_excess_write(&mut self, write: Write<R>, refusal: QuotaRefusal, now: Instant) {
        // The tenants over their quotas must leave memory for the delays of the others.
        let has_capacity = self.delayed_size_bytes < MAX_DELAYED_BYTES / 4;
        match refusal.wait.filter(|wait| now < wait.deadline && has_capacity) {
            Some(wait) if self.refusal_budgets.charge_attempt(&write.transaction, 0, now) => {
                self.delay_write(write, now + REQUEST_LOOKUP_INTERVAL, Stage::SizeCheck(wait))
            }
            _ => self.refuse_write(write.waiter, refusal.error),
        }
    }

    /// Replies with `error`, which a successor's state may not support. Unless the caller retries it, the reply
    /// waits for a segment that is cut after now, whose commit shows that there is no successor.
    pub(super) fn refuse_write(&mut self, waiter: R, error: Error) {
        if !is_final_refusal(&error) {
            return self.replies.push((waiter, WriteOutcome::Failed(error)));
        }
        self.is_segment_required = true;
        self.reply_after_commit(waiter, WriteOutcome::Failed(error));
    }

    pub(super) fn admit_write(&mut self, write: Write<R>, now: Now, stage: Stage, wait: QueueExit) {
        if self.end_position.is_some() {
            // Its node sends it again to the successor.
            return;
        }
        let SummarizedTransaction { tenant_hash, request, .. } = write.transaction;
        match self.find_request(&write, now) {
            Ok(RequestLookup::Absent) => {}
            Ok(RequestLookup::Found(txid)) => return self.wait_for_commit(txid, write.waiter),
            Ok(RequestLookup::Refused(error))
                if self.refusal_budgets.charge_attempt(&write.transaction, 0, now.instant) =>
            {
                return self.reply_after_commit(write.waiter, WriteOutcome::Failed(error));
            }
            Ok(RequestLookup::Unknown) if self.has_delay_capacity() => {
                return self.delay_write(write, now.instant + REQUEST_LOOKUP_INTERVAL, stage);
            }
            Ok(RequestLookup::Unknown | RequestLookup::Refused(_)) => {
                let request_id = write.transaction.get_view().get_request_id();
                let error =
                    Error::outcome_unknown("the request ID cannot be looked up yet", request_id);
                return self.replies.push((write.waiter, WriteOutcome::Failed(error)));
            }
            // The ID was admitted during a clock step, and its recorded refusal is still the answer.
            Err(_) if self.find_refusal(&write).is_some() => {}
            Err(error) => return self.refuse_future_write(write, error, now.instant, stage),
        }
        if let Some(outcome) = self.find_refusal(&write) {
            return self.reply_after_commit(write.waiter, outcome);
        }
        if self.is_bucket_full {
            let error = Error::throttled("the bucket is full", RETRY_DELAY);
            return self.replies.push((write.waiter, WriteOutcome::Failed(error)));
        }
        match self.check_tenant(&write) {
            Ok(()) => {}
            // The deletion that causes this refusal may be uncommitted.
            Err(error) if error.get_code() == ErrorCode::ConditionFailed => {
                return self.reply_after_commit(write.waiter, WriteOutcome::Failed(error));
            }
            Err(error) => return self.refuse_write(write.waiter, error),
        }
        let due_time = write.read_set.as_ref().and_then(|read_set| read_set.due_time);
        if let Some(due_time) = due_time
            && let lead =
                due_time + self.proposed_control.settings.clock_offset - self.min_commit_time
            && !lead.is_zero()
        {
            if lead <= MAX_EXPIRY_LEAD && self.has_delay_capacity() {
                return self.delay_write(write, now.instant + lead, stage);
            }
            let error = Error::unavailable(format!("the expiry is {lead:?} early"));
            return self.replies.push((write.waiter, WriteOutcome::Failed(error)));
        }
        // It precedes all work that grows with the write. An expiry does not count toward its tenant's quota.
        if due_time.is_none()
            && let Err(error) = self.quotas.check_write(&write.transaction, now.instant)
        {
            return self.replies.push((write.waiter, WriteOutcome::Failed(error)));
        }
        let size_wait = if let Stage::SizeCheck(wait) = stage { Some(wait) } else { None };
        if let Some(refusal) = self.check_storage_quota(&write, size_wait, now.instant) {
            return self.refuse_excess_write(write, refusal, now.instant);
        }
        let shard_index = self.state.committed.control.find_shard_index(tenant_hash);
        let Some((write, stage)) = self.apply_backpressure(write, shard_index, now, stage, wait)
        else {
            return;
        };
        let has_event = write.read_set.as_ref().is_some_and(|reads| reads.admin_write.is_some());
        let txid_count = 1 + u64::from(has_event);
        let txid_instant = self.get_txid_instant(txid_count, now.instant);
        if now.instant < txid_instant {
            return self.wait_for_txid(write, txid_instant, stage);
        }
        let Some((write, sums)) = self.apply_read_set(write, now, stage) else { return };
        let (txid, size) = (self.prepare_next_txid(txid_count, now.instant), write.get_size());
        let deletion = match write.transaction.is_tenant_deletion {
            true => self.propose_deletion(&write.transaction, txid),
            false => None,
        };
        if due_time.is_none() {
            self.quotas.charge_write(&write.transaction, now.instant);
        }
        self.outdate_excess_size(&write.transaction, txid);
        self.recent_keys.record_write(&write.transaction, txid);
        self.admission.record_write(shard_index, size);
        self.state.requests.insert_request(&request, txid);
        self.waiters.push_back((txid, write.waiter, sums));
        self.push_transaction(write.transaction);
        if let Some(admin_write) = write.read_set.and_then(|reads| reads.admin_write)
            && let Some(change) = deletion.or(admin_write.change)
        {
            self.append_event(admin_write.operator, change, now);
        }
    }

    /// Returns `write` as it is logged at the next txid, with the sums of its adds. Otherwise rejects or
    /// delays it.
    #[inline]
    fn apply_read_set(
        &mut self,
        mut write: Write<R>,
        now: Now,
        stage: Stage,
    ) -> Option<(Write<R>, Vec<i64>)> {
        let Some(read_set) = &write.read_set else { return Some((write, Vec::new())) };
        if let Some(rejection) = self.reject_reads_before_deletion(&write.transaction, read_set) {
            self.reject_write(write, rejection);
            return None;
        }
        let (tenant, last_txid) =
            (write.transaction.get_view().get_tenant_name(), self.get_last_txid());
        let acceptance = match evaluate_reads(&mut self.recent_keys, tenant, read_set, last_txid) {
            Ok(acceptance) => acceptance,
            Err(rejection) => {
                self.reject_write(write, rejection);
                return None;
            }
        };
        if acceptance.is_contended && stage < Stage::AfterContention && self.has_delay_capacity() {
            let random = xxh3_64_with_seed(&self.secret.to_le_bytes(), self.delayed_write_count);
            let is_fast =
                self.state.committed.control.fast_epochs.contains_key(&self.next_position.epoch);
            let max_delay = if is_fast { MAX_FAST_CONTENTION_DELAY } else { MAX_CONTENTION_DELAY };
            let delay = max_delay.mul_f64(random as f64 / u64::MAX as f64);
            self.delay_write(write, now.instant + delay, Stage::AfterContention);
            return None;
        }
        if let Err(error) = self.check_bulk_fences(&write, now.instant) {
            // The fence that causes this refusal may be uncommitted.
            self.reply_after_commit(write.waiter, WriteOutcome::Failed(error));
            return None;
        }
        if acceptance.has_edits() {
            let clock_offset = self.proposed_control.settings.clock_offset;
            write.transaction.rewrite_record(clock_offset, |all| acceptance.edit_changes(all));
        }
        let sums = acceptance.list_sums();
        Some((write, sums))
    }
}
