//! Backpressure, which bounds the tail. It does no I/O.
//!
//! Each shard has a *pressure*. Its writes are delayed in proportion from [`SOFT_PRESSURE`], and refused
//! from 1. The pressure is the highest of these shares:
//!
//! - Its tail, of [`FREE_CAPACITY_MULTIPLE`] times the capacity that is still free in the store-wide bound. One
//!   shard can use most of the bound, the largest tails are refused first, and the sum stays below it.
//!   A stalled shard also leaves the capacity that the others recently needed before their flushes.
//! - If its indexer lags: the bound that would be used if no other tail were larger than its own. This
//!   rises gradually both when one shard stalls and when all do, and hardly counts a stalled neighbor.
//! - Its segments and unmerged deltas, of their limits.
//! - The deltas that wait for a state run, of the limit that its indexer sets.
//! - The bytes being uploaded, of their limit.
//!
//! A write feels the pressure times its tenant's weight, so the heaviest tenants are slowed first.

use std::time::Duration;

use logkv_log::state::{LogState, TailSize};
use logkv_protocol::limits::MAX_BACKPRESSURE_DELAY;
use logkv_protocol::{TenantHash, Timestamp};
use logkv_runtime::Instant;

use super::weights::TenantWeights;

const SOFT_PRESSURE: f64 = 0.6;
const FREE_CAPACITY_MULTIPLE: f64 = 4.0;
/// A tail whose oldest slice is older would have been flushed by now if it were large.
const LAGGING_AGE: Duration = Duration::from_secs(2);
/// A tail this old has no working indexer, so refusing only heavy tenants cannot bound it.
const STALLED_AGE: Duration = Duration::from_secs(10);
/// Longer than the time between two flushes of a healthy shard.
const PEAK_PERIOD: Duration = Duration::from_secs(10);
const STALLED_MIN_WEIGHT: f64 = 0.85;
/// Bounds the headers that a stalled shard keeps in memory, and the GETs to load its tail.
const MAX_SEGMENTS_PER_TAIL: usize = 16_384;
const MAX_UNMERGED_DELTAS: u64 = 96;

#[derive(Debug, PartialEq)]
pub enum AdmissionDecision {
    Admit,
    Delay(Duration),
    Refuse,
}

/// What the pressure on one shard is computed from.
#[derive(Clone, Copy, Default)]
struct ShardLoad {
    tail: TailSize,
    age: Duration,
    /// The higher share of the limits on segments and on unmerged deltas.
    count_share: f64,
    state_lag_share: f64,
}

impl ShardLoad {
    fn is_stalled(&self) -> bool {
        self.age > STALLED_AGE || self.count_share > SOFT_PRESSURE
    }
}

#[derive(Clone, Copy)]
struct ShardPressure {
    pressure: f64,
    /// The tail's share of the store-wide bound.
    share: f64,
    min_weight: f64,
}

pub struct Admission {
    max_tail_size: TailSize,
    /// Every tail and the open batch.
    total_size: TailSize,
    /// Parallel to the committed shards.
    shards: Vec<ShardPressure>,
    weights: TenantWeights,
    /// The highest share of the tails that are not stalled, in this [`PEAK_PERIOD`] and in the last.
    healthy_peak_shares: [f64; 2],
    peak_period_end: Timestamp,
}

impl Admission {
    pub fn new(max_tail_size: TailSize) -> Self {
        let (total_size, shards, weights, healthy_peak_shares, peak_period_end) =
            Default::default();
        Self { max_tail_size, total_size, shards, weights, healthy_peak_shares, peak_period_end }
    }

    pub fn get_max_tail_size(&self) -> TailSize {
        self.max_tail_size
    }

    /// The pressures follow at their next update.
    pub fn set_max_tail_size(&mut self, max_tail_size: TailSize) {
        self.max_tail_size = max_tail_size;
    }

    /// Recomputes the pressures. `upload_share` is the used share of the upload window.
    pub fn update_pressures(
        &mut self,
        state: &LogState,
        batch_size: TailSize,
        upload_share: f64,
        now: Timestamp,
    ) {
        if now >= self.peak_period_end {
            self.healthy_peak_shares = [0.0, self.healthy_peak_shares[0]];
            self.peak_period_end = now + PEAK_PERIOD;
        }
        let loads = state.iterate_shards().map(|(shard, tail)| ShardLoad {
            tail: tail.get_size(),
            age: now - tail.get_oldest_time().unwrap_or(now),
            state_lag_share: f64::from(shard.summary.state_lag_percent) / 100.0,
            count_share: f64::max(
                tail.get_segment_count() as f64 / MAX_SEGMENTS_PER_TAIL as f64,
                shard.summary.unmerged_delta_count as f64 / MAX_UNMERGED_DELTAS as f64,
            ),
        });
        self.compute_pressures(&loads.collect::<Vec<_>>(), batch_size, upload_share);
    }

    fn compute_pressures(&mut self, loads: &[ShardLoad], batch_size: TailSize, upload_share: f64) {
        self.total_size = batch_size;
        loads.iter().for_each(|load| self.total_size.add(load.tail));
        let total_share = self.total_size.get_share(self.max_tail_size);
        let shares = || loads.iter().map(|load| load.tail.get_share(self.max_tail_size));
        let healthy = loads.iter().zip(shares()).filter(|(load, _)| !load.is_stalled());
        let healthy_share: f64 = healthy.map(|(_, share)| share).sum();
        let [peak_share, last_peak_share] = &mut self.healthy_peak_shares;
        *peak_share = peak_share.max(healthy_share);
        let reserved_share = peak_share.max(*last_peak_share) - healthy_share;
        let compute_pressure = |(load, share): (&ShardLoad, f64)| {
            let used_share = total_share + if load.is_stalled() { reserved_share } else { 0.0 };
            let capacity_pressure = compute_capacity_pressure(share, used_share);
            let mut pressure =
                capacity_pressure.max(load.count_share).max(load.state_lag_share).max(upload_share);
            // The sum is quadratic in the shards, so it is skipped where it cannot matter.
            if load.age > LAGGING_AGE && total_share + share / 2.0 > SOFT_PRESSURE {
                let level_share: f64 = shares().map(|other| other.min(share)).sum();
                pressure = pressure.max(level_share + share / 2.0);
            }
            ShardPressure {
                pressure,
                share,
                min_weight: if load.is_stalled() { STALLED_MIN_WEIGHT } else { 0.0 },
            }
        };
        self.shards = loads.iter().zip(shares()).map(compute_pressure).collect();
    }

    /// Evaluates a write of `size` to the shard at `shard_index`.
    pub fn evaluate_write(
        &self,
        tenant: TenantHash,
        size: TailSize,
        shard_index: usize,
    ) -> AdmissionDecision {
        let (total, limit) = (self.total_size, self.max_tail_size);
        if total.record_count + size.record_count > limit.record_count
            || total.size_bytes + size.size_bytes > limit.size_bytes
        {
            return AdmissionDecision::Refuse;
        }
        let ShardPressure { pressure, share, min_weight } = self.shards[shard_index];
        if pressure <= SOFT_PRESSURE {
            return AdmissionDecision::Admit;
        }
        // A burst of delayed writes must not take the other shards' capacity before the next update.
        let pressure = pressure.max(compute_capacity_pressure(share, total.get_share(limit)));
        match pressure * self.weights.get_weight(tenant).max(min_weight) {
            ..=SOFT_PRESSURE => AdmissionDecision::Admit,
            1.0.. => AdmissionDecision::Refuse,
            pressure => {
                let share = (pressure - SOFT_PRESSURE) / (1.0 - SOFT_PRESSURE);
                AdmissionDecision::Delay(MAX_BACKPRESSURE_DELAY.mul_f64(0.9 * share))
            }
        }
    }

    /// Counts a write that got a txid.
    pub fn record_write(&mut self, tenant: TenantHash, size: TailSize, now: Instant) {
        self.total_size.add(size);
        self.weights.record_write(tenant, size, now);
    }
}

fn compute_capacity_pressure(share: f64, total_share: f64) -> f64 {
    share / (FREE_CAPACITY_MULTIPLE * (1.0 - total_share).max(1e-9))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Evaluates a write to the first of 16 shards, whose tails are in thousandths of the bound.
    fn evaluate_tail(
        first_records: u64,
        second_records: u64,
        other_records: u64,
        age_s: u64,
    ) -> AdmissionDecision {
        let create_size = |record_count| TailSize { record_count, size_bytes: record_count };
        let age = Duration::from_secs(age_s);
        let records = [first_records, second_records].into_iter().chain([other_records; 14]);
        let loads = records.map(|count| ShardLoad {
            tail: create_size(count),
            age,
            ..ShardLoad::default()
        });
        let mut admission = Admission::new(TailSize { record_count: 1000, size_bytes: 1 << 30 });
        admission.record_write(TenantHash(1), create_size(1), Instant::from_origin(age));
        admission.compute_pressures(&loads.collect::<Vec<_>>(), create_size(0), 0.0);
        admission.evaluate_write(TenantHash(1), create_size(1), 0)
    }

    #[test]
    fn stalled_shard_is_delayed_then_refused_while_others_are_admitted() {
        assert_eq!(evaluate_tail(250, 10, 10, 5), AdmissionDecision::Admit);
        assert!(matches!(evaluate_tail(450, 10, 10, 5), AdmissionDecision::Delay(_)));
        assert_eq!(evaluate_tail(570, 10, 10, 5), AdmissionDecision::Refuse);
        assert_eq!(evaluate_tail(20, 570, 20, 5), AdmissionDecision::Admit);
    }

    #[test]
    fn delay_grows_gradually_when_every_shard_lags() {
        let get_delay = |count| match evaluate_tail(count, count, count, 5) {
            AdmissionDecision::Delay(delay) => delay,
            verdict => panic!("{count} records give {verdict:?}"),
        };
        assert!([40, 50, 60].map(get_delay).is_sorted());
        assert!(get_delay(60) < MAX_BACKPRESSURE_DELAY);
        assert_eq!(evaluate_tail(50, 50, 50, 1), AdmissionDecision::Admit);
    }

    #[test]
    fn stalled_shard_leaves_the_capacity_that_the_others_need_before_a_flush() {
        let create_size = |record_count| TailSize { record_count, size_bytes: 0 };
        let create_load = |record_count, age_s| ShardLoad {
            tail: create_size(record_count),
            age: Duration::from_secs(age_s),
            ..ShardLoad::default()
        };
        let mut admission = Admission::new(TailSize { record_count: 1000, size_bytes: 1 << 30 });
        let mut evaluate_stalled_shard = |healthy_records| {
            admission.compute_pressures(
                &[create_load(450, 60), create_load(healthy_records, 1)],
                create_size(0),
                0.0,
            );
            admission.evaluate_write(TenantHash(1), create_size(1), 0)
        };
        assert_ne!(evaluate_stalled_shard(0), AdmissionDecision::Refuse);
        assert_eq!(
            [500, 0].map(evaluate_stalled_shard),
            [AdmissionDecision::Refuse, AdmissionDecision::Refuse]
        );
    }

    #[test]
    fn shard_whose_state_runs_lag_is_delayed_then_refused() {
        let size = TailSize { record_count: 1, size_bytes: 1 };
        let mut admission = Admission::new(TailSize { record_count: 1000, size_bytes: 1 << 30 });
        let loads = [0.5, 0.8, 1.0]
            .map(|state_lag_share| ShardLoad { state_lag_share, ..ShardLoad::default() });
        admission.compute_pressures(&loads, TailSize::default(), 0.0);
        assert!(matches!(
            [0, 1, 2].map(|index| admission.evaluate_write(TenantHash(1), size, index)),
            [AdmissionDecision::Admit, AdmissionDecision::Delay(_), AdmissionDecision::Refuse]
        ));
    }

    #[test]
    fn empty_shard_cannot_exceed_the_total() {
        assert_eq!(evaluate_tail(0, 1000, 0, 0), AdmissionDecision::Refuse);
    }
}
