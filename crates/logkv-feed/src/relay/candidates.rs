//! Which nodes are relays, and which of them a member prefers. Every node derives that from the view.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use logkv_log::shard::NodeId;
use logkv_log::wire::ClusterView;
use logkv_storage::envelope::FormatVersion;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The relays that one member tries.
const CANDIDATE_COUNT: usize = 3;

pub(super) fn has_relays(view: &ClusterView, group_size: NonZeroUsize) -> bool {
    view.settings.format_version >= FormatVersion::V6 && view.nodes.len() > group_size.get()
}

/// Returns one node for each `group_size`, divided among the zones by their sizes. Node IDs are random, and a zone's
/// relays are its highest that are not slow, so a node that joins or leaves changes few. The lowest are the segment servers.
fn list_relays(view: &ClusterView, group_size: NonZeroUsize) -> Vec<NodeId> {
    if !has_relays(view, group_size) {
        return Vec::new();
    }
    let mut zones = BTreeMap::<&str, Vec<NodeId>>::new();
    for (id, node) in view.nodes.iter().rev() {
        zones.entry(&node.zone).or_default().push(*id);
    }
    let mut ranked_ids = Vec::new();
    for ids in zones.values_mut() {
        ids.sort_by_key(|id| view.slow_nodes.contains(id));
        // The Sainte-Laguë method of apportionment.
        let ranks = (0..).map(|index| (2 * index + 1) * view.nodes.len() / ids.len());
        ranked_ids.extend(ranks.zip(ids.iter().copied()));
    }
    ranked_ids.sort_unstable();
    ranked_ids.truncate(view.nodes.len().div_ceil(group_size.get()));
    ranked_ids.into_iter().map(|(_, id)| id).collect()
}

/// Returns the relays of `member_id`, best first: itself, then those in its zone. A hash of both IDs orders those,
/// so the members of a failed relay go to several others.
pub(super) fn list_candidates(
    view: &ClusterView,
    member_id: NodeId,
    group_size: NonZeroUsize,
) -> Vec<NodeId> {
    let get_zone = |id| view.nodes.get(&id).map(|node| &node.zone);
    let mut relays = list_relays(view, group_size);
    relays.sort_by_cached_key(|&id| {
        let hash = xxh3_64_with_seed(&id.0.to_le_bytes(), member_id.0);
        (id != member_id, get_zone(id) != get_zone(member_id), hash)
    });
    relays.truncate(CANDIDATE_COUNT);
    relays
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use logkv_log::wire::NodeLocation;

    use super::*;
    use crate::DEFAULT_RELAY_GROUP_SIZE as GROUP_SIZE;

    fn create_view(zone_sizes: &[u64], version: FormatVersion) -> ClusterView {
        let mut view = ClusterView::default();
        Arc::make_mut(&mut view.settings).format_version = version;
        for (zone, size) in (0..).zip(zone_sizes) {
            let location = NodeLocation { url: String::new(), zone: format!("{zone}") };
            let create_id = |index: u64| NodeId(xxh3_64_with_seed(&index.to_le_bytes(), zone));
            view.nodes.extend((0..*size).map(|index| (create_id(index), location.clone())));
        }
        view
    }

    #[test]
    fn small_cluster_and_format_5_have_no_relay() {
        let count_relays =
            |sizes, version| list_relays(&create_view(sizes, version), GROUP_SIZE).len();
        assert_eq!(count_relays(&[16, 16], FormatVersion::V6), 0);
        assert_eq!(count_relays(&[17, 16], FormatVersion::V6), 2);
        assert_eq!(count_relays(&[500], FormatVersion::V5), 0);
        assert_eq!(count_relays(&[1; 500], FormatVersion::V6), 16);
    }

    #[test]
    fn members_spread_over_the_relays_of_their_zone_that_are_not_slow() {
        let mut view = create_view(&[250, 125, 125], FormatVersion::V6);
        let earlier_relays = list_relays(&view, GROUP_SIZE);
        view.slow_nodes.insert(earlier_relays[0]);
        let mut member_counts = BTreeMap::<NodeId, usize>::new();
        for (id, node) in &view.nodes {
            let candidates = list_candidates(&view, *id, GROUP_SIZE);
            assert!(candidates.iter().all(|relay| view.nodes[relay].zone == node.zone));
            *member_counts.entry(candidates[0]).or_default() += 1;
        }
        assert_eq!(member_counts.len(), 16);
        assert!(member_counts.values().all(|count| (16..=48).contains(count)), "{member_counts:?}");
        assert!(earlier_relays[1..].iter().all(|id| member_counts.contains_key(id)));
        assert!(!member_counts.contains_key(&earlier_relays[0]));
    }
}
