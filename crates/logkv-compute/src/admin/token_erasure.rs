//! Schedules the erasure of the labels and prefixes of deleted tenants' expired tokens, on the catalog's indexer.

use std::sync::Weak;
use std::time::Duration;

use logkv_protocol::Tenant;
use logkv_runtime::{Environment, Instant};

use crate::Session;
use crate::access::tokens::Principal;
use crate::node::RunningNode;
use crate::session::CATALOG_TENANT;

const MIN_PASS_INTERVAL: Duration = Duration::from_secs(5);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(600);
const PASSES_PER_RETENTION: u32 = 100;

pub(crate) async fn run_token_erasure(environment: Environment, node: Weak<RunningNode>) {
    let catalog_hash = Tenant::from_stored_name(CATALOG_TENANT).hash;
    let mut last_pass_time: Option<Instant> = None;
    // The admin history is erased for the deletions up to this time.
    let mut erased_deletion_time = None;
    loop {
        environment.sleep(MIN_PASS_INTERVAL).await;
        let Some(node) = node.upgrade() else { return };
        let (view, node_id) = (node.state.log.get_view().clone(), node.state.log.get_node_id());
        let route = view.shards.iter().find(|route| catalog_hash <= route.range.last);
        let is_indexer = route.and_then(|route| route.indexer).is_some_and(|(id, _)| id == node_id);
        let interval = MAX_PASS_INTERVAL.min(view.settings.retention / PASSES_PER_RETENTION);
        let now = environment.get_instant();
        if view.settings.last_deletion_time.is_none()
            || !is_indexer
            || last_pass_time.is_some_and(|time| now - time < interval)
        {
            continue;
        }
        last_pass_time = Some(now);
        let pass = async {
            let session = Session::open(node, Principal::Internal)?;
            let catalog_outcome = session.erase_token_texts().await;
            // Damage of the catalog must not stop the erasure in the admin history.
            if erased_deletion_time != view.settings.last_deletion_time {
                session.erase_event_texts().await?;
                erased_deletion_time = view.settings.last_deletion_time;
            }
            catalog_outcome
        };
        if let Err(error) = pass.await {
            tracing::debug!(%error, "cannot erase the labels of deleted tenants' tokens");
        }
    }
}
