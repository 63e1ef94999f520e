//! The reads of one batch that wait for the disk, which continue in the batch's task.
//!
//! The disk's queue bounds their number and their duration, so they need neither a task nor a timer. A read
//! that waits for anything else leaves the batch, and is repeated as a waiting request.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use logkv_index::ShardIndex;
use logkv_protocol::Result;
use logkv_protocol::v1::response::Outcome;
use logkv_runtime::try_without_bucket;
use logkv_storage::{charge_read, has_pending_disk_reads};

use super::Pipeline;
use super::read_results::ReadResults;
use super::reads::{LocalRead, Schedule};
use super::waiting_requests::count_permits;
use crate::node::NodeState;

/// About as many end together.
const MAX_PRESIZED_READS: usize = 16;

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

pub(super) struct DiskReads<'a> {
    pipeline: &'a Arc<Pipeline>,
    /// `None` until there is one, since even an empty set allocates.
    attempts: Option<FuturesUnordered<ReadAttempt<'a>>>,
    results: ReadResults<'a>,
}

impl<'a> DiskReads<'a> {
    pub fn new(pipeline: &'a Arc<Pipeline>, schedule: Schedule) -> Self {
        Self { pipeline, attempts: None, results: ReadResults::new(pipeline, schedule) }
    }

    pub fn add_attempt(&mut self, attempt: ReadAttempt<'a>) {
        self.attempts.get_or_insert_default().push(attempt);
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
        let Self { pipeline, attempts: Some(attempts), results } = self else {
            return Poll::Ready(());
        };
        // Any number of reads may have started before the outbox filled, or the token was revoked.
        let check_stream = || pipeline.session.check_token().and(pipeline.outbox.check_capacity());
        let mut check = None;
        while !results.is_full()
            && let Poll::Ready(Some((local, result))) = attempts.poll_next_unpin(context)
        {
            let check = check.get_or_insert_with(check_stream);
            results.reserve_rows(
                local.read.get_max_row_count() + attempts.len().min(MAX_PRESIZED_READS),
            );
            results.add_result(local, result.map(|result| check.clone().and(result)));
        }
        if results.is_full() {
            context.waker().wake_by_ref();
        }
        results.flush_results();
        if attempts.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }
}
