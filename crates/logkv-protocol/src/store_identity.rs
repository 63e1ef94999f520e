//! Tells a store from other stores and from its own copies (journal/store-identity.md).

use serde::{Deserialize, Serialize};

/// Comma-separated IDs, each of which only one copy of one store has. There are several, so that the
/// store keeps its identity when an operator rewrites one of its objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreIdentity(pub String);

impl StoreIdentity {
    /// Returns whether both name the same copy of the same store.
    pub fn is_same_store(&self, other: &Self) -> bool {
        self.0.split(',').any(|id| other.0.split(',').any(|other_id| id == other_id))
    }
}
