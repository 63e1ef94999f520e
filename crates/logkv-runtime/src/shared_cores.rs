//! A process that shares each core with many others, as the nodes of a large `logkv up` do.
//!
//! Such a process finds the processor's caches cold whenever it wakes, which costs several times as
//! much as a message. So it handles the events of an interval together, on one thread. It also yields to
//! the sequencer and the bucket, which all nodes wait for (journal/cold-restart.md).
#![allow(clippy::disallowed_methods, reason = "it blocks a real thread")]

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

use crate::OptionalSyscall;

const NICE_INCREMENT: i32 = 10;

static WAKE_INTERVAL: OnceLock<Duration> = OnceLock::new();
static IMMEDIATE_WAKES_COUNT: AtomicUsize = AtomicUsize::new(0);

/// While one exists, the process handles each event at once. A relay has one, since dozens of nodes wait for it.
pub struct ImmediateWakes(());

impl Default for ImmediateWakes {
    fn default() -> Self {
        IMMEDIATE_WAKES_COUNT.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for ImmediateWakes {
    fn drop(&mut self) {
        IMMEDIATE_WAKES_COUNT.fetch_sub(1, Relaxed);
    }
}

/// Makes the request threads that start later wake at most about once in `wake_interval`, run the
/// stream pool on them, and lowers the priority of the process.
pub fn share_cores(wake_interval: Duration) {
    WAKE_INTERVAL.get_or_init(|| wake_interval);
    if OptionalSyscall::SetPriority.is_safe()
        && let Err(error) = rustix::process::nice(NICE_INCREMENT)
    {
        tracing::warn!(%error, "cannot lower the priority of the process");
    }
}

/// Returns how late [`share_cores`] makes a timer on an idle machine.
pub fn get_wake_interval() -> Duration {
    WAKE_INTERVAL.get().copied().unwrap_or_default()
}

pub(crate) fn are_cores_shared() -> bool {
    WAKE_INTERVAL.get().is_some()
}

/// Makes the threads of `builder` sleep for the rest of the interval before they wait for events.
/// That replaces an earlier callback for parking.
pub(crate) fn coalesce_wakes(builder: &mut Builder) {
    thread_local! {
        static WAKE_INSTANT: Cell<Instant> = Cell::new(Instant::now());
    }
    if let Some(&interval) = WAKE_INTERVAL.get() {
        builder.on_thread_unpark(|| WAKE_INSTANT.set(Instant::now()));
        builder.on_thread_park(move || {
            if IMMEDIATE_WAKES_COUNT.load(Relaxed) == 0 {
                std::thread::sleep(interval.saturating_sub(WAKE_INSTANT.get().elapsed()));
            }
        });
    }
}
