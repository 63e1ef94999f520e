//! Response bodies whose messages are produced and encoded off the threads that serve requests.

use futures::channel::mpsc;
use futures::{FutureExt, StreamExt, stream};
use http_body_util::{BodyStream, StreamBody};
use logkv_runtime::{Environment, ThreadPool};
use tonic::body::Body;

/// Returns the pool of an operation with large messages.
pub(super) fn find_pool(operation: &str) -> Option<ThreadPool> {
    match operation {
        "multiplex_watches" => Some(ThreadPool::Stream),
        "history" => Some(ThreadPool::Background),
        _ => None,
    }
}

/// Returns the frames of `body`, which a task polls at most two frames ahead of the connection.
pub(super) fn poll_in_pool(environment: &Environment, body: Body) -> Body {
    let (sender, mut frames) = mpsc::channel(0);
    let forward = BodyStream::new(body).map(Ok).forward(sender).map(drop);
    let task = environment.spawn_task(forward);
    Body::new(StreamBody::new(stream::poll_fn(move |context| {
        let _task = &task;
        frames.poll_next_unpin(context)
    })))
}
