//! What operators, and their other tools, do to a store's bucket.

use std::time::Duration;

use bytes::Bytes;
use logkv_feed::WriteOutcome;
use logkv_log::audit::RetainedLog;
use logkv_log::format::{Epoch, EpochClaim, SEAL, StoreDescriptor};
use logkv_storage::Bucket;
use logkv_storage::envelope::Stored;
use logkv_storage::testing::Fault;
use tokio::time::{Instant, sleep_until};

use crate::support::{Node, Sequencer, Store, get_txid, sleep_ms, start_indexer, wait_until};

type Objects = Vec<(String, Bytes)>;

async fn copy_objects(store: &Store, prefix: &str) -> Objects {
    let mut objects = Vec::new();
    for name in store.list_names(prefix).await {
        objects.push((name.clone(), store.get_client().get(&name, 0).await.unwrap()));
    }
    objects
}

/// Returns the previous objects under `prefix`.
async fn replace_objects(store: &Store, prefix: &str, objects: Objects) -> Objects {
    let previous = copy_objects(store, prefix).await;
    store.get_client().delete(&store.list_names(prefix).await).await.unwrap();
    for (name, bytes) in objects {
        store.get_client().create(&name, bytes).await.unwrap();
    }
    previous
}

async fn assert_write_fails(node: &Node, expected_cause: &str) {
    let outcome = node.submit_write(&node.create_write("acme", "refused")).await;
    let WriteOutcome::Failed(error) = outcome else { panic!("{outcome:?}") };
    assert!(error.message.contains(expected_cause), "{error}");
    let error = node.client.get_status().await.unwrap_err();
    assert!(error.message.contains(expected_cause), "{error}");
    // The first call only starts a reading of the bucket.
    for _ in 0..2 {
        assert!(!node.client.is_log_halted() && !node.client.is_connected());
        sleep_ms(3000).await;
    }
}

async fn has_problem(node: &Node, text: &str) -> bool {
    node.client.get_status().await.unwrap().problems.iter().any(|problem| problem.contains(text))
}

#[tokio::test(start_paused = true)]
async fn sequencers_acknowledge_nothing_on_an_older_copy_until_the_objects_return() {
    for (seed, is_active_killed) in (0..10).zip([false, true].into_iter().cycle()) {
        let store = Store::new(seed);
        let (active, standby, node) = store.start_cluster().await;
        let mut acknowledged = node.put_keys("copied", 5).await;
        let copy = copy_objects(&store, "").await;
        acknowledged.extend(node.put_keys("later", 5).await);
        sleep_ms(3000).await;
        let mut original = replace_objects(&store, "", copy).await;
        if is_active_killed {
            active.host.kill_process();
        }
        assert_write_fails(&node, "older copy").await;
        // A usage record that was in flight has landed in the copy, and may be committed.
        for (name, bytes) in copy_objects(&store, "log/0000000001/").await {
            let is_refused_write = bytes.windows(7).any(|window| window == b"refused");
            if bytes != SEAL
                && !is_refused_write
                && original.iter().all(|(other, _)| *other != name)
            {
                original.push((name, bytes));
            }
        }
        replace_objects(&store, "", original).await;
        node.client.request_barrier().await;
        acknowledged.extend(node.put_keys("last", 1).await);
        store.assert_log(acknowledged).await;
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn upload_of_a_usage_record_does_not_hide_an_older_copy() {
    for (seed, delay_ms) in (0..10).cycle().zip((2600..3400).step_by(10)) {
        let store = Store::new(seed);
        let (active, standby, node) = store.start_cluster().await;
        node.put_keys("copied", 5).await;
        let copy = copy_objects(&store, "").await;
        node.put_keys("later", 5).await;
        sleep_ms(delay_ms).await;
        replace_objects(&store, "", copy).await;
        let outcome = node.submit_write(&node.create_write("acme", "refused")).await;
        assert!(matches!(outcome, WriteOutcome::Failed(_)), "after {delay_ms} ms: {outcome:?}");
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn node_does_not_follow_sequencers_that_started_on_an_older_copy() {
    // The new epoch is above, equal to and below the node's.
    for (handoff_count, has_barrier) in (0..3).flat_map(|count| [(count, false), (count, true)]) {
        let store = Store::new(handoff_count);
        let (active, standby, node) = store.start_cluster().await;
        let mut acknowledged = node.put_keys("copied", 5).await;
        let copy = copy_objects(&store, "").await;
        for _ in 0..handoff_count {
            node.client.request_handoff().await.unwrap();
            sleep_ms(3000).await;
        }
        let lost_txid = node.put_key("lost").await;
        if has_barrier {
            node.client.request_barrier().await;
        }
        [active.host, standby.host].iter().for_each(|host| host.kill_process());
        sleep_ms(500).await;
        replace_objects(&store, "", copy).await;
        let (sequencer, new_node) = (store.start_sequencer("a"), store.start_node("new").await);
        acknowledged.extend(new_node.put_keys("new", 5).await);
        assert_write_fails(&node, "restart the node").await;
        let confirmation = node.client.confirm_txid(lost_txid);
        assert!(tokio::time::timeout(Duration::from_secs(60), confirmation).await.is_err());
        store.assert_log(acknowledged).await;
        [sequencer.host, new_node.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn node_without_a_sequencer_reads_nothing_from_an_older_copy() {
    for is_copy_extended in [false, true] {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        node.put_keys("copied", 5).await;
        let copy = copy_objects(&store, "").await;
        if is_copy_extended {
            node.client.request_handoff().await.unwrap();
        }
        node.put_key("lost").await;
        [active.host, standby.host].iter().for_each(|host| host.kill_process());
        sleep_ms(3000).await;
        replace_objects(&store, "", copy).await;
        if is_copy_extended {
            // It claims the node's epoch again, so the node does not look for its address.
            store.start_sequencer("c");
            store.start_node("new").await.put_keys("new", 5).await;
        }
        assert!(!node.client.is_log_halted());
        assert_write_fails(&node, "older copy").await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_detects_an_older_copy_that_lacks_only_an_add() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    let snapshot_txid = node.put_key("copied").await;
    let copy = copy_objects(&store, "").await;
    let add = node.create_write("acme", "counter").with_add(1, snapshot_txid);
    assert!(matches!(node.submit_write(&add).await, WriteOutcome::Added(..)));
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    sleep_ms(500).await;
    replace_objects(&store, "", copy).await;
    let _sequencer = store.start_sequencer("a");
    assert_write_fails(&node, "restart the node").await;
}

#[tokio::test(start_paused = true)]
async fn deposed_sequencer_does_not_report_the_deletions_of_its_successor() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    node.put_keys("k", 20).await;
    sleep_ms(5000).await;
    // The next check must start before the unanswered lease probes end the term, which takes 2 s.
    let check_count = active.bucket.count_requests("HEAD", "store");
    wait_until(5, || active.bucket.count_requests("HEAD", "store") > check_count).await;
    sleep_ms(2500).await;
    // Only the check for missing objects reaches the bucket, so the sequencer cannot see a new epoch.
    let checked_names = ["store", "epochs/0000000001", "log/0000000001/000000000000"];
    active.bucket.set_faults(move |request| {
        (!checked_names.contains(&&*request.name)).then_some(Fault::Delay(Duration::from_secs(60)))
    });
    active.host.pause_process();
    ["b", "node"].iter().for_each(|peer| store.network.partition_hosts("a", peer));
    sleep_ms(4000).await;
    assert_eq!(store.get_newest_epoch().await.0, 2);
    replace_objects(&store, checked_names[2], Vec::new()).await;
    let count_checks = || active.bucket.count_requests("HEAD", checked_names[2]);
    let check_count = count_checks();
    active.host.resume_process(Duration::ZERO);
    for _ in 0..1000 {
        sleep_ms(10).await;
        let problems = active.environment.list_problems().concat();
        assert!(!problems.contains("logkv has not deleted it"), "{problems}");
    }
    assert!(count_checks() > check_count);
}

#[tokio::test(start_paused = true)]
async fn deleted_objects_are_reported_until_they_return() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    node.put_keys("k", 20).await;
    for name in ["store", "epochs/0000000001", "log/0000000001/000000000000"] {
        let deleted = replace_objects(&store, name, Vec::new()).await;
        sleep_ms(5000).await;
        assert!(has_problem(&node, &format!("{name} does not exist")).await, "{name}");
        replace_objects(&store, name, deleted).await;
        sleep_ms(5000).await;
        assert!(!has_problem(&node, "does not exist").await, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_store_nor_a_first_claim_is_created_over_a_log() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    let mut acknowledged = node.put_keys("k", 20).await;
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    let claims = replace_objects(&store, "epochs/", Vec::new()).await;
    let descriptor = replace_objects(&store, "store", Vec::new()).await;
    let error = StoreDescriptor::read_or_create(&store.get_client()).await.err().unwrap();
    assert!(error.to_string().contains("is missing, but log/"), "{error}");
    assert!(replace_objects(&store, "store", descriptor).await.is_empty());

    let _sequencer = store.start_sequencer("a");
    assert_write_fails(&node, "every claim is missing").await;
    let log = RetainedLog::open(store.get_client()).await.unwrap();
    assert!(log.find_corrupt_metadata().await.unwrap()[0].to_string().contains("epochs/"));
    assert!(replace_objects(&store, "epochs/", claims).await.is_empty());
    node.client.request_barrier().await;
    acknowledged.extend(node.put_keys("later", 1).await);
    store.assert_log(acknowledged).await;
}

#[tokio::test(start_paused = true)]
async fn foreign_objects_are_neither_read_nor_deleted() {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(10);
    let names = [
        "README",
        "checkpoints/state/",
        "checkpoints/state/.keep",
        "checkpoints/times/0",
        "epochs/notes",
        "log/0000000001/",
        "log/0000000001/000000000001 (copy)",
        "log/1/1",
        "snapshots/log/_SUCCESS",
    ];
    replace_objects(&store, "", names.map(|name| (name.into(), "foreign bytes".into())).into())
        .await;
    let (active, _standby, node) = store.start_cluster().await;
    let mut acknowledged = node.put_keys("k", 20).await;
    active.host.kill_process();
    acknowledged.extend(node.put_keys("later", 20).await);
    store.assert_log(acknowledged).await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    sleep_ms(60_000).await;
    let log = RetainedLog::open(store.get_client()).await.unwrap();
    assert_eq!(log.find_corrupt_metadata().await, Ok(Vec::new()));
    let remaining = store.list_names("").await;
    assert!(!remaining.contains(&"log/0000000001/000000000001".into()));
    assert!(names.iter().all(|name| remaining.contains(&name.to_string())), "{remaining:?}");
}

#[tokio::test(start_paused = true)]
async fn processes_accept_each_other_after_every_object_is_rewritten() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let mut acknowledged = node.put_keys("k", 5).await;
    replace_objects(&store, "", copy_objects(&store, "").await).await;
    let new_node = store.start_node("new").await;
    acknowledged.extend(new_node.put_keys("new", 5).await);
    assert_eq!(store.get_newest_epoch().await.0, 1);
    active.host.kill_process();
    acknowledged.extend(node.put_keys("old-node", 5).await);
    acknowledged.extend(new_node.put_keys("new-node", 5).await);
    store.assert_log(acknowledged).await;
}

#[tokio::test(start_paused = true)]
async fn node_that_misses_the_first_epochs_of_an_older_copy_does_not_follow_a_later_one() {
    for restart_count in 1..3 {
        let store = Store::new(restart_count);
        let (active, standby, node) = store.start_cluster().await;
        node.put_keys("copied", 5).await;
        let copy = copy_objects(&store, "").await;
        node.put_key("lost").await;
        node.host.pause_process();
        [active.host, standby.host].iter().for_each(|host| host.kill_process());
        sleep_ms(500).await;
        replace_objects(&store, "", copy).await;
        let (mut sequencer, new_node) = (store.start_sequencer("a"), store.start_node("new").await);
        for index in 0..restart_count {
            new_node.put_keys(&format!("new-{index}-"), 5).await;
            sequencer.host.kill_process();
            sequencer = store.start_sequencer("a");
        }
        new_node.put_key("last").await;
        node.host.resume_process(Duration::ZERO);
        assert_write_fails(&node, "restart the node").await;
        [sequencer.host, new_node.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn node_detects_an_older_copy_that_lacks_only_a_flush() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    node.put_keys("copied", 5).await;
    sleep_ms(3000).await;
    let copy = copy_objects(&store, "").await;
    let indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    sleep_ms(3000).await;
    assert_eq!(node.client.get_status().await.unwrap().tail_record_count, 0);
    drop(indexer);
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    sleep_ms(500).await;
    replace_objects(&store, "", copy).await;
    let _sequencer = store.start_sequencer("a");
    assert_write_fails(&node, "restart the node").await;
}

#[tokio::test(start_paused = true)]
async fn node_detects_the_loss_of_what_it_has_read_without_a_sequencer() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    let other_node = store.start_node("other").await;
    other_node.put_key("copied").await;
    ["a", "b"].iter().for_each(|peer| store.network.partition_hosts("node", peer));
    sleep_ms(5000).await;
    let copy = copy_objects(&store, "").await;
    let lost_txid = other_node.put_key("lost").await;
    node.client.confirm_txid(lost_txid).await.unwrap();
    [active.host, standby.host, other_node.host].iter().for_each(|host| host.kill_process());
    sleep_ms(3000).await;
    replace_objects(&store, "", copy).await;
    let _sequencer = store.start_sequencer("c");
    assert_write_fails(&node, "restart the node").await;
}

#[tokio::test(start_paused = true)]
async fn write_whose_upload_outlasts_a_replacement_is_not_acknowledged() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    node.put_keys("copied", 5).await;
    let copy = copy_objects(&store, "").await;
    node.put_key("lost").await;
    let delay = Fault::Delay(Duration::from_millis(600));
    active.bucket.set_faults(move |request| request.matches("PUT", "log/").then_some(delay));
    let write = node.submit_write(&node.create_write("acme", "overlapping"));
    sleep_ms(400).await;
    replace_objects(&store, "", copy).await;
    let outcome = write.await;
    assert!(matches!(outcome, WriteOutcome::Failed(_)), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn segment_that_a_replacement_removes_before_its_commit_leaves_no_gap() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let mut commits = node.put_keys("copied", 5).await;
    // The log is idle once their usage is recorded and in a checkpoint.
    sleep_ms(8000).await;
    let copy = copy_objects(&store, "").await;
    let log = RetainedLog::open(store.get_client()).await.unwrap();
    let slow_name = log.read_head().await.unwrap().end.get_object_name();
    let delay = Fault::Delay(Duration::from_secs(3));
    active.bucket.set_faults(move |request| request.matches("PUT", &slow_name).then_some(delay));
    let segment_count = store.list_names("log/").await.len();
    let mut writes = Vec::new();
    for key in ["slow", "removed"] {
        writes.push((node.submit_write(&node.create_write("acme", key)), key));
        sleep_ms(700).await;
    }
    assert_eq!(store.list_names("log/").await.len(), segment_count + 1);
    replace_objects(&store, "", copy).await;
    writes.push((node.submit_write(&node.create_write("acme", "later")), "later"));
    for (write, key) in writes {
        commits.push((get_txid(write.await), key.into()));
    }
    store.assert_log(commits).await;
}

/// Starts a write whose upload meets the faults of `get_fault`. Returns the name of its segment, and its outcome.
async fn start_slow_write(
    store: &Store,
    sequencer: &Sequencer,
    node: &Node,
    mut get_fault: impl FnMut(&str) -> Option<Fault> + Send + 'static,
) -> (String, impl Future<Output = WriteOutcome>) {
    sleep_ms(3000).await;
    let log = RetainedLog::open(store.get_client()).await.unwrap();
    let name = log.read_head().await.unwrap().end.get_object_name();
    let slow_name = name.clone();
    sequencer.bucket.set_faults(move |request| {
        (request.name == slow_name).then(|| get_fault(request.method))?
    });
    (name, node.submit_write(&node.create_write("acme", "slow")))
}

#[tokio::test(start_paused = true)]
async fn copy_that_lacks_only_an_earlier_segment_is_not_extended() {
    for event in ["none", "kill", "handoff"] {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        node.put_keys("copied", 5).await;
        let get_fault =
            |method: &str| (method == "PUT").then_some(Fault::Delay(Duration::from_secs(1)));
        let (slow_name, slow_write) = start_slow_write(&store, &active, &node, get_fault).await;
        sleep_ms(100).await;
        node.put_key("second").await;
        get_txid(slow_write.await);
        // The upload's hedges land too.
        sleep_ms(3000).await;
        replace_objects(&store, &slow_name, Vec::new()).await;
        match event {
            "kill" => active.host.kill_process(),
            "handoff" => drop(node.client.request_handoff().await),
            _ => {}
        }
        let outcome = node.submit_write(&node.create_write("acme", "later")).await;
        assert!(matches!(outcome, WriteOutcome::Failed(_)), "{event}: {outcome:?}");
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn segment_that_a_replacement_removes_before_its_late_response_leaves_no_gap() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let mut commits = node.put_keys("copied", 5).await;
    // The delay includes the read by which a hedge learns of the first attempt's success. No hedge lands later.
    let removal_instant = Instant::now() + Duration::from_secs(4);
    let get_fault = move |method: &str| match Instant::now() < removal_instant {
        true => Some(Fault::DelayResponse(Duration::from_secs(2))),
        false => (method == "PUT").then_some(Fault::Delay(Duration::from_secs(600))),
    };
    let (slow_name, slow_write) = start_slow_write(&store, &active, &node, get_fault).await;
    sleep_until(removal_instant + Duration::from_millis(200)).await;
    store.objects.delete(&[slow_name]).await.unwrap();
    let later_write = node.submit_write(&node.create_write("acme", "later"));
    for (outcome, key) in [(slow_write.await, "slow"), (later_write.await, "later")] {
        commits.push((get_txid(outcome), key.into()));
    }
    store.assert_log(commits).await;
}

#[tokio::test(start_paused = true)]
async fn holder_is_deposed_before_a_sequencer_serves_an_epoch_beyond_a_gap() {
    let store = Store::new(1);
    let (_holder, old_node) = (store.start_sequencer("a"), store.start_node("old").await);
    old_node.put_key("old").await;
    // The claim of a standby that has survived a restore in place.
    let claim = EpochClaim {
        epoch: Epoch(3),
        claimant_id: 1,
        address: "survivor".into(),
        max_lease: store.config.lease,
        ..EpochClaim::default()
    };
    store
        .get_client()
        .create(&EpochClaim::get_object_name(claim.epoch), claim.encode().into())
        .await
        .unwrap();
    let _successor = store.start_sequencer("b");
    while store.get_newest_epoch().await < Epoch(4) {
        sleep_ms(100).await;
    }
    let txid = store.start_node("new").await.put_key("new").await;
    assert!(old_node.client.request_barrier().await >= txid);
}

#[tokio::test(start_paused = true)]
async fn sequencer_starts_after_a_minute_of_throttling() {
    let store = Store::new(1);
    let sequencer = store.start_sequencer("a");
    sequencer.bucket.set_faults(|_| Some(Fault::SlowDown));
    sleep_ms(60_000).await;
    sequencer.bucket.set_faults(|_| None);
    let put = async { store.start_node("node").await.put_key("key").await };
    tokio::time::timeout(Duration::from_secs(60), put).await.unwrap();
}
