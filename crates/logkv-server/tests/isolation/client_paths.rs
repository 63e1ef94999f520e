//! The Rust client behind a load balancer, on a slow link and in a partition.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use logkv_client::{Client, ClientConfig};
use logkv_protocol::{HEARTBEAT_HEADER, Result, Txid, v1};
use logkv_runtime::Connection;
use prost::Message;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use crate::support::*;

const BALANCER_HOST: &str = "balancer:1";

#[derive(Clone, Copy, Default)]
struct BalancerConfig {
    /// Whether a node that is not ready gets no new connection.
    checks_readiness: bool,
    /// Whether every connection goes to the first eligible node.
    prefers_first_node: bool,
    /// Whether response headers wait for the first data, as in nginx 1.22 with TLS.
    buffers_headers: bool,
    /// Whether the client receives a `WINDOW_UPDATE` every 50 ms, as from nginx while it sends.
    sends_window_updates: bool,
    /// The rate in each direction of each connection.
    bytes_per_s: Option<u32>,
}

/// Sends connections to the nodes in turn. The client has one for each call.
async fn start_balancer(cluster: &Cluster, config: BalancerConfig) {
    let network =
        cluster.network.create_host(BALANCER_HOST).get_environment().get_network().clone();
    let (mut listener, nodes) =
        (network.listen(BALANCER_HOST).await.unwrap(), cluster.nodes.clone());
    tokio::spawn(async move {
        let mut indexes = (0..nodes.len()).cycle();
        while let Ok(client) = listener.accept().await {
            if config.prefers_first_node {
                indexes = (0..nodes.len()).cycle();
            }
            let index = indexes.find(|index| !config.checks_readiness || nodes[*index].is_ready());
            let (network, address) = (network.clone(), get_host_name(index.unwrap()));
            tokio::spawn(async move {
                forward_connection(client, network.connect(&address).await.unwrap(), config).await
            });
        }
    });
}

async fn forward_connection(client: Connection, node: Connection, config: BalancerConfig) {
    let ((client_reader, client_writer), (node_reader, node_writer)) =
        (tokio::io::split(client), tokio::io::split(node));
    let (frame_writer, frame_reader) = tokio::io::duplex(1 << 10);
    tokio::select! {
        _ = copy_bytes(client_reader, node_writer, config) => {}
        _ = copy_frames(node_reader, frame_writer, config) => {}
        _ = copy_bytes(frame_reader, client_writer, config) => {}
    }
}

async fn copy_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    config: BalancerConfig,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 16 << 10];
    while let size_bytes @ 1.. = reader.read(&mut buffer).await? {
        writer.write_all(&buffer[..size_bytes]).await?;
        if let Some(bytes_per_s) = config.bytes_per_s {
            sleep(Duration::from_secs(size_bytes as u64) / bytes_per_s).await;
        }
    }
    Ok(())
}

async fn copy_frames(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    config: BalancerConfig,
) -> std::io::Result<()> {
    const HEADERS_TYPE: u8 = 1;
    const DATA_TYPE: u8 = 0;
    const WINDOW_UPDATE: [u8; 13] = [0, 0, 4, 8, 0, 0, 0, 0, 0, 0, 0, 0, 1];
    let (mut buffer, mut is_buffering, mut has_frame) = (Vec::new(), false, false);
    loop {
        let mut header = [0; 9];
        header[0] = match timeout(Duration::from_millis(50), reader.read_u8()).await {
            Ok(byte) => byte?,
            Err(_) if config.sends_window_updates && has_frame => {
                writer.write_all(&WINDOW_UPDATE).await?;
                continue;
            }
            Err(_) => continue,
        };
        reader.read_exact(&mut header[1..]).await?;
        let mut payload =
            vec![0; u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize];
        reader.read_exact(&mut payload).await?;
        buffer.extend([&header[..], &payload].concat());
        has_frame = true;
        is_buffering = match header[3] {
            HEADERS_TYPE => config.buffers_headers && header[4] & 1 == 0,
            DATA_TYPE => false,
            _ => is_buffering,
        };
        if !is_buffering {
            writer.write_all(&std::mem::take(&mut buffer)).await?;
        }
    }
}

fn create_client(cluster: &Cluster, configure: impl FnOnce(&mut ClientConfig)) -> Client {
    let mut config = ClientConfig::new(vec![format!("http://{BALANCER_HOST}")], ADMIN_TOKEN.into());
    config.is_direct = true;
    configure(&mut config);
    Client::connect(cluster.network.create_host("client").get_environment(), config).unwrap()
}

fn open_watch(client: &Client) -> BoxStream<'static, Result<v1::ChangeBatch>> {
    let after = Some(Txid(0).into());
    client.watch(v1::WatchRequest { tenant: "acme".into(), after, ..Default::default() })
}

fn open_replay(client: &Client, tenant: &str) -> BoxStream<'static, Result<v1::ChangeBatch>> {
    client.history(v1::HistoryRequest { tenant: tenant.into(), ..Default::default() })
}

async fn read_until(batches: &mut BoxStream<'static, Result<v1::ChangeBatch>>, txid: u64) {
    while batches.try_next().await.unwrap().unwrap().resume_txid < txid {}
}

/// Fails unless `future` completes within `limit_s` of virtual time.
async fn require_within<F: Future>(limit_s: u64, future: F) -> F::Output {
    let output = timeout(Duration::from_secs(limit_s), future).await;
    output.unwrap_or_else(|_| panic!("no result within {limit_s} s"))
}

fn create_large_transaction() -> v1::TransactRequest {
    let puts = ["a", "b", "c", "d"].map(|key| v1::Mutation::put(key, vec![0; 1_000_000]));
    create_transaction("acme", puts.into())
}

#[tokio::test(start_paused = true)]
async fn requests_pass_a_proxy_that_buffers_response_headers() {
    let cluster = Cluster::start(1, |_| {}).await;
    start_balancer(&cluster, BalancerConfig { buffers_headers: true, ..<_>::default() }).await;
    let client = create_client(&cluster, |_| {});
    let txid = client.put("acme", "key", "value").await.unwrap().txid;
    require_within(5, read_until(&mut open_watch(&client), txid)).await;
}

#[tokio::test(start_paused = true)]
async fn open_calls_leave_a_silent_node_behind_a_proxy() {
    for silent_index in 0..3 {
        let cluster = Cluster::start(3, |_| {}).await;
        let config = BalancerConfig { sends_window_updates: true, ..<_>::default() };
        start_balancer(&cluster, config).await;
        let mut txid = 0;
        for _ in 0..20 {
            txid = cluster.put_value("acme", "large", VALUE_BYTES).await;
        }
        let client = create_client(&cluster, |_| {});
        client.put("acme", "key", "before").await.unwrap();
        let (mut watch, mut replay) = (open_watch(&client), open_replay(&client, "acme"));
        read_until(&mut watch, txid).await;
        replay.try_next().await.unwrap();

        cluster.network.partition_hosts(BALANCER_HOST, &get_host_name(silent_index));
        let write_and_watch = async {
            let txid = client.put("acme", "key", "after").await.unwrap().txid;
            read_until(&mut watch, txid).await
        };
        require_within(8, async { tokio::join!(write_and_watch, read_until(&mut replay, txid)) })
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn new_calls_pass_a_silent_node_behind_a_proxy() {
    let cluster = Cluster::start(3, |_| {}).await;
    start_balancer(&cluster, BalancerConfig::default()).await;
    let txid = cluster.put_value("acme", "key", 1).await;
    cluster.network.partition_hosts(BALANCER_HOST, &get_host_name(0));
    for index in 0..24 {
        let client = create_client(&cluster, |_| {});
        let run_call = async {
            match index / 6 {
                0 => drop(client.get(create_get("acme", "key")).await.unwrap()),
                1 => read_until(&mut open_replay(&client, "acme"), txid).await,
                2 => read_until(&mut open_watch(&client), txid).await,
                _ => client.revoke_tenant_tokens("other").await.unwrap(),
            }
        };
        require_within(9, run_call).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slow_creation_of_a_token_creates_one_token() {
    let cluster = Cluster::start(1, |_| {}).await;
    start_balancer(&cluster, BalancerConfig::default()).await;
    let (client, tenant, scope) = (create_client(&cluster, |_| {}), "acme", v1::Scope::Read.into());
    let request = v1::CreateTokenRequest { tenant: tenant.into(), scope, ..Default::default() };
    cluster.sequencer.pause_process();
    let resume_sequencer = async {
        sleep_s(5).await;
        cluster.sequencer.resume_process(Duration::ZERO);
    };
    tokio::join!(client.create_token(request), resume_sequencer).0.unwrap();
    sleep_s(5).await;
    let request = v1::ListTokensRequest { tenant: Some(tenant.into()), ..Default::default() };
    assert_eq!(client.list_tokens(request).await.unwrap().tokens.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn repeated_creation_of_a_token_has_one_token_and_one_event() {
    let cluster = Cluster::start(2, |_| {}).await;
    start_balancer(&cluster, BalancerConfig::default()).await;
    let client = create_client(&cluster, |_| {});
    for (tenant, scope) in [("acme", v1::Scope::Write), ("", v1::Scope::Admin)] {
        let request = v1::CreateTokenRequest {
            tenant: tenant.into(),
            scope: scope.into(),
            label: "on-call".into(),
            request_id: client.create_request_id().to_bytes(),
            ..Default::default()
        };
        let first = client.create_token(request.clone()).await.unwrap();
        sleep_s(5).await;
        // Equal tokens have the same expiry and generation.
        client.revoke_tenant_tokens("acme").await.unwrap();
        assert_eq!(client.create_token(request).await.unwrap(), first);
    }
    assert_eq!(client.list_tokens(<_>::default()).await.unwrap().tokens.len(), 2);
    let events = client.list_admin_events(<_>::default()).await.unwrap().events;
    assert_eq!(events.iter().filter(|event| event.action == "create_token").count(), 2);
}

#[tokio::test(start_paused = true)]
async fn silent_pipeline_is_replaced_while_the_others_answer() {
    let cluster = Cluster::start(3, |_| {}).await;
    start_balancer(&cluster, BalancerConfig::default()).await;
    cluster.put_value("acme", "key", 100_000).await;
    let (client, end) = (create_client(&cluster, |_| {}), Instant::now() + Duration::from_secs(3));
    let read_repeatedly = async |_| {
        while Instant::now() < end {
            client.get(create_get("acme", "key")).await?;
            sleep(Duration::from_millis(20)).await;
        }
        Result::<()>::Ok(())
    };
    let silence_node = async {
        sleep_s(2).await;
        // The first pipeline leads to node 0, so only an additional one becomes silent.
        cluster.network.partition_hosts(BALANCER_HOST, &get_host_name(1));
    };
    let reads = require_within(9, try_join_all((0..8).map(read_repeatedly)));
    tokio::join!(reads, silence_node).0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn open_client_leaves_a_node_without_a_sequencer_behind_a_proxy() {
    for isolated_index in 0..2 {
        let cluster = Cluster::start(3, |_| {}).await;
        start_balancer(&cluster, BalancerConfig { checks_readiness: true, ..<_>::default() }).await;
        let client = create_client(&cluster, |_| {});
        let txid = client.put("acme", "key", "before").await.unwrap().txid;
        let mut watch = open_watch(&client);
        read_until(&mut watch, txid).await;

        cluster.network.partition_hosts(SEQUENCER_HOST, &get_host_name(isolated_index));
        let txid = require_within(8, client.put("acme", "key", "after")).await.unwrap().txid;
        require_within(6, read_until(&mut watch, txid)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn client_that_only_watches_leaves_a_node_without_a_sequencer_behind_a_proxy() {
    let cluster = Cluster::start(2, |_| {}).await;
    let config =
        BalancerConfig { checks_readiness: true, prefers_first_node: true, ..<_>::default() };
    start_balancer(&cluster, config).await;
    let mut watch = open_watch(&create_client(&cluster, |_| {}));
    read_until(&mut watch, cluster.put_value("acme", "key", 1).await).await;
    sleep_s(1).await;

    cluster.network.partition_hosts(SEQUENCER_HOST, &get_host_name(0));
    let write = create_transaction("acme", vec![v1::Mutation::put("key", "after")]);
    let txid =
        cluster.nodes[1].open_session(ADMIN_TOKEN).unwrap().transact(write).await.unwrap().txid;
    require_within(7, read_until(&mut watch, txid)).await;
}

#[tokio::test(start_paused = true)]
async fn replays_and_admin_calls_leave_a_partitioned_minority() {
    let cluster = Cluster::start(5, |_| {}).await;
    let tenants: Vec<_> = (0..20).map(|index| format!("tenant-{index}")).collect();
    let txids = join_all(tenants.iter().map(|tenant| cluster.put_value(tenant, "key", 1))).await;
    for minority_host in (0..2).map(get_host_name) {
        for host in (2..5).map(get_host_name).chain([SEQUENCER_HOST.into()]) {
            cluster.network.partition_hosts(&minority_host, &host);
        }
    }
    sleep_s(10).await;
    for is_direct in [false, true] {
        let connect = || {
            create_client(&cluster, |config| {
                config.endpoints = (0..5).map(|i| format!("http://{}", get_host_name(i))).collect();
                config.is_direct = is_direct;
            })
        };
        let run_calls = async |(tenant, txid): (&String, &u64)| {
            require_within(9, read_until(&mut open_replay(&connect(), tenant), *txid)).await;
            require_within(9, connect().get_status()).await.unwrap();
        };
        join_all(tenants.iter().zip(&txids).map(run_calls)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn watch_and_replay_pass_a_transaction_that_takes_longer_than_the_timeout() {
    let cluster = Cluster::start(1, |_| {}).await;
    start_balancer(&cluster, BalancerConfig { bytes_per_s: Some(100_000), ..<_>::default() }).await;
    let txid = cluster.admin.transact(create_large_transaction()).await.unwrap().txid;
    let client = create_client(&cluster, |_| {});
    for mut batches in [open_watch(&client), open_replay(&client, "acme")] {
        require_within(50, read_until(&mut batches, txid)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn large_requests_and_responses_pass_a_slow_link_within_their_timeout() {
    let cluster = Cluster::start(1, |_| {}).await;
    start_balancer(&cluster, BalancerConfig { bytes_per_s: Some(300_000), ..<_>::default() }).await;
    let client = create_client(&cluster, |config| config.timeout = Duration::from_secs(50));
    client.transact(create_large_transaction()).await.unwrap();
    let keys = ["a", "b", "c", "d"].map(Into::into).into();
    let request = v1::BatchGetRequest { tenant: "acme".into(), keys, ..Default::default() };
    require_within(20, client.batch_get(request)).await.unwrap();
    let client = create_client(&cluster, |_| {});
    client.put("acme", "key", vec![0; VALUE_BYTES]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn idle_watch_has_heartbeats_until_its_token_is_revoked() {
    let cluster = Cluster::start(1, |_| {}).await;
    let token = cluster.create_token("acme").await;
    sleep_s(5).await;
    let client = cluster.connect_client(&token, 1 << 20).await;
    let open_call = async |interval_ms: &str| {
        let watch = v1::WatchRequest { tenant: "acme".into(), ..Default::default() };
        let request = http::Request::builder().method("POST").header(HEARTBEAT_HEADER, interval_ms);
        let request = request.header("content-type", "application/grpc");
        let body = create_body(frame_message(&watch));
        client.send_request(request, "/logkv.v1.KeyValue/Watch", body).await
    };
    assert_eq!(open_call("1").await.headers()["grpc-status"], "3");
    let response = open_call("1000").await;
    let mut messages = response.into_body().into_data_stream();
    for _ in 0..20 {
        let message = require_within(2, messages.next()).await.unwrap().unwrap();
        assert_eq!(v1::ChangeBatch::decode(&message[5..]).unwrap().transactions, []);
    }
    cluster.revoke_token(&token).await;
    require_within(3, messages.count()).await;
}
