//! Copying and verifying a store, and rebuilding its index. All work while the cluster is running.

mod backup;
mod backup_runs;
mod digests;
mod lost_segments;
mod rebuild;
mod verify;

pub use backup::{BackupReport, back_up_store};
pub use lost_segments::{find_lost_segment, find_lost_segment_if_listable};
pub use rebuild::{RebuildReport, rebuild_index};
pub use verify::{VerifyReport, verify_store};

/// Receives a phase's name, the work that is done, and the phase's total.
pub type Progress<'a> = &'a (dyn Fn(&'static str, u64, u64) + Sync);
