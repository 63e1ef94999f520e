//! Long work runs in turns, so other tasks and the input of the sockets are handled in between.

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use logkv_compute::Session;
use logkv_protocol::v1;
use logkv_protocol::v1::request::Operation;
use prost::Message;
use tokio::task::JoinHandle;

use crate::support::*;

const SCAN_COUNT: usize = 100;

/// Each task returns its index.
fn start_scans(session: &Session) -> Vec<JoinHandle<usize>> {
    let start_scan = |index| {
        let session = session.clone();
        let request =
            v1::ScanRequest { tenant: "acme".into(), limit: Some(10_000), ..Default::default() };
        tokio::spawn(async move { session.scan(request).await.map(|_| index).unwrap() })
    };
    (0..SCAN_COUNT).map(start_scan).collect()
}

#[tokio::test(start_paused = true)]
async fn few_unary_scans_of_a_tenant_run_before_other_tasks() {
    let cluster = Cluster::start(1, |_| {}).await;
    let mut scans = FuturesUnordered::from_iter(start_scans(&cluster.admin));
    while let Some(result) = scans.next().await {
        result.unwrap();
        tokio::task::yield_now().await;
        let result_count = std::iter::from_fn(|| scans.next().now_or_never()?).count();
        assert!(result_count < 10, "{result_count} scans ran before this task");
    }
}

#[tokio::test(start_paused = true)]
async fn newest_scans_run_first_only_if_the_oldest_callers_have_left() {
    let cluster = Cluster::start(1, |_| {}).await;
    for (cancelled_count, expected_range) in [(0, 0..30), (30, 70..SCAN_COUNT)] {
        let mut scans = start_scans(&cluster.admin);
        // The first has a barrier of its own, and all others share the next one.
        futures::future::try_join_all(scans.drain(..2)).await.unwrap();
        scans.drain(..cancelled_count).for_each(|scan| scan.abort());
        let results = FuturesUnordered::from_iter(scans).map(Result::unwrap);
        let indexes: Vec<_> = limit_time(results.collect()).await;
        assert!(indexes[..20].iter().all(|index| expected_range.contains(index)), "{indexes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn other_tasks_run_while_a_batch_of_many_keys_is_decoded_and_validated() {
    let cluster = Cluster::start(1, |_| {}).await;
    let session = cluster.open_session("acme").await;
    let conditions = (0..1000).map(|index| v1::Condition::has_version(index.to_string(), 0));
    // It has no mutation, so it is refused without a wait.
    let request = v1::TransactRequest {
        conditions: conditions.collect(),
        ..create_transaction("acme", vec![])
    };
    for (request_count, expected_range) in [(4, 1..5), (100, 30..100)] {
        let batch = create_batch(vec![Operation::Transact(request.clone()); request_count]);
        let input = futures::stream::iter([Ok(batch.encode_to_vec().into())]);
        let (mut responses, mut turn_count) = (session.run_pipeline(input.boxed()), 0);
        while responses.next().now_or_never().is_none() {
            tokio::task::yield_now().await;
            turn_count += 1;
        }
        assert!(
            expected_range.contains(&turn_count),
            "{turn_count} turns for {request_count} requests"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn other_tasks_run_while_a_transaction_reads_many_keys() {
    let cluster = Cluster::start(1, |_| {}).await;
    let count_polls = async |key_count: usize| {
        let adds = (0..key_count).map(|index| create_add(&index.to_string()));
        let mut write =
            Box::pin(cluster.admin.transact(create_transaction("acme", adds.collect())));
        let mut poll_count = 0;
        let poll_write = |context: &mut std::task::Context<'_>| {
            poll_count += 1;
            write.poll_unpin(context)
        };
        std::future::poll_fn(poll_write).await.unwrap();
        poll_count
    };
    let counts = [count_polls(1).await, count_polls(1000).await];
    assert!(counts[1] >= counts[0] + 10, "{counts:?}");
}
