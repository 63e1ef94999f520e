//! The time for which a thread is runnable but has no core, which only Linux reports.

use std::cell::Cell;
use std::time::Duration;

use crate::Instant;

thread_local! {
    /// The instant of the thread's last sample, and its total wait then.
    static LAST_SAMPLE: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// Returns the calling thread's total wait for a core.
pub fn read_core_wait() -> Option<Duration> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    statistics.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

/// See [`crate::Platform::sample_core_wait`].
pub(crate) fn sample_core_wait(now: Instant) -> Option<f64> {
    let wait = read_core_wait()?;
    let (last_instant, last_wait) = LAST_SAMPLE.replace(Some((now, wait)))?;
    (now > last_instant)
        .then(|| wait.saturating_sub(last_wait).div_duration_f64(now - last_instant))
}
