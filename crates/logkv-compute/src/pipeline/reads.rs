//! The gets and scans of one batch that this node serves.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrayvec::ArrayVec;
use logkv_feed::LatestTxid;
use logkv_index::GetRequest;
use logkv_log::shard::ShardId;
use logkv_protocol::limits::{AVAILABILITY_TIMEOUT, MIN_BACKLOG_AGE};
use logkv_protocol::v1::ClockSample;
use logkv_protocol::{Error, Result, Tenant, Txid};
use logkv_runtime::{HeldRequests, Instant, prefetch_value};
use logkv_storage::batch_disk_reads;
use tokio::sync::SemaphorePermit;

use super::Pipeline;
use super::executor::ReadExecutor;
use super::forwarded_reads::ForwardedReads;
use super::lane::{Lane, LaneAdmission};
use super::outbox::Responses;
use super::waiting_requests::Work;
use super::wake_timer::WakeTimer;
use crate::node::NodeState;
use crate::read::{Progress, Read, SnapshotSource};
use crate::routing::RoutingTable;

/// A batch that has waited this long for its barrier waits at most as long for all its replicas.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(300);
const BACKLOG_YIELD_TIME: Duration = Duration::from_millis(2);
/// A larger batch is divided among threads.
const MAX_READS_PER_TASK: usize = 512;

/// A scan that may return more rows is a large read.
const MAX_SMALL_READ_ROWS: usize = 100;

/// The reads whose rows are prefetched together.
const PREFETCH_READ_COUNT: usize = 32;

pub(super) struct LocalRead {
    pub id: u64,
    pub read: Read,
    /// The snapshot. For a latest read it is set from the barrier.
    pub txid: Txid,
}

impl GetRequest for LocalRead {
    fn get_target(&self) -> (Tenant<'_>, &[u8], Txid) {
        (self.read.get_tenant(), self.read.get_key().expect("only a get is staged"), self.txid)
    }
}

/// When and where some reads wait.
#[derive(Clone, Copy)]
pub(super) struct Schedule {
    pub start: Instant,
    /// Their arrival, moved later by the time for which they waited for something other than a thread
    /// or the client.
    pub ready_instant: Instant,
    /// When the client stops waiting.
    pub deadline: Option<Instant>,
    pub is_large: bool,
    /// Whether an outage has held them back.
    pub is_backlog: bool,
    /// Whether they are a backlog that runs only while new reads do not queue.
    pub yields: bool,
    /// Whether they have waited in their lane's overflow queue.
    pub has_overflowed: bool,
}

#[derive(Default)]
pub(super) struct LocalReads {
    small: ReadGroup,
    large: ReadGroup,
}

#[derive(Default)]
struct ReadGroup {
    latest: Vec<LocalRead>,
    /// Reads at a txid that is known to be committed, which need no sequencer.
    committed: Vec<LocalRead>,
}

impl LocalReads {
    pub fn reserve_capacity(&mut self, read_count: usize) {
        self.small.latest.reserve(read_count);
    }

    /// Adds `read` to `waiting_requests` instead if it cannot share its snapshot.
    pub fn add_read(
        &mut self,
        pipeline: &Pipeline,
        id: u64,
        read: Read,
        waiting_requests: &mut Vec<(u64, Work)>,
    ) -> Result<()> {
        let state = pipeline.session.get_state();
        let is_large = read.get_max_row_count() > MAX_SMALL_READ_ROWS;
        let group = if is_large { &mut self.large } else { &mut self.small };
        let (reads, txid) = match read.find_snapshot(state) {
            SnapshotSource::Latest => (&mut group.latest, Txid::ZERO),
            SnapshotSource::Committed(txid) => (&mut group.committed, txid),
            SnapshotSource::Points => {
                waiting_requests.push((id, Work::Read(read, Progress::New)));
                return Ok(());
            }
        };
        read.check_rate(state)?;
        reads.push(LocalRead { id, read, txid });
        Ok(())
    }
}

/// Waits until the loaded replicas of `reads` have applied their txids. After a takeover, all replicas
/// are briefly behind the first barrier, and a task for each batch and shard would cost several times
/// as much as the reads.
async fn wait_for_replicas(state: &NodeState, reads: &[LocalRead]) {
    let table = Arc::clone(&state.routing.get_table());
    for read in reads {
        if let Some(shard) = table.find_shard(read.read.tenant_hash)
            && let (Some(replica), Some(index)) = (&shard.replica, &shard.index)
            && index.get_applied_txid() < read.txid
        {
            drop(replica.wait_for_txid(read.txid).await);
        }
    }
}

/// Yields `reads` in parts of at most [`MAX_READS_PER_TASK`].
fn split_reads(mut reads: Vec<LocalRead>) -> impl Iterator<Item = Vec<LocalRead>> {
    std::iter::from_fn(move || match reads.len() {
        0 => None,
        1..=MAX_READS_PER_TASK => Some(mem::take(&mut reads)),
        length => Some(reads.split_off(length - MAX_READS_PER_TASK)),
    })
}

/// Prefetches the rows of the first [`PREFETCH_READ_COUNT`] of `reads`.
fn prefetch_rows(state: &NodeState, table: &RoutingTable, reads: &[LocalRead]) {
    let reads = &reads[..reads.len().min(PREFETCH_READ_COUNT)];
    prefetch_value(reads);
    let compute_hash = |LocalRead { read, .. }: &LocalRead| {
        let index = table.find_shard(read.tenant_hash)?.index.as_ref()?;
        Some(index.compute_row_hash(read.get_tenant(), read.get_key()?))
    };
    let hashes: ArrayVec<_, PREFETCH_READ_COUNT> = reads.iter().filter_map(compute_hash).collect();
    state.index_context.prefetch_rows(&hashes);
}

impl Pipeline {
    pub(super) fn start_local_reads(
        self: &Arc<Self>,
        reads: LocalReads,
        client_clock: Option<ClockSample>,
        schedule: Schedule,
    ) {
        for (group, is_large) in [(reads.large, true), (reads.small, false)] {
            self.start_read_group(group, client_clock, Schedule { is_large, ..schedule });
        }
    }

    /// Returns the lane that admits the requests of `schedule`.
    pub(super) fn get_lane(&self, schedule: Schedule) -> &Lane {
        if schedule.is_large && !schedule.is_backlog {
            &self.large_read_lane
        } else {
            &self.main_lane
        }
    }

    /// Waits until the outbox has capacity for the lane of `schedule`. Fails if no read may run by then.
    pub(super) async fn admit_reads(&self, schedule: Schedule) -> Result<LaneAdmission<'_>> {
        let state = self.session.get_state();
        let is_limited = schedule.is_large || schedule.is_backlog;
        let lane = if is_limited { &self.large_read_lane } else { &self.main_lane };
        self.outbox.wait_for_capacity(lane.max_queued_bytes).await;
        self.check_runnable(schedule.deadline)?;
        Ok(match schedule.is_backlog {
            // Its own delay rises while it drains, which is not overload.
            true => self.main_lane.admit_backlog(state),
            false => lane.admit_reads(state, schedule.ready_instant),
        })
    }

    /// Waits until `count` reads that an outage has held may run, unless they were paced before.
    pub(super) async fn join_backlog(&self, schedule: &mut Schedule, count: usize) {
        schedule.yields = true;
        if !mem::replace(&mut schedule.is_backlog, true) {
            let Schedule { start, deadline, .. } = *schedule;
            let deadline = deadline.unwrap_or(start + AVAILABILITY_TIMEOUT);
            let backlog = &self.session.get_state().backlog;
            backlog.wait_for_release(HeldRequests { start, deadline, count }).await;
        }
    }

    /// Waits in the queue of `schedule`, if it has one. Fails if no read may run by then.
    async fn wait_for_permit(&self, schedule: Schedule) -> Result<Option<SemaphorePermit<'_>>> {
        let permits = match schedule {
            Schedule { is_large: true, .. } => &self.large_read_permits,
            Schedule { is_backlog: true, .. } => &self.backlog_permit,
            _ => return Ok(None),
        };
        let permit = permits.acquire().await.ok();
        let environment = &self.session.get_state().environment;
        let deadline = schedule.deadline.unwrap_or(schedule.start + AVAILABILITY_TIMEOUT);
        while schedule.yields
            && !schedule.is_large
            && let now = environment.get_instant()
            && now + MIN_BACKLOG_AGE < deadline
            && self.main_lane.has_queue(now)
        {
            environment.sleep(BACKLOG_YIELD_TIME).await;
        }
        if schedule.is_backlog {
            // Its delay is never overload, so nothing else limits a tenant with many pipelines.
            self.wait_for_turn().await;
            // The task that the previous holder woke would otherwise run before all others.
            tokio::task::yield_now().await;
        }
        self.check_runnable(schedule.deadline).map(|()| permit)
    }

    /// Starts one task for an ordinary batch, whose responses then share a message.
    fn start_read_group(
        self: &Arc<Self>,
        reads: ReadGroup,
        client_clock: Option<ClockSample>,
        schedule: Schedule,
    ) {
        let state = self.session.get_state();
        let (mut latest, mut committed) = (split_reads(reads.latest), split_reads(reads.committed));
        while let (latest, committed) = (latest.next(), committed.next())
            && (latest.is_some() || committed.is_some())
        {
            let (mut ready, mut waiting) = (committed.unwrap_or_default(), None);
            match latest.map(|reads| (reads, state.log.find_latest_txid(client_clock))) {
                Some((mut reads, LatestTxid::Known(txid))) => {
                    reads.iter_mut().for_each(|read| read.txid = txid);
                    reads.append(&mut ready);
                    ready = reads;
                }
                latest => waiting = latest,
            }
            let pipeline = self.clone();
            state.environment.spawn(batch_disk_reads(async move {
                let serve_ready = async {
                    if !ready.is_empty() {
                        pipeline.serve_reads(ready, schedule).await;
                    }
                };
                let serve_waiting = async {
                    if let Some((reads, txid)) = waiting {
                        Box::pin(pipeline.serve_after_barrier(reads, txid, schedule)).await;
                    }
                };
                futures::future::join(serve_ready, serve_waiting).await;
            }));
        }
    }

    async fn serve_after_barrier(
        self: &Arc<Self>,
        mut reads: Vec<LocalRead>,
        txid: LatestTxid,
        mut schedule: Schedule,
    ) {
        let state = self.session.get_state();
        let wait_start = state.environment.get_instant();
        let timer = WakeTimer::new(&state.environment, wait_start);
        match timer.wait_for(state.wait_for_barrier(txid)).await {
            Ok(txid) => reads.iter_mut().for_each(|read| read.txid = txid),
            Err(error) => return self.fail_reads(reads.iter().map(|read| read.id), &error),
        }
        if timer.get_wake_instant() - wait_start > CATCH_UP_TIMEOUT {
            let catch_up = wait_for_replicas(state, &reads);
            timer.wait_for(state.environment.timeout(CATCH_UP_TIMEOUT, catch_up)).await.ok();
        }
        let wait_time = timer.get_wake_instant() - wait_start;
        schedule.ready_instant = schedule.ready_instant + wait_time;
        if wait_time >= MIN_BACKLOG_AGE {
            self.join_backlog(&mut schedule, reads.len()).await;
        }
        self.serve_reads(reads, schedule).await;
    }

    pub(super) fn fail_reads(&self, ids: impl Iterator<Item = u64>, error: &Error) {
        let mut responses = Responses::default();
        responses.push_errors(ids, error);
        self.outbox.send_responses(responses);
    }

    /// Serves the reads in order. Those of a shard that has not applied their txid wait for it in
    /// another task, so that they delay no other shard.
    async fn serve_reads(self: &Arc<Self>, mut reads: Vec<LocalRead>, schedule: Schedule) {
        if !self.session.get_state().routing.is_warm.load(Relaxed) {
            self.hold_cold_reads(&mut reads, schedule);
        }
        self.run_reads(reads, schedule).await;
    }

    /// Like [`Self::serve_reads`], and holds no read for a replica that is loading.
    pub(super) async fn run_reads(self: &Arc<Self>, reads: Vec<LocalRead>, schedule: Schedule) {
        let permit = match self.wait_for_permit(schedule).await {
            Ok(permit) => permit,
            Err(error) => return self.fail_reads(reads.iter().map(|read| read.id), &error),
        };
        let table = Arc::clone(&self.session.get_state().routing.get_table());
        let mut executor = ReadExecutor::start(self, &reads, schedule).await;
        let mut deferred = BTreeMap::<ShardId, Vec<LocalRead>>::new();
        let (state, read_count) = (self.session.get_state(), reads.len() as u64);
        let sample_index = (state.environment.get_random_u64() % read_count.max(1)) as usize;
        let mut reads = reads.into_iter();
        for read_index in 0..reads.len() {
            if read_index % PREFETCH_READ_COUNT == 0 {
                prefetch_rows(state, &table, reads.as_slice());
            }
            let mut read = reads.next().expect("read_index is below the length");
            let shard =
                table.find_shard(read.read.tenant_hash).expect("a table with a shard has all");
            // A random read stands for all, since every thread updates these counters.
            if let Some(replica) = shard.replica.as_ref().filter(|_| read_index == sample_index) {
                replica.read_count.fetch_add(read_count, Relaxed);
            }
            // The row cache no longer has the versions at the txid of the first barrier after an outage.
            if (schedule.is_backlog || schedule.has_overflowed)
                && read.read.get_point().is_none()
                && let Some(index) = &shard.index
            {
                read.txid =
                    read.txid.max(index.get_applied_txid().min(state.log.get_settings_txid()));
            }
            match shard.index.as_ref().filter(|index| index.get_applied_txid() >= read.txid) {
                Some(index) => executor.add_read(index, read).await,
                None => deferred.entry(shard.id).or_default().push(read),
            }
        }
        let disk_reads = executor.finish_memory_reads();
        deferred.into_values().for_each(|reads| self.defer_reads(reads, schedule));
        drop((permit, reads));
        disk_reads.finish_reads().await;
    }

    fn forward_reads(self: &Arc<Self>, reads: Vec<LocalRead>, schedule: Schedule) {
        if let Err(error) = self.check_runnable(schedule.deadline) {
            return self.fail_reads(reads.iter().map(|read| read.id), &error);
        }
        let mut forwarded = ForwardedReads::default();
        reads.into_iter().for_each(|local| forwarded.add_read(&self.session, local.id, local.read));
        forwarded.submit_reads(self);
    }

    /// Serves the reads of one shard once it has applied their txids, or forwards them once other nodes serve it.
    fn defer_reads(self: &Arc<Self>, reads: Vec<LocalRead>, schedule: Schedule) {
        let txid = reads.iter().map(|read| read.txid).max().unwrap_or_default();
        let pipeline = self.clone();
        self.session.get_state().environment.spawn(batch_disk_reads(async move {
            let (state, hash) = (pipeline.session.get_state(), reads[0].read.tenant_hash);
            let now = state.environment.get_instant();
            let timeout = schedule.deadline.map_or(AVAILABILITY_TIMEOUT, |deadline| deadline - now);
            let may_forward = !pipeline.session.is_forwarded();
            let index = state.acquire_read_index((hash, txid), timeout, may_forward);
            let Some(outcome) = state.limit_read_wait(hash, index).await.transpose() else {
                return pipeline.forward_reads(reads, schedule);
            };
            let ready_instant = state.environment.get_instant();
            // They are not paced, because a replica that lags releases them at the rate of their arrival.
            let is_backlog =
                schedule.is_backlog || ready_instant - schedule.start >= MIN_BACKLOG_AGE;
            let schedule = Schedule { ready_instant, is_backlog, ..schedule };
            let permit = pipeline.wait_for_permit(schedule).await;
            let mut executor = ReadExecutor::start(&pipeline, &reads, schedule).await;
            match permit.as_ref().and(outcome.as_ref()) {
                Ok(index)
                    if reads
                        .iter()
                        .all(|read| index.get_range().contains(read.read.tenant_hash)) =>
                {
                    for read in reads {
                        executor.add_read(index, read).await;
                    }
                }
                // The shard was split.
                Ok(_) => reads.into_iter().for_each(|read| executor.repeat_read(read)),
                Err(error) => pipeline.fail_reads(reads.iter().map(|read| read.id), error),
            }
            let disk_reads = executor.finish_memory_reads();
            drop(permit);
            disk_reads.finish_reads().await;
        }));
    }
}
