//! Changes of the settings whose calls are delayed, repeated or not answered.

use std::time::Duration;

use logkv_log::state::SettingsChange;
use logkv_protocol::ErrorCode;

use crate::support::{Node, Store, sleep_ms};

const DAY: Duration = Duration::from_secs(24 * 3600);

async fn read_retention(node: &Node) -> Duration {
    node.client.get_control_state().await.unwrap().settings.retention
}

#[tokio::test(start_paused = true)]
async fn unanswered_change_is_unavailable_only_if_it_was_never_sent() {
    let store = Store::new(1);
    let (_sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.client.request_barrier().await;
    let sent_call = node.client.change_settings(SettingsChange::SetRetention(DAY));
    let (outcome, ()) = tokio::join!(sent_call, async {
        sleep_ms(20).await;
        store.network.partition_hosts("node", "a");
    });
    assert_eq!(outcome.unwrap_err().get_code(), ErrorCode::OutcomeUnknown);
    let outcome = node.client.change_settings(SettingsChange::SetRetention(2 * DAY)).await;
    assert_eq!(outcome.unwrap_err().get_code(), ErrorCode::Unavailable);
    store.network.heal_partitions();
    sleep_ms(5000).await;
    assert_eq!(read_retention(&node).await, DAY);
}
