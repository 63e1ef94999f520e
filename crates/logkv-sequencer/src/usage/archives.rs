//! Writing the archives of the usage, and deleting those that end no hour.

use std::sync::Arc;
use std::time::Duration;

use logkv_log::format::{USAGE_PREFIX, is_log_object};
use logkv_log::state::ControlRecord;
use logkv_log::usage::UsageTotals;
use logkv_runtime::Instant;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketError, CreateOutcome};

use crate::commit::ActiveLog;

/// An abandoned attempt of an upload may land after the archive's deletion. So the names are listed once more,
/// at least this much later. A term's first listing finds the rest.
const RECHECK_DELAY: Duration = Duration::from_mins(10);

pub(super) struct ArchiveWriter {
    log: Arc<ActiveLog>,
    /// Every archive up to this name ended an hour when it was listed.
    last_checked_name: String,
    /// Its values at the last two repetitions, of which the next one starts from the older.
    recheck_names: [String; 2],
    recheck_instant: Instant,
}

/// Creates the object of `totals` unless it exists, and returns its contents. Those differ from `totals` only
/// if another term has found other objects lost.
pub(super) async fn store_archive(
    log: &ActiveLog,
    totals: Arc<UsageTotals>,
) -> Result<Arc<UsageTotals>, BucketError> {
    let (name, source) = (UsageTotals::get_object_name(totals.end), totals.clone());
    let bytes = log.process.environment.run_blocking(move || source.encode()).await;
    log.confirm_log().await;
    let CreateOutcome::Occupied(bytes) = log.process.bucket.create(&name, bytes.into()).await?
    else {
        return Ok(totals);
    };
    let decode = move || match UsageTotals::decode(&name, &bytes)? {
        stored if stored.differs_by_loss(&totals) => Ok(Arc::new(stored)),
        _ => Err(BucketError::corrupt(&name, "it differs from the log's usage records")),
    };
    log.process.environment.run_blocking(decode).await
}

impl ArchiveWriter {
    pub fn new(log: Arc<ActiveLog>) -> Self {
        let recheck_instant = log.process.environment.get_instant() + RECHECK_DELAY;
        let (last_checked_name, recheck_names) = Default::default();
        Self { log, last_checked_name, recheck_names, recheck_instant }
    }

    /// Stores the committed `totals`, after which the segments of their records may be deleted. It replaces
    /// them with the result of [`store_archive`], which the later archives must continue.
    pub async fn archive_totals(&self, totals: &mut Arc<UsageTotals>) -> Result<(), BucketError> {
        let (log, end) = (&self.log, totals.end);
        if log.read_state(|view| view.state.committed.control.usage.archive) >= Some(end) {
            return Ok(());
        }
        *totals = store_archive(log, totals.clone()).await?;
        log.propose_record(ControlRecord::ArchiveUsage(end)).expect("ArchiveUsage is always valid");
        log.wait_until_accepted_is_committed().await;
        Ok(())
    }

    /// Deletes the archives that end no hour of `totals`, and that the retained segments do not continue.
    pub async fn delete_replaced_archives(&mut self, totals: &UsageTotals) {
        let start = self.log.read_state(|view| view.state.committed.control.get_retained_start());
        if start == Default::default() {
            return;
        }
        self.log.wait_until_stored(self.log.get_head().link.end).await;
        let now = self.log.process.environment.get_instant();
        if now >= self.recheck_instant {
            self.recheck_instant = now + RECHECK_DELAY;
            self.recheck_names.swap(0, 1);
            std::mem::swap(&mut self.last_checked_name, &mut self.recheck_names[1]);
        }
        let (bucket, last_name) =
            (&self.log.process.bucket, UsageTotals::get_object_name(start.min(totals.end)));
        let deletion = async {
            let objects = bucket
                .list_while(USAGE_PREFIX, &self.last_checked_name, |each| each.name <= last_name)
                .await?;
            let names = objects.into_iter().map(|object| object.name);
            let mut names = Vec::from_iter(names.filter(|name| is_log_object(name)));
            names.pop();
            let Some(checked_name) = names.last().cloned() else { return Ok(()) };
            let is_permanent = totals.create_permanent_name_filter();
            names.retain(|name| !is_permanent(name));
            bucket.delete(&names).await.map(|()| self.last_checked_name = checked_name)
        };
        if let Err(error) = deletion.await {
            tracing::warn!(%error, "cannot delete the replaced archives of the usage");
        }
    }
}
