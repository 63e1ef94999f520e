//! The size of the Rust client's batches, which follows the node's queueing delay.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::BytesMut;
use futures::StreamExt;
use futures::future::join_all;
use logkv_client::{Client, ClientConfig};
use logkv_runtime::Connection;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, sleep_until};

use crate::support::*;

const PROXY_HOST: &str = "proxy:1";
const GET_COUNT: u64 = 400;

/// Delays and counts the packets from the client to the node.
#[derive(Default)]
struct Proxy {
    delay_ms: AtomicU64,
    packet_count: AtomicU64,
}

impl Proxy {
    async fn forward_connection(self: Arc<Self>, client: Connection, node: Connection) {
        let ((mut client_reader, mut client_writer), (mut node_reader, mut node_writer)) =
            (tokio::io::split(client), tokio::io::split(node));
        let (sender, mut packets) = futures::channel::mpsc::unbounded();
        let read_packets = async {
            let mut buffer = BytesMut::with_capacity(1 << 20);
            while let Ok(1..) = client_reader.read_buf(&mut buffer).await {
                self.packet_count.fetch_add(1, Relaxed);
                let delay = Duration::from_millis(self.delay_ms.load(Relaxed));
                sender.unbounded_send((Instant::now() + delay, buffer.split())).unwrap();
            }
        };
        let write_packets = async {
            while let Some((instant, packet)) = packets.next().await {
                sleep_until(instant).await;
                node_writer.write_all(&packet).await.unwrap();
            }
        };
        let copy_responses = tokio::io::copy(&mut node_reader, &mut client_writer);
        futures::join!(read_packets, write_packets, copy_responses).2.ok();
    }

    /// Starts one get in each millisecond. Returns the packets, and the longest latency in milliseconds.
    async fn measure_gets(&self, client: &Client, get_count: u64) -> (u64, u128) {
        self.packet_count.store(0, Relaxed);
        let measure_get = async |index| {
            sleep(Duration::from_millis(index)).await;
            let start = Instant::now();
            client.get(create_get("acme", "key")).await.unwrap();
            start.elapsed().as_millis()
        };
        let latencies_ms = join_all((0..get_count).map(measure_get)).await;
        (self.packet_count.load(Relaxed), latencies_ms.into_iter().max().unwrap())
    }
}

async fn connect_through_proxy(cluster: &Cluster, delay_ms: u64) -> (Client, Arc<Proxy>) {
    let network = cluster.network.create_host(PROXY_HOST).get_environment().get_network().clone();
    let mut listener = network.listen(PROXY_HOST).await.unwrap();
    let proxy = Arc::new(Proxy { delay_ms: delay_ms.into(), ..Proxy::default() });
    let task_proxy = proxy.clone();
    tokio::spawn(async move {
        while let Ok(client) = listener.accept().await {
            let node = network.connect(&get_host_name(0)).await.unwrap();
            tokio::spawn(task_proxy.clone().forward_connection(client, node));
        }
    });
    let mut config = ClientConfig::new(vec![format!("http://{PROXY_HOST}")], ADMIN_TOKEN.into());
    config.is_direct = true;
    let environment = cluster.network.create_host("client").get_environment();
    let client = Client::connect(environment, config).unwrap();
    client.put("acme", "key", "value").await.unwrap();
    client.get(create_get("acme", "key")).await.unwrap();
    (client, proxy)
}

#[tokio::test(start_paused = true)]
async fn requests_to_a_distant_idle_node_do_not_wait() {
    let cluster = Cluster::start(1, |_| {}).await;
    let (client, proxy) = connect_through_proxy(&cluster, 50).await;
    let (packet_count, _) = proxy.measure_gets(&client, GET_COUNT).await;
    assert!(packet_count >= GET_COUNT, "{packet_count} packets");
}

#[tokio::test(start_paused = true)]
async fn batches_grow_while_a_node_has_a_queue_and_wait_for_a_bounded_time() {
    let cluster = Cluster::start(1, |_| {}).await;
    let (client, proxy) = connect_through_proxy(&cluster, 0).await;
    proxy.delay_ms.store(50, Relaxed);
    proxy.measure_gets(&client, GET_COUNT).await;
    let (packet_count, _) = proxy.measure_gets(&client, GET_COUNT).await;
    assert!(packet_count < GET_COUNT / 5, "{packet_count} packets");
    // Only a timer sends the second get before the first is answered.
    let (_, latency_ms) = proxy.measure_gets(&client, 2).await;
    assert!((55..65).contains(&latency_ms), "{latency_ms} ms");
    proxy.delay_ms.store(0, Relaxed);
    proxy.measure_gets(&client, GET_COUNT).await;
    let (packet_count, _) = proxy.measure_gets(&client, GET_COUNT).await;
    assert!(packet_count >= GET_COUNT, "{packet_count} packets");
}
