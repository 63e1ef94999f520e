//! The bound on the tail, and fairness among tenants.

use std::time::Duration;

use futures::future::join_all;
use logkv_feed::{Commit, NodeReport, ReplicaProgress, ShardReport, WriteOutcome};
use logkv_log::shard::ShardId;
use logkv_log::state::SettingsChange;
use logkv_protocol::v1::TenantLimits;
use logkv_protocol::{ErrorCode, TenantHash};
use logkv_storage::testing::Fault;
use tokio::time::Instant;

use crate::support::{Node, Sequencer, Store, get_error_code, sleep_ms, start_indexer};

const MAX_TAIL_RECORDS: u64 = 10_000;
/// An upload and one hedge, on virtual time.
const UNDELAYED_LATENCY: Duration = Duration::from_millis(250);
/// What that leaves for the time before the slowest upload.
const UNDELAYED_ADMISSION_TIME: Duration = Duration::from_millis(50);

/// A commit also waits for a check of the log, whose latency could pass for backpressure. So each test runs with both
/// variants, which tell a delayed write in different ways.
#[derive(Clone, Copy, Debug)]
enum SequencerReads {
    /// A write is delayed unless it is acknowledged within [`UNDELAYED_LATENCY`].
    Instant,
    /// They take 20 to 200 ms. A write is delayed unless its commit time is within [`UNDELAYED_ADMISSION_TIME`].
    Slow,
}

const SEQUENCER_READS: [SequencerReads; 2] = [SequencerReads::Instant, SequencerReads::Slow];

/// The number of writes that were committed at once, committed after a delay, and throttled.
#[derive(Debug, Default, PartialEq)]
struct Outcomes {
    prompt: usize,
    delayed: usize,
    throttled: usize,
}

/// Writes at `rate_per_s` for `duration_s`, to each of `tenants` in turn.
async fn send_writes(
    (node, reads): (&Node, SequencerReads),
    tenants: &[String],
    rate_per_s: u64,
    duration_s: u64,
) -> Outcomes {
    let mut writes = Vec::new();
    for (index, tenant) in (0..rate_per_s * duration_s).zip(tenants.iter().cycle()) {
        let (start, write) = (Instant::now(), node.submit_write(&node.create_write(tenant, "k")));
        let send_time = node.get_time();
        writes.push(tokio::spawn(async move { (write.await, send_time, start.elapsed()) }));
        if (index + 1) % (rate_per_s / 100) == 0 {
            sleep_ms(10).await;
        }
    }
    let mut outcomes = Outcomes::default();
    for write in writes {
        let (outcome, send_time, latency) = write.await.unwrap();
        let is_prompt = |commit: &Commit| match reads {
            SequencerReads::Instant => latency < UNDELAYED_LATENCY,
            SequencerReads::Slow => commit.time - send_time < UNDELAYED_ADMISSION_TIME,
        };
        match &outcome {
            WriteOutcome::Committed(commit) if is_prompt(commit) => outcomes.prompt += 1,
            WriteOutcome::Committed(_) => outcomes.delayed += 1,
            _ => {
                assert_eq!(get_error_code(&outcome), Some(ErrorCode::Throttled));
                outcomes.throttled += 1;
            }
        }
    }
    outcomes
}

/// Returns tenants of the lower or the upper half of the hashes.
fn list_tenants(half: u64, tenant_count: usize) -> Vec<String> {
    let names = (0..).map(|index| format!("t{index}"));
    let is_in_half = |name: &String| TenantHash::from_name(name.as_bytes()).0 >> 63 == half;
    names.filter(is_in_half).take(tenant_count).collect()
}

fn create_store() -> Store {
    let mut store = Store::new(1);
    (store.config.shard_count, store.config.max_tail_size.record_count) = (2, MAX_TAIL_RECORDS);
    store
}

/// The sequencers' PUTs take 100 to 200 ms.
async fn start_cluster(store: &Store, reads: SequencerReads) -> (Sequencer, Sequencer, Node) {
    println!("the sequencers' reads are {reads:?}");
    let (active, standby, node) = store.start_cluster().await;
    if let SequencerReads::Instant = reads {
        for Sequencer { bucket, .. } in [&active, &standby] {
            let environment = store.environment.clone();
            bucket.disable_latency();
            bucket.set_faults(move |request| {
                let latency_s = 0.1 + 0.1 * environment.get_random_fraction();
                (request.method == "PUT")
                    .then_some(Fault::Delay(Duration::from_secs_f64(latency_s)))
            });
        }
    }
    (active, standby, node)
}

#[tokio::test(start_paused = true)]
async fn stalled_shard_is_slowed_then_refused_and_recovers_while_the_other_notices_nothing() {
    for reads in SEQUENCER_READS {
        let store = create_store();
        let (active, standby, node) = start_cluster(&store, reads).await;
        let (routes, tenants) =
            (node.client.get_view().shards.clone(), [0, 1].map(|i| list_tenants(i, 20)));
        let _indexer = start_indexer(&node, routes[1].id);
        let stall = async {
            let early = send_writes((&node, reads), &tenants[0], 1000, 4).await;
            assert_eq!((early.delayed, early.throttled), (0, 0));
            let middle = send_writes((&node, reads), &tenants[0], 1000, 1).await;
            assert!(middle.delayed > 400 && middle.throttled == 0, "{middle:?}");
            let late = send_writes((&node, reads), &tenants[0], 1000, 20).await;
            assert!(late.throttled > 15_000, "{late:?}");
            assert!(node.client.get_status().await.unwrap().tail_record_count < MAX_TAIL_RECORDS);
            let _indexer = start_indexer(&node, routes[0].id);
            sleep_ms(1500).await;
            assert_eq!(send_writes((&node, reads), &tenants[0], 1000, 5).await.prompt, 5000);
        };
        let (other, ()) = futures::join!(send_writes((&node, reads), &tenants[1], 1000, 30), stall);
        assert_eq!(other.prompt, 30_000, "{other:?}");
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn burst_after_an_outage_refuses_no_write_of_a_light_tenant() {
    let (store, reads) = (create_store(), SequencerReads::Instant);
    let (_active, _standby, node) = start_cluster(&store, reads).await;
    let tenants = list_tenants(0, 2);
    send_writes((&node, reads), &tenants[..1], 100, 1).await;
    // Nothing is written or flushed, as while the nodes are paused.
    sleep_ms(12_000).await;
    let light = (0..60).map(async |index| {
        sleep_ms(50 * index).await;
        get_error_code(&node.submit_write(&node.create_write(&tenants[1], "k")).await)
    });
    let (heavy, light_errors) =
        futures::join!(send_writes((&node, reads), &tenants[..1], 10_000, 3), join_all(light));
    assert!(heavy.throttled > 10_000, "{heavy:?}");
    assert_eq!(light_errors, [None; 60]);
}

#[tokio::test(start_paused = true)]
async fn tail_never_exceeds_its_bound() {
    for reads in SEQUENCER_READS {
        let store = create_store();
        let (active, standby, node) = start_cluster(&store, reads).await;
        let outcomes =
            send_writes((&node, reads), &[0, 1].map(|i| list_tenants(i, 50)).concat(), 20_000, 2)
                .await;
        let record_count = node.client.get_status().await.unwrap().tail_record_count;
        assert!(
            (MAX_TAIL_RECORDS / 2..=MAX_TAIL_RECORDS).contains(&record_count),
            "{record_count}"
        );
        assert_eq!(store.read_log().await.len(), outcomes.prompt + outcomes.delayed);
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn tails_stay_within_the_smallest_capacity_of_the_connected_nodes() {
    const CAPACITY_BYTES: u64 = 50_000;
    let (store, reads) = (create_store(), SequencerReads::Instant);
    let (_active, _standby, node) = start_cluster(&store, reads).await;
    let small_node = store.start_node("small").await;
    for (node, capacity_bytes) in [(&node, 100 * CAPACITY_BYTES), (&small_node, CAPACITY_BYTES)] {
        let tail_capacity_bytes = Some(capacity_bytes);
        node.client.report_status(NodeReport { tail_capacity_bytes, ..NodeReport::default() });
    }
    sleep_ms(2000).await;
    let tenants = [0, 1].map(|half| list_tenants(half, 50)).concat();
    let outcomes = send_writes((&node, reads), &tenants, 1000, 3).await;
    let size_bytes = node.client.get_status().await.unwrap().tail_size_bytes;
    assert!((CAPACITY_BYTES / 2..=CAPACITY_BYTES).contains(&size_bytes), "{size_bytes}");
    assert!(outcomes.throttled > 0, "{outcomes:?}");
    small_node.host.kill_process();
    sleep_ms(3000).await;
    assert_eq!(send_writes((&node, reads), &tenants, 1000, 1).await.prompt, 1000);
}

#[tokio::test(start_paused = true)]
async fn keys_of_every_shard_count_once_against_the_tail_capacity() {
    const RECORD_CAPACITY_BYTES: u64 = 50_000;
    let (store, reads) = (create_store(), SequencerReads::Instant);
    let (_active, _standby, node) = start_cluster(&store, reads).await;
    let other_node = store.start_node("other").await;
    for (node, shard_ids) in [(&node, [0, 1]), (&other_node, [1, 2])] {
        node.client.report_status(NodeReport {
            tail_capacity_bytes: Some(RECORD_CAPACITY_BYTES + 3 * 30_000),
            tail_key_bytes: shard_ids.map(|id| (ShardId(id), 30_000)).into(),
            ..NodeReport::default()
        });
    }
    sleep_ms(2000).await;
    let tenants = [0, 1].map(|half| list_tenants(half, 50)).concat();
    send_writes((&node, reads), &tenants, 1000, 3).await;
    let size_bytes = node.client.get_status().await.unwrap().tail_size_bytes;
    assert!((35_001..=RECORD_CAPACITY_BYTES).contains(&size_bytes), "{size_bytes}");
}

#[tokio::test(start_paused = true)]
async fn flooding_tenant_is_throttled_while_light_tenants_of_its_shard_are_not() {
    for reads in SEQUENCER_READS {
        let store = create_store();
        let (active, standby, node) = start_cluster(&store, reads).await;
        let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
        let tenants = list_tenants(0, 200);
        let (flood, light) = futures::join!(
            send_writes((&node, reads), &tenants[..1], 15_000, 10),
            send_writes((&node, reads), &tenants[1..], 300, 10),
        );
        assert!((15_000..50_000).contains(&flood.throttled), "{flood:?}");
        assert_eq!(light.prompt, 3000, "{light:?}");
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn heaviest_tenants_share_the_rate_of_a_lagging_replica_and_no_refused_write_is_logged() {
    let (mut store, reads) = (Store::new(1), SequencerReads::Instant);
    // The lowest rate follows this bound.
    store.config.max_tail_size.size_bytes = 100 << 20;
    let (_active, _standby, node) = start_cluster(&store, reads).await;
    let (id, tenants) = (node.client.get_view().shards[0].id, list_tenants(0, 12));
    let report_progress = async |is_behind, applied_bytes_per_s| {
        let progress = ReplicaProgress { is_behind, applied_bytes_per_s, ..<_>::default() };
        node.client.report_status(NodeReport {
            shards: [(id, ShardReport::default())].into(),
            progress: [(id, progress)].into(),
            ..NodeReport::default()
        });
        sleep_ms(500).await;
    };
    let first_count = send_writes((&node, reads), &tenants[..1], 1000, 1).await.prompt;
    // Two thirds of it are 1,000 writes a second.
    report_progress(true, node.client.get_status().await.unwrap().tail_size_bytes * 3 / 2).await;
    let (heaviest, heavy, light) = futures::join!(
        send_writes((&node, reads), &tenants[..1], 5000, 10),
        send_writes((&node, reads), &tenants[1..2], 1000, 10),
        send_writes((&node, reads), &tenants[2..], 200, 10),
    );
    assert_eq!(light.prompt, 2000, "{light:?}");
    // Each gets 400 a second, and 500 more in the second after the end.
    let counts = [heaviest, heavy].map(|outcomes| outcomes.prompt + outcomes.delayed);
    assert!(counts.iter().all(|count| (4200..4800).contains(count)), "{counts:?}");
    assert_eq!(store.read_log().await.len(), first_count + 2000 + counts[0] + counts[1]);
    report_progress(false, 0).await;
    assert_eq!(send_writes((&node, reads), &tenants[..1], 5000, 1).await.prompt, 5000);
}

#[tokio::test(start_paused = true)]
async fn tenant_limit_applies_to_its_tenant_only_and_survives_a_takeover() {
    for reads in SEQUENCER_READS {
        let store = create_store();
        let (active, standby, node) = start_cluster(&store, reads).await;
        let limits = TenantLimits { writes_per_s: Some(100), ..TenantLimits::default() };
        let change = SettingsChange::SetTenantLimits { tenant: "limited".into(), limits };
        node.client.change_settings(change).await.unwrap();
        for _ in 0..2 {
            let limited = send_writes((&node, reads), &["limited".into()], 500, 4).await;
            assert!((480..=510).contains(&limited.prompt), "{limited:?}");
            assert_eq!(send_writes((&node, reads), &["other".into()], 500, 1).await.prompt, 500);
            active.host.kill_process();
            node.put_key("k").await;
        }
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

/// The rate is a tenth of the bound per second, as the default bound is of 120,000 writes/s.
#[tokio::test(start_paused = true)]
async fn stall_of_every_shard_slows_then_refuses_and_recovers_without_oscillating() {
    for reads in SEQUENCER_READS {
        let mut store = create_store();
        store.config.shard_count = 16;
        let (active, standby, node) = start_cluster(&store, reads).await;
        let tenants: Vec<_> = (0..200).map(|index| format!("t{index}")).collect();
        let (mut indexers, mut seconds) = (Vec::new(), Vec::new());
        for second in 0..40 {
            if second == 30 {
                let routes = node.client.get_view().shards.clone();
                indexers.extend(routes.iter().map(|route| start_indexer(&node, route.id)));
            }
            let record_count = node.client.get_status().await.unwrap().tail_record_count;
            let (node, tenants) = (node.clone(), tenants.clone());
            let writes =
                tokio::spawn(async move { send_writes((&node, reads), &tenants, 1000, 1).await });
            seconds.push((record_count, writes));
            sleep_ms(1000).await;
        }
        for (second, (record_count, writes)) in seconds.into_iter().enumerate() {
            let outcomes = writes.await.unwrap();
            println!("second {second}: tail {record_count}, {outcomes:?}");
            assert!(record_count <= MAX_TAIL_RECORDS);
            match second {
                ..5 | 32.. => assert_eq!(outcomes.prompt, 1000),
                7 => assert!(outcomes.delayed > 500 && outcomes.throttled == 0),
                15..29 => assert_eq!(outcomes.throttled, 1000),
                _ => {}
            }
        }
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}
