//! The difference between two views of the cluster.
//!
//! A view grows with the nodes and goes to all of them: at 500 nodes, each takes 16 MB of the
//! sequencer's link in one burst. Most changes concern a few shards.

use serde::{Deserialize, Serialize};

use super::ClusterView;
use crate::shard::NodeId;
use crate::state::SettingsDiff;

#[derive(Debug, Serialize, Deserialize)]
pub struct ViewChange {
    /// The new view, with only the nodes and routes that differ, and without its settings.
    view: ClusterView,
    removed_nodes: Vec<NodeId>,
    settings: SettingsDiff,
}

impl ViewChange {
    pub fn new(previous: &ClusterView, current: &ClusterView) -> Self {
        let settings = SettingsDiff::new(&previous.settings, &current.settings);
        let mut view = ClusterView { settings: Default::default(), ..current.clone() };
        view.nodes.retain(|id, node| previous.nodes.get(id) != Some(node));
        view.shards.retain(|route| {
            let index = previous.shards.partition_point(|old| old.range.first < route.range.first);
            previous.shards.get(index) != Some(route)
        });
        let removed_nodes = previous.nodes.keys().filter(|id| !current.nodes.contains_key(id));
        Self { view, removed_nodes: removed_nodes.copied().collect(), settings }
    }

    /// Returns the view that follows `previous`.
    pub fn apply_to(self, previous: &ClusterView) -> ClusterView {
        let Self { mut view, removed_nodes, settings } = self;
        let mut nodes = previous.nodes.clone();
        removed_nodes.iter().for_each(|id| drop(nodes.remove(id)));
        nodes.append(&mut view.nodes);
        // Shards only split, so a replaced route has a successor with the same first hash.
        let mut shards = view.shards;
        shards.extend_from_slice(&previous.shards);
        shards.sort_by_key(|route| route.range.first);
        shards.dedup_by_key(|route| route.range.first);
        ClusterView {
            nodes,
            shards,
            settings: settings.apply_to(&previous.settings).into(),
            ..view
        }
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::{HashRange, TenantHash};

    use super::*;
    use crate::shard::ShardId;
    use crate::wire::{NodeLocation, ShardRoute};

    fn create_location(port: u64) -> NodeLocation {
        NodeLocation { url: format!("http://host:{port}"), zone: "a".into() }
    }

    fn create_route(id: u64, first: u64, last: u64) -> ShardRoute {
        let (range, nodes) =
            (HashRange { first: TenantHash(first), last: TenantHash(last) }, vec![NodeId(id)]);
        ShardRoute {
            id: ShardId(id),
            range,
            serving: nodes.clone(),
            assigned: nodes,
            indexer: None,
        }
    }

    #[test]
    fn change_holds_only_what_differs_and_restores_the_view() {
        let previous = ClusterView {
            nodes: (0..500).map(|id| (NodeId(id), create_location(id))).collect(),
            shards: (0..256).map(|id| create_route(id, 10 * id, 10 * id + 9)).collect(),
            ..ClusterView::default()
        };
        let mut current = ClusterView { version: 1, ..previous.clone() };
        current.nodes.remove(&NodeId(7));
        current.nodes.insert(NodeId(500), create_location(7));
        current.shards[7].serving.clear();
        current.shards.splice(9..10, [create_route(256, 90, 94), create_route(257, 95, 99)]);
        let change = ViewChange::new(&previous, &current);
        assert!(postcard::to_stdvec(&change).unwrap().len() < 200);
        assert_eq!(change.apply_to(&previous), current);
    }
}
