//! Commit times and ages across pauses, moves, restarts and upgrades of sequencers.

use std::time::Duration;

use logkv_feed::{Commit, WriteOutcome};
use logkv_log::state::{SettingsChange, TenantChange};
use logkv_protocol::{RequestId, Timestamp, Txid};
use logkv_storage::testing::Fault;
use tokio::time::Instant;

use crate::settings::set_retention;
use crate::support::{Node, Sequencer, Store, get_error_code, sleep_ms, wait_until};

/// Writes with a request ID on the store's clock, as the clients do.
async fn commit_write(store: &Store, node: &Node) -> Commit {
    node.client.request_barrier().await;
    let mut write = node.create_write("acme", "k");
    write.request_id =
        RequestId::new(node.client.get_store_time(), store.environment.get_random_u128());
    let outcome = node.submit_write(&write).await;
    let WriteOutcome::Committed(commit) = outcome else { panic!("{outcome:?}") };
    commit
}

/// Asserts that a new write is dated between its request and its reply, on the node's wall clock.
async fn assert_true_commit_time(store: &Store, node: &Node) {
    let start_time = node.get_time();
    let (time, end_time) = (commit_write(store, node).await.time, node.get_time());
    assert!((start_time..=end_time).contains(&time), "{time} is not in {start_time}..{end_time}");
}

/// A write, from which a time to live would count.
struct AgedWrite {
    start_instant: Instant,
    timer_time: Timestamp,
}

impl AgedWrite {
    async fn commit(store: &Store, node: &Node) -> Self {
        let start_instant = Instant::now();
        let time = commit_write(store, node).await.time;
        node.client.request_barrier().await;
        Self { start_instant, timer_time: time - node.client.get_view().settings.clock_offset }
    }

    /// Asserts that the age on the timer clock is at most the true age, and at most `max_lag_s` below it.
    async fn assert_age(&self, store: &Store, node: &Node, max_lag_s: u64) {
        self.assert_age_within(store, node, Duration::from_secs(max_lag_s)).await;
    }

    async fn assert_age_within(&self, store: &Store, node: &Node, max_lag: Duration) {
        node.client.request_barrier().await;
        sleep_ms(5000).await;
        let age = Self::commit(store, node).await.timer_time - self.timer_time;
        let true_age = self.start_instant.elapsed();
        let expected = true_age.saturating_sub(max_lag)..=true_age;
        assert!(expected.contains(&age), "the age is {age:?}; expected {expected:?}");
    }
}

pub fn step_wall_clocks(store: &Store, sequencers: [&Sequencer; 2], node: &Node, offset_s: i64) {
    let hosts = [&store.host, &sequencers[0].host, &sequencers[1].host, &node.host];
    hosts.iter().for_each(|host| host.set_wall_offset(offset_s));
}

#[tokio::test(start_paused = true)]
async fn return_to_an_earlier_host_adds_no_idle_time() {
    let store = Store::new(1);
    // As if it truncated its times, which puts a claim before the last commit.
    store.host.set_wall_offset(-1);
    let (first, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.put_key("k").await;
    sleep_ms(110_000).await;
    first.host.kill_process();
    let second = store.start_sequencer("b");
    node.put_key("k").await;
    let write = AgedWrite::commit(&store, &node).await;
    second.host.kill_process();
    let _returned = store.start_sequencer("a");
    sleep_ms(5000).await;
    assert_true_commit_time(&store, &node).await;
    write.assert_age(&store, &node, 3).await;
}

#[tokio::test(start_paused = true)]
async fn shared_boot_id_with_a_higher_uptime_moves_no_clock() {
    let store = Store::new(1);
    sleep_ms(1_000_000).await;
    let first = store.start_sequencer("a");
    first.host.resume_process(Duration::from_secs(900));
    first.host.set_wall_offset(900);
    let node = store.start_node("node").await;
    let write = AgedWrite::commit(&store, &node).await;
    first.host.kill_process();
    // As if it truncated its times, which puts the claim before the last commit.
    store.host.set_wall_offset(-2);
    let _clone = store.start_sequencer("a");
    // No monotonic clock has measured the downtime, so the age omits it.
    let (downtime, ()) = futures::join!(
        async {
            node.put_key("k").await;
            write.start_instant.elapsed()
        },
        sleep_ms(5000)
    );
    assert_true_commit_time(&store, &node).await;
    write.assert_age_within(&store, &node, downtime).await;
}

#[tokio::test(start_paused = true)]
async fn downtime_counts_as_age_on_the_host_of_a_sequencer_or_standby() {
    for name in ["a", "b"] {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        sleep_ms(3000).await;
        let write = AgedWrite::commit(&store, &node).await;
        [active.host, standby.host].iter().for_each(|host| host.kill_process());
        sleep_ms(100_000).await;
        let restarted = store.start_sequencer(name);
        write.assert_age(&store, &node, 1).await;
        [restarted.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn step_whose_record_is_not_committed_adds_no_age() {
    let mut store = Store::new(1);
    (store.config.retention, store.config.max_clock_step) =
        (Duration::from_secs(300), Duration::MAX);
    let (active, standby, node) = store.start_cluster().await;
    let write = AgedWrite::commit(&store, &node).await;
    active.bucket.set_faults(|request| request.matches("PUT", "log/").then_some(Fault::Fail));
    step_wall_clocks(&store, [&active, &standby], &node, 600);
    wait_until(10, || node.client.get_store_time() + Duration::from_secs(5) > node.get_time())
        .await;
    sleep_ms(200).await;
    active.host.kill_process();
    sleep_ms(3000).await;
    write.assert_age(&store, &node, 10).await;
    assert_eq!(node.client.get_floor_txid(), Txid::ZERO);
}

#[tokio::test(start_paused = true)]
async fn standby_that_was_paused_backdates_no_commit() {
    for seed in 0..8 {
        let store = Store::new(seed);
        let (active, standby, node) = store.start_cluster().await;
        sleep_ms(5000 + 5 * seed).await;
        standby.host.pause_process();
        sleep_ms(300).await;
        active.host.kill_process();
        sleep_ms(300_000).await;
        standby.host.resume_process(Duration::ZERO);
        assert_true_commit_time(&store, &node).await;
        [standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn pause_during_a_claim_admits_no_wrong_wall_clock() {
    let store = Store::new(1);
    let (active, node) = (store.start_sequencer("a"), store.start_node("node").await);
    let write = AgedWrite::commit(&store, &node).await;
    active.host.kill_process();
    let successor = store.start_sequencer("b");
    successor.host.set_wall_offset(40);
    let mut delay = Some(Fault::Delay(Duration::from_millis(39_500)));
    successor
        .bucket
        .set_faults(move |request| delay.take_if(|_| request.matches("PUT", "epochs/")));
    wait_until(10, || successor.bucket.count_requests("PUT", "epochs/") > 0).await;
    successor.host.pause_process();
    sleep_ms(40_000).await;
    successor.host.resume_process(Duration::ZERO);
    let lead = commit_write(&store, &node).await.time - node.get_time();
    assert_eq!(lead, Duration::ZERO);
    write.assert_age(&store, &node, 45).await;
}

#[tokio::test(start_paused = true)]
async fn small_step_of_a_wall_clock_adds_no_age() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    active.host.set_wall_offset(-1);
    sleep_ms(20_000).await;
    let write = AgedWrite::commit(&store, &node).await;
    active.host.set_wall_offset(2);
    write.assert_age(&store, &node, 1).await;
}

#[tokio::test(start_paused = true)]
async fn jitter_of_the_bucket_clock_delays_no_expiry() {
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let write = AgedWrite::commit(&store, &node).await;
    for offset_s in [1, -1].repeat(20) {
        store.host.set_wall_offset(offset_s);
        node.put_key("k").await;
        sleep_ms(25_000).await;
    }
    write.assert_age(&store, &node, 1).await;
}

/// Writes once a second for `duration_s`, while the bucket's clock is wrong by `offset_s`.
async fn write_with_bucket_offset(store: &Store, node: &Node, offset_s: i64, duration_s: u64) {
    store.host.set_wall_offset(offset_s);
    for _ in 0..duration_s {
        node.put_key("k").await;
        sleep_ms(1000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn recurring_error_of_the_bucket_clock_delays_expiry_once() {
    for (offset_s, error_s, period_s) in
        [(3, 8, 30), (3, 4, 30), (4, 20, 100), (-5, 8, 30), (10, 8, 30), (30, 60, 200)]
    {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        let write = AgedWrite::commit(&store, &node).await;
        for _ in 0..1200 / period_s {
            write_with_bucket_offset(&store, &node, offset_s, error_s).await;
            write_with_bucket_offset(&store, &node, 0, period_s - error_s).await;
        }
        write.assert_age(&store, &node, offset_s.unsigned_abs() + 1).await;
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn step_after_an_error_of_the_bucket_clock_is_followed_unless_it_resembles_that() {
    // It is larger, it lasts longer, the wall clock confirms it, or the error was long ago.
    for (step_s, is_shared, pause_s, max_delay_s) in
        [(20, false, 120, 4), (10, false, 120, 30), (10, true, 120, 4), (10, false, 3700, 4)]
    {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        write_with_bucket_offset(&store, &node, 10, 10).await;
        write_with_bucket_offset(&store, &node, 0, 5).await;
        sleep_ms(pause_s * 1000).await;
        let (start_time, start) = (commit_write(&store, &node).await.time, Instant::now());
        if is_shared {
            active.host.set_wall_offset(step_s);
        }
        write_with_bucket_offset(&store, &node, step_s, max_delay_s).await;
        let step = commit_write(&store, &node).await.time - (start_time + start.elapsed());
        assert!(step.as_secs() + 3 >= step_s as u64, "{step:?} of {step_s} s, after {pause_s} s");
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn stop_of_the_predecessors_clocks_adds_no_age() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    sleep_ms(5000).await;
    standby.host.kill_process();
    active.host.pause_process();
    sleep_ms(30_000).await;
    // No reading of the bucket's clock reveals the stop.
    active
        .bucket
        .set_faults(|request| request.matches("PUT", "checkpoints/").then_some(Fault::Fail));
    active.host.resume_process(Duration::from_secs(30));
    sleep_ms(1000).await;
    let write = AgedWrite::commit(&store, &node).await;
    active.host.kill_process();
    let _successor = store.start_sequencer("b");
    write.assert_age(&store, &node, 1).await;
}

#[tokio::test(start_paused = true)]
async fn pause_after_a_claim_backdates_no_commit_on_a_host_whose_clock_is_behind() {
    for (name, wall_offset_s) in [("a", -30), ("b", -300)] {
        let store = Store::new(1);
        let (active, node) = (store.start_sequencer("a"), store.start_node("node").await);
        node.put_key("k").await;
        active.host.kill_process();
        let successor = store.start_sequencer(name);
        successor.host.set_wall_offset(wall_offset_s);
        wait_until(10, || successor.bucket.count_requests("PUT", "epochs/") > 0).await;
        successor.host.pause_process();
        sleep_ms(30_000).await;
        successor.host.resume_process(Duration::ZERO);
        node.client.request_barrier().await;
        let lag = node.get_time() - node.client.get_store_time();
        assert!(lag < Duration::from_secs(1), "the store time lags by {lag:?} on {name}");
        [successor.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn jitter_of_a_wall_clock_delays_no_expiry() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let write = AgedWrite::commit(&store, &node).await;
    for offset_s in [1, 0].repeat(10) {
        active.host.set_wall_offset(offset_s);
        sleep_ms(12_000).await;
    }
    write.assert_age(&store, &node, 1).await;
}

#[tokio::test(start_paused = true)]
async fn reply_that_waits_in_a_paused_node_does_not_set_its_store_time_back() {
    for wall_offset_s in [0, 600] {
        let store = Store::new(1);
        let (active, node) = (store.start_sequencer("a"), store.start_node("node").await);
        node.host.set_wall_offset(wall_offset_s);
        node.client.request_barrier().await;
        sleep_ms(2000).await;
        active.host.pause_process();
        sleep_ms(250).await;
        node.host.pause_process();
        active.host.resume_process(Duration::ZERO);
        sleep_ms(10).await;
        active.host.kill_process();
        sleep_ms(40_000).await;
        node.host.resume_process(Duration::ZERO);
        sleep_ms(100).await;
        let true_time = Timestamp::from(store.environment.get_wall_time());
        let error_us = node.client.get_store_time().0.abs_diff(true_time.0);
        assert!(error_us < 10_000, "the store time is wrong by {error_us} µs");
        node.host.kill_process();
    }
}

#[tokio::test(start_paused = true)]
async fn move_of_an_idle_store_keeps_the_age_for_a_tenant_retention() {
    let store = Store::new(1);
    let (first, node) = (store.start_sequencer("a"), store.start_node("node").await);
    let change = TenantChange::SetRetention(Some(Duration::from_secs(120)));
    node.client.change_settings(SettingsChange::ChangeTenant("acme".into(), change)).await.unwrap();
    let write = AgedWrite::commit(&store, &node).await;
    sleep_ms(100_000).await;
    first.host.kill_process();
    let _second = store.start_sequencer("b");
    write.assert_age(&store, &node, 19).await;
}

#[tokio::test(start_paused = true)]
async fn planned_move_of_an_idle_store_extends_a_time_to_live_only_by_the_downtime() {
    let store = Store::new(1);
    let (first, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.client.change_settings(SettingsChange::RecordFirstTimer).await.unwrap();
    sleep_ms(10_000).await;
    let write = AgedWrite::commit(&store, &node).await;
    sleep_ms(12_000).await;
    first.shutdown.cancel();
    sleep_ms(1000).await;
    let _second = store.start_sequencer("b");
    write.assert_age(&store, &node, 3).await;
}

#[tokio::test(start_paused = true)]
async fn sequencer_whose_clocks_stood_still_refuses_no_current_time_as_future() {
    for kind in ["write", "read", "change"] {
        let store = Store::new(1);
        let (active, node) = (store.start_sequencer("a"), store.start_node("node").await);
        node.put_key("k").await;
        // No checkpoint is then due, which would read the bucket's clock.
        sleep_ms(60_000).await;
        active.host.pause_process();
        sleep_ms(20_000).await;
        active.host.resume_process(Duration::from_secs(20));
        node.client.request_barrier().await;
        let write = node.create_write("acme", "k");
        let error_code = match kind {
            "write" => get_error_code(&node.submit_write(&write).await),
            "read" => {
                let time = node.get_time() - Duration::from_secs(1);
                node.client.resolve_time(time).await.err().map(|error| error.get_code())
            }
            _ => set_retention(&node, write.request_id, Duration::from_secs(1 << 30)).await.err(),
        };
        assert_eq!(error_code, None, "{kind}");
        [active.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn small_step_that_the_commit_clock_follows_adds_no_age() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    let write = AgedWrite::commit(&store, &node).await;
    step_wall_clocks(&store, [&active, &standby], &node, 4);
    sleep_ms(60_000).await;
    assert_true_commit_time(&store, &node).await;
    write.assert_age(&store, &node, 1).await;
}

#[tokio::test(start_paused = true)]
async fn crash_and_move_of_an_idle_store_extend_a_long_time_to_live_by_seconds() {
    let store = Store::new(1);
    let (first, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.client.change_settings(SettingsChange::RecordFirstTimer).await.unwrap();
    let write = AgedWrite::commit(&store, &node).await;
    sleep_ms(300_000).await;
    first.host.kill_process();
    let _second = store.start_sequencer("b");
    write.assert_age(&store, &node, 20).await;
}
