//! The results of local reads that are passed on together.

use std::mem;
use std::sync::Arc;

use logkv_index::GetRequest;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{Result, Txid};

use super::Pipeline;
use super::outbox::Responses;
use super::reads::{LocalRead, Schedule};
use super::waiting_requests::Work;
use crate::read::Progress;
use crate::statistics::OperationKind;
use crate::usage::BilledRead;

/// Sizes a response buffer, which then rarely grows.
const TYPICAL_ROW_BYTES: usize = 1536;

pub(super) struct ReadResults<'a> {
    pipeline: &'a Arc<Pipeline>,
    schedule: Schedule,
    pub responses: Responses,
    waiting_reads: Vec<(u64, Work)>,
    get_count: usize,
    scan_count: usize,
}

impl<'a> ReadResults<'a> {
    pub fn new(pipeline: &'a Arc<Pipeline>, schedule: Schedule) -> Self {
        let (responses, waiting_reads, get_count, scan_count) = Default::default();
        Self { pipeline, schedule, responses, waiting_reads, get_count, scan_count }
    }

    pub fn reserve_rows(&mut self, row_count: usize) {
        self.responses.reserve_bytes(row_count * TYPICAL_ROW_BYTES);
    }

    /// Without a `result`, the read is repeated in a task of its own after the next flush.
    pub fn add_result(&mut self, local: LocalRead, result: Option<Result<Outcome>>) {
        let LocalRead { id, read, txid } = local;
        match result {
            Some(result) => {
                self.pipeline.session.count_result(&BilledRead::new(&read), &result);
                self.responses.push(id, result);
                self.count_response(read.get_kind());
            }
            None => self.waiting_reads.push((id, Work::Read(read, Progress::Admitted(txid)))),
        }
    }

    /// Answers the get `local` with the txid and the value in `version`.
    pub fn add_version(&mut self, local: &LocalRead, version: Option<(Txid, &[u8])>) {
        let (tenant, key, txid) = local.get_target();
        let size_bytes = version.map_or(0, |(_, value)| key.len() + value.len());
        self.pipeline.session.count_reads(tenant, 1, size_bytes);
        self.responses.push_get(local.id, version, txid);
        self.count_response(OperationKind::Get);
    }

    fn count_response(&mut self, kind: OperationKind) {
        match kind {
            OperationKind::Get => self.get_count += 1,
            OperationKind::Scan => self.scan_count += 1,
            _ => self.pipeline.record_requests(kind, 1, self.schedule.start),
        }
    }

    /// Returns whether a flush is due.
    pub fn is_full(&self) -> bool {
        self.responses.is_full() || self.schedule.is_large && !self.responses.is_empty()
    }

    pub fn flush_results(&mut self) {
        self.pipeline.start_waiting_requests(mem::take(&mut self.waiting_reads), self.schedule);
        self.pipeline.outbox.send_responses(mem::take(&mut self.responses));
        let counts = [
            (OperationKind::Get, &mut self.get_count),
            (OperationKind::Scan, &mut self.scan_count),
        ];
        for (kind, count) in counts.into_iter().filter(|(_, count)| **count > 0) {
            self.pipeline.record_requests(kind, mem::take(count), self.schedule.start);
        }
    }
}
