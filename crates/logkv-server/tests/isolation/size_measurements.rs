//! A size measurement holds a tail's lock, so reads would wait for a core whenever its thread does.

use logkv_protocol::v1;

use crate::support::{Cluster, sleep_s};

#[tokio::test(start_paused = true)]
async fn size_measurement_needs_no_background_thread() {
    let cluster = Cluster::start(1, |_| {}).await;
    cluster.node_hosts[0].starve_background_pool();
    let mutations = vec![v1::Mutation::put("key", vec![0; 1000])];
    let write = v1::TransactRequest { tenant: "acme".into(), mutations, ..Default::default() };
    cluster.admin.transact(write).await.unwrap();
    sleep_s(300).await;
    let usage = cluster.admin.get_usage(Default::default()).await.unwrap();
    assert_eq!(Vec::from_iter(usage.tenants.iter().map(|row| row.size_bytes)), [1003]);
}
