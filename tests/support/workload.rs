//! Background traffic whose correct answers are known exactly.
//!
//! Each writer owns a key prefix and repeats a transaction, with one request ID, until it is
//! acknowledged. So the history of that prefix must equal the writer's record, without a search over
//! possible orders. Meanwhile every node is asked for the latest value, and a watch follows the prefix.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use logkv_client::{Client, Error, ErrorCode, KeySelector, Result, Txid, v1};
use tokio::task::JoinSet;

use super::{Cluster, sleep_ms, wait_until};

const WRITER_COUNT: usize = 12;
const TENANT_COUNT: usize = 6;
const KEYS_PER_WRITER: usize = 20;
/// On both sides of the size up to which the index stores a value in its entry.
const VALUE_SIZES: [usize; 4] = [0, 20, 300, 3000];
const VERIFIED_SNAPSHOT_COUNT: usize = 4;

/// A txid and its changes, in key order.
type Commit = (u64, Vec<v1::Mutation>);
/// The value and the txid of each key.
type Snapshot = BTreeMap<String, (Bytes, u64)>;

#[derive(Default)]
struct Writer {
    tenant: String,
    prefix: String,
    acknowledged: Vec<Commit>,
    /// Sent, and perhaps applied.
    pending: Option<v1::TransactRequest>,
    watched: Vec<Commit>,
    /// The highest version of the counter key that a latest read returned.
    read_txid: u64,
    /// What the client library did not hide.
    write_errors: Vec<Error>,
}

/// What the writers have sent and received. It outlives a restart of the cluster.
#[derive(Clone)]
pub struct Ledger(Vec<Arc<Mutex<Writer>>>);

/// Running writers, readers and watches. Dropping it abandons the requests in flight.
pub struct Workload {
    pub ledger: Ledger,
    writers: JoinSet<()>,
    observers: JoinSet<()>,
}

impl Workload {
    /// Starts on a cluster without data, and returns once every writer has made progress.
    pub async fn start(cluster: &Cluster) -> Self {
        let create_writer = |index| {
            let (tenant, prefix) =
                (format!("tenant-{}", index % TENANT_COUNT), format!("writer-{index}/"));
            Arc::new(Mutex::new(Writer { tenant, prefix, ..<_>::default() }))
        };
        Self::resume_traffic(cluster, Ledger((0..WRITER_COUNT).map(create_writer).collect())).await
    }

    /// Continues `ledger`: pending writes are retried, and watches resume where they were.
    pub async fn resume_traffic(cluster: &Cluster, ledger: Ledger) -> Self {
        let (client, node_clients) = (cluster.create_client(), cluster.create_node_clients());
        let (mut writers, mut observers) = (JoinSet::new(), JoinSet::new());
        for writer in &ledger.0 {
            writers.spawn(run_writer(client.clone(), writer.clone()));
            observers.spawn(run_watch(client.clone(), writer.clone()));
        }
        let mut workload = Self { ledger, writers, observers };
        node_clients.into_iter().for_each(|client| workload.add_reader(client));
        workload.wait_for_progress().await;
        workload
    }

    /// Checks the latest reads of `client` from now on.
    pub fn add_reader(&mut self, client: Client) {
        for writer in &self.ledger.0 {
            self.observers.spawn(run_reader(client.clone(), writer.clone()));
        }
    }

    /// Waits until each writer has several more acknowledgements.
    pub async fn wait_for_progress(&mut self) {
        let start_counts = self.ledger.count_acknowledgements();
        wait_until("every writer has made progress", async || {
            self.propagate_failures();
            let counts = self.ledger.count_acknowledgements();
            counts.iter().zip(&start_counts).all(|(count, start_count)| *count >= start_count + 3)
        })
        .await;
    }

    /// Stops all traffic at once, leaving the outcome of the writes in flight unknown.
    pub async fn interrupt_traffic(mut self) -> Ledger {
        self.propagate_failures();
        self.writers.shutdown().await;
        self.observers.shutdown().await;
        self.ledger
    }

    /// Completes the pending writes, and checks that the watches delivered exactly the writes.
    pub async fn finish_traffic(mut self, cluster: &Cluster) -> Ledger {
        self.wait_for_progress().await;
        self.writers.shutdown().await;
        let client = cluster.create_client();
        let completions =
            join_all(self.ledger.0.iter().map(|writer| complete_pending_write(&client, writer)));
        super::run_with_timeout("the pending writes are acknowledged", completions).await;
        for writer in self.ledger.0.clone() {
            wait_until("the watch has delivered the last write", async || {
                self.propagate_failures();
                let writer = writer.lock().unwrap();
                writer.watched.last().map(|commit| commit.0)
                    >= writer.acknowledged.last().map(|commit| commit.0)
            })
            .await;
            let writer = writer.lock().unwrap();
            assert_same_commits(&writer.watched, &writer.acknowledged, "the watch");
        }
        self.interrupt_traffic().await
    }

    /// Finishes the traffic, and checks every node's history and snapshots.
    pub async fn finish_and_verify(self, cluster: &Cluster) -> Ledger {
        let ledger = self.finish_traffic(cluster).await;
        ledger.verify_nodes(cluster).await;
        ledger
    }

    fn propagate_failures(&mut self) {
        if let Some(result) =
            self.writers.try_join_next().or_else(|| self.observers.try_join_next())
        {
            panic!("a task of the workload ended: {result:?}");
        }
    }
}

impl Ledger {
    pub fn count_acknowledgements(&self) -> Vec<usize> {
        self.0.iter().map(|writer| writer.lock().unwrap().acknowledged.len()).collect()
    }

    /// Returns the errors that writes got from the client library.
    pub fn list_write_errors(&self) -> Vec<Error> {
        self.0.iter().flat_map(|writer| writer.lock().unwrap().write_errors.clone()).collect()
    }

    /// Checks the whole history and several snapshots on every node.
    pub async fn verify_nodes(&self, cluster: &Cluster) {
        let mut txids = BTreeSet::new();
        for writer in &self.0 {
            for (txid, _) in &writer.lock().unwrap().acknowledged {
                assert!(txids.insert(*txid), "txid {txid} was acknowledged twice");
            }
        }
        for client in cluster.create_node_clients() {
            self.verify_answers(&client, 0).await.unwrap();
        }
    }

    /// Checks the latest snapshot on every node, which needs no history.
    pub async fn verify_latest_state(&self, cluster: &Cluster) {
        for client in cluster.create_node_clients() {
            for (tenant, prefix, commits) in self.copy_records() {
                let snapshot = read_snapshot(&client, &tenant, &prefix, None).await.unwrap();
                assert!(
                    snapshot == replay_commits(&commits, u64::MAX),
                    "the latest {prefix} differs"
                );
            }
        }
    }

    /// Panics on a wrong answer from `floor_txid` on, and returns the first refusal.
    pub async fn verify_answers(&self, client: &Client, floor_txid: u64) -> Result<()> {
        for (tenant, prefix, commits) in self.copy_records() {
            let retained = &commits[commits.partition_point(|(txid, _)| *txid <= floor_txid)..];
            let sampled = retained.iter().step_by(retained.len() / VERIFIED_SNAPSHOT_COUNT + 1);
            let txids = sampled.flat_map(|(txid, _)| [txid - 1, *txid]).chain([floor_txid]);
            for as_of in [None].into_iter().chain(txids.map(Some)) {
                let snapshot = read_snapshot(client, &tenant, &prefix, as_of).await?;
                let expected = replay_commits(&commits, as_of.unwrap_or(u64::MAX));
                assert!(snapshot == expected, "{prefix} as of {as_of:?} differs from a replay");
            }
            assert_same_commits(
                &read_history(client, &tenant, &prefix, floor_txid).await?,
                retained,
                "history",
            );
        }
        Ok(())
    }

    fn copy_records(&self) -> Vec<(String, String, Vec<Commit>)> {
        let writers = self.0.iter().map(|writer| writer.lock().unwrap());
        writers
            .map(|writer| {
                (writer.tenant.clone(), writer.prefix.clone(), writer.acknowledged.clone())
            })
            .collect()
    }
}

async fn run_writer(client: Client, writer: Arc<Mutex<Writer>>) {
    loop {
        complete_pending_write(&client, &writer).await;
        sleep_ms(10).await;
        let mut writer = writer.lock().unwrap();
        let mutations = create_mutations(&writer.prefix, writer.acknowledged.len());
        let (tenant, request_id) = (writer.tenant.clone(), client.create_request_id().to_bytes());
        writer.pending =
            Some(v1::TransactRequest { tenant, mutations, request_id, ..Default::default() });
    }
}

/// Every transaction sets the counter key, and puts or deletes one other key.
fn create_mutations(prefix: &str, sequence: usize) -> Vec<v1::Mutation> {
    let key = format!("{prefix}key-{}", sequence * 7 % KEYS_PER_WRITER);
    let value: Vec<u8> =
        (0..VALUE_SIZES[sequence / 3 % VALUE_SIZES.len()]).map(|_| rand::random()).collect();
    let value = (sequence % 7 != 6).then(|| value.into());
    vec![
        v1::Mutation::put(format!("{prefix}counter"), sequence.to_string()),
        v1::Mutation::put_or_delete(key, value),
    ]
}

async fn complete_pending_write(client: &Client, writer: &Mutex<Writer>) {
    let Some(request) = writer.lock().unwrap().pending.clone() else { return };
    let txid = loop {
        match client.transact(request.clone()).await {
            Ok(response) => break response.txid,
            Err(error) => writer.lock().unwrap().write_errors.push(require_retryable(error)),
        }
        sleep_ms(50).await;
    };
    let mut writer = writer.lock().unwrap();
    let previous_txid = writer.acknowledged.last().map_or(0, |commit| commit.0);
    assert!(txid > previous_txid, "txid {txid} was acknowledged after {previous_txid}");
    writer.acknowledged.push((txid, request.mutations));
    writer.pending = None;
}

/// Checks that a latest read is no older than any acknowledgement, event or read before it.
async fn run_reader(client: Client, writer: Arc<Mutex<Writer>>) {
    loop {
        sleep_ms(20).await;
        let (request, min_txid) = {
            let writer = writer.lock().unwrap();
            let commits = [writer.acknowledged.last(), writer.watched.last()].into_iter().flatten();
            let request =
                create_get_request(&writer.tenant, &format!("{}counter", writer.prefix), None);
            (request, commits.map(|commit| commit.0).fold(writer.read_txid, u64::max))
        };
        let Ok(response) = client.get(request).await.map_err(require_retryable) else { continue };
        assert!(
            response.txid >= min_txid,
            "{client:?} returned {response:?} after txid {min_txid}"
        );
        let Some(value) = &response.value else { continue };
        let sequence: usize = str::from_utf8(value).unwrap().parse().unwrap();
        let mut writer = writer.lock().unwrap();
        writer.read_txid = writer.read_txid.max(response.txid);
        match writer.acknowledged.get(sequence) {
            Some((txid, _)) => assert_eq!(response.txid, *txid, "the version of value {sequence}"),
            None => assert_eq!(sequence, writer.acknowledged.len(), "the value was never sent"),
        }
    }
}

async fn run_watch(client: Client, writer: Arc<Mutex<Writer>>) {
    let request = {
        let writer = writer.lock().unwrap();
        let after = Txid(writer.watched.last().map_or(0, |commit| commit.0));
        let selector = Some(KeySelector::Prefix(writer.prefix.clone()).into());
        v1::WatchRequest { tenant: writer.tenant.clone(), selector, after: Some(after.into()) }
    };
    let (mut batches, mut resume_txid) = (client.watch(request), 0);
    loop {
        let batch = batches.next().await.expect("a watch has no end").unwrap();
        let first_txid =
            batch.transactions.first().map_or(u64::MAX, |transaction| transaction.txid);
        assert!(
            first_txid > resume_txid && batch.resume_txid >= resume_txid,
            "after {resume_txid}: {batch:?}"
        );
        resume_txid = batch.resume_txid;
        writer.lock().unwrap().watched.extend(convert_batch(batch));
    }
}

/// Returns `error`, which must be one that a fault may cause.
pub fn require_retryable(error: Error) -> Error {
    use ErrorCode::{OutcomeUnknown, Throttled, Unavailable};
    assert!(
        matches!(error.get_code(), OutcomeUnknown | Throttled | Unavailable),
        "unexpected {error:?}"
    );
    error
}

fn convert_batch(batch: v1::ChangeBatch) -> impl Iterator<Item = Commit> {
    batch.transactions.into_iter().map(|mut transaction| {
        transaction.changes.sort_by(|left, right| left.key.cmp(&right.key));
        (transaction.txid, transaction.changes)
    })
}

fn replay_commits(commits: &[Commit], through_txid: u64) -> Snapshot {
    let mut snapshot = Snapshot::new();
    for (txid, mutations) in commits.iter().take_while(|(txid, _)| *txid <= through_txid) {
        for v1::Mutation { key, value, .. } in mutations.iter().cloned() {
            match value {
                Some(value) => snapshot.insert(key, (value, *txid)),
                None => snapshot.remove(&key),
            };
        }
    }
    snapshot
}

fn assert_same_commits(actual: &[Commit], expected: &[Commit], source: &str) {
    let length = actual.len().max(expected.len());
    if let Some(index) = (0..length).find(|index| actual.get(*index) != expected.get(*index)) {
        let [actual, expected] =
            [actual, expected].map(|commits| commits.get(index).map(|commit| commit.0));
        panic!("transaction {index} of {source} differs: txid {actual:?}, expected {expected:?}");
    }
}

pub fn create_get_request(tenant: &str, key: &str, as_of: Option<u64>) -> v1::GetRequest {
    v1::GetRequest {
        tenant: tenant.into(),
        key: key.into(),
        as_of: as_of.map(|txid| Txid(txid).into()),
    }
}

/// Scans `prefix` in pages that are small enough to need cursors.
pub async fn read_snapshot(
    client: &Client,
    tenant: &str,
    prefix: &str,
    as_of: Option<u64>,
) -> Result<Snapshot> {
    let (tenant, prefix, as_of) =
        (tenant.into(), prefix.into(), as_of.map(|txid| Txid(txid).into()));
    let request = v1::ScanRequest { tenant, prefix, as_of, limit: Some(12), ..<_>::default() };
    let pages: Vec<_> = client.scan_all(request).try_collect().await?;
    Ok(pages
        .into_iter()
        .flat_map(|page| page.items)
        .map(|item| (item.key, (item.value, item.txid)))
        .collect())
}

pub async fn read_history(
    client: &Client,
    tenant: &str,
    prefix: &str,
    after_txid: u64,
) -> Result<Vec<Commit>> {
    let (selector, after) =
        (Some(KeySelector::Prefix(prefix.into()).into()), Some(Txid(after_txid).into()));
    let request =
        v1::HistoryRequest { tenant: tenant.into(), selector, after, ..Default::default() };
    let batches: Vec<_> = client.history(request).try_collect().await?;
    Ok(batches.into_iter().flat_map(convert_batch).collect())
}
