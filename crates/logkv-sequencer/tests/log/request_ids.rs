//! A request ID is refused only once the log shows whether a write has committed under it.

use std::time::Duration;

use futures::future::join_all;
use logkv_protocol::limits::MAX_REQUEST_ID_AGE;
use logkv_protocol::{ErrorCode, RequestId};
use logkv_storage::testing::Fault;

use crate::support::{Node, Sequencer, Store, Write, get_error_code, get_txid, sleep_ms};

fn set_upload_fault(sequencer: &Sequencer, fault: Fault) {
    sequencer.bucket.set_faults(move |request| request.matches("PUT", "log/").then_some(fault));
}

/// Returns a write whose request ID expires in one second.
fn create_expiring_write(node: &Node) -> Write {
    let creation_time = node.get_time() - MAX_REQUEST_ID_AGE + Duration::from_secs(1);
    Write { request_id: RequestId::new(creation_time, 1), ..node.create_write("acme", "key") }
}

#[tokio::test(start_paused = true)]
async fn expiry_of_a_request_id_is_reported_after_the_commit_of_its_accepted_attempt() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    sleep_ms(61_000).await;
    set_upload_fault(&active, Fault::Delay(Duration::from_secs(4)));
    let write = create_expiring_write(&node);
    let first_attempt = node.submit_write(&write);
    sleep_ms(2000).await;
    let repeat = node.submit_write(&write).await;
    assert_eq!(get_error_code(&repeat), Some(ErrorCode::RequestIdExpired));
    let visible_txid = node.client.request_barrier().await;
    assert_eq!(visible_txid, get_txid(first_attempt.await));
}

#[tokio::test(start_paused = true)]
async fn request_id_is_not_reported_as_expired_while_a_longer_retention_is_being_committed() {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(2);
    let (active, _standby, node) = store.start_cluster().await;
    let write = node.create_write("acme", "key");
    set_upload_fault(&active, Fault::Delay(Duration::from_secs(4)));
    let request_id = RequestId::new(node.get_time(), 1);
    let change = crate::settings::set_retention(&node, request_id, MAX_REQUEST_ID_AGE);
    let (change, repeat) = futures::join!(change, async {
        sleep_ms(3000).await;
        node.submit_write(&write).await
    });
    change.unwrap();
    let delayed_attempt = node.submit_write(&write).await;
    assert_eq!(get_error_code(&repeat), get_error_code(&delayed_attempt));
}

#[tokio::test(start_paused = true)]
async fn write_that_never_commits_does_not_refuse_another_with_its_request_id() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let other_node = store.start_node("other").await;
    other_node.client.request_barrier().await;
    sleep_ms(2000).await;
    set_upload_fault(&active, Fault::Fail);
    let write = other_node.create_write("acme", "uncommitted");
    let _attempt = other_node.submit_write(&write);
    sleep_ms(500).await;
    other_node.host.kill_process();
    let fence = node.submit_write(&Write { key: "fence".into(), ..write });
    sleep_ms(500).await;
    active.host.kill_process();
    store.assert_log([(get_txid(fence.await), "fence".into())]).await;
}

#[tokio::test(start_paused = true)]
async fn refusals_that_wait_for_a_probe_or_a_commit_are_bounded() {
    let (store, hour) = (Store::new(1), Duration::from_secs(3600));
    let (_active, _standby, node) = store.start_cluster().await;
    node.put_key("key").await;
    for (creation_time, final_code, excess_code) in [
        (node.get_time() + hour, ErrorCode::InvalidArgument, ErrorCode::Throttled),
        (node.get_time() - hour, ErrorCode::RequestIdExpired, ErrorCode::OutcomeUnknown),
    ] {
        sleep_ms(2000).await;
        let request_id = RequestId::new(creation_time, 1);
        let write = Write { request_id, ..node.create_write("acme", "key") };
        let other_write = Write { writer: "other".into(), ..write.clone() };
        let writes = std::iter::repeat_n(&write, 6000).chain([&other_write]);
        let outcomes = join_all(writes.map(|write| node.submit_write(write))).await;
        let codes: Vec<_> = outcomes.iter().map(get_error_code).collect();
        let excess_count = codes.iter().filter(|code| **code == Some(excess_code)).count();
        assert!((500..=1000).contains(&excess_count), "{excess_count} writes got {excess_code:?}");
        assert_eq!([codes[0], codes[6000]], [Some(final_code); 2]);
    }
}
