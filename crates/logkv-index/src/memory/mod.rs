//! A node's memory caches, which together stay within `IndexConfig::memory_size_bytes`.

mod parts;
mod rows;

use std::hash::Hash;

use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

pub(crate) use self::parts::{FileId, Part, PartCache};
pub(crate) use self::rows::{RowCache, RowKey};

/// A cache shard holds at least this much, so that the largest item fits in one.
const MIN_SHARD_BYTES: u64 = 16 << 20;
const MAX_SHARD_COUNT: u64 = 256;

/// Creates a cache whose evictions are a function of its operations, as the simulator requires.
fn create_cache<K: Eq + Hash, V: Clone, W: Weighter<K, V> + Clone>(
    capacity_bytes: u64,
    item_size_bytes: u64,
    weighter: W,
) -> Cache<K, V, W, FixedState> {
    let options = OptionsBuilder::new()
        .shards(1 << (capacity_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARD_COUNT).ilog2())
        .estimated_items_capacity((capacity_bytes / item_size_bytes).max(1) as usize)
        .weight_capacity(capacity_bytes)
        .build()
        .expect("both capacities are set");
    Cache::with_options(options, weighter, FixedState::default(), DefaultLifecycle::default())
}
