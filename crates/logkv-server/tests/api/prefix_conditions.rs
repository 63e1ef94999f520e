//! Conditions that no key under a prefix has changed, in every interface.

use std::time::{Duration, SystemTime};

use futures::future::join_all;
use logkv_protocol::v1::{Condition, Mutation, Scope};
use logkv_protocol::{ErrorCode, v1};

use crate::support::*;
use crate::tokens::create_token;

#[tokio::test]
async fn condition_fails_exactly_after_a_change_under_its_prefix() {
    let cluster = Cluster::start().await;
    let test = async |api: Api| {
        let write = async |prefix: &str, txid| {
            api.write([Condition::is_unchanged(prefix, txid)], [Mutation::put("out", "")]).await
        };
        let start_txid = api.put("seats/1", "ada").await.unwrap();
        api.put("seats", "").await.unwrap();
        write("seats/", start_txid).await.unwrap();
        let change_txid = api.delete("seats/absent").await.unwrap();
        for prefix in ["seats/", "seats/absent"] {
            let error =
                expect_error(write(prefix, start_txid).await, ErrorCode::ConditionFailed, &api);
            assert_eq!((error.key(), error.txid()), (prefix, change_txid), "{api:?}");
        }
        write("seats/1", start_txid).await.unwrap();
        let last_txid = write("seats/", change_txid).await.unwrap();
        expect_error(write("", change_txid).await, ErrorCode::ConditionFailed, &api);
        write("", last_txid).await.unwrap();
        expect_error(write("", (1 << 53) - 1).await, ErrorCode::FutureTxid, &api);
        expect_error(write(&"a".repeat(1025), 0).await, ErrorCode::TooLarge, &api);
        let incomplete = Condition { unchanged_since: None, ..Condition::is_unchanged("a", 0) };
        let result = api.write([incomplete], [Mutation::put("out", "")]).await;
        expect_error(result, ErrorCode::InvalidArgument, &api);
    };
    cluster.run_on_each_api(test).await;
}

#[tokio::test]
async fn one_of_concurrent_writes_with_the_same_snapshot_commits() {
    let cluster = Cluster::start().await;
    let apis = cluster.list_tenant_apis("acme", ADMIN_TOKEN);
    for round in 0..10 {
        let txid = apis[0].put("round", "").await.unwrap();
        let writes = apis.iter().enumerate().map(|(index, api)| {
            api.write(
                [Condition::is_unchanged("seats/", txid)],
                [Mutation::put(format!("seats/{round}-{index}"), "")],
            )
        });
        let (commits, errors): (Vec<_>, Vec<_>) =
            join_all(writes).await.into_iter().partition(Result::is_ok);
        assert_eq!(commits.len(), 1, "{errors:?}");
        for result in errors {
            assert_eq!(
                Ok(expect_error(result, ErrorCode::ConditionFailed, round).txid()),
                commits[0]
            );
        }
    }
}

#[tokio::test]
async fn repeat_gets_its_commit_although_the_prefix_has_changed_or_its_history_has_expired() {
    let cluster = Cluster::start().await;
    let api = cluster.list_tenant_apis("acme", ADMIN_TOKEN).remove(0);
    let txid = api.put("seats/1", "").await.unwrap();
    let create_request = || v1::TransactRequest {
        conditions: vec![Condition::is_unchanged("seats/", txid)],
        mutations: vec![Mutation::put("seats/2", "")],
        request_id: create_request_id(SystemTime::now()).to_bytes(),
        ..Default::default()
    };
    let request = create_request();
    let commit = api.transact(request.clone()).await.unwrap();
    assert_eq!(api.transact(request.clone()).await, Ok(commit.clone()));
    let other = v1::TransactRequest {
        conditions: vec![Condition::has_version("seats/", txid)],
        ..request.clone()
    };
    expect_error(api.transact(other).await, ErrorCode::InvalidArgument, "another condition");

    let retention_ms = Some(Duration::from_secs(1).as_millis() as u64);
    let change = v1::SetTenantRetentionRequest {
        tenant: "acme".into(),
        retention_ms,
        destroy_history: true,
        ..Default::default()
    };
    cluster.admin.set_tenant_retention(change).await.unwrap();
    wait_until(async || api.get("seats/1", create_point(txid)).await.is_err()).await;
    expect_error(api.transact(create_request()).await, ErrorCode::HistoryExpired, "a new request");
    assert_eq!(api.transact(request).await, Ok(commit));
}

#[tokio::test]
async fn token_cannot_probe_outside_its_prefix() {
    let cluster = Cluster::start().await;
    let token = create_token(&cluster, Scope::Write, "own/", None).await.token;
    for api in cluster.list_tenant_apis("acme", &token) {
        let txid = api.put("own/key", "").await.unwrap();
        let write = |prefix| {
            api.write([Condition::is_unchanged(prefix, txid)], [Mutation::put("own/key", "")])
        };
        for prefix in ["", "own", "other/"] {
            expect_error(write(prefix).await, ErrorCode::PermissionDenied, (&api, prefix));
        }
        write("own/").await.unwrap();
    }
}
