//! The settings of a server.

use std::str::FromStr;
use std::time::Duration;

use http::{HeaderValue, Uri};

/// The settings of [`serve_node`](crate::serve_node).
#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// A further connection replaces one without a valid token, or one of a tenant that has more
    /// than its own. Otherwise its requests are refused as `unavailable`.
    pub max_connection_count: usize,
    /// The time for a connection's first request, and for each request body other than a bidirectional
    /// stream.
    pub receive_timeout: Duration,
    /// The time for the head of an HTTP/1 connection's next request. It must exceed a load balancer's
    /// idle timeout, or that would send requests on connections that are being closed.
    pub idle_timeout: Duration,
    /// An HTTP/2 connection that is silent for this long gets a ping, and twice as long to answer.
    pub keepalive_interval: Duration,
    /// The limit on answering the requests in flight at a shutdown.
    pub shutdown_timeout: Duration,
    /// The web pages that may call the HTTP interface, besides the console.
    pub allowed_origins: Vec<AllowedOrigin>,
    /// The `host:port` that the node advertises, if that differs from its listener's address.
    pub advertised_address: Option<String>,
}

impl Default for ServerConfig {
    fn default() -> Self {
        Self {
            max_connection_count: 15_000,
            receive_timeout: Duration::from_secs(30),
            idle_timeout: Duration::from_secs(120),
            keepalive_interval: Duration::from_secs(20),
            shutdown_timeout: Duration::from_secs(5),
            allowed_origins: Vec::new(),
            advertised_address: None,
        }
    }
}

/// A CORS origin such as `https://app.example.com`, or `*` for all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AllowedOrigin(HeaderValue);

impl AllowedOrigin {
    pub(crate) fn matches(&self, origin: &HeaderValue) -> bool {
        self.0 == "*" || self.0 == origin
    }
}

/// Converts to the form that browsers send: lower case, without a slash or a default port.
impl FromStr for AllowedOrigin {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_origin = || {
            let uri: Uri = text.trim().to_ascii_lowercase().parse().ok()?;
            let (scheme, authority) = (uri.scheme_str()?, uri.authority()?.as_str());
            let default_port = if scheme == "https" { ":443" } else { ":80" };
            let authority = authority.strip_suffix(default_port).unwrap_or(authority);
            (uri.path_and_query()? == "/" && !authority.contains(['*', '@'])).then_some(())?;
            HeaderValue::try_from(format!("{scheme}://{authority}")).ok()
        };
        let origin =
            if text.trim() == "*" { Some(HeaderValue::from_static("*")) } else { parse_origin() };
        origin.map(Self).ok_or_else(|| format!("origin {text:?} is not scheme://host[:port] or *"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_origin_match_what_browsers_send() {
        let origin = HeaderValue::from_static("https://app.example");
        for text in ["https://app.example", "HTTPS://App.Example/", " https://app.example:443", "*"]
        {
            assert!(text.parse::<AllowedOrigin>().unwrap().matches(&origin), "{text}");
        }
        assert!(!"http://app.example".parse::<AllowedOrigin>().unwrap().matches(&origin));
    }

    #[test]
    fn origin_that_no_browser_sends_is_refused() {
        for text in ["", "app.example", "https://app.example/page", "https://*.example"] {
            assert!(text.parse::<AllowedOrigin>().is_err(), "{text}");
        }
    }
}
