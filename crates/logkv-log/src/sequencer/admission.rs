//! Backpressure, which bounds the tail.
//!
//! A shard may hold a multiple of the room that is still free in the store-wide bound. One shard can
//! therefore use most of the bound, a stalled shard stops while the others still have room, and the sum
//! never reaches the bound. A shard's *pressure* is its share of that allowance. Writes are delayed
//! in proportion from [`SOFT_PRESSURE`], and refused from 1. A tenant with a small share of recent
//! writes has a larger multiple, so the heaviest tenants are slowed first.

use std::time::Duration;

use logkv_protocol::TenantHash;
use logkv_protocol::limits::MAX_BACKPRESSURE_DELAY;

use crate::state::TailSize;

const SOFT_PRESSURE: f64 = 0.6;
const HEAVY_TENANT_MULTIPLE: f64 = 4.0;
const LIGHT_TENANT_MULTIPLE: f64 = 8.0;
/// A tenant with more than this share of the recent records is heavy.
const HEAVY_SHARE: f64 = 0.002;
/// Bounds the headers that a stalled shard keeps in memory, and the GETs to load its tail.
const MAX_SEGMENTS_PER_TAIL: usize = 8192;
const MAX_UNMERGED_DELTAS: u64 = 96;
const COUNTER_COUNT: usize = 1 << 16;

/// What the pressure on one shard is computed from.
pub(super) struct ShardLoad {
    pub tail: TailSize,
    pub segment_count: usize,
    pub unmerged_delta_count: u64,
}

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Admit,
    Delay(Duration),
    Refuse,
}

pub(super) struct Admission {
    max_tail_size: TailSize,
    /// Recent records by tenant hash, halved by [`Self::decay_counters`].
    tenant_counters: Box<[u32]>,
    total_counter: u64,
}

impl Admission {
    pub fn new(max_tail_size: TailSize) -> Self {
        Self { max_tail_size, tenant_counters: vec![0; COUNTER_COUNT].into(), total_counter: 0 }
    }

    /// Judges a write of `size` to `shard`, when all tails together hold `total`.
    pub fn judge_write(
        &mut self,
        tenant: TenantHash,
        size: TailSize,
        shard: &ShardLoad,
        mut total: TailSize,
    ) -> Verdict {
        let counter = &mut self.tenant_counters[tenant.0 as usize % COUNTER_COUNT];
        *counter = counter.saturating_add(size.record_count as u32);
        self.total_counter += size.record_count;
        let is_heavy = f64::from(*counter) > HEAVY_SHARE * self.total_counter as f64;
        let multiple = if is_heavy { HEAVY_TENANT_MULTIPLE } else { LIGHT_TENANT_MULTIPLE };
        total.add(size);
        let get_pressure = |used: u64, total: u64, limit: u64| match limit.checked_sub(total) {
            Some(free) => used as f64 / (multiple * (free + 1) as f64),
            None => f64::INFINITY,
        };
        let limit = self.max_tail_size;
        let pressure =
            get_pressure(shard.tail.record_count, total.record_count, limit.record_count)
                .max(get_pressure(shard.tail.size_bytes, total.size_bytes, limit.size_bytes))
                .max(shard.segment_count as f64 / MAX_SEGMENTS_PER_TAIL as f64)
                .max(shard.unmerged_delta_count as f64 / MAX_UNMERGED_DELTAS as f64);
        match pressure {
            ..=SOFT_PRESSURE => Verdict::Admit,
            1.0.. => Verdict::Refuse,
            _ => {
                let share = (pressure - SOFT_PRESSURE) / (1.0 - SOFT_PRESSURE);
                Verdict::Delay(MAX_BACKPRESSURE_DELAY.mul_f64(0.9 * share))
            }
        }
    }

    pub fn decay_counters(&mut self) {
        self.tenant_counters.iter_mut().for_each(|counter| *counter /= 2);
        self.total_counter /= 2;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: TailSize = TailSize { record_count: 1000, size_bytes: 1 << 30 };

    fn judge(admission: &mut Admission, shard_records: u64, total_records: u64) -> Verdict {
        let create_size = |record_count| TailSize { record_count, size_bytes: record_count };
        let shard = ShardLoad {
            tail: create_size(shard_records),
            segment_count: 0,
            unmerged_delta_count: 0,
        };
        admission.judge_write(TenantHash(1), create_size(1), &shard, create_size(total_records))
    }

    #[test]
    fn stalled_shard_is_delayed_then_refused_while_others_are_admitted() {
        let admission = &mut Admission::new(LIMIT);
        assert_eq!(judge(admission, 600, 600), Verdict::Admit);
        assert!(
            matches!(judge(admission, 760, 760), Verdict::Delay(delay) if delay < MAX_BACKPRESSURE_DELAY)
        );
        assert_eq!(judge(admission, 801, 801), Verdict::Refuse);
        assert_eq!(judge(admission, 50, 851), Verdict::Admit);
    }

    #[test]
    fn empty_shard_cannot_exceed_the_total() {
        assert_eq!(judge(&mut Admission::new(LIMIT), 0, 1000), Verdict::Refuse);
    }
}
