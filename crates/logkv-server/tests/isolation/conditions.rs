//! A transaction is admitted as a whole, however many keys its conditions and adds read.

use std::time::Duration;

use futures::future::join_all;
use logkv_compute::MemoryLimits;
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
        // All nodes share the limit of the tenant's only replica.
        for other_node in &cluster.nodes {
            let session = other_node.open_session(ADMIN_TOKEN).unwrap();
            let error = session.transact(request.clone()).await.unwrap_err();
            assert_eq!(error.get_code(), ErrorCode::Throttled, "{error}");
        }
        sleep_s(30).await;
    }
}

#[tokio::test(start_paused = true)]
async fn queue_of_bucket_reads_does_not_refuse_conditions() {
    let cluster = Cluster::start(2, |config| {
        (config.cache.directories[0].capacity_bytes, config.cache.memory_capacity_bytes) = (0, 0);
        (config.index.inline_value_bytes, config.index.memory_size_bytes) = (0, 0);
    })
    .await;
    // The default pool would limit the reads in flight to what the queue accepts.
    let limits = MemoryLimits { pool_size_bytes: 1 << 40, ..MemoryLimits::new(0) };
    let (tenant, mut requests) = (cluster.find_remote_tenant(0).await, Vec::new());
    for group in 0..4 {
        let keys = Vec::from_iter((0..900).map(|index| format!("{group}/{index}")));
        let puts = keys.iter().map(|key| v1::Mutation::put(key, vec![b'v'; 4 << 10]));
        let request = create_transaction(&tenant, puts.collect());
        let txid = cluster.admin.transact(request).await.unwrap().txid;
        let conditions =
            keys.into_iter().map(|key| v1::Condition::has_version(key, txid)).collect();
        let request = create_transaction(&tenant, vec![v1::Mutation::delete("key")]);
        requests.push(v1::TransactRequest { conditions, ..request });
    }
    // The flush moves the values to the bucket.
    sleep_s(30).await;
    for bucket in &cluster.buckets {
        bucket.set_faults(|_| Some(Fault::Delay(Duration::from_millis(300))));
    }
    for node in &cluster.nodes {
        node.enforce_memory_limits(limits, 0);
        let session = node.open_session(ADMIN_TOKEN).unwrap();
        // The queue accepts any burst, but would refuse what arrives behind one.
        let send_request = async |(index, request): (u64, &v1::TransactRequest)| {
            tokio::time::sleep(Duration::from_millis(50 * index)).await;
            session.transact(request.clone()).await.unwrap();
        };
        join_all((0..).zip(&requests).map(send_request)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn conditions_of_two_tenants_take_turns_in_the_queue_of_bucket_reads() {
    let cluster = Cluster::start(1, |config| {
        (config.cache.directories[0].capacity_bytes, config.cache.memory_capacity_bytes) = (0, 0);
        (config.index.inline_value_bytes, config.index.memory_size_bytes) = (0, 0);
    })
    .await;
    let limits = MemoryLimits { pool_size_bytes: 1 << 40, ..MemoryLimits::new(0) };
    cluster.nodes[0].enforce_memory_limits(limits, 0);
    let create_request = async |tenant: &str, group: usize, key_count: usize| {
        let keys = Vec::from_iter((0..key_count).map(|index| format!("{group}/{index}")));
        let puts = keys.iter().map(|key| v1::Mutation::put(key, vec![b'v'; 4 << 10]));
        let request = create_transaction(tenant, puts.collect());
        let txid = cluster.admin.transact(request).await.unwrap().txid;
        let conditions =
            keys.into_iter().map(|key| v1::Condition::has_version(key, txid)).collect();
        let request = create_transaction(tenant, vec![v1::Mutation::delete("key")]);
        v1::TransactRequest { conditions, ..request }
    };
    let heavy_requests = join_all((0..4).map(|group| create_request("heavy", group, 900))).await;
    let light_request = create_request("light", 0, 1).await;
    sleep_s(30).await;
    let delay = Duration::from_millis(300);
    cluster.buckets[0].set_faults(move |_| Some(Fault::Delay(delay)));
    let measure_light_write = async |start_delay| {
        tokio::time::sleep(start_delay).await;
        let start = tokio::time::Instant::now();
        cluster.admin.transact(light_request.clone()).await.unwrap();
        start.elapsed()
    };
    let idle_duration = measure_light_write(Duration::ZERO).await;
    let heavy_writes =
        join_all(heavy_requests.into_iter().map(|each| cluster.admin.transact(each)));
    let (_, duration) = tokio::join!(heavy_writes, measure_light_write(idle_duration - delay));
    assert!(duration <= idle_duration + 2 * delay, "{duration:?} instead of {idle_duration:?}");
}
