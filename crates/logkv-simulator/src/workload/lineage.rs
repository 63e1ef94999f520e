//! Which history has assigned each txid that a client has seen.
//!
//! It uses only the clients' answers and the last txid of each copy, and none of the store's records of gaps.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;

use crate::Random;

/// The distances beyond a fixture of txids that its release would have assigned next.
const FIXTURE_TXID_OFFSETS: [u64; 3] = [1, 2, 1000];

/// The history that has assigned a txid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// The store that the fixture is a copy of.
    Fixture,
    /// The history with this index.
    History(usize),
}

/// What the clients have saved with a txid.
#[derive(Clone, Default)]
pub(super) struct SavedTxid {
    /// A tenant, and a key that the txid has changed.
    pub key: Option<(String, String)>,
    /// A tenant, and the cursor of a scan at the txid.
    pub cursor: Option<(String, String)>,
}

/// The descent of one history.
#[derive(Clone)]
pub(crate) struct Lineage {
    /// The number of earlier restores.
    pub index: usize,
    /// The true time of the restore.
    pub start_time_us: u64,
    /// The last copied txid of each ancestor, inclusive, oldest first.
    ancestors: Vec<(Origin, u64)>,
    /// Shared by all histories of a run.
    saved_txids: Arc<Mutex<BTreeMap<(Origin, u64), SavedTxid>>>,
}

impl Lineage {
    /// Returns the first history, whose bucket starts with the log up to `fixture_txid`.
    pub fn new(fixture_txid: u64) -> Self {
        let ancestors =
            Vec::from_iter((fixture_txid > 0).then_some((Origin::Fixture, fixture_txid)));
        let lost_txids = ancestors.iter().flat_map(|&(origin, txid)| {
            FIXTURE_TXID_OFFSETS.map(|offset| ((origin, txid + offset), SavedTxid::default()))
        });
        let saved_txids = Arc::new(Mutex::new(lost_txids.collect()));
        Self { index: 0, start_time_us: 0, ancestors, saved_txids }
    }

    /// Returns the history `index`, which continues this one after `last_txid`.
    pub fn create_descendant(&self, index: usize, last_txid: u64, start_time_us: u64) -> Self {
        let mut descendant = Self { index, start_time_us, ..self.clone() };
        descendant.ancestors.push((Origin::History(self.index), last_txid));
        descendant
    }

    pub fn has_copied_log(&self) -> bool {
        !self.ancestors.is_empty()
    }

    /// Returns the index of the history that this one was copied from, and the last copied txid.
    pub fn get_source(&self) -> Option<(usize, u64)> {
        let &(Origin::History(index), last_txid) = self.ancestors.last()? else { return None };
        Some((index, last_txid))
    }

    /// Returns the end of the last copy below `txid`, or 0.
    pub(super) fn get_copied_txid_below(&self, txid: u64) -> u64 {
        let mut last_txids = self.ancestors.iter().map(|(_, last_txid)| *last_txid);
        last_txids.rfind(|last_txid| *last_txid < txid).unwrap_or(0)
    }

    fn get_origin(&self, txid: u64) -> Origin {
        let ancestor = self.ancestors.iter().find(|(_, last_txid)| txid <= *last_txid);
        ancestor.map_or(Origin::History(self.index), |(origin, _)| *origin)
    }

    fn update_saved_txid(&self, txid: u64, update: impl FnOnce(&mut SavedTxid)) {
        update(self.saved_txids.lock().entry((self.get_origin(txid), txid)).or_default());
    }

    /// Records that an answer in this history has shown `txid`.
    pub(super) fn record_txid(&self, txid: u64) {
        self.update_saved_txid(txid, |_| {});
    }

    pub(super) fn record_key(&self, txid: u64, tenant_and_key: &(String, String)) {
        self.update_saved_txid(txid, |saved| saved.key = Some(tenant_and_key.clone()));
    }

    pub(super) fn record_cursor(&self, txid: u64, tenant: &str, cursor: &str) {
        self.update_saved_txid(txid, |saved| saved.cursor = Some((tenant.into(), cursor.into())));
    }

    /// Returns a txid of this history that any client has seen, or 0 before the first.
    pub(super) fn choose_own_txid(&self, random: &Random) -> u64 {
        let saved_txids = self.saved_txids.lock();
        let mut own = saved_txids.keys().filter(|(origin, txid)| *origin == self.get_origin(*txid));
        own.nth(random.draw_index(own.clone().count().max(1))).map_or(0, |(_, txid)| *txid)
    }

    /// Returns the txids that the clients of other histories have seen, and that this one has not copied.
    pub(super) fn list_lost_txids(&self) -> Vec<(u64, SavedTxid)> {
        let saved_txids = self.saved_txids.lock();
        let lost =
            saved_txids.iter().filter(|((origin, txid), _)| *origin != self.get_origin(*txid));
        lost.map(|((_, txid), saved)| (*txid, saved.clone())).collect()
    }

    /// Checks that no txid is in two histories, and that those of a later history are higher.
    pub fn check_txids(&self) -> Result<()> {
        let (saved_txids, mut origins) = (self.saved_txids.lock(), BTreeMap::new());
        for (origin, txid) in saved_txids.keys() {
            if let Some(first_origin) = origins.insert(txid, origin) {
                bail!("clients have seen txid {txid} in {first_origin:?} and in {origin:?}");
            }
        }
        for (earlier, later) in saved_txids.keys().zip(saved_txids.keys().skip(1)) {
            ensure!(earlier.1 < later.1, "txids decrease from {earlier:?} to {later:?}");
        }
        Ok(())
    }
}
