//! Reports the counted reads to the sequencer. A report is repeated until it is committed, and counts once.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use logkv_log::usage::{ReportId, UsageRows};
use logkv_log::wire::{ReadReport, UsageCall};
use logkv_protocol::Timestamp;

use crate::node::NodeState;

/// From the commit of a report to the next report, which is then in time for the sequencer's next record.
const REPORT_DELAY: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(500);
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) async fn run_reports(state: &NodeState) {
    let (environment, mut last_id) = (&state.environment, None);
    loop {
        environment.sleep(REPORT_DELAY).await;
        let Some(rows) = state.usage.take_rows(environment) else { continue };
        let id = last_id.get_or_insert_with(|| ReportId {
            reporter_id: environment.get_random_u64(),
            creation_time: Timestamp(0),
        });
        id.creation_time = state.get_time().max(Timestamp(id.creation_time.0 + 1));
        state.usage.has_pending_report.store(true, Relaxed);
        commit_report(state, *id, rows, false).await;
        state.usage.has_pending_report.store(false, Relaxed);
    }
}

/// Reports the remaining reads of a node that is about to exit.
pub(crate) async fn send_last_report(state: &NodeState) {
    let environment = &state.environment;
    let rows = state.usage.take_rows(environment);
    if state.log.is_connected() && (rows.is_some() || state.usage.has_pending_report.load(Relaxed))
    {
        // It has a reporter of its own, since it may overtake a pending report.
        let id =
            ReportId { reporter_id: environment.get_random_u64(), creation_time: state.get_time() };
        let rows = rows.unwrap_or_else(|| UsageRows::new(environment));
        environment.timeout(EXIT_TIMEOUT, commit_report(state, id, rows, true)).await.ok();
    }
}

async fn commit_report(state: &NodeState, id: ReportId, rows: UsageRows, is_urgent: bool) {
    let rows = state.environment.run_blocking(move || rows.encode_rows()).await;
    let call = UsageCall::ReportReads(ReadReport { id, rows, is_urgent });
    while state.log.send_usage_call::<()>(call.clone()).await.is_err() {
        state.environment.sleep(RETRY_DELAY).await;
    }
}
