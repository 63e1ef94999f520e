//! What must happen once the faults have ended. The requests here are checked like all others.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use logkv_client::v1::Status;
use logkv_client::{Client, ErrorCode, KeySelector};

use logkv_log::format::CHECKPOINT_PREFIX;
use logkv_log::state::Checkpoint;
use logkv_protocol::RequestId;
use logkv_protocol::limits::MAX_REQUEST_ID_LEAD;
use logkv_storage::envelope::Stored;

use super::CommittedLog;
use crate::Simulation;
use crate::cluster::DiskState;
use crate::workload::Snapshot;

/// Above the longest delay of a late bucket request plus the longest backoff of a standby.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// The documented limit on deleting an expired segment, after the longest short retention.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(60 + 20);
/// A request ID that leads the commit clock by more keeps no segment.
const MAX_BLOCKING_LEAD: Duration = Duration::from_secs(2 * 3600);
/// The commit clock follows a step of [`MAX_BLOCKING_LEAD`] after 6 minutes.
const HELD_STEP_TIMEOUT: Duration = Duration::from_secs(360 + 20);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The last of `histories` must recover. The requests to the lost ones must only end.
pub(crate) async fn check_liveness(histories: &[&Arc<Simulation>]) -> Result<()> {
    let (last, lost_histories) = histories.split_last().expect("a run has a history");
    check_recovery(last).await?;
    for lost in lost_histories {
        let requests = lost.workload.wait_for_requests_and_watches();
        let requests = lost.cluster.world.run_with_timeout(RECOVERY_TIMEOUT * 2, requests);
        requests.await.context("a request to a lost cluster does not complete")?;
    }
    Ok(())
}

async fn check_recovery(simulation: &Simulation) -> Result<()> {
    let (cluster, workload) = (&simulation.cluster, &simulation.workload);
    simulation.wait_until_serving().await?;
    let requests = cluster.world.run_with_timeout(RECOVERY_TIMEOUT * 2, workload.stop_requests());
    requests.await.context("a request does not complete")?;
    simulation.wait_until_serving().await?;
    simulation.wait_for_timers().await?;
    let watches = cluster.world.run_with_timeout(RECOVERY_TIMEOUT, workload.finish_watches());
    watches.await.context("a watch does not reach the head")?;
    let is_healthy = |status: &Status| {
        status.tail_record_count == 0 && status.nodes.len() == cluster.settings.node_count
    };
    simulation
        .wait_for_status("every node is connected and the tail is indexed", is_healthy)
        .await?;
    if cluster.settings.waits_for_expiry {
        check_expiry(simulation).await?;
    }
    // Only the bucket can answer now.
    simulation.restart_servers(DiskState::Empty, Duration::ZERO).await;
    try_join_all(workload.tenants.iter().map(|tenant| read_tenant(simulation, tenant))).await?;
    simulation.check_write_usage().await?;
    // With the servers down, no object is deleted while it is being verified.
    cluster.servers.iter().for_each(|server| cluster.world.kill_process(server.get_process()));
    let problems = cluster.verify_store().await?;
    ensure!(problems.is_empty(), "the store is inconsistent: {problems:?}");
    Ok(())
}

impl Simulation {
    /// Repeats `attempt` until it succeeds. Fails with its last error after a minute.
    pub async fn wait_until<T, E, F>(&self, description: &str, attempt: impl Fn() -> F) -> Result<T>
    where
        E: Into<anyhow::Error>,
        F: Future<Output = Result<T, E>>,
    {
        self.retry_until_timeout(RECOVERY_TIMEOUT, description, attempt).await
    }

    async fn retry_until_timeout<T, E, F>(
        &self,
        timeout: Duration,
        description: &str,
        attempt: impl Fn() -> F,
    ) -> Result<T>
    where
        E: Into<anyhow::Error>,
        F: Future<Output = Result<T, E>>,
    {
        let world = &self.cluster.world;
        let deadline = world.get_time() + timeout;
        loop {
            let error: anyhow::Error = match world.run_with_timeout(timeout, attempt()).await {
                Some(Ok(output)) => return Ok(output),
                Some(Err(error)) => error.into(),
                None => bail!("timed out in one attempt at: {description}"),
            };
            if world.get_time() > deadline {
                return Err(error.context(format!("timed out waiting until {description}")));
            }
            world.sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until every client has written and read every tenant.
    pub async fn wait_until_serving(&self) -> Result<()> {
        let workload = &self.workload;
        let check_client = |(client, tenant): (Client, String)| async move {
            self.wait_until("a put succeeds", || workload.put_value(&client, &tenant, "c/0"))
                .await?;
            self.wait_until("a get succeeds", || {
                workload.get_value(&client, &tenant, "c/0", Snapshot::Latest)
            })
            .await
        };
        let pairs = workload.clients.iter().flat_map(|client| {
            workload.tenants.iter().map(|tenant| (client.clone(), tenant.clone()))
        });
        let checks: Vec<_> = pairs.map(check_client).collect();
        try_join_all(checks).await.map(drop)
    }

    /// Waits until every version with a time to live has expired, and every timer has fired.
    pub async fn wait_for_timers(&self) -> Result<()> {
        self.wait_until("every timer has fired", || async {
            let log = CommittedLog::read(&self.cluster.store.copy_archive())?;
            let (versions, timers) = (log.check_expiries()?.pending, log.timers);
            ensure!(versions.is_empty() && timers.is_empty(), "{versions:?} and {timers:?} remain");
            Ok(())
        })
        .await
    }

    /// Waits for a status that satisfies `is_expected`.
    pub async fn wait_for_status(
        &self,
        description: &str,
        is_expected: impl Fn(&Status) -> bool,
    ) -> Result<Status> {
        self.wait_until(description, || async {
            let status = self.workload.clients[0].get_status().await?;
            ensure!(is_expected(&status), "the status is {status:?}");
            Ok(status)
        })
        .await
    }
}

/// Waits while a clock step is held back and a request ID from beyond it keeps a segment. That ID cannot
/// expire before the commit clock has followed the step.
async fn wait_for_held_step(simulation: &Simulation, log: &CommittedLog) -> Result<()> {
    let (workload, head) = (&simulation.workload, log.links.last().context("the log is empty")?);
    let is_held = |status: &Status| status.problems.concat().contains("clock stepped forward");
    let has_leading_id = log.tenants.values().flatten().any(|transaction| {
        RequestId::from_slice(&transaction.request_id).is_ok_and(|id| {
            let lead = id.get_creation_time() - head.commit_time;
            lead > MAX_REQUEST_ID_LEAD && lead <= MAX_BLOCKING_LEAD
        })
    });
    if has_leading_id {
        workload.count_event("request IDs beyond a held step");
        let require_no_step = || async {
            let status = workload.clients[0].get_status().await?;
            ensure!(!is_held(&status), "the problems are {:?}", status.problems);
            Ok(())
        };
        simulation
            .retry_until_timeout(HELD_STEP_TIMEOUT, "the clock step is followed", require_no_step)
            .await?;
    }
    Ok(())
}

/// Waits until every write has expired and its segment is deleted. Every node must then refuse a
/// read below the floor.
async fn check_expiry(simulation: &Simulation) -> Result<()> {
    let (store, workload) = (&simulation.cluster.store, &simulation.workload);
    let (txid, log) = (workload.get_committed_txid(), CommittedLog::read(&store.copy_archive())?);
    let end =
        log.links.iter().find(|link| link.last_txid.0 >= txid).context("the log is too short")?.end;
    let last = end.epoch.get_position(end.slot - 1);
    wait_for_held_step(simulation, &log).await?;
    let check_deletion = || async {
        let objects = store.get_objects();
        let own_object = objects.head(&last.get_object_name()).await.ok();
        let own_name = own_object.map(|object| object.name);
        if let Some(name) = own_name.or(store.find_fast_segment(last).await?) {
            let newest =
                objects.list(CHECKPOINT_PREFIX, "", 1).await?.pop().context("no checkpoint")?;
            let checkpoint =
                Checkpoint::decode(&newest.name, &objects.get(&newest.name, None).await?)?;
            bail!(
                "{name} exists; it ends at txid {txid}, and the state is {:?}",
                checkpoint.control
            );
        }
        Ok(())
    };
    simulation
        .retry_until_timeout(EXPIRY_TIMEOUT, "expired segments are deleted", check_deletion)
        .await?;
    for client in &workload.clients {
        simulation
            .wait_until("a read below the floor is refused", || async {
                let outcome = workload
                    .get_value(client, &workload.tenants[0], "c/0", Snapshot::Txid(txid - 1))
                    .await;
                let is_expired = outcome
                    .as_ref()
                    .is_err_and(|error| error.get_code() == ErrorCode::HistoryExpired);
                ensure!(is_expired, "the answer is {outcome:?}");
                Ok(())
            })
            .await?;
    }
    Ok(())
}

/// Reads the current state, the state at the floor, and the history between them.
async fn read_tenant(simulation: &Simulation, tenant: &str) -> Result<()> {
    let (workload, client) = (&simulation.workload, &simulation.workload.clients[0]);
    simulation
        .wait_until("a tenant is readable after a restart", || async {
            workload.scan_prefix(client, tenant, "", Snapshot::Latest).await?;
            let floor =
                Snapshot::Txid(client.get_tenant_retention(tenant).await?.retention_floor_txid);
            workload.scan_prefix(client, tenant, "", floor).await?;
            workload.replay_history(client, tenant, KeySelector::Prefix(String::new()), floor).await
        })
        .await
}
