//! A periodic timer that is finer than Tokio's, which rounds up to milliseconds.

use std::io;
use std::time::Duration;

#[cfg(target_os = "linux")]
pub struct Ticker(tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>);

#[cfg(target_os = "linux")]
impl Ticker {
    pub fn start(period: Duration) -> io::Result<Self> {
        use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};

        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        let period = period.try_into().map_err(io::Error::other)?;
        let setting = Itimerspec { it_interval: period, it_value: period };
        rustix::time::timerfd_settime(&timer, TimerfdTimerFlags::empty(), &setting)?;
        #[allow(deprecated, reason = "its replacement is unsafe, and an OwnedFd cannot change")]
        tokio::io::unix::AsyncFd::new(timer).map(Self)
    }

    /// Always lets the runtime poll its sockets, even if a tick is overdue.
    pub async fn wait_for_tick(&mut self) -> io::Result<()> {
        self.0.readable().await?.clear_ready();
        match rustix::io::read(self.0.get_ref(), &mut [0; 8]) {
            Ok(_) | Err(rustix::io::Errno::AGAIN) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub struct Ticker(Duration);

#[cfg(not(target_os = "linux"))]
impl Ticker {
    pub fn start(period: Duration) -> io::Result<Self> {
        Ok(Self(period))
    }

    pub async fn wait_for_tick(&mut self) -> io::Result<()> {
        tokio::time::sleep(self.0).await;
        Ok(())
    }
}
