//! Request IDs from beyond a clock step that the commit clock has not followed.

use std::time::Duration;

use logkv_feed::{Commit, WriteOutcome};
use logkv_log::record::TENANT_DELETION_KEY;
use logkv_protocol::{ErrorCode, Txid};

use crate::clock_takeovers::step_wall_clocks;
use crate::refusals::send_late_attempt;
use crate::support::{
    Node, Sequencer, Store, Write, get_error_code, get_txid, sleep_ms, start_indexer,
};

async fn commit_write(node: &Node, write: &Write) -> Commit {
    let outcome = node.submit_write(write).await;
    let WriteOutcome::Committed(commit) = outcome else { panic!("{outcome:?}") };
    commit
}

#[tokio::test(start_paused = true)]
async fn leading_request_id_is_applied_once_across_restarts_until_it_expires() {
    for is_step_wrong in [false, true] {
        let mut store = Store::new(1);
        // The ID would expire once the retention has passed its write.
        store.config.retention = Duration::from_secs(if is_step_wrong { 700 } else { 60 });
        let (active, standby, node) = store.start_cluster().await;
        let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
        let start_time = node.get_time();
        step_wall_clocks(&store, [&active, &standby], &node, 600);
        let write = node.create_write("acme", "k");
        let commit = commit_write(&node, &write).await;
        assert!(commit.time < start_time + Duration::from_secs(10));
        let snapshot_txid = node.client.request_barrier().await;
        let [winner, loser] = [(); 2]
            .map(|()| node.create_write("acme", "lock").with_condition(Txid::ZERO, snapshot_txid));
        commit_write(&node, &winner).await;
        let refusal = Some(ErrorCode::ConditionFailed);
        assert_eq!(get_error_code(&node.submit_write(&loser).await), refusal);
        let segment_names =
            store.list_names(&store.get_newest_epoch().await.get_log_prefix()).await;
        if is_step_wrong {
            step_wall_clocks(&store, [&active, &standby], &node, 0);
        }
        standby.host.kill_process();
        let mut sequencer = active;
        for _ in 0..2 {
            for _ in 0..if is_step_wrong { 50 } else { 4 } {
                node.put_key("other").await;
                sleep_ms(5000).await;
            }
            sequencer.host.kill_process();
            sequencer = store.start_sequencer("a");
            assert_eq!(commit_write(&node, &write).await, commit);
            assert_eq!(send_late_attempt(&node, &loser).await, refusal);
        }
        for _ in 0..if is_step_wrong { 200 } else { 60 } {
            node.put_key("other").await;
            sleep_ms(5000).await;
        }
        let error_code = get_error_code(&node.submit_write(&write).await);
        assert_eq!(error_code, Some(ErrorCode::RequestIdExpired));
        assert!(!store.list_names("log/").await.iter().any(|name| segment_names.contains(name)));
        [sequencer.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn leading_request_id_that_is_not_admitted_can_be_repeated_after_the_step() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    step_wall_clocks(&store, [&active, &standby], &node, 600);
    sleep_ms(4000).await;
    let write = node.create_write("acme", TENANT_DELETION_KEY);
    assert_eq!(get_error_code(&node.submit_write(&write).await), Some(ErrorCode::Unavailable));
    sleep_ms(50_000).await;
    get_txid(node.submit_write(&write).await);
}

#[tokio::test(start_paused = true)]
async fn lead_and_segment_count_of_leading_request_ids_are_bounded() {
    for (step_s, expected_count) in [(7300, 2048..2150), (7000, 4096..4200)] {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
        step_wall_clocks(&store, [&active, &standby], &node, step_s);
        let submit_write = async |index: u64| {
            sleep_ms(4000 + 50 * index).await;
            get_error_code(&node.submit_write(&node.create_write("acme", "k")).await)
        };
        let codes = futures::future::join_all((0..5000).map(submit_write)).await;
        assert!(codes.iter().flatten().all(|code| *code == ErrorCode::Unavailable));
        let commit_count = codes.iter().filter(|code| code.is_none()).count();
        assert!(expected_count.contains(&commit_count), "{commit_count} writes have committed");
    }
}

/// Sends a write that commits and one that is refused during a wrong step of `step_s`, and others until the retention
/// has passed twice. Returns those two, and whether their segments are deleted.
async fn write_during_wrong_step(
    store: &Store,
    sequencers: [&Sequencer; 2],
    node: &Node,
    step_s: i64,
) -> ([Write; 2], bool) {
    step_wall_clocks(store, sequencers, node, step_s);
    let write = node.create_write("acme", "k");
    commit_write(node, &write).await;
    let snapshot_txid = node.client.request_barrier().await;
    let [winner, loser] = [(); 2]
        .map(|()| node.create_write("acme", "lock").with_condition(Txid::ZERO, snapshot_txid));
    commit_write(node, &winner).await;
    assert_eq!(get_error_code(&node.submit_write(&loser).await), Some(ErrorCode::ConditionFailed));
    let segment_names = store.list_names(&store.get_newest_epoch().await.get_log_prefix()).await;
    step_wall_clocks(store, sequencers, node, 0);
    for _ in 0..40 {
        node.put_key("other").await;
        sleep_ms(5000).await;
    }
    (
        [write, loser],
        !store.list_names("log/").await.iter().any(|name| segment_names.contains(name)),
    )
}

#[tokio::test(start_paused = true)]
async fn leading_request_id_delays_no_deletion_and_is_not_applied_again_at_its_time() {
    check_expiry_after_wrong_step(3600).await;
}

#[tokio::test(start_paused = true)]
async fn request_id_that_leads_by_three_hours_commits_once_and_delays_no_deletion() {
    check_expiry_after_wrong_step(3 * 3600).await;
}

async fn check_expiry_after_wrong_step(step_s: i64) {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(60);
    let (active, standby, node) = store.start_cluster().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    let ([write, loser], is_deleted) =
        write_during_wrong_step(&store, [&active, &standby], &node, step_s).await;
    assert!(is_deleted);
    let expiry = Some(ErrorCode::RequestIdExpired);
    assert_eq!(get_error_code(&node.submit_write(&write).await), expiry);
    assert_eq!(send_late_attempt(&node, &loser).await, expiry);
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    tokio::time::sleep(write.request_id.get_creation_time() - node.get_time()).await;
    let _sequencer = store.start_sequencer("a");
    node.put_key("other").await;
    assert_eq!(get_error_code(&node.submit_write(&write).await), expiry);
    assert_eq!(send_late_attempt(&node, &loser).await, expiry);
}

#[tokio::test(start_paused = true)]
async fn status_reports_leading_request_ids_that_exceed_the_checkpoint_and_delay_the_deletion() {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(60);
    let (active, standby, node) = store.start_cluster().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    step_wall_clocks(&store, [&active, &standby], &node, 3600);
    for _ in 0..66 {
        let writes = Vec::from_iter((0..1000).map(|_| node.create_write("acme", "k")));
        futures::future::join_all(writes.iter().map(|write| commit_write(&node, write))).await;
    }
    let (_, is_deleted) = write_during_wrong_step(&store, [&active, &standby], &node, 3600).await;
    assert!(!is_deleted && node.has_problem("no deleted value is erased").await);
}
