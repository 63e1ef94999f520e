//! What a replica that is behind the log costs its reads and the sequencer.

use std::time::Duration;

use anyhow::{Context, ensure};
use logkv_client::v1::{GetRequest, Mutation};
use logkv_simulator::Settings;
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::{Direction, Peers};
use logkv_simulator::world::{Effect, Method};

use crate::support::{Scenario, run_scenario};

fn create_get(scenario: &Scenario) -> GetRequest {
    let tenant = scenario.workload.tenants[0].to_string();
    GetRequest { tenant, key: "absent".into(), as_of: None }
}

#[test]
fn read_that_waits_for_a_lagging_replica_is_forwarded() {
    let configure = |settings: &mut Settings| settings.sequencer.shard_count = 1;
    run_scenario(configure, |scenario| async move {
        let (cluster, nodes) = (&scenario.cluster, scenario.cluster.get_nodes());
        let workload = &scenario.workload;
        workload.stop_requests().await;
        let (reader, writer) =
            (cluster.create_client(Some(&nodes[0]))?, cluster.create_client(Some(&nodes[1]))?);
        reader.get(create_get(&scenario)).await?;
        // Without a new manifest, the replica needs 8 s for the writes.
        scenario.affect_requests(None, (Method::Create, "index/"), Effect::Fail, 8000);
        let link = cluster.switch.get_interface(nodes[0].host).ingress;
        link.set_rate(Some(500 << 10));
        let write_value = async |index| {
            let mutation = Mutation::put(format!("large/{index}"), vec![0; 200 << 10]);
            let tenant = &workload.tenants[0];
            workload.create_write(&writer, tenant, Vec::new(), vec![mutation]).send(&writer).await
        };
        futures::future::try_join_all((0..20).map(write_value)).await?;
        let start = cluster.world.get_time();
        reader.get(create_get(&scenario)).await?;
        let latency = cluster.world.get_time() - start;
        link.set_rate(None);
        ensure!(latency < Duration::from_secs(4), "the get took {latency:?}");
        Ok(())
    });
}

#[test]
fn error_of_a_read_names_the_shard_and_its_lag() {
    let configure = |settings: &mut Settings| {
        (settings.node_count, settings.sequencer.shard_count) = (1, 1);
        settings.sequencer.cache_size_bytes = 0;
    };
    run_scenario(configure, |scenario| async move {
        let (cluster, node) = (&scenario.cluster, &scenario.cluster.get_nodes()[0]);
        scenario.workload.stop_requests().await;
        scenario.affect_requests(None, (Method::Create, "index/"), Effect::Fail, 2000);
        scenario.affect_requests(Some(node), (Method::Get, "log/"), Effect::Fail, 25_000);
        scenario.put_value(0, "a/0").await?;
        cluster.world.kill_process(node.get_process());
        cluster.start_server(node, DiskState::Empty);
        let outcome = cluster.create_client(Some(node))?.get(create_get(&scenario)).await;
        let message = outcome.err().context("the get has succeeded")?.to_string();
        ensure!(message.contains("the replica of shard 1 is"), "the error is {message:?}");
        scenario.wait_until_healthy().await
    });
}

#[test]
fn unshared_writes_leave_the_sequencers_link_to_the_log() {
    let configure = |settings: &mut Settings| {
        // On a faster bucket, a limited link would make the sequencer hedge every upload.
        (settings.sequencer.shard_count, settings.bucket_latency_ms) = (1, 80..=120);
        (settings.cache_capacity_bytes, settings.cache_chunk_size_bytes) = (64 << 20, 64 << 10);
    };
    run_scenario(configure, |scenario| async move {
        let (cluster, nodes) = (&scenario.cluster, scenario.cluster.get_nodes());
        let (workload, client) = (&scenario.workload, cluster.create_client(Some(&nodes[0]))?);
        workload.stop_requests().await;
        let peers = Peers::Hosts(vec![nodes[1].host]);
        scenario.block_links(nodes[0].host, peers, Direction::Both, Duration::from_secs(30));
        scenario.sleep_ms(5000).await;
        // The log has 500 KiB/s, and a copy for each of the two replicas would triple that.
        let link = cluster.switch.get_interface(scenario.get_sequencers().await?.0.host).egress;
        link.set_rate(Some(900 << 10));
        let write_value = async |index: u64| {
            scenario.sleep_ms(100 * index).await;
            let (start, tenant) = (cluster.world.get_time(), &workload.tenants[0]);
            let mutation = Mutation::put(format!("large/{index}"), vec![0; 50 << 10]);
            workload
                .create_write(&client, tenant, Vec::new(), vec![mutation])
                .send(&client)
                .await?;
            anyhow::Ok(cluster.world.get_time() - start)
        };
        let latencies = futures::future::try_join_all((0..200).map(write_value)).await?;
        link.set_rate(None);
        let latency = latencies.into_iter().max().unwrap_or_default();
        ensure!(latency < Duration::from_secs(3), "a write took {latency:?}");
        Ok(())
    });
}
