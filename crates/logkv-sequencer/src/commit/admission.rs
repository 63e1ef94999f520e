//! Backpressure: it holds each shard's writes to its [rate](super::write_rates), and the tails to their bound. It
//! does no I/O.
//!
//! A write above the rate waits without a txid in its shard's fair queue. So the tenants that write least do not
//! wait, and the others get equal shares of the rest. A write is refused if it has waited for
//! [`MAX_BACKPRESSURE_DELAY`], and then it has no effect.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use logkv_log::shard::{ShardId, ShardState};
use logkv_log::state::{LogState, ShardTail, TailSize};
use logkv_log::waiting_writes::WaitingWrites;
use logkv_protocol::limits::MAX_BACKPRESSURE_DELAY;
use logkv_protocol::{TenantHash, Timestamp};
use logkv_runtime::Instant;

use super::write_rates::{
    FlushClock, RateController, ShardLoad, TailPressures, WriteRate, get_min_rate,
};

/// A shard that has been below its rate may take the writes of this long at once.
const BURST_DURATION: Duration = Duration::from_millis(50);
/// A write that takes longer at the shard's rate is *oversized*. It is admitted after this time, or it would never
/// be, and the rest of its size becomes a debt.
const MAX_SAVING_TIME: Duration = MAX_BACKPRESSURE_DELAY.checked_div(2).unwrap();
const MIN_RELEASE_INTERVAL: Duration = Duration::from_millis(1);
const MAX_WAITING_BYTES: usize = 256 << 20;
/// The replicas keep a write until it gets its txid, and the sequencer must send those that they have dropped.
const MAX_SHARD_WAITING_BYTES: usize = 64 << 20;
/// The rates are computed again once this share of the bound has been admitted.
const MAX_UNCOUNTED_SHARE: f64 = 0.01;

/// What the replicas of some shards can apply, in bytes per second.
pub type ReplicaRates = BTreeMap<ShardId, f64>;

#[derive(Debug, PartialEq)]
pub enum AdmissionDecision {
    /// The shard has no limit.
    Admit,
    /// The write is admitted, and has been counted against the shard's rate.
    Charged,
    /// It must be passed to [`Admission::queue_write`].
    Wait,
    Refuse,
}

struct ShardAdmission<T> {
    id: ShardId,
    controller: RateController,
    flush_clock: FlushClock,
    rate: Option<WriteRate>,
    /// The shard's part of the open batch.
    batch_size: TailSize,
    /// The bytes that were admitted since the last update.
    uncounted_bytes: u64,
    /// The bytes that may be admitted as of `refill_instant`.
    balance_bytes: f64,
    /// It is repaid from the rate that no write uses, and only oversized writes depend on that.
    debt_bytes: f64,
    refill_instant: Instant,
    queue: WaitingWrites<T>,
}

impl<T> ShardAdmission<T> {
    fn new(id: ShardId) -> Self {
        let (controller, rate, batch_size, uncounted_bytes, balance_bytes, refill_instant) =
            Default::default();
        Self {
            id,
            controller,
            flush_clock: FlushClock::default(),
            rate,
            batch_size,
            uncounted_bytes,
            balance_bytes,
            debt_bytes: 0.0,
            refill_instant,
            queue: WaitingWrites::default(),
        }
    }

    /// Returns the balance from which a write of `size_bytes` is admitted.
    fn get_required_balance(size_bytes: usize, bytes_per_s: f64) -> f64 {
        (size_bytes as f64).min(bytes_per_s * MAX_SAVING_TIME.as_secs_f64()).max(1.0)
    }

    /// Returns `Charged`, `Wait` or `Refuse`.
    fn try_charge_write(&mut self, size_bytes: usize, now: Instant) -> AdmissionDecision {
        let Some(WriteRate { bytes_per_s, .. }) = self.rate else {
            return AdmissionDecision::Charged;
        };
        let elapsed = now - std::mem::replace(&mut self.refill_instant, now);
        // The balance that a large write has waited for remains when small ones pass it.
        let max_time = if self.queue.is_empty() { BURST_DURATION } else { MAX_SAVING_TIME };
        let available_bytes = self.balance_bytes + bytes_per_s * elapsed.as_secs_f64();
        self.balance_bytes = available_bytes.min((bytes_per_s * max_time.as_secs_f64()).max(1.0));
        self.debt_bytes = (self.debt_bytes - (available_bytes - self.balance_bytes)).max(0.0);
        let required_bytes = Self::get_required_balance(size_bytes, bytes_per_s);
        let excess_bytes = (size_bytes as f64 - required_bytes).max(0.0);
        if excess_bytes > 0.0 && self.debt_bytes > 0.0 {
            return AdmissionDecision::Refuse;
        }
        if self.balance_bytes < required_bytes {
            return AdmissionDecision::Wait;
        }
        self.balance_bytes -= required_bytes;
        self.debt_bytes += excess_bytes;
        AdmissionDecision::Charged
    }

    fn take_due_write(&mut self, now: Instant) -> Option<(T, bool)> {
        if self.queue.get_deadline()? <= now {
            return self.queue.pop_write(now);
        }
        match self.try_charge_write(self.queue.get_next_size()?, now) {
            AdmissionDecision::Wait => None,
            decision => self.queue.pop_next(decision == AdmissionDecision::Refuse),
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        let (expiry, size_bytes) = (self.queue.get_deadline()?, self.queue.get_next_size()?);
        let Some(WriteRate { bytes_per_s, .. }) = self.rate else {
            return Some(Instant::default());
        };
        let missing_bytes =
            Self::get_required_balance(size_bytes, bytes_per_s) - self.balance_bytes;
        let delay_s =
            (missing_bytes / bytes_per_s).max(0.0).min(MAX_BACKPRESSURE_DELAY.as_secs_f64());
        Some(
            expiry.min(
                self.refill_instant + MIN_RELEASE_INTERVAL.max(Duration::from_secs_f64(delay_s)),
            ),
        )
    }
}

/// `T` is a write. A shard is named by its index in the committed shards.
pub struct Admission<T> {
    /// The rates follow these two at their next update.
    pub max_tail_size: TailSize,
    pub replica_rates: ReplicaRates,
    /// Every tail and the open batch. Invariant: no admitted write raises it above `max_tail_size`.
    total_size: TailSize,
    /// The part of that which was admitted since the last update.
    uncounted_size: TailSize,
    pressures: TailPressures,
    shards: Vec<ShardAdmission<T>>,
    /// The shards that have waiting writes, each once.
    waiting_indexes: VecDeque<usize>,
    waiting_bytes: usize,
    /// The writes that waited for a shard that has been split.
    released_writes: VecDeque<(T, bool)>,
}

impl<T> Admission<T> {
    pub fn new(max_tail_size: TailSize) -> Self {
        let (replica_rates, total_size, uncounted_size, pressures) = Default::default();
        let (shards, waiting_indexes, waiting_bytes, released_writes) = Default::default();
        Self {
            max_tail_size,
            replica_rates,
            total_size,
            uncounted_size,
            pressures,
            shards,
            waiting_indexes,
            waiting_bytes,
            released_writes,
        }
    }

    /// Recomputes the rates. `batch_size` is that of the open batch.
    pub fn update_rates(&mut self, state: &LogState, batch_size: TailSize, now: Timestamp) {
        // Shards are never merged.
        if self.shards.len() != state.committed.control.shards.len() {
            self.replace_split_shards(state);
        }
        let measure_load =
            |(admission, (shard, tail)): (&mut ShardAdmission<T>, (&ShardState, &ShardTail))| {
                if batch_size == TailSize::default() {
                    admission.batch_size = batch_size;
                }
                let mut size = tail.get_size();
                size.add(admission.batch_size);
                let (age, flush_wait) =
                    admission.flush_clock.measure_times(tail.get_oldest_time(), now);
                ShardLoad {
                    tail: size,
                    age,
                    flush_wait,
                    segment_count: tail.get_segment_count(),
                    summary: shard.summary,
                    admitted_bytes: std::mem::take(&mut admission.uncounted_bytes),
                    replica_bytes_per_s: self.replica_rates.get(&shard.id).copied(),
                }
            };
        let loads =
            Vec::from_iter(self.shards.iter_mut().zip(state.iterate_shards()).map(measure_load));
        (self.total_size, self.uncounted_size) = (state.get_tail_size(), TailSize::default());
        self.total_size.add(batch_size);
        let pressures = self.pressures.compute_pressures(&loads, self.max_tail_size, now);
        for ((shard, load), pressure) in self.shards.iter_mut().zip(&loads).zip(pressures) {
            shard.rate =
                shard.controller.update_rate(load, pressure, get_min_rate(self.max_tail_size), now);
            if shard.rate.is_none() {
                (shard.balance_bytes, shard.debt_bytes) = (0.0, 0.0);
            }
        }
    }

    fn replace_split_shards(&mut self, state: &LogState) {
        let mut previous: BTreeMap<_, _> = self.shards.drain(..).map(|it| (it.id, it)).collect();
        let ids = state.committed.control.shards.iter().map(|shard| shard.id);
        self.shards.extend(ids.map(|id| previous.remove(&id).unwrap_or(ShardAdmission::new(id))));
        for mut shard in previous.into_values() {
            self.waiting_bytes -= shard.queue.get_size();
            let writes = std::iter::from_fn(|| shard.queue.pop_next(false));
            self.released_writes.extend(writes);
        }
        let indexes = 0..self.shards.len();
        self.waiting_indexes =
            indexes.filter(|index| !self.shards[*index].queue.is_empty()).collect();
    }

    /// Returns whether so much was admitted that [`Self::update_rates`] must precede the next write.
    pub fn is_update_due(&self) -> bool {
        self.uncounted_size.get_share(self.max_tail_size) >= MAX_UNCOUNTED_SHARE
    }

    /// Returns the rates of the shards that have one.
    pub fn list_rates(&self) -> BTreeMap<ShardId, WriteRate> {
        self.shards.iter().filter_map(|shard| Some((shard.id, shard.rate?))).collect()
    }

    fn has_tail_capacity(&self, size: TailSize) -> bool {
        let (total, limit) = (self.total_size, self.max_tail_size);
        total.record_count + size.record_count <= limit.record_count
            && total.size_bytes + size.size_bytes <= limit.size_bytes
    }

    /// Evaluates a write that adds `size` to the tail, and takes `memory_bytes` while it waits. With `is_charged`,
    /// it has passed the shard's rate already.
    pub fn evaluate_write(
        &mut self,
        (shard_index, tenant): (usize, TenantHash),
        (size, memory_bytes): (TailSize, usize),
        is_charged: bool,
        now: Instant,
    ) -> AdmissionDecision {
        let has_tail_capacity = self.has_tail_capacity(size);
        let shard = &mut self.shards[shard_index];
        let free_bytes = MAX_WAITING_BYTES.saturating_sub(self.waiting_bytes);
        let capacity_bytes = MAX_SHARD_WAITING_BYTES.min(shard.queue.get_size() + free_bytes);
        if !has_tail_capacity || shard.rate.is_some_and(|rate| rate.bytes_per_s == 0.0) {
            AdmissionDecision::Refuse
        } else if is_charged || shard.rate.is_none() && shard.queue.is_empty() {
            AdmissionDecision::Admit
        } else if shard.queue.is_empty()
            && let decision = shard.try_charge_write(size.size_bytes as usize, now)
            && decision != AdmissionDecision::Wait
        {
            decision
        } else if shard.queue.has_capacity(tenant, memory_bytes, capacity_bytes) {
            AdmissionDecision::Wait
        } else {
            AdmissionDecision::Refuse
        }
    }

    /// Lets `write` wait. The arguments are those of its [`Self::evaluate_write`].
    pub fn queue_write(
        &mut self,
        (shard_index, tenant): (usize, TenantHash),
        (size, memory_bytes): (TailSize, usize),
        write: T,
        now: Instant,
    ) {
        let queue = &mut self.shards[shard_index].queue;
        if queue.is_empty() {
            self.waiting_indexes.push_back(shard_index);
        }
        let sizes = (size.size_bytes as usize, memory_bytes);
        queue.push_write(tenant, write, sizes, now, now + MAX_BACKPRESSURE_DELAY);
        self.waiting_bytes += memory_bytes;
        assert!(self.waiting_bytes <= MAX_WAITING_BYTES, "{} bytes wait", self.waiting_bytes);
    }

    /// Returns a write whose wait has ended, and whether it must be refused. Otherwise it has been charged.
    pub fn take_due_write(&mut self, now: Instant) -> Option<(T, bool)> {
        if let Some(write) = self.released_writes.pop_front() {
            return Some(write);
        }
        for _ in 0..self.waiting_indexes.len() {
            let shard = &mut self.shards[self.waiting_indexes[0]];
            let previous_bytes = shard.queue.get_size();
            let Some(write) = shard.take_due_write(now) else {
                self.waiting_indexes.rotate_left(1);
                continue;
            };
            self.waiting_bytes -= previous_bytes - shard.queue.get_size();
            self.waiting_indexes.pop_front_if(|_| shard.queue.is_empty());
            return Some(write);
        }
        None
    }

    /// Returns when [`Self::take_due_write`] must be called.
    pub fn get_deadline(&self) -> Option<Instant> {
        let deadlines =
            self.waiting_indexes.iter().filter_map(|it| self.shards[*it].get_deadline());
        deadlines.chain(self.released_writes.front().map(|_| Instant::default())).min()
    }

    /// Counts a write that got a txid.
    pub fn record_write(&mut self, shard_index: usize, size: TailSize) {
        let shard = &mut self.shards[shard_index];
        shard.batch_size.add(size);
        shard.uncounted_bytes += size.size_bytes;
        self.total_size.add(size);
        self.uncounted_size.add(size);
    }

    /// Returns why a write of `size` to the shard was refused.
    pub fn describe_refusal(&self, shard_index: usize, size: TailSize) -> String {
        let ShardAdmission { id, rate, .. } = &self.shards[shard_index];
        match rate {
            _ if !self.has_tail_capacity(size) => {
                "the unindexed writes have reached their bound".into()
            }
            Some(WriteRate { bytes_per_s, backlog }) => {
                format!(
                    "shard {id} admits {bytes_per_s:.0} bytes/s, since {}",
                    backlog.describe_cause()
                )
            }
            None => format!("too many writes wait for shard {id}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commit::Backlog;

    /// Returns one shard that admits 1,000 bytes a second, and whose tail may have 1,000 records.
    fn create_admission() -> Admission<u64> {
        let mut admission = Admission::new(TailSize { record_count: 1000, size_bytes: 1 << 30 });
        let rate = Some(WriteRate { bytes_per_s: 1000.0, backlog: Backlog::Tail });
        admission.shards.push(ShardAdmission { rate, ..ShardAdmission::new(ShardId(0)) });
        admission
    }

    #[test]
    fn empty_shard_cannot_exceed_the_total() {
        let mut admission = create_admission();
        (admission.shards[0].rate, admission.total_size.record_count) = (None, 1000);
        let sizes = (TailSize { record_count: 1, size_bytes: 1 }, 1);
        let decision =
            admission.evaluate_write((0, TenantHash(1)), sizes, true, Instant::default());
        assert_eq!(decision, AdmissionDecision::Refuse);
    }

    #[test]
    fn oversized_write_delays_no_small_one_and_the_next_waits_for_its_repayment() {
        let mut admission = create_admission();
        // Returns the centiseconds until each write's release, its size, and whether it is refused.
        let mut send_writes = |time_s, writes: &[(u64, u64)]| {
            let (start, mut releases) =
                (Instant::from_origin(Duration::from_secs(time_s)), Vec::new());
            admission.shards[0].try_charge_write(0, start);
            for &(tenant, size_bytes) in writes {
                let sizes = (TailSize { record_count: 1, size_bytes }, 1);
                admission.queue_write((0, TenantHash(tenant)), sizes, size_bytes, start);
            }
            let mut now = start;
            while let Some(deadline) = admission.get_deadline() {
                while let Some((write, is_refused)) = admission.take_due_write(now) {
                    releases.push((
                        ((now - start).as_secs_f64() * 100.0).round() as u64,
                        write,
                        is_refused,
                    ));
                }
                now = deadline;
            }
            assert_eq!(admission.waiting_bytes, 0);
            releases
        };
        let writes = [(1, 5000), (1, 20), (2, 10)];
        assert_eq!(send_writes(0, &writes), [(1, 10, false), (51, 5000, false), (53, 20, false)]);
        assert_eq!(send_writes(2, &writes), [(0, 10, false), (0, 5000, true), (0, 20, false)]);
        assert!(!send_writes(6, &writes[..1])[0].2);
    }
}
