//! Writes, each of which may be sent several times, through any node, with one request ID.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, ensure};
use logkv_check::{Condition, KeyValue, Operation, Transaction};
use logkv_client::v1::{Mutation, TransactRequest, WriteResponse};
use logkv_client::{Client, Error, ErrorCode, Result, v1};
use parking_lot::Mutex;

use super::history::Invocation;
use super::{Workload, compute_digest};

/// One write and the outcome of its attempts so far. Dropping it adds it to the history.
pub struct Write<'a> {
    workload: &'a Workload,
    request: TransactRequest,
    invocation: Invocation,
    /// The first success, or else the first unknown outcome, or else the last refusal.
    outcome: Mutex<Option<Result<WriteResponse>>>,
}

impl Write<'_> {
    /// Sends one attempt through `client`.
    pub async fn send(&self, client: &Client) -> Result<WriteResponse> {
        let (workload, request_id) = (self.workload, self.request.request_id.clone());
        let committed_txid = workload.get_committed_txid();
        let outcome = client.transact(self.request.clone()).await;
        match &outcome {
            Ok(response) => workload.observe_txid(response.txid),
            Err(error) => workload.count_event(error.get_code().get_name()),
        }
        let answer = outcome.clone();
        workload.defer_check(move |log| {
            check_attempt(log.find_request(&request_id), committed_txid, answer)
        });
        let mut recorded = self.outcome.lock();
        match (&*recorded, &outcome) {
            (Some(Ok(_)), Ok(_)) => workload.count_event("deduplicated writes"),
            (Some(Ok(_)), Err(_)) => {}
            (_, Ok(response)) => {
                self.record_success(response.txid);
                *recorded = Some(outcome.clone());
            }
            (Some(Err(error)), Err(_)) if error.get_code() == ErrorCode::OutcomeUnknown => {}
            (_, Err(_)) => *recorded = Some(outcome.clone()),
        }
        outcome
    }

    fn record_success(&self, txid: u64) {
        self.workload.count_event("acknowledged writes");
        if !self.request.conditions.is_empty() {
            self.workload.count_event("acknowledged conditional writes");
        }
        for Mutation { key, value } in &self.request.mutations {
            let name = (self.request.tenant.clone(), key.clone());
            self.workload.versions.lock().insert(name, value.as_ref().map_or(0, |_| txid));
        }
        self.add_record(Some(txid), None);
    }

    fn add_record(&self, txid: Option<u64>, error: Option<&Error>) {
        let TransactRequest { tenant, conditions, mutations, .. } = &self.request;
        let convert_condition = |v1::Condition { key, txid }| Condition { key, txid };
        let convert_mutation = |Mutation { key, value }| KeyValue {
            key,
            value_hash: value.as_deref().map(compute_digest),
        };
        let transaction = Transaction {
            conditions: conditions.iter().cloned().map(convert_condition).collect(),
            mutations: mutations.iter().cloned().map(convert_mutation).collect(),
            txid,
        };
        self.workload.add_record(tenant, self.invocation, Operation::Txn(transaction), error);
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        let cancellation = || Err(Error::new(ErrorCode::OutcomeUnknown, "no attempt completed"));
        if let Err(error) = self.outcome.lock().take().unwrap_or_else(cancellation) {
            if error.get_code() == ErrorCode::OutcomeUnknown {
                let mut history = self.workload.history.lock();
                let index = history.records.len();
                history.unknown_writes.push((index, self.request.request_id.clone()));
            }
            self.add_record(None, Some(&error));
        }
    }
}

/// `logged` is the log's transaction with the attempt's request ID, and `committed_txid` was known
/// when the attempt began.
fn check_attempt(
    logged: Option<&v1::Transaction>,
    committed_txid: u64,
    outcome: Result<WriteResponse>,
) -> anyhow::Result<()> {
    let error = match outcome {
        Ok(response) => {
            let &v1::Transaction { txid, commit_time_us, .. } =
                logged.with_context(|| format!("the log lacks the request ID of {response:?}"))?;
            let expected = WriteResponse { txid, commit_time_us };
            ensure!(
                response == expected,
                "a write was answered with {response:?}; expected {expected:?}"
            );
            return Ok(());
        }
        Err(error) => error,
    };
    let is_justified = match error.get_code() {
        ErrorCode::ConditionFailed => logged.is_none_or(|logged| logged.txid > committed_txid),
        ErrorCode::InvalidArgument => error.message.contains("request_id was created"),
        ErrorCode::Unavailable
        | ErrorCode::Throttled
        | ErrorCode::OutcomeUnknown
        | ErrorCode::RequestIdExpired => true,
        _ => false,
    };
    let txid = logged.map(|logged| logged.txid);
    ensure!(is_justified, "a write that the log has at txid {txid:?} was wrongly refused: {error}");
    Ok(())
}

impl Workload {
    /// Prepares a transaction with a request ID from `client`.
    pub fn create_write(
        &self,
        client: &Client,
        tenant: &str,
        conditions: Vec<v1::Condition>,
        mutations: Vec<Mutation>,
    ) -> Write<'_> {
        let request_id = client.create_request_id().to_bytes();
        let request = TransactRequest { tenant: tenant.into(), conditions, mutations, request_id };
        Write {
            workload: self,
            request,
            invocation: self.create_invocation(),
            outcome: Mutex::default(),
        }
    }

    /// Returns a put of a value that no other put has.
    pub fn create_put(&self, key: &str, size_bytes: u64) -> Mutation {
        let word = format!("{}:", self.value_count.fetch_add(1, Relaxed));
        Mutation::put(key, word.repeat(1 + size_bytes as usize / word.len()))
    }

    /// Writes a new value to `key`, and returns its txid.
    pub async fn put_value(&self, client: &Client, tenant: &str, key: &str) -> Result<u64> {
        let write = self.create_write(client, tenant, Vec::new(), vec![self.create_put(key, 100)]);
        Ok(write.send(client).await?.txid)
    }

    pub(super) async fn send_random_write(&self, client: &Client, tenant: &str) {
        let random = &self.random;
        let conditions = self.choose_keys(random.choose_item(&[0, 0, 0, 1, 1, 2])).map(|key| {
            let txid = self.versions.lock().get(&(tenant.to_owned(), key.clone())).copied();
            v1::Condition { key, txid: txid.unwrap_or(0) }
        });
        let mutations = self.choose_keys(random.choose_item(&[1, 1, 1, 2, 5])).map(|key| {
            match random.draw_index(500) {
                0 => self.create_put(&key, 100_000),
                1..100 => Mutation::delete(key),
                _ => self.create_put(
                    &key,
                    random.draw_integer(0..=self.cluster.settings.max_value_bytes),
                ),
            }
        });
        let write = self.create_write(client, tenant, conditions.collect(), mutations.collect());
        let send_again = async |max_delay_ms| {
            self.world.sleep(random.draw_duration(0..=max_delay_ms)).await;
            write.send(&random.choose_item(&self.clients)).await
        };
        let mut outcome = if random.draw_bool(0.1) {
            futures::join!(write.send(client), send_again(50)).0
        } else {
            write.send(client).await
        };
        // A caller that missed the answer sends the write again, whatever the answer was.
        while !self.stop.is_cancelled() && random.draw_bool(if outcome.is_ok() { 0.1 } else { 0.4 })
        {
            outcome = send_again(random.choose_item(&[10, 1000, 8000])).await;
        }
    }

    /// Returns up to `count` distinct keys.
    fn choose_keys(&self, count: usize) -> impl Iterator<Item = String> + use<> {
        let keys: std::collections::BTreeSet<_> = (0..count).map(|_| self.choose_key()).collect();
        keys.into_iter()
    }
}
