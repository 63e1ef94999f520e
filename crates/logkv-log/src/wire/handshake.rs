//! Mutual authentication: each side proves that it has read the store's secret from the bucket.
//!
//! A copy of the bucket has the same secret, and claims that name the original's sequencers. The key
//! therefore also depends on the store's location, so that the two clusters refuse each other.

use std::io;
use std::time::Duration;

use logkv_runtime::{Connection, Environment};

use super::channel::create_channel;
use super::{Purpose, Receiver, Sender};
use crate::format::StoreDescriptor;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// The key of the handshake.
#[derive(Clone)]
pub struct Credentials([u8; 32]);

impl Credentials {
    pub fn new(store: &StoreDescriptor) -> Self {
        Self(store.derive_location_key("logkv 1 sequencer handshake"))
    }

    fn create_proof(&self, side: &str, nonce: u128) -> blake3::Hash {
        blake3::keyed_hash(&self.0, format!("{side} {nonce}").as_bytes())
    }

    fn check_proof(&self, side: &str, nonce: u128, proof: [u8; 32]) -> io::Result<()> {
        // `Hash` compares in constant time.
        if self.create_proof(side, nonce) != proof {
            let message = format!("the {side} belongs to another store, or to a copy of this one");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        Ok(())
    }
}

/// Connects to the sequencer process at `address`.
pub async fn open_connection<T>(
    environment: &Environment,
    credentials: &Credentials,
    address: &str,
    purpose: Purpose,
) -> io::Result<(Sender<T>, Receiver)> {
    let handshake = async {
        let (sender, mut receiver) =
            create_channel(environment, environment.get_network().connect(address).await?);
        let nonce = environment.get_random_u128();
        sender.cast_message_type().send(&nonce);
        let (peer_nonce, proof) = receiver.receive_handshake().await?;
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
        let (nonce, peer_nonce) =
            (environment.get_random_u128(), receiver.receive_handshake().await?);
        sender
            .cast_message_type()
            .send(&(nonce, *credentials.create_proof("server", peer_nonce).as_bytes()));
        let (proof, purpose): (_, Purpose) = receiver.receive_handshake().await?;
        credentials.check_proof("client", nonce, proof)?;
        receiver.start_writer(&environment.with_pool(purpose.get_pool()));
        Ok((purpose, sender, receiver))
    };
    environment
        .timeout(CONNECT_TIMEOUT * 4, handshake)
        .await
        .map_err(|_| io::ErrorKind::TimedOut)?
}
