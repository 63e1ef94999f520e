//! The reads of one batch that wait for the disk, which continue in the batch's task.
//!
//! The disk's queue bounds their number and their duration, so they need neither a task nor a timer. A read
//! that waits for anything else leaves the batch, and is repeated as a waiting request.
//!
//! A message costs both ends more than several reads do. So on a busy node, a batch's responses wait for each other
//! for up to [`MAX_RESPONSE_DELAY`], unless the disk is congested and would probably exceed that (journal/miss-path.md).

use std::cell::LazyCell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use logkv_index::{GetOutcome, ShardIndex, StagedGets};
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{ErrorCode, Result};
use logkv_runtime::{sample_cpu_time, try_without_bucket};
use logkv_storage::{charge_read, has_pending_disk_reads};

use super::Pipeline;
use super::read_results::ReadResults;
use super::reads::{LocalRead, Schedule};
use super::waiting_requests::count_permits;
use crate::node::NodeState;

/// About as many end together.
const MAX_PRESIZED_READS: usize = 16;
/// Two or three consecutive reads of a local disk. The timer rounds it up to a millisecond of the clock.
const MAX_RESPONSE_DELAY: Duration = Duration::from_millis(1);

/// Its output has no result if the read must leave the batch.
pub(super) type ReadAttempt<'a> = BoxFuture<'a, (LocalRead, Option<Result<Outcome>>)>;

/// Reads from memory and from the disk.
pub(super) fn attempt_read<'a>(
    state: &'a NodeState,
    index: &'a ShardIndex,
    local: LocalRead,
) -> ReadAttempt<'a> {
    Box::pin(async move {
        let result = {
            let (LocalRead { read, txid, .. }, mut permit) = (&local, None);
            // A read of many rows holds those that it has while it waits for the others.
            let mut has_memory = || {
                let (pages, row_count) = (&state.admission.disk_pages, read.get_max_row_count());
                if row_count > 1 && permit.is_none() {
                    permit = pages.try_acquire_permits(read.tenant_hash, count_permits(row_count));
                }
                row_count <= 1 || permit.is_some()
            };
            let execution = pin!(read.execute(state, index, [*txid; 2]));
            let attempt =
                try_without_bucket(execution, || has_pending_disk_reads() && has_memory());
            charge_read(read.tenant_hash.0, read.condition_count.is_some(), attempt).await
        };
        (local, result)
    })
}

/// The reads of a batch that have no result yet.
struct PendingReads<'a> {
    state: &'a NodeState,
    gets: StagedGets<'a, LocalRead>,
    /// The other reads. `None` until there is one, since even an empty set allocates.
    attempts: Option<FuturesUnordered<ReadAttempt<'a>>>,
}

impl PendingReads<'_> {
    fn count_reads(&self) -> usize {
        self.gets.count_gets() + self.attempts.as_ref().map_or(0, FuturesUnordered::len)
    }

    /// Advances the runnable gets, and adds those that end to `results`. They fail if `check` has.
    fn run_gets(&mut self, results: &mut ReadResults<'_>, check: &Result<()>) {
        let Self { state, gets, attempts } = self;
        let get_count = gets.iterate_runnable_gets().len() as u32;
        if get_count == 0 {
            return;
        }
        let ((), cpu_time) = sample_cpu_time(|| gets.run_stages());
        let activity = state.log.get_activity();
        for local in gets.iterate_runnable_gets().filter(|_| !cpu_time.is_zero()) {
            activity.count_cpu_time(local.read.get_tenant(), cpu_time / get_count);
        }
        gets.take_outcomes(|index, local, outcome| match (outcome, check) {
            (_, Err(error)) => results.add_result(local, Some(Err(error.clone()))),
            (GetOutcome::Found(version), _) => {
                results.add_version(&local, version.as_ref().map(|(txid, value)| (*txid, &**value)))
            }
            (GetOutcome::Refused(error), _) => {
                if error.get_code() == ErrorCode::Throttled {
                    activity.count_refusal(local.read.get_tenant());
                }
                results.add_result(local, Some(Err(error)));
            }
            (GetOutcome::Abandoned, _) => {
                attempts.get_or_insert_default().push(attempt_read(state, index, local))
            }
        });
    }
}

pub(super) struct DiskReads<'a> {
    pipeline: &'a Arc<Pipeline>,
    reads: PendingReads<'a>,
    results: ReadResults<'a>,
    /// Until it ends, `results` wait for the other reads.
    response_timer: Option<BoxFuture<'static, ()>>,
}

impl<'a> DiskReads<'a> {
    pub fn new(pipeline: &'a Arc<Pipeline>, schedule: Schedule) -> Self {
        let state = pipeline.session.get_state();
        let reads = PendingReads { state, gets: StagedGets::default(), attempts: None };
        Self {
            pipeline,
            reads,
            results: ReadResults::new(pipeline, schedule),
            response_timer: None,
        }
    }

    pub fn add_attempt(&mut self, attempt: ReadAttempt<'a>) {
        self.reads.attempts.get_or_insert_default().push(attempt);
    }

    /// Adds a get that has no row. Returns whether [`Self::run_new_gets`] is due.
    pub fn add_get(&mut self, index: &'a ShardIndex, local: LocalRead) -> bool {
        self.reads.gets.add_get(index, local)
    }

    /// Adds the gets of [`Self::add_get`] that need no I/O to `results`, and starts the others' disk reads.
    pub fn run_new_gets(&mut self, results: &mut ReadResults<'_>) {
        self.reads.run_gets(results, &Ok(()));
    }

    /// Sends the last `results` that have needed no I/O, now or with those of [`Self::finish_reads`].
    pub fn add_memory_results(&mut self, mut results: ReadResults<'a>) {
        let NodeState { environment, cache, .. } = self.reads.state;
        if self.reads.count_reads() > 0
            && environment.has_concurrent_requests()
            && !cache.is_disk_congested()
        {
            self.response_timer = Some(environment.sleep(MAX_RESPONSE_DELAY));
            std::mem::swap(&mut self.results, &mut results);
        }
        results.flush_results();
    }

    /// Waits for `future`, and continues the reads meanwhile, since they may hold what other reads wait for.
    pub async fn run_beside<F: Future>(&mut self, future: F) -> F::Output {
        let mut future = pin!(future);
        poll_fn(|context| {
            let poll = future.as_mut().poll(context);
            if poll.is_pending() {
                let _ = self.poll_reads(context);
            }
            poll
        })
        .await
    }

    pub async fn finish_reads(mut self) {
        poll_fn(|context| self.poll_reads(context)).await;
    }

    /// Answers the reads that have ended in one message. It is ready once none remains.
    fn poll_reads(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Self { pipeline, reads, results, response_timer } = self;
        // Any number of reads may have started before the outbox filled, or the token was revoked.
        let check =
            LazyCell::new(|| pipeline.session.check_token().and(pipeline.outbox.check_capacity()));
        let mut polled_count = 0;
        while !results.is_full() && reads.gets.poll_disk_reads(&mut polled_count, context) {
            results.reserve_rows(reads.count_reads().min(MAX_PRESIZED_READS));
            reads.run_gets(results, &check);
        }
        while !results.is_full()
            && let Some(attempts) = &mut reads.attempts
            && let Poll::Ready(Some((local, result))) = attempts.poll_next_unpin(context)
        {
            results.reserve_rows(
                local.read.get_max_row_count() + attempts.len().min(MAX_PRESIZED_READS),
            );
            results.add_result(local, result.map(|result| check.clone().and(result)));
        }
        if results.is_full() {
            context.waker().wake_by_ref();
        }
        let has_ended = reads.count_reads() == 0;
        response_timer.take_if(|timer| has_ended || timer.poll_unpin(context).is_ready());
        if response_timer.is_none() || results.is_full() {
            results.flush_results();
        }
        if has_ended { Poll::Ready(()) } else { Poll::Pending }
    }
}
