//! Ends a call whose client does not read its response, if that response must give up its memory.
//!
//! hyper polls no body while its client does not read, so the body cannot end the call. The task that
//! runs the call does: dropping it resets an HTTP/2 stream, closes an HTTP/1 connection, and frees what
//! either has buffered (journal/bugs/I11-unread-streams-of-deleted-tenant.md).

use std::cell::RefCell;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use http::HeaderMap;
use hyper::body::{Frame, SizeHint};

use super::ConnectionState;
use super::progress::{ConnectionProgress, ProgressSample, StreamProgress};

/// A response is stalled once its connection has written none of its parts for this long.
const STALL_INTERVAL: Duration = Duration::from_secs(10);
/// Larger data is divided, so that a slow reader shows progress.
const MAX_PART_BYTES: usize = 256 << 10;
/// A larger body ends only once it is written, because hyper's task ends with it.
const MAX_UNMONITORED_BYTES: usize = 64 << 10;

tokio::task_local! {
    /// That of the task's latest response.
    static MONITOR: RefCell<Option<StallMonitor>>;
}

/// What a response counts against, until the connection has written or dropped all of it.
pub(crate) trait ResponseOwner: Send + Sync + 'static {
    /// Returns whether a response that has been stalled for `duration` must end. Unless it
    /// `is_unread`, only the speed of its connection delays it.
    fn should_abort(&self, duration: Duration, is_unread: bool) -> bool;
}

/// Runs `task` until it ends, or its [`MonitoredBody`] must.
pub(super) async fn abort_when_stalled(task: impl Future) {
    let mut task = pin!(task);
    let run = std::future::poll_fn(|context| match task.as_mut().poll(context) {
        Poll::Ready(_) => Poll::Ready(()),
        Poll::Pending => MONITOR.with(|monitor| {
            monitor.borrow_mut().as_mut().map_or(Poll::Pending, |each| each.poll_abort(context))
        }),
    });
    MONITOR.scope(RefCell::default(), run).await;
}

/// Its body and each of its unwritten parts keep it.
struct Transfer {
    owner: Arc<dyn ResponseOwner>,
    part_count: AtomicUsize,
    written_count: AtomicUsize,
    body_waker: AtomicWaker,
    progress: StreamProgress,
}

impl Transfer {
    fn is_written(&self) -> bool {
        self.written_count.load(SeqCst) == self.part_count.load(SeqCst)
    }
}

pub(super) struct Part {
    bytes: Bytes,
    transfer: Arc<Transfer>,
}

impl Buf for Part {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, size_bytes: usize) {
        self.bytes.advance(size_bytes);
        self.transfer.progress.record_write(size_bytes);
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        self.transfer.written_count.fetch_add(1, SeqCst);
        self.transfer.body_waker.wake();
    }
}

struct StallMonitor {
    connection: Arc<ConnectionState>,
    transfer: std::sync::Weak<Transfer>,
    /// Ends the current interval, at whose start `written_count` and `progress` had the other values.
    interval: Option<(BoxFuture<'static, ()>, usize, ProgressSample)>,
    stall_duration: Duration,
}

impl StallMonitor {
    fn poll_abort(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(transfer) = self.transfer.upgrade() else { return Poll::Pending };
        loop {
            let mut end_sample = None;
            if let Some((timer, written_count, start_sample)) = &mut self.interval {
                ready!(timer.poll_unpin(context));
                let sample = end_sample.insert(transfer.progress.take_sample(Some(*start_sample)));
                if *written_count == transfer.written_count.load(SeqCst) {
                    self.stall_duration += STALL_INTERVAL;
                    if transfer.owner.should_abort(self.stall_duration, sample.is_unread) {
                        metrics::counter!("logkv_server_aborted_responses_total").increment(1);
                        return Poll::Ready(());
                    }
                } else {
                    self.stall_duration = Duration::ZERO;
                }
            }
            let written_count = transfer.written_count.load(SeqCst);
            if written_count == transfer.part_count.load(SeqCst) {
                self.interval = None;
                return Poll::Pending;
            }
            let sample = end_sample.unwrap_or_else(|| transfer.progress.take_sample(None));
            self.interval =
                Some((self.connection.environment.sleep(STALL_INTERVAL), written_count, sample));
        }
    }
}

/// A response body that keeps its owner until it is written.
pub(super) struct MonitoredBody {
    /// Absent once it has ended.
    body: Option<Body>,
    transfer: Arc<Transfer>,
    /// Present until the first poll, which is in the task of the call.
    connection: Option<Arc<ConnectionState>>,
    /// What was taken from `body` and is not returned yet.
    data: Bytes,
    trailers: Option<HeaderMap>,
    size_bytes: usize,
}

impl MonitoredBody {
    pub fn new(
        connection: Arc<ConnectionState>,
        body: Body,
        owner: Arc<dyn ResponseOwner>,
        progress: Arc<ConnectionProgress>,
    ) -> Self {
        let progress = StreamProgress::new(progress);
        let (part_count, written_count, body_waker) = Default::default();
        Self {
            body: Some(body),
            transfer: Arc::new(Transfer { owner, part_count, written_count, body_waker, progress }),
            connection: Some(connection),
            data: Bytes::new(),
            trailers: None,
            size_bytes: 0,
        }
    }

    fn may_end(&self) -> bool {
        self.size_bytes <= MAX_UNMONITORED_BYTES || self.transfer.is_written()
    }
}

impl hyper::body::Body for MonitoredBody {
    type Data = Part;
    type Error = axum::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Part>, axum::Error>>> {
        let this = self.get_mut();
        if let Some(connection) = this.connection.take() {
            let (transfer, stall_duration) = (Arc::downgrade(&this.transfer), Duration::ZERO);
            let monitor = StallMonitor { connection, transfer, interval: None, stall_duration };
            MONITOR.with(|slot| slot.replace(Some(monitor)));
        }
        while this.data.is_empty()
            && let Some(body) = &mut this.body
        {
            match ready!(Pin::new(body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(data)) => {
                    (this.size_bytes, this.data) =
                        (this.size_bytes.saturating_add(data.len()), data)
                }
                Some(Err(frame)) => (this.body, this.trailers) = (None, frame.into_trailers().ok()),
                None => this.body = None,
            }
        }
        if !this.data.is_empty() {
            let bytes = match this.data.len() > MAX_PART_BYTES {
                true => this.data.split_to(MAX_PART_BYTES),
                false => std::mem::take(&mut this.data),
            };
            if this.transfer.is_written() {
                this.transfer.progress.record_enqueue();
            }
            this.transfer.part_count.fetch_add(1, SeqCst);
            let part = Part { bytes, transfer: this.transfer.clone() };
            return Poll::Ready(Some(Ok(Frame::data(part))));
        }
        if !this.may_end() {
            this.transfer.body_waker.register(context.waker());
        }
        match this.may_end() {
            true => Poll::Ready(this.trailers.take().map(|trailers| Ok(Frame::trailers(trailers)))),
            false => Poll::Pending,
        }
    }

    fn is_end_stream(&self) -> bool {
        self.body.as_ref().is_none_or(Body::is_end_stream)
            && self.data.is_empty()
            && self.trailers.is_none()
            && self.may_end()
    }

    /// It is read before the first poll, for the header `Content-Length`.
    fn size_hint(&self) -> SizeHint {
        let body = self.body.as_ref().filter(|_| self.size_bytes == 0);
        body.map(Body::size_hint).unwrap_or_default()
    }
}
