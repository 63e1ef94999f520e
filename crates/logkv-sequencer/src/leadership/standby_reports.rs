//! What each standby tells the holder of its own health.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use logkv_runtime::{Delay, Environment, Instant};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::process::Process;

/// How often a standby reports.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A standby whose last report is older may be paused or cut off.
const MAX_REPORT_AGE: Duration = Duration::from_millis(750);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandbyHealth {
    pub address: String,
    pub problems: Vec<String>,
    pub processor_delay: Delay,
    /// See [`Process::was_slow_holder`].
    pub was_slow_holder: bool,
}

impl StandbyHealth {
    pub fn new(process: &Process) -> Self {
        Self {
            address: process.config.address.clone(),
            problems: process.environment.list_problems(),
            processor_delay: process
                .processor_delay
                .measure_delay(process.environment.get_instant()),
            was_slow_holder: process.was_slow_holder.load(Relaxed),
        }
    }
}

pub struct StandbyReports {
    environment: Environment,
    /// The last report of each standby, and when it arrived.
    by_address: Mutex<BTreeMap<String, (StandbyHealth, Instant)>>,
}

impl StandbyReports {
    pub fn new(environment: &Environment) -> Self {
        Self { environment: environment.clone(), by_address: Mutex::default() }
    }

    pub fn record_report(&self, report: StandbyHealth) {
        let now = self.environment.get_instant();
        self.by_address.lock().insert(report.address.clone(), (report, now));
    }

    /// Returns the reports of the standbys at `addresses`.
    pub fn list_reports(&self, addresses: &[String]) -> Vec<StandbyHealth> {
        let reports = self.by_address.lock();
        addresses.iter().filter_map(|address| Some(reports.get(address)?.0.clone())).collect()
    }

    /// Returns the reports of the standbys that are running `now`.
    pub fn list_recent_reports(&self, now: Instant) -> Vec<StandbyHealth> {
        let reports = self.by_address.lock();
        let recent = reports.values().filter(|(_, instant)| now - *instant < MAX_REPORT_AGE);
        recent.map(|(report, _)| report.clone()).collect()
    }
}
