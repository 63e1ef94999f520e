//! One client that has the endpoints of a store and of its copy, and keeps adding to a counter and watching it
//! across a planned promotion.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::future::try_join_all;
use logkv_client::v1::{Mutation, WatchRequest};
use logkv_client::{Client, ClientConfig, Error, ErrorCode, Txid};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::Workload;
use crate::cluster::{ADMIN_TOKEN, Cluster};

const TENANT: &str = "moving";
const WRITER_COUNT: usize = 2;
const RETRY_DELAY: Duration = Duration::from_millis(300);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// The counter's value at each txid.
type Values = Mutex<BTreeMap<u64, i64>>;

/// No failure may say that the client has seen another history.
fn check_error(error: &Error) -> Result<()> {
    let code = error.get_code();
    let is_loss = matches!(code, ErrorCode::Unauthenticated | ErrorCode::FutureTxid);
    ensure!(!is_loss && error.previous_txid.is_none(), "the client was refused: {error}");
    Ok(())
}

/// Fails if the watch skips or repeats a value. It starts again if its history has expired during a fault.
async fn watch_counter(workload: &Workload, client: &Client, values: &Values) -> Result<()> {
    let (mut resume_txid, mut last_value) = (None, None);
    loop {
        let after = resume_txid.map(|txid| Txid(txid).into());
        let mut batches =
            client.watch(WatchRequest { tenant: TENANT.into(), selector: None, after });
        let error = loop {
            let batch = match batches.next().await.context("the watch has ended")? {
                Ok(batch) => batch,
                Err(error) => break error,
            };
            for transaction in batch.transactions {
                let text = transaction.changes[0].value.clone().context("the key was deleted")?;
                let value: i64 = str::from_utf8(&text)?.parse()?;
                let previous = last_value.replace(value).unwrap_or(value - 1);
                ensure!(value == previous + 1, "the watch returned {value} after {previous}");
                values.lock().insert(transaction.txid, value);
            }
            resume_txid = Some(batch.resume_txid);
        };
        check_error(&error)?;
        if error.get_code() == ErrorCode::HistoryExpired {
            (resume_txid, last_value) = (None, None);
        }
        workload.world.sleep(RETRY_DELAY).await;
    }
}

/// Runs until `stop`, and then until the watch has returned a later write.
pub(crate) async fn run_moving_client(
    workload: Arc<Workload>,
    clusters: [Arc<Cluster>; 2],
    stop: CancellationToken,
) -> Result<()> {
    let (world, nodes) =
        (&workload.world, [clusters[0].get_nodes(), clusters[1].get_nodes()].concat());
    let config =
        ClientConfig::new(nodes.iter().map(|node| node.get_url()).collect(), ADMIN_TOKEN.into());
    let process = world.create_process(clusters[0].client_host, "moving-client");
    let client = Client::connect(clusters[0].switch.create_environment(process), config)?;
    let (acknowledged, watched) = (Values::default(), Values::default());
    let add_repeatedly = async || -> Result<()> {
        loop {
            match client.apply_mutation(TENANT, Mutation::add("counter", 1)).await {
                Ok(response) => {
                    _ = acknowledged.lock().insert(response.txid, response.results[0].value)
                }
                Err(error) => check_error(&error)?,
            }
            world.sleep(workload.random.draw_duration(0..=600)).await;
        }
    };
    let wait_for_progress = async {
        let get_last_txid = |values: &Values| values.lock().keys().next_back().copied();
        let first_txid = get_last_txid(&acknowledged);
        while get_last_txid(&acknowledged).min(get_last_txid(&watched)) <= first_txid {
            world.sleep(RETRY_DELAY).await;
        }
    };
    let finish = async {
        stop.cancelled().await;
        world.run_with_timeout(RECOVERY_TIMEOUT, wait_for_progress).await
    };
    tokio::select! {
        biased;
        Err(error) = watch_counter(&workload, &client, &watched) => return Err(error),
        Err(error) = try_join_all([(); WRITER_COUNT].map(|()| add_repeatedly())) => return Err(error),
        outcome = finish => outcome.context("the client has not moved to the promoted copy")?,
    }
    let (mut values, acknowledged) = (watched.into_inner(), acknowledged.into_inner());
    for (txid, value) in acknowledged {
        let other = values.insert(txid, value).unwrap_or(value);
        ensure!(other == value, "txid {txid} returned {value}, and {other} in the watch");
    }
    ensure!(values.values().is_sorted_by(|a, b| a < b), "an add was lost: {values:?}");
    workload.count_event("moved clients");
    Ok(())
}
