//! Verifies the tenant tokens of releases 0.1 to 0.3, whose keys derive from a secret in the bucket.
//!
//! A reader of that bucket may be able to sign them, so each belongs to *groups* that one
//! revocation ends. The tokens of those releases' nodes are never accepted (journal/cluster-secret.md).

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::dangerous::insecure_decode;
use logkv_log::format::{EarlierTokenKeys, StoreDescriptor};
use logkv_log::state::StoreSettings;
use serde::Deserialize;

use super::tokens::{Claims, decode_signed_token};
use crate::NodeConfig;

/// The group of all of these tokens.
pub(crate) const EARLIER_RELEASES_ID: &str = "earlier-releases";
/// The group of the tokens of release 0.1.
pub(crate) const RELEASE_0_1_ID: &str = "release-0.1";
/// The group of the tokens that were signed without a secret of the operator's. It has the form of a
/// token ID, so that an earlier release can revoke it before the upgrade.
const NO_OPERATOR_SECRET_ID: &str = "0000000000000000";
/// The entry of `LOGKV_TOKEN_SECRETS` for those tokens.
const NO_SECRET: &str = "none";

#[derive(Deserialize)]
struct Payload {
    #[serde(flatten)]
    claims: Claims,
    /// Release 0.1 named none.
    #[serde(default)]
    issuers: Vec<String>,
}

pub(crate) struct EarlierTokens {
    pub keys: EarlierTokenKeys,
    token_keys: Vec<[u8; 32]>,
    /// The operator's secrets. `None` admits the tokens that were signed without one.
    secrets: Vec<Option<String>>,
}

impl EarlierTokens {
    /// Returns `None` unless an earlier release has created `store`.
    pub(super) fn new(store: &StoreDescriptor, config: &NodeConfig) -> Option<Self> {
        let keys = store.earlier_token_keys.clone()?;
        let listed = config.earlier_token_secrets.as_deref().unwrap_or(NO_SECRET).split(',');
        let listed = listed.map(|secret| Some(secret.trim()).filter(|each| *each != NO_SECRET));
        let current = config.cluster_secrets.get_secrets().iter().cloned().map(Some);
        let secrets = current.chain(listed.map(|secret| secret.map(String::from))).collect();
        let token_keys = keys.derive_token_keys(&config.cluster_secrets, store.store_id);
        Some(Self { keys, token_keys, secrets })
    }

    /// Returns whether a reader of the bucket that an earlier release has created can sign a valid token.
    pub fn are_forgeable(&self, settings: &StoreSettings) -> bool {
        let is_revoked = |id: &&str| settings.revoked_tokens.contains_key(*id);
        self.secrets.contains(&None)
            && ![EARLIER_RELEASES_ID, NO_OPERATOR_SECRET_ID].iter().any(is_revoked)
    }

    /// Returns the claims of `token`, if an earlier release has signed it for this store or an ancestor.
    pub(super) fn verify_token(&self, token: &str) -> Option<Claims> {
        self.secrets.iter().map(Option::as_deref).find_map(|secret| {
            let Payload { mut claims, issuers } = (self.decode_own_token(token, secret))
                .or_else(|| self.decode_ancestor_token(token, secret))?;
            // Those releases had no operators' tokens, so a reader of the bucket has signed this one.
            if claims.operator_label.is_some() {
                return None;
            }
            claims.group_ids.push(EARLIER_RELEASES_ID);
            claims.group_ids.extend(issuers.is_empty().then_some(RELEASE_0_1_ID));
            claims.group_ids.extend(secret.is_none().then_some(NO_OPERATOR_SECRET_ID));
            Some(claims)
        })
    }

    fn decode_own_token(&self, token: &str, secret: Option<&str>) -> Option<Payload> {
        self.token_keys.iter().find_map(|key| {
            let key =
                secret.map_or(*key, |secret| blake3::keyed_hash(key, secret.as_bytes()).into());
            decode_signed_token(token, &key)
        })
    }

    /// Release 0.3 gave a backup a secret of its own, and signed each token for it in the header's `kid`.
    fn decode_ancestor_token(&self, token: &str, secret: Option<&str>) -> Option<Payload> {
        let signature =
            BASE64_URL_SAFE_NO_PAD.decode(jsonwebtoken::decode_header(token).ok()?.kid?).ok()?;
        let key =
            blake3::derive_key("logkv copy signature", secret.unwrap_or(NO_SECRET).as_bytes());
        let digest = blake3::keyed_hash(&key, token.split('.').nth(1)?.as_bytes());
        self.keys.ancestor_keys.iter().find(|key| {
            UnparsedPublicKey::new(&ED25519, key).verify(digest.as_bytes(), &signature).is_ok()
        })?;
        let mut payload: Payload = insecure_decode(token).ok()?.claims;
        // The ancestor may have issued it in an epoch after the backup.
        payload.claims.issuing_claim = None;
        Some(payload)
    }
}
