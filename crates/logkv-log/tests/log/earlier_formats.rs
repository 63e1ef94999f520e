//! Refusals and clock steps outlast a takeover in formats 1 and 2, which have no records for them.

use std::time::Duration;

use logkv_log::format::{Epoch, Position, Segment, SegmentHeader, StoreDescriptor};
use logkv_log::reader::LogReader;
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_protocol::{ErrorCode, Txid};
use logkv_storage::envelope::FormatVersion;
use logkv_storage::testing::Fault;
use tokio::time::Instant;

use crate::clock_takeovers::{create_format_1_store, step_wall_clocks};
use crate::refusals::send_late_attempt;
use crate::support::{Store, get_error_code, get_txid, sleep_ms, wait_until};

async fn create_reader(store: &Store) -> LogReader {
    let store_id = StoreDescriptor::read(&store.get_client()).await.unwrap().store_id;
    LogReader::new(store.get_client(), store_id)
}

/// Appends an epoch of one segment without control records, as release 0.1 does. No sequencer may run.
async fn append_epoch_of_release_0_1(store: &Store) {
    let previous_epoch = store.get_newest_epoch().await;
    let position = Epoch(previous_epoch.0 + 1).get_position(0);
    let (name, claimant) = (position.get_object_name(), store.start_sequencer("claimant"));
    let failed_name = name.clone();
    claimant
        .bucket
        .set_faults(move |request| request.matches("PUT", &failed_name).then_some(Fault::Fail));
    wait_until(20, || claimant.bucket.count_requests("PUT", &name) > 0).await;
    claimant.host.kill_process();
    let (reader, bucket) = (create_reader(store).await, store.get_client());
    let mut state = reader.load_state(None, false).await.unwrap();
    let end = reader.find_durable_end(state.committed.head.end, previous_epoch).await.unwrap();
    reader.advance_state(&mut state, end).await.unwrap();
    let (head, time) = (state.committed.head, store.environment.get_wall_time().into());
    let store_id = StoreDescriptor::read(&bucket).await.unwrap().store_id;
    let header = SegmentHeader::new(store_id, position, head, time);
    bucket.create(&name, Segment::build(header, &[]).bytes).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn failed_condition_is_final_after_takeovers_in_formats_1_and_2() {
    for version in [FormatVersion::V1, FormatVersion::V2] {
        let store = create_format_1_store(600).await;
        let (active, standby, node) = store.start_cluster().await;
        if version > FormatVersion::V1 {
            node.client.change_settings(SettingsChange::UpgradeFormat(version)).await.unwrap();
        }
        let snapshot_txid = node.client.request_barrier().await;
        let [winner, loser] = [(); 2]
            .map(|()| node.create_write("acme", "lock").with_condition(Txid::ZERO, snapshot_txid));
        get_txid(node.submit_write(&winner).await);
        let expected = Some(ErrorCode::ConditionFailed);
        assert_eq!(get_error_code(&node.submit_write(&loser).await), expected);
        active.host.kill_process();
        assert_eq!(send_late_attempt(&node, &loser).await, expected);
        node.put_keys("key", 500).await;
        standby.host.kill_process();
        let restarted = store.start_sequencer("a");
        assert_eq!(send_late_attempt(&node, &loser).await, expected);
        let settings = node.client.get_control_state().await.unwrap().settings;
        let revocations = settings.revoked_tokens.without("clock-steps");
        assert_eq!((settings.format_version, revocations.len()), (version, 0));
        [restarted.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn segments_hold_only_the_variants_that_the_release_of_their_format_applies() {
    let store = create_format_1_store(600).await;
    let (_active, _standby, node) = store.start_cluster().await;
    for version in [FormatVersion::V2, FormatVersion::V3] {
        let snapshot_txid = node.client.request_barrier().await;
        for _ in 0..2 {
            let write = node.create_write("acme", "lock").with_condition(Txid::ZERO, snapshot_txid);
            node.submit_write(&write).await;
        }
        node.client.change_settings(SettingsChange::UpgradeFormat(version)).await.unwrap();
    }
    let reader = create_reader(&store).await;
    let end = reader.find_durable_end(Position::default(), store.get_newest_epoch().await).await;
    let mut version = FormatVersion::V1;
    for position in reader.list_positions(Position::default(), end.unwrap()).await.unwrap() {
        let (header, mut has_clock) = (reader.read_header(position).await.unwrap(), false);
        let is_first_upgrade = version == FormatVersion::V1 && header.format_version > version;
        for record in &header.control_records {
            match record {
                ControlRecord::ChangeSettings(SettingsChange::UpgradeFormat(new)) => version = *new,
                ControlRecord::RefuseRequest(..) => assert_eq!(version, FormatVersion::V3),
                ControlRecord::RecordClock(_) => {
                    assert_ne!(version, FormatVersion::V1);
                    has_clock = true;
                }
                _ => {}
            }
        }
        assert!(has_clock || !is_first_upgrade, "the upgrade from format 1 has no RecordClock");
    }
    assert_eq!(version, FormatVersion::V3);
}

#[tokio::test(start_paused = true)]
async fn many_small_steps_in_format_1_add_no_age_after_a_takeover() {
    for is_restart in [false, true] {
        let store = create_format_1_store(120).await;
        let (active, standby, node) = store.start_cluster().await;
        let (start_instant, txid) = (Instant::now(), node.put_key("k").await);
        for offset_s in (12..=72).step_by(12) {
            step_wall_clocks(&store, [&active, &standby], &node, offset_s);
            sleep_ms(4000).await;
            node.put_key("k").await;
        }
        active.host.kill_process();
        let successor = if is_restart {
            standby.host.kill_process();
            store.start_sequencer("a")
        } else {
            standby
        };
        successor.host.set_wall_offset(72);
        wait_until(130, || node.client.get_floor_txid() >= txid).await;
        let age = start_instant.elapsed();
        assert!(age >= Duration::from_secs(120), "history expired after {age:?}");
        [successor.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn step_during_a_rollback_to_release_0_1_adds_no_age() {
    for step_s in [12, 50] {
        let store = create_format_1_store(60).await;
        let (first, node) = (store.start_sequencer("a"), store.start_node("node").await);
        let (start_instant, txid) = (Instant::now(), node.put_key("k").await);
        first.host.kill_process();
        [&store.host, &node.host].iter().for_each(|host| host.set_wall_offset(step_s));
        append_epoch_of_release_0_1(&store).await;
        let successor = store.start_sequencer("b");
        successor.host.set_wall_offset(step_s);
        wait_until(100, || node.client.get_floor_txid() >= txid).await;
        let age = start_instant.elapsed();
        assert!(age >= Duration::from_secs(60), "history expired after {age:?}");
        [successor.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

/// An earlier release's `backup` and `rebuild-index` drop the embedded record as its sequencer does.
#[tokio::test(start_paused = true)]
async fn small_steps_in_format_1_add_no_age_after_an_earlier_release_drops_their_record() {
    let store = create_format_1_store(120).await;
    let (mut active, standby, node) = store.start_cluster().await;
    let (start_instant, txid) = (Instant::now(), node.put_key("k").await);
    for offset_s in (12..=72).step_by(12) {
        step_wall_clocks(&store, [&active, &standby], &node, offset_s);
        sleep_ms(4000).await;
        node.put_key("k").await;
    }
    standby.host.kill_process();
    for _ in 0..2 {
        active.host.kill_process();
        append_epoch_of_release_0_1(&store).await;
        active = store.start_sequencer("a");
        active.host.set_wall_offset(72);
        node.put_key("k").await;
    }
    wait_until(200, || node.client.get_floor_txid() >= txid).await;
    let age = start_instant.elapsed();
    assert!(age >= Duration::from_secs(120), "history expired after {age:?}");
}

#[tokio::test(start_paused = true)]
async fn upgrade_of_a_busy_store_with_an_archived_time_index_reports_no_late_expiry() {
    let mut store = create_format_1_store(120).await;
    store.config.time_chunk_entry_count = 200;
    let (first, node) = (store.start_sequencer("a"), store.start_node("node").await);
    let write_for = async |duration_s| {
        let end_instant = Instant::now() + Duration::from_secs(duration_s);
        while Instant::now() < end_instant {
            node.put_key("k").await;
        }
    };
    write_for(150).await;
    assert!(!store.list_names("checkpoints/times/").await.is_empty());
    first.host.kill_process();
    append_epoch_of_release_0_1(&store).await;
    let _successor = store.start_sequencer("a");
    write_for(30).await;
    assert!(!node.has_problem("history expires").await);
}
