//! Copying and verifying a store, and rebuilding its index. All work while the cluster is running.

mod copy;
mod digests;
mod lost_segments;
mod part;
mod promotion;
mod rebuild;
mod verify;
mod verify_log;
mod verify_state;

pub use copy::{
    BackupReport, CopyError, CopyGauges, CopyMode, CopyOptions, back_up_store, copy_log, copy_store,
};
pub use lost_segments::{find_lost_segment, find_lost_segment_if_listable};
pub use part::Part;
pub use promotion::{PromotionOptions, PromotionReport, promote_copy};
pub use rebuild::{RebuildReport, rebuild_index};
pub use verify::{VerifyReport, verify_part, verify_store};
pub use verify_state::{Verification, VerifyState};

/// Receives a phase's name, the work that is done, and the phase's total.
pub type Progress<'a> = &'a (dyn Fn(&'static str, u64, u64) + Sync);
