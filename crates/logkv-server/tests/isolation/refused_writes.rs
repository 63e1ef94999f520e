//! A node forwards only a bounded rate of the writes that their tenant's limits refuse.

use std::time::Duration;

use futures::future::join_all;
use logkv_compute::Session;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::{ErrorCode, RequestId, Timestamp, v1};
use metrics_exporter_prometheus::PrometheusBuilder;
use tokio::time::sleep;

use crate::support::*;

/// A token may then have 1,000 refusals a second on each node, and forwards 2,000 writes a second beyond that.
const NODE_COUNT: usize = 10;
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
const BATCH_COUNT: usize = 30;
const HOUR: Duration = Duration::from_secs(3600);

fn create_put(creation_time: Option<Timestamp>) -> v1::TransactRequest {
    let request_id = creation_time.map(|time| RequestId::new(time, 1).to_bytes());
    let request = create_transaction("acme", vec![v1::Mutation::put("key", "value")]);
    v1::TransactRequest { request_id: request_id.unwrap_or_default(), ..request }
}

/// Sends [`BATCH_COUNT`] batches of `batch_size` copies of `request`, and returns the responses' error codes.
async fn send_batches(
    session: &Session,
    request: v1::TransactRequest,
    batch_size: usize,
) -> Vec<Option<ErrorCode>> {
    let batch = create_batch(vec![Operation::Transact(request); batch_size]);
    let pipeline = Pipeline::open(session);
    for _ in 0..BATCH_COUNT {
        pipeline.queue_batch(&batch);
        sleep(BATCH_INTERVAL).await;
    }
    pipeline.read_errors().await
}

fn count_code(codes: &[Option<ErrorCode>], expected: Option<ErrorCode>) -> usize {
    codes.iter().filter(|code| **code == expected).count()
}

#[tokio::test(start_paused = true)]
async fn repeats_and_refused_ids_do_not_throttle_new_writes() {
    let cluster = Cluster::start(NODE_COUNT, |_| {}).await;
    let session = cluster.open_session("acme").await;
    let now = cluster.nodes[0].get_time();
    for (creation_time, expected_code) in [
        (now, None),
        (now + HOUR, Some(ErrorCode::InvalidArgument)),
        (now - HOUR, Some(ErrorCode::RequestIdExpired)),
    ] {
        let (codes, new_write_codes) = tokio::join!(
            send_batches(&session, create_put(Some(creation_time)), 400),
            send_batches(&session, create_put(None), 10),
        );
        assert_eq!(new_write_codes, [None; 300], "beside {expected_code:?}");
        assert_eq!(count_code(&codes, expected_code), 12_000, "{expected_code:?}");
        sleep_s(3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn throttled_writes_are_bounded_and_the_tenant_gets_its_writes_per_s() {
    // The budgets of 3 s and one burst are 8,000 writes for a token, and 32,000 for a tenant.
    for (token_count, batch_size, writes_per_s, max_refused_count) in
        [(1, 1000, 100, 12_000), (1, 2000, 4000, 32_000), (40, 75, 100, 45_000)]
    {
        let recorder = PrometheusBuilder::new().build_recorder();
        let _guard = metrics::set_default_local_recorder(&recorder);
        let cluster = Cluster::start(NODE_COUNT, |_| {}).await;
        let limits = v1::TenantLimits { writes_per_s: Some(writes_per_s), ..Default::default() };
        cluster.set_limits("acme", limits).await;
        let sessions = join_all((0..token_count).map(|_| cluster.open_session("acme"))).await;
        let send_writes = |session| send_batches(session, create_put(None), batch_size);
        let codes = join_all(sessions.iter().map(send_writes)).await.concat();
        let commit_count = count_code(&codes, None) as u64;
        assert!(commit_count >= 3 * writes_per_s, "{commit_count} commits at {writes_per_s}/s");
        let refused_count = read_gauge(&recorder.handle(), "logkv_log_refused_writes_total");
        assert!(refused_count < f64::from(max_refused_count), "{refused_count} refusals");
    }
}

#[tokio::test(start_paused = true)]
async fn failed_conditions_are_limited_by_reads_per_s_alone() {
    let cluster = Cluster::start(NODE_COUNT, |_| {}).await;
    let session = cluster.open_session("acme").await;
    cluster.put_value("acme", "key", 1).await;
    let conditions = vec![v1::Condition::has_version("key", 0)];
    let request = v1::TransactRequest { conditions, ..create_put(None) };
    let codes = send_batches(&session, request.clone(), 400).await;
    assert_eq!(count_code(&codes, Some(ErrorCode::ConditionFailed)), 12_000);
    let limits = v1::TenantLimits { reads_per_s: Some(100), ..Default::default() };
    cluster.set_limits("acme", limits).await;
    let codes = send_batches(&session, request, 100).await;
    let failed_count = count_code(&codes, Some(ErrorCode::ConditionFailed));
    assert!((300..=410).contains(&failed_count), "{failed_count} conditions were evaluated");
}
