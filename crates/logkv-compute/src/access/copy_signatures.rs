//! The second signature of a tenant token, by which a backup verifies it without the store's secret.
//!
//! It is in the header's field `kid`, which release 0.2 ignores. It covers the payload and the operator's
//! token secret, so removing that secret ends the token on a backup too.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use logkv_log::format::{IssuerKey, PublicIssuerKey, StoreDescriptor};

use super::NO_TOKEN_SECRET;

pub(super) struct CopySignatures {
    own_key: IssuerKey,
    ancestor_keys: Vec<PublicIssuerKey>,
    /// One for each token secret. The first signs, and each verifies. Invariant: not empty.
    digest_keys: Vec<[u8; 32]>,
}

fn digest_payload(digest_key: &[u8; 32], token: &str) -> [u8; 32] {
    blake3::keyed_hash(digest_key, token.split('.').nth(1).unwrap_or_default().as_bytes()).into()
}

impl CopySignatures {
    pub fn new(store: &StoreDescriptor, token_secrets: &[String]) -> Self {
        let derive_key =
            |secret: &str| blake3::derive_key("logkv copy signature", secret.as_bytes());
        Self {
            own_key: store.derive_issuer_key(),
            ancestor_keys: store.ancestor_keys.clone(),
            digest_keys: match token_secrets {
                [] => vec![derive_key(NO_TOKEN_SECRET)],
                secrets => secrets.iter().map(|secret| derive_key(secret)).collect(),
            },
        }
    }

    /// Returns the signature of the payload of `token`.
    pub fn sign_payload(&self, token: &str) -> String {
        let signature = self.own_key.sign_message(&digest_payload(&self.digest_keys[0], token));
        BASE64_URL_SAFE_NO_PAD.encode(signature)
    }

    /// Returns the key of the ancestor that has signed the payload of `token`.
    pub fn find_signer(&self, token: &str) -> Option<&PublicIssuerKey> {
        let signature =
            BASE64_URL_SAFE_NO_PAD.decode(jsonwebtoken::decode_header(token).ok()?.kid?).ok()?;
        let digests: Vec<_> =
            self.digest_keys.iter().map(|key| digest_payload(key, token)).collect();
        (self.ancestor_keys.iter())
            .find(|key| digests.iter().any(|digest| key.is_valid_signature(digest, &signature)))
    }
}
