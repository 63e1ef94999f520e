//! Repeats a slow call without abandoning it.
//!
//! A call has no response before its result, so the client cannot tell slow work from a silent node behind
//! a proxy, or from a node that waits for a sequencer that it cannot reach. The topology lists neither
//! endpoint. While no attempt is on a listed node, another one starts at each interval.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use logkv_protocol::{Result, TenantHash};

use super::{FailedNodes, Node, Router};
use crate::retry;
use crate::unary::Effect;

/// The period of the requests for a new topology, which may no longer list the node.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const CHECKS_PER_ATTEMPT: u32 = 2;
/// Beyond this, the second oldest attempt is dropped. The first stays, so that any slow work can end.
const MAX_CONCURRENT_ATTEMPTS: usize = 4;

impl Router {
    /// Returns the first success of `attempt`, or else an error, with the node that it came from.
    ///
    /// After an error that is not transient, no attempt starts. With an `effect`, the others are still
    /// awaited, because one of them may apply the change.
    pub async fn run_hedged_call<T, F: Future<Output = Result<T>>>(
        &self,
        (first_node, hash): (Arc<Node>, Option<TenantHash>),
        effect: Effect,
        attempt: impl Fn(Arc<Node>) -> F,
    ) -> (Arc<Node>, Result<T>) {
        let mut attempts = vec![(first_node.clone(), Box::pin(attempt(first_node.clone())))];
        let (mut tried_nodes, mut refusal, mut check_count) = (vec![first_node], None, 0);
        loop {
            let next = select_all(attempts.iter_mut().map(|(_, attempt)| attempt));
            let next = self.environment.timeout(CHECK_INTERVAL, next).await;
            if let Ok((result, index)) = next.map(|(result, index, _)| (result, index)) {
                let (node, _) = attempts.remove(index);
                match result {
                    Err(error) if retry::is_transient(&error) && !attempts.is_empty() => {}
                    Err(error) if effect != Effect::None && !attempts.is_empty() => {
                        refusal = Some((node, Err(error)));
                    }
                    Err(error) => return refusal.unwrap_or((node, Err(error))),
                    success => return (node, success),
                }
                continue;
            }
            self.refresh_from_other_node(&attempts[attempts.len() - 1].0);
            check_count += 1;
            let has_listed_node = attempts.iter().any(|(node, _)| node.is_listed());
            if check_count >= CHECKS_PER_ATTEMPT && !has_listed_node && refusal.is_none() {
                if attempts.len() == MAX_CONCURRENT_ATTEMPTS {
                    attempts.remove(1);
                }
                let node = self.select_next_node(hash, &tried_nodes);
                attempts.push((node.clone(), Box::pin(attempt(node.clone()))));
                tried_nodes.push(node);
                check_count = 0;
            }
        }
    }

    /// Returns a listed node, or else the available seed that was tried least recently.
    fn select_next_node(&self, hash: Option<TenantHash>, tried_nodes: &[Arc<Node>]) -> Arc<Node> {
        let mut failed = FailedNodes::default();
        tried_nodes.iter().for_each(|node| failed.record_failure(node));
        let selected = self.select_node(hash, &failed);
        if selected.is_listed() {
            return selected;
        }
        let table = self.table.load();
        let seeds = table.nodes.iter().filter(|node| node.is_seed && node.is_available());
        let get_rank =
            |seed: &&Arc<Node>| (!seed.is_listed(), seed.is_isolated(), failed.get_rank(seed));
        seeds.min_by_key(get_rank).cloned().unwrap_or(selected)
    }
}
