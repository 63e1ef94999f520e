//! The limits and the access rules of range scans and batch gets. `model.rs` checks their results.

use logkv_protocol::ErrorCode::{InvalidArgument, PermissionDenied, TooLarge};
use logkv_protocol::v1::{self, Mutation, Scope};

use crate::support::*;
use crate::tokens::create_token;

#[tokio::test]
async fn batch_get_is_accepted_up_to_its_limits() {
    let cluster = Cluster::start().await;
    let apis = cluster.list_tenant_apis("acme", ADMIN_TOKEN);
    let mutations = [Mutation::put("a", vec![b'v'; (1 << 20) - 1]), Mutation::put("b", "")];
    apis[0].write([], mutations).await.unwrap();
    for api in apis {
        let count_items = async |keys: &[&str]| {
            let keys: Vec<_> = keys.iter().map(|key| key.to_string()).collect();
            api.batch_get(&keys, None).await.map(|response| response.items.len())
        };
        assert_eq!(count_items(&["a", "a", "a", "a", "absent"]).await.unwrap(), 4);
        assert_eq!(count_items(&["b"; 1000]).await.unwrap(), 1000);
        assert_eq!(count_items(&[&*"\0".repeat(1024); 1000]).await.unwrap(), 0);
        expect_error(count_items(&["a", "a", "a", "a", "b"]).await, TooLarge, &api);
        expect_error(count_items(&["b"; 1001]).await, TooLarge, &api);
        expect_error(count_items(&["b", &"k".repeat(1025)]).await, TooLarge, &api);
        expect_error(count_items(&["b", ""]).await, InvalidArgument, &api);
    }
}

#[tokio::test]
async fn bounds_batches_and_cursors_stay_within_the_prefix_of_a_token() {
    let cluster = Cluster::start().await;
    let admin = cluster.create_api(Interface::Client, 0, ADMIN_TOKEN).with_tenant("acme");
    admin.write([], ["p", "p/1", "p/2", "p0"].map(|key| Mutation::put(key, key))).await.unwrap();
    let token = create_token(&cluster, Scope::Read, "p/", None).await.token;
    for api in cluster.list_tenant_apis("acme", &token) {
        expect_error(
            api.batch_get(&["p/1".into(), "p0".into()], None).await,
            PermissionDenied,
            &api,
        );
        let request = v1::ScanRequest {
            prefix: "p/".into(),
            start_after: "a".into(),
            end_before: "z".into(),
            reverse: true,
            limit: Some(1),
            ..Default::default()
        };
        let first = api.scan(request.clone()).await.unwrap();
        let next = v1::ScanRequest { cursor: first.next_cursor, limit: Some(9), ..request.clone() };
        let items = [first.items, api.scan(next.clone()).await.unwrap().items].concat();
        assert_eq!(Vec::from_iter(items.into_iter().map(|item| item.key)), ["p/2", "p/1"]);
        let forward = api.scan(v1::ScanRequest { reverse: false, ..request }).await.unwrap();
        for mismatched in [
            v1::ScanRequest { end_before: "y".into(), ..next.clone() },
            v1::ScanRequest { cursor: forward.next_cursor, ..next },
        ] {
            expect_error(api.scan(mismatched).await, InvalidArgument, &api);
        }
    }
}
