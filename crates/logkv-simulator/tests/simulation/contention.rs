//! Many clients on one key.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use logkv_client::v1::{Condition, GetRequest, Mutation};

use crate::support::{Scenario, run_scenario};

#[test]
fn concurrent_adds_share_commits_and_keep_their_results_across_a_handoff() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let (workload, clients) = (&scenario.workload, &scenario.workload.clients);
            let create_add = |_| {
                let mutations = vec![Mutation::add("c/n", 1)];
                workload.create_write(&clients[0], &workload.tenants[0], Vec::new(), mutations)
            };
            let adds: Vec<_> = (0..100).map(create_add).collect();
            let send_all = |first_index| {
                let pairs = adds.iter().zip(clients.iter().cycle().skip(first_index));
                try_join_all(pairs.map(|(add, client)| add.send(client)).collect::<Vec<_>>())
            };
            let mut responses = send_all(0).await?;
            clients[0].request_handoff().await?;
            ensure!(send_all(1).await? == responses);
            responses.sort_by_key(|response| response.txid);
            ensure!(responses.iter().map(|response| response.results[0].value).eq(1..=100));
            responses.dedup_by_key(|response| response.commit_time_us);
            ensure!(responses.len() < 50, "100 adds took {} commits", responses.len());
            Ok(())
        },
    );
}

#[test]
fn condition_on_an_absent_key_commits_while_others_delete_it() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let delete_later = async |delay_ms| {
                scenario.sleep_ms(delay_ms).await;
                scenario.send_write(Vec::new(), Mutation::delete("c/lock")).await
            };
            let create = async {
                scenario.sleep_ms(50).await;
                let conditions = vec![Condition::has_version("c/lock", 0)];
                scenario.send_write(conditions, scenario.workload.create_put("c/lock", 1)).await
            };
            let deletes: Vec<_> = (0..500).step_by(2).map(&delete_later).collect();
            let (txid, delete_txids) = futures::try_join!(create, try_join_all(deletes))?;
            ensure!(Some(&txid) < delete_txids.iter().max(), "it waited for the last delete");
            Ok(())
        },
    );
}

/// Returns how many conditional updates succeed for a client that is `delay_ms` slower than others.
async fn count_updates(scenario: &Scenario, delay_ms: u64) -> Result<u32> {
    let (workload, world) = (&scenario.workload, &scenario.cluster.world);
    let (end_time, mut count) = (world.get_time() + Duration::from_secs(6), 0);
    let get = GetRequest { tenant: workload.tenants[0].clone(), key: "c/k".into(), as_of: None };
    while world.get_time() < end_time {
        let txid = workload.clients[0].get(get.clone()).await?.txid;
        scenario.sleep_ms(delay_ms).await;
        let conditions = vec![Condition::has_version(get.key.clone(), txid)];
        count +=
            u32::from(scenario.send_write(conditions, workload.create_put("c/k", 1)).await.is_ok());
    }
    Ok(count)
}

#[test]
fn slower_clients_win_a_share_of_the_conditional_updates() {
    run_scenario(
        |settings| (settings.requests_per_s, settings.bucket_latency_ms) = (5, 20..=30),
        |scenario| async move {
            let clients = [0, 3, 3, 4].map(|delay_ms| count_updates(&scenario, delay_ms));
            let counts = join_all(clients).await.into_iter().collect::<Result<Vec<_>>>()?;
            let total: u32 = counts.iter().sum();
            ensure!(counts.iter().all(|count| 16 * count > total), "the counts are {counts:?}");
            Ok(())
        },
    );
}
