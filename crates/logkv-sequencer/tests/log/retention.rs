//! The retention floor, the deletion of segments, and commit times.

mod repairs;

use std::time::Duration;

use futures::future::join_all;
use logkv_feed::WriteOutcome;
use logkv_log::format::USAGE_PREFIX;
use logkv_log::reserve::WRITE_CHECK_NAME;
use logkv_log::state::SettingsChange;
use logkv_protocol::{ErrorCode, Txid};
use logkv_storage::testing::{Fault, Request};

use crate::support::{Replica, Store, get_error_code, sleep_ms, start_indexer, wait_until};

fn create_store(retention_s: u64) -> Store {
    let mut store = Store::new(retention_s);
    store.config.retention = Duration::from_secs(retention_s);
    store
}

#[tokio::test(start_paused = true)]
async fn segments_are_deleted_only_when_expired_and_covered_by_snapshots() {
    let store = create_store(10);
    let (active, standby, node) = store.start_cluster().await;
    node.put_keys("k", 200).await;
    let names = store.list_names("log/").await;
    sleep_ms(7000).await;
    assert_eq!(node.client.get_floor_txid(), Txid::ZERO);
    wait_until(10, || node.client.get_floor_txid() == Txid(200)).await;
    sleep_ms(60_000).await;
    assert!(store.list_names("log/").await.contains(names.last().unwrap()));
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    sleep_ms(30_000).await;
    assert!(store.list_names("log/").await.iter().all(|name| !names.contains(name)));
    // Neither the head nor the floor decreases, although no record remains.
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    logkv_storage::Bucket::delete(&*store.objects, &store.list_names("checkpoints/").await)
        .await
        .unwrap();
    let _restarted = store.start_sequencer("a");
    assert_eq!(node.client.request_barrier().await, Txid(200));
    assert!(node.put_key("later").await > Txid(200));
    assert_eq!(node.client.get_status().await.unwrap().retention_floor_txid, 200);
}

#[tokio::test(start_paused = true)]
async fn sequencer_that_is_paused_for_longer_than_the_retention_stays_fenced() {
    let store = create_store(5);
    let (active, _standby, node) = store.start_cluster().await;
    let shard_id = node.client.get_view().shards[0].id;
    let (_indexer, isolated) = (start_indexer(&node, shard_id), store.start_node("isolated").await);
    isolated.put_key("first").await;
    store.network.partition_hosts("isolated", "b");
    active.host.pause_process();
    let stale = isolated.submit_write(&isolated.create_write("acme", "stale"));
    sleep_ms(5).await;
    isolated.host.pause_process();
    let commits = node.put_keys("k", 100).await;
    sleep_ms(60_000).await;
    let first_epoch_names = store.list_names("log/0000000001/").await;
    assert!(!first_epoch_names.is_empty() && !first_epoch_names[0].ends_with("000000"));
    [active.host, isolated.host]
        .iter()
        .for_each(|host| host.resume_process(Duration::from_secs(60)));
    assert!(matches!(stale.await, WriteOutcome::Failed(_)));
    assert_eq!(node.client.get_view().settings.txid_gaps.get_max().unwrap().0, Txid(1));
    assert_eq!(node.put_key("last").await, Txid(commits[0].0.0 + 100));
}

#[tokio::test(start_paused = true)]
async fn sequencer_that_cannot_confirm_its_term_repeats_no_deletion_of_segments() {
    let store = create_store(5);
    let (sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.client.request_barrier().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    let delays = std::sync::Arc::new(parking_lot::Mutex::new(Vec::new()));
    let (recorded_delays, mut first_instant) = (delays.clone(), None);
    // From the first deletion on, the sequencer gets no answer that would show a fence.
    sequencer.bucket.set_faults(move |request| {
        if !request.matches("DELETE", "log/") {
            return first_instant.map(|_| Fault::Delay(Duration::from_secs(3600)));
        }
        let start = *first_instant.get_or_insert_with(tokio::time::Instant::now);
        recorded_delays.lock().push(start.elapsed());
        Some(Fault::Fail)
    });
    node.put_keys("k", 20).await;
    wait_until(120, || !delays.lock().is_empty()).await;
    sleep_ms(30_000).await;
    let delays = delays.lock().clone();
    assert!(delays.iter().all(|delay| *delay <= Duration::from_millis(100)), "{delays:?}");
}

#[tokio::test(start_paused = true)]
async fn only_an_explicit_change_shortens_the_retention() {
    let mut store = create_store(3600);
    let (active, standby, node) = store.start_cluster().await;
    let txid = node.put_key("k").await;
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    store.config.retention = Duration::from_secs(5);
    let _restarted = store.start_sequencer("a");
    sleep_ms(30_000).await;
    let status = node.client.get_status().await.unwrap();
    assert_eq!((status.retention_ms, status.retention_floor_txid), (3_600_000, 0));
    node.client
        .change_settings(SettingsChange::SetRetention(store.config.retention))
        .await
        .unwrap();
    wait_until(5, || node.client.get_floor_txid() == txid).await;
    // A new subscriber knows the floor before it can read.
    let late_node = store.start_node("late").await;
    let replica = Replica::start(&late_node, node.client.get_view().shards[0].id);
    wait_until(5, || replica.inspect_contents(|contents| contents.state.is_some())).await;
    assert_eq!(late_node.client.get_floor_txid(), txid);
}

#[tokio::test(start_paused = true)]
async fn wall_clock_jumps_destroy_no_history_and_refuse_no_write() {
    let store = create_store(3600);
    let (active, _standby, node) = store.start_cluster().await;
    for offset_s in [86_400, -86_400, 0] {
        active.host.set_wall_offset(offset_s);
        node.put_keys("k", 500).await;
    }
    assert_eq!(node.client.get_status().await.unwrap().retention_floor_txid, 0);
}

#[tokio::test(start_paused = true)]
async fn times_resolve_alike_from_memory_and_from_archived_chunks() {
    let mut store = create_store(3600);
    store.config.time_chunk_entry_count = 8;
    let (active, standby, node) = store.start_cluster().await;
    let mut expected = Vec::new();
    for _ in 0..30 {
        let outcome = node.submit_write(&node.create_write("acme", "k")).await;
        let WriteOutcome::Committed(commit) = outcome else { panic!("{outcome:?}") };
        expected.push((commit.time - Duration::from_micros(1), Txid(commit.txid.0 - 1)));
        expected.push((commit.time, commit.txid));
    }
    let check_times = async || {
        for (time, txid) in &expected {
            assert_eq!(node.client.resolve_time(*time).await, Ok(*txid));
        }
    };
    check_times().await;
    sleep_ms(70_000).await;
    node.put_keys("later", 1200).await;
    let chunk_names = store.list_names("checkpoints/times/").await;
    assert!(chunk_names.len() >= 3);
    // The restored chunks must fit with those that remain, and with those that are written later.
    store.get_client().delete(&chunk_names[1..]).await.unwrap();
    let log = logkv_log::audit::RetainedLog::open(store.get_client()).await.unwrap();
    log.restore_time_index(&log.read_state().await.unwrap()).await.unwrap();
    active.host.kill_process();
    node.client.request_barrier().await;
    let is_chunk_read = |request: &Request| request.matches("GET", "checkpoints/times/");
    standby.bucket.set_faults(move |request| is_chunk_read(request).then_some(Fault::Fail));
    let error = node.client.resolve_time(expected[40].0).await.unwrap_err();
    assert!(error.message.contains("bucket") && !error.message.contains("injected"), "{error}");
    standby.bucket.set_faults(|_| None);
    check_times().await;
    let count_reads = || standby.bucket.count_requests("GET", "checkpoints/times/");
    let read_count = count_reads();
    check_times().await;
    assert!(read_count > 0 && count_reads() == read_count);
    let future = node.client.resolve_time(node.get_time() + Duration::from_secs(5)).await;
    assert_eq!(future.unwrap_err().get_code(), ErrorCode::InvalidArgument);
}

#[tokio::test(start_paused = true)]
async fn resolved_time_stays_closed_on_a_successor_whose_clock_is_behind() {
    let store = create_store(3600);
    let (active, standby, node) = store.start_cluster().await;
    let txid = node.put_key("k").await;
    active.host.set_wall_offset(2);
    standby.host.set_wall_offset(-2);
    let time = node.get_time() + Duration::from_millis(1500);
    assert_eq!(node.client.resolve_time(time).await, Ok(txid));
    active.host.kill_process();
    node.put_key("later").await;
    assert_eq!(node.client.resolve_time(time).await, Ok(txid));
}

#[tokio::test(start_paused = true)]
async fn idle_sequencer_whose_clocks_stood_still_accepts_writes_again() {
    let store = create_store(3600);
    let (active, standby, node) = store.start_cluster().await;
    standby.host.kill_process();
    sleep_ms(10_000).await;
    active.host.pause_process();
    sleep_ms(30_000).await;
    active.host.resume_process(Duration::from_secs(30));
    let outcome = node.submit_write(&node.create_write("acme", "k")).await;
    assert!(matches!(outcome, WriteOutcome::Committed(_)), "{outcome:?}");
    sleep_ms(3000).await;
    node.put_key("k").await;
    let expected = node.get_time();
    node.host.set_wall_offset(86_400);
    assert!(node.client.get_store_time().0.abs_diff(expected.0) < 2_500_000);
}

#[tokio::test(start_paused = true)]
async fn idle_store_writes_only_for_retention() {
    for (retention_s, max_segment_count) in [(86_400, 0), (30, 20)] {
        let store = create_store(retention_s);
        let (active, standby, node) = store.start_cluster().await;
        let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
        node.put_keys("k", 3000).await;
        sleep_ms(100_000).await;
        let count_puts = |prefix| {
            active.bucket.count_requests("PUT", prefix)
                + standby.bucket.count_requests("PUT", prefix)
        };
        let count_storing_puts = || count_puts("") - count_puts(WRITE_CHECK_NAME);
        let (segment_count, put_count) = (count_puts("log/"), count_storing_puts());
        let write_check_count = count_puts(WRITE_CHECK_NAME);
        let (sender, names) = std::sync::mpsc::channel();
        active.bucket.set_faults(move |request| {
            if request.method == "PUT" {
                drop(sender.send(request.name.clone()));
            }
            None
        });
        sleep_ms(300_000).await;
        assert!(count_puts("log/") - segment_count <= max_segment_count);
        // The standby tests its access every 10 s, and hedges a slow attempt.
        let write_check_count = count_puts(WRITE_CHECK_NAME) - write_check_count;
        assert!(write_check_count <= 2 * 30, "{write_check_count} PUTs tested the access");
        let (terminators, checkpoints): (Vec<_>, Vec<_>) =
            names.try_iter().partition(|name| name.ends_with(".end"));
        assert!(count_storing_puts() - put_count - terminators.len() <= 3 * max_segment_count);
        assert!(terminators.len() <= checkpoints.len());
        assert!(terminators.iter().all(|name| checkpoints.contains(&name.replace(".end", ""))));
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

/// The claimant resumes after its successor has written checkpoints and deleted segments.
#[tokio::test(start_paused = true)]
async fn claimant_that_is_paused_during_its_takeover_disturbs_nothing() {
    for pause_after_ms in (20..900).step_by(75) {
        let store = create_store(5);
        let (active, claimant, node) = store.start_cluster().await;
        let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
        node.put_keys("first", 100).await;
        active.host.kill_process();
        sleep_ms(pause_after_ms).await;
        claimant.host.pause_process();
        let successor = store.start_sequencer("c");
        let last_txid = node.put_keys("second", 100).await.last().unwrap().0;
        sleep_ms(40_000).await;
        let epoch = node.client.get_view().epoch;
        // Its probes would end its term before it does any harm.
        claimant
            .bucket
            .set_faults(|request| request.matches("GET", "epochs/").then_some(Fault::Fail));
        claimant.host.resume_process(Duration::ZERO);
        assert_eq!(node.put_keys("third", 300).await.last().unwrap().0, Txid(last_txid.0 + 300));
        assert_eq!(node.client.get_view().epoch, epoch, "paused after {pause_after_ms} ms");
        [claimant.host, successor.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn claimant_that_seals_expired_slots_stops_no_node_of_the_older_epoch() {
    for pause_after_ms in (100..500).step_by(20) {
        let store = create_store(5);
        let (active, claimant, node) = store.start_cluster().await;
        let paused_node = store.start_node("paused").await;
        let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
        let fail_probes =
            |request: &Request| request.matches("GET", "epochs/").then_some(Fault::Fail);
        let pause_processes = async {
            sleep_ms(1300).await;
            store.network.partition_hosts("a", "b");
            wait_until(20, || claimant.bucket.count_requests("PUT", "epochs/") > 0).await;
            // The holder keeps committing, beyond the end that the claimant has listed.
            active.bucket.set_faults(fail_probes);
            sleep_ms(pause_after_ms).await;
            claimant.host.pause_process();
            sleep_ms(400).await;
            paused_node.host.pause_process();
            active.host.kill_process();
            store.start_sequencer("c")
        };
        // The two takeovers may outlast the retention, which limits the age of a request ID.
        let put_key = async |index: u64| {
            sleep_ms(10 * index).await;
            let write = node.create_write(&format!("t{}", index % 50), &format!("key{index}"));
            let code = get_error_code(&node.submit_write(&write).await);
            let age = node.get_time() - write.request_id.get_creation_time();
            let has_expired =
                code == Some(ErrorCode::RequestIdExpired) && age > store.config.retention;
            assert!(code.is_none() || has_expired, "{code:?} after {age:?}");
            // These writes precede the partition.
            assert!(code.is_none() || index >= 100, "write {index} got {code:?}");
        };
        let (_, successor) = tokio::join!(join_all((0..400).map(put_key)), pause_processes);
        sleep_ms(40_000).await;
        claimant.bucket.set_faults(fail_probes);
        claimant.host.resume_process(Duration::ZERO);
        paused_node.host.resume_process(Duration::ZERO);
        sleep_ms(15_000).await;
        assert_eq!(paused_node.client.get_log_damage(), None, "paused after {pause_after_ms} ms");
        assert!(paused_node.client.is_connected());
        paused_node.put_key("after").await;
        let hosts = [claimant.host, successor.host, node.host, paused_node.host];
        hosts.iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn usage_archive_that_lands_again_after_its_deletion_is_deleted_again() {
    let store = create_store(60);
    let (_active, _standby, node) = store.start_cluster().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    let write_until = async |is_done: &dyn Fn(&[String]) -> bool| {
        for _ in 0..40 {
            let names = store.list_names(USAGE_PREFIX).await;
            if is_done(&names) {
                return names;
            }
            node.put_key("k").await;
            sleep_ms(40_000).await;
        }
        panic!("the archives are {:?}", store.list_names(USAGE_PREFIX).await);
    };
    let name = write_until(&|names| !names.is_empty()).await.remove(0);
    let bytes = store.get_client().get(&name, 0).await.unwrap();
    write_until(&|names| !names.contains(&name)).await;
    store.get_client().create(&name, bytes).await.unwrap();
    write_until(&|names| !names.contains(&name)).await;
}
