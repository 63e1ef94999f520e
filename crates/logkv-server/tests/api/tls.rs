//! A cluster whose every connection has TLS.

use std::sync::Arc;

use futures::TryStreamExt;
use logkv_client::{Client, ClientConfig};
use logkv_protocol::{ErrorCode, Result, v1};
use logkv_runtime::{Environment, Network, TcpNetwork, TlsError, TlsIdentity, TlsNetwork};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::*;

/// PEM texts.
struct Identity {
    authority: String,
    certificate: String,
    key: String,
}

impl Identity {
    fn generate_for_host(host: &str) -> Self {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.distinguished_name.push(DnType::CommonName, "test authority");
        let authority =
            CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
        let key = KeyPair::generate().unwrap();
        let certificate =
            CertificateParams::new([host.to_owned()]).unwrap().signed_by(&key, &authority);
        Self {
            authority: authority.pem(),
            certificate: certificate.unwrap().pem(),
            key: key.serialize_pem(),
        }
    }

    fn parse_pem(&self) -> Result<TlsIdentity, TlsError> {
        let Self { authority, certificate, key } = self;
        TlsIdentity::new(certificate.as_bytes(), key.as_bytes(), Some(authority.as_bytes()))
    }

    fn create_network(&self) -> Result<TlsNetwork, TlsError> {
        Ok(TlsNetwork::new(Arc::new(TcpNetwork), self.parse_pem()?))
    }
}

async fn start_cluster(identity: &Identity) -> Cluster {
    let network = Arc::new(identity.create_network().unwrap());
    Cluster::start_with(ClusterConfig { network, sequencer_count: 2, ..Default::default() }).await
}

fn connect_client(urls: Vec<String>, authority: &str) -> Client {
    let config = ClientConfig {
        ca_certificate_pem: Some(authority.into()),
        is_direct: true,
        timeout: std::time::Duration::from_secs(30),
        ..ClientConfig::new(urls, ADMIN_TOKEN.into())
    };
    Client::connect(Environment::from_system(), config).unwrap()
}

#[tokio::test]
async fn clients_peers_and_the_feed_work_over_tls() {
    let identity = Identity::generate_for_host("127.0.0.1");
    let cluster = start_cluster(&identity).await;
    for node_index in 0..cluster.nodes.len() {
        // A peer that never completes its handshake delays no other.
        let _stalled = TcpNetwork.connect(&cluster.nodes[node_index].address).await.unwrap();
        let client = connect_client(vec![cluster.get_url(node_index)], &identity.authority);
        let mut watch =
            client.watch(v1::WatchRequest { tenant: "acme".into(), ..Default::default() });
        watch.try_next().await.unwrap();
        let txid = client.put("acme", "key", vec![7; 1 << 20]).await.unwrap().txid;
        assert_eq!(list_txids(&read_transactions(&mut watch, txid).await), [txid]);
        let http = cluster.create_api(Interface::Http, node_index, ADMIN_TOKEN).with_tenant("acme");
        assert!(http.get("key", None).await.unwrap().value.unwrap() == vec![7; 1 << 20]);
    }
}

#[tokio::test]
async fn plaintext_and_unverified_connections_fail() {
    let identity = Identity::generate_for_host("127.0.0.1");
    let cluster = start_cluster(&identity).await;
    for process in [&cluster.nodes[0], &cluster.sequencers[0]] {
        let (mut plaintext, mut response) =
            (TcpNetwork.connect(&process.address).await.unwrap(), Vec::new());
        plaintext.write_all(b"GET /livez HTTP/1.1\r\n\r\n").await.unwrap();
        limit_time(plaintext.read_to_end(&mut response)).await.unwrap();
        assert_eq!(response[0], 21, "expected a TLS alert");
    }
    let other_authority = Identity::generate_for_host("127.0.0.1").authority;
    let other_name = cluster.get_url(0).replace("127.0.0.1", "localhost");
    for (url, authority) in
        [(cluster.get_url(0), &other_authority), (other_name, &identity.authority)]
    {
        // A retry would end with `unavailable`.
        let client = connect_client(vec![url], authority);
        let mut watch =
            client.watch(v1::WatchRequest { tenant: "acme".into(), ..Default::default() });
        for result in [
            client.put("acme", "key", "").await.map(drop),
            client.get_status().await.map(drop),
            watch.try_next().await.map(drop),
        ] {
            let error = expect_error(result, ErrorCode::InvalidArgument, "unverified server");
            assert!(error.message.contains("invalid peer certificate"), "{error}");
        }
    }
}

#[tokio::test]
async fn refused_certificate_fails_a_request_only_if_every_endpoint_has_one() {
    let identity = Identity::generate_for_host("127.0.0.1");
    let cluster = start_cluster(&identity).await;
    let get_other_url = |index| cluster.get_url(index).replace("127.0.0.1", "localhost");
    for _ in 0..8 {
        let client =
            connect_client(vec![get_other_url(0), cluster.get_url(1)], &identity.authority);
        client.put("acme", "key", "").await.unwrap();
    }
    let client = connect_client(vec![get_other_url(0), get_other_url(1)], &identity.authority);
    let result = client.put("acme", "key", "").await;
    expect_error(result, ErrorCode::InvalidArgument, "two unverified servers");
}

#[tokio::test]
async fn client_reads_its_ca_file_for_each_connection_and_keeps_the_last_valid_one() {
    let [old, new] = [(); 2].map(|()| Identity::generate_for_host("127.0.0.1"));
    let network = Arc::new(old.create_network().unwrap());
    let cluster =
        Cluster::start_with(ClusterConfig { network: network.clone(), ..Default::default() }).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, &old.authority).unwrap();
    let config = ClientConfig {
        ca_certificate_path: Some(file.path().into()),
        is_direct: true,
        ..ClientConfig::new(vec![cluster.get_url(0)], ADMIN_TOKEN.into())
    };
    let client = Client::connect(Environment::from_system(), config).unwrap();
    std::fs::write(&file, "").unwrap();
    client.put("acme", "key", "").await.unwrap();
    std::fs::write(&file, &new.authority).unwrap();
    network.replace_identity(new.parse_pem().unwrap());
    // Watches have a connection of their own.
    let mut watch = client.watch(v1::WatchRequest { tenant: "acme".into(), ..Default::default() });
    watch.try_next().await.unwrap();
}

#[test]
fn unusable_pem_is_named_and_the_key_is_not_quoted() {
    let generate = || Identity::generate_for_host("127.0.0.1");
    let key = generate().key;
    for (identity, name) in [
        (Identity { certificate: key.clone(), ..generate() }, "the certificate"),
        (Identity { authority: String::new(), ..generate() }, "the CA certificate"),
        (Identity { key: key[..80].to_owned(), ..generate() }, "the private key"),
        (Identity { key: key.clone(), ..generate() }, "the pair"),
    ] {
        let message = identity.create_network().err().unwrap().to_string();
        assert!(message.starts_with(name) && !message.contains(&key[30..60]), "{message}");
    }
    let mut saved_on_windows = generate();
    for text in [
        &mut saved_on_windows.authority,
        &mut saved_on_windows.certificate,
        &mut saved_on_windows.key,
    ] {
        *text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    }
    assert!(saved_on_windows.create_network().is_ok());
}
