//! Requests that wait for the bucket, the sequencer or a replica, each in a task of its own.
//!
//! The node limits those tasks with permits. When a shard loses every replica, its successor gets seconds
//! of reads before it is warm, so the requests beyond the limit wait in queues, which take far less memory.
//! A pipeline has a queue for each tenant, and each tenant has a share of the permits. A request waits
//! for its client only in its queue, without a permit.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{Error, Result, Tenant, TenantHash};
use logkv_runtime::Instant;
use parking_lot::Mutex;

use super::Pipeline;
use super::outbox::MAX_QUEUED_BYTES;
use super::reads::Schedule;
use crate::memory::{FairPermit, FairSemaphore};
use crate::read::{Progress, Read};
use crate::statistics::OperationKind;
use crate::write::Write;
use crate::{MemoryPurpose, Reservation};

const ROWS_PER_PERMIT: usize = 4;
/// A permit then stands for 16 KiB of a full page.
const MAX_PERMITS_PER_REQUEST: usize = 64;

pub(super) fn count_permits(row_count: usize) -> usize {
    row_count.div_ceil(ROWS_PER_PERMIT).min(MAX_PERMITS_PER_REQUEST)
}

#[allow(clippy::large_enum_variant, reason = "most are reads, which a box would allocate")]
pub(super) enum Work {
    Read(Read, Progress),
    /// It has a condition or an add.
    Write(Box<Write>),
}

impl Work {
    fn get_tenant(&self) -> Tenant<'_> {
        match self {
            Self::Read(read, _) => read.get_tenant(),
            Self::Write(write) => write.get_tenant(),
        }
    }

    /// A request holds the values that it has read while it waits for the others.
    fn count_permits(&self) -> usize {
        count_permits(match self {
            Self::Read(read, _) => read.get_max_row_count(),
            Self::Write(write) => write.count_reads(),
        })
    }

    fn get_heap_size(&self) -> usize {
        match self {
            Self::Read(read, _) => read.get_heap_size(),
            Self::Write(write) => write.get_heap_size(),
        }
    }
}

pub(super) struct WaitingRequest {
    id: u64,
    work: Work,
    /// When the client stops waiting.
    deadline: Option<Instant>,
    start: Instant,
}

/// Each queue has a task, which removes it once it is empty.
pub(super) type RequestQueues =
    Mutex<BTreeMap<TenantHash, VecDeque<(WaitingRequest, Reservation)>>>;

impl Pipeline {
    fn get_semaphore(&self) -> &FairSemaphore {
        let admission = &self.session.get_state().admission;
        match self.session.is_forwarded() {
            true => &admission.forwarded_requests,
            false => &admission.waiting_requests,
        }
    }

    pub(super) fn start_waiting_requests(
        self: &Arc<Self>,
        requests: Vec<(u64, Work)>,
        Schedule { deadline, .. }: Schedule,
    ) {
        let state = self.session.get_state();
        for (id, work) in requests {
            let permit = self
                .get_semaphore()
                .try_acquire_permits(work.get_tenant().hash, work.count_permits());
            let request =
                WaitingRequest { id, work, deadline, start: state.environment.get_instant() };
            match permit {
                Some(permit) => self.spawn_request(request, permit),
                None => self.queue_request(request),
            }
        }
    }

    fn queue_request(self: &Arc<Self>, request: WaitingRequest) {
        let Tenant { hash, name } = request.work.get_tenant();
        let account = self.session.get_memory_account(MemoryPurpose::Requests, name);
        if let Err(error) = account.check_capacity() {
            return self.outbox.send_response(request.id, Err(error));
        }
        let size_bytes = size_of::<(WaitingRequest, Reservation)>() + request.work.get_heap_size();
        let entry = (request, account.reserve_bytes(size_bytes));
        match self.queues.lock().entry(hash) {
            Entry::Occupied(queue) => return queue.into_mut().push_back(entry),
            Entry::Vacant(queue) => queue.insert([entry].into()),
        };
        self.session.get_state().environment.spawn(self.clone().run_queue(hash));
    }

    fn pop_request(&self, hash: TenantHash) -> Option<(WaitingRequest, Reservation)> {
        let mut queues = self.queues.lock();
        let entry = queues.get_mut(&hash)?.pop_front();
        if entry.is_none() {
            queues.remove(&hash);
        }
        entry
    }

    async fn run_queue(self: Arc<Self>, hash: TenantHash) {
        let environment = &self.session.get_state().environment;
        // The timeout for a permit does not run while the client is the cause.
        let mut ready_instant = Instant::default();
        while let Some((request, _memory)) = self.pop_request(hash) {
            if !self.outbox.has_capacity(MAX_QUEUED_BYTES) {
                self.outbox.wait_for_capacity(MAX_QUEUED_BYTES).await;
                ready_instant = environment.get_instant();
            }
            match self.acquire_permit(&request, ready_instant.max(request.start)).await {
                Ok(permit) => self.spawn_request(request, permit),
                Err(error) => self.outbox.send_response(request.id, Err(error)),
            }
            // Lets the started requests fill the outbox before all others have a task.
            tokio::task::coop::consume_budget().await;
        }
    }

    async fn acquire_permit(
        &self,
        request: &WaitingRequest,
        ready_instant: Instant,
    ) -> Result<FairPermit> {
        self.check_runnable(request.deadline)?;
        let state = self.session.get_state();
        let (hash, count) = (request.work.get_tenant().hash, request.work.count_permits());
        let permit = self.get_semaphore().acquire_permits(hash, count);
        match state.environment.timeout_at(ready_instant + AVAILABILITY_TIMEOUT, permit).await {
            Ok(permit) => Ok(permit),
            Err(_) => Err(Error::unavailable(format!(
                "the requests that wait for the bucket or the sequencer left no task for this one \
                 within {AVAILABILITY_TIMEOUT:?}"
            ))),
        }
    }

    fn spawn_request(self: &Arc<Self>, request: WaitingRequest, permit: FairPermit) {
        let pipeline = self.clone();
        self.session.get_state().environment.spawn(async move {
            let _permit = permit;
            if !pipeline.outbox.has_capacity(MAX_QUEUED_BYTES) {
                return pipeline.queue_request(request);
            }
            let WaitingRequest { id, work, deadline, start } = request;
            let kind = match &work {
                Work::Read(read, _) => read.get_kind(),
                Work::Write(_) => OperationKind::Write,
            };
            let run = std::pin::pin!(pipeline.run_work(work, deadline));
            let (result, _) =
                pipeline.session.get_state().time_request(kind.get_name(), None, run).await;
            pipeline.outbox.send_response(id, result);
            pipeline.record_requests(kind, 1, start);
        });
    }

    async fn run_work(&self, work: Work, deadline: Option<Instant>) -> Result<Outcome> {
        crate::timing::record_tenant(work.get_tenant());
        self.check_runnable(deadline)?;
        let session = &self.session;
        match work {
            Work::Read(read, progress) => {
                session
                    .run_until(deadline, std::pin::pin!(session.serve_read(read, progress)))
                    .await
            }
            Work::Write(write) => {
                Box::pin(session.run_conditional_write(*write, deadline)).await.map(Outcome::Write)
            }
        }
    }
}
