//! The counting of the usage after takeovers.

use std::time::Duration;

use bytes::Bytes;
use logkv_log::format::SegmentHeader;
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_log::usage::{Hour, SizeMeasurement, UsageRow, UsageTotals};
use logkv_log::wire::{SizePurpose, SizeTask, UsageCall, UsageQuery};
use logkv_protocol::v1::{GetUsageResponse, TenantLimits};
use logkv_protocol::{ErrorCode, Result, Txid};
use logkv_storage::Bucket;
use logkv_storage::envelope::PREAMBLE_BYTES;
use logkv_storage::testing::Fault;

use crate::support::{Node, Store, get_error_code, sleep_ms, start_indexer};

const ARCHIVE_PREFIX: &str = "snapshots/usage/";

async fn read_usage_from(node: &Node, from_hour: Hour) -> Result<GetUsageResponse> {
    let (to_hour, previous_name) = (Hour(10_000_000), String::new());
    let query = UsageQuery { from_hour, to_hour, tenant: None, previous_name, limit: 100 };
    node.client.send_usage_call::<Box<_>>(UsageCall::ReadPage(query)).await.map(|page| *page)
}

async fn read_usage(node: &Node) -> GetUsageResponse {
    read_usage_from(node, Hour(0)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn counting_keeps_up_with_a_full_rate_of_segments_through_many_takeovers() {
    const WRITE_COUNT: usize = 6000;
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    let hand_off = async {
        for _ in 0..12 {
            sleep_ms(3000).await;
            node.client.request_handoff().await.unwrap();
        }
    };
    let (commits, ()) = tokio::join!(node.put_keys("key", WRITE_COUNT), hand_off);
    // The writes are 10 ms apart, so this one is 10 s old.
    let (expected_txid, _) = commits[WRITE_COUNT - 1000];
    let counted_txid = read_usage(&node).await.counted_txid;
    assert!(counted_txid >= expected_txid.0, "{counted_txid} is below {expected_txid}");
    sleep_ms(10_000).await;
    let rows = read_usage(&node).await.tenants;
    assert_eq!(rows.iter().map(|row| row.write_count).sum::<u64>(), WRITE_COUNT as u64);
}

async fn set_quota(node: &Node, storage_bytes: u64) {
    let limits = TenantLimits { storage_bytes: Some(storage_bytes), ..Default::default() };
    let change = SettingsChange::SetTenantLimits { tenant: "acme".into(), limits };
    node.client.change_settings(change).await.unwrap();
}

async fn report_size(node: &Node, txid: Txid, change_total: u64, size_bytes: u64) {
    let size = Some(SizeMeasurement { txid, change_total, size_bytes });
    let rows = vec![("acme".into(), UsageRow { size, exact_size: size, ..Default::default() })];
    node.client.send_usage_call::<()>(UsageCall::ReportSizes(rows)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn deposed_sequencer_does_not_refuse_a_tenant_whose_quota_was_raised() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let isolated = store.start_node("isolated").await;
    let txid = isolated.put_key("k").await;
    set_quota(&node, 1).await;
    report_size(&node, txid, 6, 6).await;
    let put_key =
        async || get_error_code(&isolated.submit_write(&isolated.create_write("acme", "k")).await);
    assert_eq!(put_key().await, Some(ErrorCode::QuotaExceeded));
    sleep_ms(10_000).await;
    // Neither of the two learns of the successor.
    for bucket in [&active.bucket, &isolated.bucket] {
        bucket.set_faults(|_| Some(Fault::Delay(Duration::from_secs(60))));
    }
    for (first, second) in [("a", "b"), ("a", "node"), ("isolated", "b")] {
        store.network.partition_hosts(first, second);
    }
    set_quota(&node, 1000).await;
    assert_eq!(put_key().await, Some(ErrorCode::OutcomeUnknown));
}

/// Puts a key for each usage record, and waits until the last is counted.
async fn put_slowly(node: &Node, write_count: u64) {
    for _ in 0..write_count {
        node.put_key("k").await;
        sleep_ms(5000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn missing_or_corrupt_archive_is_computed_again_from_the_retained_log() {
    for (is_corrupt, has_takeover) in [(false, false), (false, true), (true, true)] {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
        put_slowly(&node, 70).await;
        let names = store.list_names(ARCHIVE_PREFIX).await;
        assert_eq!(names.len(), 2);
        let bytes = store.objects.get(&names[1], None).await.unwrap();
        store.objects.delete(&names[1..]).await.unwrap();
        if is_corrupt {
            store.objects.create(&names[1], bytes.slice(..40)).await.unwrap();
        }
        if has_takeover {
            active.host.kill_process();
        }
        sleep_ms(30_000).await;
        let names_after = store.list_names(ARCHIVE_PREFIX).await;
        assert_eq!(names_after.len(), 2);
        if has_takeover {
            assert_eq!(store.objects.get(&names_after[1], None).await.unwrap(), bytes);
        }
        put_slowly(&node, 2).await;
        assert_eq!(read_usage(&node).await.tenants[0].write_count, 72);
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn lost_archive_costs_only_its_hours_and_is_named_in_the_status() {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(5);
    let (active, _standby, node) = store.start_cluster().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    put_slowly(&node, 3).await;
    sleep_ms(60_000).await;
    active.host.kill_process();
    store.objects.delete(&store.list_names(ARCHIVE_PREFIX).await).await.unwrap();
    put_slowly(&node, 1).await;
    let segment_names = store.list_names("log/").await;
    let next_hour = wait_for_next_hour(&node).await;
    put_slowly(&node, 4).await;
    assert!(node.has_problem("a lost archive had the only copy").await);
    let error = read_usage_from(&node, Hour(next_hour.0 - 1)).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::DataCorrupt);
    assert_eq!(read_usage_from(&node, next_hour).await.unwrap().tenants[0].write_count, 4);
    assert!(!store.list_names("log/").await.contains(segment_names.last().unwrap()));

    sleep_ms(60_000).await;
    let hour_name = store.list_names(ARCHIVE_PREFIX).await.remove(0);
    store.objects.delete(std::slice::from_ref(&hour_name)).await.unwrap();
    sleep_ms(30_000).await;
    assert!(node.has_problem(&format!("{hour_name} is missing")).await);
}

/// Flips a bit in the body of the object `name`, and returns its earlier bytes.
async fn corrupt_object(store: &Store, name: &str) -> Bytes {
    let bytes = store.objects.get(name, None).await.unwrap();
    let mut corrupt_bytes = bytes.to_vec();
    corrupt_bytes[PREAMBLE_BYTES] ^= 1;
    store.objects.delete(&[name.into()]).await.unwrap();
    store.objects.create(name, corrupt_bytes.into()).await.unwrap();
    bytes
}

async fn wait_for_next_hour(node: &Node) -> Hour {
    let next_hour = Hour::round_up(node.get_time());
    tokio::time::sleep(next_hour.get_start() - node.get_time()).await;
    next_hour
}

#[tokio::test(start_paused = true)]
async fn running_sequencer_rewrites_a_corrupt_archive_whose_segments_have_expired() {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(5);
    let (active, _standby, node) = store.start_cluster().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    put_slowly(&node, 3).await;
    sleep_ms(60_000).await;
    let name = store.list_names(ARCHIVE_PREFIX).await.pop().unwrap();
    let bytes = corrupt_object(&store, &name).await;
    sleep_ms(30_000).await;
    assert_eq!(store.objects.get(&name, None).await.unwrap(), bytes);
    active.host.kill_process();
    put_slowly(&node, 2).await;
    assert_eq!(read_usage(&node).await.tenants[0].write_count, 5);
}

#[tokio::test(start_paused = true)]
async fn corrupt_archive_of_an_earlier_hour_is_computed_again_or_named_in_the_status() {
    for (retention_s, is_computable) in [(86_400, true), (5, false)] {
        let mut store = Store::new(1);
        store.config.retention = Duration::from_secs(retention_s);
        let (active, standby, node) = store.start_cluster().await;
        let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
        put_slowly(&node, 3).await;
        wait_for_next_hour(&node).await;
        put_slowly(&node, 40).await;
        let name = store.list_names(ARCHIVE_PREFIX).await.remove(0);
        let bytes = corrupt_object(&store, &name).await;
        sleep_ms(50_000).await;
        assert_eq!(store.objects.get(&name, None).await.unwrap() == bytes, is_computable);
        assert_eq!(node.has_problem(&name).await, !is_computable);

        store.objects.delete(std::slice::from_ref(&name)).await.unwrap();
        store.objects.create(&name, bytes).await.unwrap();
        sleep_ms(30_000).await;
        assert!(!node.has_problem(&name).await);
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

/// Returns the name of the last segment that `is_selected` accepts.
async fn find_last_segment(store: &Store, is_selected: impl Fn(&SegmentHeader) -> bool) -> String {
    for name in store.list_names("log/").await.into_iter().rev() {
        let bytes = store.objects.get(&name, None).await.unwrap();
        if SegmentHeader::parse(&name, &bytes).is_ok_and(|header| is_selected(&header)) {
            return name;
        }
    }
    panic!("no segment is selected");
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum LostSegment {
    UsageRecord,
    UsageRecordAndArchive,
    UncountedWrite,
    UncountedEpochStart,
}

/// The second of three terms counts nothing. The third finds a segment missing or corrupt that only the usage
/// needs. Returns that segment's name and bytes.
async fn lose_segment(store: &Store, lost: LostSegment, is_corrupt: bool) -> (Node, String, Bytes) {
    let (first, second, node) = store.start_cluster().await;
    let indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    put_slowly(&node, 40).await;
    second
        .bucket
        .set_faults(|request| request.matches("GET", ARCHIVE_PREFIX).then_some(Fault::Fail));
    node.put_key("uncounted").await;
    first.host.kill_process();
    let txid = node.put_key("uncounted").await;
    put_slowly(&node, 30).await;
    let archive_names = store.list_names(ARCHIVE_PREFIX).await;
    let name = find_last_segment(store, |header| {
        let mut records = header.control_records.iter();
        let has_record = records.any(|record| matches!(record, ControlRecord::RecordUsage(_)));
        match lost {
            LostSegment::UsageRecord => has_record,
            LostSegment::UsageRecordAndArchive => {
                has_record && UsageTotals::get_object_name(header.position) < archive_names[0]
            }
            LostSegment::UncountedWrite => header.previous.last_txid < txid,
            LostSegment::UncountedEpochStart => header.position.slot == 0,
        }
    })
    .await;
    second.host.kill_process();
    let bytes = corrupt_object(store, &name).await;
    if !is_corrupt {
        store.objects.delete(std::slice::from_ref(&name)).await.unwrap();
    }
    if lost == LostSegment::UsageRecordAndArchive {
        store.objects.delete(&archive_names).await.unwrap();
    }
    // Both run until the test ends.
    std::mem::forget((indexer, store.start_sequencer("c")));
    node.put_key("k").await;
    (node, name, bytes)
}

async fn assert_only_hours_are_lost(lost: LostSegment, is_corrupt: bool) {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(1200);
    let (node, ..) = lose_segment(&store, lost, is_corrupt).await;
    let lost_hour = Hour::round_down(node.get_time());
    let segment_name = store.list_names("log/").await.pop().unwrap();
    sleep_ms(60_000).await;
    let next_hour = wait_for_next_hour(&node).await;
    put_slowly(&node, 4).await;
    assert!(!node.has_problem("cannot record the tenants' usage").await);
    assert!(node.has_problem("had the only copy").await);
    let error = read_usage_from(&node, lost_hour).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::DataCorrupt);
    assert_eq!(read_usage_from(&node, next_hour).await.unwrap().tenants[0].write_count, 4);
    sleep_ms(1_300_000).await;
    assert!(!store.list_names("log/").await.contains(&segment_name));
}

#[tokio::test(start_paused = true)]
async fn loss_of_record_costs_only_its_hours() {
    assert_only_hours_are_lost(LostSegment::UsageRecord, false).await;
}

#[tokio::test(start_paused = true)]
async fn loss_of_record_and_archive_costs_only_its_hours() {
    assert_only_hours_are_lost(LostSegment::UsageRecordAndArchive, true).await;
}

#[tokio::test(start_paused = true)]
async fn loss_of_uncounted_write_costs_only_its_hours() {
    assert_only_hours_are_lost(LostSegment::UncountedWrite, true).await;
}

#[tokio::test(start_paused = true)]
async fn loss_of_first_segment_of_an_epoch_costs_only_its_hours() {
    assert_only_hours_are_lost(LostSegment::UncountedEpochStart, false).await;
}

#[tokio::test(start_paused = true)]
async fn segment_that_is_restored_soon_costs_no_usage() {
    for lost in [LostSegment::UsageRecord, LostSegment::UncountedWrite] {
        let store = Store::new(1);
        let (node, name, bytes) = lose_segment(&store, lost, false).await;
        sleep_ms(15_000).await;
        store.objects.create(&name, bytes).await.unwrap();
        sleep_ms(60_000).await;
        assert_eq!(read_usage(&node).await.tenants[0].write_count, 73, "{lost:?}");
        node.host.kill_process();
    }
}

async fn take_size_tasks(node: &Node, purpose: SizePurpose) -> Vec<SizeTask> {
    let (indexer, _) = node.client.get_view().shards[0].indexer.unwrap();
    node.client.send_usage_call(UsageCall::TakeSizeTasks(indexer, purpose)).await.unwrap()
}

/// Loses the archive of `lost_count` writes of 6 bytes. The retained log has one more write, a measurement at
/// its txid, and `later_count` writes after that txid. Asserts that the successor schedules one for `purpose`.
async fn assert_size_is_measured_after_loss(
    lost_count: u64,
    later_count: u64,
    purpose: SizePurpose,
) {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(60);
    let (active, _standby, node) = store.start_cluster().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    if purpose == SizePurpose::Quota {
        set_quota(&node, 1000).await;
    }
    put_slowly(&node, lost_count).await;
    sleep_ms(300_000).await;
    let txid = node.put_key("k").await;
    put_slowly(&node, later_count).await;
    report_size(&node, txid, 6 * (lost_count + 1), 6).await;
    sleep_ms(5000).await;
    active.host.kill_process();
    store.objects.delete(&store.list_names(ARCHIVE_PREFIX).await).await.unwrap();
    sleep_ms(30_000).await;
    assert!(node.has_problem("a lost archive had the only copy").await);
    let change_total = 6 * (later_count + 1);
    let tasks = take_size_tasks(&node, purpose).await;
    assert_eq!(Vec::from_iter(tasks.iter().map(|task| task.change_total)), [change_total]);

    // The new measurement is recorded, and is not repeated.
    let call = UsageCall::ReadLastTxids(vec!["acme".into()]);
    let last_txids: Vec<Txid> = node.client.send_usage_call(call).await.unwrap();
    report_size(&node, last_txids[0], change_total, 6).await;
    sleep_ms(10_000).await;
    assert!(take_size_tasks(&node, purpose).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn quota_is_checked_again_after_loss_of_archive() {
    assert_size_is_measured_after_loss(3, 0, SizePurpose::Quota).await;
}

#[tokio::test(start_paused = true)]
async fn billed_size_is_measured_again_after_loss_of_archive() {
    assert_size_is_measured_after_loss(3, 0, SizePurpose::Billing).await;
}

#[tokio::test(start_paused = true)]
async fn size_is_measured_again_if_later_writes_equal_the_lost_bytes() {
    assert_size_is_measured_after_loss(1, 1, SizePurpose::Billing).await;
}

#[tokio::test(start_paused = true)]
async fn archive_from_before_a_loss_is_not_subtracted_from_later_totals() {
    let mut store = Store::new(1);
    store.config.retention = Duration::from_secs(600);
    let (first, second, node) = store.start_cluster().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    put_slowly(&node, 3).await;
    let hour = Hour::round_up(node.get_time() + Duration::from_secs(900));
    tokio::time::sleep(hour.get_start() - node.get_time() - Duration::from_secs(30)).await;
    put_slowly(&node, 2).await;
    wait_for_next_hour(&node).await;
    put_slowly(&node, 40).await;
    let read_write_count = async || {
        let outcome = read_usage_from(&node, hour).await;
        outcome.map(|page| page.tenants[0].write_count).map_err(|error| error.get_code())
    };
    assert_eq!(read_write_count().await, Ok(40));
    let names = store.list_names(ARCHIVE_PREFIX).await;
    let hour_name = &names[names.len() - 2];
    let original_bytes = store.objects.get(hour_name, None).await.unwrap();
    first.host.kill_process();
    store.objects.delete(&names).await.unwrap();
    sleep_ms(30_000).await;
    let rebuilt_count = read_write_count().await;
    let rebuilt_bytes = store.objects.get(hour_name, None).await;

    // The original has the three expired writes, which the rebuilt totals lack.
    let replace_archive = async |bytes| {
        store.objects.delete(std::slice::from_ref(hour_name)).await.unwrap();
        store.objects.create(hour_name, bytes).await.unwrap();
    };
    replace_archive(original_bytes).await;
    second.host.kill_process();
    let _third = store.start_sequencer("c");
    sleep_ms(30_000).await;
    assert_eq!(read_write_count().await, Err(ErrorCode::DataCorrupt));
    assert_eq!(rebuilt_count, Ok(40));
    replace_archive(rebuilt_bytes.unwrap()).await;
    assert_eq!(read_write_count().await, Ok(40));
}

#[tokio::test(start_paused = true)]
async fn last_txid_does_not_decrease_while_a_successor_loads_the_usage() {
    for delayed_prefix in [ARCHIVE_PREFIX, "log/"] {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
        put_slowly(&node, 40).await;
        let txid = node.put_key("uncounted").await;
        standby.bucket.set_faults(move |request| {
            request.matches("GET", delayed_prefix).then_some(Fault::Delay(Duration::from_secs(2)))
        });
        active.host.kill_process();
        let mut answer_count = 0;
        for _ in 0..100 {
            let call = UsageCall::ReadLastTxids(vec!["acme".into()]);
            if let Ok(txids) = node.client.send_usage_call::<Vec<Txid>>(call).await {
                assert_eq!(txids, [txid; 2], "{delayed_prefix}");
                answer_count += 1;
            }
            sleep_ms(100).await;
        }
        assert!(answer_count > 0, "{delayed_prefix}");
        [standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn puts_that_wait_for_a_measurement_are_bounded() {
    const PUT_COUNT: usize = 10_000;
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let txid = node.put_key("k").await;
    node.put_key("k").await;
    set_quota(&node, 1).await;
    // The size precedes the last write, so each put needs another measurement.
    report_size(&node, txid, 6, 6).await;
    let submit_put = |_| {
        let outcome = node.submit_write(&node.create_write("acme", "k"));
        tokio::time::timeout(Duration::from_secs(1), outcome)
    };
    let outcomes = futures::future::join_all((0..PUT_COUNT).map(submit_put)).await;
    let waiting_count = outcomes.iter().filter(|outcome| outcome.is_err()).count();
    assert!(waiting_count < PUT_COUNT / 10, "{waiting_count} puts still wait");
    assert!(
        outcomes.iter().flatten().all(|each| get_error_code(each) == Some(ErrorCode::Throttled))
    );
}
