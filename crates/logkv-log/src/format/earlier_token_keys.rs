//! What verifies the tokens of releases 0.1 to 0.3, in a store that one of them has created and in its copies.
//!
//! Invariant: what [`EarlierTokenKeys::create_copy`] returns signs no token without a cluster secret.

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use serde::{Deserialize, Serialize};

use crate::ClusterSecrets;

/// An entry of `ancestor_keys` that is no key. Format 4 has no other field for it.
pub(super) const RELEASE_0_1_MARKER: [u8; 32] = *b"release 0.1 has created my store";

/// A part of the object `store`.
#[derive(Clone, Serialize, Deserialize)]
pub struct EarlierTokenKeys {
    /// Random. Unless `is_plaintext`, it is encrypted with a cluster secret, or replaced by its hash.
    pub(super) secret: [u128; 2],
    /// The Ed25519 public keys of the stores that this one is a backup of.
    pub ancestor_keys: Vec<[u8; 32]>,
    /// Set in the objects of formats 1 to 3.
    #[serde(skip)]
    pub(super) is_plaintext: bool,
}

/// Encrypts or decrypts `secret`. The pad serves one store, which has one secret.
fn apply_pad(secret: [u128; 2], pad: [u8; 32]) -> [u128; 2] {
    let halves = pad.as_chunks().0;
    [0, 1].map(|index| secret[index] ^ u128::from_le_bytes(halves[index]))
}

fn derive_pads(secrets: &ClusterSecrets, store_id: u128) -> Vec<[u8; 32]> {
    secrets.derive_keys("logkv earlier token secret", store_id)
}

fn derive_key(purpose: &str, secret: [u128; 2]) -> [u8; 32] {
    blake3::derive_key(purpose, secret.map(u128::to_le_bytes).as_flattened())
}

impl EarlierTokenKeys {
    /// Returns whether tokens of release 0.1 may exist. No catalog lists those.
    pub fn is_from_release_0_1(&self) -> bool {
        self.ancestor_keys.contains(&RELEASE_0_1_MARKER)
    }

    /// Returns whether the store of `ancestor_keys[index]` was copied by release 0.3. It may have issued
    /// tokens after that backup, which this store's catalog lacks.
    pub fn is_ancestor_from_release_0_3(&self, index: usize) -> bool {
        // `create_copy` has appended the last key.
        self.is_plaintext || index + 1 < self.ancestor_keys.len()
    }

    /// Returns the keys that may have signed a token. A wrong cluster secret yields one that nobody else has.
    pub fn derive_token_keys(&self, secrets: &ClusterSecrets, store_id: u128) -> Vec<[u8; 32]> {
        let pads = if self.is_plaintext { vec![[0; 32]] } else { derive_pads(secrets, store_id) };
        pads.into_iter()
            .map(|pad| derive_key("logkv tenant token", apply_pad(self.secret, pad)))
            .collect()
    }

    /// Returns the keys of a copy. Without `secrets`, they verify only the tokens of release 0.3, which have
    /// a second signature.
    pub fn create_copy(mut self, secrets: Option<&ClusterSecrets>, store_id: u128) -> Self {
        if !std::mem::take(&mut self.is_plaintext) {
            return self;
        }
        let issuer =
            Ed25519KeyPair::from_seed_unchecked(&derive_key("logkv issuer key", self.secret));
        let issuer = issuer.expect("any 32 bytes are a seed");
        self.ancestor_keys.push(issuer.public_key().as_ref().try_into().expect("it has 32 bytes"));
        self.secret = match secrets {
            Some(secrets) => apply_pad(self.secret, derive_pads(secrets, store_id)[0]),
            None => {
                tracing::warn!(
                    "without LOGKV_CLUSTER_SECRETS, the copy refuses the tokens of releases 0.1 and 0.2"
                );
                apply_pad([0; 2], derive_key("logkv omitted token secret", self.secret))
            }
        };
        self
    }
}
