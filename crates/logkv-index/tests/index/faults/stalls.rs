//! The problems that an indexer reports while its compactions make no progress.

use logkv_index::rebuild_index;
use logkv_protocol::limits::DEFAULT_RETENTION;
use logkv_runtime::Environment;

use super::{RETENTION, find_name};
use crate::fixture::{Fixture, create_small_config};
use crate::incremental_backups::write_each_second;
use crate::support::platform::run_on_virtual_time;

/// Returns the text of the reported stall, which is empty without one.
pub fn get_stall_message(environment: &Environment) -> String {
    let mut problems = environment.list_problems().into_iter();
    problems.find(|problem| problem.contains("is behind")).unwrap_or_default()
}

#[test]
fn missing_delta_is_reported_until_a_rebuild_at_any_retention() {
    for retention in [RETENTION, DEFAULT_RETENTION] {
        run_on_virtual_time(1, async |environment| {
            let mut fixture =
                Fixture::start_with_retention(&environment, create_small_config(), retention).await;
            write_each_second(&fixture, 7).await;
            fixture.indexer.indexers.clear();
            let name = find_name(&fixture, "index/", ".keys").await;
            fixture.store.objects.delete(std::slice::from_ref(&name)).await.unwrap();
            let mut node = fixture.start_cold_node();
            node.start_indexers();
            write_each_second(&fixture, 90).await;
            let message = get_stall_message(&environment);
            assert!(message.contains(&name), "{message:?}");
            let context = fixture.start_cold_node().context.clone();
            rebuild_index(&context, &*fixture.store, &|_, _, _| {}).await.unwrap();
            write_each_second(&fixture, 90).await;
            assert_eq!(get_stall_message(&environment), "");
        });
    }
}
