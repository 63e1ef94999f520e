//! What the protocol itself costs in time. The clock is virtual, so the results depend only on the
//! seed. `--nocapture` prints them.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use logkv_protocol::limits::MIN_BACKLOG_AGE;
use logkv_storage::testing::Fault;
use tokio::time::Instant;

use crate::support::{Node, Store, Write, get_txid, sleep_ms, start_indexer};

/// Starts a write every 5 ms, and returns the start and the end of each.
async fn time_writes(node: &Node, write_count: usize) -> Vec<(Instant, Instant)> {
    let mut writes = Vec::new();
    for _ in 0..write_count {
        let (node, start) = (node.clone(), Instant::now());
        writes.push(tokio::spawn(async move {
            node.put_key("k").await;
            (start, Instant::now())
        }));
        sleep_ms(5).await;
    }
    join_all(writes).await.into_iter().map(Result::unwrap).collect()
}

/// Between sparse writes, no later upload's check can confirm an upload.
#[tokio::test(start_paused = true)]
async fn lost_continuity_checks_delay_no_sparse_write() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let mut check_count = 0;
    active.bucket.set_faults(move |request| {
        let is_check = request.matches("HEAD", "log/") || request.matches("LIST", "log/");
        check_count += usize::from(is_check);
        (is_check && check_count % 3 == 0).then_some(Fault::Delay(Duration::from_secs(3)))
    });
    let mut latencies_ms = Vec::new();
    for _ in 0..10_000 {
        let [(start, end)] = time_writes(&node, 1).await[..] else { unreachable!() };
        latencies_ms.push((end - start).as_millis());
    }
    latencies_ms.sort();
    // A PUT alone takes 100 to 200 ms.
    let [p10, p99] = [latencies_ms[1000], latencies_ms[9900]];
    println!("lost checks: p10 {p10} ms, p99 {p99} ms");
    assert!(p10 <= 120 && p99 <= 205, "{p10} and {p99} ms");
}

/// On S3, 12.5 HEADs have the price of one PUT.
#[tokio::test(start_paused = true)]
async fn continuity_checks_take_few_requests_for_each_upload() {
    for (interval_ms, max_ratio) in [(5, 3.0), (20, 4.0), (50, 7.0), (100, 12.5), (400, 12.5)] {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        let time_write = async |index: u64| {
            sleep_ms(interval_ms * index).await;
            let start = Instant::now();
            node.put_key("k").await;
            start.elapsed().as_millis()
        };
        let mut latencies_ms = join_all((0..2000).map(time_write)).await;
        latencies_ms.sort();
        let [head_count, listing_count, put_count] = ["HEAD", "LIST", "PUT"]
            .map(|method| active.bucket.count_requests(method, "log/") as f64);
        let (ratio, listing_ratio) = (head_count / put_count, listing_count / put_count);
        let (p50, p99) = (latencies_ms[1000], latencies_ms[1980]);
        println!(
            "every {interval_ms} ms: {ratio:.2} HEADs and {listing_ratio:.2} listings for each PUT; \
             {p50} and {p99} ms"
        );
        assert!(ratio < max_ratio && listing_ratio < 2.0);
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

/// Runs 3,000 writes at random times, `writes_per_s` on average. Returns their p50 and p99 in milliseconds, and the
/// monthly price in dollars of the sequencer's requests, at S3's list prices.
async fn measure_random_writes(store: &Store, stripe_count: usize, writes_per_s: f64) -> [f64; 3] {
    let (active, standby, node) = store.start_cluster().await;
    active.bucket.set_stripe_count(stripe_count);
    let sum_prices = || {
        let prices = [("PUT", 5e-6), ("LIST", 5e-6), ("HEAD", 0.4e-6), ("GET", 0.4e-6)];
        let costs =
            prices.map(|(method, price)| active.bucket.count_requests(method, "") as f64 * price);
        costs.iter().sum::<f64>()
    };
    let (initial_dollars, mut time_s) = (sum_prices(), 0.0);
    let writes = (0..3000).map(|_| {
        time_s -= (1.0 - store.environment.get_random_fraction()).ln() / writes_per_s;
        tokio::time::sleep(Duration::from_secs_f64(time_s)).then(async |()| {
            let start = Instant::now();
            node.put_key("k").await;
            start.elapsed().as_millis()
        })
    });
    let mut latencies_ms = join_all(writes).await;
    latencies_ms.sort();
    let monthly_dollars = (sum_prices() - initial_dollars) / time_s * 30.0 * 86_400.0;
    [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    [latencies_ms[1500] as f64, latencies_ms[2970] as f64, monthly_dollars.round()]
}

#[tokio::test(start_paused = true)]
async fn small_store_pays_at_most_1000_dollars_for_requests() {
    for writes_per_s in [20.0, 100.0] {
        let mut store = Store::new(1);
        store.enable_sparse_segments();
        let [p50, p99, dollars] = measure_random_writes(&store, 1, writes_per_s).await;
        println!("{writes_per_s} writes/s: {p50} and {p99} ms, ${dollars} a month");
        assert!(p50 <= 185.0 && p99 <= 230.0 && dollars <= 1000.0);
    }
}

#[tokio::test(start_paused = true)]
async fn commits_do_not_wait_for_the_slowest_stripe() {
    let [p50, p99, _] = measure_random_writes(&Store::new(1), 24, 200.0).await;
    println!("24 stripes: {p50} and {p99} ms");
    assert!(p50 <= 195.0 && p99 <= 235.0);
}

#[tokio::test(start_paused = true)]
async fn commits_on_stripes_do_not_wait_for_slow_or_failing_heads() {
    for fault in [Fault::Delay(Duration::from_secs(1)), Fault::Fail] {
        let store = Store::new(1);
        let (active, _standby, node) = store.start_cluster().await;
        active.bucket.set_stripe_count(4);
        active.bucket.set_faults(move |request| request.matches("HEAD", "log/").then_some(fault));
        let writes = time_writes(&node, 2000).await;
        let mut latencies = Vec::from_iter(writes.iter().map(|(start, end)| *end - *start));
        latencies.sort();
        let median = latencies[latencies.len() / 2];
        println!("{fault:?}: {median:?}");
        assert!(median < Duration::from_millis(300));
    }
}

#[tokio::test(start_paused = true)]
async fn hedging_bounds_the_commit_latency() {
    for (is_degraded, is_eager, limit_ms) in
        [(false, false, 225), (false, true, 225), (true, false, 450), (true, true, 250)]
    {
        let mut store = Store::new(1);
        store.config.is_hedging_eager = is_eager;
        let (active, standby, node) = store.start_cluster().await;
        let environment = store.environment.clone();
        active.bucket.set_faults(move |_| match environment.get_random_u64() % 1000 {
            _ if !is_degraded => None,
            0 => Some(Fault::DropResponse),
            1..=10 => Some(Fault::Fail),
            index @ 11..=20 => Some(Fault::Delay(Duration::from_millis(250 * (index - 9)))),
            _ => None,
        });
        let writes = time_writes(&node, 12_000).await;
        let mut latencies: Vec<_> =
            writes.iter().map(|(start, end)| (*end - *start).as_millis()).collect();
        latencies.sort();
        let [p50, p99, p999] = [500, 990, 999].map(|rank| latencies[latencies.len() * rank / 1000]);
        let put_count = active.bucket.count_requests("PUT", "log/");
        let put_ratio = put_count as f64 / store.list_names("log/").await.len() as f64;
        println!(
            "degraded {is_degraded}, eager {is_eager}: {p50}, {p99}, {p999} ms; {put_ratio:.2} PUTs"
        );
        assert!(p99 <= limit_ms && (is_eager || put_ratio < 1.1));
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn writes_resume_within_two_seconds_of_a_failure() {
    for fault in ["kill", "pause"] {
        let mut gaps_ms = Vec::new();
        for seed in 0..100 {
            let store = Store::new(seed);
            let (active, standby, node) = store.start_cluster().await;
            let (writes, fault_instant) = futures::join!(time_writes(&node, 600), async {
                sleep_ms(2000).await;
                match fault {
                    "kill" => active.host.kill_process(),
                    _ => active.host.pause_process(),
                }
                Instant::now()
            });
            // An earlier write may be durable already, and then needs no upload by the successor.
            let later_writes = writes.into_iter().filter(|(start, _)| *start > fault_instant);
            gaps_ms.extend(later_writes.map(|(_, end)| (end - fault_instant).as_millis()).min());
            [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
        }
        gaps_ms.sort();
        println!("{fault}: median {} ms, maximum {} ms", gaps_ms[50], gaps_ms[99]);
        assert!(gaps_ms[50] <= 1200 && gaps_ms[99] <= 2000);
    }
}

#[tokio::test(start_paused = true)]
async fn planned_handoff_delays_barriers_by_at_most_100_ms_and_writes_by_500_ms() {
    let mut times_ms = [Vec::new(), Vec::new()];
    for seed in 0..20 {
        let store = Store::new(seed);
        let (active, standby, node) = store.start_cluster().await;
        let time_barrier = async |index: u64| {
            sleep_ms(1000 + 5 * index).await;
            let start = Instant::now();
            node.client.request_barrier().await;
            (start, Instant::now())
        };
        let barriers = join_all((0..500).map(time_barrier));
        let (barriers, writes, ()) = futures::join!(barriers, time_writes(&node, 700), async {
            sleep_ms(2000).await;
            active.shutdown.cancel();
        });
        assert_eq!(node.client.get_view().epoch.0, 2);
        for (times_ms, requests) in times_ms.iter_mut().zip([barriers, writes]) {
            times_ms.extend(requests.iter().map(|(start, end)| (*end - *start).as_millis()).max());
        }
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
    times_ms.iter_mut().for_each(|times_ms| times_ms.sort());
    println!("handoff: the slowest barriers and writes took {times_ms:?} ms");
    assert!(times_ms[0][19] <= 100 && times_ms[1][19] <= 500);
}

/// The sequencer reads a header for each segment that may hold the request ID of a pending write.
#[tokio::test(start_paused = true)]
async fn restart_of_everything_reads_only_the_recent_headers() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    time_writes(&node, 20_000).await;
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    let (start, restarted) = (Instant::now(), store.start_sequencer("a"));
    // With constant latencies, the duration counts the requests that are in sequence.
    restarted.bucket.disable_latency();
    restarted.bucket.set_faults(|request| {
        Some(Fault::Delay(Duration::from_millis(if request.method == "PUT" { 150 } else { 100 })))
    });
    node.put_key("k").await;
    let read_count = restarted.bucket.count_requests("GET", "log/");
    let segment_count = store.list_names("log/").await.len();
    println!("{read_count} GETs of {segment_count} segments in {:?}", start.elapsed());
    assert!(read_count < segment_count * 2 / 10 && start.elapsed() < Duration::from_secs(2));
}

#[tokio::test(start_paused = true)]
async fn standby_leaves_the_bucket_to_a_sequencer_that_recovers() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    time_writes(&node, 6000).await;
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    let restarted = ["a", "b"].map(|name| store.start_sequencer(name));
    let count_reads = || {
        let mut counts =
            restarted.each_ref().map(|process| process.bucket.count_requests("GET", "log/"));
        counts.sort();
        counts
    };
    node.put_key("k").await;
    let [standby_count, active_count] = count_reads();
    assert!(standby_count < active_count * 2 / 3, "{standby_count} and {active_count} GETs");
    time_writes(&node, 400).await;
    assert!(count_reads()[0] >= active_count * 9 / 10);
}

#[tokio::test(start_paused = true)]
async fn new_write_commits_before_most_of_the_backlog_of_an_outage() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    [active.host, standby.host].iter().for_each(|host| host.kill_process());
    let mut backlog = Vec::new();
    for _ in 0..100 {
        let write = Write { value: vec![0; 1 << 20], ..node.create_write("acme", "old") };
        backlog.push(node.submit_write(&write));
        sleep_ms(40).await;
    }
    let _restarted = store.start_sequencer("a");
    let mut new_writes = Vec::new();
    while !node.client.is_connected() {
        new_writes.push((Instant::now(), node.submit_write(&node.create_write("acme", "new"))));
        sleep_ms(10).await;
    }
    new_writes.retain(|(start, _)| start.elapsed() < MIN_BACKLOG_AGE);
    assert!(new_writes.len() > 50, "the start took only {} intervals", new_writes.len());
    let new_txids = join_all(new_writes.into_iter().map(|(_, write)| write)).await;
    let last_txid = new_txids.into_iter().map(get_txid).max().unwrap();
    let txids = join_all(backlog).await.into_iter().map(get_txid);
    let later_count = txids.filter(|other| *other > last_txid).count();
    assert!(later_count > 50, "only {later_count} of 100 old writes followed the new ones");
}
