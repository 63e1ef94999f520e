//! The stream that carries many independent requests.
//!
//! A batch stays a batch: its writes go to the sequencer in one message, its forwarded reads to
//! their replicas in one call, and its local reads share one barrier and one task, also while they wait
//! for the disk. Only a request that must wait for something else gets a task of its own.
//!
//! Large reads have a lane of their own, which runs few at a time, so they delay the others little.
//! Requests are admitted at their arrival, and a local read again just before it runs,
//! so that a lane with a long delay drains at once.
//! The backlog of an outage runs one batch at a time, so new reads do not queue behind it.

mod cold_reads;
mod disk_reads;
mod executor;
mod forwarded_reads;
mod inbox;
mod lane;
mod outbox;
mod overflow;
mod overflow_queue;
mod read_results;
mod reads;
mod waiting_requests;
mod wake_timer;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use logkv_feed::{ClientClockReadings, WriteBatch, WriteOutcome, WriteSink};
use logkv_protocol::pipeline::{BatchDecoder, RequestBatchView, RequestView};
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{Error, Result, TenantHash, v1};
use logkv_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub(crate) use self::cold_reads::LoadingWait;
use self::forwarded_reads::ForwardedReads;
use self::inbox::Inbox;
use self::lane::Lane;
use self::outbox::{
    MAX_QUEUED_BYTES, MAX_QUEUED_BYTES_FOR_LARGE_READS, Outbox, OutboxReceiver, Responses,
};
use self::reads::{LocalReads, Schedule};
use self::waiting_requests::{RequestQueues, Work};
use self::wake_timer::WakeTimer;
use crate::memory::FairPermit;
use crate::read::Progress;
use crate::routing::{Location, RoutingTable};
use crate::statistics::OperationKind;
use crate::write::{Write, convert_outcome};
use crate::{MemoryPurpose, Session};

/// A second of writes at the sequencer's limit would fit in two streams.
const MAX_IN_FLIGHT_REQUESTS: usize = 512 << 10;
/// The same, while the node is above its hard memory limit.
const MAX_IN_FLIGHT_REQUESTS_WITHOUT_MEMORY: usize = 4 << 10;
/// Two threads produce more than one connection carries.
const MAX_LARGE_READ_TASKS: usize = 2;
/// A larger batch can take milliseconds to decode and validate.
const LARGE_BATCH_BYTES: usize = 64 << 10;
/// Other tasks run whenever this many keys of a batch have been decoded, or validated.
const MAX_KEYS_PER_POLL: usize = 4096;
const WRITE_RESPONSE_BYTES: usize = 32;
const RETRY_DELAY: Duration = Duration::from_millis(100);

struct Pipeline {
    session: Session,
    outbox: Arc<Outbox>,
    clock_readings: Arc<Mutex<ClientClockReadings>>,
    main_lane: Lane,
    large_read_lane: Lane,
    large_read_permits: Semaphore,
    backlog_permit: Semaphore,
    queues: RequestQueues,
}

/// The requests of one batch, by the way that they are served.
#[derive(Default)]
struct SortedRequests {
    refusals: Responses,
    writes: Vec<(u64, Write)>,
    local_reads: LocalReads,
    forwarded_reads: ForwardedReads,
    /// Each needs a task of its own.
    waiting_requests: Vec<(u64, Work)>,
}

impl Session {
    /// Answers `requests`, which are encoded `RequestBatch` messages, in any order, with `ResponseBatch`
    /// messages in gRPC's framing. The output ends once the input has ended and is answered.
    pub fn run_pipeline(
        &self,
        requests: BoxStream<'static, Result<Bytes>>,
    ) -> BoxStream<'static, Result<Bytes>> {
        let (state, receiver) =
            (self.get_state().clone(), OutboxReceiver(Outbox::new(self).into()));
        let clock_readings = Arc::<Mutex<_>>::default();
        let overflow_memory = self.get_memory_account(MemoryPurpose::Overflow, "");
        let pipeline = Arc::new(Pipeline {
            clock_readings: clock_readings.clone(),
            session: self.clone(),
            outbox: receiver.0.clone(),
            main_lane: Lane::new(MAX_QUEUED_BYTES, overflow_memory.clone()),
            large_read_lane: Lane::new(MAX_QUEUED_BYTES_FOR_LARGE_READS, overflow_memory),
            backlog_permit: Semaphore::new(1),
            queues: RequestQueues::default(),
            large_read_permits: Semaphore::new(MAX_LARGE_READ_TASKS),
        });
        let reader = state.environment.spawn_task(async move {
            pipeline.outbox.end_stream(pipeline.receive_batches(requests).await);
        });
        let responses = stream::poll_fn(move |context| {
            let _reader = &reader;
            receiver.poll_batch(context).map_ok(|frame| {
                let clock = state.log.take_client_sample(&mut clock_readings.lock());
                frame.finish_frame(
                    state.routing.get_table().topology.version,
                    state.get_time().0,
                    clock,
                    !state.log.is_connected(),
                )
            })
        });
        responses.boxed()
    }
}

async fn decode_batch(batch: &Bytes) -> Result<RequestBatchView<'_>> {
    let mut decoder = BatchDecoder::new(batch)?;
    loop {
        match decoder.decode_part(MAX_KEYS_PER_POLL)? {
            Some(view) => return Ok(view),
            None => tokio::task::yield_now().await,
        }
    }
}

impl Pipeline {
    async fn receive_batches(
        self: &Arc<Self>,
        requests: BoxStream<'static, Result<Bytes>>,
    ) -> Result<()> {
        let mut shutdown = std::pin::pin!(self.session.get_state().shutdown.cancelled());
        let environment = &self.session.get_state().environment;
        // The input has not been empty since it last woke this task.
        let input_timer = WakeTimer::new(environment, environment.get_instant());
        let mut inbox = Inbox::new(environment, requests);
        loop {
            inbox.wait_for_capacity(&self.outbox).await;
            let arrival = tokio::select! {
                biased;
                () = &mut shutdown => return Err(Error::unavailable("the node is shutting down")),
                arrival = input_timer.wait_for(inbox.receive_batch()) => arrival,
            };
            let Some((batch, start)) = arrival else { return Ok(()) };
            let batch = batch?;
            self.session.record_contact();
            let mut turn = None;
            if batch.len() > LARGE_BATCH_BYTES {
                turn = self.wait_for_turn().await;
            }
            match decode_batch(&batch).await? {
                view if view.requests.is_empty() => self.outbox.answer_probe(),
                view => {
                    // The tenant's other streams may have taken its memory while this one was idle.
                    if !self.outbox.has_memory() {
                        // No other tenant may wait for that.
                        turn = None;
                        inbox.wait_for_tenant_memory(&self.outbox).await;
                    }
                    self.admit_batch(&batch, view, start, input_timer.get_wake_instant()).await;
                    drop(turn);
                }
            }
        }
    }

    /// See [`crate::memory::FairSemaphore::wait_for_turn`].
    async fn wait_for_turn(&self) -> Option<FairPermit> {
        let tenant = self.session.get_token_tenant()?;
        let permits = &self.session.get_state().admission.batch_turns;
        Some(permits.wait_for_turn(TenantHash::from_name(tenant.as_bytes()), 1).await)
    }

    /// Fails if a request with `deadline` must not run any more. It follows every wait.
    fn check_runnable(&self, deadline: Option<Instant>) -> Result<()> {
        if self.outbox.is_closed() {
            return Err(Error::unavailable("the client has closed the stream"));
        }
        self.session.check_runnable(deadline)
    }

    /// Starts the requests of `batch`, whose view is given, apart from those that must wait in the overflow queue.
    async fn admit_batch(
        self: &Arc<Self>,
        batch: &Bytes,
        RequestBatchView { mut requests, clock, clock_id, timeout, is_backlog }: RequestBatchView<
            '_,
        >,
        start: Instant,
        ready_instant: Instant,
    ) {
        let state = self.session.get_state();
        let deadline = timeout.map(|timeout| start + timeout);
        let max_count = match state.admission.is_memory_exhausted.load(Relaxed) {
            true => MAX_IN_FLIGHT_REQUESTS_WITHOUT_MEMORY,
            false => MAX_IN_FLIGHT_REQUESTS,
        };
        let admission = if self.outbox.begin_requests(requests.len()) >= max_count {
            let message = format!("the stream has {max_count} requests in flight");
            Err(Error::throttled(message, RETRY_DELAY))
        } else {
            self.check_runnable(deadline)
        };
        if let Err(error) = admission {
            return self.fail_reads(requests.iter().map(|(id, _)| *id), &error);
        }
        let schedule = Schedule {
            start,
            ready_instant,
            deadline,
            is_large: false,
            is_backlog,
            yields: is_backlog,
            has_overflowed: false,
        };
        let admission = match is_backlog {
            true => self.main_lane.admit_backlog(state),
            false => self.main_lane.admit_arrivals(state, requests.len(), ready_instant),
        };
        self.queue_excess_arrivals((batch, &mut requests), &admission, schedule);
        // A clock that can stand still together with this node's proves nothing.
        let clock = clock.filter(|_| ![0, state.clock_id].contains(&clock_id));
        if let Some(clock) = clock {
            state.log.record_client_clock(&mut self.clock_readings.lock(), clock.local_time_us);
        }
        self.start_requests(requests, clock, schedule).await;
    }

    async fn start_requests(
        self: &Arc<Self>,
        requests: Vec<(u64, RequestView<'_>)>,
        clock: Option<v1::ClockSample>,
        schedule: Schedule,
    ) {
        let (mut admission, deadline) = (Ok(()), schedule.deadline);
        let (mut sorted, table) =
            (SortedRequests::default(), self.session.get_state().routing.get_table());
        let get_count =
            requests.iter().filter(|(_, view)| matches!(view, RequestView::Get { .. })).count();
        sorted.local_reads.reserve_capacity(requests.len());
        sorted.writes.reserve(requests.len() - get_count);
        let mut key_count = 0;
        for (id, request) in requests {
            if key_count > MAX_KEYS_PER_POLL {
                tokio::task::yield_now().await;
                (key_count, admission) =
                    (0, admission.and_then(|()| self.check_runnable(deadline)));
            }
            key_count += request.count_keys();
            let outcome = admission
                .clone()
                .and_then(|()| self.sort_request(id, request, &table, &mut sorted));
            if let Err(error) = outcome {
                sorted.refusals.push(id, Err(error));
            }
        }
        sorted.forwarded_reads.submit_reads(self);
        self.start_waiting_requests(sorted.waiting_requests, schedule);
        self.submit_writes(&sorted.writes, schedule);
        self.outbox.send_responses(sorted.refusals);
        // Tasks run in the order of their start, and this one takes the longest.
        self.start_local_reads(sorted.local_reads, clock, schedule);
    }

    fn sort_request(
        self: &Arc<Self>,
        id: u64,
        request: RequestView<'_>,
        table: &RoutingTable,
        sorted: &mut SortedRequests,
    ) -> Result<()> {
        let read = match request {
            RequestView::Get { tenant, key, as_of } => {
                self.session.prepare_get(tenant, key, as_of)?
            }
            RequestView::Owned(None) => {
                return Err(Error::invalid_argument(format!("request {id} has no operation")));
            }
            RequestView::Owned(Some(operation)) => match operation {
                Operation::Get(get) => {
                    self.session.prepare_get(&get.tenant, &get.key, get.as_of)?
                }
                Operation::BatchGet(batch) => self.session.prepare_batch_get(batch)?,
                Operation::Scan(scan) => self.session.prepare_scan(scan)?,
                Operation::Diff(diff) => self.session.prepare_diff(diff)?,
                Operation::Aggregate(request) => self.session.prepare_aggregate(request)?,
                Operation::ReverseHistory(request) => {
                    self.session.prepare_reverse_history(request)?
                }
                Operation::Put(put) => return self.sort_write(id, put.into(), sorted),
                Operation::Delete(delete) => {
                    return self.sort_write(id, delete.into(), sorted);
                }
                Operation::Transact(write) => return self.sort_write(id, write, sorted),
            },
        };
        match table.find_shard(read.tenant_hash).map(|shard| shard.location) {
            Some(Location::Local) => {
                sorted.local_reads.add_read(self, id, read, &mut sorted.waiting_requests)
            }
            Some(Location::Remote) if !self.session.is_forwarded() => {
                self.session.get_state().admission.add_usage(read.tenant_hash, 1);
                sorted.forwarded_reads.add_read(&self.session, id, read);
                Ok(())
            }
            _ => {
                // Its shard is unassigned, or it was forwarded to a node that is not a replica.
                sorted.waiting_requests.push((id, Work::Read(read, Progress::New)));
                Ok(())
            }
        }
    }

    fn sort_write(
        self: &Arc<Self>,
        id: u64,
        request: v1::TransactRequest,
        sorted: &mut SortedRequests,
    ) -> Result<()> {
        let write = self.session.prepare_write(request)?;
        self.session.get_state().admission.add_usage(write.tenant_hash, write.get_cost());
        if !write.has_reads() {
            sorted.writes.push((id, write));
            return Ok(());
        }
        sorted.waiting_requests.push((id, Work::Write(write.into())));
        Ok(())
    }

    fn submit_writes(
        self: &Arc<Self>,
        writes: &[(u64, Write)],
        Schedule { start, deadline, .. }: Schedule,
    ) {
        if writes.is_empty() {
            return;
        }
        let writer = self.session.get_writer();
        let size_bytes = writes.iter().map(|(_, write)| write.get_encoded_size(writer)).sum();
        let mut batch = WriteBatch::with_capacity(writes.len(), size_bytes);
        writes.iter().for_each(|(id, write)| write.add_to_batch(&mut batch, *id, writer, None));
        batch.deadline = deadline;
        batch.has_tenant_token = self.session.get_token_tenant().is_some();
        let sink = Arc::new(PipelineWriteSink { pipeline: self.clone(), start });
        self.session.get_state().log.submit_writes(batch, sink);
    }

    fn record_requests(&self, kind: OperationKind, request_count: usize, start: Instant) {
        let state = self.session.get_state();
        state.statistics.record_requests(
            kind,
            request_count,
            state.environment.get_instant() - start,
        );
    }
}

struct PipelineWriteSink {
    pipeline: Arc<Pipeline>,
    start: Instant,
}

impl WriteSink for PipelineWriteSink {
    fn complete_writes(&self, outcomes: &mut dyn Iterator<Item = (u64, WriteOutcome)>) {
        let (mut responses, mut write_count) = (Responses::default(), 0);
        responses.reserve_bytes(outcomes.size_hint().0 * WRITE_RESPONSE_BYTES);
        for (id, outcome) in outcomes {
            responses.push(id, convert_outcome(outcome).map(Outcome::Write));
            write_count += 1;
        }
        self.pipeline.outbox.send_responses(responses);
        self.pipeline.record_requests(OperationKind::Write, write_count, self.start);
    }
}
