//! Advancing the floors of the tenants that have a retention of their own.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_protocol::Timestamp;
use logkv_storage::BucketError;

use super::floor::get_floor_time;
use super::times::TimeResolver;
use crate::commit::ActiveLog;
use crate::config::MAINTENANCE_INTERVAL;

/// Leaves half of the concurrent reads of the time index to clients.
const CONCURRENT_LOOKUPS: usize = 4;

pub async fn run_class_floors(log: &ActiveLog, times: &TimeResolver) {
    let environment = &log.process.environment;
    let problem = environment.create_problem("retention");
    let mut floor_times = BTreeMap::new();
    loop {
        let pass = advance_class_floors(log, times, &mut floor_times);
        let (outcome, ()) = futures::join!(pass, environment.sleep(MAINTENANCE_INTERVAL));
        problem.record_outcome("cannot advance the tenants' retention floors", &outcome);
    }
}

/// Proposes the floors that are due, shortest retention first, for at most one interval. `floor_times`
/// has the time that each class was last advanced to.
async fn advance_class_floors(
    log: &ActiveLog,
    times: &TimeResolver,
    floor_times: &mut BTreeMap<Duration, Timestamp>,
) -> Result<(), BucketError> {
    let settings = log.read_state(|view| view.proposed_control.settings.clone());
    let classes = &settings.retention_classes;
    // A class that lost its last tenant and got another has started again at txid 0.
    floor_times.retain(|key, _| classes.get(key).is_some_and(|class| class.floor_txid.0 > 0));
    let due_classes: Vec<_> = (classes.range(..settings.retention))
        .map(|(retention, _)| (*retention, get_floor_time(log, *retention)))
        .filter(|(retention, time)| floor_times.get(retention) < Some(time))
        .collect();
    let find_floor =
        |(retention, time)| async move { (retention, time, times.find_entry(time).await) };
    let lookups = stream::iter(due_classes)
        .take_until(log.process.environment.sleep(MAINTENANCE_INTERVAL))
        .map(find_floor)
        .buffer_unordered(CONCURRENT_LOOKUPS);
    let (mut floors, mut outcome) = (Vec::new(), Ok(()));
    for (retention, time, entry) in lookups.collect::<Vec<_>>().await {
        match entry.map(|entry| entry.unwrap_or_default().last_txid) {
            Ok(txid) => {
                floor_times.insert(retention, time);
                floors.extend((txid > classes[&retention].floor_txid).then_some((retention, txid)));
            }
            Err(error) => outcome = Err(error),
        }
    }
    if !floors.is_empty() {
        let record = ControlRecord::ChangeSettings(SettingsChange::AdvanceClassFloors(floors));
        log.propose_record(record).expect("AdvanceClassFloors is always valid");
    }
    outcome
}
