//! Times to live that outlast a segment, a shard, every process or a step of the clocks.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use logkv_client::v1::GetRequest;
use logkv_simulator::Settings;
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::WallClocks;
use logkv_simulator::world::{Effect, Method};

use crate::support::{Scenario, run_scenario, use_short_retention};

/// Puts a key with a time to live of 40 s, runs `step`, and checks how long the key lives in true time.
async fn require_lifetime(
    scenario: &Scenario,
    expected_s: Range<u64>,
    step: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (workload, world) = (&scenario.workload, &scenario.cluster.world);
    let (start_time, put) = (world.get_time(), workload.create_put("c/session", 1));
    scenario.send_write(Vec::new(), put.with_ttl(Duration::from_secs(40))).await?;
    step.await?;
    let require_absence = || async {
        let (tenant, key) = (workload.tenants[0].clone(), "c/session".into());
        ensure!(workload.clients[0].get(GetRequest { tenant, key, as_of: None }).await?.txid == 0);
        Ok(())
    };
    scenario.wait_until("the key has expired", require_absence).await?;
    let lifetime = world.get_time() - start_time;
    ensure!(expected_s.contains(&lifetime.as_secs()), "the key expired after {lifetime:?}");
    Ok(())
}

#[test]
fn timer_survives_splits_the_deletion_of_its_segment_and_a_restart() {
    let configure = |settings: &mut Settings| {
        use_short_retention(settings);
        (settings.sequencer.shard_count, settings.sequencer.split_size_bytes) = (1, 300);
        (settings.tenant_count, settings.index.key_file_entry_count) = (6, 3);
        settings.requests_per_s = 10;
    };
    let summary = run_scenario(configure, |scenario| async move {
        let step = async {
            scenario.require_deletion_during(&["log/"], scenario.sleep_ms(32_000)).await?;
            scenario.restart_servers(DiskState::Empty, Duration::from_secs(1)).await;
            Ok(())
        };
        require_lifetime(&scenario, 40..44, step).await
    });
    assert!(summary.get_count("splits") > 0);
}

#[test]
fn forward_step_of_every_clock_expires_nothing_early() {
    run_scenario(
        |settings| settings.requests_per_s = 5,
        |scenario| async move {
            let step = async {
                scenario.set_clock_offsets(WallClocks::All, 50_000);
                Ok(())
            };
            // The step is measured on the bucket's clock, which has a resolution of one second.
            require_lifetime(&scenario, 38..44, step).await?;
            require_lifetime(&scenario, 40..44, async { Ok(()) }).await
        },
    );
}

#[test]
fn key_expires_while_its_indexer_prefetches() {
    let configure = |settings: &mut Settings| {
        (settings.requests_per_s, settings.cache_capacity_bytes) = (5, 64 << 20);
        (settings.sequencer.shard_count, settings.index.inline_value_bytes) = (1, 64);
    };
    run_scenario(configure, |scenario| async move {
        let step = async {
            scenario.send_write(Vec::new(), scenario.workload.create_put("c/large", 1000)).await?;
            // The workload may take seconds to stop, and the restart must precede the expiry.
            let stop_requests = async {
                scenario.sleep_ms(25_000).await;
                scenario.workload.stop_requests().await
            };
            futures::join!(scenario.sleep_ms(35_000), stop_requests);
            // Only the large values are in these files.
            for name_part in [".values", ".transactions"] {
                scenario.affect_requests(
                    None,
                    (Method::Get, name_part),
                    Effect::DelayResponse(Duration::from_secs(60)),
                    10_000,
                );
            }
            scenario.restart_servers(DiskState::Empty, Duration::from_secs(1)).await;
            Ok(())
        };
        require_lifetime(&scenario, 40..44, step).await
    });
}
