//! Reads secrets from the environment, because other users can read a process's arguments.

use logkv_log::{ClusterSecrets, validate_secret};
use logkv_protocol::{Error, Result};

/// Returns the secrets in `LOGKV_CLUSTER_SECRETS`, unless it is not set.
pub fn find_cluster_secrets() -> Result<Option<ClusterSecrets>> {
    let name = ClusterSecrets::VARIABLE_NAME;
    std::env::var_os(name)
        .map(|text| ClusterSecrets::parse(name, &text.to_string_lossy()))
        .transpose()
}

/// Like [`find_cluster_secrets`], but the variable is required.
pub fn read_cluster_secrets() -> Result<ClusterSecrets> {
    find_cluster_secrets()?.ok_or_else(|| {
        Error::invalid_argument(
            "LOGKV_CLUSTER_SECRETS is not set; expected the same secret on every sequencer and compute \
             node of the store. If it has none yet, `openssl rand -hex 32` generates one",
        )
    })
}

/// Returns the admin token in `variable_name`, unless that is empty or not set.
pub fn read_admin_token(variable_name: &str) -> Result<Option<String>> {
    let text = std::env::var_os(variable_name).unwrap_or_default().to_string_lossy().into_owned();
    let Some(token) = Some(text.trim()).filter(|token| !token.is_empty()) else { return Ok(None) };
    validate_secret(variable_name, token)?;
    Ok(Some(token.to_owned()))
}
