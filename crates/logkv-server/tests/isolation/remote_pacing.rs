//! The heavy writers of a busy replica are paced, also through a node that is no replica.

use std::time::Duration;

use futures::future::join_all;
use logkv_protocol::v1::Mutation;
use logkv_protocol::{ErrorCode, TenantHash};
use tokio::time::Instant;

use crate::support::*;

/// Longer than an unpaced write, and shorter than the wait of the last of a paced burst.
const UNPACED_DURATION: Duration = Duration::from_millis(500);

/// Returns how long the first node takes for 40 concurrent writes of 100 KB.
async fn measure_burst(cluster: &Cluster, tenant: &str) -> Duration {
    let start = Instant::now();
    let put_value = async |index: u32| {
        let mutation = Mutation::put(index.to_string(), vec![b'v'; 100_000]);
        let request = create_transaction(tenant, vec![mutation]);
        while let Err(error) = cluster.admin.transact(request.clone()).await {
            assert_eq!(error.get_code(), ErrorCode::Throttled, "{error}");
            assert!(error.message.contains("replicas cannot apply"), "{error}");
        }
    };
    join_all((0..40).map(put_value)).await;
    start.elapsed()
}

/// Returns a cluster whose second node has reads, and measures 30 ms for each slice of the returned tenant.
async fn start_with_busy_replica() -> (Cluster, String) {
    let cluster = Cluster::start(2, |_| {}).await;
    let tenant = cluster.find_remote_tenant(0).await;
    let (session, request) = (cluster.admin.clone(), create_get(&tenant, "key"));
    tokio::spawn(async move {
        loop {
            drop(session.get(request.clone()).await);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    sleep_s(2).await;
    for _ in 0..3 {
        let duration = measure_burst(&cluster, &tenant).await;
        assert!(duration < UNPACED_DURATION, "{duration:?} with an idle replica");
    }
    cluster.node_hosts[1].set_stream_poll_time(Duration::from_millis(30));
    for _ in 0..15 {
        cluster.put_value(&tenant, "key", 100_000).await;
        tokio::time::sleep(Duration::from_millis(60)).await;
    }
    (cluster, tenant)
}

#[tokio::test(start_paused = true)]
async fn heavy_writer_waits_for_a_busy_replica_and_a_light_one_does_not() {
    let (cluster, tenant) = start_with_busy_replica().await;
    let get_shard_bit = |name: &str| TenantHash::from_name(name.as_bytes()).0 >> 63;
    let mut names = (0..).map(|index| format!("light-{index}"));
    let light_tenant = names.find(|name| get_shard_bit(name) == get_shard_bit(&tenant)).unwrap();
    let measure_light_write = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let start = Instant::now();
        cluster.put_value(&light_tenant, "key", 1).await;
        start.elapsed()
    };
    let (heavy, light) = tokio::join!(measure_burst(&cluster, &tenant), measure_light_write);
    assert!(heavy > 2 * UNPACED_DURATION && light < UNPACED_DURATION, "{heavy:?} and {light:?}");
}

#[tokio::test(start_paused = true)]
async fn paced_writes_commit_although_no_replica_answers() {
    let (cluster, tenant) = start_with_busy_replica().await;
    cluster.network.partition_hosts(&get_host_name(0), &get_host_name(1));
    let duration = measure_burst(&cluster, &tenant).await;
    assert!(duration < Duration::from_secs(4), "{duration:?}");
}
