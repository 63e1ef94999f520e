//! The timers of the request threads. One of Tokio's would wake its runtime's thread when it is set and when
//! it expires, before a request thread.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::task::coop::poll_proceed;

fn read_clock() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("the monotonic clock is not negative")
}

pub(super) struct Timers {
    /// Its events call for [`Self::wake_expired_tasks`].
    pub descriptor: OwnedFd,
    state: Mutex<TimerState>,
}

#[derive(Default)]
struct TimerState {
    /// By the deadline in milliseconds, and the timer's ID.
    wakers: BTreeMap<(u64, u64), Waker>,
    last_id: u64,
    /// When the descriptor expires. Invariant: at most the first deadline of `wakers`, if there is one.
    expiry_ms: Option<u64>,
}

impl Timers {
    pub fn new() -> io::Result<Self> {
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(Self { descriptor, state: Mutex::default() })
    }

    /// Like Tokio, it rounds up to a millisecond of the clock, so that timers share wakeups.
    pub fn sleep(&'static self, duration: Duration) -> Sleep {
        let deadline_ms = read_clock().saturating_add(duration).as_nanos().div_ceil(1_000_000);
        Sleep { timers: self, deadline_ms: deadline_ms.try_into().unwrap_or(u64::MAX), entry: None }
    }

    pub fn wake_expired_tasks(&self) {
        let mut state = self.state.lock();
        let later = state.wakers.split_off(&(read_clock().as_millis() as u64 + 1, 0));
        let expired = std::mem::replace(&mut state.wakers, later);
        state.expiry_ms = None;
        if let Some(&(deadline_ms, _)) = state.wakers.keys().next() {
            self.advance_expiry(&mut state, deadline_ms);
        }
        drop(state);
        expired.into_values().for_each(Waker::wake);
    }

    fn advance_expiry(&self, state: &mut TimerState, deadline_ms: u64) {
        if state.expiry_ms.is_none_or(|expiry_ms| deadline_ms < expiry_ms) {
            state.expiry_ms = Some(deadline_ms);
            let it_value =
                Duration::from_millis(deadline_ms).try_into().expect("its seconds fit in i64");
            let setting = Itimerspec { it_interval: Default::default(), it_value };
            timerfd_settime(&self.descriptor, TimerfdTimerFlags::ABSTIME, &setting)
                .expect("the descriptor and the time are valid");
        }
    }
}

pub(super) struct Sleep {
    timers: &'static Timers,
    deadline_ms: u64,
    /// The ID and the waker of the last poll that waited. A connection polls its timers for every request.
    entry: Option<(u64, Waker)>,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let budget = ready!(poll_proceed(context));
        let Self { timers, deadline_ms, .. } = *self;
        if read_clock().as_millis() as u64 >= deadline_ms {
            budget.made_progress();
            return Poll::Ready(());
        }
        if self.entry.as_ref().is_some_and(|(_, waker)| waker.will_wake(context.waker())) {
            return Poll::Pending;
        }
        self.remove_entry();
        let mut state = timers.state.lock();
        state.last_id += 1;
        let (id, waker) = self.entry.insert((state.last_id, context.waker().clone()));
        state.wakers.insert((deadline_ms, *id), waker.clone());
        timers.advance_expiry(&mut state, deadline_ms);
        Poll::Pending
    }
}

impl Sleep {
    fn remove_entry(&mut self) {
        // Dropping the last waker of a task may drop another timer, so `_waker` outlives the lock.
        if let Some((id, _waker)) = self.entry.take() {
            self.timers.state.lock().wakers.remove(&(self.deadline_ms, id));
        }
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.remove_entry();
    }
}
