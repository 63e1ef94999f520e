//! Finds where to split a shard whose tenants share the files of its image.

use logkv_protocol::TenantHash;

/// Two recorded boundaries are at least this share of the bytes before them apart.
const RESOLUTION_DIVISOR: u64 = 64;

/// Receives the sizes of an image's tenants in order.
#[derive(Default)]
pub(super) struct MedianFinder {
    /// Some tenants' hashes, each with the bytes of all lower ones.
    boundaries: Vec<(TenantHash, u64)>,
    last_hash: Option<TenantHash>,
    size_bytes: u64,
}

impl MedianFinder {
    pub fn add_tenant(&mut self, hash: TenantHash, size_bytes: u64) {
        let recorded_bytes = self.boundaries.last().map_or(0, |(_, lower_bytes)| *lower_bytes);
        if self.last_hash.replace(hash) != Some(hash)
            && self.size_bytes - recorded_bytes > recorded_bytes / RESOLUTION_DIVISOR
        {
            self.boundaries.push((hash, self.size_bytes));
        }
        self.size_bytes += size_bytes;
    }

    /// Returns the first hash of the upper half, unless one half would get less than a tenth of the bytes.
    pub fn find_median_hash(&self) -> Option<TenantHash> {
        let rate_boundary = |&(hash, lower_bytes): &(TenantHash, u64)| {
            (lower_bytes.min(self.size_bytes - lower_bytes), hash)
        };
        let (smaller_bytes, hash) = self.boundaries.iter().map(rate_boundary).max()?;
        (smaller_bytes * 10 > self.size_bytes).then_some(hash)
    }
}
