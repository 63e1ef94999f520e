//! Backups, continuous copies and their promotion. All work while the cluster is running.
//!
//! [`logkv_log::copy`] defines what a copy stores. `docs/backups.md` and `docs/promotion.md` have the procedures.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod copy;
mod promotion;

pub use copy::{
    BackupReport, CopyError, CopyGauges, CopyMode, CopyOptions, back_up_store, copy_log, copy_store,
};
pub use promotion::{PromotionOptions, PromotionReport, promote_copy};
