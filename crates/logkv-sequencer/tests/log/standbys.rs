//! What an operator learns of the standbys.

use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyBase, CopyRecord, CopyStatus};
use logkv_log::format::EpochClaim;
use logkv_protocol::ErrorCode;
use logkv_storage::envelope::Stored;
use logkv_storage::testing::Fault;

use crate::support::{Store, sleep_ms};

#[tokio::test(start_paused = true)]
async fn handoff_fails_if_the_same_sequencer_becomes_active_again() {
    let store = Store::new(1);
    let (_active, standby, node) = store.start_cluster().await;
    standby.bucket.set_faults(|_| Some(Fault::Fail));
    let epoch = node.client.get_view().epoch;
    assert!(node.client.end_epoch(epoch).await.is_err());
    assert_eq!(node.client.get_status().await.unwrap().sequencer_address, "a");
    let error = node.client.end_epoch(epoch).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::InvalidArgument);
    assert!(error.message.contains("is active again"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn status_has_the_problems_of_a_standby_until_they_end() {
    let store = Store::new(1);
    let (_active, standby, node) = store.start_cluster().await;
    let problem = standby.environment.create_problem("protocol_version");
    problem.set_message("a peer runs an older release");
    sleep_ms(1000).await;
    assert!(node.has_problem("standby b: a peer runs an older release").await);
    drop(problem);
    sleep_ms(1000).await;
    assert!(!node.has_problem("older release").await);
}

#[tokio::test(start_paused = true)]
async fn repeated_handoff_succeeds_after_the_role_has_returned() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let epoch = node.client.get_view().epoch;
    node.client.end_epoch(epoch).await.unwrap();
    node.client.request_handoff().await.unwrap();
    let status = node.client.get_status().await.unwrap();
    assert_eq!(status.sequencer_address, "a");
    node.client.end_epoch(epoch).await.unwrap();
    assert_eq!(node.client.get_status().await.unwrap().epoch, status.epoch);
}

#[tokio::test(start_paused = true)]
async fn sequencer_that_waits_for_a_promotion_does_not_open_an_emptied_root() {
    for deleted_prefix in ["copy/", ""] {
        let store = Store::new(1);
        let (first, node) = (store.start_sequencer("a"), store.start_node("node").await);
        node.put_key("key").await;
        first.host.kill_process();
        node.host.kill_process();
        sleep_ms(1000).await;
        let bucket = store.get_client();
        let state = RetainedLog::open(bucket.clone()).await.unwrap().read_state().await.unwrap();
        let base = CopyBase::store(&bucket, state, 1, <_>::default()).await.unwrap();
        let record =
            CopyRecord { status: CopyStatus::Following, base: Some(base), ..<_>::default() };
        record.append(&bucket).await.unwrap();
        let _waiting = store.start_sequencer("b");
        sleep_ms(10_000).await;
        bucket.delete(&store.list_names(deleted_prefix).await).await.unwrap();
        let claim_names = store.list_names("epochs/").await;
        sleep_ms(30_000).await;
        assert_eq!(store.list_names("epochs/").await, claim_names, "{deleted_prefix:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn sequencer_that_waits_for_a_promotion_ignores_the_record_of_an_earlier_one() {
    let store = Store::new(1);
    let (first, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.put_key("key").await;
    first.host.kill_process();
    node.host.kill_process();
    sleep_ms(1000).await;
    let bucket = store.get_client();
    let state = RetainedLog::open(bucket.clone()).await.unwrap().read_state().await.unwrap();
    let (head, base) = (state.head, CopyBase::store(&bucket, state, 1, <_>::default()).await.ok());
    // The bucket was opened, then fenced, and has since received a claim of its successor.
    for (index, status) in [(0, CopyStatus::Opened), (1, CopyStatus::Following)] {
        let record = CopyRecord { index, status, head, base: base.clone(), ..<_>::default() };
        record.append(&bucket).await.unwrap();
    }
    let mut claim = EpochClaim::read(&bucket, head.end.epoch).await.unwrap();
    claim.promotion_epoch = claim.epoch.get_next();
    for successor in [Some("s3://successor".into()), None] {
        (claim.epoch, claim.successor) = (claim.epoch.get_next(), successor);
        let name = EpochClaim::get_object_name(claim.epoch);
        bucket.create(&name, claim.encode().into()).await.unwrap();
    }
    let _waiting = store.start_sequencer("b");
    sleep_ms(10_000).await;
    let claim_names = store.list_names("epochs/").await;
    bucket.delete(&[CopyRecord::get_object_name(1)]).await.unwrap();
    sleep_ms(30_000).await;
    assert_eq!(store.list_names("epochs/").await, claim_names);
}
