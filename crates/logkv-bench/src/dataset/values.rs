//! Incompressible values that name the write that produced them.
//!
//! A value is a fixed random pattern XOR a mask, which is a hash of the tenant, the key, the value
//! ID and the size. Its first four bytes are replaced with the masked ID. A reader extracts the ID
//! and recomputes the rest, so it detects a changed byte, a truncation and another key's value
//! without storing any value.

use rand::Rng;
use rand_distr::{Distribution, LogNormal};

use super::mix_bits;

/// The pattern fits in the first-level cache. Each repetition has another mask.
const PATTERN_WORD_COUNT: usize = 512;
static PATTERN: [u64; PATTERN_WORD_COUNT] = {
    let (mut pattern, mut index) = ([0; PATTERN_WORD_COUNT], 0);
    while index < PATTERN_WORD_COUNT {
        pattern[index] = mix_bits(index as u64 + 1);
        index += 1;
    }
    pattern
};
/// A shorter value cannot hold an ID.
const MIN_UNIQUE_SIZE_BYTES: usize = 8;
const MAX_SIZE_BYTES: f64 = (1 << 20) as f64;

/// Identifies a value among those of its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValueId(pub u32);

impl ValueId {
    /// A delete, or a key without a value.
    pub const ABSENT: Self = Self(0);
    /// Higher IDs denote the short values, by their size.
    const MAX_UNIQUE: u32 = u32::MAX - MIN_UNIQUE_SIZE_BYTES as u32;

    fn for_short_value(size_bytes: usize) -> Option<Self> {
        (size_bytes < MIN_UNIQUE_SIZE_BYTES).then(|| Self(u32::MAX - size_bytes as u32))
    }
}

pub struct ValueEncoder {
    last_id: u32,
    /// The distance between two of its IDs.
    id_step: u32,
}

impl ValueEncoder {
    /// Creates encoder `index` of `count` that write the same keys. No two of them share an ID.
    pub fn new(index: usize, count: usize) -> Self {
        Self { last_id: index as u32, id_step: count as u32 }
    }

    /// Creates a new value for the key `key` of the tenant with `salt`.
    pub fn encode_value(&mut self, salt: u64, key: u32, size_bytes: usize) -> (ValueId, Vec<u8>) {
        if self.last_id > ValueId::MAX_UNIQUE - self.id_step {
            self.last_id %= self.id_step;
        }
        self.last_id += self.id_step;
        let id = ValueId::for_short_value(size_bytes).unwrap_or(ValueId(self.last_id));
        let key_hash = mix_bits(salt ^ u64::from(key));
        let mut mask = compute_mask(key_hash, id, size_bytes);
        let first_word = compute_first_word(key_hash, id, mask);
        let mut words = Vec::with_capacity(size_bytes.div_ceil(8).max(1));
        words.push(first_word.to_le_bytes());
        while words.len() * 8 < size_bytes {
            let pattern = PATTERN.iter().take(size_bytes.div_ceil(8) - words.len());
            mask = mix_bits(mask);
            words.extend(pattern.map(|word| (word ^ mask).to_le_bytes()));
        }
        let mut value = words.into_flattened();
        value.truncate(size_bytes);
        (id, value)
    }
}

/// Returns `None` unless `value` is exactly one that `encode_value` creates for this key.
pub fn decode_value(salt: u64, key: u32, value: &[u8]) -> Option<ValueId> {
    let key_hash = mix_bits(salt ^ u64::from(key));
    let (first_bytes, rest) = value.split_at(value.len().min(8));
    let id = ValueId::for_short_value(value.len())
        .or_else(|| Some(ValueId(u32::from_le_bytes(*value.first_chunk()?) ^ key_hash as u32)))?;
    let mut mask = compute_mask(key_hash, id, value.len());
    let first_word = compute_first_word(key_hash, id, mask);
    let mut is_intact = match first_bytes.first_chunk() {
        Some(bytes) => u64::from_le_bytes(*bytes) == first_word,
        None => first_word.to_le_bytes().starts_with(first_bytes),
    };
    for chunk in rest.chunks(PATTERN_WORD_COUNT * 8) {
        mask = mix_bits(mask);
        let (words, last_bytes) = chunk.as_chunks();
        let difference = (words.iter().zip(&PATTERN))
            .fold(0, |bits, (word, pattern)| bits | u64::from_le_bytes(*word) ^ pattern ^ mask);
        let last_word = PATTERN[words.len() % PATTERN_WORD_COUNT] ^ mask;
        // A partial word ends the value, so one load has its bytes, with no branch on their number.
        let unused_bits = 64 - 8 * last_bytes.len() as u32;
        let actual_word = u64::from_le_bytes(*value.last_chunk()?).unbounded_shr(unused_bits);
        is_intact &= difference | (actual_word ^ last_word).unbounded_shl(unused_bits) == 0;
    }
    is_intact.then_some(id)
}

fn compute_mask(key_hash: u64, id: ValueId, size_bytes: usize) -> u64 {
    mix_bits(key_hash ^ (u64::from(id.0) << 32 | size_bytes as u64))
}

fn compute_first_word(key_hash: u64, id: ValueId, mask: u64) -> u64 {
    mask << 32 | u64::from(id.0 ^ key_hash as u32)
}

/// A log-normal distribution of sizes, cut off at the largest value.
#[derive(Clone, Copy)]
pub struct ValueSizes {
    pub mean_bytes: u32,
    /// Has a mean of 1.
    factors: Option<LogNormal<f64>>,
}

impl ValueSizes {
    pub fn new(mean_bytes: u32, sigma: f64) -> Self {
        let factors = LogNormal::new(-sigma * sigma / 2.0, sigma).ok().filter(|_| sigma > 0.0);
        Self { mean_bytes, factors }
    }

    pub fn sample_size(&self, random: &mut impl Rng) -> usize {
        let Some(factors) = &self.factors else { return self.mean_bytes as usize };
        let size_bytes = f64::from(self.mean_bytes) * factors.sample(random) + 0.5;
        size_bytes.clamp(MIN_UNIQUE_SIZE_BYTES as f64, MAX_SIZE_BYTES) as usize
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::SeedableRng;

    use super::*;

    #[test]
    fn every_alteration_is_detected() {
        let mut encoder = ValueEncoder::new(0, 1);
        for size_bytes in [0, 1, 7, 8, 9, 16, 100, 4103, 4104, 4105, 9000] {
            let (id, mut value) = encoder.encode_value(5, 9, size_bytes);
            assert_eq!((value.len(), decode_value(5, 9, &value)), (size_bytes, Some(id)));
            for index in 0..size_bytes {
                assert_ne!(decode_value(5, 9, &value[..index]), Some(id));
                value[index] ^= 1;
                assert_eq!(decode_value(5, 9, &value), None);
                value[index] ^= 1;
            }
            if size_bytes >= MIN_UNIQUE_SIZE_BYTES {
                assert_eq!((decode_value(6, 9, &value), decode_value(5, 8, &value)), (None, None));
            }
        }
    }

    #[test]
    fn values_repeat_no_word() {
        let mut encoders = [0, 1, 2].map(|index| ValueEncoder::new(index, 3));
        let bytes: Vec<u8> =
            (0..100).flat_map(|index| encoders[index % 3].encode_value(1, 1, 16_000).1).collect();
        assert_eq!(bytes.chunks(8).collect::<HashSet<_>>().len(), bytes.len() / 8);
    }

    #[test]
    fn sizes_have_the_requested_mean() {
        let (sizes, mut random) =
            (ValueSizes::new(1024, 1.0), rand::rngs::SmallRng::seed_from_u64(1));
        let total_bytes: usize = (0..1_000_000).map(|_| sizes.sample_size(&mut random)).sum();
        assert!((1019..=1029).contains(&(total_bytes / 1_000_000)), "{total_bytes}");
    }
}
