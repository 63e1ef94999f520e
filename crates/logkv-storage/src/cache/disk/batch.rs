//! Collects the operations that one poll of a task starts, so that they share one lock and one system call.
//!
//! A request thread that has further runnable tasks adds theirs too, since a system call costs as much as ten reads.

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use super::queue::{DeviceQueue, Submission};

/// With larger batches, the device and the thread would work one after another instead of at once.
const MAX_BATCH_OPERATIONS: usize = 16;

thread_local! {
    /// Whether [`batch_disk_reads`] is polling.
    static IS_POLLING: Cell<bool> = const { Cell::new(false) };
    /// The number of operations in `BATCHES`.
    static OPERATION_COUNT: Cell<usize> = const { Cell::new(0) };
    static BATCHES: RefCell<Vec<(Arc<DeviceQueue>, Vec<Submission>)>> = RefCell::default();
}

/// Submits the disk reads that each poll of `future` starts together, after the poll.
pub fn batch_disk_reads<F: Future>(future: F) -> impl Future<Output = F::Output> {
    Batched { future }
}

pin_project_lite::pin_project! {
    struct Batched<F> {
        #[pin]
        future: F,
    }
}

impl<F: Future> Future for Batched<F> {
    type Output = F::Output;

    #[inline]
    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let _outermost_poll =
            (!IS_POLLING.replace(true)).then(|| scopeguard::guard((), |()| finish_poll()));
        self.project().future.poll(context)
    }
}

fn finish_poll() {
    IS_POLLING.set(false);
    if OPERATION_COUNT.get() > 0 {
        #[cfg(target_os = "linux")]
        if logkv_runtime::RequestThreads::defer_submission(submit_batches) {
            return;
        }
        submit_batches();
    }
}

pub(super) fn add_to_batch(queue: &Arc<DeviceQueue>, submission: Submission) {
    if !IS_POLLING.get() {
        return queue.submit_operations([submission]);
    }
    BATCHES.with_borrow_mut(|batches| {
        match batches.iter_mut().find(|(other, _)| Arc::ptr_eq(other, queue)) {
            Some((_, submissions)) => submissions.push(submission),
            None => {
                let mut submissions = Vec::with_capacity(MAX_BATCH_OPERATIONS);
                submissions.push(submission);
                batches.push((queue.clone(), submissions));
            }
        }
    });
    OPERATION_COUNT.set(OPERATION_COUNT.get() + 1);
    if OPERATION_COUNT.get() == MAX_BATCH_OPERATIONS {
        submit_batches();
    }
}

fn submit_batches() {
    OPERATION_COUNT.set(0);
    while let Some((queue, submissions)) = BATCHES.with_borrow_mut(Vec::pop) {
        queue.submit_operations(submissions);
    }
}
