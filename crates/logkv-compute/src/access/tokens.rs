//! Bearer tokens. A tenant token is a JWT signed with a key derived from the store's secret and
//! optionally the operator's, so every node verifies it without a lookup. A node's own token has the same form.

use std::sync::Arc;
use std::time::Duration;

use blake3::Hash;
use jsonwebtoken::dangerous::insecure_decode;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use logkv_log::ProtocolVersion;
use logkv_log::format::{ClaimReference, StoreDescriptor};
use logkv_protocol::{Error, ErrorCode, Result, Timestamp, contain_panic};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use super::copy_signatures::CopySignatures;
use crate::config::NodeConfig;

/// Bounds how long a revocation must be remembered.
pub(crate) const MAX_TOKEN_TTL: Duration = Duration::from_secs(3650 * 24 * 3600);
/// The tenant of a token that reads every tenant.
pub(crate) const ALL_TENANTS: &str = "*";
/// Revoking this ID revokes every token that names no issuer, and so is valid on other tools' copies of the store.
pub(crate) const RELEASE_0_1_TOKENS_ID: &str = "release-0.1";
/// In [`NodeConfig::token_secrets`], the key that derives from the bucket alone.
pub const NO_TOKEN_SECRET: &str = "none";
/// As random hexadecimal digits, these are 64 bits, which no rate of requests can guess.
const MIN_ADMIN_TOKEN_BYTES: usize = 16;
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
    /// The claim of the sequencer at the token's creation, which tells a store from its disk-level clones.
    /// It is absent in the tokens of earlier releases, and is dropped from those of an accepted issuer.
    #[serde(default, rename = "claim")]
    pub issuing_claim: Option<ClaimReference>,
    #[serde(skip)]
    pub has_issuer: bool,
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

/// Refuses an admin token or a token secret that can be guessed or cannot be sent. `name` is its source in the message.
pub fn validate_secret(name: &str, token: &str) -> Result<()> {
    let problem = if token.len() < MIN_ADMIN_TOKEN_BYTES {
        format!("has {} bytes; expected at least {MIN_ADMIN_TOKEN_BYTES}", token.len())
    } else if !token.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic()) {
        "has a character that is not printable ASCII".into()
    } else {
        return Ok(());
    };
    Err(Error::invalid_argument(format!("{name} {problem}. `openssl rand -hex 32` generates one")))
}

/// The contents of a node's token.
#[derive(Serialize, Deserialize)]
struct NodeClaims {
    protocol_version: ProtocolVersion,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum AnyClaims {
    Tenant(Claims),
    Node(NodeClaims),
}

/// The payload of a JWT.
#[derive(Serialize, Deserialize)]
struct Payload<T> {
    #[serde(flatten)]
    claims: T,
    /// The issuer IDs of the store that signed it. Release 0.1 named none.
    #[serde(default)]
    issuers: Vec<String>,
}

fn create_refusal(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::Unauthenticated, message.into())
}

pub(crate) struct TokenAuthority {
    /// The first signs, and each verifies. Invariant: not empty.
    signing_keys: Vec<[u8; 32]>,
    copy_signatures: CopySignatures,
    issuer_ids: Vec<String>,
    accepted_issuer_ids: Vec<String>,
    /// Set in a backup that replaces no original. A token of release 0.1 may then be for another store.
    is_issuer_required: bool,
    /// Tokens are compared by their hashes, whose equality takes constant time.
    admin_token_hashes: Vec<Hash>,
    /// Identifies a node of release 0.1, which is refused.
    unversioned_node_token_hash: Hash,
    verified_tokens: Cache<Hash, Principal>,
}

impl TokenAuthority {
    pub fn new(store: &StoreDescriptor, issuer_ids: Vec<String>, config: &NodeConfig) -> Self {
        let hash_token = |token: &String| blake3::hash(token.as_bytes());
        let unversioned_node_token = Hash::from(store.derive_key("logkv node token")).to_string();
        let store_key = store.derive_key("logkv tenant token");
        let derive_key = |secret: &String| match &**secret {
            NO_TOKEN_SECRET => store_key,
            secret => blake3::keyed_hash(&store_key, secret.as_bytes()).into(),
        };
        Self {
            signing_keys: match &config.token_secrets[..] {
                [] => vec![store_key],
                secrets => secrets.iter().map(derive_key).collect(),
            },
            copy_signatures: CopySignatures::new(store, &config.token_secrets),
            issuer_ids,
            accepted_issuer_ids: config.accepted_token_issuers.clone(),
            is_issuer_required: store.get_copy_identity().is_backup
                && config.accepted_token_issuers.is_empty(),
            admin_token_hashes: config.iterate_admin_tokens().map(hash_token).collect(),
            unversioned_node_token_hash: hash_token(&unversioned_node_token),
            verified_tokens: Cache::new(CACHED_TOKEN_COUNT),
        }
    }

    /// Returns the token of a [`Principal::Node`].
    pub fn create_node_token(&self) -> String {
        let protocol_version = ProtocolVersion::CURRENT;
        self.encode_token(&NodeClaims { protocol_version }, None)
    }

    pub fn sign_claims(&self, claims: &Claims) -> String {
        let signature = self.copy_signatures.sign_payload(&self.encode_token(claims, None));
        self.encode_token(claims, Some(signature))
    }

    fn encode_token(&self, claims: &impl Serialize, copy_signature: Option<String>) -> String {
        let mut header = Header::new(Algorithm::HS256);
        header.kid = copy_signature;
        let payload = Payload { claims, issuers: self.issuer_ids.clone() };
        EncodingKey::from_secret(&self.signing_keys[0])
            .and_then(|key| jsonwebtoken::encode(&header, &payload, &key))
            .expect("claims are serializable and the key suits the algorithm")
    }

    /// Checks the signature and the issuer. Expiry and revocation are checked at each use.
    pub fn verify_token(&self, token: &str) -> Result<Principal> {
        let hash = blake3::hash(token.as_bytes());
        if self.admin_token_hashes.contains(&hash) {
            return Ok(Principal::Admin);
        }
        if hash == self.unversioned_node_token_hash {
            require_current_protocol(ProtocolVersion::UNNAMED)?;
        }
        self.verified_tokens.get_or_insert_with(&hash, || self.decode_token(token))
    }

    fn decode_token(&self, token: &str) -> Result<Principal> {
        let mut validation = Validation::new(Algorithm::HS256);
        validation.validate_exp = false;
        validation.required_spec_claims.clear();
        let decode_with = |key: &[u8; 32]| {
            jsonwebtoken::decode(token, &DecodingKey::from_secret(key).ok()?, &validation).ok()
        };
        let Self { signing_keys, copy_signatures, .. } = self;
        let decode_ancestor_token = || {
            let key = copy_signatures.find_signer(token)?;
            let Payload { claims, issuers } = insecure_decode(token).ok()?.claims;
            let issuers = issuers.iter().map(|issuer| key.qualify_issuer_id(issuer)).collect();
            // Without an issuer, it would be valid everywhere.
            Some(Payload { claims: AnyClaims::Tenant(claims), issuers })
                .filter(|payload| !payload.issuers.is_empty())
        };
        let Payload { claims, issuers } = contain_panic("token", || {
            (signing_keys.iter().find_map(decode_with).map(|data| data.claims))
                .or_else(decode_ancestor_token)
                .ok_or_else(|| create_refusal("the token is not valid for this store"))
        })?;
        let is_issued_by = |ids: &[String]| issuers.iter().any(|issuer| ids.contains(issuer));
        let is_own = is_issued_by(&self.issuer_ids);
        let is_accepted = is_issued_by(&self.accepted_issuer_ids);
        match (claims, issuers.first()) {
            (AnyClaims::Node(_), _) if !is_own => {
                Err(Error::unavailable("the forwarding node belongs to a copy of this store"))
            }
            (AnyClaims::Node(NodeClaims { protocol_version }), _) => {
                require_current_protocol(protocol_version)?;
                Ok(Principal::Node)
            }
            (AnyClaims::Tenant(_), Some(issuer)) if !is_own && !is_accepted => {
                Err(create_copy_refusal(issuer))
            }
            (AnyClaims::Tenant(_), None) if self.is_issuer_required => {
                Err(create_refusal(format!(
                    "release 0.1 issued the token, so it does not say whether it is for this restored backup or \
                 for the original; create a new token, or accept those of both with \
                 LOGKV_ACCEPTED_TOKEN_ISSUERS={}",
                    self.issuer_ids[0]
                )))
            }
            (AnyClaims::Tenant(claims), issuer) => Ok(Principal::Tenant(Arc::new(Claims {
                has_issuer: issuer.is_some(),
                issuing_claim: claims.issuing_claim.filter(|_| !is_accepted),
                ..claims
            }))),
        }
    }

    /// Returns the error for a token that does not name the other copy which has issued it.
    pub fn create_clone_refusal(&self) -> Error {
        create_copy_refusal(&self.issuer_ids[0])
    }
}

fn create_copy_refusal(issuer_id: &str) -> Error {
    create_refusal(format!(
        "another copy of this store issued the token; if this store replaces that one, \
         its nodes need LOGKV_ACCEPTED_TOKEN_ISSUERS={issuer_id}"
    ))
}

/// The error is `unavailable`, because the forwarding node passes it to a client whose token is valid.
fn require_current_protocol(version: ProtocolVersion) -> Result<()> {
    version.require_current("the forwarding node").map_err(Error::unavailable)
}
