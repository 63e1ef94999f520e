//! Transactions, with and without conditions.
//!
//! Conditions are evaluated here, at the snapshot of a barrier. The sequencer then accepts the write
//! only if none of their keys changed after that snapshot, and otherwise they are evaluated again.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use logkv_log::feed::{Commit, ReadSet, WriteBatch, WriteOutcome, WriteSink};
use logkv_log::format::RequestIdentity;
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::v1::{self, Scope};
use logkv_protocol::validation::validate_transaction;
use logkv_protocol::{
    Error, ErrorCode, RequestId, Result, Tenant, TenantHash, Txid, describe_version,
};
use logkv_runtime::Backoff;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Session;
use crate::statistics::OperationKind;

/// A conflicting write commits within about one upload.
const CONFLICT_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(10), Duration::from_millis(50));

/// A mutation is indexed by each replica, matched to watches, flushed and compacted. In gets, it
/// costs this much, and one more for each of these bytes.
const MUTATION_COST: usize = 4;
const BYTES_PER_COST_UNIT: usize = 512;

/// A transaction that is valid and that its session may write.
pub(crate) struct Write {
    request: v1::TransactRequest,
    pub tenant_hash: TenantHash,
    request_id: RequestId,
    /// Equal for every attempt of the transaction, and part of the stored format.
    content_hash: u64,
}

fn compute_content_hash(request: &v1::TransactRequest) -> u64 {
    let hash = request.conditions.iter().fold(0, |hash, condition| {
        xxh3_64_with_seed(
            &condition.txid.to_le_bytes(),
            xxh3_64_with_seed(condition.key.as_bytes(), hash),
        )
    });
    request.mutations.iter().fold(!hash, |hash, mutation| {
        let hash = xxh3_64_with_seed(mutation.key.as_bytes(), hash);
        mutation.value.as_ref().map_or(!hash, |value| xxh3_64_with_seed(value, hash))
    })
}

impl Write {
    pub fn has_conditions(&self) -> bool {
        !self.request.conditions.is_empty()
    }

    /// Returns the write's cost, in gets.
    pub fn get_cost(&self) -> usize {
        let values = self.request.mutations.iter().filter_map(|mutation| mutation.value.as_ref());
        let size_bytes: usize = values.map(|value| value.len()).sum();
        MUTATION_COST * self.request.mutations.len() + size_bytes / BYTES_PER_COST_UNIT
    }

    fn get_tenant(&self) -> Tenant<'_> {
        Tenant { hash: self.tenant_hash, name: &self.request.tenant }
    }

    pub fn get_encoded_size(&self, writer: &str) -> usize {
        logkv_log::record::get_encoded_size(self.get_tenant(), writer, &self.request.mutations)
    }

    pub fn add_to_batch(
        &self,
        batch: &mut WriteBatch,
        tag: u64,
        writer: &str,
        read_set: Option<ReadSet>,
    ) {
        let identity = (self.request_id, self.content_hash);
        batch.add_write(
            tag,
            self.get_tenant(),
            identity,
            writer,
            &self.request.mutations,
            read_set,
        );
    }
}

fn convert_commit(commit: Commit) -> v1::WriteResponse {
    v1::WriteResponse { txid: commit.txid.0, commit_time_us: commit.time.0 }
}

/// Returns the result of a write that is not attempted again.
pub(crate) fn convert_outcome(outcome: WriteOutcome) -> Result<v1::WriteResponse> {
    match outcome {
        WriteOutcome::Committed(commit) => Ok(convert_commit(commit)),
        WriteOutcome::Conflict => Err(Error::unavailable(format!(
            "other writes changed the keys of the conditions for {AVAILABILITY_TIMEOUT:?}"
        ))),
        WriteOutcome::Failed(error) => Err(error),
    }
}

struct OneshotSink(Mutex<Option<oneshot::Sender<WriteOutcome>>>);

impl WriteSink for OneshotSink {
    fn complete_writes(&self, outcomes: &mut dyn Iterator<Item = (u64, WriteOutcome)>) {
        if let Some((_, outcome)) = outcomes.next()
            && let Some(sender) = self.0.lock().take()
        {
            drop(sender.send(outcome));
        }
    }
}

impl Session {
    /// Applies mutations under one txid, if every condition holds.
    pub async fn transact(&self, request: v1::TransactRequest) -> Result<v1::WriteResponse> {
        let run = async {
            self.check_token()?;
            let write = self.prepare_write(request)?;
            self.get_state().admission.admit_task(write.tenant_hash, write.get_cost())?;
            if write.has_conditions() {
                return Box::pin(self.run_conditional_write(write)).await;
            }
            convert_outcome(self.submit_write(&write, None).await)
        };
        self.get_state().measure_request(OperationKind::Write, run).await
    }

    pub(crate) fn prepare_write(&self, request: v1::TransactRequest) -> Result<Write> {
        validate_transaction(&request.conditions, &request.mutations)?;
        let condition_keys = request.conditions.iter().map(|condition| &*condition.key);
        let keys = condition_keys.chain(request.mutations.iter().map(|mutation| &*mutation.key));
        let tenant_hash = self.authorize_keys(&request.tenant, Scope::Write, keys)?.hash;
        let request_id = match &*request.request_id {
            [] => self.generate_request_id()?,
            bytes => RequestId::from_slice(bytes)?,
        };
        Ok(Write { content_hash: compute_content_hash(&request), request, tenant_hash, request_id })
    }

    /// Returns the ID of a write that has none. Each copy of a repeated write would get another.
    fn generate_request_id(&self) -> Result<RequestId> {
        let state = self.get_state();
        let request_id = RequestId::new(state.get_time(), state.environment.get_random_u128());
        if !self.may_be_proxied {
            return Ok(request_id);
        }
        let mut error = Error::invalid_argument(format!(
            "the write has no request ID, so a proxy's retry could apply it twice; send a new UUIDv7 \
             as the header Idempotency-Key (request_id in gRPC), such as {request_id}"
        ));
        error.request_id = Some(request_id.to_bytes());
        Err(error)
    }

    async fn submit_write(&self, write: &Write, read_set: Option<ReadSet>) -> WriteOutcome {
        let (mut batch, (sender, outcome)) = (WriteBatch::default(), oneshot::channel());
        write.add_to_batch(&mut batch, 0, self.get_writer(), read_set);
        self.get_state().log.submit_writes(batch, Arc::new(OneshotSink(Mutex::new(Some(sender)))));
        outcome.await.unwrap_or_else(|_| {
            WriteOutcome::Failed(Error::outcome_unknown("the node is stopping", write.request_id))
        })
    }

    pub(crate) async fn run_conditional_write(&self, write: Write) -> Result<v1::WriteResponse> {
        let state = self.get_state();
        let deadline = state.environment.get_instant() + AVAILABILITY_TIMEOUT;
        let mut backoff = CONFLICT_BACKOFF;
        loop {
            let snapshot_txid = state.request_barrier().await?;
            let conditions = &write.request.conditions;
            let checks: Vec<_> = conditions
                .iter()
                .map(|condition| self.check_condition(&write, condition, snapshot_txid))
                .collect();
            if let Err(error) = try_join_all(checks).await {
                return self.find_earlier_attempt(&write, error).await;
            }
            let keys = conditions.iter().map(|condition| condition.key.clone()).collect();
            match self.submit_write(&write, Some(ReadSet { snapshot_txid, keys })).await {
                WriteOutcome::Conflict if state.environment.get_instant() < deadline => {
                    backoff.wait_for_delay(&state.environment).await;
                }
                outcome => return convert_outcome(outcome),
            }
        }
    }

    async fn check_condition(
        &self,
        write: &Write,
        condition: &v1::Condition,
        at: Txid,
    ) -> Result<()> {
        let read = self.prepare_get(&write.request.tenant, &condition.key, Some(at.into()))?;
        let state = self.get_state();
        let _memory = state
            .limit_wait(async { Ok(state.reserve_read_memory(write.tenant_hash).await) })
            .await?;
        let actual_txid = match self.route_read(read).await {
            Ok(v1::response::Outcome::Get(response)) => response.txid,
            Err(error) if error.get_code() != ErrorCode::HistoryExpired => return Err(error),
            _ => {
                return Err(Error::unavailable(format!("cannot read the conditions at txid {at}")));
            }
        };
        if actual_txid == condition.txid {
            return Ok(());
        }
        Err(Error::condition_failed(&condition.key, actual_txid, describe_version(condition.txid)))
    }

    /// A condition may fail because this write is a retry of one that was committed.
    async fn find_earlier_attempt(&self, write: &Write, error: Error) -> Result<v1::WriteResponse> {
        if error.get_code() != ErrorCode::ConditionFailed {
            return Err(error);
        }
        let identity =
            RequestIdentity::new(write.tenant_hash, write.request_id, write.content_hash);
        self.get_state().log.find_request(identity).await?.map(convert_commit).ok_or(error)
    }
}
