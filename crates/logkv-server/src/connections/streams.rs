//! Decides which task runs an HTTP/2 stream (journal/unary-calls.md).
//!
//! A call on one key runs in the task of its connection. So it passes no other thread, no thread contends for
//! the connection's lock, and the calls that end together share a write. Any other call may compute for long,
//! and gets a task of its own.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use axum::BoxError;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use logkv_runtime::{Environment, Transport};
use parking_lot::Mutex;

use super::output::BufferedTransport;
use super::prefetch::MemoryRegion;
use super::stalls::abort_when_stalled;
use super::wake_flag::WakeFlag;

/// A task yields after this many rounds, in each of which it completes at most [`MAX_CALLS_PER_ROUND`].
const MAX_ROUNDS_PER_POLL: usize = 3;
const MAX_CALLS_PER_ROUND: usize = 48;

struct ExecutorState {
    environment: Environment,
    is_next_call_inline: AtomicBool,
    has_streams: AtomicBool,
    new_calls: Mutex<Vec<BoxFuture<'static, ()>>>,
}

/// Runs each stream of one connection with [`abort_when_stalled`].
#[derive(Clone)]
pub(super) struct StreamExecutor(Arc<ExecutorState>);

impl StreamExecutor {
    pub fn new(environment: Environment) -> Self {
        let (is_next_call_inline, has_streams, new_calls) = Default::default();
        Self(Arc::new(ExecutorState { environment, is_next_call_inline, has_streams, new_calls }))
    }

    pub fn get_region(&self) -> MemoryRegion {
        MemoryRegion::from_arc(&self.0)
    }

    /// hyper passes a request to the service, and then its stream to the executor.
    pub fn set_next_call_inline(&self, is_inline: bool) {
        self.0.is_next_call_inline.store(is_inline, Relaxed);
    }
}

impl<F: Future + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, stream: F) {
        self.0.has_streams.store(true, Relaxed);
        match self.0.is_next_call_inline.load(Relaxed) {
            true => self.0.new_calls.lock().push(abort_when_stalled(stream).boxed()),
            false => self.0.environment.spawn(abort_when_stalled(stream)),
        }
    }
}

/// Polls a connection of hyper together with its inline calls.
pub(super) struct ConnectionDriver<T> {
    executor: StreamExecutor,
    transport: BufferedTransport<T>,
    /// Present from the first HTTP/2 stream.
    multiplexer: Option<Multiplexer>,
}

struct Multiplexer {
    calls: FuturesUnordered<BoxFuture<'static, ()>>,
    call_flag: Arc<WakeFlag>,
    connection_flag: Arc<WakeFlag>,
}

impl<T: Transport> ConnectionDriver<T> {
    pub fn new(executor: StreamExecutor, transport: BufferedTransport<T>) -> Self {
        Self { executor, transport, multiplexer: None }
    }

    /// Runs `connection`, which has this driver's executor and transport. It may be cancelled and repeated.
    pub fn run_connection(
        &mut self,
        mut connection: Pin<&mut impl Future<Output = Result<(), BoxError>>>,
    ) -> impl Future<Output = Result<(), BoxError>> + Unpin {
        self.multiplexer.iter().for_each(|multiplexer| multiplexer.connection_flag.set_woken());
        std::future::poll_fn(move |context| self.poll_connection(connection.as_mut(), context))
    }

    fn poll_connection(
        &mut self,
        mut connection: Pin<&mut impl Future<Output = Result<(), BoxError>>>,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), BoxError>> {
        if self.multiplexer.is_none() {
            let poll = connection.as_mut().poll(context);
            if poll.is_ready() || !self.executor.0.has_streams.load(Relaxed) {
                return poll;
            }
            self.transport.start_buffering();
        }
        let Multiplexer { calls, call_flag, connection_flag } =
            self.multiplexer.get_or_insert_with(|| Multiplexer {
                calls: FuturesUnordered::new(),
                call_flag: WakeFlag::new(),
                connection_flag: WakeFlag::new(),
            });
        let flags = [&*call_flag, &*connection_flag];
        let is_woken = || flags.iter().any(|flag| flag.is_woken());
        flags.iter().for_each(|flag| flag.unregister_task());
        for _ in (0..MAX_ROUNDS_PER_POLL).take_while(|_| is_woken()) {
            let _ = call_flag.poll_if_woken(|context| poll_calls(calls, context));
            if connection_flag
                .poll_if_woken(|context| connection.as_mut().poll(context))?
                .is_ready()
            {
                return Poll::Ready(Ok(()));
            }
            let mut new_calls = self.executor.0.new_calls.lock();
            if !new_calls.is_empty() {
                calls.extend(new_calls.drain(..));
                call_flag.set_woken();
            }
        }
        let _ = connection_flag
            .poll_with_flag(|context| self.transport.poll_deferred_flush(context))?;
        flags.iter().for_each(|flag| flag.register_task(context.waker()));
        if is_woken() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }
}

/// Is ready once `calls` is empty.
fn poll_calls(
    calls: &mut FuturesUnordered<BoxFuture<'static, ()>>,
    context: &mut Context<'_>,
) -> Poll<()> {
    for _ in 0..MAX_CALLS_PER_ROUND {
        // Once Tokio's budget had run out, every other woken call would be polled in vain.
        let next_call = pin!(tokio::task::unconstrained(calls.next()));
        if std::task::ready!(next_call.poll(context)).is_none() {
            return Poll::Ready(());
        }
    }
    context.waker().wake_by_ref();
    Poll::Pending
}
