//! The usage after a loss of its archives.

use std::time::Duration;

use logkv_copy::{CopyMode, CopyOptions};
use logkv_log::format::USAGE_PREFIX;
use logkv_protocol::v1;
use tokio::time::sleep;

use crate::cluster::Cluster;

#[tokio::test(start_paused = true)]
async fn idle_tenant_is_billed_its_size_in_the_hour_after_a_loss() {
    // The next hour starts after 400 s.
    let cluster = Cluster::create(&Default::default(), 3200).await;
    let (sequencer, _) = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let (tenant, mutations) = ("idle".into(), vec![v1::Mutation::put("key", "value")]);
    admin.transact(v1::TransactRequest { tenant, mutations, ..<_>::default() }).await.unwrap();
    sleep(Duration::from_secs(300)).await;
    sequencer.kill_process();
    cluster.delete_objects(USAGE_PREFIX).await;
    let _successor = cluster.start_sequencer("successor");
    sleep(Duration::from_secs(130)).await;
    let request = v1::GetUsageRequest { from_time: "-10m".into(), ..<_>::default() };
    let rows = admin.get_usage(request).await.unwrap().tenants;
    let sizes = Vec::from_iter(rows.iter().map(|row| (row.tenant.as_str(), row.size_bytes)));
    assert_eq!(sizes, [("idle", 8)]);
}

#[tokio::test(start_paused = true)]
async fn copy_keeps_the_archive_of_an_hour_that_its_source_has_lost() {
    // The next hour starts after 140 s.
    let cluster = Cluster::create(&Default::default(), 3400).await;
    let copy = Cluster::create(&Default::default(), 3401).await;
    let (sequencer, _) = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let (mode, deletion_delay) = (CopyMode::Incremental, Duration::from_secs(1));
    let options = CopyOptions { mode, deletion_delay, ..<_>::default() };
    let write_and_copy = async || {
        for _ in 0..8 {
            let (tenant, mutations) = ("acme".into(), vec![v1::Mutation::put("key", "value")]);
            let request = v1::TransactRequest { tenant, mutations, ..<_>::default() };
            admin.transact(request).await.unwrap();
            sleep(Duration::from_secs(60)).await;
            cluster.copy_store(&copy, &options).await;
        }
        let names = copy.read_objects().await.into_keys();
        Vec::from_iter(names.filter(|name| name.starts_with(USAGE_PREFIX)))
    };
    let hour_name = write_and_copy().await.remove(0);
    sequencer.kill_process();
    cluster.delete_objects(USAGE_PREFIX).await;
    let _successor = cluster.start_sequencer("successor");
    let names = write_and_copy().await;
    assert_eq!(names[0], hour_name);
    // The archives after the loss still expire.
    assert_eq!(write_and_copy().await.len(), names.len());
}
