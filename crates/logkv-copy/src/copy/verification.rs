//! Reads back what a backup has added to a copy, before it becomes the base.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_index::{
    CONCURRENT_SHARDS, IndexContext, Manifest, Progress, Verification, verify_state,
    verify_state_run,
};
use logkv_log::audit::RetainedLog;
use logkv_log::shard::ShardState;
use logkv_log::state::Checkpoint;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketError, Priority};

use super::CopyError;
use super::layers::CopiedIndex;

/// Holds the progress of an interrupted verification. The names sort newest first.
const STATE_PREFIX: &str = "copy/verification/";
const SAVE_INTERVAL: Duration = Duration::from_secs(30);

pub(super) struct CopyVerifier {
    copy: Arc<IndexContext>,
    log: RetainedLog,
    verification: Arc<Verification>,
}

impl CopyVerifier {
    /// Skips `base`, whose shards have `manifests`, and what an interrupted run has verified.
    pub async fn open(
        copy: &Arc<IndexContext>,
        store_id: u128,
        base: &Checkpoint,
        manifests: &[Manifest],
    ) -> Result<Self, BucketError> {
        let state = match copy.get_bucket().find_first(STATE_PREFIX, "", |_| true).await? {
            Some(object) => copy.get_bucket().get_stored(&object.name).await.unwrap_or_default(),
            None => Default::default(),
        };
        Ok(Self {
            copy: copy.clone(),
            log: RetainedLog::new(copy.get_bucket().with_priority(Priority::CatchUp), store_id),
            verification: Verification::from_base(state, base, manifests).into(),
        })
    }

    /// Removes the state runs from each of `indexes` that has a corrupt one. They are only a faster layout.
    pub async fn drop_damaged_state_runs(
        &self,
        shards: &[ShardState],
        indexes: &mut [Option<CopiedIndex>],
    ) -> Result<(), BucketError> {
        let check_shard = async |(shard, index): (&ShardState, &mut Option<CopiedIndex>)| {
            let Some(CopiedIndex { manifest: Some(manifest), .. }) = index else { return Ok(()) };
            for meta in Vec::from_iter(manifest.iterate_state_runs().cloned()) {
                match verify_state_run(&self.copy, &meta, shard.range, &self.verification).await {
                    Err(error) if error.get_damaged_name().is_some() => {
                        tracing::warn!(%shard.id, %error, "the copy omits the state runs");
                        *manifest = manifest.omit_state_runs();
                    }
                    outcome => outcome?,
                }
            }
            Ok(())
        };
        let checks: Vec<_> = shards.iter().zip(indexes).map(check_shard).collect();
        stream::iter(checks).buffer_unordered(CONCURRENT_SHARDS).try_collect().await
    }

    /// Fails unless the copy has every object of `state` intact.
    pub async fn verify_base(
        &self,
        state: &Checkpoint,
        progress: Progress<'_>,
    ) -> Result<(), CopyError> {
        let bucket = self.copy.get_bucket().with_priority(Priority::Foreground);
        let delete_states = async |start_after: &str| {
            bucket.delete(&bucket.list_names(STATE_PREFIX, start_after, |_| true).await?).await
        };
        let save_state = async || {
            let time = logkv_protocol::Timestamp::from(bucket.get_environment().get_wall_time());
            let name = format!("{STATE_PREFIX}{:016x}", !time.0);
            bucket.create(&name, self.verification.get_state().encode().into()).await?;
            delete_states(&name).await
        };
        let save_states = async {
            loop {
                bucket.get_environment().sleep(SAVE_INTERVAL).await;
                if let Err(error) = save_state().await {
                    tracing::warn!(%error, "cannot save the progress of the verification");
                }
            }
        };
        let report = tokio::select! {
            biased;
            report = verify_state(&self.copy, &self.log, state, &self.verification, progress) => report?,
            report = save_states => report,
        };
        delete_states("").await?;
        match report.problems.is_empty() {
            true => Ok(()),
            false => Err(CopyError::Refused(format!(
                "the copy is damaged: {}",
                report.problems.join("; ")
            ))),
        }
    }
}
