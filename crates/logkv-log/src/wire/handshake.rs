//! Mutual authentication: each side proves that it has read the store's secret from the bucket.
//!
//! A copy of the bucket has the same secret, and claims that name the original's sequencers. The key
//! therefore also depends on the store's location, so that the two clusters refuse each other.
//!
//! ```text
//! client: nonce, version ──▶   ◀── server: nonce, proof, version   client: proof, purpose ──▶
//! ```
//!
//! The first two messages keep this layout in every release, and nothing else is decoded unless the
//! versions are equal. A proof covers the version, so release 0.1, which reads none, refuses it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::{Connection, Environment};
use logkv_storage::BucketClient;
use serde::{Deserialize, Deserializer};
use tokio::io::AsyncWriteExt;

use super::channel::create_channel;
use super::location_key::LocationKey;
use super::version::{ProtocolVersion, VersionRefusals};
use super::{Purpose, Receiver, Sender};
use crate::format::StoreDescriptor;

/// The first byte that a node sends to the port of another node. No HTTP request starts with it.
pub const PEER_PREFACE: u8 = 0;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// The version at the end of a peer's first message, if it has one.
struct PeerVersion(ProtocolVersion);

impl<'de> Deserialize<'de> for PeerVersion {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(ProtocolVersion::deserialize(deserializer).unwrap_or(ProtocolVersion::UNNAMED)))
    }
}

/// What the handshakes of one process share.
#[derive(Clone)]
pub struct Credentials {
    key: Arc<LocationKey>,
    refusals: Arc<VersionRefusals>,
}

impl Credentials {
    pub fn new(bucket: &BucketClient, store: &StoreDescriptor) -> Self {
        Self { key: LocationKey::new(bucket, store), refusals: Arc::default() }
    }

    /// Returns whether a process with another protocol version was met in the last seconds.
    pub fn has_met_other_release(&self) -> bool {
        self.refusals.has_recent_refusal()
    }

    fn create_proof(&self, side: &str, nonce: u128) -> blake3::Hash {
        let version = ProtocolVersion::CURRENT.0;
        blake3::keyed_hash(&self.key.get_key(), format!("{side} {nonce} {version}").as_bytes())
    }

    fn check_proof(&self, side: &str, nonce: u128, proof: [u8; 32]) -> io::Result<()> {
        // `Hash` compares in constant time.
        if self.create_proof(side, nonce) != proof {
            self.key.start_refresh();
            let message = format!("the {side} belongs to another store, or to a copy of this one");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        Ok(())
    }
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
    let handshake = async {
        let mut connection = environment.get_network().connect(address).await?;
        let is_peer = matches!(purpose, Purpose::Peer(_));
        if is_peer {
            connection.write_u8(PEER_PREFACE).await?;
        }
        let (sender, mut receiver) = create_channel(environment, connection);
        let nonce = environment.get_random_u128();
        sender.cast_message_type().send(&(nonce, ProtocolVersion::CURRENT));
        let (peer_nonce, proof, PeerVersion(version)) = receiver.receive_handshake().await?;
        let peer = format!("the {} at {address}", if is_peer { "node" } else { "sequencer" });
        credentials.refusals.check_version(environment, &peer, version)?;
        credentials.check_proof("server", nonce, proof)?;
        sender
            .cast_message_type()
            .send(&(*credentials.create_proof("client", peer_nonce).as_bytes(), purpose));
        receiver.start_writer(environment);
        Ok((sender.cast_message_type(), receiver))
    };
    environment.timeout(CONNECT_TIMEOUT, handshake).await.map_err(|_| io::ErrorKind::TimedOut)?
}

/// Authenticates the peer of an accepted connection.
pub async fn accept_connection(
    environment: &Environment,
    credentials: &Credentials,
    connection: Connection,
) -> io::Result<(Purpose, Sender<()>, Receiver)> {
    let handshake = async {
        let (sender, mut receiver) = create_channel(environment, connection);
        let (nonce, (peer_nonce, PeerVersion(version))) =
            (environment.get_random_u128(), receiver.receive_handshake().await?);
        let proof = credentials.create_proof("server", peer_nonce);
        sender.cast_message_type().send(&(nonce, *proof.as_bytes(), ProtocolVersion::CURRENT));
        let peer = "a process that connects to the sequencer";
        if let Err(error) = credentials.refusals.check_version(environment, peer, version) {
            // This writes the reply, after which the peer closes the connection.
            drop(receiver.receive_handshake::<()>().await);
            return Err(error);
        }
        // A client that has another key closes the connection here.
        let (proof, purpose): (_, Purpose) =
            receiver.receive_handshake().await.inspect_err(|_| credentials.key.start_refresh())?;
        credentials.check_proof("client", nonce, proof)?;
        receiver.start_writer(&environment.with_pool(purpose.get_pool()));
        Ok((purpose, sender, receiver))
    };
    environment
        .timeout(CONNECT_TIMEOUT * 4, handshake)
        .await
        .map_err(|_| io::ErrorKind::TimedOut)?
}
