//! Collects the operations that one poll of a task starts, so that they share one lock and one system call.

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use super::queue::{DeviceQueue, Submission};

/// With larger batches, the device and the thread would work one after another instead of at once.
const MAX_BATCH_OPERATIONS: usize = 16;

thread_local! {
    /// While [`batch_disk_reads`] is polling, the number of operations in `BATCHES`.
    static OPERATION_COUNT: Cell<Option<usize>> = const { Cell::new(None) };
    static BATCHES: RefCell<Vec<(Arc<DeviceQueue>, Vec<Submission>)>> = RefCell::default();
}

/// Submits the disk reads that each poll of `future` starts together, at the end of the poll.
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
        let _outermost_poll = OPERATION_COUNT.get().is_none().then(|| {
            OPERATION_COUNT.set(Some(0));
            scopeguard::guard((), |()| {
                if OPERATION_COUNT.take() != Some(0) {
                    submit_batches();
                }
            })
        });
        self.project().future.poll(context)
    }
}

pub(super) fn add_to_batch(queue: &Arc<DeviceQueue>, submission: Submission) {
    let Some(operation_count) = OPERATION_COUNT.get() else {
        return queue.submit_operations([submission]);
    };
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
    OPERATION_COUNT.set(Some((operation_count + 1) % MAX_BATCH_OPERATIONS));
    if operation_count + 1 == MAX_BATCH_OPERATIONS {
        submit_batches();
    }
}

fn submit_batches() {
    while let Some((queue, submissions)) = BATCHES.with_borrow_mut(Vec::pop) {
        queue.submit_operations(submissions);
    }
}
