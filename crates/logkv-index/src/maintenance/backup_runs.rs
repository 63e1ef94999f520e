//! Orders the runs of `backup` that write to one destination (journal/store-identity.md).
//!
//! An interrupted run cannot be told from a paused one, so a new run always continues the copy. It first
//! creates the next of a sequence of *markers*. A run copies a state of the source only if its marker was
//! still the last after it had read that state. So whatever it writes, however late, is part of the log
//! that every later run copies. A run completes the copy by creating the next marker too, so either it
//! completes the copy or its successor starts. Markers are never deleted, since a late PUT would recreate one.

use logkv_log::audit::RetainedLog;
use logkv_log::format::{BACKUP_COMPLETION_NAME, BACKUP_MARKER_PREFIX, SegmentLink};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError, CreateOutcome};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
struct Marker {
    store_id: u128,
    /// The end of the source's log at the run's start, which a later run's source must continue.
    source_head: SegmentLink,
    /// Random, so that no two runs write the same bytes.
    run_id: u128,
    /// The index of the run's first marker. Of two live runs, the earlier completes the copy.
    first_index: u64,
    /// Set in the marker that completes the copy.
    verified_txid: Option<u64>,
}

impl Stored for Marker {
    const MAGIC: [u8; 4] = *b"LKBR";
}

fn get_marker_name(index: u64) -> String {
    format!("{BACKUP_MARKER_PREFIX}{index}")
}

fn create_refusal(message: impl Into<String>) -> BucketError {
    BucketError::Refused(message.into())
}

/// One run's right to write to the destination.
pub(super) struct BackupRun<'a> {
    destination: &'a BucketClient,
    marker: Marker,
    /// Of the last marker that this run has created.
    index: u64,
}

impl<'a> BackupRun<'a> {
    /// Starts a copy, or continues an incomplete copy of `source`.
    pub async fn start(
        destination: &'a BucketClient,
        source: &RetainedLog,
        store_id: u128,
    ) -> Result<Self, BucketError> {
        let run_id = destination.get_environment().get_random_u128();
        let source_head = source.read_head().await?;
        let marker = Marker { store_id, source_head, run_id, first_index: 0, verified_txid: None };
        let mut run = Self { destination, marker, index: 0 };
        if !run.has_marker(0).await? {
            run.require_empty_root().await?;
        }
        while let Some(earlier) = run.create_marker().await? {
            if earlier.store_id != store_id || !source.has_prefix(earlier.source_head).await? {
                return Err(create_refusal(
                    "the destination holds a backup of another store, or of another \
                     copy of this one; expected an empty root",
                ));
            }
            run.index += 1;
            run.marker.first_index = run.index;
        }
        // A sequencer may have created a store since the first listing, and the marker would keep it closed.
        if run.index == 0
            && let Err(error @ BucketError::Refused(_)) = run.require_empty_root().await
            && !run.has_marker(1).await?
        {
            destination.delete(&[get_marker_name(0)]).await?;
            return Err(error);
        }
        Ok(run)
    }

    /// Returns whether another run may have left objects in the destination.
    pub fn is_resumed(&self) -> bool {
        self.index > 0
    }

    /// Returns whether no other run has followed this one. If one has, this run follows it in turn, and must
    /// read the source's state again. Fails if that run is the earlier of the two, or has completed the copy.
    pub async fn confirm_ownership(&mut self) -> Result<bool, BucketError> {
        let is_last = !self.has_marker(self.index + 1).await?;
        match is_last {
            true => self.require_incomplete().await?,
            false => self.create_next_marker().await?,
        }
        Ok(is_last)
    }

    /// Makes the copy a store. Like [`Self::confirm_ownership`], it returns false after another run.
    pub async fn complete_copy(&mut self, verified_txid: u64) -> Result<bool, BucketError> {
        let marker = Marker { verified_txid: Some(verified_txid), ..self.marker.clone() };
        let name = get_marker_name(self.index + 1);
        if self.destination.create(&name, marker.encode().into()).await? != CreateOutcome::Created {
            return self.confirm_ownership().await.map(|_| false);
        }
        self.create_completion().await.map(|()| true)
    }

    async fn create_next_marker(&mut self) -> Result<(), BucketError> {
        self.index += 1;
        while let Some(other) = self.create_marker().await? {
            if other.first_index < self.marker.first_index {
                return Err(create_refusal(
                    "an earlier backup to the destination is still running",
                ));
            }
            self.index += 1;
        }
        Ok(())
    }

    /// Creates the marker at `self.index`, or returns the one that is there unless that completes the copy.
    async fn create_marker(&self) -> Result<Option<Marker>, BucketError> {
        let name = get_marker_name(self.index);
        if !self.has_marker(self.index).await? {
            self.require_incomplete().await?;
        }
        let outcome = self.destination.create(&name, self.marker.encode().into()).await?;
        let CreateOutcome::Occupied(bytes) = outcome else { return Ok(None) };
        let marker = Marker::decode(&name, &bytes).map_err(|error| create_refusal(format!(
            "the destination holds a backup that this release cannot continue ({error}); expected an empty root"
        )))?;
        let Some(txid) = marker.verified_txid else { return Ok(Some(marker)) };
        // The run that has completed the copy may have ended before this step.
        self.create_completion().await?;
        Err(create_refusal(format!(
            "the destination holds a backup that was verified up to txid {txid}; expected an empty root"
        )))
    }

    /// Fails if an operator has completed the copy without a marker. It may be a running store by now.
    pub async fn require_incomplete(&self) -> Result<(), BucketError> {
        match self.destination.head(BACKUP_COMPLETION_NAME).await {
            Err(BucketError::NotFound(_)) => Ok(()),
            Err(error) => Err(error),
            Ok(_) => Err(create_refusal(format!(
                "the destination holds a complete backup, with {BACKUP_COMPLETION_NAME}; expected an empty root"
            ))),
        }
    }

    /// Shows to every process, with one request, that the last marker completes the copy.
    async fn create_completion(&self) -> Result<(), BucketError> {
        self.destination.create(BACKUP_COMPLETION_NAME, "verified".into()).await.map(drop)
    }

    async fn has_marker(&self, index: u64) -> Result<bool, BucketError> {
        self.destination.has_object(&get_marker_name(index)).await
    }

    async fn require_empty_root(&self) -> Result<(), BucketError> {
        let is_other_object = |name: &str| {
            !name.is_empty()
                && !name.ends_with('/')
                && ![BACKUP_MARKER_PREFIX, logkv_storage::PROBE_PREFIX]
                    .iter()
                    .any(|prefix| name.starts_with(prefix))
        };
        match self.destination.find_first("", "", is_other_object).await? {
            Some(object) => Err(create_refusal(format!(
                "the destination holds {}; expected an empty root",
                object.name
            ))),
            None => Ok(()),
        }
    }
}
