//! The billed writes must equal the log's, for each tenant and hour.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use logkv_log::record::TENANT_DELETION_KEY;
use logkv_log::timer::EXPIRY_WRITER;
use logkv_protocol::{Timestamp, v1};

use super::CommittedLog;
use crate::Simulation;

const HOUR_US: u64 = 3_600_000_000;

/// `write_count` and `written_bytes`, by the hour since 1970, the public name and the incarnation.
type WriteUsage = BTreeMap<(u64, String, u32), (u64, u64)>;

fn count_writes(log: &CommittedLog, tenants: &[String]) -> WriteUsage {
    let mut usage = WriteUsage::new();
    for (tenant, transactions) in log.tenants.iter().filter(|(name, _)| tenants.contains(name)) {
        let mut incarnation = 0;
        for transaction in transactions.iter().filter(|each| each.writer != EXPIRY_WRITER) {
            for change in &transaction.changes {
                if change.key == TENANT_DELETION_KEY {
                    incarnation += 1;
                    continue;
                }
                let key = (transaction.commit_time_us / HOUR_US, tenant.clone(), incarnation);
                let (count, size_bytes) = usage.entry(key).or_default();
                *count += 1;
                *size_bytes += (change.key.len() + change.value().len()) as u64;
            }
        }
    }
    usage
}

impl Simulation {
    /// Fails unless the usage comes to equal the log, which no client extends any more.
    pub(super) async fn check_write_usage(&self) -> Result<()> {
        let (log, tenants) =
            (CommittedLog::read(&self.cluster.store.copy_archive())?, &self.workload.tenants);
        let read_hours = |from_hour, to_hour| {
            let [from_time, to_time] =
                [from_hour, to_hour].map(|hour: u64| Timestamp(hour * HOUR_US).to_string());
            let request =
                v1::GetUsageRequest { from_time, to_time, limit: Some(3), ..Default::default() };
            let last_txid = log.get_last_txid();
            self.wait_until("the usage includes the last write", move || {
                let usage = self.workload.clients[0].collect_usage(request.clone());
                async move {
                    let v1::GetUsageResponse { tenants, counted_txid, .. } = usage.await?;
                    ensure!(counted_txid >= last_txid, "counted_txid is {counted_txid}");
                    Ok(tenants)
                }
            })
        };
        // The periods cover all time, so they also find a write in an hour that has none.
        let (expected, mut actual) = (count_writes(&log, tenants), WriteUsage::new());
        let hours = expected.keys().flat_map(|(hour, ..)| [*hour, hour + 1]);
        let bounds = BTreeSet::from_iter(hours.chain([0, 10_000_000]));
        for (from_hour, to_hour) in bounds.iter().zip(bounds.iter().skip(1)) {
            for row in read_hours(*from_hour, *to_hour).await? {
                if row.write_count > 0 && tenants.contains(&row.tenant) {
                    let key = (*from_hour, row.tenant, row.incarnation);
                    actual.insert(key, (row.write_count, row.written_bytes));
                }
            }
        }
        ensure!(actual == expected, "the billed writes are {actual:?}; expected {expected:?}");
        Ok(())
    }
}
