//! Watches return to their preferred replica.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::StreamExt;
use logkv_client::v1::{Selector, Status, WatchRequest, selector};
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::Fault;

use crate::support::run_scenario;

/// Far more than the workload's own, so that those do not reach this count.
const WATCH_COUNT: usize = 100;

#[test]
fn watches_return_to_their_zone_without_a_skipped_or_repeated_event() {
    run_scenario(
        |settings| (settings.zone_count, settings.sequencer.shard_count) = (2, 2),
        |scenario| async move {
            let (cluster, workload) = (&scenario.cluster, &scenario.workload);
            let (client, node) = (cluster.create_client(None)?, &cluster.get_nodes()[0]);
            let mut watches = Vec::new();
            for _ in 0..WATCH_COUNT {
                let tenant = workload.tenants[0].to_string();
                let selector = Some(Selector { kind: Some(selector::Kind::Key("moved".into())) });
                let mut watch = client.watch(WatchRequest { tenant, selector, after: None });
                watch.next().await.context("the watch has no first batch")??;
                watches.push(cluster.world.spawn_task(async move {
                    let mut txids = Vec::new();
                    while let Some(batch) = watch.next().await {
                        for transaction in batch?.transactions {
                            if transaction.changes[0].value.is_none() {
                                return Ok(txids);
                            }
                            txids.push(transaction.txid);
                        }
                    }
                    anyhow::bail!("the watch has ended")
                }));
            }
            let is_local = |status: &Status| {
                let mut nodes = status.nodes.iter();
                nodes.any(|each| each.zone == node.zone && each.watch_count >= WATCH_COUNT as u64)
            };
            scenario.wait_for_status("the watches are in their zone", is_local).await?;
            scenario.inject_fault(node, Fault::Kill(DiskState::Kept), Duration::from_secs(3)).await;
            let mut expected = Vec::new();
            while !is_local(&client.get_status().await?) {
                ensure!(expected.len() < 150, "the watches have not returned to {}", node.zone);
                expected.push(scenario.put_value(0, "moved").await?);
                scenario.sleep_ms(100).await;
            }
            scenario.send_write(Vec::new(), logkv_client::v1::Mutation::delete("moved")).await?;
            for watch in watches {
                let txids = watch.await?;
                ensure!(txids == expected, "a watch received {txids:?}; expected {expected:?}");
            }
            Ok(())
        },
    );
}
