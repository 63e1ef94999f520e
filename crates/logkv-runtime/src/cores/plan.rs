//! The division of one machine's cores among the processes of a local cluster and its load generator.

use std::io;

use super::start_core_placement;
use super::system::{get_thread_id, list_allowed_cores, set_affinity};

/// With fewer, reserved cores would leave too few for any one kind of work.
const MIN_CORE_COUNT: usize = 16;
/// One thread would delay a node's barriers behind each of its batches.
const MIN_CORES_PER_NODE: usize = 2;

/// Returns the cores that this thread may reserve. There are none on a small machine, or under a CPU
/// quota, which means that other programs share them.
fn list_reservable_cores() -> Vec<usize> {
    let usable_count = std::thread::available_parallelism().map_or(1, usize::from);
    let is_reservable = |cores: &Vec<usize>| (MIN_CORE_COUNT..=usable_count).contains(&cores.len());
    list_allowed_cores().ok().filter(is_reservable).unwrap_or_default()
}

/// The request cores of a cluster on one machine: five eighths for the nodes, and one for the sequencers.
#[derive(Debug, PartialEq)]
pub struct ClusterCores {
    /// By node.
    pub nodes: Vec<Vec<usize>>,
    /// A standby is nearly idle, so all share it.
    pub sequencer: usize,
}

impl ClusterCores {
    /// Divides the calling thread's cores, if there are enough for `node_count` nodes.
    pub fn plan(node_count: usize) -> Option<Self> {
        Self::divide_cores(&list_reservable_cores(), node_count)
    }

    fn divide_cores(cores: &[usize], node_count: usize) -> Option<Self> {
        let count = (cores.len() * 5 / 8).checked_div(node_count)?;
        let (&sequencer, rest) = cores.split_last().filter(|_| count >= MIN_CORES_PER_NODE)?;
        let nodes = rest.rchunks(count).take(node_count).map(Vec::from).collect();
        Some(Self { nodes, sequencer })
    }

    /// Returns all request cores.
    pub fn list_cores(&self) -> Vec<usize> {
        self.nodes.iter().flatten().copied().chain([self.sequencer]).collect()
    }
}

/// The cores of a load generator that starts its own cluster.
pub struct GeneratorCores {
    /// One for each generator thread.
    own: Vec<usize>,
    /// The other cores, to which the cluster is restricted.
    rest: Vec<usize>,
    /// What the cluster then plans.
    cluster: ClusterCores,
}

impl GeneratorCores {
    /// Gives the generator a quarter of the cores, if that is enough for both.
    pub fn plan(thread_count: usize, node_count: usize) -> Option<Self> {
        let cores = list_reservable_cores();
        let (own, rest) = cores.split_at((cores.len() / 4).max(thread_count).min(cores.len()));
        let cluster = ClusterCores::divide_cores(rest, node_count)
            .filter(|_| rest.len() >= MIN_CORE_COUNT)?;
        Some(Self { own: own[..thread_count].into(), rest: rest.into(), cluster })
    }

    /// Calls `start_cluster`, whose processes inherit the cluster's cores, and starts this process's placement.
    pub fn start_placement<T>(
        self,
        start_cluster: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let (thread_id, all_cores) = (get_thread_id(), list_allowed_cores()?);
        set_affinity(thread_id, &self.rest.into_iter().collect());
        let cluster = start_cluster();
        set_affinity(thread_id, &all_cores.into_iter().collect());
        start_core_placement(&self.own, &self.cluster.list_cores())?;
        cluster
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_get_five_eighths_of_the_cores_unless_each_would_have_one() {
        let cores: Vec<usize> = (8..24).collect();
        let expected = ClusterCores {
            nodes: vec![vec![20, 21, 22], vec![17, 18, 19], vec![14, 15, 16]],
            sequencer: 23,
        };
        assert_eq!(ClusterCores::divide_cores(&cores, 3), Some(expected));
        assert_eq!(ClusterCores::divide_cores(&cores, 6), None);
        assert_eq!(ClusterCores::divide_cores(&cores, 0), None);
        assert_eq!(ClusterCores::divide_cores(&[], 1), None);
    }
}
