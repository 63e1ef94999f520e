//! Retries, hedging and the request limit. All times are virtual.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use logkv_storage::testing::{Fault, ListingDefect, TestBucket};
use logkv_storage::{BucketError, CreateOutcome, Priority};
use tokio::time::{Instant, sleep};

use crate::create_client;

const PAYLOAD: Bytes = Bytes::from_static(b"payload");
const STALL: Fault = Fault::Delay(Duration::from_secs(3600));

fn script_faults(bucket: &TestBucket, faults: &[Fault]) {
    let mut faults = Vec::from(faults).into_iter();
    bucket.set_faults(move |_| faults.next());
}

#[tokio::test(start_paused = true)]
async fn create_resolves_each_ambiguous_outcome() {
    let (client, bucket) = create_client(true);
    let faults = [Fault::DropResponse, Fault::Conflict, Fault::Fail, STALL];
    for (index, fault) in faults.into_iter().enumerate() {
        let (name, start) = (index.to_string(), Instant::now());
        script_faults(&bucket, &[fault]);
        assert_eq!(client.create(&name, PAYLOAD).await, Ok(CreateOutcome::Created), "{fault:?}");
        assert!(start.elapsed() < Duration::from_millis(700), "{fault:?}");
        assert_eq!(client.get(&name, 0).await, Ok(PAYLOAD));
        assert_eq!(
            client.create(&name, "other".into()).await,
            Ok(CreateOutcome::Occupied(PAYLOAD))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn read_resolves_an_upload_that_took_effect_while_every_repeated_upload_stalls() {
    let (client, bucket) = create_client(true);
    let mut put_faults = [Fault::DropResponse].into_iter().chain(std::iter::repeat(STALL));
    bucket.set_faults(move |request| (request.method == "PUT").then(|| put_faults.next())?);
    assert_eq!(client.create("name", PAYLOAD).await, Ok(CreateOutcome::Created));
}

#[tokio::test(start_paused = true)]
async fn create_outlasts_the_throttling_of_a_name_that_was_just_written() {
    let (client, bucket) = create_client(false);
    for (index, priority) in [Priority::Control, Priority::Foreground].repeat(20).iter().enumerate()
    {
        let (client, name) = (client.with_priority(*priority), index.to_string());
        bucket.set_faults(|_| None);
        client.create(&name, PAYLOAD).await.unwrap();
        let end = Instant::now() + Duration::from_secs(1);
        bucket.set_faults(move |_| (Instant::now() < end).then_some(Fault::SlowDown));
        let outcome = client.create(&name, "other".into()).await;
        assert_eq!(outcome, Ok(CreateOutcome::Occupied(PAYLOAD)), "{priority:?}");
    }
    bucket.set_faults(|_| Some(Fault::SlowDown));
    let outcome = client.create("large", vec![0; 1 << 20].into()).await;
    assert!(matches!(outcome, Err(BucketError::Transient(_))), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn healthy_bucket_gets_no_duplicates_and_a_missing_object_no_retry() {
    let (client, bucket) = create_client(true);
    for index in 0..200 {
        client.create(&index.to_string(), PAYLOAD).await.unwrap();
    }
    assert_eq!(client.get("absent", 0).await, Err(BucketError::NotFound("absent".into())));
    assert_eq!((bucket.count_requests("PUT", ""), bucket.count_requests("GET", "")), (200, 1));
}

#[tokio::test(start_paused = true)]
async fn failing_or_silent_bucket_gives_a_transient_error_after_bounded_attempts() {
    for fault in [Fault::Fail, STALL] {
        let (client, bucket) = create_client(true);
        bucket.set_faults(move |_| Some(fault));
        assert!(matches!(client.get("name", 0).await, Err(BucketError::Transient(_))));
        assert!((8..=11).contains(&bucket.count_requests("GET", "")), "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn large_transfer_succeeds_although_each_attempt_is_slower_than_the_first_timeout() {
    let (client, bucket) = create_client(true);
    client.create("name", vec![0; 6_000_000].into()).await.unwrap();
    bucket.set_faults(|_| Some(Fault::Delay(Duration::from_secs(15))));
    assert_eq!(client.get_range("name", 0..6_000_000).await.unwrap().len(), 6_000_000);
}

#[tokio::test(start_paused = true)]
async fn listing_and_deleting_span_pages() {
    let (client, bucket) = create_client(false);
    let names: Vec<_> = (0..2500).map(|index| format!("p/{index:04}")).collect();
    for name in names.iter().map(String::as_str).chain(["o", "q"]) {
        client.create(name, PAYLOAD).await.unwrap();
    }
    let listed =
        client.list_while("p/", "p/0099", |object| *object.name < *"p/2400").await.unwrap();
    assert!(listed.iter().map(|object| &object.name).eq(&names[100..2400]));
    script_faults(&bucket, &[Fault::Fail]);
    client.delete(&names).await.unwrap();
    assert_eq!(client.list_while("", "", |_| true).await.unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn budget_goes_to_higher_priorities_first_and_never_delays_control() {
    let (client, bucket) = create_client(false);
    client.set_request_budget(10.0);
    // The process earns its burst.
    sleep(Duration::from_secs(32)).await;
    for (priority, name) in [(Priority::Background, "low"), (Priority::Foreground, "high")] {
        let client = client.with_priority(priority);
        tokio::spawn(async move { join_all((0..150).map(|_| client.head(name))).await });
    }
    let count_requests = |name| bucket.count_requests("HEAD", name);
    sleep(Duration::from_millis(50)).await;
    let burst_count = count_requests("low");
    assert!(burst_count <= 16, "{burst_count}");
    sleep(Duration::from_millis(9950)).await;
    assert!((125..=133).contains(&count_requests("")), "{}", count_requests(""));
    // After the burst, the lower priority gets a tenth of the 100 requests and no more.
    assert!((9..=10).contains(&(count_requests("low") - burst_count)), "{}", count_requests("low"));
    join_all((0..100).map(|_| client.head("control"))).await;
    assert!(count_requests("high") < 150);
    sleep(Duration::from_secs(20)).await;
    assert_eq!(["low", "high"].map(count_requests), [150, 150]);
}

#[tokio::test(start_paused = true)]
async fn flush_does_not_queue_behind_reads() {
    let (client, bucket) = create_client(false);
    client.set_request_budget(100.0);
    let reads = client.with_priority(Priority::Foreground);
    tokio::spawn(async move { join_all((0..400).map(|_| reads.head("read"))).await });
    sleep(Duration::from_millis(100)).await;
    let flush = client.with_priority(Priority::Flush);
    join_all((0..10).map(|_| flush.head("flush"))).await;
    assert!(bucket.count_requests("HEAD", "read") < 60);
}

#[tokio::test(start_paused = true)]
async fn failures_lower_the_request_rate_and_successes_restore_it() {
    let (client, bucket) = create_client(false);
    client.set_request_budget(200.0);
    for _ in 0..20 {
        let client = client.with_priority(Priority::Foreground);
        tokio::spawn(async move {
            loop {
                drop(client.head("name").await);
            }
        });
    }
    let measure_rate = async || {
        sleep(Duration::from_secs(10)).await;
        let request_count = bucket.count_requests("HEAD", "");
        sleep(Duration::from_secs(10)).await;
        (bucket.count_requests("HEAD", "") - request_count) / 10
    };
    assert!((190..=210).contains(&measure_rate().await));
    bucket.set_faults(|_| Some(Fault::Fail));
    let failing_rate = measure_rate().await;
    assert!(failing_rate <= 25, "{failing_rate}");
    bucket.set_faults(|_| None);
    assert!((190..=210).contains(&measure_rate().await));
}

#[tokio::test(start_paused = true)]
async fn new_process_with_a_small_budget_has_almost_no_burst() {
    let (client, bucket) = create_client(false);
    client.set_request_budget(8.0);
    let client = client.with_priority(Priority::Foreground);
    tokio::spawn(async move { join_all((0..100).map(|_| client.head("name"))).await });
    sleep(Duration::from_secs(1)).await;
    assert!((9..=10).contains(&bucket.count_requests("HEAD", "")));
}

#[tokio::test(start_paused = true)]
async fn saturated_bucket_gets_duplicates_of_only_a_few_requests() {
    let (client, bucket) = create_client(false);
    bucket.set_faults(|_| Some(Fault::Delay(Duration::from_secs(2))));
    join_all((0..100).map(|_| client.head("name"))).await;
    let request_count = bucket.count_requests("HEAD", "");
    assert!((101..=140).contains(&request_count), "{request_count}");
}

#[tokio::test(start_paused = true)]
async fn small_budget_is_restored_within_seconds_of_a_failure() {
    let (client, bucket) = create_client(false);
    client.set_request_budget(8.0);
    let client = client.with_priority(Priority::Foreground);
    sleep(Duration::from_secs(1)).await;
    script_faults(&bucket, &[Fault::Fail]);
    tokio::spawn(async move { join_all((0..100).map(|_| client.head("name"))).await });
    sleep(Duration::from_secs(5)).await;
    let request_count = bucket.count_requests("HEAD", "");
    assert!(request_count >= 36, "{request_count}");
}

#[tokio::test(start_paused = true)]
async fn listing_succeeds_although_each_attempt_is_slower_than_the_usual_timeout() {
    let (client, bucket) = create_client(false);
    bucket.set_faults(|_| Some(Fault::Delay(Duration::from_secs(15))));
    assert_eq!(client.find_first("p/", "", |_| true).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn slow_listing_takes_one_attempt_and_few_duplicates() {
    for (delay_s, failure_count) in [(58, 0), (70, 0), (70, 3), (600, 0)] {
        let (client, bucket) = create_client(false);
        let (delay, mut failures) = (Duration::from_secs(delay_s), 0..failure_count);
        bucket.set_faults(move |_| {
            Some(failures.next().map_or(Fault::Delay(delay), |_| Fault::Fail))
        });
        let start = Instant::now();
        assert_eq!(client.find_first("p/", "", |_| true).await, Ok(None));
        assert!(start.elapsed() < delay + Duration::from_secs(1), "{:?}", start.elapsed());
        assert!(bucket.count_requests("LIST", "") < 30, "{delay_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn listing_ends_soon_after_a_silence_or_at_its_timeout() {
    for silence_s in [3, 50, 200, 2000] {
        let (client, bucket) = create_client(false);
        let (silence, start) = (Duration::from_secs(silence_s), Instant::now());
        bucket.set_faults(move |_| {
            (start.elapsed() < silence).then_some(Fault::Delay(Duration::from_secs(9000)))
        });
        let outcome = client.find_first("p/", "", |_| true).await;
        let timeout = Duration::from_secs(900);
        assert_eq!(outcome.is_ok(), silence < timeout, "{silence_s}");
        let limit = timeout.min(silence + silence / 8) + Duration::from_secs(7);
        assert!(start.elapsed() < limit, "{silence_s}: {:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn hedge_delay_follows_the_latency_of_the_bucket() {
    let (client, bucket) = create_client(false);
    for latency in [40, 900, 40].map(Duration::from_millis) {
        bucket.set_faults(move |_| Some(Fault::Delay(latency)));
        for _ in 0..300 {
            client.head("absent").await.unwrap_err();
        }
        let (start, previous_count) = (Instant::now(), bucket.count_requests("HEAD", ""));
        script_faults(&bucket, &[STALL]);
        client.head("absent").await.unwrap_err();
        assert!((latency..latency * 5 / 4).contains(&start.elapsed()), "{:?}", start.elapsed());
        assert!(bucket.count_requests("HEAD", "") > previous_count + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn first_timeout_starts_a_retry_after_doubled_hedges() {
    let (client, bucket) = create_client(false);
    // These requests raise the hedge delay to about 2.2 s, and earn the tokens for doubled hedges.
    bucket.set_faults(|_| Some(Fault::Delay(Duration::from_secs(2))));
    for _ in 0..300 {
        client.head("absent").await.unwrap_err();
    }
    let start = Instant::now();
    bucket.set_faults(move |_| (start.elapsed() < Duration::from_secs(5)).then_some(STALL));
    assert_eq!(client.has_object("absent").await, Ok(false));
    assert!(start.elapsed() < Duration::from_millis(5500), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn bulk_uploads_are_spread_only_while_there_is_queueing_delay() {
    let (client, _) = create_client(false);
    let payload = Bytes::from(vec![0; 8 << 20]);
    let time_uploads_ms = async |prefix: &str, priority| {
        let (client, start) = (client.with_priority(priority), Instant::now());
        let upload =
            async |index| client.create(&format!("{prefix}{index}"), payload.clone()).await;
        join_all((0..20).map(upload)).await;
        start.elapsed().as_millis()
    };
    assert!(time_uploads_ms("before", Priority::Flush).await < 20);
    client.record_queue_delay(Duration::from_millis(50));
    assert!((900..1200).contains(&time_uploads_ms("paced", Priority::Flush).await));
    assert!(time_uploads_ms("log", Priority::Control).await < 20);
    sleep(Duration::from_secs(100)).await;
    assert!(time_uploads_ms("after", Priority::Flush).await < 20);
}

#[tokio::test(start_paused = true)]
async fn slow_flush_uploads_each_layer_once_and_few_at_a_time() {
    let (client, bucket) = create_client(true);
    let (client, layer) = (client.with_priority(Priority::Flush), Bytes::from(vec![0; 30 << 20]));
    bucket.set_faults(|_| Some(Fault::Delay(Duration::from_secs(7))));
    let names: Vec<_> = (0..12).map(|index| index.to_string()).collect();
    let count_early_uploads = async {
        sleep(Duration::from_secs(6)).await;
        bucket.count_requests("PUT", "")
    };
    let uploads = join_all(names.iter().map(|name| client.create(name, layer.clone())));
    let (outcomes, early_count) = futures::join!(uploads, count_early_uploads);
    assert_eq!(outcomes, vec![Ok(CreateOutcome::Created); 12]);
    assert_eq!((early_count, bucket.count_requests("PUT", "")), (4, 12));
}

#[tokio::test(start_paused = true)]
async fn listings_are_complete_and_sorted_whatever_the_defect_of_the_server() {
    for defect in ListingDefect::LOSSLESS {
        let (client, bucket) = create_client(true);
        let mut names: Vec<_> = (0..2500).map(|index| format!("log/{index:04}")).collect();
        names.extend(["state/1", "state/1.end", "state/2", "state/2.end"].map(String::from));
        join_all(names.iter().map(|name| client.create(name, PAYLOAD))).await;
        bucket.set_listing_defect(defect);
        for (start_after, expected) in
            [("", Some("state/1")), ("state/1", Some("state/2")), ("state/2", None)]
        {
            let search = client.find_first("state/", start_after, |name| !name.ends_with(".end"));
            let object =
                tokio::time::timeout(Duration::from_secs(60), search).await.unwrap().unwrap();
            assert_eq!(object.map(|object| object.name).as_deref(), expected, "{defect:?}");
        }
        for (start_after, expected) in [("", &names[..]), ("log/0009", &names[10..])] {
            let objects = client.list_while("", start_after, |_| true).await.unwrap();
            assert!(objects.iter().map(|object| &object.name).eq(expected), "{defect:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_listing_does_not_start_among_earlier_delete_markers() {
    let (client, bucket) = create_client(true);
    join_all(["log/1", "log/2"].map(|name| client.create(name, PAYLOAD))).await;
    bucket.set_listing_defect(ListingDefect::RequiredStart);
    let objects = client.list_while("log/", "log/1", |_| true).await.unwrap();
    assert_eq!(objects.iter().map(|object| &object.name).collect::<Vec<_>>(), ["log/2"]);
}

#[tokio::test(start_paused = true)]
async fn delayed_repeat_of_a_deletion_waits_for_its_guard() {
    for is_allowed in [false, true] {
        let (client, bucket) = create_client(true);
        client.create("layer", PAYLOAD).await.unwrap();
        let client = client.with_priority(Priority::Background).with_deletion_guard(move || {
            if is_allowed { Box::pin(async {}) } else { Box::pin(std::future::pending()) }
        });
        script_faults(&bucket, &[STALL]);
        assert_eq!(client.delete(&["layer".into()]).await.is_ok(), is_allowed);
        assert_eq!(client.has_object("layer").await, Ok(!is_allowed));
    }
}
