//! Queues the requests that a lane has not admitted, and runs or refuses them later.
//!
//! Most leave their batch before they are validated, and stay encoded, so a refusal costs a small part of a get.
//! A write in the queue has not been sent to the sequencer, so its refusal is definite.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::pipeline::RequestView;
use logkv_protocol::{Error, Result, TenantHash};
use logkv_storage::batch_disk_reads;

use super::lane::{Lane, LaneAdmission, OverflowAction};
use super::overflow_queue::OverflowEntry;
use super::reads::{LocalRead, Schedule};
use super::{LARGE_BATCH_BYTES, Pipeline, decode_batch};
use crate::Reservation;

/// A lane that admits no request has a queue that lasts longer.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The small requests that are released between two yields. One batch at a time would need system calls of its own.
const REQUESTS_PER_TURN: usize = 256;

pub(super) struct EncodedRequest {
    /// In its batch. Two requests may have the same `id`.
    index: usize,
    id: u64,
    tenant_hash: TenantHash,
}

/// The requests of one batch whose tenants are above their usage limit.
pub(super) enum Overflow {
    /// The batch, and those of its requests that were not admitted at their arrival, in order.
    Arrivals(Bytes, Vec<EncodedRequest>),
    /// Reads that were not admitted when their turn came.
    Reads(Vec<LocalRead>),
}

pub(super) type QueuedOverflow = (Overflow, Schedule, Reservation);

impl Overflow {
    /// Yields the ID and the tenant of each request.
    fn iterate_requests(&self) -> impl Iterator<Item = (u64, TenantHash)> {
        let (arrivals, reads) = match self {
            Self::Arrivals(_, requests) => (&requests[..], &[][..]),
            Self::Reads(reads) => (&[][..], &reads[..]),
        };
        (arrivals.iter().map(|request| (request.id, request.tenant_hash)))
            .chain(reads.iter().map(|local| (local.id, local.read.tenant_hash)))
    }

    fn count_requests(&self) -> usize {
        match self {
            Self::Arrivals(_, requests) => requests.len(),
            Self::Reads(reads) => reads.len(),
        }
    }

    fn get_heap_size(&self) -> usize {
        match self {
            Self::Arrivals(batch, requests) => batch.len() + size_of_val(&requests[..]),
            Self::Reads(reads) => {
                reads.iter().map(|local| size_of_val(local) + local.read.get_heap_size()).sum()
            }
        }
    }
}

impl Pipeline {
    /// Queues those `requests` of `batch` that `admission` does not admit, and removes them.
    pub(super) fn queue_excess_arrivals(
        self: &Arc<Self>,
        (batch, requests): (&Bytes, &mut Vec<(u64, RequestView<'_>)>),
        admission: &LaneAdmission<'_>,
        schedule: Schedule,
    ) {
        if !admission.has_limit() {
            return;
        }
        // The requests are not authorized yet, and a token must learn nothing of another tenant's usage.
        let token_tenant = self.session.get_token_tenant();
        let (mut excess, mut index) = (Vec::with_capacity(requests.len()), 0);
        requests.retain(|(id, request)| {
            let name = token_tenant
                .unwrap_or_else(|| self.session.parse_forwarded_name(request.get_tenant()).0);
            let tenant_hash = TenantHash::from_name(name.as_bytes());
            let is_admitted = admission.try_admit_request(tenant_hash, 0);
            if !is_admitted {
                excess.push(EncodedRequest { index, id: *id, tenant_hash });
            }
            index += 1;
            is_admitted
        });
        excess.shrink_to_fit();
        self.queue_overflow(Overflow::Arrivals(batch.clone(), excess), schedule);
    }

    /// Queues `overflow` in the lane of `schedule`.
    pub(super) fn queue_overflow(self: &Arc<Self>, overflow: Overflow, schedule: Schedule) {
        let request_count = overflow.count_requests();
        if request_count == 0 {
            return;
        }
        let (lane, environment) = (self.get_lane(schedule), &self.session.get_state().environment);
        let now = environment.get_instant();
        if lane.is_overloaded(now) && !lane.memory.has_capacity() {
            return self.refuse_overflow(&overflow);
        }
        let size_bytes = size_of::<OverflowEntry<QueuedOverflow>>() + overflow.get_heap_size();
        // A write that is sent just before its deadline would have an unknown outcome.
        let Schedule { start, deadline, .. } = schedule;
        let expiry_instant = start + deadline.map_or(AVAILABILITY_TIMEOUT, |end| end - start) / 2;
        let item = (overflow, schedule, lane.memory.reserve_bytes(size_bytes));
        if lane.push_overflow(OverflowEntry { start, expiry_instant, request_count, item }, now) {
            let pipeline = self.clone();
            environment
                .spawn(async move { pipeline.drain_overflow(pipeline.get_lane(schedule)).await });
        }
    }

    async fn drain_overflow(self: &Arc<Self>, lane: &Lane) {
        let environment = &self.session.get_state().environment;
        let (is_main_lane, mut released_count) = (std::ptr::eq(lane, &self.main_lane), 0);
        loop {
            // Released requests must not queue for the client or for each other.
            let has_capacity = self.outbox.has_capacity(lane.max_queued_bytes)
                && (is_main_lane || self.large_read_permits.available_permits() > 0);
            match lane.poll_overflow(has_capacity, environment.get_instant()) {
                OverflowAction::Refuse(batches) => {
                    batches.into_iter().for_each(|(overflow, ..)| self.refuse_overflow(&overflow));
                    tokio::task::yield_now().await;
                }
                OverflowAction::Release((overflow, schedule, _memory)) => {
                    released_count += overflow.count_requests();
                    let is_large = matches!(&overflow, Overflow::Arrivals(batch, _) if batch.len() > LARGE_BATCH_BYTES);
                    self.release_overflow(overflow, schedule).await;
                    if is_main_lane && !is_large && released_count < REQUESTS_PER_TURN {
                        continue;
                    }
                    // The next releases then follow the tasks of these in the threads' queue.
                    tokio::task::yield_now().await;
                }
                OverflowAction::Wait => environment.sleep(POLL_INTERVAL).await,
                OverflowAction::End => return,
            }
            released_count = 0;
        }
    }

    fn refuse_overflow(&self, overflow: &Overflow) {
        let admission = &self.session.get_state().admission;
        let error = admission.refuse_requests(overflow.iterate_requests().map(|(_, hash)| hash));
        self.fail_overflow(overflow, &error);
    }

    fn fail_overflow(&self, overflow: &Overflow, error: &Error) {
        self.fail_reads(overflow.iterate_requests().map(|(id, _)| id), error);
    }

    /// A local read passes its lane's admission again when its turn comes.
    async fn release_overflow(self: &Arc<Self>, overflow: Overflow, schedule: Schedule) {
        let environment = &self.session.get_state().environment;
        let schedule = Schedule { ready_instant: environment.get_instant(), ..schedule };
        match overflow {
            Overflow::Reads(reads) => {
                let pipeline = self.clone();
                let schedule = Schedule { has_overflowed: true, ..schedule };
                environment.spawn(batch_disk_reads(async move {
                    pipeline.run_reads(reads, schedule).await;
                }));
            }
            Overflow::Arrivals(ref batch, ref excess) => {
                let start = async {
                    let mut requests = decode_batch(batch).await?.requests;
                    let (mut excess, mut index) = (excess.iter().peekable(), 0);
                    requests.retain(|_| {
                        index += 1;
                        excess.next_if(|request| request.index == index - 1).is_some()
                    });
                    self.check_runnable(schedule.deadline)?;
                    self.start_requests(requests, None, schedule).await;
                    Result::Ok(())
                };
                if let Err(error) = start.await {
                    self.fail_overflow(&overflow, &error);
                }
            }
        }
    }
}
