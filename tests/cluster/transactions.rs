//! Conditional transactions are serializable across nodes, interfaces and handoffs.

use futures::future::join_all;
use logkv_client::{Client, ErrorCode, v1};
use reqwest::{Method, StatusCode};
use rustix::process::Signal;

use crate::support::{
    Cluster, create_get_request, read_history, read_snapshot, require_retryable, run_with_timeout,
};

const ACCOUNT_COUNT: usize = 4;
const TRANSFERS_PER_CLIENT: usize = 25;

fn parse_number(value: &[u8]) -> i64 {
    str::from_utf8(value).unwrap().parse().unwrap()
}

/// Moves one unit between two accounts, and starts again whenever one of them has changed.
async fn transfer_unit(client: &Client, from: usize, to: usize) {
    loop {
        let Ok(accounts) = read_snapshot(client, "bank", "", None).await.map_err(require_retryable)
        else {
            continue;
        };
        assert_eq!(accounts.values().map(|(value, _)| parse_number(value)).sum::<i64>(), 0);
        let request_id = client.create_request_id().to_bytes();
        let mut request =
            v1::TransactRequest { tenant: "bank".into(), request_id, ..<_>::default() };
        for (key, change) in [(from.to_string(), -1), (to.to_string(), 1)] {
            let (balance, txid) =
                accounts.get(&key).map_or((0, 0), |(value, txid)| (parse_number(value), *txid));
            request.conditions.push(v1::Condition::has_version(key.clone(), txid));
            request.mutations.push(v1::Mutation::put(key, (balance + change).to_string()));
        }
        loop {
            match client.transact(request.clone()).await {
                Ok(_) => return,
                Err(error) if error.get_code() == ErrorCode::ConditionFailed => break,
                Err(error) => drop(require_retryable(error)),
            }
        }
    }
}

#[tokio::test]
async fn concurrent_transfers_are_each_applied_once_across_handoffs() {
    let cluster = Cluster::start(&[]).await;
    let clients = cluster.create_node_clients();
    // Client `index` pays from account `index` into the last account.
    let transfers = clients.iter().enumerate().map(async |(index, client)| {
        for transfer_index in 0..TRANSFERS_PER_CLIENT {
            transfer_unit(client, index, ACCOUNT_COUNT - 1).await;
            if index == 0 && transfer_index % 8 == 4 {
                cluster
                    .restart_process(cluster.get_active_sequencer().await.pid, Signal::KILL)
                    .await;
            }
        }
    });
    run_with_timeout("the transfers are complete", join_all(transfers)).await;
    let accounts = read_snapshot(&clients[0], "bank", "", None).await.unwrap();
    let balances: Vec<_> = accounts.values().map(|(value, _)| parse_number(value)).collect();
    assert_eq!(balances, [-1, -1, -1, 3].map(|factor| factor * TRANSFERS_PER_CLIENT as i64));
    assert_eq!(
        read_history(&clients[1], "bank", "", 0).await.unwrap().len(),
        3 * TRANSFERS_PER_CLIENT
    );
}

/// Each side writes its key only if the other side's key is absent, so at most one may succeed.
#[tokio::test]
async fn write_skew_is_prevented_between_http_and_grpc() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.create_node_clients().swap_remove(0);
    let url = format!("{}/v1/tenants/acme/transactions", cluster.get_node(1).url);
    for round in 0..40 {
        let (grpc_key, http_key) = (format!("{round}/grpc"), format!("{round}/http"));
        let grpc_request = v1::TransactRequest {
            tenant: "acme".into(),
            conditions: vec![v1::Condition::has_version(http_key.clone(), 0)],
            mutations: vec![v1::Mutation::put(&grpc_key, "")],
            ..<_>::default()
        };
        let http_request =
            cluster.create_http_request(Method::POST, &url).json(&serde_json::json!({
                "conditions": [{"key": grpc_key, "txid": 0}],
                "mutations": [{"op": "put", "key": http_key, "value": ""}],
            }));
        let (http_response, grpc_result) =
            tokio::join!(http_request.send(), client.transact(grpc_request));
        let loser_key = match (
            grpc_result.map_err(|error| error.get_code()),
            http_response.unwrap().status(),
        ) {
            (Ok(_), StatusCode::PRECONDITION_FAILED) => http_key,
            (Err(ErrorCode::ConditionFailed), StatusCode::OK) => grpc_key,
            outcomes => panic!("expected exactly one success; got {outcomes:?}"),
        };
        assert_eq!(
            client.get(create_get_request("acme", &loser_key, None)).await.unwrap().value,
            None
        );
    }
}
