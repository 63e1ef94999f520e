//! Handles that own a spawned task.

use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::RemoteHandle;

/// A spawned task. Awaiting the handle yields the output, and dropping it cancels the task.
#[must_use = "dropping a Task cancels it"]
pub struct Task<T = ()>(pub(crate) RemoteHandle<T>);

impl<T: 'static> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        self.0.poll_unpin(context)
    }
}
