//! A request body that must arrive in time.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::header::{CONNECTION, EXPECT};
use http::{HeaderValue, Request, Response, StatusCode, Version};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use logkv_protocol::{Error, Result};

use crate::connections::ConnectionState;

/// How long the rest of a refused HTTP/1 request is read and discarded. Closing a socket with
/// unread bytes resets it, and a client that is still sending would never see the response.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than the second after which curl and Go send a body without `100 Continue`.
const EXPECTATION_TIMEOUT: Duration = Duration::from_secs(3);

/// The state of a request with the header `Expect`, whose client may be waiting for `100 Continue`.
#[derive(Default)]
pub(crate) struct Expectation {
    is_http1: bool,
    has_body_begun: AtomicBool,
    has_timed_out: AtomicBool,
}

impl Expectation {
    pub fn update_response<B>(&self, response: &mut Response<B>) {
        if self.is_http1 && !self.has_body_begun.load(Relaxed) {
            // A client that omits the body would have its next request taken for it.
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        } else if self.has_timed_out.load(Relaxed) && response.status() == StatusCode::BAD_REQUEST {
            // hyper sends no `100 Continue` in HTTP/2. This has the request repeated without the header.
            *response.status_mut() = StatusCode::EXPECTATION_FAILED;
        }
    }
}

pub(crate) struct RequestBody {
    /// Absent once it has ended or failed.
    incoming: Option<Incoming>,
    connection: Arc<ConnectionState>,
    timeout: Duration,
    /// Started by the first wait, so a body that arrives with its head costs no timer.
    timer: Option<BoxFuture<'static, ()>>,
    /// Whether each frame restarts `timer`.
    is_idle_timeout: bool,
    /// Whether the client may send the whole body, whatever the response is, and also with the header `Expect`.
    is_http1: bool,
    /// Present until the first frame.
    expectation: Option<Arc<Expectation>>,
}

impl RequestBody {
    pub fn wrap_request(
        request: Request<Incoming>,
        connection: Arc<ConnectionState>,
        timeout: Duration,
    ) -> Request<Self> {
        let is_http1 = request.version() < Version::HTTP_2;
        let is_expecting =
            request.headers().contains_key(EXPECT) && !request.body().is_end_stream();
        let expectation =
            is_expecting.then(|| Arc::new(Expectation { is_http1, ..<_>::default() }));
        request.map(|incoming| Self {
            incoming: Some(incoming),
            connection,
            timeout,
            timer: None,
            is_idle_timeout: false,
            is_http1,
            expectation,
        })
    }

    pub fn get_expectation(&self) -> Option<Arc<Expectation>> {
        self.expectation.clone()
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
                let expectation = body.expectation.take();
                expectation.iter().for_each(|each| each.has_body_begun.store(true, Relaxed));
                body.timer.take_if(|_| body.is_idle_timeout || expectation.is_some());
                return Poll::Ready(Some(Ok(frame)));
            }
            Poll::Ready(Some(Err(error))) => Some(format!("request body is incomplete: {error}")),
            Poll::Ready(None) => None,
            Poll::Pending => {
                let expectation = body.expectation.as_ref().filter(|_| !body.is_http1);
                let timeout = match expectation {
                    Some(_) => EXPECTATION_TIMEOUT.min(body.timeout),
                    None => body.timeout,
                };
                let timer =
                    body.timer.get_or_insert_with(|| body.connection.environment.sleep(timeout));
                ready!(timer.poll_unpin(context));
                let mut message = format!("request body did not arrive within timeout {timeout:?}");
                if let Some(expectation) = expectation {
                    expectation.has_timed_out.store(true, Relaxed);
                    message += "; 100 Continue is not sent in HTTP/2, so omit the header Expect";
                }
                Some(message)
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
        let is_unread = |incoming: &mut Incoming| self.is_http1 && !incoming.is_end_stream();
        let Some(mut incoming) = self.incoming.take_if(is_unread) else { return };
        let environment = self.connection.environment.clone();
        self.connection.environment.spawn(async move {
            let discard = async { while let Some(Ok(_)) = incoming.frame().await {} };
            environment.timeout(DISCARD_TIMEOUT, discard).await.ok();
        });
    }
}
