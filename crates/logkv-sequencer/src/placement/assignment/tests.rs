use super::*;

/// Rebalances once, after which `node_count` nodes report their shards as warm.
fn run_pass(placement: &mut Placement, reports: &mut Reports, node_count: u64) {
    let shards: Vec<_> = (0..16).map(ShardId).collect();
    *reports = (0..node_count)
        .map(|node| (NodeId(node), reports.remove(&NodeId(node)).unwrap_or_default()))
        .collect();
    placement.rebalance_shards(
        &shards,
        reports,
        &BTreeSet::new(),
        0,
        &SequencerConfig::new("".into()),
    );
    for (node, report) in reports.iter_mut() {
        let held = shards.iter().filter(|shard| placement.get_assigned(**shard).contains(node));
        let warm = ShardReport { is_warm: true, ..<_>::default() };
        report.shards = held.map(|shard| (*shard, warm)).collect();
    }
}

fn rebalance_until_stable(
    placement: &mut Placement,
    reports: &mut Reports,
    node_count: u64,
) -> Vec<usize> {
    (0..2).for_each(|_| run_pass(placement, reports, node_count));
    reports.values().map(|report| report.shards.len()).collect()
}

#[test]
fn nodes_that_join_and_leave_get_even_loads() {
    let (mut placement, mut reports) = (Placement::default(), Reports::new());
    for (node_count, replica_total) in [(1, 16), (2, 32), (3, 32), (8, 32), (500, 512), (4, 32)] {
        let loads = rebalance_until_stable(&mut placement, &mut reports, node_count);
        assert_eq!(loads.iter().sum::<usize>(), replica_total, "{loads:?}");
        assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 1, "{loads:?}");
    }
}

#[test]
fn joining_node_takes_only_its_share_and_serves_once_it_is_warm() {
    let (mut placement, mut reports) = (Placement::default(), Reports::new());
    rebalance_until_stable(&mut placement, &mut reports, 7);
    let previous = reports.clone();
    run_pass(&mut placement, &mut reports, 8);
    assert_eq!(reports.remove(&NodeId(7)).unwrap().shards.len(), 4);
    assert_eq!(reports, previous);
    assert!((0..16).all(|id| !placement.get_serving(ShardId(id), &previous).contains(&NodeId(7))));
}

#[test]
fn returning_node_takes_the_replicas_that_are_not_warm_yet() {
    let (mut placement, mut reports) = (Placement::default(), Reports::new());
    rebalance_until_stable(&mut placement, &mut reports, 3);
    let expected = reports.clone();
    run_pass(&mut placement, &mut reports, 2);
    reports = expected.clone();
    reports.remove(&NodeId(2));
    rebalance_until_stable(&mut placement, &mut reports, 3);
    assert_eq!(reports, expected);
}

#[test]
fn successor_keeps_the_reported_assignment() {
    let mut reports = Reports::new();
    rebalance_until_stable(&mut Placement::default(), &mut reports, 5);
    let expected = reports.clone();
    rebalance_until_stable(&mut Placement::default(), &mut reports, 5);
    assert_eq!(reports, expected);
}

#[test]
fn new_shards_are_served_by_the_replicas_of_their_parent_until_one_is_warm() {
    let (mut placement, mut reports) = Default::default();
    (0..2).for_each(|_| run_pass(&mut placement, &mut reports, 3));
    let (mut shards, config): (Vec<_>, _) =
        ((0..16).map(ShardId).collect(), SequencerConfig::new("".into()));
    let shard_reports = reports.values_mut().flat_map(|report| report.shards.values_mut());
    shard_reports.for_each(|report| report.requests_per_s = 1);
    // Splitting every shard of two nodes makes the third take some of the new ones.
    let nodes = BTreeSet::from_iter(placement.get_assigned(ShardId(0)));
    let has_nodes =
        |shard: &mut ShardId| BTreeSet::from_iter(placement.get_assigned(*shard)) == nodes;
    let parents: Vec<_> = shards.extract_if(.., has_nodes).collect();
    let children: Vec<_> =
        (0..2 * parents.len() as u64).map(|index| ShardId(100 + index)).collect();
    for (index, child) in children.iter().enumerate() {
        placement.inherit_replicas(parents[index / 2], *child, &reports);
    }
    shards.extend(&children);
    placement.rebalance_shards(&shards, &reports, &BTreeSet::new(), 0, &config);
    for child in children {
        assert_eq!(BTreeSet::from_iter(placement.get_serving(child, &reports)), nodes);
        let warm = ShardReport { is_warm: true, ..<_>::default() };
        reports.get_mut(nodes.first().unwrap()).unwrap().shards.insert(child, warm);
    }
    placement.rebalance_shards(&shards, &reports, &BTreeSet::new(), 0, &config);
    assert!(placement.parent_replicas.0.is_empty());
}

/// Nodes whose replicas are warm one pass after their assignment.
struct ZonedCluster {
    placement: Placement,
    reports: Reports,
    shards: Vec<ShardId>,
    config: SequencerConfig,
}

impl ZonedCluster {
    fn new(replica_count: usize) -> Self {
        let config = SequencerConfig { replica_count, ..SequencerConfig::new("".into()) };
        let shards = (0..36).map(ShardId).collect();
        Self { placement: Placement::default(), reports: Reports::new(), shards, config }
    }

    /// Each character of `zones` is a node's zone, `-` for none, or a space if the node is absent.
    fn set_nodes(&mut self, zones: &str) {
        let mut previous = std::mem::take(&mut self.reports);
        for (node, zone) in (0..).map(NodeId).zip(zones.chars()).filter(|(_, zone)| *zone != ' ') {
            let zone = zone.to_string().replace('-', "");
            self.reports
                .insert(node, NodeReport { zone, ..previous.remove(&node).unwrap_or_default() });
        }
        assert!((0..5).any(|_| !self.run_pass()), "the placement on {zones:?} does not converge");
    }

    /// Returns whether the assignment has changed.
    fn run_pass(&mut self) -> bool {
        let Self { placement, reports, shards, config } = self;
        let has_warm_replica =
            |placement: &Placement, shard| !placement.list_warm_replicas(shard, reports).is_empty();
        let warm_shards: Vec<_> =
            shards.iter().filter(|shard| has_warm_replica(placement, **shard)).collect();
        placement.rebalance_shards(shards, reports, &BTreeSet::new(), 0, config);
        assert!(warm_shards.iter().all(|shard| has_warm_replica(placement, **shard)));
        let previous = reports.clone();
        for (node, report) in reports.iter_mut() {
            let held = shards.iter().filter(|shard| placement.get_assigned(**shard).contains(node));
            let warm = ShardReport { is_warm: true, ..<_>::default() };
            report.shards = held.map(|shard| (*shard, warm)).collect();
        }
        *reports != previous
    }

    fn list_loads(&self) -> Vec<usize> {
        self.reports.values().map(|report| report.shards.len()).collect()
    }
}

#[test]
fn replicas_are_in_as_many_zones_as_possible_after_joins_losses_splits_and_takeovers() {
    for replica_count in 1..=4 {
        let mut cluster = ZonedCluster::new(replica_count);
        for step in 0..200_u64 {
            let random = xxh3_64(&step.to_le_bytes());
            let select_zone = |(index, zone)| if random >> index & 1 == 1 { zone } else { ' ' };
            let zones =
                format!("a{}", String::from_iter("aaaabbbcc-".char_indices().map(select_zone)));
            if step % 7 == 0 {
                cluster.placement = Placement::default();
            } else if step % 11 == 0 {
                let parent = cluster.shards.remove(0);
                for child in [100 + step, 101 + step].map(ShardId) {
                    cluster.placement.inherit_replicas(parent, child, &cluster.reports);
                    cluster.shards.push(child);
                }
            }
            cluster.set_nodes(&zones);
            let zone_count = BTreeSet::from_iter(zones.replace(' ', "").bytes()).len();
            for shard in &cluster.shards {
                let nodes = cluster.placement.get_assigned(*shard);
                let used: BTreeSet<_> =
                    nodes.iter().map(|node| zones.as_bytes()[node.0 as usize]).collect();
                assert_eq!(nodes.len(), replica_count.min(cluster.reports.len()), "{zones:?}");
                assert_eq!(used.len(), replica_count.min(zone_count), "{zones:?}: {nodes:?}");
            }
        }
    }
}

#[test]
fn loads_are_as_even_as_the_zones_allow() {
    for (replica_count, zones, expected) in [
        (2, "abbb", &[36, 12, 12, 12][..]),
        (2, "aabbcc", &[12; 6]),
        (3, "abbccc", &[36, 18, 18, 12, 12, 12]),
        (3, "aaabbb", &[18; 6]),
    ] {
        let mut cluster = ZonedCluster::new(replica_count);
        (1..=zones.len()).for_each(|node_count| cluster.set_nodes(&zones[..node_count]));
        assert_eq!(cluster.list_loads(), expected, "{zones:?}");
    }
}

#[test]
fn each_node_shares_its_shards_with_several_others() {
    for zones in ["------", "abcabc"] {
        let mut cluster = ZonedCluster::new(2);
        cluster.set_nodes(zones);
        for (node, report) in &cluster.reports {
            let holders =
                report.shards.keys().flat_map(|shard| cluster.placement.get_assigned(*shard));
            let partners: BTreeSet<_> = holders.filter(|other| other != node).collect();
            assert!(partners.len() >= 3, "{zones:?}: {node:?} has the partners {partners:?}");
        }
    }
}
