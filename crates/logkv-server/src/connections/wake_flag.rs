//! Tells a task which of its futures was woken.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Waker};

use futures::task::{ArcWake, AtomicWaker, waker_ref};

pub(super) struct WakeFlag {
    is_woken: AtomicBool,
    task: AtomicWaker,
}

impl ArcWake for WakeFlag {
    fn wake_by_ref(flag: &Arc<Self>) {
        flag.set_woken();
    }
}

impl WakeFlag {
    /// Returns a flag that is set.
    pub fn new() -> Arc<Self> {
        Arc::new(Self { is_woken: true.into(), task: AtomicWaker::new() })
    }

    pub fn set_woken(&self) {
        self.is_woken.store(true, SeqCst);
        self.task.wake();
    }

    pub fn is_woken(&self) -> bool {
        self.is_woken.load(SeqCst)
    }

    /// Makes the next wakeup schedule `task`. The caller checks the flag afterwards.
    pub fn register_task(&self, task: &Waker) {
        self.task.register(task);
    }

    /// Makes wakeups only set the flag. A task that wakes itself would also wake an idle thread.
    pub fn unregister_task(&self) {
        self.task.take();
    }

    /// Calls `poll` with a context that sets the flag.
    pub fn poll_with_flag<T>(self: &Arc<Self>, poll: impl FnOnce(&mut Context<'_>) -> T) -> T {
        poll(&mut Context::from_waker(&waker_ref(self)))
    }

    /// Like [`Self::poll_with_flag`], but only if the flag is set, which it clears.
    pub fn poll_if_woken<T>(
        self: &Arc<Self>,
        poll: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        if self.is_woken.swap(false, SeqCst) { self.poll_with_flag(poll) } else { Poll::Pending }
    }
}

/// Each poll of a cancellation token takes two locks, and a connection's task wakes for every request.
pub(super) async fn poll_only_when_woken(future: impl Future) {
    let (mut future, flag) = (pin!(future), WakeFlag::new());
    let poll = |context: &mut Context<'_>| {
        flag.register_task(context.waker());
        flag.poll_if_woken(|context| future.as_mut().poll(context))
    };
    std::future::poll_fn(poll).await;
}
