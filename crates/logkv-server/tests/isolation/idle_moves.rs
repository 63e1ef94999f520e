//! A time to live across the crash of an idle store's sequencer, whose successor is on a new host.

use std::time::Duration;

use logkv_log::ClusterSecrets;
use logkv_protocol::v1;
use logkv_sequencer::{SequencerConfig, run_sequencer};
use logkv_storage::{Bucket, BucketClient};
use tokio::time::Instant;

use crate::support::*;

async fn put_expiring_key(cluster: &Cluster, ttl: Duration) {
    let put = v1::Mutation::put("lock", "value").with_ttl(ttl);
    cluster.admin.transact(create_transaction("acme", vec![put])).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn crash_and_move_extend_a_short_time_to_live_only_by_the_downtime() {
    for idle_s in [20, 25, 30] {
        let (cluster, ttl) = (Cluster::start(1, |_| {}).await, Duration::from_secs(50));
        let start = Instant::now();
        put_expiring_key(&cluster, ttl).await;
        sleep_s(idle_s).await;
        cluster.sequencer.kill_process();
        let crash_instant = Instant::now();
        let environment = cluster.network.create_host("successor").get_environment();
        let listener = environment.get_network().listen("successor").await.unwrap();
        let bucket = BucketClient::new(environment.clone(), cluster.buckets[0].clone());
        let config = SequencerConfig::new("successor".into());
        environment.spawn(async {
            drop(
                run_sequencer(
                    bucket,
                    listener,
                    config,
                    ClusterSecrets::from_seed(1),
                    Default::default(),
                )
                .await,
            )
        });
        cluster.put_value("acme", "other", 1).await;
        let expected = ttl..ttl + crash_instant.elapsed() + Duration::from_secs(2);
        while cluster.has_key("acme", "lock").await {
            assert!(start.elapsed() < expected.end, "the key exists after {:?}", expected.end);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        assert!(start.elapsed() >= expected.start, "the key expired after {:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn store_without_a_near_timer_commits_at_most_every_15_s() {
    let cluster = Cluster::start(1, |_| {}).await;
    cluster.create_token("acme").await;
    for ttl_s in [5, 7200] {
        put_expiring_key(&cluster, Duration::from_secs(ttl_s)).await;
        sleep_s(60).await;
        let bucket = &cluster.buckets[0];
        let count_segments = async || bucket.list("log/", "", usize::MAX).await.unwrap().len();
        let segment_count = count_segments().await;
        sleep_s(60).await;
        assert!(count_segments().await <= segment_count + 5, "with a ttl of {ttl_s} s");
    }
}
