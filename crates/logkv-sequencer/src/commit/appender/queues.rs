//! The writes that wait without a txid: for a time, for their shard's rate, or for the upload window.

use logkv_log::state::TailSize;
use logkv_log::wire::WriteOutcome;
use logkv_protocol::Error;
use logkv_runtime::Instant;

use super::{Appender, MAX_DELAYED_BYTES, Now, QueueExit, RETRY_DELAY, Stage, Write};
use crate::commit::admission::{AdmissionDecision, ReplicaRates};

/// The open batch grows past the segment size only while the upload window is full.
const MAX_BATCH_BYTES: u64 = 16 << 20;
/// The bytes that are in flight or wait for the upload window, at which the heaviest tenants are refused.
const MAX_UPLOAD_BYTES: usize = 512 << 20;
const SLOW_UPLOADS: &str = "the uploads of the log lag behind the writes";

impl<R> Appender<R> {
    pub(super) fn has_delay_capacity(&self) -> bool {
        self.delayed_size_bytes < MAX_DELAYED_BYTES
    }

    /// Returns `write` and its new stage if it has passed its shard's rate and the upload window. Otherwise queues
    /// or throttles it.
    #[inline]
    pub(super) fn apply_backpressure(
        &mut self,
        mut write: Write<R>,
        shard_index: usize,
        Now { instant: now, .. }: Now,
        mut stage: Stage,
        wait: QueueExit,
    ) -> Option<(Write<R>, Stage)> {
        if self.admission.is_update_due() {
            self.update_rates();
        }
        let (key, sizes) = (
            (shard_index, write.transaction.tenant_hash),
            (write.get_size(), write.get_memory_size()),
        );
        let decision = match wait {
            QueueExit::RateExpired => AdmissionDecision::Refuse,
            _ => self.admission.evaluate_write(key, sizes, stage >= Stage::AfterBackpressure, now),
        };
        match decision {
            AdmissionDecision::Admit => {}
            AdmissionDecision::Charged => stage = Stage::AfterBackpressure,
            AdmissionDecision::Wait => {
                write.detach_record();
                self.admission.queue_write(key, sizes, (write, stage), now);
                return None;
            }
            AdmissionDecision::Refuse => {
                self.throttle_write(write, self.admission.describe_refusal(shard_index, sizes.0));
                return None;
            }
        }
        if wait == QueueExit::Expired
            || self.batch_size.size_bytes > MAX_BATCH_BYTES
            || self.upload_size_bytes > MAX_UPLOAD_BYTES
        {
            self.throttle_write(write, SLOW_UPLOADS);
        } else if wait == QueueExit::None
            && (self.is_window_full || !self.waiting_writes.is_empty())
        {
            self.queue_write(write, now, stage);
        } else {
            return Some((write, stage));
        }
        None
    }

    /// Returns the bound on the sum of the tails.
    pub fn get_max_tail_size(&self) -> TailSize {
        self.admission.max_tail_size
    }

    pub fn set_replica_rates(&mut self, rates: ReplicaRates) {
        self.admission.replica_rates = rates;
        self.update_rates();
    }

    /// Lowers the configured bound on the tails to `capacity_bytes`, or restores it.
    pub fn set_tail_capacity(&mut self, capacity_bytes: Option<u64>) {
        let mut max_size = self.config.max_tail_size;
        max_size.size_bytes = max_size.size_bytes.min(capacity_bytes.unwrap_or(u64::MAX));
        if max_size != self.get_max_tail_size() {
            self.admission.max_tail_size = max_size;
            self.update_rates();
        }
    }

    pub(super) fn update_rates(&mut self) {
        self.admission.update_rates(&self.state, self.batch_size, self.min_commit_time);
    }

    pub(super) fn delay_write(
        &mut self,
        mut write: Write<R>,
        release_instant: Instant,
        stage: Stage,
    ) {
        write.detach_record();
        self.delayed_write_count += 1;
        self.delayed_size_bytes += write.transaction.record.len();
        self.delayed_writes.insert((release_instant, self.delayed_write_count), (write, stage));
    }

    /// Resubmits one delayed write whose time has come. Returns whether there was one.
    pub fn release_delayed_write(&mut self, now: Now) -> bool {
        if let Some(((write, stage), is_expired)) = self.admission.take_due_write(now.instant) {
            match is_expired {
                true => self.admit_write(write, now, stage, QueueExit::RateExpired),
                false => self.admit_write(write, now, Stage::AfterBackpressure, QueueExit::None),
            }
            return true;
        }
        let entry = self.delayed_writes.first_entry().filter(|entry| entry.key().0 <= now.instant);
        let Some((write, stage)) = entry.map(|entry| entry.remove()) else { return false };
        self.delayed_size_bytes -= write.transaction.record.len();
        self.admit_write(write, now, stage, QueueExit::None);
        true
    }

    fn throttle_write(&mut self, write: Write<R>, cause: impl Into<String>) {
        let error = Error::throttled(cause, RETRY_DELAY);
        self.replies.push((write.waiter, WriteOutcome::Failed(error)));
    }

    /// Lets `write` wait for the upload window, unless its tenant's writes fill their share of the memory.
    fn queue_write(&mut self, mut write: Write<R>, now: Instant, stage: Stage) {
        let (tenant_hash, size_bytes) = (write.transaction.tenant_hash, write.get_memory_size());
        let capacity_bytes = MAX_UPLOAD_BYTES.saturating_sub(self.upload_size_bytes);
        if !self.waiting_writes.has_capacity(tenant_hash, size_bytes, capacity_bytes) {
            return self.throttle_write(write, SLOW_UPLOADS);
        }
        write.detach_record();
        // The other half is left for the upload. A slow link would otherwise carry only writes whose callers have given up.
        let deadline = now + (write.deadline - now) / 2;
        self.waiting_writes.push_write(
            tenant_hash,
            (write, stage),
            (size_bytes, size_bytes),
            now,
            deadline,
        );
    }

    /// Returns whether a write waits that the upload window takes, or that a full bucket refuses.
    pub fn can_release_waiting_write(&self) -> bool {
        !self.waiting_writes.is_empty() && (!self.is_window_full || self.is_bucket_full)
    }

    /// Resubmits the next write that waits for the upload window.
    pub fn release_waiting_write(&mut self, now: Now) {
        if let Some(((write, stage), is_expired)) = self.waiting_writes.pop_write(now.instant) {
            let wait = if is_expired { QueueExit::Expired } else { QueueExit::Completed };
            self.admit_write(write, now, stage, wait);
        }
    }
}
