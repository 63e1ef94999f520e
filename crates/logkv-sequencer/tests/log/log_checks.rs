//! The checks that the bucket still holds the log, under load and in slow buckets.

mod lost_seals;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use logkv_feed::WriteOutcome;
use logkv_log::format::Position;
use logkv_protocol::Txid;
use logkv_storage::Bucket;
use logkv_storage::testing::{Fault, Request};
use tokio::time::Instant;

use crate::support::{Node, Store, sleep_ms};

/// Starts `write_count` writes, `interval_ms` apart. Returns the start and the txid of each acknowledged one.
async fn run_writes(node: &Node, interval_ms: u64, write_count: u64) -> Vec<(Instant, Txid)> {
    let run_write = async |index: u64| {
        sleep_ms(interval_ms * index).await;
        let start = Instant::now();
        match node.submit_write(&node.create_write("acme", "key")).await {
            WriteOutcome::Committed(commit) => Some((start, commit.txid)),
            _ => None,
        }
    };
    join_all((0..write_count).map(run_write)).await.into_iter().flatten().collect()
}

/// Waits for `age_ms`, and then deletes the segments and checkpoints of that time at once. Returns that instant.
async fn roll_back_bucket(store: &Store, age_ms: u64) -> Instant {
    let old_names = BTreeSet::from_iter(store.list_names("").await);
    sleep_ms(age_ms).await;
    let mut names = store.list_names("").await;
    names.retain(|name| !old_names.contains(name));
    store.objects.delete(&names).await.unwrap();
    Instant::now()
}

/// Fails if a write of `commits` that started after `loss_instant` cannot be read from the bucket.
async fn assert_later_writes_are_in_log(
    store: &Store,
    commits: &[(Instant, Txid)],
    loss_instant: Instant,
    case: &str,
) {
    assert!(commits.iter().any(|(start, _)| *start < loss_instant), "{case}: no write succeeded");
    let later_commits: Vec<_> = commits.iter().filter(|(start, _)| *start > loss_instant).collect();
    if later_commits.is_empty() {
        return;
    }
    println!("{case}: reading the log for {} later writes", later_commits.len());
    let txids = BTreeSet::from_iter(store.read_log().await.into_iter().map(|row| row.txid));
    for (start, txid) in later_commits {
        let delay = *start - loss_instant;
        assert!(txids.contains(txid), "{case}: {txid} started {delay:?} after the loss");
    }
}

fn create_delay(request: &Request, method: &str, delay_ms: u64) -> Option<Fault> {
    request.matches(method, "log/").then_some(Fault::Delay(Duration::from_millis(delay_ms)))
}

#[tokio::test(start_paused = true)]
async fn no_write_that_starts_after_a_rollback_is_acknowledged_beyond_a_gap() {
    let cases = [5, 30, 120].into_iter().flat_map(|interval_ms| {
        let faults = [("HEAD", 0), ("HEAD", 400), ("LIST", 400)];
        faults
            .into_iter()
            .flat_map(move |fault| [10, 150, 600].map(|age_ms| (interval_ms, fault, age_ms)))
    });
    let setups = [(false, 1), (true, 1), (false, 24)];
    let cases = setups.into_iter().flat_map(|setup| cases.clone().map(move |case| (setup, case)));
    for (seed, ((is_sparse, stripe_count), case)) in (0..).zip(cases) {
        let (mut store, (interval_ms, (method, delay_ms), age_ms)) = (Store::new(seed), case);
        if is_sparse {
            store.enable_sparse_segments();
        }
        let (active, standby, node) = store.start_cluster().await;
        active.bucket.set_stripe_count(stripe_count);
        active.bucket.set_faults(move |request| create_delay(request, method, delay_ms));
        let (commits, loss_instant) =
            futures::join!(run_writes(&node, interval_ms, 4000 / interval_ms), async {
                sleep_ms(1500).await;
                roll_back_bucket(&store, age_ms).await
            });
        let case = format!(
            "seed {seed}: every {interval_ms} ms, {method} +{delay_ms} ms, a copy of {age_ms} ms"
        );
        assert_later_writes_are_in_log(&store, &commits, loss_instant, &case).await;
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

/// The loss precedes the claim, or falls between any two steps of the successor.
#[tokio::test(start_paused = true)]
async fn successor_acknowledges_no_write_that_starts_after_the_loss_of_an_earlier_epochs_end() {
    let cases = (0..1500).step_by(50).flat_map(|delay_ms| [(delay_ms, false), (delay_ms, true)]);
    for (seed, (delay_ms, is_planned)) in (0..).zip(cases) {
        let store = Store::new(seed);
        let (active, standby, node) = store.start_cluster().await;
        let end_epoch = async {
            sleep_ms(1000).await;
            if is_planned { active.shutdown.cancel() } else { active.host.kill_process() }
        };
        let lose_segments = async {
            sleep_ms(500).await;
            let old_names = store.list_names("log/").await;
            sleep_ms(400 + delay_ms).await;
            let mut names = store.list_names("log/").await;
            names.retain(|name| !old_names.contains(name));
            store.objects.delete(&names).await.unwrap();
            Instant::now()
        };
        let (commits, loss_instant, ()) =
            futures::join!(run_writes(&node, 10, 300), lose_segments, end_epoch);
        let later_count = commits.iter().filter(|(start, _)| *start > loss_instant).count();
        assert_eq!(later_count, 0, "after {delay_ms} ms; is_planned: {is_planned}");
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

/// A holder of release 0.4 commits beyond a gap for up to 300 ms, and its standby applies those headers.
#[tokio::test(start_paused = true)]
async fn successor_finds_any_gap_after_the_newest_checkpoint() {
    for is_planned in [false, true] {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        active
            .bucket
            .set_faults(|request| request.matches("PUT", "checkpoints/").then_some(Fault::Fail));
        run_writes(&node, 10, 300).await;
        let names = store.list_names("log/").await;
        let name = &names[names.len() - 150];
        assert!(Position::parse_object_name(name).is_some());
        store.objects.delete(std::slice::from_ref(name)).await.unwrap();
        if is_planned {
            active.shutdown.cancel()
        } else {
            active.host.kill_process()
        }
        sleep_ms(500).await;
        let outcome = node.submit_write(&node.create_write("acme", "later")).await;
        let WriteOutcome::Failed(error) = outcome else {
            panic!("is_planned: {is_planned}: {outcome:?}")
        };
        assert!(error.message.contains(name), "{error}");
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn slow_bucket_gets_no_more_checks_than_twice_its_uploads() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    let count_requests =
        || ["HEAD", "LIST", "PUT"].map(|method| active.bucket.count_requests(method, "log/"));
    let (commits, (initial_counts, counts)) = futures::join!(run_writes(&node, 6, 3000), async {
        sleep_ms(2000).await;
        let (initial_counts, delay) = (count_requests(), Fault::Delay(Duration::from_secs(2)));
        active.bucket.set_faults(move |request| request.name.starts_with("log/").then_some(delay));
        sleep_ms(15_000).await;
        (initial_counts, count_requests())
    });
    let [head_count, listing_count, put_count] =
        [0, 1, 2].map(|index| counts[index] - initial_counts[index]);
    println!("slow bucket: {head_count} HEADs, {listing_count} listings and {put_count} PUTs");
    assert!(head_count + listing_count <= 2 * put_count);
    assert_eq!((commits.len(), store.get_newest_epoch().await.0), (3000, 1));
}

/// MinIO reads an epoch's whole directory for a listing, and lists nothing while an object has the directory's name.
#[tokio::test(start_paused = true)]
async fn writes_continue_with_few_listings_while_those_are_slow_or_empty() {
    for is_hidden in [false, true] {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        if is_hidden {
            store.objects.hide_directories();
            store.objects.create("log/0000000001", "foreign bytes".into()).await.unwrap();
        } else {
            active.bucket.set_faults(|request| create_delay(request, "LIST", 3000));
        }
        let start = Instant::now();
        let commits = run_writes(&node, 5, 2000).await;
        let listing_count = active.bucket.count_requests("LIST", "log/");
        println!("is_hidden: {is_hidden}: {listing_count} listings in {:?}", start.elapsed());
        assert!(listing_count < 100 && start.elapsed() < Duration::from_secs(11));
        assert_eq!((commits.len(), store.get_newest_epoch().await.0), (2000, 1));
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn upload_that_lands_again_after_a_rollback_does_not_hide_it() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    // No other segment may follow the two, so they start just after a usage record. Those are 4 s apart.
    sleep_ms(10_000).await;
    node.put_key("counted").await;
    let segment_count = store.list_names("log/").await.len();
    while store.list_names("log/").await.len() == segment_count {
        sleep_ms(10).await;
    }
    node.put_key("lost").await;
    let lost_name = store.list_names("log/").await.pop().unwrap();
    let name = Position::parse_object_name(&lost_name).unwrap().get_next().get_object_name();
    // The upload gets a hedge, so that its first attempt can land again.
    let (hedged_name, mut delay) = (name.clone(), Some(Fault::Delay(Duration::from_secs(600))));
    active
        .bucket
        .set_faults(move |request| delay.take_if(|_| request.matches("PUT", &hedged_name)));
    node.put_key("hedged").await;
    sleep_ms(700).await;
    // The state after a rollback of both segments, and the landing of that attempt.
    assert_eq!(store.list_names("log/").await.pop(), Some(name));
    store.objects.delete(&[lost_name]).await.unwrap();
    let outcome = node.submit_write(&node.create_write("acme", "later")).await;
    assert!(matches!(outcome, WriteOutcome::Failed(_)), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn handoff_only_delays_writes_while_listings_fail_or_are_slow() {
    let faults = [Fault::Fail, Fault::Delay(Duration::from_secs(8))];
    for (fault, prefix) in faults.into_iter().flat_map(|fault| [(fault, ""), (fault, "log/")]) {
        let store = Store::new(1);
        let (active, standby, node) = store.start_cluster().await;
        run_writes(&node, 10, 300).await;
        standby.bucket.set_faults(move |request| request.matches("LIST", prefix).then_some(fault));
        active.shutdown.cancel();
        let start = Instant::now();
        let commits = run_writes(&node, 10, 100).await;
        assert_eq!((commits.len(), store.get_newest_epoch().await.0), (100, 2), "{prefix}");
        assert!(start.elapsed() < Duration::from_secs(5), "{prefix}: {:?}", start.elapsed());
        [active.host, standby.host, node.host].iter().for_each(|host| host.kill_process());
    }
}

#[tokio::test(start_paused = true)]
async fn successor_finds_a_gap_in_an_earlier_epoch_without_listing_the_log() {
    let store = Store::new(1);
    let (first, second, node) = store.start_cluster().await;
    let fail_checkpoints =
        |request: &Request| request.matches("PUT", "checkpoints/").then_some(Fault::Fail);
    first.bucket.set_faults(fail_checkpoints);
    second.bucket.set_faults(fail_checkpoints);
    run_writes(&node, 10, 300).await;
    let names = store.list_names("log/").await;
    let name = &names[names.len() - 150];
    first.shutdown.cancel();
    assert_eq!(run_writes(&node, 10, 300).await.len(), 300);
    let third = store.start_sequencer("c");
    sleep_ms(5000).await;
    third.bucket.set_faults(|request| request.matches("LIST", "log/").then_some(Fault::Fail));
    store.objects.delete(std::slice::from_ref(name)).await.unwrap();
    second.shutdown.cancel();
    sleep_ms(500).await;
    assert_eq!(store.get_newest_epoch().await.0, 3);
    assert_eq!(run_writes(&node, 1000, 10).await, []);
}

#[tokio::test(start_paused = true)]
async fn segment_that_is_lost_while_it_waits_for_a_slow_upload_is_not_acknowledged() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    active.bucket.disable_latency();
    node.put_key("first").await;
    sleep_ms(1000).await;
    let last_name = store.list_names("log/").await.pop().unwrap();
    let slow_position = Position::parse_object_name(&last_name).unwrap().get_next();
    let (slow_name, delay) = (slow_position.get_object_name(), Duration::from_millis(400));
    active.bucket.set_faults(move |request| {
        request.matches("PUT", &slow_name).then_some(Fault::Delay(delay))
    });
    let _slow_write = node.submit_write(&node.create_write("acme", "slow"));
    sleep_ms(50).await;
    let waiting_write = node.submit_write(&node.create_write("acme", "waiting"));
    sleep_ms(100).await;
    let name = slow_position.get_next().get_object_name();
    assert_eq!(store.list_names("log/").await.last(), Some(&name));
    store.objects.delete(&[name]).await.unwrap();
    if let WriteOutcome::Committed(commit) = waiting_write.await {
        let rows = store.read_log().await;
        assert!(rows.iter().any(|row| row.txid == commit.txid && row.key == "waiting"));
    }
}
