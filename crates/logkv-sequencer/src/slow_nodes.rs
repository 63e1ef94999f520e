//! Selects the nodes whose reads go to their peers (journal/gray-failures.md).
//!
//! The placement ignores this, so a slow node keeps its shards and nothing is downloaded.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::Instant;

use super::active::ActiveSequencer;
use super::placement::OVERLOAD_PERCENT;
use logkv_log::shard::NodeId;
use logkv_log::wire::NodeReport;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// After a pause of all nodes, each has reported it within this time.
const CONFIRMATION_TIME: Duration = Duration::from_millis(200);
/// At most one node in this many is slow, which bounds the load that moves to the others.
const NODES_PER_SLOW_NODE: usize = 3;
/// A node whose processor or disk has this mean delay adds no capacity, so it is slow also in an overloaded cluster.
const STOPPED_DELAY: Duration = Duration::from_millis(500);
/// The same for its feed, which any backlog delays by a second or two.
const STOPPED_FEED_LAG: Duration = Duration::from_secs(4);
/// The other replicas must read a slow node's rows from their disks, and so must the node when it returns.
/// That costs more than a mean delay within the gets' target latency. A higher value would also find real faults
/// later, since the mean covers the seconds before them.
const MIN_DELAY: Duration = Duration::from_millis(5);
/// The backlog at which a disk refuses reads. Every disk has shorter delays beside its compactions and downloads,
/// and a withdrawal would add all of its node's reads to the other disks.
const MIN_DISK_DELAY: Duration = Duration::from_millis(100);
/// How long a node stays slow after its delays are normal. It doubles with each relapse under reads.
const MIN_HOLD_TIME: Duration = Duration::from_secs(3);
const MAX_HOLD_TIME: Duration = Duration::from_secs(48);
/// A node that is slow again within this time of its return has a relapse.
const RELAPSE_INTERVAL: Duration = Duration::from_secs(15);

/// A period in which one node is slow.
struct Episode {
    /// The slow resource and its delay.
    cause: String,
    hold_time: Duration,
    end: Instant,
}

/// It does no I/O.
#[derive(Default)]
struct SlowNodes {
    /// An episode outlasts its node's connection, which a long pause closes.
    episodes: BTreeMap<NodeId, Episode>,
    /// Since when every check has found a fault of the node.
    fault_starts: BTreeMap<NodeId, Instant>,
}

impl SlowNodes {
    /// Returns the nodes of `reports` that are slow `now`.
    fn select_nodes(
        &mut self,
        reports: &BTreeMap<NodeId, NodeReport>,
        previous: &BTreeSet<NodeId>,
        is_overloaded: bool,
        now: Instant,
    ) -> BTreeSet<NodeId> {
        self.episodes.retain(|_, episode| now - episode.end < RELAPSE_INTERVAL);
        let mut shards = reports.values().flat_map(|report| report.shards.values());
        let (has_reads, mut candidates) = (shards.any(|it| it.requests_per_s > 0), Vec::new());
        let fault_starts = std::mem::take(&mut self.fault_starts);
        for id in reports.keys() {
            let fault = find_fault(*id, reports, is_overloaded).filter(|_| {
                let start = fault_starts.get(id).copied().unwrap_or(now);
                self.fault_starts.insert(*id, start);
                now - start >= CONFIRMATION_TIME
            });
            if let Some((resource, delay)) = fault {
                let hold_time = match self.episodes.get(id) {
                    Some(episode) if now < episode.end => episode.hold_time,
                    // Without reads, the node's return has not caused the fault.
                    Some(episode) if has_reads => MAX_HOLD_TIME.min(2 * episode.hold_time),
                    _ => MIN_HOLD_TIME,
                };
                let cause = format!("waits {delay:.0?} for its {resource}");
                self.episodes.insert(*id, Episode { cause, hold_time, end: now + hold_time });
            }
            if self.episodes.get(id).is_some_and(|episode| now < episode.end) {
                let is_stopped = fault.map(|(_, delay)| delay >= STOPPED_DELAY);
                candidates.push(Reverse((is_stopped, previous.contains(id), *id)));
            }
        }
        candidates.sort();
        let max_count = (reports.len() / NODES_PER_SLOW_NODE).max(1);
        candidates.into_iter().take(max_count).map(|Reverse((.., id))| id).collect()
    }
}

/// Returns the resource for which the node with `id` waits far longer than most others, and its delay.
fn find_fault(
    id: NodeId,
    reports: &BTreeMap<NodeId, NodeReport>,
    is_overloaded: bool,
) -> Option<(&'static str, Duration)> {
    let others = || reports.iter().filter(move |(other, _)| **other != id).map(|(_, other)| other);
    let resources = reports[&id].delays.list_resources().into_iter().enumerate();
    let mut stalls = resources.filter(|(_, (resource, delay))| {
        let min_delay = if *resource == "disk" { MIN_DISK_DELAY } else { MIN_DELAY };
        delay.is_stalling() && delay.mean >= min_delay
    });
    // A stopped process also delays the probes of its disk, so the first resource is the cause.
    stalls.find_map(|(index, (resource, delay))| {
        // An idle disk reports its last mean, but a read there would wait for the processor too.
        let means = others().map(|other| {
            other.delays.list_resources()[index].1.mean.max(other.delays.processor.mean)
        });
        let busy_percent = find_median(others().map(|other| other.busy_percent))?;
        let stopped_delay = if resource == "feed" { STOPPED_FEED_LAG } else { STOPPED_DELAY };
        let has_capacity = !is_overloaded && busy_percent < OVERLOAD_PERCENT;
        let can_move_reads = has_capacity || delay.mean >= stopped_delay;
        (can_move_reads && delay.is_far_above(find_median(means)?))
            .then_some((resource, delay.mean))
    })
}

/// Returns the upper median.
fn find_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    let index = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable(index).1)
}

pub(super) async fn run_slow_node_checks(active: Arc<ActiveSequencer>) {
    let environment = &active.log.process.environment;
    let (mut slow_nodes, problem) = (SlowNodes::default(), environment.create_problem("slow_node"));
    let mut node_count = 0;
    loop {
        // A check takes time quadratic in the nodes if all of them stall.
        environment.sleep(CHECK_INTERVAL + Duration::from_millis(node_count)).await;
        let mut cluster = active.cluster.lock();
        let (reports, view) = (cluster.get_reports(), cluster.get_view());
        node_count = reports.len() as u64;
        let is_overloaded = cluster.get_placement().nodes.is_overloaded();
        let ids = slow_nodes.select_nodes(
            reports,
            &view.slow_nodes,
            is_overloaded,
            environment.get_instant(),
        );
        metrics::counter!("logkv_slow_nodes_total")
            .increment(ids.difference(&view.slow_nodes).count() as u64);
        let describe_node =
            |id| format!("{} {}", cluster.get_member_url(id), slow_nodes.episodes[&id].cause);
        match Vec::from_iter(ids.iter().copied().map(describe_node)).join(", ") {
            causes if causes.is_empty() => problem.clear_message(),
            causes => problem.set_message(format_args!(
                "slow_node: {causes}; other replicas serve the reads until it recovers"
            )),
        }
        cluster.set_slow_nodes(ids);
    }
}

#[cfg(test)]
mod tests {
    use logkv_runtime::Delay;

    use super::*;
    use logkv_log::shard::ShardId;
    use logkv_log::wire::{NodeDelays, ShardReport};

    #[derive(Default)]
    struct Fixture {
        slow_nodes: SlowNodes,
        ids: BTreeSet<NodeId>,
        now: Instant,
        busy_percent: u8,
        requests_per_s: u64,
    }

    impl Fixture {
        /// Advances by a second, in which each node's processor has its mean of `delays_ms`.
        fn run_second(&mut self, delays_ms: &[u64]) -> Vec<u64> {
            let create_report = |&delay_ms: &u64| {
                let processor = Delay {
                    mean: Duration::from_millis(delay_ms),
                    stalled_percent: (2 * delay_ms).min(100) as u8,
                };
                let delays = NodeDelays { processor, ..Default::default() };
                let shard = ShardReport { requests_per_s: self.requests_per_s, ..<_>::default() };
                let shards = [(ShardId(0), shard)].into();
                NodeReport { delays, shards, busy_percent: self.busy_percent, ..Default::default() }
            };
            let reports = (0..).map(NodeId).zip(delays_ms.iter().map(create_report)).collect();
            for _ in 0..2 {
                self.now = self.now + Duration::from_millis(500);
                self.ids = self.slow_nodes.select_nodes(&reports, &self.ids, false, self.now);
            }
            self.ids.iter().map(|id| id.0).collect()
        }
    }

    #[test]
    fn node_is_slow_only_if_most_others_are_far_faster_and_have_capacity() {
        let cases: [(&[u64], u8, &[u64]); 8] = [
            (&[20, 0, 0], 50, &[0]),
            (&[0, 20], 50, &[1]),
            (&[20], 50, &[]),
            (&[4, 0, 0], 50, &[]),
            (&[30, 20, 10, 15], 50, &[]),
            (&[20, 20, 0], 50, &[]),
            (&[20, 0, 0], 95, &[]),
            (&[2000, 20, 20], 95, &[0]),
        ];
        for (delays_ms, busy_percent, expected) in cases {
            let mut fixture = Fixture { busy_percent, ..Default::default() };
            assert_eq!(fixture.run_second(delays_ms), expected, "{delays_ms:?}, {busy_percent}%");
        }
    }

    #[test]
    fn disk_is_slow_only_at_its_backlog_and_far_above_the_processor_delay_of_all_nodes() {
        let create_delay =
            |delay_ms| Delay { mean: Duration::from_millis(delay_ms), stalled_percent: 50 };
        let cases =
            [(99, 0, None), (100, 0, Some("disk")), (110, 100, None), (200, 18, Some("disk"))];
        for (disk_delay_ms, processor_delay_ms, expected) in cases {
            let create_report = |disk| NodeReport {
                delays: NodeDelays {
                    disk,
                    processor: create_delay(processor_delay_ms),
                    ..Default::default()
                },
                ..Default::default()
            };
            let disks = [create_delay(disk_delay_ms), Delay::default(), Delay::default()];
            let reports = (0..).map(NodeId).zip(disks.map(create_report)).collect();
            assert_eq!(
                find_fault(NodeId(0), &reports, false).map(|(resource, _)| resource),
                expected
            );
        }
    }

    #[test]
    fn node_with_frequent_short_stalls_keeps_its_reads() {
        let processor = Delay { mean: Duration::from_millis(2), stalled_percent: 40 };
        let delays = NodeDelays { processor, ..Default::default() };
        let reports = [NodeReport { delays, ..Default::default() }, <_>::default(), <_>::default()];
        assert_eq!(find_fault(NodeId(0), &(0..).map(NodeId).zip(reports).collect(), false), None);
    }

    #[test]
    fn only_a_stopped_node_is_slow_in_an_overloaded_cluster() {
        let create_delay =
            |delay_ms| Delay { mean: Duration::from_millis(delay_ms), stalled_percent: 50 };
        let cases = [(20, 0, false), (600, 0, true), (0, 2, false), (0, 5, true)];
        for (delay_ms, lag_s, expected) in cases {
            let feed = (lag_s > 0).then(|| Duration::from_secs(lag_s));
            let delays = NodeDelays { processor: create_delay(delay_ms), feed, ..<_>::default() };
            let reports = [NodeReport { delays, ..<_>::default() }, <_>::default(), <_>::default()];
            let reports = (0..).map(NodeId).zip(reports).collect();
            assert!(find_fault(NodeId(0), &reports, false).is_some(), "{delays:?}");
            assert_eq!(find_fault(NodeId(0), &reports, true).is_some(), expected, "{delays:?}");
        }
    }

    #[test]
    fn at_most_a_third_are_slow_and_only_a_stopped_node_displaces_one() {
        let mut fixture = Fixture::default();
        assert_eq!(fixture.run_second(&[20, 20, 0, 0, 0, 0, 0]), [0, 1]);
        assert_eq!(fixture.run_second(&[20, 20, 40, 0, 0, 0, 0]), [0, 1]);
        assert_eq!(fixture.run_second(&[20, 20, 900, 0, 0, 0, 0]), [1, 2]);
    }

    #[test]
    fn hold_time_doubles_with_each_relapse_under_reads_and_is_reset_by_a_healthy_period() {
        let mut fixture = Fixture::default();
        let cases = [(0, 1, 3), (2, 1, 6), (2, 1, 12), (20, 1, 3), (2, 0, 3)];
        for (healthy_s, requests_per_s, expected_s) in cases {
            fixture.requests_per_s = requests_per_s;
            (0..healthy_s).for_each(|_| assert!(fixture.run_second(&[0, 0]).is_empty()));
            assert_eq!(fixture.run_second(&[20, 0]), [0]);
            assert_eq!((1..).find(|_| fixture.run_second(&[0, 0]).is_empty()), Some(expected_s));
        }
    }
}
