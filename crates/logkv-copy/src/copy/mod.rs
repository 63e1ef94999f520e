//! Copies a running store once, again or continuously (journal/continuous-copy.md).
//!
//! [`logkv_log::copy`] defines a copy. Every mode runs the same three activities beside each other:
//!
//! - [`segments`] extends the copy's log to a target. Each segment is recoverable once its predecessors are there.
//! - [`rounds`] copies the index of one state of the source, which then becomes the copy's base.
//! - [`records`] stores the progress, and thereby finds out whether another process has taken the copy over.
//!
//! A copy stores every segment as an object of its own, also those of a fast epoch. So seals fence it like any
//! standard epoch, and no process on it needs its source's zonal buckets.
//!
//! A backup ends with its first base. A [`follower`] keeps raising the target and starting rounds.

mod archives;
mod audit;
mod expiry;
mod follower;
mod layers;
mod parts;
mod pins;
mod records;
mod rounds;
mod segments;
mod source_state;
mod transfer;
mod verification;

use std::sync::Arc;
use std::time::Duration;

use logkv_index::{IndexContext, Part, Progress};
use logkv_log::audit::RetainedLog;
use logkv_log::copy::CopySource;
use logkv_log::format::Epoch;
use logkv_log::reader::LogReader;
use logkv_storage::{BucketClient, BucketError};
use serde::Serialize;

pub(crate) use self::audit::check_layers;
pub use self::follower::CopyGauges;
pub(crate) use self::pins::{create_pin, delete_ended_pins, renew_pin};
pub(crate) use self::records::read_contended_record;
use self::rounds::CopyRun;
pub use self::segments::copy_log;
use self::transfer::Transfers;

/// What [`copy_store`] does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CopyMode {
    /// Makes or continues a first copy, and verifies it.
    #[default]
    Full,
    /// Also extends a complete copy, and verifies what it has added.
    Incremental,
    /// Extends the copy until it is promoted.
    Follow,
    /// Copies a share of a first copy. The last part that ends completes the copy.
    Part(Part),
}

/// The settings of [`copy_store`].
#[derive(Clone, derive_more::Debug)]
pub struct CopyOptions {
    /// What it does.
    pub mode: CopyMode,
    /// Recorded in the copy, for its promotion.
    pub source: CopySource,
    /// How long the copy keeps a state after a later one has replaced it.
    pub deletion_delay: Duration,
    /// Whether a backup may omit the expired segments after its base. The earlier bases then do not continue to its
    /// head, so only a promotion sets it, after the fence.
    pub may_skip_expired_log: bool,
    /// Whether a backup ends at the packs of a fast epoch, as a follower does. Only a promotion sets it.
    pub omits_unpacked_segments: bool,
    /// Receives the progress of a follower.
    #[debug(skip)]
    pub gauges: CopyGauges,
}

impl Default for CopyOptions {
    fn default() -> Self {
        let (mode, source, may_skip_expired_log, omits_unpacked_segments, gauges) =
            Default::default();
        Self {
            mode,
            source,
            may_skip_expired_log,
            omits_unpacked_segments,
            gauges,
            deletion_delay: Duration::from_secs(24 * 3600),
        }
    }
}

impl CopyOptions {
    /// Returns whether the run reads its source's zonal buckets, so that it includes every acknowledged write.
    fn reads_zonal_buckets(&self) -> bool {
        self.mode != CopyMode::Follow && !self.omits_unpacked_segments
    }

    /// Returns the log of the store `store_id` in `source`, as far as the run copies it.
    fn open_source_log(&self, source: &BucketClient, store_id: u128) -> RetainedLog {
        let reader = LogReader::new(source.clone(), store_id);
        RetainedLog::from_reader(match self.reads_zonal_buckets() {
            true => reader.with_zonal_end(),
            false => reader.without_zonal_reads(),
        })
    }
}

/// The result of [`copy_store`].
#[derive(Clone, Debug, Default, Serialize)]
pub struct BackupReport {
    /// The copy holds the log up to this txid, inclusive. It is 0 unless `is_complete`.
    pub txid: u64,
    /// The objects that this run has copied.
    pub object_count: u64,
    /// Their bytes.
    pub size_bytes: u64,
    /// The states of the source whose index this run has started to copy.
    pub round_count: u64,
    /// `false` after a part, while other parts have not ended.
    pub is_complete: bool,
}

/// The failure of [`copy_store`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CopyError {
    /// A request to either bucket has failed.
    #[error(transparent)]
    Bucket(#[from] BucketError),
    /// A later run continues the copy.
    #[error("another `logkv backup` has taken over the destination")]
    TakenOver,
    /// Another run appends a record within each round trip to the destination.
    #[error(
        "another `logkv backup` appends the copy's records faster than this command can take over; \
         stop that process, or run this command closer to the destination"
    )]
    Contended,
    /// The source has deleted an object of its state before it was copied, in this many consecutive rounds.
    #[error("the cluster deleted objects before they were copied, in each of {0} rounds")]
    RoundLimit(u64),
    /// The copy is a store of its own.
    #[error("the destination was promoted, or a cluster has started on it; expected an empty root")]
    Opened,
    /// The destination holds a store with a terminal claim in this epoch.
    #[error(
        "the destination holds a store that `logkv promote` has fenced in epoch {0}, and such a root is \
         never used again; copy into a new, empty root, and promote that to move back"
    )]
    Fenced(Epoch),
    /// The mode makes only a first copy, and that exists up to this txid.
    #[error(
        "the destination holds a complete backup up to txid {0}; expected an empty root, or --incremental"
    )]
    Complete(u64),
    /// The destination cannot become a copy of the source's current state.
    #[error("{0}")]
    Refused(String),
}

/// Runs [`copy_store`] with the default options.
pub async fn back_up_store(
    source: &BucketClient,
    copy: &Arc<IndexContext>,
    progress: Progress<'_>,
) -> Result<BackupReport, CopyError> {
    copy_store(source, copy, &CopyOptions::default(), progress).await
}

/// Copies what the bucket of `copy` lacks of the store in `source`, to which it never writes.
pub async fn copy_store(
    source: &BucketClient,
    copy: &Arc<IndexContext>,
    options: &CopyOptions,
    progress: Progress<'_>,
) -> Result<BackupReport, CopyError> {
    let transfers = Transfers::new(source, copy.get_bucket(), progress);
    let txid = match options.mode {
        CopyMode::Follow => Some(follower::follow_source(&transfers, copy, options).await?),
        CopyMode::Part(part) => parts::copy_part(&transfers, copy, options, part).await?,
        CopyMode::Full | CopyMode::Incremental => {
            let run = CopyRun::start(&transfers, copy, options, Default::default()).await?;
            Some(run.complete_backup().await?)
        }
    };
    let (txid, is_complete) = (txid.unwrap_or_default().0, txid.is_some());
    Ok(BackupReport { txid, is_complete, ..transfers.report.into_inner() })
}
