//! Counts and sums, in every interface.

use logkv_protocol::ErrorCode::{FutureTxid, InvalidArgument, PermissionDenied, TooLarge};
use logkv_protocol::v1::{AggregateRequest, AggregateResponse, Mutation, Scope};

use crate::model::shrink_index;
use crate::support::*;
use crate::tokens::create_token;

async fn start_cluster() -> Cluster {
    Cluster::start_with(ClusterConfig { configure_node: shrink_index, ..Default::default() }).await
}

fn create_request(prefix: &str, sum: Option<&str>) -> AggregateRequest {
    AggregateRequest { prefix: prefix.into(), sum: sum.map(String::from), ..Default::default() }
}

/// Writes more keys than a page holds, each with the highest 64-bit integer.
async fn write_orders(api: &Api) -> u64 {
    let value = format!(r#"{{"note": "{:100}", "total": {}}}"#, "", i64::MAX);
    let puts = (0..200).map(|index| Mutation::put(format!("orders/{index:03}"), value.clone()));
    api.write([], Vec::from_iter(puts)).await.unwrap()
}

#[tokio::test]
async fn pages_of_one_snapshot_add_up_exactly() {
    let test = async |api: Api| {
        write_orders(&api).await;
        let others =
            [("orders/a", "\u{feff}{\"total\": 25e-2}\r\n"), ("orders/b", "7"), ("p", "1")];
        let mut mutations = others.map(|(key, value)| Mutation::put(key, value)).to_vec();
        mutations.push(Mutation::delete("orders/000"));
        let txid = api.write([], mutations).await.unwrap();
        let mut total = api.aggregate(create_request("orders/", Some("/total"))).await.unwrap();
        assert!(total.count < 200 && total.read_txid >= txid, "{api:?}: {total:?}");
        let (read_txid, later_txid) = (total.read_txid, api.put("orders/z", "").await.unwrap());
        while !total.next_cursor.is_empty() {
            let request =
                AggregateRequest { cursor: total.next_cursor.clone(), ..Default::default() };
            total.add_page(api.aggregate(request).await.unwrap()).unwrap();
        }
        let expected = AggregateResponse {
            read_txid,
            count: 201,
            size_bytes: 199 * (10 + 142) + (8 + 21) + (8 + 1),
            sum: Some(format!("{}.25", 199 * i128::from(i64::MAX))),
            skipped_count: 1,
            next_cursor: String::new(),
        };
        assert_eq!(total, expected, "{api:?}");
        for (as_of, count) in [(txid, 0), (later_txid, 1)] {
            let request =
                AggregateRequest { as_of: create_point(as_of), ..create_request("orders/z", None) };
            let expected = AggregateResponse {
                read_txid: as_of,
                count,
                size_bytes: 8 * count,
                ..Default::default()
            };
            assert_eq!(api.aggregate(request).await, Ok(expected), "{api:?}");
        }
        assert_eq!(api.aggregate(create_request("p", Some(""))).await.unwrap().sum(), "1");
    };
    start_cluster().await.run_on_each_api(test).await;
}

#[tokio::test]
async fn invalid_parameter_is_named_and_a_cursor_grants_nothing() {
    let cluster = start_cluster().await;
    let admin = cluster.list_tenant_apis("acme", ADMIN_TOKEN).remove(0);
    write_orders(&admin).await;
    let cursor = admin.aggregate(create_request("orders/", None)).await.unwrap().next_cursor;
    let continue_with = |request| AggregateRequest { cursor: cursor.clone(), ..request };
    let cases = [
        (create_request("", Some("total")), InvalidArgument, "sum is \"total\""),
        (create_request("", Some("/a~")), InvalidArgument, "sum is \"/a~\""),
        (create_request("", Some(&"/".repeat(1025))), TooLarge, "sum has 1025"),
        (create_request(&"a".repeat(1025), None), TooLarge, "prefix has 1025"),
        (
            AggregateRequest { as_of: create_point((1 << 53) - 1), ..Default::default() },
            FutureTxid,
            "txid",
        ),
        (
            AggregateRequest { cursor: "AAAA".into(), ..Default::default() },
            InvalidArgument,
            "cursor is not",
        ),
        (
            continue_with(create_request("", Some(""))),
            InvalidArgument,
            "sum is \"\", but the cursor",
        ),
        (
            continue_with(create_request("other/", None)),
            InvalidArgument,
            "prefix is \"other/\", but",
        ),
    ];
    for api in cluster.list_tenant_apis("acme", ADMIN_TOKEN) {
        for (request, code, text) in cases.clone() {
            let error = expect_error(api.aggregate(request).await, code, (&api, text));
            assert!(error.message.contains(text), "{api:?}: {error}");
        }
    }
    let token = create_token(&cluster, Scope::Read, "orders/1", None).await.token;
    for api in cluster.list_tenant_apis("acme", &token) {
        expect_error(
            api.aggregate(continue_with(Default::default())).await,
            PermissionDenied,
            &api,
        );
        assert_eq!(api.aggregate(create_request("orders/10", None)).await.unwrap().count, 10);
    }
}
