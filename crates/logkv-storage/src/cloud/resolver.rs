//! The lookup of the endpoint's host name.

use rand::seq::SliceRandom;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};

/// Uses the resolver of the process. It shuffles the addresses, so that a repeated request avoids a
/// silent server.
#[derive(Debug)]
pub(super) struct ProcessResolver;

impl Resolve for ProcessResolver {
    #[allow(clippy::disallowed_methods, reason = "the simulator does not run the S3 client")]
    fn resolve(&self, host: Name) -> Resolving {
        let address = format!("{}:0", host.as_str());
        Box::pin(async move {
            let mut addresses = logkv_runtime::resolve_address(&address).await?;
            addresses.shuffle(&mut rand::rng());
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}
