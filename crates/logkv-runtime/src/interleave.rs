//! Runs several futures on one thread in turns, so that their cache misses overlap.
//!
//! A lookup prefetches what it needs next and awaits [`wait_for_prefetch`]. Inside [`interleave`], the
//! other lookups run meanwhile. Anywhere else that call is ready at once, so the same code serves a
//! single read (journal/interleaved-reads.md).

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::join_all;

use crate::prefetch::{defer_prefetches, prefetch_value, run_round};

/// Marks the polls whose caller polls again after a turn ends. Waking it does nothing.
static TURN_WAKER: LazyLock<Waker> = LazyLock::new(|| Arc::new(TurnWaker).into());

thread_local! {
    /// Whether the last `Pending` was the end of a turn.
    static HAS_ENDED_TURN: Cell<bool> = const { Cell::new(false) };
    /// Whether [`try_without_waiting`] is polling.
    static IS_IN_ATTEMPT: Cell<bool> = const { Cell::new(false) };
    /// While [`try_without_bucket`] is polling, whether its future has called [`end_attempt`].
    static NEEDS_BUCKET: Cell<Option<bool>> = const { Cell::new(None) };
}

struct TurnWaker;

impl Wake for TurnWaker {
    fn wake(self: Arc<Self>) {}
}

#[inline]
fn is_interleaved(context: &Context<'_>) -> bool {
    context.waker().data() == TURN_WAKER.data()
}

/// The future of [`wait_for_prefetch`].
#[must_use = "a turn ends only if this is awaited"]
pub struct PrefetchWait {
    has_waited: bool,
}

impl Future for PrefetchWait {
    type Output = ();

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if std::mem::replace(&mut self.has_waited, true) || !is_interleaved(context) {
            return Poll::Ready(());
        }
        HAS_ENDED_TURN.set(true);
        Poll::Pending
    }
}

/// Ends the turn of an interleaved future.
#[inline]
pub fn wait_for_prefetch() -> PrefetchWait {
    PrefetchWait { has_waited: false }
}

/// Calls `prefetch` within [`defer_prefetches`], and ends the turn.
#[inline]
pub fn wait_for_prefetches(prefetch: impl FnOnce()) -> PrefetchWait {
    defer_prefetches(prefetch);
    wait_for_prefetch()
}

/// Prefetches `value` and ends the turn.
#[inline]
pub fn wait_for_value<T: ?Sized>(value: &T) -> PrefetchWait {
    wait_for_prefetches(|| prefetch_value(value))
}

/// Precedes a read of the disk. It makes [`try_without_waiting`] return `None`, and is ready at once anywhere
/// else. An attempt's future is dropped, so I/O that it started would be wasted.
pub fn end_memory_attempt() -> impl Future<Output = ()> {
    poll_fn(|_| if IS_IN_ATTEMPT.get() { Poll::Pending } else { Poll::Ready(()) })
}

/// Precedes a request to the bucket. Like [`end_memory_attempt`], but it also ends [`try_without_bucket`].
pub fn end_attempt() -> impl Future<Output = ()> {
    poll_fn(|_| match (IS_IN_ATTEMPT.get(), NEEDS_BUCKET.get()) {
        (true, _) => Poll::Pending,
        (false, Some(_)) => {
            NEEDS_BUCKET.set(Some(true));
            Poll::Pending
        }
        (false, None) => Poll::Ready(()),
    })
}

/// Returns the output of `future`, or `None` once it calls [`end_attempt`], or waits although `may_wait` is false.
pub fn try_without_bucket<F: Future>(
    mut future: Pin<&mut F>,
    mut may_wait: impl FnMut() -> bool,
) -> impl Future<Output = Option<F::Output>> {
    poll_fn(move |context| {
        let outer_state = NEEDS_BUCKET.replace(Some(false));
        let poll = future.as_mut().poll(context);
        let needs_bucket = NEEDS_BUCKET.replace(outer_state) == Some(true);
        let has_ended_turn = is_interleaved(context) && HAS_ENDED_TURN.get();
        match poll {
            Poll::Ready(output) => Poll::Ready(Some(output)),
            Poll::Pending if !needs_bucket && (has_ended_turn || may_wait()) => Poll::Pending,
            Poll::Pending => Poll::Ready(None),
        }
    })
}

/// Polls `futures` in turns, and removes each once it has an output or waits for anything but a prefetch. It
/// passes the output, or else the future, to `finish`. No waker is registered, so the future needs another poll.
pub fn poll_in_turns<F: Future + Unpin>(
    futures: &mut VecDeque<F>,
    mut finish: impl FnMut(Result<F::Output, F>),
) {
    let context = &mut Context::from_waker(&TURN_WAKER);
    while !futures.is_empty() {
        run_round(true, || {
            for _ in 0..futures.len() {
                let mut future = futures.pop_front().expect("a round polls each future once");
                HAS_ENDED_TURN.set(false);
                match Pin::new(&mut future).poll(context) {
                    Poll::Ready(output) => finish(Ok(output)),
                    Poll::Pending if HAS_ENDED_TURN.get() => futures.push_back(future),
                    Poll::Pending => finish(Err(future)),
                }
            }
        });
    }
}

/// Returns the output of `future`, or `None` if it waits for anything but a prefetch.
pub fn try_without_waiting<F: Future>(future: F) -> impl Future<Output = Option<F::Output>> {
    Attempt { future }
}

pin_project_lite::pin_project! {
    struct Attempt<F> {
        #[pin]
        future: F,
    }
}

impl<F: Future> Future for Attempt<F> {
    type Output = Option<F::Output>;

    #[inline]
    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let waker = if is_interleaved(context) { context.waker() } else { Waker::noop() };
        let has_sibling_ended_turn = HAS_ENDED_TURN.replace(false);
        let is_nested = IS_IN_ATTEMPT.replace(true);
        let poll = self.project().future.poll(&mut Context::from_waker(waker));
        IS_IN_ATTEMPT.set(is_nested);
        // An `interleave` inside the future sets the flag too, but any other caller would not poll again.
        let has_ended_turn = poll.is_pending() && is_interleaved(context) && HAS_ENDED_TURN.get();
        HAS_ENDED_TURN.set(has_sibling_ended_turn || has_ended_turn);
        match poll {
            Poll::Ready(output) => Poll::Ready(Some(output)),
            Poll::Pending if has_ended_turn => Poll::Pending,
            Poll::Pending => Poll::Ready(None),
        }
    }
}

/// Like [`try_without_waiting`] for each of `futures`, which take turns. Inside another call, they also
/// take turns with that call's futures.
pub async fn interleave<F: Future>(futures: impl Iterator<Item = F>) -> Vec<Option<F::Output>> {
    let mut attempts = pin!(join_all(futures.map(try_without_waiting)));
    let poll = |context: &mut Context<'_>| loop {
        // A long `join_all` polls with wakers of its own, and may yield without ending a turn.
        let take_turns = || attempts.as_mut().poll(&mut Context::from_waker(&TURN_WAKER));
        let poll = run_round(!is_interleaved(context), take_turns);
        if poll.is_ready() || is_interleaved(context) && HAS_ENDED_TURN.get() {
            return poll;
        }
    };
    poll_fn(poll).await
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::FutureExt;

    use super::*;

    /// Logs `id` in each of `turn_count` turns, and then waits forever if `is_blocked`.
    async fn log_turns(log: &RefCell<Vec<u32>>, id: u32, turn_count: u32, is_blocked: bool) -> u32 {
        for _ in 0..turn_count {
            log.borrow_mut().push(id);
            wait_for_prefetch().await;
        }
        if is_blocked { std::future::pending().await } else { id }
    }

    #[test]
    fn futures_take_turns_and_a_blocked_one_has_no_output() {
        let log = RefCell::default();
        let futures = [(1, 3, false), (2, 1, true), (3, 2, false)]
            .map(|(id, turn_count, is_blocked)| log_turns(&log, id, turn_count, is_blocked));
        let outputs = interleave(futures.into_iter()).now_or_never();
        assert_eq!(outputs, Some(vec![Some(1), None, Some(3)]));
        assert_eq!(*log.borrow(), [1, 2, 3, 1, 3, 1]);
    }

    #[test]
    fn nested_calls_share_their_turns() {
        let log = &RefCell::default();
        let run_pair =
            |id| interleave([id, id + 1].into_iter().map(|id| log_turns(log, id, 2, id == 2)));
        let outputs = interleave([1, 3].into_iter().map(run_pair)).now_or_never().unwrap();
        assert_eq!(outputs, [Some(vec![Some(1), None]), Some(vec![Some(3), Some(4)])]);
        assert_eq!(*log.borrow(), [1, 2, 3, 4, 1, 2, 3, 4]);
    }

    #[test]
    fn any_number_of_futures_completes_in_one_poll() {
        let log = &RefCell::default();
        for count in [0, 30, 31, 500] {
            let run_all = |_| interleave((0..count).map(|id| log_turns(log, id, 2, false)));
            let outputs = interleave((0..2).map(run_all)).now_or_never().unwrap();
            assert_eq!(outputs, vec![Some((0..count).map(Some).collect()); 2]);
        }
        assert_eq!(log_turns(log, 7, 3, false).now_or_never(), Some(7));
    }
}
