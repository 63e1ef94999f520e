//! The stored Bloom filter of a key file.
//!
//! Its bits are part of the storage format, so they must not change with a library's version. All
//! bits of a key are in one 32-byte group, and one hash of the key serves every file.

use bytes::Bytes;
use logkv_runtime::prefetch_memory;
use serde::{Deserialize, Serialize};

const GROUP_BYTES: usize = 32;
pub(super) const BITS_PER_KEY: usize = 12;
/// Each probe takes one byte of the remixed hash.
const PROBE_COUNT: usize = 6;
const REMIX_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Filter(Bytes);

fn get_group_offset(hash: u64, size_bytes: usize) -> usize {
    ((u128::from(hash) * (size_bytes / GROUP_BYTES) as u128) >> 64) as usize * GROUP_BYTES
}

fn iterate_bits(hash: u64, size_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    let offset = get_group_offset(hash, size_bytes);
    let bits = hash.wrapping_mul(REMIX_MULTIPLIER).to_be_bytes().into_iter().take(PROBE_COUNT);
    bits.map(move |bit| (offset + usize::from(bit / 8), 1 << (bit % 8)))
}

impl Filter {
    pub fn build(hashes: &[u64], bits_per_key: usize) -> Self {
        let mut bytes =
            vec![0; (hashes.len() * bits_per_key / 8 + 1).next_multiple_of(GROUP_BYTES)];
        for hash in hashes {
            iterate_bits(*hash, bytes.len()).for_each(|(index, mask)| bytes[index] |= mask);
        }
        Self(bytes.into())
    }

    /// Starts loading the bits of `hash` into the processor's cache.
    pub fn prefetch_group(&self, hash: u64) {
        prefetch_memory(
            self.0.as_ptr().wrapping_add(get_group_offset(hash, self.0.len())),
            GROUP_BYTES,
        );
    }

    pub fn may_contain(&self, hash: u64) -> bool {
        iterate_bits(hash, self.0.len())
            .all(|(index, mask)| self.0.get(index).is_none_or(|byte| byte & mask != 0))
    }

    pub fn get_size(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn filter_has_no_false_negative_and_few_false_positives() {
        let hashes: Vec<u64> = (0u32..20_000).map(|key| xxh3_64(&key.to_le_bytes())).collect();
        let (present, absent) = hashes.split_at(10_000);
        let filter = Filter::build(present, BITS_PER_KEY);
        assert!(present.iter().all(|hash| filter.may_contain(*hash)));
        assert!(absent.iter().filter(|hash| filter.may_contain(**hash)).count() < 150);
    }
}
