//! Host name lookups, which all connections of a process share.
//!
//! A lookup takes 5 s for each name server that is down, which exceeds every connect timeout. So a lookup
//! outlives its callers, and they use the previous answer while it is slow, or if no name server answers it.
#![allow(clippy::disallowed_methods, reason = "this module is part of the production network")]

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::ThreadPool;

/// A lookup is slow after this time. It is a fraction of the shortest connect timeout.
const SLOW_LOOKUP_DURATION: Duration = Duration::from_millis(100);
/// The messages of glibc and musl for `EAI_NONAME` and `EAI_NODATA`. The standard library omits the code.
const UNKNOWN_NAME_MESSAGES: [&str; 4] = [
    "Name or service not known",
    "No address associated with hostname",
    "Name does not resolve",
    "Name has no usable address",
];

static SYSTEM_RESOLVER: LazyLock<Arc<Resolver>> =
    LazyLock::new(|| Resolver::new(|address| Ok(address.to_socket_addrs()?.collect())));

/// Returns the socket addresses of `address`, which is `host:port`. Cancelling the call does not cancel
/// its lookup, so a caller with a timeout succeeds on a later call.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(socket_address) => Ok(vec![socket_address]),
        Err(_) => SYSTEM_RESOLVER.resolve_address(address).await,
    }
}

/// Blocks.
type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Clone)]
struct Lookup {
    start: Instant,
    outcome: Shared<oneshot::Receiver<Result<Vec<SocketAddr>, Arc<io::Error>>>>,
}

#[derive(Clone, Default)]
struct Entry {
    /// The last answer of a name server, unless that was negative.
    previous_addresses: Option<Vec<SocketAddr>>,
    running_lookup: Option<Lookup>,
}

struct Resolver {
    look_up: Box<LookUp>,
    entries: Mutex<BTreeMap<String, Entry>>,
}

impl Resolver {
    fn new(
        look_up: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self { look_up: Box::new(look_up), entries: Mutex::default() })
    }

    async fn resolve_address(self: &Arc<Self>, address: &str) -> io::Result<Vec<SocketAddr>> {
        let (Lookup { start, outcome }, previous_addresses) = {
            let mut entries = self.entries.lock();
            let entry = entries.entry(address.into()).or_default();
            let start_lookup = || self.start_lookup(address, entry.previous_addresses.clone());
            let lookup = entry.running_lookup.clone().map_or_else(start_lookup, Ok)?;
            entry.running_lookup = Some(lookup.clone());
            (lookup, entry.previous_addresses.clone())
        };
        let outcome = match previous_addresses {
            None => outcome.await,
            Some(addresses) => {
                timeout_at(start + SLOW_LOOKUP_DURATION, outcome).await.unwrap_or(Ok(Ok(addresses)))
            }
        };
        outcome.map_err(io::Error::other)?.map_err(|error| io::Error::new(error.kind(), error))
    }

    /// Uses a thread of its own, because a Tokio runtime waits for its blocking threads when it ends.
    fn start_lookup(
        self: &Arc<Self>,
        address: &str,
        previous_addresses: Option<Vec<SocketAddr>>,
    ) -> io::Result<Lookup> {
        let (resolver, address) = (self.clone(), address.to_owned());
        let (sender, outcome) = oneshot::channel();
        ThreadPool::Request.start_thread("dns", move || {
            let outcome = match ((resolver.look_up)(&address), previous_addresses) {
                (Err(error), Some(addresses)) if !is_unknown_name(&error) => Ok(addresses),
                (outcome, _) => outcome.map_err(Arc::new),
            };
            let entry = Entry { previous_addresses: outcome.clone().ok(), running_lookup: None };
            resolver.entries.lock().insert(address, entry);
            drop(sender.send(outcome));
        })?;
        Ok(Lookup { start: Instant::now(), outcome: outcome.shared() })
    }
}

fn is_unknown_name(error: &io::Error) -> bool {
    UNKNOWN_NAME_MESSAGES.iter().any(|message| error.to_string().ends_with(message))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::timeout;

    use super::*;

    const NAME: &str = "node.test:1";
    const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

    /// Each lookup blocks until the test sends its outcome.
    struct Fixture {
        resolver: Arc<Resolver>,
        outcomes: mpsc::Sender<io::Result<Vec<SocketAddr>>>,
    }

    impl Fixture {
        fn new() -> Self {
            let (outcomes, receiver) = mpsc::channel();
            let receiver = Mutex::new(receiver);
            let resolver =
                Resolver::new(move |_| receiver.lock().recv().map_err(io::Error::other)?);
            Self { resolver, outcomes }
        }

        async fn try_resolve(&self) -> Option<Vec<SocketAddr>> {
            timeout(CONNECT_TIMEOUT, self.resolver.resolve_address(NAME)).await.ok()?.ok()
        }

        async fn end_lookup(&self, outcome: io::Result<Vec<SocketAddr>>) {
            let lookup = self.resolver.entries.lock()[NAME].running_lookup.clone().unwrap();
            self.outcomes.send(outcome).unwrap();
            drop(lookup.outcome.await.unwrap());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn lookup_that_outlasts_its_callers_answers_later_ones_until_the_next_ends() {
        let fixture = Fixture::new();
        let mut expected = None;
        for address in ["192.0.2.1:1", "192.0.2.2:1"] {
            for _ in 0..3 {
                assert_eq!(fixture.try_resolve().await, expected);
            }
            expected = Some(vec![address.parse().unwrap()]);
            fixture.end_lookup(Ok(expected.clone().unwrap())).await;
        }
        assert_eq!(fixture.try_resolve().await, expected);
        for message in ["Temporary failure in name resolution", "Too many open files"] {
            fixture.end_lookup(Err(io::Error::other(message))).await;
            assert_eq!(fixture.try_resolve().await, expected, "after {message:?}");
        }
        fixture.end_lookup(Err(io::Error::other("Name or service not known"))).await;
        assert_eq!(fixture.try_resolve().await, None, "a removed name must lose its addresses");
    }
}
