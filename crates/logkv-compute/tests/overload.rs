//! Clients that read responses more slowly than they request them, in virtual time.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc;
use logkv_compute::{MemoryLimits, Node, NodeConfig, Session};
use logkv_log::ClusterSecrets;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{ErrorCode, v1};
use logkv_runtime::Environment;
use logkv_runtime::testing::TestNetwork;
use logkv_sequencer::{SequencerConfig, run_sequencer};
use logkv_storage::{BucketClient, CacheConfig, CacheDirectory, MemoryBucket};
use prost::Message;
use tempfile::TempDir;

const ADMIN_TOKEN: &str = "admin-token-of-the-overload-test";
const TENANT_COUNT: u64 = 20;
const HEAVY_VALUE_BYTES: usize = 100_000;
/// The client reads 100 heavy responses a second.
const RESPONSE_BYTES_PER_S: f64 = 100.0 * HEAVY_VALUE_BYTES as f64;
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
const BATCH_COUNT: u64 = 2000;
const HEAVY_REQUESTS_PER_BATCH: u64 = 20;
const FRAME_HEADER_BYTES: usize = 5;

async fn start_node(environment: &Environment, cache_directory: &TempDir) -> (Node, Session) {
    let bucket = Arc::new(MemoryBucket::new(environment.clone()));
    let bucket = BucketClient::new(environment.clone(), bucket);
    let listener = environment.get_network().listen("host").await.unwrap();
    let config = SequencerConfig { is_single_host: true, ..SequencerConfig::new("host".into()) };
    tokio::spawn(run_sequencer(
        bucket.clone(),
        listener,
        config,
        ClusterSecrets::from_seed(1),
        Default::default(),
    ));
    let cache = CacheConfig {
        directories: vec![CacheDirectory::new(cache_directory.path(), 1 << 30)],
        memory_capacity_bytes: 64 << 20,
        chunk_size_bytes: 64 << 10,
    };
    let mut config = NodeConfig::new("http://node:1".into(), cache, ClusterSecrets::from_seed(1));
    config.admin_token = Some(ADMIN_TOKEN.into());
    config.watch_buffer_bytes = 64 << 10;
    let node = Node::start(bucket, config).await.unwrap();
    environment.sleep(Duration::from_secs(2)).await;
    (node.clone(), node.open_session(ADMIN_TOKEN).unwrap())
}

async fn put_heavy_value(session: &Session) -> u64 {
    let mutations = vec![v1::Mutation::put("key", vec![0; HEAVY_VALUE_BYTES])];
    let write = v1::TransactRequest { tenant: "heavy".into(), mutations, ..Default::default() };
    session.transact(write).await.unwrap().txid
}

#[derive(Debug, Default)]
struct Totals {
    served_count: u64,
    throttled_count: u64,
    max_latency: Duration,
}

/// Sends 20 times as many `heavy_operation`s as the client can read, and a get of another tenant in
/// each batch. Returns the heavy and the light totals of the batches from `first_batch_index` on.
async fn run_flood(
    heavy_operation: Operation,
    first_batch_index: u64,
    start_delay: Duration,
) -> [Totals; 2] {
    let environment = TestNetwork::new(1).create_host("host").get_environment();
    let cache_directory = TempDir::new().unwrap();
    let (_, session) = start_node(&environment, &cache_directory).await;
    put_heavy_value(&session).await;
    environment.sleep(start_delay).await;

    let (sender, requests) = mpsc::unbounded();
    let mut frames = session.run_pipeline(requests.boxed());
    let start = environment.get_instant();
    let get_send_instant = move |batch_index: u64| start + BATCH_INTERVAL * batch_index as u32;
    let sender_environment = environment.clone();
    environment.spawn(async move {
        for batch_index in 0..BATCH_COUNT {
            sender_environment.sleep_until(get_send_instant(batch_index)).await;
            let light_operation = create_get(&format!("light-{}", batch_index % TENANT_COUNT));
            let requests = (0..=HEAVY_REQUESTS_PER_BATCH).map(|index| v1::Request {
                id: batch_index * 100 + index,
                operation: Some(
                    [&heavy_operation, &light_operation][usize::from(index == 0)].clone(),
                ),
            });
            let batch = v1::RequestBatch { requests: requests.collect(), ..Default::default() };
            sender.unbounded_send(Ok(batch.encode_to_vec().into())).unwrap();
        }
    });
    let mut totals = <[Totals; 2]>::default();
    while let Some(frame) = frames.next().await.transpose().unwrap() {
        environment.sleep(Duration::from_secs_f64(frame.len() as f64 / RESPONSE_BYTES_PER_S)).await;
        let responses = v1::ResponseBatch::decode(&frame[FRAME_HEADER_BYTES..]).unwrap().responses;
        for response in responses.iter().filter(|response| response.id / 100 >= first_batch_index) {
            let totals = &mut totals[usize::from(response.id % 100 == 0)];
            let latency = environment.get_instant() - get_send_instant(response.id / 100);
            totals.max_latency = totals.max_latency.max(latency);
            match &response.outcome {
                Some(Outcome::Error(error)) => {
                    assert_eq!(error.code(), ErrorCode::Throttled, "{error:?}");
                    totals.throttled_count += 1;
                }
                _ => totals.served_count += 1,
            }
        }
    }
    totals
}

fn create_get(tenant: &str) -> Operation {
    Operation::Get(v1::GetRequest { tenant: tenant.into(), key: "key".into(), as_of: None })
}

#[tokio::test(start_paused = true)]
async fn flood_of_gets_is_throttled_to_the_capacity_and_the_delay_stays_bounded() {
    // The delay shifts the flood against the interval of 100 ms in which usage decays.
    for start_delay in [0, 20, 40, 60, 80].map(Duration::from_millis) {
        let [heavy, light] = run_flood(create_get("heavy"), BATCH_COUNT / 2, start_delay).await;
        assert!(heavy.served_count >= 900 && heavy.throttled_count > 0, "{heavy:?}");
        assert_eq!(light.served_count, BATCH_COUNT / 2, "{light:?}");
        // The outbox alone holds 0.84 s of responses.
        assert!(light.max_latency < Duration::from_millis(1500), "{light:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn flood_of_large_scans_does_not_delay_gets_even_at_its_start() {
    let scan = v1::ScanRequest { tenant: "heavy".into(), limit: Some(1000), ..Default::default() };
    let [heavy, light] = run_flood(Operation::Scan(scan), 0, Duration::ZERO).await;
    assert!(heavy.served_count >= 1800 && heavy.throttled_count > 0, "{heavy:?}");
    assert_eq!(light.served_count, BATCH_COUNT, "{light:?}");
    assert!(light.max_latency < Duration::from_millis(200), "{light:?}");
}

#[tokio::test(start_paused = true)]
async fn replay_whose_stalled_page_was_discarded_continues_without_a_gap() {
    let environment = TestNetwork::new(1).create_host("host").get_environment();
    let cache_directory = TempDir::new().unwrap();
    let (_, session) = start_node(&environment, &cache_directory).await;
    let mut expected = Vec::new();
    for _ in 0..30 {
        expected.push(put_heavy_value(&session).await);
    }
    // Each replay stops after its first transactions, with the rest of a page of 3 MB.
    let (start, mut replays) = (environment.get_instant(), Vec::new());
    for _ in 0..5 {
        let request = v1::HistoryRequest { tenant: "heavy".into(), ..Default::default() };
        let mut batches = session.history(request).await.unwrap().skip(1);
        replays.push(futures::stream::iter(batches.next().await).chain(batches));
    }
    assert!(environment.get_instant() - start >= Duration::from_secs(2), "no read waited");
    for batches in replays {
        let batches: Vec<_> = batches.map(|batch| batch.unwrap().decode_batch()).collect().await;
        let transactions = batches.iter().flat_map(|batch| &batch.transactions);
        assert_eq!(Vec::from_iter(transactions.map(|transaction| transaction.txid)), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn node_throttles_deep_pipelines_only_above_its_hard_memory_limit() {
    let environment = TestNetwork::new(1).create_host("host").get_environment();
    let cache_directory = TempDir::new().unwrap();
    let (node, session) = start_node(&environment, &cache_directory).await;
    let limits = MemoryLimits::new(12 << 30);
    let hard_limit_bytes = (17 << 30) + (256 << 20);
    for (allocated_bytes, expected_count) in [(hard_limit_bytes + 1, 5000), (hard_limit_bytes, 0)] {
        node.enforce_memory_limits(limits, allocated_bytes);
        let request = v1::Request { id: 0, operation: Some(create_get("light")) };
        let batch = v1::RequestBatch { requests: vec![request; 5000], ..Default::default() }
            .encode_to_vec();
        let requests = futures::stream::iter([Ok(batch.clone().into()), Ok(batch.into())]);
        let frames: Vec<_> = session.run_pipeline(requests.boxed()).collect().await;
        let decode =
            |frame: &[u8]| v1::ResponseBatch::decode(&frame[FRAME_HEADER_BYTES..]).unwrap();
        let responses = frames.into_iter().flat_map(|frame| decode(&frame.unwrap()).responses);
        let errors =
            responses.filter(|response| matches!(response.outcome, Some(Outcome::Error(_))));
        assert_eq!(errors.count(), expected_count);
    }
}

/// Sends a backlog whose responses take the client 5 s, and then a new get in each interval. Returns the
/// time until each request was answered and whether it succeeded, first for the backlog.
async fn run_backlog(timeout_ms: u32) -> [Vec<(Duration, bool)>; 2] {
    const REQUEST_COUNT: u64 = 500;
    let environment = TestNetwork::new(1).create_host("host").get_environment();
    let cache_directory = TempDir::new().unwrap();
    let (_, session) = start_node(&environment, &cache_directory).await;
    put_heavy_value(&session).await;
    let (start, clock) = (environment.get_instant(), environment.clone());
    let get_send_instant =
        move |id: u64| start + BATCH_INTERVAL * id.saturating_sub(REQUEST_COUNT) as u32;
    let requests = futures::stream::iter(0..2 * REQUEST_COUNT).then(move |id| {
        let (is_backlog, delay) = (id < REQUEST_COUNT, clock.sleep_until(get_send_instant(id)));
        let operation = Some(create_get(if is_backlog { "heavy" } else { "light" }));
        let requests = vec![v1::Request { id, operation }];
        let batch = v1::RequestBatch { requests, timeout_ms, is_backlog, ..Default::default() };
        async move {
            delay.await;
            Ok(batch.encode_to_vec().into())
        }
    });
    let (mut frames, mut outcomes) =
        (session.run_pipeline(requests.boxed()), [Vec::new(), Vec::new()]);
    while let Some(frame) = frames.next().await.transpose().unwrap() {
        environment.sleep(Duration::from_secs_f64(frame.len() as f64 / RESPONSE_BYTES_PER_S)).await;
        for response in v1::ResponseBatch::decode(&frame[FRAME_HEADER_BYTES..]).unwrap().responses {
            let latency = environment.get_instant() - get_send_instant(response.id);
            let is_served = matches!(response.outcome, Some(Outcome::Get(_)));
            outcomes[usize::from(response.id >= REQUEST_COUNT)].push((latency, is_served));
        }
    }
    outcomes
}

#[tokio::test(start_paused = true)]
async fn backlog_is_served_whole_and_does_not_delay_new_reads() {
    let [backlog, new] = run_backlog(15_000).await;
    assert_eq!(backlog.iter().chain(&new).filter(|(_, is_served)| *is_served).count(), 1000);
    let max_latency = new.iter().max().unwrap().0;
    assert!(max_latency < Duration::from_millis(150), "a new read took {max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn queued_reads_are_dropped_at_their_timeout() {
    let [backlog, _] = run_backlog(1000).await;
    let served_count = backlog.iter().filter(|(_, is_served)| *is_served).count();
    assert!(
        (90..120).contains(&served_count) && backlog.len() == 500,
        "{served_count} were served"
    );
}

/// Sends `batch_count` batches of heavy gets and one put each, `interval` apart. Returns the number of refused
/// gets and of refused puts, after it has checked that exactly the acknowledged puts have an effect.
async fn count_refusals(batch_count: u64, interval: Duration) -> [usize; 2] {
    let environment = TestNetwork::new(1).create_host("host").get_environment();
    let cache_directory = TempDir::new().unwrap();
    let (_, session) = start_node(&environment, &cache_directory).await;
    put_heavy_value(&session).await;
    let (start, clock) = (environment.get_instant(), environment.clone());
    let requests = futures::stream::iter(0..batch_count).then(move |batch_index| {
        let (tenant, key) = ("heavy".into(), format!("put-{batch_index}"));
        let put = Operation::Put(v1::PutRequest { tenant, key, ..Default::default() });
        let operations = std::iter::once(put).chain(vec![create_get("heavy"); 5]);
        let requests = (batch_index * 100..).zip(operations);
        let requests = requests.map(|(id, each)| v1::Request { id, operation: Some(each) });
        let batch = v1::RequestBatch { requests: requests.collect(), ..Default::default() };
        let delay = clock.sleep_until(start + interval * batch_index as u32);
        async move {
            delay.await;
            Ok(batch.encode_to_vec().into())
        }
    });
    let (mut frames, mut responses) = (session.run_pipeline(requests.boxed()), Vec::new());
    while let Some(frame) = frames.next().await.transpose().unwrap() {
        environment.sleep(Duration::from_secs_f64(frame.len() as f64 / RESPONSE_BYTES_PER_S)).await;
        responses
            .extend(v1::ResponseBatch::decode(&frame[FRAME_HEADER_BYTES..]).unwrap().responses);
    }
    assert_eq!(responses.len() as u64, 6 * batch_count);
    let mut refusal_counts = [0; 2];
    for v1::Response { id, outcome } in responses {
        let is_refused = match outcome.unwrap() {
            Outcome::Error(error) => {
                assert_eq!(error.code(), ErrorCode::Throttled, "{error:?}");
                true
            }
            _ => false,
        };
        refusal_counts[usize::from(id % 100 == 0)] += usize::from(is_refused);
        if id % 100 == 0 {
            let (tenant, key) = ("heavy".into(), format!("put-{}", id / 100));
            let response = session.get(v1::GetRequest { tenant, key, as_of: None }).await.unwrap();
            assert_eq!(response.value.is_none(), is_refused, "request {id}");
        }
    }
    refusal_counts
}

#[tokio::test(start_paused = true)]
async fn burst_of_three_seconds_of_work_is_served_whole() {
    assert_eq!(count_refusals(60, BATCH_INTERVAL / 2).await, [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn write_that_an_overload_refuses_has_no_effect() {
    let refusal_counts = count_refusals(500, BATCH_INTERVAL).await;
    assert!(refusal_counts.iter().all(|count| *count > 0), "{refusal_counts:?}");
}
