//! The index of one shard: a tail in memory, and immutable layers in the bucket.
//!
//! A *run* is a sorted set of (tenant, key, txid) entries that point into *source* files. A *delta*
//! run holds every change of a txid range, and its sources are the transactions in (tenant, txid)
//! order: its entries are the prefix index and its sources are the version index. An *image* run holds
//! the state at one txid, with its values in key order. A *window* is an image and the deltas up to the
//! next image. A read at T merges the tail with the one window that holds T.
//!
//! Where the state is on disk, *state runs* repeat the newest versions with their values in key order: a *base*
//! from txid 0, and later *overlays*. They replace the image and the older deltas in reads of the current state.
//!
//! Most merges of deltas rewrite their entries and not their values. `docs/index.md` has the design.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod context;
mod direction;
mod indexer;
mod layer;
mod maintenance;
mod manifest;
mod memory;
mod read;
mod shard;

pub use context::{IndexConfig, IndexContext};
pub use direction::{Direction, PREFIX_END};
pub use indexer::references::{hash_name, iterate_layer_prefixes, list_references};
pub use indexer::writer::parse_object_name;
pub use indexer::{
    IndexLog, PassSchedule, planner, run_garbage_collector, run_indexer, state_planner,
};
pub use maintenance::{
    CONCURRENT_SHARDS, Part, Progress, RebuildReport, Verification, VerifyReport, VerifyState,
    check_hinted_manifest, find_lost_segment, find_lost_segment_if_listable, iterate_snapshots,
    rebuild_copied_shards, rebuild_index, verify_part, verify_state, verify_state_run,
    verify_store,
};
pub use manifest::{ClosedWindow, Manifest, ObjectMeta, RunMeta, WindowMeta};
pub use read::{
    AggregatePage, DiffPage, GetOutcome, GetRequest, HistoryPage, HistoryQuery, HistoryRecords,
    NewTimers, RangeQuery, ReverseHistoryPage, ScanPage, StagedGets, Version,
};
pub use shard::{HotKey, HotKeyList, LoadProgress, ShardIndex};
