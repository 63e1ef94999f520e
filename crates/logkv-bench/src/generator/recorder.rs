//! One thread's results since it last published them.

use std::sync::Arc;

use logkv_check::{Record, Rule};
use logkv_client::Error;

use crate::dataset::Tenant;
use crate::measurement::{Findings, Metric, Origin, Timeline};

pub struct Recorder {
    tenants: Arc<[Tenant]>,
    /// What happens before the run starts, or after it ends, counts in its first or last second.
    pub start_us: u64,
    duration_us: u64,
    pub timeline: Timeline,
    pub findings: Findings,
    /// The records of sampled tenants.
    pub history: Vec<Record>,
}

impl Recorder {
    pub fn new(tenants: Arc<[Tenant]>, duration_us: u64) -> Self {
        Self {
            tenants,
            start_us: u64::MAX,
            duration_us,
            timeline: Timeline::default(),
            findings: Findings::default(),
            history: Vec::new(),
        }
    }

    pub fn create_origin(&self, metric: Metric, tenant: u32, time_us: u64) -> Origin {
        let scheduled_us = time_us.saturating_sub(self.start_us).min(self.duration_us - 1);
        Origin { metric, activity: self.tenants[tenant as usize].activity, scheduled_us }
    }

    pub fn record_error(&mut self, origin: Origin, error: &Error) {
        self.timeline.record_failure(origin, error.get_code().get_name(), &error.message);
    }

    #[cold]
    pub fn add_violation(&mut self, rule: Rule, tenant: u32, message: &str) {
        self.findings.add_violation(rule, &self.tenants[tenant as usize].name, message);
    }
}
