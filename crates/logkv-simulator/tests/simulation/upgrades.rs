//! Adjacent releases run together, until the store enables the later one's version.
//!
//! Both run the same code here. `benchmarks/rolling-upgrade` runs two builds whose messages differ.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use logkv_client::v1::{GetRequest, Status, UpgradeFormatRequest};
use logkv_protocol::ErrorCode;
use logkv_simulator::cluster::{DiskState, Server};
use logkv_simulator::faults::Fault;
use logkv_storage::envelope::{FormatVersion, VersionRange};

use crate::support::{Scenario, run_scenario};

const CURRENT: u32 = FormatVersion::NEWEST.0;
const NEXT: u32 = CURRENT + 1;

fn install_release(server: &Server, newest: u32) {
    *server.format_versions.lock() =
        VersionRange { newest: FormatVersion(newest), ..VersionRange::SUPPORTED };
}

fn find_version(status: &Status, server: &Server) -> Option<u32> {
    let mut versions = status.newest_format_versions.iter();
    versions.find(|(name, _)| name.contains(&server.name)).map(|(_, version)| *version)
}

async fn restart_with_release(
    scenario: &Scenario,
    server: &Arc<Server>,
    newest: u32,
) -> Result<()> {
    install_release(server, newest);
    scenario.inject_fault(server, Fault::Shutdown, Duration::from_secs(4)).await;
    let has_returned = |status: &Status| find_version(status, server) == Some(newest);
    scenario.wait_for_status("the process has returned", has_returned).await?;
    scenario.sleep_ms(500).await;
    Ok(())
}

/// Starts every process again at once.
async fn replace_release(scenario: &Scenario, newest: u32) {
    for server in &scenario.cluster.servers {
        install_release(server, newest);
        scenario.cluster.start_server(server, DiskState::Kept);
    }
    scenario.sleep_ms(6000).await;
}

async fn upgrade_format(scenario: &Scenario) -> logkv_client::Result<()> {
    scenario.workload.clients[0].upgrade_format(UpgradeFormatRequest { format_version: NEXT }).await
}

async fn require_enabled_version(scenario: &Scenario, expected: u32) -> Result<()> {
    let actual = scenario.workload.clients[0].get_status().await?.format_version;
    ensure!(actual == expected, "format_version is {actual}; expected {expected}");
    Ok(())
}

/// Fails unless the upgrade is refused for exactly `servers`.
async fn require_refusal(scenario: &Scenario, servers: &[Arc<Server>]) -> Result<()> {
    let error = upgrade_format(scenario).await.err().context("the upgrade succeeded")?;
    ensure!(error.get_code() == ErrorCode::InvalidArgument, "{error}");
    for server in &scenario.cluster.servers {
        let is_expected = servers.iter().any(|other| other.name == server.name);
        ensure!(error.message.contains(&server.name) == is_expected, "{}: {error}", server.name);
    }
    require_enabled_version(scenario, CURRENT).await
}

/// Runs `step`, and fails if a write or a get fails meanwhile.
async fn require_success_during(
    scenario: &Scenario,
    step: impl Future<Output = Result<()>>,
) -> Result<()> {
    let send_requests = async {
        for tenant in scenario.workload.tenants.iter().cycle() {
            let (tenant, key) = (tenant.to_string(), "a/0".into());
            scenario.workload.clients[0].get(GetRequest { tenant, key, ..<_>::default() }).await?;
            scenario.put_value(0, "a/0").await?;
            scenario.sleep_ms(50).await;
        }
        anyhow::bail!("the workload has no tenant")
    };
    tokio::select! {
        biased;
        outcome = send_requests => outcome,
        outcome = step => outcome,
    }
}

#[test]
fn processes_upgrade_and_roll_back_in_any_order_without_a_failed_request() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let steps = async {
                let mut servers = scenario.cluster.servers.clone();
                servers.sort_by_cached_key(|_| scenario.random.draw_integer(0..=1000));
                for (index, server) in servers.iter().enumerate() {
                    require_refusal(&scenario, &servers[index..]).await?;
                    restart_with_release(&scenario, server, NEXT).await?;
                }
                restart_with_release(&scenario, &servers[0], CURRENT).await?;
                require_refusal(&scenario, &servers[..1]).await?;
                restart_with_release(&scenario, &servers[0], NEXT).await?;
                upgrade_format(&scenario).await?;
                require_enabled_version(&scenario, NEXT).await?;
                scenario.sleep_ms(1000).await;
                Ok(())
            };
            require_success_during(&scenario, steps).await
        },
    );
}

#[test]
fn earlier_release_serves_the_store_only_until_the_upgrade() {
    run_scenario(
        |settings| settings.sequencer_count = 1,
        |scenario| async move {
            for newest in [NEXT, CURRENT, NEXT] {
                replace_release(&scenario, newest).await;
                require_enabled_version(&scenario, CURRENT).await?;
            }
            require_success_during(&scenario, async { Ok(upgrade_format(&scenario).await?) })
                .await?;
            let epoch = scenario.get_epoch().await?;
            replace_release(&scenario, CURRENT).await;
            ensure!(scenario.get_epoch().await? == epoch, "the earlier release has claimed");
            replace_release(&scenario, NEXT).await;
            require_enabled_version(&scenario, NEXT).await
        },
    );
}

#[test]
fn absent_node_prevents_the_upgrade_and_a_paused_standby_never_claims_after_it() {
    run_scenario(
        |_| {},
        |scenario| async move {
            replace_release(&scenario, NEXT).await;
            let (cluster, nodes) = (&scenario.cluster, &scenario.cluster.get_nodes()[..1]);
            cluster.world.kill_process(nodes[0].get_process());
            scenario.sleep_ms(2000).await;
            scenario.workload.clients[0].request_handoff().await?;
            scenario.sleep_ms(1000).await;
            require_refusal(&scenario, nodes).await?;
            cluster.start_server(&nodes[0], DiskState::Kept);
            let (active, standby) = scenario.get_sequencers().await?;
            restart_with_release(&scenario, &standby, CURRENT).await?;
            cluster.world.pause_process(standby.get_process(), Duration::from_secs(10));
            scenario.sleep_ms(6000).await;
            upgrade_format(&scenario).await?;
            let epoch = scenario.get_epoch().await?;
            cluster.world.kill_process(active.get_process());
            scenario.sleep_ms(9000).await;
            ensure!(scenario.get_epoch().await? == epoch, "the earlier release has claimed");
            replace_release(&scenario, NEXT).await;
            require_enabled_version(&scenario, NEXT).await
        },
    );
}
