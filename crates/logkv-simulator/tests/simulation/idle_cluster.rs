//! A cluster without requests stores nothing.

use std::time::Duration;

use anyhow::ensure;
use logkv_client::v1;
use logkv_index::IndexConfig;
use logkv_log::reserve::WRITE_CHECK_NAME;
use logkv_sequencer::SequencerConfig;
use logkv_simulator::Settings;
use logkv_simulator::world::{EXACT_RATE_PPM, Method, RequestFilter};

use crate::support::run_scenario_from_start;

const IDLE_DURATION: Duration = Duration::from_secs(100);

#[test]
fn idle_cluster_makes_no_put_except_the_write_checks_of_standbys() {
    let configure = |settings: &mut Settings| {
        settings.sequencer = SequencerConfig::new(String::new());
        (settings.index, settings.node_count, settings.watch_count) =
            (IndexConfig::default(), 3, 0);
    };
    run_scenario_from_start(configure, |scenario| async move {
        let (cluster, client) = (&scenario.cluster, &scenario.workload.clients[0]);
        // The corrections of a drifting clock are logged.
        for server in &cluster.servers {
            cluster.world.replace_clock_rate(server.host, EXACT_RATE_PPM);
        }
        scenario.workload.stop_requests().await;
        scenario
            .wait_for_status("every node is connected", |status| status.nodes.len() == 3)
            .await?;
        client.put("acme", "key", "value").await?;
        // A write is followed by a flush, and by usage records of the write and of the tenant's size.
        let require_size = || async {
            let usage = client.get_usage(v1::GetUsageRequest::default()).await?;
            ensure!(usage.tenants.iter().any(|row| row.size_bytes > 0), "the usage is {usage:?}");
            Ok(())
        };
        scenario
            .wait_for_status("the tail is empty", |status| status.tail_record_count == 0)
            .await?;
        scenario.wait_until("the size is recorded", require_size).await?;
        // The last record is followed by one checkpoint, within 2 s.
        scenario.sleep_ms(2500).await;
        let earlier_objects = cluster.store.copy_archive();
        let wait_for_put =
            |name| cluster.store.wait_for_request(RequestFilter::new(Method::Create, name));
        let put = async {
            loop {
                tokio::select! {
                    biased;
                    _ = wait_for_put(WRITE_CHECK_NAME) => {}
                    sender = wait_for_put("") => break sender,
                }
            }
        };
        let sender = cluster.world.run_with_timeout(IDLE_DURATION, put).await;
        scenario.sleep_ms(100).await;
        let mut names = Vec::from_iter(cluster.store.copy_archive().into_keys());
        names.retain(|name| !earlier_objects.contains_key(name) && name != WRITE_CHECK_NAME);
        ensure!(
            sender.is_none() && names.is_empty(),
            "{sender:?} has sent a PUT; the new objects are {names:?}"
        );
        Ok(())
    });
}
