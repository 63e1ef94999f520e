//! A store that replays its log for every answer, and that can be given one defect.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use logkv_bench::Store;
use logkv_client::v1::request::Operation;
use logkv_client::v1::response::Outcome;
use logkv_client::{Error, ErrorCode, KeySelector, ResponseSink, Result, v1};
use parking_lot::Mutex;

/// Writes are visible this long before they are acknowledged.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(10);
const WATCH_PERIOD: Duration = Duration::from_millis(5);
/// Scans of more rows need a cursor.
const MAX_PAGE_ROW_COUNT: usize = 7;
/// A defect affects every request, or transaction, whose number is a multiple of this.
const DEFECT_PERIOD: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    None,
    /// Not a violation: writes report `outcome_unknown`, and half of them are applied.
    UnknownOutcome,
    /// Not a violation.
    Refusal,
    LostWrite,
    RefusedWriteApplied,
    IgnoredCondition,
    StaleSnapshot,
    StaleVersion,
    CorruptValue,
    MissingRow,
    TruncatedScan,
    MissingEvent,
    RepeatedEvent,
}

#[derive(Default)]
struct Log {
    committed_txid: u64,
    request_count: u64,
    tenants: HashMap<String, Vec<v1::Transaction>>,
}

#[derive(Clone)]
pub struct MemoryStore {
    log: Arc<Mutex<Log>>,
    defect: Defect,
}

fn get_txid(point: Option<&v1::Point>) -> Option<u64> {
    match point?.kind.as_ref()? {
        v1::point::Kind::Txid(txid) => Some(*txid),
        v1::point::Kind::Time(time) => panic!("unexpected time {time}"),
    }
}

impl Log {
    fn get_transactions(
        &self,
        tenant: &str,
        after_txid: u64,
        through_txid: u64,
    ) -> &[v1::Transaction] {
        let all = self.tenants.get(tenant).map_or(&[][..], Vec::as_slice);
        let count_through = |txid| all.partition_point(|transaction| transaction.txid <= txid);
        &all[count_through(after_txid)..count_through(through_txid)]
    }

    fn replay_state(&self, tenant: &str, txid: u64) -> BTreeMap<&str, (&bytes::Bytes, u64)> {
        let mut state = BTreeMap::new();
        for transaction in self.get_transactions(tenant, 0, txid) {
            for v1::Mutation { key, value, .. } in &transaction.changes {
                match value {
                    Some(value) => state.insert(key.as_str(), (value, transaction.txid)),
                    None => state.remove(key.as_str()),
                };
            }
        }
        state
    }

    /// Replaces each add of `request` by a put of its sum, and returns the sums.
    fn evaluate_adds(&self, request: &mut v1::TransactRequest) -> Vec<v1::AddResult> {
        let mut results = Vec::new();
        for mutation in &mut request.mutations {
            let Some(v1::Add { key, delta, .. }) = mutation.add.take().map(|add| *add) else {
                continue;
            };
            let state = self.replay_state(&request.tenant, self.committed_txid);
            let text = state.get(&*key).map_or("0", |(value, _)| str::from_utf8(value).unwrap());
            let value = text.parse::<i64>().unwrap() + delta;
            *mutation = v1::Mutation::put(&key, value.to_string());
            results.push(v1::AddResult { key, value });
        }
        results
    }

    fn execute_write(
        &mut self,
        mut request: v1::TransactRequest,
        defect: Defect,
    ) -> Result<Outcome> {
        let is_false = |condition: &v1::Condition| {
            let state = self.replay_state(&request.tenant, self.committed_txid);
            state.get(condition.key.as_str()).map_or(0, |version| version.1) != condition.txid
        };
        if defect != Defect::IgnoredCondition && request.conditions.iter().any(is_false) {
            return Err(Error::new(ErrorCode::ConditionFailed, "the key changed"));
        }
        let results = self.evaluate_adds(&mut request);
        self.committed_txid += 1;
        let txid = self.committed_txid;
        let is_dropped = matches!(defect, Defect::LostWrite | Defect::Refusal)
            || (defect == Defect::UnknownOutcome && txid.is_multiple_of(2));
        if !is_dropped {
            let transaction =
                v1::Transaction { txid, changes: request.mutations, ..Default::default() };
            self.tenants.entry(request.tenant).or_default().push(transaction);
        }
        match defect {
            Defect::UnknownOutcome => Err(Error::new(ErrorCode::OutcomeUnknown, "injected")),
            Defect::Refusal | Defect::RefusedWriteApplied => Err(Error::unavailable("injected")),
            _ => Ok(Outcome::Write(v1::WriteResponse { txid, commit_time_us: 0, results })),
        }
    }

    fn execute_get(&self, request: &v1::GetRequest, defect: Defect) -> v1::GetResponse {
        let get_lag = |cause| if defect == cause { 100 } else { 0 };
        let latest_txid = self.committed_txid.saturating_sub(get_lag(Defect::StaleSnapshot));
        let read_txid = get_txid(request.as_of.as_ref()).unwrap_or(latest_txid);
        let state = self
            .replay_state(&request.tenant, read_txid.saturating_sub(get_lag(Defect::StaleVersion)));
        let (value, txid) = state.get(request.key.as_str()).copied().unzip();
        let value = value.map(|value| value.slice(usize::from(defect == Defect::CorruptValue)..));
        v1::GetResponse { value, txid: txid.unwrap_or(0), read_txid }
    }

    fn execute_batch_get(
        &self,
        request: v1::BatchGetRequest,
        defect: Defect,
    ) -> v1::BatchGetResponse {
        let mut response = v1::BatchGetResponse::default();
        for key in request.keys {
            let get = v1::GetRequest {
                tenant: request.tenant.clone(),
                key,
                as_of: request.as_of.clone(),
            };
            let v1::GetResponse { value, txid, read_txid } = self.execute_get(&get, defect);
            response.read_txid = read_txid;
            response.items.extend(value.map(|value| v1::Entry {
                ttl_ms: 0,
                key: get.key,
                value,
                txid,
            }));
        }
        response
    }

    fn execute_scan(&self, request: &v1::ScanRequest, defect: Defect) -> v1::ScanResponse {
        let (read_txid, prefix, mut bounds, reverse): (u64, String, [String; 2], bool) =
            serde_json::from_str(&request.cursor).unwrap_or_else(|_| {
                let txid = get_txid(request.as_of.as_ref()).unwrap_or(self.committed_txid);
                (
                    txid,
                    request.prefix.clone(),
                    [request.start_after.clone(), request.end_before.clone()],
                    request.reverse,
                )
            });
        let state = self.replay_state(&request.tenant, read_txid);
        let mut state = state.into_iter();
        let mut rows =
            std::iter::from_fn(|| if reverse { state.next_back() } else { state.next() })
                .filter(|(key, _)| key.starts_with(&prefix) && **key > *bounds[0])
                .filter(|(key, _)| bounds[1].is_empty() || **key < *bounds[1])
                .skip((defect == Defect::MissingRow).into())
                .map(|(key, (value, txid))| v1::Entry {
                    key: key.into(),
                    value: value.clone(),
                    txid,
                    ttl_ms: 0,
                });
        let items: Vec<_> =
            rows.by_ref().take(MAX_PAGE_ROW_COUNT.min(request.limit() as usize)).collect();
        let last =
            items.last().filter(|_| rows.next().is_some() && defect != Defect::TruncatedScan);
        let cursor = last.map(|last| {
            bounds[usize::from(reverse)].clone_from(&last.key);
            serde_json::json!([read_txid, prefix, bounds, reverse]).to_string()
        });
        v1::ScanResponse {
            read_txid,
            next_cursor: cursor.unwrap_or_default(),
            items,
            prefixes: Vec::new(),
        }
    }
}

impl MemoryStore {
    pub fn new(defect: Defect) -> Self {
        Self { log: Arc::default(), defect }
    }

    fn read_changes(
        &self,
        tenant: &str,
        selector: &KeySelector,
        after_txid: u64,
    ) -> v1::ChangeBatch {
        let log = self.log.lock();
        let mut batch = v1::ChangeBatch { resume_txid: log.committed_txid, ..Default::default() };
        for mut transaction in
            log.get_transactions(tenant, after_txid, log.committed_txid).iter().cloned()
        {
            transaction.changes.retain(|change| selector.matches(change.key.as_bytes()));
            let count = match self.defect {
                _ if transaction.changes.is_empty() => 0,
                Defect::MissingEvent if transaction.txid.is_multiple_of(DEFECT_PERIOD) => 0,
                Defect::RepeatedEvent if transaction.txid.is_multiple_of(DEFECT_PERIOD) => 2,
                _ => 1,
            };
            batch.transactions.extend(std::iter::repeat_n(transaction, count));
        }
        batch
    }
}

impl Store for MemoryStore {
    fn submit_requests(&self, requests: Vec<(u64, Operation)>, sink: &Arc<dyn ResponseSink>) {
        for (tag, operation) in requests {
            let mut log = self.log.lock();
            log.request_count += 1;
            let is_affected = log.request_count.is_multiple_of(DEFECT_PERIOD)
                || self.defect == Defect::IgnoredCondition;
            let defect = if is_affected { self.defect } else { Defect::None };
            let (result, delay) = match operation {
                Operation::Get(get) => {
                    (Ok(Outcome::Get(log.execute_get(&get, defect))), Duration::ZERO)
                }
                Operation::Scan(scan) => {
                    (Ok(Outcome::Scan(log.execute_scan(&scan, defect))), Duration::ZERO)
                }
                Operation::Put(put) => {
                    (log.execute_write(put.into(), defect), ACKNOWLEDGEMENT_DELAY)
                }
                Operation::Delete(delete) => {
                    (log.execute_write(delete.into(), defect), ACKNOWLEDGEMENT_DELAY)
                }
                Operation::Transact(request) => {
                    (log.execute_write(request, defect), ACKNOWLEDGEMENT_DELAY)
                }
                Operation::BatchGet(batch) => {
                    (Ok(Outcome::BatchGet(log.execute_batch_get(batch, defect))), Duration::ZERO)
                }
                Operation::Diff(_) | Operation::Aggregate(_) | Operation::ReverseHistory(_) => {
                    panic!("unexpected operation")
                }
            };
            let sink = sink.clone();
            tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                sink.complete_request(tag, result);
            });
        }
    }

    fn watch(&self, request: v1::WatchRequest) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        let resume_txid =
            get_txid(request.after.as_ref()).unwrap_or(self.log.lock().committed_txid);
        let state =
            (self.clone(), request.tenant, KeySelector::from(request.selector), resume_txid);
        let batches = stream::unfold(state, |(store, tenant, selector, after_txid)| async move {
            tokio::time::sleep(WATCH_PERIOD).await;
            let batch = store.read_changes(&tenant, &selector, after_txid);
            let state = (store, tenant, selector, batch.resume_txid);
            Some((batch, state))
        });
        stream::iter([v1::ChangeBatch { resume_txid, ..Default::default() }])
            .chain(batches)
            .map(Ok)
            .boxed()
    }

    fn history(&self, request: v1::HistoryRequest) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        let after_txid = get_txid(request.after.as_ref()).unwrap_or(0);
        let mut batch = self.read_changes(&request.tenant, &request.selector.into(), after_txid);
        batch.through_txid = Some(batch.resume_txid);
        let delay_batch = async |batch| {
            tokio::time::sleep(WATCH_PERIOD).await;
            Ok(batch)
        };
        stream::once(delay_batch(batch)).boxed()
    }
}
