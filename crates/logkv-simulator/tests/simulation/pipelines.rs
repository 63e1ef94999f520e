//! A client whose requests exceed what one connection carries.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use logkv_client::Client;
use logkv_protocol::v1::{self, request::Operation};

use crate::support::{Scenario, run_scenario};

/// Returns the time that `get_count` concurrent gets of 1 KB take, divided by their count.
async fn measure_get_time(
    scenario: &Scenario,
    client: &Client,
    get_count: u32,
) -> Result<Duration> {
    let get = v1::GetRequest { tenant: "other".into(), key: "k".repeat(1000), as_of: None };
    let start = scenario.cluster.world.get_time();
    let execute_get = |_| client.execute(Operation::Get(get.clone()));
    let gets: FuturesUnordered<_> = (0..get_count).map(execute_get).collect();
    gets.try_for_each(async |_| Ok(())).await?;
    Ok((scenario.cluster.world.get_time() - start) / get_count)
}

/// A simulated connection carries 64 KiB in each round trip.
#[test]
fn blocked_client_opens_more_pipelines() {
    run_scenario(
        |settings| {
            (settings.node_count, settings.max_network_latency) = (1, Duration::from_millis(15))
        },
        |scenario| async move {
            let mut ratios = Vec::new();
            // Some clients send unary calls, which have one connection.
            while ratios.len() < 5 && ratios.iter().all(|ratio| *ratio > 0.8) {
                let client = scenario.cluster.create_client(None)?;
                measure_get_time(&scenario, &client, 1).await?;
                let initial_time = measure_get_time(&scenario, &client, 12_000).await?;
                let time = measure_get_time(&scenario, &client, 12_000).await?;
                ratios.push(time.div_duration_f64(initial_time));
            }
            ensure!(ratios.iter().any(|ratio| *ratio <= 0.8), "the time changed by {ratios:?}");
            Ok(())
        },
    );
}
