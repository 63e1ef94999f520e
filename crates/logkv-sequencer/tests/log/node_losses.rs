//! The lost nodes that the status names.

use crate::support::{Store, sleep_ms};

#[tokio::test(start_paused = true)]
async fn loss_and_recovery_of_a_node_outlast_restarts_of_every_sequencer() {
    let store = Store::new(1);
    let mut sequencer = store.start_sequencer("a");
    let (node, lost) = (store.start_node("node").await, store.start_node("lost").await);
    let stopped = store.start_node("stopped").await;
    sleep_ms(10_000).await;
    lost.host.kill_process();
    sleep_ms(10_000).await;
    assert!(node.has_problem("compute node lost is lost").await);
    for _ in 0..2 {
        sequencer.host.kill_process();
        // Without a sequencer, a node cannot announce its shutdown.
        stopped.host.kill_process();
        sequencer = store.start_sequencer("a");
        sleep_ms(10_000).await;
        assert!(node.has_problem("compute node lost is lost").await);
    }
    let _replacement = store.start_node("replacement").await;
    sleep_ms(10_000).await;
    sequencer.host.kill_process();
    let _sequencer = store.start_sequencer("a");
    sleep_ms(10_000).await;
    assert!(!node.has_problem("lost").await);
    let losses = node.client.get_status().await.unwrap().node_losses;
    assert!(losses.iter().map(|loss| loss.replacement_url.as_deref()).eq([Some("replacement")]));
    assert_eq!(store.list_names("checkpoints/rosters/").await.len(), 1);
}
