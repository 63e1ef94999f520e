//! The names of zones: groups of hosts that may fail together.

use crate::{Error, Result};

/// That of a Kubernetes label's value.
const MAX_ZONE_LENGTH: usize = 63;

/// Returns the canonical name of the zone `text`. The empty name means that there is no zone.
pub fn parse_zone(text: &str) -> Result<String> {
    let name = text.trim();
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if name.len() > MAX_ZONE_LENGTH || !name.bytes().all(is_allowed) {
        return Err(Error::invalid_argument(format!(
            "zone is {text:?}; expected at most {MAX_ZONE_LENGTH} ASCII letters, digits, '-', '_' and '.'"
        )));
    }
    Ok(name.to_ascii_lowercase())
}
