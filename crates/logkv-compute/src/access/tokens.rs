//! Bearer tokens. A tenant token is a JWT signed with a key derived from a cluster secret, so every node
//! verifies it without a lookup. A node's own token has the same form.

use std::sync::Arc;
use std::time::Duration;

use blake3::Hash;
use jsonwebtoken::dangerous::insecure_decode;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
pub(crate) use logkv_log::admin_event::ALL_TENANTS;
use logkv_log::format::{ClaimReference, StoreDescriptor};
use logkv_protocol::{Error, ErrorCode, Result, Timestamp, contain_panic};
use logkv_storage::envelope::VersionRange;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use crate::config::NodeConfig;

/// Bounds how long a revocation must be remembered.
pub(crate) const MAX_TOKEN_TTL: Duration = Duration::from_secs(3650 * 24 * 3600);
/// Verifying a signature costs more than a read, and a unary call does it each time.
const CACHED_TOKEN_COUNT: usize = 8192;

/// The contents of a tenant token.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Claims {
    #[serde(rename = "jti")]
    pub token_id: String,
    #[serde(rename = "sub")]
    pub tenant: String,
    #[serde(rename = "exp")]
    pub expiry_time_s: u64,
    pub may_write: bool,
    pub prefix: String,
    /// The tenant's token generation when the token was created.
    #[serde(default)]
    pub generation: u64,
    /// The claim of the sequencer at the token's creation, which tells a store's tokens from those of its
    /// copies.
    #[serde(default, rename = "claim")]
    pub issuing_claim: Option<ClaimReference>,
    /// That of its entry in the catalog. It is absent in the tokens of releases up to 0.4.
    #[serde(default, rename = "txid", skip_serializing_if = "Option::is_none")]
    pub creation_txid: Option<u64>,
    /// Set only in an operator's token, whose `tenant` is [`ALL_TENANTS`].
    #[serde(default, rename = "operator", skip_serializing_if = "Option::is_none")]
    pub operator_label: Option<String>,
}

impl Claims {
    pub fn get_expiry_time(&self) -> Timestamp {
        Timestamp::default() + Duration::from_secs(self.expiry_time_s)
    }
}

/// The holder of a valid token.
#[derive(Clone)]
pub(crate) enum Principal {
    Admin,
    /// A node that forwards requests, which it has authorized.
    Node,
    /// This node itself. Unlike those of [`Self::Node`], its requests may be forwarded.
    Internal,
    Tenant(Arc<Claims>),
}

impl Principal {
    pub fn get_issuing_claim(&self) -> Option<ClaimReference> {
        match self {
            Self::Tenant(claims) => claims.issuing_claim,
            _ => None,
        }
    }
}

/// The contents of a node's token.
#[derive(Serialize, Deserialize)]
struct NodeClaims {
    format_versions: VersionRange,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum AnyClaims {
    Tenant(Box<Claims>),
    Node(NodeClaims),
}

/// Returns the payload of the JWT `token`, if `key` has signed it.
fn decode_signed_token(token: &str, key: &[u8; 32]) -> Option<AnyClaims> {
    let mut validation = Validation::new(Algorithm::HS256);
    validation.validate_exp = false;
    validation.required_spec_claims.clear();
    let key = DecodingKey::from_secret(key).ok()?;
    Some(jsonwebtoken::decode(token, &key, &validation).ok()?.claims)
}

pub(crate) struct TokenAuthority {
    /// The first signs, and each verifies. Invariant: not empty.
    signing_keys: Vec<[u8; 32]>,
    /// Tokens are compared by their hashes, whose equality takes constant time.
    admin_token_hashes: Vec<Hash>,
    verified_tokens: Cache<Hash, Principal>,
}

impl TokenAuthority {
    pub fn new(store: &StoreDescriptor, config: &NodeConfig) -> Self {
        let hash_token = |token: &String| blake3::hash(token.as_bytes());
        Self {
            signing_keys: config.cluster_secrets.derive_keys("logkv cluster token", store.store_id),
            admin_token_hashes: config.iterate_admin_tokens().map(hash_token).collect(),
            verified_tokens: Cache::new(CACHED_TOKEN_COUNT),
        }
    }

    /// Returns the token of a [`Principal::Node`].
    pub fn create_node_token(&self) -> String {
        self.sign_claims(&NodeClaims { format_versions: VersionRange::SUPPORTED })
    }

    pub fn sign_claims(&self, claims: &impl Serialize) -> String {
        EncodingKey::from_secret(&self.signing_keys[0])
            .and_then(|key| jsonwebtoken::encode(&Header::new(Algorithm::HS256), claims, &key))
            .expect("claims are serializable and the key suits the algorithm")
    }

    /// Checks the signature. Expiry and revocation are checked at each use.
    pub fn verify_token(&self, token: &str) -> Result<Principal> {
        let hash = blake3::hash(token.as_bytes());
        if self.admin_token_hashes.contains(&hash) {
            return Ok(Principal::Admin);
        }
        self.verified_tokens.get_or_insert_with(&hash, || self.decode_token(token))
    }

    fn decode_token(&self, token: &str) -> Result<Principal> {
        let signing_keys = &self.signing_keys;
        let claims = contain_panic("token", || {
            let claims = signing_keys.iter().find_map(|key| decode_signed_token(token, key));
            claims.ok_or_else(|| create_signature_refusal(token))
        })?;
        match claims {
            AnyClaims::Tenant(claims)
                if claims.operator_label.is_some() && self.admin_token_hashes.is_empty() =>
            {
                let message = "this node has no admin token, so it accepts no operator's token";
                Err(Error::new(ErrorCode::Unauthenticated, message))
            }
            AnyClaims::Tenant(claims) => Ok(Principal::Tenant(claims.into())),
            AnyClaims::Node(NodeClaims { format_versions }) => {
                require_shared_version(format_versions)?;
                Ok(Principal::Node)
            }
        }
    }
}

/// Returns the error for a token that no cluster secret has signed.
fn create_signature_refusal(token: &str) -> Error {
    let is_old =
        insecure_decode::<Claims>(token).is_ok_and(|jwt| jwt.claims.creation_txid.is_none());
    let message = match is_old {
        true => {
            "the token is not valid for this store, which accepts none of releases 0.1 to 0.3; \
             create a new one with `logkv token create`"
        }
        false => "the token is not valid for this store",
    };
    Error::new(ErrorCode::Unauthenticated, message)
}

/// Returns the error for a token whose claim this store lacks.
pub(crate) fn create_copy_refusal() -> Error {
    Error::new(
        ErrorCode::Unauthenticated,
        "another copy of this store issued the token; create a new token on this one",
    )
}

/// The error is `unavailable`, because the forwarding node passes it to a client whose token is valid.
fn require_shared_version(versions: VersionRange) -> Result<()> {
    VersionRange::SUPPORTED
        .require_overlap("the forwarding node", versions)
        .map_err(Error::unavailable)
}
