//! `logkv verify`, `rebuild-index` and `backup`, which work on the bucket and need no token.

mod abandon;
mod backup;
mod destination;
mod location;
mod progress;
mod promote;
mod sequencer;
mod verify;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use clap::Args;
use indicatif::{HumanBytes, HumanCount};
use logkv_index::{
    IndexConfig, IndexContext, Progress, find_lost_segment_if_listable, rebuild_index,
};
use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::StoreDescriptor;
use logkv_runtime::ThreadPool;
use logkv_storage::{BucketClient, BucketError, CacheConfig, CacheDirectory, ObjectCache};

pub use self::abandon::{AbandonArguments, run_abandon_fast_log};
pub use self::backup::{BackupArguments, run_backup};
use self::location::LocationArguments;
use self::progress::ProgressDisplay;
pub use self::promote::{PromoteArguments, run_promote};
use self::sequencer::SequencerLink;
pub use self::verify::{VerifyArguments, run_verify};
use crate::commands::{print_json, print_line, report_error};
use crate::roles::machine;
use crate::roles::tls::TlsArguments;

const MEMORY_SIZE_BYTES: u64 = 256 << 20;
const MAX_CACHE_SIZE_BYTES: u64 = 8 << 30;
const CACHE_CHUNK_SIZE_BYTES: u64 = 1 << 20;
/// Leaves most of a prefix's request rate to a cluster that is running.
const BUCKET_REQUESTS_PER_S: f64 = 1500.0;

/// The arguments that the commands share.
#[derive(Args)]
pub struct MaintenanceArguments {
    #[command(flatten)]
    location: LocationArguments,

    /// Where up to 8 GiB of layers are cached while the command runs [default: the system's temporary directory]
    #[arg(long, value_name = "DIR")]
    temporary_dir: Option<PathBuf>,

    /// Print the result and errors as JSON
    #[arg(long)]
    json: bool,

    #[command(flatten)]
    tls: TlsArguments,
}

/// The arguments of `logkv rebuild-index`.
#[derive(Args)]
pub struct RebuildArguments {
    /// Also run on a backup. It becomes a store of its own, which no `logkv backup` extends
    #[arg(long)]
    open_backup: bool,

    #[command(flatten)]
    store: MaintenanceArguments,
}

struct OpenStore {
    bucket: BucketClient,
    descriptor: StoreDescriptor,
    context: Arc<IndexContext>,
}

impl MaintenanceArguments {
    fn run_command<T>(
        &self,
        command: impl AsyncFnOnce(OpenStore, Progress<'_>) -> Result<T>,
    ) -> Result<T> {
        machine::raise_open_file_limit();
        let display = ProgressDisplay::new(self.json);
        let progress =
            |unit, done_count, total_count| display.show_progress(unit, done_count, total_count);
        ThreadPool::Background.build_runtime("worker", machine::get_core_count())?.block_on(async {
            let (bucket, _lock) = self.location.open_bucket().await?;
            let bucket = BucketClient::new(self.tls.create_environment()?, bucket);
            let store = self.open_store(bucket).await?;
            tokio::select! {
                outcome = command(store, &progress) => outcome,
                _ = tokio::signal::ctrl_c() => bail!("interrupted; the command may be run again"),
            }
        })
    }

    async fn open_store(&self, bucket: BucketClient) -> Result<OpenStore> {
        bucket.set_request_budget(BUCKET_REQUESTS_PER_S);
        let descriptor = match StoreDescriptor::read(&bucket).await {
            Err(error @ BucketError::NotFound(_)) => bail!("the bucket holds no store: {error}"),
            outcome => outcome.context("cannot open the store")?,
        };
        StoreDescriptor::require_complete(&bucket).await.context("cannot open the store")?;
        Ok(OpenStore { context: self.create_context(bucket.clone())?, bucket, descriptor })
    }

    /// Its cache holds values, so it is an unlinked file, which no exit leaves behind.
    fn create_context(&self, bucket: BucketClient) -> Result<Arc<IndexContext>> {
        let directory = self.temporary_dir.clone().unwrap_or_else(std::env::temp_dir);
        let file = tempfile::tempfile_in(&directory)
            .with_context(|| format!("cannot create a file in {}", directory.display()))?;
        let space = rustix::fs::fstatvfs(&file)?;
        let cache = CacheConfig {
            directories: vec![CacheDirectory::new(
                directory,
                (space.f_bavail * space.f_frsize / 2).min(MAX_CACHE_SIZE_BYTES),
            )],
            memory_capacity_bytes: 0,
            chunk_size_bytes: CACHE_CHUNK_SIZE_BYTES,
        };
        let cache = ObjectCache::open_with_file(bucket.clone(), cache, Some(file));
        let config = IndexConfig { memory_size_bytes: MEMORY_SIZE_BYTES, ..IndexConfig::default() };
        Ok(IndexContext::new(bucket, cache, config))
    }
}

/// Fails if `bucket` holds a copy that the rebuild's sequencer would open without `may_open_backup`, or cannot open.
async fn require_opened_store(bucket: &BucketClient, may_open_backup: bool) -> Result<()> {
    match CopyRecord::read_newest(bucket).await? {
        Some(record) if record.awaits_promotion() => {
            Err(CopyRecord::create_promotion_refusal().into())
        }
        Some(record) if record.status == CopyStatus::Backup && !may_open_backup => bail!(
            "the root holds a backup, which the rebuild would make a store of its own that no \
             `logkv backup` extends; add --open-backup to accept that"
        ),
        _ => Ok(()),
    }
}

/// Rebuilds the index, through the running sequencer if there is one.
pub fn run_rebuild_index(arguments: &RebuildArguments) -> ExitCode {
    let RebuildArguments { open_backup, store: arguments } = arguments;
    let outcome = arguments.run_command(async |store, progress| {
        require_opened_store(&store.bucket, *open_backup).await?;
        let secrets = arguments.location.load_cluster_secrets()?;
        RetainedLog::open(store.bucket.clone()).await?.delete_corrupt_checkpoints().await?;
        find_lost_segment_if_listable(&store.bucket).await?.map_or(Ok(()), Err)?;
        let sequencer = SequencerLink::open(&store.bucket, &store.descriptor, &secrets).await?;
        // A commit waits for a sequencer, and a fenced bucket gets none.
        let report = tokio::select! {
            report = rebuild_index(&store.context, &sequencer.log, progress) => report?,
            () = sequencer.log.wait_for_fence() => {
                bail!("`logkv promote` has fenced the bucket; run the command on the promoted copy")
            }
        };
        if report.shard_count > 0 {
            sequencer.wait_for_checkpoint().await?;
        }
        sequencer.wait_for_deletion_checkpoint().await?;
        Ok(report)
    });
    let outcome = outcome.and_then(|report| match arguments.json {
        true => print_json(&report),
        false => print_line(&format!(
            "rebuilt {} shards from their snapshots and {} segments ({})",
            report.shard_count,
            HumanCount(report.segment_count),
            HumanBytes(report.log_size_bytes)
        )),
    });
    outcome.map_or_else(|error| report_error(&error, arguments.json), |()| ExitCode::SUCCESS)
}
