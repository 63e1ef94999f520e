//! The settings of a client.

use std::path::PathBuf;
use std::time::Duration;

/// The settings of a [`Client`](crate::Client).
#[derive(Clone, derive_more::Debug)]
pub struct ClientConfig {
    /// One or more compute nodes or load balancers: `http://host:port` or `https://host:port`.
    pub endpoints: Vec<String>,
    /// The bearer token. `Debug` omits it.
    #[debug(skip)]
    pub token: String,
    /// The zone whose replicas are preferred, or empty for none. The default is `LOGKV_ZONE`.
    pub zone: String,
    /// The limit on one request with all its retries. It is checked every 100 ms.
    pub timeout: Duration,
    /// Contacts only `endpoints` and does not fetch the topology. This costs a forwarding hop when
    /// the node is not a replica; set it to test one node, or when no other node is reachable.
    pub is_direct: bool,
    /// Sends each request as a unary call, and only liveness probes on the pipeline. This costs
    /// several times the CPU (journal/client-pipeline.md); set it to test the unary calls.
    pub use_unary: bool,
    /// Retries a read or a write that is `throttled`, after the delay that the error names. Clear
    /// it to pass the refusal on, as a node that forwards requests does.
    pub retry_throttled: bool,
    /// Without `retry_throttled`, how long a read is still retried after a refusal by a disk's or the bucket's
    /// queue. A node that forwards sets it to the time in which a slow disk loses its reads.
    pub uncached_retry_timeout: Duration,
    /// The certificate authorities that `https` trusts instead of the system's.
    #[debug(skip)]
    pub ca_certificate_pem: Option<Vec<u8>>,
    /// The same as a file, which each new connection reads, so that the authorities can change.
    #[debug(skip)]
    pub ca_certificate_path: Option<PathBuf>,
    /// The limit on the memory of incomplete requests. A request beyond it fails with `throttled`.
    pub max_pending_bytes: usize,
    /// What a node may send to a watch beyond the initial 256 KiB before the subscriber has read it. A
    /// watch receives at most the sum in each round trip, and an unread one holds that much memory.
    pub extra_watch_credit_bytes: u64,
    /// How long a request waits for the topology to replace its replicas once all have failed, before it
    /// goes to any node. A node that forwards sets it, because its only other choice is to load the shard.
    pub replica_replacement_timeout: Duration,
}

impl ClientConfig {
    /// Returns the default settings.
    pub fn new(endpoints: Vec<String>, token: String) -> Self {
        Self {
            endpoints,
            token,
            zone: std::env::var("LOGKV_ZONE").unwrap_or_default(),
            // Longer than the 10 s for which a node waits for a handoff.
            timeout: Duration::from_secs(15),
            is_direct: false,
            use_unary: false,
            retry_throttled: true,
            uncached_retry_timeout: Duration::ZERO,
            ca_certificate_pem: None,
            ca_certificate_path: None,
            // About two seconds of 500,000 writes/s of 1 KiB.
            max_pending_bytes: 1 << 30,
            extra_watch_credit_bytes: 0,
            replica_replacement_timeout: Duration::ZERO,
        }
    }
}
