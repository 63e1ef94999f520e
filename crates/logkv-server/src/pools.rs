//! Keeps the encoding of long streams off the request threads.

use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use logkv_runtime::{Environment, ThreadPool};

/// Returns `items`, which a task in `pool` polls at most two items ahead of the connection.
pub(crate) fn poll_in_pool<T: Send + 'static>(
    environment: &Environment,
    pool: ThreadPool,
    items: BoxStream<'static, T>,
) -> BoxStream<'static, T> {
    let (sender, receiver) = mpsc::channel(0);
    let forward = items.map(Ok).forward(sender).map(drop);
    let task = environment.with_pool(pool).spawn_task(forward);
    let keep_task = move |_: &T| {
        let _task = &task;
    };
    receiver.inspect(keep_task).boxed()
}
