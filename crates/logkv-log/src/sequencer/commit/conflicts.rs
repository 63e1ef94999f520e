//! The recently written keys, against which conditional transactions are checked.
//!
//! The window is empty, and costs nothing, until the first conditional transaction. It holds hashes,
//! so a collision causes only another evaluation.

use logkv_protocol::{TenantHash, Txid};
use logkv_runtime::HashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::format::SummarizedTransaction;
use crate::wire::ReadSet;

const KEYS_PER_GENERATION: usize = 400_000;
/// The window closes after this many generations without a conditional transaction.
const MAX_UNUSED_GENERATIONS: u32 = 8;

#[derive(Default)]
struct KeyGeneration {
    /// The generation holds every write above this txid, up to the next generation's.
    start_txid: Txid,
    last_writes: HashMap<u64, Txid>,
}

#[derive(Default)]
pub struct ConflictWindow {
    /// The older and the newer generation, while the window is open.
    generations: Option<[KeyGeneration; 2]>,
    unused_generation_count: u32,
}

impl ConflictWindow {
    /// If a key of `read_set` may have changed since its snapshot, returns the txid that the next
    /// snapshot must reach. `last_txid` is the highest txid assigned.
    pub fn find_conflict(
        &mut self,
        tenant: TenantHash,
        read_set: &ReadSet,
        last_txid: Txid,
    ) -> Option<Txid> {
        self.unused_generation_count = 0;
        let create = || KeyGeneration { start_txid: last_txid, ..KeyGeneration::default() };
        let [older, newer] = self.generations.get_or_insert_with(|| [create(), create()]);
        let find_last_write = |key: &String| {
            let hash = xxh3_64_with_seed(key.as_bytes(), tenant.0);
            newer.last_writes.get(&hash).or_else(|| older.last_writes.get(&hash)).copied()
        };
        let txids = read_set.keys.iter().filter_map(find_last_write).chain([older.start_txid]);
        txids.max().filter(|txid| *txid > read_set.snapshot_txid)
    }

    pub fn record_write(&mut self, transaction: &SummarizedTransaction, txid: Txid) {
        let Some([older, newer]) = &mut self.generations else { return };
        for change in transaction.get_view().iterate_changes() {
            newer
                .last_writes
                .insert(xxh3_64_with_seed(change.key, transaction.tenant_hash.0), txid);
        }
        if newer.last_writes.len() >= KEYS_PER_GENERATION {
            std::mem::swap(older, newer);
            newer.start_txid = txid;
            newer.last_writes.clear();
            self.unused_generation_count += 1;
        }
        if self.unused_generation_count > MAX_UNUSED_GENERATIONS {
            self.generations = None;
        }
    }
}
