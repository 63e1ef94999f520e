//! The newest state of each recently written key, including writes that are not committed yet.
//!
//! The table is empty, and costs nothing, until the first write with a read set. A key is identified by
//! a 128-bit hash with a secret key, so no client can construct a collision.

use std::hash::Hash;

use logkv_log::format::SummarizedTransaction;
use logkv_log::wire::KeyState;
use logkv_protocol::Txid;
use logkv_runtime::HashMap;
use siphasher::sip128::{Hasher128, SipHasher13};

use super::recent_prefixes::RecentPrefixes;

const KEYS_PER_GENERATION: usize = 400_000;
/// The table closes after this many generations without a read set.
const MAX_UNUSED_GENERATIONS: u32 = 8;
/// A lost race for a new key counts for this many evaluations of its tenant's conditions on absent keys.
const RACE_EVALUATION_COUNT: u8 = 16;

type KeyHash = (u64, u64);

pub struct LastWrite {
    pub txid: Txid,
    number: i64,
    is_number: bool,
    is_delete: bool,
    /// Whether a condition has failed on this version, or on the one that it deleted.
    pub is_contended: bool,
}

impl LastWrite {
    pub fn get_state(&self) -> KeyState {
        let txid = if self.is_delete { Txid::ZERO } else { self.txid };
        KeyState { txid, number: self.is_number.then_some(self.number) }
    }
}

#[derive(Default)]
struct KeyGeneration {
    /// The generation holds every write above this txid, up to the next generation's.
    start_txid: Txid,
    last_writes: HashMap<KeyHash, LastWrite>,
    /// By tenant, what remains of [`RACE_EVALUATION_COUNT`].
    racing_tenants: HashMap<KeyHash, u8>,
}

pub struct RecentKeys {
    hasher: SipHasher13,
    /// The older and the newer generation, while the table is open.
    generations: Option<[KeyGeneration; 2]>,
    unused_generation_count: u32,
    pub prefixes: RecentPrefixes,
}

fn hash_key(mut hasher: SipHasher13, tenant: &[u8], key: &[u8]) -> KeyHash {
    (tenant, key).hash(&mut hasher);
    hasher.finish128().as_u64()
}

impl RecentKeys {
    pub fn new(secret: u128) -> Self {
        let hasher = SipHasher13::new_with_key(&secret.to_le_bytes());
        Self {
            hasher,
            generations: None,
            unused_generation_count: 0,
            prefixes: RecentPrefixes::default(),
        }
    }

    /// Opens the table if it is closed, and returns the txid above which it holds every write. That
    /// never decreases. `last_txid` is the highest txid assigned.
    pub fn open_table(&mut self, last_txid: Txid) -> Txid {
        self.unused_generation_count = 0;
        let create = || KeyGeneration { start_txid: last_txid, ..KeyGeneration::default() };
        self.generations.get_or_insert_with(|| [create(), create()])[0].start_txid
    }

    pub fn find_last_write(&mut self, tenant: &[u8], key: &str) -> Option<&mut LastWrite> {
        let [older, newer] = self.generations.as_mut()?;
        let hash = hash_key(self.hasher, tenant, key.as_bytes());
        newer.last_writes.get_mut(&hash).or_else(|| older.last_writes.get_mut(&hash))
    }

    /// Records that concurrent writes of `tenant` have required one key to be absent.
    pub fn record_race(&mut self, tenant: &[u8]) {
        let Some([_, newer]) = &mut self.generations else { return };
        newer.racing_tenants.insert(hash_key(self.hasher, tenant, b""), RACE_EVALUATION_COUNT);
    }

    /// Counts an evaluation against the last race of `tenant`, and returns whether that is recent.
    pub fn take_recent_race(&mut self, tenant: &[u8]) -> bool {
        let Some([_, newer]) = &mut self.generations else { return false };
        let hash = hash_key(self.hasher, tenant, b"");
        let Some(count) = newer.racing_tenants.remove(&hash) else { return false };
        newer.racing_tenants.extend((count > 1).then_some((hash, count - 1)));
        true
    }

    pub fn record_write(&mut self, transaction: &SummarizedTransaction, txid: Txid) {
        let view = transaction.get_view();
        self.prefixes.record_write(view, txid);
        let Some([older, newer]) = &mut self.generations else { return };
        for change in view.iterate_changes() {
            let hash = hash_key(self.hasher, view.get_tenant_name(), change.key);
            let (number, is_delete) =
                (KeyState::new(txid, change.value).number, change.value.is_none());
            let is_contended =
                is_delete && newer.last_writes.get(&hash).is_some_and(|write| write.is_contended);
            let (is_number, number) = (number.is_some(), number.unwrap_or(0));
            let write = LastWrite { txid, number, is_number, is_delete, is_contended };
            newer.last_writes.insert(hash, write);
        }
        if newer.last_writes.len() >= KEYS_PER_GENERATION {
            std::mem::swap(older, newer);
            newer.start_txid = txid;
            newer.last_writes.clear();
            newer.racing_tenants.clear();
            self.unused_generation_count += 1;
        }
        if self.unused_generation_count > MAX_UNUSED_GENERATIONS {
            self.generations = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::v1::Mutation;
    use logkv_protocol::{RequestId, Tenant};

    use super::*;
    use logkv_log::format::RequestIdentity;
    use logkv_log::record::encode_transaction;

    #[test]
    fn table_holds_exactly_the_writes_above_its_start() {
        let (mut table, tenant) = (RecentKeys::new(1), Tenant::parse("acme").unwrap());
        let (request_id, keys_per_write) = (RequestId([0; 16]), 1000);
        let last_txid = (2 * KEYS_PER_GENERATION / keys_per_write + 1) as u64;
        table.open_table(Txid::ZERO);
        for txid in 1..=last_txid {
            let create_put = |index| Mutation::put(format!("{txid}/{index}"), "7");
            let (mut record, puts) =
                (Vec::new(), Vec::from_iter((0..keys_per_write).map(create_put)));
            encode_transaction(&mut record, tenant, request_id, "", &puts);
            let request = RequestIdentity::new(tenant.hash, request_id, 0);
            table.record_write(&SummarizedTransaction::new(record.into(), request, 0), Txid(txid));
        }
        let start_txid = table.open_table(Txid(last_txid)).0;
        assert_eq!(start_txid, last_txid / 2);
        for txid in 1..=last_txid {
            let write = table.find_last_write(b"acme", &format!("{txid}/0"));
            let number = write.and_then(|write| write.get_state().number);
            assert_eq!(number, (txid > start_txid).then_some(7), "txid {txid}");
            assert!(table.find_last_write(b"other", &format!("{txid}/0")).is_none());
        }
    }
}
