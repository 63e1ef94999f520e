//! Finds the keys of a range that may have a value at a txid, without visiting the others.
//!
//! Each node of a tree over the keys holds a range of txids outside which none of its keys has a value.
//! A write only marks its key's ancestors as stale, and a search computes the stale nodes that it needs.
//! So a tenant whose scans cross no long run of absent keys has no tree.

use std::ops::Range;

use super::model::Versions;
use crate::dataset::ValueId;

const FAN_OUT_BITS: usize = 4;

#[derive(Default)]
pub struct LifetimeTree {
    /// Node `index` of `levels[height - 1]` covers the keys with `key >> FAN_OUT_BITS * height == index`.
    /// Invariant: the parent of a stale or missing node is stale or missing.
    levels: Vec<Vec<Option<Range<u64>>>>,
}

impl LifetimeTree {
    pub fn invalidate_key(&mut self, key: u32) {
        let mut index = key as usize;
        for level in &mut self.levels {
            index >>= FAN_OUT_BITS;
            if level.get_mut(index).and_then(Option::take).is_none() {
                return;
            }
        }
    }

    /// Returns the first of `keys` whose lifetime contains `txid`. `versions` are by key.
    pub fn find_key(&mut self, versions: &[Versions], keys: Range<u32>, txid: u64) -> Option<u32> {
        let (mut key, end) = (keys.start as usize, versions.len().min(keys.end as usize));
        while key < end {
            // The largest node that starts at `key` and ends within the range.
            let mut height = key.trailing_zeros().min((end - key).ilog2()) as usize / FAN_OUT_BITS;
            while self
                .get_lifetime(versions, height, key >> (FAN_OUT_BITS * height))
                .contains(&txid)
            {
                if height == 0 {
                    return Some(key as u32);
                }
                height -= 1;
            }
            key += 1 << (FAN_OUT_BITS * height);
        }
        None
    }

    /// A node of height 0 is a key. All keys of the node must be in `versions`.
    fn get_lifetime(&mut self, versions: &[Versions], height: usize, index: usize) -> Range<u64> {
        let Some(level) = height.checked_sub(1) else { return compute_lifetime(&versions[index]) };
        if let Some(Some(lifetime)) = self.levels.get(level).and_then(|nodes| nodes.get(index)) {
            return lifetime.clone();
        }
        let lifetime = (index << FAN_OUT_BITS..(index + 1) << FAN_OUT_BITS)
            .map(|child| self.get_lifetime(versions, level, child))
            .filter(|lifetime| !lifetime.is_empty())
            .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
            .unwrap_or_default();
        self.levels.resize(self.levels.len().max(height), Vec::new());
        let nodes = &mut self.levels[level];
        nodes.resize(nodes.len().max(index + 1), None);
        nodes[index].insert(lifetime).clone()
    }
}

/// Returns the txids from the first of a key's `versions` until its final delete.
fn compute_lifetime(versions: &Versions) -> Range<u64> {
    let Some((first, last)) = versions.first().zip(versions.last()) else { return 0..0 };
    first.txid..if last.value == ValueId::ABSENT { last.txid } else { u64::MAX }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::verifier::Version;

    #[test]
    fn search_equals_a_visit_of_every_key() {
        let (mut tree, mut random) = (LifetimeTree::default(), SmallRng::seed_from_u64(1));
        let mut versions: Vec<Versions> = Vec::new();
        for txid in 1..3000 {
            // Puts are few and deletes are long, so that most of the keys are absent.
            let is_put = random.random_bool(0.5);
            let (value, key_count) = if is_put { (ValueId(1), 2) } else { (ValueId::ABSENT, 700) };
            let first_key = random.random_range(0..3 * txid as usize);
            versions.resize(versions.len().max(first_key + key_count), Versions::new());
            for (key, versions) in versions.iter_mut().enumerate().skip(first_key).take(key_count) {
                versions.push(Version { txid, value });
                tree.invalidate_key(key as u32);
            }
            let keys = random.random_range(0..5000)..random.random_range(0..12_000);
            for txid in [txid, random.random_range(0..txid)] {
                let has_lifetime = |versions| compute_lifetime(versions).contains(&txid);
                let expected =
                    keys.clone().find(|&key| versions.get(key as usize).is_some_and(has_lifetime));
                assert_eq!(tree.find_key(&versions, keys.clone(), txid), expected);
            }
        }
        assert_eq!(tree.levels.len(), 3);
    }
}
