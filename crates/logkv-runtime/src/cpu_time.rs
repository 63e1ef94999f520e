//! Attributes the CPU time of tasks to those for whom they work (journal/tenant-costs.md).
//!
//! Reading a thread's CPU clock is a system call. So one in N polls of a task is measured, with the weight N,
//! and goes to the first account that it names. Long work is measured each time.
//!
//! A batch's poll has a measurement for each turn of each of its reads. N follows the mean number of measurements
//! in the thread's recent samples, so that there is about one for every [`POLLS_PER_MEASUREMENT`] polls.

use std::cell::Cell;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};

const POLLS_PER_MEASUREMENT: u32 = 32;
const MAX_SAMPLE_WEIGHT: u32 = 1024;
/// The moving average of the measurements spans about this many samples.
const AVERAGED_SAMPLE_COUNT: u32 = 16;

type Account = Box<dyn FnOnce(Duration)>;

thread_local! {
    static POLLS_UNTIL_SAMPLE: Cell<u32> = const { Cell::new(0) };
    /// The mean gap before the current or the next sample.
    static SAMPLE_WEIGHT: Cell<u32> = const { Cell::new(POLLS_PER_MEASUREMENT) };
    /// The calls of [`sample_cpu_time`] in the current sample.
    static INNER_MEASUREMENT_COUNT: Cell<u32> = const { Cell::new(0) };
    /// During a sampled poll, the clock at its start, plus the time that was measured apart since.
    static SAMPLE_START: Cell<Option<Duration>> = const { Cell::new(None) };
    static SAMPLE_ACCOUNT: Cell<Option<Account>> = const { Cell::new(None) };
}

fn read_cpu_clock() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// Returns the weight after a sample that had `weight` and `measurement_count`.
fn compute_next_weight(weight: u32, measurement_count: u32) -> u32 {
    let target = measurement_count.saturating_mul(POLLS_PER_MEASUREMENT);
    let sum = target.saturating_add(weight * (AVERAGED_SAMPLE_COUNT - 1));
    (sum / AVERAGED_SAMPLE_COUNT).min(MAX_SAMPLE_WEIGHT)
}

/// Returns `task`, some of whose polls are sampled.
#[allow(clippy::disallowed_methods, reason = "no simulation calls it")]
pub(crate) fn sample_polls(mut task: BoxFuture<'static, ()>) -> impl Future<Output = ()> + Send {
    std::future::poll_fn(move |context| {
        if let Some(poll_count) = POLLS_UNTIL_SAMPLE.get().checked_sub(1) {
            POLLS_UNTIL_SAMPLE.set(poll_count);
            return task.poll_unpin(context);
        }
        SAMPLE_START.set(Some(read_cpu_clock()));
        let poll = task.poll_unpin(context);
        if let (Some(start), Some(account)) = (SAMPLE_START.take(), SAMPLE_ACCOUNT.take()) {
            account(read_cpu_clock().saturating_sub(start) * SAMPLE_WEIGHT.get());
        }
        let weight = compute_next_weight(SAMPLE_WEIGHT.get(), 1 + INNER_MEASUREMENT_COUNT.take());
        SAMPLE_WEIGHT.set(weight);
        // With a fixed gap, one of two tasks that alternate would have all samples.
        POLLS_UNTIL_SAMPLE.set(rand::random_range(0..2 * weight - 1));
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
    INNER_MEASUREMENT_COUNT.set(INNER_MEASUREMENT_COUNT.get() + 1);
    (output, cpu_time * SAMPLE_WEIGHT.get())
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
    fn weight_follows_the_measurements_in_a_sample() {
        let mut weight = POLLS_PER_MEASUREMENT;
        for (measurement_count, expected) in [(10, 320), (u32::MAX, MAX_SAMPLE_WEIGHT), (1, 32)] {
            weight =
                (0..200).fold(weight, |weight, _| compute_next_weight(weight, measurement_count));
            assert!((expected - AVERAGED_SAMPLE_COUNT..=expected).contains(&weight), "{weight}");
        }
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
            Vec::from_iter(charges.iter().map(|(name, time)| (name, time / POLLS_PER_MEASUREMENT)));
        let [("other", other), ("first", own)] = charges[..] else { panic!("{charges:?}") };
        assert!(own >= own_time && other >= other_time, "{charges:?}");
        assert!(own + other <= read_cpu_clock() - start, "{charges:?}");
    }
}
