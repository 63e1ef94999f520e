//! The continuous probes for a successor's claim.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logkv_log::format::EpochClaim;
use logkv_storage::BucketError;

use super::term::Term;
use crate::process::Process;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// A sequencer that has no successful probe for this long lets another take over.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The concurrent probes that uploads request, so that a fast bucket's commits do not wait for [`PROBE_INTERVAL`].
const MAX_UPLOAD_PROBE_COUNT: usize = 2;

/// Renews the lease until a successor appears, and then ends the term. It reports an unreachable bucket to the term.
pub async fn run_probes(process: Arc<Process>, term: Arc<Term>) {
    let environment = &process.environment;
    let name = EpochClaim::get_object_name(term.epoch.get_next());
    let durations = metrics::histogram!("logkv_lease_probe_duration_seconds");
    let failures = metrics::counter!("logkv_lease_probe_failures_total");
    let mut probes = FuturesUnordered::new();
    let mut timer = environment.sleep(Duration::ZERO);
    // Counted in probes, not in time, so that a pause without a successor does not end the term.
    let max_failure_count = PROBE_TIMEOUT.div_duration_f64(PROBE_INTERVAL) as u64;
    // A GET, because the 404 of a HEAD does not say whether the bucket itself is missing.
    let send_probe =
        || environment.timeout(PROBE_TIMEOUT, process.bucket.get_probe_bucket().get(&name, None));
    let mut upload_probes = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some((number, start, outcome)) = probes.next() => match outcome {
                Ok(Err(BucketError::NotFound(_))) => {
                    term.lease.send_modify(|lease| lease.confirm_probe(number, start));
                    term.seal_checks.confirm_probe(start);
                    durations.record(environment.get_instant() - start);
                }
                // The successor waits for the resignation, and the lease lasts without renewals.
                Ok(Ok(_)) if term.handoff.has_started() => {}
                Ok(Ok(_)) => return term.end_with("a successor has claimed the next epoch"),
                Ok(Err(_)) | Err(_) => failures.increment(1),
            },
            () = &mut timer => {
                timer = environment.sleep(PROBE_INTERVAL);
                // Only confirmations wake the waiters.
                term.lease.send_if_modified(|lease| { lease.started_count += 1; false });
                let (lease, start) = (*term.lease.borrow(), environment.get_instant());
                let are_probes_failing = lease.started_count - lease.confirmed_number > max_failure_count;
                term.update_bucket_faults(|faults| faults.are_probes_failing = are_probes_failing);
                let probe = send_probe();
                probes.push(async move { (lease.started_count, start, probe.await) });
            }
            Some((start, outcome)) = upload_probes.next() => {
                if matches!(outcome, Ok(Err(BucketError::NotFound(_)))) {
                    term.seal_checks.confirm_probe(start);
                }
            }
            () = term.seal_checks.wait_for_request(), if upload_probes.len() < MAX_UPLOAD_PROBE_COUNT => {
                let (start, probe) = (environment.get_instant(), send_probe());
                upload_probes.push(async move { (start, probe.await) });
            }
        }
    }
}
