//! What each standby tells the holder of its own problems.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::process::Process;

/// How often a standby looks for a change of its report.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandbyHealth {
    pub address: String,
    pub problems: Vec<String>,
}

impl StandbyHealth {
    pub fn new(process: &Process) -> Self {
        Self {
            address: process.config.address.clone(),
            problems: process.environment.list_problems(),
        }
    }
}

/// The last report of each standby.
#[derive(Default)]
pub struct StandbyReports(Mutex<BTreeMap<String, StandbyHealth>>);

impl StandbyReports {
    pub fn record_report(&self, report: StandbyHealth) {
        self.0.lock().insert(report.address.clone(), report);
    }

    /// Returns the reports of the standbys at `addresses`.
    pub fn list_reports(&self, addresses: &[String]) -> Vec<StandbyHealth> {
        let reports = self.0.lock();
        addresses.iter().filter_map(|address| reports.get(address).cloned()).collect()
    }
}
