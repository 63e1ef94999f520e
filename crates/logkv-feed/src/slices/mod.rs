//! Fetching the committed slices that the feed has only named (journal/catch-up.md).
//!
//! Up to [`sources::MAX_SERVER_COUNT`] nodes are the *segment servers*. A hash of its position assigns each segment to one of
//! them, which downloads it once and sends each replica its slice. So the bucket's requests follow the segments, and
//! not the nodes or the shards. A server is only a cache: the replica checks the bytes against the sequencer's
//! reference, and a server that fails or is slow costs the time of a further attempt.

mod connection;
mod lanes;
mod server;
mod sources;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use logkv_log::wire::{Call, Purpose, SliceOutcome, get_url_address};
use logkv_runtime::{Instant, Task};
use logkv_storage::BucketError;
use logkv_storage::envelope::FormatVersion;

use self::connection::SourceConnection;
pub(crate) use self::lanes::{SliceQuery, Slices};
pub(super) use self::server::run_segment_expiry;
use self::sources::{SliceSource, iterate_servers};
use super::assembler::{SegmentDamage, SliceFetch};
use super::state::LogClientState;

const RETRY_DELAY: Duration = Duration::from_secs(1);

type Slice<Q> = (<Q as SliceQuery>::Summary, Bytes);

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
        let error = match self.try_sources(fetch.reference, fetch.is_recent).await {
            Ok(((), bytes)) => return Ok(bytes),
            Err(error) => error,
        };
        tracing::warn!(%error, "cannot read the tail");
        // A sequencer that has been replaced does not know the manifests that have replaced the segment.
        let is_damage = error.get_damaged_name().is_some()
            && self.send_call(Call::WaitForUploads).await.is_ok();
        let (cause, committed_txid) = (error.get_public_message(), self.get_committed_txid());
        Err(is_damage.then_some(SegmentDamage { cause, committed_txid }))
    }

    /// Fetches a slice that the sequencer never sends, on the threads of its lane.
    pub(super) fn spawn_fetch<Q: SliceQuery>(
        self: Arc<Self>,
        query: Q,
    ) -> Task<Result<Slice<Q>, BucketError>> {
        let environment = self.environment.with_pool(query.get_lane(&self.slices).settings.pool);
        environment.spawn_task(async move {
            let has_servers = self.view.load().settings.format_version >= FormatVersion::V6;
            match has_servers {
                true => self.try_sources(query, false).await,
                false => self.read_own_slice(query).await,
            }
        })
    }

    /// Asks each source once the previous one has failed or is late, and takes the first slice that arrives. Fails with
    /// the error of this node's own read.
    async fn try_sources<Q: SliceQuery>(
        &self,
        query: Q,
        is_on_sequencer: bool,
    ) -> Result<Slice<Q>, BucketError> {
        let (environment, lane) = (&self.environment, query.get_lane(&self.slices));
        let (health, fetch) = (&lane.health, (query.get_position(), is_on_sequencer));
        let size_bytes = query.estimate_size().min(lane.settings.window_bytes);
        let _window = lane.window_bytes.acquire_many(size_bytes).await;
        let mut start = environment.get_instant();
        let (sources, node_count) = {
            let view = self.view.load();
            let servers = iterate_servers(&view, lane.settings.max_server_count);
            (health.lock().list_sources(servers, self.node_id, fetch, start), view.nodes.len())
        };
        let (mut attempts, mut pending_sources) = (FuturesUnordered::new(), Vec::new());
        let (mut sources, mut own_error) = (sources.into_iter().peekable(), None);
        let mut has_failed = true;
        loop {
            // The delay follows the other fetches, so a queue that all sources share causes no duplicates.
            // The sequencer has no such queue, and the replica's readers wait for its slice.
            let is_sequencer = pending_sources.last() == Some(&SliceSource::Sequencer);
            let delay = health.lock().get_hedge_delay(if is_sequencer { 0 } else { node_count });
            let now = environment.get_instant();
            if let Some(source) = sources.next_if(|_| has_failed || now >= start + delay) {
                attempts.push(self.try_source(source, query, now));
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
                Ok(slice) => {
                    health.record_success(source, attempt_start, now);
                    // The earlier attempts have lost to this one.
                    let slow_sources = pending_sources.iter().take_while(|other| **other != source);
                    slow_sources.for_each(|source| health.avoid_source(*source, now));
                    let origin =
                        if source == SliceSource::Sequencer { "sequencer" } else { "node" };
                    metrics::counter!("logkv_fetched_slice_bytes_total", "source" => origin, "lane" => lane.settings.name)
                        .increment(slice.1.len() as u64);
                    return Ok(slice);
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
    async fn try_source<Q: SliceQuery>(
        &self,
        source: SliceSource,
        query: Q,
        start: Instant,
    ) -> (SliceSource, Instant, Result<Slice<Q>, FetchError>) {
        let outcome = match source == SliceSource::Node(self.node_id) {
            true => self.read_own_slice(query).await.map_err(FetchError::Bucket),
            false => self.request_slice(source, query).await.map_err(FetchError::Remote),
        };
        (source, start, outcome)
    }

    async fn request_slice<Q: SliceQuery>(
        &self,
        source: SliceSource,
        query: Q,
    ) -> Result<Slice<Q>, SliceOutcome> {
        let reply = {
            let mut connections = query.get_lane(&self.slices).connections.lock();
            if connections.get(&source).is_none_or(SourceConnection::is_closed) {
                connections.retain(|_, connection| !connection.is_closed());
                connections.extend(self.connect_to_source(source).map(|new| (source, new)));
            }
            connections.get(&source).ok_or(SliceOutcome::Unavailable)?.request_slice(query)
        };
        let (summary, bytes) = reply.await.unwrap_or(Err(SliceOutcome::Unavailable))?;
        query
            .matches_slice(&summary, &bytes)
            .then_some((summary, bytes))
            .ok_or(SliceOutcome::Unavailable)
    }

    fn connect_to_source<Q: SliceQuery>(&self, source: SliceSource) -> Option<SourceConnection<Q>> {
        let (address, purpose) = match source {
            SliceSource::Sequencer => {
                let link = self.link.borrow().clone()?;
                (link.address, Purpose::RecentSlices(link.claim))
            }
            SliceSource::Node(recipient_id) => {
                let address =
                    get_url_address(&self.view.load().nodes.get(&recipient_id)?.url).into();
                (address, Q::create_purpose(recipient_id))
            }
        };
        let environment = self.environment.with_pool(purpose.get_pool());
        let interval = self.compute_slice_interval();
        Some(SourceConnection::open(
            environment,
            self.credentials.clone(),
            (address, purpose),
            interval,
        ))
    }

    /// Returns the write interval of both ends of a connection for slices. A large cluster has many small ones.
    fn compute_slice_interval(&self) -> Duration {
        Duration::from_millis(self.view.load().message_interval.as_millis() as u64 / 2)
    }
}
