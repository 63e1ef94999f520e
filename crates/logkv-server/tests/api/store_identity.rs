//! A client stays on the store that has answered it first.

use logkv_client::{Client, ClientConfig};
use logkv_protocol::v1;
use logkv_runtime::Environment;
use logkv_server::ServerConfig;

use crate::support::{ADMIN_TOKEN, Cluster};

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
