//! An expiry deletes exactly a version with a time to live, and its commit time is not before the end.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use logkv_log::record::TENANT_DELETION_KEY;
use logkv_log::timer::EXPIRY_WRITER;
use logkv_protocol::v1::{Mutation, Transaction};

use super::CommittedLog;

#[derive(Default)]
pub(super) struct Expiries {
    pub expired_count: u64,
    /// The tenant, the key and the end time in microseconds of each version that has yet to expire.
    pub pending: Vec<(String, String, u64)>,
}

impl CommittedLog {
    pub(super) fn check_expiries(&self) -> Result<Expiries> {
        let mut expiries = Expiries::default();
        for (tenant, transactions) in &self.tenants {
            let mut end_times_us = BTreeMap::new();
            for Transaction { txid, commit_time_us, writer, changes, .. } in transactions {
                for Mutation { key, value, ttl_ms, .. } in changes {
                    if key == TENANT_DELETION_KEY {
                        end_times_us.clear();
                    }
                    let end_us = end_times_us.remove(key);
                    end_times_us.extend(ttl_ms.map(|ttl_ms| (key, commit_time_us + 1000 * ttl_ms)));
                    if writer == EXPIRY_WRITER {
                        ensure!(
                            value.is_none()
                                && end_us.is_some_and(|end_us| end_us <= *commit_time_us),
                            "txid {txid} expires {key:?} at {commit_time_us} µs; its end is {end_us:?}"
                        );
                        expiries.expired_count += 1;
                    }
                }
            }
            let pending = end_times_us.into_iter();
            expiries
                .pending
                .extend(pending.map(|(key, end_us)| (tenant.clone(), key.clone(), end_us)));
        }
        Ok(expiries)
    }
}
