//! Runs a future that is not `Send` inside a task. A simulation never leaves its thread.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, poll_fn};

thread_local! {
    static FUTURES: RefCell<BTreeMap<u64, LocalBoxFuture<'static, ()>>> = RefCell::default();
    static NEXT_ID: Cell<u64> = const { Cell::new(0) };
}

/// Drops its entry of `FUTURES` with the task, as a killed process requires.
struct Registration(u64);

impl Registration {
    fn take_future(&self) -> Option<LocalBoxFuture<'static, ()>> {
        FUTURES.with_borrow_mut(|futures| futures.remove(&self.0))
    }

    fn store_future(&self, future: LocalBoxFuture<'static, ()>) {
        FUTURES.with_borrow_mut(|futures| futures.insert(self.0, future));
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.take_future();
    }
}

/// Returns a future that polls `future`, and must stay on this thread.
pub fn wrap_local_future<T: Send + 'static, F: Future<Output = T> + 'static>(
    future: F,
) -> impl Future<Output = T> + Send + use<T, F> {
    let (future, output) = future.remote_handle();
    let registration = Registration(NEXT_ID.replace(NEXT_ID.get() + 1));
    registration.store_future(future.boxed_local());
    let completion = poll_fn(move |context| {
        let mut future = registration.take_future().expect("the task must stay on its thread");
        let outcome = future.poll_unpin(context);
        registration.store_future(future);
        outcome
    });
    completion.then(|()| output)
}
