//! Copies by another tool, whose objects have new modification times.

use logkv_feed::WriteOutcome;
use logkv_storage::testing::Fault;

use crate::support::{Store, sleep_ms};

#[tokio::test(start_paused = true)]
async fn copy_refuses_the_time_of_a_lost_write_after_an_epoch_without_segments() {
    let (original, copy) = (Store::new(1), Store::new(2));
    let (_active, _standby, node) = original.start_cluster().await;
    let copied_txid = node.put_key("copied").await;
    sleep_ms(5000).await;
    let source = original.get_client();
    for name in original.list_names("").await {
        copy.get_client().create(&name, source.get(&name, 0).await.unwrap()).await.unwrap();
    }
    let outcome = node.submit_write(&node.create_write("acme", "lost")).await;
    let WriteOutcome::Committed(lost) = outcome else { panic!("{outcome:?}") };
    sleep_ms(5000).await;
    let sequencer = copy.start_sequencer("c");
    sequencer
        .bucket
        .set_faults(|request| request.matches("PUT", "log/0000000002/").then_some(Fault::Fail));
    let deadline = tokio::time::Instant::now() + std::time::Duration::from_secs(120);
    while copy.list_names("epochs/").await.len() < 3 {
        assert!(tokio::time::Instant::now() < deadline, "epoch 3 has no claim");
        sleep_ms(100).await;
    }
    sequencer.bucket.set_faults(|_| None);
    let node = copy.start_node("copy").await;
    node.put_key("new").await;
    let error = node.client.resolve_time(lost.time).await.unwrap_err();
    assert_eq!(error.previous_txid, Some(copied_txid.0));
}
