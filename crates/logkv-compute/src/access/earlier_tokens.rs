//! Verifies the tenant tokens of releases 0.1 to 0.3, whose keys derive from a secret in the bucket.
//!
//! A reader of that bucket may be able to sign them, so each belongs to *groups* that one revocation ends, and
//! needs an entry in the catalog where that lists all. The tokens of those releases' nodes are never accepted
//! (journal/cluster-secret.md).

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::dangerous::insecure_decode;
use logkv_log::format::{EarlierTokenKeys, StoreDescriptor};
use logkv_log::state::StoreSettings;
use logkv_protocol::v1::{self, Scope};
use logkv_storage::envelope::encode_message_pack;
use serde::Deserialize;

use super::tokens::{ALL_TENANTS, Claims, decode_signed_token};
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

/// The hash of the claims that an entry of the catalog has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ListingHash([u8; 32]);

impl ListingHash {
    pub fn new(summary: &v1::TokenSummary, generation: u64) -> Self {
        let v1::TokenSummary { token_id, tenant, scope, prefix, expiry_time_us, .. } = summary;
        let fields = (token_id, tenant, scope, prefix, expiry_time_us, generation);
        Self(blake3::hash(&encode_message_pack(&fields)).into())
    }

    fn from_claims(claims: &Claims) -> Self {
        let summary = v1::TokenSummary {
            token_id: claims.token_id.clone(),
            tenant: claims.tenant.clone(),
            scope: if claims.may_write { Scope::Write } else { Scope::Read }.into(),
            prefix: claims.prefix.clone(),
            expiry_time_us: claims.get_expiry_time().0,
            ..Default::default()
        };
        Self::new(&summary, claims.generation)
    }
}

/// Returns false for the claims that none of those releases had: an operator's, writes to all tenants, and an
/// ID of another form, such as the writer `admin`.
fn may_be_issued(claims: &Claims) -> bool {
    let is_hex_digit = |byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
    claims.operator_label.is_none()
        && !(claims.may_write && claims.tenant == ALL_TENANTS)
        && claims.token_id.len() == NO_OPERATOR_SECRET_ID.len()
        && claims.token_id.bytes().all(is_hex_digit)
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

    /// Returns whether the catalog lists every issued token that this store accepts.
    pub fn has_complete_catalog(&self) -> bool {
        let keys = &self.keys;
        !keys.is_from_release_0_1()
            && !(0..keys.ancestor_keys.len()).any(|index| keys.is_ancestor_from_release_0_3(index))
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
            let (Payload { mut claims, issuers }, may_be_unlisted) =
                match self.decode_own_token(token, secret) {
                    Some(payload) => (payload, false),
                    None => self.decode_ancestor_token(token, secret)?,
                };
            // Otherwise a reader of the bucket has signed it.
            if !may_be_issued(&claims) {
                return None;
            }
            // Format 1 has no catalog, but no generations either.
            let may_be_from_format_1 = self.keys.is_from_release_0_1() && claims.generation == 0;
            if !may_be_unlisted && !may_be_from_format_1 {
                claims.required_listing = Some(ListingHash::from_claims(&claims));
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
    /// Also returns whether the ancestor may have issued it after such a backup.
    fn decode_ancestor_token(&self, token: &str, secret: Option<&str>) -> Option<(Payload, bool)> {
        let signature =
            BASE64_URL_SAFE_NO_PAD.decode(jsonwebtoken::decode_header(token).ok()?.kid?).ok()?;
        let key =
            blake3::derive_key("logkv copy signature", secret.unwrap_or(NO_SECRET).as_bytes());
        let digest = blake3::keyed_hash(&key, token.split('.').nth(1)?.as_bytes());
        let index = self.keys.ancestor_keys.iter().position(|key| {
            UnparsedPublicKey::new(&ED25519, key).verify(digest.as_bytes(), &signature).is_ok()
        })?;
        let mut payload: Payload = insecure_decode(token).ok()?.claims;
        // The ancestor may have issued it in an epoch after the backup.
        payload.claims.issuing_claim = None;
        Some((payload, self.keys.is_ancestor_from_release_0_3(index)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_changed_claims(change_claims: fn(&mut Claims)) -> ListingHash {
        let mut claims = Claims {
            token_id: "id".into(),
            tenant: "acme".into(),
            expiry_time_s: 7,
            may_write: false,
            prefix: "a/".into(),
            generation: 1,
            issuing_claim: None,
            creation_txid: None,
            operator_label: None,
            group_ids: Vec::new(),
            required_listing: None,
        };
        change_claims(&mut claims);
        ListingHash::from_claims(&claims)
    }

    #[test]
    fn listing_hash_differs_with_each_claim_that_grants_or_ends_access() {
        let summary = v1::TokenSummary {
            token_id: "id".into(),
            tenant: "acme".into(),
            scope: Scope::Read.into(),
            prefix: "a/".into(),
            label: "label".into(),
            creation_time_us: 1,
            expiry_time_us: 7_000_000,
            is_revoked: false,
        };
        let expected = ListingHash::new(&summary, 1);
        assert_eq!(hash_changed_claims(|_| {}), expected);
        let changes: [fn(&mut Claims); _] = [
            |claims| claims.token_id.push('x'),
            |claims| claims.tenant = "*".into(),
            |claims| claims.expiry_time_s += 1,
            |claims| claims.expiry_time_s = u64::MAX,
            |claims| claims.may_write = true,
            |claims| claims.prefix.clear(),
            |claims| claims.generation += 1,
        ];
        for (index, change) in changes.into_iter().enumerate() {
            assert_ne!(hash_changed_claims(change), expected, "change {index}");
        }
    }
}
