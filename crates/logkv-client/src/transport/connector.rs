//! Opens connections, with TLS for `https` endpoints.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use http::header::AUTHORIZATION;
use http::{HeaderMap, HeaderValue};
use logkv_protocol::limits::{BATCH_SIZE_BYTES, STREAM_WINDOW_BYTES};
use logkv_protocol::{Error, Result, StorePosition, ZONE_HEADER};
use logkv_runtime::{Connection, Environment, is_tls_mismatch, start_tls};
use parking_lot::Mutex;

use super::clock::ServerClock;
use super::position::{FindAlternative, PositionTracker};
use super::sequencer_clock::SequencerClock;
use super::trust_store::TrustStore;
use super::{Channel, Endpoint};
use crate::ClientConfig;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The least rate that the window of a replay allows.
const REPLAY_BYTES_PER_S: f64 = 256e6;

/// What all connections of one client share.
pub(crate) struct Connector {
    pub environment: Environment,
    pub clock: ServerClock,
    pub sequencer_clock: SequencerClock,
    pub position: PositionTracker,
    authorization: HeaderValue,
    zone: Option<HeaderValue>,
    trust_store: TrustStore,
    /// The addresses of the configured endpoints that have had no TLS mismatch. `None` once
    /// a node has responded, which shows that the client's settings are right.
    candidate_addresses: Mutex<Option<BTreeSet<String>>>,
}

impl Connector {
    pub fn new(
        environment: Environment,
        config: &ClientConfig,
        find_alternative: FindAlternative,
    ) -> Result<Self> {
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", config.token.trim()))
            .map_err(|_| Error::invalid_argument("token contains a control character"))?;
        authorization.set_sensitive(true);
        let trust_store = TrustStore::new(config)?;
        let addresses = config.endpoints.iter().map(|url| Ok(Endpoint::parse(url)?.address));
        let candidate_addresses = Mutex::new(Some(addresses.collect::<Result<_>>()?));
        let clock = ServerClock::new(environment.clone());
        let sequencer_clock = SequencerClock::new(environment.clone());
        Ok(Self {
            clock,
            sequencer_clock,
            environment,
            position: PositionTracker::new(find_alternative),
            authorization,
            zone: HeaderValue::try_from(&config.zone).ok().filter(|zone| !zone.is_empty()),
            trust_store,
            candidate_addresses,
        })
    }

    /// Connects to `endpoint`. A failure is `unavailable`, unless the client has never had a response
    /// and has had a TLS mismatch with every configured endpoint.
    pub async fn open_channel(self: &Arc<Self>, endpoint: &Endpoint) -> Result<Channel> {
        self.open_channel_with_window(endpoint, |_| STREAM_WINDOW_BYTES).await
    }

    /// Like [`Self::open_channel`], for replays. A replay fills its window, and whatever exceeds one round
    /// trip's bytes queues in the network ahead of other clients' responses (journal/read-balancing.md).
    pub async fn open_replay_channel(self: &Arc<Self>, endpoint: &Endpoint) -> Result<Channel> {
        let compute_window = |round_trip: Duration| {
            let size_bytes =
                2 * BATCH_SIZE_BYTES + (REPLAY_BYTES_PER_S * round_trip.as_secs_f64()) as usize;
            size_bytes.min(STREAM_WINDOW_BYTES as usize) as u32
        };
        self.open_channel_with_window(endpoint, compute_window).await
    }

    /// `compute_window` gets the time that connecting took.
    async fn open_channel_with_window(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        compute_window: fn(Duration) -> u32,
    ) -> Result<Channel> {
        let connect = async {
            let start = self.environment.get_instant();
            let connection = self.open_connection(endpoint).await?;
            let window_bytes = compute_window(self.environment.get_instant() - start);
            Channel::start(self.clone(), endpoint.clone(), connection, window_bytes)
                .await
                .map_err(io::Error::other)
        };
        // Boxed because the TLS handshake is several kilobytes, which every caller would embed.
        let result = self.environment.timeout(CONNECT_TIMEOUT, Box::pin(connect)).await;
        let result = result.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()));
        result.map_err(|error| {
            if is_tls_mismatch(&error) {
                self.record_mismatch(endpoint, &error.to_string())
            } else {
                let refusal = self.position.describe_refusal();
                Error::unavailable(format!("cannot connect to {endpoint}: {error}{refusal}"))
            }
        })
    }

    /// Adds the token and the position to the `headers` of a call to `endpoint`, and returns the position.
    pub(super) fn add_headers(
        &self,
        endpoint: &Endpoint,
        headers: &mut HeaderMap,
    ) -> StorePosition {
        headers.insert(AUTHORIZATION, self.authorization.clone());
        if let Some(zone) = &self.zone {
            headers.insert(ZONE_HEADER, zone.clone());
        }
        self.position.add_header(endpoint, headers)
    }

    /// See [`PositionTracker::record_response`].
    pub(super) fn record_response(
        &self,
        endpoint: &Endpoint,
        sent: StorePosition,
        headers: &HeaderMap,
    ) -> Result<u128, &'static str> {
        let call_claim = self.position.record_response(endpoint, sent, headers)?;
        self.clock.observe_headers(headers);
        *self.candidate_addresses.lock() = None;
        Ok(call_claim)
    }

    /// Returns the error of a TLS mismatch, which is `invalid_argument` if no retry can succeed.
    pub(super) fn record_mismatch(&self, endpoint: &Endpoint, cause: &str) -> Error {
        // Only a node's network has TLS, and its peer's certificate is not its callers' fault.
        let is_final = !self.environment.get_network().has_tls()
            && self.candidate_addresses.lock().as_mut().is_some_and(|addresses| {
                addresses.remove(&endpoint.address);
                addresses.is_empty()
            });
        let message = format!("cannot connect to {endpoint}: {cause}");
        if is_final { Error::invalid_argument(message) } else { Error::unavailable(message) }
    }

    async fn open_connection(&self, endpoint: &Endpoint) -> io::Result<Connection> {
        let network = self.environment.get_network();
        let connection = network.connect(&endpoint.address).await?;
        if !endpoint.uses_tls() || network.has_tls() {
            return Ok(connection);
        }
        start_tls(&self.trust_store.load_connector(), &endpoint.address, connection).await
    }
}
