//! Tenants whose names have equal hashes share no request ID and no limit.

use std::time::Duration;

use bytes::Bytes;
use logkv_compute::Session;
use logkv_protocol::{ErrorCode, RequestId, TenantHash, Timestamp, v1};
use tokio::time::Instant;

use crate::WALL_OFFSET_S;
use crate::cluster::{Cluster, read_settings_version};
use crate::fixture::Objects;

pub const TENANTS: [&str; 2] =
    ["tenant--7200544b-suffix-311857cf", "tenant--1b1bba06-suffix-b14c76be"];

pub fn create_put(tenant: &str, request_id: Bytes) -> v1::TransactRequest {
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
    let request = v1::SetTenantLimitsRequest {
        tenant,
        limits,
        settings_version: read_settings_version(admin).await,
        ..<_>::default()
    };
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
    let deletion = v1::DeleteTenantRequest {
        tenant: "acme".into(),
        destroy_history: true,
        settings_version: read_settings_version(&admin).await,
        ..<_>::default()
    };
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
