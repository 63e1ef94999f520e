//! A client stays on the store that has answered it first.

use futures::{StreamExt, stream};
use logkv_client::{Client, ClientConfig};
use logkv_protocol::{ErrorCode, v1};
use logkv_runtime::Environment;
use logkv_server::ServerConfig;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use crate::support::{ADMIN_TOKEN, Cluster, expect_error, limit_time, select_prefix, wait_for};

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
        routes: vec![v1::Route { first_hash: 0, node_indexes: vec![0] }],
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
        routes: vec![v1::Route { first_hash: 0, node_indexes: vec![0] }],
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
    };
    forward_call(&listener, &other, client.delete_tenant(deletion)).await.unwrap_err();
    let request = v1::GetRequest { tenant: "acme".into(), key: "key".into(), ..Default::default() };
    assert_eq!(other.admin.get(request).await.unwrap().value, Some("value".into()));
}
