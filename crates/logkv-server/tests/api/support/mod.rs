//! A cluster, a client for each interface, and short forms of requests and assertions.

mod api;
mod cluster;
pub mod http_client;
mod rest;

use std::fmt::Debug;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::{StreamExt, TryStreamExt};
use logkv_client::{Client, WatchSink};
use logkv_protocol::{Error, ErrorCode, KeySelector, RequestId, Result, Txid, v1};

pub use self::api::{Api, Batches, Interface, convert_status};
pub use self::cluster::{ADMIN_TOKEN, Cluster, ClusterConfig};

/// Only a test that hangs reaches it.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn limit_time<F: Future>(future: F) -> F::Output {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the test exceeded TEST_TIMEOUT")
}

/// Repeats `find` until it returns a value.
pub async fn wait_for<T>(mut find: impl AsyncFnMut() -> Option<T>) -> T {
    limit_time(async {
        loop {
            if let Some(value) = find().await {
                return value;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await
}

pub async fn wait_until(mut is_done: impl AsyncFnMut() -> bool) {
    wait_for(async || is_done().await.then_some(())).await;
}

#[track_caller]
pub fn expect_error<T>(result: Result<T>, code: ErrorCode, context: impl Debug) -> Error {
    let Err(error) = result else { panic!("{context:?} succeeded; expected {code:?}") };
    assert_eq!(error.get_code(), code, "{context:?}: {error}");
    error
}

pub fn create_request_id(time: SystemTime) -> RequestId {
    RequestId::new(time.into(), rand::random())
}

pub fn create_point(txid: u64) -> Option<v1::Point> {
    Some(Txid(txid).into())
}

pub fn select_prefix(prefix: &str) -> Option<v1::Selector> {
    Some(KeySelector::Prefix(prefix.into()).into())
}

pub fn select_key(key: &str) -> Option<v1::Selector> {
    Some(KeySelector::Key(key.into()).into())
}

pub fn create_condition(key: &str, txid: u64) -> v1::Condition {
    v1::Condition::has_version(key, txid)
}

/// Reads `batches` until they fail or have covered `through`, and checks the order of what they deliver.
pub async fn read_until_end(
    batches: &mut Batches,
    through: u64,
) -> (Vec<v1::Transaction>, Option<Error>) {
    let (mut transactions, mut resume_txid) = (Vec::new(), 0);
    // The limit covers the whole loop, since an idle watch repeats its progress mark forever.
    limit_time(async {
        loop {
            let batch = match batches.try_next().await {
                Ok(batch) => batch.expect("the stream ended early without an error"),
                Err(error) => return (transactions, Some(error)),
            };
            resume_txid = check_batch_order(&batch, resume_txid);
            transactions.extend(batch.transactions);
            if resume_txid >= through {
                return (transactions, None);
            }
        }
    })
    .await
}

pub async fn read_transactions(batches: &mut Batches, through: u64) -> Vec<v1::Transaction> {
    let (transactions, error) = read_until_end(batches, through).await;
    assert!(error.is_none(), "the stream failed before txid {through}: {error:?}");
    transactions
}

pub async fn read_until_error(mut batches: Batches) -> (Vec<v1::Transaction>, Error) {
    let (transactions, error) = read_until_end(&mut batches, u64::MAX).await;
    (transactions, error.expect("no stream covers u64::MAX"))
}

fn check_batch_order(batch: &v1::ChangeBatch, mut resume_txid: u64) -> u64 {
    for transaction in &batch.transactions {
        assert!(transaction.txid > resume_txid, "{} follows {resume_txid}", transaction.txid);
        resume_txid = transaction.txid;
    }
    assert!(batch.resume_txid >= resume_txid, "{} follows {resume_txid}", batch.resume_txid);
    batch.resume_txid
}

pub fn list_txids(transactions: &[v1::Transaction]) -> Vec<u64> {
    transactions.iter().map(|transaction| transaction.txid).collect()
}

struct ChannelSink(UnboundedSender<v1::ChangeBatch>);

impl WatchSink for ChannelSink {
    fn receive_batches(&self, batches: &[(u64, &v1::ChangeBatch)]) {
        batches.iter().for_each(|&(_, batch)| drop(self.0.unbounded_send(batch.clone())));
    }
}

/// Returns the batches that [`Client::run_watch`] passes to its sink. The watch runs in a task.
pub fn watch_with_sink(client: &Client, request: v1::WatchRequest) -> Batches {
    let (sender, batches) = unbounded();
    tokio::spawn(client.run_watch(request, 0, Arc::new(ChannelSink(sender))));
    batches.map(Ok).boxed()
}
