//! Runs local reads whose snapshots are applied, and collects their responses.
//!
//! A get that is in the row cache is answered at once, and other gets are staged. The other reads run in interleaved
//! groups, until they end or wait for the disk.

use std::collections::VecDeque;
use std::sync::Arc;

use logkv_index::ShardIndex;
use logkv_protocol::Result;
use logkv_runtime::poll_in_turns;

use super::Pipeline;
use super::disk_reads::{DiskReads, ReadAttempt, attempt_read};
use super::lane::LaneAdmission;
use super::overflow::Overflow;
use super::read_results::ReadResults;
use super::reads::{LocalRead, Schedule};

/// More would exceed the misses that a processor can have in flight. A group's responses are queued
/// without waiting for the client, so this also bounds their memory.
const MAX_INTERLEAVED_READS: usize = 8;
/// One read stands for this many in its tenant's usage, whose counters all threads update.
const READS_PER_USAGE_SAMPLE: usize = 8;

pub(super) struct ReadExecutor<'a> {
    pipeline: &'a Arc<Pipeline>,
    results: ReadResults<'a>,
    /// The next interleaved group.
    group: VecDeque<ReadAttempt<'a>>,
    disk_reads: DiskReads<'a>,
    /// Those that the lane has not admitted.
    excess_reads: Vec<LocalRead>,
    /// Starts at a random value, so that each read is equally likely to be a sample.
    sample_phase: usize,
    schedule: Schedule,
    /// `None` once responses were queued, until the outbox has capacity again.
    admission: Option<Result<LaneAdmission<'a>>>,
    /// Whether the view's lease was valid at the last admission. A check reads three clocks.
    has_view_lease: bool,
}

fn has_view_lease(pipeline: &Pipeline) -> bool {
    let state = pipeline.session.get_state();
    state.log.check_view_lease(state.environment.get_instant()).is_ok()
}

impl<'a> ReadExecutor<'a> {
    pub async fn start(
        pipeline: &'a Arc<Pipeline>,
        reads: &[LocalRead],
        schedule: Schedule,
    ) -> Self {
        let admission = Some(pipeline.admit_reads(schedule).await);
        let mut results = ReadResults::new(pipeline, schedule);
        let row_count: usize = reads.iter().map(|read| read.read.get_max_row_count()).sum();
        results.reserve_rows(row_count);
        let random_bits = pipeline.session.get_state().environment.get_random_u64();
        Self {
            pipeline,
            results,
            group: VecDeque::new(),
            disk_reads: DiskReads::new(pipeline, schedule),
            excess_reads: Vec::new(),
            sample_phase: random_bits as usize % READS_PER_USAGE_SAMPLE,
            schedule,
            admission,
            has_view_lease: has_view_lease(pipeline),
        }
    }

    pub async fn add_read(&mut self, index: &'a ShardIndex, local: LocalRead) {
        if self.admission.is_none() {
            let admission = self.pipeline.admit_reads(self.schedule);
            self.admission = Some(Box::pin(self.disk_reads.run_beside(admission)).await);
            self.has_view_lease = has_view_lease(self.pipeline);
            self.results.responses.reserve_bytes(usize::MAX);
        }
        let (LocalRead { id, read, txid }, state) = (&local, self.pipeline.session.get_state());
        self.sample_phase = (self.sample_phase + 1) % READS_PER_USAGE_SAMPLE;
        let lane = match self.admission.as_ref().expect("admission was just set") {
            Ok(lane) => lane,
            Err(error) => return self.results.responses.push(*id, Err(error.clone())),
        };
        let cost = match self.sample_phase {
            // A few samples can raise a light tenant above the limit.
            _ if lane.is_overloaded => 1,
            0 => READS_PER_USAGE_SAMPLE,
            _ => 0,
        };
        if !lane.try_admit_request(read.tenant_hash, cost) {
            return self.excess_reads.push(local);
        }
        if let Some(key) = read.get_key()
            && self.has_view_lease
            && state.check_floor(read.get_tenant(), *txid).is_ok()
        {
            let add_version =
                |version: Option<(_, &[u8])>| self.results.add_version(&local, version);
            if index.get_cached((read.get_tenant(), key), *txid, add_version) {
                return self.flush_if_full();
            }
            if read.condition_count.is_none() {
                if self.disk_reads.add_get(index, local) {
                    self.run_gets();
                }
                return;
            }
        }
        self.group.reserve(MAX_INTERLEAVED_READS - self.group.len());
        self.group.push_back(attempt_read(state, index, local));
        if self.group.len() == MAX_INTERLEAVED_READS || self.schedule.is_large {
            self.execute_group();
        }
        if self.schedule.is_large {
            self.disk_reads.run_beside(tokio::task::yield_now()).await;
        }
    }

    /// Repeats a read in a task of its own after the next flush.
    pub fn repeat_read(&mut self, local: LocalRead) {
        self.results.add_result(local, None);
    }

    /// Runs the remaining reads as far as they need no I/O, and returns those that wait for the disk.
    pub fn finish_memory_reads(mut self) -> DiskReads<'a> {
        self.run_gets();
        self.execute_group();
        self.pipeline.queue_overflow(Overflow::Reads(self.excess_reads), self.schedule);
        self.disk_reads.add_memory_results(self.results);
        self.disk_reads
    }

    fn run_gets(&mut self) {
        self.disk_reads.run_new_gets(&mut self.results);
        self.flush_if_full();
    }

    fn execute_group(&mut self) {
        let mut group = std::mem::take(&mut self.group);
        poll_in_turns(&mut group, |outcome| match outcome {
            Ok((local, result)) => {
                self.results.add_result(local, result);
                self.flush_if_full();
            }
            Err(attempt) => self.disk_reads.add_attempt(attempt),
        });
        self.group = group;
    }

    fn flush_if_full(&mut self) {
        if self.results.is_full() {
            self.admission = None;
            self.results.flush_results();
        }
    }
}
