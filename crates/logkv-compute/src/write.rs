//! Transactions, with and without conditions and adds.
//!
//! The keys of conditions and adds are read here, at the snapshot of a barrier. The sequencer knows the
//! writes after that snapshot, so it evaluates them against each key's newest state.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use logkv_feed::{
    Commit, KeyRead, KeyRule, KeyState, Precondition, ReadSet, WriteBatch, WriteOutcome, WriteSink,
};
use logkv_log::record::Contents;
use logkv_log::state::TenantState;
use logkv_log::wire::{AdminWrite, SizeChange};
use logkv_protocol::limits::{AVAILABILITY_TIMEOUT, PAGE_SIZE_BYTES};
use logkv_protocol::v1::{self, Scope};
use logkv_protocol::validation::validate_transaction;
use logkv_protocol::{Error, ErrorCode, RequestId, Result, Tenant, TenantHash, Timestamp, Txid};
use logkv_runtime::{Backoff, Instant};
use parking_lot::Mutex;
use prost::Message;
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Session;
use crate::memory::FairPermit;
use crate::node::NodeState;
use crate::read::Progress;
use crate::statistics::OperationKind;
use crate::timing::Stage;

/// Between the attempts of a write whose snapshot was stale, which a handoff causes.
const SNAPSHOT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), Duration::from_millis(50));

/// Other tasks run whenever a transaction has started to read this many keys.
const MAX_READS_PER_POLL: usize = 64;

/// A mutation is indexed by each replica, matched to watches, flushed and compacted. In gets, it
/// costs this much, and one more for each of these bytes.
const MUTATION_COST: usize = 4;
const BYTES_PER_COST_UNIT: usize = 512;

/// A transaction that is valid and that its session may write.
pub(crate) struct Write {
    request: v1::TransactRequest,
    pub tenant_hash: TenantHash,
    /// See [`Session::find_stored_name`].
    stored_name: Option<Box<str>>,
    request_id: RequestId,
    /// Equal for every attempt of the transaction, and part of the stored format.
    content_hash: u64,
    /// See [`Contents::clock_offset`].
    clock_offset: Duration,
    /// Set if `read_txid` precedes the tenant's deletion: the answer unless an earlier attempt has
    /// committed. Invariant: `stored_name` is then that of an ended incarnation.
    deletion_error: Option<Error>,
    /// The `read_txid`, if this node did not know it as a txid of its log.
    unconfirmed_txid: Option<Txid>,
    /// Set if it deletes the tenant.
    pub precondition: Option<Precondition>,
    /// Set if it is an event of the admin history.
    pub admin_write: Option<Box<AdminWrite>>,
}

/// A key at a snapshot.
struct KeyVersion {
    state: KeyState,
    /// What it adds to its tenant's size.
    size_bytes: u64,
}

fn get_entry_size(key: &str, value: Option<&[u8]>) -> u64 {
    value.map_or(0, |value| (key.len() + value.len()) as u64)
}

fn compute_content_hash(request: &v1::TransactRequest) -> u64 {
    let hash = request.conditions.iter().fold(0, |hash, condition| {
        let hash = xxh3_64_with_seed(condition.get_key().as_bytes(), hash);
        let (txid, seed) =
            condition.unchanged_since.map_or((condition.txid, hash), |txid| (txid, !hash));
        xxh3_64_with_seed(&txid.to_le_bytes(), seed)
    });
    request.mutations.iter().fold(!hash, |hash, mutation| {
        let mut hash = xxh3_64_with_seed(mutation.key.as_bytes(), hash);
        if mutation.add.is_some() || mutation.ttl_ms.is_some() {
            let (add, ttl_ms) = (mutation.add.clone(), mutation.ttl_ms);
            let options = v1::Mutation { add, ttl_ms, ..Default::default() };
            hash = xxh3_64_with_seed(&options.encode_to_vec(), !hash);
        }
        mutation.value.as_ref().map_or(!hash, |value| xxh3_64_with_seed(value, hash))
    })
}

impl Write {
    /// Returns whether it has a condition, an add, or a `read_txid` that may refuse it.
    pub fn has_reads(&self) -> bool {
        !self.request.conditions.is_empty()
            || self.iterate_adds().next().is_some()
            || self.deletion_error.is_some()
            || self.unconfirmed_txid.is_some()
    }

    /// Returns the number of its conditions and adds.
    pub fn count_reads(&self) -> usize {
        self.request.conditions.len() + self.iterate_adds().count()
    }

    /// Returns about the bytes that a box of it holds.
    pub fn get_heap_size(&self) -> usize {
        let v1::TransactRequest { conditions, mutations, .. } = &self.request;
        size_of::<Self>()
            + size_of_val(&conditions[..])
            + size_of_val(&mutations[..])
            + self.request.encoded_len()
    }

    fn iterate_adds(&self) -> impl Iterator<Item = &v1::Add> {
        self.request.mutations.iter().filter_map(|mutation| mutation.add.as_deref())
    }

    /// Omits the prefix conditions.
    fn iterate_rules(&self) -> impl Iterator<Item = (&str, KeyRule)> {
        let conditions = self.request.conditions.iter().filter(|each| each.prefix.is_none());
        let adds = self.iterate_adds().map(|v1::Add { key, delta, min, max }| {
            let (min, max) = (min.unwrap_or(i64::MIN), max.unwrap_or(i64::MAX));
            (&**key, KeyRule::Add { delta: *delta, min, max })
        });
        conditions.map(|each| (&*each.key, KeyRule::Condition(Txid(each.txid)))).chain(adds)
    }

    /// Returns the reads of [`Self::iterate_rules`], and then those of the prefix conditions that have `change_txids`.
    fn list_reads(&self, versions: Vec<KeyVersion>, change_txids: Vec<Txid>) -> Vec<KeyRead> {
        let prefix_rules = self.request.conditions.iter().filter_map(|each| {
            Some((each.prefix.as_deref()?, KeyRule::UnchangedPrefix(Txid(each.unchanged_since?))))
        });
        let prefix_states = change_txids.into_iter().map(|txid| KeyState { txid, number: None });
        let key_reads = self.iterate_rules().zip(versions.into_iter().map(|version| version.state));
        let reads = key_reads.chain(prefix_rules.zip(prefix_states));
        reads.map(|((key, rule), state)| KeyRead { key: key.into(), state, rule }).collect()
    }

    /// Returns the [`ReadSet::size_change`], given the `versions` of the keys of [`Self::iterate_rules`].
    fn compute_size_change(&self, versions: &[KeyVersion]) -> Option<SizeChange> {
        let v1::TransactRequest { conditions, mutations, fence_version, .. } = &self.request;
        if fence_version.is_none()
            || conditions.len() != mutations.len()
            || versions.len() < conditions.len()
        {
            return None;
        }
        let mut change = SizeChange::default();
        for ((condition, mutation), version) in conditions.iter().zip(mutations).zip(versions) {
            // Only then does the transaction replace that version, if it commits.
            if mutation.add.is_some()
                || (&condition.key, condition.txid) != (&mutation.key, version.state.txid.0)
            {
                return None;
            }
            change.old_bytes += version.size_bytes;
            change.new_bytes += get_entry_size(&mutation.key, mutation.value.as_deref());
        }
        Some(change)
    }

    fn create_response(&self, commit: Commit, sums: Vec<i64>) -> v1::WriteResponse {
        let results = (self.iterate_adds().zip(sums))
            .map(|(add, value)| v1::AddResult { key: add.key.clone(), value });
        v1::WriteResponse { results: results.collect(), ..convert_commit(commit) }
    }

    fn get_contents(&self) -> Contents<'_> {
        Contents { clock_offset: self.clock_offset, ..Contents::from(&self.request.mutations) }
    }

    /// Returns the write's cost, in gets.
    pub fn get_cost(&self) -> usize {
        let values = self.request.mutations.iter().filter_map(|mutation| mutation.value.as_ref());
        let size_bytes: usize = values.map(|value| value.len()).sum();
        MUTATION_COST * self.request.mutations.len() + size_bytes / BYTES_PER_COST_UNIT
    }

    pub fn get_tenant(&self) -> Tenant<'_> {
        Tenant {
            hash: self.tenant_hash,
            name: self.stored_name.as_deref().unwrap_or(&self.request.tenant),
        }
    }

    pub fn get_encoded_size(&self, writer: &str) -> usize {
        logkv_log::record::get_encoded_size(self.get_tenant(), writer, self.get_contents())
    }

    pub fn add_to_batch(
        &self,
        batch: &mut WriteBatch,
        tag: u64,
        writer: &str,
        mut read_set: Option<ReadSet>,
    ) {
        let (precondition, fence_version) =
            (self.precondition, self.request.fence_version.map(Timestamp));
        if precondition.is_some() || fence_version.is_some() || self.admin_write.is_some() {
            let admin_write = self.admin_write.clone();
            read_set = Some(ReadSet {
                precondition,
                fence_version,
                admin_write,
                ..read_set.unwrap_or_default()
            });
        }
        let identity = (self.request_id, self.content_hash);
        batch.add_write(tag, self.get_tenant(), identity, writer, self.get_contents(), read_set);
    }
}

fn convert_commit(commit: Commit) -> v1::WriteResponse {
    v1::WriteResponse { txid: commit.txid.0, commit_time_us: commit.time.0, results: Vec::new() }
}

/// Returns the result of a write that is not attempted again, without the results of its adds.
pub(crate) fn convert_outcome(outcome: WriteOutcome) -> Result<v1::WriteResponse> {
    match outcome {
        WriteOutcome::Committed(commit) | WriteOutcome::Added(commit, _) => {
            Ok(convert_commit(commit))
        }
        WriteOutcome::StaleSnapshot => Err(Error::unavailable(format!(
            "the reads of the conditions and adds were too slow for {AVAILABILITY_TIMEOUT:?}"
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

impl NodeState {
    /// Sends `batch`, whose only write has `request_id`.
    pub async fn submit_write(&self, batch: WriteBatch, request_id: RequestId) -> WriteOutcome {
        let (sender, outcome) = oneshot::channel();
        self.log.submit_writes(batch, Arc::new(OneshotSink(Mutex::new(Some(sender)))));
        outcome.await.unwrap_or_else(|_| {
            WriteOutcome::Failed(Error::outcome_unknown("the node is stopping", request_id))
        })
    }
}

impl Session {
    /// Applies mutations under one txid, if every condition holds.
    pub async fn transact(&self, request: v1::TransactRequest) -> Result<v1::WriteResponse> {
        let run = async {
            self.check_token()?;
            let write = self.prepare_write(request)?;
            let convert_refusal = self.create_refusal_converter(write.request_id);
            self.run_write(write).await.map_err(convert_refusal)
        };
        self.get_state().measure_request(OperationKind::Write, run).await
    }

    pub(crate) async fn run_write(&self, write: Write) -> Result<v1::WriteResponse> {
        self.get_state().admission.admit_task(write.tenant_hash, write.get_cost())?;
        if write.has_reads() {
            return Box::pin(self.run_conditional_write(write, None)).await;
        }
        convert_outcome(self.submit_write(&write, None, None).await)
    }

    pub(crate) fn prepare_write(&self, request: v1::TransactRequest) -> Result<Write> {
        validate_transaction(&request.conditions, &request.mutations)?;
        self.authorize_write(request)
    }

    pub(crate) fn authorize_write(&self, request: v1::TransactRequest) -> Result<Write> {
        let condition_keys = request.conditions.iter().map(v1::Condition::get_key);
        let keys = condition_keys.chain(request.mutations.iter().map(v1::Mutation::get_key));
        let tenant = self.authorize_keys(&request.tenant, Scope::Write, keys)?;
        let get_size = |each: &v1::Mutation| each.get_key().len() + each.value().len();
        self.count_bytes(tenant, request.mutations.iter().map(get_size).sum());
        let (tenant_hash, stored_name) = (tenant.hash, self.find_stored_name(tenant)?);
        let request_id = self.resolve_request_id(&request.request_id)?;
        let clock_offset = match request.mutations.iter().any(|each| each.ttl_ms.is_some()) {
            true => self.get_state().log.get_view().settings.clock_offset,
            false => Duration::ZERO,
        };
        let content_hash = compute_content_hash(&request);
        let mut write = Write {
            request,
            tenant_hash,
            stored_name,
            request_id,
            content_hash,
            clock_offset,
            deletion_error: None,
            unconfirmed_txid: None,
            precondition: None,
            admin_write: None,
        };
        self.check_read_txid(&mut write)?;
        Ok(write)
    }

    /// Keeps `write` from a tenant that was created after its `read_txid`. The sequencer refuses an ended
    /// incarnation unless the request ID has committed, also if this node has missed the deletion.
    fn check_read_txid(&self, write: &mut Write) -> Result<()> {
        let Some(read_txid) = write.request.read_txid else { return Ok(()) };
        let (state, read_txid) = (self.get_state(), Txid(read_txid));
        write.unconfirmed_txid = Some(read_txid).filter(|txid| !state.log.is_committed(*txid));
        match state.check_incarnation(write.get_tenant(), read_txid) {
            Err(error) if error.get_code() == ErrorCode::HistoryExpired => {
                // Any deletion has ended the first incarnation.
                write.stored_name = write.get_tenant().create_stored_name(0);
                write.deletion_error = Some(error);
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Parses `bytes`, or generates an ID if they are empty. Each copy of a repeated request would get another.
    pub(crate) fn resolve_request_id(&self, bytes: &[u8]) -> Result<RequestId> {
        if !bytes.is_empty() {
            return RequestId::from_slice(bytes);
        }
        let state = self.get_state();
        let request_id =
            RequestId::new(state.log.get_sequencer_time(), state.environment.get_random_u128());
        if !self.may_be_proxied {
            return Ok(request_id);
        }
        let mut error = Error::invalid_argument(format!(
            "the write has no request ID, so a proxy's retry could apply it twice, or a delayed copy \
             after a later change; send a new UUIDv7 as the header Idempotency-Key (request_id in \
             gRPC), such as {request_id}"
        ));
        error.request_id = Some(request_id.to_bytes());
        Err(error)
    }

    async fn submit_write(
        &self,
        write: &Write,
        read_set: Option<ReadSet>,
        deadline: Option<Instant>,
    ) -> WriteOutcome {
        self.get_state().enter_stage(Stage::Queue);
        if let Err(error) = self.check_runnable(deadline) {
            return WriteOutcome::Failed(error);
        }
        self.get_state().enter_stage(Stage::Commit);
        let mut batch = WriteBatch::default();
        (batch.deadline, batch.has_tenant_token) = (deadline, self.get_token_tenant().is_some());
        write.add_to_batch(&mut batch, 0, self.get_writer(), read_set);
        self.get_state().submit_write(batch, write.request_id).await
    }

    /// Sends no attempt after `deadline`, at which the client stops waiting.
    pub(crate) async fn run_conditional_write(
        &self,
        write: Write,
        deadline: Option<Instant>,
    ) -> Result<v1::WriteResponse> {
        if let Some(error) = &write.deletion_error {
            return self
                .find_earlier_commit(&write, deadline)
                .boxed()
                .await?
                .ok_or_else(|| error.clone());
        }
        let state = self.get_state();
        if let Some(Txid(txid)) = write.unconfirmed_txid {
            let point = v1::point::Kind::Txid(txid);
            let check = state.resolve_tenant_point(write.get_tenant(), "read_txid", Some(&point));
            self.run_until(deadline, Box::pin(state.limit_wait(check)).as_mut()).await?;
            if write.count_reads() == 0 {
                return convert_outcome(self.submit_write(&write, None, deadline).await);
            }
        }
        state.admission.admit_task(write.tenant_hash, write.count_reads())?;
        // Only the first attempt counts against the limit.
        let mut is_rate_limited = state.find_read_limit(write.get_tenant()).is_some();
        let retry_deadline = state.environment.get_instant() + AVAILABILITY_TIMEOUT;
        let mut backoff = SNAPSHOT_BACKOFF;
        let (commit, sums) = loop {
            let read = async {
                let (snapshot_txid, _permit) = self.start_reading(&write).await?;
                let (mut keys, mut states) =
                    (write.iterate_rules().map(|(key, _)| key), Vec::new());
                // The replica admits all reads with the first, so a refusal costs it no other.
                let mut read_count = if is_rate_limited { write.count_reads() as u32 } else { 0 };
                if is_rate_limited && let Some(key) = keys.next() {
                    let read_count = std::mem::take(&mut read_count);
                    states.push(self.read_state(&write, key, snapshot_txid, read_count).await?);
                }
                states.extend(self.read_states(&write, keys.collect(), snapshot_txid).await?);
                let changes = self
                    .read_prefix_changes(&write.request, snapshot_txid, read_count)
                    .boxed()
                    .await?;
                Ok((snapshot_txid, states, changes))
            };
            let (snapshot_txid, states, changes) = self.run_until(deadline, pin!(read)).await?;
            is_rate_limited = false;
            let size_change = write.compute_size_change(&states);
            let reads = write.list_reads(states, changes.txids);
            let read_set = ReadSet { snapshot_txid, reads, size_change, ..ReadSet::default() };
            match self.submit_write(&write, Some(read_set), deadline).await {
                WriteOutcome::Added(commit, sums) => break (commit, sums),
                WriteOutcome::Committed(commit) => {
                    break (commit, self.read_sums(&write, commit.txid, snapshot_txid).await?);
                }
                WriteOutcome::StaleSnapshot if state.environment.get_instant() < retry_deadline => {
                    backoff.wait_for_delay(&state.environment).await;
                }
                WriteOutcome::Failed(error) if error.get_code() == ErrorCode::ConditionFailed => {
                    return Err(changes.expiry_error.unwrap_or(error));
                }
                outcome => return convert_outcome(outcome),
            }
        };
        Ok(write.create_response(commit, sums))
    }

    /// Returns the response to the attempt of `write` that committed before its incarnation ended, if any.
    async fn find_earlier_commit(
        &self,
        write: &Write,
        deadline: Option<Instant>,
    ) -> Result<Option<v1::WriteResponse>> {
        let refusal = TenantState::create_deletion_error(write.get_tenant());
        match self.submit_write(write, None, deadline).await {
            WriteOutcome::Committed(commit) => {
                let sums = self.read_sums(write, commit.txid, commit.txid).await?;
                Ok(Some(write.create_response(commit, sums)))
            }
            // Any other `unavailable` says nothing of an earlier attempt.
            WriteOutcome::Failed(error) if error.message == refusal.message => Ok(None),
            outcome => convert_outcome(outcome).map(Some),
        }
    }

    /// Returns a snapshot for the reads of `write`, once few enough transactions of its tenant are reading.
    async fn start_reading(&self, write: &Write) -> Result<(Txid, FairPermit)> {
        let (state, hash, count) = (self.get_state(), write.tenant_hash, write.count_reads());
        state.enter_stage(Stage::Snapshot);
        // An outage then fails each transaction after one timeout, and holds no permit.
        let snapshot_txid = state.request_barrier().await?;
        state.enter_stage(Stage::Queue);
        let permits = &state.admission.condition_reads;
        if let Some(permit) = permits.try_acquire_permits(hash, count) {
            // Cached keys are read in one poll, so the other runnable transactions would never find it taken.
            tokio::task::yield_now().await;
            return Ok((snapshot_txid, permit));
        }
        let permit = state.limit_wait(permits.acquire_permits(hash, count).map(Ok)).await?;
        Ok((state.request_barrier().await?, permit))
    }

    /// Returns the results of an earlier attempt's adds, which are their keys' values at its `txid`.
    /// `snapshot_txid` was the latest when this attempt began.
    async fn read_sums(&self, write: &Write, txid: Txid, snapshot_txid: Txid) -> Result<Vec<i64>> {
        let keys = write.iterate_adds().map(|add| &*add.key).collect();
        let get_sum = |KeyVersion { state, .. }| {
            let sum = state.number.filter(|_| state.txid == txid);
            sum.ok_or_else(|| Error::unavailable("the key does not have that version"))
        };
        let states = self.read_states(write, keys, txid).await;
        states.and_then(|states| states.into_iter().map(get_sum).collect()).map_err(|error| {
            // The caller of the attempt that was applied would take this error for a refusal of its ID.
            let is_repeat = txid <= snapshot_txid;
            if is_repeat && txid < self.get_state().get_floor_txid(write.get_tenant()) {
                let message = format!(
                    "the write was applied at txid {txid}, and its results have expired or were deleted"
                );
                let mut error = Error::new(ErrorCode::RequestIdExpired, message);
                error.txid = Some(txid.0);
                return error;
            }
            let cause =
                format!("the write has txid {txid}, but its results are unreadable: {error}");
            Error::outcome_unknown(cause, write.request_id)
        })
    }

    async fn read_states(
        &self,
        write: &Write,
        keys: Vec<&str>,
        at: Txid,
    ) -> Result<Vec<KeyVersion>> {
        let mut groups = Vec::new();
        for (index, keys) in keys.chunks(MAX_READS_PER_POLL).enumerate() {
            // It waits for no earlier group, which may need the bucket.
            groups.push(async move {
                for _ in 0..index {
                    tokio::task::yield_now().await;
                }
                let reads: Vec<_> =
                    keys.iter().map(|key| self.read_state(write, key, at, 0)).collect();
                try_join_all(reads).await
            });
        }
        Ok(try_join_all(groups).await?.into_iter().flatten().collect())
    }

    /// Counts `read_count` reads against the `reads_per_s` of the replica that serves it.
    async fn read_state(
        &self,
        write: &Write,
        key: &str,
        at: Txid,
        read_count: u32,
    ) -> Result<KeyVersion> {
        let mut read = self.prepare_get(&write.request.tenant, key, Some(at.into()))?;
        read.condition_count = Some(read_count);
        let state = self.get_state();
        let _memory = state
            .limit_wait(async {
                Ok(state.reserve_read_memory(write.tenant_hash, PAGE_SIZE_BYTES).await)
            })
            .await?;
        match self.serve_read(read, Progress::New).await {
            Ok(v1::response::Outcome::Get(response)) => {
                let value = response.value.as_deref();
                let state = KeyState::new(Txid(response.txid), value);
                Ok(KeyVersion { state, size_bytes: get_entry_size(key, value) })
            }
            Err(error) if error.get_code() != ErrorCode::HistoryExpired => Err(error),
            _ => Err(Error::unavailable(format!("cannot read key {key:?} at txid {at}"))),
        }
    }
}
