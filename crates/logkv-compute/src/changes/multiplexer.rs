//! Many watches on one stream.
//!
//! Publishers write the batches of live watches to the stream's outbox. This task applies the client's
//! commands, and polls the watches that are opening or behind. It polls a watch only while that has credit,
//! so one that its client does not read fills its own mailbox and delays no other.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::task::AtomicWaker;
use futures::{FutureExt, StreamExt, TryStreamExt};
use logkv_protocol::v1::watch_command::Action;
use logkv_protocol::{Error, Result, v1};
use logkv_runtime::{HashMap, ThreadPool};
use parking_lot::Mutex;
use prost::Message;

use super::mailbox::Mailbox;
use super::outbox::{Outbox, OutboxContext};
use super::replay::BatchStream;
use super::watch::open_watch;
use crate::statistics::record_error;
use crate::{MemoryPurpose, Reservation, Session};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The commands that are applied, and the watches that are polled, before the task yields its thread.
const MAX_POLLS_PER_TURN: usize = 128;

/// The IDs of the watches that may have a batch, oldest first.
#[derive(Default)]
struct ReadyQueue {
    watch_ids: Mutex<VecDeque<u64>>,
    task_waker: AtomicWaker,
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
        self.queue.task_waker.wake();
    }
}

struct OpenWatch {
    batches: BatchStream,
    mailbox: Arc<Mailbox>,
    waker: Waker,
}

struct Multiplexer {
    session: Session,
    /// `None` once the client has ended its side, which leaves the watches open.
    commands: Option<BoxStream<'static, Result<v1::WatchCommandBatch>>>,
    /// The rest of the last batch of commands. The next is read only once this is empty.
    pending_commands: VecDeque<v1::WatchCommand>,
    /// Counts `pending_commands` against the stream's tenant, if it has one.
    command_memory: Option<Reservation>,
    /// Whether the token has expired or was revoked. Each watch then reports that without credit.
    has_access_ended: bool,
    watches: HashMap<u64, OpenWatch>,
    ready: Arc<ReadyQueue>,
    outbox: Arc<Outbox>,
    heartbeat: BoxFuture<'static, ()>,
}

pub(super) fn multiplex_watches(
    session: &Session,
    commands: BoxStream<'static, Result<v1::WatchCommandBatch>>,
) -> BoxStream<'static, Result<Bytes>> {
    let (environment, outbox) = (&session.get_state().environment, create_outbox(session));
    let multiplexer = Multiplexer {
        session: session.clone(),
        commands: Some(commands),
        pending_commands: VecDeque::new(),
        command_memory: session.reserve_for_stream(MemoryPurpose::Requests),
        has_access_ended: false,
        watches: HashMap::with_hasher(environment.create_hasher()),
        ready: Arc::default(),
        outbox: outbox.clone(),
        heartbeat: environment.sleep(HEARTBEAT_INTERVAL),
    };
    let task = environment.with_pool(ThreadPool::Stream).spawn_task(multiplexer.run_call());
    let keep_task = move |_: &_| {
        let _task = &task;
    };
    outbox.read_messages().inspect(keep_task).boxed()
}

fn create_outbox(session: &Session) -> Arc<Outbox> {
    let (state, owner) = (session.get_state(), session.clone());
    Outbox::new(
        state.changes.create_outbox_id(),
        OutboxContext {
            environment: state.environment.clone(),
            budget: state.changes.buffers.clone(),
            reservation: session.reserve_for_stream(MemoryPurpose::Changes),
            delivered_transaction_count: state.statistics.delivered_transaction_count.clone(),
            is_token_valid: Box::new(move || owner.check_token().is_ok()),
        },
    )
}

impl Multiplexer {
    async fn run_call(mut self) {
        let end = loop {
            // Tokio's budget would make every watch after the 128th wait spuriously and wake again.
            let turn = std::future::poll_fn(|context| self.poll_turn(context));
            match tokio::task::unconstrained(turn).await {
                Ok(true) => tokio::task::yield_now().await,
                end => break end.map(drop),
            }
        };
        self.watches.clear();
        self.outbox.lock_writer().end_call(end);
    }

    /// Is ready after some work, with whether the call continues.
    fn poll_turn(&mut self, context: &mut Context<'_>) -> Poll<Result<bool>> {
        let had_commands = self.poll_commands(context)?.is_ready();
        let has_more_watches = self.poll_watches(context).is_ready();
        let is_draining = self.session.get_state().shutdown.is_cancelled();
        if self.watches.is_empty()
            && self.pending_commands.is_empty()
            && (self.commands.is_none() || is_draining)
        {
            return Poll::Ready(Ok(false));
        }
        while self.heartbeat.poll_unpin(context).is_ready() {
            let lacks_sequencer = !self.session.get_state().log.is_connected();
            self.outbox.lock_writer().write_heartbeat(lacks_sequencer);
            if !self.has_access_ended && self.session.has_access_ended() {
                self.has_access_ended = true;
                self.watches.values().for_each(|watch| watch.waker.wake_by_ref());
            }
            self.heartbeat = self.session.get_state().environment.sleep(HEARTBEAT_INTERVAL);
        }
        if had_commands || has_more_watches { Poll::Ready(Ok(true)) } else { Poll::Pending }
    }

    /// Applies a limited number of commands per call, so that commands do not starve updates. A watch
    /// opens only once the outbox has capacity for its refusal, so none exists without its admission.
    fn poll_commands(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        if self.pending_commands.is_empty() {
            std::task::ready!(self.poll_command_batch(context)?);
        }
        for _ in 0..MAX_POLLS_PER_TURN {
            let Some(command) = self.pending_commands.front() else { break };
            if matches!(command.action, Some(Action::Open(_))) {
                std::task::ready!(self.outbox.poll_capacity(context));
            }
            let command = self.pending_commands.pop_front().expect("the queue has a front");
            self.apply_command(command)?;
        }
        if self.pending_commands.is_empty() {
            self.set_pending_commands(Vec::new());
        }
        Poll::Ready(Ok(()))
    }

    fn set_pending_commands(&mut self, commands: Vec<v1::WatchCommand>) {
        let size_bytes = commands.iter().map(|each| size_of_val(each) + each.encoded_len()).sum();
        self.command_memory.iter().for_each(|reservation| reservation.set_size(size_bytes));
        self.pending_commands = commands.into();
    }

    fn poll_command_batch(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        let Some(commands) = &mut self.commands else { return Poll::Pending };
        let Some(batch) = std::task::ready!(commands.poll_next_unpin(context)?) else {
            self.commands = None;
            return Poll::Pending;
        };
        if batch.accepts_shared_updates {
            self.outbox.lock_writer().accept_shared_updates();
        }
        self.set_pending_commands(batch.commands);
        Poll::Ready(Ok(()))
    }

    fn apply_command(
        &mut self,
        v1::WatchCommand { watch_id, action }: v1::WatchCommand,
    ) -> Result<()> {
        match (action, self.watches.get(&watch_id)) {
            (Some(Action::Open(_)), Some(_)) => {
                return Err(Error::invalid_argument(format!(
                    "watch_id {watch_id} is already open"
                )));
            }
            (Some(Action::Open(request)), None) => self.open_watch(watch_id, request),
            (Some(Action::CreditBytes(credit_bytes)), Some(watch)) => {
                if !watch.mailbox.add_credit(credit_bytes.try_into().unwrap_or(i64::MAX))
                    && watch.mailbox.has_credit()
                {
                    watch.waker.wake_by_ref();
                }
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
        let (session, destination) = (self.session.clone(), (self.outbox.clone(), watch_id));
        let mailbox = Mailbox::new(session.get_state().changes.buffers.clone(), Some(destination));
        let watch_mailbox = mailbox.clone();
        let open = Box::pin(async move { open_watch(&session, request, watch_mailbox).await });
        let waker = Waker::from(Arc::new(WatchWaker { watch_id, queue: self.ready.clone() }));
        let batches = stream::once(open).try_flatten().boxed();
        self.watches.insert(watch_id, OpenWatch { batches, mailbox, waker });
        self.poll_watch(watch_id);
    }

    /// Is ready if the turn ended while more watches may have a batch.
    fn poll_watches(&mut self, context: &Context<'_>) -> Poll<()> {
        self.ready.task_waker.register(context.waker());
        for _ in 0..MAX_POLLS_PER_TURN {
            std::task::ready!(self.outbox.poll_capacity(context));
            let Some(watch_id) = self.ready.watch_ids.lock().pop_front() else {
                return Poll::Pending;
            };
            self.poll_watch(watch_id);
        }
        Poll::Ready(())
    }

    fn poll_watch(&mut self, watch_id: u64) {
        let watch = self
            .watches
            .get_mut(&watch_id)
            .filter(|watch| self.has_access_ended || watch.mailbox.has_credit());
        let Some(OpenWatch { batches, mailbox, waker }) = watch else { return };
        let Poll::Ready(item) = batches.poll_next_unpin(&mut Context::from_waker(waker)) else {
            return;
        };
        match item.unwrap_or_else(|| Err(Error::unavailable("the watch has ended"))) {
            Ok(batch) => {
                mailbox.add_credit(-(batch.get_size() as i64));
                self.outbox.lock_writer().write_batch(&[watch_id], &batch);
                self.ready.watch_ids.lock().push_back(watch_id);
            }
            Err(error) => {
                record_error(&error);
                self.watches.remove(&watch_id);
                self.outbox.lock_writer().write_error(watch_id, error);
            }
        }
    }
}
