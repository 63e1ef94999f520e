//! Reads that find a state run's file missing or corrupt. The image and the deltas hold the same rows.

use std::sync::Arc;

use logkv_storage::BucketError;

use super::{ReadError, ShardIndex, View};
use crate::layer::STATE_FILE_KIND;

tokio::task_local! {
    /// Set while a read is repeated without the state runs.
    static OMITS_STATE_RUNS: ();
}

/// Returns `view`, or its equivalent without state runs if the calling read must omit those.
pub(super) fn select_view(view: &Arc<View>) -> Arc<View> {
    match OMITS_STATE_RUNS.try_get() {
        Ok(()) => view.omit_state_runs(),
        Err(_) => view.clone(),
    }
}

impl ShardIndex {
    /// Returns whether `error` is about a state run's file. If this node is the indexer, it then rebuilds the base.
    pub(crate) fn report_state_damage(&self, error: &BucketError) -> bool {
        let name = error.get_damaged_name().filter(|name| name.ends_with(STATE_FILE_KIND));
        name.map(|name| *self.damaged_state_name.lock() = Some(name.into())).is_some()
    }

    /// Returns `outcome`, which is that of `read`, or repeats the read if a state run made it fail.
    pub(super) async fn bypass_state_damage<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        outcome: Result<T, ReadError>,
        read: &impl Fn() -> F,
    ) -> Result<T, ReadError> {
        match outcome {
            Err(ReadError::Bucket(error)) if self.report_state_damage(&error) => {
                self.discard_substitutes();
                Box::pin(OMITS_STATE_RUNS.scope((), read())).await
            }
            outcome => outcome,
        }
    }
}
