//! Divides the memory of the writes that wait for the sequencer among tenants.

use std::collections::BTreeMap;

use logkv_protocol::TenantHash;

/// A tenant gets three quarters of what the others leave.
const SHARE_MULTIPLE: usize = 3;

/// What one batch counts against each of its tenants.
pub(super) type Charges = Vec<(TenantHash, usize)>;

#[derive(Default)]
pub(super) struct WriteShares {
    /// Of the tenants with a charge.
    pending_bytes: BTreeMap<TenantHash, usize>,
}

impl WriteShares {
    /// Counts a write, unless its tenant would exceed its share while `free_bytes` are left without it.
    pub fn try_charge_write(&mut self, charge: (TenantHash, usize), free_bytes: usize) -> bool {
        let (hash, size_bytes) = charge;
        let pending_bytes = self.pending_bytes.get(&hash).unwrap_or(&0) + size_bytes;
        let is_admitted = pending_bytes <= SHARE_MULTIPLE * free_bytes.saturating_sub(size_bytes);
        if is_admitted {
            self.pending_bytes.insert(hash, pending_bytes);
        }
        is_admitted
    }

    pub fn release_charges(&mut self, charges: &Charges) {
        for (hash, size_bytes) in charges {
            let pending_bytes = self.pending_bytes.get_mut(hash).expect("a charge has an entry");
            *pending_bytes -= size_bytes;
            if *pending_bytes == 0 {
                self.pending_bytes.remove(hash);
            }
        }
    }
}
