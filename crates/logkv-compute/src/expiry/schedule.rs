//! When to read each tenant's timers. It does no I/O.
//!
//! Invariant: each timer that has not fired is at or after its tenant's time in `due_times`, in
//! the index's new timers, or in a running pass.

use std::collections::BTreeMap;
use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_runtime::Instant;

use crate::session::CATALOG_TENANT;

#[derive(Default)]
pub(super) struct Schedule {
    due_times: BTreeMap<String, Timestamp>,
    /// The start time of each running pass.
    running: BTreeMap<String, Timestamp>,
    /// Since when each tenant has had passes without a successful one.
    first_attempts: BTreeMap<String, Instant>,
}

impl Schedule {
    pub fn add_due_time(&mut self, tenant: String, time: Timestamp) {
        let due_time = self.due_times.entry(tenant).or_insert(time);
        *due_time = time.min(*due_time);
    }

    /// Returns whether a timer of a client's key waits for a time before `end_time`.
    pub fn has_user_timer_before(&self, end_time: Timestamp) -> bool {
        self.due_times.iter().any(|(tenant, time)| *time < end_time && tenant != CATALOG_TENANT)
    }

    /// Returns the tenant and the start time of each pass to start, most overdue first, so that at most
    /// `max_count` run.
    pub fn start_passes(
        &mut self,
        timer_time: Timestamp,
        now: Instant,
        max_count: usize,
    ) -> Vec<(String, Timestamp)> {
        let mut passes: Vec<_> = (self.due_times.iter())
            .filter(|(tenant, time)| **time <= timer_time && !self.running.contains_key(*tenant))
            .map(|(tenant, time)| (tenant.clone(), *time))
            .collect();
        passes.sort_by_key(|(_, time)| *time);
        passes.truncate(max_count - self.running.len());
        for (tenant, _) in &passes {
            self.running.extend(self.due_times.remove_entry(tenant));
            self.first_attempts.entry(tenant.clone()).or_insert(now);
        }
        passes
    }

    /// `next_time` is that of the first timer that the pass has left.
    pub fn complete_pass(&mut self, tenant: String, next_time: Option<Timestamp>) {
        self.running.remove(&tenant);
        self.first_attempts.remove(&tenant);
        if let Some(time) = next_time {
            self.add_due_time(tenant, time);
        }
    }

    pub fn repeat_pass(&mut self, tenant: String) {
        let start_time = self.running.remove(&tenant).expect("the pass must be running");
        self.add_due_time(tenant, start_time);
    }

    pub fn find_delayed_tenant(&self, now: Instant, max_delay: Duration) -> Option<&str> {
        let mut attempts = self.first_attempts.iter();
        attempts.find(|(_, start)| now - **start > max_delay).map(|(tenant, _)| &**tenant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timer_that_a_pass_could_not_see_gets_another_pass() {
        let (mut schedule, now) = (Schedule::default(), Instant::default());
        let expected = [("acme".to_owned(), Timestamp(5))];
        schedule.add_due_time("acme".into(), Timestamp(5));
        assert_eq!(schedule.start_passes(Timestamp(4), now, 2), []);
        assert_eq!(schedule.start_passes(Timestamp(5), now, 2), expected);
        schedule.add_due_time("acme".into(), Timestamp(5));
        assert_eq!(schedule.start_passes(Timestamp(6), now, 2), []);
        schedule.complete_pass("acme".into(), Some(Timestamp(100)));
        assert_eq!(schedule.start_passes(Timestamp(7), now, 2), expected);
        schedule.repeat_pass("acme".into());
        assert_eq!(schedule.start_passes(Timestamp(8), now, 2), expected);
        schedule.complete_pass("acme".into(), None);
        assert_eq!(schedule.start_passes(Timestamp(200), now, 2), []);
    }
}
