//! Fetching the committed slices that the feed has only named (journal/catch-up.md).
//!
//! Up to [`MAX_SERVER_COUNT`] nodes are the *segment servers*. A hash of its position assigns each segment to one of
//! them, which downloads it once and sends each replica its slice. So the bucket's requests follow the segments, and
//! not the nodes or the shards. A server is only a cache: the replica checks the bytes against the sequencer's
//! reference, and a server that fails or is slow costs the time of a further attempt.

mod connection;
mod server;
mod sources;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use logkv_log::wire::{Call, Purpose, SliceOutcome, SliceReference, get_url_address};
use logkv_runtime::{Instant, ThreadPool};
use logkv_storage::BucketError;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::connection::SourceConnection;
use self::server::SegmentStore;
pub(super) use self::server::run_segment_expiry;
use self::sources::{MAX_SERVER_COUNT, SliceSource, SourceHealth};
use super::assembler::{SegmentDamage, SliceFetch};
use super::state::LogClientState;

/// The slices that a node has requested and not received. A small window keeps its link's queue short.
const WINDOW_BYTES: u32 = 16 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A node's state as a client and as a server of slices.
pub(super) struct Slices {
    window_bytes: Semaphore,
    health: Mutex<SourceHealth>,
    connections: Mutex<BTreeMap<SliceSource, SourceConnection>>,
    segments: SegmentStore,
}

impl Default for Slices {
    fn default() -> Self {
        let (health, connections, segments) = Default::default();
        Self { window_bytes: Semaphore::new(WINDOW_BYTES as usize), health, connections, segments }
    }
}

/// Why an attempt has not returned the slice.
enum FetchError {
    Remote(SliceOutcome),
    Bucket(BucketError),
}

impl LogClientState {
    /// Returns the bytes of a committed slice. Without them, it returns after a delay that spaces the caller's
    /// repeats, with the damage if this node has found one in the bucket.
    pub(super) async fn fetch_slice(
        self: Arc<Self>,
        fetch: SliceFetch,
        is_repeat: bool,
    ) -> Result<Bytes, Option<SegmentDamage>> {
        if is_repeat {
            self.environment.sleep(RETRY_DELAY).await;
        }
        let error = match self.try_sources(fetch).await {
            Ok(bytes) => return Ok(bytes),
            Err(error) => error,
        };
        tracing::warn!(%error, "cannot read the tail");
        // A sequencer that has been replaced does not know the manifests that have replaced the segment.
        let is_damage = error.get_damaged_name().is_some()
            && self.send_call(Call::WaitForUploads).await.is_ok();
        let (cause, committed_txid) = (error.get_public_message(), self.get_committed_txid());
        Err(is_damage.then_some(SegmentDamage { cause, committed_txid }))
    }

    /// Asks each source once the previous one has failed or is late, and takes the first slice that arrives. Fails with
    /// the error of this node's own read.
    async fn try_sources(&self, fetch: SliceFetch) -> Result<Bytes, BucketError> {
        let (environment, health) = (&self.environment, &self.slices.health);
        let size_bytes = fetch.reference.size_bytes;
        let _window = self.slices.window_bytes.acquire_many(size_bytes.min(WINDOW_BYTES)).await;
        let mut start = environment.get_instant();
        let sources = health.lock().list_sources(&self.view.load(), self.node_id, fetch, start);
        let (mut attempts, mut pending_sources) = (FuturesUnordered::new(), Vec::new());
        let (mut sources, mut own_error) = (sources.into_iter().peekable(), None);
        let mut has_failed = true;
        loop {
            // The delay follows the other fetches, so a queue that all sources share causes no duplicates.
            let (now, delay) = (environment.get_instant(), health.lock().get_hedge_delay());
            if let Some(source) = sources.next_if(|_| has_failed || now >= start + delay) {
                attempts.push(self.try_source(source, fetch.reference, now));
                pending_sources.push(source);
                start = now;
            }
            let hedge = sources.peek().map(|_| environment.sleep_until(start + delay));
            let attempt = tokio::select! {
                biased;
                attempt = attempts.next() => attempt,
                Some(()) = OptionFuture::from(hedge) => {
                    has_failed = false;
                    continue;
                }
            };
            let Some((source, attempt_start, outcome)) = attempt else {
                return Err(own_error.expect("this node is always a source"));
            };
            let (now, mut health) = (environment.get_instant(), health.lock());
            match outcome {
                Ok(bytes) => {
                    health.record_success(source, attempt_start, now);
                    // The earlier attempts have lost to this one.
                    let slow_sources = pending_sources.iter().take_while(|other| **other != source);
                    slow_sources.for_each(|source| health.avoid_source(*source, now));
                    let origin =
                        if source == SliceSource::Sequencer { "sequencer" } else { "node" };
                    metrics::counter!("logkv_fetched_slice_bytes_total", "source" => origin)
                        .increment(size_bytes.into());
                    return Ok(bytes);
                }
                Err(FetchError::Remote(SliceOutcome::Damaged)) => {}
                Err(FetchError::Remote(_)) => health.avoid_source(source, now),
                Err(FetchError::Bucket(error)) => {
                    if error.get_damaged_name().is_none() {
                        health.avoid_source(source, now);
                    }
                    own_error = Some(error);
                }
            }
            pending_sources.retain(|other| *other != source);
            has_failed = true;
        }
    }

    /// Also returns `source` and `start`.
    async fn try_source(
        &self,
        source: SliceSource,
        reference: SliceReference,
        start: Instant,
    ) -> (SliceSource, Instant, Result<Bytes, FetchError>) {
        let outcome = match source == SliceSource::Node(self.node_id) {
            true => self.read_own_slice(reference).await.map_err(FetchError::Bucket),
            false => self.request_slice(source, reference).await.map_err(FetchError::Remote),
        };
        (source, start, outcome)
    }

    async fn request_slice(
        &self,
        source: SliceSource,
        reference: SliceReference,
    ) -> Result<Bytes, SliceOutcome> {
        let reply = {
            let mut connections = self.slices.connections.lock();
            if connections.get(&source).is_none_or(SourceConnection::is_closed) {
                connections.retain(|_, connection| !connection.is_closed());
                connections.extend(self.connect_to_source(source).map(|new| (source, new)));
            }
            connections.get(&source).ok_or(SliceOutcome::Unavailable)?.request_slice(reference)
        };
        let bytes = reply.await.unwrap_or(Err(SliceOutcome::Unavailable))?;
        if reference.matches_bytes(&bytes) { Ok(bytes) } else { Err(SliceOutcome::Unavailable) }
    }

    fn connect_to_source(&self, source: SliceSource) -> Option<SourceConnection> {
        let (address, purpose) = match source {
            SliceSource::Sequencer => {
                let link = self.link.borrow().clone()?;
                (link.address, Purpose::RecentSlices(link.claim))
            }
            SliceSource::Node(recipient_id) => {
                let address =
                    get_url_address(&self.view.load().nodes.get(&recipient_id)?.url).into();
                (address, Purpose::Slices { recipient_id })
            }
        };
        let environment = self.environment.with_pool(ThreadPool::Stream);
        Some(SourceConnection::open(environment, self.credentials.clone(), address, purpose))
    }
}
