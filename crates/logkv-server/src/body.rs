//! A request body that must arrive in time.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::header::EXPECT;
use http::{Request, Version};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use logkv_protocol::{Error, Result};

use crate::connections::ConnectionState;

/// How long the rest of a refused HTTP/1 request is read and discarded. Closing a socket with
/// unread bytes resets it, and a client that is still sending would never see the response.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct RequestBody {
    /// Absent once it has ended or failed.
    incoming: Option<Incoming>,
    connection: Arc<ConnectionState>,
    timeout: Duration,
    /// Started by the first wait, so a body that arrives with its head costs no timer.
    timer: Option<BoxFuture<'static, ()>>,
    /// Whether each frame restarts `timer`.
    is_idle_timeout: bool,
    /// Whether the client sends the whole body, whatever the response is.
    is_unconditional: bool,
}

impl RequestBody {
    pub fn wrap_request(
        request: Request<Incoming>,
        connection: Arc<ConnectionState>,
        timeout: Duration,
    ) -> Request<Self> {
        let is_unconditional =
            request.version() < Version::HTTP_2 && !request.headers().contains_key(EXPECT);
        request.map(|incoming| Self {
            incoming: Some(incoming),
            connection,
            timeout,
            timer: None,
            is_idle_timeout: false,
            is_unconditional,
        })
    }

    /// Applies the timeout to each frame, instead of to the whole body.
    pub fn into_stream_with_idle_timeout(mut self) -> tonic::body::Body {
        self.is_idle_timeout = true;
        tonic::body::Body::new(self.map_err(tonic::Status::from))
    }

    /// Removes the timeout, for a stream of requests.
    pub fn into_stream(mut self) -> tonic::body::Body {
        self.incoming.take().map(tonic::body::Body::new).unwrap_or_default()
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>>>> {
        let body = self.get_mut();
        let Some(incoming) = &mut body.incoming else { return Poll::Ready(None) };
        let message = match Pin::new(incoming).poll_frame(context) {
            Poll::Ready(Some(Ok(frame))) => {
                body.timer.take_if(|_| body.is_idle_timeout);
                return Poll::Ready(Some(Ok(frame)));
            }
            Poll::Ready(Some(Err(error))) => Some(format!("request body is incomplete: {error}")),
            Poll::Ready(None) => None,
            Poll::Pending => {
                let timer = body
                    .timer
                    .get_or_insert_with(|| body.connection.environment.sleep(body.timeout));
                ready!(timer.poll_unpin(context));
                Some(format!("request body did not arrive within timeout {:?}", body.timeout))
            }
        };
        body.incoming = None;
        Poll::Ready(message.map(|message| Err(Error::invalid_argument(message))))
    }

    fn is_end_stream(&self) -> bool {
        self.incoming.as_ref().is_none_or(Incoming::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.incoming.as_ref().map_or(SizeHint::with_exact(0), Incoming::size_hint)
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        let is_unread =
            |incoming: &mut Incoming| self.is_unconditional && !incoming.is_end_stream();
        let Some(mut incoming) = self.incoming.take_if(is_unread) else { return };
        let environment = self.connection.environment.clone();
        self.connection.environment.spawn(async move {
            let discard = async { while let Some(Ok(_)) = incoming.frame().await {} };
            environment.timeout(DISCARD_TIMEOUT, discard).await.ok();
        });
    }
}
