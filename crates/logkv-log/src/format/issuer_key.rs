//! The key pair with which a store signs its tokens for its copies.
//!
//! A copy has a secret of its own, so that its readers cannot sign for the original. It verifies the
//! original's tokens with this public key instead (journal/store-identity.md).

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

/// An Ed25519 key pair.
pub struct IssuerKey(Ed25519KeyPair);

/// The public half of an [`IssuerKey`].
#[derive(Clone, Serialize, Deserialize)]
pub struct PublicIssuerKey([u8; 32]);

impl IssuerKey {
    pub(super) fn from_seed(seed: [u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed"))
    }

    pub(super) fn get_public_key(&self) -> PublicIssuerKey {
        PublicIssuerKey(self.0.public_key().as_ref().try_into().expect("it has 32 bytes"))
    }

    /// Returns the signature of `message`.
    pub fn sign_message(&self, message: &[u8]) -> Vec<u8> {
        self.0.sign(message).as_ref().into()
    }
}

impl PublicIssuerKey {
    /// Returns whether this key's pair has signed `message`.
    pub fn is_valid_signature(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature).is_ok()
    }

    /// Returns the ID by which a copy accepts the tokens that this key signs and that name `issuer_id`.
    /// Another key can sign the same `issuer_id`, but its tokens then have another ID.
    pub fn qualify_issuer_id(&self, issuer_id: &str) -> String {
        blake3::keyed_hash(&self.0, issuer_id.as_bytes()).to_hex()[..32].into()
    }
}
