//! A control connection that its node has abandoned, and that the sequencer serves after the current one.

use std::time::Duration;

use logkv_log::ClusterSecrets;
use logkv_log::format::StoreDescriptor;
use logkv_log::state::SettingsChange;
use logkv_log::wire::{Credentials, NodeMessage, Purpose, open_connection};

use crate::support::{Store, sleep_ms};

#[tokio::test(start_paused = true)]
async fn barrier_on_a_replaced_connection_misses_no_change_of_the_settings() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let other_node = store.start_node("other").await;
    let bucket = store.get_client();
    let descriptor = StoreDescriptor::read(&bucket).await.unwrap();
    let credentials = Credentials::new(&bucket, &descriptor, &ClusterSecrets::from_seed(1));
    let purpose = Purpose::Control {
        node_id: node.client.get_node_id(),
        url: "node".into(),
        clock_id: "node".into(),
        send_time: Duration::ZERO,
    };
    let connection = open_connection::<NodeMessage>(&store.environment, &credentials, "a", purpose);
    let abandoned_connection = connection.await.unwrap();
    sleep_ms(10).await;
    drop(abandoned_connection);
    let change = SettingsChange::SetNodeDrain { url: "other".into(), is_drained: true };
    other_node.client.change_settings(change).await.unwrap();
    node.client.request_barrier().await;
    assert!(node.client.get_view().settings.drained_nodes.contains_key("other"));
}
