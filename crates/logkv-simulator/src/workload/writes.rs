//! Writes, each of which may be sent several times, through any node, with one request ID.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, ensure};
use logkv_check::{Operation, Transaction};
use logkv_client::v1::{Mutation, TransactRequest, WriteResponse};
use logkv_client::{Client, Error, ErrorCode, Result, v1};
use parking_lot::Mutex;

use super::history::Invocation;
use super::{Workload, compute_digest};
use crate::checks::create_expected_response;

const COUNTER_KEYS: [&str; 3] = ["a/n0", "a/n1", "b/n2"];

/// One write and the outcome of its attempts so far. Dropping it adds it to the history.
pub struct Write<'a> {
    workload: &'a Workload,
    request: TransactRequest,
    invocation: Invocation,
    /// The first success, or else the first unknown outcome, or else the last refusal.
    outcome: Mutex<Option<Result<WriteResponse>>>,
}

/// The client cannot know the earlier calls with a caller's request ID, so it reports a refusal as
/// `outcome_unknown`. A [`Write`] knows them all, and the checks must see that this call was refused.
fn restore_refusal(error: Error) -> Error {
    if !error.message.contains("this call was not applied") {
        return error;
    }
    let code = error.retry_after_ms.map_or(ErrorCode::Unavailable, |_| ErrorCode::Throttled);
    Error::new(code, error.message.clone())
}

impl Write<'_> {
    /// Sends one attempt through `client`.
    pub async fn send(&self, client: &Client) -> Result<WriteResponse> {
        let (workload, request_id) = (self.workload, self.request.request_id.clone());
        let committed_txid = workload.get_committed_txid();
        let client_outcome = client.transact(self.request.clone()).await;
        let outcome = client_outcome.clone().map_err(restore_refusal);
        match &outcome {
            Ok(response) => workload.observe_txid(response.txid),
            Err(error) => workload.count_event(error.get_code().get_name()),
        }
        let (answer, transaction) = (outcome.clone(), self.describe_request());
        workload.defer_check(move |log| {
            check_attempt(log.find_request(&request_id), &transaction, committed_txid, answer)
        });
        let mut recorded = self.outcome.lock();
        match (&*recorded, &outcome) {
            (Some(Ok(_)), Ok(_)) => workload.count_event("deduplicated writes"),
            (Some(Ok(_)), Err(_)) => {}
            (_, Ok(response)) => {
                self.record_success(response);
                *recorded = Some(outcome.clone());
            }
            (Some(Err(error)), Err(_)) if error.get_code() == ErrorCode::OutcomeUnknown => {}
            (_, Err(_)) => *recorded = Some(outcome.clone()),
        }
        client_outcome
    }

    fn record_success(&self, response: &WriteResponse) {
        self.workload.count_event("acknowledged writes");
        if !self.request.conditions.is_empty() {
            self.workload.count_event("acknowledged conditional writes");
        }
        if self.request.conditions.iter().any(|condition| condition.prefix.is_some()) {
            self.workload.count_event("acknowledged prefix conditions");
        }
        response.results.iter().for_each(|_| self.workload.count_event("acknowledged adds"));
        for mutation in &self.request.mutations {
            let name = (self.request.tenant.clone(), mutation.get_key().to_owned());
            self.workload.lineage.record_key(response.txid, &name);
            let is_delete = mutation.value.is_none() && mutation.add.is_none();
            self.workload.versions.lock().insert(name, if is_delete { 0 } else { response.txid });
        }
        self.add_record(Some(response), None);
    }

    fn describe_request(&self) -> Transaction {
        Transaction::from_request(&self.request, compute_digest)
    }

    fn add_record(&self, response: Option<&WriteResponse>, error: Option<&Error>) {
        let (tenant, mut transaction) = (&self.request.tenant, self.describe_request());
        response.into_iter().for_each(|response| transaction.record_response(response));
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
    transaction: &Transaction,
    committed_txid: u64,
    outcome: Result<WriteResponse>,
) -> anyhow::Result<()> {
    let error = match outcome {
        Ok(response) => {
            let logged =
                logged.with_context(|| format!("the log lacks the request ID of {response:?}"))?;
            let expected = create_expected_response(transaction, logged);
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
        ErrorCode::InvalidArgument => {
            error.message.contains("request_id was created")
                || logged.is_none() && error.message.contains("a prefix condition needs 6")
        }
        ErrorCode::HistoryExpired => {
            !transaction.unchanged_since.is_empty()
                && logged.is_none_or(|logged| logged.txid > committed_txid)
        }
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
        let request = TransactRequest {
            tenant: tenant.into(),
            conditions,
            mutations,
            request_id,
            ..Default::default()
        };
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
            v1::Condition::has_version(key, txid.unwrap_or(0))
        });
        let mutations = self.choose_keys(random.choose_item(&[1, 1, 1, 2, 5])).map(|key| {
            match random.draw_index(500) {
                0 => self.create_put(&key, 100_000),
                1..100 => Mutation::delete(key),
                100..175 => self.add_random_ttl(self.create_put(&key, 100)),
                _ => self.create_put(
                    &key,
                    random.draw_integer(0..=self.cluster.settings.max_value_bytes),
                ),
            }
        });
        let mut mutations: Vec<_> = mutations.collect();
        if random.draw_bool(0.3) {
            mutations.truncate(random.choose_item(&[0, 0, 5]));
            let first_index = random.draw_index(COUNTER_KEYS.len());
            let keys = COUNTER_KEYS[first_index..].iter().take(random.choose_item(&[1, 1, 3]));
            mutations.extend(keys.map(|key| self.create_counter_mutation(key)));
        }
        let mut conditions: Vec<_> = conditions.collect();
        let txid = self.get_committed_txid();
        if mutations.len() == 2 {
            let key = mutations[0].get_key();
            conditions.push(v1::Condition::is_unchanged(&key[..random.draw_index(4)], txid));
        }
        let write = self.create_write(client, tenant, conditions, mutations);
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

    fn add_random_ttl(&self, mutation: Mutation) -> Mutation {
        mutation.with_ttl(self.random.draw_duration(1..=self.random.choose_item(&[5, 500, 8000])))
    }

    fn create_counter_mutation(&self, key: &str) -> Mutation {
        let delta = self.random.draw_integer(0..=7) as i64 - 3;
        match self.random.draw_index(40) {
            0 => self.add_random_ttl(self.create_put(key, 10)),
            1 => Mutation::put(key, delta.to_string()),
            2..5 => Mutation::delete(key),
            5..9 => self.add_random_ttl(Mutation::add(key, delta)),
            9..22 => v1::Add { key: key.into(), delta, min: Some(0), max: Some(8) }.into(),
            _ => Mutation::add(key, delta),
        }
    }

    /// Returns up to `count` distinct keys.
    fn choose_keys(&self, count: usize) -> impl Iterator<Item = String> + use<> {
        let keys: std::collections::BTreeSet<_> = (0..count).map(|_| self.choose_key()).collect();
        keys.into_iter()
    }
}
