//! Spares most requests the lookup of their tenant in the settings.

use std::sync::atomic::{AtomicU64, Ordering};

use logkv_log::state::{SettingsDiff, StoreSettings};
use logkv_protocol::{TenantHash, Txid};

/// 128 KiB, in which 40,000 names match 4% of the others.
const WORD_COUNT: usize = 1 << 14;

/// A summary of all the settings that a node has seen. Nothing is ever removed from it.
#[derive(Default)]
pub struct TenantFilter {
    /// A Bloom filter with one hash function, allocated for its first entry.
    words: std::sync::OnceLock<Box<[AtomicU64]>>,
    max_floor_txid: AtomicU64,
}

fn locate_bit(hash: TenantHash) -> (usize, u64) {
    ((hash.0 / 64) as usize % WORD_COUNT, 1 << (hash.0 % 64))
}

impl TenantFilter {
    /// Adds `current`, before any request may use it. `previous` has been added.
    pub fn add_settings(&self, previous: &StoreSettings, current: &StoreSettings) {
        let SettingsDiff { tenants, retention_classes, .. } = SettingsDiff::new(previous, current);
        let add_floor = |txid: Txid| self.max_floor_txid.fetch_max(txid.0, Ordering::Release);
        for class in retention_classes.into_iter().filter_map(|(_, class)| class) {
            add_floor(class.floor_txid);
        }
        for (hash, entries) in tenants {
            for (_, state) in entries.into_iter().flatten() {
                add_floor(current.get_tenant_floor(state));
                if state.token_generation > 0 {
                    let create_words = || (0..WORD_COUNT).map(|_| 0.into()).collect();
                    let (index, mask) = locate_bit(hash);
                    self.words.get_or_init(create_words)[index].fetch_or(mask, Ordering::Release);
                }
            }
        }
    }

    /// Returns false if no tenant with `hash` was deleted or had its tokens revoked.
    #[inline]
    pub fn may_have_generation(&self, hash: TenantHash) -> bool {
        let (index, mask) = locate_bit(hash);
        self.words.get().is_some_and(|words| words[index].load(Ordering::Acquire) & mask != 0)
    }

    /// Returns false if no tenant's floor is above `txid`.
    #[inline]
    pub fn may_be_expired(&self, txid: Txid) -> bool {
        txid.0 < self.max_floor_txid.load(Ordering::Acquire)
    }
}
