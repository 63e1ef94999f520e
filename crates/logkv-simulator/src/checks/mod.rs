//! The checks of a run.

mod liveness;
mod log;
mod safety;

pub(crate) use liveness::check_liveness;
pub(crate) use log::CommittedLog;
pub(crate) use safety::check_safety;
