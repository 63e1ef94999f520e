//! An attempt that has waited in a stalled node replaces no later change, and follows no definite refusal.

use std::time::Duration;

use bytes::Bytes;
use logkv_compute::{Node, NodeConfig, Session};
use logkv_log::ClusterSecrets;
use logkv_protocol::ErrorCode::{
    self, ConditionFailed, InvalidArgument, OutcomeUnknown, Throttled,
};
use logkv_protocol::{RequestId, Timestamp, v1};
use logkv_storage::testing::Fault;
use logkv_storage::{BucketClient, CacheConfig, CacheDirectory};

use crate::support::*;

/// Returns a change with the current version.
async fn prepare_change(session: &Session, retention_ms: u64) -> v1::SetRetentionRequest {
    let settings_version = read_settings_version(session).await;
    v1::SetRetentionRequest {
        retention_ms,
        destroy_history: true,
        settings_version,
        ..<_>::default()
    }
}

async fn send_change(session: &Session, request: v1::SetRetentionRequest) -> Result<(), ErrorCode> {
    session.set_retention(request).await.map(drop).map_err(|error| error.get_code())
}

/// Sets the retention as a client does.
async fn replace_retention(session: &Session, retention_ms: u64) {
    session.set_retention(prepare_change(session, retention_ms).await).await.unwrap();
}

async fn read_retention_ms(session: &Session) -> u64 {
    session.get_status(v1::GetStatusRequest {}).await.unwrap().retention_ms
}

/// Pauses the second node during `change`. The caller then sends what has waited in its socket.
async fn pause_node_during(cluster: &Cluster, is_clock_stopped: bool, change: impl Future) {
    let start = tokio::time::Instant::now();
    cluster.node_hosts[1].pause_process();
    tokio::time::sleep(Duration::from_millis(100)).await;
    change.await;
    sleep_s(3).await;
    let stop_duration = if is_clock_stopped { start.elapsed() } else { Duration::ZERO };
    cluster.node_hosts[1].resume_process(stop_duration);
}

#[tokio::test(start_paused = true)]
async fn change_without_an_id_at_a_paused_node_replaces_no_later_one() {
    for (is_clock_stopped, read_delay_ms) in [(false, 0), (false, 500), (true, 500)] {
        let cluster = Cluster::start(2, |_| {}).await;
        let session = cluster.nodes[1].open_session(ADMIN_TOKEN).unwrap();
        let change = prepare_change(&session, 1000).await;
        let later_change = replace_retention(&cluster.admin, 900_000);
        pause_node_during(&cluster, is_clock_stopped, later_change).await;
        tokio::time::sleep(Duration::from_millis(read_delay_ms)).await;
        // The call is undecided if the node first sends it on a connection that has timed out.
        let outcome = send_change(&session, change).await;
        assert!(matches!(outcome, Err(ConditionFailed | OutcomeUnknown)), "{outcome:?}");
        sleep_s(3).await;
        let request = v1::GetTenantRetentionRequest { tenant: "acme".into() };
        assert_eq!(session.get_tenant_retention(request).await.unwrap().retention_ms, 900_000);
        replace_retention(&session, 800_000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn change_without_an_id_at_a_paused_node_is_applied_if_no_other_came_first() {
    let cluster = Cluster::start(2, |_| {}).await;
    let session = cluster.nodes[1].open_session(ADMIN_TOKEN).unwrap();
    let change = prepare_change(&session, 900_000).await;
    pause_node_during(&cluster, false, async {}).await;
    assert_eq!(send_change(&session, change).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn change_without_a_version_is_refused_and_its_error_has_the_current_one() {
    let cluster = Cluster::start(1, |_| {}).await;
    let mut session = cluster.admin.clone();
    let cases = [(None, false), (Some(0), false), (Some(4000), true), (None, true)];
    for (retention_ms, (lead_ms, may_be_proxied)) in (900_000..).zip(cases) {
        session.may_be_proxied = may_be_proxied;
        let previous_ms = read_retention_ms(&session).await;
        let mut request = prepare_change(&session, retention_ms).await;
        let current_version = request.settings_version.take();
        request.request_id = lead_ms.map(|ms| create_leading_id(&cluster, ms)).unwrap_or_default();
        let error = session.set_retention(request.clone()).await.unwrap_err();
        assert_eq!((error.get_code(), error.settings_version), (InvalidArgument, current_version));
        assert_eq!(read_retention_ms(&session).await, previous_ms);
        request.settings_version = error.settings_version;
        request.request_id = error.request_id.clone().unwrap_or(request.request_id);
        session.set_retention(request).await.unwrap();
        assert_eq!(read_retention_ms(&session).await, retention_ms);
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_change_replaces_no_later_one_whatever_the_time_of_its_id() {
    for lead_ms in [0, 900, 4000, 4500] {
        let cluster = Cluster::start(1, |_| {}).await;
        let mut delayed = prepare_change(&cluster.admin, 1000).await;
        delayed.request_id = create_leading_id(&cluster, lead_ms);
        replace_retention(&cluster.admin, 900_000).await;
        // The delay hides the lead.
        sleep_s(5).await;
        let versionless = v1::SetRetentionRequest { settings_version: None, ..delayed.clone() };
        assert_eq!(send_change(&cluster.admin, versionless).await, Err(InvalidArgument));
        let error = cluster.admin.set_retention(delayed.clone()).await.unwrap_err();
        assert_eq!(error.get_code(), ConditionFailed, "{lead_ms} ms");
        assert_eq!(read_retention_ms(&cluster.admin).await, 900_000);
        delayed.request_id = error.request_id.clone().unwrap();
        delayed.settings_version = error.settings_version;
        cluster.admin.set_retention(delayed).await.unwrap();
    }
}

fn create_leading_id(cluster: &Cluster, lead_ms: u64) -> Bytes {
    RequestId::new(cluster.nodes[0].get_time() + Duration::from_millis(lead_ms), 1).to_bytes()
}

async fn reuse_tenant_name(cluster: &Cluster) {
    cluster.delete_tenant("acme").await;
    cluster.put_value("acme", "key", 1).await;
}

#[tokio::test(start_paused = true)]
async fn deletion_at_a_paused_node_spares_the_next_tenant() {
    for (lead_ms, has_version, expected_code) in [
        (None, false, InvalidArgument),
        (Some(0), false, InvalidArgument),
        (Some(4500), false, InvalidArgument),
        (None, true, ConditionFailed),
        (Some(4500), true, ConditionFailed),
        (Some(2000), true, ConditionFailed),
    ] {
        let cluster = Cluster::start(2, |_| {}).await;
        let session = cluster.nodes[1].open_session(ADMIN_TOKEN).unwrap();
        let request = v1::DeleteTenantRequest {
            tenant: "acme".into(),
            destroy_history: true,
            request_id: lead_ms
                .map(|lead_ms| create_leading_id(&cluster, lead_ms))
                .unwrap_or_default(),
            settings_version: read_settings_version(&session).await.filter(|_| has_version),
        };
        pause_node_during(&cluster, false, reuse_tenant_name(&cluster)).await;
        let outcome = session.delete_tenant(request).await;
        assert_eq!(outcome.map_err(|error| error.get_code()), Err(expected_code));
        assert!(cluster.has_key("acme", "key").await);
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_change_spares_the_next_tenant() {
    let cluster = Cluster::start(1, |_| {}).await;
    let request = v1::SetTenantRetentionRequest {
        tenant: "acme".into(),
        retention_ms: Some(1000),
        destroy_history: true,
        request_id: create_leading_id(&cluster, 4500),
        settings_version: read_settings_version(&cluster.admin).await,
    };
    reuse_tenant_name(&cluster).await;
    sleep_s(5).await;
    let outcome = cluster.admin.set_tenant_retention(request).await;
    assert_eq!(outcome.map_err(|error| error.get_code()), Err(ConditionFailed));
}

#[tokio::test(start_paused = true)]
async fn change_that_has_waited_for_the_start_of_its_node_replaces_no_later_one() {
    for wall_offset_s in [0, 4, 30, -30] {
        check_change_at_starting_node(wall_offset_s).await;
    }
}

async fn check_change_at_starting_node(wall_offset_s: i64) {
    let (cluster, directory) = (Cluster::start(2, |_| {}).await, tempfile::TempDir::new().unwrap());
    let cache = CacheConfig {
        directories: vec![CacheDirectory::new(directory.path(), 16 << 20)],
        memory_capacity_bytes: 1 << 20,
        chunk_size_bytes: 4 << 10,
    };
    let mut config =
        NodeConfig::new("http://starting:1".into(), cache, ClusterSecrets::from_seed(1));
    config.admin_token = Some(ADMIN_TOKEN.into());
    let host = cluster.network.create_host("starting:1");
    host.set_wall_offset(wall_offset_s);
    let (environment, bucket) = (host.get_environment(), &cluster.buckets[1]);
    bucket.set_faults(|_| Some(Fault::Delay(Duration::from_secs(3))));
    let change = prepare_change(&cluster.admin, 1000).await;
    let start = Node::start(BucketClient::new(environment, bucket.clone()), config);
    let (node, ()) = tokio::join!(start, async {
        sleep_s(1).await;
        replace_retention(&cluster.admin, 900_000).await;
        bucket.set_faults(|_| None);
    });
    let session = node.unwrap().open_session(ADMIN_TOKEN).unwrap();
    assert_eq!(send_change(&session, change).await, Err(ConditionFailed), "{wall_offset_s}");
    sleep_s(1).await;
    replace_retention(&session, 800_000).await;
}

#[tokio::test(start_paused = true)]
async fn refusal_of_a_proxied_write_is_definite_only_if_no_other_attempt_can_commit() {
    let cluster = Cluster::start(1, |_| {}).await;
    let limits = v1::TenantLimits { writes_per_s: Some(0), ..Default::default() };
    cluster.set_limits("acme", limits).await;
    for (is_proxied, lead_s, expected_code) in [
        (true, 0, Throttled),
        (true, -3, OutcomeUnknown),
        (true, 3, OutcomeUnknown),
        (true, 8, OutcomeUnknown),
        (true, 3600, InvalidArgument),
        (false, -3, Throttled),
        (false, 8, InvalidArgument),
    ] {
        let mut session = cluster.admin.clone();
        (session.is_proxied, session.may_be_proxied) = (is_proxied, is_proxied);
        let now = Timestamp::from(cluster.sequencer.get_environment().get_wall_time());
        let request_id = RequestId::new(Timestamp(now.0.strict_add_signed(lead_s * 1_000_000)), 1);
        let write = create_transaction("acme", vec![v1::Mutation::put("key", "value")]);
        let request = v1::TransactRequest { request_id: request_id.to_bytes(), ..write };
        let error = session.transact(request).await.unwrap_err();
        assert_eq!(error.get_code(), expected_code, "with a lead of {lead_s} s: {error}");
        assert_eq!(error.retry_after_ms.is_some(), lead_s < 5, "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn repeat_of_a_committed_deletion_at_a_paused_node_gets_its_txid() {
    let cluster = Cluster::start(2, |_| {}).await;
    let session = cluster.nodes[1].open_session(ADMIN_TOKEN).unwrap();
    let request_id = RequestId::new(cluster.nodes[0].get_time(), 1).to_bytes();
    let request = v1::DeleteTenantRequest {
        tenant: "acme".into(),
        destroy_history: true,
        request_id,
        settings_version: read_settings_version(&session).await,
    };
    let mut original = None;
    pause_node_during(&cluster, false, async {
        original = Some(cluster.admin.delete_tenant(request.clone()).await.unwrap());
        cluster.put_value("acme", "key", 1).await;
    })
    .await;
    for settings_version in [request.settings_version, None] {
        let repeat = v1::DeleteTenantRequest { settings_version, ..request.clone() };
        assert_eq!(Some(session.delete_tenant(repeat).await.unwrap()), original);
    }
    assert!(cluster.has_key("acme", "key").await);
}

#[tokio::test(start_paused = true)]
async fn change_that_could_undo_a_later_one_needs_an_id_beyond_loopback() {
    let cluster = Cluster::start(1, |_| {}).await;
    let mut session = cluster.admin.clone();
    session.may_be_proxied = true;
    let change = prepare_change(&session, 900_000).await;
    assert_eq!(send_change(&session, change).await, Err(InvalidArgument));
    let mut request = v1::SetTenantRetentionRequest {
        tenant: "acme".into(),
        retention_ms: Some(900_000),
        destroy_history: true,
        ..Default::default()
    };
    let error = session.set_tenant_retention(request.clone()).await.unwrap_err();
    assert_eq!(error.get_code(), InvalidArgument);
    request.request_id = error.request_id.clone().unwrap();
    request.settings_version = error.settings_version;
    session.set_tenant_retention(request).await.unwrap();
    let lengthening = v1::SetTenantRetentionRequest { tenant: "acme".into(), ..Default::default() };
    let retention = v1::SetRetentionRequest { retention_ms: 1 << 32, ..Default::default() };
    let mut limits = v1::SetTenantLimitsRequest { tenant: "acme".into(), ..Default::default() };
    limits.limits = Some(Default::default());
    let revocation = v1::RevokeTenantTokensRequest { tenant: "acme".into(), ..Default::default() };
    for outcome in [
        session.set_tenant_retention(lengthening).await,
        session.set_retention(retention).await,
        session.set_tenant_limits(limits).await,
        session.revoke_tenant_tokens(revocation).await,
    ] {
        let error = outcome.unwrap_err();
        assert!(error.get_code() == InvalidArgument && error.request_id.is_some(), "{error}");
    }
    let token = cluster.create_token("acme").await;
    session.revoke_token(v1::RevokeTokenRequest { token }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn transaction_with_read_txid_of_a_deleted_tenant_is_refused_unless_it_has_committed() {
    let cluster = Cluster::start(1, |_| {}).await;
    let create_request = |random| v1::TransactRequest {
        request_id: RequestId::new(cluster.nodes[0].get_time(), random).to_bytes(),
        read_txid: Some(0),
        ..create_transaction("acme", vec![v1::Mutation::put("key", "value")])
    };
    let committed = create_request(1);
    let original = cluster.admin.transact(committed.clone()).await.unwrap();
    for _ in 0..2 {
        cluster.delete_tenant("acme").await;
        assert_eq!(cluster.admin.transact(committed.clone()).await.unwrap(), original);
        let (plain, mut conditional) = (create_request(2), create_request(3));
        conditional.conditions.push(v1::Condition::has_version("key", 0));
        for request in [plain.clone(), conditional.clone()] {
            let error = cluster.admin.transact(request).await.unwrap_err();
            assert_eq!(error.get_code(), ErrorCode::HistoryExpired, "{error}");
        }
        let pipeline = Pipeline::open(&cluster.admin);
        let requests = [committed.clone(), plain, conditional];
        pipeline.send_batch(create_batch(requests.map(v1::request::Operation::Transact))).await;
        let mut codes = pipeline.read_errors().await;
        codes.sort();
        assert_eq!(codes, [None, Some(ErrorCode::HistoryExpired), Some(ErrorCode::HistoryExpired)]);
        assert!(!cluster.has_key("acme", "key").await);
    }
}
