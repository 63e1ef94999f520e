//! Divides mutations into transactions.

use std::ops::RangeInclusive;

use foldhash::HashMap;
use logkv_protocol::find_common_prefix;
use logkv_protocol::limits::MAX_TRANSACTION_OPERATIONS;
use logkv_protocol::v1::{Condition, Mutation};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// Larger transactions save no time, and delay the other requests on their connections.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// The mutations of one transaction. Invariant: there is at least one, and their keys differ.
#[derive(Default)]
pub struct Batch {
    /// Invariant: empty, or one for each mutation and in the same order.
    pub conditions: Vec<Condition>,
    pub mutations: Vec<Mutation>,
    /// Of the keys and the values.
    pub size_bytes: usize,
}

/// A mutation, and the version that its key must have, if any. Txid 0 is an absent key.
pub struct Change {
    pub mutation: Mutation,
    pub if_txid: Option<u64>,
}

impl From<Mutation> for Change {
    fn from(mutation: Mutation) -> Self {
        Self { mutation, if_txid: None }
    }
}

pub fn get_size_bytes(mutation: &Mutation) -> usize {
    mutation.key.len() + mutation.value.as_ref().map_or(0, |value| value.len())
}

/// Two keys with one hash are treated as one key, which costs a wait or a repeated write.
pub fn hash_key(mutation: &Mutation) -> u64 {
    xxh3_64(mutation.key.as_bytes())
}

impl Batch {
    /// Returns the longest prefix of all keys.
    pub fn find_key_prefix(&self) -> &str {
        let keys = self.mutations.iter().map(|mutation| mutation.key.as_str());
        keys.reduce(find_common_prefix).unwrap_or_default()
    }

    /// Returns the first and the last key, unless it is empty.
    pub fn get_key_range(&self) -> Option<RangeInclusive<String>> {
        Some(self.mutations.first()?.key.clone()..=self.mutations.last()?.key.clone())
    }

    /// Identifies the mutations.
    pub fn compute_digest(&self) -> String {
        let mut hasher = Xxh3::new();
        for Mutation { key, value, ttl_ms, .. } in &self.mutations {
            ttl_ms.iter().for_each(|ttl_ms| hasher.update(&ttl_ms.to_le_bytes()));
            for field in [key.as_bytes(), value.as_deref().unwrap_or_default()] {
                hasher.update(&(field.len() as u32).to_le_bytes());
                hasher.update(field);
            }
        }
        format!("{:032x}", hasher.digest128())
    }
}

/// Divides `changes`, whose keys differ, into batches in the same order.
pub fn split_batches(changes: impl IntoIterator<Item = impl Into<Change>>) -> Vec<Batch> {
    let mut batches: Vec<Batch> = Vec::new();
    for Change { mutation, if_txid } in changes.into_iter().map(Into::into) {
        let size_bytes = get_size_bytes(&mutation);
        let operations_per_change = 1 + usize::from(if_txid.is_some());
        let batch = match batches.last_mut() {
            Some(batch)
                if batch.mutations.len() < MAX_TRANSACTION_OPERATIONS / operations_per_change
                    && batch.size_bytes + size_bytes <= MAX_BATCH_BYTES =>
            {
                batch
            }
            _ => batches.push_mut(Batch::default()),
        };
        batch.size_bytes += size_bytes;
        batch
            .conditions
            .extend(if_txid.map(|txid| Condition::has_version(mutation.key.clone(), txid)));
        batch.mutations.push(mutation);
    }
    batches
}

/// Divides `mutations`, whose keys may repeat, into batches that have the same effect when they are
/// applied in order.
///
/// Two versions of a key need two commits, one after the other. With `keep_versions`, each key's
/// n-th version goes into the n-th group of batches, so that the number of consecutive commits is
/// that of the most frequent key. Otherwise only each key's last version is kept.
pub fn plan_batches(mutations: Vec<Mutation>, keep_versions: bool) -> Vec<Batch> {
    let mut version_counts = HashMap::<&str, usize>::default();
    version_counts.reserve(mutations.len());
    let count_version = |key| {
        let count = version_counts.entry(key).or_default();
        std::mem::replace(count, *count + 1)
    };
    let keys = mutations.iter().map(|mutation| mutation.key.as_str());
    if !keep_versions {
        let later_counts: Vec<usize> = keys.rev().map(count_version).collect();
        let versions = mutations.into_iter().zip(later_counts.into_iter().rev());
        return split_batches(versions.filter(|(_, count)| *count == 0).map(|(last, _)| last));
    }
    let earlier_counts: Vec<usize> = keys.map(count_version).collect();
    let mut groups: Vec<Vec<Mutation>> = Vec::new();
    for (mutation, group_index) in mutations.into_iter().zip(earlier_counts) {
        groups.resize_with(groups.len().max(group_index + 1), Vec::new);
        groups[group_index].push(mutation);
    }
    groups.into_iter().flat_map(split_batches).collect()
}

#[cfg(test)]
mod tests {
    use logkv_protocol::limits::MAX_VALUE_BYTES;
    use logkv_protocol::validation::validate_transaction;

    use super::*;

    fn plan_values(keep_versions: bool) -> Vec<Vec<String>> {
        let mutations = ["a1", "b1", "a2", "c1", "a3", "b2"].map(|v| Mutation::put(&v[..1], v));
        let get_value = |put: Mutation| String::from_utf8(put.value.unwrap().into()).unwrap();
        let get_values = |batch: Batch| batch.mutations.into_iter().map(get_value).collect();
        plan_batches(mutations.into(), keep_versions).into_iter().map(get_values).collect()
    }

    #[test]
    fn repeated_keys_keep_their_last_version_or_all_in_order() {
        assert_eq!(plan_values(false), [["c1", "a3", "b2"]]);
        assert_eq!(plan_values(true), [&["a1", "b1", "c1"][..], &["a2", "b2"], &["a3"]]);
    }

    #[test]
    fn batches_are_valid_transactions() {
        let get_value_size = |index| if index < 6 { MAX_VALUE_BYTES } else { 1 };
        let puts = (0..2500).map(|i| Mutation::put(i.to_string(), vec![0; get_value_size(i)]));
        let batches = split_batches(puts);
        batches.iter().for_each(|batch| validate_transaction(&[], &batch.mutations).unwrap());
        let lengths: Vec<usize> = batches.iter().map(|batch| batch.mutations.len()).collect();
        assert_eq!(lengths, [1, 1, 1, 1, 1, 1, 1000, 1000, 494]);
    }
}
