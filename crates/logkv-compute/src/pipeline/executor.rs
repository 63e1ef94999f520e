//! Runs local reads whose snapshots are applied, and collects their responses.
//!
//! A get that is in the row cache is answered at once. The other reads run in interleaved groups.

use std::mem;
use std::sync::Arc;

use logkv_index::ShardIndex;
use logkv_protocol::Result;
use logkv_runtime::interleave;

use super::Pipeline;
use super::lane::LaneAdmission;
use super::outbox::Responses;
use super::reads::{LocalRead, Schedule};
use super::waiting_requests::Work;
use crate::read::Progress;
use crate::statistics::OperationKind;

/// More would exceed the misses that a processor can have in flight. A group's responses are queued
/// without waiting for the client, so this also bounds their memory.
const MAX_INTERLEAVED_READS: usize = 8;
/// Sizes a response buffer, which then rarely grows.
const TYPICAL_ROW_BYTES: usize = 1536;
/// One read stands for this many in its tenant's usage, whose counters all threads update.
const READS_PER_USAGE_SAMPLE: usize = 8;

pub(super) struct ReadExecutor<'a> {
    pipeline: &'a Arc<Pipeline>,
    /// Not queued yet.
    responses: Responses,
    /// The next interleaved group.
    group: Vec<(&'a ShardIndex, LocalRead)>,
    waiting_reads: Vec<(u64, Work)>,
    get_count: usize,
    scan_count: usize,
    /// Starts at a random value, so that each read is equally likely to be a sample.
    sample_phase: usize,
    schedule: Schedule,
    /// `None` once responses were queued, until the outbox has capacity again.
    admission: Option<Result<LaneAdmission<'a>>>,
}

impl<'a> ReadExecutor<'a> {
    pub async fn start(
        pipeline: &'a Arc<Pipeline>,
        reads: &[LocalRead],
        schedule: Schedule,
    ) -> Self {
        let admission = Some(pipeline.admit_reads(schedule).await);
        let mut responses = Responses::default();
        let row_count: usize = reads.iter().map(|read| read.read.get_max_row_count()).sum();
        responses.reserve_bytes(row_count * TYPICAL_ROW_BYTES);
        let (group, waiting_reads, get_count, scan_count) = Default::default();
        let random_bits = pipeline.session.get_state().environment.get_random_u64();
        Self {
            pipeline,
            responses,
            group,
            waiting_reads,
            get_count,
            scan_count,
            sample_phase: random_bits as usize % READS_PER_USAGE_SAMPLE,
            schedule,
            admission,
        }
    }

    pub async fn add_read(&mut self, index: &'a ShardIndex, local: LocalRead) {
        if self.admission.is_none() {
            self.admission = Some(self.pipeline.admit_reads(self.schedule).await);
            self.responses.reserve_bytes(usize::MAX);
        }
        let (LocalRead { id, read, txid }, state) = (&local, self.pipeline.session.get_state());
        self.sample_phase = (self.sample_phase + 1) % READS_PER_USAGE_SAMPLE;
        let lane = match self.admission.as_ref().expect("admission was just set") {
            Ok(lane) => lane,
            Err(error) => return self.responses.push(*id, Err(error.clone())),
        };
        let cost = match self.sample_phase {
            // A few samples can raise a light tenant above the limit.
            _ if lane.is_overloaded => 1,
            0 => READS_PER_USAGE_SAMPLE,
            _ => 0,
        };
        if let Err(error) = lane.admit_request(read.tenant_hash, cost) {
            return self.responses.push(*id, Err(error));
        }
        if let Some(key) = read.get_key()
            && state.check_retention(read.get_tenant(), *txid).is_ok()
            && index.get_cached((read.get_tenant(), key), *txid, |version| {
                self.responses.push_get(*id, version, *txid);
            })
        {
            return self.count_response(OperationKind::Get);
        }
        self.group.reserve(MAX_INTERLEAVED_READS - self.group.len());
        self.group.push((index, local));
        if self.group.len() == MAX_INTERLEAVED_READS || self.schedule.is_large {
            self.execute_group().await;
        }
        if self.schedule.is_large {
            tokio::task::yield_now().await;
        }
    }

    /// Repeats a read that is not cached after the next flush. Its fetches continue meanwhile.
    pub fn repeat_read(&mut self, LocalRead { id, read, txid }: LocalRead) {
        self.waiting_reads.push((id, Work::Read(read, Progress::Admitted(txid))));
    }

    pub async fn finish_reads(mut self) {
        self.execute_group().await;
        self.flush_responses();
    }

    async fn execute_group(&mut self) {
        let (state, mut group) = (self.pipeline.session.get_state(), mem::take(&mut self.group));
        let reads =
            group.iter().map(|(index, local)| local.read.execute(state, index, [local.txid; 2]));
        let results = interleave(reads).await;
        for ((_, local), result) in group.drain(..).zip(results) {
            match result {
                Some(result) => {
                    self.responses.push(local.id, result);
                    self.count_response(local.read.get_kind());
                }
                None => self.repeat_read(local),
            }
        }
        self.group = group;
    }

    fn count_response(&mut self, kind: OperationKind) {
        match kind {
            OperationKind::Get => self.get_count += 1,
            OperationKind::Scan => self.scan_count += 1,
            _ => self.pipeline.record_requests(kind, 1, self.schedule.start),
        }
        if self.responses.is_full() || self.schedule.is_large {
            self.flush_responses();
        }
    }

    fn flush_responses(&mut self) {
        self.admission = None;
        self.pipeline.start_waiting_requests(mem::take(&mut self.waiting_reads), self.schedule);
        self.pipeline.outbox.send_responses(mem::take(&mut self.responses));
        let counts = [
            (OperationKind::Get, &mut self.get_count),
            (OperationKind::Scan, &mut self.scan_count),
        ];
        for (kind, count) in counts {
            self.pipeline.record_requests(kind, mem::take(count), self.schedule.start);
        }
    }
}
