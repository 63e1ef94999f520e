//! A timer for waits of a few milliseconds. Tokio rounds up both a deadline and the time that it parks for, each to a
//! millisecond.
#![allow(clippy::disallowed_methods, reason = "this module is their replacement")]

use std::time::Duration;

/// Returns a future that completes `duration` after this call. It takes a file descriptor and five system calls, and
/// uses Tokio's timer if those fail.
pub fn sleep_precisely(duration: Duration) -> impl Future<Output = ()> + Send {
    let deadline = tokio::time::Instant::now() + duration;
    async move {
        let duration = deadline - tokio::time::Instant::now();
        if !duration.is_zero() && wait_for_kernel_timer(duration).await.is_err() {
            tokio::time::sleep_until(deadline).await;
        }
    }
}

/// `duration` is not 0, which would disarm the timer.
#[cfg(target_os = "linux")]
async fn wait_for_kernel_timer(duration: Duration) -> std::io::Result<()> {
    use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};
    use tokio::io::Interest;
    use tokio::io::unix::AsyncFd;

    let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
    let it_value = duration.try_into().map_err(std::io::Error::other)?;
    let setting = Itimerspec { it_interval: <_>::default(), it_value };
    rustix::time::timerfd_settime(&timer, TimerfdTimerFlags::empty(), &setting)?;
    #[allow(deprecated, reason = "its replacement is unsafe, and an OwnedFd cannot change")]
    let timer = AsyncFd::with_interest(timer, Interest::READABLE)?;
    timer.readable().await.map(drop)
}

#[cfg(not(target_os = "linux"))]
async fn wait_for_kernel_timer(_: Duration) -> std::io::Result<()> {
    Err(std::io::ErrorKind::Unsupported.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn timer_never_completes_early() {
        for duration in [0, 1, 300, 2500].map(Duration::from_micros) {
            let start = std::time::Instant::now();
            sleep_precisely(duration).await;
            assert!(start.elapsed() >= duration);
        }
    }
}
