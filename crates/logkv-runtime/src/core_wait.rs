//! The time for which a thread is runnable but has no core, which only Linux reports.

use std::time::Duration;

/// Returns the calling thread's total wait for a core.
pub fn read_core_wait() -> Option<Duration> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    statistics.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}
