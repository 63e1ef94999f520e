//! Many watches on one stream. A watch is polled only while it has credit, so one that its client
//! does not read fills its own mailbox and delays no other.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::task::AtomicWaker;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use logkv_protocol::limits::{BATCH_SIZE_BYTES, INITIAL_WATCH_CREDIT_BYTES};
use logkv_protocol::v1::watch_command::Action;
use logkv_protocol::v1::watch_update::Outcome;
use logkv_protocol::{Error, Result, v1};
use logkv_runtime::HashMap;
use parking_lot::Mutex;
use prost::Message;

use super::replay::BatchStream;
use crate::Session;
use crate::statistics::record_error;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The watches that are polled before the stream yields its thread.
const MAX_POLLS_PER_BATCH: usize = 128;

/// The IDs of the watches that may have a batch, oldest first.
#[derive(Default)]
struct ReadyQueue {
    watch_ids: Mutex<std::collections::VecDeque<u64>>,
    stream_waker: AtomicWaker,
}

struct WatchWaker {
    watch_id: u64,
    queue: Arc<ReadyQueue>,
}

impl Wake for WatchWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.queue.watch_ids.lock().push_back(self.watch_id);
        self.queue.stream_waker.wake();
    }
}

struct OpenWatch {
    batches: BatchStream,
    credit_bytes: i64,
    waker: Waker,
}

struct Multiplexer {
    session: Session,
    /// `None` once the client has ended its side, which leaves the watches open.
    commands: Option<BoxStream<'static, Result<v1::WatchCommandBatch>>>,
    watches: HashMap<u64, OpenWatch>,
    ready: Arc<ReadyQueue>,
    heartbeat: BoxFuture<'static, ()>,
    has_failed: bool,
}

impl Session {
    /// Runs the watches that `commands` open, each with its own flow control.
    pub fn multiplex_watches(
        &self,
        commands: BoxStream<'static, Result<v1::WatchCommandBatch>>,
    ) -> BoxStream<'static, Result<v1::WatchUpdateBatch>> {
        let environment = &self.get_state().environment;
        Box::pin(Multiplexer {
            session: self.clone(),
            commands: Some(commands),
            watches: HashMap::with_hasher(environment.create_hasher()),
            ready: Arc::default(),
            heartbeat: environment.sleep(HEARTBEAT_INTERVAL),
            has_failed: false,
        })
    }
}

impl Multiplexer {
    /// Handles one batch of commands per call, so that commands do not starve updates.
    fn poll_commands(&mut self, context: &mut Context<'_>) -> Result<()> {
        let Some(commands) = &mut self.commands else { return Ok(()) };
        match commands.poll_next_unpin(context)? {
            Poll::Ready(Some(batch)) => {
                context.waker().wake_by_ref();
                batch.commands.into_iter().try_for_each(|command| self.apply_command(command))
            }
            Poll::Ready(None) => {
                self.commands = None;
                Ok(())
            }
            Poll::Pending => Ok(()),
        }
    }

    fn apply_command(
        &mut self,
        v1::WatchCommand { watch_id, action }: v1::WatchCommand,
    ) -> Result<()> {
        match (action, self.watches.get_mut(&watch_id)) {
            (Some(Action::Open(_)), Some(_)) => {
                return Err(Error::invalid_argument(format!(
                    "watch_id {watch_id} is already open"
                )));
            }
            (Some(Action::Open(request)), None) => self.open_watch(watch_id, request),
            (Some(Action::CreditBytes(credit_bytes)), Some(watch)) => {
                if watch.credit_bytes <= 0 {
                    watch.waker.wake_by_ref();
                }
                watch.credit_bytes = watch.credit_bytes.saturating_add_unsigned(credit_bytes);
            }
            (Some(Action::Close(_)), _) => drop(self.watches.remove(&watch_id)),
            // The watch has ended, and the client has not seen its error yet.
            (Some(Action::CreditBytes(_)), None) => {}
            (None, _) => {
                return Err(Error::invalid_argument(format!("watch_id {watch_id} has no action")));
            }
        }
        Ok(())
    }

    fn open_watch(&mut self, watch_id: u64, request: v1::WatchRequest) {
        let session = self.session.clone();
        let open = Box::pin(async move { session.watch(request).await });
        let waker = Waker::from(Arc::new(WatchWaker { watch_id, queue: self.ready.clone() }));
        waker.wake_by_ref();
        let (batches, credit_bytes) =
            (stream::once(open).try_flatten().boxed(), INITIAL_WATCH_CREDIT_BYTES as i64);
        self.watches.insert(watch_id, OpenWatch { batches, credit_bytes, waker });
    }

    fn poll_watch(&mut self, watch_id: u64) -> Option<(Outcome, usize)> {
        let watch = self.watches.get_mut(&watch_id).filter(|watch| watch.credit_bytes > 0)?;
        let Poll::Ready(item) =
            watch.batches.poll_next_unpin(&mut Context::from_waker(&watch.waker))
        else {
            return None;
        };
        match item.unwrap_or_else(|| Err(Error::unavailable("the watch has ended"))) {
            Ok(batch) => {
                let size_bytes = batch.encoded_len();
                watch.credit_bytes -= size_bytes as i64;
                self.ready.watch_ids.lock().push_back(watch_id);
                Some((Outcome::Batch(batch), size_bytes))
            }
            Err(error) => {
                record_error(&error);
                self.watches.remove(&watch_id);
                Some((Outcome::Error(error.into()), 0))
            }
        }
    }

    fn collect_updates(&mut self, context: &Context<'_>) -> Vec<v1::WatchUpdate> {
        self.ready.stream_waker.register(context.waker());
        let (mut updates, mut size_bytes) = (Vec::new(), 0);
        for _ in 0..MAX_POLLS_PER_BATCH {
            let Some(watch_id) = self.ready.watch_ids.lock().pop_front() else { return updates };
            if let Some((outcome, update_size_bytes)) = self.poll_watch(watch_id) {
                updates.push(v1::WatchUpdate { watch_id, outcome: Some(outcome) });
                size_bytes += update_size_bytes;
            }
            if size_bytes >= BATCH_SIZE_BYTES {
                break;
            }
        }
        context.waker().wake_by_ref();
        updates
    }
}

impl Stream for Multiplexer {
    type Item = Result<v1::WatchUpdateBatch>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.has_failed {
            return Poll::Ready(None);
        }
        if let Err(error) = self.poll_commands(context) {
            self.has_failed = true;
            return Poll::Ready(Some(Err(error)));
        }
        // Tokio's budget would make every watch after the 128th wait spuriously and wake again.
        let collect = std::future::poll_fn(|context| Poll::Ready(self.collect_updates(context)));
        let Poll::Ready(updates) = tokio::task::unconstrained(collect).poll_unpin(context) else {
            unreachable!("the closure is always ready");
        };
        if updates.is_empty() {
            let is_draining = self.session.get_state().shutdown.is_cancelled();
            if self.watches.is_empty() && (self.commands.is_none() || is_draining) {
                return Poll::Ready(None);
            }
            std::task::ready!(self.heartbeat.poll_unpin(context));
            self.heartbeat = self.session.get_state().environment.sleep(HEARTBEAT_INTERVAL);
        }
        Poll::Ready(Some(Ok(v1::WatchUpdateBatch { updates })))
    }
}
