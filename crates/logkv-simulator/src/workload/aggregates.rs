//! Counts and sums.

use anyhow::ensure;
use logkv_client::v1::{AggregateRequest, AggregateResponse};
use logkv_client::{Client, Result};

use super::{Snapshot, Workload};

impl Workload {
    /// Counts the keys under `prefix`, or also sums the counters among them.
    pub(super) async fn aggregate_prefix(
        &self,
        client: &Client,
        tenant: &str,
        prefix: &str,
        snapshot: Snapshot,
    ) -> Result<()> {
        let (invocation, has_sum) = (self.create_invocation(), self.random.draw_bool(0.6));
        let (tenant, prefix) = (tenant.to_owned(), prefix.to_owned());
        let request = AggregateRequest {
            tenant: tenant.clone(),
            prefix: prefix.clone(),
            as_of: snapshot.to_point(),
            sum: has_sum.then(String::new),
            cursor: String::new(),
        };
        let total = client
            .aggregate_all(request)
            .await
            .inspect_err(|error| self.check_error(&tenant, invocation, [snapshot], error))?;
        let read_txid = total.read_txid;
        self.check_snapshot(snapshot, read_txid);
        self.count_event("aggregates");
        if total.sum.as_ref().is_some_and(|sum| sum != "0") {
            self.count_event("sums of counters");
        }
        self.defer_check(move |log| {
            let state = log.collect_state(&tenant, &prefix, read_txid);
            let numbers: Vec<i128> = state
                .values()
                .filter_map(|each| str::from_utf8(&each.value).ok()?.parse().ok())
                .collect();
            let expected = AggregateResponse {
                read_txid,
                count: state.len() as u64,
                size_bytes: state
                    .iter()
                    .map(|(key, each)| (key.len() + each.value.len()) as u64)
                    .sum(),
                sum: has_sum.then(|| numbers.iter().sum::<i128>().to_string()),
                skipped_count: if has_sum { (state.len() - numbers.len()) as u64 } else { 0 },
                next_cursor: String::new(),
            };
            ensure!(total == expected, "{tenant} {prefix:?} has {total:?}; expected {expected:?}");
            Ok(())
        });
        Ok(())
    }
}
