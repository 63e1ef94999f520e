//! Verifying a store, and rebuilding its index. Both work while the cluster is running.

mod digests;
mod lost_segments;
mod part;
mod rebuild;
mod verify;
mod verify_log;
mod verify_state;

pub use lost_segments::{check_hinted_manifest, find_lost_segment, find_lost_segment_if_listable};
pub use part::Part;
pub use rebuild::{RebuildReport, iterate_snapshots, rebuild_copied_shards, rebuild_index};
pub use verify::{
    CONCURRENT_SHARDS, VerifyReport, verify_part, verify_state, verify_state_run, verify_store,
};
pub use verify_state::{Verification, VerifyState};

/// Receives a phase's name, the work that is done, and the phase's total.
pub type Progress<'a> = &'a (dyn Fn(&'static str, u64, u64) + Sync);
