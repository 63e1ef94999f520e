//! Bucket requests follow the data that is needed, not the number of watches or keys.

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use logkv_client::{Client, KeySelector, Txid, v1};

use crate::support::{Cluster, run_with_timeout, sleep_ms};

/// Writes `transaction_count` transactions of 1,000 keys each, and waits until they are indexed.
async fn load_keys(cluster: &Cluster, transaction_count: usize) {
    let client = cluster.create_client();
    let transactions = futures::stream::iter(0..transaction_count).map(|group| {
        let mutations = (0..1000).map(|index| {
            v1::Mutation::put(format!("{group:03}/{index:03}"), rand::random::<[u8; 32]>().to_vec())
        });
        client.transact(v1::TransactRequest {
            tenant: "acme".into(),
            mutations: mutations.collect(),
            ..<_>::default()
        })
    });
    transactions.buffered(4).try_collect::<Vec<_>>().await.unwrap();
    cluster.wait_until_indexed().await;
}

async fn read_first_transaction(client: &Client, key: String) -> v1::Transaction {
    let selector = Some(KeySelector::Key(key).into());
    let batches = client.watch(v1::WatchRequest {
        tenant: "acme".into(),
        selector,
        after: Some(Txid(0).into()),
    });
    let mut transactions =
        batches.flat_map(|batch| futures::stream::iter(batch.unwrap().transactions));
    transactions.next().await.unwrap()
}

#[tokio::test]
async fn resuming_watches_share_the_fetches_of_a_cold_node() {
    let mut cluster = Cluster::start(&[]).await;
    load_keys(&cluster, 5).await;
    cluster.options = vec!["--bucket-profile=single-prefix".into()];
    cluster.restart_cold().await;
    let client = cluster.create_client();
    let keys: Vec<_> =
        (0..2000).map(|index| format!("{:03}/{:03}", index % 5, index / 5)).collect();
    let mut reads: Vec<_> =
        keys.iter().map(|key| Box::pin(read_first_transaction(&client, key.clone()))).collect();
    // Cancelling some of the waiters must not fail the others.
    drop(
        tokio::time::timeout(std::time::Duration::from_millis(30), join_all(reads.split_off(1500)))
            .await,
    );
    for (transaction, key) in
        run_with_timeout("the watches deliver", join_all(reads)).await.iter().zip(&keys)
    {
        assert_eq!(transaction.changes.iter().map(|change| &change.key).collect::<Vec<_>>(), [key]);
    }
    let index = &cluster.get_bucket_statistics().await.prefixes["index"];
    assert!(index.get_count <= 3 * 4 * index.object_count, "three nodes caused {index:?}");
}

#[tokio::test]
async fn scan_page_reads_a_small_part_of_a_large_prefix() {
    let mut cluster = Cluster::start(&[]).await;
    load_keys(&cluster, 300).await;
    // Without space for layers, nothing is prefetched, and the bucket sees every read.
    cluster.options.extend([
        "--cache-size=0".into(),
        "--compute-nodes=1".into(),
        "--memory-size=1MiB".into(),
    ]);
    cluster.restart_cold().await;
    let client = cluster.create_client();
    let get_index_counters =
        async || cluster.get_bucket_statistics().await.prefixes["index"].clone();
    for start_after in ["", "150/500", "299/850"] {
        let before = get_index_counters().await;
        let request = v1::ScanRequest {
            tenant: "acme".into(),
            start_after: start_after.into(),
            ..<_>::default()
        };
        assert_eq!(client.scan(request).await.unwrap().items.len(), 100);
        let read_bytes = get_index_counters().await.read_bytes - before.read_bytes;
        assert!(
            read_bytes < before.stored_bytes / 4,
            "after {start_after:?}: {read_bytes} of {} bytes",
            before.stored_bytes
        );
    }
}

#[tokio::test]
async fn idle_cluster_makes_no_put() {
    let cluster = Cluster::start(&[]).await;
    load_keys(&cluster, 1).await;
    // The last flush is followed by one checkpoint.
    sleep_ms(5000).await;
    let put_count = cluster.get_bucket_statistics().await.total.put_count;
    sleep_ms(6000).await;
    assert_eq!(cluster.get_bucket_statistics().await.total.put_count, put_count);
}
