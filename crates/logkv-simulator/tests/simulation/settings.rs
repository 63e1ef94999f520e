//! An operator's change applies at most once and never over a later one, and "not applied" is true.

use std::time::Duration;

use anyhow::ensure;
use logkv_client::{ErrorCode, v1};
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::{Direction, Peers};
use logkv_simulator::world::{Effect, Method};

use crate::support::{Scenario, run_scenario};

/// Cuts the first node, which the client at index 1 uses, off from the other servers.
fn isolate_first_node(scenario: &Scenario, duration_s: u64) {
    let (host, duration) = (scenario.cluster.get_nodes()[0].host, Duration::from_secs(duration_s));
    scenario.block_links(host, Peers::Servers, Direction::Both, duration);
}

#[test]
fn change_whose_reply_is_lost_is_not_repeated_over_a_later_one() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let (workload, delay) = (&scenario.workload, Duration::from_millis(150));
            scenario.affect_requests(
                None,
                (Method::Create, "log/"),
                Effect::DelayRequest(delay),
                300,
            );
            let (first, second) =
                futures::join!(workload.change_limit(&workload.clients[1]), async {
                    scenario.sleep_ms(100).await;
                    isolate_first_node(&scenario, 4);
                    scenario.sleep_ms(2000).await;
                    workload.change_limit(&workload.clients[2]).await
                });
            Ok(first.and(second)?)
        },
    );
}

#[test]
fn deletion_that_is_delayed_past_another_spares_the_next_tenant() {
    run_scenario(
        |_| {},
        |scenario| async move {
            // The history has no record of this tenant.
            let client = &scenario.workload.clients[0];
            let create_request = || v1::DeleteTenantRequest {
                tenant: "other".into(),
                destroy_history: true,
                request_id: client.create_request_id().to_bytes(),
                settings_version: None,
            };
            let delayed_deletion = create_request();
            let delayed_retention = v1::SetTenantRetentionRequest {
                tenant: "other".into(),
                retention_ms: Some(1000),
                destroy_history: true,
                request_id: client.create_request_id().to_bytes(),
                settings_version: None,
            };
            scenario.sleep_ms(100).await;
            client.delete_tenant(create_request()).await?;
            client.put("other", "key", "value").await?;
            let outcomes = [
                client.delete_tenant(delayed_deletion).await.map(drop),
                client.set_tenant_retention(delayed_retention).await,
            ];
            let codes = outcomes.map(|outcome| outcome.map_err(|error| error.get_code()));
            ensure!(codes == [Err(ErrorCode::ConditionFailed); 2], "the outcomes are {codes:?}");
            Ok(())
        },
    );
}

#[test]
fn repeat_that_reaches_no_node_is_undecided() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let (workload, client) = (&scenario.workload, &scenario.workload.clients[0]);
            let mutations = vec![workload.create_put("c/0", 10)];
            let write = workload.create_write(client, &workload.tenants[0], Vec::new(), mutations);
            write.send(client).await?;
            let request_id = client.create_request_id().to_bytes();
            let deletion = v1::DeleteTenantRequest {
                tenant: "other".into(),
                destroy_history: true,
                request_id,
                settings_version: None,
            };
            client.delete_tenant(deletion.clone()).await?;
            let outage = scenario.restart_servers(DiskState::Kept, Duration::from_secs(20));
            let ((), outcomes) = futures::join!(outage, async {
                scenario.sleep_ms(1000).await;
                let (write, deletion) =
                    futures::join!(write.send(client), client.delete_tenant(deletion));
                [write.map(drop), deletion.map(drop)]
            });
            let codes = outcomes.map(|outcome| outcome.map_err(|error| error.get_code()));
            ensure!(codes == [Err(ErrorCode::OutcomeUnknown); 2], "the outcomes are {codes:?}");
            Ok(())
        },
    );
}

#[test]
fn repeated_add_of_a_deleted_tenant_gets_a_final_answer_with_its_txid() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let client = &scenario.workload.clients[0];
            let add = v1::TransactRequest {
                tenant: "other".into(),
                mutations: vec![
                    v1::Add { key: "key".into(), delta: 1, min: None, max: None }.into(),
                ],
                request_id: client.create_request_id().to_bytes(),
                ..Default::default()
            };
            let txid = client.transact(add.clone()).await?.txid;
            let (tenant, destroy_history) = ("other".into(), true);
            let deletion =
                v1::DeleteTenantRequest { tenant, destroy_history, ..Default::default() };
            client.delete_tenant(deletion).await?;
            let outcome =
                client.transact(add).await.map_err(|error| (error.get_code(), error.txid));
            let expected = Err((ErrorCode::RequestIdExpired, Some(txid)));
            ensure!(outcome == expected, "the outcome is {outcome:?}");
            Ok(())
        },
    );
}
