//! A tenant's retention and deletion affect every kind of request, and no other tenant.

use futures::{StreamExt, TryStreamExt};
use logkv_client::{Client, ClientConfig, Environment, ErrorCode, v1};
use object_store::{ObjectStore, ObjectStoreExt};

use crate::retention::collect_errors;
use crate::support::{
    Cluster, create_get_request, read_history, read_snapshot, run_with_timeout, wait_until,
};

/// Creates a write token for `acme`, and returns its client.
async fn create_tenant_client(cluster: &Cluster) -> Client {
    let token = cluster.check_command(&["token", "create", "--tenant=acme", "--scope=write"]).await;
    let config = ClientConfig::new(vec![cluster.get_node(0).url], token.trim().into());
    Client::connect(Environment::from_system(), config).unwrap()
}

/// Writes two keys of `acme` and one of `other`, and returns the last txid and a cursor at it.
async fn write_keys(client: &Client) -> (u64, String) {
    for (tenant, key) in [("other", "a"), ("acme", "a"), ("acme", "b")] {
        client.put(tenant, key, "old").await.unwrap();
    }
    let request = v1::ScanRequest { tenant: "acme".into(), limit: Some(1), ..<_>::default() };
    let page = client.scan(request).await.unwrap();
    (page.read_txid, page.next_cursor)
}

/// Asserts that on every node `txid` has expired for `acme`, and not for `other`.
async fn assert_expiry(cluster: &Cluster, (txid, cursor): &(u64, String), floor_txid: u64) {
    for client in cluster.create_node_clients() {
        for error in collect_errors(&client, *txid, cursor).await {
            let actual = (error.get_code(), error.retention_floor_txid);
            assert_eq!(actual, (ErrorCode::HistoryExpired, Some(floor_txid)), "{error}");
        }
        assert_eq!(read_history(&client, "other", "", 0).await.unwrap().len(), 1);
    }
}

#[tokio::test]
async fn tenant_retention_expires_only_its_own_history() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.create_client();
    let snapshot = write_keys(&client).await;
    client.put("acme", "a", "new").await.unwrap();
    for (retention, expected) in [("1s", "--destroy-history"), ("91d", "at most the store's")] {
        let mut command = cluster.create_command(&["tenant", "retention", "acme", retention]);
        cluster.assert_failure(&mut command, expected).await;
    }
    cluster.check_command(&["tenant", "retention", "acme", "1s", "--destroy-history"]).await;
    let last_txid = client.get_status().await.unwrap().committed_txid;
    wait_until("the floor reaches the txid of that change", async || {
        client.get_tenant_retention("acme").await.unwrap().retention_floor_txid == last_txid
    })
    .await;
    let output = cluster.check_command(&["tenant", "retention", "acme", "--reset"]).await;
    assert_eq!(output.trim(), "90d");
    assert_expiry(&cluster, &snapshot, last_txid).await;
    assert_eq!(read_snapshot(&client, "acme", "", None).await.unwrap().len(), 2);
}

#[tokio::test]
async fn name_of_a_deleted_tenant_starts_without_keys_history_limits_and_tokens() {
    let mut cluster = Cluster::start(&[]).await;
    let (client, old_client) = (cluster.create_client(), create_tenant_client(&cluster).await);
    let snapshot = write_keys(&client).await;
    let mut watches = Vec::new();
    for client in cluster.create_node_clients().iter().chain([&old_client]) {
        let mut watch = client.watch(v1::WatchRequest { tenant: "acme".into(), ..<_>::default() });
        watch.next().await.unwrap().unwrap();
        watches.push((client.clone(), watch));
    }
    cluster.check_command(&["tenant", "limits", "acme", "--writes-per-s=0"]).await;
    cluster
        .assert_failure(
            &mut cluster.create_command(&["tenant", "delete", "acme"]),
            "--destroy-history",
        )
        .await;
    let request_id = client.create_request_id().to_bytes();
    let request = v1::DeleteTenantRequest {
        tenant: "acme".into(),
        destroy_history: true,
        request_id,
        ..Default::default()
    };
    let error = old_client.delete_tenant(request.clone()).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::PermissionDenied);
    let txid = client.delete_tenant(request.clone()).await.unwrap().txid;

    let mut codes = Vec::new();
    for (_client, watch) in watches {
        let end = watch.try_for_each(async |batch| {
            assert!(batch.transactions.is_empty() && batch.resume_txid < txid, "{batch:?}");
            Ok(())
        });
        codes.push(run_with_timeout("the watch ends", end).await.unwrap_err().get_code());
    }
    codes.dedup();
    assert_eq!(codes, [ErrorCode::HistoryExpired, ErrorCode::Unauthenticated]);
    assert!(!cluster.check_command(&["tenant", "list"]).await.contains("acme"));

    let write = v1::TransactRequest {
        tenant: "acme".into(),
        conditions: vec![v1::Condition::has_version("a", 0)],
        mutations: vec![v1::Mutation::put("c", "new")],
        ..<_>::default()
    };
    create_tenant_client(&cluster).await.transact(write).await.unwrap();
    let error = old_client.get(create_get_request("acme", "c", None)).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Unauthenticated);
    cluster.wait_until_indexed().await;
    cluster.check_command(&["rebuild-index"]).await;
    cluster.restart_cold().await;
    let client = cluster.create_client();
    assert_eq!(client.delete_tenant(request).await.unwrap().txid, txid);
    assert_expiry(&cluster, &snapshot, txid).await;
    assert!(read_snapshot(&client, "acme", "", None).await.unwrap().keys().eq(["c"]));
    assert_eq!(read_history(&client, "acme", "", txid).await.unwrap().len(), 1);
    let tenants = client.list_tenants(<_>::default()).await.unwrap().tenants;
    let mut counts: Vec<_> = tenants.iter().map(|row| (&*row.tenant, row.key_count)).collect();
    counts.sort_unstable();
    assert_eq!(counts, [("acme", 1), ("other", 1)]);
}

/// Returns whether the bucket, and whether the disk caches, hold `text`.
async fn search_stored_bytes(cluster: &Cluster, text: &str) -> [bool; 2] {
    let has_text = |bytes: &[u8]| String::from_utf8_lossy(bytes).contains(text);
    let (store, mut is_in_bucket) = (cluster.open_store(), false);
    for object in store.list(None).try_collect::<Vec<_>>().await.unwrap() {
        // An object that was deleted meanwhile may have a replacement that the listing lacks.
        let bytes = async { store.get(&object.location).await?.bytes().await }.await;
        is_in_bucket |= bytes.map_or(true, |bytes| has_text(&bytes));
    }
    let list_paths =
        |path| std::fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    let nodes = cluster.read_description().compute_nodes.into_iter();
    let files = nodes.map(|node| node.cache_dir).flat_map(list_paths).flat_map(list_paths);
    [is_in_bucket, files.flat_map(std::fs::read).any(|bytes| has_text(&bytes))]
}

#[tokio::test]
async fn bytes_of_a_deleted_tenant_leave_the_bucket_and_the_disk_caches() {
    const SECRET: &str = "q7Zk2-Vx9Lm4_Rb8Tn1+Wc6Yh3";
    let cluster = Cluster::start(&[]).await;
    let client = cluster.create_client();
    client.put("acme", SECRET, SECRET.repeat(100)).await.unwrap();
    let write_neighbor = |index| client.put(format!("other-{index}"), "a", "kept".repeat(100));
    futures::future::try_join_all((0..200).map(write_neighbor)).await.unwrap();
    cluster.shorten_retention(3000).await;
    wait_until("a snapshot and a cache hold the value", async || {
        cluster
            .get_status()
            .await
            .shards
            .iter()
            .all(|shard| shard.unmerged_delta_count + shard.tail_record_count == 0)
            && search_stored_bytes(&cluster, SECRET).await == [true; 2]
    })
    .await;
    cluster.check_command(&["tenant", "delete", "acme", "--destroy-history"]).await;
    wait_until("no object and no cache file holds the key or the value", async || {
        search_stored_bytes(&cluster, SECRET).await == [false; 2]
    })
    .await;
    cluster.check_command(&["verify"]).await;
    for index in 0..200 {
        let response = client.get(create_get_request(&format!("other-{index}"), "a", None)).await;
        assert_eq!(response.unwrap().value.unwrap(), "kept".repeat(100));
    }
}
