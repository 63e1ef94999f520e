//! Timers and the results of adds need nothing but the log and the snapshots.

use std::time::Duration;

use logkv_client::v1::{Mutation, ScanRequest, TransactRequest};

use crate::support::{Cluster, wait_until};

#[tokio::test]
async fn timers_and_sums_survive_a_rebuild_and_a_restart() {
    let mut cluster = Cluster::start(&[]).await;
    let (client, ttl) = (cluster.create_client(), Duration::from_secs(15));
    let puts = (0..999).map(|index| Mutation::put(format!("s/{index}"), "x").with_ttl(ttl));
    let request = TransactRequest {
        tenant: "acme".into(),
        mutations: puts.chain([Mutation::add("count", 999)]).collect(),
        request_id: client.create_request_id().to_bytes(),
        ..Default::default()
    };
    let response = client.transact(request.clone()).await.unwrap();
    client.put("acme", "s/7", "permanent").await.unwrap();
    client.apply_mutation("acme", Mutation::add("count", 1)).await.unwrap();
    cluster.wait_until_indexed().await;
    cluster.delete_objects("index").await;
    cluster.check_command(&["rebuild-index"]).await;
    cluster.restart_cold().await;
    let client = cluster.create_client();
    assert_eq!(client.transact(request).await.unwrap(), response);
    let has_expired = async || {
        let page = client.scan(ScanRequest { tenant: "acme".into(), ..Default::default() }).await;
        page.unwrap().items.iter().map(|item| &item.key).eq(["count", "s/7"])
    };
    wait_until("the keys that were not replaced have expired", has_expired).await;
    cluster.wait_until_indexed().await;
    cluster.check_command(&["verify"]).await;
    let tenants = cluster.check_command(&["tenant", "list", "--json"]).await;
    assert_eq!((tenants.matches("acme").count(), tenants.contains(r#""key_count":2"#)), (1, true));
}
