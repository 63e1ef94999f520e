//! The URL of a node.

use std::fmt;

use http::Uri;
use http::uri::{Authority, Scheme};
use logkv_protocol::{Error, Result};
use logkv_runtime::is_loopback_address;

/// A parsed `http` or `https` URL without a path.
/// It displays as the canonical URL, which is equal for all spellings of one endpoint.
#[derive(Clone, Debug, derive_more::Display)]
#[display("{scheme}://{address}")]
pub(crate) struct Endpoint {
    pub scheme: Scheme,
    pub authority: Authority,
    /// `host:port`, in lower case, with the scheme's port if the URL has none.
    pub address: String,
}

impl Endpoint {
    /// Parses `url`. Only a loopback address may omit `http://`: for another host, that guess would
    /// send the token over the network in plain text.
    pub fn parse(url: &str) -> Result<Self> {
        let create_error = |cause: &dyn fmt::Display| {
            Error::invalid_argument(format!(
                "endpoint {url:?} is not http://host:port or https://host:port: {cause}"
            ))
        };
        let text = url.trim().to_ascii_lowercase();
        let has_scheme = text.contains("://");
        let text = if has_scheme { text } else { format!("http://{text}") };
        let uri: Uri = text.parse().map_err(|error| create_error(&error))?;
        let (scheme, default_port) = match uri.scheme_str() {
            Some("http") => (Scheme::HTTP, 80),
            Some("https") => (Scheme::HTTPS, 443),
            _ => return Err(create_error(&"the scheme is not supported")),
        };
        if uri.path() != "/" || uri.query().is_some() {
            return Err(create_error(&"it has a path or a query"));
        }
        let authority = uri.authority().filter(|authority| !authority.host().is_empty());
        let authority = authority.ok_or_else(|| create_error(&"it has no host"))?.clone();
        let port = match authority.as_str().strip_prefix(authority.host()) {
            Some("") => default_port,
            Some(_) => authority.port_u16().ok_or_else(|| create_error(&"the port is invalid"))?,
            None => return Err(create_error(&"it has a user name")),
        };
        let address = format!("{}:{port}", authority.host());
        if !has_scheme && !is_loopback_address(&address) {
            return Err(create_error(&"it has no scheme"));
        }
        Ok(Self { address, scheme, authority })
    }

    pub fn uses_tls(&self) -> bool {
        self.scheme == Scheme::HTTPS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_endpoint_are_equal() {
        for url in ["http://localhost:80", "HTTP://LocalHost/", " localhost:80\r\n", "localhost"] {
            assert_eq!(Endpoint::parse(url).unwrap().to_string(), "http://localhost:80", "{url}");
        }
        assert_eq!(Endpoint::parse("https://[::1]").unwrap().address, "[::1]:443");
    }

    #[test]
    fn malformed_endpoint_is_refused() {
        for url in [
            "",
            "node:80",
            "ftp://node",
            "http://node/v1",
            "localhost:99999",
            "http://a@node",
            "http://:1",
        ] {
            assert!(Endpoint::parse(url).unwrap_err().message.contains(url), "{url}");
        }
    }
}
