//! Watches have no gap when their subscriber is slow, far behind or cut off.

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use logkv_client::{Client, ClientConfig, Environment, ErrorCode, Result, Txid, v1};

use crate::support::{Cluster, Proxy, create_get_request, run_with_timeout};

type Batches = BoxStream<'static, Result<v1::ChangeBatch>>;

fn create_watch_request(after_txid: u64) -> v1::WatchRequest {
    v1::WatchRequest { tenant: "acme".into(), selector: None, after: Some(Txid(after_txid).into()) }
}

async fn read_batch(batches: &mut Batches) -> Result<v1::ChangeBatch> {
    run_with_timeout("the watch delivers a batch", batches.next()).await.unwrap()
}

fn list_txids(batch: &v1::ChangeBatch) -> impl Iterator<Item = u64> {
    batch.transactions.iter().map(|transaction| transaction.txid)
}

async fn read_txids_through(batches: &mut Batches, last_txid: u64) -> Vec<u64> {
    let mut txids = Vec::new();
    while txids.last() < Some(&last_txid) {
        txids.extend(list_txids(&read_batch(batches).await.unwrap()));
    }
    txids
}

/// Returns the txids in ascending order.
async fn write_values(
    client: &Client,
    count: usize,
    size_bytes: usize,
    concurrency: usize,
) -> Vec<u64> {
    let writes = futures::stream::iter(0..count)
        .map(|index| client.put("acme", format!("{}", index % 100), vec![1; size_bytes]));
    let mut txids: Vec<_> = writes
        .buffer_unordered(concurrency)
        .map_ok(|write| write.txid)
        .try_collect()
        .await
        .unwrap();
    txids.sort();
    txids
}

#[tokio::test]
async fn unread_watches_are_cut_off_with_a_token_and_delay_nothing_else() {
    let cluster = Cluster::start(&[]).await;
    // While neither replica of a shard is warm, the status names both. A flush shows that one is warm.
    cluster.create_client().put("acme", "start", "").await.unwrap();
    cluster.wait_until_indexed().await;
    // A watch whose shard moves is catching up, and is then paced instead of being cut off.
    let is_balanced = |status: &v1::Status| {
        status.nodes.len() == 3
            && status.nodes.iter().map(|node| node.shard_count).sum::<u64>() == 32
            && status.nodes.iter().all(|node| (10..=11).contains(&node.shard_count))
            && status.shards.iter().all(|shard| shard.replica_urls.len() == 2)
    };
    cluster.wait_for_status("the shards are balanced", is_balanced).await;
    for client in cluster.create_node_clients() {
        let start_txid = client.put("acme", "start", "").await.unwrap().txid;
        let mut watches: Vec<_> =
            (0..5).map(|_| client.watch_once(create_watch_request(start_txid))).collect();
        for watch in &mut watches {
            read_batch(watch).await.unwrap();
        }
        // Four watches stay unread while the same client writes, reads and follows the fifth.
        let (mut live_watch, mut expected) = (watches.pop().unwrap(), Vec::new());
        for _ in 0..20 {
            let txids = write_values(&client, 8, 256 << 10, 8).await;
            assert_eq!(read_txids_through(&mut live_watch, txids[7]).await, txids);
            assert!(
                client.get(create_get_request("acme", "0", None)).await.unwrap().txid >= txids[0]
            );
            expected.extend(txids);
        }
        for mut watch in watches {
            let mut txids = Vec::new();
            let error = loop {
                match read_batch(&mut watch).await {
                    Ok(batch) => txids.extend(list_txids(&batch)),
                    Err(error) => break error,
                }
                assert!(txids.len() < expected.len(), "the node buffered 40 MiB for one watch");
            };
            assert_eq!(error.get_code(), ErrorCode::SlowSubscriber, "{error}");
            let mut resumed = client.watch_once(create_watch_request(error.resume_txid.unwrap()));
            txids.extend(read_txids_through(&mut resumed, *expected.last().unwrap()).await);
            assert_eq!(txids, expected);
        }
    }
}

/// The token is used after every batch, each time on another node, while writes continue.
#[tokio::test]
async fn catch_up_resumes_from_every_token_and_reaches_the_head() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.create_client();
    let mut expected = write_values(&client, 20_000, 200, 2000).await;
    cluster.wait_until_indexed().await;
    expected.extend(write_values(&client, 10_000, 200, 2000).await);
    let (mut txids, mut resume_txid, mut resume_count) = (Vec::new(), 0, 0);
    for node_client in cluster.create_node_clients().iter().cycle() {
        expected.extend(write_values(&client, 10, 200, 10).await);
        let mut watch = node_client.watch_once(create_watch_request(resume_txid));
        assert_eq!(read_batch(&mut watch).await.unwrap().resume_txid, resume_txid);
        let batch = read_batch(&mut watch).await.unwrap();
        assert!(batch.resume_txid > resume_txid);
        txids.extend(list_txids(&batch));
        (resume_txid, resume_count) = (batch.resume_txid, resume_count + 1);
        if Some(&resume_txid) >= expected.last() {
            break;
        }
        assert!(resume_count < 1000, "the watch does not reach the head");
    }
    assert!(txids == expected, "got {} of {} transactions", txids.len(), expected.len());
    assert!(resume_count > 3);
}

#[tokio::test]
async fn idle_watch_moves_to_another_node_when_its_connection_goes_silent() {
    let cluster = Cluster::start(&[]).await;
    let proxies = [Proxy::start().await, Proxy::start().await];
    proxies[0].forward_to(&cluster.get_node(0).url);
    let config = ClientConfig::new(
        proxies.iter().map(Proxy::get_url).collect(),
        cluster.read_description().admin_token,
    );
    let client =
        Client::connect(Environment::from_system(), ClientConfig { is_direct: true, ..config })
            .unwrap();
    let mut watch = client.watch(create_watch_request(0));
    let first_txids = write_values(&cluster.create_client(), 3, 1, 1).await;
    assert_eq!(read_txids_through(&mut watch, first_txids[2]).await, first_txids);
    proxies[0].block_traffic();
    proxies[1].forward_to(&cluster.get_node(1).url);
    let later_txids = write_values(&cluster.create_client(), 3, 1, 1).await;
    assert_eq!(read_txids_through(&mut watch, later_txids[2]).await, later_txids);
}
