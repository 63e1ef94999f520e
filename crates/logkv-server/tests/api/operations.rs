//! What each operation does, through every interface of a replica and of a forwarding node.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::join_all;
use logkv_protocol::v1::{Mutation, Point};
use logkv_protocol::{ErrorCode, Timestamp, v1};

use crate::support::*;

#[tokio::test]
async fn write_is_visible_at_once_through_every_other_interface() {
    let cluster = Cluster::start().await;
    let apis = cluster.list_tenant_apis("acme", ADMIN_TOKEN);
    for writer in &apis {
        let value = Bytes::from(format!("{writer:?}"));
        let txid = writer.put("key", value.clone()).await.unwrap();
        for response in join_all(apis.iter().map(|reader| reader.get("key", None))).await {
            let response = response.unwrap();
            assert_eq!((response.value, response.txid), (Some(value.clone()), txid));
            assert!(response.read_txid >= txid);
        }
    }
}

#[tokio::test]
async fn keys_and_values_are_exact_bytes() {
    let cluster = Cluster::start().await;
    let keys = ["/", "//a/../b/", ".", "a b+c%41?d#e&f", "\0\r\n", "e\u{301}", "é", "\u{10ffff}"];
    let values: [&[u8]; 4] = [b"", b"\xff\x00", b"\xef\xbb\xbf \r\n", b"data: x\n\n"];
    let test = async |api: Api| {
        let mut expected = Vec::new();
        for (key, value) in keys.into_iter().zip(values.into_iter().cycle()) {
            let txid = api.put(key, value).await.unwrap();
            assert_eq!(api.get(key, None).await.unwrap().value.unwrap(), value, "{api:?} {key:?}");
            expected.push(v1::Entry { key: key.into(), value: value.into(), txid, ttl_ms: 0 });
        }
        expected.sort_by(|left, right| left.key.cmp(&right.key));
        assert_eq!(api.scan(Default::default()).await.unwrap().items, expected, "{api:?}");
    };
    cluster.run_on_each_api(test).await;
}

#[tokio::test]
async fn txid_zero_is_the_empty_log_and_every_delete_is_logged() {
    let cluster = Cluster::start().await;
    let test = async |api: Api| {
        let txids = [api.delete("key").await.unwrap(), api.put("key", "").await.unwrap()];
        let empty = v1::GetResponse { value: None, txid: 0, read_txid: 0 };
        assert_eq!(api.get("key", create_point(0)).await, Ok(empty), "{api:?}");
        assert_eq!(api.read_history(None, None, create_point(0)).await, Ok((vec![], 0)), "{api:?}");
        let (transactions, _) = api.read_history(select_key("key"), None, None).await.unwrap();
        assert_eq!(list_txids(&transactions), txids, "{api:?}");
        assert_eq!(transactions[0].changes, [Mutation::delete("key")], "{api:?}");
        assert_eq!(transactions[1].changes, [Mutation::put("key", "")], "{api:?}");
    };
    cluster.run_on_each_api(test).await;
}

#[tokio::test]
async fn failed_condition_applies_no_mutation() {
    let cluster = Cluster::start().await;
    let test = async |api: Api| {
        let mutations = [Mutation::put("a", "1"), Mutation::put("b", "1")];
        let txid = api.write([create_condition("a", 0)], mutations).await.unwrap();
        for (key, version) in [("a", 0), ("a", txid + 1), ("absent", txid)] {
            let conditions = [create_condition("b", txid), create_condition(key, version)];
            let result = api.write(conditions, [Mutation::delete("b")]).await;
            let error = expect_error(result, ErrorCode::ConditionFailed, &api);
            assert!(error.message.contains(&format!("{key:?}")), "{error}");
        }
        let last = api.write([create_condition("b", txid)], [Mutation::delete("a")]).await.unwrap();
        let (transactions, _) = api.read_history(None, None, None).await.unwrap();
        assert_eq!(list_txids(&transactions), [txid, last], "{api:?}");
    };
    cluster.run_on_each_api(test).await;
}

#[tokio::test]
async fn concurrent_conditional_increments_lose_no_update() {
    const INCREMENT_COUNT: usize = 4;
    let cluster = Cluster::start().await;
    let apis = cluster.list_tenant_apis("acme", ADMIN_TOKEN);
    let increment_counter = async |api: &Api| {
        let current = api.get("counter", None).await.unwrap();
        let value = vec![b'1'; current.value.unwrap_or_default().len() + 1];
        let conditions = [create_condition("counter", current.txid)];
        let result = api.write(conditions, [Mutation::put("counter", value)]).await;
        result.map_err(|error| assert_eq!(error.get_code(), ErrorCode::ConditionFailed)).is_ok()
    };
    let increments = apis.iter().cycle().take(INCREMENT_COUNT * apis.len());
    join_all(increments.map(|api| wait_until(async || increment_counter(api).await))).await;
    let counter = apis[0].get("counter", None).await.unwrap().value.unwrap();
    assert_eq!(counter.len(), INCREMENT_COUNT * apis.len());
}

#[tokio::test]
async fn request_id_applies_a_write_once_across_interfaces_and_nodes() {
    let cluster = Cluster::start().await;
    let apis = cluster.list_tenant_apis("acme", ADMIN_TOKEN);
    for (key, conditions) in [("plain", vec![]), ("new", vec![create_condition("new", 0)])] {
        let request_id = create_request_id(SystemTime::now()).to_bytes();
        let mutations = vec![Mutation::put(key, "1")];
        let request =
            v1::TransactRequest { conditions, mutations, request_id, ..Default::default() };
        let attempts = join_all(apis.iter().map(|api| api.transact(request.clone()))).await;
        let (transactions, _) = apis[0].read_history(select_key(key), None, None).await.unwrap();
        let [v1::Transaction { txid, commit_time_us, request_id, .. }] = &transactions[..] else {
            panic!("expected one transaction in {transactions:?}");
        };
        assert_eq!(*request_id, request.request_id);
        let commit = Ok(v1::WriteResponse {
            txid: *txid,
            commit_time_us: *commit_time_us,
            results: Vec::new(),
        });
        for (api, attempt) in apis.iter().zip(attempts) {
            assert_eq!(attempt, commit, "{api:?}");
            assert_eq!(api.transact(request.clone()).await, commit, "{api:?}");
            let other =
                v1::TransactRequest { mutations: vec![Mutation::delete(key)], ..request.clone() };
            expect_error(api.transact(other).await, ErrorCode::InvalidArgument, api);
        }
        let in_other_tenant = apis[0].with_tenant("other").transact(request).await.unwrap();
        assert!(in_other_tenant.txid > *txid);
    }
}

#[tokio::test]
async fn time_resolves_to_the_last_txid_at_or_before_it() {
    let cluster = Cluster::start().await;
    let mut commits = Vec::new();
    for value in ["1", "2", "3"] {
        commits.push(cluster.admin.put("acme", "key", value).await.unwrap());
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let create_time = |index: usize| Some(Point::from(Timestamp(commits[index].commit_time_us)));
    let earlier = Some(Point::from(Timestamp(commits[1].commit_time_us - 1)));
    for api in cluster.list_tenant_apis("acme", ADMIN_TOKEN) {
        let response = api.get("key", create_time(1)).await.unwrap();
        assert_eq!((response.txid, response.read_txid), (commits[1].txid, commits[1].txid));
        assert_eq!(api.get("key", earlier.clone()).await.unwrap().txid, commits[0].txid);
        assert_eq!(api.get("key", Some(Point::from_time("-24h"))).await.unwrap().read_txid, 0);
        assert_eq!(
            api.get("key", Some(Point::from_time("-0s"))).await.unwrap().txid,
            commits[2].txid
        );
        let scan = v1::ScanRequest { as_of: create_time(0), ..Default::default() };
        assert_eq!(api.scan(scan).await.unwrap().read_txid, commits[0].txid);
        let diff =
            v1::DiffRequest { from: create_time(0), to: create_time(1), ..Default::default() };
        let diff = api.diff(diff).await.unwrap();
        assert_eq!((diff.from_txid, diff.to_txid), (commits[0].txid, commits[1].txid));
        let (transactions, _) =
            api.read_history(None, create_time(0), create_time(1)).await.unwrap();
        assert_eq!(list_txids(&transactions), [commits[1].txid]);
        assert_eq!(api.watch(None, create_time(1)).await.unwrap().0, commits[1].txid);
    }
}

#[tokio::test]
async fn cursor_pins_its_snapshot_and_parameters_on_every_node() {
    let cluster = Cluster::start().await;
    let apis = cluster.list_tenant_apis("acme", ADMIN_TOKEN);
    let txid = apis[0].write([], ["p/a", "p/b"].map(|key| Mutation::put(key, "1"))).await.unwrap();
    let original = v1::ScanRequest { prefix: "p/".into(), limit: Some(1), ..Default::default() };
    let first = apis[0].scan(original.clone()).await.unwrap();
    let later_txid = apis[0].delete("p/b").await.unwrap();
    let alone = v1::ScanRequest { cursor: first.next_cursor.clone(), ..Default::default() };
    let repeated = v1::ScanRequest { cursor: first.next_cursor.clone(), ..original };
    for api in &apis {
        for request in [&alone, &repeated] {
            let page = api.scan(request.clone()).await.unwrap();
            assert_eq!(page.read_txid, first.read_txid);
            assert_eq!(
                page.items,
                [v1::Entry { key: "p/b".into(), value: "1".into(), txid, ttl_ms: 0 }]
            );
        }
        for request in [
            v1::ScanRequest { prefix: "p".into(), ..alone.clone() },
            v1::ScanRequest { as_of: create_point(later_txid), ..alone.clone() },
            v1::ScanRequest { start_after: "p/a".into(), ..alone.clone() },
            v1::ScanRequest { delimiter: "/".into(), ..alone.clone() },
            v1::ScanRequest { keys_only: true, ..alone.clone() },
        ] {
            expect_error(api.scan(request.clone()).await, ErrorCode::InvalidArgument, request);
        }
        let diff = v1::DiffRequest { cursor: alone.cursor.clone(), ..Default::default() };
        expect_error(api.diff(diff).await, ErrorCode::InvalidArgument, api);
        let result = api.with_tenant("other").scan(alone.clone()).await;
        expect_error(result, ErrorCode::InvalidArgument, api);
    }
}

#[tokio::test]
async fn tenant_list_has_each_tenant_once() {
    let cluster = Cluster::start().await;
    let expected: BTreeSet<_> = (0..25).map(|index| format!("tenant-{index}")).collect();
    let writes = expected.iter().map(|tenant| cluster.admin.put(tenant, "key", "value"));
    assert!(join_all(writes).await.iter().all(Result::is_ok));
    for node_index in 0..cluster.nodes.len() {
        let http = cluster.create_api(Interface::Http, node_index, ADMIN_TOKEN).http;
        let (mut tenants, mut cursor) = (Vec::new(), Some(String::new()));
        while let Some(text) = cursor {
            let page = http.get(&format!("/v1/tenants?limit=4&cursor={text}")).await.parse_json();
            for summary in page["tenants"].as_array().unwrap() {
                assert_eq!((&summary["key_count"], &summary["size_bytes"]), (&1.into(), &8.into()));
                tenants.push(summary["tenant"].as_str().unwrap().to_owned());
            }
            cursor = page["next_cursor"].as_str().map(str::to_owned);
        }
        tenants.sort();
        assert_eq!(tenants, Vec::from_iter(expected.clone()));
    }
}
