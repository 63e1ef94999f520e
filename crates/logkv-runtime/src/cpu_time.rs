//! Attributes the CPU time of tasks to those for whom they work (journal/tenant-costs.md).
//!
//! Reading a thread's CPU clock is a system call. So one in [`POLLS_PER_SAMPLE`] polls of a task is measured,
//! with that weight, and goes to the first account that it names. Long work is measured each time.

use std::cell::Cell;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};

const POLLS_PER_SAMPLE: u32 = 32;

type Account = Box<dyn FnOnce(Duration)>;

thread_local! {
    static POLLS_UNTIL_SAMPLE: Cell<u32> = const { Cell::new(0) };
    /// During a sampled poll, the clock at its start, plus the time that was measured apart since.
    static SAMPLE_START: Cell<Option<Duration>> = const { Cell::new(None) };
    static SAMPLE_ACCOUNT: Cell<Option<Account>> = const { Cell::new(None) };
}

fn read_cpu_clock() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// Returns `task`, some of whose polls are sampled.
#[allow(clippy::disallowed_methods, reason = "no simulation calls it")]
pub(crate) fn sample_polls(mut task: BoxFuture<'static, ()>) -> impl Future<Output = ()> + Send {
    std::future::poll_fn(move |context| {
        if let Some(poll_count) = POLLS_UNTIL_SAMPLE.get().checked_sub(1) {
            POLLS_UNTIL_SAMPLE.set(poll_count);
            return task.poll_unpin(context);
        }
        // With a fixed gap, one of two tasks that alternate would have all samples.
        POLLS_UNTIL_SAMPLE.set(rand::random_range(0..2 * POLLS_PER_SAMPLE - 1));
        SAMPLE_START.set(Some(read_cpu_clock()));
        let poll = task.poll_unpin(context);
        if let (Some(start), Some(account)) = (SAMPLE_START.take(), SAMPLE_ACCOUNT.take()) {
            account(read_cpu_clock().saturating_sub(start) * POLLS_PER_SAMPLE);
        }
        poll
    })
}

/// If the current poll is sampled and has no account, the result of `create_account` gets its weighted time.
#[inline]
pub fn charge_poll<A: FnOnce(Duration) + 'static>(create_account: impl FnOnce() -> A) {
    if SAMPLE_START.get().is_some() {
        SAMPLE_ACCOUNT
            .set(Some(SAMPLE_ACCOUNT.take().unwrap_or_else(|| Box::new(create_account()))));
    }
}

/// Returns the output and the CPU time of `work`, which the poll's account then does not get.
pub fn measure_cpu_time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = read_cpu_clock();
    let (output, cpu_time) = (work(), read_cpu_clock().saturating_sub(start));
    SAMPLE_START.set(SAMPLE_START.get().map(|start| start + cpu_time));
    (output, cpu_time)
}

/// Like [`measure_cpu_time`], but the time is weighted if the current poll is sampled, and otherwise 0.
#[inline]
pub fn sample_cpu_time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let (output, cpu_time) = match SAMPLE_START.get() {
        Some(_) => measure_cpu_time(work),
        None => return (work(), Duration::ZERO),
    };
    (output, cpu_time * POLLS_PER_SAMPLE)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn use_cpu_time(duration: Duration) {
        let end = read_cpu_clock() + duration;
        while read_cpu_clock() < end {}
    }

    #[test]
    fn sampled_poll_goes_to_its_first_account_without_the_work_that_was_measured_apart() {
        let (own_time, other_time) = (Duration::from_millis(1), Duration::from_millis(20));
        let ((sender, charges), start) = (mpsc::channel(), read_cpu_clock());
        let task = async move {
            use_cpu_time(own_time);
            for (name, sender) in [("first", sender.clone()), ("second", sender.clone())] {
                charge_poll(|| move |time| sender.send((name, time)).unwrap());
            }
            sender.send(("other", sample_cpu_time(|| use_cpu_time(other_time)).1)).unwrap();
        };
        POLLS_UNTIL_SAMPLE.set(0);
        sample_polls(task.boxed()).now_or_never().unwrap();
        let charges =
            Vec::from_iter(charges.iter().map(|(name, time)| (name, time / POLLS_PER_SAMPLE)));
        let [("other", other), ("first", own)] = charges[..] else { panic!("{charges:?}") };
        assert!(own >= own_time && other >= other_time, "{charges:?}");
        assert!(own + other <= read_cpu_clock() - start, "{charges:?}");
    }
}
