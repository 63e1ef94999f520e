//! Divides a connection to the sequencer, and the memory of the writes that wait for it, among tenants.
//!
//! Batches are sent in the order of self-clocked fair queuing: each has a virtual time, which is that of its
//! tenant's previous batch, or of the last one sent if that is later, plus its size.

use std::collections::BTreeMap;

use logkv_protocol::TenantHash;

/// A tenant gets three quarters of what the others leave.
const SHARE_MULTIPLE: usize = 3;

#[derive(Default)]
struct TenantShare {
    pending_bytes: usize,
    virtual_time: u64,
}

/// What one batch counts against each of its tenants.
pub(super) type Charges = Vec<(TenantHash, usize)>;

#[derive(Default)]
pub(super) struct WriteShares {
    /// Of the tenants with a charge.
    shares: BTreeMap<TenantHash, TenantShare>,
    /// That of the last batch that was sent.
    virtual_time: u64,
}

impl WriteShares {
    /// Counts a write, unless its tenant would exceed its share while `free_bytes` are left without it.
    pub fn try_charge_write(&mut self, charge: (TenantHash, usize), free_bytes: usize) -> bool {
        let (hash, size_bytes) = charge;
        let pending_bytes = self.shares.get(&hash).map_or(0, |share| share.pending_bytes);
        if pending_bytes + size_bytes > SHARE_MULTIPLE * free_bytes.saturating_sub(size_bytes) {
            return false;
        }
        let share = self.shares.entry(hash).or_default();
        share.pending_bytes += size_bytes;
        share.virtual_time = share.virtual_time.max(self.virtual_time) + size_bytes as u64;
        true
    }

    /// Returns the virtual time of a batch whose writes were just charged.
    pub fn compute_virtual_time(&self, charges: &Charges) -> u64 {
        charges
            .iter()
            .map(|(hash, _)| self.shares[hash].virtual_time)
            .fold(self.virtual_time, u64::max)
    }

    pub fn record_send(&mut self, virtual_time: u64) {
        self.virtual_time = self.virtual_time.max(virtual_time);
    }

    pub fn release_charges(&mut self, charges: &Charges) {
        for (hash, size_bytes) in charges {
            let share = self.shares.get_mut(hash).expect("a tenant with a charge has a share");
            share.pending_bytes -= size_bytes;
            if share.pending_bytes == 0 {
                self.shares.remove(hash);
            }
        }
    }
}
