//! Bearer tokens. A tenant token is a JWT signed with a key derived from the store's secret, so every
//! node verifies it without a lookup, and the log records only revocations.

use std::sync::Arc;
use std::time::Duration;

use blake3::Hash;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use logkv_log::format::StoreDescriptor;
use logkv_protocol::{Error, ErrorCode, Result, Timestamp};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

/// Bounds how long a revocation must be remembered.
pub(crate) const MAX_TOKEN_TTL: Duration = Duration::from_secs(3650 * 24 * 3600);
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
    /// Like [`Self::Node`], but this node is its gateway and forwards the requests once more.
    GatewayClient,
    Tenant(Arc<Claims>),
}

/// Refuses an admin token that can be guessed or cannot be sent. `name` is its source in the message.
pub fn validate_admin_token(name: &str, token: &str) -> Result<()> {
    let problem = if token.len() < MIN_ADMIN_TOKEN_BYTES {
        format!("has {} bytes; expected at least {MIN_ADMIN_TOKEN_BYTES}", token.len())
    } else if !token.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic()) {
        "has a character that is not printable ASCII".into()
    } else {
        return Ok(());
    };
    Err(Error::invalid_argument(format!("{name} {problem}. `openssl rand -hex 32` generates one")))
}

pub(crate) struct TokenAuthority {
    signing_key: [u8; 32],
    node_token: String,
    gateway_token: String,
    /// Tokens are compared by their hashes, whose equality takes constant time.
    node_token_hash: Hash,
    gateway_token_hash: Hash,
    admin_token_hash: Option<Hash>,
    verified_claims: Cache<Hash, Arc<Claims>>,
}

impl TokenAuthority {
    pub fn new(store: &StoreDescriptor, admin_token: Option<&str>) -> Self {
        let node_token = Hash::from(store.derive_key("logkv node token")).to_string();
        let gateway_token = Hash::from(store.derive_key("logkv gateway token")).to_string();
        Self {
            signing_key: store.derive_key("logkv tenant token"),
            node_token_hash: blake3::hash(node_token.as_bytes()),
            gateway_token_hash: blake3::hash(gateway_token.as_bytes()),
            admin_token_hash: admin_token.map(|token| blake3::hash(token.as_bytes())),
            verified_claims: Cache::new(CACHED_TOKEN_COUNT),
            node_token,
            gateway_token,
        }
    }

    pub fn get_node_token(&self) -> &str {
        &self.node_token
    }

    pub fn get_gateway_token(&self) -> &str {
        &self.gateway_token
    }

    pub fn sign_claims(&self, claims: &Claims) -> String {
        EncodingKey::from_secret(&self.signing_key)
            .and_then(|key| jsonwebtoken::encode(&Header::new(Algorithm::HS256), claims, &key))
            .expect("claims are serializable and the key suits the algorithm")
    }

    /// Checks the signature only. Expiry and revocation are checked at each use.
    pub fn verify_token(&self, token: &str) -> Result<Principal> {
        let hash = blake3::hash(token.as_bytes());
        if Some(hash) == self.admin_token_hash {
            return Ok(Principal::Admin);
        }
        if hash == self.node_token_hash {
            return Ok(Principal::Node);
        }
        if hash == self.gateway_token_hash {
            return Ok(Principal::GatewayClient);
        }
        let claims = self.verified_claims.get_or_insert_with(&hash, || self.decode_claims(token));
        claims.map(Principal::Tenant)
    }

    fn decode_claims(&self, token: &str) -> Result<Arc<Claims>> {
        let mut validation = Validation::new(Algorithm::HS256);
        validation.validate_exp = false;
        DecodingKey::from_secret(&self.signing_key)
            .and_then(|key| jsonwebtoken::decode(token, &key, &validation))
            .map(|data| Arc::new(data.claims))
            .map_err(|_| {
                Error::new(ErrorCode::Unauthenticated, "the token is not valid for this store")
            })
    }
}
