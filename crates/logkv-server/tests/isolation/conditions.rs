//! A transaction is admitted as a whole, however many keys its conditions and adds read.

use std::time::Duration;

use logkv_protocol::{ErrorCode, v1};
use logkv_storage::testing::Fault;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn transaction_with_more_reads_than_the_limit_commits_and_delays_the_next() {
    let cluster = Cluster::start(2, |_| {}).await;
    let tenant = cluster.find_remote_tenant(0).await;
    cluster
        .set_limits(&tenant, v1::TenantLimits { reads_per_s: Some(10), ..Default::default() })
        .await;
    let adds = (0..300).map(|index| create_add(&index.to_string()));
    let request = create_transaction(&tenant, adds.collect());
    for node in &cluster.nodes {
        let session = node.open_session(ADMIN_TOKEN).unwrap();
        session.transact(request.clone()).await.unwrap();
        let error = session.transact(request.clone()).await.unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::Throttled, "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn queue_of_bucket_reads_does_not_refuse_conditions() {
    let cluster = Cluster::start(2, |config| {
        (config.cache.capacity_bytes, config.cache.memory_capacity_bytes) = (0, 0);
        (config.index.inline_value_bytes, config.index.memory_size_bytes) = (0, 0);
    })
    .await;
    for (round, node) in cluster.nodes.iter().enumerate() {
        let (tenant, mut conditions) = (cluster.find_remote_tenant(0).await, Vec::new());
        for group in 0..4 {
            let keys = Vec::from_iter((0..240).map(|index| format!("{round}/{group}/{index}")));
            let puts = keys.iter().map(|key| v1::Mutation::put(key, vec![b'v'; 16 << 10]));
            let txid = cluster
                .admin
                .transact(create_transaction(&tenant, puts.collect()))
                .await
                .unwrap()
                .txid;
            conditions.extend(keys.into_iter().map(|key| v1::Condition { key, txid }));
        }
        // The flush moves the values to the bucket.
        sleep_s(30).await;
        for bucket in &cluster.buckets {
            bucket.set_faults(|_| Some(Fault::Delay(Duration::from_millis(300))));
        }
        let request = create_transaction(&tenant, vec![v1::Mutation::delete("key")]);
        let session = node.open_session(ADMIN_TOKEN).unwrap();
        session.transact(v1::TransactRequest { conditions, ..request }).await.unwrap();
    }
}
