//! One request ID gives one record and one txid.

use std::time::Duration;

use anyhow::ensure;
use logkv_client::{ErrorCode, v1};
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::Fault;
use logkv_simulator::workload::Write;
use logkv_simulator::world::{BucketFault, Effect, Method, RequestFilter};

use crate::support::{Scenario, run_scenario, use_short_retention};

/// Returns a put, which with `is_conditional` fails its own condition once it is applied.
fn create_write(scenario: &Scenario, is_conditional: bool) -> Write<'_> {
    let (workload, key) = (&scenario.workload, format!("c/{is_conditional}"));
    let conditions = is_conditional.then(|| v1::Condition::has_version(key.clone(), 0));
    let mutations = vec![workload.create_put(&key, 10)];
    workload.create_write(
        &workload.clients[0],
        &workload.tenants[0],
        Vec::from_iter(conditions),
        mutations,
    )
}

#[test]
fn retry_after_unacknowledged_commit_gets_original_txid() {
    run_scenario(
        |_| {},
        |scenario| async move {
            for is_conditional in [false, true] {
                let ((active, _), clients) =
                    (scenario.get_sequencers().await?, &scenario.workload.clients);
                let effect = Effect::DelayResponse(Duration::from_secs(5));
                scenario.affect_requests(Some(&active), (Method::Create, "log/"), effect, 300);
                let write = create_write(&scenario, is_conditional);
                let kill = async {
                    scenario.sleep_ms(200).await;
                    scenario
                        .inject_fault(&active, Fault::Kill(DiskState::Kept), Duration::from_secs(2))
                        .await;
                };
                let (first, ()) = futures::join!(write.send(&clients[1]), kill);
                ensure!(first? == write.send(&clients[2]).await?);
                scenario.sleep_ms(1000).await;
            }
            Ok(())
        },
    );
}

#[test]
fn retry_after_restart_of_everything_gets_original_txid() {
    run_scenario(
        |_| {},
        |scenario| async move {
            for is_conditional in [false, true] {
                let (write, clients) =
                    (create_write(&scenario, is_conditional), &scenario.workload.clients);
                let first = write.send(&clients[1]).await?;
                // The write is then indexed, and older than the request IDs that a restart restores.
                scenario.sleep_ms(15_000).await;
                scenario.restart_servers(DiskState::Empty, Duration::from_secs(1)).await;
                ensure!(first == write.send(&clients[2]).await?);
            }
            Ok(())
        },
    );
}

#[test]
fn request_id_that_table_no_longer_covers_is_refused() {
    run_scenario(use_short_retention, |scenario| async move {
        let (write, client) = (create_write(&scenario, false), &scenario.workload.clients[0]);
        write.send(client).await?;
        scenario.sleep_ms(9000).await;
        // A longer retention must not revive the ID.
        let longer = v1::SetRetentionRequest {
            retention_ms: 60_000,
            destroy_history: false,
            ..Default::default()
        };
        client.set_retention(longer).await?;
        let outcome = write.send(client).await.map_err(|error| error.get_code());
        ensure!(outcome == Err(ErrorCode::RequestIdExpired), "the outcome is {outcome:?}");
        Ok(())
    });
}

#[test]
fn client_whose_clock_drifts_keeps_writing() {
    run_scenario(use_short_retention, |scenario| async move {
        let (world, workload) = (&scenario.cluster.world, &scenario.workload);
        workload.stop_requests().await;
        // Each gives, on connections that stay open, the error of days of ordinary drift.
        for rate_ppm in [3_000_000, 100_000] {
            let previous_rate_ppm =
                world.replace_clock_rate(scenario.cluster.client_host, rate_ppm);
            scenario.sleep_ms(10_000).await;
            world.replace_clock_rate(scenario.cluster.client_host, previous_rate_ppm);
            // The history has no record of this tenant, and the library chooses the request ID.
            workload.clients[1].put("other", "key", "value").await?;
        }
        Ok(())
    });
}

#[test]
fn ambiguous_uploads_neither_fence_nor_repeat_a_batch() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let (epoch, delay) = (scenario.get_epoch().await?, Duration::from_millis(900));
            for effect in [
                Effect::Fail,
                Effect::Conflict,
                Effect::LoseResponse,
                Effect::DelayRequest(delay),
                Effect::DelayResponse(delay),
                Effect::ApplyAfterError(delay),
            ] {
                let fault = BucketFault {
                    filter: RequestFilter::new(Method::Create, "log/"),
                    probability: 0.5,
                    effect,
                };
                scenario.cluster.store.add_fault(fault, Duration::from_secs(3));
                scenario.require_write_during(scenario.sleep_ms(3000)).await?;
            }
            ensure!(
                scenario.get_epoch().await? == epoch,
                "the sequencer took its own upload for a fence"
            );
            Ok(())
        },
    );
}
