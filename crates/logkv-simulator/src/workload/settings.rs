//! Changes of one setting, each to a value of its own, so that the log shows every repeat and reordering.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::ensure;
use logkv_client::{Client, ErrorCode, Result, v1};

use super::Workload;

/// No other request names it, so its limits refuse nothing.
const TENANT: &str = "settings";

impl Workload {
    /// Sets a limit to a new value through `client`.
    pub async fn change_limit(&self, client: &Client) -> Result<()> {
        let value = self.value_count.fetch_add(1, Relaxed);
        let earlier_values = self.completed_limit_values.lock().clone();
        let limits = Some(v1::TenantLimits { watch_count: Some(value), ..Default::default() });
        let request =
            v1::SetTenantLimitsRequest { tenant: TENANT.into(), limits, ..Default::default() };
        let outcome = client.set_tenant_limits(request).await;
        self.completed_limit_values.lock().push(value);
        let expected_counts = match outcome.as_ref().map_err(|error| error.get_code()) {
            Ok(()) => {
                self.count_event("acknowledged changes of a limit");
                1..=1
            }
            Err(ErrorCode::OutcomeUnknown) => 0..=1,
            Err(_) => 0..=0,
        };
        let answer = outcome.clone();
        self.defer_check(move |log| {
            let record_count = log.watch_limits.iter().filter(|other| **other == value).count();
            ensure!(
                expected_counts.contains(&record_count),
                "the log sets the limit {value} {record_count} times; its call got {answer:?}"
            );
            let mut later_values = log.watch_limits.iter().skip_while(|other| **other != value);
            let late_value = later_values.find(|other| earlier_values.contains(other));
            ensure!(late_value.is_none(), "the limit {late_value:?} replaces the later {value}");
            Ok(())
        });
        outcome
    }

    /// The calls overlap while one waits for a fault to end.
    pub(super) async fn change_limits(self: Arc<Self>) {
        let random = self.random.create_child();
        let wait =
            || self.stop.run_until_cancelled(self.world.sleep(random.draw_duration(0..=800)));
        while wait().await.is_some() {
            let (workload, client) = (self.clone(), random.choose_item(&self.clients));
            let call = async move { drop(workload.change_limit(&client).await) };
            self.world.spawn(self.request_tasks.track_future(call));
        }
    }
}
