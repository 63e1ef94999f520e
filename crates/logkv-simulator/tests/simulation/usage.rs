//! Usage and storage quotas. Every run also compares the billed writes with the log.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use logkv_client::v1::{self, Mutation, TenantUsage};
use logkv_client::{Client, ErrorCode};
use logkv_protocol::{Timestamp, Txid};
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::Fault;
use logkv_simulator::restores::RestoreOptions;
use logkv_simulator::world::{Effect, Method};

use crate::support::{Scenario, run_scenario, use_short_retention};

/// The workload does not use it.
const TENANT: &str = "billed";
const HOUR_US: u64 = 3_600_000_000;
const QUOTA_BYTES: u64 = 100_000;

async fn read_usage(scenario: &Scenario, times: [&str; 2]) -> Result<v1::GetUsageResponse> {
    let ([from_time, to_time], tenant) = (times.map(String::from), Some(TENANT.into()));
    let request = v1::GetUsageRequest { tenant, from_time, to_time, ..Default::default() };
    let read = || scenario.workload.clients[0].get_usage(request.clone());
    scenario.wait_until("the usage is readable", read).await
}

async fn get_value(client: &Client, key: &str) -> logkv_client::Result<v1::GetResponse> {
    client.get(v1::GetRequest { tenant: TENANT.into(), key: key.into(), as_of: None }).await
}

async fn kill_active_sequencer(scenario: &Scenario) -> Result<()> {
    let (active, _) = scenario.get_sequencers().await?;
    scenario.inject_fault(&active, Fault::Kill(DiskState::Kept), Duration::from_secs(3)).await;
    Ok(())
}

async fn delete_tenant(admin: &Client) -> Result<()> {
    let request = v1::DeleteTenantRequest {
        tenant: TENANT.into(),
        destroy_history: true,
        ..Default::default()
    };
    Ok(admin.delete_tenant(request).await.map(drop)?)
}

#[test]
fn each_kind_of_read_counts_once_through_forwarding_and_takeovers() {
    run_scenario(
        |settings| (settings.node_count, settings.requests_per_s) = (4, 2),
        |scenario| async move {
            let (workload, tenant) = (&scenario.workload, || TENANT.to_owned());
            let mut watches = Vec::new();
            for client in &workload.clients {
                let mut watch =
                    client.watch(v1::WatchRequest { tenant: tenant(), ..Default::default() });
                watch.try_next().await?;
                watches.push(watch);
            }
            let txid = workload.clients[0].put(TENANT, "key", "value").await?.txid;
            let from = Some(Txid(txid - 1).into());
            for client in &workload.clients {
                get_value(client, "key").await?;
                get_value(client, "key").await?;
                get_value(client, "absent").await?;
                let keys = vec!["key".into(), "absent".into()];
                client
                    .batch_get(v1::BatchGetRequest { tenant: tenant(), keys, as_of: None })
                    .await?;
                client.scan(v1::ScanRequest { tenant: tenant(), ..Default::default() }).await?;
                client
                    .diff(v1::DiffRequest {
                        tenant: tenant(),
                        from: from.clone(),
                        ..Default::default()
                    })
                    .await?;
                scenario.sleep_ms(scenario.random.draw_integer(0..=5000)).await;
                kill_active_sequencer(&scenario).await?;
                scenario.sleep_ms(3000).await;
            }
            scenario.sleep_ms(10_000).await;
            scenario.restart_servers(DiskState::Empty, Duration::ZERO).await;
            let client_count = workload.clients.len() as u64;
            let expected = TenantUsage {
                tenant: tenant(),
                write_count: 1,
                written_bytes: 8,
                read_count: 6 * client_count,
                read_bytes: 40 * client_count,
                watch_event_count: client_count,
                size_bytes: 8,
                ..Default::default()
            };
            let actual = read_usage(&scenario, ["", ""]).await?.tenants;
            ensure!(actual == [expected.clone()], "the usage is {actual:?}; expected {expected:?}");
            Ok(())
        },
    );
}

#[test]
fn hours_and_deleted_tenants_outlast_the_retention_and_a_restore() {
    run_scenario(use_short_retention, |scenario| async move {
        let admin = &scenario.workload.clients[0];
        scenario.workload.stop_requests().await;
        admin.put(TENANT, "a", "12").await?;
        let now = Timestamp::from(scenario.cluster.world.get_wall_time());
        let hour_end = Timestamp(now.0.next_multiple_of(HOUR_US));
        scenario.cluster.world.sleep(hour_end - now + Duration::from_secs(10)).await;
        let hour_end = hour_end.to_string();
        let first_hour = read_usage(&scenario, ["", &hour_end]).await?;
        ensure!(first_hour.is_final, "an idle store has not ended the hour");
        admin.put(TENANT, "b", "123").await?;
        delete_tenant(admin).await?;
        let write_slowly = async {
            // At least every second write causes an archive, which the second next one deletes.
            for _ in 0..10 {
                admin.put(TENANT, "c", "1").await?;
                scenario.sleep_ms(15_000).await;
            }
            anyhow::Ok(())
        };
        scenario.require_deletion_during(&["log/", "snapshots/usage/"], write_slowly).await??;
        // A backup does not need the archive of an hour.
        let objects = scenario.cluster.store.get_objects();
        let hour_name = objects.list("snapshots/usage/", "", 1).await?.remove(0).name;
        let bytes = objects.get(&hour_name, None).await?;
        objects.delete(std::slice::from_ref(&hour_name)).await?;
        scenario.cluster.back_up_store().await.context("without the archive of an hour")?;
        objects.create(&hour_name, bytes).await?;
        let (copy, options) =
            (scenario.take_backup().await?, RestoreOptions::from_random(&scenario.random));
        let restored = Scenario(scenario.restore_copy(&copy, options).await?);
        for (times, expected) in [
            (["", &hour_end], vec![(true, 1, 3, 3)]),
            ([&hour_end, ""], vec![(true, 1, 4, 0), (false, 10, 20, 2)]),
            (["", ""], vec![(true, 2, 7, 0), (false, 10, 20, 2)]),
        ] {
            let rows = read_usage(&restored, times).await?.tenants.into_iter();
            let actual =
                Vec::from_iter(rows.map(|row| {
                    (row.is_deleted, row.write_count, row.written_bytes, row.size_bytes)
                }));
            ensure!(actual == expected, "{times:?} has {actual:?}; expected {expected:?}");
        }
        Ok(())
    });
}

async fn set_quota(admin: &Client, storage_bytes: u64) -> Result<()> {
    let limits =
        Some(v1::TenantLimits { storage_bytes: Some(storage_bytes), ..Default::default() });
    let request =
        v1::SetTenantLimitsRequest { tenant: TENANT.into(), limits, ..Default::default() };
    Ok(admin.set_tenant_limits(request).await?)
}

/// Puts a row of 1% of the quota.
async fn put_row(client: &Client, index: usize) -> logkv_client::Result<v1::WriteResponse> {
    client.put(TENANT, format!("{index:04}"), vec![0; 996]).await
}

fn require_refusal(outcome: logkv_client::Result<v1::WriteResponse>) -> Result<()> {
    let error = outcome.err().context("the write was applied")?;
    ensure!(error.get_code() == ErrorCode::QuotaExceeded, "the error is {error}");
    Ok(())
}

async fn wait_for_refusal(scenario: &Scenario) -> Result<()> {
    let attempt = || async { require_refusal(put_row(&scenario.workload.clients[0], 0).await) };
    scenario.wait_until("a put is refused", attempt).await
}

#[test]
fn quota_refuses_puts_only_while_the_live_keys_exceed_it() {
    run_scenario(
        |settings| settings.requests_per_s = 2,
        |scenario| async move {
            let admin = &scenario.workload.clients[0];
            set_quota(admin, QUOTA_BYTES).await?;
            for index in 0..400 {
                put_row(admin, index % 99).await?;
                scenario.sleep_ms(50).await;
            }
            futures::future::join_all((99..103).map(|index| put_row(admin, index))).await;
            wait_for_refusal(&scenario).await?;
            let add = v1::Add { key: "counter".into(), delta: 1, ..Default::default() };
            require_refusal(admin.apply_mutation(TENANT, add).await)?;
            let mutations = vec![Mutation::delete("0001"), Mutation::put("a", "")];
            let request =
                v1::TransactRequest { tenant: TENANT.into(), mutations, ..Default::default() };
            require_refusal(admin.transact(request).await)?;
            kill_active_sequencer(&scenario).await?;
            for index in 100..103 {
                require_refusal(put_row(admin, 0).await)?;
                admin.delete(TENANT, format!("{index:04}")).await?;
            }
            put_row(admin, 0).await.context("directly after the deletes")?;
            set_quota(admin, QUOTA_BYTES / 2).await?;
            wait_for_refusal(&scenario).await?;
            scenario.restart_servers(DiskState::Empty, Duration::ZERO).await;
            scenario.wait_until_serving().await?;
            require_refusal(put_row(admin, 0).await)?;
            set_quota(admin, QUOTA_BYTES).await?;
            put_row(admin, 0).await.context("directly after the quota was raised")?;
            set_quota(admin, 1).await?;
            wait_for_refusal(&scenario).await?;
            delete_tenant(admin).await?;
            set_quota(admin, QUOTA_BYTES / 2).await?;
            put_row(admin, 0).await.map(drop).context("in the name's next tenant")
        },
    );
}

#[test]
fn quota_applies_and_status_reports_the_lag_while_nothing_can_be_counted() {
    run_scenario(
        |settings| {
            use_short_retention(settings);
            settings.requests_per_s = 2;
        },
        |scenario| async move {
            let admin = &scenario.workload.clients[0];
            set_quota(admin, QUOTA_BYTES).await?;
            put_row(admin, 0).await?;
            scenario.sleep_ms(30_000).await;
            // The successor cannot load the totals.
            scenario.affect_requests(None, (Method::Get, "snapshots/usage/"), Effect::Fail, 90_000);
            kill_active_sequencer(&scenario).await?;
            scenario.sleep_ms(20_000).await;
            futures::future::join_all((1..110).map(|index| put_row(admin, index))).await;
            scenario.sleep_ms(30_000).await;
            require_refusal(put_row(admin, 0).await)?;
            let problems = admin.get_status().await?.problems;
            ensure!(problems.iter().any(|text| text.contains("s behind the log")), "{problems:?}");
            scenario.sleep_ms(40_000).await;
            scenario.wait_until_healthy().await
        },
    );
}

#[test]
fn billed_size_is_exact_for_many_keys_of_uneven_sizes_and_after_deletes() {
    const KEY_COUNT: usize = 10_000;
    run_scenario(
        |settings| (settings.requests_per_s, settings.index) = (2, Default::default()),
        |scenario| async move {
            let client = &scenario.workload.clients[0];
            let get_length = |index: usize| if index % 997 == 500 { 20_000 } else { index % 7 };
            let indexes = Vec::from_iter(0..KEY_COUNT);
            for deleted_count in [0, 300, KEY_COUNT - 200] {
                let changed_count = if deleted_count == 0 { KEY_COUNT } else { deleted_count };
                for indexes in indexes[..changed_count].chunks(500) {
                    let create_mutation = |index: &usize| {
                        let value =
                            (deleted_count == 0).then(|| vec![0; get_length(*index)].into());
                        Mutation::put_or_delete(format!("{index:05}"), value)
                    };
                    let (tenant, mutations) =
                        (TENANT.into(), indexes.iter().map(create_mutation).collect());
                    let request = v1::TransactRequest { tenant, mutations, ..Default::default() };
                    client.transact(request).await?;
                }
                let expected: usize =
                    (deleted_count..KEY_COUNT).map(|index| 5 + get_length(index)).sum();
                let check_size = || async {
                    let rows = read_usage(&scenario, ["", ""]).await?.tenants;
                    let actual = rows.first().map(|row| row.size_bytes as usize);
                    ensure!(
                        actual == Some(expected),
                        "size_bytes is {actual:?}; expected {expected}"
                    );
                    Ok(())
                };
                scenario.wait_until("the size is exact", check_size).await?;
            }
            Ok(())
        },
    );
}

#[test]
fn last_txid_of_a_tenant_outlasts_the_expiry_of_its_last_delete() {
    run_scenario(use_short_retention, |scenario| async move {
        let admin = &scenario.workload.clients[0];
        put_row(admin, 0).await?;
        put_row(admin, 1).await?;
        let expected = admin.delete(TENANT, "0001").await?.txid;
        for _ in 0..3 {
            let rows = admin.list_tenants(v1::ListTenantsRequest::default()).await?.tenants;
            let actual = rows.iter().find(|row| row.tenant == TENANT).map(|row| row.last_txid);
            ensure!(actual == Some(expected), "last_txid is {actual:?}; expected {expected}");
            kill_active_sequencer(&scenario).await?;
            scenario.sleep_ms(20_000).await;
        }
        Ok(())
    });
}
