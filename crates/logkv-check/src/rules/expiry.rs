//! The store deletes a version by itself only if that has a time to live, and not before its end.
//!
//! A history has no commit times. So an expiry is early if a client saw its txid, or a later one, sooner
//! after the put began than the time to live.

use foldhash::HashMap;

use super::TenantCheck;
use crate::history::{Change, Symbol, Write};

/// The earliest time at which each version with a time to live may expire, by key and txid.
#[derive(Default)]
pub(super) struct Deadlines(HashMap<(Symbol, u64), u64>);

impl Deadlines {
    pub fn add_write(&mut self, write: &Write, txid: u64) {
        for &(key, ttl_us) in &write.ttls_us {
            self.0.insert((key, txid), write.call.invoke_us.saturating_add(ttl_us));
        }
    }
}

impl TenantCheck<'_> {
    /// If `changes` delete only versions with a time to live, returns by how many microseconds the
    /// transaction `txid` is known to be early.
    pub(super) fn find_expiry_lead(
        &self,
        deadlines: &Deadlines,
        txid: u64,
        changes: &[Change],
    ) -> Option<u64> {
        let deadline_us = changes.iter().try_fold(0, |latest_us: u64, &(key, value)| {
            let version = self.log.get_version(key, txid - 1).filter(|_| value.is_none())?;
            Some(latest_us.max(*deadlines.0.get(&(key, version.txid))?))
        })?;
        let observation = self.timeline.committed.find_first_covering(txid);
        Some(observation.map_or(0, |observation| deadline_us.saturating_sub(observation.time_us)))
    }
}
