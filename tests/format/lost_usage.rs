//! The usage of an idle tenant whose records are lost.

use std::time::Duration;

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
