//! The sequencer's answers to the calls of nodes.

use std::sync::Arc;
use std::time::Duration;

use logkv_log::activity::merge_reports;
use logkv_log::format::{Epoch, EpochClaim};
use logkv_log::shard::{ManifestCommit, NodeId};
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_log::wire::{Call, Reply, SettingsRequest};
use logkv_protocol::v1::{ShardStatus, Status};
use logkv_protocol::{Error, ErrorCode, Result};

use super::active::ActiveSequencer;
use super::commit::LogView;
use super::fast_log_setting::{find_active_urls, set_fast_log};
use super::upgrades::{list_newest_versions, upgrade_format};

const STANDBY_RETURN_TIMEOUT: Duration = Duration::from_secs(1);
const STANDBY_POLL_INTERVAL: Duration = Duration::from_millis(20);
const LAGGING_TAIL_AGE: Duration = Duration::from_secs(30);

/// Returns whether a caller takes `error` for the answer, and does not try again.
pub(crate) fn is_final_refusal(error: &Error) -> bool {
    !matches!(
        error.get_code(),
        ErrorCode::Unavailable | ErrorCode::OutcomeUnknown | ErrorCode::Throttled
    )
}

pub(super) async fn answer_call(active: Arc<ActiveSequencer>, call: Call) -> Result<Reply> {
    let (log, result) = (active.log.clone(), execute_call(active, call).await);
    // A successor's state may not support a final refusal.
    if result.as_ref().is_err_and(is_final_refusal) {
        let (now, lease) = (log.process.environment.get_instant(), log.process.config.lease);
        if !log.term.get_lease_state().is_valid(now, lease) {
            log.term.confirm_leadership().await;
        }
    }
    result
}

async fn execute_call(active: Arc<ActiveSequencer>, call: Call) -> Result<Reply> {
    let (operator, call) = match call {
        Call::AsOperator(operator, call) => (Some(operator), *call),
        call => (None, call),
    };
    match call {
        Call::AsOperator(..) => return Err(Error::invalid_argument("the call has two operators")),
        Call::CommitManifest(commit) => commit_manifest(&active, commit).await?,
        Call::ChangeSettings(SettingsChange::UpgradeFormat(version)) => {
            upgrade_format(&active, operator, version).await?
        }
        Call::ChangeSettings(change) => active.log.commit_change(operator, change).await?,
        Call::CommitSettingsRequest {
            request_id,
            request: SettingsRequest::SetFastLog(urls),
            precondition,
        } => set_fast_log(&active.log, operator, request_id, urls, precondition).await?,
        Call::CommitSettingsRequest { request_id, request, precondition } => {
            active.log.commit_settings_request(operator, request_id, request, precondition).await?
        }
        Call::FenceBulkWrites(fence) => {
            return active.log.commit_bulk_fence(fence).await.map(Reply::Time);
        }
        Call::ResolveTime(time) => return active.times.resolve_time(time).await.map(Reply::Txid),
        Call::FindCommitTime(txid) => {
            return active.times.find_commit_time(txid).await.map(Reply::Time);
        }
        Call::WaitForUploads => {
            // A successor uploads segments before this epoch's lease has expired.
            futures::join!(
                active.log.wait_until_accepted_is_committed(),
                active.log.term.confirm_leadership()
            );
        }
        Call::WaitUntilStored => active.log.wait_until_stored(active.log.get_head().link.end).await,
        Call::ConfirmLog => active.log.wait_for_next_check().await,
        Call::RenewGeneration(shard_id, generation) => {
            active.renewals.renew_generation(&active.log, shard_id, generation).await?
        }
        Call::ReportRebuild => active.renewals.record_rebuild(&active.log),
        Call::ReadClaimant(epoch) => {
            let claimant_id = EpochClaim::read_claimant_id(&active.log.process.bucket, epoch).await;
            return claimant_id
                .map(Reply::ClaimantId)
                .map_err(|error| Error::unavailable(error.get_public_message()));
        }
        Call::ResolveNodeUrl(text) => {
            return active.cluster.lock().resolve_node_url(&text).map(Reply::Url);
        }
        Call::Usage(call) => return active.usage.answer_call(call).await,
        Call::GetControlState => {
            let control = active.log.read_state(|view| view.state.committed.control.clone());
            return Ok(Reply::ControlState(Box::new(control)));
        }
        Call::GetStatus => {
            let status = active.log.read_state(|view| get_status(&active, view));
            return Ok(Reply::Status(Box::new(status)));
        }
        Call::Handoff(epoch) if epoch == active.log.term.epoch => {
            if !has_standby(&active) {
                return Err(Error::invalid_argument("no standby sequencer is connected"));
            }
            active.request_handoff(operator, None);
            // The caller repeats the call to the successor, which answers it.
            std::future::pending().await
        }
        // The predecessor becomes a standby just after the handoff, and the next handoff needs it.
        Call::Handoff(epoch) => {
            let environment = &active.log.process.environment;
            let deadline = environment.get_instant() + STANDBY_RETURN_TIMEOUT;
            while !has_standby(&active) && environment.get_instant() < deadline {
                environment.sleep(STANDBY_POLL_INTERVAL).await;
            }
            require_other_holder(&active, epoch).await?;
            // The first segment has the event.
            let (own_epoch, mut head) = (active.log.term.epoch, active.log.subscribe_to_head());
            drop(head.wait_for(|head| head.link.end.epoch == own_epoch).await);
        }
    }
    Ok(Reply::Done)
}

/// Fails if this sequencer held `epoch` too, unless a standby has been active since and one is connected.
async fn require_other_holder(active: &ActiveSequencer, epoch: Epoch) -> Result<()> {
    if epoch == Epoch(0) || !is_own_epoch(active, epoch).await? {
        return Ok(());
    }
    // The holder of a later epoch than that of the log's previous end has never been active.
    let later_epochs = epoch.0 + 1..=active.origin.start.end.epoch.0;
    for later_epoch in later_epochs.filter(|_| has_standby(active)) {
        if !is_own_epoch(active, Epoch(later_epoch)).await? {
            return Ok(());
        }
    }
    Err(Error::invalid_argument(format!(
        "epoch {epoch} has ended, but its sequencer {} is active again instead of a standby; \
         check the standbys' logs and their access to the bucket",
        active.log.process.config.address
    )))
}

async fn is_own_epoch(active: &ActiveSequencer, epoch: Epoch) -> Result<bool> {
    let (process, name) = (&active.log.process, EpochClaim::get_object_name(epoch));
    let claim: EpochClaim = process.bucket.get_stored(&name).await.map_err(|error| {
        let message =
            format!("cannot read the claim of epoch {epoch}: {}", error.get_public_message());
        Error::new(ErrorCode::OutcomeUnknown, message)
    })?;
    Ok(claim.address == process.config.address)
}

fn has_standby(active: &ActiveSequencer) -> bool {
    active.cluster.lock().get_view().sequencer_addresses.len() > 1
}

async fn commit_manifest(active: &Arc<ActiveSequencer>, commit: ManifestCommit) -> Result<()> {
    let (shard_id, name) = (commit.shard_id, Some(commit.manifest_name.clone()));
    let outcome = active.log.propose_record(ControlRecord::CommitManifest(commit));
    let proposed_name = active.log.read_state(|view| {
        view.proposed_control.find_shard(shard_id).map(|shard| shard.manifest_name.clone())
    });
    // An indexer repeats a commit whose reply it did not get.
    if proposed_name != Some(name) {
        outcome.map_err(Error::invalid_argument)?;
    }
    active.log.wait_until_accepted_is_committed().await;
    Ok(())
}

fn get_status(active: &ActiveSequencer, view: LogView) -> Status {
    let (cluster, state) = (active.cluster.lock(), view.state);
    let get_url = |node: &NodeId| Some(cluster.get_view().nodes.get(node)?.url.clone());
    let [busiest_tenants, throttled_tenants] =
        merge_reports(cluster.get_reports().values().map(|report| &report.tenants));
    let mut status = Status {
        busiest_tenants,
        throttled_tenants,
        committed_txid: state.committed.head.last_txid.0,
        epoch_commit_count: Some(view.epoch_commit_count),
        retention_floor_txid: state.committed.control.get_floor().last_txid.0,
        epoch: active.log.term.epoch.0,
        sequencer_address: active.log.process.config.address.clone(),
        tail_record_count: state.get_tail_size().record_count,
        tail_size_bytes: state.get_tail_size().size_bytes,
        retention_ms: state.committed.control.settings.retention.as_millis() as u64,
        format_version: state.committed.control.settings.format_version.0,
        newest_format_versions: list_newest_versions(active)
            .into_iter()
            .map(|(name, version)| (name, version.0))
            .collect(),
        settings_version: state.committed.control.setting_versions.last_version.0,
        log_mode: find_active_urls(&state.committed).map_or("standard", |_| "fast").into(),
        fast_log_urls: state
            .committed
            .control
            .settings
            .fast_log
            .iter()
            .flatten()
            .cloned()
            .collect(),
        store_id: format!("{:032x}", active.log.process.store_id),
        standby_addresses: cluster.get_view().sequencer_addresses[1..].to_vec(),
        sequencer_zones: cluster
            .list_sequencers()
            .into_iter()
            .filter(|(_, zone)| !zone.is_empty())
            .collect(),
        problems: active.log.process.environment.list_problems(),
        node_losses: cluster.get_placement().nodes.roster.losses.values().cloned().collect(),
        nodes: cluster.list_node_statuses(),
        drains: cluster.get_placement().drains.iterate_statuses().cloned().collect(),
        ..Status::default()
    };
    for (node, report) in cluster.get_reports() {
        let url = cluster.get_member_url(*node);
        status.problems.extend(report.problems.iter().map(|text| format!("node {url}: {text}")));
    }
    for report in active.log.term.handoff.standby_reports.list_reports(&status.standby_addresses) {
        let address = report.address;
        status
            .problems
            .extend(report.problems.iter().map(|text| format!("standby {address}: {text}")));
    }
    status.problems.extend(cluster.describe_lags());
    if status.standby_addresses.is_empty() {
        status.problems.push("no standby sequencer is connected".into());
    }
    for ((shard, tail), route) in state.iterate_shards().zip(&cluster.get_view().shards) {
        let indexer_url = shard.indexer.as_ref().and_then(get_url);
        let tail_age = tail.get_oldest_time().map(|time| active.log.get_now().time - time);
        if indexer_url.is_none() {
            status.problems.push(format!("shard {} has no indexer", shard.id));
        } else if let Some(age) = tail_age.filter(|age| *age > LAGGING_TAIL_AGE) {
            status.problems.push(format!(
                "shard {} has not been indexed for {} s",
                shard.id,
                age.as_secs()
            ));
        }
        status.unmerged_delta_count += shard.summary.unmerged_delta_count;
        status.shards.push(ShardStatus {
            shard_id: shard.id.0,
            first_hash: format!("{:016x}", shard.range.first.0),
            watermark_txid: shard.watermark.0,
            tail_record_count: tail.get_size().record_count,
            tail_size_bytes: tail.get_size().size_bytes,
            unmerged_delta_count: shard.summary.unmerged_delta_count,
            live_size_bytes: shard.summary.live_size_bytes,
            stored_size_bytes: shard.summary.stored_size_bytes,
            indexer_url: indexer_url.unwrap_or_default(),
            replica_urls: route.serving.iter().filter_map(get_url).collect(),
            warm_replica_urls: cluster
                .get_placement()
                .list_warm_replicas(shard.id)
                .iter()
                .filter(|node| cluster.get_placement().get_lag(shard.id, **node).is_none())
                .filter_map(get_url)
                .collect(),
        });
    }
    status
}
