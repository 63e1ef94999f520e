//! Lets a call try every usable node before it repeats one.

use std::sync::{Arc, Weak};

use super::Node;

/// The nodes on which one call has failed, the latest last. Weak, because a node's queue holds requests.
#[derive(Default)]
pub(crate) struct FailedNodes(Vec<Weak<Node>>);

impl FailedNodes {
    pub const NONE: &Self = &Self(Vec::new());

    pub fn from_node(node: &Arc<Node>) -> Self {
        Self(vec![Arc::downgrade(node)])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn record_failure(&mut self, node: &Arc<Node>) {
        self.0.retain(|failed| failed.as_ptr() != Arc::as_ptr(node) && failed.strong_count() > 0);
        self.0.push(Arc::downgrade(node));
    }

    /// After an error that is not the node's, such as `throttled`, the call returns to its preferred node.
    pub fn record_attempt(&mut self, node: &Arc<Node>, is_node_failure: bool) {
        if is_node_failure { self.record_failure(node) } else { self.0.clear() }
    }

    /// Returns `None`, which is the lowest rank, for a node without a failure.
    pub fn get_rank(&self, node: &Node) -> Option<usize> {
        self.0.iter().position(|failed| std::ptr::eq(failed.as_ptr(), node))
    }
}
