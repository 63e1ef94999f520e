//! The operator's secrets, from which the keys of handshakes and tokens derive. No bucket holds them
//! (journal/cluster-secret.md).

use logkv_protocol::{Error, Result};

/// As random hexadecimal digits, these are 64 bits, which no rate of requests can guess.
const MIN_SECRET_BYTES: usize = 16;
/// An entry of the list that stands for no secret, and is skipped.
const NO_SECRET: &str = "none";

/// The secrets of one process. The first signs and each verifies, so all processes of a store must
/// have each other's first. It has no `Debug`, to keep it out of logs. Invariant: not empty.
#[derive(Clone)]
pub struct ClusterSecrets(Vec<String>);

impl ClusterSecrets {
    /// The environment variable with the secrets.
    pub const VARIABLE_NAME: &str = "LOGKV_CLUSTER_SECRETS";

    /// Parses a comma-separated list. `name` is its source in the error.
    pub fn parse(name: &str, text: &str) -> Result<Self> {
        let entries = text.split(',').map(str::trim).filter(|entry| *entry != NO_SECRET);
        let secrets: Vec<_> = entries.map(str::to_owned).collect();
        if secrets.is_empty() {
            return Err(create_refusal(name, "has no secret"));
        }
        for secret in &secrets {
            validate_secret(&format!("a secret in {name}"), secret)?;
        }
        Ok(Self(secrets))
    }

    /// Returns one secret, which is as hard to guess as `seed`.
    pub fn from_seed(seed: u128) -> Self {
        Self(vec![format!("{seed:032x}")])
    }

    /// Returns the secrets, the signing one first.
    pub fn get_secrets(&self) -> &[String] {
        &self.0
    }

    /// Returns a key for each secret, which serves only `purpose` in the store with `store_id` and its copies.
    pub fn derive_keys(&self, purpose: &str, store_id: u128) -> Vec<[u8; 32]> {
        let derive_key = |secret: &String| {
            blake3::derive_key(purpose, &[&store_id.to_le_bytes(), secret.as_bytes()].concat())
        };
        self.0.iter().map(derive_key).collect()
    }
}

/// Refuses an admin token or a cluster secret that can be guessed or cannot be sent. `name` is its source in the error.
pub fn validate_secret(name: &str, secret: &str) -> Result<()> {
    let problem = if secret.len() < MIN_SECRET_BYTES {
        format!("has {} bytes; expected at least {MIN_SECRET_BYTES}", secret.len())
    } else if !secret.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic()) {
        "has a character that is not printable ASCII".into()
    } else {
        return Ok(());
    };
    Err(create_refusal(name, &problem))
}

fn create_refusal(name: &str, problem: &str) -> Error {
    Error::invalid_argument(format!("{name} {problem}. `openssl rand -hex 32` generates one"))
}
