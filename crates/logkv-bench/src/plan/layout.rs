//! Divides the tenants among the generators and their threads.
//!
//! Each tenant has one owner, the thread that keeps its model, loads its keys and opens its streams. The
//! owner also sends all of its requests, unless the tenant is hot. Hot tenants have threads of their own,
//! each of which sends requests of every hot tenant. So one tenant can use many threads, and its flood
//! does not delay the other tenants in the generator.
//!
//! One machine cannot receive the responses of a large tenant, so several generators *divide* it. Each
//! takes the keys under a prefix of its own, and treats them as a tenant, so its checks stay exact.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;

use crate::LoadArguments;

/// The gets a second, or other work of that cost, for which one more thread is started.
pub const THREAD_RATE_PER_S: f64 = 130_000.0;

/// The hot tenants of this generator, or the others.
pub struct TenantSet {
    /// Increasing.
    pub ranks: Vec<usize>,
    /// The highest total, in the unit of [`THREAD_RATE_PER_S`].
    pub rate_per_s: f64,
}

pub struct Layout {
    /// By tenant index.
    pub ranks: Vec<usize>,
    /// By thread, the indexes of the tenants that it owns. Invariant: they are contiguous, and only a
    /// hot thread's may be empty.
    pub owned_tenants: Vec<Range<u32>>,
    /// The last threads.
    pub hot_threads: Range<usize>,
    /// The last tenants.
    pub hot_tenants: Range<u32>,
}

impl Layout {
    /// `weights` are by rank, and decrease.
    pub fn new(
        weights: &[f64],
        others: &TenantSet,
        hot: &TenantSet,
        arguments: &LoadArguments,
    ) -> Self {
        let (other_count, hot_count) = divide_threads(others, hot, arguments);
        let mut threads = balance_weights(weights, others.ranks.iter().copied(), other_count);
        threads.retain(|ranks| !ranks.is_empty());
        let hot_threads = threads.len()..threads.len() + hot_count;
        threads.extend(balance_weights(weights, hot.ranks.iter().copied(), hot_count));
        let (mut ranks, mut owned_tenants) = (Vec::new(), Vec::new());
        for thread_ranks in threads {
            owned_tenants.push(ranks.len() as u32..(ranks.len() + thread_ranks.len()) as u32);
            ranks.extend(thread_ranks);
        }
        let hot_tenants = others.ranks.len() as u32..ranks.len() as u32;
        Self { ranks, owned_tenants, hot_threads, hot_tenants }
    }

    pub fn get_ranks(&self, tenants: &Range<u32>) -> &[usize] {
        &self.ranks[tenants.start as usize..tenants.end as usize]
    }
}

/// Returns the thread that owns `tenant`, given [`Layout::owned_tenants`] or a part of it.
pub fn find_owner(owned_tenants: &[Range<u32>], tenant: u32) -> usize {
    owned_tenants.partition_point(|tenants| tenants.end <= tenant)
}

/// Returns the increasing ranks of this generator's tenants, which include `divided_ranks`. `weights` are
/// by rank, and decrease.
pub fn select_ranks(
    weights: &[f64],
    divided_ranks: &BTreeSet<usize>,
    arguments: &LoadArguments,
) -> Vec<usize> {
    let whole_ranks = (0..weights.len()).filter(|rank| !divided_ranks.contains(rank));
    let mut ranks = balance_weights(weights, whole_ranks, arguments.generator_count.into())
        .swap_remove(arguments.generator_index.into());
    ranks.extend(divided_ranks);
    ranks.sort_unstable();
    ranks
}

/// Returns `--threads`, or its default for `rate_per_s`.
pub fn count_threads(rate_per_s: f64, arguments: &LoadArguments) -> usize {
    let needed_count = (rate_per_s / THREAD_RATE_PER_S).ceil() as usize;
    // A thread can take twice its rate, which leaves a local cluster three quarters of the cores.
    let default_count = needed_count
        .min(count_cores() / 4)
        .max(needed_count.div_ceil(2))
        .clamp(1, count_cores().div_ceil(2));
    arguments.threads.map_or(default_count, usize::from)
}

/// Returns the cost of a scan in gets.
pub fn estimate_scan_cost(row_count: u32) -> f64 {
    1.0 + f64::from(row_count) / 8.0
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Returns the thread counts of `others` and of `hot`. A set with tenants gets at least one.
fn divide_threads(
    others: &TenantSet,
    hot: &TenantSet,
    arguments: &LoadArguments,
) -> (usize, usize) {
    let [other_count, hot_count] =
        [others, hot].map(|set| count_threads(set.rate_per_s, arguments));
    match arguments.threads.map(usize::from) {
        _ if hot.ranks.is_empty() => (other_count, 0),
        _ if others.ranks.is_empty() => (0, hot_count),
        None => (other_count, hot_count.min(count_cores().div_ceil(4))),
        Some(count) => {
            let share = hot.rate_per_s / (hot.rate_per_s + others.rate_per_s);
            let hot_count = ((count as f64 * share).round() as usize).min(count - 1).max(1);
            ((count - hot_count).max(1), hot_count)
        }
    }
}

/// Puts each rank into the part that has the least weight so far.
fn balance_weights(
    weights: &[f64],
    ranks: impl IntoIterator<Item = usize>,
    part_count: usize,
) -> Vec<Vec<usize>> {
    let mut parts = vec![Vec::new(); part_count];
    // The bits of non-negative floats have the order of their values.
    let mut loads: BinaryHeap<_> = (0..part_count).map(|index| Reverse((0, index))).collect();
    for rank in ranks {
        let Reverse((bits, index)) = &mut *loads.peek_mut().expect("part_count is positive");
        parts[*index].push(rank);
        *bits = (f64::from_bits(*bits) + weights[rank]).to_bits();
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skewed_weights_are_balanced() {
        let weights: Vec<f64> = (1..=40_000).map(|rank| f64::from(rank).powf(-0.9)).collect();
        let mean = weights.iter().sum::<f64>() / 16.0;
        for ranks in balance_weights(&weights, 0..weights.len(), 16) {
            let weight: f64 = ranks.iter().map(|&rank| weights[rank]).sum();
            assert!((weight / mean - 1.0).abs() < 0.001, "weight {weight}, mean {mean}");
        }
    }
}
