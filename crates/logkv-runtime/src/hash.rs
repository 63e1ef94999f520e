//! Hash maps whose iteration order is a function of their operations.
//!
//! The hasher has a fixed seed, so these are for keys that a client cannot choose freely. A map
//! keyed by client input takes its seed from [`crate::Environment::create_hasher`].

use foldhash::fast::FixedState;

/// A hash map with a deterministic hasher.
pub type HashMap<K, V> = std::collections::HashMap<K, V, FixedState>;

/// A hash set with a deterministic hasher.
pub type HashSet<K> = std::collections::HashSet<K, FixedState>;
