//! Carries an operator's handoff or upgrade to the sequencer that completes it (journal/admin-history.md).
//!
//! Invariant: its event is in the first segment that is committed after its epoch, so the event and the change are
//! one commit. The holder stores the request before it offers the epoch, for a claimant that misses the offer. The
//! standbys get it with the offer, and store it before their claim, since the holder may be unable to upload.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use logkv_log::admin_event::{AdminChange, Operator};
use logkv_log::format::{ClaimReference, Epoch, EpochClaim};
use logkv_log::state::{Checkpoint, SettingsChange};
use logkv_log::wire::Predecessor;
use logkv_storage::BucketError;
use logkv_storage::envelope::{FormatVersion, Stored};
use serde::{Deserialize, Serialize};

use crate::process::Process;

/// A bucket that refuses the object must prevent neither the offer nor the claim, for which the holder waits 1.5 s.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds how long the optional request of the previous epoch delays a takeover.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// The object `handoffs/<epoch>`: the call that has ended that epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandoffRequest {
    pub claim: ClaimReference,
    pub holder_address: String,
    pub operator: Operator,
    pub is_upgrade: bool,
}

impl Stored for HandoffRequest {
    const MAGIC: [u8; 4] = *b"LKHO";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn matches_name(&self, name: &str) -> bool {
        name == get_object_name(self.claim.get_epoch())
    }
}

fn get_object_name(epoch: Epoch) -> String {
    format!("handoffs/{:010}", epoch.0)
}

fn find_known_request(process: &Process, claim: ClaimReference) -> Option<HandoffRequest> {
    process.handoff_request.lock().clone().filter(|request| request.claim == claim)
}

/// Stores the request that ends the epoch of `claim`, if this process knows one. It precedes the next claim.
pub async fn store_request(process: &Process, claim: ClaimReference) {
    let Some(request) = find_known_request(process, claim) else { return };
    let name = get_object_name(request.claim.get_epoch());
    let upload = process.bucket.create(&name, request.encode().into());
    let outcome = process.environment.timeout(UPLOAD_TIMEOUT, upload).await;
    if !matches!(outcome, Ok(Ok(_))) {
        tracing::warn!(name, ?outcome, "cannot store the request of a handoff");
    }
}

/// The requests that have ended an epoch since the log's last segment, oldest first.
pub struct PendingRequests(Vec<HandoffRequest>);

impl PendingRequests {
    /// Reads no object if this process `has_offer` of the previous epoch, and that has committed a segment.
    pub async fn read_all(
        process: &Process,
        committed: &Checkpoint,
        claim: &EpochClaim,
        predecessor: Option<Predecessor>,
        has_offer: bool,
    ) -> Result<Self, BucketError> {
        let previous_epoch = Epoch(claim.epoch.0 - 1);
        let read_request =
            async |epoch| match process.bucket.get_stored(&get_object_name(Epoch(epoch))).await {
                Err(BucketError::NotFound(_) | BucketError::Corrupt { .. }) => Ok(None),
                outcome => outcome.map(Some),
            };
        // Only an active epoch accepts a request. Without a commit, that needs a resignation, which needs a commit.
        let first_epoch = committed.head.end.epoch.0.max(1);
        let stored = try_join_all((first_epoch..previous_epoch.0).take(2).map(read_request));
        let last = async {
            let reference = ClaimReference::new(previous_epoch, predecessor?.claimant_id);
            let known = find_known_request(process, reference);
            if known.is_some() || has_offer {
                return known;
            }
            // Every takeover reads this object, so neither an error nor a delay must prevent one.
            match process.environment.timeout(READ_TIMEOUT, read_request(previous_epoch.0)).await {
                Ok(Ok(request)) => {
                    request.filter(|request: &HandoffRequest| request.claim == reference)
                }
                outcome => {
                    tracing::warn!(?outcome, "cannot read the request of a handoff");
                    None
                }
            }
        };
        let (stored, last) = futures::join!(stored, last);
        Ok(Self(stored?.into_iter().chain([last]).flatten().collect()))
    }

    /// Returns the events of the changes that the first segment of `claim` makes after `committed`.
    pub fn list_events(
        &self,
        committed: &Checkpoint,
        claim: &EpochClaim,
    ) -> Vec<(Operator, AdminChange)> {
        // A handoff whose holder is active again is refused.
        let handoffs = (self.0.iter())
            .filter(|request| !request.is_upgrade && request.holder_address != claim.address)
            .map(|request| (request, AdminChange::from_handoff(request.claim.get_epoch())));
        let settings = &committed.control.settings;
        let change = SettingsChange::UpgradeFormat(claim.format_version);
        let upgrade = (self.0.iter().rfind(|request| request.is_upgrade))
            .filter(|_| settings.format_version < claim.format_version)
            .zip(AdminChange::from_settings_change(&change, settings));
        handoffs
            .chain(upgrade)
            .map(|(request, change)| (request.operator.clone(), change))
            .collect()
    }

    /// Deletes their objects, which no sequencer reads once the first segment is committed.
    pub async fn delete_objects(self, process: Arc<Process>) {
        let names =
            Vec::from_iter(self.0.iter().map(|request| get_object_name(request.claim.get_epoch())));
        if !names.is_empty()
            && let Err(error) = process.bucket.delete(&names).await
        {
            tracing::warn!(%error, "cannot delete the request of a handoff");
        }
    }
}
