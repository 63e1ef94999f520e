//! When a process claims the next epoch.
//!
//! A standby that was connected to the holder claims as soon as that fails or hands over. One that
//! cannot reach the holder at all, or most nodes, may be the one that is cut off, so it claims only once the
//! holder has left a challenge unanswered: briefly if nodes are waiting for it or the holder's port
//! is closed, and otherwise for longer after each term that it lost.

use std::sync::Arc;
use std::time::Duration;

use logkv_log::copy::CopyRecord;
use logkv_log::format::{CLAIM_PREFIX, Epoch, EpochClaim, find_log_object};
use logkv_log::wire::Predecessor;
use logkv_runtime::{Backoff, Task};
use logkv_storage::envelope::{Stored, VersionRange};
use logkv_storage::{BucketClient, BucketError, CreateOutcome};

use super::challenges::ANSWER_TIMEOUT;
use super::standby::{Standby, TakeoverTimeouts};
use super::term::TermEnd;
use crate::process::Process;

const INITIAL_TIMEOUTS: TakeoverTimeouts = TakeoverTimeouts {
    vacant: Duration::ZERO,
    unreachable: ANSWER_TIMEOUT,
    is_silence_extended: false,
};
/// After its term a process lets a standby claim first.
const MIN_VACANT_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_VACANT_TIMEOUT: Duration = Duration::from_secs(8);
/// After a term that served nodes. Those nodes wait at this process if the successor fails.
const MIN_DEPOSED_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(120);
const CLAIM_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Election {
    /// The first read of the newest claim. It returns `None` after an error too.
    initial_claim_read: Option<Task<Option<EpochClaim>>>,
    newest_claim: Option<EpochClaim>,
    /// The claimant of the epoch before the one that this process won last.
    pub predecessor: Option<Predecessor>,
    /// The last claimant that this process was or has reached, and that therefore uses the same bucket.
    met_claimant_id: Option<u128>,
    /// No terminal claim up to this epoch concerns this process.
    unfenced_epoch: Option<Epoch>,
    timeouts: TakeoverTimeouts,
}

impl Election {
    /// Starts reading the newest claim, so that the caller can open the store concurrently. As after any read,
    /// a newer claim is detected by the conflict with the next one that this process creates.
    pub fn start(bucket: &BucketClient) -> Self {
        let client = bucket.clone();
        let read = async move { EpochClaim::find_newest(&client, Epoch(0)).await.ok().flatten() };
        Self {
            initial_claim_read: Some(bucket.get_environment().spawn_task(read)),
            newest_claim: None,
            predecessor: None,
            met_claimant_id: None,
            unfenced_epoch: None,
            timeouts: INITIAL_TIMEOUTS,
        }
    }

    pub fn record_term_end(&mut self, end: &TermEnd) {
        let TakeoverTimeouts { vacant, unreachable, is_silence_extended } = &mut self.timeouts;
        *is_silence_extended = end.has_served_nodes && end.was_deposed_while_running;
        let doubled = if end.has_served_nodes { Duration::ZERO } else { *vacant * 2 };
        *vacant = doubled.clamp(MIN_VACANT_TIMEOUT, MAX_VACANT_TIMEOUT);
        let minimum = if end.has_served_nodes { MIN_DEPOSED_TIMEOUT } else { *vacant };
        *unreachable = (*unreachable * 4).clamp(minimum, MAX_UNREACHABLE_TIMEOUT);
    }

    /// Stands by until this process holds the newest claim, and returns that claim. Fails only if the
    /// store has enabled a format version that this process lacks.
    pub async fn win_claim(
        &mut self,
        process: &Arc<Process>,
        standby: &mut Standby,
    ) -> Result<EpochClaim, BucketError> {
        let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
        loop {
            match self.compete_for_claims(process, standby).await {
                outcome @ (Ok(_) | Err(BucketError::NewerFormat { .. })) => return outcome,
                Err(error) => tracing::warn!(%error, "cannot read or write an epoch claim"),
            }
            process.pending_claim.send_replace(None);
            backoff.wait_for_delay(&process.environment).await;
        }
    }

    async fn compete_for_claims(
        &mut self,
        process: &Arc<Process>,
        standby: &mut Standby,
    ) -> Result<EpochClaim, BucketError> {
        self.find_other_claim(process).await?;
        if self.newest_claim.is_none()
            && let Some(name) = find_log_object(&process.bucket).await?
        {
            // A rival may have started the log since the first listing.
            self.find_other_claim(process).await?;
            if self.newest_claim.is_none() {
                let error = BucketError::corrupt(
                    CLAIM_PREFIX,
                    format!("every claim is missing, but {name} exists"),
                );
                process.report_log_damage(Some(&error));
                return Err(error);
            }
        }
        process.report_log_damage(None);
        loop {
            self.stop_if_fenced(process).await?;
            self.follow_holder(process, standby).await?;
            if let Some(claim) = self.claim_next_epoch(process).await? {
                return Ok(claim);
            }
        }
    }

    /// Claims the epoch after the newest known claim. Returns `None` if another process has.
    pub async fn claim_next_epoch(
        &mut self,
        process: &Process,
    ) -> Result<Option<EpochClaim>, BucketError> {
        let claim = create_claim(process, self.newest_claim.as_ref());
        let name = EpochClaim::get_object_name(claim.epoch);
        process.pending_claim.send_replace(Some(claim.epoch));
        *process.claim_start.lock() = process.environment.get_instant();
        match process.bucket.create(&name, claim.encode().into()).await? {
            CreateOutcome::Created => {
                self.unfenced_epoch = Some(claim.epoch);
                let previous = self.newest_claim.replace(claim.clone());
                let oldest = process.bucket.get_format_versions().oldest;
                if previous.as_ref().is_some_and(|claim| claim.format_version < oldest) {
                    tracing::warn!(
                        "upgrading the store to format {oldest}, the oldest that this release writes; \
                             processes that lack that format stop"
                    );
                }
                let met_id = self.met_claimant_id.replace(claim.claimant_id);
                self.predecessor = previous.map(|EpochClaim { claimant_id, .. }| Predecessor {
                    claimant_id,
                    was_met: met_id == Some(claimant_id),
                });
                Ok(Some(claim))
            }
            CreateOutcome::Occupied(bytes) => {
                process.pending_claim.send_replace(None);
                let claim = EpochClaim::decode(&name, &bytes)?;
                self.newest_claim = Some(claim.require_supported_format(&process.bucket)?);
                Ok(None)
            }
        }
    }

    /// Returns once this process should claim the epoch after the newest claim.
    async fn follow_holder(
        &mut self,
        process: &Arc<Process>,
        standby: &mut Standby,
    ) -> Result<(), BucketError> {
        let has_holder = |claim: &&EpochClaim| claim.promotion_epoch != claim.epoch;
        let Some(claim) = self.newest_claim.as_ref().filter(has_holder) else { return Ok(()) };
        // A process that has met a claimant, or a node, has the cluster's secret.
        let has_other_fingerprint = self.met_claimant_id.is_none()
            && !process.has_waiting_nodes()
            && process.credentials.has_other_secret(claim.get_reference()).await?;
        if claim.address != process.config.address || has_other_fingerprint {
            tracing::info!(%claim.epoch, claim.address, "standing by");
            if standby.follow_sequencer(process, claim, self.timeouts, has_other_fingerprint).await
            {
                (self.timeouts, self.met_claimant_id) = (INITIAL_TIMEOUTS, Some(claim.claimant_id));
            }
        }
        Ok(())
    }

    /// Never returns if the bucket has had a terminal claim since this process first read one. Its state and its
    /// tested addresses would be wrong even if release 0.5 has moved the store back since.
    async fn stop_if_fenced(&mut self, process: &Process) -> Result<(), BucketError> {
        let Some(&EpochClaim { epoch, promotion_epoch, .. }) = self.newest_claim.as_ref() else {
            return Ok(());
        };
        let (bucket, has_met_holder) = (&process.bucket, self.met_claimant_id.is_some());
        let known_epoch = self.unfenced_epoch.unwrap_or(Epoch(epoch.0 - 1));
        let claim =
            EpochClaim::find_fence(bucket, known_epoch, promotion_epoch, has_met_holder).await?;
        if let Some(cause) = claim.as_ref().and_then(EpochClaim::describe_fence) {
            let problem = process.environment.create_problem("promotion");
            problem.set_message(cause);
            return std::future::pending().await;
        }
        // Release 0.5 may have made the bucket a copy since this process opened it.
        if self.unfenced_epoch.is_none() && promotion_epoch > Epoch(0) {
            *process.copy_record.lock() = CopyRecord::open_store(bucket).await?;
        }
        self.unfenced_epoch = Some(epoch);
        Ok(())
    }

    /// Reads the newest claim. While that is this process's own, it waits for a standby to claim, unless the
    /// term has ended only for an upgrade.
    async fn find_other_claim(&mut self, process: &Process) -> Result<(), BucketError> {
        if let Some(read) = self.initial_claim_read.take()
            && let Some(claim) = read.await
        {
            self.newest_claim = Some(claim);
            return Ok(());
        }
        let deadline = process.environment.get_instant() + self.timeouts.vacant;
        loop {
            let known_epoch = self.newest_claim.as_ref().map_or(Epoch(0), |claim| claim.epoch);
            let claim = EpochClaim::find_newest(&process.bucket, known_epoch).await?;
            self.newest_claim = claim.or(self.newest_claim.take());
            let should_wait = |claim: &EpochClaim| {
                claim.address == process.config.address
                    && process.find_format_upgrade(claim).is_none()
            };
            if !self.newest_claim.as_ref().is_some_and(should_wait)
                || process.environment.get_instant() >= deadline
            {
                return Ok(());
            }
            process.environment.sleep(CLAIM_POLL_INTERVAL).await;
        }
    }
}

fn create_claim(process: &Process, previous: Option<&EpochClaim>) -> EpochClaim {
    let EpochClaim { epoch, max_lease, promotion_epoch, successor, .. } =
        previous.cloned().unwrap_or_default();
    assert_eq!(successor, None, "no claim may follow a terminal one");
    let VersionRange { newest, oldest } = process.bucket.get_format_versions();
    let inherit_version =
        |claim| process.find_format_upgrade(claim).unwrap_or(claim.format_version);
    EpochClaim {
        epoch: epoch.get_next(),
        claimant_id: process.environment.get_random_u128(),
        address: process.config.address.clone(),
        max_lease: max_lease.max(process.config.lease),
        format_version: previous.map_or(newest, inherit_version).max(oldest),
        promotion_epoch,
        successor,
    }
}
