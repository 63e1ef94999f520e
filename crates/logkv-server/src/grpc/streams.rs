//! Response bodies whose messages are produced and encoded off the threads that serve requests.

use futures::channel::mpsc;
use futures::{FutureExt, StreamExt, stream};
use http_body_util::{BodyStream, StreamBody};
use logkv_runtime::{Environment, ThreadPool};
use tonic::body::Body;

/// Returns the frames of `body`, which a task polls at most two frames ahead of the connection.
pub(super) fn poll_in_stream_pool(environment: &Environment, body: Body) -> Body {
    let (sender, mut frames) = mpsc::channel(0);
    let forward = BodyStream::new(body).map(Ok).forward(sender).map(drop);
    let task = environment.with_pool(ThreadPool::Stream).spawn_task(forward);
    Body::new(StreamBody::new(stream::poll_fn(move |context| {
        let _task = &task;
        frames.poll_next_unpin(context)
    })))
}
