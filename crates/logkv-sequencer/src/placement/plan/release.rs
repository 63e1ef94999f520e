//! The only steps of a plan that take warm replicas out of service.

use super::facts::{Presence, Replica, Role};
use super::planner::Planner;

impl Planner<'_> {
    /// Removes the leaving replicas of each shard whose staying ones are warm. It is the last change of a
    /// plan, and leaves `usage` as it is.
    pub fn remove_replaced_replicas(&mut self) {
        let nodes = &self.facts.nodes;
        for (shard, replicas) in self.facts.shards.iter().zip(&mut self.replicas) {
            let is_warm = |replica: &Replica| shard.get_copy(replica.node).is_warm;
            let is_awaited = |replica: &Replica| {
                replica.role == Role::Established && !nodes[replica.node].is_present()
            };
            let staying = || replicas.iter().filter(|replica| replica.role.is_staying());
            if staying().all(|replica| is_warm(replica) || is_awaited(replica))
                && staying().any(|replica| is_warm(replica) && nodes[replica.node].is_working())
            {
                replicas.retain(|replica| replica.role != Role::Leaving);
            }
        }
    }

    /// Returns the stopping nodes that no shard needs, even if all of them exit.
    pub fn list_released_nodes(&self) -> Vec<usize> {
        let mut is_released = vec![false; self.facts.nodes.len()];
        for (index, node) in self.facts.nodes.iter().enumerate() {
            let mut shards = self.usage[index].cached_shards.iter();
            is_released[index] = node.presence == Presence::Stopping
                && !self.facts.has_new_stops
                && !shards.any(|shard| self.is_needed(*shard, index, &is_released));
        }
        (0..is_released.len()).filter(|node| is_released[*node]).collect()
    }

    /// Returns whether `node` has the shard's last warm replica, and another is going to be warm.
    fn is_needed(&self, shard: usize, node: usize, is_released: &[bool]) -> bool {
        let facts = &self.facts.shards[shard];
        let nodes = || self.replicas[shard].iter().map(|replica| replica.node);
        // A node that has returned must first open the replica on its disk again.
        let is_reopening = self.replicas[shard].contains(&Replica { node, role: Role::Leaving });
        let is_warm = |other| facts.get_copy(other).is_warm || other == node && is_reopening;
        let warm_nodes = nodes().filter(|other| is_warm(*other) && !is_released[*other]);
        let has_replica = |presence| nodes().any(|it| self.facts.nodes[it].presence == presence);
        let expects_restart = self.facts.has_recent_failure || has_replica(Presence::Restarting);
        warm_nodes.eq([node])
            && (has_replica(Presence::Running) || expects_restart && facts.size_bytes > 0)
    }
}
