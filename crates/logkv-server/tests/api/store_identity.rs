//! A client stays on the store that has answered it first, and on its history.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use logkv_client::{Client, ClientConfig};
use logkv_protocol::{ErrorCode, StorePosition, Txid, v1};
use logkv_runtime::Environment;
use logkv_server::ServerConfig;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use crate::support::{
    ADMIN_TOKEN, Cluster, ClusterConfig, Interface, create_condition, create_point, expect_error,
    limit_time, select_prefix, wait_for,
};

#[tokio::test]
async fn client_does_not_follow_an_address_into_another_store_that_accepts_its_token() {
    let start_cluster = || Cluster::start_single_node(ServerConfig::default());
    let (own, other) = tokio::join!(start_cluster(), start_cluster());
    let config = ClientConfig::new(vec![own.get_url(0)], ADMIN_TOKEN.into());
    let config = ClientConfig { is_direct: true, ..config };
    let client = Client::connect(Environment::from_system(), config).unwrap();
    client.put("acme", "key", "first").await.unwrap();
    client.set_topology(v1::Topology {
        node_urls: vec![other.get_url(0)],
        routes: vec![v1::Route { node_indexes: vec![0], ..Default::default() }],
        ..Default::default()
    });
    client.put("acme", "key", "second").await.unwrap();
    let request = v1::GetRequest { tenant: "acme".into(), key: "key".into(), ..Default::default() };
    assert_eq!(other.admin.get(request.clone()).await.unwrap().value, None);
    assert_eq!(own.admin.get(request).await.unwrap().value.unwrap(), "second");
}

#[tokio::test]
async fn refusal_of_the_token_by_an_advertised_node_of_the_same_store_is_reported() {
    let mut cluster = Cluster::start().await;
    let mut request = v1::CreateTokenRequest { tenant: "acme".into(), ..Default::default() };
    request.set_scope(v1::Scope::Read);
    let token = cluster.admin.create_token(request).await.unwrap().token;
    let connect_client = |node_index| {
        let config = ClientConfig::new(vec![cluster.get_url(node_index)], token.clone());
        let config = ClientConfig { is_direct: true, ..config };
        Client::connect(Environment::from_system(), config).unwrap()
    };
    let (client, other_client) = (connect_client(0), connect_client(1));
    let request = v1::GetRequest { tenant: "acme".into(), key: "key".into(), ..Default::default() };
    client.get(request.clone()).await.unwrap();
    cluster.admin.revoke_tenant_tokens("acme").await.unwrap();
    wait_for(async || other_client.get(request.clone()).await.err()).await;

    // An open connection would carry the refusal in a response, and not in the call's status.
    client.set_topology(v1::Topology {
        node_urls: vec![cluster.get_url(1)],
        routes: vec![v1::Route { node_indexes: vec![0], ..Default::default() }],
        ..Default::default()
    });
    cluster.nodes[0].stop_gracefully().await;
    expect_error(client.get(request).await, ErrorCode::Unauthenticated, "get");
    let (tenant, selector) = ("acme".into(), select_prefix(""));
    let mut watch = client.watch(v1::WatchRequest { tenant, selector, after: None });
    expect_error(limit_time(watch.next()).await.unwrap(), ErrorCode::Unauthenticated, "watch");
}

/// Forwards the connections of `listener` to `cluster` until `call` completes, and then closes them.
async fn forward_call<F: Future>(listener: &TcpListener, cluster: &Cluster, call: F) -> F::Output {
    let url = cluster.get_url(0);
    let connections = stream::repeat(()).then(|()| listener.accept());
    let relay = connections.for_each_concurrent(None, async |connection| {
        let mut node = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
        drop(copy_bidirectional(&mut connection.unwrap().0, &mut node).await);
    });
    tokio::select! {
        biased;
        output = call => output,
        () = relay => unreachable!("the stream of connections is infinite"),
    }
}

/// A unary call sends its request before any response, so only the node can keep it from being applied.
#[tokio::test]
async fn node_of_another_store_refuses_a_unary_call_to_the_configured_address() {
    let start_cluster = || Cluster::start_single_node(ServerConfig::default());
    let (own, other) = tokio::join!(start_cluster(), start_cluster());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let config =
        ClientConfig { is_direct: true, ..ClientConfig::new(vec![url], ADMIN_TOKEN.into()) };
    let client = Client::connect(Environment::from_system(), config).unwrap();
    forward_call(&listener, &own, client.get_status()).await.unwrap();
    other.admin.put("acme", "key", "value").await.unwrap();
    let deletion = v1::DeleteTenantRequest {
        tenant: "acme".into(),
        destroy_history: true,
        request_id: other.admin.create_request_id().to_bytes(),
        ..Default::default()
    };
    forward_call(&listener, &other, client.delete_tenant(deletion)).await.unwrap_err();
    let request = v1::GetRequest { tenant: "acme".into(), key: "key".into(), ..Default::default() };
    assert_eq!(other.admin.get(request).await.unwrap().value, Some("value".into()));
}

/// Returns a cluster with one write, and one on a clone of its bucket that has the same secret.
async fn start_original_and_clone() -> (Cluster, Cluster) {
    let config = ClusterConfig { node_count: 1, ..Default::default() };
    let bucket = config.bucket.clone();
    let original = Cluster::start_with(config).await;
    original.admin.put("acme", "key", "copied").await.unwrap();
    let bucket = Arc::new(bucket.clone_objects());
    let config = ClusterConfig { node_count: 1, bucket, ..Default::default() };
    (original, Cluster::start_with(config).await)
}

fn connect_directly(endpoints: Vec<String>) -> Client {
    let config =
        ClientConfig { is_direct: true, ..ClientConfig::new(endpoints, ADMIN_TOKEN.into()) };
    Client::connect(Environment::from_system(), config).unwrap()
}

async fn get_value(client: &Client) -> logkv_protocol::Result<bytes::Bytes> {
    let request = v1::GetRequest { tenant: "acme".into(), key: "key".into(), ..Default::default() };
    Ok(client.get(request).await?.value.unwrap())
}

async fn open_address() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

/// The clone has the client's claim and its txid.
#[tokio::test]
async fn client_follows_no_address_into_a_clone_while_its_cluster_answers() {
    let (original, clone) = start_original_and_clone().await;
    for is_configured in [false, true] {
        let (listener, url) = open_address().await;
        let endpoints = [original.get_url(0)].into_iter().chain(is_configured.then(|| url.clone()));
        let client = connect_directly(endpoints.collect());
        forward_call(&listener, &original, client.get_status()).await.unwrap();
        client.set_topology(v1::Topology {
            node_urls: vec![url],
            routes: vec![v1::Route { node_indexes: vec![0], ..Default::default() }],
            ..Default::default()
        });
        let value = is_configured.to_string();
        forward_call(&listener, &clone, client.put("acme", "key", value.clone())).await.unwrap();
        assert_eq!(get_value(&original.admin).await.unwrap(), value);
        assert_eq!(get_value(&clone.admin).await.unwrap(), "copied");
    }
}

#[tokio::test]
async fn restored_store_refuses_only_the_clients_that_have_seen_a_lost_write() {
    let (original, restored) = start_original_and_clone().await;
    let (listener, url) = open_address().await;
    let [unaffected, writer, reader, watcher, replayer, refused_writer] =
        [(); 6].map(|()| connect_directly(vec![url.clone()]));
    let use_original = async {
        get_value(&unaffected).await.unwrap();
        writer.put("acme", "key", "lost").await.unwrap();
        get_value(&reader).await.unwrap();
        let (conditions, mutations) =
            (vec![create_condition("key", 1)], vec![v1::Mutation::put("key", "")]);
        let request = v1::TransactRequest {
            tenant: "acme".into(),
            conditions,
            mutations,
            ..Default::default()
        };
        assert_eq!(refused_writer.transact(request).await.unwrap_err().txid, Some(2));
        let request = v1::WatchRequest { tenant: "acme".into(), ..Default::default() };
        watcher.watch(request).next().await.unwrap().unwrap();
        let request = v1::HistoryRequest { tenant: "acme".into(), ..Default::default() };
        replayer.history(request).next().await.unwrap().unwrap();
    };
    forward_call(&listener, &original, use_original).await;
    let use_restored = async {
        // The lost txid is above the committed one, and then in a gap.
        for expected in ["copied", "new"] {
            for client in [&writer, &reader, &watcher, &replayer, &refused_writer] {
                expect_error(get_value(client).await, ErrorCode::Unauthenticated, expected);
                let outcome = client.put("acme", "key", "derived").await;
                let error = expect_error(outcome, ErrorCode::Unauthenticated, expected);
                assert!(error.message.contains("has seen txid 2, which was lost"), "{error}");
            }
            assert_eq!(get_value(&unaffected).await.unwrap(), expected);
            unaffected.put("acme", "key", "new").await.unwrap();
        }
    };
    forward_call(&listener, &restored, use_restored).await;
    assert!(!original.admin.has_position(unaffected.get_position()).await.unwrap());
    assert!(original.admin.has_position(writer.get_position()).await.unwrap());
}

#[tokio::test]
async fn store_header_binds_to_its_claim_and_any_other_value_is_repeated() {
    let (original, clone) = start_original_and_clone().await;
    let call_with = async |cluster: &Cluster, header: Option<(&'static str, &str)>| {
        let api = cluster.create_api(Interface::Unary, 0, ADMIN_TOKEN);
        let mut request = api.create_authorized_request(v1::GetTopologyRequest {});
        if let Some((name, value)) = header {
            request.metadata_mut().insert(name, value.parse().unwrap());
        }
        match api.create_grpc_client().get_topology(request).await {
            Ok(response) => {
                Ok(response.metadata().get("logkv-store").unwrap().to_str().unwrap().to_owned())
            }
            Err(status) => Err(status.code()),
        }
    };
    let claim = call_with(&clone, None).await.unwrap();
    let outcome = call_with(&original, Some(("logkv-store", &claim))).await;
    assert_eq!(outcome, Err(tonic::Code::Unauthenticated));
    for value in [&claim, "5f0c2a9e7b1d4c83,0a1b2c3d4e5f6a7b"] {
        assert_eq!(call_with(&clone, Some(("logkv-store", value))).await.unwrap(), value);
    }
    let outcome = call_with(&original, Some(("logkv-position", "1/two"))).await;
    assert_eq!(outcome, Err(tonic::Code::InvalidArgument));
}

#[tokio::test]
async fn nodes_that_had_met_no_sequencer_neither_bind_a_client_nor_accept_a_lost_txid() {
    let config = ClusterConfig { node_count: 1, ..Default::default() };
    let bucket = config.bucket.clone();
    let original = Cluster::start_with(config).await;
    original.admin.put("acme", "key", "copied").await.unwrap();
    let (config, bucket) = (ClusterConfig::default(), Arc::new(bucket.clone_objects()));
    let directory = tempfile::TempDir::new().unwrap();
    let start_node = || Cluster::start_node(&config, bucket.clone(), &directory);
    let nodes = [start_node().await, start_node().await];
    let mut urls: Vec<_> = nodes.iter().map(|node| format!("http://{}", node.address)).collect();
    urls.push(original.get_url(0));
    let client = connect_directly(urls.clone());
    let (tenant, key) = ("acme".into(), "key".into());
    let request = v1::GetRequest { tenant, key, as_of: create_point(1) };
    // Each get opens a pipeline, and only the last one's node names a claim.
    for url in &urls {
        client.set_topology(v1::Topology {
            node_urls: vec![url.clone()],
            routes: vec![v1::Route { node_indexes: vec![0], ..Default::default() }],
            ..Default::default()
        });
        client.get(request.clone()).await.unwrap();
    }
    drop(original);
    let writer = connect_directly(urls[..1].to_vec());
    writer.advance_position(StorePosition { claim: 0, txid: Txid(2) });
    let start_sequencer = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        Cluster::start_sequencer(&config, bucket.clone()).await
    };
    let (read, _sequencer) = tokio::join!(writer.get(request), start_sequencer);
    let errors = [read.err(), client.get_status().await.err()];
    let codes = errors.map(|error| error.map(|error| error.get_code()));
    assert_eq!(codes, [Some(ErrorCode::Unauthenticated), None]);
}

/// A client keeps its first `logkv-store`, and a node of release 0.3 refuses the value 0.
#[tokio::test]
async fn node_that_has_met_no_sequencer_sends_no_store_header() {
    let config = ClusterConfig { node_count: 1, ..Default::default() };
    let bucket = config.bucket.clone();
    let original = Cluster::start_with(config).await;
    original.admin.put("acme", "key", "copied").await.unwrap();
    let (config, bucket) = (ClusterConfig::default(), Arc::new(bucket.clone_objects()));
    let directory = tempfile::TempDir::new().unwrap();
    let node = Cluster::start_node(&config, bucket, &directory).await;
    let (tenant, key) = ("acme".into(), "key".into());
    let request = (original.create_api(Interface::Unary, 0, ADMIN_TOKEN))
        .create_authorized_request(v1::GetRequest { tenant, key, as_of: create_point(1) });
    let client =
        v1::key_value_client::KeyValueClient::connect(format!("http://{}", node.address)).await;
    let response = client.unwrap().get(request).await.unwrap();
    assert_eq!(response.metadata().get("logkv-store"), None);
}

/// As on a copy before its promotion, the pipeline opens while the client's position is still empty.
#[tokio::test]
async fn pipeline_that_opened_before_the_first_sequencer_does_not_hide_a_lost_write() {
    let config = ClusterConfig { node_count: 1, ..Default::default() };
    let bucket = config.bucket.clone();
    let original = Cluster::start_with(config).await;
    original.admin.put("acme", "key", "copied").await.unwrap();
    let (config, bucket) = (ClusterConfig::default(), Arc::new(bucket.clone_objects()));
    let directory = tempfile::TempDir::new().unwrap();
    let node = Cluster::start_node(&config, bucket.clone(), &directory).await;
    let client = connect_directly(vec![format!("http://{}", node.address)]);
    let (tenant, key) = ("acme".into(), "key".into());
    client.get(v1::GetRequest { tenant, key, as_of: create_point(1) }).await.unwrap();
    original.admin.put("acme", "key", "lost").await.unwrap();
    client.advance_position(original.admin.get_position());
    let _sequencer = Cluster::start_sequencer(&config, bucket).await;
    expect_error(get_value(&client).await, ErrorCode::Unauthenticated, "get");
    expect_error(client.put("acme", "key", "derived").await, ErrorCode::Unauthenticated, "put");
}

#[tokio::test]
async fn pipeline_to_the_previous_cluster_delivers_no_answer() {
    let (original, clone) = start_original_and_clone().await;
    let (listener, url) = open_address().await;
    let client = connect_directly(vec![url]);
    // Its connections stay open while it is not polled.
    let mut first_relay = pin!(forward_call(&listener, &original, pending::<()>()));
    tokio::select! {
        biased;
        value = get_value(&client) => assert_eq!(value.unwrap(), "copied"),
        () = &mut first_relay => {}
    }
    // An admin call has a connection of its own, so the pipeline stays with the original.
    let retention = v1::SetRetentionRequest { retention_ms: 1 << 33, ..Default::default() };
    forward_call(&listener, &clone, client.set_retention(retention)).await.unwrap();
    original.admin.put("acme", "key", "diverged").await.unwrap();
    tokio::select! {
        biased;
        value = get_value(&client) => drop(expect_error(value, ErrorCode::Unauthenticated, "get")),
        () = &mut first_relay => {}
    }
}

#[tokio::test]
async fn client_without_a_configured_endpoint_reports_why_it_avoids_the_other_nodes() {
    let (original, restarted) = start_original_and_clone().await;
    let client = connect_directly(vec![original.get_url(0)]);
    get_value(&client).await.unwrap();
    client
        .set_topology(v1::Topology { node_urls: vec![restarted.get_url(0)], ..Default::default() });
    drop(original);
    let error = wait_for(async || get_value(&client).await.err()).await;
    assert!(error.message.contains("is of a restarted cluster"), "{error}");
}
