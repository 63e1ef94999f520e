//! Tenants whose names have equal hashes share no request ID and no limit.

use std::time::Duration;

use bytes::Bytes;
use logkv_compute::Session;
use logkv_protocol::{ErrorCode, RequestId, TenantHash, Timestamp, v1};
use logkv_storage::envelope::FormatVersion;
use tokio::time::Instant;

use crate::WALL_OFFSET_S;
use crate::cluster::Cluster;
use crate::fixture::{Fixture, Objects};

const TENANTS: [&str; 2] = ["tenant--7200544b-suffix-311857cf", "tenant--1b1bba06-suffix-b14c76be"];

fn create_put(tenant: &str, request_id: Bytes) -> v1::TransactRequest {
    let (tenant, mutations) = (tenant.into(), vec![v1::Mutation::put("schema", "5")]);
    v1::TransactRequest { tenant, mutations, request_id, ..<_>::default() }
}

fn create_get(tenant: &str) -> v1::GetRequest {
    v1::GetRequest { tenant: tenant.into(), key: "schema".into(), as_of: None }
}

async fn create_request_id(admin: &Session) -> Bytes {
    let response = admin.transact(create_put("clock", Bytes::new())).await.unwrap();
    RequestId::new(Timestamp(response.commit_time_us), 1).to_bytes()
}

async fn set_limits(admin: &Session, tenant: &str, limits: v1::TenantLimits) {
    let (tenant, limits) = (tenant.into(), Some(limits));
    let request = v1::SetTenantLimitsRequest { tenant, limits, ..<_>::default() };
    admin.set_tenant_limits(request).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn equal_writes_of_tenants_with_equal_hashes_are_each_applied_once() {
    let [first_hash, second_hash] = TENANTS.map(|name| TenantHash::from_name(name.as_bytes()));
    assert_eq!(first_hash, second_hash);
    let cluster = Cluster::create(&Objects::new(), WALL_OFFSET_S).await;
    let (sequencer, _) = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let (request_id, mut txids) = (create_request_id(&admin).await, Vec::new());
    for tenant in TENANTS {
        let txid = admin.transact(create_put(tenant, request_id.clone())).await.unwrap().txid;
        assert_eq!(admin.get(create_get(tenant)).await.unwrap().txid, txid, "{tenant}");
        txids.push(txid);
    }
    sequencer.kill_process();
    let _successor = cluster.start_sequencer("successor");
    for (tenant, txid) in TENANTS.into_iter().zip(txids) {
        let repeat = admin.transact(create_put(tenant, request_id.clone())).await;
        assert_eq!(repeat.unwrap().txid, txid, "{tenant}");
    }
}

#[tokio::test(start_paused = true)]
async fn write_in_format_4_is_not_acknowledged_with_the_txid_of_a_tenant_with_an_equal_hash() {
    let cluster =
        Cluster::create(&Fixture::read_files(FormatVersion::V4).objects, WALL_OFFSET_S).await;
    let (sequencer, _) = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let request_id = create_request_id(&admin).await;
    let [first_put, second_put] = TENANTS.map(|tenant| create_put(tenant, request_id.clone()));
    let txid = admin.transact(first_put.clone()).await.unwrap().txid;
    let assert_outcomes = async || {
        assert_eq!(admin.transact(first_put.clone()).await.unwrap().txid, txid);
        let error = admin.transact(second_put.clone()).await.unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::InvalidArgument);
    };
    assert_outcomes().await;
    sequencer.kill_process();
    let _successor = cluster.start_sequencer("successor");
    assert_outcomes().await;
    admin.upgrade_format(v1::UpgradeFormatRequest { format_version: 5 }).await.unwrap();
    assert_outcomes().await;
}

#[tokio::test(start_paused = true)]
async fn write_in_format_4_does_not_fail_by_the_condition_of_a_tenant_with_an_equal_hash() {
    let cluster =
        Cluster::create(&Fixture::read_files(FormatVersion::V4).objects, WALL_OFFSET_S).await;
    let (sequencer, _) = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    admin.transact(create_put(TENANTS[0], Bytes::new())).await.unwrap();
    let request_id = create_request_id(&admin).await;
    let assert_outcomes = async || {
        let codes = [ErrorCode::ConditionFailed, ErrorCode::InvalidArgument];
        for (tenant, code) in TENANTS.into_iter().zip(codes) {
            let conditions = vec![v1::Condition { key: "schema".into(), txid: 0 }];
            let put = v1::TransactRequest { conditions, ..create_put(tenant, request_id.clone()) };
            assert_eq!(admin.transact(put).await.unwrap_err().get_code(), code, "{tenant}");
        }
    };
    assert_outcomes().await;
    sequencer.kill_process();
    let _successor = cluster.start_sequencer("successor");
    assert_outcomes().await;
}

#[tokio::test(start_paused = true)]
async fn outcomes_of_request_ids_outlast_the_upgrade_to_format_5() {
    let cluster =
        Cluster::create(&Fixture::read_files(FormatVersion::V4).objects, WALL_OFFSET_S).await;
    let _sequencer = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let request_id = create_request_id(&admin).await;
    let committed = create_put("committed", request_id.clone());
    let txid = admin.transact(committed.clone()).await.unwrap().txid;
    let conditions = vec![v1::Condition { key: "schema".into(), txid: 0 }];
    let refused = v1::TransactRequest { conditions, ..create_put("clock", request_id) };
    admin.transact(refused.clone()).await.unwrap_err();
    let mutations = vec![v1::Mutation::delete("schema")];
    let delete = v1::TransactRequest { mutations, ..create_put("clock", Bytes::new()) };
    admin.transact(delete).await.unwrap();
    admin.upgrade_format(v1::UpgradeFormatRequest { format_version: 5 }).await.unwrap();
    assert_eq!(admin.transact(committed).await.unwrap().txid, txid);
    assert_eq!(admin.transact(refused).await.unwrap_err().get_code(), ErrorCode::ConditionFailed);
}

#[tokio::test(start_paused = true)]
async fn tenants_with_equal_hashes_have_their_own_limits() {
    let cluster = Cluster::create(&Objects::new(), WALL_OFFSET_S).await;
    let _sequencer = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let mut watches = Vec::new();
    for tenant in TENANTS {
        let limits =
            v1::TenantLimits { reads_per_s: Some(2), watch_count: Some(1), ..<_>::default() };
        set_limits(&admin, tenant, limits).await;
        let request = v1::WatchRequest { tenant: tenant.into(), ..<_>::default() };
        watches.push(admin.watch(request).await.unwrap());
    }
    while admin.get(create_get(TENANTS[0])).await.is_ok() {}
    admin.get(create_get(TENANTS[1])).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn fences_are_slowed_to_the_write_limit_of_their_own_tenant() {
    let cluster = Cluster::create(&Objects::new(), WALL_OFFSET_S).await;
    let _sequencer = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let limits = v1::TenantLimits { writes_per_s: Some(10), ..<_>::default() };
    set_limits(&admin, TENANTS[0], limits).await;
    for (tenant, is_limited) in TENANTS.into_iter().zip([true, false]) {
        let request = v1::FenceBulkWritesRequest { tenant: tenant.into(), prefix: "row/".into() };
        let (start, calls) =
            (Instant::now(), (0..50).map(|_| admin.fence_bulk_writes(request.clone())));
        futures::future::try_join_all(calls).await.unwrap();
        assert_eq!(start.elapsed() > Duration::from_secs(3), is_limited, "{:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn fence_neither_refuses_nor_replaces_anything_of_a_tenant_with_an_equal_hash() {
    let cluster = Cluster::create(&Objects::new(), WALL_OFFSET_S).await;
    let (sequencer, _) = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let fence_prefix = async |tenant: &str, prefix: &str| {
        let request = v1::FenceBulkWritesRequest { tenant: tenant.into(), prefix: prefix.into() };
        admin.fence_bulk_writes(request).await.unwrap();
    };
    let find_refusal = async |tenant| {
        let request =
            v1::TransactRequest { fence_version: Some(1), ..create_put(tenant, Bytes::new()) };
        admin.transact(request).await.err().map(|error| error.message.clone())
    };
    fence_prefix(TENANTS[0], "schem").await;
    assert_eq!(find_refusal(TENANTS[1]).await, None);
    fence_prefix(TENANTS[1], "sch").await;
    tokio::time::sleep(Duration::from_secs(30)).await;
    sequencer.kill_process();
    let _successor = cluster.start_sequencer("successor");
    for (tenant, prefix) in TENANTS.into_iter().zip(["schem", "sch"]) {
        let message = find_refusal(tenant).await.unwrap();
        assert!(message.starts_with(&format!("prefix {prefix:?}")), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn fence_that_overlaps_a_deletion_does_not_apply_to_the_next_tenant() {
    let mut cluster = Cluster::create(&Objects::new(), WALL_OFFSET_S).await;
    cluster.segment_upload_delay = Duration::from_millis(200);
    let _sequencer = cluster.start_sequencer("sequencer");
    let (node, admin) = cluster.start_ready_node().await;
    set_limits(&admin, "acme", v1::TenantLimits { writes_per_s: Some(20), ..<_>::default() }).await;
    let (tenant, scope) = ("acme".into(), v1::Scope::Write.into());
    let token =
        admin.create_token(v1::CreateTokenRequest { tenant, scope, ..<_>::default() }).await;
    let session = node.authenticate_token(&token.unwrap().token).await.unwrap();
    // Some wait for the write limit, and some are on their way to the sequencer.
    let request = v1::FenceBulkWritesRequest { tenant: "acme".into(), prefix: "schem".into() };
    let fences =
        futures::future::join_all((0..60).map(|_| session.fence_bulk_writes(request.clone())));
    let deletion =
        v1::DeleteTenantRequest { tenant: "acme".into(), destroy_history: true, ..<_>::default() };
    let (outcomes, deletion) = tokio::join!(fences, admin.delete_tenant(deletion));
    deletion.unwrap();
    let send_put = |version| {
        admin.transact(v1::TransactRequest {
            fence_version: Some(version),
            ..create_put("acme", Bytes::new())
        })
    };
    let deletion_version = admin.get_status(<_>::default()).await.unwrap().settings_version;
    send_put(deletion_version).await.unwrap();
    assert_eq!(outcomes[59].as_ref().unwrap_err().get_code(), ErrorCode::Unauthenticated);
    admin.fence_bulk_writes(request).await.unwrap();
    assert_eq!(
        send_put(deletion_version).await.unwrap_err().get_code(),
        ErrorCode::ConditionFailed
    );
}
