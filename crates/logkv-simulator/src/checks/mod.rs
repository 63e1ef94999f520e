//! The checks of a run.

mod expiry;
mod liveness;
mod log;
mod references;
mod safety;
mod truncation;
mod usage;

pub(crate) use liveness::check_liveness;
pub(crate) use log::CommittedLog;
pub(crate) use safety::{check_safety, create_expected_response};
pub(crate) use truncation::check_truncation;
