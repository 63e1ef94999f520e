//! Whom a node asks for a slice, and when it asks another. It does no I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use logkv_log::format::Position;
use logkv_log::shard::NodeId;
use logkv_log::wire::ClusterView;
use logkv_runtime::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// More servers would share the bytes better, but each costs a connection to every node that lags.
pub(super) const MAX_SERVER_COUNT: usize = 16;
/// The servers that a node tries before it reads the bucket itself.
const SERVERS_PER_FETCH: usize = 2;
/// A source that has failed, or has lost to a later attempt, comes last for this long.
const AVOIDANCE_TIME: Duration = Duration::from_secs(3);
/// An attempt is late after this time plus a multiple of the mean latency.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// After a restart of all nodes, each one's fetches wait at the same few servers. A hedge would only lengthen their
/// queues, and the nodes' own reads would multiply the bucket's bytes.
const HEDGE_DELAY_PER_NODE: Duration = Duration::from_millis(8);
const HEDGE_LATENCY_FACTOR: u32 = 4;
/// A later reply shows that the sequencer's link is full, which the log needs more than any replica.
const MAX_SEQUENCER_LATENCY: Duration = Duration::from_millis(200);
/// The weight of the mean against one new latency.
const MEAN_WEIGHT: u32 = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SliceSource {
    Sequencer,
    Node(NodeId),
}

/// Returns the segment servers. IDs are random, so the lowest ones are a stable sample of the nodes.
pub(super) fn iterate_servers(
    view: &ClusterView,
    max_count: usize,
) -> impl Iterator<Item = NodeId> {
    let nodes = view.nodes.keys().filter(|id| !view.slow_nodes.contains(id));
    nodes.take(max_count).copied()
}

#[derive(Default)]
pub(super) struct SourceHealth {
    /// When each source may be asked again.
    avoidance_ends: BTreeMap<SliceSource, Instant>,
    /// Of the recent attempts that have succeeded.
    mean_latency: Duration,
}

impl SourceHealth {
    /// Returns the sources of the segment at a position in the order of their attempts. They always include the node
    /// `own_id`, and the sequencer only if it `is_on_sequencer`.
    pub fn list_sources(
        &mut self,
        servers: impl Iterator<Item = NodeId>,
        own_id: NodeId,
        (Position { epoch, slot }, is_on_sequencer): (Position, bool),
        now: Instant,
    ) -> Vec<SliceSource> {
        self.avoidance_ends.retain(|_, end| now < *end);
        let is_usable = |source: &SliceSource| !self.avoidance_ends.contains_key(source);
        let mut servers = Vec::from_iter(servers);
        // Rendezvous hashing: a change of the servers moves only the segments of those that come or go. If all have
        // failed, as in an outage of the bucket, each keeps its segments.
        servers.sort_by_cached_key(|id| {
            let hash = xxh3_64_with_seed(&slot.to_le_bytes(), id.0 ^ epoch.0);
            (!is_usable(&SliceSource::Node(*id)), hash)
        });
        let servers = servers.into_iter().map(SliceSource::Node);
        let sequencer = is_on_sequencer.then_some(SliceSource::Sequencer).filter(is_usable);
        let mut sources =
            Vec::from_iter(sequencer.into_iter().chain(servers.take(SERVERS_PER_FETCH)));
        let own_source = SliceSource::Node(own_id);
        sources.extend((!sources.contains(&own_source)).then_some(own_source));
        sources
    }

    pub fn avoid_source(&mut self, source: SliceSource, now: Instant) {
        self.avoidance_ends.insert(source, now + AVOIDANCE_TIME);
    }

    /// Records that `source` has answered an attempt that began at `start`.
    pub fn record_success(&mut self, source: SliceSource, start: Instant, now: Instant) {
        let latency = now - start;
        if source == SliceSource::Sequencer && latency > MAX_SEQUENCER_LATENCY {
            self.avoid_source(source, now);
        }
        self.mean_latency = (self.mean_latency * MEAN_WEIGHT + latency) / (MEAN_WEIGHT + 1);
    }

    /// Returns how long an attempt may take before the next one starts beside it.
    pub fn get_hedge_delay(&self, node_count: usize) -> Duration {
        MIN_HEDGE_DELAY.max(HEDGE_DELAY_PER_NODE * node_count as u32)
            + self.mean_latency * HEDGE_LATENCY_FACTOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sequencer_is_not_asked_for_a_while_after_a_late_reply() {
        let get_instant = |time_ms| Instant::from_origin(Duration::from_millis(time_ms));
        let fetch = (Position::default(), true);
        let mut health = SourceHealth::default();
        let is_asked = [(0, 100), (1000, 1300), (2000, 2001), (5000, 5001)].map(|(start, end)| {
            health.record_success(SliceSource::Sequencer, get_instant(start), get_instant(end));
            health.list_sources(std::iter::empty(), NodeId(1), fetch, get_instant(end))[0]
                == SliceSource::Sequencer
        });
        assert_eq!(is_asked, [true, false, false, true]);
    }
}
