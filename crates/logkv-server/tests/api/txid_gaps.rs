//! Every interface refuses the txids that a restore has lost.

use std::sync::Arc;

use logkv_client::{Client, ClientConfig};
use logkv_protocol::{Error, ErrorCode, v1};
use logkv_runtime::Environment;

use crate::support::{
    ADMIN_TOKEN, Api, Cluster, ClusterConfig, Interface, create_point, expect_error, select_prefix,
    wait_until,
};

/// Returns the error of each kind of request that names `txid`.
async fn name_txid(api: &Api, txid: u64) -> Vec<(&'static str, Option<Error>)> {
    let (get_point, all_keys) = (|| create_point(txid), || select_prefix(""));
    let diff = |from, to| api.diff(v1::DiffRequest { from, to, ..Default::default() });
    let scan = v1::ScanRequest { as_of: get_point(), ..Default::default() };
    let (mutations, read_txid) = (vec![v1::Mutation::put("derived", "")], Some(txid));
    let transaction = v1::TransactRequest { mutations, read_txid, ..Default::default() };
    let mut errors = vec![
        ("get", api.get("a", get_point()).await.err()),
        ("batch get", api.batch_get(&["a".into()], get_point()).await.err()),
        ("scan", api.scan(scan).await.err()),
        ("diff from", diff(get_point(), None).await.err()),
        ("diff to", diff(create_point(0), get_point()).await.err()),
        ("history after", api.read_history(all_keys(), get_point(), None).await.err()),
        ("history through", api.read_history(all_keys(), None, get_point()).await.err()),
        ("watch", api.watch(all_keys(), get_point()).await.err()),
    ];
    if api.interface != Interface::Http {
        errors.push(("read_txid", api.transact(transaction).await.err()));
    }
    errors
}

#[tokio::test]
async fn lost_txid_is_refused_before_and_after_the_first_write_of_a_restored_store() {
    let config = ClusterConfig::default();
    let bucket = config.bucket.clone();
    let original = Cluster::start_with(config).await;
    let copied_txid = original.admin.put("acme", "a", "copied").await.unwrap().txid;
    let bucket = Arc::new(bucket.clone_objects());
    let lost_txid = original.admin.put("acme", "b", "lost").await.unwrap().txid;
    let scan = v1::ScanRequest { tenant: "acme".into(), limit: Some(1), ..Default::default() };
    let cursor = original.admin.scan(scan).await.unwrap().next_cursor;
    let next_page = v1::ScanRequest { cursor, ..Default::default() };
    drop(original);

    let restored = Cluster::start_with(ClusterConfig { bucket, ..Default::default() }).await;
    let apis = restored.list_tenant_apis("acme", ADMIN_TOKEN);
    for api in &apis {
        for (name, error) in name_txid(api, lost_txid).await {
            let code = error.map(|error| error.get_code());
            assert_eq!(code, Some(ErrorCode::FutureTxid), "{name} in {api:?}");
        }
        expect_error(api.scan(next_page.clone()).await, ErrorCode::HistoryExpired, api);
    }
    let first_txid = restored.admin.put("acme", "a", "new").await.unwrap().txid;
    let expected = (ErrorCode::HistoryExpired, Some(copied_txid), Some(first_txid - 1));
    let get_details =
        |error: Error| (error.get_code(), error.previous_txid, error.retention_floor_txid);
    for api in &apis {
        for txid in [lost_txid, i32::MAX as u64, first_txid - 2] {
            for (name, error) in name_txid(api, txid).await {
                assert_eq!(error.map(get_details), Some(expected), "{name} {txid} in {api:?}");
            }
        }
        for txid in [copied_txid, first_txid - 1] {
            for (name, error) in name_txid(api, txid).await {
                assert_eq!(error, None, "{name} {txid} in {api:?}");
            }
            assert_eq!(api.get("a", create_point(txid)).await.unwrap().value.unwrap(), "copied");
        }
        assert_eq!(api.scan(next_page.clone()).await.err().map(get_details), Some(expected));
    }
    let headers = [("last-event-id", &*lost_txid.to_string())];
    let response = apis[0].http.send("GET", "/v1/tenants/acme/watch", &headers, "").await;
    assert_eq!(response.status, 410);
}

#[tokio::test]
async fn starting_node_names_no_expired_txid_in_the_error_of_a_gap() {
    let config = ClusterConfig { node_count: 1, ..Default::default() };
    let bucket = config.bucket.clone();
    let first = Cluster::start_with(config).await;
    let skipped_txid = first.admin.put("acme", "key", "first").await.unwrap().txid + 1;
    let bucket = Arc::new(bucket.clone_objects());
    drop(first);
    let config = ClusterConfig { node_count: 1, bucket: bucket.clone(), ..Default::default() };
    let second = Cluster::start_with(config).await;
    let floor_txid = second.admin.put("acme", "key", "second").await.unwrap().txid;
    let request =
        v1::SetRetentionRequest { retention_ms: 1000, destroy_history: true, ..Default::default() };
    second.admin.set_retention(request).await.unwrap();
    wait_until(async || {
        second.admin.get_status().await.unwrap().retention_floor_txid >= floor_txid
    })
    .await;
    // Without a sequencer, this node has no shards until a request names a txid.
    let (bucket, directory) = (Arc::new(bucket.clone_objects()), tempfile::TempDir::new().unwrap());
    let node = Cluster::start_node(&ClusterConfig::default(), bucket, &directory).await;
    let config = ClientConfig::new(vec![format!("http://{}", node.address)], ADMIN_TOKEN.into());
    let config = ClientConfig { is_direct: true, ..config };
    let client = Client::connect(Environment::from_system(), config).unwrap();
    let (tenant, key, as_of) = ("acme".into(), "key".into(), create_point(skipped_txid));
    let outcome = client.get(v1::GetRequest { tenant, key, as_of }).await;
    let error = expect_error(outcome, ErrorCode::HistoryExpired, "get");
    assert_eq!(error.previous_txid, None);
    assert!(error.retention_floor_txid() >= floor_txid, "{error}");
}
