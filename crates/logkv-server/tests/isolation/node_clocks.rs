//! A node's wrong wall clock costs the store nothing.

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn wrong_wall_clock_of_an_indexer_causes_no_image() {
    for offset_days in [30, -30] {
        let cluster = Cluster::start(1, |_| {}).await;
        cluster.node_hosts[0].set_wall_offset(offset_days * 24 * 3600);
        sleep_s(5).await;
        for _ in 0..5 {
            cluster.put_value("acme", "key", 1).await;
            sleep_s(30).await;
        }
        let count_uploads = |prefix| cluster.buckets[0].count_requests("PUT", prefix);
        assert!(count_uploads("index/") >= 5, "the shard has not flushed each put");
        assert_eq!(count_uploads("snapshots/"), 0, "offset_days: {offset_days}");
    }
}
