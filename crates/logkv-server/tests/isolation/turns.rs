//! Long work runs in turns, so other tasks and the input of the sockets are handled in between.

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use logkv_compute::Session;
use logkv_protocol::v1;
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
