//! Checks responses, and records their latency.

use logkv_check::Rule;
use logkv_client::v1::response::Outcome;
use logkv_client::{Error, ErrorCode, Result, v1};
use logkv_runtime::prefetch_value;

use super::requests::ABSENT_KEY_SUFFIX;
use super::state::{Call, PendingRequest, PendingWrite, Snapshot, ThreadState, Work};
use crate::dataset::ValueId;
use crate::history;
use crate::measurement::Metric;
use crate::plan::{Action, Step, Value, Write};
use crate::verifier::{Change, Observation, Version};

/// The acknowledged writes whose state is prefetched together.
const PREFETCH_WRITE_COUNT: usize = 32;
const PREFETCH_RESPONSE_COUNT: usize = 16;
const TICKS_PER_BURST: usize = 8;

impl ThreadState {
    /// The state of a write has left the processor's cache, so [`Self::apply_acknowledgements`] does
    /// most of the work for it.
    pub fn receive_response(&mut self, tag: u64, result: Result<Outcome>) {
        let now_us = self.clock.get_time_us();
        match result {
            Ok(Outcome::Write(response)) => {
                self.frontier.observe_txid(response.txid);
                self.acknowledgements.push((tag, response, now_us));
            }
            result => {
                self.pending.prefetch_slot(tag as usize);
                self.responses.push((tag, result, now_us));
                if self.responses.len() == PREFETCH_RESPONSE_COUNT {
                    self.apply_responses();
                }
            }
        }
    }

    /// Checks the responses to reads, and the errors.
    pub fn apply_responses(&mut self) {
        let mut responses = std::mem::take(&mut self.responses);
        for (tag, ..) in &responses {
            prefetch_value(&self.tenants[self.pending[*tag as usize].call.tenant as usize]);
        }
        for (tag, result, time_us) in responses.drain(..) {
            self.complete_request(tag, result, time_us);
        }
        self.responses = responses;
    }

    /// Applies a part of the backlog, so that the burst of one commit does not delay requests.
    pub fn apply_acknowledgements(&mut self) {
        let mut acknowledgements = std::mem::take(&mut self.acknowledgements);
        let count = acknowledgements
            .len()
            .min(PREFETCH_WRITE_COUNT + acknowledgements.len() / TICKS_PER_BURST);
        for batch in acknowledgements[..count].chunks(PREFETCH_WRITE_COUNT) {
            let requests = batch.iter().map(|(tag, ..)| &self.pending[*tag as usize]);
            batch.iter().for_each(|(tag, ..)| self.pending.prefetch_slot(*tag as usize));
            requests
                .clone()
                .for_each(|request| prefetch_value(&self.tenants[request.call.tenant as usize]));
            self.verifier.prefetch_writes(requests.filter_map(|request| match &request.work {
                Work::Write(pending) => Some((request.call.tenant, pending.write.first_key)),
                _ => None,
            }));
            for (tag, response, time_us) in batch {
                self.complete_request(*tag, Ok(Outcome::Write(response.clone())), *time_us);
            }
        }
        acknowledgements.drain(..count);
        self.acknowledgements = acknowledgements;
    }

    fn complete_request(&mut self, tag: u64, result: Result<Outcome>, now_us: u64) {
        let PendingRequest { call, work, mut record } =
            self.pending.remove(tag as usize).expect("a request completes once");
        if let Some(record) = &mut record {
            history::complete_record(record, &result, now_us);
        }
        let size_bytes = match (work, result) {
            (Work::Write(write), result) => self.complete_write(call, &write, result, now_us),
            (_, Err(error)) => Err(error),
            (Work::CompanionWrite { size_bytes }, Ok(Outcome::Write(_))) => Ok(size_bytes),
            (Work::Get { key, snapshot }, Ok(Outcome::Get(response))) => {
                self.check_get(call, key, snapshot, &response);
                Ok(response.value.map_or(0, |value| value.len()))
            }
            (Work::GetAbsent { key, snapshot }, Ok(Outcome::Get(response))) => {
                self.check_absent_get(call, key, snapshot, &response);
                Ok(0)
            }
            (Work::Update { key, snapshot, is_conditional }, Ok(Outcome::Get(response))) => {
                let condition = self.check_get(call, key, snapshot, &response);
                self.recorder.history.extend(record.map(|record| *record));
                let write = Write { first_key: key, key_count: 1, value: Value::Sampled };
                return self.begin_write(call, write, condition.filter(|_| is_conditional));
            }
            (Work::BatchGet { keys, snapshot }, Ok(Outcome::BatchGet(response))) => {
                Ok(self.check_batch_get(call, keys, snapshot, response))
            }
            (Work::Scan(mut scan), Ok(Outcome::Scan(page))) => {
                if let Some(operation) = self.check_page(call.tenant, &mut scan, page) {
                    let tag = self.pending.insert(PendingRequest {
                        call,
                        work: Work::Scan(scan),
                        record,
                    });
                    return self.outbox.push((tag as u64, operation));
                }
                Ok(scan.size_bytes)
            }
            (_, Ok(_)) => Err(create_mismatch_error()),
        };
        self.recorder.history.extend(record.map(|record| *record));
        let origin = self.recorder.create_origin(call.metric, call.tenant, call.scheduled_us);
        match size_bytes {
            Ok(_) if call.metric == Metric::LOAD => {}
            Ok(size_bytes) => {
                self.recorder.timeline.record_success(
                    origin,
                    now_us - call.scheduled_us,
                    size_bytes,
                );
            }
            Err(error) => self.recorder.record_error(origin, &error),
        }
    }

    /// Returns the version that was read, unless its value is wrong.
    pub fn check_get(
        &mut self,
        call: Call,
        key: u32,
        snapshot: Snapshot,
        response: &v1::GetResponse,
    ) -> Option<Version> {
        let (tenant, read_txid) = (call.tenant, response.read_txid);
        self.check_snapshot(tenant, snapshot, read_txid);
        let value = self.identify_value(tenant, key, response.value.as_deref(), Rule::WrongGet)?;
        let version = Version { txid: response.txid, value };
        self.observe_read(tenant, Observation::Read { tenant, key, read_txid, version });
        Some(version)
    }

    fn check_absent_get(
        &mut self,
        call: Call,
        key: u32,
        snapshot: Snapshot,
        response: &v1::GetResponse,
    ) {
        self.check_snapshot(call.tenant, snapshot, response.read_txid);
        self.recorder.findings.verified_count += 1;
        if response.value.is_some() {
            let mut key = self.tenants[call.tenant as usize].keys.get_key(key);
            key.push(ABSENT_KEY_SUFFIX);
            let message = format!("key {key:?} has a value, but was never written");
            self.recorder.add_violation(Rule::WrongGet, call.tenant, &message);
        }
    }

    pub fn observe_read(&mut self, tenant: u32, observation: Observation) {
        if self.has_txids {
            self.verifier.add_read(tenant, observation);
        } else {
            self.recorder.findings.unverified_count += 1;
        }
    }

    fn complete_write(
        &mut self,
        call: Call,
        pending: &PendingWrite,
        result: Result<Outcome>,
        now_us: u64,
    ) -> Result<usize> {
        let txid = result.and_then(|outcome| match outcome {
            Outcome::Write(response) => Ok(response.txid),
            _ => Err(create_mismatch_error()),
        });
        match &txid {
            Ok(0) => {}
            Ok(txid) => self.apply_write(call, pending, *txid, now_us),
            Err(error) if error.get_code() == ErrorCode::OutcomeUnknown => {
                for (key, value) in list_values(pending) {
                    self.verifier.add_unknown_write(call.tenant, key, value);
                }
            }
            Err(_) => {}
        }
        self.verifier.finish_write(pending.round);
        if call.metric == Metric::LOAD {
            self.complete_load_write(call, pending, txid.as_ref().err(), now_us);
        }
        txid.map(|_| pending.size_bytes)
    }

    fn apply_write(&mut self, call: Call, pending: &PendingWrite, txid: u64, now_us: u64) {
        let Call { tenant, scheduled_us, .. } = call;
        if txid <= pending.visible_txid {
            let message = format!(
                "a write got txid {txid}, but txid {} had been seen before it began",
                pending.visible_txid
            );
            self.recorder.add_violation(Rule::TxidOrder, tenant, &message);
        }
        let changes = list_values(pending).map(|(key, value)| Change {
            txid,
            key,
            value,
            scheduled_us,
            acknowledged_us: now_us,
        });
        self.verifier.add_write(tenant, changes, self.frontier.get_oldest_txid());
        if let Some(version) = pending.condition {
            let key = pending.write.first_key;
            self.observe_read(
                tenant,
                Observation::Read { tenant, key, read_txid: txid - 1, version },
            );
        }
    }

    fn complete_load_write(
        &mut self,
        call: Call,
        pending: &PendingWrite,
        error: Option<&Error>,
        now_us: u64,
    ) {
        self.load.pending_key_count -= pending.values.len();
        self.load.pending_size_bytes -= pending.size_bytes;
        let Some(error) = error else {
            self.load.written_key_count += pending.values.len() as u64;
            self.load.failure = None;
            return;
        };
        self.load.failure.get_or_insert_with(|| (error.clone(), now_us));
        let (Call { tenant, metric, .. }, action) = (call, Action::Write(pending.write));
        self.load.retries.push(Step { scheduled_us: 0, tenant, metric, action });
    }
}

fn list_values(pending: &PendingWrite) -> impl Iterator<Item = (u32, ValueId)> + Clone {
    (pending.write.first_key..).zip(pending.values.iter().copied())
}

fn create_mismatch_error() -> Error {
    Error::new(ErrorCode::Unspecified, "the response is of another operation's type")
}
