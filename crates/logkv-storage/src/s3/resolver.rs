//! The lookup of the endpoint's host name.

use object_store::client::{DnsFuture, DnsResolver};
use rand::seq::SliceRandom;

/// Uses the resolver of the process. It shuffles the addresses, so that a repeated request avoids a
/// silent server.
#[derive(Debug)]
pub(super) struct ProcessResolver;

impl DnsResolver for ProcessResolver {
    #[allow(clippy::disallowed_methods, reason = "the simulator does not run the S3 client")]
    fn resolve(&self, host: &str) -> DnsFuture {
        let address = format!("{host}:0");
        Box::pin(async move {
            let mut addresses = logkv_runtime::resolve_address(&address).await?;
            addresses.shuffle(&mut rand::rng());
            Ok(addresses.iter().map(|address| address.ip()).collect())
        })
    }
}
