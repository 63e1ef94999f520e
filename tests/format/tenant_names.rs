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
