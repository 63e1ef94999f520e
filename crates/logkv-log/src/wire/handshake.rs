//! Mutual authentication: each side proves that it has one of the other's cluster secrets.
//!
//! A copy of the bucket has claims that name the original's sequencers, and its processes may have the same
//! secrets. They fail a [test of the bucket](super::bucket_proof).
//!
//! ```text
//! client: nonce, versions ──▶   ◀── server: nonce, proof, versions   client: proof, purpose, test ──▶
//! ```
//!
//! The first two messages keep this layout in every release, and nothing else is decoded unless the
//! two sides share a version. A proof covers its sender's versions. The purpose must be in a shared version, and
//! every later message in the one that the store has enabled.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::{Connection, Environment};
use logkv_storage::envelope::{FormatVersion, VersionRange};
use logkv_storage::{BucketClient, BucketError};
use serde::{Deserialize, Deserializer};
use tokio::io::AsyncWriteExt;

use super::bucket_proof::{BucketTests, TEST_TIMEOUT};
use super::channel::create_channel;
use super::epoch_objects::EpochObjects;
use super::extensible::Extensible;
use super::refusals::Refusals;
use super::{Purpose, Receiver, Sender};
use crate::ClusterSecrets;
use crate::format::{ClaimReference, StoreDescriptor};

/// The first byte that a node sends to the port of another node. No HTTP request starts with it.
pub const PEER_PREFACE: u8 = 0;
/// For each round trip.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// The end of the other side's first message.
struct PeerVersions(VersionRange);

impl<'de> Deserialize<'de> for PeerVersions {
    /// Releases 0.1 to 0.3 send no range, and the one version in a reply of 0.3 may be the caller's.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let unnamed = VersionRange { newest: FormatVersion::V3, oldest: FormatVersion::V1 };
        Ok(Self(VersionRange::deserialize(deserializer).unwrap_or(unnamed)))
    }
}

/// What the handshakes of one process share.
#[derive(Clone)]
pub struct Credentials {
    /// The first signs, and each verifies. Invariant: not empty.
    keys: Arc<[[u8; 32]]>,
    versions: VersionRange,
    secret_refusals: Arc<Refusals>,
    version_refusals: Arc<Refusals>,
    /// The clients that this process has refused. Nothing authenticates them, so they are only reported.
    client_secret_refusals: Arc<Refusals>,
    client_version_refusals: Arc<Refusals>,
    bucket_tests: Arc<BucketTests>,
    epoch_objects: Arc<EpochObjects>,
}

impl Credentials {
    pub fn new(bucket: &BucketClient, store: &StoreDescriptor, secrets: &ClusterSecrets) -> Self {
        let keys = secrets.derive_keys("logkv cluster handshake", store.store_id);
        let epoch_objects = Arc::new(EpochObjects::new(bucket, &keys));
        Self {
            keys: keys.into(),
            versions: bucket.get_format_versions(),
            secret_refusals: Arc::default(),
            version_refusals: Arc::default(),
            client_secret_refusals: Arc::default(),
            client_version_refusals: Arc::default(),
            bucket_tests: BucketTests::new(bucket, epoch_objects.clone()).into(),
            epoch_objects,
        }
    }

    /// Keeps the objects that the holder of `claim` provides for later handshakes, until it is cancelled.
    pub async fn maintain_epoch_objects(self, claim: ClaimReference) {
        match self.epoch_objects.maintain_objects(claim).await {}
    }

    /// Returns whether the bucket shows that this process and the holder of `claim` would refuse each other.
    pub async fn has_other_secret(&self, claim: ClaimReference) -> Result<bool, BucketError> {
        self.epoch_objects.has_other_secret(claim).await
    }

    /// Returns whether a process without a shared version was met in the last seconds.
    pub fn has_met_other_release(&self) -> bool {
        self.version_refusals.has_recent_refusal()
    }

    /// Records that a sequencer has closed the connection, since its store has enabled an older version than this
    /// process supports.
    pub fn record_older_format(&self, environment: &Environment) {
        let oldest = self.versions.oldest;
        let message = format!(
            "the store's format is below {oldest}, so this process cannot join its sequencer; start a \
             sequencer of this release, which upgrades the store, or roll this process back and run `logkv \
             upgrade-format {oldest}`"
        );
        self.version_refusals.record_refusal(environment, "protocol_version", &message);
    }

    /// Returns whether a process with another secret or of another store was met in the last seconds.
    pub fn has_met_other_secret(&self) -> bool {
        self.secret_refusals.has_recent_refusal()
    }

    /// Returns whether a reachable process has another release or secret.
    pub fn has_recent_refusal(&self) -> bool {
        self.has_met_other_release() || self.has_met_other_secret()
    }

    /// Returns whether a reachable process was refused, or has yet to pass the bucket's test.
    pub fn has_incomplete_handshake(&self) -> bool {
        self.has_recent_refusal() || self.bucket_tests.has_recent_test()
    }

    fn create_proof(&self, side: &str, nonce: u128) -> blake3::Hash {
        compute_proof(&self.keys[0], self.versions, side, nonce)
    }

    fn check_proof(
        &self,
        versions: VersionRange,
        side: &str,
        nonce: u128,
        proof: [u8; 32],
    ) -> io::Result<()> {
        // `Hash` compares in constant time.
        if !self.keys.iter().any(|key| compute_proof(key, versions, side, nonce) == proof) {
            let message = format!(
                "the {side} belongs to another store, or LOGKV_CLUSTER_SECRETS lacks its first secret"
            );
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        Ok(())
    }
}

fn compute_proof(key: &[u8; 32], versions: VersionRange, side: &str, nonce: u128) -> blake3::Hash {
    let VersionRange { newest, oldest } = versions;
    blake3::keyed_hash(key, format!("{side} {nonce} {newest} {oldest}").as_bytes())
}

/// Returns the host and the port of a node's `url`.
pub fn get_url_address(url: &str) -> &str {
    url.split_once("://").map_or(url, |(_, address)| address)
}

/// Connects to the process at `address`.
pub async fn open_connection<T>(
    environment: &Environment,
    credentials: &Credentials,
    address: &str,
    purpose: Purpose,
) -> io::Result<(Sender<T>, Receiver)> {
    let is_peer = purpose.is_for_node();
    let test_state =
        if is_peer { None } else { credentials.bucket_tests.register_address(address) };
    let network = environment.get_network();
    let timeout = CONNECT_TIMEOUT * (1 + u32::from(network.has_tls()));
    let mut connection = limit_duration(environment, timeout, network.connect(address)).await?;
    let handshake = async {
        if is_peer {
            connection.write_u8(PEER_PREFACE).await?;
        }
        let (sender, mut receiver) = create_channel(environment, connection);
        let nonce = environment.get_random_u128();
        sender.cast_message_type().send(&(nonce, credentials.versions));
        let (peer_nonce, proof, PeerVersions(versions)) = receiver.receive_handshake().await?;
        let peer = format!("the {} at {address}", if is_peer { "node" } else { "sequencer" });
        credentials.versions.require_overlap(&peer, versions).map_err(|message| {
            credentials.version_refusals.record_refusal(environment, "protocol_version", &message);
            io::Error::new(io::ErrorKind::Unsupported, message)
        })?;
        if let Err(error) = credentials.check_proof(versions, "server", nonce, proof) {
            let message = format!("cannot authenticate {peer}: {error}");
            credentials.secret_refusals.record_refusal(environment, "cluster_secret", &message);
            // An invalid proof makes the server report it too. A valid one could be relayed. The claims of a
            // backup name the sequencers of its source, which has no problem.
            if is_peer || credentials.epoch_objects.has_found_holder() {
                sender.cast_message_type().send(&([0u8; 32], Extensible(&purpose), false));
                drop(receiver.receive_handshake::<()>().await);
            }
            return Err(error);
        }
        let proof = *credentials.create_proof("client", peer_nonce).as_bytes();
        sender.cast_message_type().send(&(proof, Extensible(&purpose), test_state.is_some()));
        io::Result::Ok((sender, receiver))
    };
    let (sender, mut receiver) = limit_duration(environment, CONNECT_TIMEOUT, handshake).await?;
    receiver.start_writer(environment);
    if let Some(state) = test_state {
        let test = credentials.bucket_tests.test_server(address, state, &sender, &mut receiver);
        limit_duration(environment, TEST_TIMEOUT, test)
            .await
            .inspect_err(|_| credentials.bucket_tests.record_failure())?;
    }
    Ok((sender.cast_message_type(), receiver))
}

/// Returns whether the process at `address` proves to be a sequencer of the store in `bucket`. It may instead be that of
/// a copy's original, or any program that has taken the port.
pub async fn is_own_sequencer(
    bucket: &BucketClient,
    store: &StoreDescriptor,
    secrets: &ClusterSecrets,
    address: &str,
) -> bool {
    // The sequencer closes this connection after the handshake.
    let (credentials, purpose) =
        (Credentials::new(bucket, store, secrets), Purpose::Heartbeats(ClaimReference::NONE));
    match open_connection::<()>(bucket.get_environment(), &credentials, address, purpose).await {
        Ok(_) => true,
        // It has the secret, but a full bucket prevents the test.
        Err(error) => {
            error.kind() != io::ErrorKind::PermissionDenied
                && credentials.bucket_tests.has_recent_test()
        }
    }
}

/// Authenticates the peer of an accepted connection, and returns its purpose and its versions.
pub async fn accept_connection(
    environment: &Environment,
    credentials: &Credentials,
    connection: Connection,
) -> io::Result<((Purpose, VersionRange), Sender<()>, Receiver)> {
    let handshake = async {
        let (sender, mut receiver) = create_channel(environment, connection);
        let (peer_nonce, PeerVersions(versions)) = receiver.receive_handshake().await?;
        let nonce = environment.get_random_u128();
        let proof = credentials.create_proof("server", peer_nonce);
        sender.cast_message_type().send(&(nonce, *proof.as_bytes(), credentials.versions));
        if let Err(message) =
            credentials.versions.require_overlap("a process that connects", versions)
        {
            credentials.client_version_refusals.record_refusal(
                environment,
                "protocol_version",
                &message,
            );
        }
        // A client that lacks the version closes the connection here.
        let (proof, Extensible::<Purpose>(purpose), has_test) =
            receiver.receive_handshake().await?;
        credentials.check_proof(versions, "client", nonce, proof).inspect_err(|_| {
            let message = "a process that connects has other LOGKV_CLUSTER_SECRETS, or belongs to another store";
            credentials.client_secret_refusals.record_refusal(environment, "cluster_secret", message);
        })?;
        Ok((purpose, versions, has_test, sender, receiver))
    };
    let (purpose, versions, has_test, sender, mut receiver) =
        limit_duration(environment, CONNECT_TIMEOUT * 4, handshake).await?;
    receiver.start_writer(&environment.with_pool(purpose.get_pool()));
    if has_test {
        let test = credentials.bucket_tests.answer_test(&sender, &mut receiver);
        limit_duration(environment, TEST_TIMEOUT, test).await?;
    }
    Ok(((purpose, versions), sender, receiver))
}

async fn limit_duration<T>(
    environment: &Environment,
    timeout: Duration,
    step: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    environment.timeout(timeout, step).await.map_err(|_| io::ErrorKind::TimedOut)?
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use logkv_runtime::testing::TestNetwork;
    use logkv_runtime::{Listener, Network};
    use logkv_storage::MemoryBucket;
    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::shard::NodeId;

    const ROUND_TRIP_TIME: Duration = Duration::from_millis(600);

    /// TCP and TLS take a round trip each.
    struct DistantNetwork(Environment);

    #[async_trait]
    impl Network for DistantNetwork {
        async fn connect(&self, address: &str) -> io::Result<Connection> {
            self.0.sleep(2 * ROUND_TRIP_TIME).await;
            self.0.get_network().connect(address).await
        }

        async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
            self.0.get_network().listen(address).await
        }

        fn has_tls(&self) -> bool {
            true
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_round_trip_of_a_handshake_has_its_own_timeout() {
        let environment = TestNetwork::new(1).create_host("host").get_environment();
        let environment = environment.with_network(Arc::new(DistantNetwork(environment.clone())));
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let bucket = BucketClient::new(environment.clone(), objects);
        let store = StoreDescriptor::read_or_create(&bucket).await.unwrap();
        let credentials = Credentials::new(&bucket, &store, &ClusterSecrets::from_seed(1));
        let mut listener = environment.get_network().listen("host").await.unwrap();
        let accept = async {
            let mut connection = listener.accept().await?;
            connection.read_u8().await?;
            environment.sleep(ROUND_TRIP_TIME).await;
            accept_connection(&environment, &credentials, connection).await
        };
        let open = open_connection::<()>(
            &environment,
            &credentials,
            "host",
            Purpose::Peer { sender_id: NodeId(1), recipient_id: NodeId(2) },
        );
        futures::try_join!(open, accept).unwrap();
    }
}
