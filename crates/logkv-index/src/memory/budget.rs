//! The division of a node's memory among parts, current rows and whole objects.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::IndexContext;

/// The shares of the index's memory, in tenths. The current rows get the rest.
pub(crate) const PAST_ROW_TENTHS: u64 = 1;
const MIN_PART_TENTHS: u64 = 3;
const MAX_PART_TENTHS: u64 = 7;

/// What the current state of one or more replicas needs.
#[derive(Clone, Copy, Default)]
pub(crate) struct MemoryDemand {
    /// The stored size of its filters and block indexes.
    pub footer_bytes: u64,
    /// The key files of its deltas and its image.
    pub key_file_bytes: u64,
    /// The files of its state runs.
    pub state_run_bytes: u64,
}

/// The demand of each [`DemandRegistration`], by its ID.
pub(crate) type MemoryDemands = BTreeMap<u64, MemoryDemand>;

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct MemoryShares {
    pub part_bytes: u64,
    pub row_bytes: u64,
    /// The part of `row_bytes` that is taken from the whole objects.
    pub borrowed_bytes: u64,
}

/// A get checks a footer of each run, and a missing one costs as much as a hundred missing rows, so the parts
/// grow to hold the footers. If the state runs exceed `object_bytes`, the rows get what the key files leave of
/// that: a file has cold rows beside its hot ones.
pub(crate) fn divide_memory(
    index_bytes: u64,
    object_bytes: u64,
    demands: &MemoryDemands,
) -> MemoryShares {
    let sum_demands =
        |get_size: fn(&MemoryDemand) -> u64| demands.values().map(get_size).sum::<u64>();
    // With a margin of a half, for decoding and for the outputs of merges.
    let count_tenths = |size_bytes: u64, total_bytes: u64| {
        (size_bytes / 2 * 3).div_ceil((total_bytes / 10).max(1))
    };
    let footer_tenths = count_tenths(sum_demands(|demand| demand.footer_bytes), index_bytes);
    let part_tenths = footer_tenths.clamp(MIN_PART_TENTHS, MAX_PART_TENTHS);
    let object_tenths = match sum_demands(|demand| demand.state_run_bytes) > object_bytes {
        true => {
            count_tenths(sum_demands(|demand| demand.key_file_bytes), object_bytes).clamp(1, 10)
        }
        false => 10,
    };
    let borrowed_bytes = object_bytes / 10 * (10 - object_tenths);
    MemoryShares {
        part_bytes: index_bytes / 10 * part_tenths,
        row_bytes: index_bytes / 10 * (10 - PAST_ROW_TENTHS - part_tenths) + borrowed_bytes,
        borrowed_bytes,
    }
}

/// One replica's demand, which counts until it is dropped.
pub(crate) struct DemandRegistration {
    context: Arc<IndexContext>,
    id: u64,
}

impl DemandRegistration {
    pub fn new(context: &Arc<IndexContext>) -> Self {
        let mut demands = context.memory_demands.lock();
        let id = demands.last_key_value().map_or(0, |(id, _)| id + 1);
        demands.insert(id, MemoryDemand::default());
        Self { context: context.clone(), id }
    }

    pub fn set_demand(&self, demand: MemoryDemand) {
        self.update_demands(|demands| _ = demands.insert(self.id, demand));
    }

    fn update_demands(&self, update: impl FnOnce(&mut MemoryDemands)) {
        let IndexContext { config, cache, parts, rows, memory_demands, .. } = &*self.context;
        let compute_shares = |demands: &MemoryDemands| {
            divide_memory(config.memory_size_bytes, cache.get_memory_capacity(), demands)
        };
        let mut demands = memory_demands.lock();
        let previous_shares = compute_shares(&demands);
        update(&mut demands);
        let shares = compute_shares(&demands);
        if shares != previous_shares {
            cache.set_lent_memory(shares.borrowed_bytes);
            rows.set_capacity(shares.row_bytes);
            parts.set_capacity(shares.part_bytes);
        }
    }
}

impl Drop for DemandRegistration {
    fn drop(&mut self) {
        self.update_demands(|demands| _ = demands.remove(&self.id));
    }
}
