//! Other systems have no core placement.

use std::collections::BTreeSet;
use std::io;

use super::lender::CoreTimes;

/// Fails, so that placement never starts.
pub(super) fn list_allowed_cores() -> io::Result<Vec<usize>> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "only Linux pins threads to cores"))
}

pub(super) fn get_thread_id() -> i32 {
    0
}

pub(super) fn set_affinity(_: i32, _: &BTreeSet<usize>) {}

pub(super) fn list_threads() -> io::Result<Vec<i32>> {
    Err(io::ErrorKind::Unsupported.into())
}

pub(super) fn read_core_times(_: &[BTreeSet<usize>; 2]) -> io::Result<[CoreTimes; 2]> {
    Err(io::ErrorKind::Unsupported.into())
}
