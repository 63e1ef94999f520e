//! Each limit at its maximum and just past it, and the errors about points and rates.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::join_all;
use logkv_protocol::ErrorCode::{
    FutureTxid, HistoryExpired, InvalidArgument, RequestIdExpired, Throttled, TooLarge,
};
use logkv_protocol::v1::{Mutation, Point};
use logkv_protocol::{Result, Timestamp, v1};

use crate::support::*;

const MIB: usize = 1 << 20;

fn create_mutations(count: usize) -> Vec<Mutation> {
    (0..count).map(|index| Mutation::put(format!("{index:05}"), "")).collect()
}

/// Returns the result of each operation that takes a point.
async fn use_point(api: &Api, point: Option<Point>) -> [Result<()>; 8] {
    let create_diff = |from, to| v1::DiffRequest { from, to, ..Default::default() };
    let now = Some(Point::from_time("-0s"));
    [
        api.get("key", point.clone()).await.map(drop),
        api.batch_get(&["key".into()], point.clone()).await.map(drop),
        api.scan(v1::ScanRequest { as_of: point.clone(), ..Default::default() }).await.map(drop),
        api.diff(create_diff(point.clone(), None)).await.map(drop),
        api.diff(create_diff(now, point.clone())).await.map(drop),
        api.read_history(None, point.clone(), None).await.map(drop),
        api.read_history(None, None, point.clone()).await.map(drop),
        api.watch(None, point).await.map(drop),
    ]
}

#[tokio::test]
async fn names_are_accepted_up_to_their_limits() {
    let cluster = Cluster::start().await;
    let test = async |api: Api| {
        let (key, long_key) = ("é".repeat(512), "é".repeat(512) + "x");
        let txid = api.put(&key, "").await.unwrap();
        assert_eq!(api.get(&key, None).await.unwrap().txid, txid);
        for (key, code) in [("", InvalidArgument), (&long_key, TooLarge)] {
            expect_error(api.put(key, "").await, code, &api);
            expect_error(api.delete(key).await, code, &api);
            expect_error(api.get(key, None).await, code, &api);
            expect_error(
                api.write([create_condition(key, 0)], create_mutations(1)).await,
                code,
                &api,
            );
            expect_error(api.watch(select_key(key), None).await, code, &api);
            expect_error(api.read_history(select_key(key), None, None).await, code, &api);
        }
        let scan = v1::ScanRequest { prefix: long_key, ..Default::default() };
        expect_error(api.scan(scan).await, TooLarge, &api);
        api.with_tenant(&"a".repeat(63)).put("key", "").await.unwrap();
        for tenant in ["", "Acme", "a_b", "a/b", "é", &"a".repeat(64)] {
            let other = api.with_tenant(tenant);
            expect_error(other.put("key", "").await, InvalidArgument, (&api, tenant));
            for result in use_point(&other, create_point(0)).await {
                expect_error(result, InvalidArgument, (&api, tenant));
            }
        }
    };
    cluster.run_on_each_api(test).await;
}

#[tokio::test]
async fn transactions_are_accepted_up_to_their_limits() {
    let cluster = Cluster::start().await;
    for api in cluster.list_apis(ADMIN_TOKEN) {
        // JSON escapes each of these bytes as six.
        let create_put = |key: &str, size_bytes| Mutation::put(key, vec![0; size_bytes]);
        let create_largest = |excess_bytes: usize| {
            let sizes = [("a", MIB), ("b", MIB), ("c", MIB), ("d", MIB - 4 + excess_bytes)];
            sizes.map(|(key, size_bytes)| create_put(key, size_bytes))
        };
        let condition = [create_condition("absent", 0)];
        let txids = [
            api.put("key", vec![0xff; MIB]).await.unwrap(),
            api.write([], create_largest(0)).await.unwrap(),
            api.write(condition.clone(), create_mutations(999)).await.unwrap(),
        ];
        expect_error(api.put("key", vec![0; MIB + 1]).await, TooLarge, &api);
        expect_error(api.put("key", vec![0; 9 * MIB]).await, TooLarge, &api);
        expect_error(api.write([], [create_put("key", MIB + 1)]).await, TooLarge, &api);
        expect_error(api.write([], create_largest(1)).await, TooLarge, &api);
        expect_error(api.write(condition.clone(), create_mutations(1000)).await, TooLarge, &api);
        expect_error(api.write(condition, []).await, InvalidArgument, &api);
        let repeated = [Mutation::put("key", ""), Mutation::delete("key")];
        expect_error(api.write([], repeated).await, InvalidArgument, &api);
        let (transactions, _) = api.read_history(None, None, None).await.unwrap();
        assert_eq!(list_txids(&transactions), txids, "{api:?}");
        assert!(transactions[1].changes == create_largest(0), "{api:?}");
        assert!(api.get("key", None).await.unwrap().value == Some(Bytes::from(vec![0xff; MIB])));
    }
}

#[tokio::test]
async fn page_has_100_rows_by_default_and_at_most_10_000() {
    let cluster = Cluster::start().await;
    let apis = cluster.list_tenant_apis("acme", ADMIN_TOKEN);
    for mutations in create_mutations(10_001).chunks(1000) {
        apis[0].write([], mutations).await.unwrap();
    }
    for api in &apis {
        let count_rows = async |limit| {
            let scan = api.scan(v1::ScanRequest { limit, ..Default::default() }).await;
            let diff = v1::DiffRequest { from: create_point(0), limit, ..Default::default() };
            [scan.map(|page| page.items.len()), api.diff(diff).await.map(|page| page.items.len())]
        };
        assert_eq!(count_rows(None).await, [Ok(100), Ok(100)], "{api:?}");
        // A page may end at its work limit.
        for row_count in count_rows(Some(10_000)).await {
            assert!((101..=10_000).contains(&row_count.unwrap()), "{api:?}");
        }
        for result in [count_rows(Some(0)).await, count_rows(Some(10_001)).await].concat() {
            expect_error(result, InvalidArgument, api);
        }
    }
}

#[tokio::test]
async fn point_outside_the_log_is_refused_by_every_operation() {
    let cluster = Cluster::start().await;
    let txid = cluster.admin.put("acme", "key", "").await.unwrap().txid;
    let future_time = Timestamp::from(SystemTime::now()) + Duration::from_secs(3600);
    for api in cluster.list_tenant_apis("acme", ADMIN_TOKEN) {
        assert_eq!(use_point(&api, create_point(txid)).await, [const { Ok(()) }; 8], "{api:?}");
        for result in use_point(&api, create_point((1 << 53) - 1)).await {
            assert!(expect_error(result, FutureTxid, &api).committed_txid >= Some(txid));
        }
        for point in
            [create_point(1 << 53), Some(future_time.into()), Some(Point::from_time("noon"))]
        {
            for result in use_point(&api, point.clone()).await {
                expect_error(result, InvalidArgument, (&api, &point));
            }
        }
        let reversed = api.read_history(None, create_point(txid), create_point(0)).await;
        expect_error(reversed, InvalidArgument, &api);
        expect_error(api.diff(Default::default()).await, InvalidArgument, &api);
    }
}

#[tokio::test]
async fn history_past_retention_is_refused_and_the_state_remains() {
    let cluster = Cluster::start().await;
    let apis = cluster.list_tenant_apis("acme", ADMIN_TOKEN);
    let old_txid = apis[0].write([], create_mutations(2)).await.unwrap();
    let page =
        apis[0].scan(v1::ScanRequest { limit: Some(1), ..Default::default() }).await.unwrap();
    let floor_txid = apis[0].delete("00000").await.unwrap();
    let reply = apis[0]
        .http
        .send("PUT", "/v1/retention?settings_version=0", &[], r#"{"retention_ms": 1000}"#)
        .await;
    assert_eq!(reply.status, 400, "a shorter retention needs destroy_history");
    let body = r#"{"retention_ms": 1000, "destroy_history": true}"#;
    let reply = apis[0].http.send("PUT", "/v1/retention?settings_version=0", &[], body).await;
    assert_eq!(reply.status, 200, "{reply:?}");
    for api in &apis {
        wait_until(async || api.get("key", create_point(old_txid)).await.is_err()).await;
        // A replica answers the get, and may learn of the floor before the node that opens a watch.
        wait_until(async || api.watch(None, create_point(old_txid)).await.is_err()).await;
    }
    for api in &apis {
        for point in [create_point(old_txid), create_point(0), Some(Point::from_time("-1h"))] {
            for (index, result) in use_point(api, point.clone()).await.into_iter().enumerate() {
                let error = expect_error(result, HistoryExpired, (api, &point, index));
                assert!(error.retention_floor_txid >= Some(floor_txid), "{error:?}");
                assert_eq!(error.earliest_time.is_some(), point == Some(Point::from_time("-1h")));
            }
        }
        let next_page = v1::ScanRequest { cursor: page.next_cursor.clone(), ..Default::default() };
        expect_error(api.scan(next_page).await, HistoryExpired, api);
        let expected =
            v1::Entry { key: "00001".into(), value: Bytes::new(), txid: old_txid, ttl_ms: 0 };
        assert_eq!(api.scan(Default::default()).await.unwrap().items, [expected], "{api:?}");
        assert_eq!(api.read_history(None, None, None).await.unwrap().0, [], "{api:?}");
    }
}

#[tokio::test]
async fn request_id_outside_its_window_is_not_applied() {
    let cluster = Cluster::start().await;
    let test = async |api: Api| {
        let write_with = async |request_id: Bytes| {
            let mutations = create_mutations(1);
            api.transact(v1::TransactRequest { mutations, request_id, ..Default::default() }).await
        };
        let (now, minute) = (SystemTime::now(), Duration::from_secs(60));
        let txid = write_with(create_request_id(now - minute / 2).to_bytes()).await.unwrap().txid;
        for (request_id, code) in [
            (create_request_id(now - minute - minute / 60).to_bytes(), RequestIdExpired),
            (create_request_id(now + minute).to_bytes(), InvalidArgument),
            (Bytes::from_static(&[0x44; 16]), InvalidArgument),
        ] {
            expect_error(write_with(request_id).await, code, &api);
        }
        assert_eq!(list_txids(&api.read_history(None, None, None).await.unwrap().0), [txid]);
    };
    cluster.run_on_each_api(test).await;
}

#[tokio::test]
async fn rate_limits_throttle_only_their_tenant_and_lose_nothing() {
    let cluster = Cluster::start().await;
    let limits =
        v1::TenantLimits { writes_per_s: Some(2), reads_per_s: Some(2), ..Default::default() };
    // The Rust client would wait and retry.
    let mut apis = cluster.list_apis(ADMIN_TOKEN);
    apis.retain(|api| api.interface != Interface::Client);
    let test = async |api: &Api| {
        cluster.set_limits(&api.tenant, limits).await;
        let is_throttled = |result: &Result<u64>| {
            let Err(error) = result else { return false };
            assert!(error.get_code() == Throttled && error.retry_after_ms > Some(0), "{error:?}");
            true
        };
        let mut txids: Vec<u64> = Vec::new();
        wait_until(async || {
            let writes = join_all((0..20).map(|_| api.put("key", ""))).await;
            txids.extend(writes.iter().flatten());
            writes.iter().any(is_throttled)
        })
        .await;
        let read_key = async |api: &Api| api.get("key", None).await.map(|response| response.txid);
        wait_until(async || is_throttled(&read_key(api).await)).await;
        let other = api.with_tenant("unlimited");
        assert!(!join_all((0..20).map(|_| other.put("key", ""))).await.iter().any(is_throttled));
        assert!(!join_all((0..20).map(|_| read_key(&other))).await.iter().any(is_throttled));
        cluster.set_limits(&api.tenant, v1::TenantLimits::default()).await;
        let (transactions, _) =
            wait_for(async || api.read_history(None, None, None).await.ok()).await;
        txids.sort_unstable();
        assert_eq!(list_txids(&transactions), txids, "{api:?}");
    };
    join_all(apis.iter().map(test)).await;
}

#[tokio::test]
async fn watch_limit_counts_open_watches() {
    let cluster = Cluster::start().await;
    let test = async |api: Api| {
        if api.interface == Interface::Client {
            return;
        }
        let target = format!("/v1/tenants/{}/limits", api.tenant);
        let change = format!("{target}?settings_version=0");
        assert_eq!(api.http.send("PUT", &change, &[], r#"{"watch_count": 1}"#).await.status, 200);
        assert_eq!(api.http.get(&target).await.parse_json()["watch_count"], 1);
        let (_, first) = api.watch(None, None).await.unwrap();
        expect_error(api.watch(select_key("key"), None).await, Throttled, &api);
        drop(first);
        wait_until(async || api.watch(None, None).await.is_ok()).await;
    };
    cluster.run_on_each_api(test).await;
}
