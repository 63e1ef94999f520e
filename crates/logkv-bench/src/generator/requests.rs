//! Turns steps into requests.

use bytes::Bytes;
use logkv_client::v1::request::Operation;
use logkv_client::{Txid, v1};
use logkv_runtime::prefetch_value;
use smallvec::SmallVec;

use super::state::{Call, PendingRequest, PendingWrite, Snapshot, ThreadState, Work};
use crate::clock::SECOND_US;
use crate::dataset::ValueId;
use crate::history;
use crate::measurement::Metric;
use crate::plan::{Action, Step, Value, Write};
use crate::verifier::Version;

/// A step that is this late is counted as a failure instead of being sent.
const MAX_LAG_US: u64 = 5 * SECOND_US;
/// No generated key ends with it.
pub const ABSENT_KEY_SUFFIX: char = '~';

impl Snapshot {
    pub fn get_point(self) -> Option<v1::Point> {
        match self {
            Self::Latest { .. } => None,
            Self::AsOf(txid) => Some(Txid(txid).into()),
        }
    }
}

impl ThreadState {
    pub fn prefetch_tenants(&self, steps: &[Step]) {
        let tenants = steps.iter().map(|step| &self.tenants[step.tenant as usize]);
        tenants.clone().for_each(prefetch_value);
        tenants.for_each(|tenant| prefetch_value(&*tenant.name));
    }

    /// Queues a step of the run, which is submitted at about `now_us`.
    pub fn begin_run_step(&mut self, step: Step, now_us: u64) {
        let Step { tenant, metric, .. } = step;
        let scheduled_us = self.recorder.start_us + step.scheduled_us;
        let lag_us = now_us.saturating_sub(scheduled_us);
        let mut origin = self.recorder.create_origin(Metric::GENERATOR_LAG, tenant, scheduled_us);
        self.recorder.timeline.record_success(origin, lag_us, 0);
        if lag_us > MAX_LAG_US {
            origin.metric = metric;
            let message = "the request was too late to be sent";
            return self.recorder.timeline.record_failure(origin, "generator_behind", message);
        }
        self.begin_action(Call { scheduled_us, tenant, metric }, step.action);
    }

    pub fn begin_load_step(&mut self, Step { tenant, metric, action, .. }: Step, now_us: u64) {
        self.load.request_count += 1;
        self.begin_action(Call { scheduled_us: now_us, tenant, metric }, action);
    }

    fn begin_action(&mut self, call: Call, action: Action) {
        match action {
            Action::Write(write) => self.begin_write(call, write, None),
            Action::Get { key, age_us } => {
                let snapshot = self.choose_snapshot(call, age_us);
                let request = self.create_get(call, key, snapshot);
                self.queue_request(call, Work::Get { key, snapshot }, Operation::Get(request));
            }
            Action::GetAbsent { key, age_us } => {
                let snapshot = self.choose_snapshot(call, age_us);
                let mut request = self.create_get(call, key, snapshot);
                request.key.push(ABSENT_KEY_SUFFIX);
                self.queue_request(
                    call,
                    Work::GetAbsent { key, snapshot },
                    Operation::Get(request),
                );
            }
            Action::Update { key, is_conditional } => {
                let snapshot = self.choose_snapshot(call, None);
                let request = Operation::Get(self.create_get(call, key, snapshot));
                self.queue_request(call, Work::Update { key, snapshot, is_conditional }, request);
            }
            Action::BatchGet(scan) => {
                let snapshot = self.choose_snapshot(call, scan.age_us);
                self.begin_batch_get(call, scan.get_first_keys(), snapshot);
            }
            Action::Scan(scan) => {
                let snapshot = self.choose_snapshot(call, scan.age_us);
                self.begin_scan(call, *scan, snapshot);
            }
            Action::Add { key } => {
                self.begin_companion_write(
                    call,
                    vec![v1::Mutation::add(format!("counters/{key}"), 1)],
                );
            }
            Action::ExpiringWrite { first_key, key_count, ttl_ms } => {
                let create_put = |key| {
                    let size_bytes = self.value_sizes.sample_size(&mut self.random);
                    let (_, value) = self.encoder.encode_value(0, key, size_bytes);
                    let ttl_ms = Some(ttl_ms.into());
                    v1::Mutation { ttl_ms, ..v1::Mutation::put(format!("sessions/{key}"), value) }
                };
                let mutations = (first_key..first_key + key_count).map(create_put).collect();
                self.begin_companion_write(call, mutations);
            }
        }
    }

    fn begin_companion_write(&mut self, call: Call, mutations: Vec<v1::Mutation>) {
        let tenant = self.tenants[call.tenant as usize].get_companion_name();
        let size_bytes = mutations.iter().flat_map(|each| &each.value).map(Bytes::len).sum();
        let request = v1::TransactRequest { tenant, mutations, ..Default::default() };
        self.queue_request(call, Work::CompanionWrite { size_bytes }, Operation::Transact(request));
    }

    fn choose_snapshot(&self, call: Call, age_us: Option<u64>) -> Snapshot {
        match age_us {
            Some(age_us) => Snapshot::AsOf(self.frontier.find_txid(call.scheduled_us, age_us)),
            None => Snapshot::Latest { min_txid: self.frontier.visible_txid },
        }
    }

    fn create_get(&self, call: Call, key: u32, snapshot: Snapshot) -> v1::GetRequest {
        let tenant = &self.tenants[call.tenant as usize];
        let (key, as_of) = (tenant.keys.get_key(key), snapshot.get_point());
        v1::GetRequest { tenant: tenant.name.clone(), key, as_of }
    }

    pub fn begin_write(&mut self, call: Call, write: Write, condition: Option<Version>) {
        let mut pending = PendingWrite {
            write,
            values: SmallVec::new(),
            size_bytes: 0,
            condition,
            visible_txid: self.frontier.visible_txid,
            round: self.verifier.begin_write(),
        };
        let tenant = self.tenants[call.tenant as usize].name.clone();
        let mut mutations = (write.first_key..write.first_key + write.key_count)
            .map(|key| self.create_mutation(call.tenant, key, &mut pending));
        let request_id = Bytes::new();
        let operation = if write.key_count == 1 && condition.is_none() {
            match mutations.next().expect("key_count is 1") {
                v1::Mutation { key, value: Some(value), .. } => {
                    Operation::Put(v1::PutRequest { tenant, key, value, request_id })
                }
                v1::Mutation { key, .. } => {
                    Operation::Delete(v1::DeleteRequest { tenant, key, request_id })
                }
            }
        } else {
            let mutations: Vec<_> = mutations.collect();
            let create_condition = |version: Version| {
                v1::Condition::has_version(mutations[0].key.clone(), version.txid)
            };
            let conditions = condition.map(create_condition).into_iter().collect();
            Operation::Transact(v1::TransactRequest {
                tenant,
                conditions,
                mutations,
                request_id,
                ..Default::default()
            })
        };
        if call.metric == Metric::LOAD {
            self.load.pending_key_count += pending.values.len();
            self.load.pending_size_bytes += pending.size_bytes;
        }
        self.queue_request(call, Work::Write(pending), operation);
    }

    fn create_mutation(
        &mut self,
        tenant: u32,
        key: u32,
        pending: &mut PendingWrite,
    ) -> v1::Mutation {
        let tenant = &self.tenants[tenant as usize];
        let size_bytes = match pending.write.value {
            Value::Deleted => None,
            Value::Sampled => Some(self.value_sizes.sample_size(&mut self.random)),
            Value::Sized(size_bytes) => Some(size_bytes as usize),
        };
        let (id, value) =
            size_bytes.map(|size| self.encoder.encode_value(tenant.salt, key, size)).unzip();
        let key = tenant.keys.get_key(key);
        pending.values.push(id.unwrap_or(ValueId::ABSENT));
        pending.size_bytes += key.len() + size_bytes.unwrap_or(0);
        v1::Mutation::put_or_delete(key, value.map(Bytes::from))
    }

    pub fn queue_request(&mut self, call: Call, work: Work, operation: Operation) {
        let record = self.tenants[call.tenant as usize].is_sampled.then(|| {
            let row_count = match &work {
                Work::Scan(scan) => scan.remaining_row_count,
                _ => 0,
            };
            Box::new(history::begin_record(&operation, row_count, self.clock.get_time_us()))
        });
        let tag = self.pending.insert(PendingRequest { call, work, record });
        self.outbox.push((tag as u64, operation));
    }
}
