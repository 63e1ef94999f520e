//! Renews a shard's generation for its indexer, so that the garbage of the old one can be deleted.
//!
//! A rebuild writes under the same generation, and must start the shard again after a renewal. So renewals
//! wait for it. No safety rule depends on that (journal/garbage-collection.md).

use std::time::Duration;

use logkv_log::shard::{Generation, ShardId};
use logkv_log::state::ControlRecord;
use logkv_protocol::{Error, Result};
use logkv_runtime::Instant;
use parking_lot::Mutex;

use super::commit::ActiveLog;

/// A rebuild that has not reported for this long has ended, or is paused.
const REBUILD_TIMEOUT: Duration = Duration::from_secs(10);
/// A rebuild needs this long to find a new sequencer.
const RECONNECTION_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Renewals {
    last_rebuild_report: Mutex<Option<Instant>>,
}

impl Renewals {
    pub fn record_rebuild(&self, log: &ActiveLog) {
        *self.last_rebuild_report.lock() = Some(log.process.environment.get_instant());
    }

    /// Ends `generation`, unless it has ended, and grants the next to the same node.
    pub async fn renew_generation(
        &self,
        log: &ActiveLog,
        shard_id: ShardId,
        generation: Generation,
    ) -> Result<()> {
        let environment = &log.process.environment;
        environment.sleep_until(log.term.claim_instant + RECONNECTION_DELAY).await;
        let now = environment.get_instant();
        if self.last_rebuild_report.lock().is_some_and(|report| now - report < REBUILD_TIMEOUT) {
            return Err(Error::unavailable(
                "their deletion waits until `logkv rebuild-index` ends",
            ));
        }
        let indexer = log.read_state(|view| {
            let shard = view.proposed_control.find_shard(shard_id);
            shard.filter(|shard| shard.generation == generation)?.indexer
        });
        if let Some(node) = indexer {
            let record = ControlRecord::AssignIndexer(shard_id, node);
            log.propose_record(record).map_err(Error::invalid_argument)?;
        }
        log.wait_until_accepted_is_committed().await;
        Ok(())
    }
}
