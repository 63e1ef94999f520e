//! Histories, newest first, in every interface.

use logkv_protocol::ErrorCode::{FutureTxid, InvalidArgument};
use logkv_protocol::v1::{Mutation, ReverseHistoryRequest};

use crate::support::*;

#[tokio::test]
async fn pages_continue_down_to_the_start_of_the_range() {
    let test = async |api: Api| {
        let mut txids = Vec::new();
        for index in 0..7 {
            let key = ["a/1", "a/2", "b"][index % 3];
            let puts = [key, "c"].map(|key| Mutation::put(key, index.to_string()));
            txids.push(api.write([], puts).await.unwrap());
        }
        for selector in [None, select_prefix("a/"), select_key("a/1"), select_key("a/")] {
            for (after, through) in [(None, None), (create_point(txids[0]), create_point(txids[5]))]
            {
                let (mut expected, _) = api
                    .read_history(selector.clone(), after.clone(), through.clone())
                    .await
                    .unwrap();
                expected.reverse();
                let selector = selector.clone();
                let first = ReverseHistoryRequest {
                    selector,
                    after,
                    through,
                    limit: Some(2),
                    ..Default::default()
                };
                let (mut next_request, mut pages) = (Some(first), Vec::new());
                while let Some(request) = next_request {
                    let page = api.reverse_history(request.clone()).await.unwrap();
                    next_request = request.into_next_request(&page);
                    pages.push(page.transactions);
                }
                pages.pop_if(|page| page.is_empty());
                assert_eq!(pages, Vec::from_iter(expected.chunks(2)), "{api:?}");
            }
        }
    };
    Cluster::start().await.run_on_each_api(test).await;
}

#[tokio::test]
async fn invalid_limit_or_range_is_named() {
    let test = async |api: Api| {
        let txid = api.put("key", "").await.unwrap();
        let cases = [
            ((Some(0), None, None), InvalidArgument, "limit is 0"),
            ((None, create_point(txid), create_point(0)), InvalidArgument, "is above through 0"),
            ((None, None, create_point((1 << 53) - 1)), FutureTxid, "txid"),
        ];
        for ((limit, after, through), code, text) in cases {
            let request = ReverseHistoryRequest { limit, after, through, ..Default::default() };
            let error = expect_error(api.reverse_history(request).await, code, (&api, text));
            assert!(error.message.contains(text), "{api:?}: {error}");
        }
        let reply = api.http.get("/v1/tenants/acme/history?limit=1").await;
        reply.expect_error(400, "invalid_argument", "limit needs reverse=true");
    };
    Cluster::start().await.run_on_each_api(test).await;
}

#[tokio::test]
async fn http_follows_pages_up_to_its_limit() {
    let cluster = Cluster::start().await;
    let (api, mut txids) =
        (cluster.create_api(Interface::Http, 0, ADMIN_TOKEN).with_tenant("acme"), Vec::new());
    for _ in 0..5 {
        txids.insert(0, api.put("key", vec![b'a'; 600 << 10]).await.unwrap());
    }
    for (limit, count, next_through_txid) in
        [(Some(3), 3, Some(txids[2] - 1)), (Some(20_000), 5, None), (None, 5, None)]
    {
        let page = api
            .reverse_history(ReverseHistoryRequest { limit, ..Default::default() })
            .await
            .unwrap();
        assert_eq!(
            (&list_txids(&page.transactions)[..], page.next_through_txid),
            (&txids[..count], next_through_txid)
        );
        assert!(page.through_txid >= txids[0]);
    }
}
