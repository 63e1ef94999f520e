//! Bucket requests follow the data that is needed, not the number of watches or keys.

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use logkv_client::{Client, KeySelector, Txid, v1};
use rustix::process::Signal;

use crate::support::{Cluster, create_get_request, run_with_timeout, send_signal, wait_until};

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
    let txid = cluster.get_status().await.committed_txid;
    let stored_bytes = cluster.get_bucket_statistics().await.prefixes["index"].stored_bytes;
    // Without space for layers, nothing is prefetched, and the bucket sees every read.
    cluster.options.extend([
        "--cache-size=0".into(),
        "--compute-nodes=1".into(),
        "--memory-size=1MiB".into(),
    ]);
    cluster.restart_cold().await;
    // A node that starts without a sequencer indexes no shard, so no compaction reads beside the scans.
    for sequencer in cluster.read_description().sequencers {
        send_signal(sequencer.pid, Signal::STOP);
    }
    cluster.restart_process(cluster.get_node(0).pid, Signal::KILL).await;
    let client = cluster.create_client();
    wait_until("the node has read the log", async || {
        client.get(create_get_request("other", "key", Some(txid))).await.is_ok()
    })
    .await;
    let count_read_bytes = async || {
        let prefixes = cluster.get_bucket_statistics().await.prefixes;
        let layers = ["index", "snapshots"].iter().filter_map(|prefix| prefixes.get(*prefix));
        layers.map(|counters| counters.read_bytes).sum::<u64>()
    };
    for start_after in ["", "150/500", "299/850"] {
        let earlier_bytes = count_read_bytes().await;
        let request = v1::ScanRequest {
            tenant: "acme".into(),
            start_after: start_after.into(),
            as_of: Some(Txid(txid).into()),
            ..<_>::default()
        };
        assert_eq!(client.scan(request).await.unwrap().items.len(), 100);
        let read_bytes = count_read_bytes().await - earlier_bytes;
        assert!(
            read_bytes < stored_bytes / 4,
            "after {start_after:?}: {read_bytes} of {stored_bytes} bytes"
        );
    }
}
