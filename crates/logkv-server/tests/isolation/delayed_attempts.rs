//! An attempt that has waited in a stalled node replaces no later change, and follows no definite refusal.

use std::time::Duration;

use bytes::Bytes;
use logkv_compute::{Node, NodeConfig, Session};
use logkv_log::ClusterSecrets;
use logkv_protocol::ErrorCode::{
    self, ConditionFailed, InvalidArgument, OutcomeUnknown, Throttled, Unavailable,
};
use logkv_protocol::{RequestId, Timestamp, v1};
use logkv_storage::testing::Fault;
use logkv_storage::{BucketClient, CacheConfig, CacheDirectory};

use crate::support::*;

async fn set_retention(session: &Session, retention_ms: u64) -> Result<(), ErrorCode> {
    let request =
        v1::SetRetentionRequest { retention_ms, destroy_history: true, ..Default::default() };
    session.set_retention(request).await.map(drop).map_err(|error| error.get_code())
}

/// Sets the retention as a client does.
async fn replace_retention(session: &Session, retention_ms: u64) {
    let settings_version = read_settings_version(session).await;
    let request = v1::SetRetentionRequest {
        retention_ms,
        destroy_history: true,
        settings_version,
        ..Default::default()
    };
    session.set_retention(request).await.unwrap();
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
        let later_change = async { set_retention(&cluster.admin, 900_000).await.unwrap() };
        pause_node_during(&cluster, is_clock_stopped, later_change).await;
        tokio::time::sleep(Duration::from_millis(read_delay_ms)).await;
        // The call is undecided if the node first sends it on a connection that has timed out.
        let outcome = set_retention(&session, 1000).await;
        assert!(matches!(outcome, Err(InvalidArgument | OutcomeUnknown)), "{outcome:?}");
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
    pause_node_during(&cluster, false, async {}).await;
    assert_eq!(set_retention(&session, 900_000).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn change_without_an_id_replaces_no_other_and_its_error_has_an_id_that_does() {
    let cluster = Cluster::start(1, |_| {}).await;
    for _ in 0..2 {
        assert_eq!(set_retention(&cluster.admin, 900_000).await, Ok(()));
    }
    // A relay can delay a call for any time.
    sleep_s(120).await;
    let mut request = v1::SetRetentionRequest { retention_ms: 990_000, ..Default::default() };
    let error = cluster.admin.set_retention(request.clone()).await.unwrap_err();
    assert_eq!(error.get_code(), InvalidArgument);
    let read_retention =
        async || cluster.admin.get_status(v1::GetStatusRequest {}).await.unwrap().retention_ms;
    assert_eq!(read_retention().await, 900_000);
    request.request_id = error.request_id.clone().unwrap();
    cluster.admin.set_retention(request).await.unwrap();
    assert_eq!(read_retention().await, 990_000);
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
        (Some(0), false, ConditionFailed),
        (Some(4500), false, Unavailable),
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
async fn change_that_waits_for_the_time_of_its_id_spares_the_next_tenant() {
    let cluster = Cluster::start(1, |_| {}).await;
    let request = v1::SetTenantRetentionRequest {
        tenant: "acme".into(),
        retention_ms: Some(1000),
        destroy_history: true,
        request_id: create_leading_id(&cluster, 4500),
        settings_version: None,
    };
    let (outcome, ()) = tokio::join!(cluster.admin.set_tenant_retention(request), async {
        sleep_s(2).await;
        reuse_tenant_name(&cluster).await;
    });
    assert_eq!(outcome.map_err(|error| error.get_code()), Err(Unavailable));
}

#[tokio::test(start_paused = true)]
async fn change_that_waits_for_the_time_of_its_id_does_not_replace_a_later_one() {
    for (lead_ms, has_version) in [(4000, false), (4000, true), (900, false), (900, true)] {
        let cluster = Cluster::start(1, |_| {}).await;
        let send_change = async |retention_ms, lead_ms, settings_version| {
            let request = v1::SetRetentionRequest {
                retention_ms,
                destroy_history: true,
                request_id: create_leading_id(&cluster, lead_ms),
                settings_version,
            };
            cluster.admin.set_retention(request).await.map(drop).map_err(|error| error.get_code())
        };
        let outcomes = tokio::join!(send_change(1000, lead_ms, None), async {
            tokio::time::sleep(Duration::from_millis(lead_ms / 2)).await;
            let version = read_settings_version(&cluster.admin).await;
            send_change(900_000, 0, version.filter(|_| has_version)).await
        });
        assert_eq!(outcomes, (Err(Unavailable), Ok(())), "{lead_ms} ms, {has_version}");
        let status = cluster.admin.get_status(v1::GetStatusRequest {}).await.unwrap();
        assert_eq!(status.retention_ms, 900_000);
    }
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
    let start = Node::start(BucketClient::new(environment, bucket.clone()), config);
    let (node, ()) = tokio::join!(start, async {
        sleep_s(1).await;
        set_retention(&cluster.admin, 900_000).await.unwrap();
        bucket.set_faults(|_| None);
    });
    let session = node.unwrap().open_session(ADMIN_TOKEN).unwrap();
    assert_eq!(set_retention(&session, 1000).await, Err(InvalidArgument), "{wall_offset_s}");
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
        ..Default::default()
    };
    let mut original = None;
    pause_node_during(&cluster, false, async {
        original = Some(cluster.admin.delete_tenant(request.clone()).await.unwrap());
        cluster.put_value("acme", "key", 1).await;
    })
    .await;
    assert_eq!(Some(session.delete_tenant(request).await.unwrap()), original);
    assert!(cluster.has_key("acme", "key").await);
}

#[tokio::test(start_paused = true)]
async fn change_that_could_undo_a_later_one_needs_an_id_beyond_loopback() {
    let cluster = Cluster::start(1, |_| {}).await;
    let mut session = cluster.admin.clone();
    session.may_be_proxied = true;
    assert_eq!(set_retention(&session, 900_000).await, Err(InvalidArgument));
    let mut request = v1::SetTenantRetentionRequest {
        tenant: "acme".into(),
        retention_ms: Some(900_000),
        destroy_history: true,
        ..Default::default()
    };
    let error = session.set_tenant_retention(request.clone()).await.unwrap_err();
    assert_eq!(error.get_code(), InvalidArgument);
    request.request_id = error.request_id.clone().unwrap();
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
        conditional.conditions.push(v1::Condition { key: "key".into(), txid: 0 });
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

#[tokio::test(start_paused = true)]
async fn change_at_a_paused_node_replaces_none_from_the_first_second_of_the_pause() {
    for has_lagging_id in [true, false] {
        let cluster = Cluster::start(2, |_| {}).await;
        let (host, mut time) = (&cluster.node_hosts[1], cluster.nodes[0].get_time());
        if has_lagging_id {
            time = time - Duration::from_secs(2);
        } else {
            // The wall clock then leads by 0.9 s.
            host.pause_process();
            tokio::time::sleep(Duration::from_millis(100)).await;
            host.resume_process(Duration::from_millis(100));
            host.set_wall_offset(1);
            sleep_s(5).await;
            time = cluster.nodes[0].get_time() + Duration::from_millis(100);
        }
        let session = cluster.nodes[1].open_session(ADMIN_TOKEN).unwrap();
        let request_id = RequestId::new(time, 1).to_bytes();
        let request = v1::SetRetentionRequest {
            retention_ms: 900_000,
            destroy_history: true,
            request_id,
            ..Default::default()
        };
        let change = async { cluster.admin.set_retention(request).await.unwrap() };
        pause_node_during(&cluster, false, change).await;
        let outcome = set_retention(&session, 1000).await;
        assert!(
            matches!(outcome, Err(InvalidArgument | OutcomeUnknown)),
            "{has_lagging_id}: {outcome:?}"
        );
        sleep_s(3).await;
        let request = v1::GetTenantRetentionRequest { tenant: "acme".into() };
        assert_eq!(session.get_tenant_retention(request).await.unwrap().retention_ms, 900_000);
    }
}

fn create_retention_request(retention_ms: u64, request_id: Bytes) -> v1::SetRetentionRequest {
    v1::SetRetentionRequest { retention_ms, destroy_history: true, request_id, ..<_>::default() }
}

#[tokio::test(start_paused = true)]
async fn delayed_change_replaces_none_that_was_sent_later_with_an_older_id() {
    for id_source in ["sequencer", "node", "caller"] {
        let cluster = Cluster::start(1, |_| {}).await;
        let mut session = cluster.admin.clone();
        set_retention(&session, 700_000).await.unwrap();
        session.may_be_proxied = id_source == "node";
        let obtain_id = async || {
            tokio::time::sleep(Duration::from_millis(10)).await;
            if id_source == "caller" {
                return create_leading_id(&cluster, 0);
            }
            let refusal = session.set_retention(create_retention_request(1000, Bytes::new())).await;
            refusal.unwrap_err().request_id.clone().unwrap()
        };
        let (older_id, delayed_id) = (obtain_id().await, obtain_id().await);
        session.set_retention(create_retention_request(900_000, older_id)).await.unwrap();
        sleep_s(3).await;
        let outcome = session.set_retention(create_retention_request(1000, delayed_id)).await;
        let error = outcome.expect_err(id_source);
        assert_eq!(error.get_code(), ConditionFailed, "{id_source}");
        let status = session.get_status(v1::GetStatusRequest {}).await.unwrap();
        assert_eq!(status.retention_ms, 900_000);
        let offered_id = error.request_id.clone().unwrap();
        session.set_retention(create_retention_request(800_000, offered_id)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn consecutive_changes_with_ids_from_the_store_time_are_applied() {
    let cluster = Cluster::start(1, |_| {}).await;
    // The node's wall clock then lags by 0.5 s.
    cluster.node_hosts[0].pause_process();
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.node_hosts[0].resume_process(Duration::from_millis(500));
    sleep_s(5).await;
    for retention_ms in 900_000..900_020 {
        let request_id =
            RequestId::new(cluster.nodes[0].get_sequencer_time(), u128::from(retention_ms) << 24);
        let request = create_retention_request(retention_ms, request_id.to_bytes());
        cluster.admin.set_retention(request).await.unwrap();
    }
}
