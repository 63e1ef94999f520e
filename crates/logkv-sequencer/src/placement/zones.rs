//! Which nodes may fail together. A node without a zone is a zone of its own.

use std::collections::BTreeSet;

use logkv_log::shard::NodeId;
use logkv_log::wire::NodeReport;

use super::assignment::Reports;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Zone<'a> {
    Named(&'a str),
    Single(NodeId),
}

impl<'a> Zone<'a> {
    pub fn new(node: NodeId, report: &'a NodeReport) -> Self {
        if report.zone.is_empty() { Self::Single(node) } else { Self::Named(&report.zone) }
    }
}

/// Returns whether another of `nodes` is in the zone of `node`. All of them are in `reports`.
pub(super) fn has_zone_peer(reports: &Reports, node: NodeId, nodes: &[NodeId]) -> bool {
    let zone = Zone::new(node, &reports[&node]);
    nodes.iter().any(|other| *other != node && Zone::new(*other, &reports[other]) == zone)
}

pub(super) fn count_zones(reports: &Reports, nodes: &[NodeId]) -> usize {
    nodes.iter().map(|node| Zone::new(*node, &reports[node])).collect::<BTreeSet<_>>().len()
}
